//! A history in which the ring is lost and two survivors deliver a tail, and its mutations.

use ordercast_checker::{End, FaultKind, RingLoss};
use ordercast_wire::event::{NoticeReason, ViewCause};
use ordercast_wire::request::Service::{Agreed, Safe};

use crate::history::{Item, SentMessage};
use crate::model::{Model, SECOND_NS, format_daemon_name};

const FIRST_TAIL_POSITION: u64 = 1 << 52;

/// Connections 0 to 2 are on those daemons, and in group `a`. Daemon 0 crashes with the ring.
struct TailHistory {
    model: Model,
    /// Every connection has delivered it.
    early: SentMessage,
    /// Only connection 0 has delivered these.
    agreed: SentMessage,
    released: [SentMessage; 2],
    /// No connection has these before its marker.
    unreleased: SentMessage,
    other_group: SentMessage,
    of_removed_sender: SentMessage,
    /// What connections 1 and 2 get between their prefixes and their notices.
    tails: [Vec<Item>; 2],
    has_majority: bool,
    /// Whether the scenario names the survivors. That of a random run does not.
    has_ring_loss: bool,
}

fn build_delivery(index: u64, message: &SentMessage) -> Item {
    Item::Delivery(FIRST_TAIL_POSITION + index, message.clone())
}

impl TailHistory {
    fn new() -> Self {
        let mut model = Model::new();
        (0..4).for_each(|daemon| _ = model.open_member(daemon, &["a"]));
        let early = model.submit_message(0, Safe, &["a"], false);
        model.order_message(&early);
        let of_removed_sender = model.submit_message(3, Safe, &["a"], false);
        model.crash_daemon(3);
        let [agreed, first, second] = [(1, Agreed), (1, Safe), (2, Safe)].map(|(sender, service)| {
            let message = model.submit_message(sender, service, &["a"], false);
            model.position += 2;
            model.push_item(0, Item::Delivery(model.position, message.clone()));
            message
        });
        let [unreleased, other_group] = ["a", "b"].map(|group| model.submit_message(1, Safe, &[group], false));
        let messages = [&first, &second, &unreleased].into_iter().zip(1..);
        let tail = Vec::from_iter(
            [Item::TailMarker].into_iter().chain(messages.map(|(each, index)| build_delivery(index, each))),
        );
        let tails = [tail.clone(), tail];
        Self {
            model,
            early,
            agreed,
            released: [first, second],
            unreleased,
            other_group,
            of_removed_sender,
            tails,
            has_majority: true,
            has_ring_loss: true,
        }
    }

    fn list_predicates(self) -> Vec<&'static str> {
        let Self { mut model, tails, has_majority, has_ring_loss, .. } = self;
        model.scenario.tolerated_failure_count = 1;
        model.start_fault(FaultKind::Kill, &[0]);
        model.scenario.ring_losses.extend(has_ring_loss.then(|| RingLoss {
            time_ns: model.time_ns,
            survivor_names: [1, 2].map(format_daemon_name).into(),
            has_majority,
        }));
        model.end_daemon_connections(&[0], End::ConnectionLost);
        model.time_ns += 11 * SECOND_NS;
        for (client, tail) in (1..).zip(tails) {
            tail.into_iter().for_each(|item| model.push_item(client, item));
        }
        model.end_daemon_connections(&[1, 2], End::Notice(NoticeReason::NoQuorum));
        model.check_history().summary.violations.iter().map(|violation| violation.predicate).collect()
    }
}

#[track_caller]
fn assert_detected(predicate: &str, mutate: impl FnOnce(&mut TailHistory)) {
    let mut history = TailHistory::new();
    mutate(&mut history);
    let predicates = history.list_predicates();
    assert!(predicates.contains(&predicate), "{predicates:?}");
}

#[track_caller]
fn assert_appended_message_detected(predicate: &str, select: impl Fn(&TailHistory) -> &SentMessage) {
    assert_detected(predicate, |history| {
        let delivery = build_delivery(9, select(history));
        history.tails.iter_mut().for_each(|tail| tail.push(delivery.clone()));
    });
}

#[test]
fn equal_tails_without_the_agreed_message_pass() {
    assert_eq!(TailHistory::new().list_predicates(), [""; 0]);
}

#[test]
fn survivors_differ_on_the_last_message() {
    assert_detected("P7.3", |history| _ = history.tails[0].pop());
}

#[test]
fn one_survivor_gets_only_its_notice() {
    assert_detected("P7.3", |history| history.tails[0].clear());
}

#[test]
fn only_the_crashed_daemon_has_delivered_a_safe_message() {
    assert_detected("P7.4", |history| history.tails = Default::default());
}

#[test]
fn tail_of_an_unlisted_survivor_ends_early_only_after_its_own_fault() {
    let list_predicates = |is_partitioned| {
        let mut history = TailHistory { has_ring_loss: false, ..TailHistory::new() };
        if is_partitioned {
            history.model.start_fault(FaultKind::Partition, &[2]);
        }
        history.tails[1].truncate(2);
        history.list_predicates()
    };
    assert_eq!([false, true].map(list_predicates), [vec!["P7.3"; 2], vec![]]);
}

#[test]
fn survivors_without_a_majority_need_only_agree() {
    let list_predicates = |tail_lengths: [usize; 2]| {
        let mut history = TailHistory { has_majority: false, ..TailHistory::new() };
        history.tails.iter_mut().zip(tail_lengths).for_each(|(tail, length)| tail.truncate(length));
        history.list_predicates()
    };
    assert_eq!([[0, 0], [2, 2], [2, 0], [2, 3]].map(list_predicates), [vec![], vec![], vec!["P7.3"], vec!["P7.3"]]);
}

#[test]
fn survivor_without_a_majority_lacks_a_message_from_the_prefix_of_another() {
    assert_detected("P7.3", |history| {
        let items = &history.model.clients[0].items;
        let deliveries = items.iter().map(|(_, item)| item.clone()).filter(|item| matches!(item, Item::Delivery(..)));
        (history.has_majority, history.tails) = (false, [deliveries.skip(1).collect(), Vec::new()]);
    });
}

#[test]
fn every_tail_skips_a_released_message() {
    assert_detected("P7.4", |history| history.tails.iter_mut().for_each(|tail| _ = tail.remove(1)));
}

#[test]
fn gap_has_no_marker() {
    assert_detected("P2.2", |history| _ = history.tails[0].remove(0));
}

#[test]
fn tails_reverse_the_order_of_two_releases() {
    assert_detected("P2.2", |history| {
        let [first, second] = &history.released;
        let tail = vec![Item::TailMarker, build_delivery(1, second), build_delivery(2, first)];
        history.tails = [tail.clone(), tail];
    });
}

#[test]
fn tails_have_different_orders() {
    assert_detected("P2.2", |history| {
        let swapped = [build_delivery(2, &history.unreleased), build_delivery(3, &history.released[1])];
        history.tails[0].splice(2.., swapped);
    });
}

#[test]
fn view_follows_the_marker() {
    assert_detected("P4.4", |history| {
        let position = history.model.order_view("a", ViewCause::Suspended, vec![history.model.get_member(0)]);
        let client = &mut history.model.clients[1];
        let (_, view) = client.items.remove(client.find_event_index(position));
        history.tails[0].push(view);
    });
}

#[test]
fn tail_has_a_message_that_is_not_due() {
    assert_appended_message_detected("P4.4", |history| &history.agreed);
    assert_appended_message_detected("P1.2", |history| &history.early);
    assert_appended_message_detected("P1.2", |history| &history.unreleased);
    assert_appended_message_detected("P1.3", |history| &history.other_group);
    assert_appended_message_detected("P8.5", |history| &history.of_removed_sender);
}
