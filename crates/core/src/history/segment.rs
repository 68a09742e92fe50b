//! The unit in which the history is stored, discarded and copied: the messages of one shard in one span.
//!
//! Each message has a *link* from the position of the previous message, of any shard, to its own. The links of a range
//! add up to the link across it only if no message is missing or repeated, so no daemon needs an index of the others.

use ordercast_wire::Reader;
use smallvec::SmallVec;

use super::matcher::NameKey;
use crate::base::daemon_set::Slot;
use crate::base::time::SignedTime;
use crate::format::datagram::{Malformed, append_encoded};
use crate::format::messages::history::Span;
use crate::format::routing::Route;
use crate::{Time, Tuning};

/// A segment takes no further message once its bodies would exceed this size.
pub(super) const SEGMENT_BYTES: usize = 256 << 10;

/// A sum of plain distances would let a repeated message cancel a missing one.
#[inline]
pub(super) fn compute_link(previous_position: u64, position: u64) -> u64 {
    let mix_bits = |value: u64| {
        let product = value.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (product ^ product >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93)
    };
    mix_bits(position).wrapping_sub(mix_bits(previous_position))
}

/// A message, and what the history stores with it.
pub(super) struct Entry<'a> {
    pub position: u64,
    pub previous_position: u64,
    /// Empty for a message whose payload was in the log.
    pub holders: &'a [Slot],
    /// The sender, the content and their checksum.
    pub body: &'a [u8],
}

impl Entry<'_> {
    /// Appends what precedes the body in a reply.
    pub fn write_header(&self, output: &mut Vec<u8>) {
        append_encoded(output, &(self.position, self.position - self.previous_position, self.holders, self.body.len()));
    }

    /// Calls `visit` with each entry of a complete reply.
    pub fn decode_entries(
        mut bytes: &[u8],
        mut visit: impl FnMut(Entry) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        while !bytes.is_empty() {
            let ((position, distance, holders, body_bytes), rest) =
                postcard::take_from_bytes::<(u64, u64, SmallVec<[Slot; 8]>, usize)>(bytes)?;
            let mut reader = Reader(rest);
            let previous_position = position.checked_sub(distance).ok_or(Malformed)?;
            visit(Entry { position, previous_position, holders: &holders, body: reader.read_bytes(body_bytes)? })?;
            bytes = reader.0;
        }
        Ok(())
    }
}

pub(super) struct Row {
    pub position: u64,
    pub previous_position: u64,
    pub name_key: NameKey,
    /// The result of [`Self::compute_parity`] when the row was added.
    parity: u8,
    holder_count: u16,
    holders_start: u32,
    /// The body starts at the previous row's end.
    body_end: u32,
}

const _: () = assert!(size_of::<Row>() == 32);

impl Row {
    /// Returns the XOR of all bytes of the other fields.
    #[inline]
    fn compute_parity(&self) -> u8 {
        let offsets = u64::from(self.holders_start ^ self.body_end) ^ u64::from(self.holder_count);
        let bits = self.position ^ self.previous_position ^ self.name_key.to_bits() ^ offsets;
        [32, 16, 8].into_iter().fold(bits, |bits, shift| bits ^ bits >> shift) as u8
    }

    /// A changed `name_key` would hide the message from a filter, although its link still counts.
    #[inline]
    pub fn is_parity_valid(&self) -> bool {
        self.parity == self.compute_parity()
    }
}

pub(super) struct Segment {
    pub span: Span,
    /// If it is known: the position of the last message of any shard up to `span.through`.
    pub last_message_position: Option<u64>,
    /// When the first message and the last were applied. Without a message, both are when the span last grew.
    pub times: [SignedTime; 2],
    pub rows: Vec<Row>,
    /// Consecutive rows share equal lists.
    holders: Vec<Slot>,
    bodies: Vec<u8>,
}

impl Segment {
    /// Creates an empty segment that follows the message at `position`.
    pub fn new(now: Time, position: u64) -> Self {
        Self {
            span: Span { after: position, through: position },
            last_message_position: Some(position),
            times: [now.into(); 2],
            rows: Vec::new(),
            holders: Vec::new(),
            bodies: Vec::new(),
        }
    }

    /// Allocates what `previous` has needed, so that a steady load causes no reallocation. It uses `spare_buffer`, a result
    /// of [`Self::into_buffer`], if that has the right capacity.
    pub fn reserve_like(&mut self, previous: &Segment, spare_buffer: Vec<u8>) {
        let body_bytes = previous.bodies.len().next_power_of_two().min(SEGMENT_BYTES);
        if spare_buffer.capacity() == body_bytes {
            self.bodies = spare_buffer;
        }
        self.rows.reserve_exact(previous.rows.len() + previous.rows.len() / 4);
        self.holders.reserve_exact(previous.holders.len() + previous.holders.len() / 4);
        self.bodies.reserve_exact(body_bytes);
    }

    /// Returns the empty allocation of the bodies, unless it exceeds [`SEGMENT_BYTES`].
    pub fn into_buffer(mut self) -> Vec<u8> {
        self.bodies.clear();
        if self.bodies.capacity() <= SEGMENT_BYTES { self.bodies } else { Vec::new() }
    }

    /// Frees the spare capacity, unless that is small.
    pub fn shrink_capacity(&mut self) {
        if 8 * self.bodies.len() < 7 * self.bodies.capacity() {
            self.bodies.shrink_to_fit();
        }
        if 3 * self.rows.len() < 2 * self.rows.capacity() {
            self.rows.shrink_to_fit();
            self.holders.shrink_to_fit();
        }
    }

    #[inline]
    pub fn get_memory_bytes(&self) -> usize {
        let index_bytes = self.rows.capacity() * size_of::<Row>() + self.holders.capacity() * size_of::<Slot>();
        size_of::<Self>() + index_bytes + self.bodies.capacity()
    }

    #[inline]
    pub fn has_space_for(&self, tuning: &Tuning, body: &[u8]) -> bool {
        self.bodies.len() + body.len() <= tuning.scale_size(SEGMENT_BYTES)
    }

    /// `entry` follows the other rows. The caller has verified its checksum.
    #[inline]
    pub fn push_entry(&mut self, Entry { position, previous_position, holders, body }: Entry) {
        let route = Route::decode(body).unwrap_or(Route::from_names(0, &[]));
        // With AVX-512, a `memcmp` of no bytes at an empty vector's dangling pointer takes over 100 ns.
        if !holders.is_empty() && !self.holders.ends_with(holders) {
            self.holders.extend_from_slice(holders);
        }
        if self.bodies.capacity() < self.bodies.len() + body.len() {
            let capacity = (2 * self.bodies.capacity()).min(SEGMENT_BYTES).max(self.bodies.len() + body.len());
            self.bodies.reserve_exact(capacity - self.bodies.len());
        }
        self.bodies.extend_from_slice(body);
        let row = Row {
            position,
            previous_position,
            name_key: NameKey::from_route(route),
            parity: 0,
            holder_count: holders.len() as u16,
            holders_start: (self.holders.len() - holders.len()) as u32,
            body_end: self.bodies.len() as u32,
        };
        self.rows.push(Row { parity: row.compute_parity(), ..row });
    }

    /// Returns the index of the first row after `position`.
    pub fn find_row_after(&self, position: u64) -> usize {
        self.rows.partition_point(|row| row.position <= position)
    }

    #[inline]
    pub fn get_entry(&self, index: usize) -> Entry<'_> {
        let row = &self.rows[index];
        let body_start = index.checked_sub(1).map_or(0, |previous| self.rows[previous].body_end);
        Entry {
            position: row.position,
            previous_position: row.previous_position,
            holders: &self.holders[row.holders_start as usize..][..row.holder_count.into()],
            body: &self.bodies[body_start as usize..row.body_end as usize],
        }
    }

    /// Iterates over the holders of all messages, with repetitions.
    pub fn iterate_holders(&self) -> impl Iterator<Item = Slot> + '_ {
        self.holders.iter().copied()
    }

    /// Returns the position of the last message of any shard up to `position`, if this segment shows it.
    pub fn find_last_message(&self, position: u64) -> Option<u64> {
        let candidate = match self.rows.get(self.rows.partition_point(|row| row.position < position)) {
            Some(row) if row.position == position => Some(position),
            Some(row) => Some(row.previous_position),
            None => self.last_message_position,
        };
        candidate.filter(|&candidate| candidate <= position)
    }

    /// Removes the positions after `position`, which is that of a message.
    pub fn truncate_span(&mut self, position: u64) {
        self.rows.truncate(self.find_row_after(position));
        self.bodies.truncate(self.rows.last().map_or(0, |row| row.body_end as usize));
        (self.span.through, self.last_message_position) = (position, Some(position));
    }

    /// For tests: changes the last byte of each body.
    pub fn corrupt_bodies(&mut self) {
        self.rows.iter().for_each(|row| self.bodies[row.body_end as usize - 1] ^= 1);
    }
}
