//! Many clients of one daemon that act at once. They make a group dense, fill its windows and share disconnect records.

use fastrand::Rng;
use ordercast_core::ConnectError;
use ordercast_wire::request::Service;

use crate::random::{draw_chance, draw_element, draw_subset, draw_weighted};
use crate::{Cluster, ConnectionIndex, HostIndex};

/// With 32 members, a window holds about 60 such messages.
const BURST_PAYLOAD_BYTES: usize = 32 << 10;
const BURST_LENGTH: usize = 70;

#[derive(Clone, Copy)]
enum Action {
    Join,
    Leave,
    Send,
    Disconnect,
    /// A few of the clients send enough to fill a window.
    SendBurst,
}

pub(crate) struct BulkClients {
    host: HostIndex,
    /// By client, its latest connection.
    connections: Vec<Option<ConnectionIndex>>,
    rng: Rng,
}

impl BulkClients {
    pub fn new(client_count: usize, host_count: usize, mut rng: Rng) -> Self {
        Self { host: rng.usize(..host_count), connections: vec![None; client_count], rng }
    }

    /// With `probability`, connects the clients that have no open connection, and makes all of them act on `group`.
    pub fn run_operation(&mut self, cluster: &mut Cluster, group: &str, probability: f64) {
        if !draw_chance(&mut self.rng, probability) || !cluster.is_serving(self.host) {
            return;
        }
        let mut connections = self.connect_clients(cluster);
        // Later actions find the requests of earlier ones still held.
        for _ in 0..self.rng.usize(1..=3) {
            let weights = [
                (8, Action::Join),
                (2, Action::Leave),
                (4, Action::Send),
                (3, Action::Disconnect),
                (1, Action::SendBurst),
            ];
            let action = draw_weighted(&mut self.rng, &weights);
            self.rng.shuffle(&mut connections);
            let actors = match action {
                Action::SendBurst => {
                    draw_subset(&mut self.rng, &connections, connections.len().min(2)).repeat(BURST_LENGTH / 2)
                }
                _ => connections.clone(),
            };
            actors.into_iter().for_each(|connection| self.run_action(cluster, connection, group, action));
        }
    }

    fn connect_clients(&mut self, cluster: &mut Cluster) -> Vec<ConnectionIndex> {
        for (client, connection) in self.connections.iter_mut().enumerate() {
            if !connection.is_some_and(|index| cluster.is_open(index)) {
                *connection = match cluster.connect_client(self.host, &format!("bulk{client}")) {
                    Err(ConnectError::NameNotReleased) => None,
                    result => Some(result.expect("a serving daemon accepts a free name")),
                };
            }
        }
        self.connections.iter().flatten().copied().collect()
    }

    fn run_action(&mut self, cluster: &mut Cluster, connection: ConnectionIndex, group: &str, action: Action) {
        let service = draw_element(&mut self.rng, &[Service::Agreed, Service::Agreed, Service::Agreed, Service::Safe]);
        match action {
            _ if !cluster.is_open(connection) => {}
            Action::Join | Action::Leave if !cluster.can_change_membership(connection) => {}
            Action::Join => cluster.join_group(connection, group),
            Action::Leave => cluster.leave_group(connection, group),
            Action::Send => _ = cluster.send_message(connection, service, &[group], 20),
            Action::SendBurst => _ = cluster.send_message(connection, service, &[group], BURST_PAYLOAD_BYTES),
            Action::Disconnect => cluster.close_connection(connection),
        }
    }
}
