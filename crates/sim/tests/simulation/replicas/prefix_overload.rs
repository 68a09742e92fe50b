//! A prefix subscriber whose host cannot receive all of its messages must not slow the senders (P6.5).

use std::time::Duration;

use ordercast_checker::End;
use ordercast_core::status::Event;
use ordercast_sim::{Fault, Filter, HostIndex, Impairment, LinkRule};
use ordercast_wire::event::NoticeReason;
use ordercast_wire::predecessor;
use ordercast_wire::request::Service;
use ordercast_wire::subscription::{Prefix, Start, SubscriptionRequest, Target};

use super::setup::{Client, ReplicaCluster, list_waits};
use super::subscriptions::{
    ALL_GROUPS, connect_resender, obtain_cursor, subscribe_target, wait_for_outcome, wait_for_replay_end,
};
use crate::support::{MILLISECOND, Outcome, SECOND};

/// Adds a subscriber of `prefix`. The checker accepts a notice `slow_reader` only if it `is_too_slow`.
fn add_subscriber(cluster: &mut ReplicaCluster, host: HostIndex, name: &str, prefix: &str, is_too_slow: bool) {
    let connection = cluster.simulation.cluster.connect_with_options(host, name, true, is_too_slow).unwrap();
    let targets = vec![Target::Prefix(Prefix { prefix, shard_index: 0, shard_count: 1 })];
    let request = SubscriptionRequest::Subscribe { start: Start::Now, targets };
    cluster.simulation.cluster.request_subscription(connection, &request);
}

fn limit_downlink(cluster: &mut ReplicaCluster, host: HostIndex, mbit_s: u64) {
    let impairment = Impairment::RateLimit { kilobits_per_second: 1000 * mbit_s, queue_bytes: 256 << 10 };
    cluster.impair_links(LinkRule::impair_inbound(&[host], Filter::All, impairment));
}

/// Sends 128 Mbit/s to a group without a member, and 100 messages per second to the recipients.
fn send_load(cluster: &mut ReplicaCluster, duration: Duration) {
    for _ in 0..duration.as_millis() / 10 {
        cluster.send_agreed_messages(1, 100);
        for _ in 0..20 {
            let is_accepted =
                cluster.simulation.cluster.send_message(cluster.sender.connection, Service::Agreed, &["bulk"], 8000);
            assert!(is_accepted, "a send is refused");
            cluster.run_for(MILLISECOND / 2);
        }
    }
}

fn list_evicted_names(outcome: &Outcome) -> Vec<&str> {
    let connections = outcome.report.analysis.get_connections().iter();
    let evicted = connections.filter(|info| info.end == End::Notice(NoticeReason::SlowReader));
    evicted.map(|info| info.client_name.as_str()).collect()
}

fn find_max_wait(outcome: &Outcome, sender: Client, recipient: Client) -> Duration {
    list_waits(outcome, sender, recipient).into_iter().max().expect("the recipient has a message")
}

#[test]
fn subscriber_that_overloads_its_host_is_disconnected_and_delays_no_sender() {
    for (mbit_s, is_follower) in [(30, false), (90, false), (60, true)] {
        let mut cluster = ReplicaCluster::start_default();
        let recipient = cluster.add_remote_recipient();
        let is_unused = |host: &HostIndex| !cluster.holders.contains(host) && *host != recipient.upstream;
        let host = match is_follower {
            true => cluster.followers.iter().copied().find(is_unused).unwrap(),
            false => cluster.list_remote_leaves()[1],
        };
        let neighbor = cluster.add_recipient(host);
        add_subscriber(&mut cluster, host, "all", "", true);
        add_subscriber(&mut cluster, host, "few", "g", false);
        limit_downlink(&mut cluster, host, mbit_s);
        send_load(&mut cluster, 3 * SECOND);
        let (sender, outcome) = (cluster.sender, cluster.finish_without_healing());
        let waits = [recipient, neighbor].map(|client| find_max_wait(&outcome, sender, client));
        assert!(waits[0] < 50 * MILLISECOND && waits[1] < 2500 * MILLISECOND, "waits = {waits:?} at {mbit_s} Mbit/s");
        assert_eq!(list_evicted_names(&outcome), ["all"], "at {mbit_s} Mbit/s");
    }
}

#[test]
fn subscriber_that_catches_up_after_pauses_stays_connected() {
    let mut cluster = ReplicaCluster::start_default();
    let host = cluster.list_remote_leaves()[0];
    add_subscriber(&mut cluster, host, "all", "", false);
    limit_downlink(&mut cluster, host, 250);
    for pause_ms in [60, 300, 1000] {
        send_load(&mut cluster, 600 * MILLISECOND);
        let pause = cluster.inject_fault(Fault::Pause(vec![host]));
        send_load(&mut cluster, pause_ms * MILLISECOND);
        cluster.heal_fault(pause);
    }
    send_load(&mut cluster, 1500 * MILLISECOND);
    let outcome = cluster.finish_run();
    assert!(outcome.count_events(|event| matches!(event, Event::Suspension { .. })) > 0);
    assert_eq!(list_evicted_names(&outcome), [""; 0]);
}

/// R11. The worker replays more slowly than its prefix grows, so its host never gets the live messages again.
#[test]
fn sends_of_an_evicted_subscriber_pass_its_replay_and_repeat_no_overload() {
    let mut cluster = ReplicaCluster::start_default();
    let host = cluster.list_remote_leaves()[0];
    let cursor = obtain_cursor(&mut cluster, 50 * MILLISECOND);
    add_subscriber(&mut cluster, host, "all", "", true);
    limit_downlink(&mut cluster, host, 60);
    send_load(&mut cluster, 2 * SECOND);
    let [worker, successor] = ["worker", "successor"].map(|name| connect_resender(&mut cluster, host, name, 0));
    subscribe_target(&mut cluster, worker, Start::After(cursor), ALL_GROUPS);
    for _ in 0..10 {
        assert!(cluster.simulation.cluster.send_message(worker.connection, Service::Agreed, &["results"], 100));
        send_load(&mut cluster, 200 * MILLISECOND);
        assert!(cluster.simulation.cluster.is_open(worker.connection), "the worker has overloaded its host");
        assert_eq!(cluster.simulation.cluster.get_unconfirmed_count(worker.connection), 0);
    }
    cluster.simulation.cluster.heal_all_faults();
    assert_eq!(wait_for_replay_end(&mut cluster, worker), Ok(()));
    cluster.simulation.cluster.close_connection(worker.connection);
    cluster.simulation.cluster.query_outcome(successor.connection, worker.connection);
    let expected_outcome = predecessor::Outcome::Known { request_count: 11, denied_send_count: 0 };
    assert_eq!(wait_for_outcome(&mut cluster, successor), expected_outcome);
    assert_eq!(list_evicted_names(&cluster.finish_run()), ["all"]);
}
