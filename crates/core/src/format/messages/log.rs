//! The messages that forward records to the log, and request its missing entries.

use serde::{Deserialize, Serialize};

use crate::base::daemon_set::{DaemonSet, Slot};

/// Each daemon in `slots` has consumed an item at `position` or later. A safe message waits only for the lowest
/// acknowledgement, so this stands for many, and is small enough for every entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AckFloor {
    pub slots: DaemonSet,
    pub position: u64,
}

impl AckFloor {
    /// Returns the floor of `acks`, each with its slot and a position that the daemon has consumed.
    pub fn from_acks(acks: impl Iterator<Item = (Slot, u64)>) -> Option<Self> {
        let mut slots = DaemonSet::default();
        let position = acks.inspect(|&(slot, _)| slots.insert(slot)).map(|(_, position)| position).min()?;
        Some(Self { slots, position })
    }

    pub fn iterate_acks(&self) -> impl Iterator<Item = (Slot, u64)> {
        self.slots.iterate_slots().map(|slot| (slot, self.position))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ForwardedRecords {
    /// How many of the sender's forwarded records precede these.
    pub preceding_count: u64,
    #[serde(with = "serde_bytes")]
    pub records: Vec<u8>,
    /// The sender orders the acknowledgements themselves at its own visit.
    pub ack_floor: Option<AckFloor>,
}

/// Consecutive client records of one follower.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecordRun {
    /// That of the follower's own feed, also after a relay.
    pub feed_number: u64,
    /// The epoch that the follower has applied. In the next one it submits again what the log lacks.
    pub epoch: u32,
    /// The total size of its earlier records on that feed.
    pub offset: u64,
    #[serde(with = "serde_bytes")]
    pub records: Vec<u8>,
}

/// A copy of what a follower sends through its relay, for the member that feeds the relay. One with late acknowledgements
/// and no records goes to all members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Shortcut {
    pub generation: u64,
    pub run: RecordRun,
    /// See [`ControlRecord::Acknowledge`](crate::format::record::ControlRecord::Acknowledge).
    pub acks: Vec<(Slot, u64, u64)>,
}

/// Identifies the first records that one member has forwarded in this epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecordPrefix {
    pub record_count: u64,
    /// A member that is restored from a snapshot can forward other records under the same numbers.
    pub checksum: u32,
}

impl RecordPrefix {
    pub fn append_record(&mut self, record: &[u8]) {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.update(record);
        *self = Self { record_count: self.record_count.wrapping_add(1), checksum: hasher.finalize() };
    }
}

/// A bit for each fragment of an entry.
pub(crate) type FragmentSet = u128;

/// The request for one entry.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct MissingFragments {
    pub seq: u64,
    pub fragments: FragmentSet,
    /// The size to which `fragments` refers. A holder with a lower limit sends the whole entry.
    pub fragment_bytes: u16,
    /// Whether the requests have had no answer for `SUSPECT_TRANSMISSION_COUNT` times.
    pub is_path_suspect: bool,
}
