//! Watches the daemons that an upstream serves, and decides on their changes of state.

use std::time::Duration;

use super::lag_tracker::LagTracker;
use super::leaf_verdict::{
    Congestion, LeafVerdict, MAX_LAG_LIMIT_COUNT, assess_active_leaf, assess_suspended_daemon, compute_late_threshold,
};
use super::payload_wait::{assess_catch_up, assess_payload_wait, plan_move};
use super::progress_tracker::ProgressTracker;
use super::retention_limiter::{RetentionLimiter, measure_memory_percent};
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::controller::control_record_queue::ControlRecordQueue;
use crate::format::datagram::DeliveryState;
use crate::format::messages::change_requests::ChangeRequests;
use crate::format::messages::load::Load;
use crate::format::record::ControlRecord;
use crate::format::timeouts::Timeouts;
use crate::replication::payload::PayloadStore;
use crate::replication::stream::{DaemonStream, ItemStore, Streams};
use crate::ring::{RingConditions, compute_jitter_margin};
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

pub(crate) struct LeafFailureDetector {
    pub progress_tracker: ProgressTracker,
    lag_tracker: LagTracker,
    tick_at: Time,
    retention_limiter: RetentionLimiter,
    /// The last visit with a quorum that did not depend on stopping daemons.
    quorum_at: Option<Time>,
    /// Until when bursts can fill the queues on the paths to this member's leaves.
    link_busy_until: Time,
    /// Until when a lag of many daemons explains that of one.
    many_lagging_until: Time,
    /// Likewise this upstream's own lateness. A lossy link passes a few rounds of pings by chance.
    link_late_until: Time,
    /// The sum of all daemons' peak delays, and their count. A new epoch has none at first, so it keeps the previous ones.
    cluster_total: (Duration, u32),
}

impl LeafFailureDetector {
    pub fn new(now: Time, progress_tracker: ProgressTracker) -> Self {
        Self {
            progress_tracker,
            lag_tracker: LagTracker::default(),
            tick_at: now,
            retention_limiter: RetentionLimiter::default(),
            quorum_at: None,
            link_busy_until: now,
            many_lagging_until: now,
            link_late_until: now,
            cluster_total: Default::default(),
        }
    }

    /// Returns the record that moves a suspended daemon to the upstream with incarnation `upstream`, if it makes no progress
    /// with its present one.
    pub fn plan_reattachment(
        &self,
        context: &Context,
        sequencer: &Sequencer,
        conditions: &RingConditions,
        slot: Slot,
        upstream: u64,
        is_transferring: bool,
    ) -> Option<ControlRecord> {
        // An upstream needs a few rotations to open a stream and to order an acknowledgement.
        let timeout = context.get_duration(Timeouts::MIN_SILENCE_LIMIT) + conditions.get_token_timeout();
        let is_due = self.progress_tracker.needs_other_upstream(context, slot, timeout, is_transferring)
            && !sequencer.waiting_daemons.contains(slot)
            && sequencer.get_daemon(slot).upstream != upstream;
        is_due.then(|| ControlRecord::Reattach(sequencer.get_attachment(slot), upstream))
    }

    /// Sends heartbeats, tracks the progress of suspended daemons, and enforces the retention limit. Returns a removal
    /// for that limit.
    pub fn poll_timers(
        &mut self,
        context: &mut Context,
        sequencer: &Sequencer,
        store: &mut ItemStore,
        streams: &mut Streams,
        conditions: &RingConditions,
        payloads: &mut PayloadStore,
    ) -> Option<ControlRecord> {
        let now = context.now;
        let is_needed = streams.as_slice().len() > 1
            || !sequencer.suspended_daemons.is_empty()
            || store.archive.get_byte_count() > 0;
        if !is_needed {
            self.progress_tracker.clear_progress();
            self.lag_tracker = LagTracker::default();
        }
        self.retention_limiter.poll_compaction(context, sequencer, &mut store.archive, payloads);
        if !is_needed
            || !context.check_interval(
                &mut self.tick_at,
                streams.get_timer_factor() * context.get_duration(Timeouts::HEARTBEAT_INTERVAL),
            )
        {
            return None;
        }
        self.lag_tracker.update_lags(context, sequencer, streams);
        for stream in streams.as_mut_slice().iter_mut().filter(|stream| !stream.is_local) {
            context.record_contact(&stream.channel);
            // A daemon that works through a backlog is never silent, but must still hear that its upstream works.
            if stream.channel.delivery_state.is_behind()
                || stream
                    .channel
                    .heard_at
                    .is_none_or(|heard_at| now - heard_at >= context.get_duration(Timeouts::IDLE_HEARTBEAT_DELAY))
            {
                stream.channel.send_heartbeat(context);
            }
        }
        self.progress_tracker.update_progress(now, sequencer);
        self.retention_limiter.poll_removal(context, sequencer, &mut store.archive, conditions, &self.progress_tracker)
    }

    /// A suspended daemon counts too, because its catch-up is the largest burst.
    fn detect_bursts(&mut self, context: &Context, streams: &Streams, conditions: &RingConditions) {
        let has_acked_late = |stream: &DaemonStream| {
            !stream.is_local && stream.get_peak_delay(context.now) > get_normal_lag(context, stream)
        };
        let lifetime = match () {
            _ if conditions.is_ring_busy || streams.as_slice().iter().any(has_acked_late) => Timeouts::BACKLOG_BURSTS,
            _ if conditions.has_learners => Timeouts::LEARNER_BURSTS,
            _ => return,
        };
        self.link_busy_until = self.link_busy_until.max(context.now + context.get_duration(lifetime));
    }

    /// Whether a burst can suddenly delay all data on one path. Bursts occur on a busy ring, for a learner, and for a leaf
    /// that has acknowledged late.
    pub fn is_link_busy(&self, context: &Context) -> bool {
        context.now < self.link_busy_until
    }

    /// Returns the changes of state that this upstream asks for. It runs each time that the ring has made progress.
    pub fn assess_daemons(
        &mut self,
        context: &Context,
        sequencer: &Sequencer,
        streams: &mut Streams,
        conditions: &RingConditions,
        control_records: &mut ControlRecordQueue,
    ) -> ChangeRequests {
        let now = context.now;
        self.detect_bursts(context, streams, conditions);
        // A stop would otherwise wait for a whole catch-up, and could still interrupt the quorum after that.
        if sequencer.has_running_quorum() || (sequencer.has_quorum && self.quorum_at.is_none()) {
            self.quorum_at = Some(now);
        }
        let outage_time = now - self.quorum_at.unwrap_or(now);
        let is_active_leaf =
            |stream: &DaemonStream| !stream.is_local && !sequencer.suspended_daemons.contains(stream.attachment.slot);
        let leaves = || streams.as_slice().iter().filter(|stream| is_active_leaf(stream));
        let leaf_total = (leaves().map(|stream| stream.get_peak_delay(now)).sum::<Duration>(), leaves().count() as u32);
        let load = conditions.load.unwrap_or_default();
        if load.are_many_lagging() {
            self.many_lagging_until = now + context.get_duration(Timeouts::CLUSTER_LAG_LIFETIME);
        }
        if conditions.is_link_late {
            self.link_late_until = now + context.get_duration(Timeouts::RECENT_PING_PERIOD);
        }
        let (is_link_busy, is_cause_shared) =
            (self.is_link_busy(context), now < self.many_lagging_until.max(self.link_late_until));
        if conditions.load.is_some() {
            self.cluster_total = (Duration::from_micros(load.total_peak_delay_us.into()), load.daemon_count.into());
        }
        // The few samples of a new stream include the jitter.
        let round_trips = leaves().map(|stream| &stream.channel.sender.round_trip).filter(|each| each.has_sample());
        let round_trip = round_trips.map(|each| each.get_min()).min().unwrap_or_default();
        let mut requests = ChangeRequests::default();
        for stream in streams.as_mut_slice() {
            let slot = stream.attachment.slot;
            stream.are_records_lost =
                stream.channel.receiver.estimate_gap_age(context) > MAX_LAG_LIMIT_COUNT * conditions.silence_limit;
            // The cluster, this upstream's other leaves and its own path each show a cause that is not this daemon.
            let own_count = u32::from(is_active_leaf(stream));
            let own_delay = stream.get_peak_delay(now) * own_count;
            let [cluster_delay, leaf_delay] = [self.cluster_total, leaf_total]
                .map(|(total, count)| total.saturating_sub(own_delay) / count.saturating_sub(own_count).max(1));
            let other_delay = conditions.own_path_delay.max(cluster_delay).max(leaf_delay);
            let jitter_margin = compute_jitter_margin(context, round_trip, cluster_delay);
            let congestion = Congestion { is_link_busy, is_cause_shared, jitter_margin };
            let late_threshold = compute_late_threshold(context, sequencer, stream, other_delay) + jitter_margin;
            if let Some(record) = plan_move(context, sequencer, stream) {
                control_records.queue_request(record);
            }
            let stall_time = self.progress_tracker.get_stall_time(context, slot);
            let assessment = if let Some(verdict) =
                assess_payload_wait(context, sequencer, conditions, stream, stall_time)
            {
                if sequencer.waiting_daemons.contains(slot) || !matches!(verdict, LeafVerdict::Unchanged) {
                    stream.healthy_since = None;
                }
                verdict
            } else if sequencer.suspended_daemons.contains(slot) {
                match assess_suspended_daemon(context, sequencer, stream, late_threshold, stall_time) {
                    verdict @ LeafVerdict::Due(_) => verdict,
                    verdict => assess_catch_up(context, sequencer, stream, outage_time, stall_time).unwrap_or(verdict),
                }
            } else {
                stream.healthy_since = None;
                if stream.is_local {
                    continue;
                }
                assess_active_leaf(context, sequencer, conditions, stream, late_threshold, congestion)
            };
            match assessment {
                LeafVerdict::Unchanged => {}
                LeafVerdict::Imminent(kind) => requests.is_imminent[kind as usize] = true,
                LeafVerdict::Due(change) => requests.due.push((change, stream.attachment)),
            }
        }
        requests
    }

    /// Whether a suspended daemon advances as fast as it can deliver to its clients. Near the retention limit it slows
    /// the senders, as it did while it was active, because it would otherwise be removed. A slow path does not count.
    fn is_busy_catching_up(&self, context: &Context, sequencer: &Sequencer, stream: &DaemonStream) -> bool {
        let slot = stream.attachment.slot;
        sequencer.suspended_daemons.contains(slot)
            && stream.channel.delivery_state.is_behind()
            && stream.get_silence(context) < context.get_duration(Timeouts::NORMAL_LAG)
            && self.progress_tracker.get_stall_time(context, slot) < context.get_duration(Timeouts::MAX_SILENCE_LIMIT)
    }

    pub fn measure_load(
        &self,
        context: &Context,
        sequencer: &Sequencer,
        streams: &Streams,
        store: &ItemStore,
        payloads: &PayloadStore,
    ) -> Load {
        let now = context.now;
        let has_catch_up = streams.as_slice().iter().any(|stream| self.is_busy_catching_up(context, sequencer, stream));
        let mut load =
            Load { memory_percent: measure_memory_percent(context, store, payloads, has_catch_up), ..Load::default() };
        for stream in
            streams.as_slice().iter().filter(|each| !sequencer.suspended_daemons.contains(each.attachment.slot))
        {
            let delay = stream.get_lag(context).saturating_sub(2 * stream.channel.sender.round_trip.get_min());
            let peak_delay = stream.get_peak_delay(now).min(context.get_duration(Timeouts::MAX_PEAK_DELAY));
            load.daemon_count += 1;
            load.delays.add_daemon(context.measure_queue_delay(delay));
            load.flood_delay =
                load.flood_delay.max(context.measure_queue_delay(get_flood_delay(context, stream, delay)));
            load.total_peak_delay_us = load.total_peak_delay_us.saturating_add(peak_delay.as_micros() as u32);
            load.is_delivery_behind |= stream.channel.delivery_state == DeliveryState::BehindWithBulk
                && stream.get_silence(context) < context.get_duration(Timeouts::NORMAL_LAG);
        }
        load
    }
}

/// Returns how far one daemon with a queueing `delay` slows the busiest senders. It does so only as the recipient of a flood,
/// which has filled its stream's window or keeps it busy with its clients.
fn get_flood_delay(context: &Context, stream: &DaemonStream, delay: Duration) -> Duration {
    let normal_lag = context.get_duration(Timeouts::NORMAL_LAG);
    match () {
        // A daemon that is about to be suspended must not delay the others until then.
        _ if context.now - stream.progress_at >= normal_lag || stream.is_suspension_expected => Duration::ZERO,
        // It disconnects its prefix subscribers instead.
        _ if stream.channel.delivery_state == DeliveryState::ForPrefixes => Duration::ZERO,
        _ if stream.is_window_full() => delay + normal_lag,
        _ if stream.channel.delivery_state.is_behind() => {
            delay.saturating_sub(context.get_duration(Timeouts::MAX_BACKLOG_LAG))
        }
        _ => Duration::ZERO,
    }
}

/// The lag up to which a daemon causes no backpressure.
fn get_normal_lag(context: &Context, stream: &DaemonStream) -> Duration {
    context.get_duration(Timeouts::NORMAL_LAG) + 2 * stream.channel.sender.round_trip.get_min()
}
