//! The sender's daemon keeps each agreed message until no daemon needs it, and supplies it after the loss of every replica
//! that has a copy.

use std::time::Duration;

use ordercast_core::status::{Event, RemovalReason};
use ordercast_sim::{Fault, FaultId, Filter, Impairment, LinkRule, Simulation, get_host_name};
use ordercast_wire::limits::MAX_PAYLOAD_BYTES;
use ordercast_wire::request::Service;

use super::holders::add_local_recipient;
use super::setup::{
    Client, GROUP, LINK, ReplicaCluster, SUSPENSION_TIME, assert_delivery_count, build_replica_parameters,
};
use crate::support::{BLOCKED, MILLISECOND, SECOND};

fn pause_recipient(cluster: &mut ReplicaCluster) -> (Client, FaultId) {
    let recipient = add_local_recipient(cluster);
    let pause = cluster.inject_fault(Fault::Pause(vec![recipient.host]));
    cluster.run_for(SUSPENSION_TIME);
    (recipient, pause)
}

fn get_retained_bytes(cluster: &ReplicaCluster) -> usize {
    cluster.simulation.cluster.get_node(cluster.sender.host).expect("the origin runs").get_retained_message_bytes()
}

fn send_to_group(cluster: &mut ReplicaCluster, group: &str, message_count: usize, byte_count: usize) {
    for _ in 0..message_count {
        let connection = cluster.sender.connection;
        assert!(cluster.simulation.cluster.send_message(connection, Service::Agreed, &[group], byte_count));
        cluster.run_for(MILLISECOND);
    }
}

/// Destroys every replica's copy of confirmed messages, after the origin has had time to free them.
fn recover_from_origin(loss_probability: f64, origin_pause: Duration) {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, (recipient, pause)) = (cluster.sender, pause_recipient(&mut cluster));
    cluster.send_agreed_messages(100, 300);
    cluster.send_message(Service::Safe, 300);
    cluster.send_agreed_messages(1, MAX_PAYLOAD_BYTES);
    cluster.wait_until_ordered(sender);
    cluster.run_for(2500 * MILLISECOND);
    cluster.impair_links(LinkRule::impair_outbound(&[sender.host], LINK, Impairment::Loss(loss_probability)));
    let origin_fault = cluster.inject_fault(Fault::Pause(vec![sender.host]));
    let crash = cluster.inject_fault(Fault::PowerLoss(cluster.simulation.cluster.list_payload_hosts()));
    [crash, pause].into_iter().for_each(|fault| cluster.heal_fault(fault));
    cluster.run_for(origin_pause);
    cluster.heal_fault(origin_fault);
    cluster.run_for(5 * SECOND);
    let outcome = cluster.finish_run();
    outcome.assert_no_disconnect();
    assert_delivery_count(&outcome, sender, recipient, 102);
}

#[test]
fn origin_supplies_confirmed_messages() {
    recover_from_origin(0.0, MILLISECOND);
}

#[test]
fn origin_supplies_them_after_a_pause_and_over_a_lossy_link() {
    recover_from_origin(0.2, 3 * SECOND);
}

/// The origin has not learned the positions, so it still has the records.
#[test]
fn origin_supplies_messages_that_it_needs_itself() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, cluster.add_recipient(cluster.sender.host));
    let message_loss = LinkRule::impair_inbound(&[sender.host], Filter::All, BLOCKED);
    let message_loss = cluster.impair_links(message_loss);
    cluster.send_agreed_messages(3, 1000);
    cluster.run_for(20 * MILLISECOND);
    let crash = cluster.inject_fault(Fault::PowerLoss(cluster.simulation.cluster.list_payload_hosts()));
    [crash, message_loss].into_iter().for_each(|fault| cluster.heal_fault(fault));
    let outcome = cluster.finish_run();
    outcome.assert_no_disconnect();
    assert_delivery_count(&outcome, sender, recipient, 3);
}

#[test]
fn origin_keeps_only_what_a_daemon_needs() {
    let mut cluster = ReplicaCluster::start_default();
    let (_, pause) = pause_recipient(&mut cluster);
    let other_recipient = cluster.connect_client(cluster.list_remote_leaves()[0], "other");
    cluster.simulation.cluster.join_group(other_recipient.connection, "other");
    // The needed messages fill several pages.
    for _ in 0..500 {
        cluster.send_agreed_messages(5, 100);
        send_to_group(&mut cluster, "other", 1, 16_000);
        assert!(get_retained_bytes(&cluster) < 2_000_000, "byte_count = {}", get_retained_bytes(&cluster));
    }
    cluster.run_for(1500 * MILLISECOND);
    let byte_count = get_retained_bytes(&cluster);
    assert!((2500 * 100..2500 * 250).contains(&byte_count), "byte_count = {byte_count}");
    cluster.heal_fault(pause);
    cluster.run_for(2 * SECOND);
    assert_eq!(get_retained_bytes(&cluster), 0);
    cluster.finish_run().assert_no_disconnect();
}

#[test]
fn limit_of_the_origin_removes_the_recipient_that_lags_most() {
    let origin_host = ReplicaCluster::start_default().sender.host;
    let mut simulation = Simulation::new(build_replica_parameters());
    simulation.cluster.get_config_mut(origin_host).tuning.retention_bytes = 1 << 20;
    let mut cluster = ReplicaCluster::start_cluster(simulation);
    let idle_leaf = cluster.list_remote_leaves()[0];
    cluster.inject_fault(Fault::Pause(vec![idle_leaf]));
    let (recipient, _) = pause_recipient(&mut cluster);
    send_to_group(&mut cluster, GROUP, 1000, 16_000);
    assert!(get_retained_bytes(&cluster) < 4 << 20, "byte_count = {}", get_retained_bytes(&cluster));
    cluster.simulation.cluster.parameters.tuning.retention_bytes = 1 << 20;
    let outcome = cluster.finish_run();
    let removal = Event::Removal { daemon: get_host_name(recipient.host), reason: RemovalReason::RetentionLimit };
    assert!(outcome.count_events(|event| *event == removal) > 0);
    assert_eq!(outcome.count_events(|event| matches!(event, Event::Removal { .. }) && *event != removal), 0);
}
