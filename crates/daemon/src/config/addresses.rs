//! Parsing and resolving the address of one daemon.

use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail, ensure};
use nix::sys::signal::SigSet;
use serde::Serialize;

/// With one thread, 400 names take 400 DNS round trips.
pub(crate) const RESOLVER_THREAD_COUNT: usize = 16;
/// While names wait for a thread, the number of threads doubles at this interval, because each lookup can take seconds.
const THREAD_GROWTH_INTERVAL: Duration = Duration::from_millis(250);
pub(crate) const MAX_RESOLVER_THREAD_COUNT: usize = 256;
/// For all lookups of a start or a round. With a silent name server, a successful lookup can take 5 s for each search domain.
pub(crate) const LOOKUP_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) type LookupResult = anyhow::Result<Vec<SocketAddr>>;

/// An address as the file has it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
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

/// Returns the result of [`Endpoint::resolve_candidates`] for each of `endpoints`, or an error after `timeout`.
/// The lookups start in the order of `endpoints`. Once the first one has ended, the others have `grace_period` left.
pub(crate) fn resolve_endpoints(
    endpoints: &[&Endpoint],
    timeout: Duration,
    grace_period: Duration,
) -> Vec<LookupResult> {
    run_lookups(endpoints, timeout, grace_period, Endpoint::resolve_candidates)
}

/// Like [`resolve_endpoints`], with another function for one lookup.
pub(crate) fn run_lookups(
    endpoints: &[&Endpoint],
    timeout: Duration,
    grace_period: Duration,
    resolve: impl Fn(&Endpoint) -> LookupResult + Clone + Send + 'static,
) -> Vec<LookupResult> {
    let mut results = Vec::from_iter(endpoints.iter().map(|&each| each.is_literal().then(|| resolve(each))));
    let requests = endpoints.iter().map(|&each| each.clone()).enumerate().filter(|(_, each)| !each.is_literal());
    let requests = Vec::from_iter(requests).into_iter();
    let mut missing_count = requests.len();
    let (sender, receiver) = mpsc::sync_channel(missing_count);
    let requests = Arc::new(Mutex::new(requests));
    let spawn_thread = || {
        let (requests, sender, resolve) = (Arc::clone(&requests), sender.clone(), resolve.clone());
        thread::Builder::new().name("lookup".to_owned()).spawn(move || {
            // A lookup can outlast `timeout`, and the daemon's own threads must receive every signal.
            _ = SigSet::all().thread_block();
            let take_request = || requests.lock().unwrap_or_else(PoisonError::into_inner).next();
            while take_request().is_some_and(|(index, endpoint)| sender.send((index, resolve(&endpoint))).is_ok()) {}
        })
    };
    let started_at = Instant::now();
    let (mut deadline, mut thread_count) = (started_at + timeout, 0);
    while missing_count > 0 && Instant::now() < deadline {
        if results[0].is_some() {
            deadline = deadline.min(Instant::now() + grace_period);
        }
        let target_count = (2 * thread_count).clamp(RESOLVER_THREAD_COUNT, MAX_RESOLVER_THREAD_COUNT);
        let new_count = target_count.min(missing_count).saturating_sub(thread_count);
        thread_count += (0..new_count).take_while(|_| spawn_thread().is_ok()).count();
        let growth_at = deadline.min(Instant::now() + THREAD_GROWTH_INTERVAL);
        while missing_count > 0
            && let Ok((index, result)) = receiver.recv_timeout(growth_at.saturating_duration_since(Instant::now()))
        {
            results[index] = Some(result);
            missing_count -= 1;
        }
    }
    let build_error = || Err(anyhow!("the lookup has not ended within {}s", started_at.elapsed().as_secs()));
    results.into_iter().map(|result| result.unwrap_or_else(build_error)).collect()
}

/// Selects independently of the resolver's order, so that all daemons agree.
pub(crate) fn select_address(candidates: &[SocketAddr], is_ipv4: bool) -> anyhow::Result<SocketAddr> {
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

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    fn build_endpoints(count: usize) -> Vec<Endpoint> {
        (0..count).map(|index| Endpoint::parse(&format!("h{index}.invalid"), 1).unwrap()).collect()
    }

    #[test]
    fn lookups_that_never_end_fail_at_the_timeout_and_spare_literal_addresses() {
        let endpoints = [build_endpoints(2), vec![Endpoint::parse("192.0.2.1", 1).unwrap()]].concat();
        let resolve = |endpoint: &Endpoint| {
            while !endpoint.is_literal() {
                thread::park();
            }
            endpoint.resolve_candidates()
        };
        let results = run_lookups(&Vec::from_iter(&endpoints), Duration::from_millis(10), LOOKUP_TIMEOUT, resolve);
        assert_eq!(Vec::from_iter(results.iter().map(Result::is_ok)), [false, false, true]);
        let timeout = Duration::from_secs(1 << 20);
        let results = run_lookups(&Vec::from_iter(endpoints.iter().rev()), timeout, Duration::from_millis(10), resolve);
        assert_eq!(Vec::from_iter(results.iter().map(Result::is_ok)), [true, false, false]);
    }

    #[test]
    fn first_lookup_can_outlast_the_grace_period() {
        let resolve = |_: &Endpoint| {
            thread::sleep(Duration::from_millis(100));
            Ok(Vec::new())
        };
        assert!(run_lookups(&Vec::from_iter(&build_endpoints(2)), LOOKUP_TIMEOUT, Duration::ZERO, resolve)[0].is_ok());
    }

    #[test]
    fn slow_lookups_do_not_wait_for_each_other() {
        let barrier = Arc::new(Barrier::new(100));
        let resolve = move |_: &Endpoint| {
            barrier.wait();
            Ok(Vec::new())
        };
        let results = run_lookups(&Vec::from_iter(&build_endpoints(100)), LOOKUP_TIMEOUT, LOOKUP_TIMEOUT, resolve);
        assert!(results.iter().all(Result::is_ok));
    }
}
