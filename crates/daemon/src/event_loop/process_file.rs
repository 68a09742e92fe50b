//! Proves to the next process of this daemon that this one has ended. See `journal/non-voter-followers.md`.
//!
//! A process locks the file while it exists, also while it is paused. The lock proves nothing about a copy of the file,
//! so the content names the kernel's boot and the inode.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use nix::fcntl::{Flock, FlockArg};
use nix::libc::{O_NOFOLLOW, O_NONBLOCK};

use super::generation_file::read_boot_id;
use super::vm_clock::VmClock;
use crate::config::Config;

const MAX_FILE_BYTES: u64 = 256;

/// The file `SOCKET_PATH.process`, with one line: the process's random id, the boot id, the device and the inode.
pub(super) struct ProcessFile {
    _locked_file: Flock<File>,
    /// See [`ordercast_core::Tuning::ended_process_id`].
    pub ended_process_id: Option<u64>,
    /// The id in the file, even if that is from another boot or a copy.
    pub previous_id: Option<u64>,
}

impl ProcessFile {
    /// Returns `None` for a daemon without peers, and after an error, which only delays a change of the address.
    pub fn open(config: &Config, process_id: u64, vm_clock: Option<&VmClock>) -> Option<Self> {
        if config.file.hosts.is_empty() {
            return None;
        }
        let mut path = config.socket_path.clone();
        path.as_mut_os_string().push(".process");
        let result = read_boot_id(vm_clock).and_then(|id| Self::lock_file(&path, &id, process_id));
        let log_error = |error: &io::Error| {
            tracing::warn!(path = %path.display(), %error, "cannot prove the end of the previous process");
        };
        result.inspect_err(log_error).ok()
    }

    fn lock_file(path: &Path, boot_id: &str, process_id: u64) -> io::Result<Self> {
        let open_file =
            |options: &mut OpenOptions| options.custom_flags(O_NOFOLLOW | O_NONBLOCK).mode(0o600).open(path);
        let mut output = open_file(OpenOptions::new().write(true).create(true).truncate(false))?;
        let file = open_file(OpenOptions::new().read(true))?;
        let file = Flock::lock(file, FlockArg::LockExclusiveNonblock).map_err(|(_, errno)| errno)?;
        let metadata = file.metadata()?;
        let suffix = format!(" {boot_id} {} {}\n", metadata.dev(), metadata.ino());
        let mut bytes = Vec::new();
        (&*file).take(MAX_FILE_BYTES).read_to_end(&mut bytes)?;
        let text = String::from_utf8_lossy(&bytes);
        let ended_process_id = text.strip_suffix(&suffix).and_then(|id| id.parse().ok());
        let previous_id = text.split_once(' ').and_then(|(id, _)| id.parse().ok());
        output.set_len(0)?;
        output.write_all(format!("{process_id}{suffix}").as_bytes())?;
        Ok(Self { _locked_file: file, ended_process_id, previous_id })
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    fn read_ended_id(path: &Path, boot_id: &str, process_id: u64) -> Option<u64> {
        ProcessFile::lock_file(path, boot_id, process_id).unwrap().ended_process_id
    }

    #[test]
    fn next_process_learns_the_id_only_after_the_lock_is_released() {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("daemon.sock.process");
        let first = ProcessFile::lock_file(&path, "boot", u64::MAX).unwrap();
        assert_eq!(first.ended_process_id, None);
        assert!(ProcessFile::lock_file(&path, "boot", 2).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock));
        drop(first);
        assert_eq!(read_ended_id(&path, "boot", 3), Some(u64::MAX));
    }

    #[test]
    fn copy_of_the_file_or_of_its_disk_proves_nothing() {
        let directory = TempDir::new().unwrap();
        let [path, copy_path] = ["original", "copy"].map(|name| directory.path().join(name));
        let original = ProcessFile::lock_file(&path, "boot", 1).unwrap();
        std::fs::copy(&path, &copy_path).unwrap();
        assert_eq!(read_ended_id(&copy_path, "boot", 2), None);
        drop(original);
        assert_eq!(read_ended_id(&path, "other-boot", 3), None);
    }
}
