//! One member's part in circulating the token: visits, retransmission and the idle hold.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use super::acknowledgements::{Acknowledgements, MIN_BROADCAST_HOP_TIME};
use super::pacer::Pacer;
use super::visit_limit::{MAX_VISIT_BYTES, VisitLimit};
use super::window::Window;
use super::{Ring, RingConditions};
use crate::Time;
use crate::format::datagram::{Control, RingMessage};
use crate::format::messages::load::Load;
use crate::format::messages::token::{Summary, Token};
use crate::format::status::Event;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// In a larger ring, announcing each commit to all members costs more than waiting for the next entry or the token.
const MAX_ANNOUNCING_MEMBER_COUNT: usize = 32;
/// A member that is closer to the token than these reads its inputs at once.
const MIN_HOPS_TO_TOKEN: u64 = 32;
const MIN_HOPS_SINCE_VISIT: u64 = 4;
/// The token is one hop beyond the last known holder, and forwarded records take another. The third allows for jitter.
const FORWARDING_HOP_COUNT: u64 = 3;
const INITIAL_HOP_TIME: Duration = Duration::from_millis(1);
/// The new members of a large ring would otherwise refuse pre-votes for most of a second.
const MAX_INITIAL_ROTATION: Duration = Duration::from_millis(128);
/// A ring of one has no hop to pace its token while backpressure holds back its records.
const THROTTLED_VISIT_INTERVAL: Duration = Duration::from_millis(1);

struct ReceivedToken {
    token: Box<Token>,
    received_at: Time,
    is_held: bool,
}

struct SentToken {
    message: Control,
    hop: u64,
    sent_at: Time,
    retry_at: Time,
    retry_count: u32,
}

pub(crate) struct Circulation {
    index: usize,
    /// The other members, from the successor to the predecessor.
    others: Vec<SocketAddr>,
    received: Option<ReceivedToken>,
    received_hop: u64,
    /// The token that the successor has not acknowledged.
    sent: Option<SentToken>,
    /// When the token last arrived in this epoch.
    previous_received_at: Option<Time>,
    window: Window,
    visit_limit: VisitLimit,
    pacer: Pacer,
    /// Smoothed rotation time divided by the number of members, so that it carries over to a ring of another size.
    hop_time: Duration,
    /// See [`RingConditions::is_link_late`].
    is_link_late: bool,
    /// See [`RingConditions::ping_round_trip`].
    ping_round_trip: Duration,
    /// Consecutive tokens that were retransmitted. Their acknowledgements give no round-trip sample, so each lengthens
    /// the next token's timeout instead, as in Karn's algorithm.
    backoff_count: u32,
    /// The shortest time from passing a token until its acknowledgement, with or without retransmissions.
    min_ack_delay: Option<Duration>,
    /// When to ask the leader for the token, if it may be holding it.
    request_at: Option<Time>,
    is_requested: bool,
    /// The reports of all members, from the latest complete rotation.
    pub summary: Option<Summary>,
    /// The load in the latest summary of this epoch or an earlier one.
    load: Load,
    /// From the token at the last visit.
    is_ring_busy: bool,
    has_learners: bool,
    is_multicast_disabled: bool,
}

impl Circulation {
    /// Starts the epoch of `ring` for the member at `index`. The leader creates the token.
    pub fn new(now: Time, ring: &Ring, index: usize, previous: Option<&Circulation>) -> Self {
        let (before, after) = ring.config.members.split_at(index);
        let seq = ring.config.get_first_seq();
        let token = Box::new(Token { hop: 1, seq, commit_seq: seq, ..Token::default() });
        Self {
            index,
            others: after[1..].iter().chain(before).map(|member| member.address).collect(),
            received: (index == 0).then_some(ReceivedToken { token, received_at: now, is_held: false }),
            received_hop: u64::from(index == 0),
            sent: None,
            previous_received_at: None,
            window: Window::default(),
            visit_limit: previous
                .filter(|previous| !previous.others.is_empty() && ring.get_member_count() > 1)
                .map_or(VisitLimit::new(ring.get_member_count()), |previous| previous.visit_limit),
            pacer: Pacer::default(),
            hop_time: previous
                .filter(|previous| !previous.others.is_empty())
                .map_or(INITIAL_HOP_TIME.min(MAX_INITIAL_ROTATION / ring.get_member_count() as u32), |previous| {
                    previous.hop_time
                }),
            is_link_late: false,
            ping_round_trip: Duration::ZERO,
            backoff_count: 0,
            min_ack_delay: None,
            request_at: None,
            is_requested: false,
            summary: None,
            load: previous.map_or(Load::default(), |previous| previous.load),
            is_ring_busy: false,
            has_learners: false,
            is_multicast_disabled: false,
        }
    }

    fn get_member_count(&self) -> usize {
        self.others.len() + 1
    }

    pub fn get_rotation_time(&self) -> Duration {
        self.hop_time * self.get_member_count() as u32
    }

    pub fn get_token_timeout(&self, context: &Context) -> Duration {
        self.get_conditions(context).get_token_timeout()
    }

    pub fn get_conditions(&self, context: &Context) -> RingConditions {
        RingConditions {
            load: self.summary.map(|summary| summary.load),
            silence_limit: self.load.get_silence_limit(context),
            rotation_time: self.get_rotation_time(),
            is_link_late: self.is_link_late,
            ping_round_trip: self.ping_round_trip,
            own_path_delay: self.get_rotation_time() / 2,
            is_ring_busy: self.is_ring_busy,
            has_learners: self.has_learners,
        }
    }

    /// Whether the successor has left the token unacknowledged for so long that the link is suspect.
    pub fn is_successor_silent(&self, context: &Context, ring: &Ring) -> bool {
        let unacknowledged = self.sent.as_ref().filter(|sent| ring.known_hop < sent.hop);
        unacknowledged
            .is_some_and(|sent| context.now - sent.sent_at > context.get_duration(Timeouts::SUCCESSOR_SILENCE))
    }

    /// The highest hop that the token can reach before this member passes it again.
    pub fn get_max_hop(&self) -> u64 {
        match self.received_hop {
            0 => self.index as u64 + 1,
            hop if self.has_token() => hop,
            hop => hop.saturating_add(self.get_member_count() as u64),
        }
    }

    /// Returns the hop whose holder can still be sent records in time, if that precedes this member's next visit.
    /// Forwarding trades datagrams for hops, so it has the same conditions as separate acknowledgements.
    pub fn select_forwarding_hop(&self, context: &Context, ring: &Ring) -> Option<u64> {
        self.select_broadcast_state(ring)?;
        // Visits without entries are not announced. Without the margin, jitter can make the records arrive after the token.
        let elapsed = context.now - ring.progress_at + self.hop_time / 32;
        let unreported_count = (elapsed.as_nanos() / self.hop_time.as_nanos()) as u64;
        Some(ring.known_hop.saturating_add(FORWARDING_HOP_COUNT + unreported_count))
            .filter(|&hop| hop < self.get_max_hop())
    }

    pub fn handle_token(&mut self, context: &mut Context, ring: &mut Ring, token: Box<Token>, is_stopped: bool) {
        if token.hop > self.get_max_hop() {
            return ring.handle_progress(context.now, token.hop, token.commit_seq);
        }
        if token.hop > self.received_hop {
            self.received_hop = token.hop;
            ring.handle_progress(context.now, token.hop, token.commit_seq);
            ring.log.expect_entries(context.now, token.seq);
            self.received = Some(ReceivedToken { token, received_at: context.now, is_held: false });
            if !is_stopped {
                return;
            }
        }
        if ring.is_caught_up() {
            self.acknowledge_token(context, ring);
        }
    }

    pub fn handle_token_request(&mut self) {
        self.is_requested = true;
    }

    fn acknowledge_token(&self, context: &mut Context, ring: &Ring) {
        announce_progress(context, ring, &self.others[self.others.len().saturating_sub(1)..]);
    }

    /// Acknowledges the entries that have arrived. Like a visit, this must end with the member's first promise.
    pub fn poll_acknowledgement(&self, context: &mut Context, ring: &mut Ring) {
        // Another member may lack this one's acknowledgement, even if that completes the commit here.
        let known_commit_seq = ring.commit_seq;
        ring.acknowledge_entries(context.now);
        if self.select_broadcast_state(ring).is_some_and(|state| state.is_broadcast_due(known_commit_seq)) {
            self.broadcast_acknowledgement(context, ring);
        }
    }

    /// Returns the ring's acknowledgements if they may be sent in separate datagrams.
    fn select_broadcast_state<'a>(&self, ring: &'a Ring) -> Option<&'a Acknowledgements> {
        ring.acknowledgements.as_ref().filter(|_| self.hop_time >= MIN_BROADCAST_HOP_TIME)
    }

    fn broadcast_acknowledgement(&self, context: &mut Context, ring: &mut Ring) {
        announce_progress(context, ring, &self.others);
        if let Some(acknowledgements) = &mut ring.acknowledgements {
            acknowledgements.record_broadcast();
        }
    }

    pub fn poll_entries(&mut self, context: &mut Context, ring: &Ring) {
        self.pacer.poll_output(context, ring, &self.others);
    }

    /// A limit below the round trip would retransmit every token, and none would give a sample.
    fn get_max_token_retry_interval(&self, context: &Context) -> Duration {
        context.get_max_retry_interval().max(self.min_ack_delay.unwrap_or_default() * 3 / 2)
    }

    /// Retransmits the token until some member is known to have received it.
    pub fn poll_retransmission(&mut self, context: &mut Context, ring: &mut Ring) {
        if let Some(sent) = self.sent.take_if(|sent| ring.known_hop >= sent.hop) {
            let ack_delay = context.now - sent.sent_at;
            self.backoff_count = if sent.retry_count == 0 { 0 } else { self.backoff_count.saturating_add(1) };
            let min_ack_delay =
                *self.min_ack_delay.insert(self.min_ack_delay.map_or(ack_delay, |min| min.min(ack_delay)));
            if sent.retry_count == 0 {
                ring.round_trip.record_sample(ack_delay);
            } else if self.backoff_count > 1 && !ring.round_trip.has_sample() {
                // On a long path, the backoff would take many rotations to reach the first sample.
                ring.round_trip.record_sample(min_ack_delay);
            }
            self.visit_limit.record_token_delay(context, ack_delay, ring.round_trip.get_min());
        }
        let max_timeout = self.get_max_token_retry_interval(context);
        let Some(sent) = &mut self.sent else { return };
        let timeout = ring.round_trip.get_timeout(self.backoff_count.max(sent.retry_count + 1), max_timeout);
        if context.check_interval(&mut sent.retry_at, timeout) {
            sent.retry_count += 1;
            context.counters.token_retransmission_count += 1;
            context.send_control(self.others[0], &sent.message);
        }
    }

    /// If the token is many hops away in a large ring, returns how long this member may leave its inputs unread.
    pub fn get_idle_time(&self, context: &Context, ring: &Ring) -> Option<Duration> {
        // The token's position is only known while entries flow. Members just behind it are asked for repairs.
        let member_count = self.get_member_count() as u64;
        // The member at `index` receives hop `index + 1` in the first rotation.
        let next_hop = if self.received_hop == 0 { self.index as u64 + 1 } else { self.received_hop + member_count };
        let hop_count = next_hop.saturating_sub(ring.known_hop);
        let hops_since_visit = member_count.saturating_sub(hop_count);
        let idle_time =
            (ring.round_trip.get_min() / 2 * hop_count as u32).min(context.get_duration(Timeouts::MAX_INPUT_DEFERRAL));
        (hop_count >= MIN_HOPS_TO_TOKEN && hops_since_visit >= MIN_HOPS_SINCE_VISIT)
            .then(|| idle_time.saturating_sub(context.now - ring.progress_at))
    }

    pub fn has_token(&self) -> bool {
        self.received.is_some()
    }

    /// Returns the token during a visit.
    pub fn get_token_mut(&mut self) -> &mut Token {
        &mut self.received.as_mut().expect("begin_visit has found a token").token
    }

    /// Whether the leader may be holding the token.
    pub fn is_possibly_idle(&self) -> bool {
        self.request_at.is_some() || self.received.as_ref().is_some_and(|received| received.is_held)
    }

    /// Ends an idle hold.
    pub fn request_token(&mut self, context: &mut Context, ring: &Ring) {
        let timeout = self.get_rotation_time() + ring.round_trip.get_timeout(0, context.get_max_retry_interval());
        match &mut self.request_at {
            Some(request_at) => {
                if context.check_interval(request_at, timeout) {
                    ring.send_message(context, 0, RingMessage::TokenRequest);
                }
            }
            None => context.wake_now(),
        }
    }

    /// If the member is to visit now, returns how many bytes of client records it may add. [`Self::pass_token`] must
    /// then follow. `has_work` is whether the member needs the token, and `backlog_bytes` the size of its waiting records.
    pub fn begin_visit(
        &mut self,
        context: &mut Context,
        ring: &Ring,
        has_work: bool,
        backlog_bytes: usize,
    ) -> Option<usize> {
        let member_count = self.get_member_count();
        let received = self.received.as_mut()?;
        if !ring.is_caught_up() || !ring.log.can_hold(received.token.seq.saturating_add(MAX_VISIT_BYTES as u64 / 1024))
        {
            return None;
        }
        let is_idle =
            self.index == 0 && received.token.idle_hop_count >= member_count && !has_work && !self.is_requested;
        // Even an idle token rotates now and then, which is how the members detect a failure.
        if is_idle && !context.check_deadline(received.received_at + context.get_duration(Timeouts::IDLE_HOLD)) {
            if !std::mem::replace(&mut received.is_held, true) {
                self.acknowledge_token(context, ring);
            }
            return None;
        }
        let token = &mut received.token;
        if self.index == 0 {
            token.summary = token.partial_summary.take();
            token.hold = if received.is_held { context.now - received.received_at } else { Duration::ZERO };
        }
        self.summary = token.summary;
        self.load = token.summary.map_or(self.load, |summary| summary.load);
        let budget_bytes = self.window.compute_budget(context, token, member_count, backlog_bytes);
        (self.is_ring_busy, self.has_learners) = (token.is_ring_busy(), !token.learners.is_empty());
        Some(budget_bytes.min(self.visit_limit.max_bytes))
    }

    /// Numbers `entries`, applies the commit rule, and sends the entries and the token.
    /// `is_busy` keeps the token moving although there are no entries. Returns the numbers of the entries.
    pub fn pass_token(
        &mut self,
        context: &mut Context,
        ring: &mut Ring,
        entries: Vec<Vec<u8>>,
        progress_seq: u64,
        load: Load,
        is_busy: bool,
    ) -> Range<u64> {
        let now = context.now;
        let ReceivedToken { mut token, received_at, is_held } =
            self.received.take().expect("begin_visit has found a token");
        let first_seq = token.seq + 1;
        assert!(ring.is_caught_up());
        assert_eq!(ring.index, Some(self.index));
        let visit_bytes = entries.iter().map(Vec::len).sum();
        for entry in entries {
            token.seq += 1;
            ring.log.insert_entry(now, token.seq, entry.into());
        }
        let entry_seqs = first_seq..token.seq + 1;
        self.window.record_visit(&mut token, visit_bytes);
        self.visit_limit.record_visit(visit_bytes);
        let is_idle = token.commit_seq == token.seq && !is_busy && !std::mem::take(&mut self.is_requested);
        token.idle_hop_count = if is_idle { token.idle_hop_count.saturating_add(1) } else { 0 };

        self.is_multicast_disabled |= token.is_multicast_disabled;
        let uses_multicast = context.config.tuning.multicast_address.is_some() && !self.is_multicast_disabled;
        if uses_multicast && ring.multicast_check.has_failed(context) {
            self.is_multicast_disabled = true;
            context.output.report_event(Event::MulticastFallback);
        }
        self.is_link_late = ring.recent_rounds.is_late();
        self.ping_round_trip = ring.recent_rounds.min_round_trip;
        ring.max_member_delay = Duration::from_micros(self.summary.map_or(0, |summary| summary.max_delay_us).into());
        let report = self.build_report(context, ring, progress_seq, load);
        token.partial_summary = Some(token.partial_summary.map_or(report, |summary| summary.merge(report)));
        token.is_multicast_disabled = self.is_multicast_disabled;

        // Every member has been sent the token's `commit_seq`. This one may know a later one from acknowledgements.
        let announced_commit_seq = token.commit_seq;
        ring.acknowledge_entries(now);
        token.apply_commit_rule(ring.log.aru, context.config.settings.commit_copies.min(self.get_member_count()));
        ring.handle_progress(now, token.hop, token.commit_seq);
        token.commit_seq = ring.commit_seq;
        token.hop = token.hop.saturating_add(1);

        let hops_to_leader = self.get_member_count() - self.index;
        self.request_at = (token.idle_hop_count.saturating_add(hops_to_leader) > self.get_member_count()
            && self.index != 0)
            .then_some(now);
        let rotation = self.measure_rotation(received_at, &token);
        if self.others.is_empty() {
            self.received_hop = token.hop;
            self.received = Some(ReceivedToken { token, received_at: now, is_held: false });
            ring.progress_at = now;
            let is_throttled = is_busy && visit_bytes == 0;
            context.wake_at(if is_throttled { now + THROTTLED_VISIT_INTERVAL } else { now });
            return entry_seqs;
        }
        let has_new_commit = ring.commit_seq > announced_commit_seq;
        self.pacer.flush_entries(context, ring, &self.others);
        let post_token = self.send_token(context, ring, token, entry_seqs.clone());
        if let Some(rotation) = rotation.filter(|_| !is_held) {
            context.output.record_token_visit(received_at + context.paused, rotation);
        }
        // Every member then has the entries before they can be committed.
        let duration = self.hop_time * (context.config.settings.commit_copies.min(self.others.len()) as u32 - 1);
        self.pacer = Pacer::new(entry_seqs.clone(), visit_bytes, post_token..self.others.len(), duration);
        self.poll_entries(context, ring);
        let is_small = self.get_member_count() <= MAX_ANNOUNCING_MEMBER_COUNT;
        if let Some(acknowledgements) = ring.acknowledgements.as_mut().filter(|_| !entry_seqs.is_empty()) {
            acknowledgements.record_broadcast();
        }
        if self.select_broadcast_state(ring).is_some_and(|state| state.has_unsent_aru(announced_commit_seq)) {
            self.broadcast_acknowledgement(context, ring);
        } else if entry_seqs.is_empty() && has_new_commit && is_small {
            announce_progress(context, ring, &self.others[usize::from(self.others.len() > 1)..]);
        } else if !is_held && (entry_seqs.is_empty() || !is_small || !self.pacer.is_finished()) {
            self.acknowledge_token(context, ring);
        }
        entry_seqs
    }

    /// Sends the token, and the entries to the nearest members. Returns the index in `others` of the first that lacks them.
    fn send_token(&mut self, context: &mut Context, ring: &Ring, token: Box<Token>, entry_seqs: Range<u64>) -> usize {
        // The successor gets an entry before the token, so that its `aru` covers it. Each later member has one more hop
        // of time. Further entries follow the token, or the ring could carry no more than one hop transmits while the
        // token waits for it.
        let tuning = &context.config.tuning;
        let multicast_address = tuning.multicast_address.filter(|_| !self.is_multicast_disabled);
        let (pre_token, split_seq) = if tuning.is_accelerated && multicast_address.is_none() {
            (1, entry_seqs.end.min(entry_seqs.start + 1))
        } else {
            (self.others.len(), entry_seqs.end)
        };
        match multicast_address {
            Some(address) => ring.send_entries(context, &[address], entry_seqs.start..split_seq),
            None => ring.send_entries(context, &self.others[..pre_token], entry_seqs.start..split_seq),
        }
        let (now, hop) = (context.now, token.hop);
        let message = ring.wrap_message(RingMessage::Token(token));
        context.send_control(self.others[0], &message);
        context.output.flush_datagrams();
        ring.send_entries(context, &self.others[..pre_token], split_seq..entry_seqs.end);
        let retry_at =
            now + ring.round_trip.get_timeout(self.backoff_count, self.get_max_token_retry_interval(context));
        context.wake_at(retry_at);
        self.sent = Some(SentToken { message, hop, sent_at: now, retry_at, retry_count: 0 });
        pre_token
    }

    fn build_report(&self, context: &Context, ring: &Ring, progress_seq: u64, load: Load) -> Summary {
        Summary {
            min_progress: (progress_seq, self.index as u16),
            max_progress_seq: progress_seq,
            max_delay_us: ring.recent_rounds.delay_us,
            min_receive_buffer_bytes: context.config.tuning.receive_buffer_bytes,
            path_delay_us: (ring.round_trip.get_min() / 2).as_micros() as u32,
            load,
        }
    }

    /// Returns the duration of the rotation that has just ended, without the leader's idle hold.
    fn measure_rotation(&mut self, received_at: Time, token: &Token) -> Option<Duration> {
        let (own_hold, earlier_hold) =
            if self.index == 0 { (token.hold, Duration::ZERO) } else { (Duration::ZERO, token.hold) };
        let rotation =
            (received_at - self.previous_received_at.replace(received_at + own_hold)?).saturating_sub(earlier_hold);
        let hop_time = (rotation / self.get_member_count() as u32).min(4 * self.hop_time + INITIAL_HOP_TIME);
        self.hop_time = (7 * self.hop_time + hop_time) / 8;
        Some(rotation)
    }
}

fn announce_progress(context: &mut Context, ring: &Ring, destinations: &[SocketAddr]) {
    let message =
        RingMessage::Progress { hop: ring.known_hop, commit_seq: ring.commit_seq, aru: ring.get_acknowledged_aru() };
    context.broadcast_control(destinations, &ring.wrap_message(message));
}
