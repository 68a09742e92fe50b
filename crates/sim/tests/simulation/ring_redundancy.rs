//! Only failures take the ring below `commit_copies` members, and non-voters are not promoted.

use std::collections::BTreeMap;
use std::time::Duration;

use ordercast_core::status::Event;
use ordercast_sim::{Fault, Filter, HostIndex, LinkRule, Parameters, Simulation, Trigger, WorkloadParameters};

use crate::support::{
    BLOCKED, LoadedCluster, MILLISECOND, Outcome, SECOND, build_entry_loss, build_member_loss, build_parameters,
    build_ring_parameters, build_uniform_loss, disable_followers,
};

/// Starts enough traffic for the members to measure loss.
fn start_busy_cluster(parameters: Parameters) -> LoadedCluster {
    let workload =
        WorkloadParameters { mean_interval: MILLISECOND / 5, ..WorkloadParameters::new(2 * parameters.host_count) };
    LoadedCluster::start_workload(parameters, workload)
}

type BuildLoss = fn(HostIndex) -> Vec<LinkRule>;

fn block_transfers(loaded: &mut LoadedCluster) {
    let rule = LinkRule::impair_all(Filter::Kind("TransferDown"), BLOCKED);
    loaded.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
}

fn list_sorted_members(loaded: &LoadedCluster) -> Vec<HostIndex> {
    let mut members = loaded.simulation.cluster.list_ring_members();
    members.sort_unstable();
    members
}

/// Returns the size of the smallest ring that any daemon has reported. The run started with `initial_count` members.
fn get_min_ring_size(outcome: &Outcome, initial_count: usize) -> usize {
    let mut changes = BTreeMap::new();
    for reported in outcome.list_events() {
        if let Event::Reformation { ring_epoch, added, removed, .. } = &reported.event {
            changes.entry(ring_epoch).or_insert((added.len(), removed.len()));
        }
    }
    let sizes = changes.into_values().scan(initial_count, |size, (added_count, removed_count)| {
        *size = *size + added_count - removed_count;
        Some(*size)
    });
    sizes.fold(initial_count, usize::min)
}

#[test]
fn crash_of_all_non_voters_causes_no_reformation() {
    for (configured_host_count, non_voter_count) in [(1, 2), (3, 3), (3, 12), (5, 4)] {
        let host_count = configured_host_count + non_voter_count;
        let mut loaded =
            LoadedCluster::start_default(Parameters { configured_host_count, ..build_parameters(host_count) });
        let non_voters = Vec::from_iter(configured_host_count..host_count);
        loaded.simulation.cluster.inject_fault(Fault::Crash(non_voters.clone()));
        loaded.simulation.run_for(12 * SECOND);
        let outcome = loaded.finish_without_healing();
        outcome.assert_only_affected(&non_voters);
        outcome.assert_max_reformations(0);
        outcome.assert_max_wait(&non_voters, 300 * MILLISECOND);
    }
}

#[test]
fn members_that_become_non_voters_leave_the_ring() {
    for ring_size in [1, 3, 9] {
        let mut loaded = LoadedCluster::start_default(build_ring_parameters(7, ring_size));
        for first_host in 1..=4 {
            let hosts = Vec::from_iter(first_host..7);
            (0..7).for_each(|host| loaded.simulation.cluster.set_host_list(host, &hosts));
            loaded.simulation.run_for(SECOND);
            let members = list_sorted_members(&loaded);
            assert!(members[0] >= first_host && members.len() == ring_size.min(hosts.len()), "{members:?}");
        }
        loaded.simulation.cluster.inject_fault(Fault::Crash(vec![0, 1, 2, 3]));
        loaded.simulation.run_for(12 * SECOND);
        loaded.finish_without_healing().assert_only_affected(&[0, 1, 2, 3]);
    }
}

#[test]
fn lossy_members_without_replacements_leave_commit_copies_members() {
    assert_commit_copies_members_remain(build_member_loss);
}

/// Bug 670.
#[test]
#[should_panic(expected = "the size of the smallest ring")]
fn members_that_lose_only_entries_leave_commit_copies_members() {
    assert_commit_copies_members_remain(build_entry_loss);
}

fn assert_commit_copies_members_remain(build_loss: BuildLoss) {
    let mut loaded = start_busy_cluster(build_parameters(7));
    block_transfers(&mut loaded);
    for _ in 0..4 {
        let member = loaded.simulation.cluster.list_ring_members()[1];
        loaded.simulation.cluster.inject_fault(Fault::Links(build_loss(member)));
        loaded.simulation.run_for(2 * SECOND);
    }
    let outcome = loaded.finish_run();
    assert_eq!(get_min_ring_size(&outcome, 7), 5, "the size of the smallest ring");
    outcome.assert_no_disconnect();
}

#[test]
fn three_hosts_with_a_lossy_member_still_tolerate_a_crash() {
    assert_three_hosts_tolerate_a_crash(build_member_loss);
    assert_three_hosts_tolerate_a_crash(build_entry_loss);
}

fn assert_three_hosts_tolerate_a_crash(build_loss: BuildLoss) {
    for crashed_index in 0..3 {
        let mut loaded = start_busy_cluster(build_parameters(3));
        let (lossy_member, crashed_member) = (loaded.ring[2], loaded.ring[crashed_index]);
        block_transfers(&mut loaded);
        loaded.simulation.cluster.inject_fault(Fault::Links(build_loss(lossy_member)));
        loaded.simulation.run_for(3 * SECOND);
        assert_eq!(list_sorted_members(&loaded), [0, 1, 2]);
        loaded.run_fault(Fault::Crash(vec![crashed_member]), 12 * SECOND);
        assert_eq!(loaded.finish_run().list_disconnected_hosts(), [crashed_member].into());
    }
}

#[test]
fn lossy_member_waits_for_a_late_replacement() {
    assert_late_replacement_is_awaited(build_member_loss);
}

/// Bug 670.
#[test]
#[should_panic(expected = "until the lossy member has left")]
fn member_that_loses_only_entries_waits_for_a_late_replacement() {
    assert_late_replacement_is_awaited(build_entry_loss);
}

fn assert_late_replacement_is_awaited(build_loss: BuildLoss) {
    let mut loaded = start_busy_cluster(build_ring_parameters(9, 5));
    let lossy_member = loaded.ring[2];
    loaded.simulation.cluster.inject_fault(Fault::Links(build_loss(lossy_member)));
    let rule = LinkRule::impair_all(Filter::Kind("TransferDown"), BLOCKED);
    loaded.run_fault(Fault::Noise(vec![rule]), 3 * SECOND);
    loaded.simulation.wait_until("the lossy member has left", 2 * SECOND, |cluster| {
        !cluster.list_ring_members().contains(&lossy_member)
    });
    assert_eq!(get_min_ring_size(&loaded.finish_run(), 5), 5);
}

#[test]
fn stopping_members_wait_for_their_replacements() {
    for (ring_size, stopped_count, expected_min_size) in [(3, 1, 3), (9, 8, 5), (9, 9, 5)] {
        let mut loaded = LoadedCluster::start_default(build_ring_parameters(21, ring_size));
        let stopped = loaded.ring[..stopped_count].to_vec();
        loaded.simulation.cluster.inject_fault(Fault::Stop(stopped.clone()));
        loaded.simulation.run_for(SECOND);
        assert_eq!(loaded.simulation.cluster.list_running_hosts().len(), 21 - stopped_count);
        let outcome = loaded.finish_without_healing();
        assert!(get_min_ring_size(&outcome, ring_size) >= expected_min_size, "{stopped_count} of {ring_size} stopped");
        outcome.assert_only_affected(&stopped);
    }
}

#[test]
fn member_that_prevents_commits_leaves_without_a_replacement() {
    let mut loaded = LoadedCluster::start_default(build_parameters(3));
    let member = loaded.ring[1];
    let rule = LinkRule::impair_inbound(&[member], Filter::Kind("Entry"), BLOCKED);
    loaded.run_fault(Fault::Links(vec![rule]), 3 * SECOND);
    let outcome = loaded.finish_run();
    assert_eq!(get_min_ring_size(&outcome, 3), 2);
    outcome.assert_max_wait(&[member], SECOND);
}

#[test]
fn broken_links_never_leave_a_ring_of_one() {
    for filter in [Filter::Kind("Token"), Filter::Kind("Entry")] {
        let mut loaded = LoadedCluster::start_default(build_parameters(5));
        loaded.run_fault(Fault::Links(vec![LinkRule::impair_all(filter, BLOCKED)]), 4 * SECOND);
        loaded.simulation.wait_until_formed();
        let outcome = loaded.finish_run();
        assert_eq!(get_min_ring_size(&outcome, 5), 2);
        outcome.assert_no_disconnect();
    }
}

/// Bug 1027. One domain has `commit_copies` members, and each of the other six members has its own.
#[test]
fn ring_outlasts_a_minority_domain_beside_small_ones() {
    let mut simulation = Simulation::new(build_ring_parameters(11, 11));
    (0..11).for_each(|host| simulation.cluster.get_config_mut(host).failure_domain = format!("rack{:02}", host.max(4)));
    simulation.start_cluster(11);
    let mut loaded = LoadedCluster::load_simulation(simulation, WorkloadParameters::new(22));
    loaded.run_fault(Fault::Crash(Vec::from_iter(0..5)), 12 * SECOND);
    let disconnected_hosts = loaded.finish_run().list_disconnected_hosts();
    assert!(disconnected_hosts.iter().all(|&host| host < 5), "disconnected_hosts = {disconnected_hosts:?}");
}

/// Shrinks a ring of five to three with `build_fault`, and then crashes two members.
fn crash_members_of_a_shrunken_ring(build_fault: fn(Vec<LinkRule>) -> Fault) {
    let mut simulation = Simulation::form_cluster(disable_followers(build_ring_parameters(7, 5)));
    simulation.run_for(SECOND);
    let ring = simulation.cluster.list_ring_members();
    simulation.cluster.connect_client(ring[0], "client").unwrap();
    let transfer_loss = simulation.cluster.inject_fault(build_uniform_loss(Filter::Kind("TransferDown"), 1.0));
    let isolation =
        simulation.cluster.inject_fault(build_fault(vec![LinkRule::impair_outbound(&ring[3..], Filter::All, BLOCKED)]));
    simulation.run_for(SECOND);
    simulation.cluster.heal_fault(isolation);
    simulation.run_for(3 * SECOND);
    assert_eq!(simulation.cluster.list_ring_members().len(), 3);
    simulation.cluster.inject_fault(Fault::Crash(ring[1..3].to_vec()));
    simulation.cluster.heal_fault(transfer_loss);
    simulation.run_for(12 * SECOND);
    simulation.finish_run();
}

#[test]
fn simulator_accepts_the_loss_of_a_ring_that_faults_have_shrunk() {
    crash_members_of_a_shrunken_ring(Fault::Links);
}

/// Noise makes no host faulty, so the ring seems to have shrunk without a cause.
#[test]
#[should_panic(expected = "no fault explains it")]
fn simulator_rejects_the_loss_of_a_ring_that_has_shrunk_without_a_fault() {
    crash_members_of_a_shrunken_ring(Fault::Noise);
}

/// Bug 1302. The loss of its stream keeps host 2 suspended, as a long catch-up does.
#[test]
fn refilled_ring_of_two_has_a_suspended_host_as_its_witness() {
    let mut simulation = Simulation::form_cluster(build_parameters(3));
    let clients = [0, 2].map(|host| simulation.cluster.connect_client(host, "member").unwrap());
    clients.iter().for_each(|&client| simulation.cluster.join_group(client, "g0"));
    simulation.run_for(2 * SECOND);
    let rule = LinkRule::impair_inbound(&[2], Filter::Kind("StreamDown"), BLOCKED);
    let loss = simulation.cluster.inject_fault(Fault::Links(vec![rule]));
    for (host, expected_count) in [(2, 2), (0, 1)] {
        let pause = simulation.cluster.inject_fault(Fault::Pause(vec![host]));
        simulation.run_for(SECOND);
        assert_eq!(simulation.cluster.get_status(1).ring.len(), expected_count);
        simulation.cluster.heal_fault(pause);
    }
    simulation.run_for(4 * SECOND);
    assert_eq!(simulation.cluster.get_status(1).ring.len(), 2);
    simulation.cluster.inject_fault(Fault::Crash(vec![1]));
    simulation.cluster.heal_fault(loss);
    simulation.run_for(11 * SECOND);
    assert!(clients.iter().all(|&client| simulation.cluster.is_open(client)), "a client was disconnected");
    simulation.finish_run();
}

/// Stops a member, and cuts its power and that of the coordinator `delay` after the decision. After a delay, noise also
/// isolates the third member.
fn cut_power_after_a_decision(delay: Duration) {
    let mut parameters = build_ring_parameters(9, 3);
    parameters.settings.commit_copies = 2;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(2 * SECOND);
    let ring = simulation.cluster.list_ring_members();
    let leaf = (0..9).rfind(|host| !ring.contains(host)).unwrap();
    let client = simulation.cluster.connect_client(leaf, "client").unwrap();
    simulation.cluster.inject_fault(Fault::Stop(vec![ring[1]]));
    let is_decision = |event: &Event| matches!(event, Event::Reformation { .. });
    assert_eq!(simulation.run_until_trigger(Trigger::Event(is_decision), SECOND), Some([ring[0]; 2]));
    if !delay.is_zero() {
        simulation.run_for(delay);
        let rules = LinkRule::impair_inbound(&ring[2..], Filter::All, BLOCKED).add_reverse_direction();
        simulation.cluster.inject_fault(Fault::Noise(rules));
    }
    simulation.cluster.inject_fault(Fault::PowerLoss(ring[..2].to_vec()));
    simulation.run_for(12 * SECOND);
    assert!(!simulation.cluster.is_open(client), "the ring has survived");
    simulation.finish_run();
}

#[test]
fn simulator_accepts_the_loss_of_a_ring_whose_successor_no_survivor_knows() {
    cut_power_after_a_decision(Duration::ZERO);
}

#[test]
#[should_panic(expected = "no fault explains it")]
fn simulator_rejects_the_loss_of_a_ring_after_a_power_loss_in_the_previous_one() {
    cut_power_after_a_decision(5 * MILLISECOND);
}
