//! The UDP transport between daemons. See `journal/udp-transport.md`.

mod fan_out;
mod outbound;
mod receiver;
mod rejections;
mod send_socket;
mod sender;
mod shaper;
mod socket;
mod syscalls;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use ordercast_core::{Node, Time};
use socket2::Socket;

pub use self::outbound::Outbound;
use self::receiver::Receiver;
use self::rejections::Rejections;
use self::send_socket::SendSocket;
use self::sender::Sender;
use self::shaper::{LossRules, Shaper};
use self::socket::{SocketOptions, get_drop_count};
use crate::admin::{Direction, NetworkCounters, ShaperRule};
use crate::config::{ClusterKey, Config};
use crate::envelope::{Opener, Sealer};

/// A receive buffer of less than this limits the ring's window, and so its throughput.
const RECOMMENDED_BUFFER_BYTES: usize = 4 << 20;

pub struct Sockets {
    pub unicast: Arc<Socket>,
    /// Open only on a ring member, so that a leaf's link carries no entries.
    pub multicast: Option<Socket>,
}

/// A set of the [`Sockets`] that may have datagrams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Readable {
    pub unicast: bool,
    pub multicast: bool,
}

impl Readable {
    pub const NONE: Self = Self { unicast: false, multicast: false };
    pub const ALL: Self = Self { unicast: true, multicast: true };
}

pub struct Network {
    pub sockets: Sockets,
    /// The other threads' descriptor table keeps the first socket bound, so a return to its address must reuse it.
    initial_socket: Arc<Socket>,
    pub sender: Outbound,
    receiver: Receiver,
    address: SocketAddr,
    multicast_address: Option<SocketAddr>,
    options: SocketOptions,
    /// As the kernel reports it: twice the size that it has granted.
    kernel_buffer_bytes: usize,
    /// Kernel drops of the multicast sockets that are closed.
    earlier_drop_count: u64,
}

impl Network {
    pub fn bind_sockets(config: &Config) -> anyhow::Result<Self> {
        Self::create_network(config, None)
    }

    /// Moves to `config.node.address`, with new sessions and counters. After an error, nothing has changed.
    pub fn rebind_sockets(&mut self, config: &Config) -> anyhow::Result<()> {
        let mut network = Self::create_network(config, Some(Arc::clone(&self.initial_socket)))?;
        network.sender.set_offload_allowed(self.sender.is_offload_allowed());
        *self = network;
        Ok(())
    }

    /// Binds `config.node.address` too, and returns that socket as a network of its own.
    pub fn bind_further_socket(&self, config: &Config) -> anyhow::Result<Self> {
        Self::create_network(config, Some(Arc::clone(&self.initial_socket)))
    }

    fn create_network(config: &Config, initial_socket: Option<Arc<Socket>>) -> anyhow::Result<Self> {
        let (file, requested_address) = (&config.file, config.node.address);
        let options = SocketOptions {
            buffer_bytes: file.tuning.socket_buffer_bytes,
            uses_offload: file.tuning.segmentation_offload,
        };
        let unicast = match &initial_socket {
            Some(socket) if socket.local_addr()?.as_socket() == Some(requested_address) => Arc::clone(socket),
            _ => socket::bind_unicast_socket(requested_address, options)
                .map(Arc::new)
                .with_context(|| format!("cannot bind the UDP address {requested_address}"))?,
        };
        let address = unicast.local_addr()?.as_socket().expect("a UDP socket has an IP address");
        if let Err(error) = check_mtu(config) {
            tracing::warn!(%error, "large datagrams will be fragmented, which is slow");
        }
        if let Some(group) = file.multicast_address {
            // The second call only detects at the start what would otherwise fail at the first promotion.
            socket::enable_multicast_sends(&unicast, address.ip(), file.tuning.multicast_ttl)
                .and_then(|()| socket::bind_multicast_socket(group, address.ip(), options))
                .with_context(|| format!("multicast_address = \"{group}\": cannot join the group"))?;
        }
        let kernel_buffer_bytes = unicast.recv_buffer_size()?;
        if kernel_buffer_bytes / 2 < options.buffer_bytes.min(RECOMMENDED_BUFFER_BYTES) {
            tracing::warn!(
                requested_bytes = options.buffer_bytes,
                granted_bytes = kernel_buffer_bytes / 2,
                "the UDP receive buffer is small, which limits throughput; raise net.core.rmem_max and wmem_max"
            );
        }
        let uses_gso = options.uses_offload && socket::is_gso_supported(&unicast);
        let multicast_ttl = file.multicast_address.map(|_| file.tuning.multicast_ttl);
        let create_sender = || {
            let socket = SendSocket::new(Arc::clone(&unicast), options, multicast_ttl);
            Sender::new(socket, Sealer::new(config.keys[0], address), uses_gso)
        };
        let mut sender = Outbound::new(create_sender);
        let shaper = file.shaper.as_ref().map(|section| {
            tracing::warn!(shaper = ?section, "the test shaper is on and impairs traffic between daemons");
            let seed = (config.node.name.bytes())
                .fold(section.seed, |seed, byte| fastrand::Rng::with_seed(seed ^ u64::from(byte)).u64(..));
            let mut seeds = fastrand::Rng::with_seed(!seed);
            sender.update_senders(|sender| sender.loss_rules = Some(LossRules::new(0.0, seeds.u64(..))));
            Shaper::new(section, seed)
        });
        Ok(Self {
            initial_socket: initial_socket.unwrap_or_else(|| Arc::clone(&unicast)),
            sockets: Sockets { unicast, multicast: None },
            sender,
            receiver: Receiver::new(Opener::new(config.keys.clone(), address), shaper),
            address,
            multicast_address: file.multicast_address,
            options,
            kernel_buffer_bytes,
            earlier_drop_count: 0,
        })
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns how many payload bytes the socket can queue. The kernel charges each packet's whole allocation,
    /// which is up to 4 KiB for 1,500 bytes.
    pub fn get_usable_buffer_bytes(&self) -> usize {
        self.kernel_buffer_bytes / 3
    }

    /// Reads each `readable` socket once. `handle` gets each datagram that is authentic and due, with the time and
    /// its source, and the means to answer it. Returns the sockets that may have more.
    pub fn receive_datagrams(
        &mut self,
        readable: Readable,
        mut handle: impl FnMut(Time, SocketAddr, &[u8], &mut Outbound),
    ) -> Readable {
        let Self { sockets, sender, receiver, .. } = self;
        let mut handle = |now, source, datagram: &[u8]| handle(now, source, datagram, sender);
        // Multicast first: its entries precede the token that refers to them.
        let multicast = (sockets.multicast.as_ref().filter(|_| readable.multicast))
            .is_some_and(|socket| receiver.receive_datagrams(Some(socket.as_fd()), Some(self.address), &mut handle));
        let unicast = receiver.receive_datagrams(readable.unicast.then(|| sockets.unicast.as_fd()), None, &mut handle);
        receiver.rejections.send_notices(&sockets.unicast);
        Readable { unicast, multicast }
    }

    /// Follows [`Self::receive_datagrams`]. See [`Rejections::exchange_marks`].
    #[inline]
    pub fn exchange_marks(&mut self, node: &mut Node) {
        self.receiver.rejections.exchange_marks(&self.sockets.unicast, node);
    }

    pub fn get_rejections(&self) -> &Rejections {
        &self.receiver.rejections
    }

    /// Returns how long the oldest datagram since the previous call had waited in its socket.
    pub fn take_read_delay(&mut self) -> Option<Duration> {
        self.receiver.read_delay.take()
    }

    /// Returns when to call [`Self::receive_datagrams`] even if no socket is readable.
    pub fn get_deadline(&self) -> Time {
        self.receiver.get_deadline()
    }

    /// Joins or leaves the multicast group, if one is configured.
    pub fn set_multicast_membership(&mut self, is_member: bool) {
        self.earlier_drop_count += self.sockets.multicast.take().as_ref().map_or(0, get_drop_count);
        if let Some(group) = self.multicast_address.filter(|_| is_member) {
            self.sockets.multicast = socket::bind_multicast_socket(group, self.address.ip(), self.options)
                .inspect_err(|error| tracing::error!(%group, %error, "cannot join the multicast group"))
                .ok();
        }
    }

    /// The first key encrypts.
    pub fn set_cluster_keys(&mut self, keys: Vec<ClusterKey>) {
        self.sender.update_senders(|sender| sender.sealer.set_cluster_key(keys[0]));
        self.receiver.opener.set_cluster_keys(keys);
    }

    /// See [`Opener::compact_idle_sessions`].
    pub fn compact_idle_sessions(&mut self) {
        self.receiver.opener.compact_idle_sessions();
    }

    pub fn set_shaper_rules(&mut self, rules: &[ShaperRule]) -> anyhow::Result<()> {
        let Some(shaper) = &mut self.receiver.shaper else {
            bail!("the configuration has no [shaper] table, so the shaper's rules cannot be set");
        };
        for ShaperRule { loss_percent, .. } in rules {
            ensure!((0.0..=100.0).contains(loss_percent), "loss_percent = {loss_percent}: expected 0 to 100");
        }
        shaper.loss_rules.set_rules(rules, Direction::Inbound);
        self.sender.update_senders(|sender| {
            sender.loss_rules.iter_mut().for_each(|loss_rules| loss_rules.set_rules(rules, Direction::Outbound))
        });
        tracing::warn!(rule_count = rules.len(), "the test shaper's rules changed");
        Ok(())
    }

    pub fn get_counters(&self) -> NetworkCounters {
        let sockets = self.sockets.multicast.iter().chain([&*self.sockets.unicast]);
        let [direct, fan_out] = self.sender.get_counters();
        NetworkCounters {
            sent_datagram_count: direct.sent_datagram_count + fan_out.sent_datagram_count,
            sent_bytes: direct.sent_bytes + fan_out.sent_bytes,
            send_failure_count: direct.send_failure_count + fan_out.send_failure_count,
            kernel_drop_count: self.earlier_drop_count + sockets.map(get_drop_count).sum::<u64>(),
            shaper_drop_count: direct.shaper_drop_count
                + fan_out.shaper_drop_count
                + self.receiver.shaper.as_ref().map_or(0, |shaper| shaper.drop_count),
            receive_buffer_bytes: self.kernel_buffer_bytes as u64 / 2,
            ..self.receiver.counters.clone()
        }
    }
}

/// Fails for an `mtu` above that of the routes to most of the other machines. That does not prevent a start, because a
/// route's MTU can be a cached value of a path that has been repaired.
fn check_mtu(config: &Config) -> anyhow::Result<()> {
    let (own_ip, mtu) = (config.node.address.ip(), config.get_mtu());
    let peers = config.node.hosts.iter().filter_map(|host| host.address).filter(|peer| peer.ip() != own_ip);
    let mut routes: Vec<_> =
        peers.filter_map(|peer| Some((socket::find_route_mtu(own_ip, peer).ok()?, peer))).collect();
    routes.sort_unstable();
    if let Some(&(route_mtu, peer)) = routes.get(routes.len() / 2) {
        ensure!(
            mtu <= route_mtu,
            "mtu = {mtu}: the route to {peer} has an MTU of {route_mtu}; set mtu = {route_mtu} on all hosts"
        );
    }
    Ok(())
}
