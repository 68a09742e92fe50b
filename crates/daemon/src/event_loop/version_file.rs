//! Tells the next process of this daemon the protocol version of its cluster, so that no restart changes that.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::accepted_file::build_state_path;
use super::lease_file::replace_file;
use crate::clock::draw_unique_value;
use crate::config::Config;

/// The lowest bits of the id of each process that keeps the file. A process of 0.3.0 leaves the file as it is, and its id
/// is random, so it has these bits in one of 65,536 cases.
const PROCESS_ID_TAG: u16 = 0x0409;

pub(super) fn draw_process_id() -> u64 {
    draw_unique_value() & !u64::from(u16::MAX) | u64::from(PROCESS_ID_TAG)
}

/// The state file `SOCKET_PATH.version`.
pub(super) struct VersionFile {
    /// `None` for a daemon without `hosts`, whose version says nothing about a later cluster.
    path: Option<PathBuf>,
    /// See [`ordercast_core::Tuning::last_protocol_version`].
    pub version: u8,
}

fn read_version(path: &Path) -> io::Result<Option<u8>> {
    match std::fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result?.trim().parse().map(Some).map_err(io::Error::other),
    }
}

impl VersionFile {
    /// `previous_id` is that in the process file, from whichever boot. A process that `was_admitted` and has left no file
    /// could not write it.
    pub fn open(config: &Config, previous_id: Option<u64>, was_admitted: bool) -> Self {
        let path = (!config.file.hosts.is_empty()).then(|| build_state_path(config, ".version"));
        let stored_version = path.as_deref().and_then(|path| {
            read_version(path).unwrap_or_else(|error| {
                tracing::warn!(path = %path.display(), %error, "cannot read the protocol version of the previous process");
                None
            })
        });
        let mut file = Self { path, version: stored_version.unwrap_or(u8::MAX) };
        if previous_id.is_some_and(|id| id as u16 != PROCESS_ID_TAG) || (was_admitted && stored_version.is_none()) {
            file.store_version(config.node.tuning.supported_versions.min);
        }
        file
    }

    #[inline]
    pub fn store_version(&mut self, version: u8) {
        if std::mem::replace(&mut self.version, version) != version {
            self.write_version();
        }
    }

    #[cold]
    fn write_version(&self) {
        if let Some(path) = &self.path
            && let Err(error) = replace_file(path, &self.version.to_string())
        {
            tracing::warn!(path = %path.display(), %error, "cannot store the protocol version for the next process");
        }
    }
}
