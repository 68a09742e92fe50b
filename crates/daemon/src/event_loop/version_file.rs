//! Tells the next process of this daemon the protocol version of its cluster, so that no restart raises that.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::accepted_file::build_state_path;
use super::lease_file::replace_file;
use crate::config::Config;

/// The state file `SOCKET_PATH.version`. Every process writes it at its start, except one of 0.3.0.
pub(super) struct VersionFile {
    path: PathBuf,
    max_version: u8,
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
    /// `has_generation_record` states whether the previous process has left its generation file.
    pub fn open(config: &Config, has_generation_record: bool) -> Self {
        let (path, versions) = (build_state_path(config, ".version"), config.node.tuning.supported_versions);
        let stored_version = read_version(&path).unwrap_or_else(|error| {
            tracing::warn!(path = %path.display(), %error, "cannot read the protocol version of the previous process");
            None
        });
        let version = stored_version.unwrap_or(if has_generation_record { versions.min } else { versions.max });
        let file = Self { path, max_version: versions.max, version: version.min(versions.max) };
        if stored_version.is_none() {
            file.write_version();
        }
        file
    }

    #[inline]
    pub fn store_version(&mut self, version: u8) {
        let version = version.min(self.max_version);
        if std::mem::replace(&mut self.version, version) != version {
            self.write_version();
        }
    }

    #[cold]
    fn write_version(&self) {
        if let Err(error) = replace_file(&self.path, &self.version.to_string()) {
            tracing::warn!(path = %self.path.display(), %error, "cannot store the protocol version for the next process");
        }
    }
}
