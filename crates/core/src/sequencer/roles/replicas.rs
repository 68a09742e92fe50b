//! The replicas: which daemons follow the log outside the ring, and who feeds it to each.

use serde::{Deserialize, Serialize};

use super::handover::Handover;
use super::holders::HolderTable;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::item::ClusterItem;
use crate::format::record::Attachment;
use crate::format::status::{DemotionReason, Event};
use crate::sequencer::{Daemon, Sequencer, Spread};

/// A member feeds this many followers. Each further one is fed by one of those, so that no link carries many copies of
/// the log. See `journal/replicas.md`.
const FEEDS_PER_MEMBER: usize = 4;
const MAX_FAILED_FEEDER_COUNT: usize = 16;
/// The first version with [`ControlRecord::RelieveFollowers`](crate::format::record::ControlRecord::RelieveFollowers).
pub(super) const RELIEF_VERSION: u8 = 9;

/// The channel on which a follower gets the committed log, and submits its records.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Feed {
    /// A ring member, or a follower that a member feeds.
    pub feeder: u64,
    /// From the same counter as the attachments.
    pub number: u64,
    /// Whether the failure of the previous feeder caused it, and may have affected the follower too.
    pub is_suspect: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Replicas {
    /// The replicas outside the ring. None is suspended.
    pub followers: DaemonSet,
    /// Those that the leader has found too weak for leaves, and for further feeds.
    pub weak_followers: DaemonSet,
    /// The followers and the ring members.
    pub all: DaemonSet,
    pub holders: HolderTable,
    pub spread: Spread,
    pub(in crate::sequencer) handover: Handover,
}

impl Sequencer {
    /// Returns the daemon in `slot`, if it had that slot at `position` too.
    #[inline]
    pub fn find_daemon_at(&self, slot: Slot, position: u64) -> Option<&Daemon> {
        self.find_daemon(slot).filter(|daemon| daemon.admitted_position <= position)
    }

    /// Whether the daemon in `slot` is eligible, and has proven what a voter must.
    pub fn can_become_replica(&self, slot: Slot) -> bool {
        self.find_voting_daemon(slot).is_some() && self.is_eligible(slot)
    }

    /// Whether the daemon in `slot` is a leaf that may become a replica.
    pub fn is_promotable_leaf(&self, slot: Slot) -> bool {
        self.can_become_replica(slot) && !self.suspended_daemons.contains(slot) && !self.replicas.all.contains(slot)
    }

    pub(in crate::sequencer) fn add_followers(&mut self, attachments: &[Attachment]) {
        for &attachment @ Attachment { slot, .. } in attachments {
            if self.is_current(attachment) && self.is_promotable_leaf(slot) {
                self.replicas.followers.insert(slot);
                self.begin_replication(slot);
            }
        }
        self.update_topology();
    }

    pub(in crate::sequencer) fn set_weak_followers(&mut self, mut slots: DaemonSet) {
        slots.retain_all(&self.replicas.followers);
        self.is_topology_stale |= !slots.iterate_slots().eq(self.replicas.weak_followers.iterate_slots());
        self.replicas.weak_followers = slots;
        self.update_topology();
    }

    /// Whether a relief of the follower in `slot` would move a daemon. Half of the followers must remain to take those.
    pub fn can_relieve_follower(&self, slot: Slot) -> bool {
        let Replicas { followers, weak_followers, .. } = &self.replicas;
        let is_dependent = |(other_slot, daemon): (Slot, &Daemon)| match daemon.feed {
            Some(feed) => feed.feeder == self.get_daemon(slot).identity.incarnation,
            None => other_slot != slot && daemon.upstream_slot == slot,
        };
        self.get_settings().protocol_version >= RELIEF_VERSION
            && followers.contains(slot)
            && 2 * (weak_followers.count_slots() + 1) <= followers.count_slots()
            && self.iterate_daemons().any(is_dependent)
    }

    /// A needless move costs only a catch-up, so it can come long before the suspension. The moved daemons then catch up,
    /// and show their own silence, while that of the follower is still measured. See `journal/early-moves.md`.
    pub(in crate::sequencer) fn relieve_followers(&mut self, attachments: &[Attachment]) {
        let mut slots = DaemonSet::default();
        for &attachment @ Attachment { slot, .. } in attachments {
            if self.is_current(attachment) && self.can_relieve_follower(slot) {
                self.replicas.weak_followers.insert(slot);
                slots.insert(slot);
            }
        }
        if !slots.is_empty() {
            self.assign_feeders(false, &slots);
            self.move_leaves(true).into_iter().for_each(|slot| self.get_daemon_mut(slot).is_suspect = true);
        }
    }

    /// Makes the daemon in `slot` its own upstream, unless it is a replica already.
    pub(in crate::sequencer) fn begin_replication(&mut self, slot: Slot) {
        if !self.replicas.all.contains(slot) {
            self.replicas.all.insert(slot);
            self.checkpoints.add_replica(self.get_daemon(slot).identity.incarnation);
            self.is_topology_stale = true;
            // The item of this change has that position at the earliest.
            self.get_daemon_mut(slot).replica_position = self.position + 1;
        }
        let Daemon { identity, upstream, .. } = self.get_daemon(slot);
        if *upstream != identity.incarnation {
            self.attach_daemon(slot, identity.incarnation);
        }
    }

    /// Precedes the suspension of the daemon in `slot`, so that its next promotion selects another feeder.
    pub(in crate::sequencer) fn record_feed_failure(&mut self, slot: Slot) {
        let Daemon { feed: Some(feed), failed_feeders, .. } = self.get_daemon_mut(slot) else { return };
        failed_feeders.retain(|&feeder| feeder != feed.feeder);
        failed_feeders.truncate(MAX_FAILED_FEEDER_COUNT - 1);
        failed_feeders.insert(0, feed.feeder);
    }

    /// Makes a follower a leaf. [`Self::update_topology`] must follow.
    pub(in crate::sequencer) fn remove_follower(&mut self, slot: Slot) {
        if self.replicas.followers.contains(slot) {
            self.replicas.followers.remove(slot);
            self.end_replication(slot);
            self.get_daemon_mut(slot).feed = None;
            self.is_topology_stale = true;
        }
    }

    pub(in crate::sequencer) fn demote_followers(&mut self, slots: &DaemonSet, reason: DemotionReason) {
        for slot in Vec::from_iter(slots.iterate_intersection(&self.replicas.followers)) {
            let daemon = self.get_daemon(slot).identity.name.clone();
            self.emit_cluster_item(ClusterItem::Event(Event::Demotion { daemon, reason }), None);
            self.remove_follower(slot);
            self.demote_daemon(slot, reason == DemotionReason::Slow);
        }
        self.update_topology();
    }

    /// Gives every follower a feeder and every leaf an upstream, if the followers have changed.
    pub(in crate::sequencer) fn update_topology(&mut self) {
        if self.is_topology_stale {
            self.assign_feeders(false, &DaemonSet::default());
            self.balance_leaves();
        }
    }

    /// Keeps each feed whose feeder still qualifies, and is not in `silent_followers`. A new epoch may also move a feed from
    /// one member to another.
    pub(in crate::sequencer) fn assign_feeders(&mut self, is_new_epoch: bool, silent_followers: &DaemonSet) {
        self.replicas.weak_followers.retain_all(&self.replicas.followers);
        let weak_followers = self.replicas.weak_followers.clone();
        let followers = Vec::from_iter(self.replicas.followers.iterate_slots());
        let list_fed = |sequencer: &Self, feeder: u64| {
            let is_fed = |&slot: &Slot| sequencer.get_daemon(slot).feed.is_some_and(|feed| feed.feeder == feeder);
            Vec::from_iter(followers.iter().copied().filter(is_fed))
        };
        let get_incarnation = |sequencer: &Self, slot| sequencer.get_daemon(slot).identity.incarnation;
        let max_feed_count = FEEDS_PER_MEMBER.min(followers.len().div_ceil(self.ring_members.len().max(1)));
        let max_relayed_count = followers.len().saturating_sub(1) / (FEEDS_PER_MEMBER * self.ring_members.len().max(1));
        let mut members = Vec::from_iter(self.ring_members.iter().map(|&member| (member, list_fed(self, member))));
        if is_new_epoch {
            members.iter_mut().for_each(|(_, fed)| fed.truncate(max_feed_count));
        }
        let is_direct = |members: &[(u64, Vec<Slot>)], slot| members.iter().any(|(_, fed)| fed.contains(&slot));
        let count_fed = |sequencer: &Self, slot| list_fed(sequencer, get_incarnation(sequencer, slot)).len();
        // Followers that feed others come first, because they need a member.
        let mut others = Vec::from_iter(followers.iter().copied().filter(|&slot| !is_direct(&members, slot)));
        others.sort_by_cached_key(|&slot| (count_fed(self, slot) == 0, weak_followers.contains(slot)));
        let mut orphans = DaemonSet::default();
        for slot in others {
            let feeder = self.get_daemon(slot).feed.and_then(|feed| self.find_slot(feed.feeder));
            let has_silent_feeder = feeder.is_some_and(|feeder| silent_followers.contains(feeder));
            let feeder = feeder.filter(|_| !has_silent_feeder);
            if feeder.is_some_and(|feeder| self.replicas.followers.contains(feeder)) {
                continue;
            }
            let relays = members.iter().flat_map(|(_, fed)| fed.iter().copied());
            let relays = relays.filter(|&relay| !weak_followers.contains(relay));
            // It is `None` for a feeder without a failure, and highest for that of the latest one.
            let rank_failure =
                |feeder| self.get_daemon(slot).failed_feeders.iter().rev().position(|&each| each == feeder);
            // A feed within a failure domain uses no link between domains.
            let is_near =
                |feeder| self.find_slot(feeder).is_some_and(|each| self.get_label(each) == self.get_label(slot));
            let rank_feeder = |feeder, feed_count, max_count| {
                (rank_failure(feeder), feed_count >= max_count, !is_near(feeder), feed_count)
            };
            let rank_relay =
                |relay| rank_feeder(get_incarnation(self, relay), count_fed(self, relay), max_relayed_count);
            // A feeder that is younger than the stall of this follower lacks its next entry, and another orphan is as late.
            let is_orphan =
                self.get_daemon(slot).feed.is_some() && feeder.is_none_or(|each| !self.replicas.all.contains(each));
            let can_resume = |relay: Slot| {
                !is_orphan
                    || (!orphans.contains(relay)
                        && self.get_daemon(relay).replica_position <= self.acked_positions[usize::from(slot)])
            };
            let relay = relays
                .filter(|&relay| can_resume(relay))
                .min_by_key(|&relay| rank_relay(relay))
                .filter(|_| count_fed(self, slot) == 0);
            let has_near_member = members.iter().any(|&(member, _)| is_near(member));
            let rank_member = |member, feed_count| {
                (!self.find_slot(member).is_none_or(can_resume), rank_feeder(member, feed_count, max_feed_count))
            };
            let Some((member, fed)) = members.iter_mut().min_by_key(|(member, fed)| rank_member(*member, fed.len()))
            else {
                break;
            };
            let is_nearer =
                |relay| has_near_member && !is_near(*member) && matches!(rank_relay(relay), (None, false, false, _));
            let feeder = match relay {
                Some(relay) if fed.len() >= FEEDS_PER_MEMBER || is_nearer(relay) => get_incarnation(self, relay),
                _ => {
                    fed.push(slot);
                    *member
                }
            };
            if is_orphan {
                orphans.insert(slot);
            }
            self.set_feeder(slot, feeder, has_silent_feeder);
        }
        self.publish_replicas();
    }

    fn set_feeder(&mut self, slot: Slot, feeder: u64, had_silent_feeder: bool) {
        if self.get_daemon(slot).feed.is_some_and(|feed| feed.feeder == feeder) {
            return;
        }
        self.attachment_count += 1;
        let previous_feeder = self.get_daemon(slot).feed.map(|feed| self.find_slot(feed.feeder));
        let is_suspect = had_silent_feeder
            || previous_feeder.flatten().is_some_and(|previous| self.suspended_daemons.contains(previous));
        let feed = Feed { feeder, number: self.attachment_count, is_suspect };
        self.get_daemon_mut(slot).feed = Some(feed);
    }

    fn publish_replicas(&mut self) {
        self.is_topology_stale = false;
        self.emit_cluster_item(self.describe_followers(), None);
        self.update_holder_order();
        self.update_readiness();
    }

    pub(in crate::sequencer) fn describe_followers(&self) -> ClusterItem {
        let identities = self.replicas.followers.iterate_slots().map(|slot| &self.get_daemon(slot).identity);
        ClusterItem::Followers(identities.map(|identity| (identity.name.clone(), identity.address)).collect())
    }
}
