//! Bug 4800: a join of a group that the connection already has does not count toward `max_membership_count`.

use ordercast_sim::Simulation;
use ordercast_wire::subscription::{Start, SubscriptionRequest, Target};

use crate::support::build_parameters;

#[test]
fn repeated_joins_refuse_no_other_join() {
    let mut parameters = build_parameters(3);
    parameters.tuning.max_membership_count = 2;
    let mut simulation = Simulation::form_cluster(parameters);
    let cluster = &mut simulation.cluster;
    let [member, other, refused] = ["member", "other", "refused"].map(|name| cluster.connect_client(0, name).unwrap());
    (0..2).for_each(|_| cluster.join_group(member, "a"));
    let targets = vec![Target::Group("a")];
    cluster.request_subscription(member, &SubscriptionRequest::Subscribe { start: Start::Now, targets });
    [other, refused].into_iter().for_each(|connection| cluster.join_group(connection, "b"));
    assert_eq!([other, refused].map(|connection| cluster.get_unconfirmed_count(connection)), [1, 0]);
    simulation.finish_run();
}
