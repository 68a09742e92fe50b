//! Random runs that start at protocol version 8.

use std::collections::BTreeSet;

use ordercast_core::status::Event;
use ordercast_sim::{
    FIRST_SEED_AT_VERSION_8, Report, TraceLevel, run_eligible_non_voters, run_operations, run_ring_loss, run_seed,
};

/// Runs the seeds at `offsets`, and requires both a run with a raise to version 9 and one without.
fn run_seeds(run_simulation: fn(u64, TraceLevel) -> Report, offsets: impl Iterator<Item = u64>) {
    let is_raise = |event: &Event| matches!(event, Event::SettingsChange(settings) if settings.protocol_version == 9);
    let reports = offsets.map(|offset| run_simulation(FIRST_SEED_AT_VERSION_8 + offset, TraceLevel::Off));
    let outcomes = reports.map(|report| report.events.iter().any(|reported| is_raise(&reported.event)));
    assert_eq!(
        BTreeSet::from_iter(outcomes),
        BTreeSet::from([false, true]),
        "all runs or none have raised the version"
    );
}

#[test]
fn quick_set_passes() {
    run_seeds(run_seed, 0..32);
}

#[test]
fn quick_set_with_non_voters_passes() {
    run_seeds(run_eligible_non_voters, 0..12);
}

#[test]
fn quick_set_of_operations_passes() {
    run_seeds(run_operations, 0..16);
}

#[test]
fn quick_set_of_ring_losses_passes() {
    run_seeds(run_ring_loss, (0..200).step_by(13));
}
