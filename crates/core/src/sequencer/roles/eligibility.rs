//! Which daemons may have a role: as a ring member, learner, follower or holder.

use crate::base::daemon_set::Slot;
use crate::sequencer::Sequencer;

impl Sequencer {
    /// Whether `slot` has a daemon that `hosts` lists, that is not stopping and that is not `leaf_only`.
    ///
    /// An ineligible daemon gets no new role, and keeps its present one only until that is handed over. The result is
    /// independent of suspensions and of the daemon's present role.
    #[inline]
    pub fn is_eligible(&self, slot: Slot) -> bool {
        self.can_have_role(slot, false)
    }

    /// Like [`Self::is_eligible`], but ignores `leaf_only` if `accepts_leaf_only`.
    #[inline]
    pub fn can_have_role(&self, slot: Slot, accepts_leaf_only: bool) -> bool {
        !self.stops.is_stopping(slot)
            && self.find_daemon(slot).is_some_and(|daemon| {
                daemon.is_configured
                    && daemon.pending_removal.is_none()
                    && (accepts_leaf_only || !daemon.identity.is_leaf_only)
            })
    }
}
