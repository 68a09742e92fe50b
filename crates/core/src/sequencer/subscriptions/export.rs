//! From protocol version 9, an [export](crate::sequencer::export) has the subscriptions, which can take 17 MB, and the
//! snapshot has only their checksum. The prefixes of one connection pass like one group, under a name that no group has.

use std::collections::BTreeSet;

use ordercast_wire::limits::DIRECT_ADDRESS_PREFIX;
use serde::{Serialize, Serializer};

use super::{PrefixesByConnection, Subscriptions};
use crate::format::datagram::Malformed;
use crate::format::prefix_table::OwnedPrefix;
use crate::format::routing::GroupName;
use crate::sequencer::ConnectionKey;

pub(in crate::sequencer) const EXPORTED_SUBSCRIPTIONS_VERSION: u8 = 9;

/// The names have the order of the keys.
fn encode_name((slot, connection_id): ConnectionKey) -> GroupName {
    [DIRECT_ADDRESS_PREFIX as u8].into_iter().chain(slot.to_be_bytes()).chain(connection_id.to_be_bytes()).collect()
}

/// Returns `None` for the name of a group.
pub(in crate::sequencer) fn decode_name(name: &[u8]) -> Option<ConnectionKey> {
    let (slot, connection_id) = name.strip_prefix(&[DIRECT_ADDRESS_PREFIX as u8])?.split_first_chunk()?;
    Some((u16::from_be_bytes(*slot), u64::from_be_bytes(connection_id.try_into().ok()?)))
}

impl Serialize for Subscriptions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.changed_keys {
            Some(_) => PrefixesByConnection::new().serialize(serializer),
            None => self.prefixes_by_connection.serialize(serializer),
        }
    }
}

impl Subscriptions {
    /// Returns the names of all connections with a prefix.
    pub fn begin_export(&mut self) -> BTreeSet<GroupName> {
        self.changed_keys = Some(BTreeSet::new());
        self.prefixes_by_connection.keys().copied().map(encode_name).collect()
    }

    pub fn end_export(&mut self) {
        self.changed_keys = None;
    }

    pub fn take_changed_names(&mut self) -> impl Iterator<Item = GroupName> + use<> {
        self.changed_keys.as_mut().map(std::mem::take).into_iter().flatten().map(encode_name)
    }

    pub fn count_subscriptions(&self) -> usize {
        self.index.subscription_count
    }

    pub fn list_prefixes(&self, key: ConnectionKey) -> Vec<&OwnedPrefix> {
        self.prefixes_by_connection.get(&key).into_iter().flatten().collect()
    }

    /// Returns the checksum, if a snapshot omits the subscriptions.
    pub fn find_exported_checksum(&self) -> Option<u64> {
        self.changed_keys.is_some().then_some(self.index.checksum)
    }

    pub fn replace_prefixes(&mut self, key: ConnectionKey, prefixes: Vec<OwnedPrefix>) {
        self.remove_connection(key);
        prefixes.iter().for_each(|prefix| self.index.insert_subscription(key, prefix));
        self.prefixes_by_connection.extend((!prefixes.is_empty()).then(|| (key, BTreeSet::from_iter(prefixes))));
        self.index.dense_prefixes.changed_prefixes.clear();
    }

    /// Completes a decoded snapshot that has omitted the subscriptions.
    pub fn take_imported(&mut self, imported: &mut Self) -> Result<(), Malformed> {
        match self.expected_checksum {
            Some(checksum) if checksum != imported.index.checksum => return Err(Malformed),
            Some(_) => *self = std::mem::take(imported),
            None => {}
        }
        Ok(())
    }

    /// Each element frees one subscription, or those of one text.
    pub fn into_garbage(self) -> impl Iterator<Item = ()> {
        self.prefixes_by_connection.into_values().flatten().map(drop).chain(self.index.table.into_garbage())
    }
}
