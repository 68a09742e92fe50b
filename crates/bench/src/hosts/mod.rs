//! The hosts of one run. Each executes the same steps on its own daemons and clients, and they exchange only data.
//!
//! Every other host has one TCP connection to host 0. A run on one host is a group with no connection.

mod clock_offset;
mod transfer;

use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nix::sys::socket::{Backlog, listen, setsockopt, sockopt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::args::HostArgs;
use crate::channel::{read_message, wait_for_message, write_message};
use crate::cluster::Placement;
use crate::interrupt::{run_interruptibly, wait_until};

/// How much later than the first host the last one may be started.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(300);
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// Hosts that host 0 serves at the same time.
const CONCURRENT_HOST_COUNT: usize = 16;
const KEEPALIVE_IDLE_S: u32 = 20;
const KEEPALIVE_INTERVAL_S: u32 = 5;

pub struct HostGroup {
    pub own_index: usize,
    /// Empty for a run on one host.
    addresses: Vec<IpAddr>,
    base_port: u16,
    /// The index of the peer and the connection to it, in index order.
    links: Vec<(usize, TcpStream)>,
}

#[derive(Serialize, Deserialize)]
struct Greeting {
    host_index: usize,
    /// The parameters that must be equal on all hosts.
    run_description: String,
}

impl HostGroup {
    /// Returns once every host has connected with an equal `run_description`.
    pub fn connect(args: &HostArgs, run_description: &str) -> Result<Self> {
        let (own_index, host_count) = (args.host_index.unwrap_or(0), args.hosts.len().max(1));
        ensure!(own_index < host_count, "--host-index is {own_index}, but --hosts has {host_count} entries");
        let addresses = args.hosts.iter().map(|host| resolve_host(host.trim())).collect::<Result<Vec<_>>>()?;
        let mut links = Vec::new();
        if host_count > 1 {
            let address = SocketAddr::new(addresses[0], args.base_port);
            let run_description = format!("{addresses:?} {run_description}");
            links = match own_index {
                0 => accept_hosts(address, host_count, &run_description)?,
                host_index => vec![(0, connect_to_first_host(address, &Greeting { host_index, run_description })?)],
            };
        }
        Ok(Self { own_index, addresses, base_port: args.base_port, links })
    }

    pub fn get_host_count(&self) -> usize {
        self.addresses.len().max(1)
    }

    /// Waits for every host, and returns the same result on each: `merge` over their values, in index order.
    pub fn combine_values<T: Serialize + DeserializeOwned>(
        &mut self,
        mut value: T,
        merge: impl Fn(T, T) -> T,
    ) -> Result<T> {
        if self.own_index > 0 {
            return self
                .for_each_link(|stream| write_message(stream, &value).and_then(|()| wait_for_message(stream)))?
                .pop()
                .context("no link");
        }
        for other in self.for_each_link(wait_for_message)? {
            value = merge(value, other);
        }
        self.for_each_link(|stream| write_message(stream, &value))?;
        Ok(value)
    }

    pub fn wait_for_hosts(&mut self) -> Result<()> {
        self.combine_values((), |(), ()| ())
    }

    fn for_each_link<T>(&mut self, mut exchange: impl FnMut(&mut TcpStream) -> Result<T>) -> Result<Vec<T>> {
        let links = self.links.iter_mut();
        links
            .map(|(index, stream)| exchange(stream).with_context(|| format!("lost the connection to host {index}")))
            .collect()
    }

    /// Puts daemon I on host I modulo the host count, with a key that host 0 generates for this run only.
    /// Returns `None` without `--hosts`.
    pub fn place_daemons(&mut self, daemon_count: usize) -> Result<Option<Placement>> {
        let host_count = self.addresses.len();
        if host_count == 0 {
            return Ok(None);
        }
        ensure!(daemon_count >= host_count, "daemon_count is {daemon_count}, but --hosts has {host_count} entries");
        let get_address = |index: usize| {
            let port = u16::try_from(usize::from(self.base_port) + 1 + index / host_count);
            Ok(SocketAddr::new(self.addresses[index % host_count], port.context("--base-port is too high")?))
        };
        Ok(Some(Placement {
            addresses: (0..daemon_count).map(get_address).collect::<Result<_>>()?,
            local_indices: (self.own_index..daemon_count).step_by(host_count).collect(),
            key: self.combine_values(ordercast_daemon::generate_key()?, |first_key, _| first_key)?,
        }))
    }
}

fn resolve_host(host: &str) -> Result<IpAddr> {
    let addresses = (host, 0).to_socket_addrs().with_context(|| format!("cannot resolve {host:?} in --hosts"))?;
    let address = addresses.map(|address| address.ip()).min_by_key(|ip| (ip.is_loopback(), *ip));
    address.with_context(|| format!("{host:?} in --hosts has no address"))
}

fn configure_stream(stream: &TcpStream) -> Result<()> {
    stream.set_nodelay(true)?;
    setsockopt(stream, sockopt::KeepAlive, &true)?;
    setsockopt(stream, sockopt::TcpKeepIdle, &KEEPALIVE_IDLE_S)?;
    Ok(setsockopt(stream, sockopt::TcpKeepInterval, &KEEPALIVE_INTERVAL_S)?)
}

fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    let listener = TcpListener::bind(address)?;
    // All hosts can connect at once, and the kernel resets some connections beyond the default backlog of 128.
    listen(&listener, Backlog::MAXALLOWABLE)?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

fn accept_hosts(address: SocketAddr, host_count: usize, run_description: &str) -> Result<Vec<(usize, TcpStream)>> {
    let listener = bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
    let mut links: Vec<(usize, TcpStream)> = Vec::new();
    let is_complete = wait_until(CONNECT_TIMEOUT, || {
        while links.len() + 1 < host_count {
            let (mut stream, peer) = match listener.accept() {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                result => result?,
            };
            configure_stream(&stream)?;
            stream.set_read_timeout(Some(GREETING_TIMEOUT))?;
            let greeting: Greeting =
                read_message(&mut stream).with_context(|| format!("invalid greeting from {peer}"))?;
            stream.set_read_timeout(None)?;
            let index = greeting.host_index;
            if greeting.run_description != run_description {
                bail!("host {index} has another workload, host list or daemon configuration than host 0");
            }
            let is_new = (1..host_count).contains(&index) && links.iter().all(|(other, _)| *other != index);
            ensure!(is_new, "{peer} has --host-index {index}, which another host has too");
            links.push((index, stream));
        }
        Ok(true)
    })?;
    links.sort_by_key(|(index, _)| *index);
    let missing: Vec<_> = (1..host_count).filter(|index| links.iter().all(|(other, _)| other != index)).collect();
    ensure!(is_complete, "the hosts {missing:?} did not connect within {CONNECT_TIMEOUT:?}");
    Ok(links)
}

fn connect_to_first_host(address: SocketAddr, greeting: &Greeting) -> Result<TcpStream> {
    let mut result = Err(anyhow::anyhow!("no attempt"));
    wait_until(CONNECT_TIMEOUT, || {
        result = run_interruptibly(move || Ok(TcpStream::connect_timeout(&address, GREETING_TIMEOUT)?));
        Ok(result.is_ok())
    })?;
    let mut stream = result.with_context(|| format!("cannot connect to host 0 at {address}"))?;
    configure_stream(&stream)?;
    write_message(&mut stream, greeting)?;
    Ok(stream)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hundreds_of_hosts_can_connect_before_the_first_is_accepted() {
        let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let max_backlog: usize =
            std::fs::read_to_string("/proc/sys/net/core/somaxconn").unwrap().trim().parse().unwrap();
        for _ in 0..max_backlog.min(400) {
            TcpStream::connect_timeout(&listener.local_addr().unwrap(), GREETING_TIMEOUT).unwrap();
        }
    }
}
