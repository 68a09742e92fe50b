//! Bug 3107: a replay ends each target at the leave of an earlier connection.

use ordercast_core::SUPPORTED_VERSIONS;
use ordercast_wire::request::Service;

use super::*;

const LEFT_TARGETS: [Target; 2] =
    [Target::Group("left"), Target::Prefix(Prefix { prefix: "truck/", shard_index: 0, shard_count: 1 })];

/// Sends one message to each list of groups, and waits until they are delivered.
fn send_messages(simulation: &mut Simulation, sender: ConnectionIndex, destinations: &[&[&str]]) {
    for groups in destinations {
        assert!(simulation.cluster.send_message(sender, Service::Agreed, groups, 8));
    }
    simulation.run_for(100 * MILLISECOND);
}

/// A client leaves two targets between two series of messages, and resumes on another daemon from before both.
/// Returns the number of its replayed messages.
fn count_replayed_messages(simulation: &mut Simulation, first_leave_id: u64, other_count: usize) -> usize {
    let other_groups = Vec::from_iter((0..other_count).map(|index| format!("other{index}")));
    let kept_targets = other_groups.iter().map(|group| Target::Group(group)).chain([Target::Group("kept")]);
    let targets = Vec::from_iter(kept_targets.chain(LEFT_TARGETS));
    let leaves = Vec::from_iter(LEFT_TARGETS.into_iter().zip(first_leave_id..));
    let mut connect_client = |host, name: &str| {
        let connection = simulation.cluster.connect_client(host, &format!("{name}{first_leave_id}")).unwrap();
        simulation.cluster.register_connection(connection, 0);
        simulation.wait_until("the client is registered", SECOND, |cluster| cluster.is_registered(connection));
        connection
    };
    let [sender, first, second] =
        [(0, "sender"), (1, "first"), (2, "second")].map(|(host, name)| connect_client(host, name));
    let request = SubscriptionRequest::Subscribe { start: Start::Now, targets: targets.clone() };
    simulation.cluster.request_subscription(first, &request);
    simulation.wait_until("the client has joined", 5 * SECOND, |cluster| cluster.is_flushed(first));
    let start = Start::After(simulation.cluster.get_cursor(first).unwrap());
    send_messages(simulation, sender, &[&["left"], &["truck/1"], &["left", "truck/1"]]);
    leaves.iter().for_each(|&(target, leave_id)| simulation.cluster.leave_target(first, target, leave_id));
    simulation.wait_until("the leaves are ordered", SECOND, |cluster| cluster.is_flushed(first));
    send_messages(simulation, sender, &[&["left"], &["truck/1"], &["left", "truck/1"], &["left", "kept"]]);
    simulation.cluster.request_resubscription(second, &SubscriptionRequest::Subscribe { start, targets }, &leaves);
    leaves.iter().for_each(|&(target, leave_id)| simulation.cluster.leave_target(second, target, leave_id));
    simulation.wait_until("the replay has ended", 5 * SECOND, |cluster| cluster.get_replay_end(second).is_some());
    assert_eq!(simulation.cluster.get_replay_end(second), Some(Ok(())));
    simulation.cluster.get_replay_extent(second).1
}

/// The second subscription takes three records.
#[test]
fn replay_has_exactly_the_messages_before_each_leave() {
    let mut simulation = Simulation::form_cluster(build_parameters(3));
    assert_eq!(count_replayed_messages(&mut simulation, 10, 0), 4);
    assert_eq!(count_replayed_messages(&mut simulation, 20, 2046), 4);
    simulation.finish_run();
}

#[test]
fn leaves_are_tracked_from_the_raise_to_version_9_on() {
    let mut parameters = build_parameters(3);
    (parameters.settings.protocol_version, parameters.tuning.supported_versions) = (8, SUPPORTED_VERSIONS);
    let mut simulation = Simulation::form_cluster(parameters);
    assert_eq!(count_replayed_messages(&mut simulation, 10, 0), 7);
    for host in 0..3 {
        simulation.cluster.reload_settings(host, |config| config.settings.protocol_version = 9).unwrap();
    }
    simulation.wait_until("the version is raised", 30 * SECOND, |cluster| {
        (0..3).all(|host| cluster.get_status(host).settings.protocol_version == 9)
    });
    assert_eq!(count_replayed_messages(&mut simulation, 20, 0), 4);
    simulation.finish_run();
}
