//! Measures what one fault costs the other clients of a loaded cluster. See `journal/failover.md`.
//!
//! The defaults imitate `torvane.toml` on 100 virtual hosts: round trips of 2 to 3 ms, and stalls of up to 40 ms.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use clap::{Parser, ValueEnum};
use fastrand::Rng;
use ordercast_core::Time;
use ordercast_core::status::{Event, Role};
use ordercast_sim::{
    ConnectionIndex, Fault, Filter, HostIndex, Impairment, LinkRule, Parameters, Report, Simulation, StallPattern,
    parse_host_name,
};
use ordercast_wire::request::Service;

const MILLISECOND: Duration = Duration::from_millis(1);
const SEND_INTERVAL: Duration = Duration::from_micros(100);
/// The waits are listed for the sends of each such period.
const PERIOD_MS: i64 = 100;
const CLIENTS_PER_DAEMON: usize = 30;

#[derive(Clone, Copy, ValueEnum)]
enum Action {
    None,
    Pause,
    Crash,
    Partition,
}

#[derive(Clone, Copy, ValueEnum)]
enum Target {
    Member,
    Follower,
    Leaf,
    /// A tenth of the daemons, whatever their roles.
    Tenth,
}

#[derive(Parser)]
struct Arguments {
    action: Action,
    target: Target,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 400)]
    daemon_count: usize,
    #[arg(long, default_value_t = 75)]
    replica_count: usize,
    /// Sends per second.
    #[arg(long, default_value_t = 150_000)]
    rate: u32,
    #[arg(long, default_value_t = 1100)]
    one_way_delay_us: u64,
    #[arg(long, default_value_t = 500)]
    link_mbit_s: u64,
    /// The longest stall of a healthy daemon. Each has one about every second.
    #[arg(long, default_value_t = 40)]
    max_stall_ms: u32,
    #[arg(long, default_value_t = 1200)]
    fault_ms: u32,
    /// How long the load continues after the fault has ended.
    #[arg(long, default_value_t = 800)]
    recovery_ms: u32,
}

/// Clients that send to small groups, and 4% of the time to large ones.
struct Clients {
    connections: Vec<(HostIndex, ConnectionIndex)>,
    small_groups: Vec<String>,
    large_groups: Vec<String>,
    rng: Rng,
}

impl Clients {
    fn connect_all(simulation: &mut Simulation, arguments: &Arguments) -> Self {
        let (cluster, mut rng) = (&mut simulation.cluster, Rng::with_seed(arguments.seed));
        let connections = Vec::from_iter((0..CLIENTS_PER_DAEMON * arguments.daemon_count).map(|index| {
            let host = index % arguments.daemon_count;
            (host, cluster.connect_client(host, &format!("client{index}")).expect("the name is unused"))
        }));
        let small_groups = Vec::from_iter((0..connections.len() / 3).map(|index| format!("truck/{index}")));
        let large_groups = Vec::from_iter((0..connections.len() / 120).map(|index| format!("depot/{index}")));
        for (groups, member_count) in [(&small_groups, 4), (&large_groups, 60)] {
            for group in groups {
                for _ in 0..member_count {
                    simulation.cluster.join_group(connections[rng.usize(..connections.len())].1, group);
                }
                simulation.run_for(SEND_INTERVAL);
            }
        }
        Self { connections, small_groups, large_groups, rng }
    }

    fn send_for(&mut self, simulation: &mut Simulation, rate: u32, duration: Duration) {
        let rng = &mut self.rng;
        for _ in 0..duration.as_micros() / SEND_INTERVAL.as_micros() {
            for _ in 0..(f64::from(rate) * SEND_INTERVAL.as_secs_f64() + rng.f64()) as usize {
                let (host, connection) = self.connections[rng.usize(..self.connections.len())];
                let (groups, safe_percent) =
                    if rng.u8(..100) < 4 { (&self.large_groups, 25) } else { (&self.small_groups, 1) };
                let service = if rng.u8(..100) < safe_percent { Service::Safe } else { Service::Agreed };
                let byte_count = if rng.u8(..10) < 7 { rng.usize(200..600) } else { rng.usize(600..2000) };
                let (cluster, group) = (&mut simulation.cluster, &groups[rng.usize(..groups.len())]);
                if cluster.is_serving(host) && cluster.is_open(connection) {
                    cluster.send_message(connection, service, &[group], byte_count);
                }
            }
            simulation.run_for(SEND_INTERVAL);
        }
    }
}

fn start_cluster(arguments: &Arguments) -> Simulation {
    let mut parameters = Parameters { seed: arguments.seed, ..Parameters::new(arguments.daemon_count) };
    parameters.tuning.replica_count = Some(arguments.replica_count);
    parameters.network.delay = Duration::from_micros(arguments.one_way_delay_us);
    parameters.network.jitter = parameters.network.delay / 3;
    parameters.network.bytes_per_microsecond = arguments.link_mbit_s / 8;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until_replicated(arguments.replica_count);
    simulation
}

fn inject_noise(simulation: &mut Simulation, arguments: &Arguments) {
    let hosts = Vec::from_iter(0..arguments.daemon_count);
    simulation.cluster.inject_fault(Fault::Noise(vec![LinkRule::impair_all(Filter::All, Impairment::Loss(0.001))]));
    for (max_run_ms, max_stall_ms) in [(2000, arguments.max_stall_ms), (100, arguments.max_stall_ms / 10)] {
        let [run_time, stall_time] = [max_run_ms, max_stall_ms].map(|max_ms| Duration::ZERO..=max_ms * MILLISECOND);
        simulation.cluster.inject_fault(Fault::Stalls(hosts.clone(), StallPattern { run_time, stall_time }));
    }
}

fn select_targets(simulation: &Simulation, arguments: &Arguments) -> Vec<HostIndex> {
    let cluster = &simulation.cluster;
    let (mut hosts, count) = match arguments.target {
        Target::Member => (cluster.list_ring_members(), 1),
        Target::Follower => (cluster.list_hosts_with_role(Role::Replica), 1),
        Target::Leaf => (cluster.list_hosts_with_role(Role::Leaf), 1),
        Target::Tenth => (cluster.list_running_hosts(), arguments.daemon_count / 10),
    };
    Rng::with_seed(arguments.seed).shuffle(&mut hosts);
    hosts.truncate(count);
    hosts
}

fn get_offset_ms(time_ns: u64, fault_start: Time) -> i64 {
    (time_ns as i64 - fault_start.0 as i64).div_euclid(1_000_000)
}

/// Prints the first report of each event after the setup.
fn print_events(report: &Report, targets: &[HostIndex], load_start: Time, fault_start: Time) {
    let (mut printed, mut healthy_count) = (BTreeSet::new(), 0);
    for reported in report.events.iter().filter(|reported| reported.time >= load_start) {
        if printed.insert(format!("{:?}", reported.event)) {
            println!("{:6} ms  {:?}", get_offset_ms(reported.time.0, fault_start), reported.event);
            if let Event::Suspension { daemon, .. } | Event::Demotion { daemon, .. } = &reported.event {
                healthy_count += usize::from(!targets.contains(&parse_host_name(daemon)));
            }
        }
    }
    println!("{healthy_count} healthy daemons were suspended or demoted");
}

fn print_waits(report: &Report, targets: &[HostIndex], fault_start: Time) {
    let connections = report.analysis.get_connections().iter();
    let is_other = Vec::from_iter(connections.map(|each| !targets.contains(&parse_host_name(&each.daemon_name))));
    let samples = report.analysis.visit_samples(Vec::new, |samples, sample| {
        if is_other[sample.sender_index] && is_other[sample.recipient_index] {
            let wait_ms = sample.delivery_ns.map(|delivery_ns| (delivery_ns - sample.send_ns) / 1_000_000);
            samples.push((get_offset_ms(sample.send_ns, fault_start), sample.service == Service::Safe, wait_ms));
        }
    });
    let (mut periods, mut refused_count) = (BTreeMap::<_, [Vec<_>; 2]>::new(), 0);
    for (offset_ms, is_safe, wait_ms) in samples.expect("the log is in memory").concat() {
        periods.entry(offset_ms.div_euclid(PERIOD_MS)).or_default()[usize::from(is_safe)].extend(wait_ms);
        refused_count += usize::from(wait_ms.is_none());
    }
    println!("sent at ms   agreed: p50   p99   max     safe: p50   p99   max");
    for (period, services) in periods.iter_mut().filter(|(_, [agreed, _])| !agreed.is_empty()) {
        print!("{:10}", period * PERIOD_MS);
        for waits in services {
            waits.sort_unstable();
            let get_percentile = |percent| waits.get(waits.len().saturating_sub(1) * percent / 100).unwrap_or(&0);
            print!("{:14}{:6}{:6}", get_percentile(50), get_percentile(99), get_percentile(100));
        }
        println!();
    }
    let max_wait_ms = periods.values().flatten().flatten().max().unwrap_or(&0);
    println!("longest wait: {max_wait_ms} ms, deliveries of refused sends: {refused_count}");
}

fn main() {
    let arguments = Arguments::parse();
    let mut simulation = start_cluster(&arguments);
    let mut clients = Clients::connect_all(&mut simulation, &arguments);
    simulation.run_for(500 * MILLISECOND);
    inject_noise(&mut simulation, &arguments);
    let load_start = simulation.cluster.get_time();
    clients.send_for(&mut simulation, arguments.rate, 800 * MILLISECOND);

    let (targets, fault_start) = (select_targets(&simulation, &arguments), simulation.cluster.get_time());
    let fault = match arguments.action {
        Action::None => Fault::Noise(Vec::new()),
        Action::Pause => Fault::Pause(targets.clone()),
        Action::Crash => Fault::Crash(targets.clone()),
        Action::Partition => Fault::Partition(targets.clone()),
    };
    println!("{fault:?}");
    let fault = simulation.cluster.inject_fault(fault);
    let observer = simulation.cluster.list_ring_members().into_iter().find(|host| !targets.contains(host));
    let mut incomplete_ms = 0;
    for elapsed_ms in (10..=arguments.fault_ms).step_by(10) {
        clients.send_for(&mut simulation, arguments.rate, 10 * MILLISECOND);
        let status = simulation.cluster.get_status(observer.expect("a ring member is healthy"));
        if !status.is_ring_complete || status.replica_count < arguments.replica_count {
            incomplete_ms = elapsed_ms;
        }
    }
    simulation.cluster.heal_fault(fault);
    clients.send_for(&mut simulation, arguments.rate, arguments.recovery_ms * MILLISECOND);

    let report = simulation.finish_run();
    print_events(&report, &targets, load_start, fault_start);
    print_waits(&report, &targets, fault_start);
    println!("a role was last vacant {incomplete_ms} ms after the start of the fault");
}
