//! Follows changes of the peers' addresses, and of this daemon's own.

use std::net::SocketAddr;

use ordercast_core::Time;
use ordercast_core::status::State;

use super::EventLoop;
use super::output::NodeOutput;
use crate::config::{Config, Endpoint, is_local, is_unassigned, select_address, select_reachable_address};
use crate::network::Readable;
use crate::resolver::{Lookup, Priorities};
use crate::survey::CHUNK_MARKER;

impl EventLoop {
    pub(super) fn refresh_addresses(&mut self, now: Time) {
        let refused_names = self.node.list_refusals().into_iter().map(|refusal| refusal.daemon);
        let own_name = (self.node.get_state() != State::Active).then(|| self.config.node.name.clone());
        let urgent_names: Vec<_> = own_name.into_iter().chain(refused_names).collect();
        let urgent_names: Vec<_> = urgent_names.iter().map(String::as_str).collect();
        let returned_names = self.list_returned_hosts();
        let hosts = self.config.node.hosts.iter().chain(&self.config.node.previous_hosts);
        let unresolved_names = hosts.filter(|host| host.address.is_none()).map(|host| &host.name);
        let unresolved_names = Vec::from_iter(unresolved_names.chain(&returned_names).map(String::as_str));
        let priorities = Priorities { urgent_names: &urgent_names, unresolved_names: &unresolved_names };
        let mut has_changed = false;
        for lookup in self.resolver.poll_lookups(now, &self.config.endpoints, priorities) {
            if returned_names.contains(&lookup.request.0) {
                self.history.removed_names.remove(&lookup.request.0);
            }
            self.check_loopback_address(&lookup);
            has_changed |= self.apply_lookup(lookup);
        }
        if has_changed {
            let node_config = &self.config.node;
            let result = self.node.set_hosts(node_config.hosts.clone(), node_config.previous_hosts.clone());
            result.expect("the names are unchanged");
            self.node_deadline = Time(0);
        }
        if let Err(error) = self.move_to_configured_address(now) {
            tracing::warn!(error = format!("{error:#}"), "cannot move to this daemon's new address");
        }
        self.update_pending_network();
    }

    /// A daemon that starts before this one has moved probes the configured address.
    fn update_pending_network(&mut self) {
        let address = self.configured_address;
        if address == self.config.node.address || self.is_stopping {
            self.pending_network = None;
        } else if self.pending_network.as_ref().is_none_or(|network| network.get_address() != address) {
            // The address can belong to another machine, or be assigned later.
            let bind_socket = || self.network.bind_further_socket(&self.config.build_auxiliary_config(address)).ok();
            self.pending_network = is_local(address.ip()).then(bind_socket).flatten();
            if self.pending_network.is_some() {
                tracing::info!(%address, "receiving at the new address too, until the move");
            }
        }
    }

    /// The node answers from the present address, and the cluster then tells the sender the addresses in use.
    #[cold]
    pub(super) fn read_pending_network(&mut self) {
        let Self { pending_network: Some(pending_network), node, network, clients, history, .. } = self else { return };
        let mut output = NodeOutput { sender: &mut network.sender, clients, history, token_file: &mut self.token_file };
        pending_network.receive_datagrams(Readable::ALL, |now, source, datagram, _| {
            if datagram.first() == Some(&CHUNK_MARKER) {
                self.surveys.handle_chunk(source, datagram);
            } else {
                node.handle_datagram(now, source, datagram, &mut output);
            }
            self.node_deadline = Time(0);
        });
        pending_network.exchange_marks(node);
    }

    /// Lists the hosts with a DNS name that were removed and admitted again, and have not been looked up since.
    fn list_returned_hosts(&mut self) -> Vec<String> {
        let (config, removed_names) = (&self.config, &mut self.history.removed_names);
        removed_names
            .retain(|name| config.get_endpoints(name).first().is_some_and(|(_, endpoint)| !endpoint.is_literal()));
        if removed_names.is_empty() {
            return Vec::new();
        }
        let names = self.node.get_status().daemons.into_iter().map(|daemon| daemon.name);
        names.filter(|name| removed_names.contains(name)).collect()
    }

    /// Stops a daemon that searches at a loopback address once a name in `hosts` resolves to another kind of address, with which it
    /// would not have started there. It cannot move instead, because the default `mtu` depends on that kind.
    fn check_loopback_address(&mut self, Lookup { request, candidates }: &Lookup) {
        let own_address = self.config.node.address;
        if own_address.ip().is_loopback()
            && self.config.get_endpoints(&request.0).first() == Some(request)
            && self.config.node.hosts.iter().any(|host| host.name == request.0)
            && let Ok(candidates) = candidates
            && let Ok(address) = select_address(candidates, candidates.iter().any(SocketAddr::is_ipv4))
            && !address.ip().is_loopback()
        {
            self.request_restart(format!(
                "it has the loopback address {own_address}, but {:?} resolves to {address}",
                request.0
            ));
        }
    }

    /// Stops a searching daemon with a failure, so that its next start selects its address again.
    pub fn request_restart(&mut self, cause: String) {
        if self.node.get_state() == State::Searching && !self.is_stopping {
            self.restart_cause = Some(cause);
            self.begin_stop();
        }
    }

    /// Returns whether a host's address has changed. After a failed lookup, the host keeps its last address.
    fn apply_lookup(&mut self, Lookup { request, candidates }: Lookup) -> bool {
        // A reload can have replaced the entry since the request.
        let endpoints = self.config.get_endpoints(&request.0);
        let [is_current, is_previous] = [endpoints.first(), endpoints.last()].map(|each| each == Some(&request));
        if !is_current && !is_previous {
            return false;
        }
        let (daemon, node_config) = (request.0, &mut self.config.node);
        let address = match candidates.and_then(|candidates| select_reachable_address(&candidates, node_config.address))
        {
            Ok(address) => address,
            Err(error) => {
                tracing::debug!(daemon, %error, "cannot resolve a host name");
                return false;
            }
        };
        if is_current && daemon == node_config.name {
            self.configured_address = address;
        }
        let hosts = node_config.hosts.iter_mut().filter(|_| is_current);
        let hosts = hosts.chain(node_config.previous_hosts.iter_mut().filter(|_| is_previous));
        let mut has_changed = false;
        for host in hosts.filter(|host| host.name == daemon) {
            has_changed |= host.address.replace(address) != Some(address);
        }
        if has_changed {
            tracing::info!(daemon, %address, "a host has a new address");
        }
        has_changed
    }

    /// A move disconnects the clients, so it waits until the present address is gone or leads to no cluster.
    fn move_to_configured_address(&mut self, now: Time) -> anyhow::Result<()> {
        let (previous_address, address) = (self.config.node.address, self.configured_address);
        if address == previous_address
            || self.is_stopping
            || (self.node.get_state() != State::Searching && !is_unassigned(previous_address.ip()))
        {
            return Ok(());
        }
        let mut config = self.config.clone();
        config.node.address = address;
        self.pending_network = None;
        self.network.rebind_sockets(&config)?;
        self.config = config;
        tracing::warn!(%previous_address, %address, "this daemon has moved to its new address");
        let Self { node, network, clients, history, .. } = self;
        let token_file = &mut self.token_file;
        node.set_address(now, address, &mut NodeOutput { sender: &mut network.sender, clients, history, token_file });
        self.node_deadline = Time(0);
        Ok(())
    }

    /// Gives the hosts of a reloaded `config` whose names did not resolve their last known addresses.
    pub(super) fn keep_known_addresses(&self, config: &mut Config) {
        let known_hosts = || self.config.node.hosts.iter().chain(&self.config.node.previous_hosts);
        let mut previous_hosts = std::mem::take(&mut config.node.previous_hosts);
        let (separate_hosts, other_hosts): (Vec<_>, Vec<_>) =
            previous_hosts.iter_mut().partition(|host| config.get_endpoints(&host.name).len() > 1);
        for host in config.node.hosts.iter_mut().chain(other_hosts) {
            host.address = host.address.or_else(|| known_hosts().find(|known| known.name == host.name)?.address);
        }
        for host in separate_hosts {
            host.address = host.address.or_else(|| known_hosts().rfind(|known| known.name == host.name)?.address);
        }
        config.node.previous_hosts = previous_hosts;
    }

    /// Returns this daemon's address in the current configuration, unless that has none or only an unresolved name.
    pub(super) fn find_configured_address(&self) -> Option<SocketAddr> {
        let node_config = &self.config.node;
        match self.config.endpoints.iter().find(|(name, _)| *name == node_config.name)? {
            (_, Endpoint::Literal(address)) => select_reachable_address(&[*address], node_config.address).ok(),
            _ => node_config.hosts.iter().find(|host| host.name == node_config.name)?.address,
        }
    }
}
