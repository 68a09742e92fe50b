//! Watches the daemons that a ring member serves, and produces the member's control records.

use std::time::Duration;

use hashbrown::HashMap;
use ordercast_wire::limits::MAX_DAEMON_COUNT;

use super::Machine;
use crate::Time;
use crate::context::Context;
use crate::datagram::Identity;
use crate::record::{ControlRecord, StateChange};
use crate::ring::{Circulation, Load};
use crate::sequencer::{Daemon, Sequencer, Slot};
use crate::status::{ReformationReason, RemovalReason, SuspensionReason};
use crate::stream::{DaemonStream, Streams};

/// Acknowledgements that no safe message waits for only free memory, so they are sent this rarely.
const ACK_INTERVAL: Duration = Duration::from_millis(10);
/// As many as fit one record.
const MAX_DAEMONS_PER_RECORD: usize = 1000;
const MAX_ADMISSIONS_PER_VISIT: usize = 64;
/// Multiplies the silence limit of a member's leaves while its own link is lossy.
const LOSSY_LINK_FACTOR: u32 = 4;

/// The `ack_count` of a suspended daemon, and since when it has been that.
struct Progress {
    incarnation: u64,
    ack_count: u64,
    since: Time,
}

pub(super) struct Monitor {
    /// Admissions, reattachments and removals that wait for the token. Whoever caused one repeats it if it is lost.
    requests: Vec<ControlRecord>,
    suspended_progress: HashMap<Slot, Progress>,
    /// When this member last recorded a state change of each daemon. It waits for the result before it repeats one.
    recorded_at: HashMap<Slot, Time>,
    tick_at: Time,
    compaction_at: Time,
    ack_at: Time,
    visited_at: Time,
}

/// The lag up to which a daemon counts as keeping up.
fn get_normal_lag(context: &Context, stream: &DaemonStream) -> Duration {
    context.get_suspicion_timeout() / 2 + 2 * stream.channel.sender.round_trip.get_min()
}

/// The silence after which an upstream sends heartbeats.
fn get_heartbeat_delay(context: &Context) -> Duration {
    context.get_suspicion_timeout() / 2
}

/// How long a leaf has failed to answer. One that sends, but reacts to no data, is silent too.
fn measure_silence(context: &Context, stream: &DaemonStream) -> Duration {
    let unanswered_since = stream.channel.sender.get_unanswered_since().unwrap_or(context.now);
    // Half of the wait for the heartbeat is excused, so that an idle leaf has three quarters of the limit to answer.
    let idle_silence = stream.get_silence(context.now).saturating_sub(get_heartbeat_delay(context) / 2);
    idle_silence.max(context.now - unanswered_since.max(stream.timers_started_at))
}

/// The silence after which the active leaf of `stream` is suspended.
fn compute_silence_limit(
    context: &Context,
    sequencer: &Sequencer,
    stream: &DaemonStream,
    circulation: &Circulation,
) -> Duration {
    let mut limit = circulation.get_silence_limit(context);
    // A member that loses datagrams itself is the likelier cause, and will probably leave the ring first.
    if circulation.is_link_lossy() {
        limit *= LOSSY_LINK_FACTOR;
    }
    // The first datagram between two hosts can wait for address resolution or a tunnel's handshake. A leaf that was only
    // moved to balance the ring has given no cause for suspicion.
    if stream.channel.heard_at.is_none()
        && sequencer.ring.reason == ReformationReason::Promotion
        && sequencer.get_daemon(stream.attachment.slot).failure_count == 0
    {
        limit = limit * 5 / 2;
    }
    limit + 2 * stream.channel.sender.round_trip.get_min()
}

impl Monitor {
    pub fn new(now: Time) -> Self {
        Self {
            requests: Vec::new(),
            suspended_progress: HashMap::new(),
            recorded_at: HashMap::new(),
            tick_at: now,
            compaction_at: now,
            ack_at: now,
            visited_at: now,
        }
    }

    /// The previous epoch may have lost this member's last records.
    pub fn begin_epoch(&mut self, now: Time, sequencer: &Sequencer, streams: &mut Streams) {
        self.recorded_at.clear();
        self.ack_at = now;
        for stream in streams.as_mut_slice() {
            stream.reported_position = sequencer.acked_positions[usize::from(stream.attachment.slot)];
        }
    }

    pub fn request_admission(&mut self, identity: Identity) {
        let is_queued = |record: &ControlRecord| matches!(record, ControlRecord::Admit(queued) if queued.incarnation == identity.incarnation);
        if self.requests.len() < MAX_DAEMON_COUNT && !self.requests.iter().any(is_queued) {
            self.requests.push(ControlRecord::Admit(identity));
        }
    }

    /// Takes over a suspended daemon that makes no progress with its upstream.
    pub fn request_reattachment(&mut self, context: &Context, sequencer: &Sequencer, slot: Slot, own_incarnation: u64) {
        let is_stalled = self.get_stall_time(context, slot) > 2 * context.get_suspicion_timeout();
        if is_stalled
            && sequencer.get_daemon(slot).upstream != own_incarnation
            && self.requests.len() < MAX_DAEMON_COUNT
        {
            self.requests.push(ControlRecord::Reattach(sequencer.get_attachment(slot), own_incarnation));
        }
    }

    fn get_stall_time(&self, context: &Context, slot: Slot) -> Duration {
        self.suspended_progress.get(&slot).map_or(Duration::ZERO, |progress| context.now - progress.since)
    }

    pub fn has_records(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Whether a safe message waits for an acknowledgement that this member has.
    pub fn has_urgent_acks(&self, sequencer: &Sequencer, streams: &Streams) -> bool {
        let Some(awaited) = sequencer.safe.get_awaited_positions() else { return false };
        streams.as_slice().iter().any(|stream| {
            stream.reported_position < *awaited.end()
                && stream.acked_position >= (stream.reported_position + 1).max(*awaited.start())
                && is_reportable(stream, sequencer)
        })
    }

    /// Sends heartbeats, tracks the progress of suspended daemons, and enforces the retention limit.
    pub fn poll_timers(
        &mut self,
        context: &mut Context,
        machine: &mut Machine,
        streams: &mut Streams,
        circulation: &Circulation,
        is_leader: bool,
    ) {
        let (now, suspicion_timeout) = (context.now, context.get_suspicion_timeout());
        let Machine { sequencer, store, .. } = machine;
        let is_needed =
            streams.as_slice().len() > 1 || !sequencer.suspended_daemons.is_empty() || store.archived_bytes > 0;
        if !is_needed {
            self.suspended_progress.clear();
        }
        if !is_needed || !context.check_interval(&mut self.tick_at, suspicion_timeout / 10) {
            return;
        }
        for stream in streams.as_mut_slice().iter_mut().filter(|stream| !stream.is_local) {
            // A daemon that works through a backlog is never silent, but must still hear that its upstream works.
            if stream.channel.is_delivery_behind
                || stream.channel.heard_at.is_none()
                || stream.get_silence(now) >= get_heartbeat_delay(context)
            {
                stream.channel.send_heartbeat(context);
            }
        }
        self.suspended_progress.retain(|&slot, _| sequencer.suspended_daemons.contains(slot));
        for slot in sequencer.suspended_daemons.iterate_slots() {
            let Daemon { identity: Identity { incarnation, .. }, ack_count, .. } = *sequencer.get_daemon(slot);
            if self
                .suspended_progress
                .get(&slot)
                .is_none_or(|progress| (progress.incarnation, progress.ack_count) != (incarnation, ack_count))
            {
                self.suspended_progress.insert(slot, Progress { incarnation, ack_count, since: now });
            }
        }
        if store.archived_bytes > 0 && now >= self.compaction_at {
            store.compact_archive(sequencer);
            let is_over_limit = store.archived_bytes > context.config.tuning.retention_bytes;
            let is_near_limit = store.archived_bytes > context.config.tuning.retention_bytes / 4 * 3;
            self.compaction_at = now + circulation.get_token_timeout(context) * if is_near_limit { 1 } else { 5 };
            let slowest = sequencer
                .suspended_daemons
                .iterate_slots()
                .min_by_key(|&slot| sequencer.acked_positions[usize::from(slot)]);
            if let Some(slowest) = slowest.filter(|_| is_over_limit && is_leader) {
                // Daemons that failed together retain the same items, so removing only one would free little.
                let since = self.suspended_progress[&slowest].since;
                let failed_together =
                    self.suspended_progress.iter().filter(|(_, progress)| progress.since <= since + suspicion_timeout);
                let mut slots: Vec<_> = failed_together.map(|(&slot, _)| slot).collect();
                slots.sort_by_key(|&slot| (slot != slowest, slot));
                slots.truncate(slots.len().div_ceil(4).min(MAX_DAEMONS_PER_RECORD));
                let attachments = slots.into_iter().map(|slot| sequencer.get_attachment(slot)).collect();
                self.requests
                    .push(ControlRecord::ChangeState(StateChange::Remove(RemovalReason::RetentionLimit), attachments));
            }
        }
    }

    /// Returns the control records for this token visit.
    pub fn take_records(
        &mut self,
        context: &Context,
        sequencer: &Sequencer,
        streams: &mut Streams,
        circulation: &Circulation,
    ) -> Vec<ControlRecord> {
        let now = context.now;
        let mut records: Vec<_> = self.requests.drain(..self.requests.len().min(MAX_ADMISSIONS_PER_VISIT)).collect();
        // After a stall of the ring, this member may be the one that was cut off.
        let has_stalled = now - std::mem::replace(&mut self.visited_at, now)
            > context.get_suspicion_timeout() / 2 + 3 * circulation.get_rotation_time();
        let token_timeout = circulation.get_token_timeout(context);
        self.recorded_at.retain(|_, &mut recorded_at| now - recorded_at < token_timeout);
        let has_reported_loss = |stream: &&DaemonStream| {
            stream.channel.sender.loss_reported_at.is_some_and(|reported_at| now - reported_at < 4 * token_timeout)
        };
        let lossy_stream_count = streams.as_slice().iter().filter(has_reported_loss).count();
        let mut changes = Vec::new();
        for stream in streams.as_mut_slice() {
            if has_stalled {
                stream.timers_started_at = now;
            }
            let change = self.assess_daemon(context, sequencer, stream, circulation, lossy_stream_count);
            if let Some(change) = change.filter(|_| self.recorded_at.try_insert(stream.attachment.slot, now).is_ok()) {
                changes.push((change, stream.attachment));
            }
        }
        while let Some(&(change, _)) = changes.first() {
            let batch = changes.extract_if(.., |(other, _)| *other == change).take(MAX_DAEMONS_PER_RECORD);
            records.push(ControlRecord::ChangeState(change, batch.map(|(_, attachment)| attachment).collect()));
        }
        if now >= self.ack_at || self.has_urgent_acks(sequencer, streams) {
            self.ack_at = now + ACK_INTERVAL;
            let mut acks = Vec::new();
            // A suspended daemon that is current repeats its position, so that an idle cluster does not count it as stalled.
            let is_due = |stream: &DaemonStream| {
                stream.acked_position > stream.reported_position || stream.healthy_since.is_some()
            };
            for stream in
                streams.as_mut_slice().iter_mut().filter(|stream| is_due(stream) && is_reportable(stream, sequencer))
            {
                stream.reported_position = stream.acked_position;
                acks.push((stream.attachment.slot, stream.acked_position));
            }
            records.extend(acks.chunks(MAX_DAEMONS_PER_RECORD).map(|acks| ControlRecord::Acknowledge(acks.to_vec())));
        }
        records
    }

    /// Returns the state change that is due for the daemon of `stream`. `lossy_stream_count` is the number of this
    /// member's leaves that have recently requested missing ranges.
    fn assess_daemon(
        &self,
        context: &Context,
        sequencer: &Sequencer,
        stream: &mut DaemonStream,
        circulation: &Circulation,
        lossy_stream_count: usize,
    ) -> Option<StateChange> {
        let (now, suspicion_timeout, slot) = (context.now, context.get_suspicion_timeout(), stream.attachment.slot);
        let (lag, silence_limit) = (stream.get_lag(now), circulation.get_silence_limit(context));
        // The daemon answers, but the records that it sends again and again do not arrive.
        let are_records_lost =
            context.get_max_retry_interval() * stream.channel.receiver.retry_count > 8 * silence_limit;
        if !sequencer.suspended_daemons.contains(slot) {
            stream.healthy_since = None;
            let silence_limit = compute_silence_limit(context, sequencer, stream, circulation);
            let sender = &stream.channel.sender;
            let is_stuck =
                lag.min(now - stream.progress_at) > 3 * silence_limit && sender.acked_offset < sender.sent_offset;
            let are_most_lagging =
                circulation.summary.is_some_and(|summary| summary.load.lagging_count > summary.load.daemon_count / 2);
            // Only this daemon lags and loses datagrams, so its own link is the cause and backpressure would not help it.
            let is_link_degraded = sender.loss_reported_at.is_some_and(|reported_at| now - reported_at < lag)
                && lossy_stream_count <= 1
                && circulation.summary.is_some_and(|summary| summary.load.lagging_count <= 1);
            let reason = match () {
                _ if stream.is_local => None,
                _ if measure_silence(context, stream) > silence_limit => Some(SuspensionReason::Silent),
                _ if are_records_lost || (is_stuck && sender.consumed_offset == sender.acked_offset) => {
                    Some(SuspensionReason::LargeDatagramsLost)
                }
                _ if is_link_degraded && lag > 4 * silence_limit => Some(SuspensionReason::Lagging),
                // Backpressure starts at a much smaller lag, so a daemon that is only busy never gets here.
                _ if lag > 8 * suspicion_timeout + 2 * silence_limit && !are_most_lagging => {
                    Some(SuspensionReason::Lagging)
                }
                _ => None,
            };
            return reason.map(StateChange::Suspend);
        }
        let max_lag = get_normal_lag(context, stream) + (silence_limit - suspicion_timeout) / 2;
        let is_answering =
            stream.channel.heard_at.is_some_and(|heard_at| now - heard_at < suspicion_timeout / 2 + max_lag);
        if is_answering && !are_records_lost && stream.is_current(now, max_lag) {
            let backoff = suspicion_timeout / 5 * (1 << sequencer.get_daemon(slot).failure_count.min(5));
            return (now - *stream.healthy_since.get_or_insert(now) >= backoff).then_some(StateChange::Resume);
        }
        stream.healthy_since = None;
        let has_expired = self.get_stall_time(context, slot) > context.config.settings.removal_timeout;
        (has_expired && !stream.is_local).then_some(StateChange::Remove(RemovalReason::RemovalTimeout))
    }

    pub fn measure_load(&self, context: &Context, sequencer: &Sequencer, streams: &Streams) -> Load {
        let (now, suspicion_timeout) = (context.now, context.get_suspicion_timeout());
        let active =
            streams.as_slice().iter().filter(|stream| !sequencer.suspended_daemons.contains(stream.attachment.slot));
        active.fold(Load::default(), |load, stream| {
            let (lag, normal_lag) = (stream.get_lag(now), get_normal_lag(context, stream));
            // A daemon that makes no progress is about to be suspended, and must not delay the others until then.
            let is_progressing = now - stream.progress_at < suspicion_timeout / 2;
            let is_backlog_full = is_progressing && (lag > suspicion_timeout + normal_lag || stream.is_window_full());
            let total_peak_delay_us = stream.get_peak_delay(now).min(2 * suspicion_timeout).as_micros() as u32;
            load.merge(Load {
                lacks_lease: false,
                is_delivery_behind: stream.channel.is_delivery_behind
                    && stream.get_silence(now) < suspicion_timeout / 2,
                daemon_count: 1,
                lagging_count: (lag > normal_lag).into(),
                total_peak_delay_us,
                is_backlog_full,
            })
        })
    }
}

/// A stream without outstanding items acknowledges by itself. For a suspended daemon that would be false progress,
/// so its stream counts only once the daemon has answered on it.
fn is_reportable(stream: &DaemonStream, sequencer: &Sequencer) -> bool {
    stream.channel.heard_at.is_some() || !sequencer.suspended_daemons.contains(stream.attachment.slot)
}
