//! Message counts by group, which a daemon keeps only while an operator measures them.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use hashbrown::HashMap;
use ordercast_wire::limits::DIRECT_ADDRESS_PREFIX;

use crate::Time;
use crate::format::routing::GroupName;
use crate::format::status::{GroupRate, GroupTraffic};

/// Limits of the sum of [`ENTRY_BYTES`] and the name's length. Beyond the first, further groups are not counted.
const MAX_LIST_BYTES: usize = 4 << 20;
const PAGE_BYTES: usize = 48 << 10;
const ENTRY_BYTES: usize = 24;
/// A further measurement replaces the one that ends first.
const MAX_MEASUREMENT_COUNT: usize = 8;
/// The counts are freed this long after the last counted send, or the last report.
const RETENTION_TIME: Duration = Duration::from_secs(20);

struct GroupCounts {
    counts: HashMap<GroupName, u64>,
    window: Range<Time>,
    list_bytes: usize,
    /// Whether a group was not counted.
    is_incomplete: bool,
    /// Replaces `counts` at the first report, so that all pages have the same order, which is by descending rate.
    rates: Option<Vec<(GroupName, f32)>>,
}

impl GroupCounts {
    fn new(window: Range<Time>) -> Self {
        Self { counts: HashMap::new(), window, list_bytes: 0, is_incomplete: false, rates: None }
    }

    fn count_message(&mut self, now: Time, name: &[u8]) {
        if !self.window.contains(&now) || self.rates.is_some() {
        } else if let Some(count) = self.counts.get_mut(name) {
            *count += 1;
        } else if self.list_bytes < MAX_LIST_BYTES {
            self.list_bytes += ENTRY_BYTES + name.len();
            self.counts.insert(name.into(), 1);
        } else {
            self.is_incomplete = true;
        }
    }

    fn list_rates(&mut self, now: Time, page_index: usize) -> Vec<GroupRate> {
        let rates = self.rates.get_or_insert_with(|| {
            let seconds = (now.min(self.window.end) - self.window.start).as_secs_f32().max(1e-3);
            let mut entries = Vec::from_iter(std::mem::take(&mut self.counts));
            entries.sort_unstable_by_key(|&(_, count)| Reverse(count));
            entries.into_iter().map(|(name, count)| (name, count as f32 / seconds)).collect()
        });
        let mut offset = 0;
        let page = rates.iter().filter(|(name, _)| {
            let is_on_page = offset / PAGE_BYTES == page_index;
            offset += ENTRY_BYTES + name.len();
            is_on_page
        });
        page.map(|(name, rate)| (String::from_utf8_lossy(name).into(), *rate)).collect()
    }
}

struct Measurement {
    id: u64,
    sent: GroupCounts,
    received: GroupCounts,
    expires_at: Time,
}

/// Several operators can measure at once.
#[derive(Default)]
pub(crate) struct Traffic {
    measurements: Vec<Measurement>,
}

impl Traffic {
    /// Counts deliveries from `now`, and sends within `send_window`.
    pub fn begin_measurement(&mut self, now: Time, id: u64, send_window: Range<Time>) {
        self.measurements.retain(|each| each.id != id && now < each.expires_at);
        self.measurements.sort_by_key(|each| Reverse(each.sent.window.end));
        self.measurements.truncate(MAX_MEASUREMENT_COUNT - 1);
        let expires_at = send_window.end + RETENTION_TIME;
        let (sent, received) = (GroupCounts::new(send_window), GroupCounts::new(now..expires_at));
        self.measurements.push(Measurement { id, sent, received, expires_at });
    }

    pub fn has_expired(&self, now: Time) -> bool {
        self.measurements.iter().all(|each| now >= each.expires_at)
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

    /// Ends the counting.
    pub fn build_report(&mut self, now: Time, id: u64, page_index: usize) -> Option<GroupTraffic> {
        let Measurement { sent, received, expires_at, .. } = self.measurements.iter_mut().find(|each| each.id == id)?;
        *expires_at = now + RETENTION_TIME;
        Some(GroupTraffic {
            sent: sent.list_rates(now, page_index),
            received: received.list_rates(now, page_index),
            page_count: sent.list_bytes.max(received.list_bytes).div_ceil(PAGE_BYTES),
            is_incomplete: sent.is_incomplete || received.is_incomplete,
        })
    }
}

#[cfg(test)]
mod tests {
    use hashbrown::HashSet;

    use super::*;

    #[test]
    fn pages_have_each_counted_group_once_with_the_busiest_first_and_a_bounded_size() {
        const MAX_GROUP_COUNT: usize = MAX_LIST_BYTES / 32;
        let [start, end] = [1, 3].map(|seconds| Time(0) + Duration::from_secs(seconds));
        for group_count in [20_000, MAX_GROUP_COUNT + 1] {
            let mut traffic = Traffic::default();
            traffic.begin_measurement(Time(0), 1, start..end);
            [Time(0), start, start, start, end]
                .into_iter()
                .for_each(|now| traffic.count_send(now, ["busiest1", "@1@a"].into_iter()));
            (1..group_count).for_each(|index| traffic.count_send(start, [&*format!("{index:08}")].into_iter()));
            let report = traffic.build_report(end, 1, 0).unwrap();
            assert_eq!((&report.sent[0], report.sent[1].1), (&("busiest1".to_owned(), 1.5), 0.5));
            assert_eq!((report.sent.len(), report.is_incomplete), (PAGE_BYTES / 32, group_count > MAX_GROUP_COUNT));
            let pages = (0..report.page_count).map(|page_index| traffic.build_report(end, 1, page_index).unwrap());
            let names = Vec::from_iter(pages.flat_map(|page| page.sent).map(|(name, _)| name));
            assert_eq!([names.len(), HashSet::<_>::from_iter(&names).len()], [group_count.min(MAX_GROUP_COUNT); 2]);
        }
    }

    #[test]
    fn later_measurement_leaves_an_earlier_one_unchanged_up_to_the_limit() {
        let [start, end] = [1, 3].map(|seconds| Time(0) + Duration::from_secs(seconds));
        let mut traffic = Traffic::default();
        traffic.begin_measurement(Time(0), 0, start..end);
        traffic.count_send(start, ["group"].into_iter());
        for id in 1..=MAX_MEASUREMENT_COUNT as u64 {
            assert_eq!(traffic.build_report(end, 0, 0).unwrap().sent, [("group".to_owned(), 0.5)]);
            traffic.begin_measurement(end, id, end..end + RETENTION_TIME);
        }
        assert!(traffic.build_report(end, 0, 0).is_none());
    }
}
