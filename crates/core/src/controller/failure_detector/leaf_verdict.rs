//! An upstream's rules for suspending, resuming and removing one daemon. See `journal/failure-detection.md`.
//!
//! A leaf is suspended once it is *silent* for the silence limit, or has been *late* for [`Timeouts::LATE_PERIOD`]. It is
//! late while an acknowledgement takes much longer than those of the other daemons. It resumes once it has not been late
//! for its backoff.

use std::time::Duration;

use crate::base::daemon_set::Slot;
use crate::format::messages::change_requests::ChangeKind;
use crate::format::record::StateChange;
use crate::format::status::{RemovalReason, SuspensionReason};
use crate::format::timeouts::{MAX_BACKOFF_FAILURE_COUNT, Timeouts};
use crate::replication::stream::DaemonStream;
use crate::ring::RingConditions;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// In silence limits: the lag beyond which a late leaf is suspended in any case. Backpressure starts far below it.
pub(super) const MAX_LAG_LIMIT_COUNT: u32 = 8;
/// The backoff of a late leaf keeps doubling up to this failure. Each of its returns costs safe messages a late period.
const MAX_LATE_FAILURE_COUNT: u32 = 8;

pub(super) enum LeafVerdict {
    Unchanged,
    Imminent(ChangeKind),
    Due(StateChange),
}

/// Recent causes of delay that are not one leaf's.
#[derive(Clone, Copy)]
pub(super) struct Congestion {
    /// Whether this upstream's own bursts can delay its data. A leaf that is still heard is then not silent.
    pub is_link_busy: bool,
    /// Whether many daemons have lagged, or this upstream is late itself.
    pub is_cause_shared: bool,
    /// See [`compute_jitter_margin`](crate::ring::compute_jitter_margin).
    pub jitter_margin: Duration,
}

fn has_lost_data(context: &Context, stream: &DaemonStream) -> bool {
    stream.channel.sender.lost_at.is_some_and(|time| context.now - time < context.get_duration(Timeouts::MAX_LATE_GAP))
}

/// Returns the acknowledgement delay above which a daemon is late. `other_delay` is the mean peak delay of the others.
pub(super) fn compute_late_threshold(
    context: &Context,
    sequencer: &Sequencer,
    stream: &DaemonStream,
    other_delay: Duration,
) -> Duration {
    let mut path_delay = 2 * stream.channel.sender.round_trip.get_min();
    // A failure often causes a new stream, whose shortest round trip includes the delay that the daemon has failed for.
    if sequencer.get_daemon(stream.attachment.slot).failure_count > 0 {
        path_delay = path_delay.min(context.get_duration(Timeouts::MAX_PATH_DELAY));
    }
    // Most losses are repaired quickly, but a leaf with many has a long tail.
    let has_lost_data = has_lost_data(context, stream);
    context.get_duration(if has_lost_data { Timeouts::LOSSY_LATE_MARGIN } else { Timeouts::LATE_MARGIN })
        + path_delay
        + 2 * other_delay
}

/// Whether the other clients would gain from the suspension of a leaf that is late, but does not lag far.
fn is_suspension_useful(sequencer: &Sequencer, stream: &DaemonStream, congestion: Congestion) -> bool {
    // Backpressure helps a daemon that is busy with its clients. A stop needs its daemons active, and so does the quorum.
    sequencer.safe.get_awaited_positions().is_some_and(|awaited| stream.acked_position < *awaited.end())
        && !congestion.is_cause_shared
        && !stream.channel.delivery_state.is_behind()
        && !sequencer.stops.is_stopping(stream.attachment.slot)
        && has_few_suspensions(sequencer, stream.attachment.slot)
}

/// Whether at most a quarter of the daemons are suspended, and if `slot` is a voter, also of the listed ones.
fn has_few_suspensions(sequencer: &Sequencer, slot: Slot) -> bool {
    let suspended = &sequencer.suspended_daemons;
    let count_listed = || suspended.iterate_slots().filter(|&slot| sequencer.get_daemon(slot).is_configured).count();
    4 * suspended.count_slots() as usize <= sequencer.iterate_daemons().count()
        && (!sequencer.is_voter(slot) || 3 * count_listed() <= sequencer.voter_count)
}

pub(super) fn assess_active_leaf(
    context: &Context,
    sequencer: &Sequencer,
    conditions: &RingConditions,
    stream: &mut DaemonStream,
    late_threshold: Duration,
    congestion: Congestion,
) -> LeafVerdict {
    let now = context.now;
    let late_time = update_late_period(context, stream, late_threshold);
    stream.is_suspension_expected = late_time > context.get_duration(Timeouts::LATE_PERIOD) / 3
        && is_suspension_useful(sequencer, stream, congestion);
    let silence = measure_silence(context, stream, congestion.is_link_busy);
    let daemon = sequencer.get_daemon(stream.attachment.slot);
    let silence_limit = conditions
        .compute_silence_limit(context, &stream.channel, stream.opened_at, daemon.is_suspect)
        .max(stream.silence_history.get_min_limit(context))
        .max(context.get_duration(Timeouts::MIN_SILENCE_LIMIT) + congestion.jitter_margin);
    // A replica that has just lost its role for a fault has already delayed the others.
    let is_recurring = daemon.failure_count > 0
        && daemon.replica_position > 0
        && now - stream.opened_at < 2 * context.get_duration(Timeouts::NEW_PATH_AGE);
    // Lost records take their acknowledgements along, so they can make a leaf late before `are_records_lost` holds.
    let has_gap = stream.are_records_lost
        || stream.channel.receiver.estimate_gap_age(context) > late_time / 2
        || (context.measure_detector_time(stream.progress_at) >= late_time
            && stream.channel.sender.loss_reported_at > Some(stream.progress_at));
    // The late period excuses a brief stall. Behind a full link, the backlog of safe messages only grows meanwhile.
    let period_divisor = match () {
        _ if stream.channel.is_transferring_slowly(context) => 3,
        _ if is_recurring && has_gap => 2,
        _ => 1,
    };
    let is_late = late_time > context.get_duration(Timeouts::LATE_PERIOD) / period_divisor
        && (is_suspension_useful(sequencer, stream, congestion)
            || stream.are_records_lost
            || (is_recurring && has_gap)
            || stream.get_lag(context) > late_threshold + MAX_LAG_LIMIT_COUNT * silence_limit)
        && !sequencer.is_only_successor(stream.attachment.slot);
    let reason = match () {
        _ if silence > silence_limit => SuspensionReason::Silent,
        _ if is_late && has_gap => SuspensionReason::LargeDatagramsLost,
        _ if is_late => SuspensionReason::Lagging,
        _ if silence > silence_limit * 2 / 3 => return LeafVerdict::Imminent(ChangeKind::Suspend),
        _ => return LeafVerdict::Unchanged,
    };
    stream.silent_at = (reason == SuspensionReason::Silent).then_some(now);
    LeafVerdict::Due(StateChange::Suspend(reason))
}

/// Returns how long the daemon has left data or heartbeats unanswered, and adds that to its history.
fn measure_silence(context: &Context, stream: &mut DaemonStream, is_link_busy: bool) -> Duration {
    let heard_at = stream.channel.heard_at;
    // An idle leaf has less than the limit to answer a heartbeat, because no message waits for it meanwhile.
    let mut silence = stream.get_silence(context).saturating_sub(context.get_duration(Timeouts::IDLE_SILENCE));
    if let Some(since) = stream.channel.sender.get_unanswered_since() {
        let since = if is_link_busy { since.max(heard_at.unwrap_or_default()) } else { since };
        silence = silence.max(context.measure_silence(since));
    }
    stream.silence_history.record_sample(context, heard_at, silence);
    silence
}

/// Whether an item has waited for over `threshold` since the last call, or a record of the daemon does.
fn check_lateness(context: &Context, stream: &mut DaemonStream, threshold: Duration) -> bool {
    stream.take_max_delay(context) > threshold
        || stream.channel.receiver.estimate_gap_age(context)
            > threshold + context.get_duration(Timeouts::MIN_SILENCE_LIMIT)
}

/// Returns how long the daemon has been late without an interruption of [`Timeouts::MAX_LATE_GAP`].
fn update_late_period(context: &Context, stream: &mut DaemonStream, threshold: Duration) -> Duration {
    let now = context.now;
    if check_lateness(context, stream, threshold) {
        stream.late_period.get_or_insert(now..now).end = now;
    }
    // While the losses continue, only chance separates the slow repairs.
    let max_gap = context.get_duration(Timeouts::MAX_LATE_GAP) * if has_lost_data(context, stream) { 2 } else { 1 };
    stream.late_period.take_if(|period| context.measure_detector_time(period.end) > max_gap);
    stream
        .late_period
        .as_ref()
        .map_or(Duration::ZERO, |period| context.detector_clock.measure_interval(period.start, period.end))
}

/// `stall_time` is the time since the daemon's last progress, or since its suspension.
pub(super) fn assess_suspended_daemon(
    context: &Context,
    sequencer: &Sequencer,
    stream: &mut DaemonStream,
    late_threshold: Duration,
    stall_time: Duration,
) -> LeafVerdict {
    let now = context.now;
    let daemon = sequencer.get_daemon(stream.attachment.slot);
    let max_failure_count = if daemon.was_late { MAX_LATE_FAILURE_COUNT } else { MAX_BACKOFF_FAILURE_COUNT };
    let failure_count = daemon.failure_count.min(max_failure_count);
    // Only a daemon that was suspended as late must do better than an active one. It cannot shorten its path.
    let excess_delay = late_threshold.saturating_sub(stream.channel.sender.round_trip.get_min());
    let threshold = match failure_count {
        MAX_BACKOFF_FAILURE_COUNT.. if daemon.was_late => late_threshold - excess_delay / 4,
        _ => late_threshold.max(context.get_duration(Timeouts::NORMAL_LAG)),
    };
    (stream.late_period, stream.is_suspension_expected) = (None, false);
    measure_silence(context, stream, true);
    let is_late = check_lateness(context, stream, threshold);
    let max_silence =
        context.get_duration(Timeouts::IDLE_HEARTBEAT_DELAY) + context.get_duration(Timeouts::NORMAL_LAG) + threshold;
    // The delays of other daemons can raise `max_silence` above the silence that has caused the suspension.
    let is_answering = stream.channel.heard_at.is_some_and(|heard_at| now - heard_at < max_silence)
        && stream.channel.heard_at >= stream.silent_at
        && stream.channel.receiver.estimate_gap_age(context) < context.get_duration(Timeouts::MIN_SILENCE_LIMIT);
    // Without a quorum or a successor of the ring, a late daemon is better than none.
    let is_needed = !sequencer.has_running_quorum() || sequencer.is_only_successor(stream.attachment.slot);
    // An upstream's brief wait for a push gives a current stream a backlog, which is no fault of the daemon.
    let is_current = stream.is_current(now, Duration::MAX)
        || (stream.healthy_since.is_some()
            && stream.get_lag(context) < context.get_duration(Timeouts::MAX_BACKLOG_LAG));
    if is_answering && (!is_late || is_needed) && is_current {
        let backoff = context.get_duration(Timeouts::MIN_RESUMPTION_BACKOFF) * (1 << failure_count);
        let is_due = now - *stream.healthy_since.get_or_insert(now) >= backoff || is_needed;
        return if is_due { LeafVerdict::Due(StateChange::Resume) } else { LeafVerdict::Imminent(ChangeKind::Resume) };
    }
    stream.healthy_since = None;
    let removal_timeout = context.get_absence_limit();
    match () {
        _ if stream.is_local || sequencer.waiting_daemons.contains(stream.attachment.slot) => LeafVerdict::Unchanged,
        _ if stall_time > removal_timeout => LeafVerdict::Due(StateChange::Remove(RemovalReason::RemovalTimeout)),
        _ if stall_time + context.get_duration(Timeouts::MAX_CHANGE_HOLD) > removal_timeout => {
            LeafVerdict::Imminent(ChangeKind::Remove)
        }
        _ if is_answering && stall_time < context.get_duration(Timeouts::MIN_SILENCE_LIMIT) => {
            LeafVerdict::Imminent(ChangeKind::Resume)
        }
        _ => LeafVerdict::Unchanged,
    }
}
