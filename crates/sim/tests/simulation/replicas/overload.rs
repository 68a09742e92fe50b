//! Senders or recipients exceed what the links carry. See `journal/local-flow-control.md`.

use ordercast_sim::{Filter, Impairment, LinkRule};
use ordercast_wire::request::Service;

use super::setup::{GROUP, LINK, ReplicaCluster, assert_stable_roles, list_waits};
use crate::support::MILLISECOND;

/// Its lag reaches about 0.5 s, which is too short for a suspension.
#[test]
fn leaf_that_lags_behind_its_downlink_delays_no_other_recipient() {
    let mut cluster = ReplicaCluster::start_default();
    let remote_leaves = cluster.list_remote_leaves();
    let [lagging, other] = [0, 1].map(|index| cluster.add_recipient(remote_leaves[index]));
    let limit = Impairment::RateLimit { kilobits_per_second: 20_000, queue_bytes: 1 << 20 };
    let fault = cluster.impair_links(LinkRule::impair_inbound(&[lagging.host], Filter::All, limit));
    for _ in 0..1200 {
        assert!(cluster.simulation.cluster.send_message(cluster.sender.connection, Service::Agreed, &[GROUP], 4000));
        cluster.run_for(MILLISECOND);
    }
    cluster.heal_fault(fault);
    let (sender, outcome) = (cluster.sender, cluster.finish_run());
    let [lagging_wait, other_wait] = [lagging, other].map(|each| list_waits(&outcome, sender, each).into_iter().max());
    assert!(lagging_wait > Some(300 * MILLISECOND), "lagging_wait = {lagging_wait:?}");
    assert!(other_wait < Some(20 * MILLISECOND), "other_wait = {other_wait:?}");
    assert_stable_roles(&outcome);
}

#[test]
fn pushes_that_are_queued_on_a_live_link_are_not_fetched() {
    let mut cluster = ReplicaCluster::start_default();
    let recipient = cluster.add_remote_recipient();
    let limit = Impairment::RateLimit { kilobits_per_second: 20_000, queue_bytes: 1 << 20 };
    cluster.impair_links(LinkRule::impair_inbound(&[recipient.upstream], LINK, limit));
    cluster.send_agreed_messages(100, 4000);
    cluster.run_for(300 * MILLISECOND);
    assert_eq!(cluster.get_counters(recipient.upstream).payload_fetch_count, 0);
    let sender = cluster.sender;
    let max_wait = list_waits(&cluster.finish_run(), sender, recipient).into_iter().max();
    assert!(max_wait > Some(100 * MILLISECOND), "the pushes were not queued: max_wait = {max_wait:?}");
}
