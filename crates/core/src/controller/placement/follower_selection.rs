//! The leader's choice of the leaves that become followers. See `journal/replicas.md`.

use hashbrown::{HashMap, HashSet};

use super::demotions::Demotions;
use super::scores::Scores;
use crate::Config;
use crate::base::daemon_set::Slot;
use crate::base::failure_domains::count_by_domain;
use crate::format::readiness::EligibleNonVoters;
use crate::sequencer::{Daemon, Sequencer};
use crate::transport::context::Context;

/// With fewer hosts, the ring members' links are about half of all links, and the shorter path wins.
const MIN_HOST_COUNT: usize = 20;
/// A quarter of the hosts are replicas, within this range. More would leave a worse choice of hosts, and make the batches
/// of pushes smaller. See `journal/follower-count.md`.
const HOSTS_PER_REPLICA: usize = 4;
const AUTOMATIC_REPLICA_COUNTS: (usize, usize) = (75, 150);
/// Each member sends its entries to every learner.
const MAX_LEARNER_COUNT: usize = 16;
/// A role moves to a failure domain with this many fewer replicas. The failure of one replica causes less.
pub(super) const MIN_DOMAIN_IMBALANCE: usize = 3;

/// An unresolved name counts as a host of its own, so that a DNS fault on the sequencer demotes no follower.
fn count_hosts(config: &Config, non_voters: EligibleNonVoters) -> usize {
    let listed_hosts = config.hosts.iter().map(|host| host.address.map(|address| address.ip()).ok_or(&host.name));
    HashSet::<_>::from_iter(listed_hosts).len() + non_voters.host_count
}

/// Returns how many replicas, with the ring members, a cluster of enough daemons has. By default that is at most one
/// for each host, because daemons on one host share its link.
pub(crate) fn compute_replica_count(config: &Config, non_voters: EligibleNonVoters) -> usize {
    compute_count_with_extra_hosts(config, non_voters, 0)
}

fn compute_count_with_extra_hosts(config: &Config, non_voters: EligibleNonVoters, extra_host_count: usize) -> usize {
    let ring_size = config.settings.ring_size;
    let threshold = MIN_HOST_COUNT.max(ring_size.saturating_mul(2));
    // A restarting non-voter does not count. Without hysteresis, each restart at the threshold would demote every follower.
    let min_host_count = if non_voters.has_follower { threshold - threshold / 4 } else { threshold };
    let get_automatic_count = || match count_hosts(config, non_voters) + extra_host_count {
        host_count if host_count < min_host_count => ring_size,
        host_count => {
            let (min_count, max_count) = AUTOMATIC_REPLICA_COUNTS;
            (host_count / HOSTS_PER_REPLICA).clamp(min_count, max_count).min(host_count)
        }
    };
    config.tuning.replica_count.unwrap_or_else(get_automatic_count).max(ring_size)
}

/// At most a sixth of the replicas leave as slow. If more did, the load on the others would make those slow too.
/// Stopping and retired replicas count as gone: copying their payloads makes the remaining ones late.
pub(super) fn compute_min_replica_count(config: &Config, sequencer: &Sequencer) -> usize {
    let non_voters = sequencer.get_eligible_non_voters();
    let voters =
        sequencer.iterate_daemons().filter(|&(slot, daemon)| sequencer.is_voter(slot) && !daemon.identity.is_leaf_only);
    let replica_count = compute_replica_count(config, non_voters).min(voters.count() + non_voters.active_count);
    replica_count - replica_count.div_ceil(6)
}

/// Returns the followers beyond the replica count: the worst of the failure domains with the most replicas.
pub(super) fn select_surplus_followers(config: &Config, sequencer: &Sequencer, scores: &Scores) -> Vec<Slot> {
    let mut followers = Vec::from_iter(sequencer.replicas.followers.iterate_slots());
    if followers.is_empty() {
        return followers;
    }
    followers.retain(|&slot| sequencer.is_eligible(slot));
    let replicas = Vec::from_iter(sequencer.replicas.all.iterate_slots().filter(|&slot| sequencer.is_eligible(slot)));
    // An unresolved name can be a further host.
    let unresolved_count = config.hosts.iter().filter(|host| host.address.is_none()).count();
    let replica_count = compute_count_with_extra_hosts(config, sequencer.get_eligible_non_voters(), unresolved_count);
    let surplus_count = replicas.len().saturating_sub(replica_count);
    if surplus_count == 0 {
        return Vec::new();
    }
    let get_domain = |slot| sequencer.get_follower_domain(slot);
    let mut counts = count_by_domain(&replicas, get_domain);
    let select_next = || {
        let rank_follower = |slot| (counts[&get_domain(slot)], scores.get_score(slot));
        let index = (0..followers.len()).max_by_key(|&index| rank_follower(followers[index]))?;
        *counts.get_mut(&get_domain(followers[index]))? -= 1;
        Some(followers.remove(index))
    };
    std::iter::from_fn(select_next).take(surplus_count).collect()
}

/// Returns up to `max_count` leaves in the failure domains that lack replicas. As many followers then become surplus.
fn select_respread_followers(
    context: &Context,
    sequencer: &Sequencer,
    (scores, demotions): (&Scores, &Demotions),
    max_count: usize,
) -> Vec<Slot> {
    let get_domain = |slot| sequencer.get_follower_domain(slot);
    let get_host = |slot| sequencer.get_daemon(slot).identity.address.ip();
    let replicas = Vec::from_iter(sequencer.replicas.all.iterate_slots());
    let mut followers = Vec::from_iter(sequencer.replicas.followers.iterate_slots());
    let mut counts = count_by_domain(&replicas, get_domain);
    let mut hosts = HashSet::<_>::from_iter(replicas.iter().map(|&slot| get_host(slot)));
    let is_candidate = |&(slot, daemon): &(Slot, &Daemon)| {
        sequencer.is_promotable_leaf(slot) && daemon.failure_count == 0 && demotions.can_promote(context, slot, daemon)
    };
    let select_next = || {
        let count_replicas = |slot| counts.get(&get_domain(slot)).copied().unwrap_or(0);
        let index = (0..followers.len()).max_by_key(|&index| count_replicas(followers[index]))?;
        let surplus = followers.remove(index);
        let leaves = sequencer.iterate_daemons().filter(is_candidate).map(|(slot, _)| slot);
        let leaves = leaves.filter(|&slot| !hosts.contains(&get_host(slot)));
        let leaf = leaves.min_by_key(|&slot| (count_replicas(slot), scores.get_score(slot)))?;
        if count_replicas(surplus) < count_replicas(leaf) + MIN_DOMAIN_IMBALANCE {
            return None;
        }
        *counts.get_mut(&get_domain(surplus))? -= 1;
        *counts.entry(get_domain(leaf)).or_default() += 1;
        hosts.insert(get_host(leaf));
        Some(leaf)
    };
    std::iter::from_fn(select_next).take(max_count).collect()
}

/// Returns the leaves to send a snapshot now: the best of the hosts and failure domains with the fewest replicas.
pub(super) fn select_followers(
    context: &Context,
    sequencer: &Sequencer,
    (scores, demotions): (&Scores, &Demotions),
    is_lagging: impl Fn(Slot) -> bool,
) -> Vec<Slot> {
    let non_voters = sequencer.get_eligible_non_voters();
    let replica_count = compute_replica_count(context.config, non_voters);
    let present_count = sequencer.replicas.all.count_slots() as usize;
    // An ineligible holder leaves only after the promotion of its successor.
    let is_leaving = |&slot: &Slot| !sequencer.is_eligible(slot) && sequencer.get_handover_progress(slot).is_some();
    let leaving_count = sequencer.replicas.all.iterate_slots().filter(is_leaving).count();
    // The snapshots and the learners' entries would compete with the clients' traffic.
    let max_learner_count = match sequencer.has_client_groups() {
        true => MAX_LEARNER_COUNT.min(present_count.div_ceil(2)),
        false => MAX_LEARNER_COUNT,
    };
    if present_count == replica_count && leaving_count == 0 {
        return select_respread_followers(context, sequencer, (scores, demotions), max_learner_count);
    }
    let max_count = replica_count.saturating_sub(present_count - leaving_count).min(max_learner_count);
    if max_count == 0 {
        return Vec::new();
    }
    // Unless `replica_count` demands it, a second replica on a host would only add to the load on its link.
    let is_one_per_host = replica_count <= count_hosts(context.config, non_voters);
    let slow_hosts = demotions.list_slow_hosts(context, sequencer);
    let is_in_backoff = |&(slot, daemon): &(Slot, &Daemon)| {
        !demotions.can_promote(context, slot, daemon)
            || (is_one_per_host && slow_hosts.contains(&daemon.identity.address.ip()))
    };
    // The former holders exit after `removal_timeout` without progress, so only the shortest backoff may delay these.
    let missing_count = sequencer.count_missing_holders();
    let mut candidates = Vec::from_iter((sequencer.iterate_daemons()).filter(|candidate @ &(slot, _)| {
        sequencer.is_promotable_leaf(slot)
            && (!is_in_backoff(candidate) || (missing_count > 0 && demotions.can_promote_early(context, slot)))
    }));
    let (mut host_counts, mut domain_counts) = (HashMap::<_, usize>::new(), HashMap::<_, usize>::new());
    let mut counted = Vec::from_iter(sequencer.replicas.all.iterate_slots());
    let mut selected = Vec::new();
    while selected.len() < max_count {
        for slot in counted.drain(..) {
            *host_counts.entry(sequencer.get_daemon(slot).identity.address.ip()).or_default() += 1;
            *domain_counts.entry(sequencer.get_follower_domain(slot)).or_default() += 1;
        }
        let is_required = selected.len() < missing_count;
        candidates.retain(|candidate| is_required || !is_in_backoff(candidate));
        let rank_candidate = |&index: &usize| {
            let (slot, daemon) = candidates[index];
            (
                is_in_backoff(&candidates[index]),
                host_counts.get(&daemon.identity.address.ip()).copied(),
                daemon.failure_count,
                // A promotion restarts its stream, and the wait after which it would be suspended.
                is_lagging(slot),
                domain_counts.get(&sequencer.get_follower_domain(slot)).copied(),
                scores.get_score(slot),
            )
        };
        let Some(index) = (0..candidates.len()).min_by_key(rank_candidate) else { break };
        let (slot, daemon) = candidates.remove(index);
        if is_one_per_host && !is_required && host_counts.contains_key(&daemon.identity.address.ip()) {
            break;
        }
        selected.push(slot);
        counted.push(slot);
    }
    selected
}
