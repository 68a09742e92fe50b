//! Measures which datagrams the paths to other daemons pass. See `journal/bug-1056-path-loses-full-datagrams.md`.
//!
//! Repeated retransmissions to a peer start a *search*, which tests ever lower [`DatagramLimit`]s. Each *attempt* sends
//! the candidate, and then as many bytes in small *reference* datagrams. It fails only if all of those arrive and the
//! candidate does not, which neither a slow peer nor a full queue causes.
//!
//! | State of a path | Ends when |
//! | --- | --- |
//! | Searching | A candidate arrives and becomes its limit, the peer is silent, or the attempts are inconclusive |
//! | Idle | [`IDLE_PERIOD`] has passed. A path with a limit then searches again, and any other is forgotten |
//!
//! Invariant: a limit lasts only while each search confirms it, or cannot refute it although the peer answers.

use std::net::SocketAddr;
use std::time::Duration;

use crate::Time;
use crate::format::datagram::{Control, DatagramLimit, ProbeTag, write_control};
use crate::format::status::Event;
use crate::transport::context::Context;

/// Unanswered transmissions of the same data, after which its path is measured.
pub(crate) const SUSPECT_TRANSMISSION_COUNT: u32 = 4;

const MAX_PATH_COUNT: usize = 8;
/// Of one candidate: the failed attempts that refute it, and all attempts after which the search is inconclusive.
const REFUTING_FAILURE_COUNT: u32 = 10;
const MAX_ATTEMPT_COUNT: u32 = 40;
const REFERENCE_BYTES: usize = 480;
const MAX_REFERENCE_COUNT: usize = 16;
/// The least time from one attempt to the next.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(40);
/// Between the markers that follow an attempt without a result.
const MARKER_INTERVAL: Duration = Duration::from_millis(100);
const MAX_SILENCE: Duration = Duration::from_secs(1);
const IDLE_PERIOD: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Search {
    candidate: DatagramLimit,
    attempt_count: u32,
    failure_count: u32,
    attempt_number: u32,
    attempted_at: Time,
    /// A bit for each reference datagram of the attempt that has no reply.
    missing_references: u32,
    /// Whether the attempt has left the path's queues. No other is sent before that.
    has_attempt_ended: bool,
    heard_at: Time,
}

struct Path {
    peer: SocketAddr,
    limit: DatagramLimit,
    /// `None` while the path is idle.
    search: Option<Search>,
    poll_at: Time,
}

#[derive(Default)]
pub(crate) struct PathMonitor {
    /// The requests for missing data that this daemon's channels have sent.
    pub repair_request_count: u64,
    paths: Vec<Path>,
    /// What this daemon's own paths pass. It applies at once, because an entry that is too large stalls the log.
    own_limit: DatagramLimit,
    /// That, intersected with the cluster's limit.
    limit: DatagramLimit,
}

impl Search {
    /// It starts with a marker, so a silent peer is sent no padding.
    fn new(context: &mut Context) -> Self {
        Self { attempt_number: context.random.u32(..), heard_at: context.now, ..Self::default() }
    }

    fn send_attempt(&mut self, context: &mut Context, peer: SocketAddr) {
        let (candidate, settings) = (self.candidate, &context.config.settings);
        let candidate_bytes = candidate.get_datagram_bytes(settings.max_datagram_bytes);
        // A filter on the size of a packet must drop this batch too.
        let segment_count =
            if candidate.allows_offload { settings.max_datagram_bytes / candidate_bytes + 1 } else { 1 };
        let probe = build_probe(ProbeTag::Candidate(candidate), candidate_bytes);
        context.output.begin_offload_probe(peer);
        (0..segment_count).for_each(|_| write_control(&probe, settings, candidate_bytes, context.output));
        let attempt_number = self.attempt_number.wrapping_add(1);
        let reference_count = (segment_count * candidate_bytes).div_ceil(REFERENCE_BYTES).min(MAX_REFERENCE_COUNT);
        for index in 0..reference_count as u8 {
            context.send_control(peer, &build_probe(ProbeTag::Reference { attempt_number, index }, REFERENCE_BYTES));
        }
        *self = Self {
            attempt_count: self.attempt_count + 1,
            attempt_number,
            attempted_at: context.now,
            missing_references: (1 << reference_count) - 1,
            has_attempt_ended: false,
            ..*self
        };
    }
}

fn build_probe(tag: ProbeTag, datagram_bytes: usize) -> Control {
    Control::build_padded(datagram_bytes, |padding| Control::LimitProbe { tag, padding })
}

impl Path {
    fn end_search(&mut self, context: &mut Context, limit: DatagramLimit) {
        if limit != self.limit {
            context.output.report_event(Event::PathLimit { peer: self.peer, limit });
        }
        *self = Self { limit, search: None, poll_at: context.now + IDLE_PERIOD, ..*self };
    }

    fn handle_reply(&mut self, context: &mut Context, tag: ProbeTag) {
        let Some(search) = &mut self.search else { return };
        search.heard_at = context.now;
        match tag {
            ProbeTag::Candidate(limit) if limit == search.candidate => return self.end_search(context, limit),
            _ if search.has_attempt_ended => return,
            ProbeTag::Marker { attempt_number } if attempt_number == search.attempt_number => {}
            ProbeTag::Reference { attempt_number, index } if attempt_number == search.attempt_number => {
                search.missing_references &= !1u32.wrapping_shl(index.into());
                if search.missing_references != 0 {
                    return;
                }
                search.failure_count += 1;
            }
            _ => return,
        }
        search.has_attempt_ended = true;
        self.poll_at = search.attempted_at + ATTEMPT_INTERVAL;
    }

    fn handle_timeout(&mut self, context: &mut Context) {
        let search = self.search.get_or_insert_with(|| Search::new(context));
        self.poll_at = context.now + MARKER_INTERVAL;
        if context.now - search.heard_at > MAX_SILENCE {
            return self.end_search(context, DatagramLimit::default());
        }
        if !search.has_attempt_ended {
            let tag = ProbeTag::Marker { attempt_number: search.attempt_number };
            return context.send_control(self.peer, &Control::LimitProbe { tag, padding: Vec::new() });
        }
        if search.failure_count == REFUTING_FAILURE_COUNT
            && let Some(candidate) = search.candidate.find_fallback(context.config.settings.max_datagram_bytes)
        {
            *search = Search { candidate, attempt_count: 0, failure_count: 0, ..*search };
        }
        if search.failure_count == REFUTING_FAILURE_COUNT || search.attempt_count == MAX_ATTEMPT_COUNT {
            return self.end_search(context, self.limit);
        }
        search.send_attempt(context, self.peer);
    }
}

impl PathMonitor {
    #[inline]
    pub fn get_limit(&self) -> DatagramLimit {
        self.limit
    }

    pub fn get_own_limit(&self) -> DatagramLimit {
        self.own_limit
    }
}

impl Context<'_> {
    /// The size of the largest datagram that this daemon sends at present.
    #[inline]
    pub fn get_datagram_bytes(&self) -> usize {
        self.path_monitor.limit.get_datagram_bytes(self.config.settings.max_datagram_bytes)
    }

    /// Starts a search, unless that path has had one recently. See [`SUSPECT_TRANSMISSION_COUNT`].
    #[cold]
    pub fn suspect_path(&mut self, peer: SocketAddr) {
        let paths = &mut self.path_monitor.paths;
        if paths.iter().any(|path| path.peer == peer) {
            return;
        }
        if paths.len() == MAX_PATH_COUNT {
            let is_redundant = |&index: &usize| {
                let others = paths[..index].iter().chain(&paths[index + 1..]);
                paths[index].search.is_none() && intersect_limits(others) == self.path_monitor.own_limit
            };
            let Some(index) = (0..paths.len()).find(is_redundant) else { return };
            paths.remove(index);
        }
        let search = Some(Search::new(self));
        self.path_monitor.paths.push(Path { peer, limit: DatagramLimit::default(), search, poll_at: self.now });
        self.wake_now();
    }

    pub fn handle_limit_reply(&mut self, source: SocketAddr, tag: ProbeTag) {
        let mut paths = std::mem::take(&mut self.path_monitor.paths);
        paths.iter_mut().filter(|path| path.peer == source).for_each(|path| path.handle_reply(self, tag));
        self.path_monitor.paths = paths;
    }

    /// Sends the probes that are due, and applies their results and `cluster_limit`.
    #[inline]
    pub fn poll_paths(&mut self, cluster_limit: DatagramLimit) {
        if !self.path_monitor.paths.is_empty() {
            self.poll_searches();
        }
        let limit = self.path_monitor.own_limit.intersect(cluster_limit);
        if std::mem::replace(&mut self.path_monitor.limit, limit) != limit {
            self.output.set_offload_allowed(limit.allows_offload);
            self.output.report_event(Event::DatagramLimitChange(limit));
        }
    }

    fn poll_searches(&mut self) {
        let mut paths = std::mem::take(&mut self.path_monitor.paths);
        paths.retain(|path| self.now < path.poll_at || path.search.is_some() || path.limit != DatagramLimit::default());
        for path in &mut paths {
            if self.now >= path.poll_at {
                path.handle_timeout(self);
            }
            self.wake_at(path.poll_at);
        }
        self.path_monitor.own_limit = intersect_limits(&paths);
        self.path_monitor.paths = paths;
    }
}

fn intersect_limits<'a>(paths: impl IntoIterator<Item = &'a Path>) -> DatagramLimit {
    paths.into_iter().map(|path| path.limit).fold(DatagramLimit::default(), DatagramLimit::intersect)
}
