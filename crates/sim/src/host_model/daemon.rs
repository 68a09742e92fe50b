//! A daemon's process, and one iteration of its event loop. The steps are those of `crates/daemon`.

use std::time::Duration;

use fastrand::Rng;
use ordercast_core::metrics::Stage;
use ordercast_core::status::{Counters, Role};
use ordercast_core::{Config, Node, Output, Time};
use rustix::time::{ClockId, clock_gettime};

use super::output::ModelOutput;
use crate::network::get_host_address;
use crate::process::CPU_SAMPLE_INTERVAL;

/// One iteration stops reading once it has handled this many bytes.
const MAX_READ_BYTES: usize = 512 << 10;

pub(super) struct Daemon {
    pub node: Node,
    /// As of the last iteration.
    pub counters: Counters,
    /// The CPU time on the simulating machine of its iterations as a replica.
    pub real_time: Duration,
    deadline: Time,
    cpu_sample_at: Time,
    /// Draws the lost datagrams.
    rng: Rng,
}

impl Daemon {
    pub fn new(config: Config, now: Time, mut rng: Rng) -> Self {
        let node = Node::new(config, rng.u64(..), now);
        Self { node, counters: Counters::default(), real_time: Duration::ZERO, deadline: now, cpu_sample_at: now, rng }
    }

    /// Returns from when it has work, if its socket and its clients have input from these times.
    #[inline]
    pub fn get_wake_time(&self, socket_time: Time, request_time: Time) -> Time {
        let deferral = self.node.get_input_deferral();
        let input_time = socket_time.min(request_time.max(deferral.requests_until));
        self.deadline.min(input_time.max(deferral.datagrams_until))
    }

    pub fn run_iteration(&mut self, output: &mut ModelOutput) {
        // A read of that clock is a system call, and only the replicas' times are reported.
        let real_start = (self.node.get_role() != Role::Leaf).then(read_thread_cpu_time);
        let (now, environment) = (output.now, output.environment);
        let costs = &environment.profile.daemon;
        if now >= self.cpu_sample_at {
            self.cpu_sample_at = now + CPU_SAMPLE_INTERVAL;
            self.node.record_cpu_sample(now, output.cpu.read_sample(now));
        }
        self.read_datagrams(output);
        self.node.set_time(now);
        output.cost_ns += costs.request_ns * output.clients.submit_requests(environment, now, &mut self.node) as f64;
        self.deadline = self.node.poll_output(now, output);

        // The token has left by now. Everything else waits for the log to be applied.
        let previous = std::mem::replace(&mut self.counters, self.node.get_counters());
        let record_count = self.counters.applied_record_count - previous.applied_record_count;
        let item_count = self.counters.applied_item_count - previous.applied_item_count;
        output.cost_ns += costs.applied_record_ns * record_count as f64 + costs.applied_item_ns * item_count as f64;
        output.flush_datagrams();
        if let Some(woken_at) = output.clients.wake_clients(environment, output.cpu) {
            output.record_stage_delay(Stage::ToClient, woken_at - now);
        }
        if costs.send_wait_ns > 0.0 {
            output.cpu.delay_thread(costs.send_wait_ns * output.sent_packet_count as f64);
        }
        self.real_time += real_start.map_or(Duration::ZERO, |start| read_thread_cpu_time() - start);
    }

    fn read_datagrams(&mut self, output: &mut ModelOutput) {
        let (now, environment) = (output.now, output.environment);
        let costs = &environment.profile.daemon;
        let mut read_bytes = 0;
        while read_bytes < MAX_READ_BYTES
            && let Some(packet) = output.interface.read_packet(now)
        {
            if read_bytes == 0 {
                self.node.record_read_delay(now - packet.time);
            }
            read_bytes += packet.bytes.len();
            output.cost_ns += costs.received_packet_ns;
            let loss_probability = environment.get_loss_probability(packet.source, output.host);
            for datagram in packet.bytes.chunks(packet.segment_bytes) {
                if loss_probability == 0.0 || self.rng.f64() >= loss_probability {
                    output.cost_ns += costs.datagram_ns + costs.byte_ns * datagram.len() as f64;
                    self.node.handle_datagram(now, get_host_address(packet.source), datagram, output);
                }
            }
        }
    }
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a CPU time is not negative")
}
