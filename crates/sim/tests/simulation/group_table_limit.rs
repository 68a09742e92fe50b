//! `max_group_table_bytes` bounds the memberships of all daemons together.

use ordercast_sim::{Fault, Simulation};
use ordercast_wire::request::Service;

use crate::support::{SECOND, build_ring_parameters};

const HOST_COUNT: usize = 5;
const LIMIT_BYTES: u64 = 40_000;
const JOIN_COUNT: usize = 50;

/// Returns the table size, on which all ring members must agree.
fn get_table_bytes(simulation: &Simulation) -> u64 {
    let cluster = &simulation.cluster;
    let get_size = |host| cluster.get_node(host).unwrap().get_counters().group_table_bytes;
    let sizes = Vec::from_iter(cluster.list_ring_members().into_iter().map(get_size));
    assert!(sizes.len() == 3 && sizes.iter().all(|&size| size == sizes[0]), "the table sizes are {sizes:?}");
    sizes[0]
}

fn count_refusals(simulation: &Simulation) -> u64 {
    simulation.cluster.iterate_nodes().map(|node| node.get_counters().group_table_refusal_count).sum()
}

/// The history check requires a view or a refusal for each join, and no delivery through a refused one.
#[test]
fn joins_beyond_the_limit_are_refused_until_members_leave() {
    let mut parameters = build_ring_parameters(HOST_COUNT, 3);
    parameters.tuning.max_group_table_bytes = LIMIT_BYTES;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(2 * SECOND);
    let initial_bytes = get_table_bytes(&simulation);
    let clients = Vec::from_iter((0..HOST_COUNT).map(|host| simulation.cluster.connect_client(host, "c").unwrap()));
    for index in 0..JOIN_COUNT {
        for &client in &clients {
            let group = format!("group/{index}");
            simulation.cluster.join_group(client, &group);
            assert!(simulation.cluster.send_message(client, Service::Safe, &[&group], 10));
        }
    }
    simulation.run_for(SECOND);
    let (full_bytes, refusal_count) = (get_table_bytes(&simulation), count_refusals(&simulation));
    assert!((LIMIT_BYTES - 500..=LIMIT_BYTES).contains(&full_bytes), "the table has {full_bytes} bytes");
    assert!(refusal_count > 0);

    // A repeated join needs no space.
    simulation.cluster.join_group(clients[0], "group/0");
    // The successor of a paused member gets the size in its snapshot.
    let member = simulation.cluster.list_ring_members()[1];
    let fault = simulation.cluster.inject_fault(Fault::Pause(vec![member]));
    simulation.run_for(2 * SECOND);
    simulation.cluster.heal_fault(fault);
    simulation.run_for(2 * SECOND);
    assert_eq!((get_table_bytes(&simulation), count_refusals(&simulation)), (full_bytes, refusal_count));

    simulation.cluster.leave_group(clients[0], "group/0");
    simulation.cluster.join_group(clients[0], "group/x");
    simulation.run_for(SECOND);
    assert_eq!((get_table_bytes(&simulation), count_refusals(&simulation)), (full_bytes, refusal_count));

    clients.into_iter().for_each(|client| simulation.cluster.close_connection(client));
    simulation.run_for(SECOND);
    assert_eq!(get_table_bytes(&simulation), initial_bytes);
    simulation.finish_run();
}
