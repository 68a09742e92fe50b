//! Random runs in which a minority of the hosts fails with most of the ring, under safe messages (P7.3, P7.4).
//!
//! The survivors' streams have unequal delays, and a daemon has often just been suspended, resumed or removed.

use std::time::Duration;

use fastrand::Rng;
use ordercast_checker::RingLoss;
use ordercast_core::Time;
use ordercast_core::status::Event;

use crate::random::{draw_chance, draw_duration, draw_element, draw_log_duration, draw_subset};
use crate::random_run::ReplayHint;
use crate::subscribers::get_subscriber_count;
use crate::{
    Fault, FaultId, Filter, HostIndex, Impairment, LinkRule, Parameters, Report, Simulation, TraceLevel, Trigger,
    WorkloadParameters, get_host_name,
};

impl Simulation {
    /// Requires that the clients of `survivors` end with the same safe messages, after the loss of the ring at `time`.
    pub fn expect_safe_agreement(&mut self, time: Time, survivors: &[HostIndex]) {
        let survivor_names = survivors.iter().copied().map(get_host_name).collect();
        self.ring_losses.push(RingLoss { time_ns: time.0, survivor_names });
    }
}

/// Runs the loss of the ring that `seed` determines. An odd one has followers.
///
/// # Panics
/// If the run violates a guarantee, or a node panics.
pub fn run_ring_loss(seed: u64, trace_level: TraceLevel) -> Report {
    let _hint = ReplayHint { seed, options: " --ring-loss" };
    let rng = &mut Rng::with_seed(seed);
    let mut simulation = start_cluster(rng, seed, trace_level);
    let (start, removal_timeout) =
        (simulation.cluster.get_time(), simulation.cluster.parameters.settings.removal_timeout);
    let (lost_hosts, mut survivors) = draw_sides(rng, &simulation);
    let mut temporary_faults = delay_streams(rng, &mut simulation, &survivors);
    if draw_chance(rng, 0.6) {
        let host = survivors.swap_remove(rng.usize(..survivors.len()));
        temporary_faults.push(change_membership(rng, &mut simulation, host));
    }
    simulation.run_for(draw_log_duration(rng, Duration::from_micros(10), Duration::from_millis(30)));
    let lost_at = simulation.cluster.get_time();
    fail_hosts(rng, &mut simulation, &lost_hosts);
    temporary_faults.into_iter().for_each(|fault| simulation.cluster.heal_fault(fault));
    simulation.get_workload_mut().mean_interval *= 100;
    simulation.run_for(2 * removal_timeout);

    // A suspension that only the lost hosts know of excuses nothing.
    let events = simulation.cluster.events.iter().filter(|each| each.time >= start && !lost_hosts.contains(&each.host));
    for reported in events {
        if let Event::Suspension { daemon, .. } = &reported.event {
            survivors.retain(|&host| get_host_name(host) != *daemon);
        }
    }
    simulation.expect_safe_agreement(lost_at, &survivors);
    simulation.finish_run()
}

fn start_cluster(rng: &mut Rng, seed: u64, trace_level: TraceLevel) -> Simulation {
    let ring_size = draw_element(rng, &[3, 3, 5, 9]);
    let host_count = 2 * ring_size + rng.usize(1..=4);
    let replica_count = if seed % 2 == 1 { rng.usize(ring_size + 1..=host_count) } else { ring_size };
    let mut parameters = Parameters { seed: rng.u64(..), trace_level, ..Parameters::new(host_count) };
    parameters.subscriber_count = get_subscriber_count(seed);
    parameters.settings.ring_size = ring_size;
    parameters.settings.commit_copies = ring_size / 2 + 1;
    parameters.settings.removal_timeout = parameters.settings.suspicion_timeout * rng.u32(30..=50);
    parameters.tuning.replica_count = Some(replica_count);
    parameters.network.delay = draw_log_duration(rng, Duration::from_micros(50), Duration::from_millis(1));
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until_replicated(replica_count);
    simulation.run_for(Duration::from_millis(400));
    simulation.start_workload(WorkloadParameters {
        group_count: draw_element(rng, &[2, 8, 30]),
        mean_interval: Duration::from_micros(rng.u64(300..2000)),
        safe_probability: draw_element(rng, &[0.2, 0.5, 1.0]),
        max_payload_bytes: 300,
        ..WorkloadParameters::new(2 * host_count)
    });
    simulation.run_for(Duration::from_millis(100));
    simulation
}

/// Returns a minority of the hosts that includes a majority of the ring, and the other hosts.
fn draw_sides(rng: &mut Rng, simulation: &Simulation) -> (Vec<HostIndex>, Vec<HostIndex>) {
    let (ring, host_count) = (simulation.cluster.list_ring_members(), simulation.cluster.hosts.len());
    let member_count = if rng.bool() { ring.len() } else { rng.usize(ring.len() / 2 + 1..=ring.len()) };
    let mut lost_hosts = draw_subset(rng, &ring, member_count);
    let other_hosts = Vec::from_iter((0..host_count).filter(|host| !lost_hosts.contains(host)));
    let further_count = rng.usize(..=(host_count - 1) / 2 - member_count);
    lost_hosts.extend(draw_subset(rng, &other_hosts, further_count));
    let survivors = other_hosts.into_iter().filter(|host| !lost_hosts.contains(host)).collect();
    (lost_hosts, survivors)
}

fn delay_streams(rng: &mut Rng, simulation: &mut Simulation, survivors: &[HostIndex]) -> Vec<FaultId> {
    let delayed_count = rng.usize(..=survivors.len());
    let delay_host = |host| {
        let delay = draw_log_duration(rng, Duration::from_micros(500), Duration::from_millis(15));
        let impairment = Impairment::Delay { probability: 1.0, min: delay, max: delay };
        let rule = LinkRule::impair_inbound(&[host], Filter::Kind("StreamDown"), impairment);
        simulation.cluster.inject_fault(Fault::Noise(vec![rule]))
    };
    survivors[..delayed_count].iter().copied().map(delay_host).collect()
}

/// Runs until `host` is suspended, resumed or removed, and returns its fault.
fn change_membership(rng: &mut Rng, simulation: &mut Simulation, host: HostIndex) -> FaultId {
    let is_crash = rng.bool();
    let fault = if is_crash { Fault::Crash(vec![host]) } else { Fault::Pause(vec![host]) };
    let fault = simulation.cluster.inject_fault(fault);
    let timeout = Duration::from_secs(1);
    simulation.run_until_trigger(Trigger::Event(|event| matches!(event, Event::Suspension { .. })), timeout);
    if rng.bool() {
        simulation.cluster.heal_fault(fault);
        let is_return = |event: &Event| matches!(event, Event::Resumption { .. } | Event::Removal { .. });
        simulation.run_until_trigger(Trigger::Event(is_return), timeout);
    }
    fault
}

/// The hosts lose some of their links or none, and then crash, restart or stay cut off.
fn fail_hosts(rng: &mut Rng, simulation: &mut Simulation, hosts: &[HostIndex]) {
    let outbound_loss = LinkRule::impair_outbound(hosts, Filter::All, Impairment::Loss(1.0));
    let isolation = match rng.usize(..8) {
        0 | 1 => Some(Fault::Partition(hosts.to_vec())),
        2 => Some(Fault::Links(vec![outbound_loss])),
        3 => Some(Fault::Links(vec![outbound_loss.reverse_direction()])),
        _ => None,
    };
    let isolation = isolation.map(|fault| simulation.cluster.inject_fault(fault));
    if isolation.is_some() {
        simulation.run_for(draw_log_duration(rng, Duration::from_millis(1), Duration::from_millis(400)));
    }
    if isolation.is_some() && draw_chance(rng, 0.25) {
        return;
    }
    let power_loss = simulation.cluster.inject_fault(Fault::PowerLoss(hosts.to_vec()));
    isolation.into_iter().for_each(|fault| simulation.cluster.heal_fault(fault));
    if draw_chance(rng, 0.3) {
        simulation.run_for(draw_duration(rng, Duration::ZERO, Duration::from_millis(200)));
        simulation.cluster.heal_fault(power_loss);
    }
}
