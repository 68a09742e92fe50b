//! Collects the candidates for a demotion from the detectors, the feeders and the planner, and passes them to the
//! [budget](super::demotion_budget).

use std::collections::BTreeMap;

use super::demotion_budget::{Candidate, Capacity, DemotionBudget};
use super::follower_selection::compute_min_replica_count;
use crate::Time;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::controller::failure_detector::{AckTracker, LateFollowerDetector, SlowReplica, SlowReplicaDetector};
use crate::format::messages::change_requests::ChangeRequests;
use crate::format::record::{Attachment, StateChange};
use crate::format::status::DemotionReason;
use crate::format::timeouts::Timeouts;
use crate::ring::RingConditions;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// At most one in this many daemons catches up at a time. Twice as many would slow the senders.
const DAEMONS_PER_CATCH_UP: usize = 16;

/// Only the leader uses it.
#[derive(Default)]
pub(crate) struct FollowerDemotions {
    budget: DemotionBudget,
    acks: AckTracker,
    late_followers: LateFollowerDetector,
    /// The planner's candidates at its last tick.
    slow_followers: Vec<Attachment>,
    surplus_followers: Vec<Attachment>,
    /// As of the last visit of the token.
    capacity: Capacity,
    /// The replicas at the last visit of the token.
    replicas: Option<DaemonSet>,
    /// For each follower that this epoch has promoted, until when its catch-up can explain late pings or acknowledgements.
    new_followers: BTreeMap<Slot, Time>,
}

fn count_moved_daemons(sequencer: &Sequencer, slot: Slot) -> usize {
    let incarnation = sequencer.get_daemon(slot).identity.incarnation;
    (sequencer.iterate_daemons())
        .filter(|(_, each)| each.upstream_slot == slot || each.feed.is_some_and(|feed| feed.feeder == incarnation))
        .count()
}

impl FollowerDemotions {
    pub fn begin_epoch(&mut self) {
        self.budget.begin_epoch();
        *self = Self { budget: std::mem::take(&mut self.budget), ..Self::default() };
    }

    /// A follower whose peers may be the cause of its late pings waits for the others' demotion, which gives it new peers.
    pub(super) fn set_slow_followers(&mut self, now: Time, sequencer: &Sequencer, mut followers: Vec<SlowReplica>) {
        followers.retain(|each| each.is_lossy || self.new_followers.get(&each.slot).is_none_or(|&end| now >= end));
        let mut slots = Vec::from_iter(followers.iter().filter(|each| !each.has_late_peers).map(|each| each.slot));
        slots.extend(followers.first().filter(|_| slots.is_empty()).map(|worst| worst.slot));
        self.slow_followers = slots.into_iter().map(|slot| sequencer.get_attachment(slot)).collect();
    }

    pub(super) fn set_surplus_followers(&mut self, sequencer: &Sequencer, slots: Vec<Slot>) {
        self.surplus_followers = slots.into_iter().map(|slot| sequencer.get_attachment(slot)).collect();
    }

    /// Replaces the demotions among the `requests` of one rotation by those that the budget grants.
    pub fn apply_budget(
        &mut self,
        context: &Context,
        sequencer: &Sequencer,
        (conditions, pings): (&RingConditions, &SlowReplicaDetector),
        requests: &mut ChangeRequests,
    ) {
        let followers = &sequencer.replicas.followers;
        if followers.is_empty() {
            self.begin_epoch();
            self.replicas = Some(sequencer.replicas.all.clone());
            return;
        }
        self.observe_acks(context, sequencer);
        let mut demotions = Vec::new();
        requests.due.retain(|&(change, attachment)| {
            let StateChange::Demote(reason) = change else { return true };
            demotions.push((reason, attachment));
            false
        });
        let late_follower = self.find_late_follower(context, sequencer, conditions, pings);
        demotions.extend(late_follower.iter().chain(&self.slow_followers).map(|&each| (DemotionReason::Slow, each)));
        demotions.extend(self.surplus_followers.iter().map(|&each| (DemotionReason::Surplus, each)));
        let is_follower =
            |attachment: Attachment| sequencer.is_current(attachment) && followers.contains(attachment.slot);
        let create_candidate = |(reason, attachment): (DemotionReason, Attachment)| Candidate {
            attachment,
            reason,
            lag: self.late_followers.get_lag(attachment.slot),
            // Without clients, a move leaves nothing to catch up with.
            moved_count: if sequencer.has_client_groups() {
                count_moved_daemons(sequencer, attachment.slot)
            } else {
                0
            },
        };
        let candidates =
            Vec::from_iter(demotions.into_iter().filter(|&(_, each)| is_follower(each)).map(create_candidate));
        let replica_count = sequencer.replicas.holders.iterate_slots().count();
        // The token waits for these scans of all hosts.
        if !candidates.is_empty() || replica_count != self.capacity.replica_count {
            self.capacity = Capacity {
                replica_count,
                min_replica_count: compute_min_replica_count(context.config, sequencer),
                catch_up_count: self.acks.count_catch_ups(),
                max_catch_up_count: sequencer.iterate_active_daemons().count() / DAEMONS_PER_CATCH_UP,
            };
        }
        let grants = self.budget.poll_grants(context, self.capacity, candidates, is_follower);
        requests.due.extend(grants.iter().map(|grant| (StateChange::Demote(grant.reason), grant.attachment)));
    }

    fn observe_acks(&mut self, context: &Context, sequencer: &Sequencer) {
        let (now, late_followers) = (context.now, &mut self.late_followers);
        self.acks.record_position(now, sequencer);
        late_followers.record_acks(context, sequencer, &self.acks);
        let usual_lag = late_followers.compute_median_lag(sequencer);
        self.acks.update_catch_ups(context, sequencer, usual_lag, |slot| late_followers.has_queue(slot));
        let previous_replicas = self.replicas.replace(sequencer.replicas.all.clone());
        self.new_followers.retain(|&slot, &mut end| now < end && sequencer.replicas.followers.contains(slot));
        let is_promoted = |&slot: &Slot| previous_replicas.as_ref().is_some_and(|replicas| !replicas.contains(slot));
        let end = now + context.get_duration(Timeouts::MAX_CATCH_UP) + context.get_duration(Timeouts::PING_WINDOW);
        self.new_followers
            .extend(sequencer.replicas.followers.iterate_slots().filter(is_promoted).map(|slot| (slot, end)));
    }

    /// Omits a follower whose queue has a cause that a demotion would only move.
    fn find_late_follower(
        &mut self,
        context: &Context,
        sequencer: &Sequencer,
        conditions: &RingConditions,
        pings: &SlowReplicaDetector,
    ) -> Option<Attachment> {
        let slot = self.late_followers.find_late_follower(context, sequencer)?;
        let is_overloaded = conditions.load.is_none_or(|load| load.has_backlog() || load.is_overloaded());
        let serves_catch_up = self.new_followers.contains_key(&slot)
            || (sequencer.iterate_daemons())
                .any(|(other, daemon)| daemon.upstream_slot == slot && self.acks.is_catching_up(other));
        // A feeder that loses data delays only some of its followers at a time.
        let feeder = sequencer.get_daemon(slot).feed.and_then(|feed| sequencer.find_slot(feed.feeder));
        let has_late_feeder = feeder.is_some_and(|feeder| pings.has_later_pings(context, feeder, slot));
        let is_excused =
            is_overloaded || has_late_feeder || serves_catch_up || pings.has_high_send_rate(context.now, slot);
        (!is_excused).then(|| sequencer.get_attachment(slot))
    }
}
