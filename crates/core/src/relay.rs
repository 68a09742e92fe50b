//! Sends the batches of several leaves through one of them, the *relay*. See `journal/safe-payloads.md`.
//!
//! A *bundle* holds each item once, however many of the batches carry it. The relay rebuilds the channel datagrams that
//! the upstream would have sent. Acknowledgements and retransmissions do not pass the relay, so the channel repairs a
//! lost fragment or a failed relay as it repairs any other loss.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use hashbrown::HashMap;
use ordercast_wire::Reader;
use serde::{Deserialize, Serialize};
use zerocopy::{IntoBytes, TryFromBytes};

use crate::Time;
use crate::channel::get_segment_bytes;
use crate::context::Context;
use crate::datagram::{BundleHeader, ChannelHeader, Kind, Malformed, append_encoded};

/// Beyond this many incomplete bundles, the relay drops the oldest.
const MAX_BUNDLE_COUNT: usize = 8;
/// How long a relay waits for a missing fragment once the last one has arrived.
const REORDER_DELAY: Duration = Duration::from_micros(150);
/// How long it waits for the next fragment before that.
const FRAGMENT_TIMEOUT: Duration = Duration::from_millis(2);
/// The fragment indexes of this many congestion windows fit 16 bits.
pub const MAX_RELAY_GROUP_SIZE: usize = 24;

#[derive(Serialize, Deserialize)]
struct Batch {
    destination: SocketAddr,
    /// The [`ChannelHeader`] of the first segment.
    header: Vec<u8>,
    /// The offset and length of each piece of the batch, in the bundle's data.
    pieces: Vec<(u32, u32)>,
}

fn get_fragment_bytes(context: &Context) -> usize {
    context.config.settings.max_datagram_bytes - size_of::<BundleHeader>()
}

/// A bundle is the length of the encoded batches, those batches, and the data.
#[derive(Default)]
pub(crate) struct BundleWriter {
    number: u32,
    batches: Vec<Batch>,
    data: Vec<u8>,
    /// The offset in `data` of each shared item, by its key.
    offsets: HashMap<u64, u32>,
}

impl BundleWriter {
    pub fn begin_batch(&mut self, destination: SocketAddr, header: &ChannelHeader) {
        self.batches.push(Batch { destination, header: header.as_bytes().to_vec(), pieces: Vec::with_capacity(64) });
    }

    /// Appends `bytes` to the current batch. Pieces with the same `key` are stored once.
    #[inline]
    pub fn push_piece(&mut self, key: Option<u64>, bytes: &[u8]) {
        let end_offset = self.data.len() as u32;
        let offset = key.map_or(end_offset, |key| *self.offsets.entry(key).or_insert(end_offset));
        if offset == end_offset {
            self.data.extend_from_slice(bytes);
        }
        let pieces = &mut self.batches.last_mut().expect("begin_batch precedes push_piece").pieces;
        match pieces.last_mut() {
            Some((last_offset, length)) if *last_offset + *length == offset => *length += bytes.len() as u32,
            _ => pieces.push((offset, bytes.len() as u32)),
        }
    }

    /// Sends the batches, if there are any, and starts the next bundle.
    pub fn send_bundle(&mut self, context: &mut Context, relay: SocketAddr) {
        if self.batches.is_empty() {
            return;
        }
        let fragment_bytes = get_fragment_bytes(context);
        let mut head = Vec::with_capacity(2 * fragment_bytes);
        head.extend_from_slice(&[0; 4]);
        append_encoded(&mut head, &self.batches);
        let batches_bytes = head.len() as u32 - 4;
        head[..4].copy_from_slice(&batches_bytes.to_le_bytes());
        let padding_bytes = head.len().next_multiple_of(fragment_bytes) - head.len();
        let (first_data, other_data) = self.data.split_at(padding_bytes.min(self.data.len()));
        head.extend_from_slice(first_data);
        self.number = self.number.wrapping_add(1);
        let count = ((head.len().div_ceil(fragment_bytes) + other_data.len().div_ceil(fragment_bytes)) as u16).into();
        context.output.begin_datagrams(&[relay]);
        for (index, fragment) in (0..).zip(head.chunks(fragment_bytes).chain(other_data.chunks(fragment_bytes))) {
            let header = BundleHeader { kind: Kind::Bundle, number: self.number.into(), index: index.into(), count };
            context.output.push_datagram(header.as_bytes(), fragment);
        }
        self.batches.clear();
        self.data.clear();
        self.offsets.clear();
    }
}

struct PartialBundle {
    number: u32,
    /// The bytes of missing fragments are arbitrary.
    bytes: Vec<u8>,
    is_received: Vec<bool>,
    missing_count: usize,
    forward_at: Time,
}

impl PartialBundle {
    fn has_range(&self, range: Range<usize>, fragment_bytes: usize) -> bool {
        self.missing_count == 0
            || (self.is_received.get(range.start / fragment_bytes..range.end.div_ceil(fragment_bytes)))
                .is_some_and(|flags| !flags.contains(&false))
    }
}

#[derive(Default)]
pub(crate) struct Relay {
    bundles: VecDeque<PartialBundle>,
    spare_bytes: Vec<u8>,
    batch_bytes: Vec<u8>,
}

impl Relay {
    pub fn add_fragment(&mut self, context: &Context, header: &BundleHeader, fragment: &[u8]) -> Result<(), Malformed> {
        let (number, index, count) = (header.number.get(), usize::from(header.index.get()), header.count.get().into());
        let fragment_bytes = get_fragment_bytes(context);
        if index >= count || fragment.len() > fragment_bytes {
            return Err(Malformed);
        }
        let is_same = |bundle: &PartialBundle| bundle.number == number && bundle.is_received.len() == count;
        let bundle_index = self.bundles.iter().position(is_same).unwrap_or_else(|| {
            if self.bundles.len() == MAX_BUNDLE_COUNT {
                self.bundles.pop_front();
            }
            let mut bytes = std::mem::take(&mut self.spare_bytes);
            bytes.resize(count * fragment_bytes, 0);
            let is_received = vec![false; count];
            self.bundles.push_back(PartialBundle {
                number,
                bytes,
                is_received,
                missing_count: count,
                forward_at: Time(0),
            });
            self.bundles.len() - 1
        });
        let bundle = &mut self.bundles[bundle_index];
        bundle.bytes[index * fragment_bytes..][..fragment.len()].copy_from_slice(fragment);
        bundle.missing_count -= usize::from(!std::mem::replace(&mut bundle.is_received[index], true));
        bundle.forward_at = match () {
            _ if bundle.missing_count == 0 => context.now,
            _ if bundle.is_received[count - 1] => context.now + REORDER_DELAY,
            _ => context.now + FRAGMENT_TIMEOUT,
        };
        Ok(())
    }

    /// Forwards the bundles that are due, in order, and passes this daemon's own datagrams to `handle_datagram`.
    pub fn forward_bundles(
        &mut self,
        context: &mut Context,
        mut handle_datagram: impl FnMut(&mut Context, &ChannelHeader, &[u8]) -> Result<(), Malformed>,
    ) {
        // An incomplete bundle does not delay a later one.
        let Some(last_index) = self.bundles.iter().rposition(|bundle| context.check_deadline(bundle.forward_at)) else {
            return;
        };
        for _ in 0..=last_index {
            let bundle = self.bundles.pop_front().expect("last_index is a valid index");
            if self.forward_bundle(context, &bundle, &mut handle_datagram).is_err() {
                context.counters.malformed_datagram_count += 1;
            }
            self.spare_bytes = bundle.bytes;
        }
        context.output.flush_datagrams();
    }

    /// Skips the segments that need a missing fragment. Their recipients request them from the upstream.
    fn forward_bundle(
        &mut self,
        context: &mut Context,
        bundle: &PartialBundle,
        handle_datagram: &mut impl FnMut(&mut Context, &ChannelHeader, &[u8]) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let (fragment_bytes, segment_bytes) = (get_fragment_bytes(context), get_segment_bytes(context));
        let data_offset = 4 + u32::from_le_bytes(Reader(&bundle.bytes).read_array()?) as usize;
        if !bundle.is_received[0] || !bundle.has_range(0..data_offset, fragment_bytes) {
            return Ok(());
        }
        let batches: Vec<Batch> = postcard::from_bytes(bundle.bytes.get(4..data_offset).ok_or(Malformed)?)?;
        for batch in batches {
            let mut header = ChannelHeader::try_read_from_bytes(&batch.header).map_err(|_| Malformed)?;
            let (offset, sent_bytes) = (header.offset.get(), header.sent_bytes.get() as usize);
            let mut gaps = Vec::new();
            self.batch_bytes.clear();
            for (piece_offset, length) in batch.pieces {
                let start = data_offset + piece_offset as usize;
                let piece = bundle.bytes.get(start..start + length as usize).ok_or(Malformed)?;
                let batch_offset = self.batch_bytes.len();
                if batch_offset + piece.len() > sent_bytes {
                    return Err(Malformed);
                }
                self.batch_bytes.extend_from_slice(piece);
                if !bundle.has_range(start..start + piece.len(), fragment_bytes) {
                    let indexes = start / fragment_bytes..(start + piece.len()).div_ceil(fragment_bytes);
                    gaps.extend(indexes.filter(|&index| !bundle.is_received[index]).map(|index| {
                        let gap_start = (index * fragment_bytes).max(start) - start;
                        let gap_end = ((index + 1) * fragment_bytes - start).min(piece.len());
                        batch_offset + gap_start..batch_offset + gap_end
                    }));
                }
            }
            let is_own = batch.destination == context.config.address;
            if !is_own {
                context.output.begin_datagrams(&[batch.destination]);
            }
            for (start, segment) in (0..).step_by(segment_bytes).zip(self.batch_bytes.chunks(segment_bytes)) {
                if gaps.iter().any(|gap| gap.start < start + segment.len() && start < gap.end) {
                    continue;
                }
                header.offset = offset.wrapping_add(start as u64).into();
                header.sent_bytes = ((sent_bytes - start) as u32).into();
                if is_own {
                    handle_datagram(context, &header, segment)?;
                } else {
                    context.output.push_datagram(header.as_bytes(), segment);
                }
            }
        }
        Ok(())
    }
}
