//! Daemons whose file lacks the access rules that a majority of the hosts has.

use ordercast_core::status::{Event, State};
use ordercast_sim::{Fault, HostIndex, Simulation};

use crate::cluster_identity::{start_daemons, wait_for_cluster};
use crate::support::{SECOND, build_parameters};

const HOSTS: [HostIndex; 5] = [0, 1, 2, 3, 4];

fn build_simulation(hosts_with_rules: &[HostIndex]) -> Simulation {
    let mut simulation = Simulation::new(build_parameters(HOSTS.len()));
    hosts_with_rules.iter().for_each(|&host| simulation.cluster.get_config_mut(host).tuning.has_access_rules = true);
    simulation
}

fn start_cluster(hosts_with_rules: &[HostIndex]) -> Simulation {
    let mut simulation = build_simulation(hosts_with_rules);
    simulation.start_cluster(HOSTS.len());
    simulation
}

fn list_hosts_that_must_stop(simulation: &Simulation) -> Vec<HostIndex> {
    let must_stop =
        |&host: &HostIndex| simulation.cluster.get_node(host).is_some_and(|node| node.lacks_required_access_rules());
    HOSTS.into_iter().filter(must_stop).collect()
}

#[track_caller]
fn expect_refusal_after_restart(simulation: &mut Simulation, host: HostIndex) {
    simulation.cluster.get_config_mut(host).tuning.has_access_rules = false;
    simulation.cluster.restart_daemons(&[host]);
    simulation.run_for(2 * SECOND);
    let status = simulation.cluster.get_status(host);
    assert_eq!((status.state, status.refusals.is_empty()), (State::Searching, false));
    let mut events = simulation.cluster.events.iter().filter(|reported| reported.host == host);
    assert!(events.any(|reported| matches!(&reported.event, Event::ConfigMismatch { field, .. } if field == "access")));
}

#[test]
fn daemon_without_rules_is_refused_until_it_reloads_some() {
    let mut simulation = start_cluster(&HOSTS);
    expect_refusal_after_restart(&mut simulation, 4);
    simulation.cluster.reload_settings(4, |config| config.tuning.has_access_rules = true).unwrap();
    wait_for_cluster(&mut simulation, &HOSTS, 2 * SECOND);
}

#[test]
fn daemon_without_rules_is_refused_while_only_a_minority_with_rules_runs() {
    let mut simulation = start_cluster(&HOSTS);
    simulation.cluster.inject_fault(Fault::Crash(vec![2, 3]));
    wait_for_cluster(&mut simulation, &[0, 1, 4], 2 * SECOND);
    simulation.run_for(12 * SECOND);
    expect_refusal_after_restart(&mut simulation, 4);
}

#[test]
fn rules_of_a_minority_affect_no_other_daemon() {
    let mut simulation = start_cluster(&[0, 1]);
    simulation.cluster.restart_daemons(&[4]);
    wait_for_cluster(&mut simulation, &HOSTS, 2 * SECOND);
    assert_eq!(list_hosts_that_must_stop(&simulation), []);
}

#[test]
fn rules_that_a_majority_reloads_apply_only_to_later_admissions() {
    let mut simulation = start_cluster(&[]);
    for host in 0..3 {
        simulation.cluster.reload_settings(host, |config| config.tuning.has_access_rules = true).unwrap();
    }
    simulation.run_for(SECOND);
    assert_eq!(list_hosts_that_must_stop(&simulation), []);
    expect_refusal_after_restart(&mut simulation, 4);
}

#[test]
fn founder_without_rules_must_stop_once_a_majority_with_rules_has_joined() {
    let mut simulation = build_simulation(&[1, 2, 3, 4]);
    start_daemons(&mut simulation, &[0, 1, 2]);
    wait_for_cluster(&mut simulation, &[0, 1, 2], 2 * SECOND);
    assert_eq!(list_hosts_that_must_stop(&simulation), []);
    simulation.cluster.start_daemon(3);
    wait_for_cluster(&mut simulation, &[0, 1, 2, 3], 2 * SECOND);
    assert_eq!(list_hosts_that_must_stop(&simulation), [0]);
}
