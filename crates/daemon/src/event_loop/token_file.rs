//! Gives the next process of this daemon the highest fencing token that this one knows.
//!
//! A generation can be founded by daemons that have all restarted or missed a claim. Its tokens would otherwise depend
//! on the wall clocks. The file exists only in memory: no state may persist on a disk, whose writes can also
//! stall the event loop.

use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use ordercast_core::MAX_CLOCK_TOKEN;

use super::lease_file::{is_absent, replace_file};

const LINK_TARGET_DIRECTORY: &str = "/dev/shm";
const LINK_TARGET_PREFIX: &str = "ordercast-tokens-";

/// The file `SOCKET_PATH.tokens`, with one decimal number. A stale or foreign file is safe, as it can only raise tokens.
pub(super) struct TokenFile {
    path: PathBuf,
    /// Whether the directory is on a tmpfs. Otherwise `path` is a symbolic link into [`LINK_TARGET_DIRECTORY`].
    is_in_memory: bool,
    /// The latest value, or else that of the previous process.
    pub token: u64,
    is_write_due: bool,
    has_failed: bool,
}

fn is_on_tmpfs(path: &Path) -> bool {
    statfs(path).is_ok_and(|file_system| file_system.filesystem_type() == TMPFS_MAGIC)
}

/// Returns the target of `link_path` if that has the name of a token file.
fn read_link_target(link_path: &Path) -> Option<PathBuf> {
    let target = std::fs::read_link(link_path).ok()?;
    let has_valid_name = target.parent()? == Path::new(LINK_TARGET_DIRECTORY)
        && target.file_name()?.to_str()?.starts_with(LINK_TARGET_PREFIX);
    has_valid_name.then_some(target)
}

/// Returns the target of `link_path` if it is a token file of this user. While it is absent, any user can create it.
fn find_link_target(link_path: &Path) -> Option<PathBuf> {
    let target = read_link_target(link_path)?;
    let metadata = target.symlink_metadata().ok()?;
    (metadata.is_file() && metadata.uid() == nix::unistd::geteuid().as_raw()).then_some(target)
}

/// Returns the target of `link_path`. If it has no valid one, links it to a random name, which has no file yet.
fn prepare_link_target(link_path: &Path) -> io::Result<PathBuf> {
    if !is_on_tmpfs(LINK_TARGET_DIRECTORY.as_ref()) {
        return Err(io::Error::other(format!("neither its directory nor {LINK_TARGET_DIRECTORY} is on a tmpfs")));
    }
    let find_absent_target = || read_link_target(link_path).filter(|target| target.symlink_metadata().is_err());
    if let Some(target) = find_link_target(link_path).or_else(find_absent_target) {
        return Ok(target);
    }
    let target =
        tempfile::Builder::new().prefix(LINK_TARGET_PREFIX).rand_bytes(12).tempfile_in(LINK_TARGET_DIRECTORY)?;
    _ = std::fs::remove_file(link_path);
    symlink(target.path(), link_path)?;
    Ok(target.path().to_owned())
}

fn replace_link_target(link_path: &Path, line: &str) -> io::Result<()> {
    replace_file(&prepare_link_target(link_path)?, line)
}

/// Returns the highest number in the file, or `None` if it is absent or damaged. A number that no clock and no claims can
/// produce could exhaust the tokens.
fn read_token(path: &Path) -> Option<u64> {
    let text = std::fs::read_to_string(path).ok()?;
    let numbers = text.split(|character: char| !character.is_ascii_digit()).flat_map(str::parse);
    let token = numbers.max().filter(|&token| token < 2 * MAX_CLOCK_TOKEN);
    if token.is_none() {
        tracing::warn!(path = %path.display(), "the fencing token of the previous process is damaged, and is ignored");
    }
    token
}

impl TokenFile {
    /// The caller has bound `socket_path`, so the previous process has ended.
    pub fn open(socket_path: &Path) -> Self {
        let is_in_memory = is_on_tmpfs(socket_path);
        let mut path = socket_path.to_owned();
        path.as_mut_os_string().push(".tokens");
        if !is_in_memory {
            // The first claim would otherwise wait for the disk. Its write reports a failure.
            _ = prepare_link_target(&path);
        }
        let content_path = if is_in_memory { Some(path.clone()) } else { find_link_target(&path) };
        let token = content_path.as_deref().and_then(read_token).unwrap_or_default();
        Self { path, is_in_memory, token, is_write_due: false, has_failed: false }
    }

    /// Does not write, so that the claims of one batch share a write.
    pub fn set_token(&mut self, token: u64) {
        self.is_write_due |= self.token != token;
        self.token = token;
    }

    /// Writes the token if it has changed.
    #[inline]
    pub fn store_token(&mut self) {
        if self.is_write_due {
            self.is_write_due = false;
            self.write_file();
        }
    }

    /// Writes the file again after a deletion or a failed write.
    pub fn restore_file(&mut self) {
        if self.has_failed || (self.token > 0 && is_absent(&self.path)) {
            self.write_file();
        }
    }

    fn write_file(&mut self) {
        let (path, line) = (&self.path, self.token.to_string());
        let result = if self.is_in_memory { replace_file(path, &line) } else { replace_link_target(path, &line) };
        if !std::mem::replace(&mut self.has_failed, result.is_err())
            && let Err(error) = result
        {
            tracing::warn!(path = %path.display(), %error, "cannot store the fencing token for the next process");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_with_a_value_beyond_its_limit_is_ignored() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let parse_text = |text: &str| {
            std::fs::write(&file, text).unwrap();
            read_token(file.path())
        };
        let max_token = MAX_CLOCK_TOKEN + 1_000_000;
        assert_eq!(parse_text(&format!("{max_token}\n")), Some(max_token));
        // The table that version 0.2.0 has left.
        assert_eq!(parse_text(r#"{"entries":[[[1,2,3,4],900]],"shared_token":800,"leases":null}"#), Some(900));
        for token in [i64::MAX as u64 - 1, 1 << 63, u64::MAX] {
            assert_eq!(parse_text(&token.to_string()), None, "token = {token}");
        }
        assert_eq!(parse_text(""), None);
    }

    #[test]
    fn first_write_does_not_change_a_socket_directory_on_a_disk() {
        let directory = tempfile::tempdir().unwrap();
        // A socket that does not exist counts as one on a disk.
        let mut file = TokenFile::open(&directory.path().join("daemon.sock"));
        let target = std::fs::read_link(&file.path).expect("the link precedes the first claim");
        assert!(is_absent(&target));
        file.write_file();
        assert_eq!(std::fs::read_link(&file.path).unwrap(), target);
        std::fs::remove_file(target).unwrap();
    }

    #[test]
    fn link_to_another_file_is_replaced_without_a_write_to_that_file() {
        let directory = tempfile::tempdir().unwrap();
        let link_path = directory.path().join("daemon.sock.tokens");
        let other_file = tempfile::NamedTempFile::new_in(LINK_TARGET_DIRECTORY).unwrap();
        symlink(&other_file, &link_path).unwrap();
        let targets = ["first", "second"].map(|line| {
            replace_link_target(&link_path, line).unwrap();
            find_link_target(&link_path).unwrap()
        });
        let contents = [other_file.path(), &link_path].map(|path| std::fs::read_to_string(path).unwrap());
        std::fs::remove_file(&targets[0]).unwrap();
        assert_eq!(targets[0], targets[1]);
        assert_eq!(contents, ["", "second\n"]);
    }
}
