//! A flat index of consecutive items. See `journal/item-index.md`.
//!
//! Every replica indexes every item, but writes the frames only of those for its own daemons. So an item is one row of
//! fixed size, and the messages of one record of descriptors share their holders.

use bytes::Bytes;
use ordercast_wire::event::MESSAGE_FRAME;
use ordercast_wire::frame::write_frame;
use serde::{Deserialize, Serialize};

use crate::base::daemon_set::DaemonSet;
use crate::base::digest::{Digest, flip_last_bit};
use crate::format::descriptor::{Holders, PayloadId, PayloadRef};
use crate::format::item::{SAFE_PAYLOAD_ITEM, compute_item_checksum, fold_checksum};

/// The most that an item takes in an index, without its body and the bitmap of its destinations.
pub(crate) const ITEM_BYTES: usize = size_of::<Row>() + size_of::<Bytes>();
const _: () = assert!(size_of::<Holders>() <= size_of::<Bytes>());

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Content {
    /// The frame has the position, the first `field_count` of `fields`, and the row's body.
    Frame { item_type: u8, field_count: u8, fields: [u64; 2] },
    /// A message frame whose body is outside the log.
    Payload { id: PayloadId, byte_count: u32 },
}

#[derive(Clone, Serialize, Deserialize)]
struct Row {
    position: u64,
    destinations: DaemonSet,
    /// That of the frame. It is computed at the item's creation, so a recipient also detects a change during the retention.
    checksum: [u8; 4],
    /// Into the `holders` for a payload, and otherwise into the `bodies`. An empty body has an index outside those.
    column_index: u32,
    content: Content,
}

/// Its rows ascend in position.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ItemIndex {
    rows: Vec<Row>,
    /// Each usually is part of a log entry.
    bodies: Vec<Bytes>,
    holders: Vec<Holders>,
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

    pub fn from_item(item: Item) -> Self {
        let mut index = Self::default();
        index.copy_item(item, item.destinations.clone(), Bytes::clone);
        index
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

    /// Appends an item, and returns its [`compute_item_checksum`]. At most two `fields` follow the position in its frame.
    #[inline]
    pub fn push_frame(
        &mut self,
        position: u64,
        destinations: DaemonSet,
        item_type: u8,
        fields: &[u64],
        body: Bytes,
    ) -> u64 {
        let (checksum, mut all_fields) = (compute_item_checksum(item_type, position, fields, &body), [0; 2]);
        all_fields.iter_mut().zip(fields).for_each(|(target, field)| *target = *field);
        let content = Content::Frame { item_type, field_count: fields.len() as u8, fields: all_fields };
        let column_index = self.push_body(body);
        self.rows.push(Row { position, destinations, checksum: fold_checksum(checksum), column_index, content });
        checksum
    }

    /// Like [`Self::push_frame`], for a message whose payload is outside the log.
    #[inline]
    pub fn push_payload(
        &mut self,
        position: u64,
        destinations: DaemonSet,
        (id, byte_count): (PayloadId, u32),
        holders: &Holders,
    ) -> u64 {
        let checksum = compute_item_checksum(MESSAGE_FRAME, position, &[], &[]);
        let (column_index, content) = (self.push_holders(holders), Content::Payload { id, byte_count });
        self.rows.push(Row { position, destinations, checksum: fold_checksum(checksum), column_index, content });
        checksum
    }

    /// Appends an item of another index, with other `destinations`.
    pub fn copy_item(&mut self, item: Item, destinations: DaemonSet, copy_body: impl Fn(&Bytes) -> Bytes) {
        let column_index = match item.get_holders() {
            Some(holders) => self.push_holders(holders),
            None => self.push_body(item.find_body().map(copy_body).unwrap_or_default()),
        };
        self.rows.push(Row { destinations, column_index, ..*item.row });
    }

    /// Moves the items into an index without spare capacity. This one keeps its capacity, and so stays in the cache.
    pub fn take_items(&mut self) -> Self {
        fn take_column<T>(column: &mut Vec<T>) -> Vec<T> {
            let mut taken = Vec::with_capacity(column.len());
            taken.append(column);
            taken
        }
        let Self { rows, bodies, holders } = self;
        Self { rows: take_column(rows), bodies: take_column(bodies), holders: take_column(holders) }
    }

    pub fn shrink_to_fit(&mut self) {
        self.bodies.shrink_to_fit();
        self.holders.shrink_to_fit();
    }

    #[inline]
    pub fn count_items(&self) -> usize {
        self.rows.len()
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
            if let Content::Frame { item_type: MESSAGE_FRAME | SAFE_PAYLOAD_ITEM, .. } = row.content {
                self.bodies.get_mut(row.column_index as usize).into_iter().for_each(flip_last_bit);
            }
        }
    }

    /// For tests: empties the destinations of the last message, and returns whether there is one.
    pub fn corrupt_destinations(&mut self) -> bool {
        let is_message = |row: &&mut Row| {
            matches!(row.content, Content::Frame { item_type: MESSAGE_FRAME, .. } | Content::Payload { .. })
        };
        self.rows.iter_mut().rfind(is_message).map(|row| row.destinations = DaemonSet::default()).is_some()
    }
}

impl<'a> Item<'a> {
    /// Returns the id and the size of the payload, if that is outside the log.
    #[inline]
    pub fn get_payload(self) -> Option<(PayloadId, u32)> {
        match self.row.content {
            Content::Frame { .. } => None,
            Content::Payload { id, byte_count } => Some((id, byte_count)),
        }
    }

    #[inline]
    pub fn get_payload_id(self) -> Option<PayloadId> {
        self.get_payload().map(|(id, _)| id)
    }

    #[inline]
    pub fn get_holders(self) -> Option<&'a Holders> {
        self.get_payload().and(self.index.holders.get(self.row.column_index as usize))
    }

    pub fn get_payload_ref(self) -> Option<PayloadRef> {
        let (id, byte_count) = self.get_payload()?;
        Some(PayloadRef { id, byte_count, holders: self.get_holders()?.clone() })
    }

    /// Only for a [`Content::Frame`].
    #[inline]
    fn find_body(self) -> Option<&'a Bytes> {
        self.index.bodies.get(self.row.column_index as usize)
    }

    #[inline]
    fn get_body(self) -> &'a [u8] {
        self.find_body().map_or(&[], |body| body)
    }

    /// `payload` is what [`Self::get_payload_id`] names, or empty if that is `None`.
    #[inline]
    pub fn write(self, output: &mut Vec<u8>, payload: &[u8]) {
        let (item_type, fields, body) = match &self.row.content {
            Content::Frame { item_type, field_count, fields } => {
                (*item_type, fields.get(..usize::from(*field_count)).unwrap_or(fields), self.get_body())
            }
            Content::Payload { .. } => (MESSAGE_FRAME, &[][..], payload),
        };
        write_frame(output, item_type, |output| {
            output.extend_from_slice(&self.position.to_le_bytes());
            fields.iter().for_each(|field| output.extend_from_slice(&field.to_le_bytes()));
            output.extend_from_slice(body);
            output.extend_from_slice(&self.row.checksum);
        });
    }

    /// A message counts with its size and its sender, because the sequencer only copies the rest.
    #[inline]
    pub fn hash_content(self, digest: &mut Digest) {
        match self.row.content {
            Content::Frame { item_type, fields, .. } => {
                let body = self.get_body();
                digest.add_words([(body.len() as u64) << 8 | u64::from(item_type), fields[0], fields[1]]);
                match item_type {
                    MESSAGE_FRAME | SAFE_PAYLOAD_ITEM => digest.add_prefix(body),
                    _ => digest.add_word(u32::from_le_bytes(self.row.checksum).into()),
                }
            }
            Content::Payload { id, .. } => digest.add_words([id.incarnation, id.origin_seq]),
        }
    }

    /// Like [`Self::get_memory_bytes`], until the body is copied. Each admission repeats every unreleased safe payload,
    /// and all those items share one body.
    #[inline]
    pub fn get_unshared_bytes(self) -> usize {
        match self.row.content {
            // The id is the position of the payload's first item.
            Content::Frame { item_type: SAFE_PAYLOAD_ITEM, fields: [id, _], .. } if id != self.position => ITEM_BYTES,
            _ => self.get_memory_bytes(),
        }
    }

    /// A payload outside the log counts too, so that the limits hold on each of its holders.
    #[inline]
    pub fn get_memory_bytes(self) -> usize {
        ITEM_BYTES + self.get_payload().map_or_else(|| self.get_body().len(), |(_, byte_count)| byte_count as usize)
    }
}
