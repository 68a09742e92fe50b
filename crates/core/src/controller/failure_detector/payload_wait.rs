//! An upstream's rules for a daemon whose next item lacks its payload. See `journal/payload-loss.md`.
//!
//! Such a daemon counts for quorum until it has caught up. So does any that is catching up when the quorum needs it.

use std::time::Duration;

use super::leaf_verdict::LeafVerdict;
use crate::format::record::{ControlRecord, StateChange};
use crate::format::status::{RemovalReason, SuspensionReason};
use crate::format::timeouts::Timeouts;
use crate::replication::stream::DaemonStream;
use crate::ring::RingConditions;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// In silence limits: how long an active daemon may wait for a payload. Failed holders are replaced well within it.
const MAX_ACTIVE_WAIT_COUNT: u32 = 5;
/// In silence limits: how long a daemon that has its payload may make no progress, and still count for quorum.
const MAX_STALL_COUNT: u32 = 8;
/// In removal timeouts: how long a daemon waits for a payload whose search is never conclusive. Holders that pause are
/// back or removed within one.
const MAX_WAIT_COUNT: u32 = 2;

/// Returns the verdict on a daemon that waits for a payload, or `None` if the rules for other daemons apply.
/// `stall_time` is the time since the last progress of a suspended daemon.
pub(super) fn assess_payload_wait(
    context: &Context,
    sequencer: &Sequencer,
    conditions: &RingConditions,
    stream: &mut DaemonStream,
    stall_time: Duration,
) -> Option<LeafVerdict> {
    let (now, slot) = (context.now, stream.attachment.slot);
    let suspend = |reason| Some(LeafVerdict::Due(StateChange::Suspend(reason)));
    let silence_limit = conditions.compute_silence_limit(context, &stream.channel, stream.opened_at, false);
    let is_silent = !stream.is_local
        && stream.get_silence(context) > context.get_duration(Timeouts::IDLE_HEARTBEAT_DELAY) + silence_limit;
    // Until the daemon answers, the stream can wait for a payload that an earlier upstream has delivered.
    let wait = stream.get_awaited_payload().filter(|_| stream.channel.heard_at.is_some() && !is_silent);
    if !sequencer.waiting_daemons.contains(slot) {
        let is_suspended = sequencer.suspended_daemons.contains(slot);
        let max_wait = match is_suspended {
            true => context.get_duration(Timeouts::SUSPENDED_PAYLOAD_WAIT),
            false => MAX_ACTIVE_WAIT_COUNT * conditions.silence_limit,
        };
        return match wait? {
            _ if stream.get_payload_wait(context) > max_wait => suspend(SuspensionReason::PayloadUnavailable),
            _ => is_suspended.then_some(LeafVerdict::Unchanged),
        };
    }
    let is_expired = stall_time > MAX_WAIT_COUNT * context.config.settings.removal_timeout;
    let is_stalled = stream.get_lag(context).min(stream.measure_stall_time(context)).min(stall_time)
        > MAX_STALL_COUNT * conditions.silence_limit;
    match wait {
        _ if is_silent => suspend(SuspensionReason::Silent),
        Some(wait) if wait.is_lost || is_expired => {
            stream.abandoned_payload = Some((sequencer.get_daemon(slot).identity.name.clone(), wait));
            Some(LeafVerdict::Due(StateChange::Remove(RemovalReason::PayloadLost)))
        }
        None if is_stalled || stream.are_records_lost => suspend(SuspensionReason::Lagging),
        None if stream.is_current(now, conditions.silence_limit) => None,
        _ => Some(LeafVerdict::Unchanged),
    }
}

/// Lets a suspended daemon that advances count for quorum, if the generation has had none for `outage_time`. A short
/// catch-up ends with a resumption before that.
pub(super) fn assess_catch_up(
    context: &Context,
    sequencer: &Sequencer,
    stream: &DaemonStream,
    outage_time: Duration,
    stall_time: Duration,
) -> Option<LeafVerdict> {
    let delay = context.get_absence_limit() / 4;
    // A suspension also restarts `stall_time`, so that alone does not show that the daemon runs.
    let silence_limit = context.get_duration(Timeouts::MIN_SILENCE_LIMIT);
    let is_answering = stream.channel.heard_at.is_some_and(|heard_at| context.now - heard_at < silence_limit);
    let is_advancing = is_answering && !stream.are_records_lost && stall_time < delay / 4;
    (outage_time > delay && is_advancing && !sequencer.waiting_daemons.contains(stream.attachment.slot))
        .then_some(LeafVerdict::Due(StateChange::Suspend(SuspensionReason::CatchingUp)))
}

/// Returns the record that moves a waiting leaf, in case its upstream's links are the cause. A move also restarts a fetch
/// that is only slow, so it comes late.
pub(super) fn plan_move(context: &Context, sequencer: &Sequencer, stream: &DaemonStream) -> Option<ControlRecord> {
    let is_due = !stream.is_local
        && sequencer.waiting_daemons.contains(stream.attachment.slot)
        && stream.get_payload_wait(context) > context.config.settings.removal_timeout / 4;
    is_due.then(|| ControlRecord::Reattach(stream.attachment, sequencer.select_next_upstream(stream.attachment.slot)))
}
