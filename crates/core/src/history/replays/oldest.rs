//! Bisects for the oldest position from which the history is complete, with rounds that select no message.

use crate::format::messages::history::Span;
use crate::history::directory::Directory;
use crate::transport::context::Context;

pub(super) struct OldestSearch {
    /// The starts of the stored spans, and the end of the expired ones, that can still be the result. Ascending.
    candidates: Vec<u64>,
    /// A result up to this position need not be exact, because some source is about to discard it.
    expiring_position: u64,
    /// The start of the latest incomplete span.
    incomplete_position: Option<u64>,
    /// The history is complete after this position, up to `through`.
    pub position: u64,
    through: u64,
    /// Whether every daemon had answered before the candidates were listed, and before each failed round began.
    pub is_conclusive: bool,
}

impl OldestSearch {
    pub fn new(context: &Context, directory: &Directory, through: u64) -> Self {
        let limit_positions = [directory.find_limit_position(context), directory.find_proven_limit_position(context)];
        let inventories = directory.sources.values().map(|source| &source.inventory);
        let starts =
            inventories.flat_map(|each| each.spans.iter().map(|(_, span)| span.after.max(each.expiring_position)));
        let mut candidates = Vec::from_iter(starts.chain(limit_positions).filter(|&start| start < through));
        candidates.sort_unstable();
        candidates.dedup();
        let is_conclusive = directory.is_complete();
        let expiring_position = directory.find_expiring_position().min(directory.find_proven_limit_position(context));
        Self { candidates, expiring_position, incomplete_position: None, position: through, through, is_conclusive }
    }

    /// Returns the span to test, unless `position` is the result.
    pub fn get_next_span(&self) -> Option<Span> {
        // No surviving span needs to start at the last lost message, so the positions between two candidates follow.
        let find_middle = || {
            let start =
                self.incomplete_position.filter(|_| self.is_conclusive && self.position > self.expiring_position)?;
            Some(start.midpoint(self.position)).filter(|&middle| middle > start)
        };
        let after = self.candidates.get(self.candidates.len() / 2).copied().or_else(find_middle)?;
        Some(Span { after, through: self.position })
    }

    /// Whether the result holds for a replay that ends at `through`. A loss after that end can hide its messages.
    /// If the replay `has_failed`, a search with an earlier end can have missed the loss that has caused that.
    pub fn applies_to(&self, through: u64, has_failed: bool) -> bool {
        if self.through < through { !has_failed } else { self.position < through || self.through == through }
    }

    pub fn record_success(&mut self, span: Span) {
        self.candidates.retain(|&start| start < span.after);
        self.position = span.after;
    }

    pub fn record_failure(&mut self, span: Span, is_conclusive: bool) {
        self.candidates.retain(|&start| start > span.after);
        self.incomplete_position = Some(span.after);
        self.is_conclusive &= is_conclusive;
    }
}
