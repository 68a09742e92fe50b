//! Passes the last committed items on while the ring does not work, so that the survivors of a lost ring end at the same
//! position. See `journal/bug-109-survivors-differ.md`.
//!
//! Upstreams and feeders are assigned only through the log, so without a ring a daemon asks every replica in turn for its
//! next items. Committed items are final, so this needs no quorum. The replicas keep no state for it.

use std::net::SocketAddr;

use ordercast_wire::frame::peek_frame;

use crate::Time;
use crate::clients::delivery::Delivery;
use crate::format::datagram::{Control, Malformed};
use crate::format::item_index::Item;
use crate::format::messages::item_recovery::{ItemChunk, ItemCursor, ItemRequest};
use crate::format::timeouts::Timeouts;
use crate::replica::ReplicatedState;
use crate::replication::stream::PayloadSource;
use crate::transport::context::Context;

/// The replicas that a daemon asks in each round.
const REPLICAS_PER_ROUND: usize = 16;
const MAX_CHUNK_BYTES: usize = 8 << 10;
/// The missing payloads that one request makes a replica fetch.
const MAX_FETCH_COUNT: usize = 1024;

fn iterate_missing_items(replicated: &ReplicatedState, cursor: ItemCursor) -> Option<impl Iterator<Item = Item<'_>>> {
    let sequencer = &replicated.sequencer;
    // A restored daemon can lack items that are freed.
    let slot = sequencer.find_slot(cursor.incarnation)?;
    if sequencer.get_daemon(slot).consumed_position > cursor.position {
        return None;
    }
    let start = cursor.position.max(sequencer.acked_positions[usize::from(slot)]);
    Some(replicated.store.iterate_after(start).filter(move |item| item.destinations.contains(slot)))
}

/// Whether this replica has an item that follows `cursor`, with or without its payload.
pub(crate) fn has_next_item(replicated: &ReplicatedState, cursor: ItemCursor) -> bool {
    iterate_missing_items(replicated, cursor).is_some_and(|mut items| items.next().is_some())
}

/// Returns the bytes at `cursor`, up to the first item whose payload is missing, and starts to fetch those.
pub(crate) fn read_chunk(
    replicated: &ReplicatedState,
    payloads: &mut impl PayloadSource,
    cursor: ItemCursor,
) -> Option<ItemChunk> {
    let mut items = iterate_missing_items(replicated, cursor)?;
    let (mut frames, end) = (Vec::new(), cursor.offset.saturating_add(MAX_CHUNK_BYTES));
    while frames.len() < end
        && let Some(item) = items.next()
    {
        let Some(payload) = item.get_payload_id().map_or(Some(&[][..]), |id| payloads.get_payload(id)) else {
            let needed = [item].into_iter().chain(items).filter_map(|item| item.get_payload_ref());
            needed.take(MAX_FETCH_COUNT).for_each(|payload| _ = payloads.request_payload(&payload));
            break;
        };
        item.write(&mut frames, payload);
        // A valid offset is within the first item. Another one could have the whole backlog encoded.
        if frames.len() <= cursor.offset {
            return None;
        }
    }
    let bytes = frames.get(cursor.offset..end.min(frames.len())).filter(|bytes| !bytes.is_empty())?;
    Some(ItemChunk { cursor, bytes: bytes.to_vec() })
}

/// A daemon's end.
#[derive(Default)]
pub(crate) struct ItemRecovery {
    /// The start of the frame that follows the item at `position`.
    partial_frame: Vec<u8>,
    position: u64,
    /// The replica that has sent the last chunk, when to ask it next, and until when.
    source: Option<(SocketAddr, Time, Time)>,
    round_at: Time,
    /// Where the rounds continue in the list of replicas.
    replica_index: usize,
}

impl ItemRecovery {
    fn update_cursor(&mut self, delivery: &Delivery, incarnation: u64) -> ItemCursor {
        if std::mem::replace(&mut self.position, delivery.get_consumed_position()) != self.position {
            self.partial_frame.clear();
        }
        ItemCursor { incarnation, position: self.position, offset: self.partial_frame.len() }
    }

    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        delivery: &mut Delivery,
        incarnation: u64,
        (source, chunk): (SocketAddr, ItemChunk),
    ) -> Result<(), Malformed> {
        if chunk.cursor != self.update_cursor(delivery, incarnation) {
            return Ok(());
        }
        self.partial_frame.extend_from_slice(&chunk.bytes);
        let mut offset = 0;
        while let Some(frame) = peek_frame(&self.partial_frame[offset..]) {
            delivery.defer_item(frame)?;
            offset += frame.len();
        }
        self.partial_frame.drain(..offset);
        self.position = delivery.get_consumed_position();
        self.source = Some((source, context.now, context.now + context.get_duration(Timeouts::ITEM_RECOVERY_INTERVAL)));
        context.wake_now();
        Ok(())
    }

    /// Asks for the next items, once the upstream has been silent since `heard_at` for long enough.
    pub fn poll_requests(
        &mut self,
        context: &mut Context,
        delivery: &Delivery,
        heard_at: Time,
        (incarnation, member_epoch): (u64, Option<u32>),
    ) {
        // Other timers wake a daemon whose upstream is silent.
        let is_due = context.now - heard_at >= context.get_recovery_delay()
            && delivery.position == delivery.get_consumed_position();
        let Some(ring) = delivery.ring.as_ref().filter(|_| is_due) else { return };
        let mut destinations = Vec::new();
        self.source.take_if(|(_, _, expires_at)| *expires_at <= context.now);
        if let Some((source, request_at, _)) = &mut self.source
            && context.check_interval(request_at, context.get_max_retry_interval())
        {
            destinations.push(*source);
        }
        if context.check_interval(&mut self.round_at, context.get_duration(Timeouts::ITEM_RECOVERY_INTERVAL)) {
            let replicas = ring.members.iter().chain(&delivery.followers).map(|&(_, address)| address);
            let replicas = Vec::from_iter(replicas.filter(|&address| address != context.config.address));
            for _ in 0..replicas.len().min(REPLICAS_PER_ROUND) {
                self.replica_index = (self.replica_index + 1) % replicas.len();
                destinations.push(replicas[self.replica_index]);
            }
        }
        let request =
            ItemRequest { cursor: self.update_cursor(delivery, incarnation), item_epoch: ring.epoch, member_epoch };
        context.broadcast_control(&destinations, &Control::ItemRequest(request));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::datagram::Identity;
    use crate::format::descriptor::{PayloadId, PayloadRef};
    use crate::format::host_list::HostList;
    use crate::format::record::ControlRecord;
    use crate::sequencer::Sequencer;

    struct NoPayloads;

    impl PayloadSource for NoPayloads {
        fn get_payload(&self, _: PayloadId) -> Option<&[u8]> {
            None
        }

        fn request_payload(&mut self, _: &PayloadRef) -> bool {
            false
        }

        fn is_lost(&self, _: PayloadId) -> bool {
            false
        }
    }

    /// Bug 4803.
    #[test]
    fn offset_beyond_the_first_item_gets_no_chunk() {
        let mut replicated = ReplicatedState::new(Sequencer::new(1, 0, HostList::new(&[])), 0, 0, Default::default());
        replicated.sequencer.apply_control(ControlRecord::Admit(Identity::build_for_test(1)));
        replicated.store.push_items(replicated.sequencer.effects.items.take_items());
        let read_bytes = |offset| {
            read_chunk(&replicated, &mut NoPayloads, ItemCursor { incarnation: 1, position: 0, offset })
                .map(|chunk| chunk.bytes)
        };
        let bytes = read_bytes(0).unwrap();
        let frame_bytes = peek_frame(&bytes).unwrap().len();
        assert!(frame_bytes < bytes.len());
        assert_eq!(read_bytes(frame_bytes - 1).as_deref(), Some(&bytes[frame_bytes - 1..]));
        assert_eq!(read_bytes(frame_bytes), None);
    }
}
