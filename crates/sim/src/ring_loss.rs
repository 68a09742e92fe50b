//! Random runs in which most of the ring fails with other hosts, under safe messages (P7.3, P7.4).
//!
//! The survivors' streams have unequal delays, and a daemon has often just been suspended, resumed or removed.

use std::time::Duration;

use fastrand::Rng;
use ordercast_checker::RingLoss;
use ordercast_core::Time;
use ordercast_core::status::Event;

use crate::protocol_versions::select_protocol_version;
use crate::random::{draw_chance, draw_duration, draw_element, draw_log_duration, draw_subset};
use crate::random_run::ReplayHint;
use crate::subscribers::get_subscriber_count;
use crate::{
    Fault, FaultId, Filter, HostIndex, Impairment, LinkRule, Parameters, Report, Simulation, TraceLevel, Trigger,
    WorkloadParameters, get_host_name, parse_host_name,
};

/// The consecutive seeds that have the same [`LossKind`].
const SEEDS_PER_KIND: u64 = 40;

#[derive(Clone, Copy, PartialEq, Eq)]
enum LossKind {
    /// A minority of the hosts fails, and there is no non-voter. Every other kind can have some.
    Minority,
    MinorityWithNonVoters,
    /// One survivor pauses at the loss, often until the others have given their notices.
    LateSurvivor,
    /// At least half of the hosts fail, and stay down until the notices.
    Majority,
    /// As many fail and restart, long after the suspension of a leaf that is cut off until then.
    RestartedMajority,
}

impl LossKind {
    fn from_seed(seed: u64) -> Self {
        let kinds =
            [Self::Minority, Self::MinorityWithNonVoters, Self::LateSurvivor, Self::Majority, Self::RestartedMajority];
        kinds[(seed / SEEDS_PER_KIND) as usize % kinds.len()]
    }

    fn loses_majority(self) -> bool {
        matches!(self, Self::Majority | Self::RestartedMajority)
    }
}

impl Simulation {
    /// Requires that the clients of `survivors` have every delivered safe message, after the loss of the ring at `time`.
    pub fn expect_safe_agreement(&mut self, time: Time, survivors: &[HostIndex]) {
        self.record_ring_loss(time, survivors, true);
    }

    /// Without `has_majority`, those clients need only the safe messages that any of them has.
    pub fn record_ring_loss(&mut self, time: Time, survivors: &[HostIndex], has_majority: bool) {
        let survivor_names = survivors.iter().copied().map(get_host_name).collect();
        self.ring_losses.push(RingLoss { time_ns: time.0, survivor_names, has_majority });
    }

    /// Allows `host` to receive a payload after other daemons have delivered it.
    pub fn record_late_survivor(&mut self, host: HostIndex) {
        self.late_survivors.push(host);
    }
}

/// Runs the loss of the ring that `seed` determines. An odd one has followers.
///
/// # Panics
/// If the run violates a guarantee, or a node panics.
pub fn run_ring_loss(seed: u64, trace_level: TraceLevel) -> Report {
    let _hint = ReplayHint { seed, options: " --ring-loss" };
    let rng = &mut Rng::with_seed(seed);
    let kind = LossKind::from_seed(seed);
    let mut simulation = start_cluster(rng, seed, kind, trace_level);
    let (start, removal_timeout) =
        (simulation.cluster.get_time(), simulation.cluster.parameters.settings.removal_timeout);
    let (lost_hosts, mut survivors) = draw_sides(rng, &simulation, kind);
    let mut temporary_faults = Vec::new();
    if kind == LossKind::RestartedMajority {
        let host = survivors.swap_remove(rng.usize(..survivors.len()));
        temporary_faults.push(suspend_early(rng, &mut simulation, host));
    }
    temporary_faults.extend(delay_streams(rng, &mut simulation, &survivors));
    if draw_chance(rng, 0.6) && survivors.len() > 2 {
        let host = survivors.swap_remove(rng.usize(..survivors.len()));
        temporary_faults.push(change_membership(rng, &mut simulation, host));
    }
    simulation.run_for(draw_log_duration(rng, Duration::from_micros(10), Duration::from_millis(30)));
    let lost_at = simulation.cluster.get_time();
    let has_tail_exchange =
        survivors.iter().all(|&host| simulation.cluster.get_status(host).settings.protocol_version > 8);
    let late_pause = (kind == LossKind::LateSurvivor).then(|| {
        simulation.record_late_survivor(survivors[0]);
        simulation.cluster.inject_fault(Fault::Pause(vec![survivors[0]]))
    });
    fail_hosts(rng, &mut simulation, &lost_hosts, kind);
    temporary_faults.into_iter().for_each(|fault| simulation.cluster.heal_fault(fault));
    simulation.get_workload_mut().mean_interval *= 100;
    if let Some(pause) = late_pause {
        simulation.run_for(draw_duration(rng, removal_timeout / 2, 3 * removal_timeout));
        simulation.cluster.heal_fault(pause);
    }
    simulation.run_for(2 * removal_timeout);

    // A suspension that only the lost hosts know of excuses nothing, unless those were a majority and could release more.
    let mut unaware_survivors = Vec::new();
    for reported in simulation.cluster.events.iter().filter(|each| each.time >= start) {
        let Event::Suspension { daemon, .. } = &reported.event else { continue };
        let host = parse_host_name(daemon);
        if !lost_hosts.contains(&reported.host) {
            survivors.retain(|&survivor| survivor != host);
        } else if kind.loses_majority() && survivors.contains(&host) {
            unaware_survivors.push(host);
        }
    }
    unaware_survivors.retain(|host| survivors.contains(host));
    unaware_survivors.iter().for_each(|&host| simulation.record_late_survivor(host));
    let has_majority = kind != LossKind::Majority && unaware_survivors.is_empty();
    // The other kinds need the exchange of the survivors' logs, which protocol version 8 lacks (bugs 109 and 2500).
    if has_tail_exchange || kind == LossKind::Minority {
        simulation.record_ring_loss(lost_at, &survivors, has_majority);
    }
    simulation.finish_run()
}

fn start_cluster(rng: &mut Rng, seed: u64, kind: LossKind, trace_level: TraceLevel) -> Simulation {
    let ring_size = draw_element(rng, &[3, 3, 5, 9]);
    let host_count = 2 * ring_size + rng.usize(1..=4) + 2 * usize::from(kind == LossKind::LateSurvivor);
    let replica_count = if seed % 2 == 1 { rng.usize(ring_size + 1..=host_count) } else { ring_size };
    let mut parameters = Parameters { seed: rng.u64(..), trace_level, ..Parameters::new(host_count) };
    parameters.subscriber_count = get_subscriber_count(seed);
    parameters.settings.ring_size = ring_size;
    parameters.settings.commit_copies = ring_size / 2 + 1;
    parameters.settings.removal_timeout = parameters.settings.suspicion_timeout * rng.u32(30..=50);
    parameters.tuning.replica_count = Some(replica_count);
    parameters.network.delay = draw_log_duration(rng, Duration::from_micros(50), Duration::from_millis(1));
    if kind == LossKind::MinorityWithNonVoters || (kind != LossKind::Minority && rng.bool()) {
        parameters.host_count += rng.usize(2..=12);
    }
    select_protocol_version(seed, &mut parameters);
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until_replicated(replica_count);
    simulation.run_for(Duration::from_millis(400));
    simulation.start_workload(WorkloadParameters {
        group_count: draw_element(rng, &[2, 8, 30]),
        mean_interval: Duration::from_micros(rng.u64(300..2000)),
        safe_probability: draw_element(rng, &[0.2, 0.5, 1.0]),
        max_payload_bytes: 300,
        ..WorkloadParameters::new(2 * simulation.cluster.hosts.len())
    });
    simulation.run_for(Duration::from_millis(100));
    simulation
}

/// Returns the hosts to lose, which include a majority of the ring, and the other daemons. Three hosts survive at least.
fn draw_sides(rng: &mut Rng, simulation: &Simulation, kind: LossKind) -> (Vec<HostIndex>, Vec<HostIndex>) {
    let (ring, host_count) =
        (simulation.cluster.list_ring_members(), simulation.cluster.parameters.configured_host_count);
    let member_count = if rng.bool() { ring.len() } else { rng.usize(ring.len() / 2 + 1..=ring.len()) };
    let mut lost_hosts = draw_subset(rng, &ring, member_count);
    let other_hosts = Vec::from_iter((0..host_count).filter(|host| !lost_hosts.contains(host)));
    let further_count = match kind {
        LossKind::Majority | LossKind::RestartedMajority => {
            rng.usize(host_count.div_ceil(2)..=host_count - 3) - member_count
        }
        // The others must be a majority without the late survivor.
        LossKind::LateSurvivor => rng.usize(..=(host_count - 1) / 2 - 1 - member_count),
        _ => rng.usize(..=(host_count - 1) / 2 - member_count),
    };
    lost_hosts.extend(draw_subset(rng, &other_hosts, further_count));
    let survivors = (0..simulation.cluster.hosts.len()).filter(|host| !lost_hosts.contains(host)).collect();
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

/// Cuts `host` off, for so long that it leaves the generation before the other survivors.
fn suspend_early(rng: &mut Rng, simulation: &mut Simulation, host: HostIndex) -> FaultId {
    let partition = simulation.cluster.inject_fault(Fault::Partition(vec![host]));
    let removal_timeout = simulation.cluster.parameters.settings.removal_timeout;
    simulation.run_for(Duration::from_millis(200));
    simulation.get_workload_mut().mean_interval *= 20;
    simulation.run_for(draw_duration(rng, removal_timeout / 3, removal_timeout));
    simulation.get_workload_mut().mean_interval /= 20;
    simulation.run_for(Duration::from_millis(100));
    partition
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
fn fail_hosts(rng: &mut Rng, simulation: &mut Simulation, hosts: &[HostIndex], kind: LossKind) {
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
    // A majority that is only cut off would continue the generation.
    if isolation.is_some() && !kind.loses_majority() && draw_chance(rng, 0.25) {
        return;
    }
    let power_loss = simulation.cluster.inject_fault(Fault::PowerLoss(hosts.to_vec()));
    isolation.into_iter().for_each(|fault| simulation.cluster.heal_fault(fault));
    if kind == LossKind::RestartedMajority || (kind != LossKind::Majority && draw_chance(rng, 0.3)) {
        simulation.run_for(draw_duration(rng, Duration::ZERO, Duration::from_millis(200)));
        simulation.cluster.heal_fault(power_loss);
    }
}
