//! The sender's daemon keeps each agreed message until no daemon needs it, and supplies it after the loss of every replica
//! that has a copy.

use std::time::Duration;

use ordercast_sim::{Fault, FaultId, Filter, Impairment, LinkRule};
use ordercast_wire::limits::MAX_PAYLOAD_BYTES;
use ordercast_wire::request::Service;

use super::holders::add_local_recipient;
use super::setup::{Client, LINK, ReplicaCluster, SUSPENSION_TIME, assert_delivery_count};
use crate::support::{BLOCKED, MILLISECOND, SECOND};

fn pause_recipient(cluster: &mut ReplicaCluster) -> (Client, FaultId) {
    let recipient = add_local_recipient(cluster);
    let pause = cluster.inject_fault(Fault::Pause(vec![recipient.host]));
    cluster.run_for(SUSPENSION_TIME);
    (recipient, pause)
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
