//! Gives the next process of this daemon the fencing tokens that this one knows.
//!
//! A generation can be founded by daemons that have all restarted or missed a claim. Its tokens would otherwise depend
//! on the candidates' clocks. The file exists only in memory: no state may persist on a disk, whose writes can also
//! stall the event loop.

use std::path::{Path, PathBuf};

use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use ordercast_core::TokenTable;

use super::lease_file::{is_absent, replace_file};

/// The file `SOCKET_PATH.tokens`, with one line of JSON. A stale or foreign file is harmless, as it can only raise tokens.
pub(super) struct TokenFile {
    /// `None` unless the directory is on a tmpfs.
    path: Option<PathBuf>,
    /// The value of the last write, or else that of the previous process.
    pub tokens: TokenTable,
    has_failed: bool,
}

impl TokenFile {
    /// The caller has bound `socket_path`, so the previous process has ended.
    pub fn open(socket_path: &Path) -> Self {
        let is_in_memory = statfs(socket_path).is_ok_and(|file_system| file_system.filesystem_type() == TMPFS_MAGIC);
        let mut path = socket_path.to_owned();
        path.as_mut_os_string().push(".tokens");
        let path = is_in_memory.then_some(path);
        let tokens = path.as_ref().and_then(|path| serde_json::from_slice(&std::fs::read(path).ok()?).ok());
        Self { path, tokens: tokens.unwrap_or_default(), has_failed: false }
    }

    /// Writes `tokens` if they have changed.
    #[inline]
    pub fn store_tokens(&mut self, tokens: &TokenTable) {
        if self.path.is_some() && self.tokens != *tokens {
            self.tokens = tokens.clone();
            self.write_file();
        }
    }

    /// Writes the file again after a deletion or a failed write.
    pub fn restore_file(&mut self) {
        if self.has_failed || (self.tokens != TokenTable::default() && self.path.as_deref().is_some_and(is_absent)) {
            self.write_file();
        }
    }

    fn write_file(&mut self) {
        let Some(path) = &self.path else { return };
        let result = replace_file(path, &serde_json::to_string(&self.tokens).expect("a table has only integers"));
        if !std::mem::replace(&mut self.has_failed, result.is_err())
            && let Err(error) = result
        {
            tracing::warn!(path = %path.display(), %error, "cannot store the fencing tokens for the next process");
        }
    }
}
