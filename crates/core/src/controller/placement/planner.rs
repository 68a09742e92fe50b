//! The leader's choice of ring members: it promotes daemons, and takes stopping, slow or lossy members off the ring.

use std::time::Duration;

use super::LeaderState;
use super::demotions::Demotions;
use super::exchanges::Exchanges;
use super::follower_demotions::FollowerDemotions;
use super::follower_selection::{select_followers, select_surplus_followers};
use super::promotion_checks::{CheckResults, PromotionChecks};
use super::retirements::Retirements;
use super::ring_spread::{
    Vacancies, get_label, needs_reordering, order_members, remove_surplus_members, select_respread,
};
use super::scores::Scores;
use super::transfer::{Snapshot, Transfer, poll_export};
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::controller::failure_detector::{SlowReplicaDetector, StalledMemberDetector};
use crate::format::datagram::{ChannelHeader, Malformed};
use crate::format::messages::transfer::{can_continue_transfers, get_first_transfer_number};
use crate::format::record::{ControlRecord, StateChange};
use crate::format::ring_config::{Peer, RingConfig};
use crate::format::status::{DemotionReason, ReformationReason};
use crate::format::timeouts::Timeouts;
use crate::ring::reformation::{Plan, get_min_member_count, needs_witness, restore_members};
use crate::ring::{Circulation, Ring};
use crate::sequencer::{Daemon, Sequencer, SpreadState};
use crate::transport::context::Context;

/// Further transfers wait while the snapshots in progress add up to this.
const MAX_CONCURRENT_SNAPSHOT_BYTES: usize = 64 << 20;
/// Snapshots wait while all transfers together have this much in flight, which bounds the queue on the leader's link.
const MAX_IN_FLIGHT_BYTES: u64 = 1 << 20;
/// Likewise for new followers while there are clients. They are not urgent, and the token shares that queue.
const FOLLOWER_IN_FLIGHT_BYTES: u64 = 128 << 10;
/// Likewise while that queue is so long that retransmissions are limited.
const LIMITED_IN_FLIGHT_BYTES: u64 = 16 << 10;
/// Each member sends its entries to every learner, so the ring grows by at most this factor at a time.
const MAX_LEARNERS_PER_MEMBER: usize = 8;
/// The estimated size of a group that is not yet encoded.
const TYPICAL_GROUP_BYTES: usize = 200;
/// A transfer is abandoned once the log that is kept for it has this size.
const MAX_PINNED_LOG_BYTES: usize = 160 << 20;

#[derive(Default)]
pub(crate) struct Planner {
    pub checks: PromotionChecks,
    transfers: Vec<Transfer>,
    /// The incarnations whose transfer has given way to another. None gives way to them, or two would alternate for ever.
    distant_learners: Vec<u64>,
    /// When a learner last acknowledged a part of its snapshot.
    transfer_progress_at: Option<Time>,
    /// Since when a member has been waiting for its removal, in this epoch.
    stopping_since: Option<Time>,
    /// Whether the learners become followers instead of members.
    is_adding_followers: bool,
    /// Since when a complete ring has had a candidate.
    respread_since: Option<Time>,
    transfer_count: u64,
    snapshot_bytes: usize,
    pub demotions: Demotions,
    pub scores: Scores,
    exchanges: Exchanges,
    retirements: Retirements,
    pub slow_replicas: SlowReplicaDetector,
    stalled_members: StalledMemberDetector,
    pub follower_demotions: FollowerDemotions,
    /// Since when a member has been slow.
    slow_since: Option<Time>,
    /// Whether a member was slow at the end of the previous epoch.
    had_slow_member: bool,
    /// When a learner was first ready in this epoch.
    ready_at: Option<Time>,
    /// The `seq` of an entry that some member has, and the deadline for its commit.
    commit_target: Option<(u64, Time)>,
    tick_at: Time,
    /// The first tick of this epoch.
    started_at: Option<Time>,
    /// The sequencer's position at the last two samples, the older first. A daemon that keeps up has acknowledged that one.
    sampled_positions: [u64; 2],
    sample_at: Time,
}

fn get_peer(daemon: &Daemon) -> Peer {
    Peer::from(&daemon.identity)
}

/// Returns an active host to vote beside `members`, if those need one. The present witness is the first choice.
fn select_witness(context: &Context, sequencer: &Sequencer, current: &RingConfig, members: &[Peer]) -> Option<Peer> {
    needs_witness(&context.config.settings, members.len()).then(|| select_spare_host(sequencer, current, members))?
}

/// Returns the best witness beside `members`, or beside some of them. A suspended host is better than none, because its
/// votes do not depend on its stream.
pub(crate) fn select_spare_host(sequencer: &Sequencer, current: &RingConfig, members: &[Peer]) -> Option<Peer> {
    let select_host = |is_candidate: &dyn Fn(Slot, &Daemon) -> bool| {
        (sequencer.iterate_daemons())
            .filter(|&(slot, daemon)| is_candidate(slot, daemon) && !sequencer.stops.is_stopping(slot))
            .map(|(slot, daemon)| (slot, get_peer(daemon)))
            .filter(|(_, peer)| !members.contains(peer))
            .min_by_key(|&(slot, peer)| (sequencer.suspended_daemons.contains(slot), Some(peer) != current.witness))
            .map(|(_, peer)| peer)
    };
    let witness = current.witness.filter(|peer| !members.contains(peer));
    select_host(&|slot, _| sequencer.is_voter(slot))
        .or(witness.filter(|peer| sequencer.find_slot(peer.incarnation).is_some()))
        .or_else(|| {
            select_host(&|slot, daemon| daemon.is_configured && daemon.is_confirmed && !sequencer.is_responsive(slot))
        })
        .or(witness)
}

/// A distant member slows all ordering, so it does not take the place of a host that only restarts.
fn awaits_absent_host(context: &Context, sequencer: &Sequencer, transfer: &Transfer) -> bool {
    sequencer.iterate_daemons().filter(|(_, daemon)| daemon.is_configured).count() < sequencer.hosts.len()
        && context.now - transfer.started_at < context.config.settings.removal_timeout
}

impl Planner {
    pub fn begin_epoch(&mut self, context: &Context, config: &RingConfig, sequencer: &mut Sequencer) {
        self.follower_demotions.begin_epoch();
        let slow_replicas = std::mem::take(&mut self.slow_replicas);
        let Self {
            demotions,
            scores,
            mut exchanges,
            follower_demotions,
            slow_since,
            mut transfers,
            is_adding_followers,
            ..
        } = std::mem::take(self);
        exchanges.ring_pairs.clear();
        *self = Self {
            demotions,
            scores,
            exchanges,
            follower_demotions,
            had_slow_member: slow_since.is_some(),
            ..Self::default()
        };
        if matches!(config.reason, ReformationReason::SlowMember | ReformationReason::PacketLoss) {
            self.slow_replicas = slow_replicas.continue_load_periods();
        }
        let version = sequencer.get_settings().protocol_version;
        if is_adding_followers && can_continue_transfers(version, context.config.address, config) {
            transfers.retain(|transfer| !config.members.contains(&transfer.learner));
            transfers.iter_mut().for_each(|transfer| transfer.begin_epoch(config));
            (self.transfers, self.is_adding_followers) = (transfers, true);
        } else {
            sequencer.end_export();
        }
    }

    fn get_ring_transfers(&self) -> &[Transfer] {
        if self.is_adding_followers { &[] } else { &self.transfers }
    }

    fn end_transfers(&mut self) {
        (self.transfers, self.is_adding_followers, self.ready_at) = (Vec::new(), false, None);
    }

    /// The log must keep the entries after this one for the learners.
    pub fn get_pinned_seq(&self) -> Option<u64> {
        self.transfers.iter().filter_map(|transfer| transfer.consumed_seq).min()
    }

    pub fn list_learner_slots(&self) -> Vec<Slot> {
        self.transfers.iter().filter(|transfer| transfer.consumed_seq.is_some()).map(|transfer| transfer.slot).collect()
    }

    /// Returns when a learner last acknowledged a part of its snapshot.
    pub fn get_transfer_progress_time(&self) -> Option<Time> {
        self.transfer_progress_at
    }

    pub fn handle_transfer_ack(
        &mut self,
        context: &mut Context,
        header: &ChannelHeader,
        body: &[u8],
    ) -> Result<(), Malformed> {
        let transfer = self.transfers.iter_mut().find(|transfer| transfer.channel.is_addressed_by(header));
        transfer.map_or(Ok(()), |transfer| transfer.channel.handle_datagram(context, header, body))
    }

    /// Runs the transfers, and returns a reformation that is due.
    pub fn poll_plan(
        &mut self,
        context: &mut Context,
        ring: &Ring,
        leader: &mut LeaderState,
        circulation: &mut Circulation,
    ) -> Option<Plan> {
        self.poll_transfers(context, ring, leader, circulation);
        let sequencer = &*leader.sequencer;
        let interval = context.get_duration(Timeouts::PLAN_INTERVAL);
        // The summary shows that every member of this epoch has caught up and passed the token.
        if circulation.summary.is_none()
            || sequencer.ring.epoch != ring.config.epoch
            || !context.check_interval(&mut self.tick_at, interval)
        {
            return None;
        }
        if context.check_interval(&mut self.sample_at, circulation.get_token_timeout(context)) {
            self.sampled_positions = [self.sampled_positions[1], sequencer.position];
        }
        if self.demotions.check_decay(context.now, sequencer) {
            leader.control_records.queue_request(ControlRecord::DecayFailureCounts);
        }
        let retired = self.retirements.list_due_slots(context, sequencer);
        let retired_followers = retired.iter().copied().filter(|&slot| sequencer.replicas.followers.contains(slot));
        let surplus = select_surplus_followers(context.config, sequencer, &self.scores);
        // The request for the surplus is repeated until it is applied, and other scores would demote further followers.
        if surplus.is_empty() && self.scores.update_scores(context, sequencer, &self.slow_replicas) {
            let slots = self.scores.select_weak_followers(context.now, sequencer);
            // A leaf that moves with a backlog needs a fetch for each payload, and the others have no room for it.
            let is_overloaded = circulation.summary.is_some_and(|summary| summary.load.is_overloaded());
            if !is_overloaded && !slots.iterate_slots().eq(sequencer.replicas.weak_followers.iterate_slots()) {
                leader.control_records.queue_request(ControlRecord::SetWeakFollowers(slots));
            }
        }
        let has_surplus = !surplus.is_empty();
        self.follower_demotions.set_surplus_followers(sequencer, surplus);
        // A former follower keeps its payloads until the other replicas have copied them.
        let attachments = Vec::from_iter(retired_followers.map(|slot| sequencer.get_attachment(slot)));
        if !attachments.is_empty() {
            let change = StateChange::Demote(DemotionReason::Retired);
            leader.control_records.queue_request(ControlRecord::ChangeState(change, attachments));
        }
        let is_stopping =
            |peer: &Peer| sequencer.find_slot(peer.incarnation).is_none_or(|slot| sequencer.is_due_for_removal(slot));
        let can_stay = |slot| !retired.contains(&slot) && !sequencer.get_daemon(slot).identity.is_leaf_only;
        let (mut members, leaving): (Vec<_>, Vec<_>) = (ring.config.members.iter())
            .partition(|peer| !is_stopping(peer) && sequencer.find_slot(peer.incarnation).is_some_and(can_stay));
        let (stopping, running): (Vec<_>, Vec<_>) = leaving.iter().copied().partition(is_stopping);
        let fault = self.poll_faults(context, ring, leader, circulation);
        let sequencer = &*leader.sequencer;
        let faulty = fault.map(|(peer, _)| peer).filter(|peer| members.contains(peer));
        members.retain(|&peer| Some(peer) != faulty);
        let is_committing = self.check_commit_progress(context, ring, circulation);
        let min_member_count = get_min_member_count(&context.config.settings, ring.get_member_count(), is_committing);
        let max_lag = circulation.get_token_timeout(context) / 2;
        self.drop_failed_transfers(context, ring, sequencer, max_lag);
        if self.is_adding_followers {
            self.request_followers(context, leader, circulation);
        }
        let sequencer = &*leader.sequencer;
        // After a failure, a snapshot would compete with the backlog that the stall has left. The replacement of a slow
        // member by a follower needs none, and was already due.
        let is_recovering = ring.config.reason == ReformationReason::TokenTimeout
            && (!self.had_slow_member || sequencer.replicas.followers.is_empty())
            && context.now - *self.started_at.get_or_insert(context.now)
                < context.get_duration(Timeouts::PROMOTION_DELAY);
        let can_promote = sequencer.has_quorum && !is_recovering && !self.is_exporting_for_ring(sequencer);
        let mut candidates =
            if can_promote { self.select_learners(context, sequencer, &members, faulty) } else { Vec::new() };
        let is_ring_settled = members.len() == ring.get_member_count() && candidates.is_empty();
        if !is_ring_settled || !sequencer.has_quorum || is_recovering {
            self.exchanges.record_failure(context.now, sequencer);
        }
        let is_follower = |peer: &Peer| {
            sequencer.find_slot(peer.incarnation).is_some_and(|slot| sequencer.replicas.followers.contains(slot))
        };
        let is_respreading = members.len() == context.config.settings.ring_size && !candidates.is_empty();
        self.respread_since = is_respreading.then(|| self.respread_since.unwrap_or(context.now));
        if !candidates.iter().all(is_follower) && self.is_respread_deferred(context, sequencer) {
            candidates.clear();
        }
        self.exchanges.ring_pairs.retain(|&(slot, _)| sequencer.replicas.followers.contains(slot));
        candidates.extend(self.exchanges.ring_pairs.iter().map(|&(slot, _)| get_peer(sequencer.get_daemon(slot))));
        // A leaf answers during its transfer, and its links are in doubt only after some daemon has failed.
        let results = if candidates.iter().any(is_follower) || self.demotions.has_recent_failure(context.now) {
            self.checks.poll_results(context, &members, &candidates, 2 * circulation.get_token_timeout(context))
        } else {
            self.checks = PromotionChecks::default();
            CheckResults { passed: candidates.clone(), failed: Vec::new() }
        };
        for &(peer, is_answering) in &results.failed {
            self.demotions.record_failed_check(context.now, peer.incarnation, is_answering);
        }
        // One reformation then removes members and adds their replacements. A repeated check delays nothing.
        let is_first_check = |peer: Peer| self.demotions.get_failed_check_time(context.now, peer.incarnation).is_none();
        let is_checking = !results.failed.is_empty() || self.checks.iterate_pending_candidates().any(is_first_check);
        // A follower has the state of a member already.
        let mut promoted = Vec::new();
        if can_promote {
            let mut learners = results.passed;
            promoted.extend(learners.extract_if(.., |peer| is_follower(peer)));
            if members.len() == ring.get_member_count() && candidates.is_empty() && self.transfers.is_empty() {
                if let Some(record) = self.find_settled_spread(context, sequencer, &members) {
                    leader.control_records.queue_request(record);
                }
                let slots = self.select_new_followers(context, sequencer, has_surplus);
                learners.extend(slots.into_iter().map(|slot| get_peer(sequencer.get_daemon(slot))));
                self.is_adding_followers = !learners.is_empty();
            } else if self.is_adding_followers && !learners.is_empty() {
                self.end_transfers();
            }
            self.begin_transfers(context, ring, leader, learners);
        }
        let sequencer = &*leader.sequencer;
        let is_stop_overdue = self.check_stop_timeout(context, !stopping.is_empty());
        // One reformation then replaces the slow member, unless the transfer takes long. A slow leader also delays the
        // checkpoint that follows it, by about one rotation.
        let max_wait = context.get_duration(Timeouts::REPLACEMENT_WAIT) + circulation.get_rotation_time();
        let is_waiting = |since| context.now - since < max_wait;
        let is_replacing =
            is_committing && !self.get_ring_transfers().is_empty() && self.slow_since.is_some_and(is_waiting);
        let is_waiting_for_check =
            is_checking && is_committing && !is_stop_overdue && self.slow_since.is_none_or(is_waiting);
        let min_member_count = if is_replacing { ring.get_member_count() } else { min_member_count };
        let is_reforming = (min_member_count..ring.get_member_count()).contains(&members.len());
        // Without any other successor, a distant one is better than the end of the generation.
        let needed_transfers = self.get_ring_transfers().iter().filter(|transfer| {
            members.is_empty()
                || (self.needs_distant_learner(context, ring, sequencer, transfer)
                    && !awaits_absent_host(context, sequencer, transfer))
        });
        let max_lag = max_lag
            + needed_transfers.map(|transfer| transfer.get_overdue_round_trip(context)).min().unwrap_or_default();
        let mut ready = match self.is_adding_followers {
            true => Vec::new(),
            false => self.take_ready_learners(context, max_lag, is_reforming || !promoted.is_empty()),
        };
        ready.extend(promoted);
        if ready.is_empty() && is_waiting_for_check && results.failed.len() < candidates.len() {
            return None;
        }
        for (successor, member) in std::mem::take(&mut self.exchanges.ring_pairs) {
            if ready.contains(&get_peer(sequencer.get_daemon(successor))) {
                members.retain(|peer| sequencer.find_slot(peer.incarnation) != Some(member));
            } else if results.failed.is_empty() && ready.is_empty() {
                self.exchanges.ring_pairs.push((successor, member));
            }
        }
        members.extend(&ready);
        // A faulty member waits for its replacement indefinitely, and a leaving one while a replacement is possible.
        let add_index = |peer: Peer| Some((ring.config.find_member(peer.incarnation)?, peer));
        restore_members(&mut members, faulty.and_then(add_index), min_member_count);
        let can_replace = is_checking
            || !self.get_ring_transfers().is_empty()
            || is_recovering
            || self.is_exporting_for_ring(sequencer);
        let is_unreplaced = members.is_empty() && (!can_replace || is_stop_overdue);
        // Daemons that are removed as failed join again, and can then replace the other members.
        let can_return = |peer: &Peer| {
            sequencer
                .find_slot(peer.incarnation)
                .is_some_and(|slot| sequencer.get_daemon(slot).pending_removal.is_some())
        };
        if is_unreplaced && !stopping.is_empty() && !running.is_empty() {
            members = running;
        } else if is_unreplaced && leaving.len() > 1 && leaving.iter().all(can_return) {
            members.extend(&leaving[..leaving.len().div_ceil(2)]);
        } else if (can_replace && !is_stop_overdue) || members.is_empty() {
            if ready.is_empty() && members.len() < min_member_count {
                return None;
            }
            restore_members(&mut members, leaving.into_iter().filter_map(add_index), min_member_count);
        }
        let witness = select_witness(context, sequencer, &ring.config, &members);
        // A promotion would make the witness unnecessary.
        let has_no_candidate = !results.failed.is_empty() || (can_promote && candidates.is_empty());
        // The reformation restarts a transfer, so it is worth its cost only if that is long.
        let has_long_transfer = (self.get_ring_transfers().iter())
            .any(|transfer| context.now - transfer.started_at > context.get_duration(Timeouts::PROMOTION_DELAY));
        let is_witness_removed = ring.config.witness.is_none_or(|peer| sequencer.find_slot(peer.incarnation).is_none());
        let has_new_witness = witness != ring.config.witness
            && ((has_no_candidate && self.get_ring_transfers().is_empty())
                || (has_long_transfer && is_witness_removed));
        let is_outdated =
            has_new_witness || needs_reordering(&context.config.settings, sequencer, &ring.config.members);
        // A leader that receives nothing takes the others for lossy, and its ballot would preempt their reformation.
        if context.now - ring.get_activity_time() > circulation.get_conditions(context).get_reformation_timeout() {
            return None;
        }
        let reason = match fault {
            Some((peer, reason)) if !members.contains(&peer) => {
                self.demotions.record_replacement(context.now, ring.is_new_member(&peer));
                reason
            }
            _ if stopping.iter().any(|peer| !members.contains(peer)) => ReformationReason::GracefulStop,
            _ if ready.is_empty() && members.len() == ring.get_member_count() && !is_outdated => return None,
            _ => ReformationReason::Promotion,
        };
        remove_surplus_members(sequencer, &mut members, context.config.settings.ring_size);
        // The fault for which a learner was prepared has ended.
        if members == ring.config.members && !is_outdated {
            if !self.is_adding_followers {
                self.end_transfers();
            }
            return None;
        }
        order_members(&context.config.settings, sequencer, &mut members);
        Some(Plan { min_member_count: min_member_count.min(members.len()), members, reason, witness })
    }

    fn is_exporting_for_ring(&self, sequencer: &Sequencer) -> bool {
        sequencer.is_exporting() && !self.is_adding_followers
    }

    /// Whether the leaves that would improve a complete ring wait for new followers. Those come from the failure domains
    /// with the fewest replicas, so they can then join the ring without a further snapshot.
    fn is_respread_deferred(&self, context: &Context, sequencer: &Sequencer) -> bool {
        let max_delay = context.get_duration(Timeouts::MAX_RESPREAD_DELAY);
        let has_vacancy =
            || !select_followers(context, sequencer, (&self.scores, &self.demotions), |_| false).is_empty();
        self.respread_since.is_some_and(|since| context.now - since < max_delay)
            && (self.is_adding_followers
                || (self.transfers.is_empty() && sequencer.has_client_groups() && has_vacancy()))
    }

    /// Returns the leaves that fill the vacancies among the followers, or else those that replace worse followers.
    fn select_new_followers(&mut self, context: &Context, sequencer: &Sequencer, has_surplus: bool) -> Vec<Slot> {
        let keeps_up = |slot: Slot| sequencer.acked_positions[usize::from(slot)] >= self.sampled_positions[0];
        let history = (&self.scores, &self.demotions);
        let slots = select_followers(context, sequencer, history, |slot| !keeps_up(slot));
        if !slots.is_empty() || has_surplus {
            return slots;
        }
        self.exchanges.poll_step(context, sequencer, history, keeps_up)
    }

    /// Returns whether a stopping member must leave without a replacement.
    fn check_stop_timeout(&mut self, context: &Context, has_stopping_member: bool) -> bool {
        self.stopping_since = has_stopping_member.then(|| self.stopping_since.unwrap_or(context.now));
        self.stopping_since.is_some_and(|since| {
            context.now - since.max(self.transfer_progress_at.unwrap_or(since))
                > context.config.settings.removal_timeout / 2
        })
    }

    /// Proposes the slow followers for a demotion, and returns a member that must leave the ring.
    fn poll_faults(
        &mut self,
        context: &mut Context,
        ring: &Ring,
        leader: &mut LeaderState,
        circulation: &Circulation,
    ) -> Option<(Peer, ReformationReason)> {
        let sequencer = &*leader.sequencer;
        let conditions = circulation.get_conditions(context);
        let (followers, members): (Vec<_>, Vec<_>) =
            (self.slow_replicas.list_slow_replicas(context, sequencer, &conditions))
                .into_iter()
                .partition(|replica| sequencer.replicas.followers.contains(replica.slot));
        self.follower_demotions.set_slow_followers(context.now, sequencer, followers);
        let slow_since = self.slow_since.take().unwrap_or(context.now);
        for member in members {
            let peer = get_peer(sequencer.get_daemon(member.slot));
            if self.demotions.can_replace_member(context, ring.is_new_member(&peer)) {
                self.slow_since = Some(slow_since);
                return Some((
                    peer,
                    if member.is_lossy { ReformationReason::PacketLoss } else { ReformationReason::SlowMember },
                ));
            }
        }
        let index = self.stalled_members.find_stalled_index(context, ring, circulation, !self.transfers.is_empty())?;
        Some((*ring.config.members.get(index)?, ReformationReason::SlowMember))
    }

    /// The transfers end once this member has applied the record.
    fn request_followers(&mut self, context: &Context, leader: &mut LeaderState, circulation: &Circulation) {
        if self.transfers.is_empty() {
            return self.end_transfers();
        }
        let sequencer = &*leader.sequencer;
        let ready = self.take_ready_learners(context, circulation.get_token_timeout(context) / 2, false);
        let slots = ready.iter().filter_map(|peer| sequencer.find_slot(peer.incarnation));
        let attachments = Vec::from_iter(slots.map(|slot| sequencer.get_attachment(slot)));
        if !attachments.is_empty() {
            leader.control_records.queue_request(ControlRecord::AddFollowers(attachments));
        }
    }

    fn poll_transfers(
        &mut self,
        context: &mut Context,
        ring: &Ring,
        leader: &mut LeaderState,
        circulation: &Circulation,
    ) {
        if leader.sequencer.is_exporting() {
            self.snapshot_bytes += poll_export(context, ring, leader, &mut self.transfers);
        }
        let mut in_flight_bytes: u64 = self.transfers.iter().map(Transfer::get_in_flight_bytes).sum();
        let max_bytes = match () {
            _ if context.is_retransmission_limited() => LIMITED_IN_FLIGHT_BYTES,
            _ if self.is_adding_followers && leader.sequencer.has_client_groups() => FOLLOWER_IN_FLIGHT_BYTES,
            _ => MAX_IN_FLIGHT_BYTES,
        };
        for transfer in &mut self.transfers {
            // The token shares the queue, so a longer delay than its timeout is that of the learner's path.
            transfer.channel.sender.reports_queue_delay = ring.get_member_count() == 1
                || circulation.get_token_timeout(context) > context.get_duration(Timeouts::LONG_QUEUE_DELAY);
            let previous_bytes = transfer.get_in_flight_bytes();
            transfer.poll_output(context, ring, leader, in_flight_bytes < max_bytes);
            in_flight_bytes += transfer.get_in_flight_bytes() - previous_bytes;
            self.transfer_progress_at = self.transfer_progress_at.max(transfer.progress_at);
        }
    }

    /// Returns whether each entry is committed within two token timeouts.
    fn check_commit_progress(&mut self, context: &Context, ring: &Ring, circulation: &Circulation) -> bool {
        self.commit_target.take_if(|&mut (seq, _)| ring.commit_seq >= seq);
        let max_seq = circulation.summary.map_or(0, |summary| summary.max_progress_seq);
        let due_at = context.now + 2 * circulation.get_token_timeout(context);
        context.now < self.commit_target.get_or_insert((max_seq, due_at)).1
    }

    /// Returns the learners to promote now. `is_reforming` is whether a reformation is due anyway.
    fn take_ready_learners(&mut self, context: &Context, max_lag: Duration, is_reforming: bool) -> Vec<Peer> {
        let now = context.now;
        let ready: Vec<_> = self.transfers.iter().filter(|transfer| transfer.is_ready(now, max_lag)).collect();
        let Some(started_at) = ready.iter().map(|transfer| transfer.started_at).min() else { return Vec::new() };
        // A reformation ends the other transfers, so they get as much time again as the first one took.
        let ready_at = *self.ready_at.get_or_insert(now);
        let has_waited = now - ready_at > (ready_at - started_at).max(context.get_duration(Timeouts::MIN_LEARNER_WAIT));
        let is_due = is_reforming || ready.len() == self.transfers.len() || has_waited;
        ready.iter().filter(|_| is_due).map(|transfer| transfer.learner).collect()
    }

    /// Whether the learner of `transfer` is within the supported round trip, and no nearer daemon can complete the ring,
    /// or let it survive each failure domain.
    fn needs_distant_learner(
        &self,
        context: &Context,
        ring: &Ring,
        sequencer: &Sequencer,
        transfer: &Transfer,
    ) -> bool {
        let (round_trip, ring_size) = (transfer.get_overdue_round_trip(context), context.config.settings.ring_size);
        let is_incomplete = ring.get_member_count() < ring_size;
        if self.is_adding_followers
            || round_trip.is_zero()
            || round_trip > context.get_duration(Timeouts::MAX_MEMBER_ROUND_TRIP)
            || !(is_incomplete || sequencer.replicas.spread.get_state() == SpreadState::Uneven)
        {
            return false;
        }
        let vacancies = Vacancies::new(sequencer, &ring.config.members, ring_size);
        let is_alternative = |(slot, daemon): (Slot, &Daemon)| {
            sequencer.can_join_ring(slot, false)
                && !sequencer.is_ring_member(slot)
                && self.transfers.iter().all(|other| other.slot != slot)
                && !self.distant_learners.contains(&daemon.identity.incarnation)
                && (is_incomplete || vacancies.can_reduce_dominant_domain(sequencer, slot, ring_size))
        };
        // A transfer whose delay the leader's own queue can explain never gives way, so no alternative would be tried.
        transfer.channel.sender.reports_queue_delay || !sequencer.iterate_daemons().any(is_alternative)
    }

    fn drop_failed_transfers(&mut self, context: &Context, ring: &Ring, sequencer: &Sequencer, max_lag: Duration) {
        let (now, accepts_leaf_only) = (context.now, sequencer.needs_successor());
        let is_waiting = |(slot, daemon): (Slot, &Daemon)| {
            let is_waiting_follower = !self.is_adding_followers && sequencer.replicas.followers.contains(slot);
            (sequencer.is_promotable_leaf(slot) || is_waiting_follower)
                && (self.is_adding_followers || daemon.is_configured)
                && self.demotions.can_promote(context, slot, daemon)
                && self.transfers.iter().all(|transfer| transfer.slot != slot)
                && self.distant_learners.iter().all(|&incarnation| sequencer.find_slot(incarnation) != Some(slot))
        };
        let is_dispensable = |transfer: &&Transfer| {
            transfer.is_too_distant(context, max_lag) && !self.needs_distant_learner(context, ring, sequencer, transfer)
        };
        let dispensable_slots =
            Vec::from_iter(self.transfers.iter().filter(is_dispensable).map(|transfer| transfer.slot));
        let is_blocking = !dispensable_slots.is_empty() && sequencer.iterate_daemons().any(is_waiting);
        self.transfers.retain(|transfer| {
            let Some(slot) = sequencer.find_slot(transfer.learner.incarnation) else { return false };
            let can_have_role = match self.is_adding_followers {
                true => sequencer.is_promotable_leaf(slot),
                false => sequencer.can_join_ring(slot, accepts_leaf_only),
            };
            if !can_have_role {
                return false;
            }
            let gives_way = is_blocking && dispensable_slots.contains(&transfer.slot);
            if gives_way {
                let incarnation = transfer.learner.incarnation;
                self.distant_learners.retain(|&other| other != incarnation && sequencer.find_slot(other).is_some());
                self.distant_learners.push(incarnation);
            }
            let has_expired = now - transfer.progress_at.unwrap_or(transfer.started_at)
                > 3 * context.config.settings.removal_timeout
                || transfer.get_lag(now) > context.get_duration(Timeouts::MAX_LEARNER_LAG)
                || gives_way;
            let has_failed =
                sequencer.suspended_daemons.contains(slot) || has_expired || ring.log.byte_count > MAX_PINNED_LOG_BYTES;
            let is_unreachable = transfer.get_silence(now) > context.get_duration(Timeouts::MAX_LEARNER_SILENCE);
            if has_failed || is_unreachable {
                self.demotions.record_demotion(now, slot, false);
            }
            !has_failed && !is_unreachable
        });
    }

    fn begin_transfers(&mut self, context: &mut Context, ring: &Ring, leader: &mut LeaderState, learners: Vec<Peer>) {
        if learners.is_empty() || self.transfers.len() * self.snapshot_bytes >= MAX_CONCURRENT_SNAPSHOT_BYTES {
            return;
        }
        let group_count = leader.sequencer.begin_export();
        self.snapshot_bytes = Snapshot::new(context, ring, leader).byte_count;
        for learner in learners {
            let number = get_first_transfer_number(ring.config.epoch) + self.transfer_count;
            self.transfer_count += 1;
            let Some(slot) = leader.sequencer.find_slot(learner.incarnation) else { continue };
            let has_failed = leader.sequencer.get_daemon(slot).failure_count > 0;
            self.transfers.push(Transfer::new(context.now, learner, slot, number, has_failed));
            if self.transfers.len() * (self.snapshot_bytes + group_count * TYPICAL_GROUP_BYTES)
                >= MAX_CONCURRENT_SNAPSHOT_BYTES
            {
                break;
            }
        }
        context.wake_now();
    }

    /// Returns the daemons that a respread in address order adds to `chosen`. Some may not yet be ready for a promotion.
    fn list_respread_targets(&self, context: &Context, sequencer: &Sequencer, chosen: &[Peer]) -> Vec<Slot> {
        let (spread, state) = (&sequencer.replicas.spread, sequencer.replicas.spread.get_state());
        let Some(order) = spread.get_host_order().filter(|_| state != SpreadState::Settled) else { return Vec::new() };
        let members = Vec::from_iter(chosen.iter().filter_map(|peer| sequencer.find_slot(peer.incarnation)));
        let is_candidate = |&(slot, daemon): &(Slot, &Daemon)| {
            // A small gain does not justify the promotion of a daemon that has failed.
            let is_reliable = state == SpreadState::Uneven || daemon.failure_count == 0;
            let is_available =
                sequencer.can_join_ring(slot, false) && !sequencer.is_ring_member(slot) && !members.contains(&slot);
            let has_failed_check =
                self.demotions.get_failed_check_time(context.now, daemon.identity.incarnation).is_some();
            is_reliable && is_available && !has_failed_check && self.demotions.can_promote(context, slot, daemon)
        };
        let candidates = Vec::from_iter(sequencer.iterate_active_daemons().filter(is_candidate).map(|(slot, _)| slot));
        select_respread(order, &members, &candidates, context.config.settings.ring_size)
    }

    /// Returns the record that ends a respread of the ring of `members`, if no daemon can improve that.
    fn find_settled_spread(&self, context: &Context, sequencer: &Sequencer, members: &[Peer]) -> Option<ControlRecord> {
        let spread = &sequencer.replicas.spread;
        let host_count = spread.get_host_order()?.count_hosts();
        let is_settled = spread.get_state() == SpreadState::Improvable
            && self.list_respread_targets(context, sequencer, members).is_empty();
        is_settled.then_some(ControlRecord::SettleSpread { host_count })
    }

    fn is_lagging(&self, sequencer: &Sequencer, slot: Slot) -> bool {
        sequencer.acked_positions[usize::from(slot)] < self.sampled_positions[0]
    }

    /// No transfer shows whether a follower keeps up.
    fn is_lagging_follower(&self, sequencer: &Sequencer, slot: Slot) -> bool {
        sequencer.replicas.followers.contains(slot) && self.is_lagging(sequencer, slot)
    }

    /// Returns the listed hosts among the followers and leaves that fill the ring, or that spread it better over failure domains.
    /// `faulty` is a further member, which stays until it is replaced.
    fn select_learners(
        &self,
        context: &Context,
        sequencer: &Sequencer,
        members: &[Peer],
        faulty: Option<Peer>,
    ) -> Vec<Peer> {
        let ring_size = context.config.settings.ring_size;
        let min_count = get_min_member_count(&context.config.settings, ring_size, true) - usize::from(faulty.is_some());
        let learners = self.get_ring_transfers().iter().map(|transfer| transfer.learner);
        let (mut chosen, member_count) = (Vec::from_iter(members.iter().copied().chain(learners)), members.len());
        let max_count = (1 + MAX_LEARNERS_PER_MEMBER) * member_count.max(1);
        let targets = self.list_respread_targets(context, sequencer, &chosen);
        // One reformation then promotes them all.
        if targets.iter().all(|&slot| sequencer.is_voter(slot) && !self.is_lagging_follower(sequencer, slot)) {
            let peers = targets.iter().map(|&slot| get_peer(sequencer.get_daemon(slot)));
            chosen.extend(peers.take(max_count.saturating_sub(chosen.len())));
        }
        let mut vacancies = Vacancies::new(sequencer, &chosen, ring_size);

        // The generation would otherwise end, and a `leaf_only` daemon would found the next one.
        let accepts_leaf_only = chosen.is_empty() && sequencer.needs_successor();
        let mut candidates: Vec<_> = (sequencer.iterate_active_daemons())
            .filter(|&(slot, _)| sequencer.is_voter(slot) && sequencer.can_join_ring(slot, accepts_leaf_only))
            .filter(|&(slot, daemon)| !sequencer.is_ring_member(slot) && !chosen.contains(&get_peer(daemon)))
            .filter(|&(slot, _)| self.demotions.can_promote_early(context, slot))
            .collect();
        if candidates.iter().any(|&(slot, _)| sequencer.is_eligible(slot)) {
            candidates.retain(|&(slot, _)| sequencer.is_eligible(slot));
        }
        let mut affected_domains = self.demotions.list_affected_domains(context.now, sequencer);
        affected_domains.extend(faulty.map(|peer| get_label(sequencer, peer)));
        let disconnected_domains = self.demotions.list_disconnected_domains(context.now, sequencer);
        let distant_slots = self.distant_learners.iter().filter_map(|&incarnation| sequencer.find_slot(incarnation));
        let distant_domains = Vec::from_iter(distant_slots.map(|slot| sequencer.get_label(slot)));
        let is_uneven = sequencer.replicas.spread.get_state() == SpreadState::Uneven;
        // One reformation replaces at most a minority.
        while chosen.len() < max_count.min(ring_size.saturating_add(((ring_size - 1) / 2).max(1))) {
            // A backoff never keeps the ring below its minimum.
            if chosen.len() >= min_count {
                candidates.retain(|&(slot, daemon)| self.demotions.can_promote(context, slot, daemon));
            }
            let rank_candidate = |&(slot, daemon): &(Slot, &Daemon)| {
                let is_domain_affected = affected_domains.contains(daemon.identity.failure_domain.as_str());
                let is_lagging = self.is_lagging_follower(sequencer, slot);
                let (misfit, distance) = vacancies.rate_candidate(sequencer, slot);
                let failure_rank =
                    (daemon.failure_count, self.scores.get_score(slot), self.demotions.get_last_time(slot));
                let retry_rank = (
                    self.demotions.get_failed_check_time(context.now, daemon.identity.incarnation),
                    disconnected_domains.contains(daemon.identity.failure_domain.as_str()),
                    !self.demotions.can_promote(context, slot, daemon),
                );
                // A distant learner is accepted once every alternative has been tried, so those come first.
                let distance_rank = (
                    is_uneven
                        && chosen.len() >= ring_size
                        && !vacancies.can_reduce_dominant_domain(sequencer, slot, ring_size),
                    self.distant_learners.contains(&daemon.identity.incarnation),
                    distant_domains.contains(&daemon.identity.failure_domain.as_str()),
                );
                (
                    retry_rank,
                    distance_rank,
                    is_lagging,
                    misfit,
                    daemon.feed.is_none(),
                    is_domain_affected,
                    failure_rank,
                    distance,
                )
            };
            let Some(index) = (0..candidates.len()).min_by_key(|&index| rank_candidate(&candidates[index])) else {
                break;
            };
            let (slot, daemon) = candidates.remove(index);
            // Two overlapping transfers to distant learners would otherwise keep a vacancy from the nearer candidates.
            let is_vacancy_open = member_count < ring_size && !self.distant_learners.is_empty();
            // Each further replacement would take a snapshot from the leader.
            let is_extra_snapshot = chosen.len() > ring_size && daemon.feed.is_none();
            if chosen.len() >= ring_size
                && (is_vacancy_open
                    || is_extra_snapshot
                    || !vacancies.improves_complete_ring(sequencer, slot, ring_size))
            {
                break;
            }
            chosen.push(get_peer(daemon));
            if daemon.identity.is_leaf_only {
                break;
            }
            vacancies.add_member(sequencer, slot);
            if chosen.len() > ring_size {
                let mut next_members = chosen.clone();
                remove_surplus_members(sequencer, &mut next_members, ring_size);
                vacancies = Vacancies::new(sequencer, &next_members, ring_size);
            }
        }
        chosen.split_off(member_count + self.get_ring_transfers().len())
    }
}
