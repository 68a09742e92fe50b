//! The state of one client's replay.

use hashbrown::HashSet;
use ordercast_wire::frame::HEADER_BYTES;
use ordercast_wire::limits::DIRECT_ADDRESS_PREFIX;
use ordercast_wire::subscription::{HistoryGap, Target};

use crate::format::messages::history::{Filter, Span};
use crate::format::routing::{GroupName, Route};
use crate::format::timeouts::Timeouts;
use crate::history::directory::Directory;
use crate::history::matcher::{Matcher, hash_name};
use crate::history::round::{Message, Messages};
use crate::transport::context::Context;
use crate::{Time, Tuning};

/// The positions of a replay's first round: about 0.4 s at 150,000 sends/s.
const INITIAL_ROUND_LENGTH: u64 = 1 << 17;
/// The length of a round follows the density of the last one, so that it has about this size.
const TARGET_ROUND_BYTES: usize = 2 << 20;
const MAX_GROWTH_FACTOR: u64 = 8;

/// The incomplete rounds at a replay's present position.
#[derive(Clone, Copy)]
pub(super) struct Failure {
    first_at: Time,
    pub last_at: Time,
    pub retry_at: Time,
}

impl Failure {
    fn new(context: &Context, first_at: Time) -> Self {
        let delay = context.get_duration(Timeouts::HISTORY_SURVEY_INTERVAL).max((context.now - first_at) / 2);
        Self { first_at, last_at: context.now, retry_at: context.now + delay }
    }
}

pub(super) struct Replay {
    /// The positions that remain. Its start is meaningless while `needs_start`.
    pub span: Span,
    /// Whether it starts at the oldest position, and has had no page.
    is_from_oldest: bool,
    pub needs_start: bool,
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
    pub failure: Option<Failure>,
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
        Self {
            span: Span { after: after.unwrap_or(0).min(through), through },
            is_from_oldest: after.is_none(),
            needs_start: after.is_none(),
            matcher: Matcher::new(&filter),
            filter,
            names,
            max_page_bytes,
            round_length: INITIAL_ROUND_LENGTH,
            round_number: 0,
            served_number: 0,
            failure: None,
            gap: None,
        }
    }

    /// Whether its client has space for a page that no round has read yet.
    pub fn needs_round(&self) -> bool {
        self.max_page_bytes > 0 && self.gap.is_none() && (self.needs_start || !self.span.is_empty())
    }

    /// Whether its next position is in `span`.
    pub fn continues_in(&self, span: Span) -> bool {
        !self.needs_start && !self.span.is_empty() && span.contains(self.span.after + 1)
    }

    /// The hashes can collide, so only the names decide.
    fn is_match(&self, message: &Message, frame: &[u8]) -> bool {
        let has_target = |name| self.names.contains(name) || self.matcher.has_prefix(name);
        self.matcher.match_key(message.name_key) != Some(false)
            && Route::decode(&frame[HEADER_BYTES + size_of::<u64>()..])
                .is_ok_and(|route| route.iterate_names().any(has_target))
    }

    /// Appends the frames of the next page to `frames`, and advances past them. Returns the number of scanned messages.
    pub fn take_page<'a>(&mut self, tuning: &Tuning, messages: &'a Messages, frames: &mut Vec<&'a [u8]>) -> usize {
        let (mut through, mut byte_count) = (self.span.through.min(messages.span.through), 0);
        let [start, end] =
            [self.span.after, through].map(|limit| messages.index.partition_point(|each| each.position <= limit));
        let mut scanned_count = 0;
        for message in &messages.index[start..end] {
            let frame = &messages.frames[message.frame.clone()];
            scanned_count += 1;
            if self.is_match(message, frame) {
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
        scanned_count
    }

    /// Takes the result of a search for the oldest position. Unless that `is_final`, a daemon that has not answered can have
    /// older messages, and the search is repeated until that daemon would have been removed. If it remains, the replay fails.
    pub fn set_start(&mut self, context: &Context, position: u64, is_final: bool) {
        let first_at = self.failure.map_or(context.now, |failure| failure.first_at);
        if is_final {
            (self.span.after, self.needs_start) = (position.min(self.span.through), false);
        } else if context.now - first_at >= context.get_absence_limit() {
            self.gap = Some(HistoryGap::Lost);
        } else {
            self.failure = Some(Failure::new(context, first_at));
        }
    }

    /// Notes that a round from this replay's position was incomplete, and decides whether that is final.
    ///
    /// The first survey omits the leaves, a segment can move during any one, and a suspended daemon can return.
    pub fn record_failure(&mut self, context: &Context, directory: &Directory, is_available: bool) {
        let now = context.now;
        let first_at = self.failure.filter(|_| is_available).map_or(now, |failure| failure.first_at);
        let (elapsed, has_new_survey) = (now - first_at, self.failure.is_some() && directory.includes_leaves);
        let [interval, loss_wait] =
            [Timeouts::HISTORY_SURVEY_INTERVAL, Timeouts::HISTORY_LOSS_WAIT].map(|each| context.get_duration(each));
        let has_expired = self.span.after < directory.find_expired_position();
        let wait = match (has_expired && !self.is_from_oldest, directory.is_complete()) {
            (true, true) => interval,
            (true, false) | (false, true) => loss_wait,
            (false, false) => context.get_absence_limit(),
        };
        let reason = if has_expired { HistoryGap::Expired } else { HistoryGap::Lost };
        self.gap = (has_new_survey && elapsed >= wait).then_some(reason);
        let failure = Failure::new(context, first_at);
        self.failure = Some(if has_new_survey { failure } else { Failure { retry_at: now, ..failure } });
        self.needs_start = self.is_from_oldest;
    }
}
