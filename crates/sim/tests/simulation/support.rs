//! Setup and measurements that the scripted tests share.

use std::collections::BTreeSet;
use std::time::Duration;

use ordercast_checker::{End, Sample};
use ordercast_core::Time;
use ordercast_core::status::{Event, ReformationReason};
use ordercast_sim::{
    Cluster, ConnectionIndex, Fault, Filter, HostIndex, HostSet, Impairment, LinkRule, Parameters, Report,
    ReportedEvent, Simulation, TraceLevel, WorkloadParameters, parse_host_name,
};

pub const MILLISECOND: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
pub const BLOCKED: Impairment = Impairment::Loss(1.0);
/// Matches the full datagrams under every `DatagramLimit`.
pub const ABOVE_SMALLEST_SIZE: Filter = Filter::LargerThan(543);

/// Counts the requests that occupy a sender's window.
pub type RequestCounter = fn(&Cluster, ConnectionIndex) -> usize;

/// Returns the default configuration.
pub fn build_parameters(host_count: usize) -> Parameters {
    let trace_level = std::env::var("ORDERCAST_SIM_TRACE").map_or(TraceLevel::Off, |name| name.parse().unwrap());
    Parameters { trace_level, ..Parameters::new(host_count) }
}

pub fn build_ring_parameters(host_count: usize, ring_size: usize) -> Parameters {
    let mut parameters = build_parameters(host_count);
    parameters.settings.ring_size = ring_size;
    parameters
}

/// Makes the ring members the only replicas, so that they serve every leaf and the log carries every payload.
pub fn disable_followers(mut parameters: Parameters) -> Parameters {
    parameters.tuning.replica_count = Some(parameters.settings.ring_size);
    parameters
}

pub fn has_all_replicas(cluster: &Cluster) -> bool {
    let status = cluster.get_status(cluster.list_ring_members()[0]);
    status.is_ring_complete && status.replica_count >= status.target_replica_count
}

/// Returns a loss on every link, for which no host counts as faulty.
pub fn build_uniform_loss(filter: Filter, probability: f64) -> Fault {
    Fault::Noise(vec![LinkRule::impair_all(filter, Impairment::Loss(probability))])
}

/// Returns a loss of 15% of what the ring and the failure detector send to `member`. Its streams are unaffected.
pub fn build_member_loss(member: HostIndex) -> Vec<LinkRule> {
    ["Entry", "Ping"].map(|kind| LinkRule::impair_inbound(&[member], Filter::Kind(kind), Impairment::Loss(0.15))).into()
}

/// Like [`build_member_loss`], but the failure detector's pings are unaffected.
pub fn build_entry_loss(member: HostIndex) -> Vec<LinkRule> {
    vec![LinkRule::impair_inbound(&[member], Filter::Kind("Entry"), Impairment::Loss(0.15))]
}

/// Returns a fault that blocks both directions between `host` and `peers`.
pub fn block_links(host: HostIndex, peers: &[HostIndex]) -> Fault {
    let rule = LinkRule::impair_outbound(&[host], Filter::All, BLOCKED);
    Fault::Links(LinkRule { destinations: HostSet::Only(peers.to_vec()), ..rule }.add_reverse_direction())
}

/// A formed cluster with a running workload, and the roles that it had before any fault.
pub struct LoadedCluster {
    pub simulation: Simulation,
    pub ring: Vec<HostIndex>,
    pub leaves: Vec<HostIndex>,
    start: Time,
}

impl LoadedCluster {
    /// Starts two clients on each daemon.
    pub fn start_default(parameters: Parameters) -> Self {
        let workload = WorkloadParameters::new(2 * parameters.host_count);
        Self::start_workload(parameters, workload)
    }

    pub fn start_workload(parameters: Parameters, workload: WorkloadParameters) -> Self {
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.wait_until("the followers are complete", 10 * SECOND, has_all_replicas);
        Self::load_simulation(simulation, workload)
    }

    pub fn load_simulation(mut simulation: Simulation, workload: WorkloadParameters) -> Self {
        simulation.start_workload(workload);
        // A new generation orders nothing for its first 400 ms.
        simulation.run_for(500 * MILLISECOND);
        let ring = simulation.cluster.list_ring_members();
        let leaves = (0..simulation.cluster.parameters.host_count).filter(|host| !ring.contains(host)).collect();
        Self { start: simulation.cluster.get_time(), simulation, ring, leaves }
    }

    /// Returns the host at `index` of the ring members, followed by the leaves.
    pub fn get_host(&self, index: usize) -> HostIndex {
        [&self.ring[..], &self.leaves].concat()[index]
    }

    /// Injects `fault`, and heals it after `duration`.
    pub fn run_fault(&mut self, fault: Fault, duration: Duration) {
        let fault = self.simulation.cluster.inject_fault(fault);
        self.simulation.run_for(duration);
        self.simulation.cluster.heal_fault(fault);
    }

    /// Runs the workload for one more second, then heals, drains and checks the history.
    pub fn finish_run(mut self) -> Outcome {
        self.simulation.run_for(SECOND);
        Outcome { report: self.simulation.finish_run(), start: self.start }
    }

    pub fn finish_without_healing(self) -> Outcome {
        Outcome { report: self.simulation.finish_without_healing(), start: self.start }
    }
}

/// A checked run. Its measurements cover the time after the setup.
pub struct Outcome {
    pub report: Report,
    pub start: Time,
}

impl Outcome {
    pub fn list_events(&self) -> impl Iterator<Item = &ReportedEvent> {
        self.report.events.iter().filter(|reported| reported.time >= self.start)
    }

    /// Returns the highest number of matching events that one daemon has reported.
    pub fn count_events(&self, is_match: impl Fn(&Event) -> bool) -> usize {
        let mut hosts = Vec::from_iter(self.list_events().filter(|each| is_match(&each.event)).map(|each| each.host));
        hosts.sort_unstable();
        hosts.chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap_or(0)
    }

    pub fn list_demoted_hosts(&self) -> BTreeSet<HostIndex> {
        let names = self.list_events().filter_map(|reported| match &reported.event {
            Event::Demotion { daemon, .. } => Some(parse_host_name(daemon)),
            _ => None,
        });
        names.collect()
    }

    pub fn count_reformations(&self) -> usize {
        self.count_events(|event| matches!(event, Event::Reformation { .. }))
    }

    pub fn count_suspensions(&self) -> usize {
        self.count_events(|event| matches!(event, Event::Suspension { .. }))
    }

    /// Returns the daemons that were suspended, or excluded from the ring.
    pub fn list_blamed_hosts(&self) -> BTreeSet<HostIndex> {
        let names = self.list_events().flat_map(|reported| match &reported.event {
            Event::Suspension { daemon, .. } => std::slice::from_ref(daemon),
            // A promotion removes members only to spread the ring over failure domains.
            Event::Reformation { removed, reason, .. } if *reason != ReformationReason::Promotion => removed,
            _ => &[],
        });
        names.map(|name| parse_host_name(name)).collect()
    }

    /// Returns the daemons with a connection that its client did not end.
    pub fn list_disconnected_hosts(&self) -> BTreeSet<HostIndex> {
        let connections = self.report.analysis.get_connections().iter();
        let disconnected = connections.filter(|connection| !matches!(connection.end, End::Drained | End::Closed));
        disconnected.map(|connection| parse_host_name(&connection.daemon_name)).collect()
    }

    /// Returns each delivery, with the hosts of its sender and its recipient.
    pub fn list_deliveries(&self) -> Vec<(Sample, [HostIndex; 2])> {
        let connections = self.report.analysis.get_connections();
        let hosts = Vec::from_iter(connections.iter().map(|connection| parse_host_name(&connection.daemon_name)));
        let collect_sample = |deliveries: &mut Vec<_>, sample: Sample| {
            if sample.delivery_ns.is_some() && sample.send_ns >= self.start.0 {
                deliveries.push((sample, [hosts[sample.sender_index], hosts[sample.recipient_index]]));
            }
        };
        self.report.analysis.visit_samples(Vec::new, collect_sample).expect("the log is in memory").concat()
    }

    /// Returns the longest time from a send to its delivery, among clients that are not on `excluded_hosts`.
    pub fn get_max_wait(&self, excluded_hosts: &[HostIndex]) -> Duration {
        let deliveries = self.list_deliveries().into_iter();
        let included = deliveries.filter(|(_, hosts)| hosts.iter().all(|host| !excluded_hosts.contains(host)));
        let (sample, hosts) = included.max_by_key(|(sample, _)| get_wait(sample)).expect("a message was delivered");
        println!("longest wait: {:.1?} between {hosts:?}, {sample:?}", get_wait(&sample));
        get_wait(&sample)
    }

    #[track_caller]
    pub fn assert_max_wait(&self, excluded_hosts: &[HostIndex], limit: Duration) {
        let max_wait = self.get_max_wait(excluded_hosts);

        assert!(max_wait <= limit, "a message waited {max_wait:?}, above {limit:?}, with faults on {excluded_hosts:?}");
    }

    /// Asserts that no other daemon was suspended, excluded from the ring, or disconnected a client.
    #[track_caller]
    pub fn assert_only_affected(&self, hosts: &[HostIndex]) {
        let hosts = BTreeSet::from_iter(hosts.iter().copied());
        let (blamed, disconnected) = (self.list_blamed_hosts(), self.list_disconnected_hosts());
        assert!(blamed.is_subset(&hosts), "faults on {hosts:?} suspended or excluded {blamed:?}");
        assert!(disconnected.is_subset(&hosts), "faults on {hosts:?} disconnected clients of {disconnected:?}");
    }

    #[track_caller]
    pub fn assert_no_disconnect(&self) {
        assert_eq!(self.list_disconnected_hosts(), BTreeSet::new(), "clients of these hosts were disconnected");
    }

    #[track_caller]
    pub fn assert_max_reformations(&self, limit: usize) {
        let count = self.count_reformations();
        assert!(count <= limit, "{count} reformations, above the limit of {limit}");
    }
}

pub fn get_wait(sample: &Sample) -> Duration {
    Duration::from_nanos(sample.delivery_ns.expect("the message was delivered") - sample.send_ns)
}

/// Reloads every daemon with `protocol_version`, and waits until each has adopted that.
pub fn raise_protocol_version(simulation: &mut Simulation, protocol_version: u8) {
    let hosts = simulation.cluster.list_running_hosts();
    for &host in &hosts {
        simulation.cluster.reload_settings(host, |config| config.settings.protocol_version = protocol_version).unwrap();
    }
    simulation.wait_until("the protocol version is raised", SECOND, |cluster| {
        hosts.iter().all(|&host| cluster.get_status(host).settings.protocol_version == protocol_version)
    });
}
