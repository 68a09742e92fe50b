//! Parsing and resolving the address of one daemon.

use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::thread;

use anyhow::{anyhow, bail, ensure};

/// With one thread, 400 names take 400 DNS round trips.
pub(crate) const RESOLVER_THREAD_COUNT: usize = 16;

/// An address as the file has it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Endpoint {
    Literal(SocketAddr),
    Dns { host_name: String, port: u16 },
}

impl Endpoint {
    pub fn parse(text: &str, default_port: u16) -> anyhow::Result<Self> {
        let text = text.trim();
        let unbracketed = text.strip_prefix('[').and_then(|text| text.strip_suffix(']')).unwrap_or(text);
        if let Ok(address) = text.parse().or_else(|_| unbracketed.parse().map(|ip| SocketAddr::new(ip, default_port))) {
            return Ok(Self::Literal(address));
        }
        let (host_name, port) = match text.rsplit_once(':') {
            Some((host_name, port)) => (
                host_name,
                port.parse().ok().filter(|&port| port != 0).ok_or_else(|| anyhow!("{port:?} is not a port number"))?,
            ),
            None => (text, default_port),
        };
        // The resolver would read "010.0.0.1" as octal and "10.1" as 10.0.0.1.
        let is_numeric = host_name.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
        let is_invalid =
            |character: char| character.is_control() || character.is_whitespace() || ":/,[]".contains(character);
        ensure!(
            !is_numeric && !host_name.contains(is_invalid),
            "expected a host name, or an IP address without leading zeros"
        );
        Ok(Self::Dns { host_name: host_name.to_owned(), port })
    }

    pub fn is_literal(&self) -> bool {
        matches!(self, Self::Literal(_))
    }

    /// May block on DNS.
    pub fn resolve_candidates(&self) -> anyhow::Result<Vec<SocketAddr>> {
        match self {
            Self::Literal(address) => Ok(vec![*address]),
            Self::Dns { host_name, port } => Ok((host_name.as_str(), *port).to_socket_addrs()?.collect()),
        }
    }
}

/// Returns the result of [`Endpoint::resolve_candidates`] for each of `endpoints`.
pub(crate) fn resolve_endpoints(endpoints: &[&Endpoint]) -> Vec<anyhow::Result<Vec<SocketAddr>>> {
    let resolve_chunk =
        |chunk: &[&Endpoint]| Vec::from_iter(chunk.iter().map(|endpoint| endpoint.resolve_candidates()));
    if endpoints.iter().filter(|endpoint| !endpoint.is_literal()).count() <= 1 {
        return resolve_chunk(endpoints);
    }
    thread::scope(|scope| {
        let threads: Vec<_> = (endpoints.chunks(endpoints.len().div_ceil(RESOLVER_THREAD_COUNT)))
            .map(|chunk| (chunk, thread::Builder::new().spawn_scoped(scope, move || resolve_chunk(chunk))))
            .collect();
        let results = threads.into_iter().flat_map(|(chunk, thread)| match thread {
            Ok(thread) => thread.join().expect("resolve_candidates does not panic"),
            Err(_) => resolve_chunk(chunk),
        });
        results.collect()
    })
}

/// Selects independently of the resolver's order, so that all daemons agree.
pub(super) fn select_address(candidates: &[SocketAddr], is_ipv4: bool) -> anyhow::Result<SocketAddr> {
    let of_version = candidates.iter().filter(|address| address.is_ipv4() == is_ipv4);
    let Some(&address) = of_version.min_by_key(|address| (address.ip().is_loopback(), **address)) else {
        bail!("the host has no IPv{} address, and all hosts must use one IP version", if is_ipv4 { 4 } else { 6 });
    };
    let ip = address.ip();
    ensure!(
        !ip.is_unspecified() && !ip.is_multicast() && ip != Ipv4Addr::BROADCAST && address.port() != 0,
        "{address} is not a unicast address and port that other daemons can send to"
    );
    Ok(address)
}

/// Like [`select_address`], for a host that the daemon at `own_address` must be able to reach.
pub(crate) fn select_reachable_address(
    candidates: &[SocketAddr],
    own_address: SocketAddr,
) -> anyhow::Result<SocketAddr> {
    let address = select_address(candidates, own_address.is_ipv4())?;
    ensure!(
        address.ip().is_loopback() == own_address.ip().is_loopback(),
        "this daemon's address {own_address} cannot reach {address}, because only one of them is a loopback address; \
         check /etc/hosts, or write IP addresses"
    );
    Ok(address)
}
