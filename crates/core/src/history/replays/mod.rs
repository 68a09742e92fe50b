//! The replays of a daemon's clients. One round runs at a time, for all replays that continue in its span, so neither this
//! daemon's memory nor the work of the replicas grows with the number of its clients.

mod failure;
mod oldest;
mod replay;
mod slow_sources;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ordercast_wire::subscription::{HistoryGap, Target};

use super::Environment;
use super::directory::Directory;
use super::outbox::Outbox;
use super::round::{Messages, Round, RoundError, measure_filter};
use super::window::Window;
use crate::format::messages::history::{Filter, Inventory, ReplyPart, RequestId, Span};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;
use crate::{ClientKey, Output, Time};
use failure::Evidence;
use oldest::OldestSearch;
use replay::Replay;
use slow_sources::SlowSources;

/// The rate at which one daemon reads from the others.
const BYTES_PER_SECOND: u64 = 128 << 20;
/// A round takes no further replay's targets beyond this size of its filter.
const MAX_SHARED_FILTER_BYTES: usize = 8 << 10;
/// One poll delivers pages until they have this size. Their scans count too.
const MAX_DELIVERED_BYTES_PER_POLL: usize = 512 << 10;
/// One round in this many is for the replay that has waited longest.
const FAIR_ROUND_INTERVAL: u64 = 4;
/// A round is shortened to this expected size, because one that turns out too large is discarded.
const MAX_EXPECTED_ROUND_BYTES: usize = 3 << 20;

/// Every message of a replay's targets at the positions above `after`, up to and including `through`.
pub(crate) struct ReplayPage<'a> {
    /// The previous page's `through`. In the first page, the requested position or else the start of the history.
    pub after: u64,
    pub through: u64,
    /// Complete `REPLAYED` frames, ascending in position.
    pub frames: &'a [&'a [u8]],
    /// Whether this page ends the replay.
    pub is_last: bool,
}

/// Receives the results of replays.
pub(crate) trait ReplayOutput {
    /// Returns the present limit of a page, which can have fallen since the client's `max_page_bytes` was set.
    fn compute_max_page_bytes(&self, output: &mut dyn Output, client: ClientKey) -> usize;

    /// Returns the `max_page_bytes` of the next page. Zero pauses the replay.
    fn deliver_page(&mut self, output: &mut dyn Output, client: ClientKey, page: &ReplayPage<'_>) -> usize;

    /// Ends the replay, because some message after its last page is `Expired` or `Lost`.
    fn fail_replay(&mut self, output: &mut dyn Output, client: ClientKey, reason: HistoryGap);
}

/// What the present round is for.
enum Purpose {
    /// The replays with the present `round_number`, of which this client's has chosen the span.
    Pages(ClientKey),
    Search,
}

pub(crate) struct Replays {
    replays: BTreeMap<ClientKey, Replay>,
    directory: Directory,
    /// Whether a failure has removed a source since the last result. A new survey would add it again.
    has_failed_source: bool,
    slow_sources: SlowSources,
    window: Window,
    round: Option<(Round, Purpose)>,
    round_number: u64,
    /// The result of the round with `round_number`, until the next one starts.
    messages: Option<Messages>,
    /// Until this time, the next round waits for the replays that have paused in that result.
    kept_until: Time,
    /// The size of the last result, for each position and each replay.
    density: f64,
    search: Option<OldestSearch>,
    /// No replay needs a round before this time.
    round_at: Time,
    /// Whether some replay may have a page or a gap to deliver.
    has_results: bool,
    /// Whether the present round can repeat an incomplete one. That would go on until a silent daemon answers.
    is_repetition: bool,
    /// The total of the entries that all other rounds have read. It shows the progress within a round.
    pub received_bytes: u64,
}

impl Default for Replays {
    fn default() -> Self {
        Self {
            replays: BTreeMap::new(),
            directory: Directory::default(),
            has_failed_source: false,
            slow_sources: SlowSources::default(),
            window: Window::new(BYTES_PER_SECOND),
            round: None,
            round_number: 0,
            messages: None,
            kept_until: Time(0),
            density: 0.0,
            search: None,
            round_at: Time::NEVER,
            has_results: false,
            is_repetition: false,
            received_bytes: 0,
        }
    }
}

impl Replays {
    /// Starts to read the messages of `targets` above the position `after`, or from the oldest position from which the
    /// history is complete, up to the ordered position `through`. It replaces the client's previous replay.
    ///
    /// A page has at most `max_page_bytes` of frames, or else one frame.
    pub fn start_replay(
        &mut self,
        client: ClientKey,
        after: Option<u64>,
        through: u64,
        targets: &[Target<'_>],
        max_page_bytes: usize,
    ) {
        self.replays.insert(client, Replay::new(after, through, targets, max_page_bytes));
        (self.round_at, self.has_results) = (Time(0), true);
    }

    /// Ends a pause. The replay omits any positions up to `after`.
    pub fn resume_replay(&mut self, client: ClientKey, after: u64, max_page_bytes: usize) {
        if let Some(replay) = self.replays.get_mut(&client) {
            replay.max_page_bytes = max_page_bytes;
            replay.span.after = after.clamp(replay.span.after, replay.span.through);
            (self.round_at, self.has_results) = (Time(0), true);
        }
    }

    pub fn cancel_replay(&mut self, client: ClientKey) {
        if self.replays.remove(&client).is_some() {
            self.round_at = Time(0);
        }
    }

    /// Discards the present round and survey. On a long path, a read from a crashed source fails later than a drain.
    pub fn restart_round(&mut self) {
        (self.round, self.search, self.directory.started_at, self.round_at) = (None, None, None, Time(0));
    }

    pub fn cancel_replays(&mut self) {
        if !self.replays.is_empty() {
            *self = Self::default();
        }
    }

    /// Delivers a bounded number of the pages and gaps that are ready.
    #[inline]
    pub fn deliver_pages(&mut self, context: &mut Context, output: &mut dyn ReplayOutput) {
        if !self.has_results {
            return;
        }
        let (mut work_bytes, mut frames, round_number) = (0, Vec::new(), self.round_number);
        self.replays.retain(|&client, replay| {
            if let Some(reason) = replay.gap {
                output.fail_replay(context.output, client, reason);
                return false;
            }
            while replay.max_page_bytes > 0 && !replay.needs_start && work_bytes < MAX_DELIVERED_BYTES_PER_POLL {
                let after = replay.span.after;
                frames.clear();
                match self.messages.as_ref().filter(|each| replay.has_page_in(round_number, each.span)) {
                    Some(messages) => {
                        replay.max_page_bytes =
                            replay.max_page_bytes.min(output.compute_max_page_bytes(context.output, client));
                        let max_cost = MAX_DELIVERED_BYTES_PER_POLL - work_bytes;
                        work_bytes += replay.take_page(&context.config.tuning, messages, &mut frames, max_cost)
                    }
                    None if replay.span.is_empty() => {}
                    None => break,
                }
                work_bytes += frames.iter().map(|frame| frame.len()).sum::<usize>();
                context.counters.replayed_message_count += frames.len() as u64;
                let page =
                    ReplayPage { after, through: replay.span.after, frames: &frames, is_last: replay.span.is_empty() };
                (replay.max_page_bytes, replay.served_number) =
                    (output.deliver_page(context.output, client, &page), round_number);
                if page.is_last {
                    return false;
                }
            }
            true
        });
        (self.round_at, self.has_results) = (Time(0), work_bytes >= MAX_DELIVERED_BYTES_PER_POLL);
        context.wake_now();
    }

    pub(super) fn handle_inventory(&mut self, context: &Context, source: SocketAddr, inventory: &Inventory) {
        self.directory.handle_inventory(context, source, inventory);
    }

    /// Returns `part` unless it belongs to the present round.
    pub(super) fn handle_part(&mut self, context: &mut Context, part: ReplyPart) -> Option<ReplyPart> {
        let mut reads = self.round.iter_mut().flat_map(|(round, _)| &mut round.reads);
        let Some(read) = reads.find(|read| read.is_awaiting(part.id)) else { return Some(part) };
        let previous_bytes = read.entries.len();
        read.handle_part(context, &mut self.window, part);
        self.received_bytes += if self.is_repetition { 0 } else { (read.entries.len() - previous_bytes) as u64 };
        None
    }

    pub(super) fn handle_refusal(&mut self, id: RequestId) {
        let reads = self.round.iter_mut().flat_map(|(round, _)| &mut round.reads);
        reads.for_each(|read| read.has_failed |= read.is_awaiting(id));
    }

    pub(super) fn handle_queued(&mut self, context: &Context, id: RequestId) {
        let reads = self.round.iter_mut().flat_map(|(round, _)| &mut round.reads);
        reads.filter(|read| read.is_awaiting(id)).for_each(|read| read.extend_timeout(context));
    }

    pub(super) fn handle_missing_parts(
        &mut self,
        context: &mut Context,
        outbox: &mut Outbox,
        id: RequestId,
        indexes: &[u16],
    ) {
        self.round.iter_mut().for_each(|(round, _)| round.send_filter_parts(context, outbox, id, indexes));
    }

    #[inline]
    pub(super) fn poll_rounds(&mut self, context: &mut Context, environment: &Environment, outbox: &mut Outbox) {
        self.has_results &= !self.replays.is_empty();
        if self.round.is_none() && !self.has_results && context.check_deadline(self.round_at) {
            self.start_round(context, environment, outbox);
        }
        if let Some((round, _)) = &mut self.round
            && let Some(result) = round.poll_reads(context, outbox, &mut self.window).or_else(|| {
                let address = self.slow_sources.can_exclude_source().then(|| round.find_slow_source(context))??;
                Some(Err(RoundError::SlowSource(address)))
            })
            && let Some((round, purpose)) = self.round.take()
        {
            // After a timeout, a repetition for a paused reader would take about as long again, so the wait costs no more.
            let wait = (context.now - round.started_at).min(context.get_duration(Timeouts::HISTORY_RESULT_WAIT));
            let is_costly = result.is_ok() && self.window.timeout_at > round.started_at;
            self.kept_until = if is_costly { context.now + wait } else { Time(0) };
            self.finish_round(context, environment, (round.get_span(), purpose), result);
        }
        if self.has_results {
            context.wake_now();
        }
    }

    /// Returns the replay with the oldest position, which expires first, and shares the rounds of those that it reaches.
    /// Regularly it returns the one that has waited longest instead, so that none with a long span blocks the others.
    fn select_leader(&mut self, context: &mut Context) -> Option<ClientKey> {
        let get_retry_time = |replay: &Replay| replay.failure.map_or(Time(0), |failure| failure.retry_at);
        let waiting = self.replays.iter().filter(|(_, replay)| replay.needs_round());
        self.round_at = waiting.clone().map(|(_, replay)| get_retry_time(replay)).min().unwrap_or(Time::NEVER);
        context.check_deadline(self.round_at);
        let due = waiting.filter(|(_, replay)| get_retry_time(replay) <= context.now);
        let is_fair = self.round_number.is_multiple_of(FAIR_ROUND_INTERVAL);
        due.min_by_key(|(_, replay)| (is_fair.then_some(replay.served_number), replay.span.after)).map(|(&key, _)| key)
    }

    /// If the replay of `leader` has failed before the expired position, returns the latest one that is also before it, and
    /// the end of a span that all of those cover. One incomplete round then counts for all, so they do not fail in turn.
    fn select_expired_leader(&self, leader: ClientKey) -> Option<(ClientKey, u64)> {
        let (Replay { span, failure, .. }, expired_position) =
            (&self.replays[&leader], self.directory.find_expired_position());
        if failure.is_none() || span.after >= expired_position || self.round_number.is_multiple_of(FAIR_ROUND_INTERVAL)
        {
            return None;
        }
        let expired = self.replays.iter().filter(|(_, each)| each.waits_before(expired_position.min(span.through)));
        let (&client, latest) = expired.clone().max_by_key(|(_, each)| each.span.after)?;
        let ends = expired.map(|(_, each)| each.span.through).filter(|&end| end > latest.span.after);
        Some((client, ends.fold(expired_position, u64::min)))
    }

    /// Starts the survey that the replay of `leader` needs, and returns whether that has ended.
    fn poll_directory(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        outbox: &mut Outbox,
        leader: ClientKey,
    ) -> bool {
        let (replay, directory) = (&self.replays[&leader], &mut self.directory);
        let needs_leaves = replay.needs_start || replay.failure.is_some();
        let lifetime = context.get_duration(Timeouts::HISTORY_SURVEY_LIFETIME);
        let is_usable = directory.started_at.is_some_and(|started_at| {
            let is_current = context.now - started_at < lifetime || self.has_failed_source;
            let follows_failure = replay.failure.is_none_or(|failure| failure.last_at <= started_at);
            is_current && follows_failure && (directory.includes_leaves || !needs_leaves)
        });
        if !is_usable {
            directory.start_survey(context, environment, needs_leaves);
        }
        directory.poll_survey(context, environment, outbox)
    }

    fn start_round(&mut self, context: &mut Context, environment: &Environment, outbox: &mut Outbox) {
        let Some(leader) = self.select_leader(context) else {
            if self.replays.is_empty() {
                (self.messages, self.search, self.has_failed_source) = (None, None, false);
                self.slow_sources = SlowSources::default();
            }
            return;
        };
        let is_paused = |replay: &Replay| replay.round_number == self.round_number && replay.max_page_bytes == 0;
        if self.replays.values().any(is_paused) && !context.check_deadline(self.kept_until) {
            return;
        }
        if !self.poll_directory(context, environment, outbox, leader) {
            return;
        }
        self.round_number += 1;
        self.messages = None;
        if self.replays[&leader].needs_start {
            return self.continue_search(context, environment, outbox, leader);
        }
        let (leader, max_position) = self.select_expired_leader(leader).unwrap_or((leader, u64::MAX));
        let Replay { span: Span { after, through }, round_length, failure, .. } = self.replays[&leader];
        let max_position = max_position.min(self.replays[&leader].find_bisection_position().unwrap_or(u64::MAX));
        let mut span = Span { after, through: after.saturating_add(round_length).min(max_position) };
        let mut clients = vec![leader];
        let others = self.replays.iter().filter(|&(&client, each)| client != leader && each.needs_round());
        clients.extend(others.filter(|(_, each)| each.continues_in(span)).map(|(&client, _)| client));
        let tuning = &context.config.tuning;
        let max_length =
            (tuning.scale_size(MAX_EXPECTED_ROUND_BYTES) as f64 / (self.density * clients.len() as f64)) as u64;
        span.through = span.through.min(after.saturating_add(max_length.max(1)));
        clients.retain(|client| self.replays[client].continues_in(span));
        // A gap after the leader's end must not fail it.
        let ends = clients.iter().map(|client| self.replays[client].span.through);
        span.through = span.through.min(ends.max().filter(|_| failure.is_none()).unwrap_or(through));
        let (mut filter, mut filter_bytes) = (Filter::default(), 0);
        for client in clients {
            let replay = self.replays.get_mut(&client).expect("the client was just listed");
            let added_bytes = measure_filter(&replay.filter);
            if client == leader || filter_bytes + added_bytes <= tuning.scale_size(MAX_SHARED_FILTER_BYTES) {
                replay.join_round(self.round_number);
                filter_bytes += added_bytes;
                filter.name_hashes.extend_from_slice(&replay.filter.name_hashes);
                filter.prefixes.extend_from_slice(&replay.filter.prefixes);
            }
        }
        filter.normalize_targets();
        let excluded_addresses = &self.slow_sources.excluded_addresses;
        let round = Round::new(context, &self.directory, outbox, (span, filter), true, excluded_addresses);
        self.round = Some((round, Purpose::Pages(leader)));
        // In a lost generation the rounds bisect instead, and end at a single position without an entry.
        self.is_repetition = failure.is_some() && !environment.is_lost;
    }

    fn continue_search(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        outbox: &mut Outbox,
        leader: ClientKey,
    ) {
        let through = self.replays[&leader].span.through;
        let search = self.search.get_or_insert_with(|| OldestSearch::new(context, &self.directory, through));
        let (next_span, position) = (search.get_next_span(), search.position);
        let (is_conclusive, is_available) = (search.is_conclusive, environment.is_available);
        for replay in self.replays.values_mut().filter(|replay| replay.needs_start) {
            replay.served_number = self.round_number;
            if next_span.is_none() && search.applies_to(replay.span.through, replay.failure.is_some()) {
                replay.set_start(
                    context,
                    position,
                    Evidence { directory: &self.directory, is_conclusive, is_available },
                    environment.is_lost,
                );
            }
        }
        let create_round = |span| Round::new(context, &self.directory, outbox, (span, Filter::default()), false, &[]);
        self.round = next_span.map(create_round).map(|round| (round, Purpose::Search));
        if self.round.is_none() {
            (self.search, self.has_results, self.has_failed_source) = (None, true, false);
        }
    }

    fn finish_round(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        (span, purpose): (Span, Purpose),
        result: Result<Messages, RoundError>,
    ) {
        self.has_results = true;
        if matches!(purpose, Purpose::Pages(_)) && self.slow_sources.record_result(context, &result) {
            return;
        }
        self.has_failed_source = matches!(result, Err(RoundError::SourceFailure { .. } | RoundError::CorruptSource(_)));
        let round_number = self.round_number;
        let participants = self.replays.iter_mut().filter(|(_, replay)| replay.round_number == round_number);
        let shorten_round =
            |(_, replay): (_, &mut Replay)| replay.round_length = (span.through - span.after).div_ceil(8);
        match (result, purpose) {
            (Err(RoundError::SourceFailure { address, refused_position }), _) => {
                // The sources discard the start of a long round while it runs, so it would never prove the expiry.
                if refused_position.is_some() && span.after < self.directory.find_proven_discarded_position(context) {
                    participants.for_each(shorten_round);
                }
                if !refused_position.is_some_and(|position| self.directory.remove_expiring_spans(address, position)) {
                    self.directory.remove_source(context.now, address);
                }
                if refused_position.is_none() {
                    self.directory.confirm_sources();
                }
            }
            (Err(RoundError::CorruptSource(address)), _) => _ = self.directory.sources.remove(&address),
            (Err(RoundError::SlowSource(_)), _) => {}
            (Ok(_), Purpose::Search) => self.search.iter_mut().for_each(|each| each.record_success(span)),
            (Err(error), Purpose::Search) => {
                let is_conclusive = matches!(error, RoundError::Incomplete { is_conclusive: true });
                self.search.iter_mut().for_each(|each| each.record_failure(span, is_conclusive));
            }
            (Ok(messages), _) => {
                let length = (span.through - span.after) as f64 * participants.count().max(1) as f64;
                (self.density, self.messages) = (messages.frames.len() as f64 / length, Some(messages));
            }
            (Err(RoundError::TooLarge), _) => participants.for_each(shorten_round),
            // The survivors can lack the end of a lost generation, and its drains need every message before the first gap.
            (Err(RoundError::Incomplete { .. }), Purpose::Pages(_))
                if environment.is_lost && self.directory.includes_leaves && span.through - span.after > 1 =>
            {
                participants.for_each(|(_, replay)| replay.incomplete_position = span.through)
            }
            (Err(RoundError::Incomplete { is_conclusive }), Purpose::Pages(leader)) => {
                let (directory, is_available) = (&self.directory, environment.is_available);
                let has_expired = span.after < directory.find_expired_position();
                for (&client, replay) in &mut self.replays {
                    // The gap can be anywhere in the span. A replay's first failure is never final.
                    let is_concerned =
                        replay.round_number == round_number || (has_expired && replay.waits_before(span.after + 1));
                    let has_gap = is_concerned && replay.span.covers(span);
                    if has_gap || (client == leader && replay.failure.is_none()) {
                        replay.served_number = round_number;
                        let is_conclusive = is_conclusive && has_gap;
                        replay.record_failure(context, Evidence { directory, is_conclusive, is_available });
                    }
                }
            }
        }
    }
}
