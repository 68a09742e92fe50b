//! Resolves the host names in the configuration again, on a thread of its own. See `journal/network-changes.md`.
//!
//! An active daemon gets its peers' addresses from the cluster, so it needs few lookups. One that is cut off, or that
//! refuses or is refused by another, may have outdated addresses, and needs many.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Duration;

use ordercast_core::Time;

use crate::config::{Endpoint, LOOKUP_TIMEOUT, RESOLVER_THREAD_COUNT, resolve_endpoints};

const INTERVAL: Duration = Duration::from_secs(5);
/// Applies during the first `URGENT_DURATION` of a need for lookups, so that a lasting fault does not overload DNS.
const URGENT_INTERVAL: Duration = Duration::from_millis(900);
const URGENT_DURATION: Duration = Duration::from_secs(30);
/// The names without an address in one round. Two rounds cover a majority of 400.
const MAX_UNRESOLVED_COUNT: usize = 128;

/// A daemon's name, and its address as written.
type Request = (String, Endpoint);

pub struct Lookup {
    pub request: Request,
    pub candidates: anyhow::Result<Vec<SocketAddr>>,
}

/// The daemons whose addresses are needed first.
#[derive(Clone, Copy, Default)]
pub struct Priorities<'a> {
    /// Their addresses are most likely outdated.
    pub urgent_names: &'a [&'a str],
    /// They have no address.
    pub unresolved_names: &'a [&'a str],
}

/// Selects the endpoints of each round of lookups.
#[derive(Default)]
struct Schedule {
    started_at: Time,
    urgent_since: Option<Time>,
    /// The unresolved, the urgent and all endpoints each take turns, so that none is passed over.
    next_indexes: [usize; 3],
}

impl Schedule {
    fn select_requests(&mut self, now: Time, endpoints: &[Request], priorities: Priorities) -> Vec<Request> {
        let Priorities { urgent_names, unresolved_names } = priorities;
        self.urgent_since = (!urgent_names.is_empty()).then(|| self.urgent_since.unwrap_or(now));
        let is_recent = self.urgent_since.is_some_and(|since| now - since < URGENT_DURATION);
        if now < self.started_at + if is_recent { URGENT_INTERVAL } else { INTERVAL } {
            return Vec::new();
        }
        self.started_at = now;
        let mut selected = BTreeSet::new();
        let mut select_next = |next_index: &mut usize, names: Option<&[&str]>, max_count: usize| {
            let names = names.map(HashSet::<_>::from_iter);
            let indexes = (0..endpoints.len()).map(|offset| (*next_index + offset) % endpoints.len());
            let indexes = indexes.filter(|index| {
                let (name, endpoint) = &endpoints[*index];
                let is_named = names.as_ref().is_none_or(|names| names.contains(&name.as_str()));
                is_named && !endpoint.is_literal() && !selected.contains(index)
            });
            let indexes = Vec::from_iter(indexes.take(max_count));
            *next_index = indexes.last().map_or(*next_index, |index| index + 1);
            selected.extend(&indexes);
            indexes.len()
        };
        let [unresolved_index, urgent_index, other_index] = &mut self.next_indexes;
        select_next(unresolved_index, Some(unresolved_names), MAX_UNRESOLVED_COUNT);
        let urgent_count = select_next(urgent_index, Some(urgent_names), RESOLVER_THREAD_COUNT / 2);
        select_next(other_index, None, if urgent_names.is_empty() { 1 } else { RESOLVER_THREAD_COUNT - urgent_count });
        selected.into_iter().map(|index: usize| endpoints[index].clone()).collect()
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
                let results = resolve_endpoints(
                    &Vec::from_iter(requests.iter().map(|(_, endpoint)| endpoint)),
                    LOOKUP_TIMEOUT,
                    LOOKUP_TIMEOUT,
                );
                let lookups =
                    requests.into_iter().zip(results).map(|(request, candidates)| Lookup { request, candidates });
                _ = lookup_sender.send(lookups.collect());
            }
        })?;
        Ok(Self { requests, lookups, is_busy: false, schedule: Schedule { started_at: now, ..Schedule::default() } })
    }

    /// Returns the lookups that have ended, and starts those that are due. It never blocks.
    pub fn poll_lookups(&mut self, now: Time, endpoints: &[Request], priorities: Priorities) -> Vec<Lookup> {
        let lookups = self.lookups.try_recv().unwrap_or_default();
        self.is_busy &= lookups.is_empty();
        if !self.is_busy {
            let requests = self.schedule.select_requests(now, endpoints, priorities);
            self.is_busy = !requests.is_empty() && self.requests.try_send(requests).is_ok();
        }
        lookups
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the names of the lookups during `duration_s`, for a daemon among 400.
    fn list_lookups(urgent_names: &[&str], duration_s: u64) -> Vec<String> {
        list_prioritized_lookups(Priorities { urgent_names, ..Priorities::default() }, duration_s)
    }

    fn list_prioritized_lookups(priorities: Priorities, duration_s: u64) -> Vec<String> {
        let build_request = |index| (format!("h{index}"), Endpoint::parse(&format!("h{index}.invalid"), 1).unwrap());
        let (endpoints, mut schedule) = (Vec::from_iter((0..400).map(build_request)), Schedule::default());
        let times = (1..=2 * duration_s).map(|step| Time(0) + Duration::from_millis(500 * step));
        times.flat_map(|now| schedule.select_requests(now, &endpoints, priorities)).map(|(name, _)| name).collect()
    }

    #[test]
    fn urgent_rounds_cover_every_host_and_then_slow_down() {
        let names = list_lookups(&["h7"], 30);
        assert_eq!(BTreeSet::from_iter(&names).len(), 400);
        assert_eq!(names.iter().filter(|name| *name == "h7").count(), 30);
        assert_eq!(list_lookups(&["h7"], 130).len(), (30 + 20) * RESOLVER_THREAD_COUNT);
    }

    #[test]
    fn every_name_is_looked_up_if_all_are_urgent_or_unresolved() {
        let names = Vec::from_iter((0..400).map(|index| format!("h{index}")));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        assert_eq!(BTreeSet::from_iter(list_lookups(&names, 150)).len(), 400);
        let priorities = Priorities { urgent_names: &[], unresolved_names: &names };
        assert_eq!(BTreeSet::from_iter(list_prioritized_lookups(priorities, 20)).len(), 400);
    }

    #[test]
    fn active_daemon_resolves_one_name_per_interval() {
        assert_eq!(BTreeSet::from_iter(list_lookups(&[], 100)).len(), 20);
    }
}
