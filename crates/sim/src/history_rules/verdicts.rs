//! The rules for `history_unavailable`, and for the start of a replay from the oldest position.

use std::collections::BTreeSet;
use std::time::Duration;

use ordercast_core::Time;
use ordercast_wire::subscription::{HistoryGap, Start};

use super::ledger::Stores;
use super::{Finding, ViolationKind};
use crate::{Cluster, ConnectionIndex, Fault, HostIndex};

/// A replay from the oldest position may omit what expires within this time, or within an eighth of `history_duration`.
const MAX_EXPIRY_MARGIN: Duration = Duration::from_secs(2);
/// A younger message can have reached a client before any of its holders has applied it.
const MAX_APPLY_DELAY: Duration = Duration::from_millis(200);
/// A shorter history can expire during the first survey and round.
const MIN_REACH: Duration = Duration::from_secs(1);
const MAX_VERDICT_DELAY: Duration = Duration::from_secs(2);

fn report_loss(stores: &Stores, context: &str, position: u64) -> Finding {
    let kind = match stores.has_stop_without_quorum(position) {
        true => ViolationKind::LossInStopWithoutQuorum,
        false => ViolationKind::LossWithoutCause,
    };
    let (age, crash_count) = (stores.measure_age(position), stores.count_crashes(position));
    Some((
        kind,
        format!("{context}: no daemon stores position {position}, with age {age:.2?} and {crash_count} crashes"),
    ))
}

/// Without a fault, a replay must outrun the expiry, and one that starts too late must learn that soon.
fn check_expiry_time(
    cluster: &Cluster,
    stores: &Stores,
    context: &str,
    (position, requested_at): (u64, Time),
    replays_prefix: bool,
) -> Finding {
    let (ordered_at, reach) = (stores.find_earliest_time(position + 1), stores.measure_reach());
    let (initial_age, replay_time) = (requested_at - ordered_at, cluster.now - requested_at);
    let duration = cluster.parameters.tuning.history_duration;
    let kind = if cluster.has_fault_since(ordered_at, |_| true) {
        return None;
    } else if initial_age <= reach / 2 && reach >= MIN_REACH {
        if replays_prefix { ViolationKind::SlowPrefixReplay } else { ViolationKind::SlowReplay }
    } else if initial_age >= duration * 9 / 8 && replay_time > MAX_VERDICT_DELAY {
        ViolationKind::LateVerdict
    } else {
        return None;
    };
    Some((kind, format!("{context}, {replay_time:.2?} after its request at age {initial_age:.2?} of {reach:.2?}")))
}

/// Whether the faults since `requested_at` can have kept a message from `reader`: they have impaired links, processors or
/// the reader itself, or have silenced as many daemons as a message has copies.
fn may_have_unreachable_message(cluster: &Cluster, reader: HostIndex, requested_at: Time) -> bool {
    let settings = &cluster.parameters.settings;
    let is_recent = |end: Time| end + settings.removal_timeout >= requested_at;
    let mut silent_hosts = BTreeSet::new();
    for record in cluster.faults.iter().filter(|record| record.end.is_none_or(is_recent)) {
        match record.fault {
            Fault::Stop(_) => {}
            Fault::Crash(_) | Fault::PowerLoss(_) | Fault::Pause(_) | Fault::Partition(_) => {
                silent_hosts.extend(record.hosts.iter().copied())
            }
            _ => return true,
        }
    }
    silent_hosts.contains(&reader) || silent_hosts.len() >= settings.commit_copies
}

/// The connection has had every message up to `last_position`.
pub(super) fn check_gap(
    cluster: &Cluster,
    stores: &Stores,
    index: ConnectionIndex,
    reason: HistoryGap,
    last_position: Option<u64>,
) -> Finding {
    let (subscriber, duration) =
        (&cluster.clients.connections[index].subscriber, cluster.parameters.tuning.history_duration);
    let (start, requested_at) = subscriber.replay_request?;
    let context = format!("got {reason:?} after position {last_position:?}");
    let missing_positions = stores.list_missing_after(last_position.unwrap_or(0));
    // A replay that still awaits a silent holder ends when its next position is too old, whether or not that is stored.
    let is_old = last_position.map_or(cluster.now - requested_at >= duration, |position| stores.is_old(position + 1));
    let is_expired = is_old || missing_positions.first().is_some_and(|&position| stores.is_evicted(position));
    let is_lost = missing_positions.iter().any(|&position| stores.is_lost(position));
    // One holder has evicted the next message, and the others have crashed or are unreachable.
    let is_partly_evicted = stores.is_evicted(last_position.unwrap_or(0) + 1)
        && (is_lost || cluster.has_fault_since(cluster.now, |fault| !matches!(fault, Fault::Stop(_))));
    // A fault has delayed the start of a replay from the oldest position.
    let wait = cluster.now - requested_at;
    let is_delayed = last_position.is_none()
        && wait >= MIN_REACH
        && cluster.has_fault_since(requested_at, |fault| !matches!(fault, Fault::Stop(_)));
    let has_expired_in_wait =
        missing_positions.iter().any(|&each| stores.is_old(each) && stores.measure_age(each) < duration + wait);
    let is_wait_required =
        is_lost || may_have_unreachable_message(cluster, cluster.clients.connections[index].host, requested_at);
    match (reason, start) {
        (HistoryGap::OtherGeneration | HistoryGap::FuturePosition, _) => return None,
        (HistoryGap::Lost, _) if is_lost => return None,
        (HistoryGap::Expired, Start::After(cursor)) if is_expired => {
            let is_fast = subscriber.is_fast_reader && !subscriber.was_blocked;
            return check_expiry_time(
                cluster,
                stores,
                &context,
                (cursor.position, requested_at),
                subscriber.replays_prefix,
            )
            .filter(|_| is_fast);
        }
        (HistoryGap::Expired, Start::Oldest) if is_delayed && is_wait_required && has_expired_in_wait => return None,
        (HistoryGap::Expired, Start::Oldest) if is_delayed && !is_wait_required => {
            let text = format!("{context} and a wait of {wait:.2?}, although reachable daemons store every message");
            return Some((ViolationKind::ExpiryInUnnecessaryWait, text));
        }
        (HistoryGap::Expired, _) if is_expired || is_partly_evicted => return None,
        _ => {}
    }
    let is_unexplained =
        |&&position: &&u64| !stores.has_loss_cause(position) && stores.measure_age(position) > MAX_APPLY_DELAY;
    if let Some(&position) = missing_positions.iter().find(is_unexplained) {
        report_loss(stores, &context, position)
    } else if last_position.is_some() && missing_positions.iter().any(|&position| stores.has_loss_cause(position)) {
        Some((ViolationKind::WrongGapReason, format!("{context}, with is_expired = {is_expired}, is_lost = {is_lost}")))
    } else {
        Some((ViolationKind::FalseGap, format!("{context}, although running daemons store every message")))
    }
}

/// A replay from the oldest position has begun after `start_position`.
pub(super) fn check_oldest_position(cluster: &Cluster, stores: &Stores, start_position: u64) -> Finding {
    let context = format!("replays from the oldest position {start_position}");
    let missing_positions = stores.missing_positions.iter().copied();
    let last_missing = missing_positions.take_while(|&position| position <= start_position).last();
    if let Some(position) = last_missing.filter(|&position| !stores.has_loss_cause(position)) {
        return report_loss(stores, &context, position);
    }
    // The history is then complete from no earlier position, and the replay reports a gap.
    if stores.is_next_message_lost(start_position) {
        return None;
    }
    // A nearly full store may withhold its oldest eighth, which it counts in segments of unequal sizes.
    let full_stores = stores.contents.iter().filter(|&&(host, _)| {
        let used_bytes = cluster.get_node(host).map_or(0, |node| node.get_counters().history_bytes as usize);
        4 * used_bytes >= 3 * cluster.hosts[host].config.tuning.history_bytes
    });
    let withheld_position = full_stores.filter_map(|(_, positions)| positions.get(positions.len() / 2).copied()).max();
    let duration = cluster.parameters.tuning.history_duration;
    let max_age = duration - MAX_EXPIRY_MARGIN.min(duration / 8);
    let is_omitted = |&position: &u64| {
        Some(position) > last_missing.max(withheld_position)
            && position <= start_position
            && stores.measure_age(position) < max_age
    };
    let position = stores.contents.iter().flat_map(|(_, positions)| positions).copied().filter(is_omitted).min()?;
    let age = stores.measure_age(position);
    let text = format!("{context}, although the history is complete from position {position}, with age {age:.2?}");
    Some((ViolationKind::OmittedHistory, text))
}
