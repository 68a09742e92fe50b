//! The leader's choice of the leaves that become followers. See `journal/replicas.md`.

use hashbrown::HashMap;

use super::Machine;
use super::demotions::Demotions;
use crate::Config;
use crate::context::Context;
use crate::sequencer::Slot;

/// Each member sends its entries to every learner.
const MAX_LEARNER_COUNT: usize = 16;

/// Returns how many replicas, with the ring members, a cluster of enough daemons has.
pub(crate) fn compute_replica_count(config: &Config) -> usize {
    config.tuning.replica_count.unwrap_or(0).max(config.settings.ring_size)
}

/// Returns the leaves to send a snapshot now, preferring the hosts and failure domains with the fewest replicas.
pub(super) fn select_followers(
    context: &Context,
    machine: &Machine,
    demotions: &Demotions,
    replica_count: usize,
) -> Vec<Slot> {
    let sequencer = &machine.sequencer;
    let present_count = sequencer.replicas.all.count_slots() as usize;
    let mut max_count = replica_count.saturating_sub(present_count).min(MAX_LEARNER_COUNT);
    // A moved leaf does not count for quorum for one lease, so a cluster in use moves a small part of them at a time.
    if sequencer.has_client_groups() {
        let has_recent_moves = machine.new_voters.count_waiting(context) > sequencer.voter_count / 8;
        max_count =
            if has_recent_moves || !sequencer.can_move_leaves() { 0 } else { max_count.min(present_count.div_ceil(4)) };
    }
    if max_count == 0 {
        return Vec::new();
    }
    let mut candidates =
        Vec::from_iter((sequencer.iterate_daemons()).filter(|&(slot, daemon)| {
            sequencer.is_promotable_leaf(slot) && demotions.can_promote(context, slot, daemon)
        }));
    let (mut host_counts, mut domain_counts) = (HashMap::<_, usize>::new(), HashMap::<_, usize>::new());
    let mut counted = Vec::from_iter(sequencer.replicas.all.iterate_slots());
    let mut selected = Vec::new();
    while selected.len() < max_count {
        for identity in counted.drain(..).map(|slot| &sequencer.get_daemon(slot).identity) {
            *host_counts.entry(identity.address.ip()).or_default() += 1;
            *domain_counts.entry(&identity.failure_domain).or_default() += 1;
        }
        let rank_candidate = |&index: &usize| {
            let daemon = candidates[index].1;
            (
                host_counts.get(&daemon.identity.address.ip()).copied(),
                daemon.failure_count,
                domain_counts.get(&daemon.identity.failure_domain).copied(),
            )
        };
        let Some(index) = (0..candidates.len()).min_by_key(rank_candidate) else { break };
        let (slot, _) = candidates.remove(index);
        selected.push(slot);
        counted.push(slot);
    }
    selected
}
