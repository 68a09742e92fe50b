//! Tells the next process of this daemon the protocol version of its cluster, so that no restart raises that.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::accepted_file::build_state_path;
use super::lease_file::replace_file;
use crate::config::Config;

/// The state file `SOCKET_PATH.version`. A daemon writes it only once it has used a version below its build's highest.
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
    pub fn open(config: &Config) -> Self {
        let (path, max_version) = (build_state_path(config, ".version"), config.node.tuning.supported_versions.max);
        let version = read_version(&path).unwrap_or_else(|error| {
            tracing::warn!(path = %path.display(), %error, "cannot read the protocol version of the previous process");
            None
        });
        Self { path, max_version, version: version.unwrap_or(max_version).min(max_version) }
    }

    #[inline]
    pub fn store_version(&mut self, version: u8) {
        let version = version.min(self.max_version);
        if std::mem::replace(&mut self.version, version) != version
            && let Err(error) = replace_file(&self.path, &version.to_string())
        {
            tracing::warn!(path = %self.path.display(), %error, "cannot store the protocol version for the next process");
        }
    }
}
