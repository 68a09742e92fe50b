//! When each packet leaves an impaired link.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use fastrand::Rng;

use crate::scenario::Action;

/// How long a reordered packet is held, so that later ones pass it.
const REORDER_DELAY: Duration = Duration::from_millis(10);
/// A throttled direction drops a packet that would wait longer.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(50);

pub struct PacketQueue {
    action: Action,
    rng: Rng,
    /// When the inbound and the outbound direction have transmitted their queued packets.
    idle_times: [Instant; 2],
    /// By departure time and number of arrival.
    packets: BTreeMap<(Instant, u64), Vec<u8>>,
    arrival_count: u64,
}

impl PacketQueue {
    pub fn new(now: Instant, action: Action, seed: u64) -> Self {
        Self { action, rng: Rng::with_seed(seed), idle_times: [now; 2], packets: BTreeMap::new(), arrival_count: 0 }
    }

    pub fn push_packet(&mut self, now: Instant, is_outbound: bool, packet: &[u8]) {
        let departure_time = match self.action {
            Action::Throttle(megabit_rate) => {
                let idle_time = &mut self.idle_times[usize::from(is_outbound)];
                if *idle_time > now + MAX_QUEUEING_DELAY {
                    return;
                }
                *idle_time = now.max(*idle_time) + Duration::from_micros(8 * packet.len() as u64) / megabit_rate.get();
                *idle_time
            }
            Action::Delay(delay_ms) if is_outbound => now + Duration::from_millis(delay_ms.into()),
            Action::Reorder(percent) if self.rng.u32(..100) < percent => now + REORDER_DELAY,
            _ => now,
        };
        self.arrival_count += 1;
        self.packets.insert((departure_time, self.arrival_count), packet.to_vec());
    }

    pub fn get_departure_time(&self) -> Option<Instant> {
        self.packets.first_key_value().map(|((time, _), _)| *time)
    }

    pub fn pop_due_packet(&mut self, now: Instant) -> Option<Vec<u8>> {
        self.packets.first_entry().filter(|entry| entry.key().0 <= now).map(|entry| entry.remove())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Pushes 1,000 packets of 1,250 bytes at once. Returns the index and the delay of each one that leaves.
    fn pass_burst(action: Action, is_outbound: bool) -> Vec<(u16, Duration)> {
        let start = Instant::now();
        let mut queue = PacketQueue::new(start, action, 1);
        (0..1000u16).for_each(|index| queue.push_packet(start, is_outbound, &index.to_le_bytes().repeat(625)));
        Vec::from_iter(std::iter::from_fn(|| {
            let time = queue.get_departure_time()?;
            assert_eq!(queue.pop_due_packet(time - Duration::from_nanos(1)), None);
            queue.pop_due_packet(time).map(|packet| (u16::from_le_bytes([packet[0], packet[1]]), time - start))
        }))
    }

    #[test]
    fn throttled_link_spaces_packets_and_drops_the_tail() {
        let expected =
            Vec::from_iter((0..=500).map(|index| (index, Duration::from_micros(100) * u32::from(index + 1))));
        for is_outbound in [false, true] {
            assert_eq!(pass_burst(Action::Throttle(100.try_into().unwrap()), is_outbound), expected);
        }
    }

    #[test]
    fn delay_applies_to_outbound_packets_and_keeps_their_order() {
        for (is_outbound, delay_ms) in [(false, 0), (true, 80)] {
            let expected = Vec::from_iter((0..1000).map(|index| (index, Duration::from_millis(delay_ms))));
            assert_eq!(pass_burst(Action::Delay(80), is_outbound), expected);
        }
    }

    #[test]
    fn reordering_holds_its_share_of_the_packets() {
        let departures = pass_burst(Action::Reorder(30), true);
        let held_count = departures.iter().filter(|(_, delay)| *delay == REORDER_DELAY).count();
        assert_eq!(departures.len(), 1000);
        assert!((250..350).contains(&held_count), "{held_count}");
    }
}
