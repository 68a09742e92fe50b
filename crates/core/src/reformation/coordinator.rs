//! The proposer of a reformation: it collects pre-votes, promises and accepts, and chooses the next ring.

use std::time::Duration;

use super::heartbeats::Heartbeats;
use super::probe::{self, LossProbe};
use super::proposal::{
    can_majority_reach_cut, choose_proposal, exempt_late_successors, is_majority, is_recovery_quorum, omit_sole_holders,
};
use super::{Ballot, Broadcast, Promise, ReformationMessage, get_min_member_count};
use crate::Time;
use crate::context::Context;
use crate::ring::{Peer, Ring, RingConfig};
use crate::status::ReformationReason;
use crate::timeouts::Timeouts;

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
}

enum Phase {
    PreVote,
    Prepare { promises: Vec<Option<Promise>>, wait: Duration, wait_until: Time },
    Probe { promises: Vec<Option<Promise>>, probe: LossProbe, wait_until: Time },
    Accept { proposal: RingConfig, holder_index: u16 },
}

pub(super) struct Coordinator {
    pub ballot: Ballot,
    pub expires_at: Time,
    plan: Option<Plan>,
    phase: Phase,
    phase_started_at: Time,
    /// How long a majority took to promise, which includes one round trip.
    majority_delay: Duration,
    /// For each member, whether it has answered in this phase.
    has_replied: Vec<bool>,
    /// For each member, the highest `known_hop` in its promises.
    known_hops: Vec<u64>,
    /// Likewise the highest `aru`. The first promise can precede entries that are in flight.
    arus: Vec<u64>,
    request_at: Time,
    /// The request that is still being sent.
    pub broadcast: Option<Broadcast>,
}

/// The range over which the members' timeouts are spread, so that usually only one of them coordinates.
pub(super) fn get_spread(context: &Context, ring: &Ring) -> Duration {
    context.get_suspicion_timeout() / 10 + 10 * TIME_PER_MEMBER * ring.get_member_count() as u32
}

pub(super) fn get_phase_timeout(context: &Context, ring: &Ring) -> Duration {
    context.get_suspicion_timeout() / 2 + 4 * get_retry_interval(context, ring)
}

pub(super) fn get_retry_interval(context: &Context, ring: &Ring) -> Duration {
    ring.round_trip.get_timeout(0, context.get_max_retry_interval())
        + ring.retry_margin
        + TIME_PER_MEMBER * ring.get_member_count() as u32
}

/// The further time that members get to answer while promoted ones may still be fetching the entries up to the cut.
fn get_catch_up_time(context: &Context, ring: &Ring) -> Duration {
    let has_rotated = ring.known_hop > ring.get_member_count() as u64;
    context.get_suspicion_timeout() * u32::from(!has_rotated && ring.has_promoted_member())
}

/// How much longer than usual a working member may take to answer.
pub(super) fn get_reply_delay(context: &Context, ring: &Ring) -> Duration {
    // Streams keep a slow link full after the token has stopped, and a queue's peak is about twice its mean. The usual
    // wait has two retry intervals to spare.
    let queueing_delay = (2 * ring.queueing_delay).saturating_sub(2 * get_retry_interval(context, ring));
    get_catch_up_time(context, ring) + queueing_delay.min(context.get_suspicion_timeout())
}

impl Coordinator {
    /// A planned reformation needs no pre-vote.
    pub fn new(context: &Context, ring: &Ring, ballot: Ballot, plan: Option<Plan>) -> Self {
        let mut coordinator = Self {
            ballot,
            expires_at: context.now,
            plan,
            phase: Phase::PreVote,
            phase_started_at: context.now,
            majority_delay: Duration::ZERO,
            has_replied: Vec::new(),
            known_hops: vec![0; ring.get_member_count()],
            arus: vec![0; ring.get_member_count()],
            request_at: context.now,
            broadcast: None,
        };
        match coordinator.plan {
            Some(_) => coordinator.begin_prepare(context, ring),
            None => coordinator.begin_phase(context, ring, Phase::PreVote, get_phase_timeout(context, ring) / 2),
        }
        coordinator
    }

    pub fn is_pre_voting(&self) -> bool {
        matches!(self.phase, Phase::PreVote)
    }

    /// How many copies of this phase's request to send at once.
    pub fn get_copy_count(&self) -> usize {
        let missing_count = self.has_replied.iter().filter(|&&has_replied| !has_replied).count();
        match self.phase {
            Phase::Probe { .. } => probe::REQUEST_COUNT,
            // A member that does not answer these is excluded, so loss at the coordinator must not hide its promise.
            Phase::Prepare { .. } if is_majority(&self.has_replied) => {
                FINAL_PREPARE_COUNT.div_ceil(missing_count.max(1))
            }
            _ => 1,
        }
    }

    fn begin_phase(&mut self, context: &Context, ring: &Ring, phase: Phase, timeout: Duration) {
        (self.phase, self.phase_started_at) = (phase, context.now);
        self.has_replied = vec![false; ring.get_member_count()];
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
        let phase =
            Phase::Prepare { promises: vec![None; ring.get_member_count()], wait, wait_until: context.now + wait };
        self.begin_phase(context, ring, phase, wait + get_phase_timeout(context, ring));
    }

    /// Returns the indexes of the members that may have caused the failure, unless a silent member explains it.
    fn list_suspects(&self, context: &Context, ring: &Ring, promises: &[Option<Promise>]) -> Vec<usize> {
        let Some(replies) = promises.iter().map(Option::as_ref).collect::<Option<Vec<_>>>() else { return Vec::new() };
        let member_count = replies.len();
        let remaining = omit_sole_holders(promises, context.config.settings.commit_copies);
        // A member also seems slow if its predecessor loses what it sends.
        let slow_plan = self.plan.as_ref().filter(|plan| plan.reason == ReformationReason::SlowMember);
        // The link of a member that leaves for loss explains why its successor is silent.
        let loss_plan = self.plan.as_ref().filter(|plan| plan.reason == ReformationReason::PacketLoss);
        let is_lossy = |index: usize| loss_plan.is_some_and(|plan| !plan.members.contains(&ring.config.members[index]));
        let is_link_suspect = |index: usize| {
            ((replies[index].is_successor_silent || replies[index].was_successor_silent) && !is_lossy(index))
                || slow_plan
                    .is_some_and(|plan| !plan.members.contains(&ring.config.members[(index + 1) % member_count]))
        };
        let is_suspect = |&index: &usize| {
            is_link_suspect(index)
                || is_link_suspect((index + member_count - 1) % member_count)
                || remaining.as_ref().is_some_and(|remaining| remaining[index].is_none())
        };
        // Or it lacks an entry that the holders cannot send. They come last, because the probe takes only the first few.
        let max_aru = replies.iter().map(|promise| promise.aru).max().filter(|_| slow_plan.is_some());
        let holders = (0..member_count).filter(|index| Some(replies[*index].aru) == max_aru && !is_suspect(index));
        (0..member_count).filter(is_suspect).chain(holders).collect()
    }

    /// `lossy_index` is a member that the probe has identified as the cause of the failure.
    fn begin_accept(
        &mut self,
        context: &Context,
        ring: &Ring,
        promises: &[Option<Promise>],
        lossy_index: Option<usize>,
    ) {
        let remaining = omit_sole_holders(promises, context.config.settings.commit_copies);
        let cut_promises = remaining.as_deref().unwrap_or(promises);
        // If a lossy or silent member explains the failing repair, the other holders stay and discard the entries. So
        // they do if they are many, which indicates loss throughout the network, or if the ring needs them.
        let omitted_count = cut_promises.iter().filter(|promise| promise.is_none()).count();
        // In a promotion, so does queueing on any member's link, to which the learners' traffic adds.
        let is_promotion_queueing = ring.queueing_delay > context.get_suspicion_timeout() / 10
            && self.plan.as_ref().is_some_and(|plan| plan.reason == ReformationReason::Promotion);
        let is_explained = lossy_index.is_some()
            || promises.iter().any(Option::is_none)
            || is_promotion_queueing
            || omitted_count > probe::MAX_SUSPECT_COUNT
            || !can_majority_reach_cut(cut_promises);
        let settings = &context.config.settings;
        let mut plan = self.plan.take().unwrap_or_else(|| Plan {
            members: ring.config.members.clone(),
            reason: ReformationReason::TokenTimeout,
            min_member_count: get_min_member_count(settings, ring.get_member_count(), false),
        });
        if remaining.is_some() || lossy_index.is_some() {
            // Loss explains why another member seemed slow or lossy. It is no reason to drop a promotion or a stop.
            if matches!(plan.reason, ReformationReason::SlowMember | ReformationReason::PacketLoss) {
                let learners = plan.members.iter().filter(|peer| !ring.config.members.contains(peer));
                plan.members = ring.config.members.iter().chain(learners).copied().collect();
            }
            plan.members.retain(|peer| Some(peer) != lossy_index.map(|index| &ring.config.members[index]));
            if !is_explained {
                // The member that cannot send lacks none of its own entries. Another may have fetched them all, so they
                // become leaves and stay active.
                self.arus[usize::from(self.ballot.1)] = ring.log.aru;
                let get_aru = |index: usize| self.arus.get(index).filter(|_| cut_promises[index].is_none());
                let max_aru = (0..promises.len()).filter_map(get_aru).max();
                let is_sole_holder =
                    |peer: &Peer| ring.config.find_member(peer.incarnation).and_then(get_aru) == max_aru;
                plan.members.retain(|peer| !is_sole_holder(peer));
            }
            plan.members.truncate(settings.ring_size);
            let is_change_planned =
                matches!(plan.reason, ReformationReason::Promotion | ReformationReason::GracefulStop);
            if lossy_index.is_some() || !is_explained || !is_change_planned {
                plan.reason = ReformationReason::PacketLoss;
            }
        }
        let (proposal, holder_index) = choose_proposal(&ring.config, cut_promises, promises, plan);
        self.begin_phase(context, ring, Phase::Accept { proposal, holder_index }, 2 * get_phase_timeout(context, ring));
    }

    pub fn handle_reply(&mut self, now: Time, sender_index: usize, reply: ReformationMessage) {
        if let ReformationMessage::Promised(_, promise) = &reply {
            self.known_hops[sender_index] = self.known_hops[sender_index].max(promise.known_hop);
            self.arus[sender_index] = self.arus[sender_index].max(promise.aru);
        }
        match (&mut self.phase, reply) {
            (Phase::PreVote, ReformationMessage::PreVoteGranted(ballot)) if ballot == self.ballot => {}
            (Phase::Accept { .. }, ReformationMessage::Accepted(ballot)) if ballot == self.ballot => {}
            (Phase::Prepare { promises, wait, wait_until }, ReformationMessage::Promised(ballot, promise))
                if ballot == self.ballot =>
            {
                if !is_majority(&self.has_replied) {
                    self.majority_delay = now - self.phase_started_at;
                }
                // A late promise shows that datagrams are lost or delayed, so the missing ones may still arrive too.
                if promises[sender_index].replace(promise).is_none() && *wait_until - now < *wait / 2 {
                    (self.expires_at, *wait_until) = (self.expires_at + (now + *wait - *wait_until), now + *wait);
                }
            }
            (Phase::Probe { probe, .. }, ReformationMessage::Promised(ballot, _)) if ballot == self.ballot => {
                probe.record_reply(sender_index);
            }
            _ => return,
        }
        self.has_replied[sender_index] = true;
    }

    /// Whether each member has promised, or has been silent throughout a token timeout and one repeated request.
    fn has_all_promises(&self, context: &mut Context, ring: &Ring, heartbeats: &Heartbeats) -> bool {
        let mut missing = (0..self.has_replied.len()).filter(|&index| !self.has_replied[index]).peekable();
        let wait = get_retry_interval(context, ring) + get_reply_delay(context, ring);
        missing.peek().is_none()
            || (self.plan.is_none()
                && missing.all(|index| heartbeats.is_member_silent(context, ring, index))
                && context.check_deadline(self.phase_started_at + wait))
    }

    /// Moves to the next phase if the replies allow it. Returns the decision after the last one.
    pub fn advance_phase(&mut self, context: &mut Context, ring: &Ring, heartbeats: &Heartbeats) -> Option<RingConfig> {
        let has_quorum = is_recovery_quorum(&self.has_replied, context.config.settings.commit_copies);
        match &self.phase {
            Phase::PreVote if has_quorum => self.begin_prepare(context, ring),
            Phase::Prepare { promises, wait_until, .. }
                if has_quorum
                    && (self.has_all_promises(context, ring, heartbeats) || context.check_deadline(*wait_until)) =>
            {
                let mut promises = promises.clone();
                if !get_catch_up_time(context, ring).is_zero() {
                    exempt_late_successors(&mut promises, &self.known_hops);
                }
                let suspect_indexes = self.list_suspects(context, ring, &promises);
                if suspect_indexes.len() > 1 {
                    let probe = LossProbe::new(self.ballot.1.into(), suspect_indexes, &self.has_replied);
                    // On busy hosts the replies take about as long as the promises did, and must not count as lost.
                    let max_reply_time = context.get_suspicion_timeout().max(self.majority_delay * 3 / 2);
                    let reply_time = (2 * (context.now - self.phase_started_at)).min(max_reply_time);
                    let wait = reply_time.max(context.get_suspicion_timeout() / 10 + get_retry_interval(context, ring));
                    let phase = Phase::Probe { promises, probe, wait_until: context.now + wait };
                    self.begin_phase(context, ring, phase, wait + get_phase_timeout(context, ring));
                    context.wake_now();
                } else {
                    self.begin_accept(context, ring, &promises, None);
                }
            }
            Phase::Probe { promises, probe, wait_until }
                if probe.is_complete() || context.check_deadline(*wait_until) =>
            {
                let mut promises = promises.clone();
                // An outage that has ended does not show which end of the link had failed. One that recurs counts.
                if ring
                    .grace_period_started_at
                    .is_none_or(|time| context.now - time >= context.config.settings.removal_timeout)
                {
                    self.known_hops[usize::from(self.ballot.1)] = ring.known_hop;
                    exempt_late_successors(&mut promises, &self.known_hops);
                }
                promises.iter_mut().flatten().for_each(|promise| promise.was_successor_silent = false);
                // A few lost replies can be one burst, and do not explain such an outage.
                let suspect_indexes = self.list_suspects(context, ring, &promises);
                let lossy_index =
                    probe.find_lossy_index().filter(|index| probe.has_heavy_loss() || suspect_indexes.contains(index));
                self.begin_accept(context, ring, &promises, lossy_index);
            }
            Phase::Accept { proposal, .. } if is_majority(&self.has_replied) => return Some(proposal.clone()),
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
            Phase::PreVote => ReformationMessage::PreVote(self.ballot),
            Phase::Prepare { .. } => ReformationMessage::Prepare(self.ballot),
            Phase::Probe { probe, .. } => {
                self.request_at = Time::NEVER;
                return Some((ReformationMessage::Prepare(self.ballot), probe.list_member_indexes()));
            }
            Phase::Accept { proposal, holder_index } => ReformationMessage::Accept {
                ballot: self.ballot,
                proposal: proposal.clone(),
                holder_index: *holder_index,
            },
        };
        Some((request, (0..self.has_replied.len()).filter(|&index| !self.has_replied[index]).collect()))
    }
}
