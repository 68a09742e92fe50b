//! The proposer of a reformation: it collects pre-votes, promises and accepts, and chooses the next ring.
//!
//! | Phase | Ends when |
//! | --- | --- |
//! | `PreVote` | A quorum grants it. A planned reformation omits this phase |
//! | `Prepare` | A quorum has promised, and the other members have too, are silent, or have exceeded the wait |
//! | `Accept` | A majority has accepted, which decides the proposal |
//!
//! Invariant: a coordinator has one ballot and at most one proposal, which is an earlier accepted one if a promise has any.

use std::time::Duration;

use super::Broadcast;
use super::cut::{Cut, choose_cut, find_restored_members, is_majority, is_recovery_quorum, omit_sole_holders};
use super::heartbeats::Heartbeats;
use super::members::choose_members;
use crate::Time;
use crate::format::datagram::RingMessage;
use crate::format::messages::reformation::{Ballot, Promise, ReformationMessage};
use crate::format::ring_config::{Peer, RingConfig};
use crate::format::status::ReformationReason;
use crate::format::timeouts::Timeouts;
use crate::ring::Ring;
use crate::transport::context::Context;

/// The coordinator's time to send to one member and to read its reply.
const TIME_PER_MEMBER: Duration = Duration::from_micros(100);
/// The copies of each retransmitted `Prepare`, shared among the members that have not answered when a majority has.
const FINAL_PREPARE_COUNT: usize = 32;

/// The ring that the leader asks for. Current members that do not answer are left out of it.
pub(crate) struct Plan {
    pub members: Vec<Peer>,
    pub reason: ReformationReason,
    /// Members that answer stay on the ring as far as it would otherwise have fewer than this.
    pub min_member_count: usize,
    pub witness: Option<Peer>,
}

enum CoordinatorPhase {
    PreVote,
    Prepare { promises: Vec<Option<Promise>>, wait: Duration, wait_until: Time },
    Accept { proposal: RingConfig, holder_index: u16 },
}

pub(super) struct Coordinator {
    pub ballot: Ballot,
    pub expires_at: Time,
    plan: Option<Plan>,
    phase: CoordinatorPhase,
    phase_started_at: Time,
    /// For each member and then the witness, whether it has answered in this phase.
    has_replied: Vec<bool>,
    request_at: Time,
    /// The request that is still being sent.
    pub broadcast: Option<Broadcast>,
}

/// The range over which the members' timeouts are spread, so that usually only one of them coordinates.
pub(super) fn get_spread(context: &Context, ring: &Ring) -> Duration {
    context.get_duration(Timeouts::COORDINATOR_SPREAD) + 10 * TIME_PER_MEMBER * ring.get_member_count() as u32
}

pub(super) fn get_phase_timeout(context: &Context, ring: &Ring) -> Duration {
    context.get_duration(Timeouts::MIN_PHASE_TIMEOUT) + 4 * get_retry_interval(context, ring)
}

pub(super) fn get_retry_interval(context: &Context, ring: &Ring) -> Duration {
    ring.round_trip.get_timeout(0, context.get_max_retry_interval())
        + ring.retry_margin
        + TIME_PER_MEMBER * ring.get_member_count() as u32
}

/// The further time that members get to answer while promoted ones may still be fetching the entries up to the cut.
fn get_catch_up_time(context: &Context, ring: &Ring) -> Duration {
    let has_rotated = ring.known_hop > ring.get_member_count() as u64;
    context.get_duration(Timeouts::PROMOTED_MEMBER_CATCH_UP) * u32::from(!has_rotated && ring.has_promoted_member())
}

/// How much longer than usual a working member may take to answer.
pub(super) fn get_reply_delay(context: &Context, ring: &Ring) -> Duration {
    // Streams keep a slow link full after the token has stopped, and a queue's peak is about twice its mean. The usual
    // wait has two retry intervals to spare.
    let queueing_delay = (2 * ring.max_member_delay).saturating_sub(2 * get_retry_interval(context, ring));
    get_catch_up_time(context, ring) + queueing_delay.min(context.get_duration(Timeouts::MAX_QUEUED_REPLY_DELAY))
}

impl Coordinator {
    /// A planned reformation needs no pre-vote.
    pub fn new(context: &Context, ring: &Ring, ballot: Ballot, plan: Option<Plan>) -> Self {
        let mut coordinator = Self {
            ballot,
            expires_at: context.now,
            plan,
            phase: CoordinatorPhase::PreVote,
            phase_started_at: context.now,
            has_replied: Vec::new(),
            request_at: context.now,
            broadcast: None,
        };
        match coordinator.plan {
            Some(_) => coordinator.begin_prepare(context, ring),
            None => {
                coordinator.begin_phase(context, ring, CoordinatorPhase::PreVote, get_phase_timeout(context, ring) / 2)
            }
        }
        coordinator
    }

    pub fn is_pre_voting(&self) -> bool {
        matches!(self.phase, CoordinatorPhase::PreVote)
    }

    /// How many copies of this phase's request to send at once.
    pub fn get_copy_count(&self, context: &Context, ring: &Ring) -> usize {
        let missing_count = self.has_replied.iter().filter(|&&has_replied| !has_replied).count();
        match self.phase {
            // A member that does not answer these is excluded, so loss at the coordinator must not hide its promise.
            // None is excluded during the reply delay, in which copies would only lengthen a late member's queue.
            CoordinatorPhase::Prepare { .. }
                if is_majority(&self.has_replied)
                    && context.now >= self.phase_started_at + get_reply_delay(context, ring) =>
            {
                FINAL_PREPARE_COUNT.div_ceil(missing_count.max(1))
            }
            _ => 1,
        }
    }

    fn begin_phase(&mut self, context: &Context, ring: &Ring, phase: CoordinatorPhase, timeout: Duration) {
        (self.phase, self.phase_started_at) = (phase, context.now);
        self.has_replied = vec![false; ring.config.count_voters()];
        (self.request_at, self.expires_at) = (context.now, context.now + timeout);
    }

    fn begin_prepare(&mut self, context: &Context, ring: &Ring) {
        let wait = 4 * get_retry_interval(context, ring)
            + get_reply_delay(context, ring)
            + context.get_duration(if self.plan.is_some() {
                Timeouts::MIN_SILENCE_LIMIT
            } else {
                Timeouts::PROMISE_WAIT
            });
        let phase = CoordinatorPhase::Prepare {
            promises: vec![None; ring.config.count_voters()],
            wait,
            wait_until: context.now + wait,
        };
        self.begin_phase(context, ring, phase, wait + get_phase_timeout(context, ring));
    }

    fn begin_accept(&mut self, context: &Context, ring: &Ring, all_promises: &[Option<Promise>]) {
        let settings = &context.config.settings;
        let (promises, witness_promise) = all_promises.split_at(ring.get_member_count());
        let remaining = omit_sole_holders(promises, settings.commit_copies);
        let cut_promises = remaining.as_deref().unwrap_or(promises);
        let (cut, holder_index) = choose_cut(cut_promises, witness_promise.first().and_then(Option::as_ref));
        let proposal = match cut {
            Cut::Accepted(proposal) => proposal.clone(),
            Cut::New(seq) => choose_members(settings, ring, self.plan.take(), promises, (cut_promises, seq)),
        };
        self.begin_phase(
            context,
            ring,
            CoordinatorPhase::Accept { proposal, holder_index },
            2 * get_phase_timeout(context, ring),
        );
        // The witness holds no entry, so it accepts only instead of a silent member.
        if promises.iter().all(Option::is_some) {
            self.has_replied.truncate(promises.len());
        }
    }

    pub fn handle_reply(&mut self, now: Time, sender_index: usize, reply: ReformationMessage) {
        match (&mut self.phase, reply) {
            (CoordinatorPhase::PreVote, ReformationMessage::PreVoteGranted(ballot)) if ballot == self.ballot => {}
            (CoordinatorPhase::Accept { .. }, ReformationMessage::Accepted(ballot)) if ballot == self.ballot => {}
            (
                CoordinatorPhase::Prepare { promises, wait, wait_until },
                ReformationMessage::Promised(ballot, promise),
            ) if ballot == self.ballot => {
                // A late promise shows that datagrams are lost or delayed, so the missing ones may still arrive too.
                if promises[sender_index].replace(promise).is_none() && *wait_until - now < *wait / 2 {
                    (self.expires_at, *wait_until) = (self.expires_at + (now + *wait - *wait_until), now + *wait);
                }
            }
            _ => return,
        }
        self.has_replied.get_mut(sender_index).into_iter().for_each(|has_replied| *has_replied = true);
    }

    /// Discards the promises of members that were restored from a memory snapshot, and shows each the hop that proves it.
    pub fn reject_restored_members(&mut self, context: &mut Context, ring: &mut Ring) {
        let CoordinatorPhase::Prepare { promises, .. } = &mut self.phase else { return };
        let (hop, indexes) = find_restored_members(&promises[..ring.get_member_count()]);
        for index in indexes {
            (promises[index], self.has_replied[index]) = (None, false);
            if ring.index == Some(index) {
                ring.handle_progress(context.now, hop, 0);
                context.wake_now();
            } else {
                ring.send_message(context, index, RingMessage::Progress { hop, commit_seq: 0, aru: 0 });
            }
        }
    }

    /// Whether each member has promised, or has been silent throughout a token timeout and one repeated request.
    /// The longer wait after a recent stall also does not apply to a member that keeps running, and does not answer.
    fn has_all_promises(&self, context: &mut Context, ring: &Ring, heartbeats: &Heartbeats) -> bool {
        let mut missing = (0..ring.get_member_count()).filter(|&index| !self.has_replied[index]).peekable();
        let wait = get_retry_interval(context, ring) + get_reply_delay(context, ring);
        let CoordinatorPhase::Prepare { wait: promise_wait, .. } = self.phase else { return false };
        let max_running_time = promise_wait.max(context.get_duration(Timeouts::MIN_SILENCE_LIMIT));
        let is_unreachable = |index| {
            ring.stalls.get_min_limit(context) > max_running_time
                && !ring.recent_rounds.is_late()
                && heartbeats.get_running_time(index, self.phase_started_at) > max_running_time
        };
        missing.peek().is_none()
            || (self.plan.is_none()
                && missing.all(|index| heartbeats.is_member_silent(context, ring, index) || is_unreachable(index))
                && context.check_deadline(self.phase_started_at + wait))
    }

    /// Moves to the next phase if the replies allow it. Returns the decision after the last one.
    pub fn advance_phase(&mut self, context: &mut Context, ring: &Ring, heartbeats: &Heartbeats) -> Option<RingConfig> {
        // A member can begin to stall at any time, and the report of another's stall can arrive during the wait.
        if let CoordinatorPhase::Prepare { wait_until, .. } = &mut self.phase {
            let extension = self.phase_started_at + ring.stalls.get_min_limit(context) - *wait_until;
            (*wait_until, self.expires_at) = (*wait_until + extension, self.expires_at + extension);
        }
        let has_quorum = match ring.config.witness {
            // Each member holds every committed entry.
            Some(_) => is_majority(&self.has_replied),
            None => is_recovery_quorum(&self.has_replied, context.config.settings.commit_copies),
        };
        match &self.phase {
            CoordinatorPhase::PreVote if has_quorum => self.begin_prepare(context, ring),
            CoordinatorPhase::Prepare { promises, wait_until, .. }
                if has_quorum
                    && (self.has_all_promises(context, ring, heartbeats) || context.check_deadline(*wait_until)) =>
            {
                self.begin_accept(context, ring, &promises.clone());
            }
            CoordinatorPhase::Accept { proposal, .. } if is_majority(&self.has_replied) => {
                return Some(proposal.clone());
            }
            _ => {}
        }
        context.wake_at(self.expires_at);
        None
    }

    /// Returns this phase's request and the members that have not answered it, when it is due.
    pub fn poll_request(&mut self, context: &mut Context, ring: &Ring) -> Option<(ReformationMessage, Vec<usize>)> {
        // Few pre-votes are repeated, so a member that loses most datagrams rarely becomes the coordinator.
        let interval =
            if self.is_pre_voting() { get_phase_timeout(context, ring) / 4 } else { get_retry_interval(context, ring) };
        if self.broadcast.take_if(|broadcast| broadcast.poll_output(context)).is_some() {
            self.request_at = context.now + interval;
        }
        if self.broadcast.is_some() || !context.check_interval(&mut self.request_at, interval) {
            return None;
        }
        let request = match &self.phase {
            CoordinatorPhase::PreVote => ReformationMessage::PreVote(self.ballot),
            CoordinatorPhase::Prepare { .. } => ReformationMessage::Prepare(self.ballot),
            CoordinatorPhase::Accept { proposal, holder_index } => ReformationMessage::Accept {
                ballot: self.ballot,
                proposal: proposal.clone(),
                holder_index: *holder_index,
            },
        };
        Some((request, (0..self.has_replied.len()).filter(|&index| !self.has_replied[index]).collect()))
    }
}
