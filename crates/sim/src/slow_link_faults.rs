//! A random schedule that makes the links of ring members too slow for their leaves, so that the leader
//! replaces them. Further faults then strike during a replacement.

use std::time::Duration;

use fastrand::Rng;
use ordercast_core::status::Event;

use crate::quorum_faults::{draw_sides, split_generations};
use crate::random::{draw_duration, draw_element, draw_log_duration, draw_subset};
use crate::random_faults::FaultSchedule;
use crate::{
    Cluster, Fault, FaultId, Filter, HostIndex, Impairment, LinkCapacity, LinkRule, Simulation, Trigger, get_host_name,
};

const SLOW_REPLICA: Trigger = Trigger::Event(|event| matches!(event, Event::SlowReplica { .. }));
/// A slower link could not carry a full window within the token timeout.
const MIN_BYTES_PER_SUSPICION_TIMEOUT: u64 = 1 << 20;

pub(crate) fn run_slow_link_faults(rng: &mut Rng, simulation: &mut Simulation) {
    let suspicion_timeout = simulation.cluster.parameters.settings.suspicion_timeout;
    let slow_links = slow_down_links(rng, simulation);
    for _ in 0..rng.usize(1..=3) {
        disturb_replacement(rng, simulation);
    }
    // A light load suffices for the rest, and is much faster to simulate.
    let workload = simulation.get_workload_mut();
    (workload.min_payload_bytes, workload.max_payload_bytes) = (4, 100);
    workload.mean_interval = suspicion_timeout / 30;
    simulation.run_for(draw_log_duration(rng, suspicion_timeout / 1000, 2 * suspicion_timeout));
    if rng.bool() {
        slow_links.into_iter().for_each(|fault| simulation.cluster.heal_fault(fault));
    }
    if rng.bool() {
        FaultSchedule::new(&simulation.cluster.parameters, rng.fork()).run_faults(simulation);
    } else {
        let (minority, majority) = draw_sides(rng, &simulation.cluster);
        split_generations(rng, simulation, &minority, &majority, Vec::new());
    }
}

/// Makes the slow member delay its streams and the token too, and injects a further fault during its replacement.
fn disturb_replacement(rng: &mut Rng, simulation: &mut Simulation) {
    let suspicion_timeout = simulation.cluster.parameters.settings.suspicion_timeout;
    let Some([leader, _]) = simulation.run_until_trigger(SLOW_REPLICA, 12 * suspicion_timeout) else { return };
    let slow_name = simulation.cluster.events.iter().rev().find_map(|reported| match &reported.event {
        Event::SlowReplica { daemon, .. } => Some(daemon),
        _ => None,
    });
    let member = (0..simulation.cluster.hosts.len()).find(|&host| Some(&get_host_name(host)) == slow_name);
    let member = member.expect("the event names a host");
    let delay = suspicion_timeout / 3;
    let impairment = Impairment::Delay { probability: 1.0, min: delay, max: delay };
    let rules =
        ["Token", "StreamDown"].map(|kind| LinkRule::impair_outbound(&[member], Filter::Kind(kind), impairment));
    let slowdown = simulation.cluster.inject_fault(Fault::Noise(rules.into()));
    let trigger = Trigger::Datagram(draw_element(rng, &["TransferDown", "Prepare", "Accept", "Decided"]));
    if let Some(hosts) = simulation.run_until_trigger(trigger, 50 * suspicion_timeout) {
        let host = draw_element(rng, &[member, leader, hosts[0], hosts[1]]);
        run_brief_fault(rng, simulation, host);
    }
    simulation.cluster.heal_fault(slowdown);
}

fn run_brief_fault(rng: &mut Rng, simulation: &mut Simulation, member: HostIndex) {
    let suspicion_timeout = simulation.cluster.parameters.settings.suspicion_timeout;
    simulation.run_for(draw_log_duration(rng, suspicion_timeout / 1000, 2 * suspicion_timeout));
    let fault = simulation.cluster.inject_fault(draw_fault(rng, &simulation.cluster, member));
    simulation.run_for(draw_log_duration(rng, suspicion_timeout / 4, 4 * suspicion_timeout));
    simulation.cluster.heal_fault(fault);
}

/// Limits up to half of the ring members to a part of the rate that each sends at now.
fn slow_down_links(rng: &mut Rng, simulation: &mut Simulation) -> Vec<FaultId> {
    let suspicion_timeout = simulation.cluster.parameters.settings.suspicion_timeout;
    let ring = simulation.cluster.list_ring_members();
    let count = draw_element(rng, &[1, 1, ring.len() / 2]);
    let hosts = draw_subset(rng, &ring, count);
    let start_bytes = Vec::from_iter(hosts.iter().map(|&host| simulation.cluster.get_link_usage(host).sent_bytes));
    simulation.run_for(suspicion_timeout);
    let slow_down_link = |(host, start_bytes): (_, u64)| {
        let sent_bytes = simulation.cluster.get_link_usage(host).sent_bytes - start_bytes;
        let bytes_per_timeout = (sent_bytes * rng.u64(50..=90) / 100).max(MIN_BYTES_PER_SUSPICION_TIMEOUT);
        let capacity = LinkCapacity {
            bytes_per_microsecond: bytes_per_timeout / suspicion_timeout.as_micros() as u64,
            transmit_queue_bytes: bytes_per_timeout * rng.u64(20..=100) / 100,
        };
        simulation.cluster.inject_fault(Fault::SlowLink(vec![host], capacity))
    };
    hosts.into_iter().zip(start_bytes).map(slow_down_link).collect()
}

/// Draws a fault of `member`, of some of its leaves, or of another member.
fn draw_fault(rng: &mut Rng, cluster: &Cluster, member: HostIndex) -> Fault {
    let suspicion_timeout = cluster.parameters.settings.suspicion_timeout;
    let leaves = Vec::from_iter((0..cluster.hosts.len()).filter(|&host| cluster.get_upstream(host) == Some(member)));
    let leaf_count = rng.usize(1..=leaves.len().max(1));
    let mut hosts = match rng.u8(..3) {
        0 => draw_subset(rng, &leaves, leaf_count),
        1 => draw_subset(rng, &cluster.list_ring_members(), 1),
        _ => Vec::new(),
    };
    if hosts.is_empty() {
        hosts.push(member);
    }
    let delay = draw_duration(rng, Duration::ZERO, 3 * suspicion_timeout);
    let impairments = [Impairment::Loss(1.0), Impairment::Delay { probability: 1.0, min: delay / 2, max: delay }];
    let filter = Filter::Kind(draw_element(rng, &["Entry", "StreamDown", "StreamUp"]));
    let rule = LinkRule::impair_inbound(&hosts, filter, draw_element(rng, &impairments));
    match rng.u8(..10) {
        0 => Fault::Crash(hosts),
        1 => Fault::PowerLoss(hosts),
        2 => Fault::Stop(hosts),
        3 => Fault::Partition(hosts),
        4..6 => Fault::Pause(hosts),
        6..8 => Fault::Links(vec![rule]),
        _ => Fault::Links(vec![rule.reverse_direction()]),
    }
}
