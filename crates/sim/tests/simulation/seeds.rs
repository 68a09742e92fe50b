//! Random runs with fixed seeds.

use ordercast_sim::{TraceLevel, run_seed};

fn run_seeds(seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        run_seed(seed, TraceLevel::Off);
    }
}

#[test]
fn first_half_of_the_quick_set_passes() {
    run_seeds(0..200);
}

#[test]
fn second_half_of_the_quick_set_passes() {
    run_seeds(200..400);
}

#[test]
fn seeds_that_once_failed_pass() {
    let lines = include_str!("regression_seeds.txt").lines().filter(|line| !line.starts_with('#'));
    run_seeds(lines.flat_map(str::split_whitespace).map(|seed| seed.parse().expect("a seed is an integer")));
}

#[test]
#[ignore = "a flat ring of 400 takes 20 s to simulate"]
fn slow_seeds_that_once_failed_pass() {
    run_seeds([40291, 1093479, 2095444, 3025468, 3206229]);
}

#[test]
fn a_seed_determines_the_run() {
    for seed in 0..20 {
        let [first, second] = [(); 2].map(|()| run_seed(seed, TraceLevel::Off));
        assert_eq!((first.digest, first.end_time), (second.digest, second.end_time), "seed {seed}");
    }
}
