//! The payloads that one replica has. Each stays while an item refers to it, or a later item can.
//!
//! A payload that differs from its checksum counts as absent, so a fetch replaces it with another daemon's copy.

use std::cell::Cell;

use bytes::Bytes;
use hashbrown::HashMap;

use crate::Time;
use crate::base::daemon_set::DaemonSet;
use crate::base::digest::flip_last_bit;
use crate::format::descriptor::PayloadId;
use crate::format::message_checksum::is_message_checksum_valid;
use crate::replication::stream::PAYLOAD_ENTRY_BYTES;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// The tables keep this capacity when they are nearly empty.
const RETAINED_ENTRY_COUNT: usize = 4096;
/// Recovered payloads take at most `retention_bytes` divided by this.
const RECOVERED_DIVISOR: usize = 8;

#[derive(Clone, Copy)]
enum State {
    Unordered,
    /// `is_duty` is whether the log counts on this replica as a holder.
    Ordered {
        is_duty: bool,
    },
}

pub(super) struct Entry {
    bytes: Bytes,
    state: State,
    /// While it is unordered: the replicas that this one has sent the payload, if it is the origin's upstream.
    recipients: Option<Box<DaemonSet>>,
    /// Whether the last read has found that `bytes` differ from the checksum at their end.
    is_corrupt: Cell<bool>,
}

impl Entry {
    fn new(bytes: Bytes, state: State) -> Self {
        Self { bytes, state, recipients: None, is_corrupt: Cell::new(false) }
    }

    #[inline]
    pub fn read_bytes(&self) -> Option<&[u8]> {
        self.is_corrupt.set(!is_message_checksum_valid(&self.bytes));
        (!self.is_corrupt.get()).then_some(&self.bytes)
    }
}

#[derive(Default)]
pub(crate) struct PayloadStore {
    entries: HashMap<PayloadId, Entry>,
    /// Includes each unordered entry, with a position at which its origin was admitted.
    unordered: Vec<(PayloadId, u64)>,
    pub unordered_bytes: usize,
    /// The size of all `entries`.
    entry_bytes: usize,
    /// The entries with `is_duty`.
    duty_count: usize,
    /// The entries of this daemon's earlier terms as a replica, each table with the time at which it is freed.
    inherited: Vec<(HashMap<PayloadId, Entry>, Time)>,
    /// Payloads from resubmissions, each with the time at which it is freed. This replica cannot tell whether an item
    /// still refers to one, and the replacements of the holders copy it long before that time.
    recovered: HashMap<PayloadId, (Entry, Time)>,
    recovered_bytes: usize,
    /// The payloads that have arrived after their items, since the last [`Self::take_fetched_bytes`].
    fetched_bytes: usize,
}

impl PayloadStore {
    #[inline]
    fn iterate_copies(&self, id: PayloadId) -> impl Iterator<Item = &Entry> {
        let tables = std::iter::once(&self.entries).chain(self.inherited.iter().map(|(entries, _)| entries));
        let recovered = std::iter::once_with(move || self.recovered.get(&id)).flatten().map(|(entry, _)| entry);
        tables.filter_map(move |entries| entries.get(&id)).chain(recovered)
    }

    #[inline]
    pub fn get_payload(&self, id: PayloadId) -> Option<&[u8]> {
        self.iterate_copies(id).find_map(Entry::read_bytes)
    }

    /// Computes no checksum, so only a copy that an earlier read has rejected counts as absent.
    pub(super) fn has_payload(&self, id: PayloadId) -> bool {
        self.iterate_copies(id).any(|entry| !entry.is_corrupt.get())
    }

    /// Whether an entry of the present term takes memory for `id`.
    pub fn contains_payload(&self, id: PayloadId) -> bool {
        self.entries.contains_key(&id)
    }

    pub fn take_fetched_bytes(&mut self) -> usize {
        std::mem::take(&mut self.fetched_bytes)
    }

    /// Frees the ordered payload `id`, unless the log counts on this replica for it.
    pub fn remove_spare_copy(&mut self, id: PayloadId) {
        if matches!(self.entries.get(&id), Some(Entry { state: State::Ordered { is_duty: false }, .. })) {
            self.remove_payload(id);
        }
    }

    /// Returns a further reference to the payload's allocation.
    pub fn share_payload(&self, id: PayloadId) -> Option<Bytes> {
        self.entries.get(&id).map(|entry| entry.bytes.clone())
    }

    /// Estimates the memory of the present term's ordered payloads.
    pub fn estimate_ordered_bytes(&self) -> usize {
        self.entry_bytes.saturating_sub(self.unordered_bytes) + PAYLOAD_ENTRY_BYTES * self.entries.len()
    }

    pub fn count_payloads(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn insert_unordered(&mut self, id: PayloadId, known_position: u64, bytes: &[u8]) {
        self.insert_shared(id, known_position, || Bytes::copy_from_slice(bytes));
    }

    fn insert_shared(&mut self, id: PayloadId, known_position: u64, get_bytes: impl FnOnce() -> Bytes) -> &mut Entry {
        self.entries.entry(id).or_insert_with(|| {
            let bytes = get_bytes();
            self.unordered.push((id, known_position));
            self.unordered_bytes += bytes.len();
            self.entry_bytes += bytes.len();
            Entry::new(bytes, State::Unordered)
        })
    }

    /// Stores a payload of one of this upstream's daemons, and returns its `recipients` unless it is ordered.
    pub(super) fn insert_own(&mut self, id: PayloadId, known_position: u64, bytes: &Bytes) -> Option<&mut DaemonSet> {
        let entry = self.insert_shared(id, known_position, || bytes.clone());
        matches!(entry.state, State::Unordered).then(|| &mut **entry.recipients.get_or_insert_default())
    }

    pub(super) fn insert_ordered(&mut self, id: PayloadId, bytes: &[u8], is_duty: bool) {
        self.fetched_bytes += bytes.len() + PAYLOAD_ENTRY_BYTES;
        let create_entry = |state| Entry::new(Bytes::copy_from_slice(bytes), state);
        let entry = self.entries.entry(id).or_insert_with(|| {
            self.entry_bytes += bytes.len();
            create_entry(State::Ordered { is_duty: false })
        });
        if entry.is_corrupt.get() {
            self.entry_bytes = self.entry_bytes + bytes.len() - entry.bytes.len();
            *entry = create_entry(entry.state);
        }
        self.mark_ordered(id, || is_duty);
    }

    pub(super) fn insert_recovered(&mut self, context: &Context, id: PayloadId, bytes: Bytes) {
        if !self.has_payload(id)
            && !self.recovered.contains_key(&id)
            && self.recovered_bytes < context.config.tuning.retention_bytes / RECOVERED_DIVISOR
        {
            self.recovered_bytes += bytes.len();
            let entry = Entry::new(bytes, State::Ordered { is_duty: false });
            self.recovered.insert(id, (entry, context.now + context.config.settings.removal_timeout));
        }
    }

    pub(super) fn is_ordered(&self, id: PayloadId) -> bool {
        matches!(self.entries.get(&id), Some(Entry { state: State::Ordered { .. }, .. }))
    }

    /// Keeps the payload until [`Self::remove_payload`]. Returns its entry, and its `recipients` at the first call.
    #[inline]
    pub(super) fn mark_ordered(
        &mut self,
        id: PayloadId,
        is_duty: impl FnOnce() -> bool,
    ) -> Option<(&Entry, Option<Box<DaemonSet>>)> {
        let (entry, is_duty) = (self.entries.get_mut(&id)?, is_duty());
        let was_duty = matches!(entry.state, State::Ordered { is_duty: true });
        self.duty_count += usize::from(is_duty && !was_duty);
        if let State::Unordered = std::mem::replace(&mut entry.state, State::Ordered { is_duty: is_duty || was_duty }) {
            self.unordered_bytes -= entry.bytes.len();
        }
        let recipients = entry.recipients.take();
        Some((entry, recipients))
    }

    /// Makes this replica a holder of `id`, and returns whether it has the payload.
    pub(super) fn adopt_payload(&mut self, id: PayloadId) -> bool {
        if self.mark_ordered(id, || true).is_some_and(|(entry, _)| !entry.is_corrupt.get()) {
            return true;
        }
        let Some(bytes) = self.get_payload(id).map(<[u8]>::to_vec) else { return false };
        self.insert_ordered(id, &bytes, true);
        true
    }

    /// Whether the log counts on this replica for a payload, or may have in an earlier term.
    pub(super) fn has_duties(&self) -> bool {
        self.duty_count > 0 || !self.inherited.is_empty()
    }

    #[inline]
    pub(super) fn remove_payload(&mut self, id: PayloadId) {
        let entry = self.entries.remove(&id);
        self.entry_bytes -= entry.as_ref().map_or(0, |entry| entry.bytes.len());
        match entry {
            Some(Entry { state: State::Ordered { is_duty }, .. }) => self.duty_count -= usize::from(is_duty),
            Some(Entry { bytes, .. }) => self.unordered_bytes -= bytes.len(),
            None => {}
        }
    }

    /// Whether the log may still order a payload that was sent at `position` or earlier, as of the last sweep.
    pub(super) fn has_unordered_payloads(&self, position: u64) -> bool {
        self.unordered.iter().any(|&(_, known_position)| known_position <= position)
    }

    pub(super) fn needs_sweep(&self) -> bool {
        !self.unordered.is_empty()
            || !self.inherited.is_empty()
            || !self.recovered.is_empty()
            || self.entries.capacity() > 4 * RETAINED_ENTRY_COUNT
    }

    /// Frees the unordered payloads that no item can refer to. Those of earlier terms stay while `is_handing_over`.
    pub(super) fn sweep_payloads(&mut self, now: Time, sequencer: &Sequencer, is_handing_over: bool) {
        let mut unordered = std::mem::take(&mut self.unordered);
        unordered.retain(|&(id, known_position)| {
            let is_unordered = matches!(self.entries.get(&id), Some(Entry { state: State::Unordered, .. }));
            let is_kept = is_unordered && sequencer.can_order_payload(id, known_position);
            if is_unordered && !is_kept {
                self.remove_payload(id);
            }
            is_kept
        });
        self.unordered = unordered;
        self.inherited.retain(|&(_, expires_at)| is_handing_over || now < expires_at);
        let expired = self.recovered.extract_if(|_, (_, expires_at)| *expires_at <= now);
        self.recovered_bytes -= expired.map(|(_, (entry, _))| entry.bytes.len()).sum::<usize>();
        self.recovered.shrink_to(2 * self.recovered.len());
        if self.entries.capacity() > 8 * self.entries.len() {
            self.entries.shrink_to(RETAINED_ENTRY_COUNT.max(2 * self.entries.len()));
            self.unordered.shrink_to(RETAINED_ENTRY_COUNT);
        }
    }

    /// Keeps the payloads of `former` for fetches until `expires_at`.
    pub fn inherit_payloads(&mut self, former: PayloadStore, expires_at: Time) {
        (self.recovered, self.recovered_bytes) = (former.recovered, former.recovered_bytes);
        self.inherited = former.inherited;
        if !former.entries.is_empty() {
            self.inherited.push((former.entries, expires_at));
        }
    }

    /// Keeps the payloads of the earlier terms at least until `time`.
    pub fn keep_inherited_payloads(&mut self, time: Time) {
        self.inherited.iter_mut().for_each(|(_, expires_at)| *expires_at = time.max(*expires_at));
    }

    /// For tests: changes every payload of the present term.
    pub fn corrupt_payloads(&mut self) {
        self.entries.values_mut().for_each(|entry| flip_last_bit(&mut entry.bytes));
    }

    /// Each element frees one payload.
    pub fn into_garbage(self) -> impl Iterator<Item = ()> {
        self.inherited.into_iter().flat_map(|(entries, _)| entries).chain(self.entries).map(drop)
    }
}
