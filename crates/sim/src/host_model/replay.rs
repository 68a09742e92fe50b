//! Measures the real CPU time of one replica. A run records the packets that it receives, and a replay runs its host alone.
//!
//! In a run, hundreds of hosts share a core's caches. A replay has the caches of one host, takes seconds, and gives a
//! profile of one role. It works with any build that sends the same bytes at the same virtual times.

use std::collections::VecDeque;
use std::fmt::{self, Display, Formatter};
use std::hint::black_box;
use std::time::Duration;

use ordercast_core::Time;
use ordercast_core::status::Role;
use serde::{Deserialize, Serialize};

use super::cluster::Environment;
use super::host::{Host, HostUsage};
use super::interface::Packet;
use crate::HostIndex;

/// A replay writes this many bytes per virtual microsecond, as the kernel and the clients of a real host would.
const EVICTED_BYTES_PER_US: usize = 256;
/// It cycles through a buffer of this size, which exceeds a core's private caches.
const EVICTION_BUFFER_BYTES: usize = 16 << 20;
const CACHE_LINE_BYTES: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
struct RecordedPacket {
    source: HostIndex,
    times: [u64; 2],
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    segment_bytes: usize,
}

#[derive(Clone, Serialize, Deserialize)]
struct RecordedHost {
    index: HostIndex,
    /// Its role at the end of the formation.
    role: Option<Role>,
    packets: VecDeque<RecordedPacket>,
    /// In the measured interval. Another value shows that a replay has diverged.
    sent_bytes: u64,
}

/// The input of one ring member and one follower.
#[derive(Serialize, Deserialize)]
pub struct Recording {
    /// The virtual times at which the formation and the initial joins have ended.
    pub(super) phase_ends: Vec<u64>,
    hosts: Vec<RecordedHost>,
}

impl Recording {
    pub(super) fn new(host_count: usize) -> Self {
        let create_host = |index| RecordedHost { index, role: None, packets: VecDeque::new(), sent_bytes: 0 };
        Self { phase_ends: Vec::new(), hosts: (0..host_count).map(create_host).collect() }
    }

    /// Precedes the step that ends at `deadline`.
    pub(super) fn record_packets(&mut self, environment: &Environment, deadline: Time) {
        for host in &mut self.hosts {
            let mailbox = environment.lock_mailbox(host.index);
            host.packets.extend(mailbox.iter().filter(|packet| packet.time < deadline).map(|packet| RecordedPacket {
                source: packet.source,
                times: [packet.time.0, packet.sent_at.0],
                bytes: packet.bytes.to_vec(),
                segment_bytes: packet.segment_bytes,
            }));
        }
    }

    /// Keeps only the last ring member and the last follower. Neither leads the ring.
    pub(super) fn select_hosts(&mut self, hosts: &[Host]) {
        self.hosts.iter_mut().for_each(|host| host.role = hosts[host.index].get_role());
        let find_last = |role| self.hosts.iter().rposition(|host| host.role == Some(role));
        let indexes = [Role::RingMember, Role::Replica].map(find_last);
        self.hosts.retain(|host| indexes.contains(&Some(host.index)));
    }

    pub(super) fn record_usages(&mut self, usages: &[HostUsage]) {
        self.hosts.iter_mut().for_each(|host| host.sent_bytes = usages[host.index].interface.sent_bytes);
    }
}

pub(super) struct Replay {
    host: RecordedHost,
    eviction_buffer: Vec<u8>,
    eviction_offset: usize,
}

impl Replay {
    pub fn new(recording: &Recording, role: Role) -> Option<Self> {
        let host = recording.hosts.iter().find(|host| host.role == Some(role))?.clone();
        Some(Self { host, eviction_buffer: vec![1; EVICTION_BUFFER_BYTES], eviction_offset: 0 })
    }

    pub fn get_host_index(&self) -> HostIndex {
        self.host.index
    }

    /// Runs `host` for the `step` that ends at `deadline`, and discards what it sends.
    pub fn run_step(&mut self, host: &mut Host, environment: &Environment, step: Duration, deadline: Time) {
        for _ in 0..step.as_micros() as usize * EVICTED_BYTES_PER_US / CACHE_LINE_BYTES {
            self.eviction_offset = (self.eviction_offset + CACHE_LINE_BYTES) % EVICTION_BUFFER_BYTES;
            *black_box(&mut self.eviction_buffer[self.eviction_offset]) += 0;
        }
        let packet_count = self.host.packets.iter().take_while(|packet| packet.times[0] < deadline.0).count();
        for RecordedPacket { source, times, bytes, segment_bytes } in self.host.packets.drain(..packet_count) {
            let [time, sent_at] = times.map(Time);
            let (destination, bytes) = (self.host.index, bytes.into());
            environment.post_packet(Packet { source, destination, time, sent_at, bytes, segment_bytes });
        }
        host.run_until(environment, deadline);
        let other_hosts = (0..environment.get_host_count()).filter(|&index| index != self.host.index);
        other_hosts.for_each(|index| environment.lock_mailbox(index).clear());
    }

    pub fn build_report(&self, usage: &HostUsage, send_count: f64) -> ReplayReport {
        ReplayReport {
            send_ns: usage.real_time.as_nanos() as f64 / send_count,
            has_diverged: usage.interface.sent_bytes != self.host.sent_bytes || usage.role != self.host.role,
        }
    }
}

#[derive(Debug)]
pub struct ReplayReport {
    /// The daemon's CPU time on this machine for each send in the cluster. It has no system calls and no encryption.
    pub send_ns: f64,
    /// Whether the host has sent other bytes than in the recorded run, or has lost its role. The time is then meaningless.
    pub has_diverged: bool,
}

impl Display for ReplayReport {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let remark = if self.has_diverged { ", but the host has diverged or lost its role" } else { "" };
        write!(output, "{:.0} ns for each send in the cluster{remark}", self.send_ns)
    }
}
