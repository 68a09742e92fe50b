//! Keeps the [`ProtectedSettings`] of the last accepted configuration, so that the next process can detect a truncation.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::Context;

use super::lease_file::replace_file;
use crate::config::{Config, ProtectedSettings};

/// Names a directory that outlasts a reboot, unlike the socket's.
const DIRECTORY_VARIABLE: &str = "ORDERCAST_STATE_DIRECTORY";

/// The state file `SOCKET_PATH.accepted`. It has JSON.
pub(super) struct AcceptedFile {
    /// `None` for a daemon without a configuration file.
    path: Option<PathBuf>,
    pub settings: ProtectedSettings,
}

pub(super) fn get_state_directory() -> Option<PathBuf> {
    std::env::var_os(DIRECTORY_VARIABLE).map(PathBuf::from)
}

/// Returns the socket's path with `suffix`, or that file name in the directory of [`DIRECTORY_VARIABLE`].
pub(super) fn build_state_path(config: &Config, suffix: &str) -> PathBuf {
    let mut path = config.socket_path.clone();
    path.as_mut_os_string().push(suffix);
    match get_state_directory() {
        Some(directory) => directory.join(path.file_name().unwrap_or_default()),
        None => path,
    }
}

fn read_settings(path: &Path) -> io::Result<ProtectedSettings> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(ProtectedSettings::default()),
        result => Ok(serde_json::from_slice(&result?)?),
    }
}

impl AcceptedFile {
    /// Fails if the file of `config` may be cut off. The caller has bound the socket, so no other process uses the path.
    pub fn open(config: &Config) -> anyhow::Result<Self> {
        let Some(config_path) = &config.path else { return Ok(Self { path: None, settings: Default::default() }) };
        let path = build_state_path(config, ".accepted");
        let settings = read_settings(&path).unwrap_or_else(|error| {
            tracing::warn!(path = %path.display(), %error, "cannot read the last accepted configuration");
            ProtectedSettings::default()
        });
        settings.check_start(config).with_context(|| config_path.clone())?;
        let mut file = Self { path: Some(path), settings };
        file.store_settings(ProtectedSettings::from_config(config));
        Ok(file)
    }

    pub fn store_settings(&mut self, settings: ProtectedSettings) {
        let Some(path) = self.path.as_deref().filter(|_| settings != self.settings) else { return };
        let text = serde_json::to_string(&settings).expect("the settings are representable as JSON");
        if let Err(error) = replace_file(path, &text) {
            tracing::warn!(path = %path.display(), %error, "cannot store the accepted configuration");
        }
        self.settings = settings;
    }
}
