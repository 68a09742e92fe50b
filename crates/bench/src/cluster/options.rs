//! The parameters of a cluster, and the configuration files that they yield.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use ordercast_daemon::config::{ConfigFile, HostEntry, RingSize, ShaperSection};

use crate::overrides::Override;
use crate::process::CpuList;

pub(super) const KEY_FILE_NAME: &str = "cluster.key";
/// A host's daemons share its memory divided by this for their histories.
const HISTORY_MEMORY_DIVISOR: usize = 4;

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `ordercast` binary.
    pub executable: PathBuf,
    pub directory: PathBuf,
    pub daemon_count: usize,
    pub ring_size: Option<RingSize>,
    pub replica_count: Option<usize>,
    /// Changes to every daemon's configuration file.
    pub daemon_overrides: Vec<Override>,
    pub shaper: Option<ShaperSection>,
    /// If not 0, daemon I is in failure domain I modulo this number.
    pub failure_domain_count: usize,
    pub cpus: Option<CpuList>,
    /// Without it, every daemon runs on this host, on a free loopback port.
    pub placement: Option<Placement>,
}

/// This host's part of a cluster that spans several hosts.
#[derive(Clone, Debug)]
pub struct Placement {
    /// The address of every daemon of the cluster.
    pub addresses: Vec<SocketAddr>,
    /// The daemons to start on this host.
    pub local_indices: Vec<usize>,
    /// The content of the key file.
    pub key: String,
}

/// Returns the name of the daemon with the given index from 0. Names count from 1.
pub fn format_daemon_name(index: usize) -> String {
    format!("daemon-{}", index + 1)
}

/// The inverse of [`format_daemon_name`].
pub fn parse_daemon_name(name: &str) -> Option<usize> {
    name.strip_prefix("daemon-")?.parse::<usize>().ok()?.checked_sub(1)
}

impl ClusterOptions {
    pub fn new(executable: impl Into<PathBuf>, directory: impl Into<PathBuf>, daemon_count: usize) -> Self {
        Self {
            executable: executable.into(),
            directory: directory.into(),
            daemon_count,
            ring_size: None,
            replica_count: None,
            daemon_overrides: Vec::new(),
            shaper: None,
            failure_domain_count: 0,
            cpus: None,
            placement: None,
        }
    }

    pub(super) fn get_file_path(&self, index: usize, extension: &str) -> PathBuf {
        self.directory.join(format!("{}.{extension}", format_daemon_name(index)))
    }

    /// Returns the part of the configuration that all daemons share.
    pub(super) fn build_shared_config(&self, addresses: &[SocketAddr]) -> Result<ConfigFile> {
        let create_entry = |(index, address): (usize, &SocketAddr)| HostEntry {
            name: Some(format_daemon_name(index)),
            address: address.to_string(),
            failure_domain: index.checked_rem(self.failure_domain_count).map(|domain| format!("domain-{}", domain + 1)),
        };
        let defaults = ConfigFile::default();
        let mut config = ConfigFile {
            key_file: Some(KEY_FILE_NAME.into()),
            metrics_address: Some("127.0.0.1:0".to_owned()),
            ring_size: self.ring_size.unwrap_or(defaults.ring_size),
            replica_count: self.replica_count,
            hosts: addresses.iter().enumerate().map(create_entry).collect(),
            shaper: self.shaper.clone(),
            ..defaults
        };
        let local_count = self.placement.as_ref().map_or(self.daemon_count, |placement| placement.local_indices.len());
        // A leaf has a history only for a minute after it was a replica, or has taken that of a stopping one.
        let store_count = self.replica_count.map_or(local_count, |count| local_count.min(count.saturating_mul(2)));
        let history_budget_bytes = rustix::system::sysinfo().totalram as usize / HISTORY_MEMORY_DIVISOR;
        config.limits.history_bytes = config.limits.history_bytes.min(history_budget_bytes / store_count.max(1));
        for change in &self.daemon_overrides {
            let document = change.apply_to(toml::Table::try_from(&config)?)?;
            config = document.try_into().with_context(|| format!("cannot set {change} in the daemon configuration"))?;
        }
        Ok(config)
    }
}
