//! The entries that a ring member holds, and the reassembly of incomplete ones.

use std::collections::VecDeque;

use bytes::Bytes;
use ordercast_wire::buffer::write_at;

use crate::Time;
use crate::format::datagram::Malformed;
use crate::format::messages::log::FragmentSet;

/// Entries further beyond `aru` are ignored and repaired later.
const MAX_AHEAD_ENTRY_COUNT: u64 = 1 << 15;

pub(crate) struct IncompleteEntry {
    /// Up to the highest fragment that has arrived, with zeros in the gaps.
    buffer: Vec<u8>,
    /// Zero until the first fragment arrives.
    entry_bytes: usize,
    /// The least [`Fragment::fragment_bytes`] so far, to which `missing` refers.
    pub fragment_bytes: u16,
    pub missing: FragmentSet,
    pub sender_index: Option<u16>,
    /// When the entry became known, or its latest fragment arrived, or it was last requested.
    pub updated_at: Time,
    pub request_count: u32,
}

enum Content {
    Incomplete(IncompleteEntry),
    Complete(Bytes),
}

struct Entry {
    content: Content,
    /// When the entry became known, until a fragment arrives from its sender's first transmission.
    awaited_since: Option<Time>,
    /// Whether fragments have been requested, and none of the first transmission has arrived since.
    is_requested: bool,
}

pub(crate) struct Log {
    /// The `seq` before the first of `entries`.
    base_seq: u64,
    entries: VecDeque<Entry>,
    /// Every entry up to this one has arrived.
    pub aru: u64,
    /// Size of the complete entries.
    pub byte_count: usize,
}

impl Log {
    /// Creates a log whose first entry will be `aru + 1`.
    pub fn new(aru: u64) -> Self {
        Self { base_seq: aru, entries: VecDeque::new(), aru, byte_count: 0 }
    }

    fn get_last_seq(&self) -> u64 {
        self.base_seq + self.entries.len() as u64
    }

    fn get_index(&self, seq: u64) -> Option<usize> {
        (self.base_seq < seq && seq <= self.get_last_seq()).then(|| (seq - self.base_seq - 1) as usize)
    }

    pub fn get_entry(&self, seq: u64) -> Option<&Bytes> {
        match &self.entries[self.get_index(seq)?].content {
            Content::Complete(entry) => Some(entry),
            Content::Incomplete(_) => None,
        }
    }

    /// Returns the size of the complete entries after `seq`.
    pub fn count_bytes_after(&self, seq: u64) -> usize {
        (seq.max(self.base_seq)..self.get_last_seq()).filter_map(|seq| self.get_entry(seq + 1)).map(Bytes::len).sum()
    }

    /// Notes that every entry up to `seq` exists.
    pub fn expect_entries(&mut self, now: Time, seq: u64) {
        for _ in self.get_last_seq()..seq.min(self.aru + MAX_AHEAD_ENTRY_COUNT) {
            let entry = IncompleteEntry {
                buffer: Vec::new(),
                entry_bytes: 0,
                fragment_bytes: u16::MAX,
                missing: FragmentSet::MAX,
                sender_index: None,
                updated_at: now,
                request_count: 0,
            };
            self.entries.push_back(Entry {
                content: Content::Incomplete(entry),
                awaited_since: Some(now),
                is_requested: false,
            });
        }
    }

    /// Whether the log can store the entries up to `seq`.
    pub fn can_hold(&self, seq: u64) -> bool {
        seq <= self.aru + MAX_AHEAD_ENTRY_COUNT
    }

    pub fn insert_entry(&mut self, now: Time, seq: u64, entry: Bytes) {
        self.expect_entries(now, seq);
        if let Some(index) = self.get_index(seq).filter(|_| self.get_entry(seq).is_none()) {
            self.byte_count += entry.len();
            self.entries[index].content = Content::Complete(entry);
            while self.get_entry(self.aru + 1).is_some() {
                self.aru += 1;
            }
        }
    }

    /// Returns when `seq` became known, once.
    pub fn take_awaited_since(&mut self, seq: u64) -> Option<Time> {
        self.get_index(seq).and_then(|index| self.entries[index].awaited_since.take())
    }

    /// Sets whether `seq` counts as requested, and returns the previous value.
    pub fn replace_is_requested(&mut self, seq: u64, is_requested: bool) -> bool {
        self.get_index(seq).is_some_and(|index| std::mem::replace(&mut self.entries[index].is_requested, is_requested))
    }

    /// Stores a fragment of an expected entry. A smaller size than before restarts its reassembly.
    pub fn insert_fragment(&mut self, now: Time, fragment: Fragment) -> Result<(), Malformed> {
        let Fragment { seq, entry_bytes, fragment_bytes, index, sender_index, data } = fragment;
        let fragment_bytes = usize::from(fragment_bytes.max(1));
        let (count, start) = (entry_bytes.div_ceil(fragment_bytes), index * fragment_bytes);
        if index >= count || count > FragmentSet::BITS as usize || data.len() != fragment_bytes.min(entry_bytes - start)
        {
            return Err(Malformed);
        }
        let Some(Content::Incomplete(entry)) = self.get_index(seq).map(|index| &mut self.entries[index].content) else {
            return Ok(());
        };
        if entry.entry_bytes != 0 && entry.entry_bytes != entry_bytes {
            return Err(Malformed);
        }
        if entry.entry_bytes == 0 || fragment.fragment_bytes < entry.fragment_bytes {
            entry.buffer = Vec::with_capacity(entry_bytes);
            entry.entry_bytes = entry_bytes;
            entry.fragment_bytes = fragment.fragment_bytes;
            entry.missing = FragmentSet::MAX >> (FragmentSet::BITS as usize - count);
        }
        if fragment.fragment_bytes != entry.fragment_bytes || entry.missing & (1 << index) == 0 {
            return Ok(());
        }
        write_at(&mut entry.buffer, start, data);
        entry.missing &= !(1 << index);
        (entry.sender_index, entry.updated_at, entry.request_count) = (Some(sender_index), now, 0);
        if entry.missing == 0 {
            assert_eq!(entry.buffer.len(), entry_bytes);
            let buffer = std::mem::take(&mut entry.buffer);
            self.insert_entry(now, seq, buffer.into());
        }
        Ok(())
    }

    /// Iterates over the incomplete entries among the first `scan_count` after `aru`.
    pub fn iterate_incomplete(&mut self, scan_count: usize) -> impl Iterator<Item = (u64, &mut IncompleteEntry)> {
        let entries = self.entries.range_mut((self.aru - self.base_seq) as usize..).take(scan_count);
        (self.aru + 1..).zip(entries).filter_map(|(seq, entry)| match &mut entry.content {
            Content::Incomplete(entry) => Some((seq, entry)),
            Content::Complete(_) => None,
        })
    }

    /// Discards the entries after `seq`.
    pub fn truncate(&mut self, seq: u64) {
        while self.get_last_seq() > seq.max(self.base_seq) {
            let entry = self.entries.pop_back();
            self.subtract_entry(entry);
        }
        self.aru = self.aru.min(self.get_last_seq());
        assert!(self.base_seq <= self.aru);
        debug_assert_eq!(self.byte_count, self.count_bytes_after(self.base_seq));
    }

    /// Discards entries up to `seq`, oldest first, while the log is larger than `kept_bytes`.
    pub fn trim(&mut self, seq: u64, kept_bytes: usize) {
        while self.base_seq < seq.min(self.aru)
            && self.byte_count + self.entries.len() * size_of::<Entry>() > kept_bytes
        {
            let entry = self.entries.pop_front();
            self.subtract_entry(entry);
            self.base_seq += 1;
        }
    }

    fn subtract_entry(&mut self, entry: Option<Entry>) {
        if let Some(Entry { content: Content::Complete(entry), .. }) = entry {
            self.byte_count -= entry.len();
        }
    }
}

/// One datagram of an entry.
pub(crate) struct Fragment<'a> {
    pub seq: u64,
    pub entry_bytes: usize,
    /// Size of every fragment but the last.
    pub fragment_bytes: u16,
    pub index: usize,
    pub sender_index: u16,
    pub data: &'a [u8],
}
