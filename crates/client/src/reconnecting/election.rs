//! One candidate's state in a leader election. It does no I/O and reads no clock.
//!
//! A candidate sends *lease messages* to the election's group, one at a time. The first is its claim, which succeeds
//! if no other sender's lease message arrives from one lease before the send until the claim's own delivery, apart from
//! failed claims that are released by then. Later ones renew the term, if they arrive before it expires. A term expires
//! less than one lease after the send of its last delivered message, so a rival's claim either follows the expiry or is
//! ordered after a renewal, and fails.
//!
//! `docs/internals/elections.md` specifies the message. clients/python has the same rules in `_election.py`.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use ordercast_wire::lease::{LeaseMessage, REMOVED_CANDIDATE_ID, RESERVED_TOKEN_COUNT};

use crate::{Service, View, ViewCause};

const RENEWALS_PER_LEASE: u32 = 6;
/// The limit of the backoff after consecutive expired claims, unless the lease is longer.
const MAX_CLAIM_BACKOFF: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transition {
    Elected(u64),
    Deposed(u64),
}

/// The lease message that this candidate has sent and not yet received.
#[derive(Clone, Copy, Debug)]
struct PendingMessage {
    sent_at: Duration,
    is_valid: bool,
}

#[derive(Clone, Copy, Debug)]
struct Term {
    token: u64,
    expires_at: Duration,
}

#[derive(Debug)]
pub struct Election {
    pub lease: Duration,
    highest_token: u64,
    /// The daemons give every later safe claim at least this token.
    reserved_end_token: u64,
    /// Whether the current connection's last uncontested claim arrived less than one renewal interval before its expiry.
    has_late_claim: bool,
    /// The wait after the next expired claim, if it exceeds the lease.
    claim_backoff: Duration,
    member_ids: HashSet<u64>,
    /// The earliest time of the next lease message. `None` outside the candidate's own join and leave views.
    next_send_at: Option<Duration>,
    /// By connection id, the time until which another candidate may be the leader.
    rival_expiries: HashMap<u64, Duration>,
    /// By connection id, the token of each rival's last message during this candidate's term.
    rival_tokens: HashMap<u64, u64>,
    /// Since when a claim has waited for unread events.
    deferred_at: Option<Duration>,
    pending: Option<PendingMessage>,
    /// By connection id, how many messages each rival has sent since the pending claim, unless it has released its only one.
    contest_counts: HashMap<u64, u32>,
    /// Whether a rival's message has invalidated the last claim, which then needs a release.
    is_claim_contested: bool,
    term: Option<Term>,
}

impl Election {
    pub fn new(lease: Duration) -> Self {
        Self {
            lease,
            highest_token: 0,
            reserved_end_token: 0,
            has_late_claim: false,
            claim_backoff: Duration::ZERO,
            member_ids: HashSet::new(),
            next_send_at: None,
            rival_expiries: HashMap::new(),
            rival_tokens: HashMap::new(),
            deferred_at: None,
            pending: None,
            contest_counts: HashMap::new(),
            is_claim_contested: false,
            term: None,
        }
    }

    pub fn get_token(&self, now: Duration) -> Option<u64> {
        self.term.filter(|term| now < term.expires_at).map(|term| term.token)
    }

    /// Returns when [`Election::expire_term`] or [`Election::send_if_due`] next has work.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.get_send_time().into_iter().chain(self.term.map(|term| term.expires_at)).min()
    }

    pub fn expire_term(&mut self, now: Duration) -> Option<Transition> {
        self.term.filter(|term| now >= term.expires_at).and_then(|_| self.end_term(now))
    }

    /// Ends the candidacy on the current connection.
    pub fn withdraw_candidacy(&mut self, now: Duration) -> Option<Transition> {
        let transition = self.end_term(now);
        (self.next_send_at, self.pending, self.is_claim_contested) = (None, None, false);
        (self.has_late_claim, self.claim_backoff) = (false, Duration::ZERO);
        transition
    }

    /// Returns the service of the next lease message. A claim is safe, so that the daemons remember its token.
    pub fn get_service(&self) -> Service {
        let is_claim = self.term.is_none() && !self.is_claim_contested;
        if is_claim && !self.can_claim_as_agreed() { Service::Safe } else { Service::Agreed }
    }

    /// Records the tokens that a safe message to the election's group has reserved.
    pub fn record_reservation(&mut self, payload: &[u8]) {
        if let Some(claim) = LeaseMessage::decode(payload) {
            self.reserved_end_token = self.reserved_end_token.max(claim.token + RESERVED_TOKEN_COUNT);
        }
    }

    /// Returns whether a claim is due, but must wait for the unread events, which can invalidate it.
    ///
    /// A candidate that always has unread events claims once it has received for a sixth of a lease.
    pub fn defer_claim(&mut self, now: Duration) -> bool {
        if self.term.is_some() || self.get_send_time().is_none_or(|send_time| now < send_time) {
            return false;
        }
        self.deferred_at.take_if(|deferred_at| now > *deferred_at + self.lease * 2 / 3);
        now < *self.deferred_at.get_or_insert(now) + self.lease / RENEWALS_PER_LEASE
    }

    /// `send_message` returns whether the payload was accepted. `now` must have been read before this call.
    pub fn send_if_due(&mut self, now: Duration, send_message: impl FnOnce(&[u8]) -> bool) {
        if self.get_send_time().is_none_or(|send_time| now < send_time) {
            return;
        }
        // The daemon replaces the token of a safe claim.
        let token = self.term.map_or(self.highest_token + 1, |term| term.token);
        let message =
            if self.is_claim_contested { LeaseMessage::RELEASE } else { LeaseMessage { token, lease: self.lease } };
        if send_message(&message.encode()) {
            self.pending = Some(PendingMessage { sent_at: now, is_valid: !self.is_claim_contested });
            self.is_claim_contested = false;
            self.contest_counts.clear();
        }
        self.next_send_at = Some(now + self.lease / RENEWALS_PER_LEASE);
    }

    pub fn handle_view(&mut self, view: &View, own_id: u64, now: Duration) {
        for member in view.changed.iter().filter(|_| view.cause.is_removal()) {
            self.member_ids.remove(&member.connection_id);
            self.rival_tokens.remove(&member.connection_id);
        }
        if !view.snapshot.is_empty() {
            self.member_ids = view.snapshot.iter().map(|member| member.connection_id).collect();
            // A term that was renewed before the join, even in another generation, ends within one lease.
            self.next_send_at = Some(now + self.lease);
        } else if view.cause == ViewCause::Join {
            self.member_ids.extend(view.changed.iter().map(|member| member.connection_id));
            if self.term.is_some() {
                // A candidate with a shorter lease would claim before the next regular renewal.
                self.next_send_at = self.next_send_at.map(|_| now);
            }
        } else if matches!(view.cause, ViewCause::Leave | ViewCause::Disconnect) {
            // These members have ended their terms themselves. After any other removal, they may not know of it yet.
            for member in &view.changed {
                self.rival_expiries.remove(&member.connection_id);
                if member.connection_id == own_id {
                    self.next_send_at = None;
                    self.invalidate_pending();
                }
            }
        }
    }

    /// `now` must have been read after the message was received.
    pub fn handle_message(&mut self, payload: &[u8], sender_id: u64, own_id: u64, now: Duration) -> Option<Transition> {
        let is_candidate = self.member_ids.contains(&sender_id) || sender_id == REMOVED_CANDIDATE_ID;
        let message = LeaseMessage::decode(payload).filter(|_| is_candidate)?;
        if message == LeaseMessage::RELEASE {
            self.rival_expiries.remove(&sender_id);
            // Otherwise two candidates could invalidate each other's claims in turn. The first of several messages can
            // have started a term, whose token the pending claim need not exceed.
            if self.contest_counts.get(&sender_id) == Some(&1) {
                self.contest_counts.remove(&sender_id);
            }
            if sender_id == own_id {
                (self.pending, self.next_send_at) = (None, self.next_send_at.map(|_| now));
            }
            return None;
        }
        let LeaseMessage { token, lease: sender_lease } = message;
        self.highest_token = self.highest_token.max(token);
        let expiry = self.expire_term(now);
        if sender_id != own_id {
            self.rival_expiries.retain(|_, expires_at| *expires_at > now);
            self.rival_expiries.insert(sender_id, now + sender_lease);
            if self.term.is_none() {
                if self.pending.is_some_and(|pending| pending.is_valid) {
                    *self.contest_counts.entry(sender_id).or_default() += 1;
                }
            } else if self.rival_tokens.insert(sender_id, token) == Some(token) {
                // Each claim has a new token, and an expired term has at most one message left. So the rival leads too.
                return self.end_term(now);
            }
            return expiry;
        }
        let Some(pending) = self.pending.take() else { return expiry };
        self.is_claim_contested = !self.contest_counts.is_empty();
        if self.is_claim_contested {
            self.next_send_at = self.next_send_at.map(|_| now);
            return expiry;
        }
        // The last tenth allows for clock drift, and lets the application stop before a successor starts.
        let expires_at = pending.sent_at + self.lease * 9 / 10;
        if pending.is_valid && self.term.is_none() {
            self.has_late_claim = now + self.lease / RENEWALS_PER_LEASE >= expires_at;
        }
        if !pending.is_valid {
            self.delay_claim(now);
            return expiry;
        }
        if now >= expires_at {
            // With a lease below the latency, this candidate's agreed claims would overtake every rival's safe claim.
            let delay = self.claim_backoff.max(self.lease);
            (self.next_send_at, self.claim_backoff) = (Some(now + delay), MAX_CLAIM_BACKOFF.min(2 * delay));
            return expiry;
        }
        self.claim_backoff = Duration::ZERO;
        self.term.replace(Term { token, expires_at }).is_none().then_some(Transition::Elected(token))
    }

    /// The daemon has denied the pending lease message, so it never arrives. A term lasts until its expiry.
    pub fn handle_denial(&mut self, now: Duration) {
        if self.pending.take().is_some() && self.term.is_none() {
            self.delay_claim(now);
        }
    }

    /// While one active daemon is slow, every safe claim would be late. An agreed one needs a reserved token.
    fn can_claim_as_agreed(&self) -> bool {
        self.has_late_claim && self.highest_token + 1 < self.reserved_end_token
    }

    fn get_send_time(&self) -> Option<Duration> {
        let next_send_at = self.next_send_at.filter(|_| self.pending.is_none())?;
        let rival_expiries = self.rival_expiries.values().filter(|_| self.term.is_none() && !self.is_claim_contested);
        Some(rival_expiries.copied().fold(next_send_at, Duration::max))
    }

    fn end_term(&mut self, now: Duration) -> Option<Transition> {
        let term = self.term.take()?;
        self.rival_tokens.clear();
        self.invalidate_pending();
        self.delay_claim(now);
        Some(Transition::Deposed(term.token))
    }

    /// Each lease message delays the rivals by one lease, so a slow candidate that retried at once would block them.
    fn delay_claim(&mut self, now: Duration) {
        self.next_send_at = self.next_send_at.map(|_| now + self.lease);
    }

    fn invalidate_pending(&mut self) {
        if let Some(pending) = &mut self.pending {
            pending.is_valid = false;
        }
    }
}

#[cfg(test)]
mod tests;
