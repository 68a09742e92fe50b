//! Tells the next process of this daemon for how long a ring may still count this one for its quorum.
//!
//! That process otherwise derives its wait from its own configuration file, whose `suspicion_timeout_ms` can be lower.

use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use ordercast_core::Time;
use tempfile::NamedTempFile;

/// The file `SOCKET_PATH.lease`, with a duration in milliseconds.
pub(super) struct LeaseFile {
    path: PathBuf,
    stored_limit: Duration,
    /// Whether the last write has failed. Each call of [`Self::store_limit`] then repeats it.
    has_failed: bool,
    /// See [`ordercast_core::Tuning::inherited_lease_end`].
    pub inherited_lease_end: Time,
}

fn read_limit(path: &Path) -> io::Result<Duration> {
    let limit_ms: u32 = match std::fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => 0,
        result => result?.trim().parse().map_err(io::Error::other)?,
    };
    Ok(Duration::from_millis(limit_ms.into()))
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
    pub fn open(socket_path: &Path, lease_limit: Duration, now: Time) -> Self {
        let mut path = socket_path.to_owned();
        path.as_mut_os_string().push(".lease");
        let stored_limit = read_limit(&path).unwrap_or_else(|error| {
            tracing::warn!(path = %path.display(), %error, "cannot read the quorum lease of the previous process");
            Duration::ZERO
        });
        let mut inherited_lease_end = Time(0);
        if stored_limit > lease_limit {
            let wait_ms = stored_limit.as_millis() as u64;
            tracing::warn!(
                wait_ms,
                "the daemon joins no cluster until the longer quorum lease of its previous process ends"
            );
            inherited_lease_end = now + stored_limit;
        }
        let mut file = Self { path, stored_limit, has_failed: false, inherited_lease_end };
        file.store_limit(lease_limit, now);
        file
    }

    /// Writes the file again if it was deleted. The next call repeats a failed write.
    pub fn restore_file(&self) {
        if is_absent(&self.path) {
            _ = replace_file(&self.path, &self.stored_limit.as_millis().to_string());
        }
    }

    /// Writes `lease_limit` if it has changed. A lower value waits for `inherited_lease_end`.
    /// Call this before the node proposes the settings from which `lease_limit` derives.
    pub fn store_limit(&mut self, lease_limit: Duration, now: Time) {
        let limit = if now < self.inherited_lease_end { lease_limit.max(self.stored_limit) } else { lease_limit };
        if self.stored_limit == limit {
            return;
        }
        match replace_file(&self.path, &limit.as_millis().to_string()) {
            Ok(()) => (self.stored_limit, self.has_failed) = (limit, false),
            Err(error) if !std::mem::replace(&mut self.has_failed, true) => {
                tracing::warn!(path = %self.path.display(), %error, "cannot store the quorum lease for the next process")
            }
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHORT_LIMIT: Duration = Duration::from_millis(1300);
    const LONG_LIMIT: Duration = Duration::from_secs(26);

    #[test]
    fn each_restart_with_a_lower_limit_waits_until_one_process_has_outlasted_the_lease() {
        let directory = tempfile::tempdir().unwrap();
        let (socket_path, now) = (directory.path().join("daemon.sock"), Time(1));
        LeaseFile::open(&socket_path, SHORT_LIMIT, now).store_limit(LONG_LIMIT, now);
        for lifetime in [LONG_LIMIT / 2, LONG_LIMIT] {
            let mut file = LeaseFile::open(&socket_path, SHORT_LIMIT, now);
            assert_eq!(file.inherited_lease_end, now + LONG_LIMIT);
            file.store_limit(SHORT_LIMIT, now + lifetime);
        }
        for lease_limit in [SHORT_LIMIT, LONG_LIMIT] {
            assert_eq!(LeaseFile::open(&socket_path, lease_limit, now).inherited_lease_end, Time(0));
        }
    }

    #[test]
    fn failed_write_is_repeated() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("daemon.sock.lease");
        std::fs::create_dir(&path).unwrap();
        let mut file = LeaseFile::open(&path.with_extension(""), LONG_LIMIT, Time(1));
        std::fs::remove_dir(&path).unwrap();
        file.store_limit(LONG_LIMIT, Time(2));
        assert_eq!(read_limit(&path).unwrap(), LONG_LIMIT);
    }

    #[test]
    fn damaged_file_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("daemon.sock.lease");
        std::fs::write(&path, "").unwrap();
        LeaseFile::open(&path.with_extension(""), SHORT_LIMIT, Time(1));
        assert_eq!(read_limit(&path).unwrap(), SHORT_LIMIT);
    }
}
