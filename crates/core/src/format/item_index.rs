//! A flat index of consecutive items. See `journal/item-index.md`.
//!
//! Every replica indexes every item, but writes the frames only of those for its own daemons. So an item is one row of
//! fixed size, and the messages of one record of descriptors share their holders.

use std::cell::Cell;
use std::mem::{replace, take};

use bytes::Bytes;
use ordercast_wire::event::MESSAGE_FRAME;
use ordercast_wire::frame::write_frame;
use serde::{Deserialize, Serialize};

use crate::base::daemon_set::DaemonSet;
use crate::base::digest::{Digest, flip_last_bit};
use crate::format::descriptor::{Holders, PayloadId, PayloadRef};
use crate::format::item::{SAFE_PAYLOAD_ITEM, compute_item_checksum, compute_sum_term};

/// The most that an item takes in an index, without its body and the bitmap of its destinations.
pub(crate) const ITEM_BYTES: usize = size_of::<Row>() + size_of::<Bytes>();
const _: () = assert!(size_of::<Holders>() <= size_of::<Bytes>());
/// About one in this many payloads outside the log has a recipient on a given replica.
const PAYLOADS_PER_COPY: usize = 16;

/// One layout serves a frame and a payload outside the log, so that the passes over all rows need no branch.
#[derive(Clone, Serialize, Deserialize)]
struct Content {
    is_payload: bool,
    item_type: u8,
    /// The frame has the position, this many of `words`, and the body or the payload.
    field_count: u8,
    /// For a payload: its `incarnation` and `origin_seq`.
    words: [u64; 2],
    /// For a payload: the `checksum` of its id. For a body: its first bytes, which identify the sender of a message.
    key: u32,
    /// The size of the body or the payload.
    byte_count: u32,
    /// That of the frame. It is computed at the item's creation, so a recipient also detects a change during the retention.
    checksum: u32,
    /// Into the `holders` for a payload, and otherwise into the `bodies`. An empty body has an index outside those.
    column_index: u32,
    /// See [`Item::mark_local`].
    #[serde(skip)]
    is_local: Cell<bool>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Row {
    position: u64,
    destinations: DaemonSet,
    content: Content,
}

/// Its rows ascend in position.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ItemIndex {
    rows: Vec<Row>,
    /// Each usually is part of a log entry.
    bodies: Vec<Bytes>,
    holders: Vec<Holders>,
    /// The sum of [`Item::get_unshared_bytes`].
    #[serde(skip)]
    unshared_bytes: usize,
    /// The part of that for payloads outside the log.
    #[serde(skip)]
    payload_bytes: usize,
    /// The items that [`Self::iterate_new_items`] has returned.
    #[serde(skip)]
    visited_count: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct Item<'a> {
    pub position: u64,
    pub destinations: &'a DaemonSet,
    row: &'a Row,
    index: &'a ItemIndex,
}

impl ItemIndex {
    pub fn with_capacity(item_count: usize) -> Self {
        Self { rows: Vec::with_capacity(item_count), ..Self::default() }
    }

    #[inline]
    fn push_body(&mut self, body: Bytes) -> u32 {
        if body.is_empty() {
            return u32::MAX;
        }
        self.bodies.push(body);
        self.bodies.len() as u32 - 1
    }

    #[inline]
    fn push_holders(&mut self, holders: &Holders) -> u32 {
        if self.holders.last() != Some(holders) {
            self.holders.push(holders.clone());
        }
        self.holders.len() as u32 - 1
    }

    #[inline(always)]
    fn push_row(&mut self, position: u64, destinations: DaemonSet, content: Content) {
        self.unshared_bytes += content.get_unshared_bytes(position);
        self.payload_bytes += content.byte_count as usize * usize::from(content.is_payload);
        self.rows.push(Row { position, destinations, content });
    }

    /// At most two `fields` follow the position in the frame.
    #[inline(always)]
    pub fn push_frame(&mut self, position: u64, destinations: DaemonSet, item_type: u8, fields: &[u64], body: Bytes) {
        let content = Content {
            is_payload: false,
            item_type,
            field_count: fields.len() as u8,
            words: [0, 1].map(|index| fields.get(index).copied().unwrap_or(0)),
            key: body.first_chunk().map_or(0, |prefix| u32::from_le_bytes(*prefix)),
            byte_count: body.len() as u32,
            checksum: compute_item_checksum(item_type, position, fields, &body),
            column_index: self.push_body(body),
            is_local: Cell::new(false),
        };
        self.push_row(position, destinations, content);
    }

    /// Appends a message whose payload is outside the log.
    #[inline(always)]
    pub fn push_payload(
        &mut self,
        position: u64,
        destinations: DaemonSet,
        (id, byte_count): (PayloadId, u32),
        holders: &Holders,
    ) {
        let content = Content {
            is_payload: true,
            item_type: MESSAGE_FRAME,
            field_count: 0,
            words: [id.incarnation, id.origin_seq],
            key: id.checksum,
            byte_count,
            checksum: compute_item_checksum(MESSAGE_FRAME, position, &[], &[]),
            column_index: self.push_holders(holders),
            is_local: Cell::new(false),
        };
        self.push_row(position, destinations, content);
    }

    /// Appends an item of another index, with other `destinations`.
    pub fn copy_item(&mut self, item: Item, destinations: DaemonSet, copy_body: impl Fn(&Bytes) -> Bytes) {
        let column_index = match item.get_holders() {
            Some(holders) => self.push_holders(holders),
            None => self.push_body(item.find_body().map(copy_body).unwrap_or_default()),
        };
        self.push_row(item.position, destinations, Content { column_index, ..item.row.content.clone() });
    }

    /// Moves the items into an index without spare capacity. This one keeps its capacity, and so stays in the cache.
    pub fn take_items(&mut self) -> Self {
        fn take_column<T>(column: &mut Vec<T>) -> Vec<T> {
            let mut taken = Vec::with_capacity(column.len());
            taken.append(column);
            taken
        }
        let (unshared_bytes, visited_count) = (take(&mut self.unshared_bytes), take(&mut self.visited_count));
        let Self { rows, bodies, holders, payload_bytes, .. } = self;
        Self {
            rows: take_column(rows),
            bodies: take_column(bodies),
            holders: take_column(holders),
            unshared_bytes,
            payload_bytes: take(payload_bytes),
            visited_count,
        }
    }

    pub fn shrink_to_fit(&mut self) {
        self.bodies.shrink_to_fit();
        self.holders.shrink_to_fit();
    }

    #[inline]
    pub fn count_items(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn get_unshared_bytes(&self) -> usize {
        self.unshared_bytes
    }

    /// The part of [`Self::get_unshared_bytes`] that is for payloads outside the log.
    #[inline]
    pub fn get_payload_bytes(&self) -> usize {
        self.payload_bytes
    }

    /// Estimates the bytes that a replica touches to serve these items. It copies few of the payloads outside the log.
    #[inline]
    pub fn estimate_work_bytes(&self) -> usize {
        self.unshared_bytes - self.payload_bytes + self.payload_bytes / PAYLOADS_PER_COPY
    }

    /// Returns 0 if the index is empty.
    #[inline]
    pub fn get_last_position(&self) -> u64 {
        self.rows.last().map_or(0, |row| row.position)
    }

    /// Iterates over the items, without the first `skipped_count`.
    #[inline]
    pub fn iterate_items(&self, skipped_count: usize) -> impl Iterator<Item = Item<'_>> {
        let rows = self.rows[skipped_count..].iter();
        rows.map(|row| Item { position: row.position, destinations: &row.destinations, row, index: self })
    }

    /// Iterates over the items that were appended since the last call.
    #[inline]
    pub fn iterate_new_items(&mut self) -> impl Iterator<Item = Item<'_>> {
        let skipped_count = replace(&mut self.visited_count, self.rows.len());
        self.iterate_items(skipped_count)
    }

    #[inline]
    pub fn iterate_after(&self, position: u64) -> impl Iterator<Item = Item<'_>> {
        let is_earlier = |row: &Row| row.position <= position;
        let has_earlier = self.rows.first().is_some_and(is_earlier);
        self.iterate_items(if has_earlier { self.rows.partition_point(is_earlier) } else { 0 })
    }

    /// One for each run of payloads with the same holders.
    pub fn get_holders(&self) -> &[Holders] {
        &self.holders
    }

    /// For tests: changes the bodies of the messages.
    pub fn corrupt_messages(&mut self) {
        for row in &self.rows {
            if let Content { is_payload: false, item_type: MESSAGE_FRAME | SAFE_PAYLOAD_ITEM, .. } = row.content {
                self.bodies.get_mut(row.content.column_index as usize).into_iter().for_each(flip_last_bit);
            }
        }
    }

    /// For tests: empties the destinations of the last message, and returns whether there is one.
    pub fn corrupt_destinations(&mut self) -> bool {
        let is_message = |row: &&mut Row| row.content.item_type == MESSAGE_FRAME;
        self.rows.iter_mut().rfind(is_message).map(|row| row.destinations = DaemonSet::default()).is_some()
    }
}

impl<'a> Item<'a> {
    /// Returns the id and the size of the payload, if that is outside the log.
    #[inline]
    pub fn get_payload(self) -> Option<(PayloadId, u32)> {
        let Content { is_payload, words: [incarnation, origin_seq], key: checksum, byte_count, .. } = self.row.content;
        is_payload.then_some((PayloadId { incarnation, origin_seq, checksum }, byte_count))
    }

    #[inline]
    pub fn get_payload_id(self) -> Option<PayloadId> {
        self.get_payload().map(|(id, _)| id)
    }

    #[inline]
    pub fn get_holders(self) -> Option<&'a Holders> {
        self.get_payload().and(self.index.holders.get(self.row.content.column_index as usize))
    }

    /// Notes that this replica stores or awaits the payload. It has nothing to free for any other item.
    #[inline]
    pub fn mark_local(self) {
        self.row.content.is_local.set(true);
    }

    #[inline]
    pub fn is_local(self) -> bool {
        self.row.content.is_local.get()
    }

    /// Returns what a fetch needs, and so also does [`Self::mark_local`].
    pub fn get_payload_ref(self) -> Option<PayloadRef> {
        self.mark_local();
        let (id, byte_count) = self.get_payload()?;
        Some(PayloadRef { id, byte_count, holders: self.get_holders()?.clone() })
    }

    /// Not for a payload.
    #[inline]
    fn find_body(self) -> Option<&'a Bytes> {
        self.index.bodies.get(self.row.content.column_index as usize)
    }

    /// `payload` is what [`Self::get_payload_id`] names, or empty if that is `None`.
    #[inline]
    pub fn write(self, output: &mut Vec<u8>, payload: &[u8]) {
        let Content { is_payload, item_type, field_count, words, checksum, .. } = self.row.content;
        let body = if is_payload { payload } else { self.find_body().map_or(&[][..], |body| body) };
        write_frame(output, item_type, |output| {
            output.extend_from_slice(&self.position.to_le_bytes());
            words.iter().take(field_count.into()).for_each(|field| output.extend_from_slice(&field.to_le_bytes()));
            output.extend_from_slice(body);
            output.extend_from_slice(&checksum.to_le_bytes());
        });
    }

    /// See [`compute_sum_term`].
    #[inline]
    pub fn get_sum_term(self) -> u64 {
        compute_sum_term(self.position, self.row.content.checksum)
    }

    /// A message counts with its size and its sender, because the sequencer only copies the rest.
    #[inline]
    pub fn compute_hash(self) -> u64 {
        let Content { item_type, words, key, byte_count, checksum, .. } = self.row.content;
        let mut digest = Digest(self.position);
        digest.add_words([
            u64::from(key) << 32 | u64::from(item_type),
            u64::from(byte_count) << 32 | u64::from(checksum),
        ]);
        digest.add_words(words);
        self.destinations.add_to_digest(&mut digest);
        digest.0
    }

    #[inline]
    pub fn get_unshared_bytes(self) -> usize {
        self.row.content.get_unshared_bytes(self.position)
    }

    /// A payload outside the log counts too, so that the limits hold on each of its holders.
    #[inline]
    pub fn get_memory_bytes(self) -> usize {
        ITEM_BYTES + self.row.content.byte_count as usize
    }
}

impl Content {
    /// Like [`Item::get_memory_bytes`], until the body is copied. Each admission repeats every unreleased safe payload,
    /// and all those items share one body.
    #[inline]
    fn get_unshared_bytes(&self, position: u64) -> usize {
        // The id is the position of the payload's first item.
        let is_repeated = self.item_type == SAFE_PAYLOAD_ITEM && self.words[0] != position;
        ITEM_BYTES + if is_repeated { 0 } else { self.byte_count as usize }
    }
}
