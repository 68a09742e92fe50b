//! The simulated network: transmit queues, propagation delay, and rules that impair selected links.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use fastrand::Rng;
use ordercast_core::Time;

use crate::random::{draw_chance, draw_duration};

/// Index of a simulated machine. Each runs at most one daemon process at a time.
pub type HostIndex = usize;

const FIRST_ADDRESS: u32 = Ipv4Addr::new(192, 0, 2, 0).to_bits();
const PORT: u16 = 4803;
/// The limits of a [`Batch`].
const MAX_BATCH_BYTES: usize = 64_000;
const MAX_BATCH_GAP: Duration = Duration::from_micros(3);
/// The address that reaches every ring member but the sender.
pub const MULTICAST_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(239, 0, 0, 1)), PORT);

pub fn get_host_address(host: HostIndex) -> SocketAddr {
    SocketAddr::new(Ipv4Addr::from_bits(FIRST_ADDRESS + host as u32).into(), PORT)
}

/// The inverse of [`get_host_address`].
pub fn find_host(address: SocketAddr) -> Option<HostIndex> {
    let SocketAddr::V4(address) = address else { return None };
    address.ip().to_bits().checked_sub(FIRST_ADDRESS).map(|index| index as HostIndex)
}

#[derive(Clone, Debug)]
pub struct NetworkParameters {
    /// One-way propagation delay.
    pub delay: Duration,
    /// Largest random addition to `delay`. It does not reorder the datagrams of one link.
    pub jitter: Duration,
    /// Transmit rate of each host.
    pub bytes_per_microsecond: u64,
    /// The least time that a host needs to transmit one datagram.
    pub min_datagram_time: Duration,
    /// Size of each host's tail-drop transmit queue.
    pub transmit_queue_bytes: u64,
}

impl Default for NetworkParameters {
    fn default() -> Self {
        Self {
            delay: Duration::from_micros(200),
            jitter: Duration::from_micros(50),
            bytes_per_microsecond: 1250,
            min_datagram_time: Duration::ZERO,
            transmit_queue_bytes: 64 << 20,
        }
    }
}

/// Replaces one host's transmit rate and queue size in [`NetworkParameters`].
#[derive(Clone, Copy, Debug)]
pub struct LinkCapacity {
    pub bytes_per_microsecond: u64,
    pub transmit_queue_bytes: u64,
}

/// Totals of one host's transmit queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkUsage {
    pub sent_bytes: u64,
    pub dropped_bytes: u64,
}

/// The datagrams of all rules with an [`Impairment::Policer`].
#[derive(Clone, Copy, Debug, Default)]
pub struct PolicerCounts {
    pub passed_count: u64,
    pub dropped_count: u64,
}

#[derive(Clone, Debug)]
pub enum HostSet {
    All,
    Only(Vec<HostIndex>),
    Except(Vec<HostIndex>),
}

impl HostSet {
    fn contains(&self, host: HostIndex) -> bool {
        match self {
            Self::All => true,
            Self::Only(hosts) => hosts.contains(&host),
            Self::Except(hosts) => !hosts.contains(&host),
        }
    }
}

/// Selects the datagrams that a [`LinkRule`] applies to.
#[derive(Clone, Copy, Debug)]
pub enum Filter {
    All,
    LargerThan(usize),
    Multicast,
    /// Datagrams for which `ordercast_core::get_datagram_kind` returns this name.
    Kind(&'static str),
    KindLargerThan(&'static str, usize),
}

#[derive(Clone, Copy, Debug)]
pub enum Impairment {
    /// Drops each datagram with this probability.
    Loss(f64),
    /// Starts a burst with `probability` at each datagram, and drops all datagrams for up to `max_duration`.
    BurstLoss { probability: f64, max_duration: Duration },
    /// Delays each datagram with `probability` by a uniform time in `min..=max`, so that others overtake it.
    Delay { probability: f64, min: Duration, max: Duration },
    /// Delivers a second copy with `probability`, up to `max_delay` later.
    Duplication { probability: f64, max_delay: Duration },
    /// Passes all matching datagrams through one tail-drop queue of `queue_bytes`, which drains at `kilobits_per_second`.
    RateLimit { kilobits_per_second: u64, queue_bytes: u64 },
    /// Like `RateLimit`, but it passes or drops each batch of a sender at once, as a shaper does with segmentation offload.
    BatchRateLimit { kilobits_per_second: u64, queue_bytes: u64 },
    /// Holds a link's datagrams for `delay`, from the first one after `idle_time` without any.
    IdlePathDelay { idle_time: Duration, delay: Duration },
    /// Drops the datagrams beyond `datagram_rate` per second and a burst of `burst_count`, and delays none.
    Policer { datagram_rate: u32, burst_count: u32 },
}

/// Impairs the datagrams from `sources` to `destinations` that match `filter`.
#[derive(Clone, Debug)]
pub struct LinkRule {
    pub sources: HostSet,
    pub destinations: HostSet,
    pub filter: Filter,
    pub impairment: Impairment,
}

impl LinkRule {
    pub fn impair_all(filter: Filter, impairment: Impairment) -> Self {
        Self { sources: HostSet::All, destinations: HostSet::All, filter, impairment }
    }

    /// Applies to what `hosts` receive from the other hosts.
    pub fn impair_inbound(hosts: &[HostIndex], filter: Filter, impairment: Impairment) -> Self {
        let (sources, destinations) = (HostSet::Except(hosts.to_vec()), HostSet::Only(hosts.to_vec()));
        Self { sources, destinations, filter, impairment }
    }

    /// Applies to what `hosts` send to the other hosts.
    pub fn impair_outbound(hosts: &[HostIndex], filter: Filter, impairment: Impairment) -> Self {
        Self::impair_inbound(hosts, filter, impairment).reverse_direction()
    }

    pub fn impair_pair(source: HostIndex, destination: HostIndex, filter: Filter, impairment: Impairment) -> Self {
        Self {
            sources: HostSet::Only(vec![source]),
            destinations: HostSet::Only(vec![destination]),
            filter,
            impairment,
        }
    }

    pub fn reverse_direction(self) -> Self {
        Self { sources: self.destinations, destinations: self.sources, ..self }
    }

    /// Returns this rule and the one for the opposite direction.
    pub fn add_reverse_direction(self) -> Vec<Self> {
        vec![self.clone(), self.reverse_direction()]
    }

    fn matches(&self, route: &Route) -> bool {
        let matches_filter = match self.filter {
            Filter::All => true,
            Filter::LargerThan(byte_count) => route.byte_count > byte_count,
            Filter::Multicast => route.is_multicast,
            Filter::Kind(kind) => route.kind == kind,
            Filter::KindLargerThan(kind, byte_count) => route.kind == kind && route.byte_count > byte_count,
        };
        matches_filter && self.sources.contains(route.source) && self.destinations.contains(route.destination)
    }
}

/// What the network knows of one datagram on one link.
pub(crate) struct Route {
    pub source: HostIndex,
    pub destination: HostIndex,
    pub byte_count: usize,
    pub kind: &'static str,
    pub is_multicast: bool,
}

struct ActiveRule {
    fault_id: usize,
    rule: LinkRule,
    burst_end: Time,
    /// When the queue of an [`Impairment::RateLimit`] is empty, or the burst of a policer is restored.
    queue_end: Time,
    batch: Option<Batch>,
}

/// Consecutive datagrams that an [`Impairment::BatchRateLimit`] treats as one.
#[derive(Clone, Copy)]
struct Batch {
    hosts: [HostIndex; 2],
    byte_count: usize,
    /// When its last datagram left the source.
    sent_at: Time,
    /// `None` if it is dropped.
    released_at: Option<Time>,
}

impl ActiveRule {
    /// Returns when the datagram leaves the queue of a rate limit, or `None` if it is dropped.
    fn enqueue_datagram(
        &mut self,
        sent_at: Time,
        route: &Route,
        kilobits_per_second: u64,
        queue_bytes: u64,
    ) -> Option<Time> {
        let compute_delay = |byte_count| Duration::from_nanos(byte_count * 8_000_000 / kilobits_per_second);
        let (start, hosts) = (self.queue_end.max(sent_at), [route.source, route.destination]);
        let is_batched = matches!(self.rule.impairment, Impairment::BatchRateLimit { .. });
        let previous = self.batch.filter(|batch| {
            is_batched
                && batch.hosts == hosts
                && sent_at - batch.sent_at < MAX_BATCH_GAP
                && batch.byte_count + route.byte_count <= MAX_BATCH_BYTES
        });
        let released_at = (start <= sent_at + compute_delay(queue_bytes)).then_some(start);
        let batch = previous.unwrap_or(Batch { hosts, byte_count: 0, sent_at, released_at });
        self.batch = Some(Batch { byte_count: batch.byte_count + route.byte_count, sent_at, ..batch });
        let released_at = batch.released_at?;
        self.queue_end = start + compute_delay(route.byte_count as u64);
        Some(if is_batched { released_at.max(sent_at) } else { self.queue_end })
    }
}

pub(crate) struct Network {
    /// By host.
    pub usages: Vec<LinkUsage>,
    pub policer_counts: PolicerCounts,
    parameters: NetworkParameters,
    rng: Rng,
    rules: Vec<ActiveRule>,
    /// For each host, the time at which its transmit queue is empty.
    transmit_ends: Vec<Time>,
    /// For each host, the capacities that faults have set, with their ids. The last one applies.
    capacities: Vec<Vec<(usize, LinkCapacity)>>,
    /// For each link, at `source * host_count + destination`, the arrival time of its last in-order datagram.
    last_arrivals: Vec<Time>,
}

impl Network {
    pub fn new(parameters: NetworkParameters, host_count: usize, rng: Rng) -> Self {
        let (transmit_ends, last_arrivals) = (vec![Time(0); host_count], vec![Time(0); host_count * host_count]);
        let (usages, capacities) = (vec![LinkUsage::default(); host_count], vec![Vec::new(); host_count]);
        Self {
            usages,
            policer_counts: PolicerCounts::default(),
            parameters,
            rng,
            rules: Vec::new(),
            transmit_ends,
            capacities,
            last_arrivals,
        }
    }

    pub fn add_rule(&mut self, fault_id: usize, rule: LinkRule) {
        self.rules.push(ActiveRule { fault_id, rule, burst_end: Time(0), queue_end: Time(0), batch: None });
    }

    pub fn remove_rules(&mut self, fault_id: usize) {
        self.rules.retain(|active| active.fault_id != fault_id);
    }

    /// Datagrams that are already queued keep their departure times.
    pub fn set_capacity(&mut self, fault_id: usize, host: HostIndex, capacity: LinkCapacity) {
        self.capacities[host].push((fault_id, capacity));
    }

    pub fn remove_capacities(&mut self, fault_id: usize) {
        self.capacities.iter_mut().for_each(|capacities| capacities.retain(|&(id, _)| id != fault_id));
    }

    fn get_capacity(&self, host: HostIndex) -> LinkCapacity {
        let NetworkParameters { bytes_per_microsecond, transmit_queue_bytes, .. } = self.parameters;
        let default = LinkCapacity { bytes_per_microsecond, transmit_queue_bytes };
        self.capacities[host].last().map_or(default, |&(_, capacity)| capacity)
    }

    /// Returns the time at which the datagram has left `source`, or `None` if the transmit queue is full.
    pub fn enqueue_datagram(&mut self, now: Time, source: HostIndex, byte_count: usize) -> Option<Time> {
        let LinkCapacity { bytes_per_microsecond, transmit_queue_bytes } = self.get_capacity(source);
        let (start, usage) = (self.transmit_ends[source].max(now), &mut self.usages[source]);
        if (start.0 - now.0) * bytes_per_microsecond / 1000 > transmit_queue_bytes {
            usage.dropped_bytes += byte_count as u64;
            return None;
        }
        usage.sent_bytes += byte_count as u64;
        self.transmit_ends[source] = start
            + Duration::from_nanos(byte_count as u64 * 1000 / bytes_per_microsecond)
                .max(self.parameters.min_datagram_time);
        Some(self.transmit_ends[source])
    }

    /// Returns the arrival times of the datagram and of its duplicate. Both are `None` if it is lost.
    pub fn draw_arrivals(&mut self, mut departure: Time, route: &Route) -> [Option<Time>; 2] {
        let rng = &mut self.rng;
        let last_arrival = &mut self.last_arrivals[route.source * self.transmit_ends.len() + route.destination];
        let (mut extra_delay, mut duplicate_delay) = (Duration::ZERO, None);
        for active in self.rules.iter_mut().filter(|active| active.rule.matches(route)) {
            match active.rule.impairment {
                Impairment::Loss(probability) if draw_chance(rng, probability) => return [None; 2],
                Impairment::BurstLoss { probability, max_duration } => {
                    if departure >= active.burst_end && draw_chance(rng, probability) {
                        active.burst_end = departure + draw_duration(rng, Duration::ZERO, max_duration);
                    }
                    if departure < active.burst_end {
                        return [None; 2];
                    }
                }
                Impairment::Delay { probability, min, max } if draw_chance(rng, probability) => {
                    extra_delay += draw_duration(rng, min, max);
                }
                Impairment::Duplication { probability, max_delay } if draw_chance(rng, probability) => {
                    duplicate_delay = Some(draw_duration(rng, Duration::ZERO, max_delay));
                }
                Impairment::RateLimit { kilobits_per_second, queue_bytes }
                | Impairment::BatchRateLimit { kilobits_per_second, queue_bytes } => {
                    let Some(time) = active.enqueue_datagram(departure, route, kilobits_per_second, queue_bytes) else {
                        return [None; 2];
                    };
                    departure = time;
                }
                Impairment::IdlePathDelay { idle_time, delay } if departure - *last_arrival > idle_time => {
                    departure = departure + delay;
                }
                Impairment::Policer { datagram_rate, burst_count } => {
                    let spacing = Duration::from_secs(1) / datagram_rate;
                    if active.queue_end - departure >= spacing * burst_count {
                        self.policer_counts.dropped_count += 1;
                        return [None; 2];
                    }
                    active.queue_end = active.queue_end.max(departure) + spacing;
                    self.policer_counts.passed_count += 1;
                }
                _ => {}
            }
        }
        let delay = self.parameters.delay + draw_duration(rng, Duration::ZERO, self.parameters.jitter);
        *last_arrival = (departure + delay).max(*last_arrival);
        let arrival = *last_arrival + extra_delay;
        [Some(arrival), duplicate_delay.map(|delay| arrival + delay)]
    }
}
