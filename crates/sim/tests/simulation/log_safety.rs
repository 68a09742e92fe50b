//! For each safety rule of the ring log, an interleaving that loses or forks committed entries without that rule.
//!
//! The checks at the end of each run decide these tests. `mutations/run` confirms that each can fail.

use ordercast_sim::{
    Fault, FaultId, Filter, HostIndex, HostSet, Impairment, LinkRule, Simulation, Trigger, WorkloadParameters,
};

use crate::support::{BLOCKED, LoadedCluster, MILLISECOND, SECOND, build_ring_parameters};

const ENTRIES: Filter = Filter::Kind("Entry");

/// Enough messages that most token visits add an entry.
fn build_workload(host_count: usize) -> WorkloadParameters {
    WorkloadParameters {
        mean_interval: MILLISECOND / 10,
        max_payload_bytes: 100,
        ..WorkloadParameters::new(host_count)
    }
}

/// Starts a cluster without spare daemons.
fn start_ring(ring_size: usize, commit_copies: usize, seed: u64) -> LoadedCluster {
    let mut parameters = build_ring_parameters(ring_size, ring_size);
    (parameters.settings.commit_copies, parameters.seed) = (commit_copies, seed);
    LoadedCluster::start_workload(parameters, build_workload(ring_size))
}

fn inject_rule(loaded: &mut LoadedCluster, rule: LinkRule) -> FaultId {
    loaded.simulation.cluster.inject_fault(Fault::Links(vec![rule]))
}

fn run_until_datagram(loaded: &mut LoadedCluster, kind: &'static str) {
    assert!(loaded.simulation.run_until_trigger(Trigger::Datagram(kind), SECOND).is_some(), "no daemon sent {kind}");
}

/// Leaves a gap in the log that no member can fill, with later entries behind it, and crashes `member`.
fn crash_behind_a_gap(loaded: &mut LoadedCluster, member: HostIndex, spared: &[HostIndex]) {
    let rule = LinkRule::impair_outbound(&[member], ENTRIES, BLOCKED);
    inject_rule(loaded, LinkRule { destinations: HostSet::Except(spared.to_vec()), ..rule });
    loaded.simulation.run_for(15 * MILLISECOND);
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![member]));
}

fn block_entries_except_from(loaded: &mut LoadedCluster, receiver: HostIndex, sender: HostIndex) {
    let rule = LinkRule::impair_inbound(&[receiver], ENTRIES, BLOCKED);
    inject_rule(loaded, LinkRule { sources: HostSet::Except(vec![sender]), ..rule });
}

#[test]
fn first_token_holder_of_an_epoch_commits_nothing_alone() {
    let mut loaded = start_ring(5, 3, 0);
    let (leader, crashed) = (loaded.ring[0], loaded.ring[3]);
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![crashed]));
    run_until_datagram(&mut loaded, "Accept");
    inject_rule(&mut loaded, LinkRule::impair_outbound(&[leader], ENTRIES, BLOCKED));
    loaded.simulation.run_for(10 * MILLISECOND);
    loaded.run_fault(Fault::Crash(vec![leader]), 300 * MILLISECOND);
    loaded.finish_run().assert_only_affected(&[leader, crashed]);
}

#[test]
fn majority_waits_for_a_holder_of_the_committed_entries() {
    for index in 0..4 {
        let mut loaded = start_ring(5, 2, 0);
        let holders = loaded.ring[index..index + 2].to_vec();
        inject_rule(&mut loaded, LinkRule::impair_outbound(&holders, ENTRIES, BLOCKED));
        loaded.simulation.run_for(3 * MILLISECOND);
        loaded.run_fault(Fault::Partition(holders), 400 * MILLISECOND);
        loaded.simulation.cluster.heal_all_faults();
        loaded.finish_run().assert_no_disconnect();
    }
}

#[test]
fn promoted_members_do_not_vote_before_they_hold_the_cut() {
    let mut parameters = build_ring_parameters(3, 3);
    (parameters.configured_host_count, parameters.settings.commit_copies) = (1, 2);
    let mut simulation = Simulation::new(parameters);
    simulation.cluster.start_daemon(0);
    simulation.wait_until_formed();
    let mut loaded = LoadedCluster::load_simulation(simulation, build_workload(3));
    let delay = Impairment::Delay { probability: 1.0, min: 20 * MILLISECOND, max: 20 * MILLISECOND };
    inject_rule(&mut loaded, LinkRule::impair_outbound(&[0], Filter::Kind("TransferDown"), delay));
    inject_rule(&mut loaded, LinkRule::impair_outbound(&[0], ENTRIES, BLOCKED));
    (1..3).for_each(|host| loaded.simulation.cluster.start_daemon(host));
    (0..3).for_each(|host| loaded.simulation.cluster.change_hosts(host, &[0, 1, 2], &[0]).unwrap());
    run_until_datagram(&mut loaded, "Decided");
    loaded.run_fault(Fault::Partition(vec![0]), 400 * MILLISECOND);
    loaded.simulation.cluster.heal_all_faults();
    loaded.finish_run().assert_no_disconnect();
}

#[test]
fn late_entry_of_an_earlier_epoch_fills_no_gap() {
    let mut loaded = start_ring(5, 3, 0);
    let (crashed, receiver) = (loaded.ring[2], loaded.ring[4]);
    let delay = Impairment::Delay { probability: 1.0, min: 200 * MILLISECOND, max: 200 * MILLISECOND };
    inject_rule(&mut loaded, LinkRule::impair_pair(crashed, receiver, ENTRIES, delay));
    crash_behind_a_gap(&mut loaded, crashed, &[receiver]);
    run_until_datagram(&mut loaded, "Decided");
    block_entries_except_from(&mut loaded, receiver, crashed);
    loaded.simulation.run_for(100 * MILLISECOND);
    loaded.simulation.cluster.heal_all_faults();
    assert_eq!(loaded.finish_run().list_disconnected_hosts(), [crashed].into());
}

#[test]
fn member_that_missed_a_decision_serves_no_discarded_entry() {
    // The receiver asks random members for repair, so only some seeds reach the one that missed the decision.
    (0..12).for_each(repair_from_uninformed_member);
}

fn repair_from_uninformed_member(seed: u64) {
    let mut loaded = start_ring(7, 3, seed);
    let [observer, _, _, _, receiver, uninformed, crashed] = loaded.ring[..] else { unreachable!() };
    let epoch = loaded.simulation.cluster.get_status(observer).ring_epoch;
    let decisions = inject_rule(&mut loaded, LinkRule::impair_inbound(&[uninformed], Filter::Kind("Decided"), BLOCKED));
    crash_behind_a_gap(&mut loaded, crashed, &[]);
    run_until_datagram(&mut loaded, "Decided");
    block_entries_except_from(&mut loaded, receiver, uninformed);
    // Without a stream, it learns of its exclusion from the answer to its next pre-vote.
    inject_rule(&mut loaded, LinkRule::impair_inbound(&[uninformed], Filter::Kind("StreamDown"), BLOCKED));
    loaded
        .simulation
        .wait_until("two rings have formed", SECOND, |cluster| cluster.get_status(observer).ring_epoch == epoch + 2);
    loaded.simulation.run_for(MILLISECOND);
    loaded.simulation.cluster.heal_fault(decisions);
    loaded.simulation.run_for(90 * MILLISECOND);
    loaded.simulation.cluster.heal_all_faults();
    assert_eq!(loaded.finish_run().list_disconnected_hosts(), [crashed].into());
}

#[test]
fn no_decision_depends_on_entries_that_one_member_holds() {
    for index in 0..3 {
        let mut loaded = start_ring(5, 3, 0);
        let holder = loaded.ring[index];
        // The others do not learn that the holder's last entry exists.
        while loaded
            .simulation
            .run_until_trigger(Trigger::Datagram("Token"), SECOND)
            .is_some_and(|[_, to]| to != holder)
        {}
        for kind in ["Entry", "Token"] {
            inject_rule(&mut loaded, LinkRule::impair_outbound(&[holder], Filter::Kind(kind), BLOCKED));
        }
        run_until_datagram(&mut loaded, "Accept");
        loaded.simulation.run_for(5 * MILLISECOND);
        loaded.run_fault(Fault::Crash(vec![holder]), 500 * MILLISECOND);
        loaded.simulation.cluster.heal_all_faults();
        assert_eq!(loaded.finish_run().list_disconnected_hosts(), [holder].into());
    }
}

/// Lets `holders` exchange entries that no other member receives, and partitions them from the others.
fn partition_sole_holders(commit_copies: usize, holder_indexes: [usize; 2]) {
    let mut loaded = start_ring(5, commit_copies, 0);
    let holders = holder_indexes.map(|index| loaded.ring[index]).to_vec();
    let rule = LinkRule::impair_outbound(&holders, ENTRIES, BLOCKED);
    inject_rule(&mut loaded, LinkRule { destinations: HostSet::Except(holders.clone()), ..rule });
    loaded.simulation.run_for(5 * MILLISECOND);
    loaded.run_fault(Fault::Partition(holders), 400 * MILLISECOND);
    loaded.simulation.cluster.heal_all_faults();
    loaded.finish_run().assert_no_disconnect();
}

#[test]
fn minority_that_is_not_consecutive_commits_nothing() {
    for commit_copies in [2, 3] {
        (0..3).for_each(|index| partition_sole_holders(commit_copies, [index, index + 2]));
    }
}

#[test]
fn entry_that_arrives_after_a_promise_is_not_acknowledged() {
    let build_delay = |delay| Impairment::Delay { probability: 1.0, min: delay, max: delay };
    for entry_delay in [130, 145, 160] {
        let mut loaded = start_ring(5, 3, 0);
        let holders = loaded.ring[1..3].to_vec();
        let rule = LinkRule::impair_outbound(&holders, ENTRIES, build_delay(entry_delay * MILLISECOND));
        inject_rule(&mut loaded, LinkRule { destinations: HostSet::Except(holders.clone()), ..rule });
        inject_rule(&mut loaded, LinkRule::impair_outbound(&holders[1..], Filter::Kind("Token"), BLOCKED));
        // The other three decide a cut without the holders' entries, which arrive between their promises and accepts.
        for kind in ["PreVote", "Prepare", "Promised"] {
            inject_rule(&mut loaded, LinkRule::impair_outbound(&holders, Filter::Kind(kind), BLOCKED));
        }
        inject_rule(&mut loaded, LinkRule::impair_all(Filter::Kind("Accept"), build_delay(50 * MILLISECOND)));
        loaded.simulation.run_for(400 * MILLISECOND);
        loaded.simulation.cluster.heal_all_faults();
        loaded.finish_run().assert_no_disconnect();
    }
}
