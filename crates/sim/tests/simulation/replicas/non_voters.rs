//! Non-voters with `replica_eligible`, and their return at another address.

use std::time::Duration;

use ordercast_core::status::{RefusalReason, Role, State};
use ordercast_sim::{
    Fault, HostIndex, LinkRule, Parameters, Simulation, TraceLevel, get_host_name, run_eligible_non_voters,
};
use ordercast_wire::request::Service;

use super::setup::{GROUP, LINK};
use crate::support::{BLOCKED, LoadedCluster, MILLISECOND, SECOND, build_parameters, has_all_replicas};

const VOTER_COUNT: usize = 5;

fn build_fleet_parameters(host_count: usize) -> Parameters {
    let mut parameters = Parameters { configured_host_count: VOTER_COUNT, ..build_parameters(host_count) };
    (parameters.settings.ring_size, parameters.settings.commit_copies) = (VOTER_COUNT, 3);
    parameters.tuning.is_replica_eligible = true;
    parameters
}

fn list_followers(simulation: &Simulation) -> Vec<HostIndex> {
    simulation.cluster.list_hosts_with_role(Role::Replica)
}

#[test]
fn only_eligible_non_voters_become_followers_and_count_as_hosts() {
    for (eligible_count, expected_count) in [(0, 0), (14, 0), (15, 15), (17, 17)] {
        let mut simulation = Simulation::new(build_fleet_parameters(24));
        for host in VOTER_COUNT + eligible_count..24 {
            let tuning = &mut simulation.cluster.get_config_mut(host).tuning;
            (tuning.is_replica_eligible, tuning.is_leaf_only) = (host % 2 == 0, host % 2 == 0);
        }
        simulation.start_cluster(24);
        simulation.run_for(3 * SECOND);
        assert_eq!(list_followers(&simulation), Vec::from_iter(VOTER_COUNT..VOTER_COUNT + expected_count));
        let status = simulation.cluster.get_status(23);
        assert_eq!(status.target_replica_count, VOTER_COUNT + expected_count);
        assert!(status.is_ring_complete && status.retired_replicas.is_empty(), "{status:?}");
    }
}

#[test]
fn non_voter_replaces_no_ring_member_and_restores_no_quorum() {
    let mut loaded = LoadedCluster::start_default(build_fleet_parameters(20));
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![3, 4]));
    loaded.simulation.run_for(3 * SECOND);
    let mut members = loaded.simulation.cluster.list_ring_members();
    members.sort_unstable();
    assert_eq!((members, list_followers(&loaded.simulation).len()), (vec![0, 1, 2], 15));
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![2]));
    loaded.simulation.run_for(12 * SECOND);
    assert!((VOTER_COUNT..20).all(|host| loaded.simulation.cluster.get_status(host).state != State::Active));
    loaded.finish_run();
}

#[test]
fn crash_of_every_follower_causes_no_reformation() {
    let mut loaded = LoadedCluster::start_default(build_fleet_parameters(20));
    let followers = list_followers(&loaded.simulation);
    assert_eq!(followers.len(), 15);
    loaded.simulation.cluster.inject_fault(Fault::Crash(followers.clone()));
    loaded.simulation.run_for(12 * SECOND);
    let outcome = loaded.finish_without_healing();
    outcome.assert_only_affected(&followers);
    outcome.assert_max_reformations(0);
}

#[test]
fn restart_at_the_threshold_of_hosts_demotes_no_other_follower() {
    let mut loaded = LoadedCluster::start_default(build_fleet_parameters(20));
    let stop = loaded.simulation.cluster.inject_fault(Fault::Stop(vec![19]));
    loaded.simulation.run_for(3 * SECOND);
    assert_eq!(list_followers(&loaded.simulation), Vec::from_iter(VOTER_COUNT..19));
    loaded.simulation.cluster.heal_fault(stop);
    loaded.finish_run().assert_only_affected(&[19]);
}

/// The count of the listed hosts has no entry for that label.
#[test]
fn followers_can_be_in_a_failure_domain_without_a_listed_host() {
    let mut simulation = Simulation::new(Parameters { failure_domain_count: 3, ..build_fleet_parameters(20) });
    (VOTER_COUNT..20).for_each(|host| simulation.cluster.get_config_mut(host).failure_domain = "workers".into());
    simulation.start_cluster(20);
    simulation.wait_until("the followers are complete", 5 * SECOND, has_all_replicas);
    assert_eq!(list_followers(&simulation).len(), 15);
}

#[test]
fn retired_host_hands_its_role_over_although_its_file_has_replica_eligible() {
    let mut loaded = LoadedCluster::start_default(build_fleet_parameters(22));
    (0..22).for_each(|host| loaded.simulation.cluster.set_host_list(host, &[0, 1, 2, 3]));
    loaded.simulation.wait_until("d4 has no role", 15 * SECOND, |cluster| {
        let status = cluster.get_status(4);
        status.role == Role::Leaf && status.retired_replicas.is_empty() && !status.has_retired_holder
    });
    loaded.finish_run().assert_no_disconnect();
}

const ORIGINAL: HostIndex = 20;
const SUCCESSOR: HostIndex = 21;

/// Starts all daemons but [`SUCCESSOR`], which has the name of [`ORIGINAL`]. Also returns the process id of that one.
fn prepare_successor(original_role: Role) -> (Simulation, u64) {
    let mut simulation = Simulation::new(build_fleet_parameters(22));
    simulation.cluster.get_config_mut(ORIGINAL).tuning.is_replica_eligible = original_role == Role::Replica;
    simulation.cluster.get_config_mut(SUCCESSOR).name = get_host_name(ORIGINAL);
    simulation.start_cluster(21);
    simulation.run_for(3 * SECOND);
    assert_eq!(simulation.cluster.get_status(ORIGINAL).role, original_role);
    let process_id = simulation.cluster.get_node(ORIGINAL).unwrap().get_process_id();
    (simulation, process_id)
}

fn start_successor(simulation: &mut Simulation, ended_process_id: Option<u64>, duration: Duration) -> State {
    simulation.cluster.get_config_mut(SUCCESSOR).tuning.ended_process_id = ended_process_id;
    simulation.cluster.start_daemon(SUCCESSOR);
    simulation.run_for(duration);
    simulation.cluster.get_status(SUCCESSOR).state
}

#[test]
fn successor_of_an_ended_process_is_admitted_at_another_address_within_a_second() {
    for role in [Role::Leaf, Role::Replica] {
        let (mut simulation, process_id) = prepare_successor(role);
        simulation.cluster.inject_fault(Fault::Crash(vec![ORIGINAL]));
        assert_eq!(start_successor(&mut simulation, Some(process_id), 500 * MILLISECOND), State::Active, "{role:?}");
    }
}

#[test]
fn paused_daemon_keeps_its_name_unless_its_own_process_has_ended() {
    for is_other_process_ended in [false, true] {
        let (mut simulation, process_id) = prepare_successor(Role::Replica);
        let pause = simulation.cluster.inject_fault(Fault::Pause(vec![ORIGINAL]));
        start_successor(&mut simulation, is_other_process_ended.then_some(!process_id), 3 * SECOND);
        let refusals = simulation.cluster.get_status(SUCCESSOR).refusals;
        assert!(refusals.iter().any(|refusal| refusal.reason == RefusalReason::NameInUse), "{refusals:?}");
        simulation.cluster.heal_fault(pause);
        simulation.run_for(2 * SECOND);
        let states = [ORIGINAL, SUCCESSOR].map(|host| simulation.cluster.get_status(host).state);
        assert_eq!(states, [State::Active, State::Searching]);
    }
}

#[test]
fn denial_of_a_running_daemon_overrides_the_claim_that_it_has_ended() {
    let (mut simulation, process_id) = prepare_successor(Role::Replica);
    assert_eq!(start_successor(&mut simulation, Some(process_id), 2 * SECOND), State::Searching);
    assert_eq!(simulation.cluster.get_status(ORIGINAL).state, State::Active);
}

#[test]
fn quick_set_of_seeds_passes() {
    (0..24).for_each(|seed| _ = run_eligible_non_voters(seed, TraceLevel::Off));
}

/// Bug 2340. The only listed host needs a payload that was lost with the followers, and no daemon can take the ring from it.
#[test]
fn sole_ring_member_without_a_successor_recovers_from_a_lost_payload() {
    let mut parameters = Parameters { configured_host_count: 1, ..build_fleet_parameters(4) };
    (parameters.settings.ring_size, parameters.settings.commit_copies) = (1, 1);
    parameters.tuning.replica_count = Some(4);
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until_replicated(4);
    simulation.run_for(SECOND);
    let cluster = &mut simulation.cluster;
    let [recipient, sender] = [0, 1].map(|host| cluster.connect_client(host, "client").unwrap());
    cluster.join_group(recipient, GROUP);
    simulation.run_for(SECOND);
    let rule = LinkRule::impair_inbound(&[0], LINK, BLOCKED);
    simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    assert!(simulation.cluster.send_message(sender, Service::Agreed, &[GROUP], 1000));
    simulation.run_for(20 * MILLISECOND);
    simulation.cluster.inject_fault(Fault::PowerLoss(vec![1, 2, 3]));
    simulation.wait_until("the recipient has its notice", 45 * SECOND, |cluster| !cluster.is_open(recipient));
    simulation.cluster.heal_all_faults();
    simulation.wait_until_formed();
}
