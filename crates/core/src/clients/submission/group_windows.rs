//! Limits each group's unordered requests that cause many deliveries: joins, leaves, and messages to a dense group or to many groups.
//!
//! A daemon's records have one order, so without this limit all other local clients would wait behind a burst of those.
//! See `journal/group-windows.md`.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};
use std::num::NonZeroU32;

use hashbrown::HashMap;
use ordercast_wire::request::{Content, Request};

use crate::Time;
use crate::format::timeouts::Timeouts;
use crate::sequencer::LargeGroups;
use crate::transport::context::Context;

/// The deliveries on one daemon that fill a window. They take about 10 ms.
const WINDOW_DELIVERY_COUNT: u32 = 64 << 10;
/// A message with this many deliveries fills its window alone. Its copies take longer than ordering the next one, and
/// the origin's other clients wait for the copies of each message in the window.
const EXCLUSIVE_DELIVERY_COUNT: usize = 3 * WINDOW_DELIVERY_COUNT as usize;
/// The joins and leaves that fill a group's window. The origin does not know the group's size at their positions.
const GROUP_CHANGE_COUNT: u32 = 32;
/// A connection's unordered changes beyond that number, usually of different groups, share one window of this many.
const SERIES_CHANGE_COUNT: u32 = 1024;
/// From this many groups, a message can be dense although none of its groups is. Its connection then has a window.
const MANY_GROUPS_COUNT: usize = 3;
/// What each of those groups counts at least. The origin knows only that it has under 32 members on each daemon.
const ASSUMED_LOCAL_COUNT: usize = 16;
/// A message counts once more for this many bytes.
const BYTES_PER_DELIVERY: usize = 1024;
/// The capacity that remains after a burst.
const RETAINED_WINDOW_COUNT: usize = 64;

/// A request's part of a window.
#[derive(Clone, Copy)]
pub(super) struct Charge {
    /// A hash, whose lowest bit is set for the safe window. A collision only makes two groups share a window.
    window_key: u64,
    delivery_count: NonZeroU32,
}

impl Charge {
    /// Safe messages and the requests behind them have their own windows, because they also wait for a paused daemon.
    pub fn select_safe_window(self) -> Self {
        Self { window_key: self.window_key | 1, ..self }
    }
}

/// Whenever a connection waits, the window is full.
#[derive(Default)]
struct Window {
    delivery_count: u32,
    /// The connections whose next request needs this window, each at most once.
    waiting_ids: VecDeque<u64>,
}

/// A window exists while it has a charge.
#[derive(Default)]
pub(super) struct GroupWindows {
    windows: HashMap<u64, Window>,
    /// The charges of ordered messages that fill a window alone, each with its release time from the next poll on.
    delayed_charges: Vec<(Charge, Option<Time>)>,
}

impl GroupWindows {
    /// `change_count` is the number of the connection's unordered joins and leaves.
    #[inline]
    pub fn compute_charge(
        &self,
        request: Request,
        connection_id: u64,
        change_count: u32,
        large_groups: Option<&LargeGroups>,
    ) -> Option<Charge> {
        match request {
            Request::Send(Content { groups, payload, .. }) => {
                let has_many_groups = groups.clone().nth(MANY_GROUPS_COUNT - 1).is_some();
                let large_groups = large_groups.filter(|groups| has_many_groups || groups.has_dense_groups())?;
                let sizes = groups.map(|group| (large_groups.get_size(group.as_bytes()).local_count, group));
                let (densest_count, densest_group) = sizes.clone().max()?;
                let min_count = if has_many_groups { ASSUMED_LOCAL_COUNT } else { 0 };
                let local_count: usize = sizes.map(|(local_count, _)| local_count.max(min_count)).sum();
                let delivery_count = local_count.saturating_mul(1 + payload.len() / BYTES_PER_DELIVERY);
                let delivery_count = if delivery_count >= EXCLUSIVE_DELIVERY_COUNT {
                    WINDOW_DELIVERY_COUNT
                } else {
                    // Two requests fit, so that one is ordered while the other is delivered.
                    (delivery_count as u32).min(WINDOW_DELIVERY_COUNT / 2)
                };
                match densest_count {
                    0 => self.create_charge(connection_id, delivery_count),
                    _ => self.create_charge(densest_group, delivery_count),
                }
            }
            Request::Join(group) | Request::Leave(group) if change_count < GROUP_CHANGE_COUNT => {
                self.create_charge(group, WINDOW_DELIVERY_COUNT / GROUP_CHANGE_COUNT)
            }
            _ => self.create_charge("", WINDOW_DELIVERY_COUNT / SERIES_CHANGE_COUNT),
        }
    }

    /// A record of a SUBSCRIBE counts like a series of joins, and at least like one join of a group with its own window.
    pub fn compute_subscription_charge(&self, target_count: usize) -> Option<Charge> {
        let delivery_count = (target_count as u32 * (WINDOW_DELIVERY_COUNT / SERIES_CHANGE_COUNT))
            .clamp(WINDOW_DELIVERY_COUNT / GROUP_CHANGE_COUNT, WINDOW_DELIVERY_COUNT / 2);
        self.create_charge("", delivery_count).filter(|_| target_count > 0)
    }

    fn create_charge(&self, owner: impl Hash, delivery_count: u32) -> Option<Charge> {
        let delivery_count = NonZeroU32::new(delivery_count)?;
        Some(Charge { window_key: self.windows.hasher().hash_one(owner) & !1, delivery_count })
    }

    /// Returns whether the request can be submitted. If not, [`Self::take_waiting_id`] later returns `connection_id`.
    #[inline]
    pub fn admit_request(&mut self, charge: Option<Charge>, connection_id: u64) -> bool {
        let Some(Charge { window_key, delivery_count }) = charge else { return true };
        let window = self.windows.entry(window_key).or_default();
        if window.delivery_count >= WINDOW_DELIVERY_COUNT {
            window.waiting_ids.push_back(connection_id);
            return false;
        }
        window.delivery_count += delivery_count.get();
        true
    }

    /// Notes that a request is ordered. Returns its charge, unless [`Self::take_due_charges`] will.
    #[inline]
    pub fn confirm_charge(&mut self, charge: Charge) -> Option<Charge> {
        if charge.delivery_count.get() < WINDOW_DELIVERY_COUNT {
            return Some(charge);
        }
        self.delayed_charges.push((charge, None));
        None
    }

    /// Returns the delayed charges whose release is due, and schedules a poll for the others.
    #[inline]
    pub fn take_due_charges(&mut self, context: &mut Context) -> Vec<Charge> {
        let new_release_at = context.now + context.get_duration(Timeouts::EXCLUSIVE_WINDOW_HOLD);
        self.delayed_charges
            .extract_if(.., |(_, release_at)| context.check_deadline(*release_at.get_or_insert(new_release_at)))
            .map(|(charge, _)| charge)
            .collect()
    }

    /// The caller then admits each result of [`Self::take_waiting_id`].
    pub fn release_charge(&mut self, charge: Charge) {
        let window = self.windows.get_mut(&charge.window_key).expect("a window exists while it has a charge");
        window.delivery_count -= charge.delivery_count.get();
    }

    /// Returns the connection that has waited longest for the window of `charge`, unless that is full.
    pub fn take_waiting_id(&mut self, charge: Charge) -> Option<u64> {
        let window = self.windows.get_mut(&charge.window_key)?;
        let waiting_id = (window.delivery_count < WINDOW_DELIVERY_COUNT).then(|| window.waiting_ids.pop_front())?;
        if waiting_id.is_none() && window.delivery_count == 0 {
            self.windows.remove(&charge.window_key);
            if self.windows.is_empty() {
                self.windows.shrink_to(RETAINED_WINDOW_COUNT);
            }
        }
        waiting_id
    }
}
