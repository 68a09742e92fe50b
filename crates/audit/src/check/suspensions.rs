//! Which daemons are suspended, and whether the groups of their clients learn of it.

use std::collections::{BTreeSet, HashMap};

use super::Run;
use super::failures::LIVENESS_TIMEOUT_MS;
use super::run::Event;
use crate::history::DAEMONS_GROUP;
use crate::promise::{Violation, build_violation};

/// Each suspension or resumption in `$daemons` has a view in every group with a member on that daemon, and no message
/// is ordered between the two.
pub fn check_group_views(run: &Run, violations: &mut Vec<Violation>) {
    let message_slots: BTreeSet<_> = run.deliveries.values().map(|delivered| delivered.slot).collect();
    let mut view_slots: HashMap<_, Vec<_>> = HashMap::new();
    for (&slot, (event, _)) in &run.events {
        let Event::View(view) = event else { continue };
        for &connection in &view.changed {
            view_slots.entry((connection, view.group, view.cause)).or_default().push(slot);
        }
    }
    let mut daemon_memberships: HashMap<_, Vec<_>> = HashMap::new();
    for (&(generation, group), memberships) in run.memberships.iter().filter(|(key, _)| key.1 != DAEMONS_GROUP) {
        for membership in memberships {
            let daemon = run.connections[&membership.connection].daemon;
            daemon_memberships.entry((generation, daemon)).or_default().push((group, membership));
        }
    }
    for &(slot @ (generation, _), daemon, cause) in &run.state_changes {
        let previous = message_slots.range((generation, 0)..slot).next_back().copied().unwrap_or((generation, 0));
        let next = message_slots.range(slot..(generation, u64::MAX)).next().copied().unwrap_or((generation, u64::MAX));
        for &(group, membership) in daemon_memberships.get(&(generation, daemon)).into_iter().flatten() {
            let is_member = membership.join_position < slot.1 && run.get_last_position(membership) >= next.1;
            let mut slots = view_slots.get(&(membership.connection, group, cause)).into_iter().flatten();
            if is_member && !slots.any(|view_slot| (previous..next).contains(view_slot)) {
                violations.push(build_violation!(
                    SuspensionViews,
                    "daemon {daemon} is {cause:?} at {slot:?}, but group {group} has no such view for {membership:?}"
                ));
            }
        }
    }
}

pub fn check_suspended_daemons(run: &Run, violations: &mut Vec<Violation>) {
    for (&(slot, daemon), &time_ms) in &run.suspensions {
        let (start_ms, end_ms) = (time_ms.saturating_sub(LIVENESS_TIMEOUT_MS), time_ms + run.scenario.clock_error_ms);
        if run.list_daemon_faults(daemon, start_ms, end_ms).next().is_none() && !run.has_outage(start_ms, end_ms) {
            violations.push(build_violation!(
                HealthyIsActive,
                "daemon {daemon} had no fault, but was suspended at {slot:?}, at {time_ms} ms"
            ));
        }
    }
}
