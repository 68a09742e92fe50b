//! Advances virtual time: it delivers the datagrams that arrive, and runs the iterations of the daemons' event loops.

use std::time::Duration;

use ordercast_core::status::{Role, State};
use ordercast_core::{Time, describe_datagram};
use ordercast_wire::event::ViewCause;

use crate::Cluster;
use crate::cluster::HostState;
use crate::host_speeds::draw_reference_time;
use crate::limits::check_counters;
use crate::network::HostIndex;
use crate::output::HostOutput;
use crate::trace::trace;
use crate::transport::Arrival;

/// CPU time for each datagram or frame that a daemon reads or writes.
const IO_TIME: Duration = Duration::from_nanos(400);
/// More consecutive iterations without input or output are a busy loop.
const MAX_IDLE_ITERATION_COUNT: u32 = 2000;
const ITERATIONS_PER_COUNTER_CHECK: u64 = 61;

impl Cluster {
    /// Makes the host's next iteration start no later than `time`, or as soon as it has finished the current one.
    pub(crate) fn schedule_wakeup(&mut self, host: HostIndex, time: Time) {
        let HostState { process: Some(process), pause_count: 0, .. } = &mut self.hosts[host] else { return };
        let time = time.max(self.now).max(process.busy_until);
        if time < process.wake_time {
            self.wakeups.remove(&(process.wake_time, host));
            self.wakeups.insert((time, host));
            process.wake_time = time;
        }
    }

    /// Advances to `deadline`, or until the transport's trigger fires.
    pub(crate) fn advance_time(&mut self, deadline: Time) {
        while self.transport.triggering_hosts.is_none() {
            let arrival_time = self.transport.get_next_arrival_time();
            let wake_time = self.wakeups.first().map_or(Time::NEVER, |&(time, _)| time);
            if arrival_time.min(wake_time) > deadline {
                self.now = deadline;
                return;
            }
            self.now = arrival_time.min(wake_time);
            if arrival_time <= wake_time {
                let arrival = self.transport.pop_arrival().expect("an arrival time has an arrival");
                self.handle_arrival(arrival);
            } else if let Some((_, host)) = self.wakeups.pop_first() {
                self.run_iteration(host);
                self.check_payload_losses(host);
            }
        }
    }

    fn handle_arrival(&mut self, Arrival { destination, is_multicast, datagram, .. }: Arrival) {
        // Only a ring member joins the multicast group.
        if is_multicast && self.get_node(destination).is_none_or(|node| node.get_role() != Role::RingMember) {
            return;
        }
        if let Some(process) = &mut self.hosts[destination].process
            && process.push_datagram(&datagram)
        {
            let wake_time = process.deferral.datagrams_until;
            self.schedule_wakeup(destination, wake_time);
        } else {
            let (level, source) = (self.parameters.trace_level, datagram.source);
            trace!(
                level,
                Datagrams,
                self.now,
                "d{source} -> d{destination} DROPPED {}",
                describe_datagram(&datagram.bytes)
            );
        }
    }

    /// Runs one iteration of a daemon's event loop.
    fn run_iteration(&mut self, host: HostIndex) {
        let (now, trace_level, state) = (self.now, self.parameters.trace_level, &mut self.hosts[host]);
        let process = state.process.as_mut().expect("a wakeup has a process");
        process.wake_time = Time::NEVER;
        if state.pause_count > 0 {
            return;
        }
        if let Some(end) = state.stalls.iter_mut().find_map(|stalls| stalls.find_stall_end(now)) {
            process.busy_until = end;
            return self.schedule_wakeup(host, end);
        }
        self.iteration_count += 1;
        let mut output = HostOutput {
            now,
            host,
            address: state.config.address,
            max_datagram_bytes: state.config.settings.max_datagram_bytes,
            trace_level,
            transport: &mut self.transport,
            clients: &mut self.clients,
            events: &mut self.events,
            destinations: Vec::new(),
            copy_backlog: self.copy_backlogs[host],
            has_client_backlog: self.client_backlog_hosts.contains(&host),
            output_count: 0,
        };
        let reference_time = match self.parameters.has_random_speeds {
            true => Some(draw_reference_time(self.parameters.seed, host, now)),
            false => self.reference_times.get(host).copied(),
        };
        reference_time.inspect(|&reference_time| {
            process.poll_cpu_sample(now, reference_time, self.steal_time_hosts.contains(&host))
        });
        let local_time = process.get_local_time(now);
        let read_budget = if std::mem::take(&mut process.skips_next_read) { 0 } else { self.parameters.read_budget };
        let mut read_count = 0;
        while read_count < read_budget
            && let Some(datagram) = process.pop_datagram()
        {
            read_count += 1;
            trace!(
                trace_level,
                Datagrams,
                now,
                "d{} -> d{host} {}",
                datagram.source,
                describe_datagram(&datagram.bytes)
            );
            for &marker in &datagram.markers {
                output.clients.safe_payloads.record_reception(now, host, marker);
            }
            process.node.handle_datagram(local_time, datagram.source_address, &datagram.bytes, &mut output);
        }
        let timeout = process.node.poll_output(local_time, &mut output) - local_time;
        if process.is_restored && process.node.get_state() == State::Searching {
            process.node.set_seed(self.rng.u64(..));
        }
        if self.parameters.defers_input {
            process.update_deferral(now);
        }
        let io_count = read_count as u32 + output.output_count;
        process.busy_until = now + state.iteration_time + IO_TIME * io_count;
        process.idle_iteration_count =
            if io_count == 0 && timeout.is_zero() { process.idle_iteration_count + 1 } else { 0 };
        assert!(process.idle_iteration_count < MAX_IDLE_ITERATION_COUNT, "d{host} is in a busy loop");
        let deadline = if process.has_datagrams() || !self.clients.overflowed.is_empty() { now } else { now + timeout };
        while let Some(connection) = self.clients.overflowed.pop() {
            self.clients.disconnect_client(now, connection, &mut process.node, ViewCause::SlowReader);
        }
        if self.iteration_count.is_multiple_of(ITERATIONS_PER_COUNTER_CHECK) {
            check_counters(&process.node, &state.config, self.parameters.allows_malformed_input);
        }
        self.check_history_rules();
        let process = self.hosts[host].process.as_mut().expect("the iteration has a process");
        if !process.is_stopping && process.node.is_stop_requested() {
            process.is_stopping = true;
            process.node.begin_stop();
            self.schedule_wakeup(host, now);
        } else if process.is_stopping && process.node.get_state() == State::Stopped {
            self.handle_exit(host);
        } else {
            self.schedule_wakeup(host, deadline);
        }
    }

    fn handle_exit(&mut self, host: HostIndex) {
        trace!(self.parameters.trace_level, Events, self.now, "d{host} exits");
        assert!(self.clients.list_open_connections(host).is_empty(), "P6.1: d{host} stopped without a notice");
        self.remove_process(host);
        if self.hosts[host].outage_count == 0 {
            self.start_daemon(host);
        }
    }
}
