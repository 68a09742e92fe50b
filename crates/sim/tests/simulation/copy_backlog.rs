//! What waits, and what does not, while a daemon is behind with its copies to clients.

use ordercast_core::CopyBacklog;
use ordercast_core::status::Event;
use ordercast_sim::{ConnectionIndex, Fault, HostIndex, Simulation};
use ordercast_wire::request::Service;

use crate::support::{MILLISECOND, SECOND, build_ring_parameters};

#[test]
fn only_bulk_records_wait_for_a_daemon_with_a_high_copy_backlog() {
    for is_ring_member in [false, true] {
        let mut simulation = Simulation::form_cluster(build_ring_parameters(6, 3));
        let cluster = &mut simulation.cluster;
        let ring = cluster.list_ring_members();
        let mut hosts = Vec::from_iter(0..6);
        hosts.sort_by_key(|host| ring.contains(host) != is_ring_member);
        for index in 0..40 {
            let member = cluster.connect_client(hosts[0], &format!("member{index}")).unwrap();
            cluster.join_group(member, "dense");
        }
        let senders = [0, 1, 3].map(|index| cluster.connect_client(hosts[index], "sender").unwrap());
        simulation.run_for(SECOND);
        simulation.cluster.copy_backlogs[hosts[0]] = CopyBacklog::High;
        simulation.run_for(100 * MILLISECOND);
        let messages = [(Service::Safe, "g", 100), (Service::Agreed, "g", 100_000), (Service::Agreed, "dense", 100)];
        for (sender, (service, group, payload_bytes)) in senders.into_iter().zip(messages) {
            assert!(simulation.cluster.send_message(sender, service, &[group], payload_bytes));
        }
        for (copy_backlog, expected_counts) in [(CopyBacklog::High, [0, 1, 1]), (CopyBacklog::Low, [0, 0, 0])] {
            simulation.cluster.copy_backlogs[hosts[0]] = copy_backlog;
            simulation.run_for(100 * MILLISECOND);
            assert_eq!(senders.map(|sender| simulation.cluster.get_unconfirmed_count(sender)), expected_counts);
        }
        assert!(simulation.cluster.send_message(senders[0], Service::Agreed, &["g"], 100));
        for (copy_backlog, expected_count) in [(CopyBacklog::Full, 1), (CopyBacklog::Low, 0)] {
            simulation.cluster.copy_backlogs[hosts[0]] = copy_backlog;
            simulation.run_for(50 * MILLISECOND);
            assert_eq!(simulation.cluster.get_unconfirmed_count(senders[0]), expected_count);
        }
        simulation.finish_run();
    }
}

/// A leaf with 30 readers, which delivers more slowly than a producer on another daemon can send.
struct BusyLeaf {
    simulation: Simulation,
    leaf: HostIndex,
    producer: ConnectionIndex,
    readers: Vec<ConnectionIndex>,
}

impl BusyLeaf {
    fn start() -> Self {
        let mut parameters = build_ring_parameters(4, 3);
        (parameters.tuning.retention_bytes, parameters.read_budget) = (32 << 20, 1000);
        let mut simulation = Simulation::form_cluster(parameters);
        let cluster = &mut simulation.cluster;
        let ring = cluster.list_ring_members();
        let leaf = (0..4).find(|host| !ring.contains(host)).unwrap();
        let readers = Vec::from_iter((0..30).map(|index| cluster.connect_client(leaf, &format!("r{index}")).unwrap()));
        readers.iter().for_each(|&reader| cluster.join_group(reader, "g"));
        let producer = cluster.connect_client(ring[0], "producer").unwrap();
        simulation.run_for(SECOND);
        simulation.cluster.inject_fault(Fault::SlowCpu(vec![leaf], 10 * MILLISECOND));
        Self { simulation, leaf, producer, readers }
    }

    fn run_producer(&mut self, duration_ms: u32) {
        for _ in 0..duration_ms {
            (0..5).for_each(|_| _ = self.simulation.cluster.send_message(self.producer, Service::Agreed, &["g"], 8000));
            self.simulation.run_for(MILLISECOND);
        }
    }
}

#[test]
fn busy_daemon_slows_its_senders_also_after_a_suspension() {
    let mut busy = BusyLeaf::start();
    busy.run_producer(100);
    let pause = busy.simulation.cluster.inject_fault(Fault::Pause(vec![busy.leaf]));
    busy.run_producer(400);
    busy.simulation.cluster.heal_fault(pause);
    busy.run_producer(3000);
    assert!(busy.readers.iter().all(|&reader| busy.simulation.cluster.is_open(reader)));
    let events = busy.simulation.finish_run().events;
    assert!(events.iter().any(|each| matches!(each.event, Event::Suspension { .. })));
    assert!(!events.iter().any(|each| matches!(each.event, Event::Removal { .. })));
}

#[test]
fn backlog_of_small_messages_does_not_block_a_large_one() {
    let mut busy = BusyLeaf::start();
    let host = busy.simulation.cluster.list_ring_members()[1];
    let sender = busy.simulation.cluster.connect_client(host, "sender").unwrap();
    busy.simulation.cluster.copy_backlogs[busy.leaf] = CopyBacklog::High;
    busy.run_producer(300);
    assert!(busy.simulation.cluster.send_message(sender, Service::Agreed, &["other"], 20_000));
    busy.run_producer(1500);
    assert!(busy.simulation.cluster.get_status(host).daemons.iter().all(|daemon| !daemon.is_suspended));
    assert_eq!(busy.simulation.cluster.get_unconfirmed_count(sender), 0);
    busy.simulation.cluster.copy_backlogs[busy.leaf] = CopyBacklog::Low;
    busy.simulation.finish_run();
}
