//! Resolves the host names in the configuration again, on a thread of its own. See `journal/network-changes.md`.
//!
//! An active daemon gets its peers' addresses from the cluster, so it needs few lookups. One that is cut off, or that
//! refuses or is refused by another, may have outdated addresses, and needs many.

use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Duration;

use ordercast_core::Time;

use crate::config::{Endpoint, RESOLVER_THREAD_COUNT, resolve_endpoints};

const INTERVAL: Duration = Duration::from_secs(5);
/// Applies during the first `URGENT_DURATION` of a need for lookups, so that a lasting fault does not overload DNS.
const URGENT_INTERVAL: Duration = Duration::from_millis(900);
const URGENT_DURATION: Duration = Duration::from_secs(30);

/// A daemon's name, and its address as written.
type Request = (String, Endpoint);

pub struct Lookup {
    pub request: Request,
    pub candidates: anyhow::Result<Vec<SocketAddr>>,
}

/// Selects the endpoints of each round of lookups.
#[derive(Default)]
struct Schedule {
    started_at: Time,
    urgent_since: Option<Time>,
    next_index: usize,
}

impl Schedule {
    fn select_requests(&mut self, now: Time, endpoints: &[Request], urgent_names: &[&str]) -> Vec<Request> {
        self.urgent_since = (!urgent_names.is_empty()).then(|| self.urgent_since.unwrap_or(now));
        let is_recent = self.urgent_since.is_some_and(|since| now - since < URGENT_DURATION);
        if now < self.started_at + if is_recent { URGENT_INTERVAL } else { INTERVAL } {
            return Vec::new();
        }
        self.started_at = now;
        let (mut requests, other_requests): (Vec<_>, Vec<_>) = (endpoints.iter())
            .filter(|(_, endpoint)| !endpoint.is_literal())
            .partition(|(name, _)| urgent_names.contains(&name.as_str()));
        requests.truncate(RESOLVER_THREAD_COUNT / 2);
        let round_count = if urgent_names.is_empty() { 1 } else { RESOLVER_THREAD_COUNT };
        for _ in 0..other_requests.len().min(round_count - requests.len()) {
            self.next_index = (self.next_index + 1) % other_requests.len();
            requests.push(other_requests[self.next_index]);
        }
        requests.into_iter().cloned().collect()
    }
}

/// Dropping it ends the thread after its current round.
pub struct Resolver {
    requests: SyncSender<Vec<Request>>,
    lookups: Receiver<Vec<Lookup>>,
    is_busy: bool,
    schedule: Schedule,
}

impl Resolver {
    pub fn spawn_thread(now: Time) -> io::Result<Self> {
        let (requests, request_receiver) = mpsc::sync_channel::<Vec<Request>>(1);
        let (lookup_sender, lookups) = mpsc::sync_channel(1);
        thread::Builder::new().name("resolver".to_owned()).spawn(move || {
            for requests in request_receiver {
                let results = resolve_endpoints(&Vec::from_iter(requests.iter().map(|(_, endpoint)| endpoint)));
                let lookups =
                    requests.into_iter().zip(results).map(|(request, candidates)| Lookup { request, candidates });
                _ = lookup_sender.send(lookups.collect());
            }
        })?;
        Ok(Self { requests, lookups, is_busy: false, schedule: Schedule { started_at: now, ..Schedule::default() } })
    }

    /// Returns the lookups that have ended, and starts those that are due. It never blocks.
    /// `urgent_names` are the daemons whose addresses are most likely outdated.
    pub fn poll_lookups(&mut self, now: Time, endpoints: &[Request], urgent_names: &[&str]) -> Vec<Lookup> {
        let lookups = self.lookups.try_recv().unwrap_or_default();
        self.is_busy &= lookups.is_empty();
        if !self.is_busy {
            let requests = self.schedule.select_requests(now, endpoints, urgent_names);
            self.is_busy = !requests.is_empty() && self.requests.try_send(requests).is_ok();
        }
        lookups
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Returns the names of the lookups during `duration_s`, for a daemon among 400.
    fn list_lookups(urgent_names: &[&str], duration_s: u64) -> Vec<String> {
        let build_request = |index| (format!("h{index}"), Endpoint::parse(&format!("h{index}.invalid"), 1).unwrap());
        let (endpoints, mut schedule) = (Vec::from_iter((0..400).map(build_request)), Schedule::default());
        let times = (1..=2 * duration_s).map(|step| Time(0) + Duration::from_millis(500 * step));
        times.flat_map(|now| schedule.select_requests(now, &endpoints, urgent_names)).map(|(name, _)| name).collect()
    }

    #[test]
    fn urgent_rounds_cover_every_host_and_then_slow_down() {
        let names = list_lookups(&["h7"], 30);
        assert_eq!(BTreeSet::from_iter(&names).len(), 400);
        assert_eq!(names.iter().filter(|name| *name == "h7").count(), 30);
        assert_eq!(list_lookups(&["h7"], 130).len(), (30 + 20) * RESOLVER_THREAD_COUNT);
    }

    #[test]
    fn active_daemon_resolves_one_name_per_interval() {
        assert_eq!(BTreeSet::from_iter(list_lookups(&[], 100)).len(), 20);
    }
}
