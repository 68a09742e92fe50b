//! Ring members resume beside a new generation, after a pause that their monotonic clocks omit. The simulator's check
//! for two ordering generations decides these tests.

use std::time::Duration;

use ordercast_sim::{Fault, Filter, HostIndex, LinkRule, Parameters, Simulation, Trigger};
use ordercast_wire::request::Service;

use crate::support::{BLOCKED, MILLISECOND, SECOND, build_parameters, build_ring_parameters, disable_followers};

const PAUSE: Duration = Duration::from_secs(14);

/// Pauses the first `paused_count` ring members until the other daemons order in a new generation, and returns them.
fn replace_generation(
    simulation: &mut Simulation,
    paused_count: usize,
    is_wall_clock_corrected: bool,
) -> Vec<HostIndex> {
    simulation.run_for(2 * SECOND);
    let paused_hosts = simulation.cluster.list_ring_members()[..paused_count].to_vec();
    let pause = simulation.cluster.inject_fault(Fault::Pause(paused_hosts.clone()));
    simulation.run_for(PAUSE - SECOND);
    let other_host = (0..).find(|host| !paused_hosts.contains(host)).unwrap();
    let sender = simulation.cluster.connect_client(other_host, "sender").unwrap();
    assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 10));
    simulation.run_for(SECOND);
    assert_eq!(simulation.cluster.get_unconfirmed_count(sender), 0, "the new generation does not order");
    paused_hosts.iter().for_each(|&host| simulation.cluster.omit_pause(host, PAUSE, is_wall_clock_corrected));
    simulation.cluster.heal_fault(pause);
    paused_hosts
}

fn expect_no_ordering(mut simulation: Simulation, hosts: &[HostIndex], service: Service) {
    let senders = Vec::from_iter(hosts.iter().map(|&host| simulation.cluster.connect_client(host, "sender").unwrap()));
    senders.iter().for_each(|&sender| assert!(simulation.cluster.send_message(sender, service, &["g0"], 10)));
    simulation.run_for(3 * SECOND);
    assert!(
        senders.iter().all(|&sender| simulation.cluster.count_unordered_requests(sender) == 1),
        "the replaced generation has ordered"
    );
    simulation.finish_run();
}

/// A majority of a ring, and a whole ring, each a minority of the hosts.
fn form_clusters() -> [(Simulation, usize); 2] {
    [(Simulation::form_cluster(build_parameters(11)), 5), (Simulation::form_cluster(build_ring_parameters(7, 3)), 3)]
}

#[test]
fn wall_clock_expires_the_lease_of_isolated_members() {
    for (mut simulation, paused_count) in form_clusters() {
        let hosts = replace_generation(&mut simulation, paused_count, true);
        simulation.cluster.inject_fault(Fault::Partition(hosts.clone()));
        expect_no_ordering(simulation, &hosts, Service::Agreed);
    }
}

/// An idle leaf gets a heartbeat every 80 ms. Until one is answered, nothing can tell a whole ring of its pause.
#[test]
fn answer_from_the_new_generation_expires_the_lease_without_a_clock() {
    for (mut simulation, paused_count) in form_clusters() {
        let hosts = replace_generation(&mut simulation, paused_count, false);
        simulation.run_for(90 * MILLISECOND);
        expect_no_ordering(simulation, &hosts, Service::Agreed);
    }
}

/// The ring gets no probe, offer or query of the new generation, each of which could also end its ordering.
#[test]
fn answer_to_a_heartbeat_alone_expires_the_lease() {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(7, 3));
    let hosts = replace_generation(&mut simulation, 3, false);
    let block_kind = |kind| LinkRule::impair_inbound(&hosts, Filter::Kind(kind), BLOCKED);
    simulation.cluster.inject_fault(Fault::Links(["Reattach", "Probe", "Offer"].map(block_kind).into()));
    simulation.run_until_trigger(Trigger::Datagram("Removed"), SECOND).expect("no daemon answers the ring");
    simulation.run_for(10 * MILLISECOND);
    expect_no_ordering(simulation, &hosts, Service::Agreed);
}

/// No answer from the new generation arrives, and no clock shows the pause.
fn expect_no_ordering_in_partition(service: Service) {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(7, 3));
    let hosts = replace_generation(&mut simulation, 3, false);
    simulation.cluster.inject_fault(Fault::Partition(hosts.clone()));
    simulation.run_for(MILLISECOND);
    expect_no_ordering(simulation, &hosts, service);
}

#[test]
fn safe_message_after_a_pause_that_every_clock_omits_is_not_ordered() {
    expect_no_ordering_in_partition(Service::Safe);
}

/// Bug 113. The replaced generation delivers the message, although it does not confirm it.
#[test]
#[should_panic(expected = "the replaced generation has ordered")]
fn agreed_message_after_a_pause_that_every_clock_omits_is_not_ordered() {
    expect_no_ordering_in_partition(Service::Agreed);
}

/// Isolates `hosts`, and submits a send and a join on each. Returns whether one of those has got a position.
fn expect_no_confirmation(simulation: &mut Simulation, hosts: &[HostIndex]) -> bool {
    let cluster = &mut simulation.cluster;
    cluster.inject_fault(Fault::Partition(hosts.to_vec()));
    let mut clients = Vec::new();
    for &host in hosts {
        let [sender, member] = ["sender", "member"].map(|name| cluster.connect_client(host, name).unwrap());
        assert!(cluster.send_message(sender, Service::Agreed, &["g0"], 10));
        cluster.join_group(member, "g1");
        clients.extend([sender, member]);
    }
    simulation.run_for(3 * SECOND);
    let cluster = &simulation.cluster;
    assert!(clients.iter().all(|&client| !cluster.is_flushed(client)), "the replaced generation has confirmed");
    clients.iter().any(|&client| cluster.count_unordered_requests(client) == 0)
}

#[test]
fn request_after_a_pause_that_every_clock_omits_is_not_confirmed() {
    // In a ring of 7, 4 members are too few for the commit rule, but their reformation commits.
    let mut reforming = build_parameters(9);
    reforming.settings.ring_size = 7;
    for (parameters, paused_count) in [(build_parameters(11), 5), (build_ring_parameters(7, 3), 3), (reforming, 4)] {
        let has_ordered = |&seed: &u64| {
            let parameters = Parameters { seed, allows_lease_violation: true, ..parameters.clone() };
            let mut simulation = Simulation::form_cluster(parameters);
            let hosts = replace_generation(&mut simulation, paused_count, false);
            expect_no_confirmation(&mut simulation, &hosts)
        };
        assert!((0..3).filter(has_ordered).count() > 0, "the lease has held with {paused_count} paused members");
    }
}

/// A round ends with a quorum, so it waits for no suspension. An idle ring does not delay it either.
#[test]
fn confirmation_does_not_wait_for_a_paused_minority() {
    let mut simulation = Simulation::form_cluster(disable_followers(build_ring_parameters(9, 3)));
    simulation.run_for(2 * SECOND);
    let ring = simulation.cluster.list_ring_members();
    let leaves = Vec::from_iter((0..9).filter(|host| !ring.contains(host)));
    let sender = simulation.cluster.connect_client(leaves[0], "sender").unwrap();
    simulation.cluster.inject_fault(Fault::Pause(leaves[2..].to_vec()));
    assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 10));
    simulation.wait_until("the send is confirmed", 8 * MILLISECOND, |cluster| cluster.is_flushed(sender));
    simulation.finish_run();
}
