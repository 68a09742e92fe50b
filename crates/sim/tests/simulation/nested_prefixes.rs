//! Bug 4801: the lookups of prefixes count as work, because one message can take 500,000 of them on every replica.

use std::time::Duration;

use ordercast_sim::Simulation;
use ordercast_wire::limits::{MAX_GROUP_NAME_BYTES, MAX_GROUPS_PER_SEND};
use ordercast_wire::request::Service;
use ordercast_wire::subscription::{Prefix, Start, SubscriptionRequest, Target};

use crate::support::{MILLISECOND, SECOND, build_parameters};

const MESSAGE_COUNT: usize = 40;

/// Returns when another daemon's message and a burst to `group_count` groups with 4,096 lookups each are ordered.
fn measure_ordering_times(group_count: usize) -> [Duration; 2] {
    let mut simulation = Simulation::form_cluster(build_parameters(3));
    simulation.run_for(SECOND);
    let [subscriber, sender, other] = [0, 1, 2].map(|host| simulation.cluster.connect_client(host, "client").unwrap());
    let name = "0".repeat(MAX_GROUP_NAME_BYTES);
    let build_prefix =
        |index: usize| Prefix { prefix: &name[..index / 32], shard_index: 0, shard_count: index as u32 % 32 + 1 };
    let targets = (0..4096).map(build_prefix).map(Target::Prefix).collect();
    simulation.cluster.request_subscription(subscriber, &SubscriptionRequest::Subscribe { start: Start::Now, targets });
    simulation.run_for(SECOND);
    let names = Vec::from_iter((0..group_count).map(|index| format!("{index:0MAX_GROUP_NAME_BYTES$}")));
    let (groups, start) = (Vec::from_iter(names.iter().map(String::as_str)), simulation.cluster.get_time());
    (0..MESSAGE_COUNT).for_each(|_| assert!(simulation.cluster.send_message(sender, Service::Agreed, &groups, 100)));
    assert!(simulation.cluster.send_message(other, Service::Agreed, &["other"], 100));
    let times = [other, sender].map(|client| {
        simulation
            .wait_until("the messages are ordered", SECOND, |cluster| cluster.count_unordered_requests(client) == 0);
        simulation.cluster.get_time() - start
    });
    simulation.finish_run();
    times
}

/// Each message takes over 2 ms of lookups. With the most groups, it has two fragments.
#[test]
fn messages_with_many_lookups_are_paced_and_others_pass_them() {
    for group_count in [MAX_GROUPS_PER_SEND - 4, MAX_GROUPS_PER_SEND] {
        let times @ [other_time, burst_time] = measure_ordering_times(group_count);
        assert!(
            other_time < 20 * MILLISECOND && burst_time > 2 * MESSAGE_COUNT as u32 * MILLISECOND,
            "times = {times:?}"
        );
    }
}
