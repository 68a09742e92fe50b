//! A daemon that reaches some replica is admitted and served, and keeps its clients.

use ordercast_core::status::{Event, Role, State};
use ordercast_sim::{Fault, Filter, HostIndex, LinkRule, Simulation, Trigger, get_host_name};
use ordercast_wire::request::Service;

use crate::support::{
    BLOCKED, LoadedCluster, MILLISECOND, SECOND, block_links, build_parameters, build_ring_parameters,
};

/// Returns a loaded cluster with 3 ring members and 2 leaves.
fn start_with_followers(follower_count: usize) -> LoadedCluster {
    let mut parameters = build_ring_parameters(follower_count + 5, 3);
    (parameters.tuning.replica_count, parameters.settings.commit_copies) = (Some(follower_count + 3), 2);
    LoadedCluster::start_default(parameters)
}

fn expect_service(simulation: &mut Simulation, host: HostIndex) {
    let sender = simulation.cluster.connect_client(host, "sender").unwrap();
    assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 10));
    simulation.wait_until("the daemon is served", 2800 * MILLISECOND, |cluster| {
        cluster.get_unconfirmed_count(sender) == 0 && cluster.get_status(host).state == State::Active
    });
}

/// The item that suspends the leaf waits behind a full congestion window.
#[test]
fn leaf_leaves_an_upstream_that_cannot_hear_it() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(6, 3));
    let (leaf, cluster) = (loaded.leaves[0], &mut loaded.simulation.cluster);
    let [sender, recipient] = [loaded.ring[0], leaf].map(|host| cluster.connect_client(host, "bulk").unwrap());
    cluster.join_group(recipient, "bulk");
    loaded.simulation.run_for(100 * MILLISECOND);
    let cluster = &mut loaded.simulation.cluster;
    let upstream = cluster.get_upstream(leaf).unwrap();
    cluster.inject_fault(Fault::Links(vec![LinkRule::impair_pair(leaf, upstream, Filter::All, BLOCKED)]));
    (0..3).for_each(|_| assert!(cluster.send_message(sender, Service::Agreed, &["bulk"], 1 << 20)));
    expect_service(&mut loaded.simulation, leaf);
    loaded.finish_run().assert_no_disconnect();
}

#[test]
fn daemon_is_admitted_without_a_link_to_its_first_upstream() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(6, 3));
    let (leaf, cluster) = (loaded.leaves[0], &mut loaded.simulation.cluster);
    cluster.inject_fault(block_links(leaf, &[cluster.get_upstream(leaf).unwrap()]));
    cluster.restart_daemons(&[leaf]);
    expect_service(&mut loaded.simulation, leaf);
    loaded.finish_run();
}

/// The ring members serve leaves with 2 followers, and serve none with 6.
#[test]
fn daemon_that_reaches_only_one_kind_of_replica_is_served() {
    for (follower_count, blocked_role) in [(2, Role::RingMember), (6, Role::RingMember), (6, Role::Replica)] {
        for is_restarted in [false, true] {
            println!("{follower_count} followers, no link to {blocked_role:?}, is_restarted = {is_restarted}");
            let mut loaded = start_with_followers(follower_count);
            let cluster = &mut loaded.simulation.cluster;
            let leaves = cluster.list_hosts_with_role(Role::Leaf);
            let blocked_hosts = cluster.list_hosts_with_role(blocked_role);
            let is_affected = |leaf: &&HostIndex| blocked_hosts.contains(&cluster.get_upstream(**leaf).unwrap());
            let leaf = *leaves.iter().find(is_affected).unwrap_or(&leaves[0]);
            cluster.inject_fault(block_links(leaf, &blocked_hosts));
            if is_restarted {
                cluster.restart_daemons(&[leaf]);
            }
            expect_service(&mut loaded.simulation, leaf);
            loaded.finish_run().assert_only_affected(&[leaf]);
        }
    }
}

#[test]
fn follower_does_not_get_an_unreachable_feeder_again() {
    let mut loaded = LoadedCluster::start_default(build_parameters(20));
    let [feeder, follower] = loop {
        let hosts = loaded.simulation.run_until_trigger(Trigger::Datagram("FeedDown"), SECOND).unwrap();
        // The leader sends the snapshot of each promotion.
        if hosts[0] != loaded.ring[0] {
            break hosts;
        }
    };
    loaded.run_fault(block_links(follower, &[feeder]), 5 * SECOND);
    assert_eq!(loaded.simulation.cluster.get_status(follower).role, Role::Replica);
    let name = get_host_name(follower);
    let is_suspension = |event: &Event| matches!(event, Event::Suspension { daemon, .. } if *daemon == name);
    assert_eq!(loaded.finish_run().count_events(is_suspension), 1);
}
