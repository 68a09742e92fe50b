//! Selects the IP version of the running cluster, on a host that has an address of each version.
//!
//! The DNS records can have changed since the other daemons started, so only those daemons know their version.

use std::thread;
use std::time::Duration;

use crate::admin::{Report, Topic};
use crate::clock::{draw_unique_value, read_clock};
use crate::config::{Config, ConfigSource, VersionAddresses};
use crate::network::{Network, Readable};
use crate::survey::{CHUNK_MARKER, Round, Surveys};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Loads the configuration for a start, with the IP version of the running cluster if one answers.
pub fn load_start_config(source: &ConfigSource) -> anyhow::Result<Config> {
    let config = source.load_config()?;
    match find_running_version(&config) {
        Some(addresses) => source.load_config_at(&config, addresses.own_address),
        None => Ok(config),
    }
}

/// Returns the addresses of the IP version that `config` does not use, if only that version has a running cluster.
/// Blocks for about 2 s if no peer answers.
pub fn find_running_version(config: &Config) -> Option<&VersionAddresses> {
    let [selected, other] = config.dual_stack_addresses.as_ref()?;
    (!has_admitted_peer(config, selected) && has_admitted_peer(config, other)).then_some(other)
}

/// Surveys `addresses.peers` until one reports that it is admitted. A socket that cannot be bound gets no report.
fn has_admitted_peer(config: &Config, addresses: &VersionAddresses) -> bool {
    let Ok(mut network) = Network::bind_sockets(&config.build_auxiliary_config((addresses.own_address.ip(), 0).into()))
    else {
        return false;
    };
    let mut round = Round::new(read_clock(), draw_unique_value(), Topic::Summary, Vec::new(), RETRY_INTERVAL);
    addresses.peers.iter().for_each(|(name, address)| round.add_daemon(name.clone(), Some(*address)));
    let mut surveys = Surveys::default();
    surveys.round = Some(round);
    let is_admitted = |report: &Report| matches!(report, Report::Summary(summary) if summary.generation.is_some());
    while let Some(round) = &mut surveys.round {
        if round.iterate_reports().any(is_admitted) {
            return true;
        }
        for (address, request) in round.poll_requests(read_clock()) {
            Surveys::send_request(&mut network.sender, config.node.settings.max_datagram_bytes, address, request);
        }
        network.sender.flush_datagrams();
        if round.get_deadline(read_clock()).is_none() {
            break;
        }
        thread::sleep(POLL_INTERVAL);
        network.receive_datagrams(Readable::ALL, |_, source, datagram, _| {
            if datagram.first() == Some(&CHUNK_MARKER) {
                surveys.handle_chunk(source, datagram);
            }
        });
    }
    false
}
