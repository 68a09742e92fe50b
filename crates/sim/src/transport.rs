//! Datagrams in flight.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BinaryHeap};
use std::net::SocketAddr;
use std::rc::Rc;

use fastrand::Rng;
use ordercast_core::status::Event;
use ordercast_core::{Time, describe_datagram, get_datagram_kind};

use crate::network::{HostIndex, Network, Route};
use crate::payload::{Marker, find_markers};
use crate::trace::trace;
use crate::{Parameters, TraceLevel};

/// Datagrams of each kind that a host keeps for [`Transport::replay_datagrams`].
const SAMPLE_COUNT: usize = 4;

pub(crate) struct Datagram {
    pub source: HostIndex,
    pub source_address: SocketAddr,
    pub bytes: Vec<u8>,
    pub kind: &'static str,
    pub markers: Vec<Marker>,
}

impl Datagram {
    pub fn new(source: HostIndex, source_address: SocketAddr, bytes: Vec<u8>) -> Rc<Self> {
        Rc::new(Self {
            source,
            source_address,
            kind: get_datagram_kind(&bytes),
            markers: find_markers(&bytes).collect(),
            bytes,
        })
    }
}

pub(crate) struct Arrival {
    pub time: Time,
    /// Keeps arrivals with the same time in the order of their sends.
    index: u64,
    pub destination: HostIndex,
    pub is_multicast: bool,
    pub datagram: Rc<Datagram>,
}

/// Reversed, so that the heap's top is the earliest arrival.
impl Ord for Arrival {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.time, other.index).cmp(&(self.time, self.index))
    }
}

impl PartialOrd for Arrival {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Arrival {
    fn eq(&self, other: &Self) -> bool {
        self.index == other.index
    }
}

impl Eq for Arrival {}

/// An occurrence that interrupts a run, so that a fault can follow it at once.
#[derive(Clone, Copy, Debug)]
pub enum Trigger {
    /// A daemon sends a datagram of this kind.
    Datagram(&'static str),
    /// A daemon reports an event that satisfies this predicate.
    Event(fn(&Event) -> bool),
}

/// Inverts a bit in the next datagram of `kind` for `destination` that contains `pattern`. The daemons authenticate each
/// datagram, so this stands for a corruption in the sender's or the recipient's memory.
pub struct DatagramCorruption {
    pub destination: HostIndex,
    pub kind: &'static str,
    pub pattern: &'static [u8],
    /// Of the changed byte, from the start of `pattern`.
    pub offset: isize,
}

impl DatagramCorruption {
    /// Returns `None` unless `datagram` matches.
    fn build_corrupt_copy(&self, destination: HostIndex, datagram: &Datagram) -> Option<Rc<Datagram>> {
        if (destination, datagram.kind) != (self.destination, self.kind) {
            return None;
        }
        let mut bytes = datagram.bytes.clone();
        bytes[memchr::memmem::find(&datagram.bytes, self.pattern)?.checked_add_signed(self.offset)?] ^= 1;
        Some(Datagram::new(datagram.source, datagram.source_address, bytes))
    }
}

/// What one host has sent of one datagram kind.
#[derive(Default)]
struct KindRecord {
    count: u64,
    samples: Vec<(HostIndex, Rc<Datagram>)>,
}

pub(crate) struct Transport {
    pub network: Network,
    pub trigger: Option<Trigger>,
    /// The hosts that fired the trigger: a datagram's source and destination, or twice the host of an event.
    pub triggering_hosts: Option<[HostIndex; 2]>,
    /// A hash of the time and size of every arrival, to compare two runs.
    pub digest: u64,
    /// The recipient for a source and a destination, where it is not that destination.
    pub neighbors: BTreeMap<[HostIndex; 2], HostIndex>,
    /// By destination, the source of the last datagram of a feed.
    pub feeders: BTreeMap<HostIndex, HostIndex>,
    pub corruption: Option<DatagramCorruption>,
    arrivals: BinaryHeap<Arrival>,
    arrival_count: u64,
    /// By host.
    sent: Vec<BTreeMap<&'static str, KindRecord>>,
    rng: Rng,
    trace_level: TraceLevel,
}

impl Transport {
    pub fn new(parameters: &Parameters, mut rng: Rng) -> Self {
        Self {
            network: Network::new(parameters.network.clone(), parameters.host_count, rng.fork()),
            trigger: None,
            triggering_hosts: None,
            digest: 0,
            neighbors: BTreeMap::new(),
            feeders: BTreeMap::new(),
            corruption: None,
            arrivals: BinaryHeap::new(),
            arrival_count: 0,
            sent: (0..parameters.host_count).map(|_| BTreeMap::new()).collect(),
            rng,
            trace_level: parameters.trace_level,
        }
    }

    pub fn get_host_count(&self) -> usize {
        self.sent.len()
    }

    /// Sends one copy through the source's transmit queue. It is a multicast if `destination` is `None`.
    pub fn send_datagram(&mut self, now: Time, datagram: &Rc<Datagram>, destination: Option<HostIndex>) {
        let (source, byte_count, kind) = (datagram.source, datagram.bytes.len(), datagram.kind);
        let departure = self.network.enqueue_datagram(now, source, byte_count);
        let is_multicast = destination.is_none();
        let destination = destination.map(|host| self.neighbors.get(&[source, host]).copied().unwrap_or(host));
        let destinations = destination.map_or(0..self.get_host_count(), |host| host..host + 1);
        for destination in destinations.filter(|&host| !is_multicast || host != source) {
            self.record_datagram(destination, datagram);
            let route = Route { source, destination, byte_count, kind, is_multicast };
            let times = departure.map_or([None; 2], |departure| self.network.draw_arrivals(departure, &route));
            if times[0].is_none() {
                let describe = || describe_datagram(&datagram.bytes);
                trace!(self.trace_level, Datagrams, now, "d{source} -> d{destination} LOST {}", describe());
            }
            for time in times.into_iter().flatten() {
                self.push_arrival(time, &route, datagram.clone());
            }
        }
    }

    fn record_datagram(&mut self, destination: HostIndex, datagram: &Rc<Datagram>) {
        if matches!(self.trigger, Some(Trigger::Datagram(kind)) if kind == datagram.kind) {
            self.triggering_hosts.get_or_insert([datagram.source, destination]);
        }
        if datagram.kind == "FeedDown" {
            self.feeders.insert(destination, datagram.source);
        }
        let record = self.sent[datagram.source].entry(datagram.kind).or_default();
        record.count += 1;
        if record.samples.len() < SAMPLE_COUNT {
            record.samples.push((destination, datagram.clone()));
        } else if let Some(sample) = record.samples.get_mut(self.rng.usize(..4 * SAMPLE_COUNT)) {
            *sample = (destination, datagram.clone());
        }
    }

    fn push_arrival(&mut self, time: Time, route: &Route, datagram: Rc<Datagram>) {
        let Route { destination, is_multicast, .. } = *route;
        let copy = self.corruption.as_ref().and_then(|each| each.build_corrupt_copy(destination, &datagram));
        let datagram = copy.inspect(|_| self.corruption = None).unwrap_or(datagram);
        self.arrival_count += 1;
        self.digest = (self.digest.rotate_left(5) ^ time.0 ^ datagram.bytes.len() as u64).wrapping_mul(0x100_0000_01b3);
        self.arrivals.push(Arrival { time, index: self.arrival_count, destination, is_multicast, datagram });
    }

    pub fn get_next_arrival_time(&self) -> Time {
        self.arrivals.peek().map_or(Time::NEVER, |arrival| arrival.time)
    }

    pub fn pop_arrival(&mut self) -> Option<Arrival> {
        self.arrivals.pop()
    }

    /// Drops the datagrams in flight from `source`, as a power loss does to its transmit queue.
    pub fn discard_datagrams(&mut self, source: HostIndex) {
        self.arrivals.retain(|arrival| arrival.datagram.source != source);
    }

    /// Delivers again a sample of what any process of `hosts` has sent or been sent, in random order.
    pub fn replay_datagrams(&mut self, now: Time, hosts: &[HostIndex]) {
        let samples = self.sent.iter().flat_map(BTreeMap::values).flat_map(|record| &record.samples);
        let selected =
            samples.filter(|(destination, sent)| hosts.contains(destination) || hosts.contains(&sent.source));
        for (destination, datagram) in Vec::from_iter(selected.cloned()) {
            let Datagram { source, kind, .. } = *datagram;
            let route = Route { source, destination, byte_count: datagram.bytes.len(), kind, is_multicast: false };
            if let [Some(time), _] = self.network.draw_arrivals(now, &route) {
                let time = Time(time.0 + self.rng.u64(..2_000_000));
                self.push_arrival(time, &route, datagram);
            }
        }
    }

    /// Returns how many datagrams of each kind all hosts have sent, counted for each destination.
    pub fn count_datagrams(&self) -> BTreeMap<&'static str, u64> {
        let mut counts = BTreeMap::new();
        for (&kind, record) in self.sent.iter().flatten() {
            *counts.entry(kind).or_default() += record.count;
        }
        counts
    }
}
