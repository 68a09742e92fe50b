//! The last safe messages of a generation, as far as a survivor knows them from its own stream and from other survivors.
//!
//! Every stream has the same committed payloads, changes and releases, so logs differ only in where they start and end,
//! and no merge needs a quorum. `crates/model` checks the rules.

use std::collections::BTreeMap;

use crate::format::message_checksum::{compute_message_checksum, split_message_checksum};
use crate::format::messages::tail_exchange::{LogPage, LogSummary, PayloadPart};
use crate::format::tail::SafePrefix;

/// What a payload counts toward the size of a page, besides its bytes.
const PART_OVERHEAD_BYTES: usize = 16;

pub(crate) struct TailLog {
    pub summary: LogSummary,
    /// `summary` before any merge.
    pub exported_summary: LogSummary,
    /// By id. The origins' send buffers and work windows bound them.
    payloads: BTreeMap<u64, Vec<u8>>,
    /// The position of the change that has discarded each id. A cut can precede that change, so the payload stays.
    discards: BTreeMap<u64, u64>,
    /// The id and the start of the next payload.
    partial_payload: (u64, Vec<u8>),
}

/// Whether the log of `supplier` extends that of `recipient`, and has freed nothing that the latter lacks.
pub(super) fn can_supply(supplier: &LogSummary, recipient: &LogSummary) -> bool {
    !supplier.is_suspended
        && recipient.held.includes_prefix(supplier.floor)
        && supplier.held.change_position >= recipient.held.change_position
        && !recipient.held.includes_prefix(supplier.held)
}

fn is_body_intact(body: &[u8]) -> bool {
    split_message_checksum(body).is_ok_and(|(message, checksum)| compute_message_checksum(&[message]) == *checksum)
}

impl TailLog {
    pub fn new(summary: LogSummary, payloads: BTreeMap<u64, Vec<u8>>, discards: BTreeMap<u64, u64>) -> Self {
        Self { summary, exported_summary: summary, payloads, discards, partial_payload: Default::default() }
    }

    pub(super) fn get_partial_payload(&self) -> (u64, usize) {
        (self.partial_payload.0, self.partial_payload.1.len())
    }

    /// A replacement of an outdated cut is later than that.
    pub(super) fn record_cut(&mut self, cut: SafePrefix) {
        let cuts = self.summary.cut.into_iter().chain([cut]);
        self.summary.cut = cuts.max_by_key(|cut| (cut.change_position, cut.id));
    }

    /// Notes that this daemon's clients get their notices now.
    pub(super) fn record_timeout(&mut self) {
        if self.summary.cut.is_none() && !self.summary.is_suspended {
            self.summary.timed_out_stream = self.summary.timed_out_stream.max(Some(self.exported_summary.held));
        }
    }

    /// Whether an active survivor has ended with the known releases, and none is known to have a cut.
    pub(super) fn has_timed_out(&self) -> bool {
        let LogSummary { released, cut, timed_out_stream, .. } = self.summary;
        cut.is_none() && timed_out_stream.is_some_and(|held| held.includes_prefix(released))
    }

    pub(super) fn merge_summary(&mut self, other: &LogSummary) {
        self.summary.released = self.summary.released.max(other.released);
        self.summary.timed_out_stream = self.summary.timed_out_stream.max(other.timed_out_stream);
        other.cut.into_iter().for_each(|cut| self.record_cut(cut));
    }

    pub(super) fn merge_log(&mut self, other: &Self) {
        self.merge_summary(&other.summary);
        if let Some(page) = other.read_page(&self.summary, (0, 0), usize::MAX) {
            self.apply_page(&other.summary, page);
        }
    }

    /// Returns about `max_bytes` of what `recipient` lacks.
    pub(super) fn read_page(
        &self,
        recipient: &LogSummary,
        (partial_id, partial_bytes): (u64, usize),
        mut max_bytes: usize,
    ) -> Option<LogPage> {
        if !can_supply(&self.summary, recipient) {
            return None;
        }
        let base = recipient.held;
        let discards = self.discards.iter().map(|(&id, &position)| (id, position));
        let discards = discards.filter(|&(_, position)| position > base.change_position).collect();
        let mut page = LogPage { base, discards, parts: Vec::new(), is_last: true };
        for (&id, body) in self.payloads.range(base.id.saturating_add(1)..) {
            if max_bytes == 0 {
                page.is_last = false;
                break;
            }
            let offset = if id == partial_id { partial_bytes.min(body.len()) } else { 0 };
            let bytes = body[offset..body.len().min(offset.saturating_add(max_bytes))].to_vec();
            max_bytes = max_bytes.saturating_sub(bytes.len() + PART_OVERHEAD_BYTES);
            page.is_last = offset + bytes.len() == body.len();
            page.parts.push(PayloadPart { id, offset, is_last: page.is_last, bytes });
        }
        Some(page)
    }

    /// Returns whether the log has grown. It ignores a repeated page, and ends at a corrupt payload.
    pub(super) fn apply_page(&mut self, supplier: &LogSummary, page: LogPage) -> bool {
        if page.base != self.summary.held || !can_supply(supplier, &self.summary) {
            return false;
        }
        let previous_partial_payload = self.get_partial_payload();
        let summary = &mut self.summary;
        self.discards.extend(page.discards);
        (summary.held.change_position, summary.has_quorum) = (supplier.held.change_position, supplier.has_quorum);
        // The supplier has freed the payloads that earlier changes have discarded.
        summary.floor.change_position = summary.floor.change_position.max(supplier.floor.change_position);
        if page.parts.into_iter().all(|part| self.append_part(part)) && page.is_last {
            self.summary.held.id = self.summary.held.id.max(supplier.held.id);
        }
        (self.summary.held, self.get_partial_payload()) != (page.base, previous_partial_payload)
    }

    /// Returns whether `part` has completed a payload.
    fn append_part(&mut self, part: PayloadPart) -> bool {
        if self.partial_payload.0 != part.id {
            self.partial_payload = (part.id, Vec::new());
        }
        if self.partial_payload.1.len() != part.offset {
            return false;
        }
        self.partial_payload.1.extend(part.bytes);
        if !part.is_last {
            return false;
        }
        let (id, body) = std::mem::take(&mut self.partial_payload);
        let is_intact = is_body_intact(&body);
        if is_intact {
            self.summary.held.id = id;
            self.payloads.insert(id, body);
        }
        is_intact
    }

    /// Shortens `cut` so that no message follows the view of its origin's removal. Every release precedes such a message.
    fn end_before_streamed_discard(&self, cut: SafePrefix) -> SafePrefix {
        let later_changes = cut.change_position + 1..=self.exported_summary.held.change_position;
        let discard = self.discards.range(..=cut.id).find(|(_, position)| later_changes.contains(position));
        SafePrefix { id: discard.map_or(cut.id, |(id, _)| id - 1), ..cut }
    }

    /// Returns the cut, unless it is outdated, or this log lacks a part of it.
    pub(super) fn find_deliverable_cut(&self) -> Option<SafePrefix> {
        let LogSummary { floor, held, released, cut, .. } = self.summary;
        cut.filter(|&cut| {
            let has_discards = cut.id == released.id || cut.change_position >= floor.change_position;
            cut.includes_prefix(released) && held.includes_prefix(cut) && has_discards
        })
    }

    /// A cut that lacks a release, or a change that every active daemon has, comes from the votes of suspended and
    /// restarted daemons alone. An active daemon holds every released message, so its log is a valid cut instead.
    pub(super) fn replace_outdated_cut(&mut self) {
        let LogSummary { held, released, cut, has_quorum, is_suspended, .. } = self.summary;
        let was_active = !is_suspended && self.exported_summary.held.includes_prefix(released);
        if was_active && has_quorum && cut.is_some_and(|cut| !cut.includes_prefix(released)) {
            self.record_cut(held);
        }
    }

    /// Returns the prefix to deliver now. Without a cut, the generation can have continued, so only a release is final.
    pub(super) fn select_tail_end(&self) -> Option<SafePrefix> {
        let LogSummary { held, released, .. } = self.summary;
        let cut = self.find_deliverable_cut().map(|cut| self.end_before_streamed_discard(cut));
        cut.or(held.includes_prefix(released).then_some(released))
    }

    /// Iterates over the ids and bodies of the messages of `prefix` that follow the floor.
    pub fn iterate_messages(&self, prefix: SafePrefix) -> impl Iterator<Item = (u64, &[u8])> {
        let is_discarded = move |id| self.discards.get(id).is_some_and(|&position| position <= prefix.change_position);
        let payloads = self.payloads.range(..=prefix.id).filter(move |(id, _)| !is_discarded(id));
        payloads.map(|(&id, body)| (id, body.as_slice()))
    }

    /// Iterates over every message that a cut can include.
    pub fn iterate_candidates(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.iterate_messages(SafePrefix { id: u64::MAX, ..self.summary.floor })
    }
}

#[cfg(test)]
mod tests;
