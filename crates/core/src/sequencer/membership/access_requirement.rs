//! Whether a daemon must have access rules. A file that is cut off before them would allow every client everything.
//!
//! ```text
//! Undecided ──▶ Required      a majority of the hosts has rules
//!     │
//!     ▼
//! Optional ───▶ Introduced    likewise, after half of the hosts had none
//! ```
//!
//! Invariant: once a majority has had rules, the generation admits no daemon without them, however many hosts are down.

use crate::format::readiness::AccessRequirement;
use crate::sequencer::Sequencer;

impl Sequencer {
    pub fn get_access_requirement(&self) -> AccessRequirement {
        self.readiness.access_requirement
    }

    pub(super) fn compute_access_requirement(&self) -> AccessRequirement {
        let count_hosts = |has_rules| {
            let hosts = self.iterate_daemons().filter(|(_, daemon)| daemon.is_configured);
            hosts.filter(|(_, daemon)| daemon.identity.has_access_rules == has_rules).count()
        };
        // A sole host has no other file with which its own could disagree.
        let is_sole_host = self.hosts.len() == 1;
        let has_majority = || !is_sole_host && self.hosts.is_majority(count_hosts(true));
        let precludes_majority = || is_sole_host || 2 * count_hosts(false) >= self.hosts.len();
        match self.get_access_requirement() {
            AccessRequirement::Undecided if has_majority() => AccessRequirement::Required,
            AccessRequirement::Undecided if precludes_majority() => AccessRequirement::Optional,
            AccessRequirement::Optional if has_majority() => AccessRequirement::Introduced,
            requirement => requirement,
        }
    }
}
