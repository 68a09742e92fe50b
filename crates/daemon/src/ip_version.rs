//! Selects the IP version of the running cluster, on a host that has an address of each version.
//!
//! The DNS records can have changed since the other daemons started, so only those daemons know their version.

use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use crate::admin::{Report, State, Topic};
use crate::clock::{draw_unique_value, read_clock};
use crate::config::{Config, ConfigSource, Endpoint, VersionAddresses};
use crate::early_start::load_early_config;
use crate::event_loop::Controller;
use crate::network::{Network, Readable};
use crate::survey::{CHUNK_MARKER, Round, Surveys};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// While the daemon searches, the interval of its checks doubles from the first value to the second.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(40);

/// The best answer of the peers on one IP version.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PeerState {
    Silent,
    Searching,
    Admitted,
}

/// Loads the configuration for a start, with the IP version of the running cluster if one answers.
pub fn load_start_config(source: &ConfigSource) -> anyhow::Result<Config> {
    let owned_source = source.clone();
    let config = load_early_config(move |timeout| owned_source.load_config_within(timeout))?;
    match find_better_address(&config, config.node.address) {
        Some(address) => source.load_config_at(&config, address),
        None => Ok(config),
    }
}

/// Repeats the selection whenever the daemon searches, and stops the daemon if its peers use the other version.
/// It cannot move there instead, because the size of a datagram depends on the version.
pub fn monitor_ip_version(source: &ConfigSource, initial: &Config, controller: &Controller) -> anyhow::Result<()> {
    let (used_address, own_name) = (initial.node.address, &initial.node.name);
    let has_other_version = |(_, endpoint): &(String, Endpoint)| {
        endpoint.resolve_candidates().is_ok_and(|all| all.iter().any(|each| each.is_ipv4() != used_address.is_ipv4()))
    };
    let mut interval = MIN_CHECK_INTERVAL;
    loop {
        thread::sleep(interval);
        if controller.run_command(|event_loop| event_loop.get_state())? != State::Searching {
            interval = MIN_CHECK_INTERVAL;
            continue;
        }
        interval = MAX_CHECK_INTERVAL.min(2 * interval);
        // A load looks up every name, which a host with one version does not need.
        if initial.endpoints.iter().find(|(name, _)| name == own_name).is_some_and(has_other_version)
            && let Ok(config) = source.load_config()
            && let Some(address) = find_better_address(&config, used_address)
        {
            let cause = format!("its peers use the IP version of its address {address}");
            controller.run_command(|event_loop| event_loop.request_restart(cause))?;
        }
    }
}

/// Returns this daemon's address of the other version than `used_address`, if only that version has a running cluster.
/// Without any, it suffices that a peer searches there, and that the records select it. Blocks for up to about 2 s.
fn find_better_address(config: &Config, used_address: SocketAddr) -> Option<SocketAddr> {
    let find_addresses = |is_ipv4| config.version_addresses.iter().find(|each| each.own_address.is_ipv4() == is_ipv4);
    let other = find_addresses(!used_address.is_ipv4()).filter(|other| !other.peers.is_empty())?;
    if find_addresses(used_address.is_ipv4()).is_some_and(|used| survey_peers(config, used) == PeerState::Admitted) {
        return None;
    }
    let state = survey_peers(config, other);
    let is_selected = other.own_address == config.node.address;
    (state == PeerState::Admitted || (state == PeerState::Searching && is_selected)).then_some(other.own_address)
}

/// Returns whether a host with an address in `config` answers that it is admitted. Blocks for up to about 1 s.
pub fn has_admitted_peer(config: &Config) -> bool {
    let hosts = config.node.hosts.iter().filter(|host| host.name != config.node.name);
    let peers = hosts.filter_map(|host| Some((host.name.clone(), host.address?))).collect();
    survey_peers(config, &VersionAddresses { own_address: config.node.address, peers }) == PeerState::Admitted
}

/// Ends at the first peer that is admitted. A socket that cannot be bound gets no answer.
fn survey_peers(config: &Config, addresses: &VersionAddresses) -> PeerState {
    // A firewall may pass only the daemon's port. Another one is needed while the daemon itself has that.
    let bind_sockets = |address| Network::bind_sockets(&config.build_auxiliary_config(address));
    let Ok(mut network) =
        bind_sockets(addresses.own_address).or_else(|_| bind_sockets((addresses.own_address.ip(), 0).into()))
    else {
        return PeerState::Silent;
    };
    let mut round = Round::new(read_clock(), draw_unique_value(), Topic::Summary, Vec::new(), RETRY_INTERVAL);
    addresses.peers.iter().for_each(|(name, address)| round.add_daemon(name.clone(), Some(*address)));
    let mut surveys = Surveys::default();
    surveys.rounds.push((round, None));
    let is_admitted = |report: &Report| matches!(report, Report::Summary(summary) if summary.generation.is_some());
    while let Some((round, _)) = surveys.rounds.first_mut() {
        if round.iterate_reports().any(is_admitted) {
            return PeerState::Admitted;
        }
        for (address, request) in round.poll_requests(read_clock()) {
            Surveys::send_request(&mut network.sender, config.node.settings.max_datagram_bytes, address, request);
        }
        network.sender.flush_datagrams();
        if round.get_deadline(read_clock()).is_none() {
            if round.iterate_reports().next().is_some() {
                return PeerState::Searching;
            }
            break;
        }
        thread::sleep(POLL_INTERVAL);
        network.receive_datagrams(Readable::ALL, |_, source, datagram, _| {
            if datagram.first() == Some(&CHUNK_MARKER) {
                surveys.handle_chunk(source, datagram);
            }
        });
    }
    PeerState::Silent
}
