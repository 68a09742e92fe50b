//! Graceful stops with a backlog, without a quorum, and of several daemons at once.

use std::ops::Range;
use std::time::Duration;

use ordercast_checker::End;
use ordercast_core::status::{Event, RemovalReason, Role, State};
use ordercast_sim::{
    ConnectionIndex, Fault, Filter, HostIndex, Impairment, LinkCapacity, LinkRule, Parameters, Simulation,
    parse_host_name,
};
use ordercast_wire::event::{NoticeReason, ViewCause};
use ordercast_wire::request::Service;

use crate::support::{
    BLOCKED, LoadedCluster, MILLISECOND, SECOND, build_parameters, build_ring_parameters, build_uniform_loss,
    disable_followers,
};

/// A cluster in which `clients[host]` is a member of `g0`.
struct Members {
    simulation: Simulation,
    clients: Vec<ConnectionIndex>,
    ring: Vec<HostIndex>,
    leaves: Vec<HostIndex>,
    send_count: u64,
}

impl Members {
    fn connect_clients(mut parameters: Parameters) -> Self {
        parameters.tuning.send_buffer_bytes = 8 << 20;
        let hosts = 0..parameters.host_count;
        let mut simulation = Simulation::form_cluster(parameters);
        let cluster = &mut simulation.cluster;
        let clients = Vec::from_iter(hosts.clone().map(|host| cluster.connect_client(host, "member").unwrap()));
        clients.iter().for_each(|&client| cluster.join_group(client, "g0"));
        simulation.run_for(2 * SECOND);
        let ring = simulation.cluster.list_ring_members();
        let leaves = hosts.filter(|host| !ring.contains(host)).collect();
        Self { simulation, clients, ring, leaves, send_count: 0 }
    }

    fn send_messages(&mut self, host: HostIndex, count: usize, bytes: usize) {
        for service in [Service::Agreed, Service::Safe].into_iter().cycle().take(count) {
            assert!(self.simulation.cluster.send_message(self.clients[host], service, &["g0"], bytes));
            self.send_count += 1;
        }
    }

    fn stop_daemons(&mut self, hosts: &[HostIndex]) {
        self.simulation.run_for(Duration::from_micros(1));
        self.simulation.cluster.inject_fault(Fault::Stop(hosts.to_vec()));
    }

    fn wait_for_exits(&mut self, hosts: &[HostIndex], timeout: Duration) -> Duration {
        self.simulation.wait_until("the daemons exit", timeout, |cluster| {
            hosts.iter().all(|&host| cluster.get_node(host).is_none())
        })
    }

    fn wait_for_notices(&mut self, hosts: &[HostIndex], timeout: Duration) {
        self.simulation.wait_until("the clients have their notices", timeout, |cluster| {
            hosts.iter().all(|&host| !cluster.is_open(self.clients[host]))
        });
    }

    /// Returns how the clients of `hosts` ended, and the deliveries of the test's messages to them.
    fn finish_run(self, hosts: &[HostIndex]) -> (Vec<End>, u64) {
        let analysis = self.simulation.finish_run().analysis;
        let connections = analysis.get_connections();
        let is_selected = |index: usize| {
            index < self.clients.len() && hosts.contains(&parse_host_name(&connections[index].daemon_name))
        };
        let delivery_counts = analysis.visit_samples(
            || 0,
            |count, sample| {
                let is_counted = sample.sender_index < self.clients.len() && is_selected(sample.recipient_index);
                *count += u64::from(is_counted && sample.delivery_ns.is_some());
            },
        );
        let ends = (0..connections.len()).filter(|&index| is_selected(index)).map(|index| connections[index].end);
        (ends.collect(), delivery_counts.unwrap().into_iter().sum())
    }

    /// Asserts that the client of each of `hosts` received every message, and then `daemon_stopped`.
    #[track_caller]
    fn assert_lossless_stop(self, hosts: &[HostIndex]) {
        let expected_count = self.send_count * hosts.len() as u64;
        assert_eq!(
            self.finish_run(hosts),
            (vec![End::Notice(NoticeReason::DaemonStopped); hosts.len()], expected_count),
            "the stop was not lossless"
        );
    }
}

/// Queues 6 MB on a host whose link sends 1 MB per second.
fn start_backlog(members: &mut Members, sender: HostIndex) {
    let capacity = LinkCapacity { bytes_per_microsecond: 1, transmit_queue_bytes: 32 << 10 };
    members.simulation.cluster.inject_fault(Fault::SlowLink(vec![sender], capacity));
    members.send_messages(sender, 300, 20_000);
}

fn build_backlog_parameters() -> Parameters {
    let mut parameters = build_ring_parameters(5, 3);
    parameters.settings.removal_timeout = 2 * SECOND;
    parameters
}

#[test]
fn stop_outlasts_removal_timeout_while_its_backlog_drains() {
    for stops_all in [false, true] {
        let mut members = Members::connect_clients(build_backlog_parameters());
        let sender = members.leaves[0];
        let hosts = if stops_all { Vec::from_iter(0..5) } else { vec![sender, members.ring[0]] };
        start_backlog(&mut members, sender);
        members.stop_daemons(&hosts);
        let duration = members.wait_for_exits(&hosts, 60 * SECOND);
        assert!(duration > 4 * SECOND, "the backlog took {duration:?}, which is below twice removal_timeout");
        members.assert_lossless_stop(&hosts);
    }
}

#[test]
fn stop_of_every_daemon_delivers_every_send_before_the_notices() {
    for (host_count, ring_size) in [(1, 1), (2, 2), (3, 3), (5, 1), (12, 9), (30, 3)] {
        for loss_probability in [0.0, 0.02] {
            let mut members = Members::connect_clients(build_ring_parameters(host_count, ring_size));
            members.simulation.cluster.inject_fault(build_uniform_loss(Filter::All, loss_probability));
            let hosts = Vec::from_iter(0..host_count);
            for sender in [members.ring[0], members.leaves.last().copied().unwrap_or(host_count - 1)] {
                members.send_messages(sender, 100, 10_000);
            }
            members.stop_daemons(&hosts);
            members.wait_for_exits(&hosts, 5 * SECOND);
            members.assert_lossless_stop(&hosts);
        }
    }
}

#[test]
fn stop_of_every_daemon_under_load_passes_the_checker() {
    let mut loaded = LoadedCluster::start_default(build_parameters(14));
    loaded.run_fault(Fault::Stop((0..14).collect()), 3 * SECOND);
    assert_eq!(loaded.finish_run().report.analysis.summary.disconnect_count, 28);
}

#[test]
fn last_daemons_of_a_quorum_wait_for_later_signals() {
    let mut members = Members::connect_clients(build_ring_parameters(7, 3));
    let hosts = [members.ring.clone(), members.leaves.clone()].concat();
    for &host in &hosts {
        members.send_messages(host, 20, 1000);
        members.stop_daemons(&[host]);
        members.simulation.run_for(SECOND);
    }
    members.wait_for_exits(&hosts, SECOND);
    let (ends, delivery_count) = members.finish_run(&hosts[3..]);
    assert_eq!((ends, delivery_count), (vec![End::Notice(NoticeReason::DaemonStopped); 4], 4 * 7 * 20));
}

#[test]
fn stop_of_every_daemon_waits_for_one_that_is_suspended() {
    for is_sender in [false, true] {
        let mut members = Members::connect_clients(build_ring_parameters(5, 3));
        let (hosts, paused) = (Vec::from_iter(0..5), members.leaves[0]);
        let sender = if is_sender { paused } else { members.leaves[1] };
        start_backlog(&mut members, sender);
        members.stop_daemons(&hosts);
        members.simulation.run_for(500 * MILLISECOND);
        let pause = members.simulation.cluster.inject_fault(Fault::Pause(vec![paused]));
        members.simulation.run_for(7 * SECOND);
        members.simulation.cluster.heal_fault(pause);
        members.wait_for_exits(&hosts, 30 * SECOND);
        members.assert_lossless_stop(&hosts);
    }
}

#[test]
fn stop_during_a_partition_reports_whether_its_sends_were_ordered() {
    for (duration, send_count, expected_reason) in [
        (5 * SECOND, 10, NoticeReason::DaemonStopped),
        (15 * SECOND, 10, NoticeReason::NoQuorum),
        (15 * SECOND, 0, NoticeReason::NoQuorum),
    ] {
        let mut members = Members::connect_clients(build_ring_parameters(5, 3));
        let (host, recipient) = (members.leaves[0], members.leaves[1]);
        let partition = members.simulation.cluster.inject_fault(Fault::Partition(vec![host]));
        members.send_messages(host, send_count, 100);
        members.stop_daemons(&[host]);
        members.simulation.run_for(duration);
        members.simulation.cluster.heal_fault(partition);
        members.wait_for_exits(&[host], 3 * SECOND);
        let expected_count = if expected_reason == NoticeReason::NoQuorum { 0 } else { 2 * send_count as u64 };
        let (ends, delivery_count) = members.finish_run(&[host, recipient]);
        assert!(ends.contains(&End::Notice(expected_reason)), "{ends:?} lacks {expected_reason:?}");
        assert_eq!(delivery_count, expected_count);
    }
}

#[test]
fn daemon_that_is_removed_during_its_stop_reports_the_removal() {
    let mut members = Members::connect_clients(build_ring_parameters(5, 3));
    let host = members.leaves[0];
    members.send_messages(host, 100, 20_000);
    members.stop_daemons(&[host]);
    let pause = members.simulation.cluster.inject_fault(Fault::Pause(vec![host]));
    members.simulation.run_for(12 * SECOND);
    members.simulation.cluster.heal_fault(pause);
    members.wait_for_exits(&[host], SECOND);
    assert_eq!(members.finish_run(&[host]).0, [End::Notice(NoticeReason::DaemonRemoved)]);
}

#[test]
fn removed_daemon_without_requests_does_not_report_a_complete_stop() {
    let mut members = Members::connect_clients(build_backlog_parameters());
    let host = members.leaves[0];
    members.stop_daemons(&[host]);
    let pause = members.simulation.cluster.inject_fault(Fault::Pause(vec![host]));
    members.simulation.run_for(SECOND);
    members.send_messages(members.ring[0], 10, 100);
    members.simulation.run_for(3 * SECOND);
    members.simulation.cluster.heal_fault(pause);
    members.wait_for_exits(&[host], SECOND);
    assert_eq!(members.finish_run(&[host]).0, [End::Notice(NoticeReason::DaemonRemoved)]);
}

#[test]
fn stop_before_the_first_quorum_orders_the_accepted_sends() {
    let mut simulation = Simulation::new(build_parameters(3));
    simulation.cluster.start_daemon(0);
    let sender = simulation.cluster.connect_client(0, "sender").unwrap();
    assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 100));
    simulation.cluster.inject_fault(Fault::Stop(vec![0]));
    simulation.run_for(SECOND);
    assert_eq!(simulation.cluster.get_status(0).state, State::Stopping);
    (1..3).for_each(|host| simulation.cluster.start_daemon(host));
    simulation.wait_until("the daemon exits", 8 * SECOND, |cluster| cluster.get_node(0).is_none());
    assert_eq!(simulation.cluster.get_unconfirmed_count(sender), 0);
    simulation.finish_run();
}

/// Bug 910. The stream of the first daemon stalls for 450 ms, as behind a burst, and has the reports of the other stops.
#[test]
fn daemon_with_a_late_stream_does_not_leave_a_cluster_stop_early() {
    for seed in 0..4 {
        let mut members = Members::connect_clients(Parameters { seed, ..build_parameters(12) });
        let (leaf, hosts) = (members.leaves[0], Vec::from_iter(0..12));
        members.stop_daemons(&[leaf]);
        members.simulation.run_for(10 * MILLISECOND);
        let rule = LinkRule::impair_inbound(&[leaf], Filter::Kind("StreamDown"), BLOCKED);
        let stall = members.simulation.cluster.inject_fault(Fault::Links(vec![rule]));
        members.send_messages(members.ring[0], 8, 1000);
        for (index, &host) in hosts.iter().filter(|&&host| host != leaf).enumerate() {
            members.simulation.run_for(50 * MILLISECOND);
            members.stop_daemons(&[host]);
            if index == 8 {
                members.simulation.cluster.heal_fault(stall);
            }
        }
        members.wait_for_exits(&hosts, 10 * SECOND);
        members.assert_lossless_stop(&hosts);
    }
}

/// Signals 7 daemons `gap` apart, the leaves first. The stream of the leaf that ends the quorum stalls for `stall`, from
/// just before the next signal. The last daemon accepts sends just before its own.
fn assert_slow_cluster_stop_orders_every_send(gap: Duration, stall: Duration) {
    let mut members = Members::connect_clients(disable_followers(build_ring_parameters(7, 3)));
    let hosts = [&members.leaves[..], &members.ring].concat();
    members.leaves.clone().into_iter().for_each(|leaf| {
        members.simulation.run_for(gap);
        members.stop_daemons(&[leaf]);
    });
    members.simulation.run_for(gap - 50 * MILLISECOND);
    let rule = LinkRule::impair_inbound(&hosts[3..4], Filter::Kind("StreamDown"), BLOCKED);
    let fault = members.simulation.cluster.inject_fault(Fault::Links(vec![rule]));
    let stall_end = members.simulation.cluster.get_time() + stall;
    for index in 0..=2 * gap.as_millis() as u32 + 50 {
        if members.simulation.cluster.get_time() >= stall_end {
            members.simulation.cluster.heal_fault(fault);
        }
        let gap_ms = gap.as_millis() as u32;
        if index % gap_ms == 50 {
            let host = hosts[4 + (index / gap_ms) as usize];
            members.send_messages(host, 2, 100);
            members.stop_daemons(&[host]);
        }
        members.simulation.run_for(MILLISECOND);
    }
    members.wait_for_exits(&hosts, 15 * SECOND);
    members.assert_lossless_stop(&hosts[3..]);
}

/// Bug 912.
#[test]
fn daemon_with_a_late_stream_does_not_end_the_quorum_of_a_cluster_stop() {
    assert_slow_cluster_stop_orders_every_send(1600 * MILLISECOND, 700 * MILLISECOND);
}

/// Bug 912.
#[test]
fn cluster_stop_with_gaps_of_2_s_orders_every_send() {
    assert_slow_cluster_stop_orders_every_send(2 * SECOND, Duration::ZERO);
}

/// Bug 992. The suspension of the late leaf interrupts the quorum, which must not end that leaf's stop.
#[test]
fn stream_that_is_late_by_seconds_does_not_end_the_quorum_of_a_cluster_stop() {
    for stall_ms in [3000, 2000, 1200] {
        assert_slow_cluster_stop_orders_every_send(1600 * MILLISECOND, stall_ms * MILLISECOND);
    }
}

/// Bug 990.
#[test]
fn cluster_stop_waits_for_a_partitioned_recipient_that_keeps_running() {
    let mut members = Members::connect_clients(build_ring_parameters(7, 3));
    let (leaf, hosts) = (members.leaves[0], [&members.ring[..], &members.leaves[1..]].concat());
    let partition = members.simulation.cluster.inject_fault(Fault::Partition(vec![leaf]));
    members.send_messages(members.ring[0], 8, 1000);
    members.simulation.run_for(SECOND);
    members.stop_daemons(&hosts);
    members.simulation.run_for(5 * SECOND);
    members.simulation.cluster.heal_fault(partition);
    members.simulation.run_for(12 * SECOND);
    assert_eq!(members.finish_run(&[leaf]).1, 8, "the stop was not lossless");
}

/// Bug 1071.
#[test]
fn follower_serves_its_late_leaf_after_an_outage_during_a_cluster_stop() {
    let mut parameters = build_ring_parameters(12, 3);
    parameters.tuning.replica_count = Some(8);
    let mut members = Members::connect_clients(parameters);
    let (leaf, hosts) = (members.simulation.cluster.list_hosts_with_role(Role::Leaf)[0], Vec::from_iter(0..12));
    let rule = LinkRule::impair_inbound(&[leaf], Filter::All, BLOCKED);
    let followers = members.simulation.cluster.list_hosts_with_role(Role::Replica);
    let stall = members.simulation.cluster.inject_fault(Fault::Links(vec![rule]));
    members.send_messages(members.ring[0], 8, 1000);
    members.stop_daemons(&hosts);
    members.simulation.run_for(500 * MILLISECOND);
    let outage =
        members.simulation.cluster.inject_fault(Fault::Links(vec![LinkRule::impair_all(Filter::All, BLOCKED)]));
    members.simulation.run_for(3 * SECOND);
    let running_count = followers.iter().filter(|&&host| members.simulation.cluster.get_node(host).is_some()).count();
    assert_eq!(running_count, 5, "a follower has exited while a leaf lacks messages");
    [stall, outage].into_iter().for_each(|fault| members.simulation.cluster.heal_fault(fault));
    members.wait_for_exits(&hosts, 30 * SECOND);
    members.assert_lossless_stop(&[leaf]);
}

/// Bug 992. The leaf has no contact for longer than `MAX_STOP_WAIT`, but for less than `removal_timeout`.
#[test]
fn leaf_that_receives_nothing_for_seconds_gets_the_messages_of_a_cluster_stop() {
    for stall in [6 * SECOND, 3 * SECOND] {
        let mut members = Members::connect_clients(build_parameters(12));
        let (leaf, hosts) = (members.leaves[0], Vec::from_iter(0..12));
        let rule = LinkRule::impair_inbound(&[leaf], Filter::All, BLOCKED);
        let fault = members.simulation.cluster.inject_fault(Fault::Links(vec![rule]));
        members.stop_daemons(&[leaf]);
        members.send_messages(members.ring[0], 8, 1000);
        for &host in hosts.iter().filter(|&&host| host != leaf) {
            members.simulation.run_for(30 * MILLISECOND);
            members.stop_daemons(&[host]);
        }
        members.simulation.run_for(stall - 330 * MILLISECOND);
        members.simulation.cluster.heal_fault(fault);
        members.wait_for_exits(&hosts, 30 * SECOND);
        members.assert_lossless_stop(&[leaf]);
    }
}

/// Signals 7 daemons `gap` apart, each just after it has accepted sends. From 10 ms before the signal `stall_index`, the
/// daemon of the signal `late_index` receives no datagram for `stall`.
fn assert_stop_tolerates_stall(are_members_first: bool, gap: Duration, stall: Duration, indices: (usize, usize)) {
    let (late_index, stall_index) = indices;
    println!("are_members_first={are_members_first} gap={gap:?} stall={stall:?} indices={indices:?}");
    let mut members = Members::connect_clients(build_ring_parameters(7, 3));
    let mut hosts = [&members.leaves[..], &members.ring].concat();
    hosts.rotate_right(if are_members_first { 3 } else { 0 });
    let (gap_ms, stall_ms) = (gap.as_millis() as usize, stall.as_millis() as usize);
    let mut fault = None;
    for time_ms in 0..=7 * gap_ms + stall_ms {
        if time_ms == stall_index * gap_ms {
            let rule = LinkRule::impair_inbound(&[hosts[late_index]], Filter::All, BLOCKED);
            fault = Some(members.simulation.cluster.inject_fault(Fault::Links(vec![rule])));
        } else if time_ms == stall_index * gap_ms + stall_ms {
            members.simulation.cluster.heal_fault(fault.unwrap());
        }
        if let Some(&host) = hosts.get(time_ms / gap_ms).filter(|_| time_ms % gap_ms == 10) {
            members.send_messages(host, 2, 100);
            members.stop_daemons(&[host]);
        }
        members.simulation.run_for(MILLISECOND);
    }
    members.wait_for_exits(&hosts, 3 * SECOND);
    // With longer gaps, the daemons that the quorum does not need exit before the later sends.
    members.assert_lossless_stop(&hosts[if gap < 100 * MILLISECOND { 0 } else { 3 }..]);
}

/// Bug 992, for each role and each index in the order of the signals.
#[test]
fn fast_cluster_stop_tolerates_a_stall_of_any_daemon() {
    for are_members_first in [false, true] {
        for (late_index, stall) in (0..7).flat_map(|index| [(index, SECOND), (index, 7 * SECOND)]) {
            for stall_index in [0, 6] {
                assert_stop_tolerates_stall(are_members_first, 30 * MILLISECOND, stall, (late_index, stall_index));
            }
        }
    }
}

/// Bug 992, for each daemon that the quorum needs, before and after its own signal.
#[test]
fn slow_cluster_stop_tolerates_a_stall_of_any_daemon_of_the_last_quorum() {
    for are_members_first in [false, true] {
        for (late_index, stall) in (3..7).flat_map(|index| [(index, SECOND), (index, 7 * SECOND)]) {
            for stall_index in 3..7 {
                assert_stop_tolerates_stall(are_members_first, 1600 * MILLISECOND, stall, (late_index, stall_index));
            }
        }
    }
}

#[test]
fn stop_of_a_majority_does_not_last_until_removal_timeout() {
    for (member_count, leaf_count) in [(0, 4), (1, 4), (2, 4), (3, 1), (3, 3)] {
        let mut members = Members::connect_clients(build_ring_parameters(7, 3));
        let hosts = [&members.ring[..member_count], &members.leaves[..leaf_count]].concat();
        for &host in &hosts {
            members.send_messages(host, 2, 100);
        }
        members.stop_daemons(&hosts);
        members.wait_for_exits(&hosts, 5 * SECOND);
        members.assert_lossless_stop(&hosts);
    }
}

/// A running daemon tolerates an absence of 5 suspicion timeouts, however short `removal_timeout` is.
#[test]
fn stop_with_a_short_removal_timeout_outlasts_a_partition_of_300_ms() {
    let mut parameters = disable_followers(build_ring_parameters(5, 3));
    parameters.settings.removal_timeout = 200 * MILLISECOND;
    let mut members = Members::connect_clients(parameters);
    let host = members.leaves[0];
    let partition = members.simulation.cluster.inject_fault(Fault::Partition(vec![host]));
    members.send_messages(host, 2, 100);
    members.stop_daemons(&[host]);
    members.simulation.run_for(300 * MILLISECOND);
    members.simulation.cluster.heal_fault(partition);
    members.wait_for_exits(&[host], 3 * SECOND);
    members.assert_lossless_stop(&[host]);
}

/// Bug 1020. The ring orders nothing for one lease after the hosts are added, which exceeds `removal_timeout` here.
#[test]
fn stop_outlasts_the_wait_for_new_voters() {
    let mut parameters = Parameters { configured_host_count: 3, ..build_ring_parameters(9, 3) };
    parameters.settings.suspicion_timeout = SECOND;
    let mut members = Members::connect_clients(parameters);
    members.simulation.cluster.inject_fault(Fault::Crash(vec![8]));
    members.simulation.run_for(20 * SECOND);
    let hosts = Vec::from_iter(0..9);
    (0..8).for_each(|host| members.simulation.cluster.change_hosts(host, &hosts, &hosts[..3]).unwrap());
    members.simulation.wait_until("the cluster adopts the list", 10 * SECOND, |cluster| {
        cluster.get_status(0).configured_daemon_count == hosts.len()
    });
    members.send_messages(7, 2, 100);
    members.stop_daemons(&[7]);
    let duration = members.wait_for_exits(&[7], 30 * SECOND);
    members.assert_lossless_stop(&[7]);
    assert!(duration > 10 * SECOND, "the stop took {duration:?}, which is below removal_timeout");
}

/// Bug 1035. The other daemons get no report of the leaf's stop until it returns.
#[test]
fn cluster_stop_waits_for_a_daemon_that_is_cut_off_at_its_signal() {
    let mut members = Members::connect_clients(build_ring_parameters(7, 3));
    let (leaf, hosts) = (members.leaves[0], Vec::from_iter(0..7));
    let partition = members.simulation.cluster.inject_fault(Fault::Partition(vec![leaf]));
    members.send_messages(leaf, 2, 100);
    members.stop_daemons(&hosts);
    members.simulation.run_for(7 * SECOND);
    members.simulation.cluster.heal_fault(partition);
    members.wait_for_exits(&hosts, 10 * SECOND);
    members.assert_lossless_stop(&hosts);
}

/// Bug 1035. The leaf has acknowledged the majority's last message before its partition, and the last signal follows the
/// last report of a stop after 3 s.
#[test]
fn slow_cluster_stop_waits_for_a_daemon_that_is_cut_off_before_its_signal() {
    let mut members = Members::connect_clients(disable_followers(build_ring_parameters(5, 3)));
    let (hosts, ring, leaves) = (Vec::from_iter(0..5), members.ring.clone(), members.leaves.clone());
    members.stop_daemons(&ring);
    members.simulation.run_for(1500 * MILLISECOND);
    let partition = members.simulation.cluster.inject_fault(Fault::Partition(vec![leaves[0]]));
    for leaf in leaves {
        members.send_messages(leaf, 2, 100);
        members.stop_daemons(&[leaf]);
        members.simulation.run_for(1500 * MILLISECOND);
    }
    members.simulation.cluster.heal_fault(partition);
    members.wait_for_exits(&hosts, 3 * SECOND);
    members.assert_lossless_stop(&hosts);
}

/// Bug 1035.
#[test]
fn majority_hands_the_ring_to_a_daemon_that_is_paused_at_the_signal() {
    let mut members = Members::connect_clients(build_parameters(3));
    let pause = members.simulation.cluster.inject_fault(Fault::Pause(vec![0]));
    let stop = members.simulation.cluster.inject_fault(Fault::Stop(vec![1, 2]));
    members.simulation.run_for(6 * SECOND);
    members.simulation.cluster.heal_fault(pause);
    members.wait_for_exits(&[1, 2], 5 * SECOND);
    members.simulation.cluster.heal_fault(stop);
    members.simulation.run_for(11 * SECOND);
    assert!(members.simulation.cluster.is_open(members.clients[0]), "the paused daemon's client was disconnected");
    members.finish_run(&[]);
}

#[test]
fn cluster_stop_waits_for_a_crashed_daemon_only_until_its_removal() {
    let mut members = Members::connect_clients(build_parameters(3));
    members.simulation.cluster.inject_fault(Fault::Crash(vec![0]));
    members.simulation.run_for(4 * SECOND);
    members.send_messages(1, 2, 100);
    members.stop_daemons(&[1, 2]);
    members.wait_for_exits(&[1, 2], 7 * SECOND);
    members.assert_lossless_stop(&[1, 2]);
}

#[test]
fn repeated_suspensions_of_a_running_daemon_do_not_block_the_stop_of_a_majority() {
    let mut members = Members::connect_clients(build_ring_parameters(5, 3));
    let (ring, leaf) = (members.ring.clone(), members.leaves[0]);
    members.stop_daemons(&ring);
    for _ in 0..5 {
        let pause = members.simulation.cluster.inject_fault(Fault::Pause(vec![leaf]));
        members.simulation.run_for(700 * MILLISECOND);
        members.simulation.cluster.heal_fault(pause);
        members.simulation.run_for(700 * MILLISECOND);
    }
    assert_eq!(members.simulation.cluster.list_running_hosts(), members.leaves);
    members.assert_lossless_stop(&ring);
}

/// Bug 1141. The late leaf's catch-up outlasts `removal_timeout`, so it needs the quorum of the other leaves.
#[test]
fn leaves_keep_the_quorum_for_a_late_leaf_after_an_outage_during_a_cluster_stop() {
    let mut parameters = disable_followers(build_ring_parameters(5, 1));
    parameters.settings.removal_timeout = 4 * SECOND;
    let mut members = Members::connect_clients(parameters);
    let (leaf, hosts) = (members.leaves[0], Vec::from_iter(0..5));
    let rule = LinkRule::impair_inbound(&[leaf], Filter::All, BLOCKED);
    let stall = members.simulation.cluster.inject_fault(Fault::Links(vec![rule]));
    members.send_messages(members.ring[0], 300, 20_000);
    members.stop_daemons(&hosts);
    members.simulation.run_for(500 * MILLISECOND);
    let outage = members.simulation.cluster.inject_fault(Fault::Partition(members.ring.clone()));
    members.simulation.run_for(2500 * MILLISECOND);
    let capacity = LinkCapacity { bytes_per_microsecond: 2, transmit_queue_bytes: 64 << 10 };
    members.simulation.cluster.inject_fault(Fault::SlowLink(members.ring.clone(), capacity));
    [stall, outage].into_iter().for_each(|fault| members.simulation.cluster.heal_fault(fault));
    members.wait_for_exits(&hosts, 30 * SECOND);
    members.assert_lossless_stop(&hosts);
}

/// Bug 1104. The payloads are in the log, so no handover is in progress.
#[test]
fn stop_of_a_majority_without_followers_waits_for_a_catch_up() {
    let mut members = Members::connect_clients(build_backlog_parameters());
    let (leaf, hosts) = (members.leaves[0], [&members.ring[..], &members.leaves[1..]].concat());
    let pause = members.simulation.cluster.inject_fault(Fault::Pause(vec![leaf]));
    members.send_messages(members.ring[0], 400, 20_000);
    members.simulation.run_for(SECOND);
    let capacity = LinkCapacity { bytes_per_microsecond: 1, transmit_queue_bytes: 32 << 10 };
    members.simulation.cluster.inject_fault(Fault::SlowLink(hosts.clone(), capacity));
    members.simulation.cluster.heal_fault(pause);
    members.stop_daemons(&hosts);
    members.wait_for_exits(&hosts, 60 * SECOND);
    assert_eq!(members.finish_run(&[leaf]).1, 400, "the stop was not lossless");
}

/// Bug 1340. The quorum needs either the stopping daemon or the suspended one, whose catch-up takes 12 s.
#[test]
fn stop_of_a_minority_does_not_wait_for_a_long_catch_up() {
    let mut members = Members::connect_clients(build_parameters(3));
    let pause = members.simulation.cluster.inject_fault(Fault::Pause(vec![2]));
    for _ in 0..2 {
        members.send_messages(0, 300, 20_000);
        members.simulation.run_for(SECOND);
    }
    let capacity = LinkCapacity { bytes_per_microsecond: 1, transmit_queue_bytes: 32 << 10 };
    members.simulation.cluster.inject_fault(Fault::SlowLink(vec![0, 1], capacity));
    members.simulation.cluster.heal_fault(pause);
    members.stop_daemons(&[1]);
    members.wait_for_exits(&[1], 6 * SECOND);
    assert_eq!(members.simulation.cluster.get_status(0).active_daemon_count, 1, "the catch-up has ended");
    members.send_messages(0, 2, 100);
    let sender = members.clients[0];
    // The suspended daemon counts only after one lease of 1.3 s.
    members.simulation.wait_until("the sends are confirmed", 1300 * MILLISECOND, |cluster| cluster.is_flushed(sender));
    assert_eq!(members.finish_run(&[2]).1, 602, "the stop was not lossless");
}

/// Bug 1303. Both leaves count for quorum during their catch-ups, but neither can be promoted.
#[test]
fn sole_member_waits_for_the_catch_up_of_a_successor() {
    let mut parameters = disable_followers(build_ring_parameters(3, 1));
    parameters.settings.removal_timeout = 3 * SECOND;
    let mut members = Members::connect_clients(parameters);
    let (ring, leaves) = (members.ring.clone(), members.leaves.clone());
    let pause = members.simulation.cluster.inject_fault(Fault::Pause(leaves.clone()));
    for _ in 0..350 {
        assert!(members.simulation.cluster.send_message(members.clients[ring[0]], Service::Agreed, &["g0"], 20_000));
    }
    members.simulation.run_for(500 * MILLISECOND);
    let capacity = LinkCapacity { bytes_per_microsecond: 1, transmit_queue_bytes: 32 << 10 };
    members.simulation.cluster.inject_fault(Fault::SlowLink(ring.clone(), capacity));
    members.simulation.cluster.heal_fault(pause);
    members.simulation.run_for(3 * SECOND);
    assert_eq!(members.simulation.cluster.get_status(ring[0]).active_daemon_count, 1, "a catch-up has ended");
    members.stop_daemons(&ring);
    members.wait_for_exits(&ring, 30 * SECOND);
    members.simulation.run_for(4 * SECOND);
    let is_open = |&leaf: &HostIndex| members.simulation.cluster.is_open(members.clients[leaf]);
    assert!(leaves.iter().all(is_open), "a leaf's client was disconnected");
    assert_eq!(members.finish_run(&leaves).1, 700);
}

/// Bug 1201.
#[test]
fn daemon_that_keeps_rejoining_does_not_block_the_stop_of_a_majority() {
    let mut members = Members::connect_clients(build_ring_parameters(5, 3));
    let (ring, leaf) = (members.ring.clone(), members.leaves[0]);
    members.stop_daemons(&ring);
    for _ in 0..6 {
        members.simulation.run_for(1500 * MILLISECOND);
        members.simulation.cluster.restart_daemons(&[leaf]);
    }
    assert_eq!(members.simulation.cluster.list_running_hosts(), members.leaves);
    members.assert_lossless_stop(&ring);
}

/// Bug 1204. The missing reports look like a gap between the signals.
#[test]
fn first_daemon_of_a_cluster_stop_waits_for_cut_off_daemons_with_later_signals() {
    let mut members = Members::connect_clients(disable_followers(build_ring_parameters(11, 3)));
    let hosts = [&members.leaves[..], &members.ring].concat();
    let partition = members.simulation.cluster.inject_fault(Fault::Partition(hosts[1..5].to_vec()));
    members.send_messages(hosts[1], 1, 100);
    for &host in &hosts {
        members.stop_daemons(&[host]);
        members.simulation.run_for(90 * MILLISECOND);
    }
    members.simulation.cluster.heal_fault(partition);
    members.wait_for_exits(&hosts, 5 * SECOND);
    members.assert_lossless_stop(&hosts);
}

/// Signals 11 daemons 90 ms apart. Those of the second to fifth signal include `member_count` ring members, and are cut off
/// during `outage_ms`, which counts from the first signal.
fn assert_cluster_stop_tolerates_outage(parameters: Parameters, member_count: usize, outage_ms: Range<usize>) {
    let mut members = Members::connect_clients(parameters);
    let mut hosts = [&members.leaves[..], &members.ring].concat();
    hosts[1..].rotate_right(member_count);
    let mut partition = None;
    for time_ms in 0..=outage_ms.end.max(900) {
        if time_ms == outage_ms.start {
            partition = Some(members.simulation.cluster.inject_fault(Fault::Partition(hosts[1..5].to_vec())));
            members.send_messages(hosts[1], 1, 100);
        } else if time_ms == outage_ms.end {
            members.simulation.cluster.heal_fault(partition.unwrap());
        }
        if let Some(&host) = hosts.get(time_ms / 90).filter(|_| time_ms % 90 == 0) {
            members.stop_daemons(&[host]);
        }
        members.simulation.run_for(MILLISECOND);
    }
    members.wait_for_exits(&hosts, 5 * SECOND);
    members.assert_lossless_stop(&hosts);
}

/// Bug 1204. The first daemon's wait can end before the suspensions.
#[test]
fn first_daemon_of_a_cluster_stop_waits_for_daemons_that_are_cut_off_after_its_signal() {
    for member_count in 0..3 {
        assert_cluster_stop_tolerates_outage(build_ring_parameters(11, 5), member_count, 85..2000);
    }
}

/// Bug 1402. Three crashed daemons explain one gap of 500 ms between two reports, but no series of those.
#[test]
fn crashed_daemons_extend_the_wait_for_further_signals_only_once() {
    let mut members = Members::connect_clients(disable_followers(build_ring_parameters(13, 3)));
    let leaves = members.leaves.clone();
    members.simulation.cluster.inject_fault(Fault::Crash(leaves[3..6].to_vec()));
    for &leaf in &leaves[..3] {
        members.stop_daemons(&[leaf]);
        members.simulation.run_for(500 * MILLISECOND);
    }
    assert!(members.simulation.cluster.get_node(leaves[0]).is_none(), "the first daemon has not exited");
    members.assert_lossless_stop(&leaves[..1]);
}

/// Bugs 1420 and 1421.
#[test]
fn member_with_a_late_request_leaves_the_ring_with_the_stopping_majority() {
    let mut members = Members::connect_clients(build_parameters(5));
    let (running_host, hosts) = (members.ring[4], members.ring[..4].to_vec());
    let stop = members.simulation.cluster.inject_fault(Fault::Stop(hosts.clone()));
    members.simulation.run_for(SECOND);
    // Its timers omit most of this pause.
    let pause = members.simulation.cluster.inject_fault(Fault::Pause(vec![hosts[3]]));
    members.simulation.run_for(70 * MILLISECOND);
    members.simulation.cluster.heal_fault(pause);
    members.wait_for_exits(&hosts, 5 * SECOND);
    members.simulation.cluster.heal_fault(stop);
    members.simulation.run_for(11 * SECOND);
    let is_open = members.simulation.cluster.is_open(members.clients[running_host]);
    assert!(is_open, "the running daemon's client was disconnected");
    members.finish_run(&[]);
}

/// Bug 1205. The loss of the transfer widens the window between the barrier and the successor's promotion.
#[test]
fn majority_hands_the_ring_to_a_daemon_that_pauses_after_the_barrier() {
    let mut members = Members::connect_clients(disable_followers(build_ring_parameters(5, 3)));
    let (leaves, hosts) = (members.leaves.clone(), [&members.ring[..], &members.leaves[1..]].concat());
    let rule = LinkRule::impair_all(Filter::Kind("TransferDown"), BLOCKED);
    let loss = members.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    let stop = members.simulation.cluster.inject_fault(Fault::Stop(hosts.clone()));
    members.wait_for_notices(&hosts, 5 * SECOND);
    let pause = members.simulation.cluster.inject_fault(Fault::Pause(vec![leaves[0]]));
    members.simulation.cluster.heal_fault(loss);
    members.simulation.run_for(6 * SECOND);
    members.simulation.cluster.heal_fault(pause);
    members.wait_for_exits(&hosts, 5 * SECOND);
    members.simulation.cluster.heal_fault(stop);
    members.simulation.run_for(11 * SECOND);
    let is_open = members.simulation.cluster.is_open(members.clients[leaves[0]]);
    assert!(is_open, "the paused daemon's client was disconnected");
}

/// Bug 1341. A removal of the leaves would end the quorum, without which the leader promotes nobody.
#[test]
fn majority_hands_the_ring_to_a_leaf_after_the_loss_of_the_quorum() {
    let mut members = Members::connect_clients(disable_followers(build_ring_parameters(9, 3)));
    let (leaf, hosts) = (members.leaves[0], [&members.ring[..], &members.leaves[1..]].concat());
    let stop = members.simulation.cluster.inject_fault(Fault::Stop(hosts.clone()));
    members.wait_for_exits(&hosts, 6 * SECOND);
    members.simulation.cluster.heal_fault(stop);
    members.simulation.run_for(11 * SECOND);
    assert!(members.simulation.cluster.is_open(members.clients[leaf]), "the leaf's client was disconnected");
    members.finish_run(&[]);
}

/// Bug 1431. The late signals cover the time from before the first removal until the former members' exit.
#[test]
fn late_signal_to_the_successor_does_not_delay_the_exit_of_former_members() {
    for ring_size in [3, 5] {
        for delay_ms in (2190..2270).step_by(10) {
            let mut members = Members::connect_clients(build_ring_parameters(5, ring_size));
            let hosts = [&members.ring[..], &members.leaves].concat();
            members.stop_daemons(&hosts[..4]);
            members.simulation.run_for(delay_ms * MILLISECOND);
            members.stop_daemons(&hosts[4..]);
            members.wait_for_exits(&hosts, SECOND);
            members.assert_lossless_stop(&hosts);
        }
    }
}

/// Bug 1540. The witness of the remaining ring of two is a process that has exited.
#[test]
#[should_panic(expected = "the running daemon's client was disconnected")]
fn ring_of_two_tolerates_a_crash_during_the_restart_of_a_majority() {
    let mut members = Members::connect_clients(build_parameters(5));
    let (hosts, crashed_host, running_host) = (members.ring[..3].to_vec(), members.ring[3], members.ring[4]);
    let stop = members.simulation.cluster.inject_fault(Fault::Stop(hosts.clone()));
    members.wait_for_exits(&hosts, 5 * SECOND);
    members.simulation.cluster.inject_fault(Fault::Crash(vec![crashed_host]));
    members.simulation.cluster.heal_fault(stop);
    members.simulation.run_for(11 * SECOND);
    let is_open = members.simulation.cluster.is_open(members.clients[running_host]);
    assert!(is_open, "the running daemon's client was disconnected");
}

/// Stops a leaf. After `fault_delay`, injects each of `build_faults(leaf)` and runs for its duration, before it heals all.
fn assert_failed_stop_is_reported(fault_delay: Duration, build_faults: fn(HostIndex) -> Vec<(Fault, Duration)>) {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(5, 3));
    let cluster = &mut simulation.cluster;
    let [member, leaf] = [cluster.list_ring_members()[0], cluster.list_hosts_with_role(Role::Leaf)[0]];
    let [reader, sender] = [leaf, member].map(|host| cluster.connect_client(host, "client").unwrap());
    cluster.join_group(reader, "g0");
    simulation.run_for(2 * SECOND);
    simulation.cluster.inject_fault(Fault::Stop(vec![leaf]));
    simulation.run_for(fault_delay);
    for (fault, duration) in build_faults(leaf) {
        simulation.cluster.inject_fault(fault);
        assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 100));
        simulation.run_for(duration);
    }
    let report = simulation.finish_run();
    let is_failure =
        |event: &Event| matches!(event, Event::Removal { reason, .. } if *reason != RemovalReason::GracefulStop);
    assert!(report.events.iter().any(|reported| is_failure(&reported.event)), "the leaf was not removed as failed");
    let end = report.analysis.get_connections()[0].end;
    assert_ne!(end, End::Notice(NoticeReason::DaemonStopped), "a failed daemon has reported a graceful stop");
}

/// Bug 1324.
#[test]
fn daemon_that_never_learns_of_its_removal_does_not_give_daemon_stopped() {
    assert_failed_stop_is_reported(Duration::ZERO, |leaf| vec![(Fault::Partition(vec![leaf]), 12 * SECOND)]);
}

/// Bug 1324. The daemon has reported that it is drained, but gets no barrier.
#[test]
fn daemon_that_fails_before_its_barrier_does_not_give_daemon_stopped() {
    assert_failed_stop_is_reported(100 * MILLISECOND, |leaf| {
        vec![(Fault::Partition(vec![leaf]), SECOND), (Fault::Pause(vec![leaf]), 12 * SECOND)]
    });
}

/// Bugs 1320 and 1630. The backlog outlasts `removal_timeout`, and no host starts before the last exit.
#[test]
fn majority_keeps_the_quorum_until_its_last_client_has_the_backlog() {
    for is_member in [false, true] {
        let mut members = Members::connect_clients(build_ring_parameters(5, 3));
        let (running_host, hosts) = (members.leaves[0], [&members.ring[..], &members.leaves[1..]].concat());
        members.simulation.cluster.client_backlog_hosts.push(hosts[if is_member { 0 } else { 3 }]);
        let stop = members.simulation.cluster.inject_fault(Fault::Stop(hosts.clone()));
        members.wait_for_notices(&hosts, 3 * SECOND);
        members.simulation.run_for(25 * SECOND);
        members.send_messages(running_host, 2, 100);
        let client = members.clients[running_host];
        members.simulation.wait_until("the sends are confirmed", SECOND, |cluster| cluster.is_flushed(client));
        assert_eq!(members.simulation.cluster.list_running_hosts().len(), 5, "a daemon has exited");
        members.simulation.cluster.client_backlog_hosts.clear();
        members.wait_for_exits(&hosts, SECOND);
        members.simulation.cluster.heal_fault(stop);
        members.simulation.run_for(11 * SECOND);
        assert_eq!(members.finish_run(&[running_host]), (vec![End::Drained], 2));
    }
}

/// Bug 2204. The copies of the history would take longer than `removal_timeout`.
#[test]
fn handover_of_the_history_leaves_a_majority_time_to_restart() {
    let mut members = Members::connect_clients(build_ring_parameters(5, 3));
    let (running_host, hosts) = (members.leaves[0], [&members.ring[..], &members.leaves[1..]].concat());
    for _ in 0..30 {
        members.send_messages(running_host, 10, 100_000);
        members.simulation.run_for(100 * MILLISECOND);
    }
    let limit = Impairment::RateLimit { kilobits_per_second: 16_000, queue_bytes: 4 << 20 };
    let rule = LinkRule::impair_inbound(&[running_host], Filter::Kind("History"), limit);
    members.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    let stop = members.simulation.cluster.inject_fault(Fault::Stop(hosts.clone()));
    members.wait_for_notices(&hosts, 3 * SECOND);
    // The copy before the removals delays the exits, but the running client is still served.
    let notice_time = members.simulation.cluster.get_time();
    let mut confirmation_time = notice_time;
    while members.simulation.cluster.get_status(running_host).state != State::NoQuorum {
        let duration = members.simulation.cluster.get_time() - notice_time;
        assert!(duration < 11 * SECOND, "the quorum has not ended {duration:?} after the notices");
        if members.simulation.cluster.get_unconfirmed_count(members.clients[running_host]) == 0 {
            confirmation_time = members.simulation.cluster.get_time();
            members.send_messages(running_host, 1, 100);
        }
        members.simulation.run_for(10 * MILLISECOND);
    }
    members.wait_for_exits(&hosts, 3 * SECOND);
    let outage = members.simulation.cluster.get_time() - confirmation_time;
    assert!(outage <= 4 * SECOND, "the daemons exited {outage:?} after the last confirmed send");
    members.simulation.cluster.heal_fault(stop);
    members.simulation.run_for(11 * SECOND);
    assert_eq!(members.finish_run(&[running_host]).0, [End::Drained]);
}

/// Bug 2003. A backlog that a later message causes would delay the exit after the quorum has ended.
#[test]
fn connections_end_before_the_ring_is_handed_over() {
    let mut members = Members::connect_clients(disable_followers(build_ring_parameters(2, 1)));
    let (member, leaf) = (members.ring[0], members.leaves[0]);
    let rule = LinkRule::impair_all(Filter::Kind("TransferDown"), BLOCKED);
    let loss = members.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    members.stop_daemons(&[member]);
    members.simulation.run_for(3 * SECOND);
    members.send_messages(leaf, 2, 100);
    members.simulation.run_for(SECOND);
    members.simulation.cluster.heal_fault(loss);
    members.wait_for_exits(&[member], 5 * SECOND);
    assert_eq!(members.finish_run(&[member]), (vec![End::Notice(NoticeReason::DaemonStopped)], 0));
}

#[test]
fn generation_ends_if_no_running_daemon_takes_the_ring() {
    let mut members = Members::connect_clients(disable_followers(build_ring_parameters(5, 3)));
    let (ring, leaves) = (members.ring.clone(), members.leaves.clone());
    let rule = LinkRule::impair_all(Filter::Kind("TransferDown"), BLOCKED);
    let loss = members.simulation.cluster.inject_fault(Fault::Links(vec![rule]));
    members.send_messages(leaves[0], 2, 100);
    members.stop_daemons(&ring);
    let duration = members.wait_for_exits(&ring, 13 * SECOND);
    assert!(duration > 12 * SECOND, "the members have waited only {duration:?} for a successor");
    members.wait_for_notices(&leaves, 100 * MILLISECOND);
    members.simulation.cluster.heal_fault(loss);
    assert_eq!(members.finish_run(&leaves), (vec![End::Notice(NoticeReason::NoQuorum); 2], 4));
}

#[test]
fn client_backlog_does_not_delay_the_other_daemons_of_a_cluster_stop() {
    let mut members = Members::connect_clients(build_ring_parameters(5, 3));
    let hosts = Vec::from_iter(0..5);
    members.simulation.cluster.client_backlog_hosts.push(members.ring[0]);
    members.stop_daemons(&hosts);
    members.wait_for_exits(&hosts, SECOND);
    members.assert_lossless_stop(&hosts);
}

/// A daemon that is cut off accepts its sends after the record is ordered.
#[test]
fn cluster_stop_request_delivers_every_send_before_the_notices() {
    for build_fault in [Fault::Partition, Fault::Pause] {
        for is_member_absent in [false, true] {
            let mut members = Members::connect_clients(build_ring_parameters(7, 3));
            let (hosts, requester) = (Vec::from_iter(0..7), members.leaves[0]);
            let absent_host = if is_member_absent { members.ring[0] } else { members.leaves[1] };
            let fault = members.simulation.cluster.inject_fault(build_fault(vec![absent_host]));
            members.send_messages(requester, 20, 1000);
            members.simulation.cluster.request_cluster_stop(requester).unwrap();
            members.simulation.run_for(5 * SECOND);
            if members.simulation.cluster.get_status(absent_host).state == State::NoQuorum {
                members.send_messages(absent_host, 20, 1000);
            }
            members.simulation.cluster.heal_fault(fault);
            members.wait_for_exits(&hosts, 3 * SECOND);
            members.assert_lossless_stop(&hosts);
        }
    }
}

#[test]
fn daemon_without_a_quorum_refuses_to_stop_the_cluster() {
    let mut members = Members::connect_clients(build_ring_parameters(5, 3));
    let leaf = members.leaves[0];
    let partition = members.simulation.cluster.inject_fault(Fault::Partition(vec![leaf]));
    members.simulation.run_for(SECOND);
    assert!(members.simulation.cluster.request_cluster_stop(leaf).is_err());
    members.simulation.cluster.heal_fault(partition);
    members.simulation.run_for(SECOND);
    assert_eq!(members.finish_run(&[leaf]).0, [End::Drained]);
}

/// The leaf acknowledges the probe, and pauses while its barrier is on the way.
#[test]
fn cluster_stop_waits_for_a_daemon_that_pauses_at_the_barrier() {
    let mut members = Members::connect_clients(disable_followers(build_ring_parameters(5, 3)));
    let (hosts, ring, leaf) = (Vec::from_iter(0..5), members.ring.clone(), members.leaves[0]);
    let delay = Impairment::Delay { probability: 1.0, min: 15 * MILLISECOND, max: 15 * MILLISECOND };
    let rule = LinkRule::impair_inbound(&[leaf], Filter::All, delay);
    members.simulation.cluster.inject_fault(Fault::Links(vec![rule]));
    members.stop_daemons(&hosts);
    members.wait_for_notices(&ring, SECOND);
    let pause = members.simulation.cluster.inject_fault(Fault::Pause(vec![leaf]));
    assert!(members.simulation.cluster.is_open(members.clients[leaf]), "the leaf has its barrier");
    members.simulation.run_for(3 * SECOND);
    assert_eq!(members.simulation.cluster.list_running_hosts(), hosts, "a daemon has exited");
    members.simulation.cluster.heal_fault(pause);
    members.wait_for_exits(&hosts, SECOND);
    members.assert_lossless_stop(&hosts);
}

/// Bug 1324.
#[test]
fn crash_after_the_notice_does_not_change_the_cause_in_the_views() {
    let mut members = Members::connect_clients(build_ring_parameters(5, 3));
    let leaf = members.leaves[0];
    members.simulation.cluster.client_backlog_hosts.push(leaf);
    members.stop_daemons(&[leaf]);
    members.wait_for_notices(&[leaf], SECOND);
    members.simulation.cluster.inject_fault(Fault::Crash(vec![leaf]));
    members.simulation.run_for(11 * SECOND);
    let analysis = members.simulation.finish_run().analysis;
    assert_eq!(analysis.find_removal_cause(members.clients[leaf]), Some(ViewCause::DaemonStopped));
}
