//! Checks the messages after a tail marker, and the agreement on safe messages across a loss of the ring (P7.3, P7.4).
//!
//! A marker ends a connection's gap-free prefix. Only safe messages of its groups follow, in order, and then the notice.

use hashbrown::{HashMap, HashSet};
use ordercast_wire::event::{NoticeReason, ViewCause};
use ordercast_wire::lease::GROUP_SUFFIX;

use crate::faults::{FaultEntry, FaultIndex};
use crate::history::{History, NEVER, SendEntry};
use crate::log::TailDelivery;
use crate::violation::Findings;
use crate::{End, Predicate, RingLoss};

/// The indices of a sender and of its send.
type SendKey = (usize, usize);

/// What all connections together have delivered of one generation's safe messages.
#[derive(Default)]
struct SafeDeliveries {
    /// The position of each message that is in some tail, in those tails.
    tail_positions: HashMap<SendKey, u64>,
    /// By destination, the messages in some tail, or after the shortest prefix of the checked connections.
    by_destination: HashMap<usize, Vec<SendKey>>,
    /// Those of them that a connection of a [`RingLoss`]'s survivor has received.
    survivor_keys: HashSet<SendKey>,
}

/// The check of one connection.
struct TailCheck<'a> {
    history: &'a History,
    findings: &'a mut Findings,
    recipient: usize,
    /// The destinations that reach it at the end of its prefix, each with the time since which.
    start_times: HashMap<usize, u64>,
}

/// Returns the number of deliveries in tails.
pub(crate) fn check_tails(history: &History, faults: &FaultIndex, findings: &mut Findings) -> u64 {
    let is_checked =
        |&index: &usize| history.connections[index].tail.is_some() || find_ring_loss(history, faults, index).is_some();
    let mut recipients = Vec::from_iter((0..history.infos.len()).filter(is_checked));
    let get_generation = |&index: &usize| history.connections[index].generation;
    recipients.sort_by_key(get_generation);
    for recipients in recipients.chunk_by(|first, second| get_generation(first) == get_generation(second)) {
        let mut deliveries = SafeDeliveries::default();
        for &recipient in recipients {
            TailCheck::new(history, findings, recipient).check_messages(&mut deliveries);
        }
        deliveries.index_messages(history, recipients);
        for &recipient in recipients.iter().filter(|&&index| find_ring_loss(history, faults, index).is_some()) {
            TailCheck::new(history, findings, recipient).record_survivor_keys(faults, &mut deliveries);
        }
        for &recipient in recipients {
            TailCheck::new(history, findings, recipient).check_completeness(faults, &deliveries);
        }
    }
    history.connections.iter().flat_map(|connection| &connection.tail).map(|tail| tail.len() as u64).sum()
}

/// Returns the loss that the connection's daemon has survived, and that has caused its notice.
fn find_ring_loss<'a>(history: &History, faults: &'a FaultIndex, index: usize) -> Option<&'a RingLoss> {
    let info = &history.infos[index];
    let mut losses =
        faults.scenario.ring_losses.iter().filter(|loss| (info.open_ns..info.end_ns).contains(&loss.time_ns));
    losses
        .find(|loss| info.end == End::Notice(NoticeReason::NoQuorum) && loss.survivor_names.contains(&info.daemon_name))
}

impl SafeDeliveries {
    /// `recipients` share one generation.
    fn index_messages(&mut self, history: &History, recipients: &[usize]) {
        let generation = history.connections[recipients[0]].generation;
        let min_position = recipients.iter().map(|&index| history.connections[index].end_position).min();
        let senders = (0..history.infos.len()).filter(|&sender| history.connections[sender].generation == generation);
        for sender in senders {
            for (send_index, send) in history.sends[sender].iter().enumerate().filter(|(_, send)| send.is_safe) {
                let key = (sender, send_index);
                let is_late = send.get_position() >= min_position || self.tail_positions.contains_key(&key);
                if is_late && !is_election_message(history, send) {
                    let destinations = history.list_destinations(sender, send);
                    destinations.for_each(|destination| self.by_destination.entry(destination).or_default().push(key));
                }
            }
        }
    }
}

fn is_election_message(history: &History, send: &SendEntry) -> bool {
    let name = history.group_names.get(&send.destination).filter(|_| send.destination_count == 1);
    name.is_some_and(|name| name.ends_with(GROUP_SUFFIX))
}

impl<'a> TailCheck<'a> {
    fn new(history: &'a History, findings: &'a mut Findings, recipient: usize) -> Self {
        let mut start_times = HashMap::from([(recipient, history.infos[recipient].open_ns)]);
        for view in &history.connections[recipient].own_views {
            let Some(group) = history.find_destination(view.group_key) else { continue };
            if view.is_join {
                start_times.insert(group, view.time_ns);
            } else {
                start_times.remove(&group);
            }
        }
        let connection = &history.connections[recipient];
        for span in connection.list_spans().filter(|span| span.end_position == NEVER && connection.is_live()) {
            for &destination in &span.destinations {
                start_times.entry(destination as usize).or_insert(span.start_ns);
            }
        }
        Self { history, findings, recipient, start_times }
    }

    fn get_tail(&self) -> &'a [TailDelivery] {
        self.history.connections[self.recipient].tail.as_deref().unwrap_or_default()
    }

    fn is_ignored(&self, sender: usize) -> bool {
        sender == self.recipient && !self.history.infos[sender].receives_own_messages
    }

    fn report_message(&mut self, predicate: Predicate, (sender, send_index): SendKey, problem: &str) {
        let (history, info) = (self.history, &self.history.infos[self.recipient]);
        self.findings.add_violation(
            predicate,
            &[info.connection_id],
            &[history.get_message_id(sender, send_index)],
            || format!("the tail of {info} {problem}: {}", history.describe_message(sender, send_index)),
        );
    }

    /// Checks each message of the tail by itself, and their order.
    fn check_messages(&mut self, deliveries: &mut SafeDeliveries) {
        let (history, info) = (self.history, &self.history.infos[self.recipient]);
        if history.connections[self.recipient].tail.is_some() && info.is_survivor() {
            self.findings
                .add_violation("P4.4", &[info.connection_id], &[], || format!("{info} has a tail marker and no end"));
        }
        let (mut last_tail_position, mut last_position, mut last_send_indices) = (None, None, HashMap::new());
        for delivery in self.get_tail() {
            let Some(key @ (sender, send_index)) = history.find_send(delivery.id) else {
                self.findings.add_violation("P1.1", &[info.connection_id], &[delivery.id], || {
                    format!("the tail of {info} has message {}, which was never sent", delivery.id)
                });
                continue;
            };
            let position = history.sends[sender][send_index].get_position();
            let previous_index = last_send_indices.insert(sender, send_index);
            let is_tail_order_valid = last_tail_position.replace(delivery.position) < Some(delivery.position)
                && *deliveries.tail_positions.entry(key).or_insert(delivery.position) == delivery.position;
            if let Some((predicate, problem)) = self.find_message_problem(delivery, key) {
                self.report_message(predicate, key, problem);
            } else if previous_index == Some(send_index) {
                self.report_message("P1.2", key, "repeats a message");
            } else if previous_index > Some(send_index) {
                self.report_message("P3.1", key, "has a message after a later one of its sender");
            } else if !is_tail_order_valid || (position.is_some() && position < last_position) {
                self.report_message("P2.2", key, "has a message out of order");
            }
            last_position = last_position.max(position);
        }
    }

    fn find_message_problem(
        &self,
        delivery: &TailDelivery,
        (sender, send_index): SendKey,
    ) -> Option<(Predicate, &'static str)> {
        let history = self.history;
        let (send, connection) = (&history.sends[sender][send_index], &history.connections[self.recipient]);
        let mut destinations = history.list_destinations(sender, send);
        let is_addressed = destinations.any(|destination| self.start_times.contains_key(&destination));
        let mut sender_views = history.connections[sender].changing_views.iter().map(|&index| &history.views[index]);
        let has_sender_ended = sender_views.any(|view| {
            view.cause.is_removal() && view.cause != ViewCause::Leave && view.position < connection.end_position
        });
        let generations = [connection.generation, history.connections[sender].generation];
        let are_generations_known = generations.iter().all(|&generation| history.is_generation_identified(generation));
        let problems = [
            (send.content_hash != delivery.content_hash, "P1.1", "has a changed message"),
            (send.is_refused, "P5.2", "has a refused message"),
            (!send.is_safe, "P4.4", "has a message that is not safe"),
            (is_election_message(history, send), "P4.4", "has a claim"),
            (are_generations_known && generations[0] != generations[1], "P9.3", "has a message of another generation"),
            (!is_addressed || self.is_ignored(sender), "P1.3", "has a message of another group"),
            (
                send.get_position().is_some_and(|position| position < connection.end_position),
                "P1.2",
                "has a message from before its marker",
            ),
            (has_sender_ended, "P8.5", "has a message after the removal of its sender"),
        ];
        problems.into_iter().find(|problem| problem.0).map(|(_, predicate, problem)| (predicate, problem))
    }

    fn iterate_tail_keys(&self) -> impl Iterator<Item = SendKey> {
        self.get_tail().iter().filter_map(|delivery| self.history.find_send(delivery.id))
    }

    fn record_survivor_keys(&self, faults: &FaultIndex, deliveries: &mut SafeDeliveries) {
        let end_position = self.history.connections[self.recipient].end_position;
        deliveries.survivor_keys.extend(self.iterate_tail_keys());
        for (destination, &start_ns) in &self.start_times {
            let is_in_prefix = |&&(sender, send_index): &&SendKey| {
                let send = &self.history.sends[sender][send_index];
                send.get_position().is_some_and(|position| position < end_position)
                    && start_ns.saturating_add(faults.scenario.clock_error_ns) < send.send_ns
                    && !self.is_ignored(sender)
            };
            let keys = deliveries.by_destination.get(destination).into_iter().flatten();
            deliveries.survivor_keys.extend(keys.filter(is_in_prefix));
        }
    }

    /// Whether the daemon must have the agreed tail, although no [`RingLoss`] lists it. A minority's tail ends with the last
    /// release that it knows, and so can a suspended daemon's. After a restart has deleted votes, any can be suspended.
    fn requires_agreed_tail(&self, faults: &FaultIndex) -> bool {
        let info = &self.history.infos[self.recipient];
        let is_restart =
            |fault: &FaultEntry| fault.loses_state() && (info.open_ns..info.end_ns).contains(&fault.end_ns);
        info.end == End::Notice(NoticeReason::NoQuorum)
            && !faults.entries.iter().any(is_restart)
            && faults.is_in_intact_majority(self.history.connections[self.recipient].daemon_key, info.end_ns)
    }

    /// A tail skips no safe message. That of a [`RingLoss`]'s survivor or of an intact majority also lacks none at its end.
    fn check_completeness(&mut self, faults: &FaultIndex, deliveries: &SafeDeliveries) {
        let history = self.history;
        let loss = find_ring_loss(history, faults, self.recipient);
        let is_complete = loss.map_or_else(|| self.requires_agreed_tail(faults), |loss| loss.has_majority);
        let own_keys = HashSet::<_>::from_iter(self.iterate_tail_keys());
        let last_position =
            own_keys.iter().filter_map(|&(sender, index)| history.sends[sender][index].get_position()).max();
        let last_tail_position = self.get_tail().last().map(|delivery| delivery.position);
        let mut missing = Vec::new();
        for (destination, &start_ns) in &self.start_times {
            for &key @ (sender, send_index) in deliveries.by_destination.get(destination).into_iter().flatten() {
                let (send, tail_position) =
                    (&history.sends[sender][send_index], deliveries.tail_positions.get(&key).copied());
                let is_eligible = match send.get_position() {
                    Some(position) => position >= history.connections[self.recipient].end_position,
                    // Its release can precede a later join.
                    None => start_ns.saturating_add(faults.scenario.clock_error_ns) < send.send_ns,
                };
                let is_skipped = send.get_position().is_some_and(|position| Some(position) < last_position)
                    || tail_position.is_some_and(|position| Some(position) < last_tail_position);
                let is_on_survivor = deliveries.survivor_keys.contains(&key);
                // Without a majority, a subscriber gets no tail: the rest of bug 109.
                let needs_agreement = is_on_survivor && history.connections[self.recipient].subscriber.is_none();
                let is_required = is_skipped || is_complete || (loss.is_some() && needs_agreement);
                if is_eligible && is_required && !own_keys.contains(&key) && !self.is_ignored(sender) {
                    missing.push((key, if tail_position.is_some() || is_on_survivor { "P7.3" } else { "P7.4" }));
                }
            }
        }
        missing.sort_unstable();
        missing.dedup();
        missing
            .into_iter()
            .for_each(|(key, predicate)| self.report_message(predicate, key, "lacks a delivered message"));
    }
}
