//! The origin's copies of its agreed messages, from their acceptance by the sequencer until no daemon needs them.
//!
//! In a *pass*, the origin asks its upstream page by page which of them still have an item, and frees the others.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;

use bytes::Bytes;

use crate::Time;
use crate::base::daemon_set::Slot;
use crate::base::digest::flip_last_bit;
use crate::format::descriptor::PayloadId;
use crate::format::messages::origin::{Backlog, NeededPage, OriginMessage};
use crate::format::timeouts::Timeouts;
use crate::replication::payload::PayloadStore;
use crate::transport::context::Context;

/// A pass starts once the copies have grown by this much, and by an eighth.
const MIN_GROWTH_BYTES: usize = 256 << 10;
/// What the copies may take beyond `retention_bytes`. The holders' own limits usually apply first.
const MAX_EXCESS_BYTES: usize = 8 << 20;
/// The bookkeeping of one allocation.
const ALLOCATION_BYTES: usize = 16;

struct RetainedMessage {
    origin_seq: u64,
    checksum: u32,
    /// That of the item that has confirmed it: the message itself, or the next item.
    position: Option<NonZeroU64>,
    /// `None` once it is freed. The end of the pass removes the entry.
    payload: Option<Bytes>,
    /// The CRC of `payload` alone.
    payload_checksum: u32,
    is_corrupt: bool,
    /// Whether `payload` is the allocation of this daemon's [`PayloadStore`].
    is_shared: bool,
}

/// Sums the backlogs of each recipient, which are added in the order of their positions.
#[derive(Default)]
pub(crate) struct Backlogs(BTreeMap<Slot, Backlog>);

impl Backlogs {
    pub fn add_backlog(&mut self, mut backlog: Backlog) {
        backlog.byte_count += self.0.get(&backlog.recipient).map_or(0, |earlier| earlier.byte_count);
        self.0.insert(backlog.recipient, backlog);
    }

    pub fn find_largest(&self) -> Option<Backlog> {
        self.0.values().copied().max_by_key(|backlog| backlog.byte_count)
    }
}

struct ReleaseScan {
    /// Where the requested page starts.
    start_position: u64,
    /// The first message that no page has covered.
    index: usize,
    request_at: Time,
    /// The largest one of each page so far.
    backlogs: Backlogs,
}

#[derive(Default)]
pub(crate) struct RetainedMessages {
    /// Whether the generation has had followers. Until then, every payload is in the log.
    pub is_enabled: bool,
    /// Ascending in `origin_seq`.
    messages: VecDeque<RetainedMessage>,
    byte_count: usize,
    /// The part of `byte_count` that the archive counts too, because a replica stores each payload once.
    shared_bytes: usize,
    pass: Option<ReleaseScan>,
    /// `byte_count` and the time at the end of the last pass.
    last_pass: (usize, Time),
}

fn get_memory_bytes(payload: &[u8]) -> usize {
    size_of::<RetainedMessage>() + ALLOCATION_BYTES + payload.len()
}

impl RetainedMessages {
    pub fn add_message(&mut self, origin_seq: u64, checksum: u32, payload: Box<[u8]>) {
        self.byte_count += get_memory_bytes(&payload);
        let (payload_checksum, payload) = (crc32fast::hash(&payload), Some(payload.into()));
        self.messages.push_back(RetainedMessage {
            origin_seq,
            checksum,
            position: None,
            payload,
            payload_checksum,
            is_corrupt: false,
            is_shared: false,
        });
    }

    pub fn get_unshared_bytes(&self) -> usize {
        self.byte_count - self.shared_bytes
    }

    #[inline]
    fn find_index(&self, origin_seq: u64) -> Option<usize> {
        match self.messages.back() {
            Some(last) if last.origin_seq == origin_seq => Some(self.messages.len() - 1),
            Some(last) if last.origin_seq > origin_seq => {
                self.messages.binary_search_by_key(&origin_seq, |message| message.origin_seq).ok()
            }
            _ => None,
        }
    }

    /// Notes that the item at `position` has confirmed the request with `origin_seq`.
    #[inline]
    pub fn set_position(&mut self, origin_seq: u64, position: u64) {
        if let Some(index) = self.find_index(origin_seq) {
            self.messages[index].position = NonZeroU64::new(position);
        }
    }

    pub fn get_payload(&self, id: PayloadId) -> Option<&[u8]> {
        let message = &self.messages[self.find_index(id.origin_seq)?];
        message.payload.as_deref().filter(|_| message.checksum == id.checksum && !message.is_corrupt)
    }

    /// Makes the copy of `id` count as absent if it has changed since it was added.
    pub fn verify_payload(&mut self, id: PayloadId) {
        let Some(message) = self.find_index(id.origin_seq).map(|index| &mut self.messages[index]) else { return };
        message.is_corrupt =
            message.payload.as_ref().is_some_and(|payload| crc32fast::hash(payload) != message.payload_checksum);
    }

    /// For tests: changes every copy.
    pub fn corrupt_payloads(&mut self) {
        self.messages.iter_mut().filter_map(|message| message.payload.as_mut()).for_each(flip_last_bit);
    }

    fn find_first_position(&self) -> Option<u64> {
        self.messages.iter().filter_map(|message| message.position).min().map(NonZeroU64::get)
    }

    /// Returns the request for the next page, if it is due.
    pub fn poll_query(&mut self, context: &mut Context, incarnation: u64) -> Option<OriginMessage> {
        if self.pass.is_none() {
            let (last_bytes, last_at) = self.last_pass;
            let has_grown = self.byte_count >= last_bytes + MIN_GROWTH_BYTES.max(last_bytes / 8);
            let interval = if has_grown { Timeouts::MIN_RELEASE_INTERVAL } else { Timeouts::MAX_RELEASE_INTERVAL };
            if self.messages.is_empty() || !context.check_deadline(last_at + context.get_duration(interval)) {
                return None;
            }
            self.last_pass.1 = context.now;
            self.pass = Some(ReleaseScan {
                start_position: self.find_first_position()?,
                index: 0,
                request_at: context.now,
                backlogs: Backlogs::default(),
            });
        }
        let ReleaseScan { start_position, request_at, .. } = self.pass.as_mut()?;
        let is_due = context.check_interval(request_at, context.get_duration(Timeouts::ORIGIN_RETRY_INTERVAL));
        is_due.then_some(OriginMessage::Query { incarnation, start_position: *start_position })
    }

    /// Frees the messages that `page` covers and does not list, and shares the others' payloads with `store`. Returns a
    /// report if the pass ends above the limit.
    pub fn handle_page(
        &mut self,
        context: &mut Context,
        page: &NeededPage,
        store: Option<&PayloadStore>,
    ) -> Option<OriginMessage> {
        let pass = self.pass.as_mut().filter(|pass| pass.start_position == page.start_position)?;
        page.largest_backlog.into_iter().for_each(|backlog| pass.backlogs.add_backlog(backlog));
        let needed_seqs = page.list_origin_seqs();
        for message in self.messages.range_mut(pass.index..) {
            match message.position.map(NonZeroU64::get) {
                Some(position) if position > page.end_position => break,
                Some(position) if position >= page.start_position => {
                    let RetainedMessage { origin_seq, checksum, payload, is_shared, .. } = message;
                    let id = PayloadId { incarnation: page.incarnation, origin_seq: *origin_seq, checksum: *checksum };
                    if let Some(freed) = payload.take_if(|_| needed_seqs.binary_search(origin_seq).is_err()) {
                        self.byte_count -= get_memory_bytes(&freed);
                        self.shared_bytes -= if *is_shared { freed.len() } else { 0 };
                    } else if let Some(payload) = payload.as_mut().filter(|_| !*is_shared)
                        && let Some(stored) = store.and_then(|store| store.share_payload(id))
                    {
                        self.shared_bytes += stored.len();
                        (*payload, *is_shared) = (stored, true);
                    }
                }
                // It has waited behind a safe message, or has passed one that did.
                _ => {}
            }
            pass.index += 1;
        }
        context.wake_now();
        if !page.is_last && pass.index < self.messages.len() {
            (pass.start_position, pass.request_at) = (page.end_position + 1, context.now);
            return None;
        }
        let largest_backlog = pass.backlogs.find_largest();
        self.messages.retain(|message| message.payload.is_some());
        if self.messages.capacity() > 4 * self.messages.len() {
            self.messages.shrink_to(2 * self.messages.len());
        }
        (self.pass, self.last_pass) = (None, (self.byte_count, context.now));
        if self.byte_count <= context.config.tuning.retention_bytes + MAX_EXCESS_BYTES {
            return None;
        }
        largest_backlog.map(OriginMessage::OverLimit)
    }
}
