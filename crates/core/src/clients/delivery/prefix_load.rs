//! Whether prefix subscribers cause most of a daemon's stream, and which of them to disconnect if it cannot keep up.
//!
//! One prefix can select all of the cluster's messages. Backpressure would then limit every sender to this host's capacity.

use std::collections::BTreeMap;

use crate::transport::context::Context;
use crate::{ClientKey, Time};

/// By this much the work for prefixes must exceed that of the other items. It is about 1,000 small messages.
const MIN_EXCESS_WORK: usize = 8 << 10;
/// The messages that a daemon takes while it falls behind, before it selects their subscribers.
const SAMPLE_BYTES: usize = 128 << 10;
const EXCEEDED_LIMIT: &str = "the rate at which this host can receive the messages of its prefixes";

#[derive(Default)]
pub(super) struct PrefixLoad {
    /// The recent work for prefixes less that of the other items. It has bounds, so that a change soon counts.
    excess_work: usize,
    /// Whether the present item is a message that no member or direct recipient on this daemon needs.
    is_item_for_prefixes: bool,
    /// Present while the stream falls behind.
    sample: Option<Sample>,
    pub evicted_at: Option<Time>,
}

/// Counts the bytes of such messages.
#[derive(Default)]
struct Sample {
    total_bytes: usize,
    /// The part of that for open connections. The rest is for subscriptions that have ended.
    delivered_bytes: usize,
    bytes_by_client: BTreeMap<ClientKey, usize>,
}

impl PrefixLoad {
    /// The present item is a message of `byte_count` bytes that only `subscribers` get.
    #[inline]
    pub fn record_message(&mut self, subscribers: &[ClientKey], byte_count: usize) {
        self.is_item_for_prefixes = !subscribers.is_empty() || self.is_dominant();
        if let Some(sample) = &mut self.sample {
            sample.total_bytes += byte_count;
            sample.delivered_bytes += if subscribers.is_empty() { 0 } else { byte_count };
            subscribers.iter().for_each(|&client| *sample.bytes_by_client.entry(client).or_default() += byte_count);
        }
    }

    #[inline]
    pub fn record_item(&mut self, work: usize) {
        self.excess_work = match std::mem::take(&mut self.is_item_for_prefixes) {
            true => (self.excess_work + work).min(2 * MIN_EXCESS_WORK),
            false => self.excess_work.saturating_sub(work),
        };
    }

    #[inline]
    pub fn is_dominant(&self) -> bool {
        self.excess_work >= MIN_EXCESS_WORK
    }

    /// Follows the end of any subscription, so that the sample has only the keys of open connections.
    pub fn restart_sample(&mut self) {
        self.sample = None;
    }

    /// Disconnects the subscribers with the most bytes, once a sample shows that the stream `is_falling_behind` for them.
    #[inline]
    pub fn evict_subscribers(&mut self, context: &mut Context, is_falling_behind: bool) {
        if !is_falling_behind || !self.is_dominant() {
            self.sample = None;
        } else if self.sample.get_or_insert_default().total_bytes >= SAMPLE_BYTES
            && let Some(sample) = self.sample.take().filter(|sample| 2 * sample.delivered_bytes >= sample.total_bytes)
        {
            let max_bytes = sample.bytes_by_client.values().copied().max().unwrap_or(0);
            let evicted = sample.bytes_by_client.into_iter().filter(|&(_, byte_count)| 2 * byte_count >= max_bytes);
            evicted.for_each(|(client, _)| context.output.evict_subscriber(client, EXCEEDED_LIMIT));
            self.evicted_at = Some(context.now);
        }
    }
}

#[cfg(test)]
mod tests {
    use ordercast_wire::subscription::Prefix;

    use super::super::groups::Groups;
    use super::*;

    /// The client can close afterwards, and the caller must get no key of a closed connection.
    #[test]
    fn sample_forgets_a_client_that_unsubscribes() {
        let mut groups = Groups::default();
        groups.prefix_load.sample = Some(Sample::default());
        groups.prefix_load.record_message(&[7], 1000);
        let has_client =
            |groups: &Groups| groups.prefix_load.sample.iter().any(|each| each.bytes_by_client.contains_key(&7));
        assert!(has_client(&groups));
        groups.remove_subscription(1, &Prefix { prefix: "", shard_index: 0, shard_count: 1 }.into());
        assert!(!has_client(&groups));
    }
}
