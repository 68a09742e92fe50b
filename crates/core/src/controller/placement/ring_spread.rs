//! The constraint that the failure domains put on the leader's choice of ring members. The planner chooses among the
//! candidates that satisfy it equally well.

use super::follower_selection::MIN_DOMAIN_IMBALANCE;
use crate::Settings;
use crate::base::address_spread::{TargetRanks, compute_margin, interleave_parts};
use crate::base::daemon_set::Slot;
use crate::base::failure_domains::interleave_domains;
use crate::format::ring_config::Peer;
use crate::sequencer::{HostOrder, LabelCounts, Sequencer};

/// Without labels, no exchange of a member lets the failure of a zone with this share of the hosts stop the ring.
const MIN_TOLERATED_ZONE_PERCENT: usize = 45;

pub(super) fn get_label(sequencer: &Sequencer, peer: Peer) -> &str {
    sequencer.find_slot(peer.incarnation).map_or("", |slot| sequencer.get_label(slot))
}

fn count_labels<'a>(sequencer: &'a Sequencer, members: &[Peer], ring_size: usize) -> LabelCounts<'a> {
    LabelCounts::new(sequencer, &Vec::from_iter(members.iter().map(|&peer| get_label(sequencer, peer))), ring_size)
}

fn get_rank(sequencer: &Sequencer, order: &HostOrder, peer: Peer) -> usize {
    sequencer.find_slot(peer.incarnation).map_or(0, |slot| order.get_rank(slot))
}

/// The failure domains in which a ring lacks members.
pub(super) enum Vacancies<'a> {
    Labels(LabelCounts<'a>),
    /// The target ranks without a member.
    Addresses(&'a HostOrder, TargetRanks),
}

impl<'a> Vacancies<'a> {
    pub fn new(sequencer: &'a Sequencer, members: &[Peer], ring_size: usize) -> Self {
        let Some(order) = sequencer.replicas.spread.get_host_order() else {
            return Self::Labels(count_labels(sequencer, members, ring_size));
        };
        // A ring that is complete, or takes every host, leaves no choice.
        let has_choice = (members.len() + 1..order.count_hosts()).contains(&ring_size);
        let mut targets = TargetRanks::new(order.count_hosts(), if has_choice { ring_size } else { 0 });
        targets.remove_occupied(&Vec::from_iter(members.iter().map(|&peer| get_rank(sequencer, order, peer))));
        Self::Addresses(order, targets)
    }

    /// Returns how badly the daemon in `slot` fits a vacancy, and a preference among those that fit equally. Lower is better.
    pub fn rate_candidate(&self, sequencer: &Sequencer, slot: Slot) -> (usize, usize) {
        match self {
            Self::Labels(counts) => (counts.rate_further_member(sequencer.get_label(slot)), 0),
            Self::Addresses(order, targets) => {
                let distance = targets.get_distance(order.get_rank(slot));
                (distance.saturating_sub(compute_margin(order.count_hosts())), distance)
            }
        }
    }

    /// Whether the daemon in `slot` should replace a member whose label fits worse.
    ///
    /// The replacement of one member can leave its domain with two fewer than another. While the ring survives each domain,
    /// the return of a daemon that has failed as a replica therefore causes no further reformation for that.
    pub fn improves_complete_ring(&self, sequencer: &Sequencer, slot: Slot, ring_size: usize) -> bool {
        let Self::Labels(counts) = self else { return false };
        let (label, daemon) = (sequencer.get_label(slot), sequencer.get_daemon(slot));
        let min_count = match daemon.replica_end_position {
            Some(_) => (counts.get_count(label) + MIN_DOMAIN_IMBALANCE).min(ring_size.div_ceil(2)),
            None => 1,
        };
        counts.improves_ring(label, min_count)
    }

    /// Whether the daemon in `slot` can replace a member of a domain that has half of the ring. In address order, any can.
    pub fn can_reduce_dominant_domain(&self, sequencer: &Sequencer, slot: Slot, ring_size: usize) -> bool {
        match self {
            Self::Labels(counts) => counts.improves_ring(sequencer.get_label(slot), ring_size.div_ceil(2)),
            Self::Addresses(..) => true,
        }
    }

    pub fn add_member(&mut self, sequencer: &'a Sequencer, slot: Slot) {
        match self {
            Self::Labels(counts) => counts.add_member(sequencer.get_label(slot)),
            Self::Addresses(order, targets) => targets.remove_occupied(&[order.get_rank(slot)]),
        }
    }
}

/// Returns the `candidates` that complete the ring of `members`, or let it survive a larger zone's failure.
pub(super) fn select_respread(order: &HostOrder, members: &[Slot], candidates: &[Slot], ring_size: usize) -> Vec<Slot> {
    let mut target_ring = order.compute_target_ring(&[members, candidates].concat(), ring_size);
    let is_better = members.len() < ring_size
        || order.compute_tolerated_zone_size(&target_ring)
            > order.compute_tolerated_zone_size(&order.compute_target_ring(members, ring_size));
    target_ring.retain(|slot| is_better && !members.contains(slot));
    target_ring
}

/// Whether the ring of `members` is spread as well with `successor` at `index`.
pub(super) fn preserves_spread(sequencer: &Sequencer, members: &[Slot], index: usize, successor: Slot) -> bool {
    let Some(order) = sequencer.replicas.spread.get_host_order() else {
        let mut labels = Vec::from_iter(members.iter().map(|&slot| sequencer.get_label(slot)));
        let member_label = labels.remove(index);
        let counts = LabelCounts::new(sequencer, &labels, members.len());
        return counts.rate_further_member(sequencer.get_label(successor)) <= counts.rate_further_member(member_label);
    };
    // A larger deficit would start a respread.
    let host_count = order.count_hosts();
    let min_zone_size = (host_count * MIN_TOLERATED_ZONE_PERCENT)
        .div_ceil(100)
        .max((host_count.saturating_sub(1) / 2).saturating_sub(2 * compute_margin(host_count)));
    let mut next_members = members.to_vec();
    next_members[index] = successor;
    let mut targets = TargetRanks::new(host_count, members.len());
    let other_ranks = members.iter().filter(|&&slot| slot != members[index]).map(|&slot| order.get_rank(slot));
    targets.remove_occupied(&Vec::from_iter(other_ranks));
    targets.get_distance(order.get_rank(successor)) <= compute_margin(host_count)
        && order.compute_tolerated_zone_size(&next_members)
            >= min_zone_size.min(order.compute_tolerated_zone_size(members))
}

/// Keeps the `ring_size` of `members` that are spread best.
pub(super) fn remove_surplus_members(sequencer: &Sequencer, members: &mut Vec<Peer>, ring_size: usize) {
    if let Some(order) = sequencer.replicas.spread.get_host_order().filter(|_| members.len() > ring_size) {
        let targets = TargetRanks::new(order.count_hosts().max(ring_size), ring_size);
        *members = targets.compute_target_ring(members, |peer| get_rank(sequencer, order, peer));
    }
    while members.len() > ring_size {
        let counts = count_labels(sequencer, members, ring_size);
        let index =
            (0..members.len()).max_by_key(|&index| counts.rate_present_member(get_label(sequencer, members[index])));
        members.remove(index.expect("the ring has a member"));
    }
}

/// Spreads each domain's members evenly around the ring, and keeps the leader.
pub(super) fn order_members(settings: &Settings, sequencer: &Sequencer, members: &mut Vec<Peer>) {
    let leader = members[0];
    match sequencer.replicas.spread.get_host_order() {
        None => interleave_domains(members, |peer| get_label(sequencer, peer)),
        // A zone with `commit_copies` members would have half of the ring, so the order does not matter.
        Some(_) if 2 * settings.commit_copies >= members.len() => {}
        Some(_) => {
            members.sort_unstable_by_key(|peer| peer.address);
            *members = interleave_parts(members, 2);
        }
    }
    let leader_index = members.iter().position(|peer| *peer == leader).unwrap_or(0);
    members.rotate_left(leader_index);
}

/// Returns the most members with one label that are consecutive in token order.
fn compute_max_run_length(sequencer: &Sequencer, members: &[Peer]) -> usize {
    let labels = Vec::from_iter(members.iter().map(|&peer| get_label(sequencer, peer))).repeat(2);
    labels.chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap_or(0).min(members.len())
}

/// Whether the failure of one label's hosts would destroy every copy of an entry, and another order has shorter runs.
pub(super) fn needs_reordering(settings: &Settings, sequencer: &Sequencer, members: &[Peer]) -> bool {
    let run_length = compute_max_run_length(sequencer, members);
    (settings.commit_copies..members.len()).contains(&run_length) && {
        let mut members = members.to_vec();
        order_members(settings, sequencer, &mut members);
        compute_max_run_length(sequencer, &members) < run_length
    }
}
