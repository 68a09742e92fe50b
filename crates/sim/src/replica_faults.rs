//! Random faults of followers, of their holder groups, and of their links and feeds, in a cluster whose ring keeps working.
//!
//! Such a run is stricter than the history check. It excuses a notice on another daemon only if that daemon needed a
//! payload of which no copy remained, after `commit_copies` replicas had failed at once.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use ordercast_checker::End;
use ordercast_core::status::{Role, State};
use ordercast_core::{Settings, Time, Tuning};
use ordercast_wire::request::Service;

use crate::random::{draw_chance, draw_duration, draw_element, draw_log_duration, draw_subset, draw_weighted};
use crate::random_parameters::draw_workload;
use crate::{
    Cluster, ConnectionIndex, Fault, FaultId, Filter, HostIndex, Impairment, LinkRule, Parameters, Report, Simulation,
    Trigger, WorkloadParameters, parse_host_name,
};

const REPLICA_KINDS: [&str; 5] = ["Link", "Link", "FeedDown", "FeedUp", "TransferDown"];

/// Runs a ring with followers, which can be few, fill several holder groups, or need relays.
pub(crate) fn run_replica_faults(rng: &mut Rng, mut parameters: Parameters) -> Report {
    let (ring_size, commit_copies) = draw_element(rng, &[(3, 2), (3, 2), (3, 3), (3, 3), (5, 3), (5, 4), (2, 2)]);
    let (suspicion_timeout, follower_count) = (parameters.settings.suspicion_timeout, rng.usize(1..=16));
    parameters.host_count = ring_size + follower_count + rng.usize(4..=12);
    parameters.configured_host_count =
        if parameters.tuning.is_replica_eligible { ring_size } else { parameters.host_count };
    let removal_timeout = suspicion_timeout * rng.u32(25..=40);
    parameters.settings = Settings { ring_size, commit_copies, removal_timeout, ..parameters.settings };
    parameters.tuning = Tuning {
        replica_count: Some(ring_size + follower_count),
        retention_bytes: Tuning::default().retention_bytes,
        ..parameters.tuning
    };
    parameters.network.delay = suspicion_timeout / rng.u32(50..500);
    parameters.network.jitter = parameters.network.delay / 2;
    let workload = WorkloadParameters {
        mean_interval: suspicion_timeout / rng.u32(20..100),
        max_burst_length: draw_element(rng, &[1, 4]),
        safe_probability: draw_element(rng, &[0.0, 0.05, 0.3]),
        // A message to a direct address has the fewest copies.
        extra_destination_probability: 0.8,
        ..draw_workload(rng, &parameters, 0)
    };
    let mut simulation = Simulation::form_cluster(parameters);
    // Faults can also strike while leaves become followers.
    simulation.run_for(suspicion_timeout * draw_element(rng, &[4, 12, 12]));
    simulation.start_workload(workload);
    simulation.run_for(suspicion_timeout);
    let mut exempt_hosts = match draw_chance(rng, 0.25) {
        true => run_mass_failure(rng, &mut simulation),
        false => run_schedule(rng, &mut simulation),
    };
    let survivors = match draw_chance(rng, 0.5) {
        true => run_holder_loss(rng, &mut simulation, &mut exempt_hosts),
        false => Vec::new(),
    };
    for connection in survivors {
        assert!(simulation.cluster.is_open(connection), "connection {connection} ended after a loss of holders");
    }
    let report = simulation.finish_run();
    for connection in report.analysis.get_connections() {
        let host = parse_host_name(&connection.daemon_name);
        assert!(
            !matches!(connection.end, End::Notice(_))
                || connection.is_slow_reader
                || exempt_hosts.contains(&host)
                || report.lost_payload_hosts.contains(&host),
            "{connection} ended with {:?}, although its daemon had no fault and needed no lost payload",
            connection.end,
        );
    }
    report
}

/// Returns the hosts whose own faults may disconnect their clients.
fn run_schedule(rng: &mut Rng, simulation: &mut Simulation) -> BTreeSet<HostIndex> {
    let Settings { suspicion_timeout, removal_timeout, commit_copies, .. } = simulation.cluster.parameters.settings;
    let max_replica_count = if draw_chance(rng, 0.25) { commit_copies + 1 } else { commit_copies - 1 };
    let (mut exempt_hosts, mut paused_leaves) = (BTreeSet::new(), BTreeSet::new());
    for _ in 0..rng.usize(1..=4) {
        let mut heal_times = BTreeSet::<(Time, FaultId)>::new();
        // A suspended leaf needs its payloads for much longer than an active one.
        let leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
        if !leaves.is_empty() && rng.bool() {
            let leaf = draw_element(rng, &leaves);
            if paused_leaves.insert(leaf) {
                let end = simulation.cluster.now + draw_duration(rng, 2 * suspicion_timeout, removal_timeout / 2);
                heal_times.insert((end, simulation.cluster.inject_fault(Fault::Pause(vec![leaf]))));
                simulation.run_for(draw_duration(rng, Duration::ZERO, 2 * suspicion_timeout));
            }
        }
        let trigger = Trigger::Datagram(draw_element(rng, &REPLICA_KINDS));
        let triggering_hosts = simulation.run_until_trigger(trigger, suspicion_timeout);
        // The other hosts must keep their quorum.
        let max_host_count = simulation.cluster.hosts.len() / 4;
        let is_stop = draw_chance(rng, 0.2);
        let count = if is_stop { commit_copies + 1 } else { max_replica_count }.min(max_host_count);
        let mut hosts = draw_followers(rng, &simulation.cluster, count, triggering_hosts);
        exempt_hosts.extend(&hosts);
        while !hosts.is_empty() {
            let targets = hosts.split_off(if rng.bool() { 0 } else { rng.usize(..hosts.len()) });
            let max_duration = draw_element(rng, &[suspicion_timeout, 8 * suspicion_timeout, 2 * removal_timeout]);
            let end = simulation.cluster.now + draw_duration(rng, Duration::ZERO, max_duration);
            let fault = if is_stop { Fault::Stop(targets) } else { draw_fault(rng, suspicion_timeout, targets) };
            heal_times.insert((end, simulation.cluster.inject_fault(fault)));
            simulation.run_for(draw_log_duration(rng, suspicion_timeout / 1000, suspicion_timeout));
        }
        for (time, fault) in heal_times {
            simulation.run_for(time - simulation.cluster.now);
            simulation.cluster.heal_fault(fault);
        }
        simulation.wait_until_formed();
        simulation.run_for(draw_duration(rng, 5 * suspicion_timeout, 10 * suspicion_timeout));
    }
    exempt_hosts
}

/// Pauses most followers at once, for less than `removal_timeout`, and can crash some of them instead. Returns those.
fn run_mass_failure(rng: &mut Rng, simulation: &mut Simulation) -> BTreeSet<HostIndex> {
    let Settings { suspicion_timeout, removal_timeout, .. } = simulation.cluster.parameters.settings;
    simulation.run_until_trigger(Trigger::Datagram("Link"), suspicion_timeout);
    let followers = simulation.cluster.list_hosts_with_role(Role::Replica);
    let failed_count = rng.usize(followers.len() / 2..=followers.len()).min((simulation.cluster.hosts.len() - 1) / 2);
    let mut paused_hosts = draw_subset(rng, &followers, failed_count);
    let crashed_hosts = paused_hosts.split_off(if rng.bool() { failed_count } else { rng.usize(..=failed_count) });
    let pause = simulation.cluster.inject_fault(Fault::Pause(paused_hosts));
    simulation.cluster.inject_fault(Fault::PowerLoss(crashed_hosts.clone()));
    simulation.run_for(draw_duration(rng, suspicion_timeout, removal_timeout - 5 * suspicion_timeout));
    simulation.cluster.heal_fault(pause);
    simulation.run_for(draw_duration(rng, Duration::ZERO, removal_timeout));
    BTreeSet::from_iter(crashed_hosts)
}

/// Stops, retires or crashes followers while a paused leaf needs messages. Returns the leaf's connection if that must stay
/// open: the handover must protect every payload, and the origin those of a crash. The leaf also needs the workload's
/// messages, whose origins can be among the crashed followers.
fn run_holder_loss(
    rng: &mut Rng,
    simulation: &mut Simulation,
    exempt_hosts: &mut BTreeSet<HostIndex>,
) -> Vec<ConnectionIndex> {
    let Settings { suspicion_timeout, removal_timeout, .. } = simulation.cluster.parameters.settings;
    simulation.cluster.heal_all_faults();
    simulation.wait_until_formed();
    let all_hosts = Vec::from_iter(0..simulation.cluster.hosts.len());
    let leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
    let [sender_host, recipient_host] = draw_subset(rng, &leaves, leaves.len().min(2))[..] else { return Vec::new() };
    let cluster = &mut simulation.cluster;
    let [sender, recipient] = [sender_host, recipient_host]
        .map(|host| cluster.connect_client(host, "holder-loss").expect("an active daemon accepts clients"));
    cluster.join_group(recipient, "holder-loss");
    simulation.run_for(15 * suspicion_timeout);
    let resume_at = simulation.cluster.now + draw_duration(rng, 8 * suspicion_timeout, removal_timeout / 2);
    let pause = simulation.cluster.inject_fault(Fault::Pause(vec![recipient_host]));
    for _ in 0..rng.usize(1..20) {
        simulation.cluster.send_message(sender, Service::Agreed, &["holder-loss"], rng.usize(..20_000));
    }
    simulation.run_for(draw_duration(rng, Duration::ZERO, 3 * suspicion_timeout));
    // The others must keep their quorum without the paused leaf.
    let count = rng.usize(1..=(all_hosts.len() - 3) / 2);
    let mut hosts = draw_followers(rng, &simulation.cluster, count, None);
    hosts.retain(|host| ![sender_host, recipient_host].contains(host));
    exempt_hosts.extend(&hosts);
    let earlier_removal_count = simulation.cluster.payload_losses.removals.len();
    // A non-voter cannot be retired.
    let kind = rng.u8(..if simulation.cluster.parameters.tuning.is_replica_eligible { 2 } else { 3 });
    match kind {
        0 => _ = simulation.cluster.inject_fault(Fault::Stop(hosts.clone())),
        1 => _ = simulation.cluster.inject_fault(Fault::PowerLoss(hosts.clone())),
        _ => {
            let listed_hosts = Vec::from_iter(all_hosts.iter().copied().filter(|host| !hosts.contains(host)));
            for &host in &all_hosts {
                simulation.cluster.change_hosts(host, &listed_hosts, &all_hosts).expect("the daemon accepts the list");
            }
        }
    }
    let mut is_running = kind == 2;
    while simulation.cluster.now < resume_at {
        simulation.run_for(suspicion_timeout / 4);
        let leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
        // An operator switches retired hosts off once they have no role.
        if is_running && hosts.iter().all(|host| leaves.contains(host)) {
            simulation.cluster.inject_fault(Fault::PowerLoss(hosts.clone()));
            is_running = false;
        }
    }
    simulation.cluster.heal_fault(pause);
    simulation.run_for(removal_timeout + 10 * suspicion_timeout);
    let removals = &simulation.cluster.payload_losses.removals[earlier_removal_count..];
    let has_lost_origin = kind == 1 && removals.iter().any(|&(host, _)| host == recipient_host);
    if has_lost_origin { Vec::new() } else { vec![recipient] }
}

/// Draws up to `count` followers, often consecutive ones in the order of admission, as a holder group has.
fn draw_followers(
    rng: &mut Rng,
    cluster: &Cluster,
    count: usize,
    triggering_hosts: Option<[HostIndex; 2]>,
) -> Vec<HostIndex> {
    let Some(node) = cluster.iterate_nodes().find(|node| node.get_state() == State::Active) else { return Vec::new() };
    let daemons = node.get_status().daemons.into_iter().filter(|daemon| daemon.role == Role::Replica);
    let mut followers = Vec::from_iter(daemons.map(|daemon| parse_host_name(&daemon.name)));
    if followers.len() <= count {
        return followers;
    }
    if draw_chance(rng, 0.3) {
        return draw_subset(rng, &followers, count);
    }
    let host = triggering_hosts.map(|hosts| draw_element(rng, &hosts));
    let index = followers.iter().position(|&follower| Some(follower) == host).unwrap_or(rng.usize(..followers.len()));
    let group_size = cluster.parameters.settings.commit_copies;
    followers.rotate_left(if rng.bool() { index } else { index / group_size * group_size });
    followers.truncate(count);
    followers
}

fn draw_fault(rng: &mut Rng, suspicion_timeout: Duration, hosts: Vec<HostIndex>) -> Fault {
    let delay = draw_log_duration(rng, suspicion_timeout / 20, 5 * suspicion_timeout);
    let impairments = [
        (4, Impairment::Loss(1.0)),
        (2, Impairment::Loss(draw_element(rng, &[0.15, 0.5, 0.8]))),
        (2, Impairment::Delay { probability: 1.0, min: delay, max: delay }),
        (1, Impairment::Delay { probability: 0.5, min: Duration::ZERO, max: delay }),
        (1, Impairment::Duplication { probability: 0.5, max_delay: delay }),
    ];
    let filter = Filter::Kind(draw_element(rng, &REPLICA_KINDS));
    let inbound = LinkRule::impair_inbound(&hosts, filter, draw_weighted(rng, &impairments));
    match rng.u8(..16) {
        0..2 => Fault::Crash(hosts),
        2..5 => Fault::PowerLoss(hosts),
        5..7 => Fault::Pause(hosts),
        7 => Fault::Partition(hosts),
        8 => Fault::SlowCpu(hosts, draw_log_duration(rng, suspicion_timeout / 100, suspicion_timeout)),
        9..11 => Fault::Links(vec![inbound]),
        11..13 => Fault::Links(vec![inbound.reverse_direction()]),
        _ => Fault::Links(inbound.add_reverse_direction()),
    }
}
