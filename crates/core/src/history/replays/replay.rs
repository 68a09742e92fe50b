//! The state of one client's replay.

use hashbrown::HashSet;
use ordercast_wire::frame::HEADER_BYTES;
use ordercast_wire::lease::is_election_group;
use ordercast_wire::limits::DIRECT_ADDRESS_PREFIX;
use ordercast_wire::subscription::{HistoryGap, Target};

use super::failure::{Evidence, Failure};
use crate::Tuning;
use crate::format::messages::history::{Filter, Span};
use crate::format::routing::{GroupName, Route};
use crate::format::timeouts::Timeouts;
use crate::history::matcher::{LOOKUP_COST, Matcher, hash_name};
use crate::history::round::{Message, Messages};
use crate::transport::context::Context;

/// The positions of a replay's first round: about 0.4 s at 150,000 sends/s.
const INITIAL_ROUND_LENGTH: u64 = 1 << 17;
/// The length of a round follows the density of the last one, so that it has about this size.
const TARGET_ROUND_BYTES: usize = 2 << 20;
const MAX_GROWTH_FACTOR: u64 = 8;
/// The work of a scanned message, in delivered bytes.
const MESSAGE_COST: usize = 16;
/// A replay leaves a round after this many lookups of prefixes, about 10 ms, because the next round of all others waits.
const MAX_ROUND_LOOKUP_COUNT: usize = 1 << 21;

pub(super) struct Replay {
    /// The positions that remain. Its start is meaningless while `needs_start`.
    pub span: Span,
    /// Whether it starts at the oldest position, and has had no page.
    is_from_oldest: bool,
    pub needs_start: bool,
    /// The lowest result of the searches that have lacked the evidence for it, or `u64::MAX`.
    pending_start: u64,
    pub filter: Filter,
    matcher: Matcher,
    names: HashSet<GroupName>,
    /// The limit of the next page. Zero during a pause.
    pub max_page_bytes: usize,
    /// The positions of the next round that this replay leads.
    pub round_length: u64,
    /// The last round whose filter has included this replay's, and the last that has had messages for it.
    pub round_number: u64,
    pub served_number: u64,
    /// The lookups of prefixes in the messages of the round with `round_number`.
    lookup_count: usize,
    pub failure: Option<Failure>,
    /// In a lost generation, the end of the last incomplete round, or 0. The rounds bisect the positions up to it.
    pub incomplete_position: u64,
    pub gap: Option<HistoryGap>,
}

impl Replay {
    pub fn new(after: Option<u64>, through: u64, targets: &[Target], max_page_bytes: usize) -> Self {
        let (mut filter, mut names) = (Filter::default(), HashSet::new());
        for target in targets {
            match *target {
                Target::Group(name) if name.starts_with(DIRECT_ADDRESS_PREFIX) => {}
                Target::Group(name) => {
                    filter.name_hashes.push(hash_name(name.as_bytes()));
                    names.insert(name.as_bytes().into());
                }
                Target::Prefix(prefix) => filter.prefixes.push(prefix.into()),
            }
        }
        filter.normalize_targets();
        Self {
            span: Span { after: after.unwrap_or(0).min(through), through },
            is_from_oldest: after.is_none(),
            needs_start: after.is_none(),
            pending_start: u64::MAX,
            matcher: Matcher::new(&filter),
            filter,
            names,
            max_page_bytes,
            round_length: INITIAL_ROUND_LENGTH,
            round_number: 0,
            served_number: 0,
            lookup_count: 0,
            failure: None,
            incomplete_position: 0,
            gap: None,
        }
    }

    /// Whether its client has space for a page that no round has read yet.
    pub fn needs_round(&self) -> bool {
        self.max_page_bytes > 0 && self.gap.is_none() && (self.needs_start || !self.span.is_empty())
    }

    /// Whether it waits for a round that starts before `position`.
    pub fn waits_before(&self, position: u64) -> bool {
        self.needs_round() && !self.needs_start && self.span.after < position
    }

    /// Whether its next position is in `span`.
    pub fn continues_in(&self, span: Span) -> bool {
        !self.needs_start && !self.span.is_empty() && span.contains(self.span.after + 1)
    }

    /// Returns the limit of the next round's end, unless no incomplete round ends after the present position.
    pub fn find_bisection_position(&self) -> Option<u64> {
        let remaining_count = self.incomplete_position.saturating_sub(self.span.after);
        (remaining_count > 0).then(|| self.span.after + remaining_count.div_ceil(2))
    }

    /// Notes that the filter of the round `round_number` includes this replay's.
    pub fn join_round(&mut self, round_number: u64) {
        (self.round_number, self.lookup_count) = (round_number, 0);
    }

    /// Whether the result of the round `round_number`, which has read `span`, has its next page.
    pub fn has_page_in(&self, round_number: u64, span: Span) -> bool {
        self.round_number == round_number && self.lookup_count < MAX_ROUND_LOOKUP_COUNT && self.continues_in(span)
    }

    /// The hashes can collide, so only the names decide.
    fn is_match(&mut self, message: &Message, frame: &[u8]) -> bool {
        let has_target = |name| {
            self.names.contains(name)
                || (self.matcher.has_prefix(name, &mut self.lookup_count, usize::MAX) && !is_election_group(name))
        };
        self.matcher.match_key(message.name_key) != Some(false)
            && Route::decode(&frame[HEADER_BYTES + size_of::<u64>()..])
                .is_ok_and(|route| route.iterate_names().any(has_target))
    }

    /// Appends the frames of the next page to `frames`, and advances past them. The page ends once the work
    /// of its scan has reached `max_cost`. Returns that work.
    pub fn take_page<'a>(
        &mut self,
        tuning: &Tuning,
        messages: &'a Messages,
        frames: &mut Vec<&'a [u8]>,
        max_cost: usize,
    ) -> usize {
        let (mut through, mut byte_count) = (self.span.through.min(messages.span.through), 0);
        let [start, end] =
            [self.span.after, through].map(|limit| messages.index.partition_point(|each| each.position <= limit));
        let mut cost = 0;
        for message in &messages.index[start..end] {
            let frame = &messages.frames[message.frame.clone()];
            if cost >= max_cost {
                through = message.position - 1;
                break;
            }
            let previous_count = self.lookup_count;
            let is_match = self.is_match(message, frame);
            cost += MESSAGE_COST + LOOKUP_COST * (self.lookup_count - previous_count);
            if is_match {
                byte_count += frame.len();
                if byte_count > self.max_page_bytes && !frames.is_empty() {
                    through = message.position - 1;
                    break;
                }
                frames.push(frame);
            }
        }
        (self.span.after, self.is_from_oldest, self.failure) = (through, false, None);
        // What a paused client leaves of a round is read again if another replay needs a round first.
        let length = through - messages.span.after;
        self.round_length = match through < messages.span.through {
            true => length.saturating_mul(2),
            false => {
                let target_length = u128::from(length) * tuning.scale_size(TARGET_ROUND_BYTES) as u128
                    / (messages.frames.len() as u128 + 1);
                target_length.min(length.saturating_mul(MAX_GROWTH_FACTOR).into()).max(1) as u64
            }
        };
        cost
    }

    /// Takes the result of a search for the oldest position. One that omits unexpired messages needs the same evidence
    /// as [`HistoryGap::Lost`]. If the generation `is_lost`, the search can have failed at the history's end instead.
    pub fn set_start(&mut self, context: &Context, position: u64, evidence: Evidence, is_lost: bool) {
        let (failure, directory) = (Failure::new(context, self.failure, evidence), evidence.directory);
        let limit_position = match evidence.is_conclusive {
            true => directory.find_limit_position(context).max(directory.find_proven_limit_position(context)),
            false => directory.find_proven_limit_position(context),
        };
        let loss_wait = context.get_duration(Timeouts::HISTORY_LOSS_WAIT);
        let position = if is_lost { position.min(limit_position) } else { position };
        // After a short wait, a result that needs no evidence omits only what a slow first search would have.
        let is_sufficient = position <= limit_position && !failure.has_lasted(directory, loss_wait);
        if self.pending_start < position && self.pending_start <= limit_position && !is_sufficient {
            // The wait for evidence must not omit what an earlier search has found, so that result becomes a cursor.
            (self.span.after, self.needs_start) = (self.pending_start.min(self.span.through), false);
            (self.is_from_oldest, self.failure) = (false, None);
        } else if position <= limit_position || failure.is_confirmed(directory, loss_wait) {
            (self.span.after, self.needs_start) = (position.min(self.span.through), false);
        } else {
            self.pending_start = self.pending_start.min(position);
            self.gap = failure.has_outlasted_history(context, directory).then_some(HistoryGap::Expired);
            self.failure = Some(failure);
        }
    }

    /// Notes that a round within this replay's span was incomplete, and decides whether that is final.
    pub fn record_failure(&mut self, context: &Context, evidence: Evidence) {
        let directory = evidence.directory;
        let has_expired = self.span.after < directory.find_expired_position();
        // The expiry of a search's result only calls for another search.
        let is_conclusive = evidence.is_conclusive && !(has_expired && self.is_from_oldest);
        let failure = Failure::new(context, self.failure, Evidence { is_conclusive, ..evidence });
        let [interval, loss_wait] =
            [Timeouts::HISTORY_SURVEY_INTERVAL, Timeouts::HISTORY_LOSS_WAIT].map(|each| context.get_duration(each));
        let is_final = match self.span.after < directory.find_discarded_position() && !self.is_from_oldest {
            true => {
                let is_proven = self.span.after < directory.find_proven_discarded_position(context);
                failure.is_confirmed(directory, interval) || (is_proven && failure.has_lasted(directory, loss_wait))
            }
            false => failure.is_confirmed(directory, loss_wait),
        };
        self.gap = match is_final {
            true => Some(if has_expired { HistoryGap::Expired } else { HistoryGap::Lost }),
            false => failure.has_outlasted_history(context, directory).then_some(HistoryGap::Expired),
        };
        (self.failure, self.needs_start) = (Some(failure), self.is_from_oldest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::matcher::NameKey;
    use crate::history::matcher::tests::{build_body, list_nested_prefixes};

    /// Bug 3005.
    #[test]
    fn lookups_of_prefixes_end_a_page_and_the_part_in_a_round() {
        let body = build_body();
        let frames = [&[0; HEADER_BYTES + size_of::<u64>()][..], &body].concat();
        let name_key = NameKey::from_route(Route::decode(&body).unwrap());
        let index = (1..=100).map(|position| Message { position, name_key, frame: 0..frames.len() }).collect();
        let messages = Messages { span: Span { after: 0, through: 100 }, index, frames };
        let targets = Vec::from_iter(list_nested_prefixes().into_iter().map(Target::Prefix));
        let (mut replay, mut frames) = (Replay::new(Some(0), 100, &targets, usize::MAX), Vec::new());
        replay.join_round(1);
        while replay.has_page_in(1, messages.span) {
            let after = replay.span.after;
            replay.take_page(&Tuning::default(), &messages, &mut frames, 512 << 10);
            assert_eq!(replay.span.after, after + 2);
        }
        assert_eq!((replay.span.after as usize, frames.len()), (MAX_ROUND_LOOKUP_COUNT / (64 * targets.len()), 0));
    }
}
