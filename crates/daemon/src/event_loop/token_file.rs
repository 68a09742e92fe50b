//! Gives the next process of this daemon the fencing tokens that this one knows.
//!
//! A generation can be founded by daemons that have all restarted or missed a claim. Its tokens would otherwise depend
//! on the candidates' clocks. The file exists only in memory: no state may persist on a disk, whose writes can also
//! stall the event loop.

use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use ordercast_core::TokenTable;

use super::lease_file::{is_absent, replace_file};

const LINK_TARGET_DIRECTORY: &str = "/dev/shm";
const LINK_TARGET_PREFIX: &str = "ordercast-tokens-";

/// The file `SOCKET_PATH.tokens`, with one line of JSON. A stale or foreign file is safe, as it can only raise tokens
/// and delay claims.
pub(super) struct TokenFile {
    path: PathBuf,
    /// Whether the directory is on a tmpfs. Otherwise `path` is a symbolic link into [`LINK_TARGET_DIRECTORY`].
    is_in_memory: bool,
    /// The latest value, or else that of the previous process.
    pub tokens: TokenTable,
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

/// Returns `None` if the file is absent or damaged.
fn read_tokens(path: &Path) -> Option<TokenTable> {
    let tokens = serde_json::from_slice(&std::fs::read(path).ok()?).ok().filter(TokenTable::is_within_limits);
    if tokens.is_none() {
        tracing::warn!(path = %path.display(), "the fencing tokens of the previous process are damaged, and are ignored");
    }
    tokens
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
        let tokens = content_path.as_deref().and_then(read_tokens).unwrap_or_default();
        Self { path, is_in_memory, tokens, is_write_due: false, has_failed: false }
    }

    /// Does not write, so that the claims of one batch share a write.
    pub fn set_tokens(&mut self, tokens: &TokenTable) {
        if self.tokens != *tokens {
            (self.tokens, self.is_write_due) = (tokens.clone(), true);
        }
    }

    /// Writes the tokens if they have changed.
    #[inline]
    pub fn store_tokens(&mut self) {
        if self.is_write_due {
            self.is_write_due = false;
            self.write_file();
        }
    }

    /// Writes the file again after a deletion or a failed write.
    pub fn restore_file(&mut self) {
        if self.has_failed || (self.tokens != TokenTable::default() && is_absent(&self.path)) {
            self.write_file();
        }
    }

    fn write_file(&mut self) {
        let (path, line) = (&self.path, serde_json::to_string(&self.tokens).expect("a table has only integers"));
        let result = if self.is_in_memory { replace_file(path, &line) } else { replace_link_target(path, &line) };
        if !std::mem::replace(&mut self.has_failed, result.is_err())
            && let Err(error) = result
        {
            tracing::warn!(path = %path.display(), %error, "cannot store the fencing tokens for the next process");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_with_a_value_beyond_its_limit_is_ignored() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let is_accepted = |token: u64, shared_token: u64, lease_s: u64, lease_count: usize| {
            let leases = vec![(std::time::Duration::from_secs(lease_s), [1; 4]); lease_count];
            let entries = [([1; 4], token)];
            let table = serde_json::json!({ "entries": entries, "shared_token": shared_token, "leases": leases });
            std::fs::write(&file, table.to_string()).unwrap();
            read_tokens(file.path()).is_some()
        };
        assert!(is_accepted((1 << 56) + 1_000_000, 1 << 56, 3600, 8));
        for token in [i64::MAX as u64 - 1, 1 << 63, u64::MAX] {
            assert!(!is_accepted(token, 0, 1, 1) && !is_accepted(1, token, 1, 1), "token = {token}");
        }
        assert!(!is_accepted(1, 0, 3601, 1) && !is_accepted(1, 0, 1, 2000));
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
