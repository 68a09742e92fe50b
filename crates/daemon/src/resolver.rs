//! Resolves the host names in the configuration again, on other threads. See `journal/network-changes.md`.
//!
//! An active daemon gets its peers' addresses from the cluster, so it needs few lookups. One that is cut off, or that
//! refuses or is refused by another, may have outdated addresses, and needs many.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Duration;

use anyhow::anyhow;
use ordercast_core::Time;

use crate::config::{
    Endpoint, LOOKUP_TIMEOUT, LookupResult, MAX_RESOLVER_THREAD_COUNT, RESOLVER_THREAD_COUNT, run_lookups,
};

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

/// Rounds overlap, and each result is reported by itself, so a slow lookup delays no other name.
pub struct Resolver {
    resolve: fn(&Endpoint) -> LookupResult,
    /// The requests without a result, each with its deadline. At most [`MAX_RESOLVER_THREAD_COUNT`].
    pending: HashMap<Request, Time>,
    sender: SyncSender<(Endpoint, LookupResult)>,
    results: Receiver<(Endpoint, LookupResult)>,
    schedule: Schedule,
}

impl Resolver {
    pub fn new(now: Time, resolve: fn(&Endpoint) -> LookupResult) -> Self {
        let (sender, results) = mpsc::sync_channel(MAX_RESOLVER_THREAD_COUNT);
        let schedule = Schedule { started_at: now, ..Schedule::default() };
        Self { resolve, pending: HashMap::new(), sender, results, schedule }
    }

    /// Returns the lookups that have ended, and starts those that are due. It never blocks.
    pub fn poll_lookups(&mut self, now: Time, endpoints: &[Request], priorities: Priorities) -> Vec<Lookup> {
        let mut lookups = Vec::from_iter(self.results.try_iter().filter_map(|(endpoint, candidates)| {
            let (request, _) = self.pending.extract_if(|request, _| request.1 == endpoint).next()?;
            Some(Lookup { request, candidates })
        }));
        lookups.extend(self.pending.extract_if(|_, deadline| *deadline <= now).map(|(request, _)| Lookup {
            request,
            candidates: Err(anyhow!("the lookup has not ended within {LOOKUP_TIMEOUT:?}")),
        }));
        let mut requests = self.schedule.select_requests(now, endpoints, priorities);
        let mut pending_count = self.pending.len();
        requests.retain(|request| {
            // Lookups that hang must leave capacity for the urgent names, which include this daemon's own.
            let reserved_count = if priorities.urgent_names.contains(&&*request.0) { 0 } else { RESOLVER_THREAD_COUNT };
            let can_start =
                pending_count + reserved_count < MAX_RESOLVER_THREAD_COUNT && !self.pending.contains_key(request);
            pending_count += usize::from(can_start);
            can_start
        });
        if !requests.is_empty() && self.spawn_round(&requests).is_ok() {
            self.pending.extend(requests.into_iter().map(|request| (request, now + LOOKUP_TIMEOUT)));
        }
        lookups
    }

    fn spawn_round(&self, requests: &[Request]) -> io::Result<()> {
        let endpoints = Vec::from_iter(requests.iter().map(|(_, endpoint)| endpoint.clone()));
        let (sender, resolve) = (self.sender.clone(), self.resolve);
        let send_result = move |endpoint: &Endpoint| {
            _ = sender.send((endpoint.clone(), resolve(endpoint)));
            Ok(Vec::new())
        };
        let run_round = move || run_lookups(&Vec::from_iter(&endpoints), LOOKUP_TIMEOUT, LOOKUP_TIMEOUT, send_result);
        thread::Builder::new().name("resolver".to_owned()).spawn(run_round).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the names of the lookups during `duration_s`, for a daemon among 400.
    fn list_lookups(urgent_names: &[&str], duration_s: u64) -> Vec<String> {
        list_prioritized_lookups(Priorities { urgent_names, ..Priorities::default() }, duration_s)
    }

    fn build_requests() -> Vec<Request> {
        (0..400).map(|index| (format!("h{index}"), Endpoint::parse(&format!("h{index}.invalid"), 1).unwrap())).collect()
    }

    fn list_prioritized_lookups(priorities: Priorities, duration_s: u64) -> Vec<String> {
        let (endpoints, mut schedule) = (build_requests(), Schedule::default());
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

    #[test]
    fn urgent_name_is_looked_up_although_more_lookups_hang_than_can_be_pending() {
        let mut resolver = Resolver::new(Time(0), |_| {
            loop {
                thread::park();
            }
        });
        let endpoints = build_requests();
        let names = Vec::from_iter(endpoints.iter().map(|(name, _)| name.as_str()));
        let (unresolved_names, urgent_names) = names.split_at(399);
        for (round_number, urgent_names) in (1..).zip([&[], &[], &[], urgent_names]) {
            let priorities = Priorities { urgent_names, unresolved_names };
            resolver.poll_lookups(Time(0) + round_number * INTERVAL, &endpoints, priorities);
        }
        assert!(resolver.pending.contains_key(&endpoints[399]), "the urgent lookup has not started");
        assert!(resolver.pending.len() <= MAX_RESOLVER_THREAD_COUNT);
    }

    #[test]
    fn lookup_that_never_ends_delays_no_other_name_and_is_repeated_only_after_its_timeout() {
        let mut resolver = Resolver::new(Time(0), |endpoint| match endpoint {
            Endpoint::Dns { host_name, .. } if host_name == "slow" => loop {
                thread::park();
            },
            _ => Ok(Vec::new()),
        });
        let endpoints = ["fast", "slow"].map(|name| (name.to_owned(), Endpoint::parse(name, 1).unwrap()));
        let priorities = Priorities { urgent_names: &["fast"], unresolved_names: &["slow"] };
        let mut wait_for_lookups = |now, count| {
            let (started_at, mut names) = (std::time::Instant::now(), Vec::new());
            while names.len() < count {
                assert!(started_at.elapsed() < LOOKUP_TIMEOUT / 2, "only the lookups of {names:?} have ended");
                names.extend(resolver.poll_lookups(now, &endpoints, priorities).into_iter().map(|each| each.request.0));
                thread::sleep(Duration::from_millis(1));
            }
            names
        };
        for round_number in 1..=3 {
            assert_eq!(wait_for_lookups(Time(0) + round_number * INTERVAL, 1), ["fast"]);
        }
        assert_eq!(wait_for_lookups(Time(0) + INTERVAL + LOOKUP_TIMEOUT, 2), ["slow", "fast"]);
    }
}
