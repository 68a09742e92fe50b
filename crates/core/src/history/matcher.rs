//! Decides which messages a [`Filter`] selects, mostly without reading them.

use hashbrown::HashSet;

use crate::format::datagram::Malformed;
use crate::format::messages::history::Filter;
use crate::format::prefix_table::PrefixTable;
use crate::format::routing::Route;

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
}

pub(super) struct Matcher {
    name_hashes: HashSet<[u8; 4]>,
    prefixes: PrefixTable<()>,
}

impl Matcher {
    pub fn new(filter: &Filter) -> Self {
        let mut prefixes = PrefixTable::default();
        filter.prefixes.iter().for_each(|prefix| prefixes.update_value(prefix, |_| true));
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

    /// Fails if the names in the message's `body` differ from `key`, because corrupt names could hide it.
    pub fn match_body(&self, key: NameKey, body: &[u8]) -> Result<bool, Malformed> {
        let route = Route::decode(body).ok().filter(|&route| NameKey::from_route(route) == key).ok_or(Malformed)?;
        let has_hash = |name| !key.has_one_name && self.name_hashes.contains(&hash_name(name));
        Ok(self.match_key(key) == Some(true)
            || route.iterate_names().any(|name| has_hash(name) || self.has_prefix(name)))
    }

    pub fn has_prefix(&self, name: &[u8]) -> bool {
        let mut is_match = false;
        self.prefixes.for_each_match(name, |_| is_match = true);
        is_match
    }
}
