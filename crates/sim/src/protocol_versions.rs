//! Random runs at protocol version 8, at which an upgraded cluster runs until its operator raises the version.

use std::time::Duration;

use fastrand::Rng;

use crate::random::draw_log_duration;
use crate::{Cluster, Parameters};

/// A run starts at version 8 from this seed on, which is above the random seeds of `.ci/campaign`.
pub const FIRST_SEED_AT_VERSION_8: u64 = 8_000_000_000_000;

/// Sets the initial protocol version that `seed` determines. A third of the runs at version 8 have a raise to version 9.
pub(crate) fn select_protocol_version(seed: u64, parameters: &mut Parameters) {
    if seed < FIRST_SEED_AT_VERSION_8 {
        return;
    }
    let rng = &mut Rng::with_seed(seed.rotate_left(8));
    let suspicion_timeout = parameters.settings.suspicion_timeout;
    parameters.settings.protocol_version = 8;
    parameters.version_raise_delay =
        (rng.u8(..3) == 0).then(|| draw_log_duration(rng, suspicion_timeout, 60 * suspicion_timeout));
}

impl Cluster {
    /// Reloads every host with version 9 once, when its workload is `version_raise_delay` old.
    pub(crate) fn raise_version_if_due(&mut self, workload_age: Duration) {
        if self.parameters.version_raise_delay.take_if(|delay| *delay <= workload_age).is_none() {
            return;
        }
        self.parameters.settings.protocol_version = 9;
        for host in 0..self.hosts.len() {
            // A daemon can refuse another edit in the same file. It then reads the version at its next reload or start.
            _ = self.reload_settings(host, |config| config.settings.protocol_version = 9);
        }
    }
}
