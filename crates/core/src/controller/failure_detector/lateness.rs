//! A replica's measurement of its own lateness, by pings to a few other replicas.
//!
//! A ping passes the same link, socket and event loop as data, so loss, reordering, a full link and a lack of CPU time
//! all make it late. Only the peer with the best result counts, so a slow peer makes no other replica late.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use crate::Time;
use crate::format::datagram::{Control, Identity};
use crate::format::messages::probes::{Lateness, LatenessReport, Ping};
use crate::format::ring_config::Peer;
use crate::format::timeouts::Timeouts;
use crate::ring::Ring;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;
use crate::transport::recent_rounds::RecentRounds;

const PEER_COUNT: usize = 3;
/// With more followers, no ring member is a peer. The members are the first replicas, so they would answer most pings.
const MAX_MEMBER_PINGER_COUNT: u32 = 36;
/// The rounds from which the lateness derives.
const WINDOW_ROUND_COUNT: usize = 70;
/// The worst run of this many rounds does not count, so that a single stall or outage makes no replica late.
const IGNORED_ROUND_COUNT: usize = 20;
/// By chance, most of the best peer's losses can be in its worst rounds. So this loss counts if every peer has it in all
/// rounds, and the median peer has [`MIN_MEDIAN_LOSS_PERMILLE`] without its worst.
const MIN_COMMON_LOSS_PERMILLE: u16 = 40;
const MIN_MEDIAN_LOSS_PERMILLE: u16 = 80;
/// Of fewer recent rounds, a single lost ping would be a large fraction.
const MIN_RECENT_ROUND_COUNT: usize = 5;
/// Each ordered item allows one round, up to this many in advance, so that little traffic causes few pings.
const MAX_CREDIT: u64 = 20;
/// With more than [`MAX_MEMBER_PINGER_COUNT`] followers, a replica has too many links to meet its budget of batches. While it
/// exceeds that and has lost no ping, one ping stands for this many rounds. A mean delay needs fewer samples than a loss.
const ROUNDS_PER_SPARSE_PING: u32 = 3;
/// In a cluster with followers and with fewer items for each round, the pings would be over a quarter of all batches. One
/// ping then stands for [`ROUNDS_PER_LIGHT_PING`] rounds, unless there is a sign of loss, or every peer answers late.
const MAX_LIGHT_ITEM_COUNT: u64 = 16;
const ROUNDS_PER_LIGHT_PING: u32 = 5;
/// This many repairs between two pings show a loss before those do. Each of the following rounds then has its own ping.
const SUSPECT_REPAIR_COUNT: u64 = 3;
const SUSPECT_ROUND_COUNT: u32 = 10;
/// A lossy link can spare small datagrams, so a ping fills one. Jumbo frames would cost too much bandwidth.
const MAX_PING_BYTES: usize = 1500;

#[derive(Clone, Copy, Debug)]
struct Sample {
    /// The rounds that a stall of this daemon has skipped share the ping that follows them.
    number: u64,
    due_at: Time,
    replied_at: Option<Time>,
}

struct PeerSamples {
    peer: Peer,
    /// The length of the path. It makes no replica late, so that a ring can span distant sites.
    min_round_trip: Option<Duration>,
    /// At most [`WINDOW_ROUND_COUNT`], oldest first.
    samples: VecDeque<Sample>,
}

fn get_ping_bytes(context: &Context) -> usize {
    context.get_datagram_bytes().min(MAX_PING_BYTES)
}

/// Counts the signs of loss in both directions.
fn count_repairs(context: &Context) -> u64 {
    let counters = &context.counters;
    let repeated_count = counters.channel_retransmission_count + counters.entry_retransmission_count;
    repeated_count + counters.token_retransmission_count + context.path_monitor.repair_request_count
}

/// Returns the mean over a full window of `values`, without the run of `ignored_count` that has the largest sum.
fn compute_mean(values: &[u32], ignored_count: usize) -> u32 {
    let sum_run = |end: usize| values[end.saturating_sub(ignored_count)..end].iter().sum::<u32>();
    let max_run_sum = (0..=values.len()).map(sum_run).max().unwrap_or(0);
    (values.iter().sum::<u32>() - max_run_sum) / (WINDOW_ROUND_COUNT - ignored_count) as u32
}

/// Both lists have the best peer first. `sustained` omits each peer's worst rounds, and `typical` does not.
fn select_sustained_lateness(sustained: &[Lateness], typical: &[Lateness]) -> Lateness {
    let best = sustained.first().copied().unwrap_or_default();
    // Of two peers it is the worse one, because the best one would add no evidence.
    let median = sustained.get(sustained.len() / 2).copied().unwrap_or_default();
    let is_loss_common = median.loss_permille >= MIN_MEDIAN_LOSS_PERMILLE
        && typical.iter().all(|lateness| lateness.loss_permille >= MIN_COMMON_LOSS_PERMILLE);
    let min_loss_permille = MIN_COMMON_LOSS_PERMILLE * u16::from(is_loss_common);
    Lateness { loss_permille: best.loss_permille.max(min_loss_permille), ..best }
}

impl PeerSamples {
    fn new(peer: Peer) -> Self {
        Self { peer, min_round_trip: None, samples: VecDeque::new() }
    }

    fn record_reply(&mut self, now: Time, number: u64) {
        for sample in self.samples.iter_mut().filter(|sample| sample.number == number) {
            let round_trip = *sample.replied_at.get_or_insert(now) - sample.due_at;
            self.min_round_trip = Some(self.min_round_trip.map_or(round_trip, |min| min.min(round_trip)));
        }
    }

    /// Iterates over the excess delay of each sample since `start`, or `None` if it has had no reply for `timeout`.
    fn iterate_delays(&self, now: Time, start: Time, timeout: Duration) -> impl Iterator<Item = Option<Duration>> {
        // The first reply may still be on a long path.
        let path_delay = self.min_round_trip.unwrap_or(timeout);
        self.samples.iter().filter(move |sample| sample.due_at >= start).filter_map(move |sample| {
            let delay = (sample.replied_at.unwrap_or(now) - sample.due_at).saturating_sub(path_delay);
            (sample.replied_at.is_some() || delay >= timeout).then_some(sample.replied_at.map(|_| delay.min(timeout)))
        })
    }

    fn has_loss(&self, now: Time, timeout: Duration) -> bool {
        self.iterate_delays(now, Time(0), timeout).any(|delay| delay.is_none())
    }

    fn compute_lateness(&self, now: Time, timeout: Duration, ignored_count: usize) -> Lateness {
        let (delays, losses): (Vec<_>, Vec<_>) = (self.iterate_delays(now, Time(0), timeout))
            .map(|delay| delay.map_or((0, 1000), |delay| (delay.as_micros().min(10_000_000) as u32, 0)))
            .unzip();
        Lateness {
            delay_us: compute_mean(&delays, ignored_count),
            loss_permille: compute_mean(&losses, ignored_count) as u16,
        }
    }
}

/// Belongs to one incarnation. Its times include this process's pauses.
#[derive(Default)]
pub(crate) struct LatenessMeter {
    peers: Vec<PeerSamples>,
    number: u64,
    sent_at: Time,
    /// Present while traffic or a stall calls for a round.
    due_at: Option<Time>,
    credit: u64,
    /// The next ping stands for this many rounds besides its own.
    shared_round_count: u32,
    /// The sequencer's position at the last poll, and at the last ping.
    position: u64,
    pinged_position: u64,
    /// The result of [`count_repairs`] at the last ping.
    repair_count: u64,
    /// Until when light traffic saves no ping.
    suspect_until: Time,
    /// The time of the last report, and the bytes that had been sent by then.
    reported: (Time, i64),
    send_rate: u32,
}

impl LatenessMeter {
    pub fn handle_ping(&mut self, context: &mut Context, source: SocketAddr, ping: Ping) {
        if !ping.is_reply {
            return context.send_control(source, &Control::Ping(Ping { is_reply: true, ..ping }));
        }
        if let Some(peer) = self.peers.iter_mut().find(|each| each.peer.address == source) {
            peer.record_reply(context.get_real_time(), ping.number);
        }
    }

    /// Forgets the samples, but not the lengths of the paths.
    pub fn clear_samples(&mut self) {
        self.due_at = None;
        self.peers.iter_mut().for_each(|peer| peer.samples.clear());
    }

    /// Begins a round of pings if one is due, and returns whether it has. With `has_feed_gap`, a follower applies no item,
    /// so its `credit` does not show the traffic.
    pub fn poll_pings(
        &mut self,
        context: &mut Context,
        ring: &Ring,
        sequencer: &Sequencer,
        has_feed_gap: bool,
    ) -> bool {
        let now = context.get_real_time();
        let item_count = sequencer.position.saturating_sub(std::mem::replace(&mut self.position, sequencer.position));
        self.credit = self.credit.saturating_add(item_count).min(MAX_CREDIT);
        // A large ring has many members on each host, and rotates slowly.
        let interval = context.get_duration(Timeouts::PING_INTERVAL) * ring.get_member_count().div_ceil(16) as u32;
        let is_stalled = has_feed_gap
            || (ring.index.is_some()
                && context.check_deadline(ring.progress_at + context.get_duration(Timeouts::LATE_TOKEN)));
        if count_repairs(context) >= self.repair_count + SUSPECT_REPAIR_COUNT {
            self.suspect_until = now + SUSPECT_ROUND_COUNT * interval;
        }
        if (is_stalled || now < self.suspect_until) && self.shared_round_count + 1 == ROUNDS_PER_LIGHT_PING {
            (self.shared_round_count, self.due_at) = (0, None);
        }
        if self.credit > 0 || is_stalled {
            self.due_at.get_or_insert(now.max(self.sent_at + (self.shared_round_count + 1) * interval));
        }
        let due_at = self.due_at.unwrap_or(self.sent_at + context.get_duration(Timeouts::IDLE_PING_INTERVAL));
        if due_at > now {
            context.wake_at(context.now + (due_at - now));
            return false;
        }
        self.select_peers(context, sequencer);
        let round_count = if is_stalled { 1 } else { self.select_round_count(context, sequencer, interval) };
        (self.pinged_position, self.repair_count) = (sequencer.position, count_repairs(context));
        (self.number, self.sent_at, self.credit) = (self.number + 1, now, self.credit.saturating_sub(1));
        let first_due_at = self.due_at.take().unwrap_or(now);
        let shared_count = std::mem::replace(&mut self.shared_round_count, round_count - 1);
        let due_times =
            (0..IGNORED_ROUND_COUNT as u32).map(|index| first_due_at + index.saturating_sub(shared_count) * interval);
        let samples = due_times.take_while(|&due_at| due_at <= now);
        let samples = samples.map(|due_at| Sample { number: self.number, due_at, replied_at: None });
        for peer in &mut self.peers {
            peer.samples.extend(samples.clone());
            peer.samples.drain(..peer.samples.len().saturating_sub(WINDOW_ROUND_COUNT));
        }
        let interval = round_count * interval;
        self.due_at = (self.credit > 0).then_some(now + interval);
        context.wake_at(context.now + interval);
        true
    }

    /// Sends the round that [`Self::poll_pings`] has begun.
    pub fn send_pings(&self, context: &mut Context) {
        let build_ping = |padding| Control::Ping(Ping { is_reply: false, number: self.number, padding });
        let ping = Control::build_padded(get_ping_bytes(context), build_ping);
        let destinations = Vec::from_iter(self.peers.iter().map(|each| each.peer.address));
        context.broadcast_control(&destinations, &ping);
    }

    /// Returns the number of rounds, each of `interval`, for which the ping after the one that is due stands.
    fn select_round_count(&self, context: &Context, sequencer: &Sequencer, interval: Duration) -> u32 {
        let (now, timeout) = (context.get_real_time(), context.get_duration(Timeouts::LATE_PING));
        let follower_count = sequencer.replicas.followers.count_slots();
        let item_count = sequencer.position.saturating_sub(self.pinged_position);
        let is_light =
            item_count as f64 <= MAX_LIGHT_ITEM_COUNT as f64 * (now - self.sent_at).div_duration_f64(interval);
        let is_prompt = |peer: &PeerSamples| {
            let last_delay = peer.iterate_delays(now, Time(0), timeout).last().flatten();
            last_delay.is_some_and(|delay| delay < context.get_duration(Timeouts::FOLLOWER_LATENESS))
        };
        match () {
            _ if follower_count == 0 || self.peers.iter().any(|peer| peer.has_loss(now, timeout)) => 1,
            _ if follower_count > MAX_MEMBER_PINGER_COUNT && context.exceeds_batch_budget() => ROUNDS_PER_SPARSE_PING,
            _ if is_light && now >= self.suspect_until && self.peers.iter().any(is_prompt) => ROUNDS_PER_LIGHT_PING,
            _ => 1,
        }
    }

    /// Replaces the peers that are no longer replicas. A ping within one host would pass no link.
    fn select_peers(&mut self, context: &mut Context, sequencer: &Sequencer) {
        let replicas = &sequencer.replicas;
        let slots = if replicas.followers.count_slots() > MAX_MEMBER_PINGER_COUNT {
            &replicas.followers
        } else {
            &replicas.all
        };
        let is_replica = |peer: &Peer| sequencer.find_slot(peer.incarnation).is_some_and(|slot| slots.contains(slot));
        let own_address = context.config.address;
        let identities = || slots.iterate_slots().map(|slot| &sequencer.get_daemon(slot).identity);
        let has_other_host = identities().any(|identity| identity.address.ip() != own_address.ip());
        let is_eligible = |peer: &Peer| {
            is_replica(peer) && peer.address != own_address && (peer.address.ip() != own_address.ip()) == has_other_host
        };
        self.peers.retain(|each| is_eligible(&each.peer));
        while self.peers.len() < PEER_COUNT {
            // One slow host or failure domain must not have all peers.
            let rank_candidate = |candidate: &&Identity| {
                let peers = identities().filter(|identity| self.has_peer(identity));
                let (host_count, domain_count) = peers.fold((0, 0), |(hosts, domains), peer| {
                    (
                        hosts + u8::from(peer.address.ip() == candidate.address.ip()),
                        domains + u8::from(peer.failure_domain == candidate.failure_domain),
                    )
                });
                (host_count, domain_count, context.random.u32(..))
            };
            let candidates =
                identities().filter(|&identity| is_eligible(&Peer::from(identity)) && !self.has_peer(identity));
            let Some(identity) = candidates.min_by_key(rank_candidate) else { break };
            self.peers.push(PeerSamples::new(Peer::from(identity)));
        }
    }

    fn has_peer(&self, identity: &Identity) -> bool {
        self.peers.iter().any(|each| each.peer.incarnation == identity.incarnation)
    }

    /// A new peer has too few samples to show a lateness.
    fn iterate_established_peers(&self) -> impl Iterator<Item = &PeerSamples> {
        let max_count = self.peers.iter().map(|peer| peer.samples.len()).max();
        self.peers.iter().filter(move |peer| Some(peer.samples.len()) == max_count)
    }

    /// Returns a report for the leader, if one is due.
    pub fn poll_report(&mut self, context: &Context) -> Option<LatenessReport> {
        let (now, timeout) = (context.get_real_time(), context.get_duration(Timeouts::PING_TIMEOUT));
        // Retransmissions are no load that would move with the role. Each has about the size of a ping.
        let counters = &context.counters;
        let repeated_count = counters.channel_retransmission_count + counters.entry_retransmission_count;
        let repeated_bytes = repeated_count * get_ping_bytes(context) as u64;
        let pushed_bytes = context.output.get_pushed_bytes() as i64 - repeated_bytes as i64;
        let (reported_at, reported_bytes) = self.reported;
        if now - reported_at < context.get_duration(Timeouts::LATENESS_REPORT_INTERVAL) {
            return None;
        }
        self.reported = (now, pushed_bytes);
        let send_rate = (pushed_bytes - reported_bytes).max(0) as f64 / 1000.0 / (now - reported_at).as_secs_f64();
        // A queue outlasts the burst that has filled it, and the window outlasts the queue.
        self.send_rate = (0.8 * f64::from(self.send_rate) + 0.2 * send_rate) as u32;
        let rank_peers = |ignored_count| -> (Vec<_>, Vec<_>) {
            let measure_peer = |each: &PeerSamples| (each.compute_lateness(now, timeout, ignored_count), each.peer);
            let mut results = Vec::from_iter(self.iterate_established_peers().map(measure_peer));
            results
                .sort_by_key(|(lateness, _)| lateness.compute_score(context.get_duration(Timeouts::FOLLOWER_LATENESS)));
            results.into_iter().unzip()
        };
        let ((sustained, peers), (typical, _)) = (rank_peers(IGNORED_ROUND_COUNT), rank_peers(0));
        Some(LatenessReport {
            send_rate: self.send_rate,
            best_peer: peers.first().map(|peer| peer.incarnation),
            sustained: select_sustained_lateness(&sustained, &typical),
            typical: typical.get(typical.len().saturating_sub(1) / 2).copied().unwrap_or_default(),
        })
    }

    /// Returns the state of the last few rounds, from which a reformation tells why the token has stopped.
    pub fn measure_recent_rounds(&self, context: &Context) -> RecentRounds {
        let now = context.get_real_time();
        let start = Time(now.0.saturating_sub(context.get_duration(Timeouts::RECENT_PING_PERIOD).as_nanos() as u64));
        let late_delay = context.get_duration(Timeouts::LATE_PING);
        let measure_peer = |peer: &PeerSamples| {
            let delays = Vec::from_iter(peer.iterate_delays(now, start, late_delay));
            let late_count = delays.iter().filter(|delay| delay.is_none_or(|delay| delay == late_delay)).count();
            let replied = peer.iterate_delays(now, start, context.get_duration(Timeouts::PING_TIMEOUT)).flatten();
            RecentRounds {
                late_permille: (1000 * late_count / delays.len().max(MIN_RECENT_ROUND_COUNT)) as u16,
                delay_us: replied.last().unwrap_or_default().as_micros() as u32,
                min_round_trip: peer.min_round_trip.unwrap_or_default(),
            }
        };
        self.iterate_established_peers().map(measure_peer).min().unwrap_or_default()
    }
}
