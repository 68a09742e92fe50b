//! The groups and prefixes that a replay reads from the history.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use ordercast_wire::event::{VIEW_FRAME, View, ViewCause};
use ordercast_wire::frame::split_frame;
use ordercast_wire::subscription::{SUBSCRIPTION_FRAME, SubscriptionEvent, Target};

use crate::base::member_list::locate_members;
use crate::format::connection_record::OwnedTarget;

/// Returns about the memory of one copy of `target` in a table.
pub(super) fn estimate_target_bytes(target: Target) -> usize {
    match target {
        Target::Group(group) => 64 + group.len(),
        Target::Prefix(prefix) => 96 + prefix.prefix.len(),
    }
}

/// Returns the target that `frame` adds to the connection or removes from it, and whether it adds that.
fn decode_change(frame: &[u8], connection_id: u64) -> Option<(Target<'_>, bool)> {
    match split_frame(frame).ok()? {
        (VIEW_FRAME, body) => {
            let view =
                View::decode(body).ok().filter(|view| matches!(view.cause, ViewCause::Join | ViewCause::Leave))?;
            let is_own = locate_members(view.changed.0).any(|(id, _)| id == connection_id);
            is_own.then_some((Target::Group(view.group), view.cause == ViewCause::Join))
        }
        (SUBSCRIPTION_FRAME, _) => match SubscriptionEvent::decode(frame).ok()? {
            SubscriptionEvent::Subscription { is_subscribed, prefix, .. } => {
                Some((Target::Prefix(prefix), is_subscribed))
            }
            _ => None,
        },
        _ => None,
    }
}

/// Every target that the connection has at the position of any held event.
pub(super) struct LiveTargets {
    connection_id: u64,
    /// The additions that were held, less the removals that are no longer held.
    counts: BTreeMap<OwnedTarget, u32>,
    pub byte_count: usize,
}

impl LiveTargets {
    pub fn new(connection_id: u64) -> Self {
        Self { connection_id, counts: BTreeMap::new(), byte_count: 0 }
    }

    pub fn record_held_frame(&mut self, frame: &[u8]) {
        if let Some((target, true)) = decode_change(frame, self.connection_id) {
            let count = self.counts.entry(target.into()).or_default();
            self.byte_count += if *count == 0 { estimate_target_bytes(target) } else { 0 };
            *count += 1;
        }
    }

    pub fn record_merged_frame(&mut self, frame: &[u8]) {
        if let Some((target, false)) = decode_change(frame, self.connection_id)
            && let Entry::Occupied(mut entry) = self.counts.entry(target.into())
        {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
                self.byte_count -= estimate_target_bytes(target);
            }
        }
    }

    pub fn list_targets(&self) -> Vec<Target<'_>> {
        self.counts.keys().map(OwnedTarget::as_target).collect()
    }
}
