//! The settings that a running generation can change, and what each daemon proposes for them.
//! See `journal/dynamic-settings.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::format::status::RefusalReason;
use crate::{Config, DatagramLimit, Settings, VersionRange};

/// The fields of [`Settings`] that a reload can change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DynamicSettings {
    pub protocol_version: u8,
    pub suspicion_timeout: Duration,
    pub removal_timeout: Duration,
}

impl DynamicSettings {
    pub fn get_timeouts(self) -> (Duration, Duration) {
        (self.suspicion_timeout, self.removal_timeout)
    }
}

impl Settings {
    pub fn get_dynamic_settings(&self) -> DynamicSettings {
        let Self { protocol_version, suspicion_timeout, removal_timeout, .. } = *self;
        DynamicSettings { protocol_version, suspicion_timeout, removal_timeout }
    }

    pub fn set_dynamic_settings(&mut self, settings: DynamicSettings) {
        self.protocol_version = settings.protocol_version;
        (self.suspicion_timeout, self.removal_timeout) = settings.get_timeouts();
    }
}

/// What one daemon's build and configuration file state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SettingsProposal {
    pub target: DynamicSettings,
    pub supported_versions: VersionRange,
    /// No quorum lease on this daemon may derive from a longer `suspicion_timeout`, and the wait after its admission
    /// derives from this one. A restart reads it from the file, so the wait outlasts every lease on an earlier process.
    pub max_suspicion_timeout: Duration,
}

impl SettingsProposal {
    pub fn from_config(config: &Config) -> Self {
        let target = config.settings.get_dynamic_settings();
        Self {
            target,
            supported_versions: config.tuning.supported_versions,
            max_suspicion_timeout: target.suspicion_timeout.max(config.tuning.previous_suspicion_timeout),
        }
    }

    /// Whether the file says that some generation may still use a longer `suspicion_timeout` than the target.
    pub fn is_decrease(self) -> bool {
        self.max_suspicion_timeout > self.target.suspicion_timeout
    }

    /// For the sequencer's copy, once a record was ordered under the lease of the generation with `state`. No longer lease
    /// of another generation remains then, so the wait after a resumption need not outlast one.
    pub fn discard_previous_timeout(&mut self, state: SettingsState) {
        let required_timeout = self.target.suspicion_timeout.max(state.max_suspicion_timeout);
        self.max_suspicion_timeout = self.max_suspicion_timeout.min(required_timeout);
    }

    /// Returns why this daemon cannot join a generation that uses `settings`.
    pub fn find_conflict(self, settings: DynamicSettings) -> Option<RefusalReason> {
        if !self.supported_versions.contains(settings.protocol_version) {
            return Some(RefusalReason::UnsupportedVersion);
        }
        (self.max_suspicion_timeout < settings.suspicion_timeout).then_some(RefusalReason::OtherSettings)
    }
}

/// The body of a [`RecordType::SettingsProposal`](crate::format::record::RecordType::SettingsProposal).
#[derive(Serialize, Deserialize)]
pub(crate) struct ProposalRecord {
    pub proposal: SettingsProposal,
    /// During a decrease: a `suspicion_timeout` that has been in use for its own duration, so that the next step is due.
    pub elapsed_timeout: Option<Duration>,
    /// A changed label. It takes effect at once, because it describes only this daemon.
    pub failure_domain: Option<String>,
    /// What the daemon's paths pass.
    pub datagram_limit: DatagramLimit,
    pub has_access_rules: bool,
    /// See [`Tuning::max_lease`](crate::Tuning::max_lease).
    pub max_lease: Duration,
}

/// A proposal of a longer `suspicion_timeout`, for a ring that cannot renew its lease and thus orders no origin's record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TimeoutRaise {
    pub incarnation: u64,
    /// That of the daemon's unconfirmed [`ProposalRecord`]. It cannot lower its limit before that record is ordered.
    pub origin_seq: u64,
    pub proposal: SettingsProposal,
}

/// The settings of a generation, as its daemons learn them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SettingsState {
    pub current: DynamicSettings,
    /// The longest `suspicion_timeout` from which a ring member may derive its lease. After a decrease, it is the earlier
    /// value until every member has applied the change.
    pub max_suspicion_timeout: Duration,
    /// Whether all daemons propose a shorter `suspicion_timeout`, which the generation approaches in steps.
    pub is_decreasing: bool,
    /// What the paths of all daemons pass.
    pub datagram_limit: DatagramLimit,
}

impl SettingsState {
    pub fn new(current: DynamicSettings) -> Self {
        Self { current, max_suspicion_timeout: current.suspicion_timeout, ..Self::default() }
    }
}
