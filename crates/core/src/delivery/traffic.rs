//! Message counts by group, which a daemon keeps only while an operator measures them.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use hashbrown::HashMap;
use ordercast_wire::limits::DIRECT_ADDRESS_PREFIX;

use crate::Time;
use crate::routing::GroupName;
use crate::status::{GroupRate, GroupTraffic};

/// Further groups are not counted. A busy group is almost certainly among the first.
const MAX_GROUP_COUNT: usize = 16 << 10;
/// The sum of [`ENTRY_BYTES`] and the name's length over one list of a report.
const MAX_LIST_BYTES: usize = 48 << 10;
const ENTRY_BYTES: usize = 24;
/// The counts are freed this long after the last counted send.
const RETENTION_TIME: Duration = Duration::from_secs(20);

struct GroupCounts {
    counts: HashMap<GroupName, u64>,
    window: Range<Time>,
}

impl GroupCounts {
    fn count_message(&mut self, now: Time, name: &[u8]) {
        if !self.window.contains(&now) {
        } else if let Some(count) = self.counts.get_mut(name) {
            *count += 1;
        } else if self.counts.len() < MAX_GROUP_COUNT {
            self.counts.insert(name.into(), 1);
        }
    }

    fn list_rates(&self, now: Time) -> Vec<GroupRate> {
        let seconds = (now.min(self.window.end) - self.window.start).as_secs_f32().max(1e-3);
        let mut entries: Vec<_> = self.counts.iter().collect();
        entries.sort_unstable_by_key(|&(_, &count)| Reverse(count));
        let mut list_bytes = 0;
        let fitting_entries = entries.into_iter().take_while(|(name, _)| {
            list_bytes += ENTRY_BYTES + name.len();
            list_bytes <= MAX_LIST_BYTES
        });
        fitting_entries.map(|(name, &count)| (String::from_utf8_lossy(name).into(), count as f32 / seconds)).collect()
    }
}

pub(crate) struct Traffic {
    sent: GroupCounts,
    received: GroupCounts,
}

impl Traffic {
    /// Counts deliveries from `now`, and sends within `send_window`.
    pub fn new(now: Time, send_window: Range<Time>) -> Self {
        let received = GroupCounts { counts: HashMap::new(), window: now..send_window.end + RETENTION_TIME };
        Self { sent: GroupCounts { counts: HashMap::new(), window: send_window }, received }
    }

    pub fn has_expired(&self, now: Time) -> bool {
        now >= self.received.window.end
    }

    #[cold]
    pub fn count_send<'a>(&mut self, now: Time, groups: impl Iterator<Item = &'a str>) {
        let groups = groups.filter(|name| !name.starts_with(DIRECT_ADDRESS_PREFIX));
        groups.for_each(|name| self.sent.count_message(now, name.as_bytes()));
    }

    #[cold]
    pub fn count_delivery(&mut self, now: Time, group: &[u8]) {
        self.received.count_message(now, group);
    }

    pub fn build_report(&self, now: Time) -> GroupTraffic {
        GroupTraffic { sent: self.sent.list_rates(now), received: self.received.list_rates(now) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_has_the_busiest_groups_of_the_window_and_a_bounded_size() {
        let [start, end] = [1, 3].map(|seconds| Time(0) + Duration::from_secs(seconds));
        let mut traffic = Traffic::new(Time(0), start..end);
        [Time(0), start, start, start, end]
            .into_iter()
            .for_each(|now| traffic.count_send(now, ["busy", "@1@a"].into_iter()));
        (0..2 * MAX_GROUP_COUNT).for_each(|index| traffic.count_send(start, [&*format!("{index:08}")].into_iter()));
        assert_eq!(traffic.sent.counts.len(), MAX_GROUP_COUNT);
        let sent = traffic.build_report(end + RETENTION_TIME).sent;
        assert_eq!((&sent[0], sent[1].1, sent.len()), (&("busy".to_owned(), 1.5), 0.5, MAX_LIST_BYTES / 32));
    }
}
