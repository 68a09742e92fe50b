//! The constant properties of a simulated cluster.

use std::time::Duration;

use ordercast_core::{Config, Host, Settings, Tuning};

use crate::TraceLevel;
use crate::network::{HostIndex, NetworkParameters, get_host_address};

pub fn get_host_name(host: HostIndex) -> String {
    format!("d{host}")
}

/// The inverse of [`get_host_name`].
pub fn parse_host_name(name: &str) -> HostIndex {
    name.strip_prefix('d').and_then(|index| index.parse().ok()).unwrap_or_else(|| panic!("no host is named {name:?}"))
}

pub(crate) fn build_host_list(hosts: &[HostIndex]) -> Vec<Host> {
    hosts.iter().map(|&host| Host { name: get_host_name(host), address: Some(get_host_address(host)) }).collect()
}

#[derive(Clone, Debug)]
pub struct Parameters {
    pub seed: u64,
    pub host_count: usize,
    /// The hosts below this index are in the initial `hosts` list. The others do not count for quorum.
    pub configured_host_count: usize,
    /// Host `index` has the label `index % failure_domain_count`. Zero means no labels.
    pub failure_domain_count: usize,
    pub settings: Settings,
    pub tuning: Tuning,
    pub initial_counter: u64,
    pub network: NetworkParameters,
    /// CPU time of one iteration of a daemon's event loop, without the cost of its datagrams.
    pub iteration_time: Duration,
    /// Most datagrams that a daemon reads between two calls of `poll_output`.
    pub read_budget: usize,
    /// Whether daemons sleep through the inputs that `Node::get_input_deferral` allows them to.
    pub defers_input: bool,
    /// Whether a daemon may reject input, as it must if a restored process completes a message of its lost past.
    pub allows_malformed_input: bool,
    /// Whether a replaced generation may order requests, as after a pause that every clock omits. It must confirm none.
    pub allows_lease_violation: bool,
    /// Whether the hosts' CPU samples differ and change at random, in place of `Cluster::reference_times`.
    pub has_random_speeds: bool,
    /// The further clients of each workload that resume and resend, or change their prefixes.
    pub subscriber_count: usize,
    /// The limit of each daemon for the unread and held events of its clients. Only a history run has and enforces one.
    pub receive_budget_bytes: Option<usize>,
    /// Divides the part of that for the events behind replays, so that more of them need a refill.
    pub replay_pool_divisor: usize,
    /// The time from the start of the workload until every host reloads with protocol version 9.
    pub version_raise_delay: Option<Duration>,
    pub trace_level: TraceLevel,
}

impl Parameters {
    /// Returns the default configuration, on a 10 Gbit/s network with a round trip of about 0.5 ms.
    pub fn new(host_count: usize) -> Self {
        Self {
            seed: 0,
            host_count,
            configured_host_count: host_count,
            failure_domain_count: 0,
            settings: Settings::default(),
            tuning: Tuning::default(),
            initial_counter: 0,
            network: NetworkParameters::default(),
            iteration_time: Duration::from_micros(5),
            read_budget: 64,
            defers_input: true,
            allows_malformed_input: false,
            allows_lease_violation: false,
            has_random_speeds: false,
            subscriber_count: 0,
            receive_budget_bytes: None,
            replay_pool_divisor: 1,
            version_raise_delay: None,
            trace_level: TraceLevel::Off,
        }
    }

    /// Returns how many daemons can fail at once without the loss of the generation.
    pub fn get_tolerated_failure_count(&self) -> usize {
        let ring_length = self.settings.ring_size.min(self.host_count);
        ((ring_length.min(self.configured_host_count) - 1) / 2).min(self.settings.commit_copies - 1)
    }

    /// Whether replays are judged against the daemons' stores. That slows a run, so one without subscribers omits it.
    pub(crate) fn has_history_rules(&self) -> bool {
        self.subscriber_count > 0 || self.receive_budget_bytes.is_some()
    }

    pub(crate) fn build_config(&self, host: HostIndex) -> Config {
        let domain = host.checked_rem(self.failure_domain_count);
        Config {
            name: get_host_name(host),
            address: get_host_address(host),
            failure_domain: domain.map(|domain| format!("domain{domain}")).unwrap_or_default(),
            hosts: build_host_list(&Vec::from_iter(0..self.configured_host_count)),
            previous_hosts: Vec::new(),
            settings: self.settings.clone(),
            tuning: self.tuning.clone(),
            initial_counter: self.initial_counter,
            hash_seed: Some(self.seed.rotate_left(16) ^ host as u64),
        }
    }
}
