//! Random runs with fixed seeds.

use ordercast_core::status::{DemotionReason, Event};
use ordercast_sim::{
    FIRST_SEED_WITH_SPEEDS, FIRST_SEED_WITH_SUBSCRIBERS, Report, TraceLevel, run_history_faults, run_operations,
    run_ring_loss, run_seed, run_seed_with_bulk_clients,
};
use rayon::prelude::*;

fn run_seeds(seeds: impl IntoIterator<Item = u64>) {
    run_in_parallel(run_seed, seeds);
}

fn run_in_parallel(run_simulation: fn(u64, TraceLevel) -> Report, seeds: impl IntoIterator<Item = u64>) {
    let seeds = Vec::from_iter(seeds);
    // The global pool's threads would print a failed seed into the captured output of another test.
    let pool = rayon::ThreadPoolBuilder::new().build().unwrap();
    pool.install(|| seeds.into_par_iter().with_max_len(1).for_each(|seed| _ = run_simulation(seed, TraceLevel::Off)));
}

#[test]
fn quick_set_passes() {
    run_seeds(0..400);
}

/// Seeds with faults of followers, and random speeds.
#[test]
fn quick_set_with_exchanges_of_roles_passes() {
    let seeds = (FIRST_SEED_WITH_SPEEDS..).filter(|seed| seed % 96 == 15).take(8);
    let events = seeds.flat_map(|seed| run_seed(seed, TraceLevel::Off).events).map(|reported| reported.event);
    let is_exchange = |event: &Event| matches!(event, Event::Demotion { reason: DemotionReason::Surplus, .. });
    assert!(events.filter(is_exchange).count() > 0, "no follower was exchanged");
}

#[test]
fn quick_set_of_operations_passes() {
    run_in_parallel(run_operations, 0..100);
}

#[test]
fn quick_set_with_subscribers_passes() {
    let build_seeds = |seed_count| FIRST_SEED_WITH_SUBSCRIBERS..FIRST_SEED_WITH_SUBSCRIBERS + seed_count;
    run_seeds(build_seeds(20));
    run_in_parallel(run_ring_loss, build_seeds(4));
    run_in_parallel(run_operations, build_seeds(4));
}

#[test]
fn quick_set_of_history_faults_passes() {
    run_in_parallel(run_history_faults, 0..20);
}

/// Bugs 2801 and 2901, as `AbandonedReplay`.
#[test]
fn stop_of_the_cluster_completes_every_replay() {
    run_in_parallel(run_history_faults, [25, 81, 18, 6219, 6405]);
}

/// Bug 2906, as `AbandonedReplay`.
#[test]
fn loss_of_the_ring_completes_every_replay() {
    run_in_parallel(run_history_faults, [29, 20, 22]);
}

/// Bug 4101. A nearly full store has a shard that has begun recently.
#[test]
fn full_store_withholds_only_its_oldest_eighth_from_a_replay() {
    run_in_parallel(run_history_faults, [68, 214, 258]);
}

/// Bug 4181. Two holders are removed and return with their stores, and their slots change.
#[test]
fn returning_holder_backfills_no_shard_of_its_former_slot() {
    run_history_faults(1582, TraceLevel::Off);
}

fn list_regression_seeds(is_slow: bool) -> impl Iterator<Item = u64> {
    let lines = include_str!("regression_seeds.txt").lines().filter(|line| !line.starts_with('#'));
    let lines = lines.filter(move |line| line.starts_with("slow:") == is_slow);
    let seeds = lines.flat_map(|line| line.trim_start_matches("slow:").split_whitespace());
    seeds.map(|seed| seed.parse().expect("a seed is an integer"))
}

#[test]
fn seeds_that_once_failed_pass() {
    run_seeds(list_regression_seeds(false));
}

#[test]
#[ignore = "a flat ring of 400 takes 20 s to 2 minutes to simulate"]
fn slow_seeds_that_once_failed_pass() {
    run_seeds(list_regression_seeds(true));
}

#[test]
#[ignore = "a flat ring of 327 takes about a minute to simulate"]
fn slow_seed_forms_a_lossy_flat_ring_under_bulk_clients() {
    run_seed_with_bulk_clients(8_000_674, true, TraceLevel::Off);
}

#[test]
fn a_seed_determines_the_run() {
    for seed in 0..20 {
        let [first, second] = [(); 2].map(|()| run_seed(seed, TraceLevel::Off));
        assert_eq!((first.digest, first.end_time), (second.digest, second.end_time), "seed {seed}");
    }
}

/// Bug 1632.
#[test]
fn seed_with_a_slow_member_orders_the_last_send_of_a_closed_connection() {
    run_seeds([99_301_462]);
}

/// Bug 1633.
#[test]
fn seed_with_a_slow_cpu_removes_no_daemon() {
    run_seeds([99_305_012]);
}

/// Bug 2482. A SUBSCRIBE repeats a group, and its daemon is at `max_membership_count`.
#[test]
fn join_of_a_subscriber_takes_effect_after_a_new_generation() {
    run_seeds([8_400_008_603]);
}

/// Bug 2473, which is open. Whether this seed shows it depends on the timing of replays.
#[test]
#[should_panic(expected = "ended with Notice(SlowReader)")]
fn seed_with_a_slow_upstream_evicts_no_prefix_subscriber() {
    run_seeds([7_300_007_446]);
}

/// Bug 2483. A ring member's link is slow, and its token is delayed for seconds.
#[test]
fn requests_are_ordered_soon_after_a_slow_link_and_a_slow_token() {
    run_seeds([8_400_001_462]);
}

/// Bug 2470.
#[test]
fn long_replays_of_one_daemon_end_within_the_recovery_timeout() {
    run_seeds([7_300_005_270]);
}

/// Bugs 2470, 2483 and 3009, as `DelayedRequest`.
#[test]
fn request_during_a_replay_is_ordered_like_any_other() {
    [6, 19, 15].into_iter().for_each(|seed| _ = run_history_faults(seed, TraceLevel::Off));
}

/// Bugs 2709 and 3001, as `EvictedFastReader`.
#[test]
fn replay_disconnects_no_fast_reader() {
    [42, 60, 12].into_iter().for_each(|seed| _ = run_history_faults(seed, TraceLevel::Off));
}

/// Bug 3107, as `UndoneLeave`.
#[test]
fn replay_has_no_message_from_after_a_leave() {
    run_in_parallel(run_history_faults, [11, 42, 60]);
}
