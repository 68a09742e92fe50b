//! The founding and the replacement of a generation in which `hosts` lists only some of the daemons.

use std::time::Duration;

use ordercast_sim::{Fault, HostIndex, Parameters, Simulation};

use crate::support::{MILLISECOND, SECOND, build_ring_parameters, raise_protocol_version};

const VOTER_COUNT: usize = 5;

fn form_cluster(seed: u64, host_count: usize, protocol_version: u8) -> Simulation {
    let mut parameters =
        Parameters { seed, configured_host_count: VOTER_COUNT, ..build_ring_parameters(host_count, 3) };
    parameters.settings.protocol_version = protocol_version;
    Simulation::form_cluster(parameters)
}

/// Pauses `paused_hosts` while the others restart. Returns the time from the first one's resumption to its client's notice.
fn measure_notice_delay(mut simulation: Simulation, paused_hosts: &[HostIndex]) -> Duration {
    let host_count = simulation.cluster.parameters.host_count;
    let client = simulation.cluster.connect_client(paused_hosts[0], "paused").unwrap();
    simulation.cluster.join_group(client, "paused");
    simulation.run_for(SECOND);
    let pauses =
        Vec::from_iter(paused_hosts.iter().map(|&host| simulation.cluster.inject_fault(Fault::Pause(vec![host]))));
    simulation.cluster.restart_daemons(&Vec::from_iter((0..host_count).filter(|host| !paused_hosts.contains(host))));
    simulation.run_for(3 * SECOND);
    simulation.cluster.heal_fault(pauses[0]);
    let mut delay = Duration::ZERO;
    while simulation.cluster.is_open(client) && delay < 20 * SECOND {
        simulation.run_for(10 * MILLISECOND);
        delay += 10 * MILLISECOND;
    }
    simulation.finish_run();
    delay
}

/// Bug 4003. Host 4 is a voter, and the last host is a non-voter.
#[test]
fn replaced_daemon_gives_its_notice_once_every_non_voter_has_replied() {
    for (seed, host_count, paused_host) in [(0, 7, 4), (1, 7, 6), (2, 40, 4), (3, 40, 39)] {
        let delay = measure_notice_delay(form_cluster(seed, host_count, 9), &[paused_host]);
        assert!(delay < SECOND, "host {paused_host} of {host_count} gave its notice after {delay:?}");
    }
}

/// The silent non-voter could still supply items.
#[test]
fn replaced_daemon_waits_for_a_silent_non_voter() {
    let delay = measure_notice_delay(form_cluster(0, 12, 9), &[4, 11]);
    assert!(delay > 5 * SECOND, "the notice followed after {delay:?}");
}

#[test]
fn replaced_daemon_queries_the_non_voters_only_after_the_raise_to_version_9() {
    let delay = measure_notice_delay(form_cluster(0, 7, 8), &[4]);
    assert!(delay > 5 * SECOND, "at version 8, the notice followed after {delay:?}");
    let mut simulation = form_cluster(0, 7, 8);
    raise_protocol_version(&mut simulation, 9);
    let delay = measure_notice_delay(simulation, &[4]);
    assert!(delay < SECOND, "after the raise, the notice followed after {delay:?}");
}

/// The links are those of `four_hundred_daemons_form_on_hosts_that_send_few_datagrams`.
fn build_slow_cluster(seed: u64) -> Simulation {
    let mut parameters = Parameters { seed, configured_host_count: VOTER_COUNT, ..build_ring_parameters(400, 5) };
    let network = &mut parameters.network;
    (network.delay, network.jitter, network.min_datagram_time) = (MILLISECOND, MILLISECOND, SECOND / 12_000);
    (network.bytes_per_microsecond, network.transmit_queue_bytes) = (40, 16 << 20);
    Simulation::new(parameters)
}

fn assert_timely_formation(mut simulation: Simulation) {
    let formation_time = simulation.wait_until_formed();
    simulation.finish_run();
    assert!(formation_time < 5 * SECOND, "formation took {formation_time:?}");
}

/// Bug 4000.
#[test]
fn hundreds_of_non_voters_form_on_hosts_that_send_few_datagrams() {
    for seed in 0..2 {
        let mut simulation = build_slow_cluster(seed);
        (0..400).for_each(|host| simulation.cluster.start_daemon(host));
        assert_timely_formation(simulation);
    }
}

/// The order of a loss of the ring: the non-voters are already searching when the voters start.
#[test]
fn voters_form_a_ring_among_hundreds_of_searching_non_voters() {
    let mut simulation = build_slow_cluster(2);
    (VOTER_COUNT..400).for_each(|host| simulation.cluster.start_daemon(host));
    for host in 0..VOTER_COUNT {
        simulation.run_for(300 * MILLISECOND);
        simulation.cluster.start_daemon(host);
    }
    assert_timely_formation(simulation);
}
