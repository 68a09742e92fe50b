//! Tells the next process of this daemon the protocol version of its cluster, so that no restart raises that.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use ordercast_core::Tuning;

use super::accepted_file::build_state_path;
use super::lease_file::replace_file;
use crate::config::Config;

/// The state file `SOCKET_PATH.version`, with the version and the id of the process. Every process writes it at its start,
/// except one of 0.3.0, which leaves only its generation file and its process file.
pub(super) struct VersionFile {
    path: PathBuf,
    process_id: u64,
    /// See [`ordercast_core::Tuning::last_protocol_version`].
    pub version: u8,
}

fn read_version_and_id(path: &Path) -> io::Result<Option<(u8, u64)>> {
    let text = match std::fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let fields = text.trim().split_once(' ');
    let values = fields.and_then(|(version, process_id)| version.parse().ok().zip(process_id.parse().ok()));
    values.map(Some).ok_or_else(|| io::Error::other("expected a version and a process id"))
}

impl VersionFile {
    /// `tuning` has what the other state files tell of the previous process.
    pub fn open(config: &Config, tuning: &Tuning, process_id: u64) -> Self {
        let (path, versions) = (build_state_path(config, ".version"), tuning.supported_versions);
        let stored_values = read_version_and_id(&path).unwrap_or_else(|error| {
            tracing::warn!(path = %path.display(), %error, "cannot read the protocol version of the previous process");
            None
        });
        let version = match (stored_values, tuning.ended_process_id) {
            (Some((_, stored_id)), Some(ended_id)) if stored_id != ended_id => versions.min,
            (Some((version, _)), _) => version,
            (None, _) if tuning.inherited_presence.is_some() => versions.min,
            (None, _) => u8::MAX,
        };
        let file = Self { path, process_id, version };
        file.write_version();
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
        if let Err(error) = replace_file(&self.path, &format!("{} {}", self.version, self.process_id)) {
            tracing::warn!(path = %self.path.display(), %error, "cannot store the protocol version for the next process");
        }
    }
}
