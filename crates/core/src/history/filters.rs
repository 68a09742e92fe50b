//! Transfers a large filter once to each source, so that every request fits one datagram.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use super::matcher::Matcher;
use super::outbox::Outbox;
use crate::Time;
use crate::format::datagram::append_encoded;
use crate::format::messages::history::{Filter, FilterId, FilterPart, HistoryMessage};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// A filter of up to this size is in each request.
const PART_BYTES: usize = 1 << 10;
/// A server admits no further filter beyond this size.
const MAX_CACHE_BYTES: usize = 16 << 20;
/// The least number of parts that one answer asks for, if that many are missing.
const MIN_REQUESTED_COUNT: usize = 4;

/// The reader's side.
pub(super) struct FilterUpload {
    pub id: FilterId,
    encoded: Vec<u8>,
    /// When each source was last sent parts.
    send_times: BTreeMap<SocketAddr, Time>,
}

impl FilterUpload {
    /// Returns `None` if `filter` fits into a request.
    pub fn new(context: &Context, outbox: &Outbox, filter: &Filter) -> Option<Self> {
        let mut encoded = Vec::new();
        append_encoded(&mut encoded, filter);
        (encoded.len() > context.config.tuning.scale_size(PART_BYTES)).then(|| {
            let part_count =
                u16::try_from(encoded.len().div_ceil(PART_BYTES)).expect("a SUBSCRIBE is far below 64 MiB");
            let id = FilterId { digest: outbox.compute_filter_digest(&encoded), part_count };
            Self { id, encoded, send_times: BTreeMap::new() }
        })
    }

    /// Sends the parts that `source` lacked for a request from `requested_at`, unless another read has sent some since.
    pub fn send_parts(
        &mut self,
        context: &mut Context,
        outbox: &mut Outbox,
        (source, requested_at): (SocketAddr, Time),
        indexes: &[u16],
    ) {
        if self.send_times.get(&source).is_some_and(|&sent_at| sent_at > requested_at) {
            return;
        }
        self.send_times.insert(source, context.now);
        for &index in indexes {
            if let Some(bytes) = self.encoded.chunks(PART_BYTES).nth(index.into()) {
                let part = FilterPart { id: self.id, index, bytes: bytes.to_vec() };
                outbox.send_message(context, source, HistoryMessage::FilterPart(part));
            }
        }
    }
}

enum Content {
    /// A missing part is empty.
    Parts(Vec<Vec<u8>>),
    Matcher(Arc<Matcher>),
}

struct CachedFilter {
    content: Content,
    byte_count: usize,
    used_at: Time,
}

pub(super) enum Lookup {
    Found(Arc<Matcher>),
    /// The indexes of the first missing parts.
    Missing(Vec<u16>),
    /// The filters of other readers fill the cache. Evicting those could leave all of them incomplete.
    Full,
}

/// The server's side.
#[derive(Default)]
pub(super) struct FilterCache {
    filters: BTreeMap<(SocketAddr, FilterId), CachedFilter>,
    /// No filter expires earlier.
    expires_at: Time,
}

impl FilterCache {
    fn is_full(&self, context: &Context) -> bool {
        let byte_count: usize = self.filters.values().map(|filter| filter.byte_count).sum();
        byte_count >= context.config.tuning.scale_size(MAX_CACHE_BYTES)
    }

    /// Looks up a filter of `reader`, and asks for missing parts of about `max_bytes`.
    pub fn find_matcher(&mut self, context: &Context, reader: SocketAddr, id: FilterId, max_bytes: usize) -> Lookup {
        if !self.filters.contains_key(&(reader, id)) && self.is_full(context) {
            // A reader runs one round at a time.
            self.filters.retain(|&(address, _), _| address != reader);
            if self.is_full(context) {
                return Lookup::Full;
            }
        }
        let part_count = usize::from(id.part_count);
        let filter = self.filters.entry((reader, id)).or_insert_with(|| CachedFilter {
            content: Content::Parts(vec![Vec::new(); part_count]),
            byte_count: part_count * PART_BYTES,
            used_at: context.now,
        });
        filter.used_at = context.now;
        match &filter.content {
            Content::Matcher(matcher) => Lookup::Found(Arc::clone(matcher)),
            Content::Parts(parts) => {
                let indexes = (0..id.part_count).filter(|&index| parts[usize::from(index)].is_empty());
                Lookup::Missing(indexes.take(MIN_REQUESTED_COUNT.max(max_bytes / PART_BYTES)).collect())
            }
        }
    }

    /// Returns the cost of building the matcher, if `part` completes its filter.
    pub fn add_part(&mut self, reader: SocketAddr, part: FilterPart) -> Option<usize> {
        let key = (reader, part.id);
        let cached = self.filters.get_mut(&key)?;
        let Content::Parts(parts) = &mut cached.content else { return None };
        let stored = parts.get_mut(usize::from(part.index)).filter(|_| part.bytes.len() <= PART_BYTES)?;
        *stored = part.bytes;
        if parts.iter().any(Vec::is_empty) {
            return None;
        }
        let Ok(filter) = postcard::from_bytes(&parts.concat()) else {
            self.filters.remove(&key);
            return None;
        };
        cached.content = Content::Matcher(Arc::new(Matcher::new(&filter)));
        cached.byte_count = Matcher::estimate_bytes(&filter);
        Some(Matcher::estimate_cost(&filter))
    }

    /// Frees the filters that no request has named recently.
    #[inline]
    pub fn discard_unused_filters(&mut self, context: &mut Context) {
        if !self.filters.is_empty() && context.check_deadline(self.expires_at) {
            let lifetime = context.get_duration(Timeouts::HISTORY_SURVEY_LIFETIME);
            self.filters.retain(|_, filter| context.now - filter.used_at < lifetime);
            self.expires_at = context.now + lifetime / 2;
            context.wake_at(self.expires_at);
        }
    }
}
