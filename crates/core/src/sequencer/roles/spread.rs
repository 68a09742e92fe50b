//! Whether the ring is spread over the failure domains: the labels if the listed hosts have several, or else their
//! [address order](crate::base::address_spread).
//!
//! In address order, the *deficit* is by how many hosts the largest zone whose failure the ring survives is below what
//! the active hosts allow. The state follows it with hysteresis, so that the return of a failed member causes no reformation:
//!
//! | State | Entered when |
//! | --- | --- |
//! | `Settled` | There is no deficit, or the leader finds no better ring in the state `Improvable` |
//! | `Improvable` | There is a deficit with more hosts than ever or with another list, or a part of that of `Uneven` remains |
//! | `Uneven` | The deficit exceeds two margins. With labels: one domain has half of the ring, and a candidate [fits better](LabelCounts) |

use serde::{Deserialize, Serialize};

use crate::base::address_spread::{TargetRanks, compute_margin, compute_tolerated_zone_size};
use crate::base::daemon_set::Slot;
use crate::sequencer::{LabelCounts, Sequencer};

/// Two or three equal zones consist of whole parts.
const FOLLOWER_PART_COUNT: usize = 6;

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum SpreadState {
    #[default]
    Settled,
    Improvable,
    Uneven,
}

/// The sets of hosts over which the followers are spread.
#[derive(PartialEq, Eq, Hash)]
pub(crate) enum FollowerDomain<'a> {
    Label(&'a str),
    /// The margin around a target rank. A follower there can replace that member without a snapshot.
    Margin(usize),
    /// The other hosts in one of the equal parts of the address order.
    Part(usize),
    /// The ring members, which must not count for their margins.
    Ring,
}

/// The address order of the admitted daemons that `hosts` lists. It includes suspended ones, so a pause changes no rank.
#[derive(Serialize, Deserialize)]
pub(crate) struct HostOrder {
    /// By slot. A daemon that `hosts` lacks has the rank of the next listed one.
    ranks: Vec<usize>,
    targets: TargetRanks,
    host_count: usize,
    /// The highest `host_count` since the adoption of the list with `hosts_digest`. A restart does not raise it.
    peak_host_count: usize,
    hosts_digest: u64,
}

impl HostOrder {
    pub fn get_rank(&self, slot: Slot) -> usize {
        self.ranks[usize::from(slot)]
    }

    pub fn count_hosts(&self) -> usize {
        self.host_count
    }

    pub fn compute_tolerated_zone_size(&self, members: &[Slot]) -> usize {
        compute_tolerated_zone_size(&Vec::from_iter(members.iter().map(|&slot| self.get_rank(slot))))
    }

    /// Returns the `ring_size` of `hosts` that are spread best.
    pub fn compute_target_ring(&self, hosts: &[Slot], ring_size: usize) -> Vec<Slot> {
        if hosts.len() <= ring_size {
            return hosts.to_vec();
        }
        TargetRanks::new(self.host_count.max(ring_size), ring_size)
            .compute_target_ring(hosts, |slot| self.get_rank(slot))
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Spread {
    /// The generation's `Settings::ring_size`.
    ring_size: usize,
    /// Absent while the labels apply.
    host_order: Option<HostOrder>,
    state: SpreadState,
}

impl Spread {
    pub fn new(ring_size: usize) -> Self {
        Self { ring_size, ..Self::default() }
    }

    pub fn get_host_order(&self) -> Option<&HostOrder> {
        self.host_order.as_ref()
    }

    pub fn get_state(&self) -> SpreadState {
        self.state
    }
}

impl Sequencer {
    pub fn get_label(&self, slot: Slot) -> &str {
        &self.get_daemon(slot).identity.failure_domain
    }

    pub fn get_follower_domain(&self, slot: Slot) -> FollowerDomain<'_> {
        let Some(order) = self.replicas.spread.get_host_order() else {
            return FollowerDomain::Label(self.get_label(slot));
        };
        let rank = order.get_rank(slot);
        match order.targets.find_near_target(rank, compute_margin(order.host_count)) {
            _ if self.is_ring_member(slot) => FollowerDomain::Ring,
            Some(index) => FollowerDomain::Margin(index),
            None => FollowerDomain::Part(rank * FOLLOWER_PART_COUNT / order.host_count.max(1)),
        }
    }

    fn build_host_order(&self) -> Option<HostOrder> {
        let hosts = Vec::from_iter(self.iterate_daemons().filter(|(_, daemon)| daemon.is_configured));
        if hosts.windows(2).any(|pair| self.get_label(pair[0].0) != self.get_label(pair[1].0)) {
            return None;
        }
        let mut addresses = Vec::from_iter(hosts.iter().map(|(_, daemon)| daemon.identity.address));
        addresses.sort_unstable();
        let mut ranks = vec![0; self.acked_positions.len()];
        for (slot, daemon) in self.iterate_daemons() {
            ranks[usize::from(slot)] = addresses.partition_point(|&address| address < daemon.identity.address);
        }
        let peak_host_count = self.get_peak_host_count().max(hosts.len());
        let targets = TargetRanks::new(hosts.len(), self.replicas.spread.ring_size);
        Some(HostOrder { ranks, targets, host_count: hosts.len(), peak_host_count, hosts_digest: self.hosts.digest })
    }

    fn get_peak_host_count(&self) -> usize {
        let order = self.replicas.spread.get_host_order().filter(|order| order.hosts_digest == self.hosts.digest);
        order.map_or(0, |order| order.peak_host_count)
    }

    /// A zone whose failure would end the quorum of the active hosts anyway does not count. So a cluster that starts host
    /// by host has a deficit again only once half of its absent hosts have arrived.
    fn compute_deficit(&self, order: &HostOrder, members: &[Slot], candidates: &[Slot]) -> usize {
        let active_count = self.iterate_active_daemons().filter(|(_, daemon)| daemon.is_configured).count();
        let spare_count = active_count.saturating_sub(self.hosts.len() / 2 + 1);
        let zone_size = order.compute_tolerated_zone_size(members);
        if zone_size >= spare_count {
            return 0;
        }
        let target_ring = order.compute_target_ring(&[members, candidates].concat(), members.len());
        order.compute_tolerated_zone_size(&target_ring).min(spare_count).saturating_sub(zone_size)
    }

    fn has_dominant_label(&self, members: &[Slot], candidates: &[Slot]) -> bool {
        let labels = Vec::from_iter(members.iter().map(|&slot| self.get_label(slot)));
        let counts = LabelCounts::new(self, &labels, self.replicas.spread.ring_size);
        candidates.iter().any(|&slot| counts.improves_ring(self.get_label(slot), members.len().div_ceil(2)))
    }

    fn compute_spread_state(&self, order: Option<&HostOrder>) -> SpreadState {
        let members = Vec::from_iter(self.ring_members.iter().filter_map(|&incarnation| self.find_slot(incarnation)));
        let is_candidate = |slot: &Slot| self.can_join_ring(*slot, false) && !members.contains(slot);
        let candidates = Vec::from_iter(self.iterate_active_daemons().map(|(slot, _)| slot).filter(is_candidate));
        let Some(order) = order else {
            return if self.has_dominant_label(&members, &candidates) {
                SpreadState::Uneven
            } else {
                SpreadState::Settled
            };
        };
        let spread = &self.replicas.spread;
        let has_new_hosts = order.host_count > self.get_peak_host_count();
        let is_unsettled = has_new_hosts || spread.state != SpreadState::Settled;
        let tolerable_state = if is_unsettled { SpreadState::Improvable } else { SpreadState::Settled };
        if candidates.is_empty() {
            return SpreadState::Settled;
        }
        // The deficit of an incomplete ring depends on the promotions that are due anyway.
        if members.len() < spread.ring_size {
            return tolerable_state;
        }
        match self.compute_deficit(order, &members, &candidates) {
            0 => SpreadState::Settled,
            deficit if deficit > 2 * compute_margin(order.host_count) => SpreadState::Uneven,
            _ => tolerable_state,
        }
    }

    /// Follows a change of the daemons, of their labels, of the ring or of `hosts`.
    pub(in crate::sequencer) fn update_spread(&mut self) -> SpreadState {
        let host_order = self.build_host_order();
        self.replicas.spread.state = self.compute_spread_state(host_order.as_ref());
        self.replicas.spread.host_order = host_order;
        self.replicas.spread.state
    }

    /// The leader has found no better ring among `host_count` hosts. A later admission outdates that.
    pub(in crate::sequencer) fn settle_spread(&mut self, host_count: usize) {
        let spread = &mut self.replicas.spread;
        if spread.host_order.as_ref().is_some_and(|order| order.host_count == host_count) {
            spread.state = SpreadState::Settled;
            self.update_readiness();
        }
    }
}
