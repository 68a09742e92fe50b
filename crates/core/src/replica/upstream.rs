//! What every replica does, on the ring or not: it applies the committed log and serves the streams of its daemons.

use std::collections::VecDeque;
use std::time::Duration;

use super::Machine;
use super::monitor::Monitor;
use crate::Time;
use crate::channel::Channel;
use crate::context::Context;
use crate::datagram::{ChannelHeader, Control, Malformed};
use crate::record::ControlRecord;
use crate::ring::{ChangeRequests, Load, Ring, RingConditions};
use crate::sequencer::{Change, StopReport};
use crate::stream::{DaemonStream, Streams};

/// The records and items that one poll handles, so that the token waits little.
const MAX_APPLIED_BYTES_PER_POLL: usize = 256 << 10;
/// An upstream that retains more items for active daemons stops the admission of client records.
const MAX_RECENT_ITEM_BYTES: usize = 96 << 20;

pub(crate) struct Upstream {
    pub machine: Machine,
    pub(super) incarnation: u64,
    pub(super) streams: Streams,
    pub(super) monitor: Monitor,
    /// Whether a daemon has acknowledged data that only another process of this incarnation can have sent.
    pub(super) has_ack_of_unsent_data: bool,
    /// `(seq, time)`: the unapplied entries up to `seq` were deliverable at that time. At most one for each entry.
    deliverable_times: VecDeque<(u64, Time)>,
}

impl Upstream {
    pub(super) fn new(now: Time, incarnation: u64, machine: Machine) -> Self {
        Self {
            machine,
            incarnation,
            streams: Streams::default(),
            monitor: Monitor::new(now),
            has_ack_of_unsent_data: false,
            deliverable_times: VecDeque::new(),
        }
    }

    pub fn handle_stream_datagram(
        &mut self,
        context: &mut Context,
        header: &ChannelHeader,
        body: &[u8],
    ) -> Result<(), Malformed> {
        let stream =
            self.machine.sequencer.find_slot(header.incarnation.get()).and_then(|slot| self.streams.find_stream(slot));
        match stream {
            Some(stream) if stream.channel.is_addressed_by(header) => {
                self.has_ack_of_unsent_data |= stream.channel.acknowledges_unsent_data(header);
                if self.has_ack_of_unsent_data { Ok(()) } else { stream.channel.handle_datagram(context, header, body) }
            }
            _ => Ok(()),
        }
    }

    pub fn handle_stop_report(&mut self, report: StopReport) {
        if self.machine.sequencer.is_new_stop_report(report) {
            self.monitor.queue_stop_report(report);
        }
    }

    /// The upstream's end of this daemon's own stream.
    pub fn get_local_channel(&mut self) -> Option<&mut Channel> {
        let stream = self.streams.find_stream(self.machine.sequencer.find_slot(self.incarnation)?)?;
        stream.is_local.then_some(&mut stream.channel)
    }

    /// Applies a bounded part of the committed log, and returns the changes that the caller may also have to act on.
    pub(super) fn apply_entries(&mut self, context: &mut Context, ring: &Ring) -> Vec<Change> {
        let now = context.now;
        self.machine
            .apply_entries(context, ring, MAX_APPLIED_BYTES_PER_POLL, |item| self.streams.fan_out_item(now, item));
        let (applied_seq, deliverable_seq) = (self.machine.applied_seq, ring.get_deliverable_seq());
        self.deliverable_times.drain(..self.deliverable_times.partition_point(|&(seq, _)| seq <= applied_seq));
        if self.deliverable_times.back().map_or(applied_seq, |&(seq, _)| seq) < deliverable_seq {
            self.deliverable_times.push_back((deliverable_seq, now));
        }
        let changes = std::mem::take(&mut self.machine.sequencer.effects.changes);
        changes.iter().for_each(|change| self.apply_change(context, change));
        self.streams.update_positions(context, &self.machine.sequencer, &self.machine.store);
        changes
    }

    fn apply_change(&mut self, context: &mut Context, change: &Change) {
        let sequencer = &self.machine.sequencer;
        match *change {
            Change::Attached(slot)
                if sequencer.find_daemon(slot).is_some_and(|daemon| daemon.upstream == self.incarnation) =>
            {
                self.streams.insert_stream(DaemonStream::new(context.now, sequencer, slot));
            }
            Change::Attached(slot) => _ = self.streams.remove_stream(slot),
            Change::Removed { slot, incarnation, address } if self.streams.remove_stream(slot) => {
                context.send_control(address, &Control::Removed { incarnation });
            }
            Change::RingChanged => self.monitor.begin_epoch(context.now, sequencer, &mut self.streams),
            _ => {}
        }
    }

    /// Sends the batches and heartbeats that are due. `is_leader` is whether this daemon leads the ring.
    pub(super) fn serve_streams(&mut self, context: &mut Context, conditions: &RingConditions, is_leader: bool) {
        self.streams.send_batches(context, self.get_apply_lag(context.now));
        self.monitor.poll_timers(context, &mut self.machine, &mut self.streams, conditions, is_leader);
    }

    pub(super) fn has_unapplied_entries(&self) -> bool {
        !self.deliverable_times.is_empty()
    }

    /// How long the oldest unapplied entry has been deliverable.
    fn get_apply_lag(&self, now: Time) -> Duration {
        self.deliverable_times.front().map_or(Duration::ZERO, |&(_, since)| now - since)
    }

    /// Whether a control record cannot wait for the next periodic one.
    pub(super) fn has_control_records(&self) -> bool {
        self.monitor.has_records() || self.monitor.has_urgent_acks(&self.machine.sequencer, &self.streams)
    }

    pub(super) fn take_control_records(&mut self, now: Time) -> Vec<ControlRecord> {
        self.monitor.take_records(now, &self.machine.sequencer, &mut self.streams)
    }

    pub(super) fn assess_daemons(&mut self, context: &Context, conditions: &RingConditions) -> ChangeRequests {
        self.monitor.assess_daemons(context, &self.machine.sequencer, &mut self.streams, conditions)
    }

    pub(super) fn measure_load(&self, context: &Context, conditions: &RingConditions) -> Load {
        let mut load = self.monitor.measure_load(context, &self.machine.sequencer, &self.streams);
        let max_apply_lag = context.get_suspicion_timeout() / 4 + conditions.rotation_time;
        load.is_backlog_full |=
            self.get_apply_lag(context.now) > max_apply_lag || self.machine.store.recent_bytes > MAX_RECENT_ITEM_BYTES;
        load
    }
}
