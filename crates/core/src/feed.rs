//! Sends the items that most leaves of a ring member need once, by IP multicast. See `journal/safe-payloads.md`.
//!
//! Those items form the member's *feed*. A leaf's batch has references to the feed instead of their bytes, and the leaf
//! expands it before its channel sees it. A reference to missing bytes leaves a gap, which the channel repairs by unicast
//! as it repairs any other loss.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use ordercast_wire::Reader;
use zerocopy::IntoBytes;

use crate::channel::Channel;
use crate::context::Context;
use crate::datagram::{ChannelBody, ChannelHeader, FeedHeader, Kind, Malformed, compute_digest};
use crate::{Time, Tuning};

/// A piece of a packed batch starts with 16 bits: the length of a literal, or this value for a reference.
const REFERENCE_TAG: u16 = u16::MAX;
/// The tag, the 64-bit offset in the feed and a 32-bit length.
const REFERENCE_BYTES: usize = 14;
/// Beyond this many datagrams of either kind, a leaf drops the oldest.
const MAX_DATAGRAM_COUNT: usize = 2048;
/// How long a batch waits for feed datagrams that were sent just before it.
const REORDER_DELAY: Duration = Duration::from_micros(100);

/// Returns the group of the ring member at `upstream`: `stream_multicast_address`, with a hash in its low 16 bits.
/// A collision only costs the leaves the decryption of another member's feed.
pub(crate) fn derive_feed_address(tuning: &Tuning, upstream: SocketAddr) -> Option<SocketAddr> {
    let base = tuning.stream_multicast_address?;
    let hash = compute_digest(upstream.to_string().bytes()) as u32 & 0xffff;
    Some((Ipv4Addr::from_bits(base.ip().to_bits() & !0xffff | hash), base.port()).into())
}

pub(crate) struct FeedWriter {
    address: SocketAddr,
    /// The offset of `unsent_bytes`. Its start is random, so that a later feed of the same member does not overlap.
    sent_offset: u64,
    unsent_bytes: Vec<u8>,
    packed_bytes: Vec<u8>,
}

impl FeedWriter {
    /// Returns `None` without a `stream_multicast_address`.
    pub fn new(context: &mut Context) -> Option<Self> {
        let address = derive_feed_address(&context.config.tuning, context.config.address)?;
        let sent_offset = context.random.u64(..u64::MAX / 2);
        Some(Self { address, sent_offset, unsent_bytes: Vec::new(), packed_bytes: Vec::new() })
    }

    /// Returns the offset of the next item, and the buffer to append it to. Returns `None` while that is full.
    pub fn reserve_item(&mut self) -> Option<(u64, &mut Vec<u8>)> {
        const MAX_UNSENT_BYTES: usize = 256 << 10;
        (self.unsent_bytes.len() < MAX_UNSENT_BYTES)
            .then(|| (self.sent_offset + self.unsent_bytes.len() as u64, &mut self.unsent_bytes))
    }

    /// Precedes each batch that may refer to the new items.
    pub fn send_items(&mut self, context: &mut Context) {
        if self.unsent_bytes.is_empty() {
            return;
        }
        context.output.begin_datagrams(&[self.address]);
        for data in self.unsent_bytes.chunks(context.config.settings.max_datagram_bytes - size_of::<FeedHeader>()) {
            let header = FeedHeader { kind: Kind::Feed, offset: self.sent_offset.into() };
            context.output.push_datagram(header.as_bytes(), data);
            self.sent_offset += data.len() as u64;
        }
        self.unsent_bytes.clear();
    }

    /// `header` is that of the batch's first byte.
    pub fn begin_batch<'a, 'b>(
        &'a mut self,
        context: &'a mut Context<'b>,
        destination: SocketAddr,
        header: ChannelHeader,
    ) -> BatchPacker<'a, 'b> {
        context.output.begin_datagrams(&[destination]);
        let max_bytes = context.config.settings.max_datagram_bytes - size_of::<ChannelHeader>();
        let header = ChannelHeader { body: ChannelBody::Packed, ..header };
        BatchPacker { context, header, body: &mut self.packed_bytes, max_bytes, expanded_bytes: 0, reference_end: None }
    }
}

/// Fills datagrams with pieces. Each datagram can be expanded without the others.
pub(crate) struct BatchPacker<'a, 'b> {
    context: &'a mut Context<'b>,
    header: ChannelHeader,
    body: &'a mut Vec<u8>,
    max_bytes: usize,
    /// The stream bytes that `body` stands for.
    expanded_bytes: usize,
    /// The end of the last piece in the feed, if it is a reference.
    reference_end: Option<u64>,
}

impl BatchPacker<'_, '_> {
    #[inline]
    pub fn push_piece(&mut self, feed_offset: Option<u64>, mut bytes: &[u8]) {
        let Some(feed_offset) = feed_offset else {
            while !bytes.is_empty() {
                self.reserve_bytes(3);
                let literal =
                    bytes.split_off(..bytes.len().min(self.max_bytes - self.body.len() - 2)).unwrap_or_default();
                self.body.extend_from_slice(&(literal.len() as u16).to_le_bytes());
                self.body.extend_from_slice(literal);
                (self.expanded_bytes, self.reference_end) = (self.expanded_bytes + literal.len(), None);
            }
            return;
        };
        match self.body.last_chunk_mut().filter(|_| self.reference_end == Some(feed_offset)) {
            Some(length) => *length = (u32::from_le_bytes(*length) + bytes.len() as u32).to_le_bytes(),
            None => {
                self.reserve_bytes(REFERENCE_BYTES);
                self.body.extend_from_slice(&REFERENCE_TAG.to_le_bytes());
                self.body.extend_from_slice(&feed_offset.to_le_bytes());
                self.body.extend_from_slice(&(bytes.len() as u32).to_le_bytes());
            }
        }
        self.expanded_bytes += bytes.len();
        self.reference_end = Some(feed_offset + bytes.len() as u64);
    }

    /// Pads a nearly full datagram with zeros, which are empty literals, because GSO needs equal sizes.
    fn reserve_bytes(&mut self, byte_count: usize) {
        if self.body.len() + byte_count > self.max_bytes {
            self.body.resize(self.max_bytes, 0);
            self.send_datagram();
        }
    }

    pub fn send_datagram(&mut self) {
        self.context.output.push_datagram(self.header.as_bytes(), self.body);
        self.header.offset += self.expanded_bytes as u64;
        self.header.sent_bytes -= self.expanded_bytes as u32;
        self.body.clear();
        (self.expanded_bytes, self.reference_end) = (0, None);
    }
}

#[derive(Default)]
pub(crate) struct FeedReader {
    /// Offsets and data, sorted by offset.
    segments: VecDeque<(u64, Vec<u8>)>,
    /// Packed datagrams, with their arrival times.
    datagrams: VecDeque<(Time, ChannelHeader, Vec<u8>)>,
    expanded_bytes: Vec<u8>,
}

impl FeedReader {
    pub fn add_segment(&mut self, header: &FeedHeader, data: &[u8]) -> Result<(), Malformed> {
        let offset = header.offset.get();
        offset.checked_add(data.len() as u64).ok_or(Malformed)?;
        if self.segments.len() == MAX_DATAGRAM_COUNT {
            self.segments.pop_front();
        }
        self.segments.insert(self.segments.partition_point(|(other, _)| *other <= offset), (offset, data.to_vec()));
        Ok(())
    }

    pub fn add_datagram(&mut self, now: Time, header: &ChannelHeader, body: &[u8]) {
        if self.datagrams.len() == MAX_DATAGRAM_COUNT {
            self.datagrams.pop_front();
        }
        self.datagrams.push_back((now, *header, body.to_vec()));
    }

    /// Passes the queued datagrams to `uplink`.
    pub fn expand_datagrams(&mut self, context: &mut Context, uplink: &mut Channel) -> Result<(), Malformed> {
        let mut min_feed_offset = u64::MAX;
        while let Some((received_at, header, body)) = self.datagrams.pop_front() {
            let feed_end = self.segments.back().map_or(0, |(offset, data)| offset + data.len() as u64);
            let mut is_early = false;
            visit_pieces(&body, |piece| {
                if let Piece::Reference(offset, length) = piece {
                    is_early |= offset + length > feed_end;
                    min_feed_offset = min_feed_offset.min(offset);
                }
                Ok(())
            })?;
            if is_early && !context.check_deadline(received_at + REORDER_DELAY) {
                self.datagrams.push_front((received_at, header, body));
                break;
            }
            self.expand_datagram(context, uplink, header, &body)?;
        }
        // Later batches refer to later items.
        if min_feed_offset != u64::MAX {
            let count = self.segments.partition_point(|(offset, data)| offset + data.len() as u64 <= min_feed_offset);
            self.segments.drain(..count);
        }
        Ok(())
    }

    fn expand_datagram(
        &mut self,
        context: &mut Context,
        uplink: &mut Channel,
        header: ChannelHeader,
        body: &[u8],
    ) -> Result<(), Malformed> {
        let Self { segments, expanded_bytes, .. } = self;
        let mut header = ChannelHeader { body: ChannelBody::Data, ..header };
        // Delivers the bytes so far, and continues after a gap of `gap_bytes`.
        let mut deliver_bytes = |bytes: &mut Vec<u8>, gap_bytes: u64| {
            uplink.handle_datagram(context, &header, bytes)?;
            let advance_bytes = u32::try_from(bytes.len() as u64 + gap_bytes).map_err(|_| Malformed)?;
            header.sent_bytes = header.sent_bytes.get().checked_sub(advance_bytes).ok_or(Malformed)?.into();
            header.offset += u64::from(advance_bytes);
            bytes.clear();
            Ok(())
        };
        expanded_bytes.clear();
        visit_pieces(body, |piece| {
            let (mut offset, end) = match piece {
                Piece::Literal(bytes) => {
                    expanded_bytes.extend_from_slice(bytes);
                    return Ok(());
                }
                Piece::Reference(offset, length) => (offset, offset + length),
            };
            let first_index = segments.partition_point(|(start, data)| start + data.len() as u64 <= offset);
            for (start, data) in segments.range(first_index..).take_while(|(start, _)| *start < end) {
                if *start > offset {
                    deliver_bytes(expanded_bytes, start - offset)?;
                    offset = *start;
                }
                let data =
                    data.get((offset - start) as usize..data.len().min((end - start) as usize)).unwrap_or_default();
                expanded_bytes.extend_from_slice(data);
                offset += data.len() as u64;
            }
            if offset < end { deliver_bytes(expanded_bytes, end - offset) } else { Ok(()) }
        })?;
        deliver_bytes(expanded_bytes, 0)
    }
}

enum Piece<'a> {
    Literal(&'a [u8]),
    /// An offset and a length, whose sum does not overflow.
    Reference(u64, u64),
}

fn visit_pieces(body: &[u8], mut visit_piece: impl FnMut(Piece) -> Result<(), Malformed>) -> Result<(), Malformed> {
    let mut reader = Reader(body);
    while reader.0.len() >= 2 {
        visit_piece(match u16::from_le_bytes(reader.read_array()?) {
            REFERENCE_TAG => {
                let (offset, length) = (reader.read_u64()?, u32::from_le_bytes(reader.read_array()?).into());
                offset.checked_add(length).ok_or(Malformed)?;
                Piece::Reference(offset, length)
            }
            length => Piece::Literal(reader.0.split_off(..usize::from(length)).ok_or(Malformed)?),
        })?;
    }
    Ok(())
}
