//! The targets of a replay that an earlier connection of its client has left. See `journal/ordered-leaves.md`.
//!
//! The history reads them like the others. This filter removes their messages after the leave, and inserts its event.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use ordercast_wire::event::{MESSAGE_FRAME, Members, VIEW_FRAME, View, ViewCause};
use ordercast_wire::frame::HEADER_BYTES;
use ordercast_wire::lease::is_election_group;
use ordercast_wire::subscription::{PROGRESS_FRAME, REPLAYED_FRAME, SUBSCRIPTION_FRAME, SubscriptionEvent, Target};

use super::encode_event;
use super::handover::read_field;
use crate::format::connection_record::OwnedTarget;
use crate::format::prefix_table::PrefixTable;
use crate::format::routing::GroupName;

/// The end position of a target that has not ended.
const NO_END: u64 = u64::MAX;

/// What a connection's own leave views have in common.
#[derive(Default)]
pub(crate) struct LeavingMember {
    pub generation: u64,
    /// The connection as an encoded member.
    pub member: Vec<u8>,
}

impl LeavingMember {
    /// Returns the frame that states the end of `target` at `position`.
    pub fn encode_leave_event(&self, target: &OwnedTarget, position: u64) -> Vec<u8> {
        match target.as_target() {
            Target::Prefix(prefix) => {
                encode_event(SubscriptionEvent::Subscription { position, is_subscribed: false, prefix })
            }
            Target::Group(group) => {
                let (changed, snapshot, mut frame) = (Members(&self.member), Members::default(), Vec::new());
                View { position, generation: self.generation, cause: ViewCause::Leave, group, changed, snapshot }
                    .write(&mut frame);
                frame
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct EndedTargets {
    member: LeavingMember,
    /// The end position of each target of the replay.
    group_ends: HashMap<GroupName, u64>,
    prefix_ends: PrefixTable<u64>,
    /// The leaves whose event the client lacks, by position.
    undelivered_leaves: BTreeSet<(u64, OwnedTarget)>,
    /// The position of the last PROGRESS. No leave's event precedes the first one, unless a gap replaces that.
    progress_position: Option<u64>,
    has_gap: bool,
    /// The records of the subscription that have leaves, and no answer yet.
    awaited_item_count: usize,
    /// Whether the join's PROGRESS has passed, which follows every replayed message and every leave.
    pub is_finished: bool,
}

impl EndedTargets {
    /// `targets` are all those of the replay.
    pub fn new(targets: &[Target]) -> Self {
        let mut ended_targets = Self::default();
        targets.iter().for_each(|&target| ended_targets.set_end_position(target, NO_END));
        ended_targets
    }

    pub fn await_item(&mut self) {
        self.awaited_item_count += 1;
    }

    /// The replay must read no message until this is false.
    pub fn is_awaiting_leaves(&self) -> bool {
        self.awaited_item_count > 0
    }

    /// Handles an awaited item.
    pub fn add_leaves(&mut self, member: LeavingMember, end_positions: Vec<(OwnedTarget, u64)>) {
        (self.member, self.awaited_item_count) = (member, self.awaited_item_count.saturating_sub(1));
        for (target, position) in end_positions {
            self.set_end_position(target.as_target(), position);
            self.undelivered_leaves.insert((position, target));
        }
    }

    /// Takes each frame of the replay in order, and calls `deliver` with the frames for the client.
    pub fn filter_frame(&mut self, frame: &[u8], mut deliver: impl FnMut(&[u8])) {
        let event = SubscriptionEvent::decode(frame).ok();
        self.has_gap |= matches!(event, Some(SubscriptionEvent::HistoryUnavailable(_)));
        if !matches!(
            frame[HEADER_BYTES - 1],
            MESSAGE_FRAME | VIEW_FRAME | SUBSCRIPTION_FRAME | REPLAYED_FRAME | PROGRESS_FRAME
        ) {
            return deliver(frame);
        }
        let position = read_field(frame, 0);
        // A view is a cursor, which must neither decrease nor be within a gap.
        while let Some(min_position) = if self.has_gap { position.checked_sub(1) } else { self.progress_position }
            && self.undelivered_leaves.first().is_some_and(|&(leave_position, _)| leave_position < position)
            && let Some((leave_position, target)) = self.undelivered_leaves.pop_first()
        {
            deliver(&self.member.encode_leave_event(&target, leave_position.max(min_position)));
        }
        match event {
            Some(SubscriptionEvent::Progress { is_replaying, .. }) => {
                (self.progress_position, self.is_finished) = (Some(position), !is_replaying)
            }
            Some(SubscriptionEvent::Replayed(message))
                if !message.content.groups.clone().any(|group| self.find_end_position(group) > position) =>
            {
                return;
            }
            _ => {}
        }
        deliver(frame);
    }

    fn set_end_position(&mut self, target: Target, position: u64) {
        match target {
            Target::Group(group) => _ = self.group_ends.insert(group.as_bytes().into(), position),
            Target::Prefix(prefix) => self.prefix_ends.update_value(&prefix.into(), |end_position| {
                *end_position = position;
                true
            }),
        }
    }

    /// Returns the highest end position of the targets that have `group`, or 0.
    fn find_end_position(&self, group: &str) -> u64 {
        let name = group.as_bytes();
        let mut end_position = self.group_ends.get(name).copied().unwrap_or(0);
        if !is_election_group(name) {
            self.prefix_ends.for_each_match(name, |&position| end_position = end_position.max(position));
        }
        end_position
    }
}
