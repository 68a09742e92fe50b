//! A random schedule that cuts a working ring off from most hosts, which then restart and found a second generation.
//!
//! The ring has often been slow or overloaded before, so that it takes long to notice. Only its quorum lease then keeps
//! the two generations from ordering at the same time (P10.1).

use std::time::Duration;

use fastrand::Rng;

use crate::random::{draw_chance, draw_duration, draw_element, draw_log_duration, draw_subset};
use crate::{Cluster, Fault, FaultId, Filter, HostIndex, HostSet, Impairment, LinkRule, Simulation, Trigger};

/// A slowdown grows in this many steps, because a sudden one would cause a token timeout.
const SLOWDOWN_STEP_COUNT: u32 = 8;

pub(crate) fn run_quorum_faults(rng: &mut Rng, simulation: &mut Simulation) {
    let (minority, majority) = draw_sides(rng, &simulation.cluster);
    let temporary_faults = slow_down_hosts(rng, simulation, &minority, &majority);

    if rng.bool() {
        begin_handover(rng, simulation, &minority, &majority);
    }
    split_generations(rng, simulation, &minority, &majority, temporary_faults);
    if rng.bool() {
        revive_generation(rng, simulation, &minority, &majority);
    }
}

/// Restarts daemons of `majority` while they reach only `minority`, whose generation may have been replaced.
fn revive_generation(rng: &mut Rng, simulation: &mut Simulation, minority: &[HostIndex], majority: &[HostIndex]) {
    let suspicion_timeout = simulation.cluster.parameters.settings.suspicion_timeout;
    let restarted_count = rng.usize(majority.len().min(1)..=majority.len());
    let restarted_hosts = draw_subset(rng, majority, restarted_count);
    let partition = simulation.cluster.inject_fault(Fault::Partition([minority, &restarted_hosts].concat()));
    simulation.cluster.restart_daemons(&restarted_hosts);
    simulation.run_for(draw_duration(rng, 5 * suspicion_timeout, 25 * suspicion_timeout));
    simulation.cluster.heal_fault(partition);
}

/// Partitions the two sides, heals `temporary_faults`, and restarts daemons of `majority`.
pub(crate) fn split_generations(
    rng: &mut Rng,
    simulation: &mut Simulation,
    minority: &[HostIndex],
    majority: &[HostIndex],
    temporary_faults: Vec<FaultId>,
) {
    let suspicion_timeout = simulation.cluster.parameters.settings.suspicion_timeout;
    let partition = simulation.cluster.inject_fault(Fault::Partition(minority.to_vec()));
    temporary_faults.into_iter().for_each(|fault| simulation.cluster.heal_fault(fault));
    let restarted_count = if draw_chance(rng, 0.8) { majority.len() } else { rng.usize(..=majority.len()) };
    simulation.cluster.restart_daemons(&draw_subset(rng, majority, restarted_count));
    for _ in 0..rng.usize(..=3) {
        simulation.run_for(draw_log_duration(rng, suspicion_timeout / 100, 8 * suspicion_timeout));
        disturb_generations(rng, simulation, minority, majority);
    }
    simulation.run_for(draw_duration(rng, 5 * suspicion_timeout, 25 * suspicion_timeout));
    simulation.cluster.heal_fault(partition);
    simulation.run_for(draw_duration(rng, Duration::ZERO, 10 * suspicion_timeout));
}

/// Draws the ring or a majority of it, some unlisted hosts, and listed leaves while they remain a minority of `hosts`.
/// Returns those, and the other hosts.
pub(crate) fn draw_sides(rng: &mut Rng, cluster: &Cluster) -> (Vec<HostIndex>, Vec<HostIndex>) {
    let (ring, configured_count) = (cluster.list_ring_members(), cluster.parameters.configured_host_count);
    let member_count = if draw_chance(rng, 0.75) { ring.len() } else { ring.len() / 2 + 1 };
    let mut minority = draw_subset(rng, &ring, member_count);
    for leaf in (0..cluster.hosts.len()).filter(|host| !ring.contains(host)) {
        let listed_count = minority.iter().filter(|&&host| host < configured_count).count();
        if (leaf >= configured_count || 2 * (listed_count + 1) < configured_count) && rng.bool() {
            minority.push(leaf);
        }
    }
    let majority = (0..cluster.hosts.len()).filter(|host| !minority.contains(host)).collect();
    (minority, majority)
}

/// Lengthens the rotation, the daemons' acknowledgement delays, both or neither. Returns the faults of `majority`.
fn slow_down_hosts(
    rng: &mut Rng,
    simulation: &mut Simulation,
    minority: &[HostIndex],
    majority: &[HostIndex],
) -> Vec<FaultId> {
    let suspicion_timeout = simulation.cluster.parameters.settings.suspicion_timeout;
    let mut draw_step = |max: Duration| rng.bool().then(|| draw_log_duration(rng, max / 16, max) / SLOWDOWN_STEP_COUNT);
    let [hop_step, stream_step, cpu_step] = [2, 2, 1].map(|factor| draw_step(factor * suspicion_timeout));
    let delay_inbound = |sources: &[HostIndex], kind, step| {
        let impairment = Impairment::Delay { probability: 1.0, min: step, max: step };
        let rule = LinkRule::impair_inbound(minority, Filter::Kind(kind), impairment);
        Fault::Links(vec![LinkRule { sources: HostSet::Only(sources.to_vec()), ..rule }])
    };
    let mut majority_faults = Vec::new();
    for _ in 0..SLOWDOWN_STEP_COUNT {
        let cluster = &mut simulation.cluster;
        hop_step.map(|step| cluster.inject_fault(delay_inbound(minority, "Token", step)));
        for (hosts, faults) in [(minority, &mut Vec::new()), (majority, &mut majority_faults)] {
            faults.extend(stream_step.map(|step| cluster.inject_fault(delay_inbound(hosts, "StreamUp", step))));
            faults.extend(cpu_step.map(|step| cluster.inject_fault(Fault::SlowCpu(hosts.to_vec(), step))));
        }
        simulation.run_for(3 * suspicion_timeout);
    }
    majority_faults
}

/// Makes the quorum depend on few leaves, and runs until some of them change their upstream or their state.
fn begin_handover(rng: &mut Rng, simulation: &mut Simulation, minority: &[HostIndex], majority: &[HostIndex]) {
    let suspicion_timeout = simulation.cluster.parameters.settings.suspicion_timeout;
    let absent_count = rng.usize(..=majority.len() / 2);
    let absence = simulation.cluster.inject_fault(Fault::Crash(draw_subset(rng, majority, absent_count)));
    simulation.run_for(draw_duration(rng, Duration::ZERO, 15 * suspicion_timeout));
    let delay = draw_log_duration(rng, suspicion_timeout, 24 * suspicion_timeout);
    let impairment = Impairment::Delay { probability: 1.0, min: delay, max: delay };
    let faults = [
        Fault::Stop(vec![draw_element(rng, minority)]),
        Fault::Pause(vec![draw_element(rng, majority)]),
        Fault::Links(vec![LinkRule::impair_inbound(minority, Filter::All, impairment)]),
    ];
    let fault = simulation.cluster.inject_fault(faults[rng.usize(..faults.len())].clone());
    if rng.bool() {
        simulation.run_for(draw_duration(rng, Duration::ZERO, 8 * suspicion_timeout));
        simulation.cluster.heal_fault(fault);
    }
    let trigger = Trigger::Datagram(draw_element(rng, &["Decided", "Decided", "Accept", "Reattach", "Join"]));
    simulation.run_until_trigger(trigger, 5 * suspicion_timeout);
    simulation.cluster.heal_fault(absence);
    simulation.cluster.heal_fault(fault);
}

/// Pauses or restarts one daemon, or one side of the partition.
fn disturb_generations(rng: &mut Rng, simulation: &mut Simulation, minority: &[HostIndex], majority: &[HostIndex]) {
    let suspicion_timeout = simulation.cluster.parameters.settings.suspicion_timeout;
    let side = if rng.bool() { minority } else { majority };
    let host_count = if rng.bool() { side.len() } else { 1 };
    let hosts = draw_subset(rng, side, host_count);
    if draw_chance(rng, 0.3) {
        return simulation.cluster.restart_daemons(&hosts);
    }
    let pause = simulation.cluster.inject_fault(Fault::Pause(hosts));
    simulation.run_for(draw_log_duration(rng, suspicion_timeout / 2, 16 * suspicion_timeout));
    simulation.cluster.heal_fault(pause);
}
