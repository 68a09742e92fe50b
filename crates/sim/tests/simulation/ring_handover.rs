//! A graceful stop of a minority hands the ring to running daemons, and disconnects no client of those.

use std::collections::BTreeSet;
use std::time::Duration;

use ordercast_core::status::{Event, RemovalReason, Role};
use ordercast_sim::{
    Cluster, Fault, FaultId, Filter, HostIndex, Impairment, LinkCapacity, LinkRule, Parameters, Simulation,
    StallPattern, Trigger, WorkloadParameters, parse_host_name,
};
use ordercast_wire::request::Service;

use crate::support::{
    BLOCKED, LoadedCluster, MILLISECOND, Outcome, SECOND, build_parameters, build_ring_parameters, disable_followers,
};

const ZONE_COUNT: usize = 2;

/// Starts 21 replicas in 2 zones, and returns the hosts of the zone with a minority of them.
fn start_zones(seed: u64) -> (LoadedCluster, Vec<HostIndex>) {
    let parameters = Parameters { seed, failure_domain_count: ZONE_COUNT, ..build_parameters(21) };
    (LoadedCluster::start_default(parameters), (1..21).step_by(ZONE_COUNT).collect())
}

fn list_promoted_hosts(outcome: &Outcome) -> BTreeSet<HostIndex> {
    let names = outcome.list_events().flat_map(|reported| match &reported.event {
        Event::Reformation { added, .. } => added.as_slice(),
        _ => &[],
    });
    names.map(|name| parse_host_name(name)).collect()
}

fn wait_for_exits(simulation: &mut Simulation, hosts: &[HostIndex], timeout: Duration) -> Duration {
    let have_exited = |cluster: &Cluster| hosts.iter().all(|&host| cluster.get_node(host).is_none());
    simulation.wait_until("the daemons exit", timeout, have_exited)
}

/// Runs long enough for the notices of a lost generation, and asserts that only `hosts` were affected.
#[track_caller]
fn assert_generation_survives(mut loaded: LoadedCluster, hosts: &[HostIndex]) -> Outcome {
    let generation_count = |cluster: &Cluster| {
        cluster.events.iter().filter(|each| matches!(each.event, Event::GenerationAbandoned { .. })).count()
    };
    let initial_count = generation_count(&loaded.simulation.cluster);
    loaded.simulation.get_workload_mut().mean_interval = 50 * MILLISECOND;
    loaded.simulation.run_for(loaded.simulation.cluster.parameters.settings.removal_timeout + SECOND);
    assert_eq!(generation_count(&loaded.simulation.cluster), initial_count, "a daemon has left the generation");
    let outcome = loaded.finish_without_healing();
    let disconnected = outcome.list_disconnected_hosts();
    assert!(disconnected.iter().all(|host| hosts.contains(host)), "clients of {disconnected:?} were disconnected");
    outcome
}

#[test]
fn stop_of_a_zone_promotes_none_of_its_followers() {
    let (mut loaded, zone) = start_zones(0);
    // A follower whose requests are still unordered has reported its stop, but is not closed.
    let followers = Vec::from_iter(zone.iter().copied().filter(|host| !loaded.ring.contains(host)));
    let members = Vec::from_iter(zone.iter().copied().filter(|host| loaded.ring.contains(host)));
    loaded.simulation.cluster.inject_fault(Fault::Stop(zone.clone()));
    loaded.simulation.run_for(80 * MILLISECOND);
    let delay = Impairment::Delay { probability: 1.0, min: 20 * MILLISECOND, max: 20 * MILLISECOND };
    let rule = LinkRule::impair_inbound(&followers, Filter::Kind("FeedUp"), delay);
    loaded.simulation.cluster.inject_fault(Fault::Noise(vec![rule.reverse_direction()]));
    wait_for_exits(&mut loaded.simulation, &members, 3 * SECOND);
    let promoted = list_promoted_hosts(&assert_generation_survives(loaded, &zone));
    assert!(!promoted.is_empty() && promoted.iter().all(|host| !zone.contains(host)), "promoted = {promoted:?}");
}

#[test]
fn crashed_followers_are_not_promoted() {
    for seed in 0..3 {
        let (mut loaded, zone) = start_zones(seed);
        let (members, followers): (Vec<_>, Vec<_>) = zone.iter().partition(|host| loaded.ring.contains(host));
        // The leader's next plan precedes the suspension of the followers, however long a stop waits.
        let time_to_plan = {
            let (mut rehearsal, _) = start_zones(seed);
            let start = rehearsal.simulation.cluster.get_time();
            rehearsal.simulation.cluster.inject_fault(Fault::Stop(members.clone()));
            rehearsal.simulation.run_until_trigger(Trigger::Datagram("Prepare"), SECOND).expect("the ring reforms");
            rehearsal.simulation.cluster.get_time() - start
        };
        loaded.simulation.cluster.inject_fault(Fault::Stop(members));
        loaded.simulation.run_for(time_to_plan - 50 * MILLISECOND);
        loaded.simulation.cluster.inject_fault(Fault::Crash(followers));
        let promoted = list_promoted_hosts(&assert_generation_survives(loaded, &zone));
        assert!(!promoted.is_empty() && promoted.iter().all(|host| !zone.contains(host)), "promoted = {promoted:?}");
    }
}

#[test]
fn stopping_member_repeats_the_decision_until_its_successor_has_it() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(3, 1));
    let member = loaded.ring.clone();
    loaded.simulation.cluster.inject_fault(Fault::Stop(member.clone()));
    loaded.run_fault(Fault::Noise(vec![LinkRule::impair_all(Filter::Kind("Decided"), BLOCKED)]), 3 * SECOND);
    wait_for_exits(&mut loaded.simulation, &member, SECOND);
    assert_generation_survives(loaded, &member);
}

/// Bug 2190. The members that it asks for a rotation can have exited, so it must learn of one from another member.
#[test]
fn stopping_member_exits_although_no_known_member_reports_a_rotation() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(3, 1));
    let member = loaded.ring.clone();
    loaded.simulation.cluster.inject_fault(Fault::Stop(member.clone()));
    loaded.simulation.run_until_trigger(Trigger::Datagram("Decided"), SECOND).expect("the ring reforms");
    // This kind includes the replies.
    let rule = LinkRule::impair_inbound(&member, Filter::Kind("Progress"), BLOCKED);
    loaded.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    wait_for_exits(&mut loaded.simulation, &member, 3 * SECOND);
    assert_generation_survives(loaded, &member);
}

/// Bug 1142. The successor waits for 5 suspicion timeouts, however short `removal_timeout` is.
#[test]
fn stopping_member_repeats_the_decision_beyond_a_short_removal_timeout() {
    let mut parameters = disable_followers(build_ring_parameters(3, 1));
    parameters.settings.removal_timeout = 200 * MILLISECOND;
    let mut loaded = LoadedCluster::start_default(parameters);
    let member = loaded.ring.clone();
    let rule = LinkRule::impair_all(Filter::Kind("Decided"), BLOCKED);
    let loss = loaded.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    loaded.simulation.cluster.inject_fault(Fault::Stop(member.clone()));
    let has_retired = |cluster: &Cluster| cluster.get_status(member[0]).role != Role::RingMember;
    loaded.simulation.wait_until("the member has left the ring", SECOND, has_retired);
    loaded.simulation.run_for(300 * MILLISECOND);
    loaded.simulation.cluster.heal_fault(loss);
    wait_for_exits(&mut loaded.simulation, &member, SECOND);
    assert_generation_survives(loaded, &member);
}

#[test]
fn stopping_members_wait_while_a_transfer_advances() {
    let mut parameters = disable_followers(build_ring_parameters(7, 3));
    parameters.settings.removal_timeout = 2 * SECOND;
    parameters.tuning.max_membership_count = 50_000;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(SECOND);
    let leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
    fill_group_table(&mut simulation, leaves[0]);
    join_long_groups(&mut simulation, leaves[1], 48_000..56_000);
    let mut loaded = LoadedCluster::load_simulation(simulation, WorkloadParameters::new(7));
    let members = loaded.ring.clone();
    let capacity = LinkCapacity { bytes_per_microsecond: 13, transmit_queue_bytes: 256 << 10 };
    loaded.simulation.cluster.inject_fault(Fault::SlowLink(members.clone(), capacity));
    loaded.simulation.cluster.inject_fault(Fault::Stop(members.clone()));
    let duration = wait_for_exits(&mut loaded.simulation, &members, 60 * SECOND);
    assert_generation_survives(loaded, &members);
    assert!(duration > 4 * SECOND, "the handover took {duration:?}, which is below twice removal_timeout");
}

#[test]
fn stopping_members_leave_a_smaller_ring_if_no_transfer_advances() {
    let mut loaded = LoadedCluster::start_default(disable_followers(build_ring_parameters(12, 3)));
    let members = loaded.ring[1..].to_vec();
    let rule = LinkRule::impair_all(Filter::Kind("TransferDown"), BLOCKED);
    let transfer_loss = loaded.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    loaded.simulation.cluster.inject_fault(Fault::Stop(members.clone()));
    wait_for_exits(&mut loaded.simulation, &members, 10 * SECOND);
    loaded.simulation.cluster.heal_fault(transfer_loss);
    assert_generation_survives(loaded, &members);
}

#[test]
fn members_restart_together_while_all_other_hosts_are_leaf_only() {
    let mut loaded = LoadedCluster::start_default(disable_followers(build_ring_parameters(9, 3)));
    let (members, leaves) = (loaded.ring.clone(), loaded.leaves.clone());
    for &leaf in &leaves {
        loaded.simulation.cluster.get_config_mut(leaf).tuning.is_leaf_only = true;
        loaded.simulation.cluster.restart_daemons(&[leaf]);
        loaded.simulation.wait_until_formed();
    }
    let mut stops = Vec::from_iter(
        members.iter().map(|&host| (host, loaded.simulation.cluster.inject_fault(Fault::Stop(vec![host])))),
    );
    restart_after_exits(&mut loaded.simulation, &mut stops);
    assert_generation_survives(loaded, &[members, leaves].concat());
}

fn restart_after_exits(simulation: &mut Simulation, stops: &mut Vec<(HostIndex, FaultId)>) {
    while !stops.is_empty() {
        let find_exited = |cluster: &Cluster| stops.iter().position(|&(host, _)| cluster.get_node(host).is_none());
        simulation.wait_until("a member exits", 12 * SECOND, |cluster| find_exited(cluster).is_some());
        let (_, stop) = stops.remove(find_exited(&simulation.cluster).unwrap());
        simulation.cluster.heal_fault(stop);
    }
}

/// Restarts `hosts` gracefully, one at a time, with `leaf_only`.
fn restart_as_leaf_only(simulation: &mut Simulation, hosts: &[HostIndex]) {
    for &host in hosts {
        let stop = simulation.cluster.inject_fault(Fault::Stop(vec![host]));
        wait_for_exits(simulation, &[host], 12 * SECOND);
        simulation.cluster.get_config_mut(host).tuning.is_leaf_only = true;
        simulation.cluster.heal_fault(stop);
        simulation.wait_until_formed();
        simulation.run_for(2 * SECOND);
    }
}

#[test]
fn restarted_leaf_only_host_becomes_the_witness() {
    for crashed_index in 0..2 {
        let mut loaded = LoadedCluster::start_default(build_parameters(3));
        let (crashed, witness) = (loaded.ring[crashed_index], loaded.ring[2]);
        restart_as_leaf_only(&mut loaded.simulation, &[witness]);
        loaded.simulation.cluster.inject_fault(Fault::Crash(vec![crashed]));
        assert_generation_survives(loaded, &[crashed, witness]);
    }
}

#[test]
fn leaf_only_host_replaces_a_crashed_witness() {
    let mut loaded = LoadedCluster::start_default(build_parameters(5));
    let ring = loaded.ring.clone();
    restart_as_leaf_only(&mut loaded.simulation, &ring[3..]);
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![ring[0]]));
    loaded.simulation.run_for(3 * SECOND);
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![ring[1]]));
    assert_generation_survives(loaded, &[ring[0], ring[1], ring[3], ring[4]]);
}

#[test]
fn leaf_only_host_replaces_the_sole_member_during_its_restart() {
    let mut loaded = LoadedCluster::start_default(build_parameters(3));
    let ring = loaded.ring.clone();
    restart_as_leaf_only(&mut loaded.simulation, &ring[1..]);
    let get_generation = |cluster: &Cluster| cluster.get_node(ring[1]).unwrap().get_status().generation;
    let initial_generation = get_generation(&loaded.simulation.cluster);
    let stop = loaded.simulation.cluster.inject_fault(Fault::Stop(vec![ring[0]]));
    wait_for_exits(&mut loaded.simulation, &ring[..1], 12 * SECOND);
    loaded.simulation.cluster.heal_fault(stop);
    loaded.simulation.wait_until("the restarted host is the sole member", 30 * SECOND, |cluster| {
        cluster.is_formed() && cluster.list_ring_members() == ring[..1]
    });
    assert_eq!(get_generation(&loaded.simulation.cluster), initial_generation, "the generation has ended");
    assert_generation_survives(loaded, &ring);
}

#[test]
fn stop_of_a_minority_waits_for_the_suspended_hosts_that_the_quorum_needs() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(7, 3));
    let (members, paused) = (loaded.ring.clone(), loaded.leaves[0]);
    let pause = loaded.simulation.cluster.inject_fault(Fault::Pause(vec![paused]));
    loaded.simulation.run_for(500 * MILLISECOND);
    loaded.simulation.cluster.inject_fault(Fault::Stop(members.clone()));
    loaded.simulation.run_for(6 * SECOND);
    loaded.simulation.cluster.heal_fault(pause);
    wait_for_exits(&mut loaded.simulation, &members, 3 * SECOND);
    let outcome = assert_generation_survives(loaded, &members);
    assert_eq!(outcome.count_events(|event| matches!(event, Event::QuorumChange { .. })), 0);
}

#[test]
fn no_daemon_leaves_a_cluster_stop_while_a_later_report_is_delayed() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(9, 3));
    let hosts = [loaded.leaves.clone(), loaded.ring.clone()].concat();
    loaded.simulation.cluster.inject_fault(Fault::Stop(hosts[..1].to_vec()));
    for &host in &hosts[1..] {
        loaded.simulation.run_for(29 * MILLISECOND);
        assert_eq!(loaded.simulation.cluster.list_running_hosts().len(), 9, "before the signal to d{host}");
        loaded.simulation.run_for(70 * MILLISECOND);
        loaded.simulation.cluster.inject_fault(Fault::Stop(vec![host]));
        // The first 3 reports are lost, which delays the next signal no more than it must.
        let rule = LinkRule::impair_all(Filter::Kind("Removed"), BLOCKED);
        if host == hosts[1] {
            loaded.run_fault(Fault::Noise(vec![rule]), 50 * MILLISECOND);
        }
    }
    wait_for_exits(&mut loaded.simulation, &hosts, SECOND);
    loaded.finish_run();
}

#[test]
fn unreplaced_members_order_until_the_last_daemon_of_a_cluster_stop_has_drained() {
    let mut loaded = LoadedCluster::start_default(disable_followers(build_ring_parameters(7, 3)));
    let (members, leaves) = (loaded.ring.clone(), loaded.leaves.clone());
    let rule = LinkRule::impair_inbound(&leaves, Filter::Kind("TransferDown"), BLOCKED);
    loaded.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    for &host in members.iter().chain(&leaves) {
        loaded.simulation.run_for(SECOND);
        if host == leaves[3] {
            let client = loaded.simulation.cluster.connect_client(host, "last").unwrap();
            assert!(loaded.simulation.cluster.send_message(client, Service::Agreed, &["g0"], 100));
            let is_ordered = |cluster: &Cluster| cluster.get_unconfirmed_count(client) == 0;
            loaded.simulation.wait_until("the last daemon's send is ordered", SECOND / 2, is_ordered);
        }
        loaded.simulation.cluster.inject_fault(Fault::Stop(vec![host]));
    }
    wait_for_exits(&mut loaded.simulation, &[members, leaves].concat(), 3 * SECOND);
    loaded.finish_run();
}

#[test]
fn three_hosts_have_a_complete_ring_soon_after_repeated_pauses() {
    let mut loaded = LoadedCluster::start_default(build_parameters(3));
    let host = loaded.ring[2];
    for _ in 0..6 {
        loaded.run_fault(Fault::Pause(vec![host]), 600 * MILLISECOND);
        loaded.simulation.run_for(100 * MILLISECOND);
        loaded.simulation.wait_until("the ring is complete", 1500 * MILLISECOND, Cluster::is_formed);
    }
    let crashed = loaded.ring[..1].to_vec();
    loaded.simulation.cluster.inject_fault(Fault::Crash(crashed.clone()));
    assert_generation_survives(loaded, &crashed);
}

#[test]
fn three_hosts_with_a_broken_link_tolerate_the_crash_of_either_end() {
    for [first, second] in [[0, 1], [1, 2], [2, 0]] {
        let mut loaded = LoadedCluster::start_default(build_parameters(3));
        let ends = [loaded.ring[first], loaded.ring[second]];
        let rules = LinkRule::impair_pair(ends[0], ends[1], Filter::All, BLOCKED).add_reverse_direction();
        loaded.simulation.cluster.inject_fault(Fault::Noise(rules));
        loaded.simulation.run_for(3 * SECOND);
        let ring = loaded.simulation.cluster.list_ring_members();
        let crashed = [*ends.iter().find(|host| ring.contains(host)).expect("one end is a member")];
        loaded.simulation.cluster.inject_fault(Fault::Crash(crashed.to_vec()));
        assert_generation_survives(loaded, &crashed);
    }
}

fn list_replicas(cluster: &Cluster) -> Vec<HostIndex> {
    [Role::RingMember, Role::Replica].into_iter().flat_map(|role| cluster.list_hosts_with_role(role)).collect()
}

#[test]
fn listed_hosts_replace_retired_members_and_followers() {
    let mut parameters = build_ring_parameters(15, 3);
    (parameters.settings.commit_copies, parameters.tuning.replica_count) = (3, Some(7));
    let mut loaded = LoadedCluster::start_default(parameters);
    let retired = list_replicas(&loaded.simulation.cluster);
    let listed = Vec::from_iter((0..15).filter(|host| !retired.contains(host)));
    for host in 0..15 {
        loaded.simulation.cluster.change_hosts(host, &listed, &Vec::from_iter(0..15)).unwrap();
    }
    loaded.simulation.wait_until("7 listed hosts are the replicas", 3 * SECOND, |cluster| {
        let replicas = list_replicas(cluster);
        replicas.len() == 7 && replicas.iter().all(|host| listed.contains(host))
    });
    loaded.simulation.cluster.inject_fault(Fault::PowerLoss(retired.clone()));
    assert_generation_survives(loaded, &retired);
}

#[test]
fn rolling_restart_with_a_lower_replica_count_demotes_the_followers() {
    let mut parameters = build_ring_parameters(9, 3);
    parameters.tuning.replica_count = Some(9);
    let mut loaded = LoadedCluster::start_default(parameters);
    // The leader restarts last, so it makes each restarted host a follower again.
    for host in loaded.leaves.iter().chain(loaded.ring.iter().rev()).copied().collect::<Vec<_>>() {
        loaded.simulation.cluster.get_config_mut(host).tuning.replica_count = Some(3);
        let stop = loaded.simulation.cluster.inject_fault(Fault::Stop(vec![host]));
        wait_for_exits(&mut loaded.simulation, &[host], 2 * SECOND);
        loaded.simulation.cluster.heal_fault(stop);
        loaded.simulation.wait_until_formed();
        loaded.simulation.run_for(200 * MILLISECOND);
    }
    loaded.simulation.wait_until("no follower remains", SECOND, |cluster| list_replicas(cluster).len() == 3);
    loaded.finish_run();
}

#[test]
fn zones_that_cannot_reach_each_other_cause_few_reformations() {
    let mut loaded = LoadedCluster::start_default(Parameters { failure_domain_count: 3, ..build_parameters(30) });
    let leader_zone = loaded.ring[0] % 3;
    let [first, second] = [1, 2].map(|offset| Vec::from_iter(((leader_zone + offset) % 3..30).step_by(3)));
    let pairs = first.iter().flat_map(|&source| second.iter().map(move |&destination| (source, destination)));
    let rules = pairs.flat_map(|(source, destination)| {
        LinkRule::impair_pair(source, destination, Filter::All, BLOCKED).add_reverse_direction()
    });
    let fault = loaded.simulation.cluster.inject_fault(Fault::Links(rules.collect()));
    loaded.simulation.run_for(4 * SECOND);
    let get_epoch = |cluster: &Cluster| cluster.iterate_nodes().map(|node| node.get_status().ring_epoch).max().unwrap();
    let epoch = get_epoch(&loaded.simulation.cluster);
    loaded.simulation.run_for(10 * SECOND);
    assert_eq!(get_epoch(&loaded.simulation.cluster), epoch, "the ring has reformed after the first 4 s");
    loaded.simulation.cluster.heal_fault(fault);
    loaded.finish_run();
}

#[test]
fn stop_confirms_no_safe_message_that_an_active_daemon_has_not_acknowledged() {
    let mut simulation = Simulation::form_cluster(disable_followers(build_ring_parameters(7, 3)));
    let (ring, leaves) = (simulation.cluster.list_ring_members(), simulation.cluster.list_hosts_with_role(Role::Leaf));
    let sender = simulation.cluster.connect_client(leaves[0], "sender").unwrap();
    simulation.cluster.join_group(sender, "g0");
    simulation.run_for(SECOND);
    let delay = Impairment::Delay { probability: 1.0, min: 20 * MILLISECOND, max: 20 * MILLISECOND };
    let rule = LinkRule::impair_inbound(&leaves[1..2], Filter::Kind("StreamDown"), delay);
    simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    assert!(simulation.cluster.send_message(sender, Service::Safe, &["g0"], 100));
    let is_released = |cluster: &Cluster| !cluster.get_node(leaves[0]).unwrap().has_pending_requests();
    simulation.wait_until("the sender's daemon has the release", SECOND, is_released);
    simulation.cluster.inject_fault(Fault::PowerLoss(ring));
    simulation.cluster.inject_fault(Fault::Stop(leaves[..1].to_vec()));
    wait_for_exits(&mut simulation, &leaves[..1], 12 * SECOND);
    assert_eq!(simulation.cluster.count_unordered_requests(sender), 1, "the stop has confirmed the safe message");
}

#[test]
fn restart_of_a_majority_leaves_the_ring_to_the_running_daemon() {
    for seed in 0..64 {
        let mut parameters = Parameters { seed, ..build_parameters(5) };
        parameters.network.jitter = 2 * MILLISECOND;
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.run_for(2 * SECOND);
        let (survivor, generation) = (seed as usize % 5, simulation.cluster.get_status(0).generation);
        let hosts = (0..5).filter(|&host| host != survivor);
        let mut stops = Vec::from_iter(hosts.map(|host| {
            simulation.run_for(seed as u32 % 4 * MILLISECOND);
            (host, simulation.cluster.inject_fault(Fault::Stop(vec![host])))
        }));
        restart_after_exits(&mut simulation, &mut stops);
        simulation.wait_until("the cluster forms", 30 * SECOND, Cluster::is_formed);
        assert_eq!(simulation.cluster.get_status(survivor).generation, generation, "seed {seed}");
    }
}

fn restart_hosts_together(simulation: &mut Simulation, hosts: &[HostIndex]) {
    let stops = hosts.iter().map(|&host| (host, simulation.cluster.inject_fault(Fault::Stop(vec![host]))));
    let mut stops = Vec::from_iter(stops);
    restart_after_exits(simulation, &mut stops);
}

/// Bug 1500.
#[test]
fn restart_of_a_majority_leaves_the_ring_to_a_late_leaf() {
    for is_leaf_only in [false, true] {
        let workload = WorkloadParameters { safe_probability: 0.5, ..WorkloadParameters::new(12) };
        let mut parameters = disable_followers(build_ring_parameters(6, 5));
        parameters.settings.commit_copies = 3;
        let mut loaded = LoadedCluster::start_workload(parameters, workload);
        let (members, leaf) = (loaded.ring.clone(), loaded.leaves[0]);
        let simulation = &mut loaded.simulation;
        if is_leaf_only {
            restart_as_leaf_only(simulation, &[leaf]);
        }
        let stalls = simulation.cluster.inject_fault(Fault::Stalls(vec![leaf], StallPattern::from_cpu_quota(40)));
        simulation.run_for(8 * SECOND);
        let status = simulation.cluster.get_status(members[0]);
        assert_eq!(status.active_daemon_count, 5, "the leaf is not suspended");
        restart_hosts_together(simulation, &members);
        simulation.wait_until("the cluster forms", 30 * SECOND, |cluster| {
            members.iter().all(|&host| cluster.get_status(host).active_daemon_count >= 5)
        });
        simulation.cluster.heal_fault(stalls);
        assert_eq!(simulation.cluster.get_status(leaf).generation, status.generation, "the generation has ended");
        assert_generation_survives(loaded, &[members, Vec::from_iter(is_leaf_only.then_some(leaf))].concat());
    }
}

/// Bug 1613. The leaf's round trip exceeds half of the token timeout.
#[test]
fn restart_of_a_majority_leaves_the_ring_to_a_distant_leaf() {
    for (delay_ms, is_leaf_only) in [(52, false), (60, false), (90, false), (60, true)] {
        let mut loaded = LoadedCluster::start_default(build_ring_parameters(4, 3));
        let (members, leaf) = (loaded.ring.clone(), loaded.leaves[0]);
        let simulation = &mut loaded.simulation;
        simulation.get_workload_mut().mean_interval = 20 * MILLISECOND;
        if is_leaf_only {
            restart_as_leaf_only(simulation, &[leaf]);
        }
        let delay = Impairment::Delay { probability: 1.0, min: delay_ms * MILLISECOND, max: delay_ms * MILLISECOND };
        simulation.cluster.inject_fault(Fault::Links(vec![LinkRule::impair_outbound(&[leaf], Filter::All, delay)]));
        simulation.run_for(3 * SECOND);
        let generation = simulation.cluster.get_status(leaf).generation;
        let stop = simulation.cluster.inject_fault(Fault::Stop(members.clone()));
        wait_for_exits(simulation, &members, 30 * SECOND);
        simulation.cluster.heal_fault(stop);
        simulation.wait_until("the cluster forms", 30 * SECOND, |cluster| {
            members.iter().all(|&host| cluster.get_status(host).active_daemon_count >= 3)
        });
        let new_generation = simulation.cluster.get_status(members[0]).generation;
        assert_eq!(new_generation, generation, "the generation has ended with delay_ms = {delay_ms}");
        assert_generation_survives(loaded, &[members, Vec::from_iter(is_leaf_only.then_some(leaf))].concat());
    }
}

/// Bug 1502. Exactly one of them keeps the ring until the restarted daemons replace it.
#[test]
fn restart_of_a_majority_keeps_the_generation_beside_leaf_only_hosts() {
    let cases = [(3, 1), (7, 3), (11, 1)].into_iter();
    for ((host_count, survivor_count), is_start_late) in cases.flat_map(|case| [(case, false), (case, true)]) {
        let mut loaded = LoadedCluster::start_default(build_parameters(host_count));
        let survivors = Vec::from_iter(0..survivor_count);
        restart_as_leaf_only(&mut loaded.simulation, &survivors);
        let initial_count = loaded.simulation.cluster.events.len();
        let generation = loaded.simulation.cluster.get_status(0).generation;
        let hosts = Vec::from_iter(survivor_count..host_count);
        if is_start_late {
            let stop = loaded.simulation.cluster.inject_fault(Fault::Stop(hosts.clone()));
            wait_for_exits(&mut loaded.simulation, &hosts, 12 * SECOND);
            loaded.simulation.cluster.heal_fault(stop);
        } else {
            restart_hosts_together(&mut loaded.simulation, &hosts);
        }
        loaded.simulation.wait_until("the restarted hosts are the ring", 30 * SECOND, |cluster| {
            cluster.is_formed() && cluster.list_ring_members().iter().all(|host| !survivors.contains(host))
        });
        assert_eq!(loaded.simulation.cluster.get_status(0).generation, generation, "the generation has ended");
        let promoted =
            loaded.simulation.cluster.events[initial_count..].iter().flat_map(|reported| match &reported.event {
                Event::Reformation { added, .. } => added.as_slice(),
                _ => &[],
            });
        let promoted = BTreeSet::from_iter(promoted.map(|name| parse_host_name(name)));
        assert_eq!(promoted.range(..survivor_count).count(), 1, "promoted hosts: {promoted:?}");
        assert_generation_survives(loaded, &Vec::from_iter(0..host_count));
    }
}

/// Bug 1503. The other daemons' removal would end the quorum before the late reports.
#[test]
fn stop_of_a_majority_is_reported_as_graceful() {
    for late_count in [1, 2] {
        let mut loaded = LoadedCluster::start_default(build_ring_parameters(12, 7));
        let (observer, late_hosts) = (loaded.leaves[4], &loaded.leaves[..late_count]);
        let hosts = [&loaded.ring[1..], &loaded.leaves[..3]].concat();
        let simulation = &mut loaded.simulation;
        let initial_count = simulation.cluster.events.len();
        let stop = simulation.cluster.inject_fault(Fault::Stop(hosts.clone()));
        simulation.run_for(2 * SECOND);
        let delay = Impairment::Delay { probability: 1.0, min: 20 * MILLISECOND, max: 20 * MILLISECOND };
        let rule = LinkRule::impair_outbound(late_hosts, Filter::All, delay);
        let fault = simulation.cluster.inject_fault(Fault::Links(vec![rule]));
        wait_for_exits(simulation, &hosts, SECOND);
        simulation.run_for(SECOND);
        [fault, stop].into_iter().for_each(|fault| simulation.cluster.heal_fault(fault));
        simulation.wait_until_formed();
        let reasons = simulation.cluster.events[initial_count..].iter().filter_map(|reported| match reported.event {
            Event::Removal { reason, .. } if reported.host == observer => Some(reason),
            _ => None,
        });
        assert_eq!(Vec::from_iter(reasons), [RemovalReason::GracefulStop; 9], "a stop was reported as a failure");
        assert_generation_survives(loaded, &hosts);
    }
}

/// Bug 860.
#[test]
fn pause_of_a_member_beside_leaf_only_hosts_causes_two_reformations() {
    let mut loaded = LoadedCluster::start_default(build_parameters(5));
    let ring = loaded.ring.clone();
    restart_as_leaf_only(&mut loaded.simulation, &ring[3..]);
    let initial_epoch = loaded.simulation.cluster.get_status(ring[0]).ring_epoch;
    loaded.run_fault(Fault::Pause(vec![ring[1]]), 2 * SECOND);
    loaded.simulation.wait_until_formed();
    let count = loaded.simulation.cluster.get_status(ring[0]).ring_epoch - initial_epoch;
    assert!(count <= 2, "the pause caused {count} reformations");
}

/// The second failure precedes any promotion, and any plan that could replace the witness.
#[test]
fn ring_of_three_beside_two_hosts_outlasts_crashes_that_are_200_ms_apart() {
    for seed in 0..6 {
        let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_ring_parameters(5, 3) });
        let crashed_hosts = [0, 1].map(|offset| loaded.ring[(seed as usize + offset) % 3]);
        for host in crashed_hosts {
            loaded.simulation.cluster.inject_fault(Fault::Crash(vec![host]));
            loaded.simulation.run_for(200 * MILLISECOND);
        }
        loaded.simulation.run_for(11 * SECOND);
        let disconnected_hosts = loaded.finish_run().list_disconnected_hosts();
        assert!(
            disconnected_hosts.iter().all(|host| crashed_hosts.contains(host)),
            "seed {seed}: {disconnected_hosts:?}"
        );
    }
}

/// Joins a client of `host` to 48,000 groups, so that a snapshot has about 10 MB.
fn fill_group_table(simulation: &mut Simulation, host: HostIndex) {
    join_long_groups(simulation, host, 0..48_000);
}

fn join_long_groups(simulation: &mut Simulation, host: HostIndex, group_numbers: std::ops::Range<u32>) {
    let client = simulation.cluster.connect_client(host, "member").unwrap();
    for numbers in Vec::from_iter(group_numbers).chunks(2000) {
        numbers.iter().for_each(|number| simulation.cluster.join_group(client, &format!("{number:0>200}")));
        simulation.wait_until("the joins are ordered", SECOND, |cluster| cluster.get_unconfirmed_count(client) == 0);
    }
}

#[test]
fn restarted_host_is_the_witness_during_its_long_transfer() {
    let mut parameters = build_parameters(3);
    parameters.tuning.max_membership_count = 50_000;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(SECOND);
    let ring = simulation.cluster.list_ring_members();
    fill_group_table(&mut simulation, ring[0]);
    let mut loaded = LoadedCluster::load_simulation(simulation, WorkloadParameters::new(3));
    let capacity = LinkCapacity { bytes_per_microsecond: 3, transmit_queue_bytes: 64 << 10 };
    let slow_links = loaded.simulation.cluster.inject_fault(Fault::SlowLink(ring.clone(), capacity));
    let stop = loaded.simulation.cluster.inject_fault(Fault::Stop(vec![ring[2]]));
    restart_after_exits(&mut loaded.simulation, &mut vec![(ring[2], stop)]);
    loaded.simulation.run_for(2500 * MILLISECOND);
    assert_eq!(loaded.simulation.cluster.get_status(ring[0]).ring.len(), 2, "the transfer has ended");
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![ring[1]]));
    loaded.simulation.cluster.heal_fault(slow_links);
    assert_generation_survives(loaded, &ring[1..]);
}

/// Bug 931. The transfers take about 10 s.
#[test]
fn restart_of_a_majority_waits_for_a_long_transfer() {
    let mut parameters = disable_followers(build_ring_parameters(5, 3));
    parameters.tuning.max_membership_count = 50_000;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(SECOND);
    let ring = simulation.cluster.list_ring_members();
    let survivor = (0..5).find(|host| !ring.contains(host)).unwrap();
    fill_group_table(&mut simulation, survivor);
    let generation = simulation.cluster.get_status(survivor).generation;
    let capacity = LinkCapacity { bytes_per_microsecond: 3, transmit_queue_bytes: 64 << 10 };
    simulation.cluster.inject_fault(Fault::SlowLink(ring.clone(), capacity));
    let mut stops =
        Vec::from_iter(ring.iter().map(|&host| (host, simulation.cluster.inject_fault(Fault::Stop(vec![host])))));
    simulation.run_for(8 * SECOND);
    // Bug 1331: the leader's queue drops the token too.
    let usage = simulation.cluster.get_link_usage(ring[0]);
    assert!(usage.dropped_bytes < 5_000_000, "dropped_bytes = {} for snapshots of 20 MB", usage.dropped_bytes);
    restart_after_exits(&mut simulation, &mut stops);
    simulation.run_for(12 * SECOND);
    assert_eq!(simulation.cluster.get_status(survivor).generation, generation);
}

/// Bug 1140. The names differ in length, so their order determines the sizes of the datagrams.
#[test]
fn transfers_of_a_founder_and_of_a_former_learner_are_deterministic() {
    let digests = [(); 2].map(|()| {
        let mut parameters = disable_followers(build_ring_parameters(5, 1));
        parameters.tuning.max_membership_count = 50_000;
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.run_for(SECOND);
        fill_group_table(&mut simulation, 4);
        let client = simulation.cluster.connect_client(4, "short-names").unwrap();
        (0..1000).for_each(|number| simulation.cluster.join_group(client, &number.to_string()));
        for _ in 0..2 {
            simulation.run_for(SECOND);
            let member = simulation.cluster.list_ring_members();
            simulation.cluster.inject_fault(Fault::Stop(member.clone()));
            wait_for_exits(&mut simulation, &member, SECOND);
        }
        simulation.finish_run().digest
    });
    assert_eq!(digests[0], digests[1]);
}

/// Restarts `distant_host` with a `delay` on its snapshot, and during its transfer `healthy_host`, which must regain `role`.
fn restart_beside_distant_host(
    simulation: &mut Simulation,
    [distant_host, healthy_host]: [HostIndex; 2],
    delay: Duration,
    role: Role,
) {
    let delay = Impairment::Delay { probability: 1.0, min: delay, max: delay };
    simulation.cluster.inject_fault(Fault::Noise(vec![LinkRule::impair_inbound(
        &[distant_host],
        Filter::Kind("TransferDown"),
        delay,
    )]));
    simulation.cluster.restart_daemons(&[distant_host]);
    simulation.run_until_trigger(Trigger::Datagram("TransferUp"), 10 * SECOND).expect("a transfer starts");
    simulation.run_for(SECOND);
    simulation.cluster.restart_daemons(&[healthy_host]);
    let has_role = |cluster: &Cluster| cluster.list_hosts_with_role(role).contains(&healthy_host);
    simulation.wait_until("the healthy host regains its role", 2 * SECOND, has_role);
}

#[test]
fn distant_learner_does_not_delay_the_transfer_to_another() {
    let mut parameters = build_parameters(5);
    parameters.tuning.max_membership_count = 50_000;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(SECOND);
    let ring = simulation.cluster.list_ring_members();
    fill_group_table(&mut simulation, ring[0]);
    restart_beside_distant_host(&mut simulation, [ring[3], ring[4]], 230 * MILLISECOND, Role::RingMember);
}

#[test]
fn distant_learner_does_not_block_the_promotion_of_other_followers() {
    let mut parameters = build_ring_parameters(9, 3);
    parameters.tuning.replica_count = Some(9);
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(2 * SECOND);
    let followers = simulation.cluster.list_hosts_with_role(Role::Replica);
    restart_beside_distant_host(&mut simulation, [followers[0], followers[1]], 60 * MILLISECOND, Role::Replica);
}

#[test]
fn member_stops_although_every_leaf_is_too_distant_for_the_ring() {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(5, 3));
    simulation.run_for(2 * SECOND);
    let cluster = &mut simulation.cluster;
    let (member, leaves) = (cluster.list_ring_members()[2], cluster.list_hosts_with_role(Role::Leaf));
    let delay = Impairment::Delay { probability: 1.0, min: 70 * MILLISECOND, max: 70 * MILLISECOND };
    cluster.inject_fault(Fault::Noise(vec![LinkRule::impair_inbound(&leaves, Filter::Kind("TransferDown"), delay)]));
    cluster.inject_fault(Fault::Stop(vec![member]));
    wait_for_exits(&mut simulation, &[member], 15 * SECOND);
}

/// Stops 6 of 7 hosts beside a `leaf_only` one. Pauses delay one member's timers by about 0.5 s.
fn stop_majority_with_late_member(ring_size: usize, late_index: usize) -> (Simulation, FaultId) {
    let mut parameters = disable_followers(build_ring_parameters(7, ring_size));
    parameters.settings.commit_copies = 2;
    let mut simulation = Simulation::form_cluster(parameters);
    restart_as_leaf_only(&mut simulation, &[0]);
    let late_host = simulation.cluster.list_ring_members()[late_index];
    let stop = simulation.cluster.inject_fault(Fault::Stop(Vec::from_iter(1..7)));
    for _ in 0..15 {
        simulation.run_for(80 * MILLISECOND);
        let pause = simulation.cluster.inject_fault(Fault::Pause(vec![late_host]));
        simulation.run_for(45 * MILLISECOND);
        simulation.cluster.heal_fault(pause);
    }
    (simulation, stop)
}

/// Restarts the hosts of [`stop_majority_with_late_member`], and returns how many were reported as failed.
fn restart_majority_with_late_member((ring_size, late_index): (usize, usize)) -> usize {
    let (mut simulation, stop) = stop_majority_with_late_member(ring_size, late_index);
    let (initial_count, generation) = (simulation.cluster.events.len(), simulation.cluster.get_status(0).generation);
    wait_for_exits(&mut simulation, &Vec::from_iter(1..7), 15 * SECOND);
    simulation.cluster.heal_fault(stop);
    simulation.wait_until("the cluster forms", 30 * SECOND, Cluster::is_formed);
    let case = format!("ring_size = {ring_size}, late_index = {late_index}");
    assert_eq!(simulation.cluster.get_status(0).generation, generation, "{case}: the generation has ended");
    (simulation.cluster.events[initial_count..].iter())
        .filter(|reported| reported.host == 0)
        .filter(|reported| matches!(reported.event, Event::Removal { reason: RemovalReason::Restart, .. }))
        .count()
}

/// Pairs of `ring_size` and `late_index`.
const LATE_MEMBER_CASES: [(usize, usize); 5] = [(3, 0), (3, 1), (3, 2), (5, 0), (5, 4)];

/// Bug 1614.
#[test]
fn late_member_of_a_stopping_majority_is_replaced_by_a_leaf_only_host() {
    LATE_MEMBER_CASES.into_iter().for_each(|case| _ = restart_majority_with_late_member(case));
}

/// Bug 1615.
#[test]
fn late_member_of_a_stopping_majority_is_reported_as_stopped() {
    assert_eq!(LATE_MEMBER_CASES.map(restart_majority_with_late_member), [0; 5], "a stop was reported as a failure");
}

/// The ring has `member_count` members while hosts 1 and 2 are down. Host 1 returns with a delay on its snapshot, and
/// host 2 one second later. Returns the time until that is on the ring.
fn measure_promotion_beside_distant_learner(member_count: usize) -> Duration {
    let mut simulation = Simulation::new(build_parameters(5));
    for host in 0..5 {
        let tuning = &mut simulation.cluster.get_config_mut(host).tuning;
        (tuning.max_membership_count, tuning.is_leaf_only) = (50_000, host >= member_count + 2);
    }
    simulation.start_cluster(5);
    simulation.run_for(2 * SECOND);
    fill_group_table(&mut simulation, 0);
    let stops = [1, 2].map(|host| simulation.cluster.inject_fault(Fault::Stop(vec![host])));
    wait_for_exits(&mut simulation, &[1, 2], 5 * SECOND);
    assert_eq!(simulation.cluster.list_ring_members().len(), member_count);
    let delay = Impairment::Delay { probability: 1.0, min: 230 * MILLISECOND, max: 230 * MILLISECOND };
    let rule = LinkRule::impair_inbound(&[1], Filter::Kind("TransferDown"), delay);
    simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    simulation.cluster.heal_fault(stops[0]);
    simulation.run_for(SECOND);
    simulation.cluster.heal_fault(stops[1]);
    simulation.wait_until("host 2 is on the ring", 30 * SECOND, |cluster| cluster.list_ring_members().contains(&2))
}

/// The open rest of bug 900.
#[test]
#[should_panic(expected = "the promotion has taken")]
fn distant_learner_of_a_ring_of_one_does_not_delay_the_transfer_to_another() {
    assert!(measure_promotion_beside_distant_learner(2) < 2 * SECOND, "the control has failed");
    let duration = measure_promotion_beside_distant_learner(1);
    assert!(duration < 2 * SECOND, "the promotion has taken {duration:?}");
}
