//! A range of a channel's stream, before its division into datagrams.

use std::borrow::Cow;
use std::net::SocketAddr;
use std::ops::Range;

use smallvec::SmallVec;
use zerocopy::IntoBytes;

use super::SendQueue;
use crate::datagram::ChannelHeader;

/// Datagrams for one destination. See [`Output::send_batch`](crate::Output::send_batch).
pub struct Batch<'a> {
    pub destination: SocketAddr,
    /// Its `offset` is the end of all that the channel has sent.
    pub(super) header: ChannelHeader,
    pub(super) segment_bytes: usize,
    pub(super) range: Range<u64>,
    pub(super) queue: Cow<'a, SendQueue>,
}

impl Batch<'_> {
    /// Returns the number of stream bytes.
    pub fn get_size(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }

    /// Returns a batch that another thread can send. It refers to large bodies, and copies only the rest.
    pub fn into_owned(self) -> Batch<'static> {
        Batch { queue: Cow::Owned(self.queue.clone_range(self.range.clone())), ..self }
    }

    /// Calls `push_datagram` with the parts of each datagram.
    #[inline]
    pub fn write_datagrams(&self, mut push_datagram: impl FnMut(&[&[u8]])) {
        let mut slices = self.queue.iterate_slices(self.range.clone());
        let mut slice = &[][..];
        for offset in self.range.clone().step_by(self.segment_bytes) {
            let sent_bytes = (self.header.offset.get() - offset) as u32;
            let header = ChannelHeader { offset: offset.into(), sent_bytes: sent_bytes.into(), ..self.header };
            let mut parts = SmallVec::<[_; 16]>::from_elem(header.as_bytes(), 1);
            let mut free_bytes = self.segment_bytes;
            while free_bytes > 0 {
                if slice.is_empty() {
                    let Some(next_slice) = slices.next() else { break };
                    slice = next_slice;
                }
                let (part, rest) = slice.split_at(free_bytes.min(slice.len()));
                parts.push(part);
                (slice, free_bytes) = (rest, free_bytes - part.len());
            }
            push_datagram(&parts);
        }
    }
}
