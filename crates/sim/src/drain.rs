//! The end of a run: it requires progress on every daemon (P10.4), and ends the connections that have survived.

use ordercast_checker::End;
use ordercast_wire::limits::MAX_GROUPS_PER_SEND;
use ordercast_wire::request::Service;

use crate::{ConnectionIndex, Simulation};

impl Simulation {
    /// Requires that every daemon orders a request, and that every open connection receives a final message.
    pub(crate) fn drain_connections(&mut self) {
        let timeout = self.get_recovery_timeout();
        for connection in &mut self.cluster.clients.connections {
            connection.is_at_limit = false;
            connection.subscriber.remove_limits();
        }
        // Daemons take some time to notice that the last fault has ended their generation.
        let sender = self.order_probes("probe").or_else(|| self.order_probes("second-probe"));
        let sender = sender.expect("P10.4: clients were disconnected twice after the cluster had formed");
        // A refill can disconnect its client, whose views must precede the final message.
        self.wait_until("every replay has ended", timeout, |cluster| {
            cluster.clients.connections.iter().all(|client| !client.is_open || client.subscriber.held_bytes == 0)
                && cluster.iterate_nodes().all(|node| node.get_counters().send_buffer_bytes == 0)
        });
        let get_address = |index: usize| self.cluster.clients.connections[index].direct_address.clone();
        let addresses = Vec::from_iter(self.list_open_connections().into_iter().map(get_address));
        for addresses in Vec::from_iter(addresses.iter().map(String::as_str)).chunks(MAX_GROUPS_PER_SEND) {
            assert!(
                self.cluster.send_message(sender, Service::Safe, addresses, 0),
                "P10.4: an idle daemon refused a send"
            );
            self.wait_until("a final message is ordered", timeout, |cluster| {
                cluster.get_unconfirmed_count(sender) == 0
            });
        }
        let sender_id = Some(self.cluster.clients.connections[sender].connection_id);
        self.wait_until("every connection has received the final message", timeout, |cluster| {
            cluster.clients.connections.iter().all(|client| !client.is_open || client.last_sender_id == sender_id)
        });
        self.wait_until("every retained item is freed", timeout, |cluster| {
            let mut counters = cluster.iterate_nodes().map(|node| node.get_counters());
            counters.all(|counters| counters.retained_bytes < 4096 && counters.stored_payload_count == 0)
        });
        for connection in self.list_open_connections() {
            self.cluster.clients.end_connection(self.cluster.now, connection, End::Drained);
        }
    }

    /// Connects a new client to each daemon, makes a request on it, and waits until every request is ordered.
    /// Returns one of the new connections, if all are still open.
    fn order_probes(&mut self, name: &str) -> Option<ConnectionIndex> {
        self.wait_until_formed();
        let hosts = self.cluster.list_running_hosts();
        let connect_probe = |host| self.cluster.connect_client(host, name).expect("an active daemon accepts clients");
        let probes = Vec::from_iter(hosts.into_iter().map(connect_probe));
        probes.iter().for_each(|&probe| self.cluster.leave_group(probe, "probe"));
        self.wait_until("every request is ordered", self.get_recovery_timeout(), |cluster| {
            cluster.clients.connections.iter().all(|client| !client.is_open || client.unconfirmed.is_empty())
                && cluster.iterate_nodes().all(|node| node.get_counters().send_buffer_bytes == 0)
        });
        self.wait_until_formed();
        let sender = probes[self.cluster.rng.usize(..probes.len())];
        probes.iter().all(|&probe| self.cluster.is_open(probe)).then_some(sender)
    }
}
