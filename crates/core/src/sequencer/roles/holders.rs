//! Which replicas hold payloads, and which ones replace a holder that has left.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::base::address_spread::{interleave_parts, is_within_minority};
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::base::failure_domains::{count_by_domain, interleave_domains};
use crate::format::descriptor::Holders;
use crate::sequencer::{Change, Sequencer};

/// The eligible replicas.
#[derive(Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HolderTable {
    /// Those that take new payloads. Consecutive ones are in different failure domains where possible.
    pub order: Vec<Slot>,
    /// The ring members outside `order`. They take the copies for which it has no suitable replica.
    pub spares: Vec<Slot>,
    domains: HolderDomains,
}

/// The sets of holders that must not have every copy of a payload.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum HolderDomains {
    /// Each label of these holders, which ascend.
    Labels(Vec<Slot>),
    /// If all holders have one label or none: each minority of them that is contiguous in address order. This is the rank
    /// of each slot in that order. It ignores the leaves, so that their admissions move no copy.
    Addresses(Vec<Option<usize>>),
}

impl Default for HolderDomains {
    fn default() -> Self {
        Self::Labels(Vec::new())
    }
}

impl HolderTable {
    pub fn iterate_slots(&self) -> impl Iterator<Item = Slot> + '_ {
        self.order.iter().chain(&self.spares).copied()
    }
}

/// A division of the replicas among the holders of a batch, each of which pushes to one part.
#[derive(Clone, Default)]
pub(crate) struct Columns {
    count: usize,
    by_slot: Arc<[u8]>,
}

impl Columns {
    #[inline]
    pub fn get_column(&self, slot: Slot) -> u8 {
        self.by_slot.get(usize::from(slot)).copied().unwrap_or(0)
    }

    pub fn iterate_columns(&self) -> impl Iterator<Item = u8> {
        (0..=u8::MAX).take(self.count)
    }
}

impl Sequencer {
    /// Whether `slot` has been a replica since `position`, and is eligible.
    #[inline]
    pub fn is_holder_since(&self, slot: Slot, position: u64) -> bool {
        self.replicas.all.contains(slot) && self.get_daemon(slot).replica_position <= position && self.is_eligible(slot)
    }

    /// Whether `slot` and the `holders` in its failure domain would be `copy_count` copies that one failure can destroy.
    pub fn fills_domain(&self, slot: Slot, holders: impl Iterator<Item = Slot>, copy_count: usize) -> bool {
        let table = &self.replicas.holders;
        match &table.domains {
            HolderDomains::Labels(minority_slots) => {
                let is_in_domain = |&holder: &Slot| self.get_label(holder) == self.get_label(slot);
                minority_slots.binary_search(&slot).is_ok() && holders.filter(is_in_domain).count() + 1 >= copy_count
            }
            HolderDomains::Addresses(ranks) => {
                let find_rank = |slot| ranks.get(usize::from(slot)).copied().flatten();
                let other_ranks = SmallVec::<[_; 8]>::from_iter(holders.filter_map(find_rank));
                let holder_count = table.order.len() + table.spares.len();
                other_ranks.len() + 1 >= copy_count
                    && find_rank(slot)
                        .is_some_and(|rank| is_within_minority(rank, &other_ranks, copy_count, holder_count))
            }
        }
    }

    /// Lists the replicas that must copy a payload: one for each of its `holders` that has left, and one more if a
    /// minority domain would have every copy.
    pub fn list_replacements(&self, holders: &Holders) -> SmallVec<[Slot; 8]> {
        let is_present = |&slot: &Slot| self.is_holder_since(slot, holders.position);
        let mut slots = SmallVec::from_iter(holders.slots.iter().copied().filter(is_present));
        let (copy_count, present_count) = (holders.slots.len(), slots.len());
        let is_complete = |slots: &[Slot]| {
            slots.len() >= copy_count
                && (slots.len() < 2 || !self.fills_domain(slots[0], slots[1..].iter().copied(), slots.len()))
        };
        if is_complete(&slots) {
            return SmallVec::new();
        }
        // This order is independent of the other replicas, so most changes of those move no copy.
        let mut candidates = self.replicas.holders.order.clone();
        candidates.sort_unstable_by_key(|slot| slot.wrapping_sub(*holders.slots.first().unwrap_or(&0)));
        for &slot in candidates.iter().chain(&self.replicas.holders.spares) {
            if is_complete(&slots) {
                break;
            }
            if !slots.contains(&slot) && !self.fills_domain(slot, slots.iter().copied(), copy_count.max(2)) {
                slots.push(slot);
            }
        }
        slots.drain(..present_count);
        slots
    }

    /// Returns the columns for groups of `group_size` holders. Each failure domain has its own if the domains are about
    /// equal, and if that needs at most one further column.
    pub fn compute_columns(&self, group_size: usize) -> Columns {
        let table = &self.replicas.holders;
        let holder_counts = count_by_domain(&table.order, |slot| self.get_label(slot));
        let mut labels = Vec::from_iter(holder_counts.keys().copied());
        labels.sort_unstable();
        let is_balanced = holder_counts.values().all(|&count| 4 * count * labels.len() <= 5 * table.order.len());
        let is_aligned = is_balanced && group_size.next_multiple_of(labels.len().max(1)) <= group_size + 1;
        let domain_count = if is_aligned { labels.len().max(1) } else { 1 };
        let column_count = group_size.next_multiple_of(domain_count);
        let slot_count = self.replicas.all.iterate_slots().last().map_or(0, |slot| usize::from(slot) + 1);
        let mut columns = Vec::from_iter((0..slot_count).map(|slot| (slot % column_count) as u8));
        let mut next_columns = Vec::from_iter(0..domain_count);
        for slot in table.iterate_slots() {
            let column = &mut next_columns[labels.binary_search(&self.get_label(slot)).unwrap_or(0) % domain_count];
            columns[usize::from(slot)] = *column as u8;
            *column = (*column + domain_count) % column_count;
        }
        Columns { count: column_count, by_slot: columns.into() }
    }

    /// Whether the ring members serve leaves and back up payloads, because few followers are eligible.
    pub fn are_members_upstreams(&self) -> bool {
        let follower_count = self.replicas.followers.iterate_slots().filter(|&slot| self.is_eligible(slot)).count();
        follower_count < 2 * self.ring_members.len().max(1)
    }

    /// A domain is a minority among the admitted daemons or among `hosts`. The latter does not depend on which of the
    /// other hosts run.
    fn list_minority_slots(&self, holders: &[Slot]) -> Vec<Slot> {
        let get_domain = |slot| self.get_label(slot);
        let daemons = Vec::from_iter(self.all_daemons.iterate_slots());
        let hosts = Vec::from_iter(daemons.iter().copied().filter(|&slot| self.get_daemon(slot).is_configured));
        let [daemon_counts, host_counts] = [&daemons, &hosts].map(|slots| count_by_domain(slots, get_domain));
        let is_minority = |&slot: &Slot| {
            let host_count = host_counts.get(get_domain(slot)).copied().unwrap_or(0);
            2 * daemon_counts[get_domain(slot)] < daemons.len() || 2 * host_count < self.hosts.len()
        };
        holders.iter().copied().filter(is_minority).collect()
    }

    fn build_holder_table(&self) -> HolderTable {
        let mut slots = Vec::from_iter(self.replicas.all.iterate_slots().filter(|&slot| self.is_eligible(slot)));
        let are_members_upstreams = self.are_members_upstreams();
        let takes_payloads = |slot: &&Slot| are_members_upstreams || self.replicas.followers.contains(**slot);
        if count_by_domain(&slots, |slot| self.get_label(slot)).len() > 1 {
            let (mut order, spares): (Vec<_>, _) = slots.iter().partition(takes_payloads);
            interleave_domains(&mut order, |slot| self.get_label(slot));
            return HolderTable { order, spares, domains: HolderDomains::Labels(self.list_minority_slots(&slots)) };
        }
        let mut ranks = vec![None; slots.last().map_or(0, |&slot| usize::from(slot) + 1)];
        slots.sort_by_key(|&slot| self.get_daemon(slot).identity.address);
        slots.iter().enumerate().for_each(|(rank, &slot)| ranks[usize::from(slot)] = Some(rank));
        let (order, spares): (Vec<_>, _) = slots.iter().partition(takes_payloads);
        let order = interleave_parts(&order, self.confirmation_rounds.commit_copies.max(1));
        HolderTable { order, spares, domains: HolderDomains::Addresses(ranks) }
    }

    fn set_holder_table(&mut self, table: HolderTable) {
        let previous_table = std::mem::replace(&mut self.replicas.holders, table);
        self.restart_handover(&DaemonSet::from_iter(previous_table.iterate_slots()));
        self.effects.changes.push(Change::ReplicasChanged);
    }

    /// Follows a change of the replicas, of their feeds, or of a failure domain.
    pub(in crate::sequencer) fn update_holder_order(&mut self) {
        self.set_holder_table(self.build_holder_table());
    }

    /// Follows a change of the daemons or of `hosts`, which usually leaves the holders as they are.
    pub(in crate::sequencer) fn refresh_holders(&mut self) {
        let table = self.build_holder_table();
        if table != self.replicas.holders {
            self.set_holder_table(table);
        }
        self.complete_handover();
    }
}
