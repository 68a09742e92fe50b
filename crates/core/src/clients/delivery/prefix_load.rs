//! Whether prefix subscribers cause most of a daemon's stream, and which of them to disconnect if it cannot keep up.
//!
//! One prefix can select all of the cluster's messages. Backpressure would then limit every sender to this host's capacity.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::format::timeouts::Timeouts;
use crate::sequencer::DENSE_MEMBER_COUNT;
use crate::transport::context::Context;
use crate::{ClientKey, Time};

/// By this much the work for prefixes must exceed that of the other items. It is about 1,000 small messages.
const MIN_EXCESS_WORK: usize = 8 << 10;
/// The messages that a daemon takes while it falls behind, before it selects their subscribers.
const SAMPLE_BYTES: usize = 128 << 10;
/// A sample also ends at this many deliveries, which take a few tens of milliseconds.
const SAMPLE_DELIVERY_COUNT: usize = 128 << 10;
/// The senders of a dense group are slowed for its members. That also covers up to this many subscribers for each.
const MAX_SUBSCRIBERS_PER_MEMBER: usize = 8;
/// A host whose copies normally take two thirds of its time needs this multiple of a delay to catch up.
const CATCH_UP_FACTOR: u32 = 2;
/// From this multiple of a stream's bytes, the copies for dense subscribers take more time than receiving it.
const MIN_COPY_FACTOR: usize = 8;
const EXCEEDED_LIMIT: &str = "the rate at which this host can receive the messages of its prefixes";

/// Whether prefix subscribers cause the work of a message with `recipient_count` local recipients, of which at most
/// `member_count` get it without a prefix.
#[inline]
pub(super) fn are_subscribers_dense(recipient_count: usize, member_count: usize) -> bool {
    let min_count =
        if member_count < DENSE_MEMBER_COUNT { DENSE_MEMBER_COUNT } else { MAX_SUBSCRIBERS_PER_MEMBER * member_count };
    recipient_count >= member_count + min_count
}

#[derive(Default)]
pub(super) struct PrefixLoad {
    /// The recent work for prefixes less that of the other items. It has bounds, so that a change soon counts.
    excess_work: usize,
    /// Whether the present item is a message that only subscribers on this daemon need, or whose subscribers are dense.
    is_item_for_prefixes: bool,
    /// The part of the present delivery backlog in which its items were old and the prefixes dominant, up to `polled_at`.
    backlog_time: Duration,
    polled_at: Time,
    /// The longest recent delay that an origin has reported, and until when its burst is expected.
    send_delay: Duration,
    burst_end: Time,
    /// Present while the stream falls behind, or `backlog_time` exceeds its limit.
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
    delivery_count: usize,
    /// The part of that in messages with dense subscribers.
    dense_delivery_count: usize,
    /// The part of `bytes_by_client` in those messages.
    dense_bytes_by_client: BTreeMap<ClientKey, usize>,
}

impl Sample {
    fn add_message(&mut self, subscribers: &[ClientKey], byte_count: usize) {
        self.total_bytes += byte_count;
        self.delivered_bytes += if subscribers.is_empty() { 0 } else { byte_count };
        self.delivery_count += subscribers.len();
        let add_bytes = |counts: &mut BTreeMap<_, usize>| {
            subscribers.iter().for_each(|&client| *counts.entry(client).or_default() += byte_count)
        };
        add_bytes(&mut self.bytes_by_client);
        if subscribers.len() >= DENSE_MEMBER_COUNT {
            self.dense_delivery_count += subscribers.len();
            add_bytes(&mut self.dense_bytes_by_client);
        }
    }

    /// Returns the bytes of the clients that can have caused the overload: only dense ones, if their copies far exceed the stream.
    fn into_candidates(self) -> BTreeMap<ClientKey, usize> {
        let copy_bytes: usize = self.dense_bytes_by_client.values().sum();
        if copy_bytes >= MIN_COPY_FACTOR * self.total_bytes { self.dense_bytes_by_client } else { self.bytes_by_client }
    }

    fn is_complete(&self) -> bool {
        self.total_bytes >= SAMPLE_BYTES || self.delivery_count >= SAMPLE_DELIVERY_COUNT
    }

    /// Unless the stream `is_falling_behind`, only the copies for dense subscribers count.
    fn shows_overload(&self, is_falling_behind: bool) -> bool {
        2 * self.delivered_bytes >= self.total_bytes
            && (is_falling_behind || 2 * self.dense_delivery_count > self.delivery_count)
    }
}

impl PrefixLoad {
    /// The present item is a message of `byte_count` bytes that only `subscribers` get.
    #[inline]
    pub fn record_message(&mut self, subscribers: &[ClientKey], byte_count: usize) {
        self.is_item_for_prefixes = !subscribers.is_empty() || self.is_dominant();
        if let Some(sample) = &mut self.sample {
            sample.add_message(subscribers, byte_count);
        }
    }

    /// The present item is a message for which [`are_subscribers_dense`] holds. Only a sample needs its `subscribers`.
    pub fn record_dense_message(&mut self, subscribers: &[ClientKey], byte_count: usize) {
        self.record_message(subscribers, byte_count);
        self.is_item_for_prefixes = true;
    }

    pub fn has_sample(&self) -> bool {
        self.sample.is_some()
    }

    /// An origin's next messages have waited for `delay`, so they arrive as a burst.
    pub fn record_send_delay(&mut self, now: Time, delay: Duration) {
        (self.send_delay, self.burst_end) = (self.send_delay.max(delay), self.burst_end.max(now + delay));
    }

    /// Follows each poll. A pause of the process counts like one interval.
    #[inline]
    pub fn record_backlog(&mut self, context: &Context, has_backlog: bool, is_backlog_old: bool) {
        let elapsed_time = context.now - std::mem::replace(&mut self.polled_at, context.now);
        if !has_backlog {
            self.backlog_time = Duration::ZERO;
            if context.now >= self.burst_end {
                self.send_delay = Duration::ZERO;
            }
        } else if !is_backlog_old {
            self.backlog_time = Duration::ZERO;
        } else if self.is_dominant() {
            self.backlog_time += elapsed_time.min(context.get_duration(Timeouts::LAG_SAMPLE_INTERVAL));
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

    /// Disconnects the subscribers with the most bytes, once a sample shows that the stream `is_falling_behind` for them,
    /// or that their copies have caused a long backlog. A short burst can do that, and a ring member gets no such report.
    #[inline]
    pub fn evict_subscribers(&mut self, context: &mut Context, is_falling_behind: bool) {
        let is_backlog_long = || {
            self.backlog_time
                > context.get_duration(Timeouts::MAX_PREFIX_BACKLOG_TIME) + CATCH_UP_FACTOR * self.send_delay
        };
        if !self.is_dominant() || !(is_falling_behind || is_backlog_long()) {
            self.sample = None;
        } else if self.sample.get_or_insert_default().is_complete()
            && let Some(sample) = self.sample.take().filter(|sample| sample.shows_overload(is_falling_behind))
        {
            let bytes_by_client = sample.into_candidates();
            let max_bytes = bytes_by_client.values().copied().max().unwrap_or(0);
            let evicted = bytes_by_client.into_iter().filter(|&(_, byte_count)| 2 * byte_count >= max_bytes);
            evicted.for_each(|(client, _)| context.output.evict_subscriber(client, EXCEEDED_LIMIT));
            (self.evicted_at, self.backlog_time) = (Some(context.now), Duration::ZERO);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use ordercast_wire::event::{MESSAGE_FRAME, Member};
    use ordercast_wire::reader::write_name;
    use ordercast_wire::subscription::Prefix;

    use super::super::groups::Groups;
    use super::super::safe_payloads::write_event;
    use super::*;
    use crate::clients::submission::ClientTable;
    use crate::transcript::Environment;

    /// Delivers messages to client 0 by its address, and to the next `subscriber_count` clients by a prefix. The daemon has
    /// a backlog for each of `backlog_times_ms`, and gets no report of its upstream. Returns the evicted clients.
    fn list_evicted_clients(
        subscriber_count: usize,
        send_delay_ms: u64,
        backlog_times_ms: &[u64],
    ) -> BTreeSet<ClientKey> {
        let (mut environment, mut clients, mut groups) =
            (Environment::default(), ClientTable::new(1, 1), Groups::default());
        for client in 0..=subscriber_count {
            let connection_id =
                clients.connect_client(&environment.config, client, &format!("c{client}"), true).unwrap();
            let prefix = if client == 0 { "other/" } else { "region/" };
            groups.add_subscription(&clients, connection_id, &Prefix { prefix, shard_index: 0, shard_count: 1 }.into());
        }
        groups.prefix_load.record_send_delay(environment.now, Duration::from_millis(send_delay_ms));
        let (mut body, mut frame) = (Vec::new(), Vec::new());
        Member { connection_id: 0, is_suspended: false, name: "sender@other" }.write(&mut body);
        body.extend([0, 2]);
        write_name(&mut body, "region/1");
        write_name(
            &mut body,
            Member { connection_id: 1, is_suspended: false, name: "c0@daemon" }.format_direct_address(),
        );
        body.extend([0; 200]);
        write_event(MESSAGE_FRAME, 1, &body, &mut frame);
        for has_backlog in backlog_times_ms.iter().flat_map(|&time_ms| (0..time_ms).rev().map(|rest_ms| rest_ms > 0)) {
            environment.now = environment.now + Duration::from_millis(1);
            let mut context = environment.create_context();
            for _ in 0..10 {
                let recipient_count = groups.deliver_message(context.output, &mut clients, &frame, false).ok().unwrap();
                assert_eq!(recipient_count, subscriber_count + 1);
                groups.prefix_load.record_item(recipient_count);
            }
            groups.prefix_load.record_backlog(&context, has_backlog, true);
            groups.prefix_load.evict_subscribers(&mut context, false);
        }
        environment.get_evicted_clients().iter().copied().collect()
    }

    /// Bug 3006.
    #[test]
    fn long_backlog_evicts_dense_subscribers_but_no_other_recipient_of_their_messages() {
        assert_eq!(list_evicted_clients(DENSE_MEMBER_COUNT, 0, &[1200]), BTreeSet::from_iter(1..=DENSE_MEMBER_COUNT));
    }

    /// Bug 4924.
    #[test]
    fn subscriber_of_another_prefix_is_a_candidate_only_if_dense_copies_do_not_dominate() {
        for (other_bytes, is_candidate) in [(1000, false), (100_000, true)] {
            let mut sample = Sample::default();
            sample.add_message(&Vec::from_iter(1..=500), 200);
            sample.add_message(&[0], other_bytes);
            assert_eq!(sample.into_candidates().contains_key(&0), is_candidate, "other_bytes = {other_bytes}");
        }
    }

    /// Bug 4920.
    #[test]
    fn reported_delay_extends_the_limit_of_only_its_own_backlog() {
        let count_evictions = |times_ms: &[u64]| list_evicted_clients(DENSE_MEMBER_COUNT, 1000, times_ms).len();
        assert_eq!([count_evictions(&[2800]), count_evictions(&[100, 2800])], [0, 0]);
        assert_eq!([count_evictions(&[3200]), count_evictions(&[2800, 1200])], [DENSE_MEMBER_COUNT; 2]);
    }

    /// Bug 5001.
    #[test]
    fn backlog_counts_only_while_its_items_are_old() {
        let (mut environment, mut load) =
            (Environment::default(), PrefixLoad { excess_work: MIN_EXCESS_WORK, ..PrefixLoad::default() });
        for is_backlog_old in [true, false] {
            environment.now = environment.now + Duration::from_millis(10);
            load.record_backlog(&environment.create_context(), true, is_backlog_old);
            assert_eq!(load.backlog_time.is_zero(), !is_backlog_old);
        }
    }

    #[test]
    fn few_subscribers_or_short_backlogs_cause_no_eviction() {
        assert_eq!(list_evicted_clients(DENSE_MEMBER_COUNT - 1, 0, &[2000]), BTreeSet::new());
        assert_eq!(list_evicted_clients(DENSE_MEMBER_COUNT, 0, &[900; 3]), BTreeSet::new());
    }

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
