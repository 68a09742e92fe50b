//! A payload that changes in memory while it is retained for a suspended daemon is never delivered.

use ordercast_sim::{Fault, HostIndex};

use super::setup::{ReplicaCluster, SUSPENSION_TIME, list_waits};
use crate::support::{MILLISECOND, SECOND};

/// More than a stream's window, which has copies from before the corruption.
const MESSAGE_COUNT: usize = 300;

/// Corrupts the copies on the hosts that `is_corrupted` accepts. The history check compares each delivered payload.
fn resume_after_corruption(
    mut cluster: ReplicaCluster,
    is_corrupted: impl Fn(&HostIndex) -> bool,
    expects_notice: bool,
) {
    let (sender, recipient) = (cluster.sender, cluster.add_recipient(*cluster.leaves.last().unwrap()));
    let pause = cluster.inject_fault(Fault::Pause(vec![recipient.host]));
    cluster.run_for(SUSPENSION_TIME);
    for _ in 0..MESSAGE_COUNT {
        cluster.send_agreed_messages(1, 20_000);
        cluster.run_for(MILLISECOND);
    }
    cluster.run_for(SECOND);
    let hosts = Vec::from_iter((0..24).filter(is_corrupted));
    cluster.simulation.cluster.corrupt_payloads(&hosts, expects_notice.then_some(recipient.host));
    cluster.heal_fault(pause);
    cluster.run_for(5 * SECOND);
    let is_open = cluster.simulation.cluster.is_open(recipient.connection);
    let delivery_count = list_waits(&cluster.finish_run(), sender, recipient).len();
    assert_eq!([!is_open, delivery_count < MESSAGE_COUNT], [expects_notice; 2], "delivery_count = {delivery_count}");
}

#[test]
fn intact_holder_replaces_corrupt_copies() {
    for index in 0..3 {
        let cluster = ReplicaCluster::start_default();
        let holder = cluster.holders[index];
        resume_after_corruption(cluster, |&host| host != holder, false);
    }
}

#[test]
fn intact_origin_replaces_corrupt_copies() {
    let cluster = ReplicaCluster::start_default();
    let origin = cluster.sender.host;
    resume_after_corruption(cluster, |&host| host != origin, false);
}

#[test]
fn recipient_gets_a_notice_if_every_copy_is_corrupt() {
    resume_after_corruption(ReplicaCluster::start_default(), |_| true, true);
}

/// A test of the simulator, which is not told of the corruption.
#[test]
#[should_panic(expected = "the running origin")]
fn simulator_rejects_the_loss_of_a_payload_whose_origin_is_running() {
    resume_after_corruption(ReplicaCluster::start_default(), |_| true, false);
}
