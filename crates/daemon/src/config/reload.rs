//! Reading the configuration again for a running daemon, which adopts only `RELOADED_KEYS`.

use std::collections::BTreeSet;

use anyhow::{bail, ensure};

use super::hosts::describe_replaced_name;
use super::{Config, ConfigFile, ConfigSource, Endpoint, LOOKUP_GRACE_PERIOD, check_ranges};

const RELOADED_KEYS: &[&str] = &[
    "access",
    "address",
    "failure_domain",
    "hosts",
    "key_file",
    "log_level",
    "max_lease_ms",
    "previous_hosts",
    "previous_suspicion_timeout_ms",
    "protocol_version",
    "removal_timeout_ms",
    "suspicion_timeout_ms",
];

impl ConfigSource {
    /// Returns the current configuration of the daemon that started with `initial`, and the keys whose new values
    /// need a restart. The daemon keeps its name, and is a non-voter if `hosts` no longer lists it.
    pub(crate) fn reload_config(&self, initial: &Config) -> anyhow::Result<(Config, Vec<String>)> {
        let mut restart_keys = Vec::new();
        let config = self.load_adjusted_config(Some(initial.node.address), LOOKUP_GRACE_PERIOD, |file| {
            ensure!(
                file.hosts.is_empty() == initial.file.hosts.is_empty(),
                "hosts: a change from or to an empty list needs a restart"
            );
            file.name = self.name.clone().or(file.name.take());
            check_ranges(file)?;
            restart_keys = list_restart_keys(&initial.file, file)?;
            // Of the keys that need a restart, these would affect the result.
            (file.name, file.port) = (Some(initial.node.name.clone()), initial.file.port);
            file.metrics_address = Some("off".to_owned());
            Ok(())
        })?;
        Ok((config, restart_keys))
    }
}

impl Config {
    /// Refuses a name that `next` newly gives to two machines, and new names that the cluster could never adopt.
    /// A start must accept both, because stored files can have them.
    pub(crate) fn check_replaced_names(&self, next: &Config) -> anyhow::Result<()> {
        if let (None, Some(description)) = (self.describe_renamed_hosts(), next.describe_renamed_hosts()) {
            bail!(description);
        }
        for name in &next.replaced_names {
            if self.get_endpoints(name) != next.get_endpoints(name) {
                bail!(describe_replaced_name(name));
            }
        }
        Ok(())
    }

    /// Returns the elements of `endpoints` with `name`.
    pub(crate) fn get_endpoints(&self, name: &str) -> &[(String, Endpoint)] {
        let rest = &self.endpoints[self.endpoints.partition_point(|(other, _)| other.as_str() < name)..];
        &rest[..rest.partition_point(|(other, _)| other == name)]
    }
}

fn list_restart_keys(initial: &ConfigFile, current: &ConfigFile) -> anyhow::Result<Vec<String>> {
    let (initial, current) = (toml::Table::try_from(initial)?, toml::Table::try_from(current)?);
    let keys: BTreeSet<_> = initial.keys().chain(current.keys()).collect();
    let needs_restart = |key: &&String| !RELOADED_KEYS.contains(&key.as_str());
    Ok(keys.into_iter().filter(needs_restart).filter(|key| initial.get(*key) != current.get(*key)).cloned().collect())
}
