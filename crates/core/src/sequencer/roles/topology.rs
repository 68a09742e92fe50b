//! The assignment of daemons to upstreams, at admission and at each change of the replicas.

use std::cmp::Reverse;
use std::net::IpAddr;

use ordercast_wire::limits::MAX_DAEMON_COUNT;

use super::replicas::RELIEF_VERSION;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::item::{ClusterItem, RingState};
use crate::format::record::{RingChange, StateChange};
use crate::format::status::{ReformationReason, SuspensionReason};
use crate::sequencer::{Change, Daemon, Sequencer};

/// A replica that can take leaves, and the slots of those that it has.
struct Upstream {
    incarnation: u64,
    failure_domain: String,
    host: Option<IpAddr>,
    /// The followers to which it relays the log, as a number of leaves. Each costs about as much as one.
    relay_load: usize,
    max_leaf_count: usize,
    /// Its part of the leaves, rounded up.
    max_kept_count: usize,
    leaves: Vec<Slot>,
}

impl Upstream {
    fn has_capacity(&self) -> bool {
        self.leaves.len() < self.max_leaf_count
    }

    fn get_load(&self) -> usize {
        self.leaves.len() + self.relay_load
    }
}

/// Divides `leaf_count` among `upstreams`, so that their loads are equal. The remainder goes to those that would lose the
/// most leaves.
fn set_max_leaf_counts(upstreams: &mut [Upstream], leaf_count: usize) {
    let count_leaves = |load: usize| upstreams.iter().map(|each| load.saturating_sub(each.relay_load)).sum::<usize>();
    let min_load = (leaf_count / upstreams.len().max(1)).max(1);
    let Some(max_load) = (min_load..=2 * MAX_DAEMON_COUNT).find(|&load| count_leaves(load) >= leaf_count) else {
        return;
    };
    let remainder = leaf_count - count_leaves(max_load - 1);
    for upstream in upstreams.iter_mut() {
        upstream.max_leaf_count = (max_load - 1).saturating_sub(upstream.relay_load);
        // One more feed moves no leaf.
        upstream.max_kept_count = max_load.saturating_sub(upstream.relay_load.saturating_sub(1));
    }
    let mut upstreams = Vec::from_iter(upstreams.iter_mut().filter(|upstream| upstream.relay_load < max_load));
    upstreams.sort_by_key(|upstream| Reverse(upstream.leaves.len().saturating_sub(upstream.max_leaf_count)));
    upstreams.into_iter().take(remainder).for_each(|upstream| upstream.max_leaf_count += 1);
}

/// Returns the least loaded upstream in the failure domain of `daemon` that has room for a leaf.
/// A stream within a domain uses no link between domains. See `journal/several-hosts.md`.
fn find_near_upstream(upstreams: &[Upstream], daemon: &Daemon) -> Option<usize> {
    (0..upstreams.len())
        .filter(|&index| upstreams[index].failure_domain == daemon.identity.failure_domain)
        .filter(|&index| upstreams[index].has_capacity())
        .min_by_key(|&index| upstreams[index].get_load())
}

impl Sequencer {
    pub(in crate::sequencer) fn attach_daemon(&mut self, slot: Slot, upstream: u64) {
        let Daemon { upstream: previous_upstream, ref identity, .. } = *self.get_daemon(slot);
        self.checkpoints.record_stream_end(previous_upstream, identity.incarnation);
        self.attachment_count += 1;
        let (attachment_number, upstream_slot) = (self.attachment_count, self.find_slot(upstream).unwrap_or(slot));
        let previous_slot = self.find_slot(self.get_daemon(slot).upstream);
        let has_followers = !self.replicas.followers.is_empty();
        let is_suspect =
            has_followers && previous_slot.is_some_and(|previous| self.suspended_daemons.contains(previous));
        let daemon = self.get_daemon_mut(slot);
        (daemon.upstream, daemon.upstream_slot) = (upstream, upstream_slot);
        (daemon.attachment_number, daemon.is_suspect) = (attachment_number, is_suspect);
        self.effects.changes.push(Change::Attached(slot));
        if previous_slot.is_none_or(|previous| !self.replicas.all.contains(previous)) {
            self.emit_position_sum(slot);
        }
    }

    /// Lists the replicas that take leaves, each with its leaves, and the leaves of other upstreams.
    fn list_upstreams(&self) -> (Vec<Upstream>, Vec<Slot>) {
        let mut relayed_counts = hashbrown::HashMap::<_, usize>::new();
        let feeds = self.replicas.followers.iterate_slots().filter_map(|slot| self.get_daemon(slot).feed);
        for feed in feeds.filter(|feed| !self.ring_members.contains(&feed.feeder)) {
            *relayed_counts.entry(feed.feeder).or_default() += 1;
        }
        let create_upstream = |&incarnation: &u64| {
            let daemon = self.find_slot(incarnation).map(|slot| self.get_daemon(slot));
            Upstream {
                incarnation,
                failure_domain: daemon.map(|daemon| daemon.identity.failure_domain.clone()).unwrap_or_default(),
                host: daemon.map(|daemon| daemon.identity.address.ip()),
                relay_load: relayed_counts.get(&incarnation).copied().unwrap_or(0),
                max_leaf_count: 0,
                max_kept_count: 0,
                leaves: Vec::new(),
            }
        };
        let mut followers =
            Vec::from_iter(self.replicas.followers.iterate_slots().filter(|&slot| !self.stops.is_stopping(slot)));
        followers.retain(|&slot| !self.replicas.weak_followers.contains(slot));
        let members = self.ring_members.iter().filter(|_| self.are_members_upstreams() || followers.is_empty());
        let followers = followers.iter().map(|&slot| &self.get_daemon(slot).identity.incarnation);
        let upstreams = members.chain(followers).map(create_upstream);
        let mut upstreams = Vec::from_iter(upstreams);
        let indexes: hashbrown::HashMap<_, _> =
            upstreams.iter().map(|upstream| upstream.incarnation).zip(0..).collect();
        let mut unassigned_leaves = Vec::new();
        for (slot, daemon) in self.iterate_daemons().filter(|(slot, _)| !self.replicas.all.contains(*slot)) {
            indexes
                .get(&daemon.upstream)
                .map_or(&mut unassigned_leaves, |&index: &usize| &mut upstreams[index].leaves)
                .push(slot);
        }
        (upstreams, unassigned_leaves)
    }

    /// Returns the only upstream on the host of the daemon in `slot`. Their stream uses no link.
    fn find_host_upstream(&self, upstreams: &[Upstream], slot: Slot) -> Option<usize> {
        if self.replicas.followers.is_empty() {
            return None;
        }
        let host = Some(self.get_daemon(slot).identity.address.ip());
        let mut indexes = (0..upstreams.len()).filter(|&index| upstreams[index].host == host);
        indexes.next().filter(|_| indexes.next().is_none())
    }

    /// The founder, which is admitted before its ring exists, serves itself.
    pub(in crate::sequencer) fn attach_new_daemon(&mut self, slot: Slot) {
        let (mut upstreams, _) = self.list_upstreams();
        let daemon = self.get_daemon(slot);
        let daemon_count = (self.all_daemons.count_slots() as usize).next_multiple_of(upstreams.len().max(1));
        set_max_leaf_counts(&mut upstreams, daemon_count);
        let upstream = self
            .find_host_upstream(&upstreams, slot)
            .or_else(|| find_near_upstream(&upstreams, daemon))
            .map(|index| &upstreams[index])
            .or_else(|| upstreams.iter().min_by_key(|upstream| upstream.get_load()));
        self.attach_daemon(slot, upstream.map_or(daemon.upstream, |upstream| upstream.incarnation));
    }

    pub(in crate::sequencer) fn reattach_daemon(&mut self, slot: Slot, upstream: u64) {
        let is_replica =
            self.find_slot(upstream).is_some_and(|upstream_slot| self.replicas.all.contains(upstream_slot));
        if is_replica && self.suspended_daemons.contains(slot) && !self.replicas.all.contains(slot) {
            self.attach_daemon(slot, upstream);
        }
    }

    pub(in crate::sequencer) fn change_ring(&mut self, change: RingChange) {
        if change.members.is_empty() {
            return;
        }
        self.checkpoints.retain_verdict(&self.ring_members);
        let previous_members = std::mem::replace(&mut self.ring_members, change.members);
        let members = self
            .ring_members
            .iter()
            .filter_map(|&incarnation| self.find_slot(incarnation))
            .map(|slot| &self.get_daemon(slot).identity);
        let members = members.map(|identity| (identity.name.clone(), identity.address)).collect();
        self.ring = RingState { epoch: change.epoch, reason: change.reason, members };
        self.emit_cluster_item(ClusterItem::Ring(self.ring.clone()), None);
        let [mut silent, mut demoted] = <[DaemonSet; 2]>::default();
        let mut removals = Vec::new();
        for incarnation in previous_members {
            let Some(slot) = self.find_slot(incarnation).filter(|_| !self.ring_members.contains(&incarnation)) else {
                continue;
            };
            self.end_replication(slot);
            if let Some(reason) = self.get_daemon(slot).pending_removal {
                removals.push((reason, slot));
            } else if !change.retired.contains(&incarnation) {
                silent.insert(slot);
            } else if change.reason != ReformationReason::Promotion && !self.is_due_for_removal(slot) {
                self.demote_daemon(slot, false);
                demoted.insert(slot);
            }
        }
        self.remove_closed_daemons();
        silent.retain_all(&self.all_daemons);
        removals.retain(|&(_, slot)| self.all_daemons.contains(slot));
        for removals in removals.chunk_by(|first, second| first.0 == second.0) {
            self.change_state(StateChange::Remove(removals[0].0), &removals.iter().map(|&(_, slot)| slot).collect());
        }
        self.change_state(StateChange::Suspend(SuspensionReason::ExcludedFromRing), &silent);
        for incarnation in self.ring_members.clone() {
            if let Some(slot) = self.find_slot(incarnation) {
                self.replicas.followers.remove(slot);
                self.get_daemon_mut(slot).feed = None;
                self.begin_replication(slot);
            }
        }
        self.assign_feeders(true, &DaemonSet::default());
        for slot in self.balance_leaves() {
            self.get_daemon_mut(slot).is_suspect =
                change.reason == ReformationReason::TokenTimeout || demoted.contains(slot);
        }
        self.effects.changes.push(Change::RingChanged);
    }

    /// Moves the leaves of stopping followers, while those still answer fetches and relay the log.
    pub(in crate::sequencer) fn hand_over_leaves(&mut self) {
        let has_stopping_upstream = |(slot, daemon): (Slot, &Daemon)| {
            daemon.upstream_slot != slot
                && self.replicas.followers.contains(daemon.upstream_slot)
                && self.stops.is_stopping(daemon.upstream_slot)
        };
        if self.iterate_daemons().any(has_stopping_upstream) {
            self.balance_leaves();
        }
    }

    /// Returns the leaves that have a new upstream.
    pub(in crate::sequencer) fn balance_leaves(&mut self) -> Vec<Slot> {
        self.move_leaves(self.get_settings().protocol_version >= RELIEF_VERSION && self.safe.is_awaiting_change())
    }

    /// With `is_during_fault`, the loss of an upstream moves no other upstream's leaves. Safe messages would wait for their
    /// catch-up, or for a second measurement of their silence.
    pub(super) fn move_leaves(&mut self, is_during_fault: bool) -> Vec<Slot> {
        let (mut upstreams, mut unassigned) = self.list_upstreams();
        let keeps_leaves = is_during_fault && !unassigned.is_empty() && !self.are_members_upstreams();
        let leaf_count = unassigned.len() + upstreams.iter().map(|upstream| upstream.leaves.len()).sum::<usize>();
        // A suspended leaf stays, because a move would restart its catch-up.
        let mut host_indexes = hashbrown::HashMap::new();
        for slot in self.all_daemons.iterate_slots().filter(|&slot| !self.suspended_daemons.contains(slot)) {
            host_indexes.extend(self.find_host_upstream(&upstreams, slot).map(|index| (slot, index)));
        }
        for (index, upstream) in upstreams.iter_mut().enumerate() {
            unassigned.extend(
                upstream.leaves.extract_if(.., |slot| host_indexes.get(slot).is_some_and(|&other| other != index)),
            );
        }
        let mut moved = Vec::from_iter(unassigned.extract_if(.., |slot| host_indexes.contains_key(slot)));
        moved.iter().for_each(|slot| self.attach_leaf(*slot, &mut upstreams[host_indexes[slot]]));
        let is_fixed = |slot: &Slot| self.suspended_daemons.contains(*slot) || host_indexes.contains_key(slot);
        set_max_leaf_counts(&mut upstreams, leaf_count);
        let ring_domains: hashbrown::HashSet<_> =
            upstreams.iter().map(|upstream| upstream.failure_domain.clone()).collect();
        // Once there are clients, a new follower stays empty until it is needed: filling it would delay the moved leaves,
        // and would not lower the highest load. Before that, only the replacement of a single follower does.
        let excess_counts = upstreams.iter().map(|each| each.leaves.len().saturating_sub(each.max_leaf_count));
        let max_share = upstreams.iter().map(|upstream| upstream.max_kept_count).max().unwrap_or(0);
        let is_nearly_even = !self.replicas.followers.is_empty()
            && (self.has_client_groups() || excess_counts.sum::<usize>() <= max_share);
        for upstream in upstreams.iter_mut().filter(|_| !keeps_leaves) {
            // The first to move are those whose domain has another upstream. The last is the one for which safe messages
            // wait longest: it may have failed, and a move would restart the measurement of its silence.
            upstream.leaves.sort_by_key(|&slot| {
                let domain = &self.get_daemon(slot).identity.failure_domain;
                let acked_position = self.safe.get_awaited_positions().map(|_| self.acked_positions[usize::from(slot)]);
                (!is_fixed(&slot), *domain != upstream.failure_domain, ring_domains.contains(domain), acked_position)
            });
            let max_count = if is_nearly_even { upstream.max_kept_count } else { upstream.max_leaf_count };
            let kept_count = max_count.max(upstream.leaves.partition_point(is_fixed)).min(upstream.leaves.len());
            unassigned.extend(upstream.leaves.drain(kept_count..));
        }
        let mut distant_leaves = Vec::new();
        for &slot in &unassigned {
            match find_near_upstream(&upstreams, self.get_daemon(slot)) {
                Some(index) => self.attach_leaf(slot, &mut upstreams[index]),
                None => distant_leaves.push(slot),
            }
        }
        for slot in distant_leaves {
            let upstream = upstreams.iter_mut().min_by_key(|upstream| (!upstream.has_capacity(), upstream.get_load()));
            self.attach_leaf(slot, upstream.expect("a ring has a member"));
        }
        moved.extend(unassigned);
        moved
    }

    fn attach_leaf(&mut self, slot: Slot, upstream: &mut Upstream) {
        upstream.leaves.push(slot);
        self.attach_daemon(slot, upstream.incarnation);
    }
}
