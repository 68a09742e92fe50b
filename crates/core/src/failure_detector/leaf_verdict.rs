//! An upstream's rules for suspending, resuming and removing one daemon. See `journal/failure-detection.md`.

use std::time::Duration;

use crate::context::Context;
use crate::record::StateChange;
use crate::ring::{ChangeKind, RingConditions};
use crate::sequencer::Sequencer;
use crate::status::{RemovalReason, SuspensionReason};
use crate::stream::DaemonStream;

/// In suspicion timeouts: how long the failure that caused an attachment can explain a degraded link.
const SUSPECT_TIMEOUT_COUNT: u32 = 10;

pub(super) enum LeafVerdict {
    Unchanged,
    Imminent(ChangeKind),
    Due(StateChange),
}

/// The lag up to which a daemon counts as keeping up.
pub(super) fn get_normal_lag(context: &Context, stream: &DaemonStream) -> Duration {
    context.get_suspicion_timeout() / 2 + 2 * stream.channel.sender.round_trip.get_min()
}

/// The silence after which an upstream sends heartbeats. They are nearly the whole cost of an idle cluster.
pub(super) fn get_heartbeat_delay(context: &Context) -> Duration {
    context.get_suspicion_timeout() * 3 / 4
}

/// How long a leaf has sent nothing, beyond what is normal.
fn measure_silence(context: &Context, stream: &DaemonStream) -> Duration {
    // An idle leaf has three quarters of the timeout to answer a heartbeat. No message waits for it meanwhile.
    let grace_period = get_heartbeat_delay(context) - context.get_suspicion_timeout() / 4;
    stream.get_silence(context.now).saturating_sub(grace_period)
}

/// How long a leaf has not reacted to data. It counts as silent then too, even if it sends.
fn measure_unanswered_time(context: &Context, stream: &DaemonStream) -> Duration {
    let unanswered_since = stream.channel.sender.get_unanswered_since().unwrap_or(context.now);
    let unanswered_time = context.now - unanswered_since.max(stream.timers_started_at);
    // Data waits in a queue, which can be this member's own, about as long as it did before the last answer.
    let queueing_time = stream.get_lag(context.now).saturating_sub(unanswered_time);
    unanswered_time.saturating_sub(queueing_time.min(2 * context.get_suspicion_timeout()))
}

/// Whether the daemon answers, but the records that it sends again and again do not arrive.
pub(super) fn are_records_lost(context: &Context, conditions: &RingConditions, stream: &DaemonStream) -> bool {
    stream.channel.receiver.estimate_gap_age(context) > 8 * conditions.silence_limit
}

/// `lossy_stream_count` is the number of this member's leaves that have recently requested missing ranges.
/// `grace_period` is how long this upstream's own bursts may delay its data. A leaf that has failed is silent anyway.
pub(super) fn assess_active_leaf(
    context: &Context,
    sequencer: &Sequencer,
    conditions: &RingConditions,
    stream: &DaemonStream,
    lossy_stream_count: usize,
    grace_period: Duration,
) -> LeafVerdict {
    let (now, sender) = (context.now, &stream.channel.sender);
    let lag = stream.get_lag(now).saturating_sub(grace_period);
    let silence =
        measure_silence(context, stream).max(measure_unanswered_time(context, stream).saturating_sub(grace_period));
    let daemon = sequencer.get_daemon(stream.attachment.slot);
    let silence_limit = conditions.compute_silence_limit(context, &stream.channel, stream.opened_at, daemon.is_suspect);
    let is_stalled = lag.min(now - stream.progress_at) > 3 * silence_limit
        && sender.acked_offset < sender.sent_offset
        && sender.consumed_offset == sender.acked_offset;
    let load = conditions.load;
    let are_most_lagging = load.is_some_and(|load| load.lagging_count > load.daemon_count / 2);
    // Only this daemon lags and loses datagrams, so its own link is the cause and backpressure would not help it.
    let is_link_degraded = sender.loss_reported_at.is_some_and(|reported_at| now - reported_at < lag)
        && lossy_stream_count <= 1
        && load.is_some_and(|load| load.lagging_count <= 1);
    // No burst excuses that if its own failure has just moved the daemon here, because safe messages have already waited.
    let is_suspect = daemon.is_suspect
        && daemon.failure_count > 0
        && now - stream.opened_at < SUSPECT_TIMEOUT_COUNT * context.get_suspicion_timeout();
    let degraded_lag = if is_suspect { stream.get_lag(now) } else { lag };
    let reason = match () {
        _ if silence > silence_limit => SuspensionReason::Silent,
        _ if is_stalled || stream.are_records_lost => SuspensionReason::LargeDatagramsLost,
        _ if is_link_degraded && degraded_lag > 4 * silence_limit => SuspensionReason::Lagging,
        // Backpressure starts at a much smaller lag, so a daemon that is only busy never gets here.
        _ if lag > 8 * context.get_suspicion_timeout() + 2 * silence_limit && !are_most_lagging => {
            SuspensionReason::Lagging
        }
        _ if silence > silence_limit * 2 / 3 => return LeafVerdict::Imminent(ChangeKind::Suspend),
        _ => return LeafVerdict::Unchanged,
    };
    LeafVerdict::Due(StateChange::Suspend(reason))
}

/// `stall_time` is the time since the daemon's last progress, or since its suspension.
pub(super) fn assess_suspended_daemon(
    context: &Context,
    sequencer: &Sequencer,
    conditions: &RingConditions,
    stream: &mut DaemonStream,
    stall_time: Duration,
) -> LeafVerdict {
    let (now, suspicion_timeout) = (context.now, context.get_suspicion_timeout());
    let max_lag = get_normal_lag(context, stream) + conditions.silence_limit.saturating_sub(suspicion_timeout) / 2;
    // A new upstream must notice lost records well before `are_records_lost` holds, or it would resume the daemon.
    let is_answering =
        stream.channel.heard_at.is_some_and(|heard_at| now - heard_at < get_heartbeat_delay(context) + max_lag)
            && stream.channel.receiver.estimate_gap_age(context) < suspicion_timeout;
    if is_answering && stream.is_current(now, max_lag) {
        let backoff = suspicion_timeout / 5 * (1 << sequencer.get_daemon(stream.attachment.slot).failure_count.min(5));
        let is_due = now - *stream.healthy_since.get_or_insert(now) >= backoff || !sequencer.has_quorum;
        return if is_due { LeafVerdict::Due(StateChange::Resume) } else { LeafVerdict::Imminent(ChangeKind::Resume) };
    }
    stream.healthy_since = None;
    let removal_timeout = context.config.settings.removal_timeout;
    match () {
        _ if stream.is_local || sequencer.waiting_daemons.contains(stream.attachment.slot) => LeafVerdict::Unchanged,
        _ if stall_time > removal_timeout => LeafVerdict::Due(StateChange::Remove(RemovalReason::RemovalTimeout)),
        _ if stall_time + suspicion_timeout / 2 > removal_timeout => LeafVerdict::Imminent(ChangeKind::Remove),
        _ if is_answering && stall_time < suspicion_timeout => LeafVerdict::Imminent(ChangeKind::Resume),
        _ => LeafVerdict::Unchanged,
    }
}
