//! The checks over the histories of all hosts.

mod failures;
mod gaps;
mod order;
pub mod resources;
pub mod run;
mod stops;
mod suspensions;
mod views;

pub use failures::CONTAINMENT_TIMEOUT_MS;
pub use run::{ExternalFault, Run};

use crate::promise::Violation;

/// Returns every violation in `run`, those that the monitors found included.
pub fn find_violations(run: &Run) -> Vec<Violation> {
    let mut violations = run.violations.clone();
    for check in [
        order::check_senders,
        order::check_reconnections,
        gaps::check_recipients,
        gaps::check_undelivered_sends,
        views::check_removals,
        views::check_final_views,
        suspensions::check_group_views,
        suspensions::check_suspended_daemons,
        failures::check_endings,
        failures::check_isolated_daemons,
        failures::check_liveness,
        failures::check_pauses,
        failures::check_degradations,
        stops::check_stops,
        resources::check_growth,
    ] {
        check(run, &mut violations);
    }
    violations
}
