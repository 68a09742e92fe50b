//! Tells the next process of this daemon which generation this one was last in.
//!
//! That generation then counts the next process for its quorum without the proof of other hosts. A stale value could
//! revive a replaced generation, so a process removes the file before it acknowledges an item in another generation.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use ordercast_core::Presence;

use super::lease_file::{is_absent, replace_file};

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// The file `SOCKET_PATH.generation`, with one line: the generation, the position, the founding delay in
/// milliseconds, and `owner`.
pub(super) struct PresenceFile {
    path: PathBuf,
    /// The kernel's boot id, because a power loss can undo a removal, and the daemon's name. `None` without a boot id.
    owner: Option<String>,
    stored_presence: Option<Presence>,
}

fn parse_presence(text: &str, owner: &str, file_age: Duration) -> Option<Presence> {
    let (generation, rest) = text.strip_suffix('\n')?.split_once(' ')?;
    let (position, rest) = rest.split_once(' ')?;
    let (delay_ms, _) = rest.split_once(' ').filter(|&(_, stored_owner)| stored_owner == owner)?;
    let founding_delay = Duration::from_millis(delay_ms.parse().ok()?).saturating_sub(file_age);
    Some(Presence { generation: generation.parse().ok()?, position: position.parse().ok()?, founding_delay })
}

impl PresenceFile {
    /// Removes the file, and also returns its value. The caller has bound `socket_path`, so the previous process has ended.
    pub fn open(socket_path: &Path, daemon_name: &str) -> anyhow::Result<(Self, Option<Presence>)> {
        let mut path = socket_path.to_owned();
        path.as_mut_os_string().push(".generation");
        let owner = std::fs::read_to_string(BOOT_ID_PATH).ok().map(|id| format!("{} {daemon_name}", id.trim()));
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        let modified_at = std::fs::metadata(&path).and_then(|metadata| metadata.modified());
        let file_age = modified_at.ok().and_then(|time| time.elapsed().ok()).unwrap_or_default();
        let presence = owner.as_deref().and_then(|owner| parse_presence(&text, owner, file_age));
        let file = Self { path, owner, stored_presence: None };
        file.remove_file()?;
        Ok((file, presence))
    }

    /// Writes `presence` if it has changed. After an error the file has the previous value, and the process must exit.
    #[inline]
    pub fn store_presence(&mut self, presence: Option<Presence>) -> anyhow::Result<()> {
        if std::mem::replace(&mut self.stored_presence, presence) == presence { Ok(()) } else { self.write_file() }
    }

    /// The removal comes first, because it needs neither space nor a descriptor. A missing file is always safe.
    #[cold]
    fn write_file(&self) -> anyhow::Result<()> {
        self.remove_file()?;
        if let Err(error) = self.create_file() {
            tracing::warn!(path = %self.path.display(), %error, "cannot store the generation for the next process");
        }
        Ok(())
    }

    /// Writes the file again if it was deleted, or its write has failed. The caller still owns the socket's path.
    pub fn restore_file(&self) {
        if is_absent(&self.path) {
            _ = self.create_file();
        }
    }

    fn create_file(&self) -> std::io::Result<()> {
        let Some((Presence { generation, position, founding_delay }, owner)) =
            self.stored_presence.zip(self.owner.as_ref())
        else {
            return Ok(());
        };
        replace_file(&self.path, &format!("{generation} {position} {} {owner}", founding_delay.as_millis()))
    }

    fn remove_file(&self) -> anyhow::Result<()> {
        // A read-only file system also refuses the removal of a file that does not exist.
        (std::fs::remove_file(&self.path).or_else(|error| if is_absent(&self.path) { Ok(()) } else { Err(error) }))
            .with_context(|| format!("cannot remove {:?}, which must not outlast its generation", self.path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PRESENCE: Option<Presence> =
        Some(Presence { generation: u64::MAX, position: 7, founding_delay: Duration::ZERO });

    #[test]
    fn only_the_next_process_inherits_the_last_value() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = || PresenceFile::open(&directory.path().join("daemon.sock"), "daemon").unwrap();
        open_file().0.store_presence(PRESENCE).unwrap();
        assert_eq!([open_file().1, open_file().1], [PRESENCE, None]);
        let (mut file, _) = open_file();
        [PRESENCE, None].into_iter().for_each(|presence| file.store_presence(presence).unwrap());
        assert_eq!(open_file().1, None);
    }

    #[test]
    fn founding_delay_is_reduced_by_the_age_of_the_file() {
        let (directory, hour) = (tempfile::tempdir().unwrap(), Duration::from_secs(3600));
        let open_file = || PresenceFile::open(&directory.path().join("daemon.sock"), "daemon").unwrap();
        let (mut file, _) = open_file();
        file.store_presence(PRESENCE.map(|presence| Presence { founding_delay: 3 * hour, ..presence })).unwrap();
        std::fs::File::open(&file.path).unwrap().set_modified(std::time::SystemTime::now() - hour).unwrap();
        let founding_delay = open_file().1.unwrap().founding_delay;
        assert!((hour..=2 * hour).contains(&founding_delay), "founding_delay = {founding_delay:?}");
    }

    #[test]
    fn file_of_another_daemon_or_boot_is_ignored() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = |name| PresenceFile::open(&directory.path().join("daemon.sock"), name).unwrap();
        open_file("other").0.store_presence(PRESENCE).unwrap();
        let (mut file, presence) = open_file("daemon");
        assert_eq!(presence, None);
        file.owner = Some("other-boot-id daemon".into());
        file.store_presence(PRESENCE).unwrap();
        assert_eq!(open_file("daemon").1, None);
    }
}
