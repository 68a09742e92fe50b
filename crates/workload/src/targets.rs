//! Selects the daemons or clients that a fault affects.

use anyhow::{Result, ensure};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use crate::workload::{Action, Fault, Target, Workload};

/// Daemon indices.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Replicas {
    /// The first ring member in token order.
    pub leader: Option<usize>,
    pub ring: Vec<usize>,
    /// The replicas outside the ring.
    pub followers: Vec<usize>,
}

/// The cluster at the start of a fault.
pub struct Candidates<'a> {
    pub replicas: &'a Replicas,
    /// The daemons of the faults that are in force. Only `previous` selects them again.
    pub excluded: &'a [usize],
    /// The daemons of the latest fault on daemons.
    pub previous: &'a [usize],
}

/// Returns sorted daemon indices, or client indices for `kill_clients`.
pub fn select_targets(
    workload: &Workload,
    fault: &Fault,
    candidates: &Candidates<'_>,
    rng: &mut Rng,
) -> Result<Vec<usize>> {
    let mut draw_indices = |mut indices: Vec<usize>, count: usize, description: &str| {
        ensure!(count <= indices.len(), "it needs {count} {description}, but there are {}", indices.len());
        rng.shuffle(&mut indices);
        indices.truncate(count);
        Ok(indices)
    };
    let daemons = (0..workload.daemon_count).filter(|index| !candidates.excluded.contains(index));
    let Replicas { leader, ring, followers } = candidates.replicas;
    let (ring_members, others): (Vec<_>, Vec<_>) = daemons.clone().partition(|index| ring.contains(index));
    let (other_replicas, leaves): (Vec<_>, Vec<_>) = others.iter().partition(|index| followers.contains(index));
    let mut targets = match (fault.target, fault.ring_member_count) {
        _ if fault.action == Action::KillClients => {
            draw_indices((0..workload.client_count).collect(), fault.count, "clients")?
        }
        (Target::Random, None) => draw_indices(daemons.collect(), fault.count, "daemons")?,
        (Target::Random, Some(count)) => [
            draw_indices(ring_members, count, "ring members")?,
            draw_indices(others, fault.count - count, "daemons outside the ring")?,
        ]
        .concat(),
        (Target::TokenHolder, _) => draw_indices(ring_members, fault.count, "ring members")?,
        (Target::Leader, _) => draw_indices(
            ring_members.into_iter().filter(|&index| Some(index) == *leader).collect(),
            fault.count,
            "leaders",
        )?,
        (Target::Replica, _) if followers.is_empty() => draw_indices(ring_members, fault.count, "replicas")?,
        (Target::Replica, _) => draw_indices(other_replicas, fault.count, "replicas outside the ring")?,
        (Target::Leaf, _) => draw_indices(leaves, fault.count, "leaves")?,
        (Target::RingMajority, _) => draw_indices(ring_members, ring.len() / 2 + 1, "ring members")?,
        (Target::Previous, _) => candidates.previous.to_vec(),
        (Target::Next, _) => {
            let first_index =
                candidates.previous.last().map_or(0, |last_index| (last_index + 1) % workload.daemon_count);
            daemons.filter(|&index| index >= first_index).take(fault.count).collect()
        }
        (Target::FailureDomain, _) => {
            let domains = draw_indices((0..workload.failure_domain_count).collect(), fault.count, "failure domains")?;
            daemons
                .filter(|&index| {
                    workload.get_failure_domain_index(index).is_some_and(|domain| domains.contains(&domain))
                })
                .collect()
        }
    };
    targets.sort_unstable();
    Ok(targets)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::load_small_workload;

    const RING: [usize; 5] = [0, 3, 6, 9, 12];

    fn select_indices(keys: &str) -> Result<Vec<usize>> {
        select_with_followers(keys, &[])
    }

    fn select_with_followers(keys: &str, followers: &[usize]) -> Result<Vec<usize>> {
        let fault = format!("fault.1={{at_s=11, action='kill', {keys}}}");
        let workload = load_small_workload(&["failure_domain_count=4", &fault])?;
        let replicas = &Replicas { leader: Some(RING[2]), ring: RING.into(), followers: followers.into() };
        let candidates = Candidates { replicas, excluded: &[0], previous: &[0] };
        select_targets(&workload, &workload.faults[1], &candidates, &mut Rng::with_seed(1))
    }

    fn count_roles(keys: &str) -> (usize, usize) {
        let targets = select_indices(keys).unwrap();
        let ring_member_count = targets.iter().filter(|index| RING.contains(index)).count();
        (ring_member_count, targets.len() - ring_member_count)
    }

    #[test]
    fn each_target_selects_its_roles() {
        assert_eq!(select_indices("target='token_holder', count=4").unwrap(), [3, 6, 9, 12]);
        assert_eq!(select_indices("target='leader'").unwrap(), [6]);
        assert_eq!(select_indices("target='previous'").unwrap(), [0]);
        assert_eq!(select_indices("target='next', count=3").unwrap(), [1, 2, 3]);
        assert_eq!(count_roles("target='leaf', count=7"), (0, 7));
        assert_eq!(count_roles("target='ring_majority'"), (3, 0));
        assert_eq!(count_roles("count=7, ring_member_count=2"), (2, 5));
        let domain = select_indices("target='failure_domain'").unwrap();
        assert!(domain.len() >= 3 && domain.iter().all(|index| index % 4 == domain[0] % 4), "{domain:?}");
    }

    #[test]
    fn replica_is_outside_the_ring_if_possible_and_is_no_leaf() {
        let followers = [1, 2, 4, 5, 7, 8, 10];
        assert_eq!(select_with_followers("target='replica', count=7", &followers).unwrap(), followers);
        assert_eq!(select_with_followers("target='leaf', count=4", &followers).unwrap(), [11, 13, 14, 15]);
        assert_eq!(select_indices("target='replica', count=4").unwrap(), [3, 6, 9, 12]);
        let error = select_with_followers("target='replica', count=8", &followers).unwrap_err();
        assert_eq!(error.to_string(), "it needs 8 replicas outside the ring, but there are 7");
    }

    #[test]
    fn too_few_candidates_is_an_error() {
        let error = select_indices("target='token_holder', count=5").unwrap_err();
        assert_eq!(error.to_string(), "it needs 5 ring members, but there are 4");
    }
}
