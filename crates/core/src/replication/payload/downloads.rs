//! Fetches from origins. A replica requests a window of chunks, each of which fits one datagram.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use hashbrown::HashMap;

use crate::Time;
use crate::format::descriptor::{PayloadId, PayloadRef};
use crate::format::messages::origin::Chunk;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// The size of the datagrams that one origin has been asked for, if they are full.
const WINDOW_BYTES: usize = 64 << 10;
/// What a datagram has besides the bytes of its chunk.
const CHUNK_OVERHEAD_BYTES: usize = 64;
/// In retry intervals: the silence after which an origin's downloads fail.
const MAX_SILENCE_COUNT: u32 = 2;

struct Download {
    origin: SocketAddr,
    bytes: Vec<u8>,
    missing_bytes: u32,
}

/// An origin with the missing chunks of its downloads.
struct Source {
    waiting: VecDeque<Chunk>,
    /// Each with the time of its request, the oldest first.
    requested: VecDeque<(Chunk, Time)>,
    /// When it has last sent a missing chunk, or was first asked.
    heard_at: Time,
}

/// The fetcher's window bounds both tables.
#[derive(Default)]
pub(super) struct Downloads {
    downloads: HashMap<PayloadId, Download>,
    sources: BTreeMap<SocketAddr, Source>,
}

impl Downloads {
    pub fn begin_download(&mut self, context: &Context, origin: SocketAddr, payload: &PayloadRef) {
        let &PayloadRef { id, byte_count, .. } = payload;
        self.downloads.insert(id, Download { origin, bytes: vec![0; byte_count as usize], missing_bytes: byte_count });
        let chunk_bytes = context.get_datagram_bytes() - CHUNK_OVERHEAD_BYTES;
        let build_chunk = |offset| Chunk { id, offset, byte_count: (byte_count - offset).min(chunk_bytes as u32) };
        let create_source = || Source { waiting: VecDeque::new(), requested: VecDeque::new(), heard_at: context.now };
        let source = self.sources.entry(origin).or_insert_with(create_source);
        source.waiting.extend((0..byte_count).step_by(chunk_bytes).map(build_chunk));
    }

    pub fn cancel_download(&mut self, id: PayloadId) {
        if let Some(source) = self.downloads.remove(&id).and_then(|download| self.sources.get_mut(&download.origin)) {
            source.waiting.retain(|chunk| chunk.id != id);
            source.requested.retain(|(chunk, _)| chunk.id != id);
        }
    }

    /// Returns the payload if `chunk` completes it.
    pub fn add_chunk(&mut self, now: Time, chunk: Chunk, bytes: &[u8]) -> Option<Vec<u8>> {
        let download = self.downloads.get_mut(&chunk.id).filter(|_| bytes.len() == chunk.byte_count as usize)?;
        let source = self.sources.get_mut(&download.origin)?;
        source.requested.remove(source.requested.iter().position(|&(requested, _)| requested == chunk)?);
        source.heard_at = now;
        download.bytes[chunk.offset as usize..][..bytes.len()].copy_from_slice(bytes);
        download.missing_bytes -= chunk.byte_count;
        if download.missing_bytes > 0 {
            return None;
        }
        self.downloads.remove(&chunk.id).map(|download| download.bytes)
    }

    /// Ends the downloads from silent origins, and returns their ids.
    pub fn take_failed_ids(&mut self, context: &mut Context) -> Vec<PayloadId> {
        let max_silence = MAX_SILENCE_COUNT * context.get_duration(Timeouts::ORIGIN_RETRY_INTERVAL);
        let mut ids = Vec::new();
        self.sources.retain(|_, Source { waiting, requested, heard_at }| {
            let mut chunks = requested.iter().map(|(chunk, _)| chunk).chain(&*waiting).peekable();
            if chunks.peek().is_some() && !context.check_deadline(*heard_at + max_silence) {
                return true;
            }
            ids.extend(chunks.map(|chunk| chunk.id).filter(|id| self.downloads.remove(id).is_some()));
            false
        });
        ids
    }

    /// Returns the chunks to request now, each with its origin.
    pub fn take_requests(&mut self, context: &mut Context) -> Vec<(SocketAddr, Chunk)> {
        let retry_interval = context.get_duration(Timeouts::ORIGIN_RETRY_INTERVAL);
        let max_requested_count = WINDOW_BYTES.div_ceil(context.get_datagram_bytes());
        let mut requests = Vec::new();
        for (&origin, Source { waiting, requested, .. }) in &mut self.sources {
            while let Some(&(chunk, requested_at)) = requested.front()
                && context.check_deadline(requested_at + retry_interval)
            {
                requested.pop_front();
                waiting.push_front(chunk);
            }
            while requested.len() < max_requested_count
                && let Some(chunk) = waiting.pop_front()
            {
                requested.push_back((chunk, context.now));
                requests.push((origin, chunk));
                context.wake_at(context.now + retry_interval);
            }
        }
        requests
    }
}
