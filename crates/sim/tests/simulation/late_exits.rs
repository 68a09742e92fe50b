//! An expected failure of the simulator's description of faults. See `journal/bug-4581-late-exit-has-no-fault.md`.

use ordercast_sim::{TraceLevel, run_eligible_non_voters};

/// Bug 4581. Two stops end every voter, seconds after their fault records have ended.
#[test]
#[should_panic(expected = "but no fault explains it")]
fn late_exit_of_every_voter_explains_the_notices_of_non_voters() {
    run_eligible_non_voters(46_200_359, TraceLevel::Off);
}
