//! The survivors of a lost ring exchange their releases and payloads. Bugs 109, 2500, 2503 and 2902.

use ordercast_wire::subscription::{Start, SubscriptionRequest, Target};

use super::*;

impl Setup {
    /// Sends a safe message from leaf 0, whose release the leaves at `indexes` do not get.
    pub(super) fn send_message_without_release(&mut self, indexes: Range<usize>) {
        let acknowledgement_loss = self.block_acknowledgements(1..2);
        self.send_message(0, "g0");
        self.block_streams(indexes);
        self.simulation.cluster.heal_fault(acknowledgement_loss);
        self.simulation.run_for(40 * MILLISECOND);
    }

    /// Crashes the ring and the leaves at `indexes`.
    fn crash_majority(&mut self, indexes: Range<usize>) -> [FaultId; 2] {
        [self.crash_ring(), self.simulation.cluster.inject_fault(Fault::PowerLoss(self.leaves[indexes].to_vec()))]
    }

    fn restart_majority(&mut self, indexes: Range<usize>) {
        self.crash_majority(indexes).into_iter().for_each(|crash| self.simulation.cluster.heal_fault(crash));
    }

    fn expect_agreement(&mut self, indexes: Range<usize>) {
        self.simulation.expect_safe_agreement(self.simulation.cluster.get_time(), &self.leaves[indexes]);
    }
}

fn start_at_version(protocol_version: u8) -> Setup {
    Setup::with_parameters(|parameters| parameters.settings.protocol_version = protocol_version)
}

/// Bug 2500. No change lists a non-voter as active, so its vote does not lower the cut.
#[test]
fn non_voter_that_lacks_the_last_change_fetches_the_tail() {
    check_non_voter_without_last_change(9);
}

/// The open rest of bug 2500.
#[test]
#[should_panic(expected = "before the active daemon d8 had received its payload")]
fn non_voter_that_lacks_the_last_change_gets_the_tail_at_version_8() {
    check_non_voter_without_last_change(8);
}

fn check_non_voter_without_last_change(protocol_version: u8) {
    let mut setup = Setup::with_parameters(|parameters| {
        (parameters.settings.protocol_version, parameters.configured_host_count) = (protocol_version, 8)
    });
    let pause = setup.simulation.cluster.inject_fault(Fault::Pause(vec![setup.leaves[1]]));
    setup.send_message(0, "g0");
    setup.simulation.run_for(40 * MILLISECOND);
    setup.block_streams(5..6);
    setup.send_message(0, "g0");
    let is_suspension = |event: &Event| matches!(event, Event::Suspension { .. });
    setup.simulation.run_until_trigger(Trigger::Event(is_suspension), SECOND).expect("leaf 1 is suspended");
    setup.simulation.run_for(5 * MILLISECOND);
    setup.expect_agreement(2..6);
    setup.crash_ring();
    setup.simulation.cluster.heal_fault(pause);
    assert_eq!(setup.finish_run(), (vec![2; 6], 12));
}

/// Leaf 5 is cut off with an unreleased message. 2.5 s later, only leaves 0 and 1 get the release of another.
fn start_with_suspended_leaf(protocol_version: u8) -> Setup {
    let mut setup = start_at_version(protocol_version);
    setup.block_acknowledgements(5..6);
    setup.send_message(0, "g0");
    let partition = setup.simulation.cluster.inject_fault(Fault::Partition(vec![setup.leaves[5]]));
    setup.simulation.run_for(2500 * MILLISECOND);
    setup.send_message_without_release(2..5);
    setup.expect_agreement(2..5);
    setup.restart_majority(0..2);
    setup.simulation.cluster.heal_fault(partition);
    setup
}

/// Bug 2503. The restarted daemons found a generation with leaf 5, which is then the only voter with a past.
#[test]
fn active_survivors_replace_the_cut_of_a_suspended_daemon() {
    assert_eq!(start_with_suspended_leaf(9).finish_run().0[2..5], [2; 3]);
}

/// The open rest of bug 2503.
#[test]
#[should_panic(expected = "P7.4: the tail")]
fn active_survivors_replace_the_cut_of_a_suspended_daemon_at_version_8() {
    assert_eq!(start_with_suspended_leaf(8).finish_run().0[2..5], [2; 3]);
}

#[test]
fn active_survivors_replace_a_cut_that_was_committed_during_their_partition() {
    let mut setup = start_with_suspended_leaf(9);
    let partition = setup.simulation.cluster.inject_fault(Fault::Partition(setup.leaves[2..5].to_vec()));
    setup.simulation.run_for(4 * SECOND + 500 * MILLISECOND);
    setup.simulation.cluster.heal_fault(partition);
    assert_eq!(setup.finish_run().0[2..5], [2; 3]);
}

/// Leaves 0 and 1 have the release of a message. Only these and leaves 2 and 3 survive.
fn count_messages_of_a_minority(mut setup: Setup) -> Vec<usize> {
    setup.send_message_without_release(2..6);
    setup.crash_majority(4..6);
    setup.finish_run().0[..4].to_vec()
}

#[test]
fn survivors_without_a_majority_deliver_the_releases_that_one_of_them_knows() {
    assert_eq!(count_messages_of_a_minority(Setup::new()), [1; 4]);
}

/// An open rest of bug 109.
#[test]
#[should_panic(expected = "the survivors differ")]
fn survivors_without_a_majority_deliver_the_known_releases_at_version_8() {
    let message_counts = count_messages_of_a_minority(start_at_version(8));
    assert_eq!(message_counts[..2], [1; 2]);
    assert_eq!(message_counts, [1; 4], "the survivors differ");
}

/// The client of leaf 2 is a subscriber.
fn start_with_subscriber() -> Setup {
    let mut setup = Setup::new();
    let request = SubscriptionRequest::Subscribe { start: Start::Now, targets: vec![Target::Group("g1")] };
    setup.simulation.cluster.request_subscription(setup.clients[2], &request);
    setup.simulation.run_for(SECOND);
    setup
}

/// Bug 4340. The subscriber's replay has that message, after the agreed ones that precede it.
#[test]
fn subscriber_gets_no_tail_of_a_generation_that_continues() {
    let mut setup = start_with_subscriber();
    setup.send_message_without_release(2..4);
    setup.simulation.cluster.inject_fault(Fault::Partition(setup.leaves[1..4].to_vec()));
    let clients = setup.clients.clone();
    setup.simulation.wait_until("the notices", 9 * SECOND, |each| clients[1..4].iter().all(|&id| !each.is_open(id)));
    assert_eq!(setup.simulation.finish_run().analysis.summary.tail_delivery_count, 1, "only leaf 3 has a tail");
}

#[test]
fn subscriber_gets_a_tail_with_the_cut() {
    let mut setup = start_with_subscriber();
    setup.send_message_without_release(2..6);
    setup.crash_ring();
    assert_eq!(setup.finish_run().0, [1; 6]);
}

/// The rest of bug 109. Its daemon has the same inputs as behind a partition.
#[test]
#[should_panic(expected = "the subscriber lacks the message")]
fn subscriber_without_a_majority_gets_the_known_releases() {
    assert_eq!(count_messages_of_a_minority(start_with_subscriber()), [1; 4], "the subscriber lacks the message");
}

/// The survivors are non-voters, which the generation has admitted at version 8.
#[test]
fn exchange_begins_with_protocol_version_9() {
    let start_cluster = || {
        Setup::with_parameters(|parameters| {
            (parameters.settings.protocol_version, parameters.configured_host_count) = (8, 3)
        })
    };
    assert_eq!(count_messages_of_a_minority(start_cluster()), [1, 1, 0, 0]);
    let mut setup = start_cluster();
    let cluster = &mut setup.simulation.cluster;

    (0..9).for_each(|host| cluster.reload_settings(host, |config| config.settings.protocol_version = 9).unwrap());
    setup.simulation.run_for(SECOND);
    assert_eq!(count_messages_of_a_minority(setup), [1; 4]);
}

/// Leaves 2 and 3 pause, so that their notices are due later. The majority returns after those of leaves 0 and 1.
#[test]
fn survivors_use_no_cut_after_the_timeout_of_one_of_them() {
    let mut setup = start_with_held_message();
    let crashes = setup.crash_majority(4..6);
    let pause = setup.simulation.cluster.inject_fault(Fault::Pause(setup.leaves[2..4].to_vec()));
    setup.simulation.run_for(1500 * MILLISECOND);
    setup.simulation.cluster.heal_fault(pause);
    let client = setup.clients[0];
    setup.simulation.wait_until("the first notice", 9 * SECOND, |cluster| !cluster.is_open(client));
    assert!(setup.simulation.cluster.is_open(setup.clients[2]));
    crashes.into_iter().for_each(|crash| setup.simulation.cluster.heal_fault(crash));
    assert_eq!(setup.finish_run(), (vec![0; 6], 0));
}

/// Of 60 non-voters, only leaves 0 and 1 have the release of a message. All hosts crash.
fn start_without_hosts() -> Setup {
    let mut setup =
        Setup::with_parameters(|parameters| (parameters.host_count, parameters.configured_host_count) = (63, 3));
    setup.send_message_without_release(2..60);
    setup.crash_ring();
    setup
}

#[test]
fn non_voters_find_each_other_without_a_running_host() {
    assert_eq!(start_without_hosts().finish_run(), (vec![1; 60], 58));
}

/// Bug 4740. Of 60 non-voters, only two remain, which did not know each other at their admissions.
#[test]
fn non_voters_find_each_other_after_a_scale_down() {
    let mut setup =
        Setup::with_parameters(|parameters| (parameters.host_count, parameters.configured_host_count) = (63, 3));
    for values in [&mut setup.leaves, &mut setup.clients] {
        values.swap(1, 27);
    }
    setup.simulation.cluster.inject_fault(Fault::Stop(setup.leaves.split_off(2)));
    setup.clients.truncate(2);
    setup.simulation.run_for(3 * SECOND);
    setup.send_message_without_release(0..1);
    setup.crash_ring();
    assert_eq!(setup.finish_run(), (vec![1; 2], 1));
}

/// Few non-voters survive, so they know no running peer. The host that restarts knows nothing, and is no majority.
#[test]
fn non_voters_find_each_other_through_a_restarted_host() {
    let mut setup = start_without_hosts();
    let survivor_indexes = [0, 20, 35, 50];
    let lost_indexes = (0..60).filter(|index| !survivor_indexes.contains(index));
    setup.simulation.cluster.inject_fault(Fault::PowerLoss(lost_indexes.map(|index| setup.leaves[index]).collect()));
    setup.simulation.cluster.start_daemon(setup.ring[0]);
    let (message_counts, _) = setup.finish_run();
    assert_eq!(survivor_indexes.map(|index| message_counts[index]), [1; 4]);
}

#[test]
fn paused_survivor_fetches_the_payloads_of_the_cut() {
    check_paused_survivor(9);
}

/// An open rest of bug 109.
#[test]
#[should_panic(expected = "P7.3: the tail")]
fn paused_survivor_gets_the_payloads_of_the_cut_at_version_8() {
    check_paused_survivor(8);
}

/// The other survivors have given their notices when leaf 5 continues.
fn check_paused_survivor(protocol_version: u8) {
    let mut setup = start_at_version(protocol_version);
    setup.block_streams(5..6);
    assert!(setup.simulation.cluster.send_message(setup.clients[0], Service::Safe, &["g0"], 100_000));
    setup.send_message(0, "g0");
    let pause = setup.simulation.cluster.inject_fault(Fault::Pause(vec![setup.leaves[5]]));
    setup.simulation.record_late_survivor(setup.leaves[5]);
    setup.expect_agreement(0..6);
    setup.crash_ring();
    setup.simulation.run_for(8 * SECOND);
    assert!(!setup.simulation.cluster.is_open(setup.clients[0]));
    setup.simulation.cluster.heal_fault(pause);
    assert_eq!(setup.finish_run(), (vec![2; 6], 12));
}

#[test]
fn survivor_fetches_the_payloads_of_the_cut_after_it_has_left_the_generation() {
    let mut setup = start_with_held_message();
    setup.block_streams(5..6);
    setup.send_message(0, "g0");
    let partition = setup.simulation.cluster.inject_fault(Fault::Partition(vec![setup.leaves[5]]));
    setup.simulation.record_late_survivor(setup.leaves[5]);
    setup.expect_agreement(0..6);
    setup.crash_ring();
    setup.simulation.run_for(6 * SECOND + 300 * MILLISECOND);
    assert!(!setup.simulation.cluster.is_open(setup.clients[0]));
    setup.simulation.cluster.heal_fault(partition);
    assert_eq!(setup.finish_run(), (vec![2; 6], 12));
}

/// Bug 2902. Every copy of the message ends with the crashed daemons, so no protocol without a disk can pass this.
#[test]
#[should_panic(expected = "P7.4")]
fn suspended_survivors_get_a_safe_message_that_only_crashed_daemons_have_held() {
    let mut setup = Setup::new();
    let partition = setup.simulation.cluster.inject_fault(Fault::Partition(setup.leaves[2..].to_vec()));
    setup.send_message(0, "g0");
    setup.simulation.run_for(SECOND);
    setup.expect_agreement(2..6);
    setup.restart_majority(0..2);
    setup.simulation.cluster.heal_fault(partition);
    setup.finish_run();
}

#[test]
fn random_ring_losses_of_each_further_kind_keep_safe_messages_uniform() {
    // Seed 55 has a daemon whose stream has discarded a message of the cut. In 144, the majority returns during the notices.
    assert!(count_tail_deliveries((40..200).step_by(10).chain([55, 144])) > 0);
}
