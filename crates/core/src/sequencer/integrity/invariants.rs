//! The relations between the sequencer's tables, which hold between any two records.
//!
//! Only builds with debug assertions check them. The cost is linear in the number of daemons, and every replica applies
//! the same records, so a violation would stop all replicas at once.

use crate::base::daemon_set::Slot;
use crate::sequencer::Sequencer;

impl Sequencer {
    pub fn assert_invariants(&self) {
        let daemon_count = self.iterate_daemons().count();
        assert_eq!(self.slots_by_incarnation.len(), daemon_count);
        assert_eq!(self.slots_by_name.len(), daemon_count);
        assert_eq!(self.acked_positions.len(), self.daemons.len());
        assert!(self.acked_floor <= self.position);
        assert_eq!(self.voter_count, self.all_daemons.iterate_slots().filter(|&slot| self.is_voter(slot)).count());
        assert!(!self.has_quorum || self.hosts.is_majority(self.voter_count));
        assert!(self.waiting_daemons.iterate_slots().all(|slot| self.suspended_daemons.contains(slot)));
        assert!(self.replicas.holders.iterate_slots().all(|slot| self.replicas.all.contains(slot)));
        for (slot, daemon) in (0..).zip(&self.daemons) {
            match daemon {
                Some(_) => self.assert_occupied_slot(slot),
                None => self.assert_empty_slot(slot),
            }
        }
    }

    fn assert_occupied_slot(&self, slot: Slot) {
        let (daemon, acked_position) = (self.get_daemon(slot), self.acked_positions[usize::from(slot)]);
        assert!(self.all_daemons.contains(slot));
        assert_eq!(self.find_slot(daemon.identity.incarnation), Some(slot));
        assert_eq!(self.slots_by_name.get(&daemon.identity.name), Some(&slot));
        assert!(daemon.admitted_position <= acked_position + 1);
        assert!(acked_position <= self.position);
        // Safe messages are released, and items are freed, up to `acked_floor`.
        assert!(self.suspended_daemons.contains(slot) || self.acked_floor <= acked_position);
        assert!(daemon.attachment_number <= self.attachment_count);
        assert!(daemon.partial_start.is_some() || daemon.partial_body.is_empty());
        if self.replicas.followers.contains(slot) {
            assert!(self.replicas.all.contains(slot));
            assert!(!self.suspended_daemons.contains(slot));
            assert!(!self.ring_members.contains(&daemon.identity.incarnation));
            assert_eq!(daemon.upstream, daemon.identity.incarnation);
        }
        assert_eq!(daemon.feed.is_some(), self.replicas.followers.contains(slot));
    }

    /// The next daemon that is admitted reuses the slot, and must inherit nothing.
    fn assert_empty_slot(&self, slot: Slot) {
        assert!(!self.all_daemons.contains(slot));
        assert!(!self.suspended_daemons.contains(slot));
        assert!(!self.replicas.all.contains(slot));
        assert!(!self.replicas.followers.contains(slot));
        assert!(!self.stops.is_stopping(slot));
        assert_eq!(self.acked_positions[usize::from(slot)], u64::MAX);
    }
}
