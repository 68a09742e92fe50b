//! How a ring member divides its token visits among the daemons that it serves. See `journal/flow-control.md`.

use std::time::Duration;

use ordercast_sim::{Cluster, Simulation};
use ordercast_wire::request::Service;

use crate::support::{MILLISECOND, RequestCounter, SECOND, build_ring_parameters};

/// Each of 36 daemons keeps a backlog of messages to a dense group, and a rotation takes about 6 ms. With
/// `has_plain_senders`, the ring members' clients send to another group instead.
/// Returns the longest time in which no message of one backlog was ordered.
fn measure_dense_stall(seed_offset: u64, has_plain_senders: bool, count_requests: RequestCounter) -> Duration {
    const BACKLOG_COUNT: usize = 300;
    let mut parameters = build_ring_parameters(36, 3);
    parameters.seed += seed_offset;
    parameters.network.delay = 2 * MILLISECOND;
    let mut simulation = Simulation::form_cluster(parameters);
    let cluster = &mut simulation.cluster;
    for index in 0..200 {
        let member = cluster.connect_client(0, &format!("member{index}")).unwrap();
        cluster.join_group(member, "dense");
    }
    let ring = cluster.list_ring_members();
    let (mut plain_senders, mut dense_senders) = (Vec::new(), Vec::new());
    for host in 0..36 {
        let senders = if has_plain_senders && ring.contains(&host) { &mut plain_senders } else { &mut dense_senders };
        senders.push(cluster.connect_client(host, "sender").unwrap());
    }
    simulation.run_for(SECOND);
    let mut progress_times = vec![simulation.cluster.get_time(); dense_senders.len()];
    let mut max_stall = Duration::ZERO;
    for _ in 0..300 {
        let cluster = &mut simulation.cluster;
        for &sender in &plain_senders {
            assert!(cluster.send_message(sender, Service::Agreed, &["plain"], 100));
        }
        for (&sender, progress_at) in dense_senders.iter().zip(&mut progress_times) {
            max_stall = max_stall.max(cluster.get_time() - *progress_at);
            while count_requests(cluster, sender) < BACKLOG_COUNT {
                assert!(cluster.send_message(sender, Service::Agreed, &["dense"], 100));
                *progress_at = cluster.get_time();
            }
        }
        simulation.run_for(MILLISECOND);
    }
    simulation.finish_run();
    println!("longest stall with has_plain_senders = {has_plain_senders}: {max_stall:?}");
    max_stall
}

#[test]
fn one_quantum_does_not_use_the_whole_allowance_for_dense_groups() {
    let stall = measure_dense_stall(0, false, Cluster::count_unordered_requests);
    assert!(stall < 40 * MILLISECOND, "no message of one daemon was ordered for {stall:?}");
}

/// The same daemon then has the last turn of each visit.
#[test]
fn plain_sender_does_not_starve_senders_to_a_dense_group() {
    let stall = measure_dense_stall(0, true, Cluster::count_unordered_requests);
    assert!(stall < 40 * MILLISECOND, "no message of one daemon was ordered for {stall:?}");
}

/// Bug 1131. The limit of both tests above, for confirmations instead of positions.
#[test]
#[should_panic(expected = "no message of one daemon was confirmed")]
fn senders_to_a_dense_group_get_regular_confirmations() {
    let mut stalls = [0, 1, 2].map(|seed_offset| {
        let measure_stall =
            |has_plain_senders| measure_dense_stall(seed_offset, has_plain_senders, Cluster::get_unconfirmed_count);
        measure_stall(false).max(measure_stall(true))
    });
    stalls.sort();
    // About one seed in eight has a stall of 70 ms.
    let [_, median_stall, stall] = stalls;
    assert!(median_stall < 60 * MILLISECOND && stall < 80 * MILLISECOND, "{stalls:?} exceed the stalls of the bug");
    assert!(stall < 40 * MILLISECOND, "no message of one daemon was confirmed for {stall:?}");
}

/// The ring's window limits the rate. Nine leaves keep 3 MiB unordered, and each other daemon sends 400 KB/s.
#[test]
fn backlogs_of_large_messages_cause_no_refusal_on_other_daemons() {
    let mut parameters = build_ring_parameters(30, 3);
    (parameters.settings.max_datagram_bytes, parameters.tuning.receive_buffer_bytes) = (8900, 1 << 20);
    parameters.network.delay = 8 * MILLISECOND;
    let mut simulation = Simulation::form_cluster(parameters);
    let ring = simulation.cluster.list_ring_members();
    let mut hosts = Vec::from_iter(0..30);
    hosts.sort_by_key(|host| ring.contains(host));
    let senders = Vec::from_iter(hosts.iter().map(|&host| simulation.cluster.connect_client(host, "sender").unwrap()));
    let (bulk_senders, plain_senders) = senders.split_at(9);
    simulation.run_for(SECOND);
    let mut refused_count = 0;
    for _ in 0..1200 {
        let cluster = &mut simulation.cluster;
        for &sender in bulk_senders {
            if cluster.get_unconfirmed_count(sender) < 3 {
                cluster.send_message(sender, Service::Agreed, &["empty"], 1 << 20);
            }
        }
        for &sender in plain_senders {
            refused_count += u32::from(!cluster.send_message(sender, Service::Agreed, &["empty"], 1000));
        }
        simulation.run_for(SECOND / 400);
    }
    simulation.finish_run();
    assert_eq!(refused_count, 0, "daemons without large messages refused sends");
}
