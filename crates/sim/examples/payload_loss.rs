//! Measures how often the simultaneous crash of many hosts destroys a payload that a surviving daemon needs.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use clap::Parser;
use fastrand::Rng;
use ordercast_checker::End;
use ordercast_sim::{Fault, Parameters, Simulation, parse_host_name};
use ordercast_wire::request::Service;

/// Crashes random hosts under load, and counts the runs in which a surviving daemon gives its clients a notice.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 100)]
    hosts: usize,
    #[arg(long, default_value_t = 40)]
    replica_count: usize,
    /// The hosts that crash at once. At most 4 are ring members, because more would end the generation anyway.
    #[arg(long, default_value_t = 25)]
    failures: usize,
    /// The daemons that receive each message.
    #[arg(long, default_value_t = 1)]
    recipients: usize,
    /// The surviving daemons that are paused from before the load until after the crash.
    #[arg(long, default_value_t = 0)]
    paused: usize,
    #[arg(long, default_value_t = 100)]
    runs: u64,
    #[arg(long, default_value_t = 4)]
    threads: usize,
}

const SEND_INTERVAL: Duration = Duration::from_micros(10);
const SEND_COUNT: usize = 3000;

/// Returns the number of surviving daemons that were removed.
fn run_crash(arguments: &Arguments, seed: u64) -> usize {
    let (rng, host_count) = (&mut Rng::with_seed(seed), arguments.hosts);
    let mut parameters = Parameters { seed, ..Parameters::new(host_count) };
    parameters.tuning.replica_count = Some(arguments.replica_count);
    parameters.settings.removal_timeout = Duration::from_secs(4);
    let tolerated_count = parameters.get_tolerated_failure_count();
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until_replicated(arguments.replica_count);
    let cluster = &mut simulation.cluster;
    let clients = Vec::from_iter((0..host_count).map(|host| cluster.connect_client(host, "client").expect("active")));
    let groups = Vec::from_iter((0..host_count).map(|index| format!("g{index}")));
    for group in &groups {
        let members = rng.choose_multiple(&clients, arguments.recipients);
        members.into_iter().for_each(|&client| cluster.join_group(client, group));
    }
    simulation.run_for(Duration::from_secs(1));
    let (ring, mut hosts) = (simulation.cluster.list_ring_members(), Vec::from_iter(0..host_count));
    rng.shuffle(&mut hosts);
    while hosts[..arguments.failures].iter().filter(|host| ring.contains(host)).count() > tolerated_count {
        rng.shuffle(&mut hosts);
    }
    let (crashed_hosts, survivors) = hosts.split_at(arguments.failures);
    let paused_hosts = survivors.iter().copied().filter(|host| !ring.contains(host)).take(arguments.paused);
    let pause = simulation.cluster.inject_fault(Fault::Pause(paused_hosts.collect()));
    simulation.run_for(Duration::from_secs(1));
    for _ in 0..SEND_COUNT {
        let (host, group) = (rng.usize(..host_count), &groups[rng.usize(..host_count)]);
        if simulation.cluster.is_serving(host) {
            simulation.cluster.send_message(clients[host], Service::Agreed, &[group], 1000);
        }
        simulation.run_for(SEND_INTERVAL);
    }
    simulation.cluster.inject_fault(Fault::PowerLoss(crashed_hosts.to_vec()));
    simulation.cluster.heal_fault(pause);
    let report = simulation.finish_without_healing();
    let notified = report.analysis.get_connections().iter().filter(|each| matches!(each.end, End::Notice(_)));
    BTreeSet::from_iter(notified.map(|connection| parse_host_name(&connection.daemon_name))).len()
}

fn main() {
    let (arguments, next_seed, removed_counts) = (Arguments::parse(), AtomicU64::new(0), Mutex::new(Vec::new()));
    let run_seeds = || {
        while let seed = next_seed.fetch_add(1, Ordering::Relaxed)
            && seed < arguments.runs
        {
            let removed_count = run_crash(&arguments, seed);
            removed_counts.lock().expect("no thread panics with the lock").push(removed_count);
        }
    };
    std::thread::scope(|scope| (0..arguments.threads).for_each(|_| _ = scope.spawn(run_seeds)));
    let mut removed_counts = removed_counts.into_inner().expect("no thread panics with the lock");
    removed_counts.retain(|&count| count > 0);
    removed_counts.sort_unstable();
    println!("{} of {} runs removed surviving daemons: {removed_counts:?}", removed_counts.len(), arguments.runs);
}
