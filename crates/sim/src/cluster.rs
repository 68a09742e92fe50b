//! The hosts of a simulated cluster, and their processes.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use ordercast_checker::End;
use ordercast_core::status::{Event, Role, State, Status, SuspensionReason};
use ordercast_core::{Config, CopyBacklog, Host, HostChangeError, Node, SettingsChangeError, Time};

use crate::clients::{Clients, SendCounts};
use crate::faults::FaultRecord;
use crate::history_rules::HistoryRules;
use crate::limits::check_counters;
use crate::network::{HostIndex, LinkUsage, PolicerCounts};
use crate::parameters::build_host_list;
use crate::payload_losses::PayloadLosses;
use crate::process::Process;
use crate::stalls::StallSchedule;
use crate::trace::trace;
use crate::transport::Transport;
use crate::{Parameters, get_host_name, parse_host_name};

#[derive(Clone, Debug)]
pub struct ReportedEvent {
    pub time: Time,
    pub host: HostIndex,
    pub event: Event,
}

pub(crate) struct HostState {
    /// What the next process starts with.
    pub config: Config,
    pub process: Option<Process>,
    /// The number of faults that pause this host.
    pub pause_count: u32,
    /// The number of faults that keep this host from restarting.
    pub outage_count: u32,
    pub iteration_time: Duration,
    pub stalls: Vec<StallSchedule>,
    /// When each of its processes started.
    pub start_times: Vec<Time>,
    /// When its last process ended.
    exited_at: Time,
}

/// Daemons, their clients and the network between them.
pub struct Cluster {
    pub parameters: Parameters,
    /// Every event that a node has reported, in time order.
    pub events: Vec<ReportedEvent>,
    /// What each host's output reports to its node.
    pub copy_backlogs: Vec<CopyBacklog>,
    /// The hosts whose daemons report a client that has yet to take its backlog.
    pub client_backlog_hosts: Vec<HostIndex>,
    /// By host, the `CpuSample::reference_time`. While it is empty, no daemon has a sample, and all have equal scores.
    pub reference_times: Vec<Duration>,
    /// The hosts whose samples have the steal time of one core. It delays nothing.
    pub steal_time_hosts: Vec<HostIndex>,
    pub(crate) now: Time,
    pub(crate) hosts: Vec<HostState>,
    pub(crate) transport: Transport,
    pub(crate) clients: Clients,
    pub(crate) faults: Vec<FaultRecord>,
    pub(crate) payload_losses: PayloadLosses,
    pub(crate) history_rules: Option<Box<HistoryRules>>,
    pub(crate) has_reloaded_hosts: bool,
    pub(crate) rng: Rng,
    pub(crate) iteration_count: u64,
    /// The `wake_time` of each process that has one.
    pub(crate) wakeups: BTreeSet<(Time, HostIndex)>,
}

impl Cluster {
    /// Returns a cluster in which no daemon runs yet.
    pub(crate) fn new(parameters: Parameters, mut rng: Rng) -> Self {
        let build_host = |host| HostState {
            config: parameters.build_config(host),
            process: None,
            pause_count: 0,
            outage_count: 0,
            iteration_time: parameters.iteration_time,
            stalls: Vec::new(),
            start_times: Vec::new(),
            exited_at: Time(0),
        };
        Self {
            events: Vec::new(),
            client_backlog_hosts: Vec::new(),
            reference_times: Vec::new(),
            steal_time_hosts: Vec::new(),
            copy_backlogs: vec![CopyBacklog::Low; parameters.host_count],
            now: Time(0),
            hosts: (0..parameters.host_count).map(build_host).collect(),
            transport: Transport::new(&parameters, rng.fork()),
            clients: Clients::new(&parameters, rng.fork()),
            faults: Vec::new(),
            payload_losses: PayloadLosses::default(),
            history_rules: parameters.has_history_rules().then(|| Box::new(HistoryRules::new(parameters.host_count))),
            has_reloaded_hosts: false,
            rng,
            iteration_count: 0,
            wakeups: BTreeSet::new(),
            parameters,
        }
    }

    pub fn get_time(&self) -> Time {
        self.now
    }

    pub fn get_node(&self, host: HostIndex) -> Option<&Node> {
        self.hosts[host].process.as_ref().map(|process| &process.node)
    }

    pub fn iterate_nodes(&self) -> impl Iterator<Item = &Node> {
        self.hosts.iter().filter_map(|host| Some(&host.process.as_ref()?.node))
    }

    /// # Panics
    /// If `host` has no process.
    pub fn get_status(&self, host: HostIndex) -> Status {
        self.get_node(host).expect("the host has a process").get_status()
    }

    /// Returns the upstream that `host` follows, if it is a leaf that has one.
    pub fn get_upstream(&self, host: HostIndex) -> Option<HostIndex> {
        self.get_node(host)?.get_status().upstream.map(|name| parse_host_name(&name))
    }

    pub fn get_policer_counts(&self) -> PolicerCounts {
        self.transport.network.policer_counts
    }

    pub fn get_link_usage(&self, host: HostIndex) -> LinkUsage {
        self.transport.network.usages[host]
    }

    /// Returns how many sends the daemons have accepted and refused so far.
    pub fn get_send_counts(&self) -> SendCounts {
        self.clients.send_counts
    }

    /// Returns the delay in the last report of `origin` that `host` has delivered.
    pub fn get_reported_send_delay(&self, host: HostIndex, origin: HostIndex) -> Duration {
        self.clients.send_delay_reports.get(&[host, origin]).copied().unwrap_or_default()
    }

    /// Returns the lag in the last datagram that `host` has received during a suspension.
    pub fn get_reported_lag(&self, host: HostIndex) -> Duration {
        self.clients.stream_lag_reports.get(&host).copied().unwrap_or_default()
    }

    /// Returns the configuration that the host's next process starts with.
    pub fn get_config_mut(&mut self, host: HostIndex) -> &mut Config {
        &mut self.hosts[host].config
    }

    /// Makes `source` resolve the address of `destination` to `recipient`, as a neighbor entry does when two hosts have
    /// that address.
    pub fn set_neighbor(&mut self, source: HostIndex, destination: HostIndex, recipient: HostIndex) {
        self.transport.neighbors.insert([source, destination], recipient);
    }

    pub fn list_running_hosts(&self) -> Vec<HostIndex> {
        (0..self.hosts.len()).filter(|&host| self.hosts[host].process.is_some()).collect()
    }

    /// Returns the newest ring that an active daemon knows, in token order. It is empty if no daemon is active.
    pub fn list_ring_members(&self) -> Vec<HostIndex> {
        let statuses =
            self.iterate_nodes().filter(|node| node.get_state() == State::Active).take(12).map(Node::get_status);
        let ring = statuses.max_by_key(|status| status.ring_epoch).map(|status| status.ring).unwrap_or_default();
        ring.iter().map(|name| parse_host_name(name)).collect()
    }

    /// Whether the running daemons, and no others, are active in one generation with a complete ring.
    pub fn is_formed(&self) -> bool {
        self.is_one_generation(true)
    }

    pub(crate) fn is_one_generation(&self, requires_complete_ring: bool) -> bool {
        let nodes = Vec::from_iter(self.iterate_nodes());
        let mut first_ring_id = None;
        nodes.iter().all(|node| node.get_state() == State::Active)
            && nodes.iter().map(|node| node.get_status()).all(|status| {
                let ring_id = (status.generation, status.ring_epoch);
                (status.is_ring_complete || !requires_complete_ring)
                    && (status.role == Role::RingMember) == status.ring.contains(&status.name)
                    && (status.active_daemon_count, status.daemons.len()) == (nodes.len(), nodes.len())
                    && *first_ring_id.get_or_insert(ring_id) == ring_id
            })
    }

    /// Returns when enough leaves may be promoted to complete the ring.
    pub(crate) fn compute_refill_time(&self) -> Time {
        let (ring, hosts) = (self.list_ring_members(), self.list_running_hosts());
        let missing_count = self.parameters.settings.ring_size.min(hosts.len()).saturating_sub(ring.len());
        let leaves = hosts.into_iter().filter(|host| !ring.contains(host));
        let mut backoff_ends = Vec::from_iter(leaves.map(|leaf| self.compute_backoff_end(leaf)));
        backoff_ends.sort_unstable();
        backoff_ends.into_iter().take(missing_count).next_back().unwrap_or_default()
    }

    /// The backoff before a promotion is 5 suspicion timeouts after a daemon's first failure, and doubles with each of
    /// the next 6.
    fn compute_backoff_end(&self, leaf: HostIndex) -> Time {
        let name = get_host_name(leaf);
        let failures = self.events.iter().filter(|reported| match &reported.event {
            Event::Suspension { daemon, reason } => *daemon == name && *reason != SuspensionReason::ExcludedFromRing,
            Event::Reformation { removed, .. } => removed.contains(&name),
            _ => false,
        });
        // Every daemon reports each failure, so they are counted for each reporter.
        let mut failure_counts = vec![0u32; self.hosts.len()];
        let backoff_ends = failures.map(|reported| {
            failure_counts[reported.host] += 1;
            let exponent = (failure_counts[reported.host] - 1).min(6);
            reported.time + 5 * self.parameters.settings.suspicion_timeout * (1 << exponent)
        });
        backoff_ends.max().unwrap_or_default()
    }

    /// Starts a process, unless the host has one.
    pub fn start_daemon(&mut self, host: HostIndex) {
        if self.hosts[host].process.is_none() {
            trace!(self.parameters.trace_level, Events, self.now, "d{host} starts");
            self.hosts[host].start_times.push(self.now);
            let HostState { config, exited_at, .. } = &mut self.hosts[host];
            if let Some(generation_record) = &mut config.tuning.inherited_presence {
                generation_record.founding_delay =
                    generation_record.founding_delay.saturating_sub(self.now - *exited_at);
            }
            self.hosts[host].process = Some(Process::new(self.hosts[host].config.clone(), self.now, &mut self.rng));
            self.schedule_wakeup(host, self.now);
        }
    }

    pub(crate) fn remove_process(&mut self, host: HostIndex) {
        self.record_process_end(host);
        let Some(process) = self.hosts[host].process.take() else { return };
        self.wakeups.remove(&(process.wake_time, host));
        self.hosts[host].config.tuning.inherited_presence = process.node.get_presence();
        self.hosts[host].exited_at = self.now;
        check_counters(&process.node, &self.hosts[host].config, self.parameters.allows_malformed_input);
        for connection in self.clients.list_open_connections(host) {
            if !self.clients.connections[connection].is_unrecorded {
                self.clients.end_connection(self.now, connection, End::ConnectionLost);
            }
        }
    }

    /// Edits one host's configuration file, and reloads it.
    ///
    /// # Panics
    /// If the daemon refuses the list.
    pub fn set_host_list(&mut self, host: HostIndex, configured_hosts: &[HostIndex]) {
        self.change_hosts(host, configured_hosts, &[]).expect("the daemon accepts the list");
    }

    /// Like [`Self::set_host_list`], with `previous_hosts`.
    pub fn change_hosts(
        &mut self,
        host: HostIndex,
        configured_hosts: &[HostIndex],
        previous_hosts: &[HostIndex],
    ) -> Result<(), HostChangeError> {
        trace!(self.parameters.trace_level, Events, self.now, "d{host} reloads hosts = {configured_hosts:?}");
        // The checks tolerate only as many failures as the shortest list does.
        self.parameters.configured_host_count = self.parameters.configured_host_count.min(configured_hosts.len());
        self.hosts[host].config.previous_hosts = build_host_list(previous_hosts);
        self.has_reloaded_hosts = true;
        self.reload_hosts(host, build_host_list(configured_hosts))
    }

    /// Edits the timeouts or the protocol version in one host's configuration file, and reloads it.
    pub fn reload_settings(
        &mut self,
        host: HostIndex,
        edit: impl FnOnce(&mut Config),
    ) -> Result<(), SettingsChangeError> {
        self.schedule_wakeup(host, self.now);
        let HostState { config, process, .. } = &mut self.hosts[host];
        edit(config);
        trace!(self.parameters.trace_level, Events, self.now, "d{host} reloads {:?}", config.settings);
        process.as_mut().map_or(Ok(()), |process| process.node.set_settings(config))
    }

    /// Takes one step of a daemon's wait for its edited file to become acceptable.
    pub fn prepare_reload(&mut self, host: HostIndex) {
        self.schedule_wakeup(host, self.now);
        let HostState { config, process, .. } = &mut self.hosts[host];
        process.iter_mut().for_each(|process| process.node.prepare_reload(config));
    }

    /// Likewise, for a file that also has other keys or hosts.
    pub fn prepare_reload_without_admission(&mut self, host: HostIndex) {
        self.schedule_wakeup(host, self.now);
        let HostState { config, process, .. } = &mut self.hosts[host];
        process.iter_mut().for_each(|process| process.node.prepare_reload_without_admission(config));
    }

    /// Like [`Self::change_hosts`], with any names and addresses.
    pub fn reload_hosts(&mut self, host: HostIndex, hosts: Vec<Host>) -> Result<(), HostChangeError> {
        self.schedule_wakeup(host, self.now);
        let HostState { config, process, .. } = &mut self.hosts[host];
        config.hosts = hosts;
        let Some(process) = process else { return Ok(()) };
        process.node.set_hosts(config.hosts.clone(), config.previous_hosts.clone())
    }
}
