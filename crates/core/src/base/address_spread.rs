//! Spreads roles over hosts without `failure_domain` labels, on the assumption that a zone is contiguous in address order.
//!
//! A host's *rank* is its index in that order. A ring of `2k + 1` members survives a zone's failure unless the zone has
//! `k + 1` of them. Evenly spaced *target ranks*, which include the first and the last host, ensure that for every zone
//! with a minority of the hosts. The hosts within a *margin* of a target rank form its implicit failure domain.

use serde::{Deserialize, Serialize};

/// The margin is this fraction of the hosts. Any choice within the margins tolerates a zone with 45% of them.
const MARGIN_DIVISOR: usize = 40;

pub(crate) fn compute_margin(host_count: usize) -> usize {
    (host_count / MARGIN_DIVISOR).max(1)
}

/// Returns the most consecutive hosts whose failure always leaves a majority of the ring of `member_ranks`.
pub(crate) fn compute_tolerated_zone_size(member_ranks: &[usize]) -> usize {
    let mut ranks = member_ranks.to_vec();
    ranks.sort_unstable();
    let fatal_count = ranks.len().div_ceil(2).max(1);
    ranks.windows(fatal_count).map(|run| run[fatal_count - 1] - run[0]).min().unwrap_or(0)
}

/// The evenly spaced ranks at which a ring should have its members.
#[derive(Serialize, Deserialize)]
pub(crate) struct TargetRanks(Vec<usize>);

impl TargetRanks {
    pub fn new(host_count: usize, ring_size: usize) -> Self {
        let count = ring_size.min(host_count);
        Self((0..count).map(|index| index * (host_count - 1) / (count - 1).max(1)).collect())
    }

    /// Returns for each target rank the index of its host in `ranks`. The closest pairs are matched first, so a matched
    /// host remains matched when other hosts are left out.
    fn match_hosts(&self, ranks: &[usize]) -> Vec<Option<usize>> {
        let mut pairs = Vec::with_capacity(self.0.len() * ranks.len());
        for (target_index, target) in self.0.iter().enumerate() {
            pairs.extend(
                ranks.iter().zip(0..).map(|(&rank, index)| (rank.abs_diff(*target), rank, target_index, index)),
            );
        }
        pairs.sort_unstable();
        let mut matches = vec![None; self.0.len()];
        let mut is_matched = vec![false; ranks.len()];
        for (_, _, target_index, index) in pairs {
            if matches[target_index].is_none() && !is_matched[index] {
                matches[target_index] = Some(index);
                is_matched[index] = true;
            }
        }
        matches
    }

    /// Returns those of `hosts` that are closest to the target ranks, one for each, in the order of `hosts`.
    pub fn compute_target_ring<H: Copy>(&self, hosts: &[H], get_rank: impl Fn(H) -> usize) -> Vec<H> {
        let ranks = Vec::from_iter(hosts.iter().map(|&host| get_rank(host)));
        let mut indexes = Vec::from_iter(self.match_hosts(&ranks).into_iter().flatten());
        indexes.sort_unstable();
        indexes.into_iter().map(|index| hosts[index]).collect()
    }

    /// Keeps the target ranks that no member in `member_ranks` takes.
    pub fn remove_occupied(&mut self, member_ranks: &[usize]) {
        let mut matches = self.match_hosts(member_ranks).into_iter();
        self.0.retain(|_| matches.next().flatten().is_none());
    }

    /// Returns the index of the first target rank that is within `margin` of `rank`.
    pub fn find_near_target(&self, rank: usize, margin: usize) -> Option<usize> {
        let index = self.0.partition_point(|target| target + margin < rank);
        self.0.get(index).is_some_and(|&target| target <= rank + margin).then_some(index)
    }

    /// Returns the distance from `rank` to the closest target rank.
    pub fn get_distance(&self, rank: usize) -> usize {
        self.0.iter().map(|target| target.abs_diff(rank)).min().unwrap_or(0)
    }
}

/// Divides `sorted_hosts` into `part_count` contiguous parts, and takes one host from each part in turn.
pub(crate) fn interleave_parts<H: Copy>(sorted_hosts: &[H], part_count: usize) -> Vec<H> {
    let get_part_start = |part: usize| (part * sorted_hosts.len()).div_ceil(part_count);
    let parts =
        Vec::from_iter((0..part_count).map(|part| &sorted_hosts[get_part_start(part)..get_part_start(part + 1)]));
    (0..get_part_start(1)).flat_map(|row| parts.iter().filter_map(move |part| part.get(row).copied())).collect()
}

/// Whether `rank` and `copy_count - 1` of `other_ranks` are among consecutive hosts that are a minority of `host_count`.
pub(crate) fn is_within_minority(rank: usize, other_ranks: &[usize], copy_count: usize, host_count: usize) -> bool {
    let minority_count = host_count.saturating_sub(1) / 2;
    other_ranks.iter().chain([&rank]).any(|&start| {
        let zone = start..start + minority_count;
        zone.contains(&rank) && other_ranks.iter().filter(|other| zone.contains(other)).count() + 1 >= copy_count
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_initial_ring(host_count: usize, ring_size: usize) -> Vec<usize> {
        TargetRanks::new(host_count, ring_size).compute_target_ring(&Vec::from_iter(0..host_count), |rank| rank)
    }

    #[test]
    fn no_minority_zone_has_half_of_an_odd_target_ring() {
        for ring_size in [3, 5, 7, 9, 15] {
            for host_count in (ring_size..70).chain([399, 400]) {
                let ring = compute_initial_ring(host_count, ring_size);
                assert_eq!(ring.len(), ring_size);
                let zone_size = (host_count - 1) / 2;
                for start in 0..=host_count - zone_size {
                    let count = ring.iter().filter(|rank| (start..start + zone_size).contains(rank)).count();
                    assert!(2 * count < ring_size, "host_count = {host_count}, start = {start}, ring = {ring:?}");
                }
                assert_eq!(compute_tolerated_zone_size(&ring), zone_size);
            }
        }
    }

    /// Only a larger loss causes a respread, which would be a third reformation for one pause.
    #[test]
    fn replacements_within_the_margin_lose_at_most_two_margins() {
        let mut random = fastrand::Rng::with_seed(0);
        for (ring_size, host_count) in [3, 5, 9].into_iter().flat_map(|size| (size + 1..90).map(move |n| (size, n))) {
            let mut ring = compute_initial_ring(host_count, ring_size);
            let margin = compute_margin(host_count);
            for _ in 0..100 {
                let paused_rank = ring.swap_remove(random.usize(..ring_size));
                let mut targets = TargetRanks::new(host_count, ring_size);
                targets.remove_occupied(&ring);
                let candidates = (0..host_count).filter(|rank| *rank != paused_rank && !ring.contains(rank));
                let rate_candidate = |&rank: &usize| (targets.get_distance(rank).saturating_sub(margin), random.u8(..));
                ring.push(candidates.min_by_key(rate_candidate).unwrap());
                let zone_size = compute_tolerated_zone_size(&ring);
                assert!(zone_size + 2 * margin >= (host_count - 1) / 2, "host_count = {host_count}, ring = {ring:?}");
            }
        }
    }

    #[test]
    fn neighbors_in_two_interleaved_parts_share_no_tolerated_zone() {
        for member_count in 3..60 {
            let mut order = interleave_parts(&Vec::from_iter(0..member_count), 2);
            let min_distance = order.repeat(2).windows(2).map(|pair| usize::abs_diff(pair[0], pair[1])).min();
            assert_eq!(min_distance, Some((member_count - 1) / 2), "order = {order:?}");
            order.sort_unstable();
            assert_eq!(order, Vec::from_iter(0..member_count));
        }
    }

    #[test]
    fn no_complete_group_of_interleaved_parts_is_within_a_minority() {
        for (copy_count, host_count) in (2..8).flat_map(|copy_count| (1..80).map(move |count| (copy_count, count))) {
            let order = interleave_parts(&Vec::from_iter(0..host_count), copy_count);
            assert_eq!(order.len(), host_count);
            for group in order.chunks_exact(copy_count) {
                assert!(!is_within_minority(group[0], &group[1..], copy_count, host_count), "group = {group:?}");
            }
        }
    }

    #[test]
    fn copies_are_within_a_minority_if_any_sufficient_subset_is() {
        assert!(is_within_minority(4, &[0, 2], 3, 11));
        assert!(!is_within_minority(5, &[0, 2], 3, 11));
        assert!(is_within_minority(5, &[0, 2, 6], 3, 11));
        assert!(!is_within_minority(10, &[0, 2, 3], 3, 11));
    }
}
