//! Tells the next process of this daemon which generation this one was last in.
//!
//! That generation then counts the next process for its quorum without the proof of other hosts. A stale value could
//! revive a replaced generation, so a process removes the value before it acknowledges an item in another generation.
//!
//! The daemon's name and cluster key select the file, so that a process with another socket removes it too. A process of
//! another user may be unable to, so the file counts only if it equals its copy next to the socket.
//! Any user can take that name in `/dev/shm` while it is free. The file then gets a random suffix.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use ordercast_core::GenerationRecord;

use super::lease_file::{is_absent, replace_file};
use super::vm_clock::VmClock;
use crate::config::{ClusterKey, Config};

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// The file is in the first one that is writable. The service's own outlasts `RemoveIPC`, and a container's restart.
const DIRECTORIES: [&str; 2] = ["/run/ordercast", "/dev/shm"];
const FILE_NAME_PREFIX: &str = "ordercast-generation-";
/// A start deletes this user's older files, which clusters with discarded keys leave. A running daemon restores its own.
const MAX_FILE_AGE: Duration = Duration::from_secs(24 * 3600);

/// The file `ordercast-generation-DIGEST` and its copy `SOCKET_PATH.generation`, with one line: the generation, the
/// position, the founding delay in milliseconds, and `owner`.
pub(super) struct GenerationFile {
    directories: Vec<PathBuf>,
    /// One for each key. Only the first is written. Empty for a daemon without `hosts`, which has no other generation.
    file_names: Vec<String>,
    /// This user's files whose names are one of `file_names` and a suffix. Only a start lists the directories for them.
    suffixed_paths: Vec<PathBuf>,
    copy_path: PathBuf,
    daemon_name: String,
    /// The kernel's boot id, because a power loss can undo a removal, and the daemon's name. `None` without a boot id.
    owner: Option<String>,
    stored_generation_record: Option<GenerationRecord>,
    /// See [`ordercast_core::Tuning::has_removed_record`].
    pub has_removed_record: bool,
}

/// Returns the kernel's boot id. With `vm_clock`, a restore from a snapshot changes the result like a reboot.
pub(super) fn read_boot_id(vm_clock: Option<&VmClock>) -> std::io::Result<String> {
    let suffix = vm_clock.map(|clock| format!("-{}", clock.initial_counter)).unwrap_or_default();
    Ok(format!("{}{suffix}", fs::read_to_string(BOOT_ID_PATH)?.trim()))
}

fn parse_generation_record(text: &str, owner: &str, file_age: Duration) -> Option<GenerationRecord> {
    let (generation, rest) = text.strip_suffix('\n')?.split_once(' ')?;
    let (position, rest) = rest.split_once(' ')?;
    let (delay_ms, _) = rest.split_once(' ').filter(|&(_, stored_owner)| stored_owner == owner)?;
    let founding_delay = Duration::from_millis(delay_ms.parse().ok()?).saturating_sub(file_age);
    Some(GenerationRecord { generation: generation.parse().ok()?, position: position.parse().ok()?, founding_delay })
}

fn list_file_names(keys: &[ClusterKey], daemon_name: &str) -> Vec<String> {
    keys.iter().map(|key| format!("{FILE_NAME_PREFIX}{}", key.compute_name_digest(daemon_name))).collect()
}

/// Any user can create a file in `/dev/shm` and `/var/tmp`.
pub(super) fn is_own_file(path: &Path) -> bool {
    path.symlink_metadata()
        .is_ok_and(|metadata| metadata.is_file() && metadata.uid() == nix::unistd::geteuid().as_raw())
}

/// Creates a file with `line` whose name is that of `path` and a random suffix, and returns its path.
fn create_suffixed_file(path: &Path, line: &str) -> io::Result<PathBuf> {
    let prefix = format!("{}-", path.file_name().unwrap_or_default().display());
    let mut file = tempfile::Builder::new().prefix(&prefix).rand_bytes(12).tempfile_in(path.with_file_name(""))?;
    writeln!(file, "{line}")?;
    Ok(file.keep()?.1)
}

fn measure_file_age(path: &Path) -> Duration {
    let modified_at = path.metadata().and_then(|metadata| metadata.modified());
    modified_at.ok().and_then(|time| time.elapsed().ok()).unwrap_or_default()
}

impl GenerationFile {
    /// Removes the file, and also returns its value. The caller has bound its sockets, so the previous process has ended.
    pub fn open(config: &Config, vm_clock: Option<&VmClock>) -> anyhow::Result<(Self, Option<GenerationRecord>)> {
        let keys = if config.file.hosts.is_empty() { &[][..] } else { &config.keys };
        Self::open_in(DIRECTORIES.map(PathBuf::from).into(), &config.socket_path, &config.node.name, keys, vm_clock)
    }

    fn open_in(
        directories: Vec<PathBuf>,
        socket_path: &Path,
        daemon_name: &str,
        keys: &[ClusterKey],
        vm_clock: Option<&VmClock>,
    ) -> anyhow::Result<(Self, Option<GenerationRecord>)> {
        let mut copy_path = socket_path.to_owned();
        copy_path.as_mut_os_string().push(".generation");
        let mut file = Self {
            directories,
            file_names: list_file_names(keys, daemon_name),
            suffixed_paths: Vec::new(),
            copy_path,
            daemon_name: daemon_name.to_owned(),
            owner: read_boot_id(vm_clock).ok().map(|id| format!("{id} {daemon_name}")),
            stored_generation_record: None,
            has_removed_record: false,
        };
        file.suffixed_paths =
            file.file_names.iter().flat_map(|name| file.list_own_files(&format!("{name}-"))).collect();
        let generation_record = file.read_generation_record();
        let has_file = file.iterate_all_paths().any(|path| is_own_file(&path));
        file.has_removed_record = has_file;
        file.remove_files()?;
        file.remove_expired_files();
        Ok((file, generation_record))
    }

    fn iterate_paths<'a>(&'a self, file_names: &'a [String]) -> impl Iterator<Item = PathBuf> {
        self.directories.iter().flat_map(move |directory| file_names.iter().map(|name| directory.join(name)))
    }

    fn iterate_all_paths(&self) -> impl Iterator<Item = PathBuf> {
        self.iterate_paths(&self.file_names).chain(self.suffixed_paths.iter().cloned())
    }

    fn list_own_files(&self, name_prefix: &str) -> Vec<PathBuf> {
        let entries = self.directories.iter().flat_map(fs::read_dir).flatten().flatten();
        let entries = entries.filter(|entry| entry.file_name().as_encoded_bytes().starts_with(name_prefix.as_bytes()));
        entries.map(|entry| entry.path()).filter(|path| is_own_file(path)).collect()
    }

    /// Returns the paths at which this process can create the file, in the order of preference.
    fn iterate_candidate_paths(&self) -> impl Iterator<Item = PathBuf> {
        self.iterate_paths(self.file_names.get(..1).unwrap_or_default())
    }

    fn read_generation_record(&self) -> Option<GenerationRecord> {
        let text = fs::read_to_string(&self.copy_path).ok()?;
        let is_equal = |path: &PathBuf| is_own_file(path) && fs::read_to_string(path).is_ok_and(|other| other == text);
        let path = self.iterate_all_paths().find(is_equal)?;
        parse_generation_record(&text, self.owner.as_deref()?, measure_file_age(&path))
    }

    /// Writes `generation_record` if it has changed. After an error a file has the previous value, and the process must exit.
    #[inline]
    pub fn store_generation_record(&mut self, generation_record: Option<GenerationRecord>) -> anyhow::Result<()> {
        if std::mem::replace(&mut self.stored_generation_record, generation_record) == generation_record {
            Ok(())
        } else {
            self.write_files()
        }
    }

    /// Moves the file after a reload of the keys. After an error nothing has moved.
    pub fn set_keys(&mut self, keys: &[ClusterKey]) -> anyhow::Result<()> {
        let file_names = list_file_names(keys, &self.daemon_name);
        if !self.file_names.is_empty() && self.file_names != file_names {
            self.remove_files()?;
            self.file_names = file_names;
            self.restore_file();
        }
        Ok(())
    }

    /// The removal comes first, because it needs neither space nor a descriptor. A missing file is always safe.
    #[cold]
    fn write_files(&mut self) -> anyhow::Result<()> {
        self.remove_files()?;
        if let Err(error) = self.create_files() {
            tracing::warn!(error = format!("{error:#}"), "cannot store the generation for the next process");
        }
        Ok(())
    }

    /// Writes the file again if it was deleted, or its write has failed. The caller still owns the socket's path.
    pub fn restore_file(&mut self) {
        self.suffixed_paths.retain(|path| is_own_file(path));
        let has_file = !self.suffixed_paths.is_empty() || self.iterate_candidate_paths().any(|path| is_own_file(&path));
        if is_absent(&self.copy_path) || !has_file {
            _ = self.create_files();
        }
    }

    fn create_files(&mut self) -> anyhow::Result<()> {
        let Some((generation_record, owner)) = self.stored_generation_record.zip(self.owner.as_ref()) else {
            return Ok(());
        };
        let Some(file_name) = self.file_names.first() else { return Ok(()) };
        let GenerationRecord { generation, position, founding_delay } = generation_record;
        let line = format!("{generation} {position} {} {owner}", founding_delay.as_millis());
        let write_file = |path: PathBuf| replace_file(&path, &line).is_ok();
        if !self.iterate_candidate_paths().chain(self.suffixed_paths.clone()).any(write_file) {
            let path = self.iterate_candidate_paths().find_map(|path| create_suffixed_file(&path, &line).ok());
            self.suffixed_paths
                .push(path.with_context(|| format!("cannot write {file_name} in any of {:?}", self.directories))?);
        }
        replace_file(&self.copy_path, &line).with_context(|| format!("cannot write {:?}", self.copy_path))
    }

    fn remove_files(&mut self) -> anyhow::Result<()> {
        let remove_file = |path: &Path, is_harmless: fn(&Path) -> bool| {
            let result = fs::remove_file(path).or_else(|error| if is_harmless(path) { Ok(()) } else { Err(error) });
            result.with_context(|| format!("cannot remove {path:?}, which must not outlast its generation"))
        };
        // A read-only file system also refuses the removal of a file that does not exist.
        remove_file(&self.copy_path, is_absent)?;
        self.iterate_all_paths().try_for_each(|path| remove_file(&path, |path| !is_own_file(path)))?;
        self.suffixed_paths.clear();
        Ok(())
    }

    fn remove_expired_files(&self) {
        for path in self.list_own_files(FILE_NAME_PREFIX) {
            if measure_file_age(&path) > MAX_FILE_AGE {
                _ = fs::remove_file(path);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use tempfile::TempDir;

    use super::*;

    const RECORD: Option<GenerationRecord> =
        Some(GenerationRecord { generation: u64::MAX, position: 7, founding_delay: Duration::ZERO });
    const KEY: ClusterKey = ClusterKey([1; 32]);
    const OTHER_KEY: ClusterKey = ClusterKey([2; 32]);

    /// Has the sockets, and the second of the two directories for the file. The first does not exist.
    struct Host(TempDir);

    impl Host {
        fn new() -> Self {
            Self(TempDir::new().unwrap())
        }

        fn open_file(
            &self,
            socket_name: &str,
            daemon_name: &str,
            keys: &[ClusterKey],
        ) -> (GenerationFile, Option<GenerationRecord>) {
            let directories = vec![self.0.path().join("absent"), self.0.path().to_owned()];
            GenerationFile::open_in(directories, &self.0.path().join(socket_name), daemon_name, keys, None).unwrap()
        }

        fn open_default_file(&self) -> (GenerationFile, Option<GenerationRecord>) {
            self.open_file("daemon.sock", "daemon", &[KEY])
        }
    }

    fn find_path(file: &GenerationFile) -> PathBuf {
        file.iterate_candidate_paths().find(|path| path.exists()).unwrap()
    }

    fn set_file_age(file: &GenerationFile, age: Duration) {
        fs::File::open(find_path(file)).unwrap().set_modified(SystemTime::now() - age).unwrap();
    }

    #[test]
    fn only_the_next_process_inherits_the_last_value() {
        let host = Host::new();
        host.open_default_file().0.store_generation_record(RECORD).unwrap();
        assert_eq!([host.open_default_file().1, host.open_default_file().1], [RECORD, None]);
        let (mut file, _) = host.open_default_file();
        [RECORD, None]
            .into_iter()
            .for_each(|generation_record| file.store_generation_record(generation_record).unwrap());
        assert_eq!(host.open_default_file().1, None);
    }

    /// Bug 2004.
    #[test]
    fn process_with_another_socket_invalidates_the_value_of_only_its_own_name_and_cluster() {
        let other_generation_record =
            RECORD.map(|generation_record| GenerationRecord { generation: 1, ..generation_record });
        for (daemon_name, keys, expected) in [
            ("daemon", &[KEY][..], None),
            ("daemon", &[OTHER_KEY, KEY], None),
            ("daemon", &[OTHER_KEY], RECORD),
            ("other", &[KEY], RECORD),
        ] {
            let host = Host::new();
            host.open_default_file().0.store_generation_record(RECORD).unwrap();
            host.open_file("moved.sock", daemon_name, keys).0.store_generation_record(other_generation_record).unwrap();
            assert_eq!(host.open_default_file().1, expected, "name = {daemon_name}, {} keys", keys.len());
        }
    }

    /// An open rest of bug 2004. The other cluster's daemon has the inputs of one that has changed its socket.
    #[test]
    #[should_panic(expected = "the restart counts as a reboot")]
    fn value_outlasts_the_start_of_another_cluster_with_the_same_key_and_names() {
        let restart_beside_cluster = |other_key| {
            let host = Host::new();
            host.open_default_file().0.store_generation_record(RECORD).unwrap();
            host.open_file("other.sock", "daemon", &[other_key]);
            host.open_default_file().1
        };
        assert_eq!(restart_beside_cluster(OTHER_KEY), RECORD);
        assert_eq!(restart_beside_cluster(KEY), RECORD, "the restart counts as a reboot");
    }

    /// Bug 3215. A directory also keeps the name from root.
    #[test]
    fn value_is_inherited_and_invalidated_although_another_user_has_the_name() {
        for (other_socket_name, expected) in [(None, RECORD), (Some("moved.sock"), None)] {
            let host = Host::new();
            let (mut file, _) = host.open_default_file();
            fs::create_dir(file.iterate_candidate_paths().last().unwrap()).unwrap();
            file.store_generation_record(RECORD.map(|record| GenerationRecord { generation: 1, ..record })).unwrap();
            file.store_generation_record(RECORD).unwrap();
            fs::remove_file(&file.copy_path).unwrap();
            file.restore_file();
            assert_eq!(file.list_own_files(FILE_NAME_PREFIX).len(), 1);
            other_socket_name.map(|name| host.open_file(name, "daemon", &[KEY]));
            assert_eq!(host.open_default_file().1, expected);
            assert_eq!(file.list_own_files(FILE_NAME_PREFIX).len(), 0);
        }
    }

    #[test]
    fn process_with_another_socket_knows_that_it_has_removed_the_value() {
        let host = Host::new();
        host.open_default_file().0.store_generation_record(RECORD).unwrap();
        let open_file = || host.open_file("moved.sock", "daemon", &[KEY]).0;
        assert_eq!([open_file().has_removed_record, open_file().has_removed_record], [true, false]);
    }

    #[test]
    fn process_that_shares_only_the_socket_invalidates_the_value() {
        let host = Host::new();
        host.open_default_file().0.store_generation_record(RECORD).unwrap();
        GenerationFile::open_in(Vec::new(), &host.0.path().join("daemon.sock"), "daemon", &[KEY], None).unwrap();
        assert_eq!(host.open_default_file().1, None);
    }

    #[test]
    fn value_outlasts_a_rotation_of_the_key_and_a_deletion() {
        let host = Host::new();
        let (mut file, _) = host.open_default_file();
        file.store_generation_record(RECORD).unwrap();
        let old_path = find_path(&file);
        file.set_keys(&[OTHER_KEY]).unwrap();
        assert!(!old_path.exists());
        fs::remove_file(find_path(&file)).unwrap();
        file.restore_file();
        assert_eq!(host.open_file("daemon.sock", "daemon", &[OTHER_KEY]).1, RECORD);
    }

    #[test]
    fn founding_delay_is_reduced_by_the_age_of_the_file() {
        let (host, hour) = (Host::new(), Duration::from_secs(3600));
        let (mut file, _) = host.open_default_file();
        file.store_generation_record(
            RECORD.map(|generation_record| GenerationRecord { founding_delay: 3 * hour, ..generation_record }),
        )
        .unwrap();
        set_file_age(&file, hour);
        let founding_delay = host.open_default_file().1.unwrap().founding_delay;
        assert!((hour..=2 * hour).contains(&founding_delay), "founding_delay = {founding_delay:?}");
    }

    #[test]
    fn only_the_start_of_another_daemon_deletes_an_expired_file() {
        for (has_other_start, expected) in [(false, RECORD), (true, None)] {
            let host = Host::new();
            let (mut file, _) = host.open_default_file();
            file.store_generation_record(RECORD).unwrap();
            set_file_age(&file, 2 * MAX_FILE_AGE);
            if has_other_start {
                host.open_file("other.sock", "other", &[OTHER_KEY]);
            }
            assert_eq!(host.open_default_file().1, expected);
        }
    }

    #[test]
    fn file_of_another_daemon_or_boot_is_ignored() {
        let host = Host::new();
        host.open_file("daemon.sock", "other", &[KEY]).0.store_generation_record(RECORD).unwrap();
        let (mut file, generation_record) = host.open_default_file();
        assert_eq!(generation_record, None);
        file.owner = Some("other-boot-id daemon".into());
        file.store_generation_record(RECORD).unwrap();
        assert_eq!(host.open_default_file().1, None);
    }
}
