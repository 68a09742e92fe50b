//! Clients that issue random requests.

use std::time::Duration;

use fastrand::Rng;
use ordercast_core::{ConnectError, Time};
use ordercast_wire::limits::{DAEMON_GROUP, MAX_PAYLOAD_BYTES};
use ordercast_wire::request::Service;

use crate::bulk_clients::BulkClients;
use crate::random::{draw_chance, draw_duration, draw_element, draw_log_uniform, draw_subset};
use crate::subscribers::Subscribers;
use crate::{Cluster, ConnectionIndex, HostIndex};

/// The first clients join every group and `$daemons`, so that the checks know the membership at each position.
const MONITOR_COUNT: usize = 3;

/// Each probability applies to one operation. An operation that is nothing else is a send.
#[derive(Clone, Debug)]
pub struct WorkloadParameters {
    /// Client `index` runs on host `index % host_count`. It reconnects under the same name when its connection ends.
    pub client_count: usize,
    pub group_count: usize,
    /// Groups that a client joins when it connects.
    pub initial_group_count: usize,
    /// Mean time between two operations of all clients together.
    pub mean_interval: Duration,
    pub join_or_leave_probability: f64,
    pub disconnect_probability: f64,
    /// Most messages that one operation sends.
    pub max_burst_length: u64,
    pub safe_probability: f64,
    /// Probability that a message has several destinations, or a direct address.
    pub extra_destination_probability: f64,
    pub min_payload_bytes: usize,
    pub max_payload_bytes: usize,
    /// Probability that a payload has 32 KiB to 1 MiB instead.
    pub large_payload_probability: f64,
    /// Further clients, all on one daemon, which act at once about every second `suspicion_timeout`.
    pub bulk_client_count: usize,
}

impl WorkloadParameters {
    /// Returns 2,000 operations per second, by clients that never disconnect.
    pub fn new(client_count: usize) -> Self {
        Self {
            client_count,
            group_count: client_count.div_ceil(2),
            initial_group_count: 2,
            mean_interval: Duration::from_micros(500),
            join_or_leave_probability: 0.02,
            disconnect_probability: 0.0,
            max_burst_length: 1,
            safe_probability: 0.05,
            extra_destination_probability: 0.1,
            min_payload_bytes: 50,
            max_payload_bytes: 2000,
            large_payload_probability: 0.0,
            bulk_client_count: 0,
        }
    }
}

pub(crate) struct Workload {
    pub parameters: WorkloadParameters,
    pub next_operation_time: Time,
    groups: Vec<String>,
    /// By client, its latest connection.
    connections: Vec<Option<ConnectionIndex>>,
    bulk_clients: Option<BulkClients>,
    pub subscribers: Option<Subscribers>,
    rng: Rng,
}

impl Workload {
    /// Connects every client whose daemon is running.
    pub fn new(parameters: WorkloadParameters, cluster: &mut Cluster) -> Self {
        let mut workload = Self {
            next_operation_time: cluster.now,
            groups: (0..parameters.group_count).map(|index| format!("g{index}")).collect(),
            connections: vec![None; parameters.client_count],
            bulk_clients: (parameters.bulk_client_count > 0)
                .then(|| BulkClients::new(parameters.bulk_client_count, cluster.hosts.len(), cluster.rng.fork())),
            subscribers: None,
            rng: cluster.rng.fork(),
            parameters,
        };
        let (subscriber_count, groups) = (cluster.parameters.subscriber_count, workload.groups.clone());
        workload.subscribers = (subscriber_count > 0)
            .then(|| Subscribers::new(subscriber_count, cluster.hosts.len(), groups, cluster.rng.fork()));
        workload.connect_clients(cluster);
        workload
    }

    /// Connects each client that has no open connection.
    pub fn connect_clients(&mut self, cluster: &mut Cluster) {
        for client in 0..self.connections.len() {
            let host = client % cluster.hosts.len();
            if cluster.is_serving(host) && !self.connections[client].is_some_and(|index| cluster.is_open(index)) {
                self.connect_client(cluster, host, client);
            }
        }
    }

    pub fn run_operation(&mut self, cluster: &mut Cluster) {
        let WorkloadParameters { mean_interval, join_or_leave_probability, disconnect_probability, .. } =
            self.parameters;
        self.next_operation_time = cluster.now + draw_duration(&mut self.rng, Duration::ZERO, 2 * mean_interval);
        if let Some(bulk_clients) = &mut self.bulk_clients {
            let probability = mean_interval.div_duration_f64(2 * cluster.parameters.settings.suspicion_timeout);
            bulk_clients.run_operation(cluster, &self.groups[0], probability);
        }
        if let Some(subscribers) = &mut self.subscribers {
            subscribers.poll_connections(cluster);
            if self.rng.u8(..4) == 0
                && let Some(sender) = subscribers.run_operation(cluster)
            {
                return self.send_message(cluster, sender);
            }
        }
        let client = self.rng.usize(..self.connections.len());
        let host = client % cluster.hosts.len();
        if !cluster.is_serving(host) {
            return;
        }
        let Some(connection) = self.connections[client].filter(|&index| cluster.is_open(index)) else {
            return self.connect_client(cluster, host, client);
        };
        if client >= MONITOR_COUNT && draw_chance(&mut self.rng, join_or_leave_probability) {
            return self.change_membership(cluster, connection);
        }
        for _ in 0..draw_log_uniform(&mut self.rng, 1, self.parameters.max_burst_length) {
            self.send_message(cluster, connection);
        }
        // A disconnect directly follows sends, which must still be delivered (P4.6).
        if draw_chance(&mut self.rng, disconnect_probability) {
            if cluster.clients.connections[connection].is_slow_reader {
                cluster.clients.connections[connection].is_at_limit = true;
            } else {
                cluster.close_connection(connection);
                self.connect_client(cluster, host, client);
            }
        }
    }

    fn connect_client(&mut self, cluster: &mut Cluster, host: HostIndex, client: usize) {
        let is_monitor = client < MONITOR_COUNT;
        let (receives_own_messages, is_slow_reader) = (is_monitor || self.rng.u8(..8) > 0, self.rng.u8(..4) == 0);
        let name = format!("client{client}");
        let connection = match cluster.connect_with_options(host, &name, receives_own_messages, is_slow_reader) {
            Ok(connection) => connection,
            Err(ConnectError::NameNotReleased) => return,
            Err(error) => panic!("d{host} refused the connection of {name}: {error}"),
        };
        self.connections[client] = Some(connection);
        if is_monitor {
            cluster.join_group(connection, DAEMON_GROUP);
            self.groups.iter().for_each(|group| cluster.join_group(connection, group));
        } else {
            for _ in 0..self.parameters.initial_group_count {
                cluster.join_group(connection, &self.groups[self.rng.usize(..self.groups.len())]);
            }
        }
    }

    /// Some of these requests are redundant: a join by a member, or a leave by a non-member.
    fn change_membership(&mut self, cluster: &mut Cluster, connection: ConnectionIndex) {
        if !cluster.can_change_membership(connection) {
            return;
        }
        let group =
            if self.rng.u8(..16) == 0 { DAEMON_GROUP } else { &self.groups[self.rng.usize(..self.groups.len())] };
        for &is_join in draw_element(&mut self.rng, &[&[true][..], &[false], &[true, false], &[false, true]]) {
            if is_join {
                cluster.join_group(connection, group);
            } else {
                cluster.leave_group(connection, group);
            }
        }
    }

    fn send_message(&mut self, cluster: &mut Cluster, connection: ConnectionIndex) {
        let (rng, parameters) = (&mut self.rng, &self.parameters);
        let mut groups = vec![self.groups[rng.usize(..self.groups.len())].as_str()];
        let direct_address;
        if draw_chance(rng, parameters.extra_destination_probability) {
            // The addressed connection may have ended.
            let connections = &cluster.clients.connections;
            let latest = draw_element(rng, &self.connections).filter(|_| rng.u8(..8) > 0);
            direct_address = cluster.get_known_address(latest.unwrap_or_else(|| rng.usize(..connections.len())));
            let extra_groups = [(); 3].map(|()| self.groups[rng.usize(..self.groups.len())].as_str());
            let count = rng.usize(1..=4);
            groups = draw_subset(rng, &[&extra_groups[..], &[&direct_address]].concat(), count);
        }
        let byte_count = if draw_chance(rng, parameters.large_payload_probability) {
            (draw_log_uniform(rng, 32 << 10, 2 << 20) as usize).min(MAX_PAYLOAD_BYTES)
        } else {
            draw_log_uniform(rng, parameters.min_payload_bytes as u64, parameters.max_payload_bytes as u64) as usize
        };
        let service = if draw_chance(rng, parameters.safe_probability) { Service::Safe } else { Service::Agreed };
        cluster.send_message(connection, service, &groups, byte_count);
    }
}
