//! A leaf that answers, but delays safe messages, is suspended once. Brief stalls and a flood suspend none.

use std::time::Duration;

use ordercast_core::status::{Event, Role, State};
use ordercast_sim::{
    Cluster, Fault, Filter, HostIndex, Impairment, LinkCapacity, LinkRule, Parameters, Simulation, StallPattern,
    WorkloadParameters, get_host_name,
};
use ordercast_wire::request::Service;

use crate::support::{
    BLOCKED, LoadedCluster, MILLISECOND, Outcome, SECOND, build_ring_parameters, disable_followers, get_wait,
};

const HOST_COUNT: usize = 18;

/// Without followers, and with them.
const REPLICA_COUNTS: [usize; 2] = [3, 9];

/// Returns a cluster and one of its leaves. Half of the 2,000 messages per second are safe.
fn start_cluster(replica_count: usize, payload_bytes: usize) -> (LoadedCluster, HostIndex) {
    let mut parameters = Parameters { seed: replica_count as u64, ..build_ring_parameters(HOST_COUNT, 3) };
    (parameters.settings.commit_copies, parameters.tuning.replica_count) = (2, Some(replica_count));
    parameters.network.delay = MILLISECOND;
    let workload = WorkloadParameters {
        min_payload_bytes: payload_bytes,
        max_payload_bytes: payload_bytes,
        safe_probability: 0.5,
        ..WorkloadParameters::new(2 * HOST_COUNT)
    };
    let loaded = LoadedCluster::start_workload(parameters, workload);
    let leaf = *loaded.simulation.cluster.list_hosts_with_role(Role::Leaf).last().unwrap();
    (loaded, leaf)
}

fn assert_single_suspension(payload_bytes: usize, timeout: Duration, build_fault: impl Fn(HostIndex) -> Fault) {
    for replica_count in REPLICA_COUNTS {
        let (mut loaded, leaf) = start_cluster(replica_count, payload_bytes);
        let simulation = &mut loaded.simulation;
        let fault = simulation.cluster.inject_fault(build_fault(leaf));
        let delay = simulation.wait_until("the leaf is suspended", timeout, |cluster| {
            cluster.get_status(loaded.ring[0]).active_daemon_count < HOST_COUNT
        });
        println!("d{leaf} was suspended after {delay:.0?}");
        // A backlog has to drain first.
        let start = simulation.cluster.get_time() + 200 * MILLISECOND;
        simulation.run_for(7 * SECOND);
        let end = simulation.cluster.get_time();
        simulation.cluster.heal_fault(fault);
        simulation
            .wait_until("the leaf has resumed", 2 * SECOND, |cluster| cluster.get_status(leaf).state == State::Active);
        let outcome = loaded.finish_run();
        assert_eq!(outcome.count_suspensions(), 1, "replica_count = {replica_count}");
        outcome.assert_only_affected(&[leaf]);
        outcome.assert_no_disconnect();
        let deliveries = Outcome { start, ..outcome }.list_deliveries().into_iter();
        let others = deliveries.filter(|(sample, hosts)| !hosts.contains(&leaf) && sample.send_ns < end.0);
        let mut waits = Vec::from_iter(others.map(|(sample, _)| get_wait(&sample)));
        waits.sort_unstable();
        let [tail_wait, max_wait] = [waits[waits.len() * 999 / 1000], waits[waits.len() - 1]];
        assert!(tail_wait < 30 * MILLISECOND, "0.1% of the other daemons' messages waited {tail_wait:?}");
        assert!(max_wait < 30 * MILLISECOND, "a message of the other daemons waited {max_wait:?}");
        let limit = measure_normal_wait(replica_count, payload_bytes) + 4 * MILLISECOND;
        assert!(max_wait < limit, "a message of the other daemons waited {max_wait:?}, above {limit:?}");
    }
}

/// Returns the longest wait without a fault: about 14 ms, or 28 to 30 ms with followers.
fn measure_normal_wait(replica_count: usize, payload_bytes: usize) -> Duration {
    let (mut loaded, _) = start_cluster(replica_count, payload_bytes);
    loaded.simulation.run_for(6 * SECOND);
    loaded.finish_run().get_max_wait(&[])
}

fn impair_leaf(leaf: HostIndex, impairment: Impairment) -> Fault {
    Fault::Links(LinkRule::impair_inbound(&[leaf], Filter::All, impairment).add_reverse_direction())
}

#[test]
fn leaf_with_a_cpu_quota_is_suspended_once() {
    for percent in [25, 10] {
        assert_single_suspension(500, SECOND, |leaf| Fault::Stalls(vec![leaf], StallPattern::from_cpu_quota(percent)));
    }
}

#[test]
fn leaf_with_a_constant_delay_is_suspended_once() {
    let delay = Impairment::Delay { probability: 1.0, min: 80 * MILLISECOND, max: 80 * MILLISECOND };
    assert_single_suspension(500, SECOND, |leaf| {
        Fault::Links(vec![LinkRule::impair_outbound(&[leaf], Filter::All, delay)])
    });
}

#[test]
fn leaf_with_reordering_is_suspended_once() {
    let delay = Impairment::Delay { probability: 1.0, min: Duration::ZERO, max: 80 * MILLISECOND };
    assert_single_suspension(500, SECOND, |leaf| impair_leaf(leaf, delay));
}

/// Most losses are repaired within the threshold, so a late period can end early.
#[test]
fn lossy_leaf_is_suspended_once() {
    assert_single_suspension(6000, 2 * SECOND, |leaf| impair_leaf(leaf, Impairment::Loss(0.15)));
}

/// The simulator limits only what a host sends.
#[test]
fn leaf_with_a_full_link_is_suspended_once() {
    let capacity = LinkCapacity { bytes_per_microsecond: 1, transmit_queue_bytes: 128 << 10 };
    assert_single_suspension(14_000, SECOND, |leaf| Fault::SlowLink(vec![leaf], capacity));
}

/// Bug 2501.
#[test]
fn late_non_voters_are_suspended_up_to_a_quarter_of_all_daemons() {
    assert_suspension_counts(build_ring_parameters(HOST_COUNT, 3));
}

/// Bug 4940. The sixth late leaf exceeds that quarter.
#[test]
#[should_panic(expected = "right: 5")]
fn late_leaves_stay_suspended_beside_an_active_late_leaf() {
    (1..6).for_each(|seed| assert_suspension_counts(Parameters { seed, ..build_ring_parameters(HOST_COUNT, 3) }));
}

fn assert_suspension_counts(parameters: Parameters) {
    let parameters = Parameters { configured_host_count: 3, ..parameters };
    let workload = WorkloadParameters { safe_probability: 0.5, ..WorkloadParameters::new(2 * HOST_COUNT) };
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    let delay = Impairment::Delay { probability: 1.0, min: 80 * MILLISECOND, max: 80 * MILLISECOND };
    for (leaf, expected_count) in (3..).zip([1, 2, 3, 4, 5, 5]) {
        let rule = LinkRule::impair_outbound(&[leaf], Filter::All, delay);
        loaded.simulation.cluster.inject_fault(Fault::Links(vec![rule]));
        loaded.simulation.run_for(2 * SECOND);
        assert_eq!(HOST_COUNT - loaded.simulation.cluster.get_status(0).active_daemon_count, expected_count);
    }
    loaded.finish_run().assert_no_disconnect();
}

/// Bug 2507.
#[test]
fn distant_leaf_resumes_after_repeated_lateness() {
    let (mut loaded, leaf) = start_cluster(3, 500);
    let delay = Impairment::Delay { probability: 1.0, min: 57 * MILLISECOND, max: 57 * MILLISECOND };
    loaded.simulation.cluster.inject_fault(Fault::Links(vec![LinkRule::impair_outbound(&[leaf], Filter::All, delay)]));
    loaded.simulation.run_for(2 * SECOND);
    loaded.run_fault(Fault::Pause(vec![leaf]), 500 * MILLISECOND);
    loaded.simulation.run_for(SECOND);
    loaded.run_fault(Fault::Stalls(vec![leaf], StallPattern::from_cpu_quota(10)), 3 * SECOND);
    assert_eq!(loaded.simulation.cluster.get_status(leaf).state, State::Suspended);
    loaded
        .simulation
        .wait_until("the leaf has resumed", 10 * SECOND, |cluster| cluster.get_status(leaf).state == State::Active);
    loaded.finish_run().assert_no_disconnect();
}

#[test]
fn stalls_of_every_daemon_suspend_none() {
    for replica_count in REPLICA_COUNTS {
        let (mut loaded, _) = start_cluster(replica_count, 500);
        let pattern =
            StallPattern { run_time: SECOND / 20..=2 * SECOND, stall_time: Duration::ZERO..=60 * MILLISECOND };
        loaded.run_fault(Fault::Stalls(Vec::from_iter(0..HOST_COUNT), pattern), 10 * SECOND);
        assert_eq!(loaded.finish_run().count_suspensions(), 0, "replica_count = {replica_count}");
    }
}

#[test]
fn daemon_that_has_stalled_before_stays_active_through_a_longer_stall() {
    for role in [Role::Leaf, Role::Replica] {
        let (mut loaded, _) = start_cluster(9, 500);
        let host = loaded.simulation.cluster.list_hosts_with_role(role)[0];
        for stall_ms in [80, 160, 320] {
            loaded.simulation.run_for(2 * SECOND);
            loaded.run_fault(Fault::Pause(vec![host]), stall_ms * MILLISECOND);
        }
        assert_eq!(loaded.finish_run().count_suspensions(), 0, "{role:?}");
    }
}

#[test]
fn leaf_that_receives_a_flood_stays_active() {
    let (mut loaded, leaf) = start_cluster(3, 500);
    let simulation = &mut loaded.simulation;
    let [recipient, sender] =
        [leaf, loaded.ring[0]].map(|host| simulation.cluster.connect_client(host, "bulk").unwrap());
    simulation.cluster.join_group(recipient, "bulk");
    // It reads 64 datagrams per iteration, which is 45 MB/s.
    simulation.cluster.inject_fault(Fault::SlowCpu(vec![leaf], 2 * MILLISECOND));
    for _ in 0..200 {
        (0..10).for_each(|_| _ = simulation.cluster.send_message(sender, Service::Agreed, &["bulk"], 100_000));
        simulation.run_for(10 * MILLISECOND);
    }
    assert!(simulation.cluster.get_send_counts().refused > 0, "the flood caused no backpressure");
    assert_eq!(loaded.finish_run().count_events(|event| matches!(event, Event::Suspension { .. })), 0);
}

/// Bug 1501. Without pings, the throttled member stays on the ring, as it does if no daemon can replace it.
#[test]
fn failed_daemon_is_suspended_although_a_throttled_member_keeps_stalling_the_ring() {
    for (replica_count, role) in [(3, Role::Leaf), (6, Role::Replica)] {
        for is_crash in [true, false] {
            let mut parameters = build_ring_parameters(6, 3);
            (parameters.settings.commit_copies, parameters.tuning.replica_count) = (2, Some(replica_count));
            (parameters.network.delay, parameters.network.jitter) = (MILLISECOND / 50, MILLISECOND / 200);
            let workload = WorkloadParameters { safe_probability: 0.5, ..WorkloadParameters::new(12) };
            let LoadedCluster { mut simulation, ring, .. } = LoadedCluster::start_workload(parameters, workload);
            simulation.cluster.inject_fault(Fault::Noise(vec![LinkRule::impair_all(Filter::Kind("Ping"), BLOCKED)]));
            simulation.cluster.inject_fault(Fault::Stalls(vec![ring[1]], StallPattern::from_cpu_quota(20)));
            simulation.run_for(3 * SECOND);
            let count_active_daemons = |cluster: &Cluster| cluster.get_status(ring[0]).active_daemon_count;
            assert_eq!(count_active_daemons(&simulation.cluster), 6);
            let host = simulation.cluster.list_hosts_with_role(role)[0];
            let inbound_loss = Fault::Links(vec![LinkRule::impair_inbound(&[host], Filter::All, BLOCKED)]);
            simulation.cluster.inject_fault(if is_crash { Fault::Crash(vec![host]) } else { inbound_loss });
            let is_suspended = |cluster: &Cluster| count_active_daemons(cluster) < 6;
            let delay = simulation.wait_until("the failed daemon is suspended", 4 * SECOND, is_suspended);
            println!("d{host} was suspended after {delay:.0?}");
            assert_eq!(simulation.cluster.list_ring_members(), ring);
        }
    }
}

/// Raises the delay of a leaf's datagrams to `max_delay`, in steps that are too small for a silence, and asserts that the
/// leaf is suspended within 10 s of the last. A ring member is throttled meanwhile, and no non-voter can replace it.
fn assert_suspension_during_stalls(seed: u64, max_delay: Duration) {
    println!("seed = {seed}");
    let mut parameters =
        Parameters { seed, configured_host_count: 3, ..disable_followers(build_ring_parameters(6, 3)) };
    (parameters.network.delay, parameters.network.jitter) = (MILLISECOND / 50, MILLISECOND / 200);
    let workload = WorkloadParameters { safe_probability: 0.5, ..WorkloadParameters::new(12) };
    let LoadedCluster { mut simulation, ring, leaves, .. } = LoadedCluster::start_workload(parameters, workload);
    simulation.cluster.inject_fault(Fault::Stalls(vec![ring[1]], StallPattern::from_cpu_quota(20)));
    simulation.run_for(3 * SECOND);
    let leaf = *leaves.iter().find(|&&leaf| simulation.cluster.get_upstream(leaf) != Some(ring[1])).unwrap();
    let step = 50 * MILLISECOND;
    for _ in 0..max_delay.as_millis() / step.as_millis() {
        let delay = Impairment::Delay { probability: 1.0, min: step, max: step };
        simulation.cluster.inject_fault(Fault::Links(vec![LinkRule::impair_outbound(&[leaf], Filter::All, delay)]));
        simulation.run_for(4 * step);
    }
    let name = get_host_name(leaf);
    simulation.wait_until("the late leaf is suspended", 10 * SECOND, |cluster| {
        cluster.events.iter().any(|each| matches!(&each.event, Event::Suspension { daemon, .. } if *daemon == name))
    });
}

/// Bug 1620.
#[test]
fn leaf_with_a_long_lag_is_suspended_although_a_throttled_member_keeps_stalling_the_ring() {
    (0..7).for_each(|seed| assert_suspension_during_stalls(seed, 1500 * MILLISECOND));
}

/// Bug 1620.
#[test]
fn leaf_with_a_short_lag_is_suspended_although_a_throttled_member_keeps_stalling_the_ring() {
    (0..7).for_each(|seed| assert_suspension_during_stalls(seed, 200 * MILLISECOND));
}

/// The longest backoff can start again once, because the leaf moves to another upstream.
#[test]
fn backoff_of_a_late_leaf_doubles_with_each_suspension() {
    let (mut loaded, leaf) = start_cluster(9, 500);
    for backoff in [640, 1280, 2560, 5120].map(|backoff_ms| backoff_ms * MILLISECOND) {
        let simulation = &mut loaded.simulation;
        let is_active = |cluster: &Cluster| cluster.get_status(loaded.ring[0]).active_daemon_count == HOST_COUNT;
        let fault = simulation.cluster.inject_fault(Fault::Stalls(vec![leaf], StallPattern::from_cpu_quota(25)));
        simulation.wait_until("the leaf is suspended", SECOND, |cluster| !is_active(cluster));
        simulation.cluster.heal_fault(fault);
        let delay = simulation.wait_until("the leaf has resumed", 2 * backoff, is_active);
        assert!(delay >= backoff, "the leaf has resumed after {delay:?}, and not {backoff:?}");
    }
    loaded.finish_run().assert_no_disconnect();
}

/// Every leaf stalls for up to 30 ms at a time, and one for up to 130 ms.
#[test]
fn worst_of_many_stalling_leaves_stays_active() {
    let (mut loaded, leaf) = start_cluster(3, 500);
    let cluster = &mut loaded.simulation.cluster;
    let build_pattern = |max_stall| StallPattern {
        run_time: 20 * MILLISECOND..=60 * MILLISECOND,
        stall_time: max_stall / 2..=max_stall,
    };
    let other_leaves = cluster.list_hosts_with_role(Role::Leaf).into_iter().filter(|&host| host != leaf).collect();
    cluster.inject_fault(Fault::Stalls(other_leaves, build_pattern(30 * MILLISECOND)));
    loaded.simulation.run_for(SECOND);
    loaded.run_fault(Fault::Stalls(vec![leaf], build_pattern(130 * MILLISECOND)), 5 * SECOND);
    assert_eq!(loaded.finish_run().count_suspensions(), 0);
}

/// The first acknowledgement of the leaf's new stream is late. As the path's round trip, that delay would excuse the
/// equally late acknowledgement of the suspension, which arrives after the crash.
#[test]
fn late_acknowledgements_do_not_resume_a_crashed_leaf() {
    let delay = 200 * MILLISECOND;
    for crash_delay in [240, 300, 360].map(Duration::from_millis) {
        let mut parameters = disable_followers(build_ring_parameters(9, 3));
        parameters.settings.commit_copies = 2;
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.run_for(SECOND);
        let cluster = &mut simulation.cluster;
        let ring = cluster.list_ring_members();
        let is_served = |&leaf: &HostIndex| cluster.get_upstream(leaf) == Some(ring[1]);
        let leaf = cluster.list_hosts_with_role(Role::Leaf).into_iter().find(is_served).unwrap();
        let [recipient, sender] = [leaf, ring[0]].map(|host| cluster.connect_client(host, "client").unwrap());
        cluster.join_group(recipient, "g0");
        simulation.run_for(SECOND);
        let (start, cluster) = (simulation.cluster.get_time(), &mut simulation.cluster);
        let impairment = Impairment::Delay { probability: 1.0, min: delay, max: delay };
        cluster.inject_fault(Fault::Links(vec![LinkRule::impair_outbound(
            &[leaf],
            Filter::Kind("StreamUp"),
            impairment,
        )]));
        assert!(cluster.send_message(sender, Service::Agreed, &["g0"], 10));
        cluster.inject_fault(Fault::PowerLoss(vec![ring[1]]));
        simulation.run_for(crash_delay);
        simulation.cluster.inject_fault(Fault::Crash(vec![leaf]));
        simulation.run_for(2 * SECOND);
        let outcome = Outcome { report: simulation.finish_without_healing(), start };
        assert!(
            outcome.list_blamed_hosts().contains(&leaf),
            "crash_delay = {crash_delay:?}: d{leaf} was not suspended"
        );
        let resumption_count = outcome.count_events(|event| matches!(event, Event::Resumption { .. }));
        assert_eq!(resumption_count, 0, "crash_delay = {crash_delay:?}");
    }
}
