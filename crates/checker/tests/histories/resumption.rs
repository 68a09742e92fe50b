//! Histories with replays, prefixes and resent messages, and their mutations.

use ordercast_checker::{End, FaultKind, Summary};
use ordercast_wire::cursor::Cursor;
use ordercast_wire::event::{NoticeReason, ViewCause};
use ordercast_wire::limits::DAEMON_GROUP;
use ordercast_wire::request::Service::{Agreed, Safe};
use ordercast_wire::subscription::SubscriptionEvent::{HistoryUnavailable, Progress, Subscription};
use ordercast_wire::subscription::{HistoryGap, Prefix, Start, SubscriptionRequest, Target};

use crate::history::{Item, SentMessage};
use crate::model::{Model, SECOND_NS};

const GENERATION: u64 = 999;
const TRUCKS: Prefix = Prefix { prefix: "truck/", shard_index: 0, shard_count: 1 };
const OBSERVER: usize = 0;
const PREDECESSOR: usize = 1;
const SUCCESSOR: usize = 2;

fn request_subscription(model: &mut Model, client: usize, start: Start, targets: &[Target<'static>]) {
    let request = SubscriptionRequest::Subscribe { start, targets: targets.to_vec() };
    model.push_item(client, Item::Subscribe(GENERATION, request));
}

fn push_progress(model: &mut Model, client: usize, position: u64, is_replaying: bool) {
    model.push_item(client, Item::Subscription(Progress { position, is_replaying }));
}

fn push_subscription(model: &mut Model, client: usize, position: u64, is_subscribed: bool, prefix: Prefix<'static>) {
    model.push_item(client, Item::Subscription(Subscription { position, is_subscribed, prefix }));
}

fn send_message(model: &mut Model, client: usize, groups: &[&str]) -> (u64, SentMessage) {
    let message = model.submit_message(client, Agreed, groups, false);
    (model.order_message(&message), message)
}

fn replace_item(model: &mut Model, client: usize, is_match: impl Fn(&Item) -> bool, replacements: &[Item]) {
    let items = &mut model.clients[client].items;
    let index = items.iter().position(|(_, item)| is_match(item)).expect("an item matches");
    let time_ns = items[index].0;
    items.splice(index..=index, replacements.iter().map(|item| (time_ns, item.clone())));
}

fn assert_valid(model: &mut Model) -> Summary {
    let summary = model.check_history_in_one_log().summary;
    assert_eq!(summary.violations, []);
    summary
}

#[track_caller]
fn assert_violation(predicate: &str, model: &mut Model) {
    let violations = model.check_history_in_one_log().summary.violations;
    assert!(violations.iter().any(|violation| violation.predicate == predicate), "{violations:#?}");
}

/// The daemon of `PREDECESSOR`, which reads `a`, `private` and `TRUCKS`, crashes. `SUCCESSOR` resumes on another.
struct Resumption {
    model: Model,
    cursor: Cursor,
    /// The predecessor's last message.
    delivered: (u64, SentMessage),
    /// To `a`, to a truck, to both, and to `private`. Only the successor gets the second and the last.
    missed: Vec<(u64, SentMessage)>,
    other_group: (u64, SentMessage),
    /// The predecessor's unconfirmed messages, of which the first is ordered.
    unconfirmed: [SentMessage; 3],
}

impl Resumption {
    /// Stops before the successor's first request.
    fn start_history() -> Self {
        let mut model = Model::new();
        model.scenario.history_duration_ns = 60 * SECOND_NS;
        assert_eq!(
            [model.open_member(0, &["a", "b"]), model.open_member(1, &["a", "private"])],
            [OBSERVER, PREDECESSOR]
        );
        request_subscription(&mut model, PREDECESSOR, Start::Now, &[Target::Prefix(TRUCKS)]);
        let position = model.position;
        push_subscription(&mut model, PREDECESSOR, position, true, TRUCKS);
        model.prefixes.push((PREDECESSOR, TRUCKS));
        let delivered = send_message(&mut model, OBSERVER, &["a"]);
        let cursor = Cursor { generation: GENERATION, position: model.position + 1 };
        push_progress(&mut model, PREDECESSOR, cursor.position, false);
        let unconfirmed =
            [&["b"][..], &["a", "b"], &["b"]].map(|groups| model.submit_message(PREDECESSOR, Safe, groups, false));
        model.order_message(&unconfirmed[0]);
        model.crash_daemon(1);
        let groups = [&["a"][..], &["truck/1"], &["a", "truck/2"], &["private"]];
        let missed = groups.iter().map(|groups| send_message(&mut model, OBSERVER, groups)).collect();
        let other_group = send_message(&mut model, OBSERVER, &["b"]);
        assert_eq!(model.open_connection(2), SUCCESSOR);
        model.push_item(SUCCESSOR, Item::Predecessor(PREDECESSOR));
        Self { model, cursor, delivered, missed, other_group, unconfirmed }
    }

    fn request_replay(&mut self, client: usize) {
        let targets = [Target::Group("a"), Target::Group("private"), Target::Prefix(TRUCKS)];
        request_subscription(&mut self.model, client, Start::After(self.cursor), &targets);
    }

    fn replay_messages(&mut self, client: usize, indices: std::ops::Range<usize>) {
        self.request_replay(client);
        push_subscription(&mut self.model, client, self.cursor.position, true, TRUCKS);
        push_progress(&mut self.model, client, self.cursor.position, true);
        for (position, message) in &self.missed[indices] {
            self.model.push_item(client, Item::Replayed(*position, message.clone()));
        }
    }

    fn finish_replay(&mut self, client: usize) {
        let (model, position) = (&mut self.model, self.other_group.0 + 20);
        model.position = position;
        push_progress(model, client, position, false);
        model.prefixes.push((client, TRUCKS));
        for group in ["a", "private"] {
            model.order_view(group, ViewCause::Join, vec![model.get_member(client)]);
        }
        send_message(model, OBSERVER, &["truck/3"]);
    }

    /// The successor takes the outcome to be `first_index`, and sends `indices` again.
    fn resend_messages(&mut self, client: usize, first_index: u32, indices: &[usize]) {
        self.model.push_item(client, Item::Outcome(Some(first_index)));
        for &index in indices {
            self.model.push_item(client, Item::Resend(index as u32));
            let sender_id = self.model.clients[client].id;
            self.model.order_message(&SentMessage { sender_id, ..self.unconfirmed[index].clone() });
        }
    }

    fn with_replay() -> Self {
        let mut history = Self::start_history();
        history.replay_messages(SUCCESSOR, 0..4);
        history.finish_replay(SUCCESSOR);
        history
    }

    fn with_gap(reason: HistoryGap, replayed_count: usize) -> Self {
        let mut history = Self::start_history();
        history.replay_messages(SUCCESSOR, 0..replayed_count);
        history.model.push_item(SUCCESSOR, Item::Subscription(HistoryUnavailable(reason)));
        history.finish_replay(SUCCESSOR);
        history
    }
}

#[test]
fn complete_resumption_is_valid_and_misses_no_sample() {
    let mut history = Resumption::with_replay();
    history.resend_messages(SUCCESSOR, 1, &[1, 2]);
    let summary = assert_valid(&mut history.model);
    assert_eq!((summary.replayed_count, summary.resent_count, summary.history_unavailable_count), (4, 2, 0));
    let analysis = history.model.check_history_in_one_log();
    let missed_counts = analysis.visit_samples(|| 0, |count, sample| *count += u64::from(sample.delivery_ns.is_none()));
    assert_eq!(missed_counts.unwrap(), [0]);
}

#[test]
fn resumption_that_a_second_crash_interrupts_is_valid() {
    let mut history = Resumption::start_history();
    history.replay_messages(SUCCESSOR, 0..2);
    history.model.crash_daemon(2);
    let third = history.model.open_connection(3);
    history.model.push_item(third, Item::Predecessor(SUCCESSOR));
    history.cursor.position = history.missed[1].0;
    history.replay_messages(third, 2..4);
    history.finish_replay(third);
    history.resend_messages(third, 1, &[1, 2]);
    assert_eq!(assert_valid(&mut history.model).replayed_count, 4);
}

#[test]
fn each_missing_replayed_message_is_detected() {
    for index in 0..4 {
        let mut history = Resumption::with_replay();
        history.model.clients[SUCCESSOR].remove_event(history.missed[index].0);
        assert_violation("P4.1", &mut history.model);
    }
}

#[test]
fn repeated_reordered_changed_and_foreign_replayed_messages_are_detected() {
    let build_item = |(position, message): &(u64, SentMessage)| Item::Replayed(*position, message.clone());
    let Resumption { delivered, missed, other_group, .. } = Resumption::start_history();
    let changed = (missed[3].0, SentMessage { payload: vec![1], ..missed[3].1.clone() });
    for (predicate, index, replacements) in [
        ("P1.2", 2, vec![&missed[2], &missed[2]]),
        ("P2.2", 0, vec![&delivered, &missed[0]]),
        ("P2.2", 2, vec![&missed[2], &missed[0]]),
        ("P1.1", 3, vec![&changed]),
        ("P9.1", 3, vec![&missed[3], &other_group]),
    ] {
        let mut history = Resumption::with_replay();
        let replacements = Vec::from_iter(replacements.into_iter().map(build_item));
        replace_item(&mut history.model, SUCCESSOR, |item| *item == build_item(&missed[index]), &replacements);
        assert_violation(predicate, &mut history.model);
    }
}

#[test]
fn message_with_the_wrong_mark_is_detected() {
    let mut history = Resumption::with_replay();
    let (position, message) = history.missed[0].clone();
    replace_item(
        &mut history.model,
        SUCCESSOR,
        |item| matches!(item, Item::Replayed(..)),
        &[Item::Delivery(position, message)],
    );
    assert_violation("P8.4", &mut history.model);

    let mut history = Resumption::with_replay();
    let (position, message) = history.delivered.clone();
    replace_item(
        &mut history.model,
        OBSERVER,
        |item| matches!(item, Item::Delivery(..)),
        &[Item::Replayed(position, message)],
    );
    assert_violation("P9.1", &mut history.model);
}

#[test]
fn cursor_that_differs_from_the_predecessors_is_detected() {
    for (predicate, offset) in [("P1.2", -2), ("P4.4", 1)] {
        let mut history = Resumption::start_history();
        history.cursor.position = history.cursor.position.strict_add_signed(offset);
        history.replay_messages(SUCCESSOR, 0..4);
        history.finish_replay(SUCCESSOR);
        assert_violation(predicate, &mut history.model);
    }
}

#[test]
fn successor_without_a_group_or_without_a_cursor_is_detected() {
    for has_cursor in [true, false] {
        let mut history = Resumption::start_history();
        let start = if has_cursor { Start::After(history.cursor) } else { Start::Now };
        request_subscription(&mut history.model, SUCCESSOR, start, &[]);
        push_progress(&mut history.model, SUCCESSOR, history.cursor.position, has_cursor);
        assert_violation("P4.4", &mut history.model);
    }
}

#[test]
fn replay_that_starts_late_or_never_is_detected() {
    for is_replaying in [true, false] {
        let mut history = Resumption::start_history();
        history.request_replay(SUCCESSOR);
        push_subscription(&mut history.model, SUCCESSOR, history.other_group.0, true, TRUCKS);
        push_progress(&mut history.model, SUCCESSOR, history.other_group.0, is_replaying);
        history.finish_replay(SUCCESSOR);
        assert_violation("P4.4", &mut history.model);
    }
}

#[test]
fn replay_of_another_generation_is_detected() {
    let mut history = Resumption::start_history();
    history.cursor.generation += 1;
    history.replay_messages(SUCCESSOR, 0..4);
    history.finish_replay(SUCCESSOR);
    assert_violation("P9.3", &mut history.model);
}

#[test]
fn progress_past_an_unreceived_message_or_before_a_received_one_is_detected() {
    for (predicate, index) in [("P4.4", 2), ("P2.2", 0)] {
        let mut history = Resumption::start_history();
        history.replay_messages(SUCCESSOR, 0..2);
        push_progress(&mut history.model, SUCCESSOR, history.missed[index].0, true);
        history.model.end_connection(SUCCESSOR, End::Closed, ViewCause::Disconnect);
        assert_violation(predicate, &mut history.model);
    }
}

#[test]
fn history_unavailable_needs_a_cause() {
    for reason in [HistoryGap::Expired, HistoryGap::Lost, HistoryGap::OtherGeneration, HistoryGap::FuturePosition] {
        assert_violation("P4.1", &mut Resumption::with_gap(reason, 0).model);
    }
    for replayed_count in [0, 2] {
        let mut history = Resumption::with_gap(HistoryGap::Expired, replayed_count);
        history.model.scenario.history_duration_ns = 0;
        assert_eq!(assert_valid(&mut history.model).history_unavailable_count, 1);
    }
    let mut history = Resumption::with_gap(HistoryGap::Lost, 0);
    history.model.scenario.tolerated_failure_count = 0;
    assert_valid(&mut history.model);
}

#[test]
fn gap_before_history_unavailable_is_detected() {
    let mut history = Resumption::with_gap(HistoryGap::Expired, 3);
    history.model.scenario.history_duration_ns = 0;
    history.model.clients[SUCCESSOR].remove_event(history.missed[0].0);
    assert_violation("P4.1", &mut history.model);
}

#[test]
fn wrong_outcome_and_wrong_resending_are_detected() {
    for (predicate, first_index, indices) in
        [("P1.2", 0, &[0, 1, 2][..]), ("P5.3", 2, &[2]), ("P4.1", 1, &[2]), ("P4.2", 1, &[1]), ("P3.1", 1, &[2, 1])]
    {
        let mut history = Resumption::with_replay();
        history.resend_messages(SUCCESSOR, first_index, indices);
        assert_violation(predicate, &mut history.model);
    }
}

#[test]
fn predecessors_message_after_its_successors_is_detected() {
    let mut history = Resumption::with_replay();
    history.resend_messages(SUCCESSOR, 2, &[2]);
    history.model.order_message(&history.unconfirmed[1]);
    assert_violation("P3.3", &mut history.model);
}

#[test]
fn unknown_outcome_needs_a_cause() {
    let mut history = Resumption::with_replay();
    history.model.push_item(SUCCESSOR, Item::Outcome(None));
    assert_violation("P5.3", &mut history.model);
    history.model.scenario.history_duration_ns = 0;
    assert_valid(&mut history.model);
}

/// Connection 0 sends to ten trucks before, during and after the subscriptions of connections 1 and 2 to one shard each.
fn build_sharded_history() -> (Model, [Vec<(u64, SentMessage)>; 3]) {
    let mut model = Model::new();
    let shards = [0, 1].map(|shard_index| Prefix { shard_index, shard_count: 2, ..TRUCKS });
    model.open_member(0, &["truck/0"]);
    let send_round =
        |model: &mut Model| Vec::from_iter((0..10).map(|truck| send_message(model, 0, &[&format!("truck/{truck}")])));
    let early = send_round(&mut model);
    for shard in shards {
        let (client, position) = (model.open_connection(1), model.position);
        request_subscription(&mut model, client, Start::Now, &[Target::Prefix(shard)]);
        push_subscription(&mut model, client, position, true, shard);
        model.prefixes.push((client, shard));
    }
    let subscribed = send_round(&mut model);
    model.push_item(2, Item::Subscribe(GENERATION, SubscriptionRequest::Unsubscribe(shards[1])));
    let position = model.position;
    push_subscription(&mut model, 2, position, false, shards[1]);
    model.prefixes.pop();
    let late = send_round(&mut model);
    (model, [early, subscribed, late])
}

#[test]
fn shards_divide_the_groups_of_a_prefix() {
    let (mut model, _) = build_sharded_history();
    let first_shard_count = model.clients[1].items.iter().filter(|(_, item)| item.get_position().is_some()).count() / 2;
    assert!((1..10).contains(&first_shard_count));
    assert_eq!(assert_valid(&mut model).delivery_count, 3 + 10 + first_shard_count as u64);
}

#[test]
fn each_message_that_a_prefix_misses_is_detected() {
    for index in 0..10 {
        let (mut model, [_, subscribed, _]) = build_sharded_history();
        for client in &mut model.clients[1..] {
            client.items.retain(|(_, item)| item.get_position() != Some(subscribed[index].0));
        }
        let violations = model.check_history_in_one_log().summary.violations;
        assert!(violations.iter().any(|violation| violation.predicate.starts_with("P4.")), "{index}: {violations:#?}");
    }
}

#[test]
fn message_of_another_shard_or_after_the_subscription_is_detected() {
    for index in 0..10 {
        let (mut model, [_, _, late]) = build_sharded_history();
        let (position, message) = late[index].clone();
        model.push_item(2, Item::Delivery(position, message));
        assert_violation("P1.3", &mut model);
    }
}

#[test]
fn prefix_request_without_an_answer_and_answer_without_a_request_are_detected() {
    let (mut model, _) = build_sharded_history();
    request_subscription(&mut model, 0, Start::Now, &[Target::Prefix(TRUCKS)]);
    assert_violation("P8.4", &mut model);
    let (mut model, _) = build_sharded_history();
    let position = model.position;
    push_subscription(&mut model, 0, position, true, TRUCKS);
    assert_violation("P8.4", &mut model);
}

#[test]
fn subscription_that_a_later_message_overtakes_is_detected() {
    let (mut model, _) = build_sharded_history();
    request_subscription(&mut model, 0, Start::Now, &[Target::Prefix(TRUCKS)]);
    let (position, _) = send_message(&mut model, 0, &["truck/0"]);
    push_subscription(&mut model, 0, position, true, TRUCKS);
    assert_violation("P3.2", &mut model);
}

/// Bug 2482.
#[test]
fn one_refusal_answers_a_repeated_group() {
    let build_model = |is_refused| {
        let mut model = Model::new();
        let client = model.open_member(0, &["a"]);
        request_subscription(&mut model, client, Start::Now, &[Target::Group("b"), Target::Group("b")]);
        if is_refused {
            model.push_item(client, Item::JoinRefusal("b".into()));
        }
        model
    };
    assert_valid(&mut build_model(true));
    assert_violation("P8.4", &mut build_model(false));
}

#[test]
fn only_a_stop_during_a_replay_joins_the_daemon_group_without_a_request() {
    let is_join_rejected = |has_stop, reason| {
        let mut history = Resumption::start_history();
        history.replay_messages(SUCCESSOR, 0..2);
        let mut model = history.model;
        model.join_group(OBSERVER, DAEMON_GROUP);
        if has_stop {
            model.start_fault(FaultKind::Stop, &[2]);
        }
        model.push_item(SUCCESSOR, Item::End(End::Notice(reason)));
        model.order_view(DAEMON_GROUP, ViewCause::Join, vec![model.get_member(SUCCESSOR)]);
        let violations = model.check_history_in_one_log().summary.violations;
        violations.iter().any(|violation| violation.description.contains("matches no request"))
    };
    assert!(!is_join_rejected(true, NoticeReason::SlowReader));
    assert!(is_join_rejected(false, NoticeReason::SlowReader));
    assert!(is_join_rejected(true, NoticeReason::DaemonStopped));
}
