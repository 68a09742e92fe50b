//! One range of positions, read from all shards at once. It succeeds only if the links of their messages form a chain.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;

use ordercast_wire::frame::write_frame;
use ordercast_wire::subscription::REPLAYED_FRAME;

use super::directory::Directory;
use super::filters::FilterUpload;
use super::matcher::NameKey;
use super::outbox::Outbox;
use super::reads::{PathSample, Read, poll_reads};
use super::segment::{Entry, compute_link};
use super::window::{Window, count_pages_in_flight};
use crate::Time;
use crate::format::connection_record::MAX_PREFIXES_PER_CONNECTION;
use crate::format::datagram::Malformed;
use crate::format::message_checksum::{is_message_checksum_valid, split_message_checksum};
use crate::format::messages::history::{Filter, RequestId, SPREAD_READ_VERSION, Selection, Shard, Span, SpreadOptions};
use crate::format::routing::Route;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// A round of more than one position is abandoned at this size.
const MAX_ROUND_BYTES: usize = 8 << 20;
/// Before [`SPREAD_READ_VERSION`], each request has the whole filter, and a round with a larger one reads every message.
const MAX_REPEATED_FILTER_BYTES: usize = 32 << 10;
/// The log's shard is read from this many daemons at once, unless this daemon has it.
const LOG_SOURCE_COUNT: u64 = 4;
/// A read is slow if its path has delayed it by this many times [`Timeouts::HISTORY_READ_TIMEOUT`], and by
/// [`SLOW_DELAY_RATIO`] times as much for each byte as the path of another source.
const SLOW_TIMEOUT_COUNT: u32 = 4;
const SLOW_DELAY_RATIO: u128 = 8;

pub(super) struct Message {
    pub position: u64,
    pub name_key: NameKey,
    /// The range of its frame in [`Messages::frames`].
    pub frame: Range<usize>,
}

/// The result of a round: at least the messages in `span` that its filter selects.
pub(super) struct Messages {
    pub span: Span,
    /// Ascending.
    pub index: Vec<Message>,
    pub frames: Vec<u8>,
}

pub(super) enum RoundError {
    /// No source that the directory listed has some message. That `is_conclusive` if every daemon had answered before the
    /// round began, because the round has not read from those that answered later.
    Incomplete {
        is_conclusive: bool,
    },
    TooLarge,
    /// The source has not answered a read, or has refused the one after `refused_position`. It may still have the messages.
    SourceFailure {
        address: SocketAddr,
        refused_position: Option<u64>,
    },
    CorruptSource(SocketAddr),
    /// The path from this source is much slower than that from another.
    SlowSource(SocketAddr),
}

pub(super) struct Round {
    selection: Selection,
    /// Present if the requests only name the filter.
    upload: Option<FilterUpload>,
    /// Those that are not complete.
    pub reads: Vec<Read>,
    /// Those of the complete reads.
    path_samples: Vec<PathSample>,
    pub started_at: Time,
    has_complete_directory: bool,
    chain_sum: u64,
    last_message_position: Option<u64>,
    messages: Messages,
}

pub(super) fn measure_filter(filter: &Filter) -> usize {
    size_of_val(&filter.name_hashes[..]) + filter.prefixes.iter().map(|each| each.prefix.len() + 3).sum::<usize>()
}

/// Covers as much of `span` as possible with disjoint parts of the `stored` spans, each of at most `max_length` positions.
/// It prefers the daemon at `own_address`, and takes turns among the others from the one at `first_index`.
fn cover_span(
    stored: &[(SocketAddr, Span)],
    Span { mut after, through }: Span,
    (own_address, first_index): (SocketAddr, usize),
    max_length: u64,
) -> Vec<(SocketAddr, Span)> {
    let mut parts = Vec::new();
    while after < through {
        let sources = Vec::from_iter(stored.iter().filter(|(_, span)| span.contains(after + 1)));
        let (address, end) = match sources.iter().find(|(address, _)| *address == own_address) {
            Some((address, span)) => (*address, span.through),
            None if sources.is_empty() => {
                after =
                    stored.iter().map(|(_, span)| span.after).filter(|&start| start > after).min().unwrap_or(through);
                continue;
            }
            None => {
                let (address, span) = sources[(first_index + parts.len()) % sources.len()];
                (*address, span.through.min(after.saturating_add(max_length)))
            }
        };
        parts.push((address, Span { after, through: end.min(through) }));
        after = end;
    }
    parts
}

impl Round {
    /// Unless `uses_expiring_spans`, it ignores what its sources are about to discard. It reads nothing from the
    /// sources at `excluded_addresses`.
    pub fn new(
        context: &mut Context,
        directory: &Directory,
        outbox: &mut Outbox,
        (span, filter): (Span, Filter),
        uses_expiring_spans: bool,
        excluded_addresses: &[SocketAddr],
    ) -> Self {
        let mut spans_by_shard = BTreeMap::<Shard, Vec<_>>::new();
        for (&address, source) in directory.sources.iter().filter(|(address, _)| !excluded_addresses.contains(address))
        {
            let min_position = if uses_expiring_spans { 0 } else { source.inventory.expiring_position };
            for &(shard, stored) in &source.inventory.spans {
                let stored = Span { after: stored.after.max(min_position), ..stored };
                if stored.overlaps(span) {
                    spans_by_shard.entry(shard).or_default().push((address, stored));
                }
            }
        }
        let is_spread = context.config.settings.protocol_version >= SPREAD_READ_VERSION;
        // A source must not build a table of the prefixes that the sequencer will refuse.
        let filter = Some(filter).filter(|filter| {
            filter.prefixes.len() <= MAX_PREFIXES_PER_CONNECTION
                && (is_spread || measure_filter(filter) <= context.config.tuning.scale_size(MAX_REPEATED_FILTER_BYTES))
        });
        let upload =
            filter.as_ref().filter(|_| is_spread).and_then(|filter| FilterUpload::new(context, outbox, filter));
        let spread_options = is_spread.then(|| SpreadOptions { filter_id: upload.as_ref().map(|upload| upload.id) });
        let filter = filter.filter(|_| upload.is_none());
        let (mut selection, mut parts) =
            (Selection { chain_start: span.after, filter, ..Selection::default() }, Vec::new());
        let preference = (context.config.address, context.random.u16(..).into());
        for (shard, stored) in spans_by_shard {
            let source_count = if shard == Shard::Log { LOG_SOURCE_COUNT.min(stored.len() as u64) } else { 1 };
            for (address, part) in
                cover_span(&stored, span, preference, (span.through - span.after).div_ceil(source_count))
            {
                match shard {
                    Shard::Holder(slot) if part == span => selection.complete_slots.insert(slot),
                    Shard::Holder(slot) => selection.partial_slots.push((slot, part)),
                    Shard::Log => {}
                }
                parts.push(((address, directory.sources[&address].round_trip), shard, part));
            }
        }
        // A read has one page in flight, so a long path needs several reads. A round trip that includes a repeated
        // request is too long, so the median counts. See `journal/bug-2470-replay-on-long-paths.md`.
        parts.sort_by_key(|&((_, round_trip), ..)| round_trip);
        let page_count =
            parts.get(parts.len() / 2).map_or(1, |&((_, round_trip), ..)| count_pages_in_flight(round_trip));
        let mut reads = Vec::new();
        for &(source, shard, Span { after, through }) in &parts {
            let length = (through - after).div_ceil(page_count.div_ceil(parts.len() as u64));
            for after in (after..through).step_by(length as usize) {
                let span = Span { after, through: through.min(after.saturating_add(length)) };
                reads.push(Read::new(outbox, source, shard, span));
            }
        }
        reads.iter_mut().for_each(|read| read.spread_options = spread_options);
        // Daemons that replay at the same time must not all begin with the same sources.
        context.random.shuffle(&mut reads);
        let messages = Messages { span, index: Vec::new(), frames: Vec::new() };
        let has_complete_directory = directory.is_complete();
        Self {
            selection,
            upload,
            reads,
            path_samples: Vec::new(),
            started_at: context.now,
            has_complete_directory,
            chain_sum: 0,
            last_message_position: None,
            messages,
        }
    }

    pub fn get_span(&self) -> Span {
        self.messages.span
    }

    /// Sends the parts of the filter with `indexes`, which the source of the request `id` lacks.
    pub fn send_filter_parts(&mut self, context: &mut Context, outbox: &mut Outbox, id: RequestId, indexes: &[u16]) {
        if let Some((read, upload)) = self.reads.iter_mut().find(|read| read.is_awaiting(id)).zip(self.upload.as_mut())
            && let Some(requested_at) = read.repeat_request(indexes.first().copied())
        {
            upload.send_parts(context, outbox, (read.source, requested_at), indexes);
        }
    }

    fn add_messages(&mut self, read: &Read) -> Result<(), Malformed> {
        self.path_samples.push(read.get_path_sample());
        self.chain_sum = self.chain_sum.wrapping_add(read.end.chain_sum);
        if read.span.through == self.get_span().through {
            self.last_message_position = self.last_message_position.max(read.end.last_message_position);
        }
        let Messages { index, frames, .. } = &mut self.messages;
        Entry::decode_entries(&read.entries, |Entry { position, body, .. }| {
            if !read.span.contains(position) || !is_message_checksum_valid(body) {
                return Err(Malformed);
            }
            let (start, message) = (frames.len(), split_message_checksum(body)?.0);
            write_frame(frames, REPLAYED_FRAME, |frames| {
                frames.extend_from_slice(&position.to_le_bytes());
                frames.extend_from_slice(message);
            });
            let name_key = NameKey::from_route(Route::decode(body)?);
            index.push(Message { position, name_key, frame: start..frames.len() });
            Ok(())
        })
    }

    /// Returns the source of an incomplete read that is slow. A read with under half of its bytes is no reference.
    /// An exclusion repeats the whole round, so that source must have caused half of the round's duration.
    pub fn find_slow_source(&self, context: &Context) -> Option<SocketAddr> {
        let min_delay = SLOW_TIMEOUT_COUNT * context.get_duration(Timeouts::HISTORY_READ_TIMEOUT);
        let min_delay = min_delay.max((context.now - self.started_at) / 2);
        let samples = self.reads.iter().map(Read::get_path_sample);
        let has_faster_reference = |sample: &PathSample| {
            samples.clone().chain(self.path_samples.iter().copied()).any(|reference| {
                reference.source != sample.source
                    && 2 * reference.byte_count >= sample.byte_count
                    && sample.delay.as_nanos() * reference.byte_count as u128
                        > SLOW_DELAY_RATIO * reference.delay.as_nanos() * sample.byte_count as u128
            })
        };
        let mut candidates = samples.clone().filter(|sample| sample.delay >= min_delay && sample.byte_count > 0);
        candidates.find(has_faster_reference).map(|sample| sample.source)
    }

    /// Returns the result once the round has ended.
    pub fn poll_reads(
        &mut self,
        context: &mut Context,
        outbox: &mut Outbox,
        window: &mut Window,
    ) -> Option<Result<Messages, RoundError>> {
        poll_reads(context, outbox, window, &self.selection, &mut self.reads);
        while let Some(index) = self.reads.iter().position(|read| read.is_complete() || read.has_failed) {
            let read = self.reads.remove(index);
            if read.has_failed {
                let refused_position = (!read.has_timed_out()).then_some(read.end.position);
                return Some(Err(RoundError::SourceFailure { address: read.source, refused_position }));
            } else if self.add_messages(&read).is_err() {
                return Some(Err(RoundError::CorruptSource(read.source)));
            }
        }
        let span @ Span { after, through } = self.get_span();
        let byte_count = self.messages.frames.len() + self.reads.iter().map(|read| read.entries.len()).sum::<usize>();
        if !self.reads.is_empty() {
            let max_bytes = context.config.tuning.scale_size(MAX_ROUND_BYTES);
            return (byte_count > max_bytes && through - after > 1).then_some(Err(RoundError::TooLarge));
        }
        let expected_sum = self.last_message_position.map(|position| compute_link(after, position.max(after)));
        if expected_sum != Some(self.chain_sum) {
            return Some(Err(RoundError::Incomplete { is_conclusive: self.has_complete_directory }));
        }
        let (mut index, frames) = (std::mem::take(&mut self.messages.index), std::mem::take(&mut self.messages.frames));
        index.sort_by_key(|message| message.position);
        Some(Ok(Messages { span, index, frames }))
    }
}
