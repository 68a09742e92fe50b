//! The safety-critical part of a proposal: whether the promises are a quorum, and where they cut the log.
//!
//! `crates/model` checks these rules.

use std::collections::BTreeSet;

use crate::format::messages::reformation::Promise;
use crate::format::ring_config::RingConfig;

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

/// Returns the highest hop of the members' `promises`, and the indexes of those that are behind their own past: the token
/// has gone beyond a hop that the member must have passed, and does not know of. It may have forgotten votes and entries.
pub(super) fn find_restored_members(promises: &[Option<Promise>]) -> (u64, Vec<usize>) {
    let member_count = promises.len() as u64;
    let max_hop = promises.iter().flatten().map(|promise| promise.known_hop).max().unwrap_or(0);
    let is_restored = |&index: &usize| {
        promises[index].as_ref().is_some_and(|promise| {
            // The member at `index` receives hop `index + 1` in the first rotation.
            let hops_to_visit = 1 + (index as u64 + member_count - promise.known_hop % member_count) % member_count;
            max_hop - promise.known_hop > hops_to_visit
        })
    };
    (max_hop, (0..promises.len()).filter(is_restored).collect())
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

pub(super) enum Cut<'a> {
    /// A voter has accepted this proposal, so it may have been decided.
    Accepted(&'a RingConfig),
    /// The last entry of the epoch.
    New(u64),
}

/// Returns the cut for a quorum of the members' `promises` and `witness_promise`, and the index of a member that holds its
/// entries.
pub(super) fn choose_cut<'a>(promises: &'a [Option<Promise>], witness_promise: Option<&'a Promise>) -> (Cut<'a>, u16) {
    let replies = || (0u16..).zip(promises).filter_map(|(index, promise)| Some((index, promise.as_ref()?)));
    let accepted = replies().filter_map(|(index, promise)| Some((index, promise.accepted.as_ref()?)));
    // A witness accepts only proposals of the sole member that has promised.
    let witnessed =
        witness_promise.and_then(|promise| promise.accepted.as_ref()).map(|accepted| (accepted.0.1, accepted));
    if let Some((holder_index, (_, proposal))) =
        witnessed.into_iter().chain(accepted).max_by_key(|(_, (ballot, _))| *ballot)
    {
        return (Cut::Accepted(proposal), holder_index);
    }
    let (cut_seq, holder_index) =
        replies().map(|(index, promise)| (promise.aru, index)).max().expect("a quorum has replied");
    (Cut::New(cut_seq), holder_index)
}
