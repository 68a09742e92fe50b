//! Limits the joins and leaves that all daemons together have in the ordering. See `journal/bug-3302-restart-of-many-clients.md`.
//!
//! Every replica applies every change, and a change costs as much as several messages. When clients restart on all hosts at
//! once, the windows of single groups and daemons add up to a stall of all messages. So each daemon starts with its share of
//! [`CLUSTER_CHANGE_COUNT`], and in each round trip adapts that to the other daemons' changes, of which its views are a sample.

use std::collections::{BTreeMap, VecDeque};

/// The changes of all daemons in one round trip. A replica applies them in about 4 ms.
const CLUSTER_CHANGE_COUNT: usize = 1024;
/// What the views of one connection count at most in a round trip. Those of a member of many groups are no random sample.
const MAX_RECIPIENT_CHANGE_COUNT: usize = CLUSTER_CHANGE_COUNT / 8;
/// The window grows by at most this factor in a round trip, because every other daemon's can grow at the same time.
const MAX_GROWTH_FACTOR: usize = 2;
/// Above this, only the windows of the groups limit a daemon.
const MAX_CHANGE_COUNT: usize = 4 * CLUSTER_CHANGE_COUNT;

/// Whenever a connection waits, the window is full.
#[derive(Default)]
pub(super) struct ChangeWindow {
    daemon_count: usize,
    /// The limit, unless that is below this daemon's share.
    grown_count: usize,
    unordered_count: usize,
    /// The changes whose confirmations end the present round trip.
    remaining_count: usize,
    /// The estimated changes of other daemons in that round trip, by the connection whose views have shown them.
    foreign_counts: BTreeMap<u64, usize>,
    /// The connections whose next request needs this window, each at most once.
    waiting_ids: VecDeque<u64>,
}

impl ChangeWindow {
    fn get_limit(&self) -> usize {
        self.grown_count.max(CLUSTER_CHANGE_COUNT / self.daemon_count.max(1)).max(1)
    }

    pub fn set_daemon_count(&mut self, daemon_count: usize) {
        self.daemon_count = daemon_count;
    }

    /// Notes the view of another daemon's join or leave. Only about `member_count` daemons get it, so it also stands for the
    /// changes of groups without a local member.
    #[inline]
    pub fn record_foreign_change(&mut self, recipient_id: u64, member_count: usize) {
        if self.unordered_count > 0 {
            let count = self.foreign_counts.entry(recipient_id).or_default();
            *count = (*count + (self.daemon_count / member_count.max(1)).max(1)).min(MAX_RECIPIENT_CHANGE_COUNT);
        }
    }

    /// Returns whether a request with `change_count` changes can be submitted. If not, [`Self::take_waiting_id`] later
    /// returns `connection_id`.
    #[inline]
    pub fn check_space(&mut self, change_count: usize, connection_id: u64) -> bool {
        let has_space = change_count == 0 || self.unordered_count < self.get_limit();
        if !has_space {
            self.waiting_ids.push_back(connection_id);
        }
        has_space
    }

    #[inline]
    pub fn add_changes(&mut self, change_count: usize) {
        if self.unordered_count == 0 {
            self.remaining_count = change_count;
            self.foreign_counts.clear();
        }
        self.unordered_count += change_count;
    }

    /// The caller then admits each result of [`Self::take_waiting_id`].
    pub fn confirm_changes(&mut self, change_count: usize) {
        self.unordered_count -= change_count;
        self.remaining_count = self.remaining_count.saturating_sub(change_count);
        if self.waiting_ids.is_empty() {
            self.grown_count *= usize::from(self.unordered_count > 0);
            self.waiting_ids.shrink_to_fit();
        }
        if self.remaining_count == 0 {
            let foreign_count: usize = std::mem::take(&mut self.foreign_counts).into_values().sum();
            let foreign_count = foreign_count.max(CLUSTER_CHANGE_COUNT / MAX_GROWTH_FACTOR);
            if !self.waiting_ids.is_empty() {
                self.grown_count = (self.get_limit() * CLUSTER_CHANGE_COUNT / foreign_count).min(MAX_CHANGE_COUNT);
            }
            self.remaining_count = self.unordered_count.max(self.get_limit());
        }
    }

    /// Returns the connection that has waited longest, unless the window is full.
    pub fn take_waiting_id(&mut self) -> Option<u64> {
        if self.unordered_count < self.get_limit() { self.waiting_ids.pop_front() } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the changes that each of 6 round trips admits for waiting connections. In each, every one of
    /// `other_daemon_count` daemons has as many, in groups of 100 members. `recipient_count` connections share their views.
    fn count_admissions(other_daemon_count: usize, recipient_count: usize) -> Vec<usize> {
        count_admissions_beside_views(|change_count| change_count * other_daemon_count / 4, 100, recipient_count)
    }

    /// `count_views` maps this daemon's changes of a round trip to its views of groups with `member_count` members.
    fn count_admissions_beside_views(
        count_views: impl Fn(usize) -> usize,
        member_count: usize,
        recipient_count: usize,
    ) -> Vec<usize> {
        let mut window = ChangeWindow::default();
        window.set_daemon_count(400);
        let admit_change =
            |window: &mut ChangeWindow| window.check_space(1, 0).then(|| window.add_changes(1)).is_some();
        let mut admitted_count = (0..10_000).filter(|_| admit_change(&mut window)).count();
        let run_round_trip = |_| {
            let change_count = std::mem::take(&mut admitted_count);
            (0..count_views(change_count))
                .for_each(|index| window.record_foreign_change((index % recipient_count) as u64, member_count));
            for _ in 0..change_count {
                window.confirm_changes(1);
                while window.take_waiting_id().is_some() {
                    admitted_count += usize::from(admit_change(&mut window));
                }
            }
            change_count
        };
        (0..6).map(run_round_trip).collect()
    }

    #[test]
    fn window_of_the_only_joining_daemon_doubles_in_each_round_trip() {
        assert_eq!(count_admissions(0, 150), [2, 4, 8, 16, 32, 64]);
    }

    /// Bug 4522.
    #[test]
    fn views_of_a_few_members_of_many_groups_do_not_keep_the_window_small() {
        assert_eq!(count_admissions(399, 4), [2, 4, 8, 16, 32, 64]);
    }

    /// The open rest of bug 4522. The other daemons have only 8 changes in a round trip, and this one sees all of them.
    #[test]
    #[should_panic(expected = "the window has not grown")]
    fn views_of_eight_members_of_many_groups_do_not_keep_the_window_small() {
        assert_eq!(count_admissions_beside_views(|_| 8, 2, 4)[5], 64);
        assert_eq!(count_admissions_beside_views(|_| 8, 2, 8)[5], 64, "the window has not grown");
    }

    #[test]
    fn windows_of_many_joining_daemons_add_up_to_the_limit_of_the_cluster() {
        for daemon_count in [100, 400] {
            let total_count = daemon_count * count_admissions(daemon_count - 1, 150)[5];
            assert!((700..=1100).contains(&total_count), "{total_count} changes of {daemon_count} daemons");
        }
    }
}
