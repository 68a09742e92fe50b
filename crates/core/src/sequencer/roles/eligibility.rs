//! Which daemons may have a role: as a ring member, learner, follower or holder.
//!
//! An ineligible daemon gets no new role, and keeps its present one only until that is handed over. The results are
//! independent of suspensions and of the daemon's present role.

use hashbrown::HashSet;

use crate::base::daemon_set::Slot;
use crate::format::readiness::EligibleNonVoters;
use crate::sequencer::{Daemon, Sequencer};

impl Daemon {
    /// Whether `hosts` does not list it, and it must hand over any role that it has.
    pub fn is_retired(&self) -> bool {
        !self.is_configured && !self.identity.is_replica_eligible
    }
}

impl Sequencer {
    #[inline]
    fn find_running_daemon(&self, slot: Slot) -> Option<&Daemon> {
        self.find_daemon(slot).filter(|daemon| !self.stops.is_stopping(slot) && daemon.pending_removal.is_none())
    }

    /// Whether `slot` has a daemon that may be a follower and hold payloads: one that is not stopping and not `leaf_only`,
    /// and that `hosts` lists or that is `replica_eligible`.
    #[inline]
    pub fn is_eligible(&self, slot: Slot) -> bool {
        self.find_running_daemon(slot).is_some_and(|daemon| !daemon.is_retired() && !daemon.identity.is_leaf_only)
    }

    /// Like [`Self::is_eligible`], but `hosts` must list the daemon, and `accepts_leaf_only` ignores `leaf_only`.
    #[inline]
    pub fn can_join_ring(&self, slot: Slot, accepts_leaf_only: bool) -> bool {
        self.find_running_daemon(slot)
            .is_some_and(|daemon| daemon.is_configured && (accepts_leaf_only || !daemon.identity.is_leaf_only))
    }

    pub fn get_eligible_non_voters(&self) -> EligibleNonVoters {
        self.readiness.eligible_non_voters
    }

    pub(in crate::sequencer) fn count_eligible_non_voters(&self) -> EligibleNonVoters {
        let list_ips = |is_selected: fn(&Daemon) -> bool| {
            let daemons = self.iterate_daemons().filter(move |(_, daemon)| is_selected(daemon));
            daemons.map(|(_, daemon)| daemon.identity.address.ip())
        };
        let mut ips = HashSet::<_>::from_iter(list_ips(|daemon| daemon.identity.is_replica_eligible));
        if ips.is_empty() {
            return EligibleNonVoters::default();
        }
        list_ips(|daemon| daemon.is_configured).for_each(|ip| _ = ips.remove(&ip));
        let is_replica_eligible = |slot: Slot| self.get_daemon(slot).identity.is_replica_eligible;
        EligibleNonVoters {
            active_count: self.iterate_active_daemons().filter(|&(slot, _)| is_replica_eligible(slot)).count(),
            host_count: ips.len(),
            has_follower: self.replicas.followers.iterate_slots().any(is_replica_eligible),
        }
    }
}
