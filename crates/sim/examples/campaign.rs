//! Runs a range of seeds on several threads, and lists those that fail.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use ordercast_core::status::{DemotionReason, Event};
use ordercast_sim::{
    FIRST_SEED_AT_VERSION_8, Report, TraceLevel, ViolationKind, run_eligible_non_voters, run_history_faults,
    run_operations, run_ring_loss, run_seed,
};

/// Runs the simulator on a range of seeds.
#[derive(Parser)]
struct Arguments {
    /// The first seed. From 100,000,000, the multiples of 3 have hosts whose speeds differ and change.
    /// From 4,000,000,000, every second block of 64 has clients that resume, resend and subscribe to prefixes.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// The number of seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The difference between two seeds. With 32, `--first 1` selects the runs with two generations, 11 those with many clients on a daemon,
    /// 22 those with slow links, and 15 those with faults of followers. With 64, 5 selects those with broken links at the founding.
    #[arg(long, default_value_t = 1)]
    step: u64,
    /// Runs restarts, stops, changes of the host list and reloads, instead of the general faults.
    #[arg(long)]
    operations: bool,
    /// Runs losses of the ring under safe messages instead.
    #[arg(long, conflicts_with = "operations")]
    ring_loss: bool,
    /// Runs faults and operations with followers that are non-voters instead.
    #[arg(long, conflicts_with_all = ["operations", "ring_loss"])]
    non_voters: bool,
    /// Runs faults around replays, at the limits of a scaled history, instead.
    #[arg(long, conflicts_with_all = ["operations", "ring_loss", "non_voters"])]
    history: bool,
    /// Adds 8,000,000,000,000 to the seeds. Those runs start at protocol version 8, and a third of them raise it under load.
    #[arg(long, conflicts_with = "history")]
    version_8: bool,
    /// Defaults to the number of cores.
    #[arg(long)]
    threads: Option<usize>,
    /// Prints the course of one seed: its `events`, also those of its `clients`, or also its `datagrams`.
    #[arg(long, conflicts_with = "count")]
    trace: Option<TraceLevel>,
}

#[derive(Default)]
struct Totals {
    passed_count: u64,
    failed_seeds: Vec<u64>,
    /// The passing seeds that have each violation of an open bug.
    known_violations: BTreeMap<ViolationKind, Vec<u64>>,
    virtual_time: Duration,
    delivery_count: u64,
    tail_delivery_count: u64,
    replayed_count: u64,
    resent_count: u64,
    history_unavailable_count: u64,
    iteration_count: u64,
    /// Runs in which the leader has found a replica slow.
    replacement_run_count: u64,
    /// Runs in which a follower has become surplus, as it does in an exchange of roles.
    surplus_run_count: u64,
    /// The wall time and the seed.
    slowest_run: (Duration, u64),
    /// Datagrams by kind, which shows what the campaign has exercised.
    datagram_counts: BTreeMap<&'static str, u64>,
}

impl Totals {
    fn add_report(&mut self, seed: u64, report: &Report) {
        self.passed_count += 1;
        for violation in &report.known_violations {
            self.known_violations.entry(violation.kind).or_default().push(seed);
        }
        self.virtual_time += Duration::from_nanos(report.end_time.0);
        self.delivery_count += report.analysis.summary.delivery_count;
        self.tail_delivery_count += report.analysis.summary.tail_delivery_count;
        self.replayed_count += report.analysis.summary.replayed_count;
        self.resent_count += report.analysis.summary.resent_count;
        self.history_unavailable_count += report.analysis.summary.history_unavailable_count;
        self.iteration_count += report.iteration_count;
        self.replacement_run_count +=
            u64::from(report.events.iter().any(|reported| matches!(reported.event, Event::SlowReplica { .. })));
        let is_surplus = |event: &Event| matches!(event, Event::Demotion { reason: DemotionReason::Surplus, .. });
        self.surplus_run_count += u64::from(report.events.iter().any(|reported| is_surplus(&reported.event)));
        for (kind, count) in &report.datagram_counts {
            *self.datagram_counts.entry(kind).or_default() += count;
        }
    }
}

/// Returns the first line of a panic's `message`, and each later one that starts with the name of another rule.
fn list_violations(message: &str) -> impl Iterator<Item = &str> {
    let mut names = BTreeSet::new();
    let lines = message.lines().enumerate().filter(move |(index, line)| {
        let name = line.split_once(": ").map(|(name, _)| name).filter(|name| !name.contains(' '));
        name.is_some_and(|name| names.insert(name)) || *index == 0
    });
    lines.map(|(_, line)| line)
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let trace_level = arguments.trace.unwrap_or_default();
    let run_simulation = if arguments.operations {
        run_operations
    } else if arguments.ring_loss {
        run_ring_loss
    } else if arguments.non_voters {
        run_eligible_non_voters
    } else if arguments.history {
        run_history_faults
    } else {
        run_seed
    };
    let first_seed = arguments.first + if arguments.version_8 { FIRST_SEED_AT_VERSION_8 } else { 0 };
    if arguments.count > 1 {
        // Each failure gets one line for each kind of violation, below.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let (start, next_index, totals) = (Instant::now(), AtomicU64::new(0), Mutex::new(Totals::default()));
    let run_seeds = || {
        while let index = next_index.fetch_add(1, Ordering::Relaxed)
            && index < arguments.count
        {
            let (seed, seed_start) = (first_seed + index * arguments.step, Instant::now());
            let result = std::panic::catch_unwind(|| run_simulation(seed, trace_level));
            let mut totals = totals.lock().expect("no thread panics with the lock");
            totals.slowest_run = totals.slowest_run.max((seed_start.elapsed(), seed));
            match result {
                Ok(report) => totals.add_report(seed, &report),
                Err(panic) => {
                    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
                    list_violations(message.unwrap_or_default()).for_each(|line| println!("seed {seed}: {line}"));
                    totals.failed_seeds.push(seed);
                }
            }
            if (index + 1).is_multiple_of(5000) {
                println!("{} seeds in {:.0?}, {} failed", index + 1, start.elapsed(), totals.failed_seeds.len());
            }
        }
    };
    let thread_count = arguments.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    std::thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(run_seeds)));

    let totals = totals.into_inner().expect("no thread panics with the lock");
    let Totals { passed_count, failed_seeds, virtual_time, delivery_count, iteration_count, .. } = &totals;
    println!("datagrams: {:?}", totals.datagram_counts);
    println!("{virtual_time:.0?} of virtual time, {iteration_count} iterations, {delivery_count} deliveries");
    println!("{} deliveries followed a tail marker", totals.tail_delivery_count);
    let Totals { replayed_count, resent_count, history_unavailable_count, .. } = &totals;
    println!(
        "{replayed_count} replayed messages, {resent_count} resent ones, {history_unavailable_count} failed replays"
    );
    println!("a replica was slow in {} runs", totals.replacement_run_count);
    println!("a follower was surplus in {} runs", totals.surplus_run_count);
    for (kind, seeds) in &totals.known_violations {
        println!(
            "known violation {kind:?} in {} passing seeds, such as {:?}",
            seeds.len(),
            &seeds[..seeds.len().min(8)]
        );
    }
    println!("slowest: seed {} in {:.1?}", totals.slowest_run.1, totals.slowest_run.0);
    println!("{passed_count} seeds passed and {} failed in {:.1?}", failed_seeds.len(), start.elapsed());
    if failed_seeds.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
