//! The segments that have [moved](super::moves) to another daemon. No inventory lists them, but a reader with an earlier
//! survey still asks for them, so they remain as long as their memory is not needed.

use std::collections::VecDeque;

use super::segment::Segment;
use crate::Time;
use crate::format::messages::history::Shard;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

#[derive(Default)]
pub(super) struct ReleasedSegments {
    /// Ascending in the time of their removal.
    segments: VecDeque<(Time, Shard, Segment)>,
    pub memory_bytes: usize,
}

impl ReleasedSegments {
    pub fn push_segment(&mut self, context: &Context, shard: Shard, segment: Segment) {
        // A round can start at the end of its survey's lifetime.
        let expires_at = context.now + 2 * context.get_duration(Timeouts::HISTORY_SURVEY_LIFETIME);
        self.memory_bytes += segment.get_memory_bytes();
        self.segments.push_back((expires_at, shard, segment));
    }

    pub fn find_segment(&self, shard: Shard, position: u64) -> Option<&Segment> {
        let mut segments = self.segments.iter().filter(|&&(_, each, _)| each == shard).map(|(.., segment)| segment);
        segments.find(|segment| segment.span.contains(position))
    }

    /// Discards those that no survey lists any more, and then the earliest above `max_bytes`.
    #[inline]
    pub fn discard_segments(&mut self, context: &mut Context, max_bytes: usize) {
        while let Some((expires_at, _, segment)) = self.segments.front()
            && (self.memory_bytes > max_bytes || context.check_deadline(*expires_at))
        {
            self.memory_bytes -= segment.get_memory_bytes();
            self.segments.pop_front();
        }
    }
}
