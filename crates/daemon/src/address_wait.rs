//! Waiting at the start for this daemon's DNS record and addresses, which a platform can provide after it has started the process.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::anyhow;

use crate::config::{Config, ConfigSource, LOOKUP_TIMEOUT, is_lookup_failure, is_unassigned};
use crate::ip_version::load_start_config;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Loads the configuration until its addresses can be bound, for at most [`LOOKUP_TIMEOUT`]. Other errors return at once.
pub fn wait_for_addresses(source: &ConfigSource) -> anyhow::Result<Config> {
    let deadline = Instant::now() + LOOKUP_TIMEOUT;
    let mut has_reported_cause = false;
    loop {
        let cause = match load_start_config(source) {
            Ok(config) => {
                let mut addresses = [Some(config.node.address), config.metrics_address].into_iter().flatten();
                match addresses.find(|address| is_unassigned(address.ip())) {
                    Some(address) => anyhow!("cannot bind {address}, because no interface of this machine has it"),
                    None => return Ok(config),
                }
            }
            Err(error) if is_lookup_failure(&error) => error,
            Err(error) => return Err(error),
        };
        if Instant::now() >= deadline {
            return Err(cause);
        }
        if !std::mem::replace(&mut has_reported_cause, true) {
            // The log starts only with a configuration.
            eprintln!("ordercast: retrying for up to {}s: {:?}", LOOKUP_TIMEOUT.as_secs(), format!("{cause:#}"));
        }
        thread::sleep(RETRY_INTERVAL);
    }
}
