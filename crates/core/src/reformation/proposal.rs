//! What a set of promises implies: whether it is a quorum, where the log is cut, and which members form the next ring.

use std::collections::BTreeSet;

use super::{Plan, Promise, restore_members};
use crate::ring::{Peer, RingConfig};
use crate::status::ReformationReason;

pub(super) fn is_majority(has_replied: &[bool]) -> bool {
    has_replied.iter().filter(|&&has_replied| has_replied).count() > has_replied.len() / 2
}

/// Whether the replies are a majority that includes one of every `commit_copies` consecutive members.
/// One of them then holds every committed entry.
pub(super) fn is_recovery_quorum(has_replied: &[bool], commit_copies: usize) -> bool {
    let member_count = has_replied.len();
    let window = 0..commit_copies.min(member_count);
    is_majority(has_replied)
        && (0..member_count).all(|start| window.clone().any(|offset| has_replied[(start + offset) % member_count]))
}

/// Withdraws each report of a silent successor that has since received the token. `known_hops` are the members' latest.
pub(super) fn exempt_late_successors(promises: &mut [Option<Promise>], known_hops: &[u64]) {
    for (promise, &successor_hop) in promises.iter_mut().zip(known_hops.iter().cycle().skip(1)) {
        if let Some(promise) = promise {
            promise.is_successor_silent &= successor_hop <= promise.known_hop;
        }
    }
}

/// A member whose large datagrams are lost holds entries that no other can fetch, so a cut at its `aru` would never get
/// a majority. If repair is failing and the members with fewer entries form a quorum, returns only their promises.
pub(super) fn omit_sole_holders(promises: &[Option<Promise>], commit_copies: usize) -> Option<Vec<Option<Promise>>> {
    let select_promises =
        |max_aru| promises.iter().map(move |promise| promise.as_ref().filter(|promise| promise.aru <= max_aru));
    let is_quorum = |max_aru| {
        is_recovery_quorum(
            &select_promises(max_aru).map(|promise| promise.is_some()).collect::<Vec<_>>(),
            commit_copies,
        )
    };
    // The sole holder's own repair can be failing too, at a later entry.
    let stalled_arus: BTreeSet<_> =
        promises.iter().flatten().filter(|promise| promise.is_repair_failing).map(|promise| promise.aru).collect();
    let max_aru = stalled_arus.into_iter().find(|&aru| is_quorum(aru))?;
    let omits_any = promises.iter().flatten().any(|promise| promise.aru > max_aru);
    omits_any.then(|| select_promises(max_aru).map(Option::<&Promise>::cloned).collect())
}

/// Whether most of the members with `promises` hold the entries up to their cut, or have no failing repair.
pub(super) fn can_majority_reach_cut(promises: &[Option<Promise>]) -> bool {
    let cut_seq = promises.iter().flatten().map(|promise| promise.aru).max();
    let can_reach_cut = |promise: &Promise| Some(promise.aru) == cut_seq || !promise.is_repair_failing;
    is_majority(&Vec::from_iter(promises.iter().flatten().map(can_reach_cut)))
}

/// Returns the proposal, and the index of a member that holds its entries. `promises` determine the cut, and a member
/// without one of `member_promises` is excluded as silent.
pub(super) fn choose_proposal(
    current: &RingConfig,
    promises: &[Option<Promise>],
    member_promises: &[Option<Promise>],
    plan: Plan,
) -> (RingConfig, u16) {
    let replies = || (0u16..).zip(promises).filter_map(|(index, promise)| Some((index, promise.as_ref()?)));
    let accepted = replies().filter_map(|(index, promise)| Some((index, promise.accepted.as_ref()?)));
    if let Some((holder_index, (_, proposal))) = accepted.max_by_key(|(_, (ballot, _))| *ballot) {
        return (proposal.clone(), holder_index);
    }
    let (cut_seq, holder_index) =
        replies().map(|(index, promise)| (promise.aru, index)).max().expect("a quorum has replied");
    let is_silent =
        |peer: &Peer| current.find_member(peer.incarnation).is_some_and(|index| member_promises[index].is_none());
    let Plan { mut members, mut reason, min_member_count } = plan;
    members.retain(|peer| !is_silent(peer));
    let broken_link = replies()
        .filter(|(_, promise)| promise.is_successor_silent)
        .map(|(index, _)| [0, 1].map(|offset| current.members[(usize::from(index) + offset) % promises.len()]))
        .find(|[_, successor]| !is_silent(successor));
    let mut link_reporter = current.link_reporter;
    // Another failure explains the timeout if any member is silent. A broken link that persists causes a further one.
    if let Some([reporter, successor]) = broken_link.filter(|_| members == current.members) {
        // A member that also failed to reach its previous successor is the likelier cause.
        let is_repeated = link_reporter.replace(reporter.incarnation) == Some(reporter.incarnation);
        members.retain(|member| *member != if is_repeated { reporter } else { successor });
        reason = ReformationReason::BrokenLink;
    }
    let answering_members = current.members.iter().copied().enumerate().filter(|(_, peer)| !is_silent(peer));
    restore_members(&mut members, answering_members, min_member_count);
    let retired = current
        .members
        .iter()
        .filter(|peer| !is_silent(peer) && !members.contains(peer))
        .map(|peer| peer.incarnation)
        .collect();
    let (generation, epoch) = (current.generation, current.epoch + 1);
    (RingConfig { generation, epoch, cut_seq, members, retired, reason, link_reporter }, holder_index)
}
