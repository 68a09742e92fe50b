//! Tracks the longest lease that a leader may have on this daemon's authority, for which a founding must wait.
//!
//! That exceeds `max_lease_ms` after a decrease, in this process or an earlier one, and if it is below the default lease.

use std::path::Path;
use std::time::Duration;

use ordercast_core::{Time, Tuning};
use ordercast_wire::lease::DEFAULT_LEASE;

use super::limit_file::LimitFile;

/// The [`LimitFile`] `SOCKET_PATH.election`.
pub(super) struct ElectionFile {
    pub file: LimitFile,
    /// The longest lease that the present configuration allows.
    allowed_lease: Duration,
    /// For how long the daemon has been active without an interruption, and has stated `allowed_lease`.
    active_duration: Duration,
}

impl ElectionFile {
    pub fn open(socket_path: &Path, copy_directory: &Path, max_lease: Duration, now: Time) -> Self {
        let file = LimitFile::open(socket_path, copy_directory, "election", Tuning::default().max_lease, now);
        let mut file = Self { file, allowed_lease: Duration::ZERO, active_duration: Duration::ZERO };
        file.set_max_lease(max_lease);
        if file.file.get_limit() > file.allowed_lease {
            let wait_ms = file.file.get_limit().as_millis() as u64;
            tracing::warn!(wait_ms, "a new generation elects no leader until the previous max_lease_ms has passed");
        }
        file
    }

    /// Call this before the node proposes `max_lease`.
    pub fn set_max_lease(&mut self, max_lease: Duration) {
        let allowed_lease = max_lease.max(DEFAULT_LEASE);
        if std::mem::replace(&mut self.allowed_lease, allowed_lease) != allowed_lease {
            self.active_duration = Duration::ZERO;
        }
        self.file.store_limit(self.file.get_limit().max(allowed_lease));
    }

    /// Forgets a longer lease once it has expired. At least `interval` has passed since the previous call.
    /// `removal_timeout` covers the time until the cluster has the lower value.
    pub fn expire_lease(&mut self, is_active: bool, interval: Duration, removal_timeout: Duration) {
        self.active_duration = if is_active { self.active_duration + interval } else { Duration::ZERO };
        let limit = self.file.get_limit();
        self.file.store_limit(if self.active_duration > limit + removal_timeout { self.allowed_lease } else { limit });
    }
}

#[cfg(test)]
mod tests {
    use super::super::limit_file::tests::{Host, LATE_TIME};
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn open_file(host: &Host, max_lease: Duration) -> ElectionFile {
        ElectionFile::open(&host.get_socket_path(), host.copy_directory.path(), max_lease, LATE_TIME)
    }

    fn run_checks(file: &mut ElectionFile, is_active: bool, check_count: u32) -> Duration {
        (0..check_count).for_each(|_| file.expire_lease(is_active, SECOND, 10 * SECOND));
        file.file.get_limit()
    }

    #[test]
    fn longer_lease_outlasts_reboots_until_an_active_daemon_has_outlasted_it() {
        let host = Host::new();
        open_file(&host, 20 * SECOND);
        for check_count in [30, 30, 31] {
            host.reboot_host();
            let mut file = open_file(&host, SECOND);
            assert_eq!(file.file.get_limit(), 20 * SECOND);
            run_checks(&mut file, true, check_count);
        }
        assert_eq!(open_file(&host, SECOND).file.get_limit(), SECOND);
    }

    #[test]
    fn absence_or_a_further_decrease_restarts_the_expiry() {
        let host = Host::new();
        let mut file = open_file(&host, 20 * SECOND);
        file.set_max_lease(19 * SECOND);
        run_checks(&mut file, true, 30);
        assert_eq!(run_checks(&mut file, false, 100), 20 * SECOND);
        run_checks(&mut file, true, 30);
        file.set_max_lease(SECOND / 10);
        assert_eq!(run_checks(&mut file, true, 30), 20 * SECOND);
        assert_eq!(run_checks(&mut file, true, 1), DEFAULT_LEASE);
    }
}
