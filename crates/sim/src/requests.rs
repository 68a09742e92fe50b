//! What a test or a workload can do as a client.

use ordercast_core::{ConnectError, Node, Time};
use ordercast_wire::event::{Member, ViewCause};
use ordercast_wire::request::Service;

use crate::clients::Clients;
use crate::limits::check_refusal;
use crate::{Cluster, ConnectionIndex, HostIndex, get_host_name};

impl Cluster {
    /// Whether the host's daemon reads client requests now.
    pub fn is_serving(&self, host: HostIndex) -> bool {
        self.hosts[host].pause_count == 0
            && self.hosts[host].process.as_ref().is_some_and(|process| !process.is_stopping)
    }

    /// Whether the host's daemon would answer a hello now. [`Self::connect_client`] does not wait for that.
    pub fn can_bind_connections(&self, host: HostIndex) -> bool {
        self.get_node(host).is_some_and(Node::can_bind_connections)
    }

    pub fn is_open(&self, connection: ConnectionIndex) -> bool {
        self.clients.connections[connection].is_open
    }

    /// Makes `connection` that of a client without the capability for a tail.
    pub fn disable_tail(&mut self, connection: ConnectionIndex) {
        self.clients.connections[connection].accepts_tail = false;
    }

    pub fn get_direct_address(&self, connection: ConnectionIndex) -> String {
        self.clients.connections[connection].direct_address.clone()
    }

    /// Returns the address of `index`, or that of no connection while a daemon would not have told its client the id.
    pub(crate) fn get_known_address(&self, index: ConnectionIndex) -> String {
        let connection = &self.clients.connections[index];
        if !connection.is_open || (self.can_bind_connections(connection.host) && !connection.subscriber.is_new()) {
            return self.get_direct_address(index);
        }
        let name = &format!("@{}", get_host_name(connection.host));
        Member { connection_id: !connection.connection_id, is_suspended: false, name }.format_direct_address()
    }

    pub(crate) fn call_node<T>(&mut self, host: HostIndex, call: impl FnOnce(&mut Clients, Time, &mut Node) -> T) -> T {
        assert!(self.is_serving(host), "the test used a client of d{host}, which is paused, stopping or down");
        let process = self.hosts[host].process.as_mut().expect("it is serving");
        let (result, wake_time) =
            (call(&mut self.clients, self.now, &mut process.node), process.deferral.requests_until);
        self.schedule_wakeup(host, wake_time);
        result
    }

    pub(crate) fn get_connection_host(&self, connection: ConnectionIndex) -> HostIndex {
        assert!(self.is_open(connection), "the test used the closed connection c{connection}");
        self.clients.connections[connection].host
    }

    /// Connects a client that receives its own messages.
    pub fn connect_client(&mut self, host: HostIndex, name: &str) -> Result<ConnectionIndex, ConnectError> {
        self.connect_with_options(host, name, true, false)
    }

    pub fn connect_with_options(
        &mut self,
        host: HostIndex,
        name: &str,
        receives_own_messages: bool,
        is_slow_reader: bool,
    ) -> Result<ConnectionIndex, ConnectError> {
        self.call_node(host, |clients, now, node| {
            clients.open_connection(now, host, node, name, receives_own_messages, is_slow_reader)
        })
    }

    /// Returns whether the send was accepted.
    pub fn send_message(&mut self, sender: ConnectionIndex, service: Service, groups: &[&str], bytes: usize) -> bool {
        let host = self.get_connection_host(sender);
        let is_accepted =
            self.call_node(host, |clients, now, node| clients.send_message(now, sender, node, service, groups, bytes));
        if let Some(node) = self.get_node(host).filter(|_| !is_accepted) {
            let connections = self.clients.list_open_connections(host).into_iter();
            let connections = connections.map(|index| &self.clients.connections[index]);
            let requests = connections.flat_map(|connection| connection.unconfirmed.range(connection.ordered.len()..));
            check_refusal(
                node,
                &self.hosts[host].config,
                requests.map(|&(cost, submitted_at)| (cost, self.now - submitted_at)),
            );
        }
        is_accepted
    }

    pub fn join_group(&mut self, connection: ConnectionIndex, group: &str) {
        let host = self.get_connection_host(connection);
        self.call_node(host, |clients, now, node| clients.change_membership(now, connection, node, group, true));
    }

    pub fn leave_group(&mut self, connection: ConnectionIndex, group: &str) {
        let host = self.get_connection_host(connection);
        self.call_node(host, |clients, now, node| clients.change_membership(now, connection, node, group, false));
    }

    pub fn close_connection(&mut self, connection: ConnectionIndex) {
        let host = self.get_connection_host(connection);
        self.call_node(host, |clients, now, node| {
            clients.disconnect_client(now, connection, node, ViewCause::Disconnect)
        });
    }

    /// Whether the connection's daemon reads a join or a leave now, which it does not while its send buffer is full.
    pub(crate) fn can_change_membership(&self, connection: ConnectionIndex) -> bool {
        self.get_node(self.get_connection_host(connection)).is_some_and(|node| !node.is_send_buffer_full())
    }

    /// Returns how many of the connection's requests a `flush` would wait for.
    pub fn get_unconfirmed_count(&self, connection: ConnectionIndex) -> usize {
        self.clients.connections[connection].unconfirmed.len()
    }

    /// Returns how many of the connection's requests have no position yet, or are or follow an unconfirmed safe message.
    /// A test that requires no ordering uses this, because a confirmation round would hide a failure of the lease.
    pub fn count_unordered_requests(&self, connection: ConnectionIndex) -> usize {
        let connection = &self.clients.connections[connection];
        connection.unconfirmed.len() - connection.ordered.iter().take_while(|&&is_safe| !is_safe).count()
    }

    /// Whether a `flush` of the connection would return.
    pub fn is_flushed(&self, connection: ConnectionIndex) -> bool {
        self.clients.connections[connection].unconfirmed.is_empty()
    }
}
