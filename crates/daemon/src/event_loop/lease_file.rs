//! Tells the next process of this daemon for how long a ring may still count this one for its quorum.
//!
//! That process otherwise derives its wait from its own configuration file, whose `suspicion_timeout_ms` can be lower.

use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use ordercast_core::{Time, get_default_lease_limit};
use tempfile::NamedTempFile;

use super::limit_file::LimitFile;

/// The [`LimitFile`] `SOCKET_PATH.lease`.
pub(super) struct LeaseFile {
    pub file: LimitFile,
    /// See [`ordercast_core::Tuning::inherited_lease_end`].
    pub inherited_lease_end: Time,
}

/// Atomically replaces the content of `path` with `line`.
pub(super) fn replace_file(path: &Path, line: &str) -> io::Result<()> {
    let mut file = NamedTempFile::new_in(path.with_file_name("."))?;
    writeln!(file, "{line}")?;
    file.persist(path)?;
    Ok(())
}

/// Whether `path` certainly does not exist.
pub(super) fn is_absent(path: &Path) -> bool {
    path.try_exists().is_ok_and(|exists| !exists)
}

impl LeaseFile {
    /// The caller has bound `socket_path`, so the previous process has ended before `now`.
    pub fn open(socket_path: &Path, copy_directory: &Path, lease_limit: Duration, now: Time) -> Self {
        let file = LimitFile::open(socket_path, copy_directory, "lease", get_default_lease_limit(), now);
        let (stored_limit, mut inherited_lease_end) = (file.get_limit(), Time(0));
        if stored_limit > lease_limit {
            let wait_ms = stored_limit.as_millis() as u64;
            tracing::warn!(
                wait_ms,
                "the daemon joins no cluster until the longer quorum lease of its previous process ends"
            );
            inherited_lease_end = now + stored_limit;
        }
        let mut file = Self { file, inherited_lease_end };
        file.store_limit(lease_limit, now);
        file
    }

    /// Writes `lease_limit` if it has changed. A lower value waits for `inherited_lease_end`.
    /// Call this before the node proposes the settings from which `lease_limit` derives.
    pub fn store_limit(&mut self, lease_limit: Duration, now: Time) {
        let inherited_limit = if now < self.inherited_lease_end { self.file.get_limit() } else { Duration::ZERO };
        self.file.store_limit(lease_limit.max(inherited_limit));
    }
}

#[cfg(test)]
mod tests {
    use super::super::limit_file::tests::{Host, LATE_TIME};
    use super::*;

    const SHORT_LIMIT: Duration = Duration::from_millis(1300);
    const LONG_LIMIT: Duration = Duration::from_secs(26);

    #[test]
    fn each_restart_with_a_lower_limit_waits_until_one_process_has_outlasted_the_lease() {
        for is_reboot in [false, true] {
            let (host, now) = (Host::new(), LATE_TIME);
            let open_file = |lease_limit| {
                if is_reboot {
                    host.reboot_host();
                }
                LeaseFile::open(&host.get_socket_path(), host.copy_directory.path(), lease_limit, now)
            };
            open_file(SHORT_LIMIT).store_limit(LONG_LIMIT, now);
            for lifetime in [LONG_LIMIT / 2, LONG_LIMIT] {
                let mut file = open_file(SHORT_LIMIT);
                assert_eq!(file.inherited_lease_end, now + LONG_LIMIT);
                file.store_limit(SHORT_LIMIT, now + lifetime);
            }
            for lease_limit in [SHORT_LIMIT, LONG_LIMIT] {
                assert_eq!(open_file(lease_limit).inherited_lease_end, Time(0));
            }
        }
    }
}
