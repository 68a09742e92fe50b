//! Decides which messages a [`Filter`] selects, mostly without reading them.

use std::ops::ControlFlow;

use hashbrown::HashSet;

use crate::format::datagram::Malformed;
use crate::format::messages::history::Filter;
use crate::format::prefix_table::PrefixTable;
use crate::format::routing::Route;

/// Costs are in sent or delivered bytes. A lookup of a name or a prefix takes about this much CPU time.
pub(super) const LOOKUP_COST: usize = 4;
/// Decoding the names of a message takes as long as this many lookups.
const BODY_LOOKUP_COUNT: usize = 2;
/// The range of the lookups of prefixes that a server spends on one message.
const MIN_LOOKUP_COUNT: usize = 64;
const MAX_LOOKUP_COUNT: usize = 4096;

/// Stands for the group names of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct NameKey {
    /// The CRC-32 of the only name, or else of the encoding of all names.
    hash: [u8; 4],
    has_one_name: bool,
}

pub(super) fn hash_name(name: &[u8]) -> [u8; 4] {
    crc32fast::hash(name).to_le_bytes()
}

impl NameKey {
    #[inline]
    pub fn from_route(route: Route) -> Self {
        let (names, has_one_name) = (route.get_encoded_names(), route.count_groups() == 1);
        Self { hash: hash_name(names.get(usize::from(has_one_name)..).unwrap_or_default()), has_one_name }
    }

    #[inline]
    pub fn to_bits(self) -> u64 {
        u64::from(u32::from_le_bytes(self.hash)) | u64::from(self.has_one_name) << 32
    }

    #[cfg(test)]
    pub fn from_bits(bits: u64) -> Self {
        Self { hash: (bits as u32).to_le_bytes(), has_one_name: bits >> 32 != 0 }
    }
}

pub(super) struct Matcher {
    name_hashes: HashSet<[u8; 4]>,
    prefixes: PrefixTable<()>,
}

impl Matcher {
    /// Returns about the memory of the matcher of `filter`.
    pub fn estimate_bytes(filter: &Filter) -> usize {
        8 * filter.name_hashes.len() + filter.prefixes.iter().map(|each| 128 + each.prefix.len()).sum::<usize>()
    }

    /// Returns the cost of [`Self::new`].
    pub fn estimate_cost(filter: &Filter) -> usize {
        Self::estimate_bytes(filter) / 4
    }

    pub fn new(filter: &Filter) -> Self {
        let mut prefixes = PrefixTable::default();
        // In this order, each `shard_count` is appended to those of its text.
        let mut sorted = Vec::from_iter(&filter.prefixes);
        sorted.sort_unstable_by_key(|prefix| prefix.shard_count);
        sorted.into_iter().for_each(|prefix| prefixes.update_value(prefix, |_| true));
        Self { name_hashes: filter.name_hashes.iter().copied().collect(), prefixes }
    }

    /// Returns the result of [`Self::match_body`], if `key` alone determines it.
    #[inline]
    pub fn match_key(&self, key: NameKey) -> Option<bool> {
        match (key.has_one_name, self.prefixes.is_empty()) {
            (true, _) if self.name_hashes.contains(&key.hash) => Some(true),
            (true, true) => Some(false),
            (false, true) if self.name_hashes.is_empty() => Some(false),
            _ => None,
        }
    }

    /// Returns whether a server selects the message, and the cost of that decision. It also selects one whose prefixes
    /// would cost more than sending it, so only the reader's daemon does that work.
    ///
    /// Fails if the names in the message's `body` differ from `key`, because corrupt names could hide it.
    pub fn match_body(&self, key: NameKey, body: &[u8]) -> Result<(bool, usize), Malformed> {
        let route = Route::decode(body).ok().filter(|&route| NameKey::from_route(route) == key).ok_or(Malformed)?;
        let (mut lookup_count, max_count) = (0, (body.len() / LOOKUP_COST).clamp(MIN_LOOKUP_COUNT, MAX_LOOKUP_COUNT));
        let has_hash = |name| !key.has_one_name && self.name_hashes.contains(&hash_name(name));
        let is_selected = self.match_key(key) == Some(true)
            || route.iterate_names().any(|name| has_hash(name) || self.has_prefix(name, &mut lookup_count, max_count));
        // The checksums of the names take about one lookup for each 32 bytes.
        lookup_count += BODY_LOOKUP_COUNT + route.get_encoded_names().len() / 32 + usize::from(route.count_groups());
        Ok((is_selected, LOOKUP_COST * lookup_count))
    }

    /// Returns whether a prefix matches `name`, or `lookup_count` has exceeded `max_count` in the search for one.
    pub fn has_prefix(&self, name: &[u8], lookup_count: &mut usize, max_count: usize) -> bool {
        let result = self.prefixes.try_for_each_lookup(name, |value| {
            *lookup_count += 1;
            if value.is_some() || *lookup_count > max_count {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        });
        result.is_break()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use ordercast_wire::subscription::Prefix;

    use super::*;

    const TEXT: &str = "depot/aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa";

    /// Returns 1,024 prefixes of 32 nested texts. Each needs a lookup for a name of [`build_body`], and none matches one.
    pub fn list_nested_prefixes() -> Vec<Prefix<'static>> {
        let build_prefix = |index: u32| {
            let shard_count = u32::MAX - index % 32;
            Prefix { prefix: &TEXT[..6 + index as usize / 32], shard_index: 0, shard_count }
        };
        (0..1024).map(build_prefix).collect()
    }

    /// Returns the sender and the names of a message to 64 groups.
    pub fn build_body() -> Vec<u8> {
        let mut body = [&[0; 9][..], b"\x01a", &[0, 64]].concat();
        for name in (0..64).map(|index| format!("{TEXT}{index}")) {
            body.push(name.len() as u8);
            body.extend_from_slice(name.as_bytes());
        }
        body
    }

    /// Bug 3005.
    #[test]
    fn server_selects_a_message_instead_of_spending_more_on_its_prefixes() {
        let (body, prefixes) = (build_body(), list_nested_prefixes());
        let key = NameKey::from_route(Route::decode(&body).unwrap());
        for (prefix_count, is_selection_expected) in [(4, false), (prefixes.len(), true)] {
            let prefixes = prefixes[..prefix_count].iter().map(|&prefix| prefix.into()).collect();
            let matcher = Matcher::new(&Filter { prefixes, ..Filter::default() });
            let (is_selected, cost) = matcher.match_body(key, &body).unwrap();
            assert_eq!(is_selected, is_selection_expected);
            assert!(
                (4 * 64 * LOOKUP_COST..2 * body.len()).contains(&cost),
                "cost = {cost} for {prefix_count} prefixes"
            );
        }
    }
}
