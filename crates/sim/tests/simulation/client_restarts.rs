//! Bug 3302: many clients exit and return on all hosts at once.

use ordercast_core::status::Role;
use ordercast_sim::{Cluster, ConnectionIndex, Fault, Simulation};
use ordercast_wire::request::Service;

use crate::support::{MILLISECOND, SECOND, build_ring_parameters, raise_protocol_version};

const HOST_COUNT: usize = 32;
const CLIENTS_PER_HOST: usize = 20;
const GROUPS_PER_CLIENT: usize = 16;
const GROUP_COUNT: usize = 512;

fn start_cluster(protocol_version: u8) -> Simulation {
    let mut parameters = build_ring_parameters(HOST_COUNT, 3);
    (parameters.tuning.replica_count, parameters.settings.protocol_version) = (Some(9), protocol_version);
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until_replicated(9);
    simulation.run_for(SECOND);
    simulation
}

/// Each group gets 20 members, on 20 hosts.
fn start_clients(cluster: &mut Cluster) -> Vec<ConnectionIndex> {
    let start_client = |index: usize| {
        let client = cluster.connect_client(index / CLIENTS_PER_HOST, &format!("client{index}")).unwrap();
        for number in 0..GROUPS_PER_CLIENT {
            cluster.join_group(client, &format!("g{}", (index * GROUPS_PER_CLIENT + number) % GROUP_COUNT));
        }
        client
    };
    (0..HOST_COUNT * CLIENTS_PER_HOST).map(start_client).collect()
}

fn count_unordered_requests(cluster: &Cluster, clients: &[ConnectionIndex]) -> usize {
    clients.iter().map(|&client| cluster.count_unordered_requests(client)).sum()
}

#[test]
fn join_and_message_of_a_running_client_overtake_the_joins_of_new_clients() {
    let mut simulation = start_cluster(9);
    let running_client = simulation.cluster.connect_client(HOST_COUNT - 1, "running").unwrap();
    simulation.cluster.join_group(running_client, "first");
    simulation.run_for(100 * MILLISECOND);
    let clients = start_clients(&mut simulation.cluster);
    simulation.cluster.join_group(running_client, "second");
    assert!(simulation.cluster.send_message(running_client, Service::Agreed, &["second"], 100));
    simulation.wait_until("the running client is served", SECOND, |cluster| {
        cluster.count_unordered_requests(running_client) == 0
    });
    let waiting_count = count_unordered_requests(&simulation.cluster, &clients[clients.len() - CLIENTS_PER_HOST..]);
    assert!(waiting_count > CLIENTS_PER_HOST * GROUPS_PER_CLIENT / 2, "only {waiting_count} joins were overtaken");
    simulation.wait_until("all joins are ordered", SECOND, |cluster| count_unordered_requests(cluster, &clients) == 0);
    simulation.finish_run();
}

/// One client joins 60 groups behind a safe message that waits for a paused leaf. Another client then joins `other`.
fn assert_join_overtakes_held_joins(get_group: impl Fn(usize) -> String) {
    let mut simulation = start_cluster(9);
    let leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
    let [blocked_client, new_client] =
        ["blocked", "new"].map(|name| simulation.cluster.connect_client(leaves[0], name).unwrap());
    let pause = simulation.cluster.inject_fault(Fault::Pause(vec![leaves[1]]));
    assert!(simulation.cluster.send_message(blocked_client, Service::Safe, &["safe"], 100));
    (0..60).for_each(|index| simulation.cluster.join_group(blocked_client, &get_group(index)));
    simulation.cluster.join_group(new_client, "other");
    simulation
        .wait_until("the new client has joined", SECOND, |cluster| cluster.count_unordered_requests(new_client) == 0);
    assert_eq!(simulation.cluster.count_unordered_requests(blocked_client), 61, "the join has waited for the release");
    simulation.cluster.heal_fault(pause);
    simulation.finish_run();
}

/// Bug 4521.
#[test]
fn joins_behind_a_safe_message_delay_no_other_client() {
    assert_join_overtakes_held_joins(|index| format!("g{index}"));
}

/// Bug 4600.
#[test]
fn changes_behind_a_safe_message_delay_no_other_member_of_their_group() {
    assert_join_overtakes_held_joins(|_| "other".into());
}

/// Returns the number of positions that the exits of all clients take.
fn restart_clients(simulation: &mut Simulation) -> u64 {
    let clients = start_clients(&mut simulation.cluster);
    simulation.wait_until("all joins are ordered", SECOND, |cluster| count_unordered_requests(cluster, &clients) == 0);
    simulation.run_for(100 * MILLISECOND);
    let initial_position = simulation.cluster.get_status(0).position;
    clients.iter().for_each(|&client| simulation.cluster.close_connection(client));
    simulation.run_for(500 * MILLISECOND);
    simulation.cluster.get_status(0).position - initial_position
}

/// The second start also shows that every name was released.
#[test]
fn exits_on_all_hosts_share_views_from_version_9() {
    let mut simulation = start_cluster(8);
    let observer = simulation.cluster.connect_client(0, "observer").unwrap();
    (0..GROUP_COUNT).for_each(|index| simulation.cluster.join_group(observer, &format!("g{index}")));
    let membership_count = (HOST_COUNT * CLIENTS_PER_HOST * GROUPS_PER_CLIENT) as u64;
    let version_8_count = restart_clients(&mut simulation);
    raise_protocol_version(&mut simulation, 9);
    let version_9_count = restart_clients(&mut simulation);
    assert!(
        version_8_count > membership_count && version_9_count < membership_count,
        "version_8_count = {version_8_count}, version_9_count = {version_9_count}"
    );
    start_clients(&mut simulation.cluster);
    simulation.finish_run();
}
