//! Keeps the upper bound of a lease for the next process of this daemon, also across a reboot.
//!
//! Only a bound above the default needs a disk. A reboot has ended the previous process, so the uptime shows whether a
//! lease of the default length has expired.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ordercast_core::Time;
use ring::digest::{SHA256, digest};

use super::accepted_file::get_state_directory;
use super::generation_file::is_own_file;
use super::lease_file::{is_absent, replace_file};

/// Outlasts a reboot, and is writable without a state directory.
const FALLBACK_DIRECTORY: &str = "/var/tmp";
/// Exceeds the sum of the default quorum lease and the default `max_lease_ms`.
const DEFAULT_EXPIRY_UPTIME: Duration = Duration::from_secs(7);

/// The file `SOCKET_PATH.EXTENSION` with a duration in milliseconds, and its copy `ordercast-DIGEST.EXTENSION` on a disk.
pub(super) struct LimitFile {
    path: PathBuf,
    copy_path: PathBuf,
    default_limit: Duration,
    stored_limit: Duration,
    /// Whether the last write has failed. Each call of [`Self::store_limit`] then repeats it.
    has_failed: bool,
}

/// Returns the directory of the copies.
pub(super) fn select_copy_directory() -> PathBuf {
    get_state_directory().unwrap_or_else(|| FALLBACK_DIRECTORY.into())
}

fn parse_limit_file(path: &Path) -> io::Result<Duration> {
    let limit_ms: u32 = match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => 0,
        result => result?.trim().parse().map_err(io::Error::other)?,
    };
    Ok(Duration::from_millis(limit_ms.into()))
}

fn read_limit(path: &Path) -> Duration {
    parse_limit_file(path).unwrap_or_else(|error| {
        tracing::warn!(path = %path.display(), %error, "cannot read the lease of the previous process");
        Duration::ZERO
    })
}

impl LimitFile {
    /// `now` is the time since the boot.
    pub fn open(
        socket_path: &Path,
        copy_directory: &Path,
        extension: &str,
        default_limit: Duration,
        now: Time,
    ) -> Self {
        let absolute_path = std::path::absolute(socket_path).unwrap_or_else(|_| socket_path.to_owned());
        let socket_digest = digest(&SHA256, absolute_path.as_os_str().as_bytes());
        let copy_name = format!("ordercast-{}.{extension}", hex::encode(&socket_digest.as_ref()[..8]));
        let copy_path = copy_directory.join(copy_name);
        let mut path = socket_path.to_owned();
        path.as_mut_os_string().push(format!(".{extension}"));
        let mut stored_limit = read_limit(&path);
        // The copy is written last, so a later file is from a process of 0.3.0, which has not updated the copy.
        let read_write_time = |path: &Path| path.metadata().and_then(|metadata| metadata.modified()).ok();
        if is_own_file(&copy_path) && (stored_limit.is_zero() || read_write_time(&copy_path) >= read_write_time(&path))
        {
            stored_limit = stored_limit.max(read_limit(&copy_path));
        }
        if now - Time(0) < DEFAULT_EXPIRY_UPTIME {
            stored_limit = stored_limit.max(default_limit);
        }
        let mut file = Self { path, copy_path, default_limit, stored_limit, has_failed: false };
        // After a reboot, only one of the files exists.
        if !stored_limit.is_zero() {
            file.write_limit();
        }
        file
    }

    pub fn get_limit(&self) -> Duration {
        self.stored_limit
    }

    /// Writes `limit` if it has changed.
    pub fn store_limit(&mut self, limit: Duration) {
        if std::mem::replace(&mut self.stored_limit, limit) != limit || self.has_failed {
            self.write_limit();
        }
    }

    /// Writes the files again if one was deleted.
    pub fn restore_file(&mut self) {
        if is_absent(&self.path) || (self.needs_copy() && !self.has_failed && is_absent(&self.copy_path)) {
            self.write_limit();
        }
    }

    fn needs_copy(&self) -> bool {
        self.stored_limit > self.default_limit
    }

    #[cold]
    fn write_limit(&mut self) {
        let results = [(&self.path, self.update_file(&self.path).map(drop)), (&self.copy_path, self.write_copy())];
        let failure = results.into_iter().find_map(|(path, result)| Some((path, result.err()?)));
        if let Some((path, error)) = failure.as_ref().filter(|_| !self.has_failed) {
            tracing::warn!(path = %path.display(), %error, "cannot store the lease for the next process");
        }
        self.has_failed = failure.is_some();
    }

    /// Returns whether the file had another content.
    fn update_file(&self, path: &Path) -> io::Result<bool> {
        let is_outdated = !is_own_file(path) || parse_limit_file(path).ok() != Some(self.stored_limit);
        if is_outdated {
            replace_file(path, &self.stored_limit.as_millis().to_string())?;
        }
        Ok(is_outdated)
    }

    /// The copy must be on the disk before the lease is in use, because a power loss can follow at once.
    fn write_copy(&self) -> io::Result<()> {
        if !self.needs_copy() {
            return if is_own_file(&self.copy_path) { fs::remove_file(&self.copy_path) } else { Ok(()) };
        }
        if self.update_file(&self.copy_path)? {
            File::open(&self.copy_path)?.sync_all()?;
            File::open(self.copy_path.with_file_name("."))?.sync_all()?;
        }
        Ok(())
    }
}

#[cfg(test)]
pub(super) mod tests {
    use tempfile::TempDir;

    use super::*;

    const DEFAULT_LIMIT: Duration = Duration::from_secs(5);
    pub const LATE_TIME: Time = Time(100_000_000_000);

    /// Has a directory for the socket, which a reboot empties, and one for the copies.
    pub struct Host {
        socket_directory: TempDir,
        pub copy_directory: TempDir,
    }

    impl Host {
        pub fn new() -> Self {
            Self { socket_directory: TempDir::new().unwrap(), copy_directory: TempDir::new().unwrap() }
        }

        pub fn get_socket_path(&self) -> PathBuf {
            self.socket_directory.path().join("daemon.sock")
        }

        pub fn reboot_host(&self) {
            fs::remove_dir_all(&self.socket_directory).unwrap();
            fs::create_dir(&self.socket_directory).unwrap();
        }

        fn open_file(&self, now: Time) -> LimitFile {
            LimitFile::open(&self.get_socket_path(), self.copy_directory.path(), "lease", DEFAULT_LIMIT, now)
        }

        fn count_copies(&self) -> usize {
            fs::read_dir(&self.copy_directory).unwrap().count()
        }
    }

    #[test]
    fn only_a_limit_above_the_default_is_on_the_disk() {
        let host = Host::new();
        for (limit, expected) in [(2 * DEFAULT_LIMIT, 2 * DEFAULT_LIMIT), (DEFAULT_LIMIT, Duration::ZERO)] {
            host.open_file(LATE_TIME).store_limit(limit);
            assert_eq!(host.count_copies(), usize::from(!expected.is_zero()));
            host.reboot_host();
            assert_eq!(host.open_file(LATE_TIME).get_limit(), expected);
        }
    }

    #[test]
    fn start_just_after_a_boot_inherits_the_default() {
        let host = Host::new();
        assert_eq!(host.open_file(Time(0) + DEFAULT_LIMIT).get_limit(), DEFAULT_LIMIT);
        assert_eq!(host.open_file(LATE_TIME).get_limit(), DEFAULT_LIMIT);
    }

    #[test]
    fn copy_of_another_socket_is_ignored() {
        let host = Host::new();
        host.open_file(LATE_TIME).store_limit(2 * DEFAULT_LIMIT);
        let other_host = Host { copy_directory: host.copy_directory, ..Host::new() };
        assert_eq!(other_host.open_file(LATE_TIME).get_limit(), Duration::ZERO);
    }

    /// Bug 4955.
    #[test]
    fn copy_from_before_a_rollback_is_ignored() {
        let host = Host::new();
        let mut file = host.open_file(LATE_TIME);
        file.store_limit(2 * DEFAULT_LIMIT);
        File::open(&file.copy_path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        fs::write(&file.path, "1000").unwrap();
        assert_eq!(host.open_file(LATE_TIME).get_limit(), Duration::from_secs(1));
    }

    #[test]
    fn deleted_copy_is_restored() {
        let host = Host::new();
        let mut file = host.open_file(LATE_TIME);
        file.store_limit(2 * DEFAULT_LIMIT);
        fs::remove_file(&file.copy_path).unwrap();
        file.restore_file();
        assert_eq!(host.count_copies(), 1);
    }

    #[test]
    fn limit_outlasts_a_restart_without_a_directory_for_the_copy() {
        let host = Host::new();
        fs::remove_dir(&host.copy_directory).unwrap();
        host.open_file(LATE_TIME).store_limit(2 * DEFAULT_LIMIT);
        assert_eq!(host.open_file(LATE_TIME).get_limit(), 2 * DEFAULT_LIMIT);
    }

    #[test]
    fn failed_write_is_repeated() {
        let host = Host::new();
        let mut file = host.open_file(LATE_TIME);
        fs::create_dir(&file.path).unwrap();
        file.store_limit(DEFAULT_LIMIT);
        fs::remove_dir(&file.path).unwrap();
        file.store_limit(DEFAULT_LIMIT);
        assert_eq!(parse_limit_file(&file.path).unwrap(), DEFAULT_LIMIT);
    }

    #[test]
    fn damaged_file_is_replaced() {
        let host = Host::new();
        let path = host.open_file(LATE_TIME).path;
        fs::write(&path, "").unwrap();
        host.open_file(LATE_TIME).store_limit(DEFAULT_LIMIT);
        assert_eq!(parse_limit_file(&path).unwrap(), DEFAULT_LIMIT);
    }
}
