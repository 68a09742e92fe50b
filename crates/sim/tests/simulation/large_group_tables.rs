//! One client is in more groups than one step of the sequencer changes. The history check verifies all views.

use ordercast_core::Node;
use ordercast_core::status::{Event, ReformationReason, Role, State};
use ordercast_sim::{Cluster, ConnectionIndex, Fault, HostIndex, Simulation, WorkloadParameters, get_host_name};
use ordercast_wire::request::Service;

use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_ring_parameters, has_all_replicas};

const HOST_COUNT: usize = 12;
const RING_SIZE: usize = 3;
/// Without and with followers.
const REPLICA_COUNTS: [usize; 2] = [RING_SIZE, 7];
const GROUP_COUNT: usize = 40_000;
/// A client of another daemon shares every group whose number is a multiple of this.
const SHARED_GROUP_SPACING: usize = 16;

struct LargeTable {
    cluster: LoadedCluster,
    /// The leaf of `member`.
    host: HostIndex,
    /// The client that is in all groups.
    member: ConnectionIndex,
    observer: ConnectionIndex,
    /// `group_table_bytes` before `member` joined, and before the workload started.
    initial_bytes: u64,
}

fn get_table_bytes(cluster: &Cluster) -> u64 {
    cluster.get_node(cluster.list_ring_members()[0]).unwrap().get_counters().group_table_bytes
}

fn join_groups(simulation: &mut Simulation, connection: ConnectionIndex, spacing: usize) {
    for numbers in Vec::from_iter((0..GROUP_COUNT).step_by(spacing)).chunks(5000) {
        numbers.iter().for_each(|number| simulation.cluster.join_group(connection, &format!("large/{number}")));
        simulation
            .wait_until("the joins are ordered", SECOND, |cluster| cluster.get_unconfirmed_count(connection) == 0);
    }
}

impl LargeTable {
    fn start_cluster(replica_count: usize) -> Self {
        let mut parameters = build_ring_parameters(HOST_COUNT, RING_SIZE);
        parameters.tuning.replica_count = Some(replica_count);
        parameters.tuning.max_membership_count = GROUP_COUNT + 100;
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.wait_until("the followers are complete", 10 * SECOND, has_all_replicas);
        simulation.run_for(2 * SECOND);
        let leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
        let [observer_host, host] = *leaves.last_chunk().unwrap();
        let observer = simulation.cluster.connect_client(observer_host, "observer").unwrap();
        join_groups(&mut simulation, observer, SHARED_GROUP_SPACING);
        let initial_bytes = get_table_bytes(&simulation.cluster);
        let member = simulation.cluster.connect_client(host, "member").unwrap();
        join_groups(&mut simulation, member, 1);
        let cluster = LoadedCluster::load_simulation(simulation, WorkloadParameters::new(2 * HOST_COUNT));
        Self { cluster, host, member, observer, initial_bytes }
    }

    /// Waits until the first step has run, and asserts that most memberships remain.
    fn wait_for_first_step(&mut self) {
        let simulation = &mut self.cluster.simulation;
        let full_bytes = get_table_bytes(&simulation.cluster);
        simulation
            .wait_until("a step has run", 20 * SECOND, |cluster| get_table_bytes(cluster) < full_bytes / 100 * 95);
        assert!(get_table_bytes(&simulation.cluster) > full_bytes / 4 * 3, "one step removed most memberships");
    }

    /// Sends to shared groups that the steps reach at different times.
    fn send_to_shared_groups(&mut self) {
        for (number, service) in (0..GROUP_COUNT).step_by(2000).zip([Service::Agreed, Service::Safe].iter().cycle()) {
            let group = format!("large/{number}");
            assert!(self.cluster.simulation.cluster.send_message(self.observer, *service, &[&group], 100));
        }
    }

    /// Exceeds the table without `member`, because the workload's memberships cost less than the addition.
    fn get_final_bytes(&self) -> u64 {
        self.initial_bytes + 100_000
    }

    fn wait_for_last_step(&mut self) {
        let max_bytes = self.get_final_bytes();
        self.cluster
            .simulation
            .wait_until("all steps have run", 2 * SECOND, |cluster| get_table_bytes(cluster) < max_bytes);
    }
}

#[test]
fn exit_takes_many_steps_and_delays_no_other_client() {
    for replica_count in REPLICA_COUNTS {
        let mut table = LargeTable::start_cluster(replica_count);
        table.cluster.simulation.cluster.close_connection(table.member);
        table.wait_for_first_step();
        table.send_to_shared_groups();
        table.wait_for_last_step();
        let outcome = table.cluster.finish_run();
        outcome.assert_only_affected(&[]);
        outcome.assert_max_wait(&[], 20 * MILLISECOND);
    }
}

#[test]
fn client_joins_while_the_memberships_of_an_ended_connection_are_removed() {
    let mut table = LargeTable::start_cluster(RING_SIZE);
    table.cluster.simulation.cluster.close_connection(table.member);
    table.wait_for_first_step();
    let simulation = &mut table.cluster.simulation;
    simulation.run_for(5 * MILLISECOND);
    let member = simulation.cluster.connect_client(table.host, "successor").unwrap();
    join_groups(simulation, member, 1);
    simulation.run_for(SECOND);
    let node = simulation.cluster.get_node(table.host).unwrap();
    assert!((0..GROUP_COUNT).all(|number| node.count_local_members(&format!("large/{number}")) == 1));
    table.cluster.finish_run().assert_only_affected(&[]);
}

#[test]
fn name_is_released_with_the_last_step_after_a_close_and_after_a_crash() {
    for is_crash in [false, true] {
        let mut table = LargeTable::start_cluster(RING_SIZE);
        let host = table.host;
        if is_crash {
            table.cluster.run_fault(Fault::Crash(vec![host]), 300 * MILLISECOND);
        } else {
            table.cluster.simulation.cluster.close_connection(table.member);
        }
        let simulation = &mut table.cluster.simulation;
        let deadline = simulation.cluster.get_time() + 2 * SECOND;
        let is_ready = |node: &Node| node.can_bind_connections() && !node.has_departing_predecessor();
        while !simulation.cluster.get_node(host).is_some_and(is_ready)
            || simulation.cluster.connect_client(host, "member").is_err()
        {
            assert!(simulation.cluster.get_time() < deadline, "the name is not released");
            simulation.run_for(MILLISECOND);
        }
        let is_complete = get_table_bytes(&table.cluster.simulation.cluster) < table.get_final_bytes();
        assert!(is_complete, "the name is released before the last step, is_crash = {is_crash}");
        table.cluster.finish_run().assert_only_affected(&[host]);
    }
}

/// Each iteration of the daemon delivers under 2,000 views, so those of one state change take it over 200 ms.
#[test]
fn views_of_a_pause_do_not_delay_safe_messages_after_the_resumption() {
    for replica_count in REPLICA_COUNTS {
        let mut table = LargeTable::start_cluster(replica_count);
        let host = table.host;
        table.cluster.run_fault(Fault::Pause(vec![host]), 300 * MILLISECOND);
        let simulation = &mut table.cluster.simulation;
        let fault = simulation.cluster.inject_fault(Fault::SlowCpu(vec![host], 10 * MILLISECOND));
        let leader = simulation.cluster.list_ring_members()[0];
        simulation.wait_until("the daemon is resumed", SECOND, |cluster| {
            cluster.get_status(leader).active_daemon_count == HOST_COUNT
        });
        for _ in 0..5 {
            assert!(simulation.cluster.send_message(table.observer, Service::Safe, &["large/0"], 100));
            simulation.wait_until("a safe message is ordered", 60 * MILLISECOND, |cluster| {
                cluster.get_unconfirmed_count(table.observer) == 0
            });
        }
        simulation.cluster.heal_fault(fault);
        simulation
            .wait_until("the daemon has caught up", SECOND, |cluster| cluster.get_status(host).state == State::Active);
        let outcome = table.cluster.finish_run();
        outcome.assert_only_affected(&[host]);
        outcome.assert_no_disconnect();
        assert_eq!(outcome.count_suspensions(), 1);
    }
}

/// The new process is suspended and resumed while groups still list the old one's client.
#[test]
fn restarted_daemon_is_admitted_while_its_old_memberships_are_removed() {
    for replica_count in REPLICA_COUNTS {
        let mut table = LargeTable::start_cluster(replica_count);
        let host = table.host;
        table.cluster.run_fault(Fault::Crash(vec![host]), 300 * MILLISECOND);
        table.wait_for_first_step();
        table.send_to_shared_groups();
        let member = table.cluster.simulation.cluster.connect_client(host, "member").unwrap();
        table.cluster.simulation.cluster.join_group(member, "large/9984");
        table.cluster.simulation.run_for(20 * MILLISECOND);
        table.cluster.run_fault(Fault::Pause(vec![host]), 400 * MILLISECOND);
        table.wait_for_last_step();
        table.cluster.finish_run().assert_only_affected(&[host]);
    }
}

/// The next leader continues the steps, and the learner's snapshot has the incomplete departure.
#[test]
fn leader_is_replaced_during_the_steps_of_a_stopped_daemon() {
    for replica_count in REPLICA_COUNTS {
        let mut table = LargeTable::start_cluster(replica_count);
        let (host, leader) = (table.host, table.cluster.ring[0]);
        table.cluster.simulation.cluster.inject_fault(Fault::Stop(vec![host]));
        table.wait_for_first_step();
        let simulation = &mut table.cluster.simulation;
        simulation.cluster.inject_fault(Fault::Stop(vec![leader]));
        simulation.wait_until("the ring is refilled", 2 * SECOND, |cluster| {
            let ring = cluster.list_ring_members();
            ring.len() == RING_SIZE && !ring.contains(&leader)
        });
        assert!(get_table_bytes(&simulation.cluster) > 2 * table.initial_bytes, "the steps ended before the promotion");
        table.wait_for_last_step();
        table.cluster.finish_run().assert_only_affected(&[host, leader]);
    }
}

/// A log that is kept throughout the copy would outgrow its limit under a high load, and end every promotion.
#[test]
fn log_is_not_kept_while_a_learner_loads_the_groups() {
    for replica_count in REPLICA_COUNTS {
        let mut table = LargeTable::start_cluster(replica_count);
        let (leader, member) = (table.cluster.ring[0], table.cluster.ring[1]);
        let simulation = &mut table.cluster.simulation;
        // These groups have 10 MB, which a slow leaf loads in 1.6 s.
        let client = simulation.cluster.connect_client(leader, "long-names").unwrap();
        for number in 0..GROUP_COUNT {
            simulation.cluster.join_group(client, &format!("{number:0200}"));
            if number % 5000 == 0 {
                simulation.run_for(100 * MILLISECOND);
            }
        }
        // 6 MB/s.
        (simulation.get_workload_mut().min_payload_bytes, simulation.get_workload_mut().max_payload_bytes) =
            (3000, 3000);
        simulation.run_for(SECOND);
        let get_log_bytes = |cluster: &Cluster| cluster.get_node(leader).unwrap().get_counters().log_bytes;
        let leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
        simulation.cluster.inject_fault(Fault::SlowCpu(leaves.clone(), 5 * MILLISECOND));
        simulation.cluster.inject_fault(Fault::Stop(vec![member]));
        let max_bytes = std::cell::Cell::new(0);
        let duration = simulation.wait_until("the roles are refilled", 5 * SECOND, |cluster| {
            max_bytes.set(max_bytes.get().max(get_log_bytes(cluster)));
            !cluster.list_ring_members().contains(&member) && has_all_replicas(cluster)
        });
        assert!(duration > SECOND, "the copy took only {duration:?}");
        // With followers, the payloads are outside the log, and it keeps a long tail for the feeds.
        assert!(replica_count > RING_SIZE || max_bytes.get() < 4 << 20, "the log reached {} bytes", max_bytes.get());
        // A successor with a slow CPU may be replaced as a slow member, and in no other way.
        let slow_successor = simulation.cluster.list_ring_members().into_iter().find(|host| leaves.contains(host));
        let outcome = table.cluster.finish_run();
        outcome.assert_only_affected(&Vec::from_iter([member].into_iter().chain(slow_successor)));
        assert!(outcome.list_disconnected_hosts().iter().all(|&host| host == member));
        let successor_name = slow_successor.map(get_host_name).unwrap_or_default();
        for reported in outcome.list_events() {
            match &reported.event {
                Event::Suspension { daemon, .. } | Event::Removal { daemon, .. } => assert_ne!(*daemon, successor_name),
                Event::Reformation { reason, removed, .. } if removed.contains(&successor_name) => {
                    assert_eq!(*reason, ReformationReason::SlowMember)
                }
                _ => {}
            }
        }
    }
}
