//! A daemon that moves to another machine, and returns to the generation file of the first one. See bug 2004.

use std::time::Duration;

use ordercast_core::GenerationRecord;
use ordercast_core::status::State;
use ordercast_sim::{Fault, HostIndex, Simulation};
use ordercast_wire::request::Service;

use crate::quorum_lease::send_periodically;
use crate::support::{MILLISECOND, SECOND, build_parameters};

/// Restarts the daemon with `record`, and returns that of its previous process.
fn move_daemon(simulation: &mut Simulation, host: HostIndex, record: Option<GenerationRecord>) -> GenerationRecord {
    let crash = simulation.cluster.inject_fault(Fault::Crash(vec![host]));
    let tuning = &mut simulation.cluster.get_config_mut(host).tuning;
    let previous_record = std::mem::replace(&mut tuning.inherited_presence, record);
    simulation.cluster.heal_fault(crash);
    previous_record.expect("the daemon was in a generation")
}

/// Five ring members of 11 hosts are cut off. The others restart or reboot, and form a generation with the moved daemon.
/// With `is_paused`, those members are paused until the moved daemon returns.
fn check_return(protocol_version: u8, is_earlier_move: bool, is_reboot: bool, is_paused: bool) {
    let mut parameters = build_parameters(11);
    parameters.settings.protocol_version = protocol_version;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(SECOND);
    let ring = simulation.cluster.list_ring_members();
    let (minority, moved_host) = (ring[..5].to_vec(), (0..11).find(|host| !ring.contains(host)).unwrap());
    let others = Vec::from_iter((0..11).filter(|host| !minority.contains(host) && *host != moved_host));
    let early_record = is_earlier_move.then(|| move_daemon(&mut simulation, moved_host, None));
    let old_sender = send_periodically(&mut simulation, &minority, 3 * SECOND)[0];
    let partition = simulation.cluster.inject_fault(Fault::Partition(minority.clone()));
    let pause = is_paused.then(|| simulation.cluster.inject_fault(Fault::Pause(minority.clone())));
    if is_reboot {
        simulation.cluster.reboot_hosts(&others);
    } else {
        simulation.cluster.restart_daemons(&others);
    }
    if is_earlier_move {
        simulation.cluster.restart_daemons(&[moved_host]);
    }
    let old_record = early_record.unwrap_or_else(|| move_daemon(&mut simulation, moved_host, None));
    let removal_timeout = simulation.cluster.parameters.settings.removal_timeout;
    simulation.wait_until("a new generation", removal_timeout, |cluster| {
        cluster.get_status(moved_host).state == State::Active
    });
    let new_sender = send_periodically(&mut simulation, &others[..1], 10 * MILLISECOND)[0];
    simulation.wait_until("its messages", 2 * SECOND, |cluster| cluster.get_unconfirmed_count(new_sender) == 0);
    simulation.cluster.heal_fault(partition);
    simulation.cluster.inject_fault(Fault::Partition([&minority[..], &[moved_host]].concat()));
    move_daemon(&mut simulation, moved_host, Some(old_record));
    pause.into_iter().for_each(|pause| simulation.cluster.heal_fault(pause));
    if simulation.cluster.is_open(old_sender) {
        simulation.cluster.send_message(old_sender, Service::Agreed, &["g0"], 10);
    }
    simulation.run_for(removal_timeout);
    assert!(!simulation.cluster.is_open(old_sender), "the replaced generation has continued");
    simulation.finish_run();
}

#[test]
fn daemon_that_moves_during_a_partition_and_returns_revives_no_generation() {
    [8, 9].into_iter().for_each(|protocol_version| check_return(protocol_version, false, false, false));
}

#[test]
fn daemon_that_returns_after_an_earlier_move_revives_no_generation() {
    check_return(9, true, false, false);
}

/// Bug 4950. Host 3 has the only record, and host 4 stays down.
#[test]
fn restarts_of_a_further_host_do_not_postpone_a_founding() {
    let mut simulation = Simulation::form_cluster(build_parameters(5));
    simulation.run_for(SECOND);
    simulation.cluster.inject_fault(Fault::PowerLoss(vec![4]));
    simulation.cluster.reboot_hosts(&[0, 1, 2]);
    for _ in 0..3 {
        simulation.cluster.restart_daemons(&[3]);
        simulation.run_for(simulation.cluster.parameters.settings.removal_timeout / 2);
    }
    assert_eq!(simulation.cluster.get_status(0).state, State::Active);
    simulation.finish_run();
}

/// The sequencer of that version does not compare the two records.
#[test]
#[should_panic(expected = "P10.1")]
fn daemon_that_returns_after_an_earlier_move_revives_no_generation_of_version_8() {
    check_return(8, true, false, false);
}

/// The founders have the inputs of a first start.
#[test]
#[should_panic(expected = "P10.1")]
fn daemon_that_moves_while_the_other_founders_reboot_revives_no_generation() {
    check_return(9, false, true, false);
}

/// The old generation's timeout does not count its pause, so it outlasts the founders' wait.
#[test]
#[should_panic(expected = "P10.1")]
fn daemon_that_moves_during_a_pause_of_the_ring_revives_no_generation() {
    check_return(9, false, false, true);
}

/// Of three hosts, one restarts, one stays down, and one restarts or reboots. Returns the time until a founding.
fn measure_founding_beside_silent_host(is_reboot: bool) -> Duration {
    let mut simulation = Simulation::form_cluster(build_parameters(3));
    simulation.run_for(SECOND);
    simulation.cluster.inject_fault(Fault::PowerLoss(vec![2]));
    simulation.cluster.restart_daemons(&[0]);
    if is_reboot {
        simulation.cluster.reboot_hosts(&[1]);
    } else {
        simulation.cluster.restart_daemons(&[1]);
    }
    simulation.wait_until("a new generation", 15 * SECOND, |cluster| cluster.get_status(0).state == State::Active)
}

/// The founders cannot distinguish that reboot from a move.
#[test]
#[should_panic(expected = "the founding has waited")]
fn restarted_and_rebooted_hosts_found_at_once_beside_a_silent_one() {
    assert!(measure_founding_beside_silent_host(false) < 3 * SECOND, "the control has failed");
    let duration = measure_founding_beside_silent_host(true);
    assert!(duration < 3 * SECOND, "the founding has waited {duration:?}");
}
