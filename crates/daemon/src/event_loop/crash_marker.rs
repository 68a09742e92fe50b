//! Tells the next process of this daemon that this one has ended without a stop. No peer may survive to count that.

use std::fs;
use std::path::PathBuf;

use super::accepted_file::build_state_path;
use super::lease_file::replace_file;
use crate::config::Config;

/// The state file `SOCKET_PATH.running`, which only a stop removes.
pub(super) struct CrashMarker {
    path: PathBuf,
    pub has_previous_process_crashed: bool,
}

impl CrashMarker {
    /// The caller has bound the socket, so the previous process has ended.
    pub fn create_file(config: &Config) -> Self {
        let path = build_state_path(config, ".running");
        let has_previous_process_crashed = path.exists();
        if has_previous_process_crashed {
            tracing::warn!("the previous process of this daemon has ended without a stop");
        } else if let Err(error) = replace_file(&path, "") {
            tracing::warn!(path = %path.display(), %error, "the next process cannot report a crash of this one");
        }
        Self { path, has_previous_process_crashed }
    }

    pub fn remove_file(&self) {
        _ = fs::remove_file(&self.path);
    }
}
