//! Watches the daemons that an upstream serves, and produces its control records.

use std::mem::discriminant;
use std::time::Duration;

use ordercast_wire::limits::MAX_DAEMON_COUNT;

use super::leaf_verdict::{
    Congestion, LeafVerdict, MAX_LAG_LIMIT_COUNT, assess_active_leaf, assess_suspended_daemon, compute_late_threshold,
};
use super::payload_wait::{assess_catch_up, assess_payload_wait, plan_move};
use super::progress_tracker::ProgressTracker;
use super::retention_limiter::{RetentionLimiter, measure_memory_percent};
use crate::Time;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::datagram::{Control, DeliveryState, Identity};
use crate::format::dynamic_settings::TimeoutRaise;
use crate::format::messages::change_requests::ChangeRequests;
use crate::format::messages::load::Load;
use crate::format::messages::probes::RoundQuery;
use crate::format::record::{ControlRecord, StopReport};
use crate::format::timeouts::Timeouts;
use crate::replication::payload::PayloadStore;
use crate::replication::stream::{DaemonStream, ItemStore, Streams};
use crate::ring::RingConditions;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;
use crate::transport::founder_load::MAX_UNCONFIRMED_COUNT;

/// Acknowledgements that no safe message or confirmation waits for only free memory, so they are sent this rarely.
const ACK_INTERVAL: Duration = Duration::from_millis(10);
/// A confirmation round costs two datagrams for each host, so rounds are urgent only once in this time for each.
const ROUND_INTERVAL_PER_HOST: Duration = Duration::from_nanos(12_500);
const MAX_REQUESTS_PER_VISIT: usize = 64;

pub(crate) struct LeafFailureDetector {
    /// Admissions, reattachments, removals and stop reports that wait for the token. Whoever caused one repeats it if it is lost.
    requests: Vec<ControlRecord>,
    pub progress_tracker: ProgressTracker,
    tick_at: Time,
    retention_limiter: RetentionLimiter,
    ack_at: Time,
    /// The position of the running confirmation round, once its acknowledgements are urgent.
    urgent_round_position: Option<u64>,
    /// The earliest time at which those of the next round are.
    urgent_round_at: Time,
    round_query_at: Time,
    visited_at: Time,
    /// The last visit with a quorum that did not depend on stopping daemons.
    quorum_at: Option<Time>,
    /// Until when bursts can fill the queues on the paths to this member's leaves.
    link_busy_until: Time,
    /// Until when a lag of many daemons explains that of one.
    many_lagging_until: Time,
    /// Likewise this upstream's own lateness. A lossy link passes a few rounds of pings by chance.
    link_late_until: Time,
}

fn is_admission(record: &ControlRecord) -> bool {
    matches!(record, ControlRecord::Admit(_))
}

/// Each admitted daemon is sent the list of all others, so a founder waits until earlier ones have acknowledged that.
fn count_due_admissions(sequencer: &Sequencer, streams: &Streams) -> usize {
    if !streams.is_loaded_founder {
        return usize::MAX;
    }
    MAX_UNCONFIRMED_COUNT
        .saturating_sub(sequencer.iterate_active_daemons().filter(|(_, each)| !each.is_confirmed).count())
}

impl LeafFailureDetector {
    pub fn new(now: Time, progress_tracker: ProgressTracker) -> Self {
        Self {
            requests: Vec::new(),
            progress_tracker,
            tick_at: now,
            retention_limiter: RetentionLimiter::default(),
            ack_at: now,
            urgent_round_position: None,
            urgent_round_at: now,
            round_query_at: now,
            visited_at: now,
            quorum_at: None,
            link_busy_until: now,
            many_lagging_until: now,
            link_late_until: now,
        }
    }

    /// A change of the ring or of a feed may have lost this upstream's last records.
    pub fn repeat_acks(&mut self, now: Time, sequencer: &Sequencer, streams: &mut Streams) {
        self.ack_at = now;
        for stream in streams.as_mut_slice() {
            stream.reported_position = sequencer.acked_positions[usize::from(stream.attachment.slot)];
        }
    }

    fn push_request(&mut self, record: ControlRecord, is_duplicate: impl Fn(&ControlRecord) -> bool) {
        if self.requests.len() < MAX_DAEMON_COUNT && !self.requests.iter().any(is_duplicate) {
            self.requests.push(record);
        }
    }

    pub fn request_admission(&mut self, identity: Identity) {
        let incarnation = identity.incarnation;
        self.push_request(
            ControlRecord::Admit(identity),
            |record| matches!(record, ControlRecord::Admit(queued) if queued.incarnation == incarnation),
        );
    }

    pub fn queue_stop_report(&mut self, report: StopReport) {
        self.push_request(
            ControlRecord::ReportStop(report),
            |record| matches!(record, ControlRecord::ReportStop(queued) if *queued == report),
        );
    }

    pub fn queue_timeout_raise(&mut self, raise: TimeoutRaise) {
        self.push_request(
            ControlRecord::RaiseTimeout(raise),
            |record| matches!(record, ControlRecord::RaiseTimeout(queued) if *queued == raise),
        );
    }

    pub fn queue_generation_end(&mut self) {
        self.push_request(ControlRecord::EndGeneration, |record| matches!(record, ControlRecord::EndGeneration));
    }

    pub fn queue_round_reply(&mut self, position: u64, slot: Slot) {
        let queued_slots = self.requests.iter_mut().find_map(|record| match record {
            ControlRecord::ReportRoundReplies(queued_position, slots) if *queued_position == position => Some(slots),
            _ => None,
        });
        match queued_slots {
            Some(slots) => slots.insert(slot),
            None => self.queue_request(ControlRecord::ReportRoundReplies(position, DaemonSet::from_slot(slot))),
        }
    }

    /// Moves a suspended daemon that makes no progress with its upstream to the one with incarnation `upstream`.
    pub fn request_reattachment(
        &mut self,
        context: &Context,
        sequencer: &Sequencer,
        conditions: &RingConditions,
        slot: Slot,
        upstream: u64,
        is_transferring: bool,
    ) {
        // An upstream needs a few rotations to open a stream and to order an acknowledgement.
        let timeout = context.get_duration(Timeouts::MIN_SILENCE_LIMIT) + conditions.get_token_timeout();
        if self.progress_tracker.needs_other_upstream(context, slot, timeout, is_transferring)
            && !sequencer.waiting_daemons.contains(slot)
            && sequencer.get_daemon(slot).upstream != upstream
            && self.requests.len() < MAX_DAEMON_COUNT
        {
            self.requests.push(ControlRecord::Reattach(sequencer.get_attachment(slot), upstream));
        }
    }

    /// Queues a record that its cause repeats, unless one of its kind is waiting.
    pub fn queue_request(&mut self, record: ControlRecord) {
        if self.requests.iter().all(|queued| discriminant(queued) != discriminant(&record)) {
            self.requests.push(record);
        }
    }

    pub fn has_records(&self, sequencer: &Sequencer, streams: &Streams) -> bool {
        !self.requests.is_empty()
            && (count_due_admissions(sequencer, streams) > 0 || !self.requests.iter().all(is_admission))
    }

    /// Whether a safe message or a confirmation round waits for an acknowledgement that this member has.
    pub fn has_urgent_acks(&self, sequencer: &Sequencer, streams: &Streams) -> bool {
        let round = self.urgent_round_position.map(|position| position..=position);
        sequencer.safe.get_urgent_positions().into_iter().chain(round).any(|awaited| {
            streams.as_slice().iter().any(|stream| {
                stream.reported_position < *awaited.end()
                    && stream.acked_position >= (stream.reported_position + 1).max(*awaited.start())
                    && is_reportable(stream, sequencer)
            })
        })
    }

    fn poll_confirmation_round(&mut self, context: &mut Context, sequencer: &Sequencer, has_learners: bool) {
        // A slow learner would not catch up with the further entries.
        let position = sequencer.confirmation_rounds.get_awaited_position().filter(|_| !has_learners);
        if position != self.urgent_round_position {
            let interval = ROUND_INTERVAL_PER_HOST * sequencer.hosts.len() as u32;
            self.urgent_round_position =
                position.filter(|_| context.check_interval(&mut self.urgent_round_at, interval));
            // A follower has already looked for acknowledgements in this poll.
            if self.urgent_round_position.is_some() {
                context.wake_now();
            }
        }
    }

    /// Repeats each query until the log has its reply.
    fn send_round_queries(&mut self, context: &mut Context, sequencer: &Sequencer, streams: &Streams) {
        let Some((position, slots)) = sequencer.find_missing_replies(&streams.served) else { return };
        if !context.check_interval(&mut self.round_query_at, ACK_INTERVAL) {
            return;
        }
        for stream in streams.as_slice().iter().filter(|stream| slots.contains(stream.attachment.slot)) {
            let Identity { incarnation, address, .. } = sequencer.get_daemon(stream.attachment.slot).identity;
            if stream.is_local {
                self.queue_round_reply(position, stream.attachment.slot);
                context.wake_now();
            } else {
                context.send_control(address, &Control::RoundQuery(RoundQuery { incarnation, position }));
            }
        }
    }

    /// Sends heartbeats, tracks the progress of suspended daemons, and enforces the retention limit.
    pub fn poll_timers(
        &mut self,
        context: &mut Context,
        sequencer: &Sequencer,
        store: &mut ItemStore,
        streams: &mut Streams,
        conditions: &RingConditions,
        payloads: &mut PayloadStore,
    ) {
        let now = context.now;
        self.poll_confirmation_round(context, sequencer, conditions.has_learners);
        self.send_round_queries(context, sequencer, streams);
        let is_needed = streams.as_slice().len() > 1
            || !sequencer.suspended_daemons.is_empty()
            || store.archive.get_byte_count() > 0;
        if !is_needed {
            self.progress_tracker.clear_progress();
        }
        self.retention_limiter.poll_compaction(context, sequencer, &mut store.archive, payloads);
        if !is_needed
            || !context.check_interval(
                &mut self.tick_at,
                streams.get_timer_factor() * context.get_duration(Timeouts::HEARTBEAT_INTERVAL),
            )
        {
            return;
        }
        for stream in streams.as_mut_slice().iter_mut().filter(|stream| !stream.is_local) {
            // A daemon that works through a backlog is never silent, but must still hear that its upstream works.
            if stream.channel.delivery_state.is_behind()
                || stream.channel.heard_at.is_none()
                || stream.get_silence(now) >= context.get_duration(Timeouts::IDLE_HEARTBEAT_DELAY)
            {
                stream.channel.send_heartbeat(context);
            }
        }
        self.progress_tracker.update_progress(now, sequencer);
        let (archive, progress_tracker) = (&mut store.archive, &self.progress_tracker);
        if let Some(record) =
            self.retention_limiter.poll_removal(context, sequencer, archive, conditions, progress_tracker)
        {
            self.push_request(record, |_| false);
        }
    }

    /// Returns the requests and acknowledgements to put into the log now.
    pub fn take_records(&mut self, now: Time, sequencer: &Sequencer, streams: &mut Streams) -> Vec<ControlRecord> {
        let mut admission_indexes = 0..count_due_admissions(sequencer, streams);
        let is_due = |record: &mut ControlRecord| !is_admission(record) || admission_indexes.next().is_some();
        let mut records = Vec::from_iter(self.requests.extract_if(.., is_due).take(MAX_REQUESTS_PER_VISIT));
        if now >= self.ack_at || self.has_urgent_acks(sequencer, streams) {
            self.ack_at = now + ACK_INTERVAL;
            let mut acks = Vec::new();
            // A suspended daemon that is current repeats its position, so that an idle cluster does not count it as stalled.
            let is_due = |stream: &DaemonStream| stream.has_unreported_progress() || stream.healthy_since.is_some();
            for stream in
                streams.as_mut_slice().iter_mut().filter(|stream| is_due(stream) && is_reportable(stream, sequencer))
            {
                let consumed_position = stream.channel.watermark.consumed_position.get();
                acks.push((stream.attachment.slot, stream.report_progress(), consumed_position));
            }
            records.extend(ControlRecord::from_acks(&acks));
        }
        records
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
    ) -> ChangeRequests {
        let now = context.now;
        self.detect_bursts(context, streams, conditions);
        // After a stall of the ring, this member may be the one that was cut off.
        let visited_at = std::mem::replace(&mut self.visited_at, now);
        let has_stalled = conditions.is_stall(context, now - visited_at);
        if has_stalled {
            self.progress_tracker.record_ring_stall(context, visited_at);
        }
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
        let congestion = Congestion {
            is_link_busy: self.is_link_busy(context),
            is_cause_shared: now < self.many_lagging_until.max(self.link_late_until),
        };
        let cluster_total = (Duration::from_micros(load.total_peak_delay_us.into()), load.daemon_count.into());
        let mut requests = ChangeRequests::default();
        for stream in streams.as_mut_slice() {
            if has_stalled {
                stream.record_ring_stall(
                    now,
                    now - visited_at,
                    sequencer.suspended_daemons.contains(stream.attachment.slot),
                );
            }
            let slot = stream.attachment.slot;
            stream.are_records_lost =
                stream.channel.receiver.estimate_gap_age(context) > MAX_LAG_LIMIT_COUNT * conditions.silence_limit;
            // The cluster, this upstream's other leaves and its own path each show a cause that is not this daemon.
            let own_count = u32::from(is_active_leaf(stream));
            let own_delay = stream.get_peak_delay(now) * own_count;
            let other_delay = [cluster_total, leaf_total]
                .map(|(total, count)| total.saturating_sub(own_delay) / count.saturating_sub(own_count).max(1))
                .into_iter()
                .fold(conditions.own_path_delay, Duration::max);
            let late_threshold = compute_late_threshold(context, sequencer, stream, other_delay);
            if let Some(record) = plan_move(context, sequencer, stream) {
                self.queue_request(record);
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
            && stream.get_silence(context.now) < context.get_duration(Timeouts::NORMAL_LAG)
            && self.progress_tracker.get_stall_time(context, slot) < context.get_duration(Timeouts::MAX_SILENCE_LIMIT)
    }

    pub fn measure_load(&self, context: &Context, sequencer: &Sequencer, streams: &Streams, store: &ItemStore) -> Load {
        let now = context.now;
        let has_catch_up = streams.as_slice().iter().any(|stream| self.is_busy_catching_up(context, sequencer, stream));
        let mut load = Load { memory_percent: measure_memory_percent(context, store, has_catch_up), ..Load::default() };
        for stream in
            streams.as_slice().iter().filter(|each| !sequencer.suspended_daemons.contains(each.attachment.slot))
        {
            let delay = stream.get_lag(now).saturating_sub(2 * stream.channel.sender.round_trip.get_min());
            let peak_delay = stream.get_peak_delay(now).min(context.get_duration(Timeouts::MAX_PEAK_DELAY));
            load.daemon_count += 1;
            load.delays.add_daemon(context.measure_queue_delay(delay));
            load.critical_delay =
                load.critical_delay.max(context.measure_queue_delay(get_flood_delay(context, stream, delay)));
            load.total_peak_delay_us = load.total_peak_delay_us.saturating_add(peak_delay.as_micros() as u32);
            load.is_delivery_behind |= stream.channel.delivery_state == DeliveryState::BehindWithBulk
                && stream.get_silence(now) < context.get_duration(Timeouts::NORMAL_LAG);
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

/// A stream without outstanding items acknowledges by itself. For a suspended daemon that would be false progress,
/// so its stream counts only once the daemon has answered on it. Nor does it count while its records are lost, so that
/// another member can take it over.
fn is_reportable(stream: &DaemonStream, sequencer: &Sequencer) -> bool {
    (stream.channel.heard_at.is_some() && !stream.are_records_lost)
        || !sequencer.suspended_daemons.contains(stream.attachment.slot)
}
