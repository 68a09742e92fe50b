//! Reformation: one instance of single-decree Paxos on the next [`RingConfig`], among the members of the current one.

mod broadcast;
mod coordinator;
mod cut;
mod heartbeats;
mod members;
mod redundancy;
#[cfg(test)]
mod tests;
mod witness;

use crate::Time;
use crate::format::datagram::RingMessage;
use crate::format::messages::reformation::{Ballot, Promise, ReformationMessage};
use crate::format::ring_config::{RingConfig, WITNESS_INDEX};
use crate::format::timeouts::Timeouts;
use crate::ring::{Circulation, Ring};
use crate::transport::context::Context;
pub(crate) use broadcast::Broadcast;
use coordinator::Coordinator;
pub(crate) use coordinator::Plan;
use heartbeats::Heartbeats;
pub(crate) use redundancy::{MIN_FAULT_TOLERANT_COUNT, get_min_member_count, restore_members};
use witness::WitnessLink;
pub(crate) use witness::{Witness, needs_witness};

/// Limits how much a series of failed attempts lengthens the time that the next coordinator gets.
const MAX_BACKOFF_STEP_COUNT: u32 = 8;

/// One member's state for one epoch, as a voter and possibly as a coordinator.
pub(crate) struct Reformation {
    index: usize,
    promised: Option<Ballot>,
    accepted: Option<(Ballot, RingConfig)>,
    /// A proposal that this member accepts once it holds the entries up to the cut.
    pending: Option<(Ballot, RingConfig)>,
    highest_attempt: u32,
    /// How many promises this member has replaced with one for a higher ballot.
    preempted_count: u32,
    coordinator: Option<Coordinator>,
    heartbeats: Heartbeats,
    witness_link: WitnessLink,
    /// Whether a pre-vote was granted after its attempt had ended.
    has_late_grant: bool,
    /// No attempt starts earlier, because another one is in progress or has just failed.
    backoff_until: Time,
    /// This member's share of the spread between the members' timeouts, from 0 to 1.
    jitter: f32,
}

impl Reformation {
    pub fn new(context: &mut Context, index: usize) -> Self {
        Self {
            index,
            promised: None,
            accepted: None,
            pending: None,
            highest_attempt: 0,
            preempted_count: 0,
            coordinator: None,
            heartbeats: Heartbeats::default(),
            witness_link: WitnessLink::default(),
            has_late_grant: false,
            backoff_until: context.now,
            jitter: context.random.f32(),
        }
    }

    /// Whether this member has permanently stopped passing the epoch's token.
    pub fn is_token_stopped(&self) -> bool {
        self.promised.is_some()
    }

    pub fn is_in_progress(&self) -> bool {
        self.promised.is_some() || self.coordinator.is_some()
    }

    /// Starts a reformation of a working ring.
    pub fn begin_planned(&mut self, context: &mut Context, ring: &Ring, plan: Plan) {
        self.coordinator = Some(Coordinator::new(context, ring, self.take_ballot(), Some(plan)));
        context.wake_now();
    }

    fn take_ballot(&mut self) -> Ballot {
        self.highest_attempt = self.highest_attempt.saturating_add(1);
        (self.highest_attempt, self.index as u16)
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        ring: &mut Ring,
        circulation: &Circulation,
        sender_index: usize,
        message: ReformationMessage,
    ) {
        let is_request = matches!(
            message,
            ReformationMessage::PreVote(_) | ReformationMessage::Prepare(_) | ReformationMessage::Accept { .. }
        );
        // A witness only replies.
        let sender_count = if is_request { ring.get_member_count() } else { ring.config.count_voters() };
        if !ring.is_caught_up() || sender_index >= sender_count {
            return;
        }
        let reply = match message {
            ReformationMessage::PreVote(ballot) => {
                let is_stalled = context.now - ring.get_activity_time() > circulation.get_token_timeout(context) / 2;
                (is_stalled || self.is_token_stopped()).then_some(ReformationMessage::PreVoteGranted(ballot))
            }
            ReformationMessage::Prepare(ballot) => {
                Some(self.promise_ballot(context, ring, ballot).unwrap_or_else(|| {
                    let is_successor_silent = circulation.is_successor_silent(context, ring);
                    ReformationMessage::Promised(
                        ballot,
                        Promise {
                            aru: ring.log.aru,
                            known_hop: ring.known_hop,
                            accepted: self.accepted.clone(),
                            is_successor_silent,
                            late_permille: ring.recent_rounds.late_permille,
                            is_repair_failing: ring.is_repair_failing(),
                            has_gap: ring.log.iterate_incomplete(1).next().is_some(),
                        },
                    )
                }))
            }
            ReformationMessage::Accept { ballot, proposal, holder_index } => {
                if !proposal.is_valid() || usize::from(ballot.1.max(holder_index)) >= ring.get_member_count() {
                    return;
                }
                self.promise_ballot(context, ring, ballot).or_else(|| {
                    ring.log.expect_entries(context.now, proposal.cut_seq);
                    ring.repair.preferred_index = Some(holder_index.into());
                    self.pending = Some((ballot, proposal));
                    None
                })
            }
            ReformationMessage::Heartbeat(stall) => {
                ring.stalls.record_stall(context, stall);
                return self.heartbeats.record_heartbeat(context, sender_index);
            }
            ReformationMessage::HopStored(hop) => return self.witness_link.record_confirmation(hop),
            ReformationMessage::HopMissing => return self.witness_link.record_missing_hop(ring),
            ReformationMessage::Rejected(ballot) => return self.yield_to_ballot(context, ring, ballot),
            ReformationMessage::PreVoteGranted(ballot)
                if self.coordinator.as_ref().is_none_or(|coordinator| coordinator.ballot != ballot) =>
            {
                self.has_late_grant = true;
                None
            }
            reply => {
                if let Some(coordinator) = &mut self.coordinator {
                    coordinator.handle_reply(context.now, sender_index, reply);
                    coordinator.reject_restored_members(context, ring);
                }
                None
            }
        };
        if let Some(reply) = reply {
            self.send_message(context, ring, circulation, sender_index, reply);
        }
    }

    /// Promises `ballot`, or returns the rejection to send.
    fn promise_ballot(&mut self, context: &mut Context, ring: &Ring, ballot: Ballot) -> Option<ReformationMessage> {
        if let Some(promised) = self.promised.filter(|&promised| promised > ballot) {
            return Some(ReformationMessage::Rejected(promised));
        }
        if self.promised != Some(ballot) {
            self.preempted_count =
                (self.preempted_count + u32::from(self.promised.is_some())).min(MAX_BACKOFF_STEP_COUNT);
            (self.promised, self.pending) = (Some(ballot), None);
            self.yield_to_ballot(context, ring, ballot);
        }
        None
    }

    /// Gives another member's attempt the time to finish.
    fn yield_to_ballot(&mut self, context: &mut Context, ring: &Ring, ballot: Ballot) {
        self.highest_attempt = self.highest_attempt.max(ballot.0);
        if usize::from(ballot.1) != self.index {
            self.coordinator.take_if(|coordinator| coordinator.ballot < ballot || coordinator.is_pre_voting());
            // Under loss an attempt needs many retransmissions, and a fixed time would let each preempt the last.
            let timeout = coordinator::get_phase_timeout(context, ring)
                + 4 * self.preempted_count * coordinator::get_retry_interval(context, ring);
            // Without heartbeats, the coordinator waits its whole time for a silent member before it proposes.
            let has_heartbeats = ring.get_member_count() <= heartbeats::MAX_MEMBER_COUNT;
            let promise_wait = coordinator::get_phase_timeout(context, ring) * u32::from(!has_heartbeats);
            self.backoff_until = context.now
                + promise_wait
                + coordinator::get_reply_delay(context, ring)
                + ring.stalls.get_min_limit(context)
                + timeout
                + context.draw_duration(timeout);
        }
    }

    fn send_message(
        &mut self,
        context: &mut Context,
        ring: &mut Ring,
        circulation: &Circulation,
        member_index: usize,
        message: ReformationMessage,
    ) {
        if member_index == self.index {
            self.handle_message(context, ring, circulation, member_index, message);
            context.wake_now();
        } else {
            ring.send_message(context, member_index, RingMessage::Reformation(message));
        }
    }

    /// Accepts the pending proposal once the log holds its entries.
    pub fn poll_acceptance(&mut self, context: &mut Context, ring: &mut Ring, circulation: &Circulation) {
        if let Some((ballot, proposal)) = self.pending.take_if(|(_, proposal)| ring.log.aru >= proposal.cut_seq) {
            assert_eq!(self.promised, Some(ballot));
            assert!(self.accepted.as_ref().is_none_or(|(accepted_ballot, _)| *accepted_ballot <= ballot));
            self.accepted = Some((ballot, proposal));
            self.send_message(context, ring, circulation, ballot.1.into(), ReformationMessage::Accepted(ballot));
        }
    }

    /// Runs the timers. Returns the next ring once this member, as the coordinator, has a majority of accepts.
    pub fn poll_decision(
        &mut self,
        context: &mut Context,
        ring: &mut Ring,
        circulation: &Circulation,
    ) -> Option<RingConfig> {
        self.heartbeats.poll_output(context, ring, circulation);
        if !ring.is_caught_up() {
            return None;
        }
        self.witness_link.poll_output(context, ring);
        self.poll_acceptance(context, ring, circulation);
        let spread = coordinator::get_spread(context, ring);
        let timeout =
            circulation.get_conditions(context).get_reformation_timeout().max(ring.stalls.get_min_limit(context));
        let timeout_at = ring.get_activity_time() + timeout + spread.mul_f32(self.jitter);
        if self.coordinator.is_none() && context.check_deadline(timeout_at.max(self.backoff_until)) {
            self.coordinator = Some(Coordinator::new(context, ring, self.take_ballot(), None));
        }
        let coordinator = self.coordinator.as_mut()?;
        let is_token_moving = coordinator.is_pre_voting() && context.now < timeout_at;
        if is_token_moving || context.check_deadline(coordinator.expires_at) {
            if std::mem::take(&mut self.has_late_grant) && !is_token_moving {
                ring.retry_margin = (ring.retry_margin + context.get_duration(Timeouts::RETRY_MARGIN_STEP))
                    .min(context.get_duration(Timeouts::MAX_RETRY_MARGIN));
            }
            self.coordinator = None;
            self.backoff_until = context.now + context.draw_duration(2 * spread);
            context.wake_now();
            return None;
        }
        if let Some(decision) = coordinator.advance_phase(context, ring, &self.heartbeats) {
            return Some(decision);
        }
        let (request, mut member_indexes) = coordinator.poll_request(context, ring)?;
        if ring.config.witness.is_some() && member_indexes.pop_if(|index| *index == WITNESS_INDEX).is_some() {
            self.witness_link.send_request(context, ring, request.clone());
        }
        let others = member_indexes.iter().filter(|&&index| index != self.index);
        let destinations: Vec<_> = others.map(|&index| ring.config.members[index].address).collect();
        let message = ring.wrap_message(RingMessage::Reformation(request.clone()));
        if let ReformationMessage::Accept { proposal, .. } = &request {
            coordinator.broadcast = Some(Broadcast::new(context.now, proposal, message, destinations));
            context.wake_now();
        } else {
            // Each copy is a datagram of its own, because a receiver's replay window drops repetitions of one.
            (0..coordinator.get_copy_count(context, ring))
                .for_each(|_| context.broadcast_control(&destinations, &message));
        }
        if member_indexes.contains(&self.index) {
            self.send_message(context, ring, circulation, self.index, request);
        }
        None
    }
}
