//! The duration of a quorum lease. It depends only on the configuration, because a restarted daemon remembers nothing.

use std::time::Duration;

use ordercast_wire::limits::MAX_DAEMON_COUNT;

use crate::format::dynamic_settings::SettingsProposal;
use crate::format::timeouts::Timeouts;
use crate::{Config, Settings};

pub(crate) fn compute_lease_duration(settings: &Settings, suspicion_timeout: Duration, host_count: usize) -> Duration {
    let member_count = settings.ring_size.min(host_count);
    Timeouts::BASE_LEASE.scale_to(suspicion_timeout)
        + Timeouts::LEASE_STEP.scale_to(suspicion_timeout) * (member_count as u32 / 8)
}

pub(crate) fn get_max_lease_duration(settings: &Settings) -> Duration {
    compute_lease_duration(settings, settings.suspicion_timeout, MAX_DAEMON_COUNT)
}

/// Returns [`Config::get_lease_limit`] for the default settings.
pub fn get_default_lease_limit() -> Duration {
    get_max_lease_duration(&Settings::default())
}

/// `cluster_host_count` is the length of the generation's list, which can differ from those in `config`.
pub(crate) fn compute_lease_limit(config: &Config, proposal: SettingsProposal, cluster_host_count: usize) -> Duration {
    // With the default `ring_size`, no change of a list then changes the limit.
    let min_host_count = Settings::default().ring_size;
    let host_count = cluster_host_count.max(config.hosts.len()).max(config.previous_hosts.len()).max(min_host_count);
    compute_lease_duration(&config.settings, proposal.max_suspicion_timeout, host_count)
}

impl Config {
    /// Returns the longest lease under which any ring counts a daemon with this configuration for its quorum.
    pub fn get_lease_limit(&self) -> Duration {
        compute_lease_limit(self, SettingsProposal::from_config(self), 0)
    }
}
