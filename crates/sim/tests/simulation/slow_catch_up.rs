//! A suspended leaf that receives its backlog slowly keeps its clients. One whose position does not advance is removed.

use std::time::Duration;

use ordercast_core::status::{Event, Role, State};
use ordercast_sim::{
    ConnectionIndex, Fault, Filter, HostIndex, Impairment, LinkCapacity, LinkRule, Parameters, Simulation,
    WorkloadParameters,
};
use ordercast_wire::request::Service;

use crate::support::{BLOCKED, LoadedCluster, MILLISECOND, SECOND, build_ring_parameters, disable_followers};

const HOST_COUNT: usize = 5;
const LONG_ROUND_TRIP: Duration = Duration::from_millis(40);

fn build_small_workload() -> WorkloadParameters {
    WorkloadParameters::new(2 * HOST_COUNT)
}

fn build_large_workload() -> WorkloadParameters {
    WorkloadParameters { mean_interval: SECOND / 10, large_payload_probability: 0.7, ..build_small_workload() }
}

/// Returns a cluster whose first leaf has just been cut off for 1 s.
fn start_with_backlog(seed: u64, round_trip: Duration, workload: WorkloadParameters) -> LoadedCluster {
    println!("seed = {seed}");
    let mut parameters = Parameters { seed, ..build_ring_parameters(HOST_COUNT, 3) };
    parameters.network.delay = round_trip / 2;
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    loaded.simulation.run_for(SECOND);
    loaded.run_fault(Fault::Partition(vec![loaded.leaves[0]]), SECOND);
    loaded
}

fn impair_first_leaf(loaded: &LoadedCluster, impairment: Impairment) -> Fault {
    Fault::Links(vec![LinkRule::impair_inbound(&loaded.leaves[..1], Filter::All, impairment)])
}

#[test]
fn leaf_that_receives_its_backlog_slowly_is_not_removed() {
    for workload in [build_small_workload(), build_large_workload()] {
        for seed in 0..4 {
            let mut loaded = start_with_backlog(seed, LONG_ROUND_TRIP, workload.clone());
            let leaf = loaded.leaves[0];
            loaded.run_fault(impair_first_leaf(&loaded, Impairment::Loss(0.25)), 15 * SECOND);
            let outcome = loaded.finish_run();
            outcome.assert_only_affected(&[leaf]);
            outcome.assert_no_disconnect();
        }
    }
}

#[test]
fn leaf_that_receives_the_same_bytes_from_each_upstream_is_removed() {
    for seed in 0..8 {
        let mut loaded = start_with_backlog(seed, LONG_ROUND_TRIP, build_large_workload());
        loaded.simulation.cluster.inject_fault(impair_first_leaf(&loaded, Impairment::Loss(0.25)));
        for _ in 0..20 {
            loaded.simulation.run_for(400 * MILLISECOND);
            loaded.run_fault(impair_first_leaf(&loaded, BLOCKED), SECOND);
        }
        assert_ne!(loaded.finish_run().count_events(|event| matches!(event, Event::Removal { .. })), 0);
    }
}

/// Bug 2150. A catch-up has one checkpoint for up to 4 MiB, which this leaf rarely reaches before it changes its upstream.
/// Its position is sampled once a second.
#[test]
fn leaf_with_recurring_outages_is_removed_exactly_if_its_position_stops_for_removal_timeout() {
    for seed in 0..8 {
        let mut loaded = start_with_backlog(seed, LONG_ROUND_TRIP, build_large_workload());
        let leaf = loaded.leaves[0];
        loaded.simulation.cluster.inject_fault(impair_first_leaf(&loaded, Impairment::Loss(0.25)));
        let (mut position, mut advanced_at) = (0, loaded.simulation.cluster.get_time());
        for _ in 0..40 {
            loaded.simulation.run_for(400 * MILLISECOND);
            let cluster = &loaded.simulation.cluster;
            if let Some(removal) = cluster.events.iter().find(|each| matches!(each.event, Event::Removal { .. })) {
                let idle_time = removal.time - advanced_at;
                assert!(idle_time > 9 * SECOND, "the leaf was removed {idle_time:?} after position {position}");
                break;
            }
            let idle_time = cluster.get_time() - advanced_at;
            assert!(idle_time < 15 * SECOND, "the leaf remains {idle_time:?} after position {position}");
            if cluster.get_status(leaf).position > position {
                position = cluster.get_status(leaf).position;
                advanced_at = cluster.get_time();
            }
            loaded.run_fault(impair_first_leaf(&loaded, BLOCKED), 600 * MILLISECOND);
        }
        loaded.finish_run();
    }
}

#[test]
fn leaf_with_a_slow_uplink_resumes() {
    for seed in 0..8 {
        let mut loaded = start_with_backlog(seed, 10 * MILLISECOND, build_small_workload());
        let capacity = LinkCapacity { bytes_per_microsecond: 1, transmit_queue_bytes: 512 << 10 };
        loaded.run_fault(Fault::SlowLink(vec![loaded.leaves[0]], capacity), 6 * SECOND);
        loaded.finish_run().assert_max_wait(&[], 3 * SECOND);
    }
}

/// Returns a ring member and a leaf, 300 ms after a backlog has caused the suspension of that leaf.
fn suspend_lagging_leaf() -> (Simulation, [HostIndex; 2]) {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(HOST_COUNT, 3));
    let cluster = &mut simulation.cluster;
    let [member, leaf] = [cluster.list_ring_members()[0], cluster.list_hosts_with_role(Role::Leaf)[0]];
    let [sender, reader] = [member, leaf].map(|host| cluster.connect_client(host, "client").unwrap());
    cluster.join_group(reader, "g0");
    simulation.run_for(2 * SECOND);
    let limit = Impairment::RateLimit { kilobits_per_second: 10_000, queue_bytes: 64 << 10 };
    let rule = LinkRule::impair_inbound(&[leaf], Filter::All, limit);
    simulation.cluster.inject_fault(Fault::Links(vec![rule]));
    let mut suspended_step_count = 0;
    for _ in 0..100 {
        (0..60).for_each(|_| _ = simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 16_000));
        simulation.run_for(50 * MILLISECOND);
        let is_suspended = simulation.cluster.get_status(member).active_daemon_count < HOST_COUNT;
        suspended_step_count = if is_suspended { suspended_step_count + 1 } else { 0 };
        if suspended_step_count == 6 {
            return (simulation, [member, leaf]);
        }
    }
    panic!("the leaf was not suspended");
}

#[test]
fn leaf_reports_a_suspension_that_waits_behind_its_backlog() {
    let (simulation, [_, leaf]) = suspend_lagging_leaf();
    let status = simulation.cluster.get_status(leaf);
    assert_eq!(status.state, ordercast_core::status::State::Suspended);
    assert_eq!(status.active_daemon_count, HOST_COUNT - 1, "the leaf counts itself as active");
}

/// Bug 1325. The other daemon's suspension waits behind the backlog too.
#[test]
fn lagging_leaf_reports_no_states_until_they_are_current() {
    let (mut simulation, [member, leaf]) = suspend_lagging_leaf();
    let other_member = simulation.cluster.list_ring_members().into_iter().find(|&host| host != member).unwrap();
    simulation.cluster.inject_fault(Fault::Crash(vec![other_member]));
    simulation.wait_until("the crashed daemon is suspended", SECOND, |cluster| {
        cluster.get_status(member).active_daemon_count == HOST_COUNT - 2
    });
    simulation.run_for(300 * MILLISECOND);
    let get_report = |cluster: &ordercast_sim::Cluster, host| cluster.get_status(host).omit_outdated_states();
    let status = get_report(&simulation.cluster, leaf);
    assert!(status.is_outdated && status.daemons.is_empty() && status.ring.is_empty(), "{status:?}");
    assert_eq!(get_report(&simulation.cluster, member).active_daemon_count, HOST_COUNT - 2);
    simulation.wait_until("the leaf is current", 60 * SECOND, |cluster| !get_report(cluster, leaf).is_outdated);
    assert_eq!(get_report(&simulation.cluster, leaf).active_daemon_count, HOST_COUNT - 1);
}

/// With one poll in 100 ms, the leaf needs far longer than `removal_timeout` to deliver one window of its stream.
/// Returns the sender and one reader.
fn start_slow_delivery(
    simulation: &mut Simulation,
    [member, leaf]: [HostIndex; 2],
    groups: &[&str],
) -> [ConnectionIndex; 2] {
    let cluster = &mut simulation.cluster;
    let sender = cluster.connect_client(member, "sender").unwrap();
    let readers =
        Vec::from_iter((0..300).map(|index| cluster.connect_client(leaf, &format!("reader{index}")).unwrap()));
    for group in groups {
        readers.iter().for_each(|&reader| cluster.join_group(reader, group));
    }
    simulation.run_for(2 * SECOND);
    simulation.cluster.inject_fault(Fault::SlowCpu(vec![leaf], 100 * MILLISECOND));
    let pause = simulation.cluster.inject_fault(Fault::Pause(vec![leaf]));
    for _ in 0..5 {
        (0..120).for_each(|_| assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 16_000)));
        simulation.run_for(400 * MILLISECOND);
    }
    simulation.cluster.heal_fault(pause);
    [sender, readers[0]]
}

fn assert_slow_delivery_keeps_leaf(groups: &[&str], read_budget: usize) {
    let mut simulation = Simulation::form_cluster(Parameters { read_budget, ..build_ring_parameters(7, 3) });
    let hosts = [simulation.cluster.list_ring_members()[0], simulation.cluster.list_hosts_with_role(Role::Leaf)[0]];
    let [_, reader] = start_slow_delivery(&mut simulation, hosts, groups);
    simulation.run_for(40 * SECOND);
    assert!(simulation.cluster.is_open(reader), "the readers were disconnected");
    assert!(
        !simulation.cluster.events.iter().any(|reported| matches!(reported.event, Event::Removal { .. })),
        "the leaf was removed"
    );
    simulation.finish_run();
}

#[test]
fn leaf_that_keeps_delivering_slowly_is_not_removed() {
    assert_slow_delivery_keeps_leaf(&["g0"], 64);
}

/// The views of its own suspension take several polls, so the leaf acknowledges a whole window before it delivers that.
#[test]
fn leaf_that_keeps_delivering_deferred_items_is_not_removed() {
    assert_slow_delivery_keeps_leaf(&["g0", "g1", "g2", "g3", "g4"], 4096);
}

/// Crashes host 1 of three while host 2 catches up, and returns a client of each remaining host.
fn crash_host_during_catch_up() -> (Simulation, [ConnectionIndex; 2]) {
    let mut parameters = build_ring_parameters(3, 3);
    // The lease of a ring of one must outlast several polls of the slow daemon.
    parameters.settings.suspicion_timeout = 200 * MILLISECOND;
    let mut simulation = Simulation::form_cluster(parameters);
    let clients = start_slow_delivery(&mut simulation, [0, 2], &["g0"]);
    simulation.run_for(2 * SECOND);
    simulation.cluster.inject_fault(Fault::Crash(vec![1]));
    (simulation, clients)
}

/// Bug 1102.
#[test]
fn daemon_that_catches_up_keeps_the_quorum_after_the_crash_of_another() {
    let (mut simulation, clients) = crash_host_during_catch_up();
    simulation.run_for(25 * SECOND);
    assert!(clients.iter().all(|&client| simulation.cluster.is_open(client)), "a client was disconnected");
    assert_eq!(simulation.cluster.get_status(0).active_daemon_count, 1, "the catch-up has ended");
    assert!(simulation.cluster.send_message(clients[0], Service::Safe, &["g1"], 100));
    simulation.wait_until("the send is confirmed", 3 * SECOND, |cluster| cluster.is_flushed(clients[0]));
    simulation.finish_run();
}

#[test]
fn daemon_whose_catch_up_stalls_keeps_no_quorum() {
    let rule = LinkRule::impair_inbound(&[2], Filter::LargerThan(500), BLOCKED);
    for (fault, timeout) in [(Fault::Pause(vec![2]), 13 * SECOND), (Fault::Links(vec![rule]), 45 * SECOND)] {
        let (mut simulation, [sender, _]) = crash_host_during_catch_up();
        simulation.run_for(5 * SECOND);
        simulation.cluster.inject_fault(fault);
        // After the loss of its large datagrams, the daemon first delivers what it has received.
        let delay = simulation.wait_until("the sender has a notice", timeout, |cluster| !cluster.is_open(sender));
        println!("notice delay: {delay:?}");
    }
}

/// Bug 1213.
#[test]
fn leaf_that_crashes_without_a_quorum_does_not_count_as_catching_up() {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(9, 3));
    simulation.run_for(3 * SECOND);
    let leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
    let client = simulation.cluster.connect_client(simulation.cluster.list_ring_members()[0], "client").unwrap();
    simulation.cluster.inject_fault(Fault::Crash(leaves[2..].to_vec()));
    let pause = simulation.cluster.inject_fault(Fault::Pause(vec![leaves[1]]));
    simulation.run_for(4 * SECOND);
    simulation.cluster.inject_fault(Fault::Crash(vec![leaves[0]]));
    simulation.run_for(4 * SECOND);
    simulation.cluster.heal_fault(pause);
    simulation.wait_until("the client has a notice", 3 * SECOND, |cluster| !cluster.is_open(client));
}

/// Bug 1151. The paused leaf's delay raises the silence with which the crashed one counts as answering.
#[test]
fn leaf_that_crashes_during_a_loss_of_the_quorum_is_not_resumed() {
    let mut simulation = Simulation::form_cluster(disable_followers(build_ring_parameters(9, 3)));
    simulation.run_for(SECOND);
    let leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
    let client = simulation.cluster.connect_client(simulation.cluster.list_ring_members()[0], "client").unwrap();
    simulation.cluster.inject_fault(Fault::Pause(leaves[2..].to_vec()));
    let pause = simulation.cluster.inject_fault(Fault::Pause(vec![leaves[1]]));
    simulation.run_for(3 * SECOND);
    simulation.cluster.inject_fault(Fault::PowerLoss(vec![leaves[0]]));
    simulation.run_for(SECOND);
    simulation.cluster.heal_fault(pause);
    simulation.wait_until("the client has a notice", 7 * SECOND, |cluster| !cluster.is_open(client));
}

/// Returns the lag that the suspended first leaf is told after each of the next `sample_count` intervals of 100 ms.
fn sample_reported_lags(loaded: &mut LoadedCluster, sample_count: usize) -> Vec<Duration> {
    let take_sample = |_| {
        loaded.simulation.run_for(100 * MILLISECOND);
        assert_eq!(loaded.simulation.cluster.get_status(loaded.leaves[0]).state, State::Suspended);
        loaded.simulation.cluster.get_reported_lag(loaded.leaves[0])
    };
    (0..sample_count).map(take_sample).collect()
}

#[test]
fn suspended_leaf_learns_the_lag_of_its_stream_from_every_upstream() {
    for seed in 0..2 {
        let mut loaded = start_with_backlog(seed, MILLISECOND, build_small_workload());
        let delay = Impairment::Delay { probability: 1.0, min: 150 * MILLISECOND, max: 150 * MILLISECOND };
        let fault = impair_first_leaf(&loaded, delay);
        loaded.simulation.cluster.inject_fault(fault);
        loaded.simulation.run_for(5 * SECOND);
        // The leaf moves to another upstream about every 4 s, which delays its items.
        let lags = sample_reported_lags(&mut loaded, 80);
        assert!(lags.iter().filter(|&&lag| lag <= 500 * MILLISECOND).count() >= 40, "lags = {lags:?}");
        assert!(lags.iter().all(|lag| (150 * MILLISECOND..3 * SECOND).contains(lag)), "lags = {lags:?}");
        let rate_limit = Impairment::RateLimit { kilobits_per_second: 100, queue_bytes: 4 << 10 };
        let fault = impair_first_leaf(&loaded, rate_limit);
        loaded.simulation.cluster.inject_fault(fault);
        loaded.simulation.run_for(2 * SECOND);
        // Hardly any item passes that link, so the lag grows with the time.
        let lags = sample_reported_lags(&mut loaded, 50);
        assert!(lags.iter().all(|&lag| lag > 500 * MILLISECOND), "lags = {lags:?}");
        assert!((6 * SECOND..9 * SECOND).contains(&lags[49]), "lags = {lags:?}");
        loaded.finish_run();
    }
}
