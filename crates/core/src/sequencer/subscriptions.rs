//! Prefix subscriptions, and the records that add all targets of a SUBSCRIBE at one position.

mod dense_prefixes;
pub(super) mod export;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Deserializer};

use super::groups::ConnectionKey;
use super::{DENSE_MEMBER_COUNT, Sequencer};
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::base::digest::Digest;
use crate::format::connection_record::{ConnectionItem, ConnectionRecord, MAX_PREFIXES_PER_CONNECTION};
use crate::format::datagram::{Malformed, append_encoded};
use crate::format::item::CONNECTION_ITEM;
use crate::format::prefix_table::{LOOKUPS_PER_DELIVERY, OwnedPrefix, PrefixTable};
use crate::format::routing::Route;
use dense_prefixes::DensePrefixes;

/// Bounds the size of a snapshot.
const MAX_SUBSCRIPTION_COUNT: usize = 65_536;
/// The values of `shard_count` for one text. Each takes one more lookup for a message that has the prefix.
const MAX_SHARDING_COUNT: usize = 32;
/// A step of the table's rebuild takes no further connection after this many subscriptions.
const STEP_SUBSCRIPTION_COUNT: usize = 1024;

type PrefixesByConnection = BTreeMap<ConnectionKey, BTreeSet<OwnedPrefix>>;

#[derive(Default)]
struct Subscribers {
    /// Invariant: its representation depends only on its slots. The digest covers that of each item's destinations, and a
    /// learner rebuilds this set.
    daemons: DaemonSet,
    connection_counts: BTreeMap<Slot, u32>,
}

#[derive(Default, Deserialize)]
pub(super) struct Subscriptions {
    #[serde(deserialize_with = "decode_prefixes")]
    prefixes_by_connection: PrefixesByConnection,
    #[serde(skip)]
    index: SubscriptionIndex,
    /// Present during an [`export`]: the connections whose prefixes have changed since its last step.
    #[serde(skip)]
    changed_keys: Option<BTreeSet<ConnectionKey>>,
    /// Present in a decoded snapshot that has omitted the subscriptions.
    #[serde(skip)]
    pub expected_checksum: Option<u64>,
}

/// Derives from [`Subscriptions::prefixes_by_connection`].
#[derive(Default)]
struct SubscriptionIndex {
    table: PrefixTable<Subscribers>,
    subscription_count: usize,
    /// The wrapping sum of [`hash_subscription`].
    checksum: u64,
    dense_prefixes: DensePrefixes,
}

/// Builds each set at once, which takes a fraction of the comparisons of single insertions.
fn decode_prefixes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<PrefixesByConnection, D::Error> {
    let lists = BTreeMap::<ConnectionKey, Vec<OwnedPrefix>>::deserialize(deserializer)?;
    Ok(lists.into_iter().map(|(key, prefixes)| (key, BTreeSet::from_iter(prefixes))).collect())
}

fn hash_subscription((slot, connection_id): ConnectionKey, prefix: &OwnedPrefix) -> u64 {
    let mut digest = Digest::default();
    digest.add_words([slot.into(), connection_id, crc32fast::hash(prefix.prefix.as_bytes()).into()]);
    digest.add_words([prefix.shard_index, prefix.shard_count].map(u64::from));
    digest.0
}

impl SubscriptionIndex {
    fn insert_subscription(&mut self, key @ (slot, _): ConnectionKey, prefix: &OwnedPrefix) {
        self.subscription_count += 1;
        self.checksum = self.checksum.wrapping_add(hash_subscription(key, prefix));
        self.table.update_value(prefix, |Subscribers { daemons, connection_counts }| {
            *connection_counts.entry(slot).or_default() += 1;
            self.dense_prefixes.update_count(prefix, connection_counts, connection_counts[&slot]);
            daemons.insert(slot);
            true
        });
    }

    fn remove_subscription(&mut self, key @ (slot, _): ConnectionKey, prefix: &OwnedPrefix) {
        self.subscription_count -= 1;
        self.checksum = self.checksum.wrapping_sub(hash_subscription(key, prefix));
        self.table.update_value(prefix, |Subscribers { daemons, connection_counts }| {
            *connection_counts.get_mut(&slot).expect("the table has each subscription") -= 1;
            self.dense_prefixes.update_count(prefix, connection_counts, connection_counts[&slot] + 1);
            if connection_counts[&slot] == 0 {
                connection_counts.remove(&slot);
                *daemons = connection_counts.keys().copied().collect();
            }
            !connection_counts.is_empty()
        });
    }
}

impl Subscriptions {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.index.table.is_empty()
    }

    pub fn get_checksum(&self) -> u64 {
        self.index.checksum
    }

    /// Adds the daemons with a subscriber of one of the groups of `route` to `destinations`.
    pub fn add_destinations(&self, route: Route, destinations: &mut DaemonSet) {
        let mut add_daemons = |Subscribers { daemons, .. }: &Subscribers| {
            if daemons.is_bitmap() {
                *destinations = DaemonSet::from_union([&*destinations, daemons].into_iter().map(Cow::Borrowed));
            } else {
                daemons.iterate_slots().for_each(|slot| destinations.insert(slot));
            }
        };
        route.iterate_names().for_each(|name| self.index.table.for_each_match(name, &mut add_daemons));
    }

    /// Returns the deliveries that take as long as matching `route` does on every replica, or 0 unless those are dense.
    #[inline]
    pub fn estimate_matching_cost(&self, route: Route) -> usize {
        let (table, min_count) = (&self.index.table, DENSE_MEMBER_COUNT * LOOKUPS_PER_DELIVERY);
        if usize::from(route.count_groups()) * table.count_lengths() * MAX_SHARDING_COUNT < min_count {
            return 0;
        }
        let lookup_count = route.iterate_names().map(|name| table.estimate_lookup_count(name)).sum::<usize>();
        if lookup_count < min_count { 0 } else { lookup_count / LOOKUPS_PER_DELIVERY }
    }

    fn is_within_limits(&self, key: ConnectionKey, prefix: &OwnedPrefix) -> bool {
        let prefixes = self.prefixes_by_connection.get(&key);
        prefixes.is_some_and(|prefixes| prefixes.contains(prefix))
            || (self.index.subscription_count < MAX_SUBSCRIPTION_COUNT
                && prefixes.map_or(0, BTreeSet::len) < MAX_PREFIXES_PER_CONNECTION
                && self.index.table.count_other_shardings(prefix) < MAX_SHARDING_COUNT)
    }

    fn insert_subscription(&mut self, key: ConnectionKey, prefix: &OwnedPrefix) {
        if self.prefixes_by_connection.entry(key).or_default().insert(prefix.clone()) {
            self.index.insert_subscription(key, prefix);
            self.record_change(key);
        }
    }

    fn record_change(&mut self, key: ConnectionKey) {
        if let Some(keys) = &mut self.changed_keys {
            keys.insert(key);
        }
    }

    fn remove_connection(&mut self, key: ConnectionKey) {
        let prefixes = self.prefixes_by_connection.remove(&key).into_iter().flatten();
        prefixes.for_each(|prefix| self.index.remove_subscription(key, &prefix));
        self.record_change(key);
    }

    fn remove_subscription(&mut self, key: ConnectionKey, prefix: &OwnedPrefix) {
        let Some(prefixes) = self.prefixes_by_connection.get_mut(&key) else { return };
        if prefixes.remove(prefix) {
            self.index.remove_subscription(key, prefix);
        }
        if prefixes.is_empty() {
            self.prefixes_by_connection.remove(&key);
        }
        self.record_change(key);
    }
}

impl Sequencer {
    /// Returns the work for prefixes since the last call. One lookup takes about as long as applying one byte.
    #[inline]
    pub fn take_lookup_count(&self) -> usize {
        self.subscriptions.index.table.take_lookup_count()
    }

    /// Indexes a bounded number of a decoded snapshot's subscriptions, from the connection `first_key` on. Returns the
    /// `first_key` of the next step, unless the index is complete.
    pub fn index_subscriptions(&mut self, first_key: ConnectionKey) -> Option<ConnectionKey> {
        let Subscriptions { prefixes_by_connection, index, .. } = &mut self.subscriptions;
        let max_count = index.subscription_count + STEP_SUBSCRIPTION_COUNT;
        for (&key, prefixes) in prefixes_by_connection.range(first_key..) {
            if index.subscription_count >= max_count {
                return Some(key);
            }
            prefixes.iter().for_each(|prefix| index.insert_subscription(key, prefix));
            index.dense_prefixes.changed_prefixes.clear();
        }
        None
    }

    /// Applies the encoded [`ConnectionRecord`] of the connection `key`, and returns whether it completes a request.
    pub(super) fn apply_connection_record(
        &mut self,
        key: ConnectionKey,
        member: &[u8],
        encoded_record: &[u8],
    ) -> Result<bool, Malformed> {
        let record: ConnectionRecord = postcard::from_bytes(encoded_record)?;
        let is_request = record.is_request();
        match record {
            ConnectionRecord::Register { uid } => self.outcomes.register_connection(key, uid),
            ConnectionRecord::QueryOutcome { generation, connection_id } => {
                self.query_outcome(key, generation, connection_id)
            }
            ConnectionRecord::Refusal { is_denied_send: true } => self.outcomes.count_denied_send(key),
            ConnectionRecord::Refusal { is_denied_send: false } | ConnectionRecord::QueryPosition => {}
            ConnectionRecord::Subscribe { groups, prefixes, limit_bytes, is_last_record } => {
                self.subscribe_prefixes(key, prefixes, is_last_record);
                self.join_groups(key, member, &groups, limit_bytes);
            }
            ConnectionRecord::Resubscribe { mut groups, mut prefixes, leaves, limit_bytes, is_last_record } => {
                for target in self.end_left_targets(key, leaves) {
                    target.add_to_lists(&mut groups, &mut prefixes);
                }
                self.subscribe_prefixes(key, prefixes, is_last_record);
                self.join_groups(key, member, &groups, limit_bytes);
            }
            ConnectionRecord::Unsubscribe(prefix) => self.unsubscribe_prefix(key, prefix),
            ConnectionRecord::TrackedUnsubscribe { prefix, leave_id } => {
                self.record_leave(leave_id);
                self.unsubscribe_prefix(key, prefix);
            }
        }
        self.announce_changed_prefixes();
        Ok(is_request)
    }

    fn join_groups(&mut self, (slot, connection_id): ConnectionKey, member: &[u8], names: &[String], limit_bytes: u64) {
        names.iter().for_each(|name| self.join_group_within_limit(slot, connection_id, member, name, limit_bytes));
    }

    fn unsubscribe_prefix(&mut self, key: ConnectionKey, prefix: OwnedPrefix) {
        self.subscriptions.remove_subscription(key, &prefix);
        self.emit_connection_item(key, &ConnectionItem::Unsubscribed(prefix));
    }

    fn subscribe_prefixes(&mut self, key @ (slot, _): ConnectionKey, prefixes: Vec<OwnedPrefix>, is_last_record: bool) {
        let (prefixes, refused_prefixes): (Vec<_>, _) = prefixes.into_iter().partition(|prefix| {
            let is_accepted = self.subscriptions.is_within_limits(key, prefix);
            if is_accepted {
                self.subscriptions.insert_subscription(key, prefix);
            }
            is_accepted
        });
        if !prefixes.is_empty() && self.suspended_daemons.contains(slot) {
            self.send_skipped_payloads(slot, None);
        }
        let released_id = self.safe.get_released_id();
        let item = ConnectionItem::Subscribed { prefixes, refused_prefixes, released_id, is_last_record };
        self.emit_connection_item(key, &item);
    }

    /// Removes the subscriptions of the connections in `keys`, none of which gets another request ordered.
    pub(super) fn end_connections(&mut self, keys: RangeInclusive<ConnectionKey>) {
        while let Some((&key, _)) = self.subscriptions.prefixes_by_connection.range(keys.clone()).next() {
            self.subscriptions.remove_connection(key);
        }
        self.announce_changed_prefixes();
        self.record_outcomes(keys);
    }

    pub(super) fn emit_connection_item(&mut self, (slot, connection_id): ConnectionKey, item: &ConnectionItem) {
        let mut body = Vec::new();
        append_encoded(&mut body, item);
        self.emit_item(CONNECTION_ITEM, &[connection_id], body.into(), DaemonSet::from_slot(slot));
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::format::dynamic_settings::DynamicSettings;
    use crate::format::host_list::HostList;
    use crate::format::version::{SUPPORTED_VERSIONS, VersionRange};
    use crate::sequencer::GenerationSettings;

    fn build_sequencer(protocol_version: u8) -> Sequencer {
        let settings = GenerationSettings::new(DynamicSettings { protocol_version, ..DynamicSettings::default() });
        Sequencer { settings, ..Sequencer::new(1, 0, HostList::new(&[])) }
    }

    /// Bug 3011. In the last case, the version is raised during the export.
    #[test]
    fn export_has_changing_subscriptions_in_bounded_steps_from_version_9() {
        for [first_version, last_version] in [[9, 9], [8, 8], [8, 9]] {
            let (mut sequencer, mut importer) = (build_sequencer(first_version), build_sequencer(first_version));
            let build_prefix =
                |number: u64| OwnedPrefix { prefix: format!("{number:0255}"), shard_index: 0, shard_count: 1 };
            (0..20_000).for_each(|index| {
                sequencer.subscriptions.insert_subscription((0, index / 100), &build_prefix(index % 150))
            });
            sequencer.begin_export();
            sequencer.settings = build_sequencer(last_version).settings;
            for index in 0.. {
                sequencer.end_connections((0, 3 * index)..=(0, 3 * index));
                sequencer.subscriptions.remove_subscription((0, 1), &build_prefix(index));
                sequencer.subscriptions.insert_subscription((0, 2), &build_prefix(1000 + index));
                let (chunks, is_current) = sequencer.continue_export();
                assert!(chunks.iter().map(Bytes::len).sum::<usize>() < 1 << 20);
                chunks.iter().for_each(|chunk| importer.import_groups(chunk).unwrap());
                if is_current {
                    break;
                }
            }
            let snapshot = sequencer.encode_snapshot();
            assert_eq!(snapshot.len() < 1 << 10, first_version == 9, "the snapshot has {} bytes", snapshot.len());
            let decode_snapshot = || Sequencer::decode_snapshot(&snapshot, SUPPORTED_VERSIONS).unwrap();
            assert_eq!(decode_snapshot().take_groups(&mut build_sequencer(9)).is_err(), first_version == 9);
            let mut copy = decode_snapshot();
            _ = std::iter::successors(Some((0, 0)), |&key| copy.index_subscriptions(key)).count();
            copy.take_groups(&mut importer).unwrap();
            assert!(copy.subscriptions.prefixes_by_connection == sequencer.subscriptions.prefixes_by_connection);
            let items = [&mut copy, &mut sequencer].map(|each| {
                each.end_export();
                each.effects.items.take_items();
                each.end_connections((0, 0)..=(0, 150));
                (each.effects.items.count_items(), each.subscriptions.get_checksum())
            });
            assert_eq!(items[0], items[1]);
        }
    }

    /// Bug 3011.
    #[test]
    fn decoded_snapshot_is_indexed_in_bounded_steps() {
        let mut sequencer = Sequencer::new(1, 0, HostList::new(&[]));
        let shard_count = 4 * STEP_SUBSCRIPTION_COUNT as u32;
        for shard_index in 0..shard_count {
            let prefix = OwnedPrefix { prefix: "a".into(), shard_index, shard_count };
            sequencer.subscriptions.insert_subscription((0, u64::from(shard_index % 16)), &prefix);
        }
        let version = sequencer.get_settings().protocol_version;
        let versions = VersionRange { min: version, max: version };
        let mut copy = Sequencer::decode_snapshot(&sequencer.encode_snapshot(), versions).unwrap();
        let (mut next_key, mut counts) = (Some((0, 0)), Vec::new());
        while let Some(key) = next_key {
            counts.push(copy.subscriptions.index.subscription_count);
            next_key = copy.index_subscriptions(key);
        }
        assert_eq!(counts, [0, 1, 2, 3].map(|index| index * STEP_SUBSCRIPTION_COUNT));
        assert_eq!(copy.subscriptions.get_checksum(), sequencer.subscriptions.get_checksum());
    }
}
