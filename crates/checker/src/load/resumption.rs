//! Loads the records of subscriptions, predecessors and resent messages.

use hashbrown::HashSet;
use ordercast_wire::subscription::{SubscriptionEvent, SubscriptionRequest, Target};

use super::Loader;
use crate::history::History;
use crate::log::ViewRecord;
use crate::subscriptions::{Problem, SpanTarget};
use crate::violation::Findings;

pub(super) fn check_early_deliveries(history: &History, findings: &mut Findings) {
    for (info, connection) in history.infos.iter().zip(&history.connections) {
        for &(id, position) in &connection.early_deliveries {
            let is_direct = history.find_send(id).is_some_and(|(sender, send_index)| {
                let keys = history.list_destination_keys(sender, &history.sends[sender][send_index]);
                keys.contains(&connection.direct_address_key)
            });
            if !is_direct {
                findings.add_violation("P8.4", &[info.connection_id], &[], || {
                    format!("{info} received a live message before the end of its replay, at position {position}")
                });
            }
        }
    }
}

impl Loader {
    pub(super) fn add_subscription_request(&mut self, handle: usize, generation: u64, request: SubscriptionRequest) {
        let connection = &mut self.history.connections[handle];
        // A connection of a daemon without a quorum has the generation 0, and no event.
        connection.reported_generation = connection.reported_generation.or((generation != 0).then_some(generation));
        let (subscriber, send_count) = (connection.subscriber.get_or_insert_default(), connection.submitted_count);
        match request {
            SubscriptionRequest::Unsubscribe(prefix) => subscriber.request_prefix(prefix, false, send_count),
            SubscriptionRequest::Subscribe { start, targets } => {
                subscriber.handle_subscribe(start, &targets, send_count);
                // The daemon answers a repeated target once.
                let mut seen_targets = HashSet::new();
                for target in targets.into_iter().filter(|&target| seen_targets.insert(target)) {
                    if let Target::Group(group) = target {
                        self.add_group_request(handle, group, true);
                    }
                }
            }
        }
    }

    pub(super) fn add_subscription_event(&mut self, handle: usize, time_ns: u64, event: SubscriptionEvent) {
        let connection = &mut self.history.connections[handle];
        let end_position = connection.end_position;
        let mut result = connection.subscriber.get_or_insert_default().handle_event(event, time_ns, end_position);
        if let SubscriptionEvent::Subscription { position, .. } | SubscriptionEvent::Progress { position, .. } = event {
            if connection.tail.is_some() {
                result = Err(("P4.4", "a cursor after its tail marker"));
            } else if position.saturating_add(1) < end_position {
                result = Err(("P2.2", "a cursor that precedes an earlier event"));
            } else {
                (connection.end_position, connection.last_position_ns) = (position.saturating_add(1), time_ns);
            }
        }
        if let Err(problem) = result {
            self.report_frame(handle, problem, &event);
        }
    }

    /// Returns whether the leave `view` stands for that of an earlier connection. It then answers a SUBSCRIBE's join, and
    /// no other connection receives it.
    pub(super) fn add_earlier_leave(&mut self, handle: usize, time_ns: u64, view: &ViewRecord) -> bool {
        let (connection, group_key) = (&mut self.history.connections[handle], view.group_key);
        if view.changed_ids != [self.history.infos[handle].connection_id]
            || connection.own_views.iter().any(|own_view| own_view.group_key == group_key)
        {
            return false;
        }
        let index = connection.requests.iter().position(|request| request.is_join && request.group_key == group_key);
        let (Some(index), Some(subscriber)) = (index, &mut connection.subscriber) else { return false };
        let end_position = view.position.saturating_add(1);
        if !subscriber.replay_targets.contains(&SpanTarget::Group(group_key)) || end_position < connection.end_position
        {
            return false;
        }
        subscriber.handle_join_refusal(group_key, end_position, time_ns);
        connection.requests.remove(index);
        (connection.end_position, connection.last_position_ns) = (end_position, time_ns);
        true
    }

    #[cold]
    pub(super) fn report_frame(&mut self, handle: usize, (predicate, problem): Problem, frame: &dyn std::fmt::Debug) {
        let info = &self.history.infos[handle];
        self.findings
            .add_violation(predicate, &[info.connection_id], &[], || format!("{info} received {problem}: {frame:?}"));
    }

    pub(super) fn add_predecessor(&mut self, handle: usize, predecessor: usize) {
        let history = &mut self.history;
        history.first_send_indices[handle] =
            history.get_message_id(predecessor, history.sends[predecessor].len()).send_index;
        history.connections[handle].predecessor = Some(predecessor);
    }

    /// Moves the sends from `first_resent_index` on to the connection `handle`. The others are final.
    pub(super) fn add_known_outcome(&mut self, handle: usize, first_resent_index: u32) {
        let history = &mut self.history;
        history.connections[handle].has_known_outcome = true;
        let mut next = history.connections[handle].predecessor;
        while let Some(previous) = next {
            let (first_index, sends) = (&mut history.first_send_indices[previous], &mut history.sends[previous]);
            let mut moved_sends =
                sends.split_off(sends.len().min(first_resent_index.saturating_sub(*first_index) as usize));
            let (connection, kept_count) = (&mut history.connections[previous], sends.len());
            *first_index = first_resent_index.min(*first_index);
            connection.requests.retain(|request| request.earlier_send_count <= kept_count);
            connection.is_confirmed = true;
            // A connection that ended before its own outcome has submitted no send.
            next = connection
                .predecessor
                .filter(|_| !connection.has_known_outcome && connection.unknown_outcome_ns.is_none());
            history.first_send_indices[handle] -= moved_sends.len() as u32;
            if history.connections[previous].reported_generation != history.connections[handle].reported_generation {
                moved_sends.iter_mut().for_each(|send| send.min_position = 0);
            }
            for send in moved_sends.iter_mut().filter(|send| send.destination_count > 1) {
                let keys = history.list_destination_keys(previous, send).to_vec();
                send.destination = history.connections[handle].destination_keys.len() as u64;
                history.connections[handle].destination_keys.extend(keys);
            }
            history.sends[handle].splice(..0, moved_sends);
        }
    }
}
