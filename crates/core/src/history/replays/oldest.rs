//! Bisects for the oldest position from which the history is complete, with rounds that select no message.

use crate::format::messages::history::Span;
use crate::history::directory::Directory;

pub(super) struct OldestSearch {
    /// The starts of the stored spans that can still be the result. Ascending.
    candidates: Vec<u64>,
    /// The history is complete after this position.
    pub position: u64,
}

impl OldestSearch {
    pub fn new(directory: &Directory, through: u64) -> Self {
        let inventories = directory.sources.values().map(|source| &source.inventory);
        let starts =
            inventories.flat_map(|each| each.spans.iter().map(|(_, span)| span.after.max(each.expiring_position)));
        let mut candidates = Vec::from_iter(starts.filter(|&start| start < through));
        candidates.sort_unstable();
        candidates.dedup();
        Self { candidates, position: through }
    }

    /// Returns the span to test, unless `position` is the result.
    pub fn get_next_span(&self) -> Option<Span> {
        self.candidates.get(self.candidates.len() / 2).map(|&after| Span { after, through: self.position })
    }

    pub fn record_result(&mut self, span: Span, is_complete: bool) {
        self.candidates.retain(|&start| if is_complete { start < span.after } else { start > span.after });
        if is_complete {
            self.position = span.after;
        }
    }
}
