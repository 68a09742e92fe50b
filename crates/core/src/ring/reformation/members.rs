//! The choice of the next ring's members. No choice can break the order, which depends only on the cut.

use super::cut::is_majority;
use super::{Plan, get_min_member_count, needs_witness, restore_members};
use crate::Settings;
use crate::format::messages::reformation::Promise;
use crate::format::ring_config::{Peer, RingConfig};
use crate::format::status::ReformationReason;
use crate::ring::Ring;
use crate::transport::recent_rounds::RecentRounds;

/// A member explains a stall if its recent pings are late, and this many times as often as the median.
const MEDIAN_FACTOR: u16 = 3;
/// More sole holders indicate loss throughout the network.
const MAX_SOLE_HOLDER_COUNT: usize = 4;

fn find_late_index(promises: &[&Promise]) -> Option<usize> {
    let mut permilles = Vec::from_iter(promises.iter().map(|promise| promise.late_permille).zip(0..));
    permilles.sort_unstable();
    let (&(max_permille, index), (median, _)) = (permilles.last()?, permilles[permilles.len() / 2]);
    (max_permille >= RecentRounds::MIN_LATE_PERMILLE && max_permille / MEDIAN_FACTOR > median).then_some(index)
}

/// Returns the members that hold entries which they cannot send, if the ring can do without them.
fn list_sole_holders(promises: &[&Promise], cut_promises: &[Option<Promise>], cut_seq: u64) -> Vec<usize> {
    let can_reach_cut = |promise: &Promise| promise.aru == cut_seq || !promise.is_repair_failing;
    let omitted = (0..promises.len()).filter(|&index| cut_promises[index].is_none());
    if omitted.clone().count() > MAX_SOLE_HOLDER_COUNT
        || !is_majority(&Vec::from_iter(cut_promises.iter().flatten().map(can_reach_cut)))
    {
        return Vec::new();
    }
    // The member that cannot send lacks none of its own entries. Another may have fetched them all.
    let max_aru = omitted.clone().map(|index| promises[index].aru).max();
    omitted.filter(|&index| !promises[index].has_gap || Some(promises[index].aru) == max_aru).collect()
}

/// Returns the index of a member whose token has not reached its successor.
fn find_broken_link(promises: &[&Promise]) -> Option<usize> {
    let get_successor_hop = |index: usize| promises[(index + 1) % promises.len()].known_hop;
    (0..promises.len())
        .find(|&index| promises[index].is_successor_silent && get_successor_hop(index) <= promises[index].known_hop)
}

/// Returns the ring that follows `ring` at `cut_seq`. `cut_promises` are those of `promises` that chose the cut.
/// Without a `plan`, the token has timed out.
pub(super) fn choose_members(
    settings: &Settings,
    ring: &Ring,
    plan: Option<Plan>,
    promises: &[Option<Promise>],
    (cut_promises, cut_seq): (&[Option<Promise>], u64),
) -> RingConfig {
    let current = &ring.config;
    let Plan { mut members, mut reason, min_member_count, witness } = plan.unwrap_or_else(|| Plan {
        members: current.members.clone(),
        reason: ReformationReason::TokenTimeout,
        min_member_count: get_min_member_count(settings, current.members.len(), false),
        witness: None,
    });
    let has_sole_holders = cut_promises.iter().flatten().count() < promises.iter().flatten().count();
    let is_optional = matches!(reason, ReformationReason::Promotion | ReformationReason::GracefulStop);
    let mut link_reporter = current.link_reporter;
    // A silent member explains any stall. Another fault that persists causes a further reformation.
    if let Some(replies) = promises.iter().map(Option::as_ref).collect::<Option<Vec<_>>>() {
        let faulty_indexes = match find_late_index(&replies) {
            // The learners' traffic can fill a healthy member's link.
            Some(_) if is_optional => Vec::new(),
            Some(index) => vec![index],
            None => list_sole_holders(&replies, cut_promises, cut_seq),
        };
        let faulty = Vec::from_iter(faulty_indexes.into_iter().map(|index| current.members[index]));
        if faulty.iter().any(|peer| members.contains(peer)) || (has_sole_holders && !is_optional) {
            // That explains why another member seemed stalled. It is no reason to drop a promotion or a stop.
            if !is_optional {
                let learners = members.iter().filter(|peer| !current.members.contains(peer));
                members = current.members.iter().chain(learners).copied().collect();
            }
            members.retain(|peer| !faulty.contains(peer));
            members.truncate(settings.ring_size);
            reason = ReformationReason::PacketLoss;
        }
        if let Some(index) = find_broken_link(&replies).filter(|_| members == current.members) {
            let successor_index = (index + 1) % replies.len();
            let [reporter, successor] = [index, successor_index].map(|index| current.members[index]);
            // A member that also failed to reach its previous successor, or that loses more pings, is the likelier cause.
            let is_repeated = link_reporter.replace(reporter.incarnation) == Some(reporter.incarnation);
            let is_lossier = replies[index].late_permille > replies[successor_index].late_permille;
            members.retain(|member| *member != if is_repeated || is_lossier { reporter } else { successor });
            reason = ReformationReason::BrokenLink;
        }
    }
    let is_silent = |peer: &Peer| current.find_member(peer.incarnation).is_some_and(|index| promises[index].is_none());
    members.retain(|peer| !is_silent(peer));
    let answering = current.members.iter().copied().enumerate().filter(|(_, peer)| !is_silent(peer));
    restore_members(&mut members, answering.clone(), min_member_count);
    // A silent member is the last choice, because the leader would replace it in a further reformation.
    let running_peers = answering.clone().map(|(_, peer)| peer).chain(current.witness).chain(ring.spare_host);
    let witness = (witness.into_iter().chain(running_peers).chain(current.members.iter().copied()))
        .find(|peer| !members.contains(peer))
        .filter(|_| needs_witness(settings, members.len()));
    let retired = answering.filter(|(_, peer)| !members.contains(peer)).map(|(_, peer)| peer.incarnation).collect();
    let (generation, epoch) = (current.generation, current.epoch + 1);
    RingConfig { generation, epoch, cut_seq, members, retired, reason, link_reporter, witness }
}
