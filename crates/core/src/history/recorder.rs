//! Appends to a replica's store the messages that it has anyway, so that the history needs no traffic of its own.

use bytes::Bytes;

use super::backfill::Backfill;
use super::positions::PositionIndex;
use super::segment::Entry;
use super::store::HistoryStore;
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::item_index::ItemIndex;
use crate::format::message_checksum::is_message_checksum_valid;
use crate::format::messages::history::{MessagePosition, Shard};
use crate::replication::payload::PayloadStore;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// Belongs to one term as a replica.
pub(crate) struct Recorder {
    pub store: HistoryStore,
    /// That of the open [`Shard::Holder`].
    slot: Option<Slot>,
    /// Whether [`Shard::Log`] is open.
    records_log: bool,
    last_message_position: u64,
}

impl Recorder {
    /// The next items follow the state of `sequencer`. `store` is that of this daemon's earlier terms.
    pub fn new(now: Time, mut store: HistoryStore, sequencer: &Sequencer, incarnation: u64) -> Self {
        let (slot, position) = (sequencer.find_slot(incarnation), sequencer.last_message_position);
        if let Some(shard) = slot.map(Shard::Holder) {
            store.open_shard(now, shard, position);
            store.extend_shard(now, shard, sequencer.position, position);
        }
        Self { store, slot, records_log: false, last_message_position: position }
    }

    fn iterate_open_shards(&self) -> impl Iterator<Item = Shard> + use<> {
        self.slot.map(Shard::Holder).into_iter().chain(self.records_log.then_some(Shard::Log))
    }

    /// Ends the term, in which this replica has applied the items up to `position`, and has stored `payloads`.
    pub fn into_store(mut self, context: &Context, position: u64, payloads: &PayloadStore) -> HistoryStore {
        self.iterate_open_shards().for_each(|shard| self.store.close_shard(shard));
        self.store.positions = None;
        if let Some(slot) = self.slot.filter(|_| payloads.unordered_bytes > 0) {
            self.store.backfill = Some(Backfill::new(context, slot, position, self.store.backfill));
        }
        self.store
    }

    /// Makes a ring member record the messages in the log and the positions of the others, for the rest of its term. Its sequencer is at `position`.
    #[inline]
    pub fn open_log_shard(&mut self, now: Time, position: u64) {
        if !std::mem::replace(&mut self.records_log, true) {
            self.store.open_shard(now, Shard::Log, self.last_message_position);
            self.store.extend_shard(now, Shard::Log, position, self.last_message_position);
            self.store.positions = Some(PositionIndex::new(position));
        }
    }

    /// Records the messages among the new `items` of `sequencer`.
    pub fn record_items(
        &mut self,
        context: &Context,
        sequencer: &Sequencer,
        items: &ItemIndex,
        payloads: &PayloadStore,
    ) {
        let mut inline_messages = sequencer.effects.inline_messages.iter().peekable();
        for item in items.iterate_items(0) {
            let Some((id, holders)) = item.get_payload_id().zip(item.get_holders()) else { continue };
            while let Some(message) = inline_messages.next_if(|(position, _)| *position < item.position) {
                self.record_inline_message(context, message);
            }
            if let Some(slot) = self.slot.filter(|slot| holders.slots.contains(slot)) {
                self.record_message(
                    context,
                    Shard::Holder(slot),
                    item.position,
                    &holders.slots,
                    payloads.get_payload(id),
                );
            }
            let previous_position = std::mem::replace(&mut self.last_message_position, item.position);
            if let Some(positions) = &mut self.store.positions {
                let message = MessagePosition { position: item.position, previous_position, id };
                positions.push_message(context.now, sequencer, holders, message);
            }
        }
        inline_messages.for_each(|message| self.record_inline_message(context, message));
        debug_assert_eq!(self.last_message_position, sequencer.last_message_position);
        for shard in self.iterate_open_shards() {
            self.store.extend_shard(context.now, shard, sequencer.position, self.last_message_position);
        }
    }

    #[inline]
    fn record_inline_message(&mut self, context: &Context, (position, body): &(u64, Bytes)) {
        // The entry's checksum has just been verified, but a safe message has waited since its own.
        if self.records_log {
            let body = Some(&body[..]).filter(|body| self.store.is_enabled() && is_message_checksum_valid(body));
            self.record_message(context, Shard::Log, *position, &[], body);
        }
        self.last_message_position = *position;
    }

    /// `body` is `None` if this replica has no valid copy.
    #[inline]
    fn record_message(
        &mut self,
        context: &Context,
        shard: Shard,
        position: u64,
        holders: &[Slot],
        body: Option<&[u8]>,
    ) {
        let previous_position = self.last_message_position;
        if !self.store.is_enabled() {
            self.store.expired_position = position;
        }
        match body.filter(|_| self.store.is_enabled()) {
            Some(body) => self.store.push_entry(context, shard, Entry { position, previous_position, holders, body }),
            None => self.store.skip_message(context.now, shard, position, previous_position),
        }
    }
}
