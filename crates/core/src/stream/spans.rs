//! The locations of the items in a stream that other streams of the same ring member also carry.

use std::collections::VecDeque;
use std::ops::Range;

/// One item, at `range` of the stream. `key` is equal in every stream that carries the item.
struct Span {
    range: Range<u64>,
    key: u64,
}

/// At most one span for each unsent frame of the channel.
#[derive(Default)]
pub(super) struct SharedSpans(VecDeque<Span>);

impl SharedSpans {
    #[inline]
    pub fn push_span(&mut self, range: Range<u64>, key: u64) {
        self.0.push_back(Span { range, key });
    }

    /// Discards the spans that start before `offset`.
    #[inline]
    pub fn discard_before(&mut self, offset: u64) {
        while self.0.front().is_some_and(|span| span.range.start < offset) {
            self.0.pop_front();
        }
    }

    /// Passes `bytes`, which start at the stream's `offset`, to `visit_piece` in order: each complete shared item with
    /// its key, and the bytes between them without one.
    pub fn split_pieces(&self, offset: u64, bytes: &[u8], mut visit_piece: impl FnMut(Option<u64>, &[u8])) {
        let end_offset = offset + bytes.len() as u64;
        let mut index = 0;
        let spans = self.0.iter().skip_while(|span| span.range.start < offset);
        for span in spans.take_while(|span| span.range.end <= end_offset) {
            let (start, end) = ((span.range.start - offset) as usize, (span.range.end - offset) as usize);
            if index < start {
                visit_piece(None, &bytes[index..start]);
            }
            visit_piece(Some(span.key), &bytes[start..end]);
            index = end;
        }
        if index < bytes.len() {
            visit_piece(None, &bytes[index..]);
        }
    }
}
