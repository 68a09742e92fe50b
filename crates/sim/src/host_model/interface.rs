//! A host's network interface. A packet passes the sender's tunnel and link, the network, and the recipient's link,
//! tunnel and socket. Each of these but the network can drop it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use ordercast_core::Time;

use super::cluster::Environment;
use super::cpu::Cpu;
use super::profile::NetworkProfile;
use crate::HostIndex;

/// The envelope, UDP, IP and Ethernet.
const DATAGRAM_OVERHEAD_BYTES: usize = 72;

/// The datagrams of one GSO send.
#[derive(Clone)]
pub(super) struct Packet {
    pub source: HostIndex,
    pub destination: HostIndex,
    /// When it has entered its present queue.
    pub time: Time,
    /// When the daemon has sent it.
    pub sent_at: Time,
    pub bytes: Arc<[u8]>,
    /// The size of each datagram but the last.
    pub segment_bytes: usize,
}

impl Packet {
    pub fn count_datagrams(&self) -> usize {
        self.bytes.len().div_ceil(self.segment_bytes)
    }

    fn get_wire_bytes(&self) -> u64 {
        (self.bytes.len() + self.count_datagrams() * DATAGRAM_OVERHEAD_BYTES) as u64
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct InterfaceUsage {
    /// Counted when they leave the link, so that a filling queue does not raise the rate.
    pub sent_bytes: u64,
    /// The part of `sent_bytes` for other zones.
    pub cross_zone_bytes: u64,
    pub received_bytes: u64,
    /// Packets that a full queue has dropped.
    pub drop_count: u64,
    /// The packets that the daemon has read, and the sum of their times since their sends.
    pub read_count: u64,
    pub transit_time: Duration,
}

/// One direction of the link.
struct Link {
    nanoseconds_per_byte: f64,
    max_wait: Duration,
    /// When its queue is empty.
    free_at: Time,
}

impl Link {
    fn new(mbit_s: f64, queue_bytes: u64) -> Self {
        let nanoseconds_per_byte = 8e3 / mbit_s;
        let max_wait = Duration::from_nanos((queue_bytes as f64 * nanoseconds_per_byte) as u64);
        Self { nanoseconds_per_byte, max_wait, free_at: Time(0) }
    }

    /// Returns when the packet has passed, or `None` if the queue is full.
    fn transmit_packet(&mut self, now: Time, packet: &Packet) -> Option<Time> {
        if self.free_at - now > self.max_wait {
            return None;
        }
        self.free_at =
            Time(self.free_at.max(now).0 + (packet.get_wire_bytes() as f64 * self.nanoseconds_per_byte) as u64);
        Some(self.free_at)
    }
}

pub(super) struct Interface {
    pub usage: InterfaceUsage,
    host: HostIndex,
    uplink: Link,
    downlink: Link,
    /// The tunnel's queues. The links, the senders' windows and `max_wait_ms` bound them.
    outbound: VecDeque<Packet>,
    inbound: VecDeque<Packet>,
    socket: VecDeque<Packet>,
    free_socket_bytes: usize,
    /// By destination, the arrival time of the last packet.
    last_arrivals: Vec<Time>,
    rng: Rng,
}

impl Interface {
    pub fn new(host: HostIndex, host_count: usize, profile: &NetworkProfile, mut rng: Rng) -> Self {
        let is_weak = rng.f64() < profile.weak_uplink_share;
        let uplink_mbit_s = if is_weak { profile.weak_uplink_mbit_s } else { profile.link_mbit_s };
        Self {
            usage: InterfaceUsage::default(),
            host,
            uplink: Link::new(uplink_mbit_s, profile.link_queue_bytes),
            downlink: Link::new(profile.link_mbit_s, profile.link_queue_bytes),
            outbound: VecDeque::new(),
            inbound: VecDeque::new(),
            socket: VecDeque::new(),
            free_socket_bytes: profile.receive_buffer_bytes,
            last_arrivals: vec![Time(0); host_count],
            rng,
        }
    }

    pub fn send_packet(&mut self, packet: Packet) {
        self.outbound.push_back(packet);
    }

    /// The calls are in the order of the packets' times.
    pub fn receive_packet(&mut self, packet: Packet) {
        match self.downlink.transmit_packet(packet.time, &packet) {
            Some(time) => self.inbound.push_back(Packet { time, ..packet }),
            None => self.usage.drop_count += 1,
        }
    }

    /// Returns from when the tunnel has work.
    #[inline]
    pub fn get_tunnel_time(&self) -> Time {
        get_front_time(&self.outbound).min(get_front_time(&self.inbound))
    }

    /// Passes the oldest packet through the tunnel.
    pub fn run_tunnel(&mut self, environment: &Environment, cpu: &mut Cpu, now: Time) {
        let costs = &environment.profile.tunnel;
        let is_outbound = get_front_time(&self.outbound) <= get_front_time(&self.inbound);
        let queue = if is_outbound { &mut self.outbound } else { &mut self.inbound };
        let packet = queue.pop_front().expect("the tunnel has work");
        if now - packet.time > Duration::from_millis(costs.max_wait_ms) {
            self.usage.drop_count += 1;
            return;
        }
        let time = cpu.run_work(costs.packet_ns + costs.byte_ns * packet.get_wire_bytes() as f64);
        cpu.run_kernel_work(costs.kernel_packet_ns + costs.kernel_byte_ns * packet.get_wire_bytes() as f64);
        if is_outbound {
            self.transmit_packet(environment, Packet { time, ..packet });
        } else if let Some(free_bytes) = self.free_socket_bytes.checked_sub(packet.bytes.len()) {
            self.free_socket_bytes = free_bytes;
            self.usage.received_bytes += packet.get_wire_bytes();
            self.socket.push_back(Packet { time, ..packet });
        } else {
            self.usage.drop_count += 1;
        }
    }

    fn transmit_packet(&mut self, environment: &Environment, packet: Packet) {
        let Some(departure) = self.uplink.transmit_packet(packet.time, &packet) else {
            self.usage.drop_count += 1;
            return;
        };
        let network = &environment.profile.network;
        let is_cross_zone = self.host % network.zone_count != packet.destination % network.zone_count;
        if environment.measured_interval.contains(&departure) {
            self.usage.sent_bytes += packet.get_wire_bytes();
            self.usage.cross_zone_bytes += if is_cross_zone { packet.get_wire_bytes() } else { 0 };
        }
        let delay_us = if is_cross_zone { network.cross_zone_delay_us } else { network.zone_delay_us };
        let delay = Duration::from_nanos(delay_us * 1000 + self.rng.u64(..=network.jitter_us * 1000));
        let last_arrival = &mut self.last_arrivals[packet.destination];
        // Distinct times keep the order of one source's packets, whatever the order in which the threads post them.
        *last_arrival = (departure + delay).max(Time(last_arrival.0 + 1));
        environment.post_packet(Packet { time: *last_arrival, ..packet });
    }

    /// Returns from when the socket is readable.
    #[inline]
    pub fn get_socket_time(&self) -> Time {
        get_front_time(&self.socket)
    }

    pub fn read_packet(&mut self, now: Time) -> Option<Packet> {
        if self.get_socket_time() > now {
            return None;
        }
        let packet = self.socket.pop_front()?;
        self.free_socket_bytes += packet.bytes.len();
        self.usage.read_count += 1;
        self.usage.transit_time += now - packet.sent_at;
        Some(packet)
    }
}

#[inline]
fn get_front_time(queue: &VecDeque<Packet>) -> Time {
    queue.front().map_or(Time::NEVER, |packet| packet.time)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_passes_packets_at_its_rate_until_its_queue_is_full() {
        let bytes = vec![0; 1000 - DATAGRAM_OVERHEAD_BYTES].into();
        let packet = Packet { source: 0, destination: 1, time: Time(0), sent_at: Time(0), bytes, segment_bytes: 1400 };
        let mut link = Link::new(8.0, 1500);
        let ends_ms =
            [0, 0, 0, 1, 9].map(|now_ms| Some(link.transmit_packet(Time(now_ms * 1_000_000), &packet)?.0 / 1_000_000));
        assert_eq!(ends_ms, [Some(1), Some(2), None, Some(3), Some(10)]);
    }
}
