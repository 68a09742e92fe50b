//! One survey: which daemon to ask next, and the reports so far.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::SocketAddr;
use std::time::Duration;

use ordercast_core::Time;
use ordercast_wire::limits::MAX_DAEMON_COUNT;

use super::{Request, Response};
use crate::admin::{Incompatibility, Report, SurveyEntry, SurveyError, Topic};

/// Requests leave in small batches, and a large response delays the next, so that the responses displace no token.
const BATCH_REQUEST_COUNT: usize = 8;
const BATCH_INTERVAL: Duration = Duration::from_millis(2);
const TIME_PER_BYTE: Duration = Duration::from_nanos(25);
const MAX_ATTEMPT_COUNT: u8 = 4;
/// Below the time for which a client waits for the reply to a query.
const TIMEOUT: Duration = Duration::from_secs(8);

struct Attempt {
    due_at: Time,
    name: String,
    address: SocketAddr,
    /// The requests so far.
    count: u8,
}

pub struct Round {
    id: u64,
    pub started_at: Time,
    topic: Topic,
    entries: BTreeMap<String, SurveyEntry>,
    /// Each name and address that has had an attempt.
    destinations: HashSet<(String, SocketAddr)>,
    /// The ring members that are asked for the addresses that the cluster uses.
    non_voter_sources: Vec<String>,
    /// By `due_at`.
    attempts: VecDeque<Attempt>,
    retry_interval: Duration,
    batch_at: Time,
}

impl Round {
    pub fn new(now: Time, id: u64, topic: Topic, non_voter_sources: Vec<String>, retry_interval: Duration) -> Self {
        let (entries, destinations, attempts) = Default::default();
        Self {
            id,
            started_at: now,
            topic,
            entries,
            destinations,
            non_voter_sources,
            attempts,
            retry_interval,
            batch_at: now,
        }
    }

    /// A daemon is asked at each of its addresses, because DNS, the file and the cluster can each have an outdated one.
    /// Its entry has the first.
    pub fn add_daemon(&mut self, name: String, address: Option<SocketAddr>) {
        if self.entries.len().max(self.destinations.len()) >= 2 * MAX_DAEMON_COUNT {
            return;
        }
        let entry = self.entries.entry(name.clone());
        let entry = entry.or_insert_with(|| SurveyEntry {
            name: name.clone(),
            address: None,
            result: Err(SurveyError::NoAddress),
        });
        let Some(address) = address.filter(|&address| self.destinations.insert((name.clone(), address))) else {
            return;
        };
        if entry.address.is_none() {
            (entry.address, entry.result) = (Some(address), Err(SurveyError::Unreachable));
        }
        self.attempts.push_front(Attempt { due_at: self.started_at, name, address, count: 0 });
    }

    /// Each addressee has its own id, because two names can have one address, whose daemon caches responses by id.
    pub fn compute_request_id(&self, addressee: &str) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one((self.id, addressee))
    }

    /// Whether only repeated requests remain.
    pub fn has_asked_every_daemon(&self) -> bool {
        self.attempts.front().is_none_or(|attempt| attempt.count > 0)
    }

    pub fn record_bytes(&mut self, byte_count: usize) {
        self.batch_at = self.batch_at + TIME_PER_BYTE * byte_count as u32;
    }

    /// The source can differ from the request's destination: a daemon with a pending move answers from its old address.
    pub fn handle_response(&mut self, response: Response) {
        let Response { addressee, name, non_voters, report, .. } = response;
        let Some(entry) =
            self.entries.get_mut(&addressee).filter(|entry| entry.address.is_some() && entry.result.is_err())
        else {
            return;
        };
        if name != addressee {
            entry.result = Err(SurveyError::OtherDaemon(name));
            return;
        }
        entry.result = Ok(report);
        non_voters.into_iter().for_each(|(name, address)| self.add_daemon(name, Some(address)));
    }

    pub fn iterate_reports(&self) -> impl Iterator<Item = &Report> {
        self.entries.values().filter_map(|entry| entry.result.as_ref().ok())
    }

    /// Returns the requests that are due, each with its destination.
    pub fn poll_requests(&mut self, now: Time) -> Vec<(SocketAddr, Request)> {
        let mut requests = Vec::new();
        while let Some(attempt) = self.attempts.front() {
            let address = self.entries[&attempt.name].result.is_err().then_some(attempt.address);
            if address.is_some() && (now < attempt.due_at.max(self.batch_at) || requests.len() == BATCH_REQUEST_COUNT) {
                break;
            }
            let Attempt { name, count, .. } = self.attempts.pop_front().expect("the queue has a first attempt");
            if let Some(address) = address.filter(|_| count < MAX_ATTEMPT_COUNT) {
                let (topic, needs_non_voters) = (self.topic.clone(), self.non_voter_sources.contains(&name));
                let id = self.compute_request_id(&name);
                requests.push((address, Request { id, addressee: name.clone(), topic, needs_non_voters }));
                self.attempts.push_back(Attempt { due_at: now + self.retry_interval, name, address, count: count + 1 });
            }
        }
        if !requests.is_empty() {
            self.batch_at = now + BATCH_INTERVAL;
        }
        requests
    }

    /// Returns when to call [`Self::poll_requests`] again, or `None` if the survey has ended.
    pub fn get_deadline(&self, now: Time) -> Option<Time> {
        let attempt = self.attempts.iter().find(|attempt| self.entries[&attempt.name].result.is_err());
        let attempt = attempt.filter(|_| now < self.started_at + TIMEOUT)?;
        Some(attempt.due_at.max(self.batch_at))
    }

    /// Returns the entries by name. `incompatible_peers` explain some of the missing reports.
    pub fn finish_round(self, incompatible_peers: &BTreeMap<SocketAddr, Incompatibility>) -> Vec<SurveyEntry> {
        let explain_entry =
            |entry: SurveyEntry| match entry.address.and_then(|address| incompatible_peers.get(&address)) {
                Some(&cause) if entry.result.is_err() => {
                    SurveyEntry { result: Err(SurveyError::Incompatible(cause)), ..entry }
                }
                _ => entry,
            };
        self.entries.into_values().map(explain_entry).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn survey_of_the_largest_cluster_is_paced_and_retries_only_silent_daemons() {
        let mut round = Round::new(Time(0), 1, Topic::Summary, Vec::new(), Duration::from_millis(100));
        for port in 0..MAX_DAEMON_COUNT as u16 {
            round.add_daemon(format!("{port:04}"), Some(([127, 0, 0, 1], port).into()));
        }
        let (mut now, mut request_counts) = (Time(0), vec![0; MAX_DAEMON_COUNT]);
        while let Some(deadline) = round.get_deadline(now) {
            now = deadline;
            let requests = round.poll_requests(now);
            assert!(requests.len() <= BATCH_REQUEST_COUNT);
            for (address, Request { id, addressee, .. }) in requests {
                let request_count = &mut request_counts[usize::from(address.port())];
                *request_count += 1;
                // A quarter of the daemons never answers, and another quarter answers each of the first three attempts.
                if *request_count == address.port() % 4 {
                    let (name, report) = (addressee.clone(), Report::BeginTraffic);
                    round.handle_response(Response { id, addressee, name, non_voters: Vec::new(), report });
                }
            }
        }
        assert_eq!(request_counts, [4, 1, 2, 3].repeat(MAX_DAEMON_COUNT / 4));
        let has_reports = Vec::from_iter(round.finish_round(&BTreeMap::new()).iter().map(|entry| entry.result.is_ok()));
        assert_eq!(has_reports, [false, true, true, true].repeat(MAX_DAEMON_COUNT / 4));
    }
}
