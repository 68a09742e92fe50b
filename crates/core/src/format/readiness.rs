//! What the sequencer tells every daemon about the configuration changes that are still in progress.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Readiness {
    /// The active listed daemons that never become replicas.
    pub leaf_only_count: usize,
    /// Whether the ring is yet to be spread over the failure domains.
    pub is_ring_uneven: bool,
    /// Whether an active daemon proposes other timeouts than the cluster's. Other protocol versions do not count,
    /// because a rollback is a valid state.
    pub has_other_proposal: bool,
    /// Whether a payload may depend on a daemon that the host list lacks, which need not be a replica any longer.
    pub has_retired_holder: bool,
    /// Whether such a daemon is a follower, without being `replica_eligible`.
    pub has_retired_follower: bool,
    pub access_requirement: AccessRequirement,
    pub eligible_non_voters: EligibleNonVoters,
}

/// The non-voters that are `replica_eligible`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EligibleNonVoters {
    pub active_count: usize,
    /// Their distinct IP addresses, without those of listed daemons.
    pub host_count: usize,
    pub has_follower: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum AccessRequirement {
    /// Too few hosts are admitted to tell.
    #[default]
    Undecided,
    Optional,
    /// The daemons that were admitted without rules stay, because the operator is adding rules one host at a time.
    Introduced,
    /// The daemons that were admitted without rules stop.
    Required,
}

impl AccessRequirement {
    pub fn refuses_daemons_without_rules(self) -> bool {
        matches!(self, Self::Introduced | Self::Required)
    }

    pub fn stops_daemons_without_rules(self) -> bool {
        self == Self::Required
    }
}
