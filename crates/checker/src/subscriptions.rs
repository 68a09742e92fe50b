//! Follows one connection's subscription frames, and derives the positions at which it reads groups without being a
//! member: during a replay, and through a prefix.

use std::collections::VecDeque;

use ordercast_wire::cursor::Cursor;
use ordercast_wire::subscription::{HistoryGap, Prefix, Start, SubscriptionEvent, Target};

use crate::Predicate;
use crate::history::NEVER;
use crate::log::hash_name;

pub(crate) type Problem = (Predicate, &'static str);

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum SpanTarget {
    Group(u64),
    Prefix { prefix: String, shard_index: u32, shard_count: u32 },
}

impl From<Prefix<'_>> for SpanTarget {
    fn from(Prefix { prefix, shard_index, shard_count }: Prefix) -> Self {
        Self::Prefix { prefix: prefix.to_owned(), shard_index, shard_count }
    }
}

/// A range of positions in which a connection is eligible for the messages of `target`.
pub(crate) struct Span {
    pub target: SpanTarget,
    pub start_position: u64,
    pub start_ns: u64,
    /// `NEVER` if the span lasts as long as the connection.
    pub end_position: u64,
    pub end_ns: u64,
    /// Whether it starts at the start of the replay.
    pub is_replay: bool,
    /// Whether it ends at the connection's join view, so that the membership continues it.
    pub is_joined: bool,
    /// The destinations that `target` matches, once all logs are loaded.
    pub destinations: Vec<u32>,
}

/// A subscription to a prefix, or its end, that changes what the connection has requested.
pub(crate) struct PrefixRequest {
    target: SpanTarget,
    is_subscribe: bool,
    pub earlier_send_count: usize,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Live,
    /// No frame has stated the start of the replay.
    Requested,
    Replaying,
    /// The replay has failed, and no frame has stated the start of the live events.
    Failed,
}

#[derive(Default)]
pub(crate) struct Subscriber {
    phase: Phase,
    /// The start of a SUBSCRIBE with a cursor.
    pub cursor: Option<Cursor>,
    /// The targets of a SUBSCRIBE that starts in the past.
    pub replay_targets: Vec<SpanTarget>,
    /// The groups whose replay has yet to start, or the prefixes that continue after a failed one.
    waiting_targets: Vec<SpanTarget>,
    /// The reason and the time of HISTORY_UNAVAILABLE.
    pub gap: Option<(HistoryGap, u64)>,
    pub has_replay_started: bool,
    pub spans: Vec<Span>,
    requested_prefixes: Vec<SpanTarget>,
    pub unanswered_requests: VecDeque<PrefixRequest>,
    /// For each prefix request with a position of its own, its `earlier_send_count` and that position.
    pub ordered_requests: Vec<(usize, u64)>,
}

impl Subscriber {
    pub fn is_live(&self) -> bool {
        self.phase == Phase::Live
    }

    pub fn is_replaying(&self) -> bool {
        self.phase == Phase::Replaying
    }

    pub fn handle_subscribe(&mut self, start: Start, targets: &[Target], earlier_send_count: usize) {
        for target in targets {
            let target = match *target {
                Target::Group(group) => SpanTarget::Group(hash_name(group)),
                Target::Prefix(prefix) => {
                    self.request_prefix(prefix, true, earlier_send_count);
                    prefix.into()
                }
            };
            if start != Start::Now && !self.replay_targets.contains(&target) {
                self.waiting_targets.extend(matches!(target, SpanTarget::Group(_)).then(|| target.clone()));
                self.replay_targets.push(target);
            }
        }
        if let Start::After(cursor) = start {
            self.cursor = Some(cursor);
        }
        if start != Start::Now {
            self.phase = Phase::Requested;
        }
    }

    pub fn request_prefix(&mut self, prefix: Prefix, is_subscribe: bool, earlier_send_count: usize) {
        let target = SpanTarget::from(prefix);
        match (self.requested_prefixes.iter().position(|other| *other == target), is_subscribe) {
            (None, true) => self.requested_prefixes.push(target.clone()),
            (Some(index), false) => _ = self.requested_prefixes.swap_remove(index),
            _ => return,
        }
        self.unanswered_requests.push_back(PrefixRequest { target, is_subscribe, earlier_send_count });
    }

    /// `end_position` follows the last position that the connection had received before `event`.
    pub fn handle_event(&mut self, event: SubscriptionEvent, time_ns: u64, end_position: u64) -> Result<(), Problem> {
        match event {
            SubscriptionEvent::Subscription { position, is_subscribed, prefix } => {
                let request = self.take_request(prefix, is_subscribed)?;
                if self.is_live() {
                    self.ordered_requests.push((request.earlier_send_count, position));
                }
                if is_subscribed {
                    self.open_span(request.target, position, time_ns);
                } else {
                    self.close_span(&request.target, position.saturating_add(1), time_ns);
                }
            }
            SubscriptionEvent::SubscriptionRefused { prefix, .. } => {
                let target = SpanTarget::from(prefix);
                self.waiting_targets.retain(|other| *other != target);
                self.requested_prefixes.retain(|other| *other != target);
                // The sequencer can refuse a prefix at the end of its replay.
                if self.close_span(&target, end_position, time_ns).is_none() {
                    self.take_request(prefix, true)?;
                }
            }
            SubscriptionEvent::Progress { position, is_replaying } => {
                return self.handle_progress(position, is_replaying, time_ns);
            }
            SubscriptionEvent::HistoryUnavailable(reason) => {
                if !matches!(self.phase, Phase::Requested | Phase::Replaying) {
                    return Err(("P8.4", "history_unavailable outside a replay"));
                }
                self.waiting_targets.clear();
                for span in self.spans.iter_mut().filter(|span| span.is_replay && span.end_position == NEVER) {
                    (span.end_position, span.end_ns) = (end_position, time_ns);
                    let is_prefix = matches!(span.target, SpanTarget::Prefix { .. });
                    self.waiting_targets.extend(is_prefix.then(|| span.target.clone()));
                }
                (self.phase, self.gap) = (Phase::Failed, Some((reason, time_ns)));
            }
            SubscriptionEvent::Replayed(_) => unreachable!("the log has a replayed message as a delivery"),
        }
        Ok(())
    }

    pub fn handle_join_view(&mut self, group_key: u64, position: u64, time_ns: u64) {
        if let Some(span) = self.close_span(&SpanTarget::Group(group_key), position, time_ns) {
            span.is_joined = true;
        }
    }

    /// The connection does not join the group, because of a refusal or an earlier connection's leave.
    pub fn handle_join_refusal(&mut self, group_key: u64, end_position: u64, time_ns: u64) {
        let target = SpanTarget::Group(group_key);
        self.waiting_targets.retain(|other| *other != target);
        self.close_span(&target, end_position, time_ns);
    }

    fn handle_progress(&mut self, position: u64, is_replaying: bool, time_ns: u64) -> Result<(), Problem> {
        let previous_phase =
            std::mem::replace(&mut self.phase, if is_replaying { Phase::Replaying } else { Phase::Live });
        for target in std::mem::take(&mut self.waiting_targets) {
            self.open_span(target, position, time_ns);
        }
        match (previous_phase, is_replaying) {
            (Phase::Requested, true) => {
                self.has_replay_started = true;
                self.spans.iter_mut().for_each(|span| span.is_replay = true);
                if self.cursor.is_some_and(|cursor| cursor.position != position)
                    || self.spans.iter().any(|span| span.start_position != position.saturating_add(1))
                {
                    return Err(("P4.4", "a replay that does not start at its cursor"));
                }
                Ok(())
            }
            (Phase::Requested, false) => Err(("P4.4", "neither a replay nor history_unavailable")),
            (Phase::Live | Phase::Failed, true) => Err(("P9.1", "a replay that it had not requested")),
            _ => Ok(()),
        }
    }

    fn take_request(&mut self, prefix: Prefix, is_subscribe: bool) -> Result<PrefixRequest, Problem> {
        let (target, requests) = (SpanTarget::from(prefix), &mut self.unanswered_requests);
        let index =
            requests.iter().position(|request| request.target == target && request.is_subscribe == is_subscribe);
        index.and_then(|index| requests.remove(index)).ok_or(("P8.4", "an answer to no request for that prefix"))
    }

    /// The span starts after `position`.
    fn open_span(&mut self, target: SpanTarget, position: u64, start_ns: u64) {
        self.spans.push(Span {
            target,
            start_position: position.saturating_add(1),
            start_ns,
            end_position: NEVER,
            end_ns: NEVER,
            is_replay: false,
            is_joined: false,
            destinations: Vec::new(),
        });
    }

    fn close_span(&mut self, target: &SpanTarget, end_position: u64, end_ns: u64) -> Option<&mut Span> {
        let span = self.spans.iter_mut().find(|span| span.end_position == NEVER && span.target == *target)?;
        (span.end_position, span.end_ns) = (end_position, end_ns);
        Some(span)
    }
}
