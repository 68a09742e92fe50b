//! Each generation's messages, their ages, and the evictions and failures that can have destroyed their copies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ordercast_core::status::{Event, Role, State};
use ordercast_core::{Node, Time};

use crate::{Cluster, Fault, HostIndex, get_host_name};

/// The precision of a message's age.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
enum FailureKind {
    /// Also a removal, and a stop that another fault or the lack of any target has kept from copying its store.
    Crash,
    /// A stop whose targets all had related shards, so that a later crash can destroy two copies.
    StopWithoutSpareHost,
    StopWithoutQuorum,
}

/// The end of one store.
struct Failure {
    kind: FailureKind,
    /// Ascending.
    stored_positions: Vec<u64>,
    /// The daemon can also be a holder of the messages after this position that are ordered until this time.
    unapplied: (u64, Time),
}

struct Sample {
    time: Time,
    /// No store had covered a later position.
    end_position: u64,
    /// `commit_copies`, unless the ring was shorter.
    copy_count: usize,
}

#[derive(Default)]
struct GenerationRecord {
    message_positions: BTreeSet<u64>,
    samples: Vec<Sample>,
    /// The last position that a store has discarded at a full `history_bytes`.
    evicted_position: u64,
    /// By host and `HostRecord::admission_count`.
    failures: BTreeMap<(HostIndex, usize), Failure>,
    /// Present after a loss of the ring: the last message that no survivor has stored then.
    ring_loss_position: Option<u64>,
    /// By host, the position of its stream at the last sample.
    stream_positions: BTreeMap<HostIndex, u64>,
}

#[derive(Clone, Default)]
struct HostRecord {
    admission_count: usize,
    eviction_count: u64,
    /// The last sample at which its process was a replica.
    replica_at: Option<Time>,
    /// The first sample at which its process was stopping, and whether too few empty daemons were running then.
    stop: Option<(Time, bool)>,
}

pub(super) struct Ledger {
    generations: BTreeMap<u64, GenerationRecord>,
    hosts: Vec<HostRecord>,
    sample_at: Time,
    /// The part of `Cluster::events` that has been read.
    event_count: usize,
}

/// One generation's history at the present time.
pub(super) struct Stores<'a> {
    cluster: &'a Cluster,
    record: &'a GenerationRecord,
    /// The running daemons that the generation has not removed for a failure, each with its ascending positions.
    pub contents: Vec<(HostIndex, Vec<u64>)>,
    /// The messages that none of them stores. Ascending.
    pub missing_positions: Vec<u64>,
}

fn iterate_nodes(cluster: &Cluster, generation: u64) -> impl Iterator<Item = (HostIndex, &Node)> + Clone {
    let hosts = (0..cluster.hosts.len()).filter(move |&host| cluster.clients.generations[host] == generation);
    hosts.filter_map(|host| Some((host, cluster.get_node(host).filter(|node| node.get_history_range().is_some())?)))
}

fn is_stopping(node: &Node) -> bool {
    matches!(node.get_state(), State::Stopping | State::Stopped)
}

/// Returns the daemons that the most advanced ring member has removed, and that have yet to learn of it.
fn list_removed_hosts(cluster: &Cluster, generation: u64) -> Vec<HostIndex> {
    let nodes = iterate_nodes(cluster, generation);
    let members = nodes.clone().map(|(_, node)| node).filter(|node| node.get_role() == Role::RingMember);
    let Some(member) = members.max_by_key(|node| node.get_history_range().map(|[_, end]| end)) else {
        return Vec::new();
    };
    // A daemon that its stop has removed hands its store over, unless a fault prevents that.
    let is_disturbed = cluster.has_fault_since(cluster.now, |fault| !matches!(fault, Fault::Stop(_)));
    let removed = nodes
        .filter(|&(host, node)| (is_disturbed || !is_stopping(node)) && !member.has_admitted(&get_host_name(host)));
    removed.map(|(host, _)| host).collect()
}

/// Iterates over the daemons that can take a copy from a stopping one.
fn iterate_targets(cluster: &Cluster, generation: u64) -> impl Iterator<Item = &Node> {
    let targets = iterate_nodes(cluster, generation).filter(|&(host, node)| {
        !is_stopping(node) && (!cluster.hosts[host].config.tuning.is_leaf_only || node.get_role() == Role::RingMember)
    });
    targets.map(|(_, node)| node)
}

impl GenerationRecord {
    /// Returns the ascending positions of the messages that `node` stores.
    fn read_store(&mut self, cluster: &Cluster, node: &Node) -> Vec<u64> {
        let messages = node.list_history_messages();
        // The first message follows the generation's initial position.
        self.message_positions
            .extend(messages.as_flattened().iter().filter(|&&position| position > cluster.parameters.initial_counter));
        let mut positions = Vec::from_iter(messages.iter().map(|&[position, _]| position));
        positions.sort_unstable();
        positions
    }

    /// Iterates over the last sample before `position` was ordered, and the first one after that.
    fn iterate_adjacent_samples(&self, position: u64) -> impl Iterator<Item = &Sample> {
        let earlier_count = self.samples.partition_point(|sample| sample.end_position < position);
        self.samples[earlier_count.saturating_sub(1)..].iter().take(2)
    }
}

impl Ledger {
    pub fn new(host_count: usize) -> Self {
        let hosts = vec![HostRecord::default(); host_count];
        Self { generations: BTreeMap::new(), hosts, sample_at: Time(0), event_count: 0 }
    }

    pub fn add_message(&mut self, generation: u64, position: u64) {
        self.generations.entry(generation).or_default().message_positions.insert(position);
    }

    pub fn poll_cluster(&mut self, cluster: &Cluster) {
        for reported in &cluster.events[std::mem::replace(&mut self.event_count, cluster.events.len())..] {
            match reported.event {
                Event::Admission { .. } => self.hosts[reported.host].admission_count += 1,
                Event::GenerationAbandoned { generation, .. } => {
                    self.record_removal(cluster, generation, reported.host)
                }
                _ => {}
            }
        }
        if cluster.now >= self.sample_at {
            self.sample_at = cluster.now + SAMPLE_INTERVAL;
            for generation in BTreeSet::from_iter(cluster.clients.generations.iter().copied()) {
                self.sample_generation(cluster, generation);
                let has_lost_ring = cluster.faults.iter().any(|record| record.lost_generation == Some(generation));
                if has_lost_ring && self.generations[&generation].ring_loss_position.is_none() {
                    let position = self.inspect_stores(cluster, generation).missing_positions.pop().unwrap_or(0);
                    self.generations.entry(generation).or_default().ring_loss_position = Some(position);
                }
            }
        }
    }

    fn sample_generation(&mut self, cluster: &Cluster, generation: u64) {
        let (record, nodes) = (self.generations.entry(generation).or_default(), iterate_nodes(cluster, generation));
        let mut end_position = record.samples.last().map_or(0, |sample| sample.end_position);
        for (host, node) in nodes.clone() {
            let ([expired_position, end], counters) =
                (node.get_history_range().unwrap_or_default(), node.get_counters());
            let state = &mut self.hosts[host];
            end_position = end_position.max(end);
            record.stream_positions.insert(host, node.get_status().position);
            let has_evicted = std::mem::replace(&mut state.eviction_count, counters.history_eviction_count)
                < counters.history_eviction_count;
            if has_evicted && 4 * counters.history_bytes as usize >= 3 * cluster.hosts[host].config.tuning.history_bytes
            {
                record.evicted_position = record.evicted_position.max(expired_position);
            }
            if node.get_role() != Role::Leaf {
                state.replica_at = Some(cluster.now);
            }
            if is_stopping(node) && state.stop.is_none() {
                let has_messages = |node: &Node| node.get_counters().history_bytes > 0;
                let source_count = nodes.clone().filter(|(_, node)| is_stopping(node) && has_messages(node)).count();
                let spare_count = iterate_targets(cluster, generation).filter(|node| !has_messages(node)).count();
                state.stop = Some((cluster.now, spare_count < source_count));
            }
        }
        let members = nodes.filter(|(_, node)| node.get_role() == Role::RingMember);
        let ring_length = members.take(1).map(|(_, node)| node.get_status().ring.len()).next().unwrap_or(usize::MAX);
        let copy_count = ring_length.min(cluster.parameters.settings.commit_copies);
        record.samples.push(Sample { time: cluster.now, end_position, copy_count });
        list_removed_hosts(cluster, generation)
            .into_iter()
            .for_each(|host| self.record_removal(cluster, generation, host));
    }

    fn add_failure(&mut self, generation: u64, host: HostIndex, failure: Failure) {
        let key = (host, self.hosts[host].admission_count);
        self.generations.entry(generation).or_default().failures.entry(key).or_insert(failure);
    }

    /// The node discards its store when it learns of its removal, so that counts against every message.
    fn record_removal(&mut self, cluster: &Cluster, generation: u64, host: HostIndex) {
        let unapplied = (0, cluster.now + cluster.parameters.settings.removal_timeout);
        self.add_failure(
            generation,
            host,
            Failure { kind: FailureKind::Crash, stored_positions: Vec::new(), unapplied },
        );
    }

    /// Returns `None` if the stop of `host`, which is about to exit, must have kept every message.
    fn classify_stop(&self, cluster: &Cluster, generation: u64, host: HostIndex) -> Option<FailureKind> {
        let (started_at, lacks_spare_host) = self.hosts[host].stop.unwrap_or((cluster.now, false));
        let is_disturbed = cluster.has_fault_since(started_at, |fault| !matches!(fault, Fault::Stop(_)));
        let voters = iterate_nodes(cluster, generation)
            .filter(|&(other, node)| other < cluster.parameters.configured_host_count && !is_stopping(node));
        if is_disturbed || iterate_targets(cluster, generation).next().is_none() {
            Some(FailureKind::Crash)
        } else if 2 * voters.count() <= cluster.parameters.configured_host_count {
            Some(FailureKind::StopWithoutQuorum)
        } else {
            lacks_spare_host.then_some(FailureKind::StopWithoutSpareHost)
        }
    }

    pub fn record_process_end(&mut self, cluster: &Cluster, host: HostIndex) {
        let (generation, node) = (cluster.clients.generations[host], cluster.get_node(host).expect("it has a process"));
        self.sample_generation(cluster, generation);
        let kind = match node.get_state() {
            State::Stopped => self.classify_stop(cluster, generation, host),
            _ => Some(FailureKind::Crash),
        };
        if let Some(kind) = kind {
            let removal_timeout = cluster.parameters.settings.removal_timeout;
            // A former replica backfills its shard for that long.
            let is_holder = self.hosts[host].replica_at.is_some_and(|time| cluster.now - time <= 2 * removal_timeout);
            // A node that has stopped no longer shows its store.
            let applied_position = match node.get_history_range() {
                None if node.get_state() == State::Stopped => 0,
                Some([_, end]) if is_holder => end,
                _ => u64::MAX,
            };
            let stored_positions = self.generations.entry(generation).or_default().read_store(cluster, node);
            let unapplied = (applied_position, cluster.now + removal_timeout);
            self.add_failure(generation, host, Failure { kind, stored_positions, unapplied });
        }
        self.hosts[host] = HostRecord { admission_count: self.hosts[host].admission_count, ..HostRecord::default() };
    }

    pub fn inspect_stores<'a>(&'a mut self, cluster: &'a Cluster, generation: u64) -> Stores<'a> {
        self.sample_generation(cluster, generation);
        let (record, removed_hosts) =
            (self.generations.entry(generation).or_default(), list_removed_hosts(cluster, generation));
        let nodes = iterate_nodes(cluster, generation).filter(|(host, _)| !removed_hosts.contains(host));
        let contents = Vec::from_iter(nodes.map(|(host, node)| (host, record.read_store(cluster, node))));
        let is_missing = |position: &u64| contents.iter().all(|(_, stored)| stored.binary_search(position).is_err());
        let missing_positions = record.message_positions.iter().copied().filter(is_missing).collect();
        Stores { cluster, record, contents, missing_positions }
    }
}

impl Stores<'_> {
    /// Returns a time before which no store had `position`.
    pub fn find_earliest_time(&self, position: u64) -> Time {
        let sample = self.record.iterate_adjacent_samples(position).find(|sample| sample.end_position < position);
        sample.map_or(Time(0), |sample| sample.time)
    }

    /// It can be too high by [`SAMPLE_INTERVAL`].
    pub fn measure_age(&self, position: u64) -> Duration {
        self.cluster.now - self.find_earliest_time(position)
    }

    /// Returns how far back the history is complete, apart from failures.
    pub fn measure_reach(&self) -> Duration {
        let duration = self.cluster.parameters.tuning.history_duration;
        if self.record.evicted_position == 0 {
            duration
        } else {
            duration.min(self.measure_age(self.record.evicted_position))
        }
    }

    /// Whether no message after `position` precedes the end of the stream of `host`.
    pub fn has_reached_stream_end(&self, host: HostIndex, position: u64) -> bool {
        let next_position = self.record.message_positions.range(position + 1..).next();
        next_position.is_none_or(|next| Some(next) > self.record.stream_positions.get(&host))
    }

    pub fn is_old(&self, position: u64) -> bool {
        self.measure_age(position) >= self.cluster.parameters.tuning.history_duration
    }

    pub fn is_evicted(&self, position: u64) -> bool {
        position <= self.record.evicted_position
    }

    fn count_failures(&self, position: u64, kind: FailureKind) -> usize {
        let is_affected = |Failure { stored_positions, unapplied: (applied_position, until), .. }: &&Failure| {
            stored_positions.binary_search(&position).is_ok()
                || (position > *applied_position && self.find_earliest_time(position) <= *until)
        };
        self.record.failures.values().filter(|failure| failure.kind == kind).filter(is_affected).count()
    }

    pub fn count_crashes(&self, position: u64) -> usize {
        self.count_failures(position, FailureKind::Crash)
    }

    /// Whether failures can have destroyed every copy of the message.
    pub fn is_lost(&self, position: u64) -> bool {
        let (crash_count, stop_count) =
            (self.count_crashes(position), self.count_failures(position, FailureKind::StopWithoutSpareHost));
        let mut samples = self.record.iterate_adjacent_samples(position);
        crash_count > 0 && samples.any(|sample| crash_count + stop_count >= sample.copy_count)
    }

    pub fn has_loss_cause(&self, position: u64) -> bool {
        self.is_old(position) || self.is_evicted(position) || self.is_lost(position)
    }

    pub fn has_stop_without_quorum(&self, position: u64) -> bool {
        self.count_failures(position, FailureKind::StopWithoutQuorum) > 0
    }

    /// Whether the ring has been lost, and the survivors then had every message after `position`.
    pub fn has_survived_ring_loss(&self, position: u64) -> bool {
        self.record.ring_loss_position.is_some_and(|missing_position| missing_position <= position)
    }

    /// Whether failures have destroyed the first message after `position`.
    pub fn is_next_message_lost(&self, position: u64) -> bool {
        let next_position = self.record.message_positions.range(position + 1..).next();
        next_position.is_some_and(|next| self.missing_positions.contains(next) && self.is_lost(*next))
    }

    pub fn list_missing_after(&self, position: u64) -> &[u64] {
        &self.missing_positions[self.missing_positions.partition_point(|&missing| missing <= position)..]
    }
}

impl Cluster {
    /// Whether a fault that `is_relevant` has been active since `removal_timeout` before `time`.
    pub(super) fn has_fault_since(&self, time: Time, is_relevant: impl Fn(&Fault) -> bool) -> bool {
        let is_recent = |end: Time| end + self.parameters.settings.removal_timeout >= time;
        self.faults.iter().any(|record| is_relevant(&record.fault) && record.end.is_none_or(is_recent))
    }
}
