//! Limits the unordered joins and leaves of each group.
//!
//! Each of them goes to every member, and a daemon's records have one order. Without this limit, all other local clients
//! would wait behind a mass join. See `journal/mass-membership-changes.md`.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::num::NonZeroU64;

use hashbrown::HashMap;

/// Most connections with a submitted, unordered change of one group.
const MAX_CHANGE_COUNT: usize = 32;
/// The capacity that remains after a burst.
const RETAINED_WINDOW_COUNT: usize = 64;

/// The hash of a group name. A collision only makes two groups share a window.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct WindowKey(NonZeroU64);

#[derive(Default)]
struct Window {
    change_count: usize,
    /// The connection of the latest change.
    last_connection_id: u64,
    /// The connections whose next request is a change of this group, each at most once.
    waiting_ids: VecDeque<u64>,
}

/// A window exists while it has a counted change.
#[derive(Default)]
pub(super) struct ChangeWindows(HashMap<WindowKey, Window>);

impl ChangeWindows {
    pub fn compute_key(&self, group: &str) -> WindowKey {
        WindowKey(NonZeroU64::MIN | self.0.hasher().hash_one(group))
    }

    /// Returns whether the request can be submitted. If not, [`Self::release_change`] later returns `connection_id`.
    /// Clears `key` for a change that follows one of the same connection, because its send window limits such a series.
    #[inline]
    pub fn admit_request(&mut self, key: &mut Option<WindowKey>, connection_id: u64) -> bool {
        let Some(window) = key.map(|key| self.0.entry(key).or_default()) else { return true };
        if window.change_count > 0 && window.last_connection_id == connection_id && window.waiting_ids.is_empty() {
            *key = None;
        } else if window.change_count < MAX_CHANGE_COUNT {
            window.change_count += 1;
            window.last_connection_id = connection_id;
        } else {
            window.waiting_ids.push_back(connection_id);
            return false;
        }
        true
    }

    /// Notes that a change is ordered. Returns the connection that has waited longest, which the caller admits next.
    pub fn release_change(&mut self, key: WindowKey) -> Option<u64> {
        let window = self.0.get_mut(&key)?;
        window.change_count -= 1;
        let connection_id = window.waiting_ids.pop_front();
        if window.change_count == 0 {
            self.0.remove(&key);
            if self.0.is_empty() {
                self.0.shrink_to(RETAINED_WINDOW_COUNT);
            }
        }
        connection_id
    }
}
