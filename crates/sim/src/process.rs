//! One daemon process: a node, its clock and its socket's receive queue.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use ordercast_core::{Config, CpuSample, InputDeferral, Node, Time};

use crate::random::draw_element;
use crate::transport::Datagram;

/// That of the daemon.
pub(crate) const CPU_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Process {
    pub node: Node,
    /// The node's clock minus the simulator's. Monotonic clocks of different hosts have unrelated origins.
    clock_offset: u64,
    receive_queue: VecDeque<Rc<Datagram>>,
    /// Unused space of the socket's receive buffer.
    free_bytes: usize,
    /// The end of the current iteration of the event loop.
    pub busy_until: Time,
    /// The start of the next iteration.
    pub wake_time: Time,
    /// Set to poll once before reading, as after a pause that interrupted an iteration.
    pub skips_next_read: bool,
    /// Consecutive iterations that had no input or output, and asked to run again at once.
    pub idle_iteration_count: u32,
    pub is_stopping: bool,
    /// Whether it comes from a snapshot. Only such a process needs [`Node::set_seed`].
    pub is_restored: bool,
    /// On the simulator's clock.
    pub deferral: InputDeferral,
    cpu_sample_at: Time,
    cpu_sample: CpuSample,
}

impl Process {
    pub fn new(mut config: Config, now: Time, rng: &mut Rng) -> Self {
        let clock_offsets = [0u64.wrapping_sub(now.0), rng.u64(..1 << 56), rng.u64(..1 << 40)];
        let clock_offset = draw_element(rng, &clock_offsets);
        let local_time = Time(now.0.wrapping_add(clock_offset));
        config.tuning.inherited_lease_end = local_time + (config.tuning.inherited_lease_end - now);
        Self {
            free_bytes: config.tuning.receive_buffer_bytes,
            node: Node::new(config, rng.u64(..), local_time),
            clock_offset,
            receive_queue: VecDeque::new(),
            busy_until: now,
            wake_time: Time::NEVER,
            skips_next_read: false,
            idle_iteration_count: 0,
            is_stopping: false,
            is_restored: false,
            deferral: InputDeferral::default(),
            cpu_sample_at: now,
            cpu_sample: CpuSample::default(),
        }
    }

    pub fn get_local_time(&self, now: Time) -> Time {
        Time(now.0.wrapping_add(self.clock_offset))
    }

    pub fn poll_cpu_sample(&mut self, now: Time, reference_time: Duration, has_steal_time: bool) {
        if now >= self.cpu_sample_at {
            self.cpu_sample_at = now + CPU_SAMPLE_INTERVAL;
            self.cpu_sample.reference_time = reference_time;
            self.cpu_sample.steal_time += CPU_SAMPLE_INTERVAL * u32::from(has_steal_time);
            self.node.record_cpu_sample(self.get_local_time(now), self.cpu_sample);
        }
    }

    pub fn omit_time(&mut self, duration: Duration) {
        self.clock_offset = self.clock_offset.wrapping_sub(duration.as_nanos() as u64);
    }

    /// Reads the result of the `poll_output` call at `now`.
    pub fn update_deferral(&mut self, now: Time) {
        let InputDeferral { requests_until, datagrams_until, .. } = self.node.get_input_deferral();
        let [requests_until, datagrams_until] =
            [requests_until, datagrams_until].map(|time| now + (time - self.get_local_time(now)));
        self.deferral = InputDeferral { requests_until, datagrams_until, ..InputDeferral::default() };
    }

    /// Returns whether the receive buffer had room.
    pub fn push_datagram(&mut self, datagram: &Rc<Datagram>) -> bool {
        let Some(free_bytes) = self.free_bytes.checked_sub(datagram.bytes.len()) else { return false };
        self.free_bytes = free_bytes;
        self.receive_queue.push_back(datagram.clone());
        true
    }

    pub fn pop_datagram(&mut self) -> Option<Rc<Datagram>> {
        self.receive_queue.pop_front().inspect(|datagram| self.free_bytes += datagram.bytes.len())
    }

    pub fn has_datagrams(&self) -> bool {
        !self.receive_queue.is_empty()
    }
}
