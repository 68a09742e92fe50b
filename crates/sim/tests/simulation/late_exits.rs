//! Random runs in which a daemon exits late, or a client gets its notice late.

use ordercast_sim::{TraceLevel, run_eligible_non_voters, run_operations, run_seed};

/// Bug 4581. Two stops end every voter, seconds after their fault records have ended.
#[test]
fn late_exit_of_every_voter_explains_the_notices_of_non_voters() {
    run_eligible_non_voters(46_200_359, TraceLevel::Off);
}

/// Bug 4582. A drain asks holders that have exited, and the handover of the history follows it.
#[test]
fn stop_with_a_drain_and_packet_loss_ends_within_removal_timeout() {
    run_operations(4_046_308_104, TraceLevel::Off);
}

/// Bug 4583.
#[test]
fn cursor_at_the_end_of_a_lost_stream_does_not_delay_the_notice() {
    run_seed(4_046_008_082, TraceLevel::Off);
}

/// Bug 4584. `removal_timeout` is 1 s, and the drain makes no progress.
#[test]
fn stalled_drain_delays_no_notice_beyond_twice_removal_timeout() {
    run_seed(4_046_400_032, TraceLevel::Off);
}
