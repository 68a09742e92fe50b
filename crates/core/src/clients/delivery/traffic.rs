//! Message counts by group, which a daemon keeps only while an operator measures them.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use hashbrown::HashMap;
use ordercast_wire::limits::DIRECT_ADDRESS_PREFIX;

use crate::Time;
use crate::format::routing::GroupName;
use crate::format::status::{GroupRate, GroupTraffic};

/// Further groups are not counted. A busy group is almost certainly among the first.
const MAX_GROUP_COUNT: usize = 16 << 10;
/// The sum of [`ENTRY_BYTES`] and the name's length over one list of a report.
const MAX_LIST_BYTES: usize = 48 << 10;
const ENTRY_BYTES: usize = 24;
/// A further measurement replaces the one that ends first.
const MAX_MEASUREMENT_COUNT: usize = 8;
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

struct Measurement {
    id: u64,
    sent: GroupCounts,
    received: GroupCounts,
}

/// Several operators can measure at once.
#[derive(Default)]
pub(crate) struct Traffic {
    measurements: Vec<Measurement>,
}

impl Traffic {
    /// Counts deliveries from `now`, and sends within `send_window`.
    pub fn begin_measurement(&mut self, now: Time, id: u64, send_window: Range<Time>) {
        self.measurements.retain(|each| each.id != id && now < each.received.window.end);
        self.measurements.sort_by_key(|each| Reverse(each.sent.window.end));
        self.measurements.truncate(MAX_MEASUREMENT_COUNT - 1);
        let received = GroupCounts { counts: HashMap::new(), window: now..send_window.end + RETENTION_TIME };
        let sent = GroupCounts { counts: HashMap::new(), window: send_window };
        self.measurements.push(Measurement { id, sent, received });
    }

    pub fn has_expired(&self, now: Time) -> bool {
        self.measurements.iter().all(|each| now >= each.received.window.end)
    }

    #[cold]
    pub fn count_send<'a>(&mut self, now: Time, groups: impl Iterator<Item = &'a str>) {
        for name in groups.filter(|name| !name.starts_with(DIRECT_ADDRESS_PREFIX)) {
            self.measurements.iter_mut().for_each(|each| each.sent.count_message(now, name.as_bytes()));
        }
    }

    #[cold]
    pub fn count_delivery(&mut self, now: Time, group: &[u8]) {
        self.measurements.iter_mut().for_each(|each| each.received.count_message(now, group));
    }

    pub fn build_report(&self, now: Time, id: u64) -> Option<GroupTraffic> {
        let Measurement { sent, received, .. } = self.measurements.iter().find(|each| each.id == id)?;
        Some(GroupTraffic { sent: sent.list_rates(now), received: received.list_rates(now) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_has_the_busiest_groups_of_the_window_and_a_bounded_size() {
        let [start, end] = [1, 3].map(|seconds| Time(0) + Duration::from_secs(seconds));
        let mut traffic = Traffic::default();
        traffic.begin_measurement(Time(0), 1, start..end);
        [Time(0), start, start, start, end]
            .into_iter()
            .for_each(|now| traffic.count_send(now, ["busy", "@1@a"].into_iter()));
        (0..2 * MAX_GROUP_COUNT).for_each(|index| traffic.count_send(start, [&*format!("{index:08}")].into_iter()));
        assert_eq!(traffic.measurements[0].sent.counts.len(), MAX_GROUP_COUNT);
        let sent = traffic.build_report(end + RETENTION_TIME, 1).unwrap().sent;
        assert_eq!((&sent[0], sent[1].1, sent.len()), (&("busy".to_owned(), 1.5), 0.5, MAX_LIST_BYTES / 32));
    }

    #[test]
    fn later_measurement_leaves_an_earlier_one_unchanged_up_to_the_limit() {
        let [start, end] = [1, 3].map(|seconds| Time(0) + Duration::from_secs(seconds));
        let mut traffic = Traffic::default();
        traffic.begin_measurement(Time(0), 0, start..end);
        traffic.count_send(start, ["group"].into_iter());
        for id in 1..=MAX_MEASUREMENT_COUNT as u64 {
            assert_eq!(traffic.build_report(end, 0).unwrap().sent, [("group".to_owned(), 0.5)]);
            traffic.begin_measurement(end, id, end..end + RETENTION_TIME);
        }
        assert!(traffic.build_report(end, 0).is_none());
    }
}
