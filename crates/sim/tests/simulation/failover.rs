//! What a silent daemon costs the others: the wait, and the work that its failure causes.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use ordercast_core::Time;
use ordercast_core::status::{Event, ReformationReason, Role};
use ordercast_sim::{Cluster, Fault, HostIndex, Parameters, SendCounts, StallPattern, Trigger, WorkloadParameters};

use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_parameters, build_ring_parameters, get_wait};

#[test]
fn backlog_of_a_reformation_is_not_sent_to_the_backups_again() {
    let mut parameters = build_parameters(40);
    parameters.tuning.replica_count = Some(30);
    let workload = WorkloadParameters {
        mean_interval: MILLISECOND / 10,
        min_payload_bytes: 2000,
        safe_probability: 0.0,
        ..WorkloadParameters::new(80)
    };
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    let followers = loaded.simulation.cluster.list_hosts_with_role(Role::Replica);
    let count_bytes =
        |cluster: &Cluster| followers.iter().map(|&host| cluster.get_link_usage(host).sent_bytes).sum::<u64>();
    let [normal_bytes, fault_bytes] = [Vec::new(), vec![loaded.ring[4]]].map(|hosts| {
        let previous_bytes = count_bytes(&loaded.simulation.cluster);
        loaded.simulation.cluster.inject_fault(Fault::Crash(hosts));
        loaded.simulation.run_for(200 * MILLISECOND);
        count_bytes(&loaded.simulation.cluster) - previous_bytes
    });
    assert_eq!(loaded.simulation.cluster.list_ring_members().len(), 8);
    assert!(fault_bytes < normal_bytes * 11 / 10, "the followers sent {fault_bytes} bytes instead of {normal_bytes}");
    loaded.finish_run();
}

#[test]
fn crash_of_a_member_costs_at_most_130_ms() {
    for index in [0, 1, 8] {
        let mut loaded = LoadedCluster::start_default(build_parameters(12));
        let member = loaded.ring[index];
        loaded.run_fault(Fault::Crash(vec![member]), SECOND);
        loaded.finish_run().assert_max_wait(&[member], 130 * MILLISECOND);
    }
}

#[test]
fn member_that_stalls_during_a_reformation_stays_on_the_ring() {
    let mut loaded = LoadedCluster::start_default(build_parameters(12));
    let crashed = loaded.ring[4];
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![crashed]));
    let [coordinator, _] = loaded.simulation.run_until_trigger(Trigger::Datagram("Prepare"), SECOND).unwrap();
    let stalled = *loaded.ring.iter().find(|&&member| member != crashed && member != coordinator).unwrap();
    loaded.run_fault(Fault::Pause(vec![stalled]), 40 * MILLISECOND);
    loaded.finish_run().assert_only_affected(&[crashed]);
}

/// Members can be excluded only until the first has returned from its stall, which is within two token timeouts.
#[test]
fn stalls_of_every_daemon_do_not_exclude_one_member_after_another() {
    for seed in 0..8 {
        let mut parameters = Parameters { seed, ..build_parameters(30) };
        parameters.tuning.replica_count = Some(if seed % 2 == 0 { 9 } else { 20 });
        let mut loaded = LoadedCluster::start_default(parameters);
        let pattern =
            StallPattern { run_time: Duration::ZERO..=SECOND, stall_time: 50 * MILLISECOND..=300 * MILLISECOND };
        loaded.run_fault(Fault::Stalls(Vec::from_iter(0..30), pattern), 3 * SECOND);
        let outcome = loaded.finish_run();
        outcome.assert_no_disconnect();
        let exclusion_count = outcome.count_events(|event| {
            matches!(event, Event::Reformation { reason: ReformationReason::TokenTimeout, removed, .. } if !removed.is_empty())
        });
        assert!(exclusion_count <= 2, "seed {seed}: {exclusion_count} reformations excluded members");
    }
}

/// Cuts off `count` random minorities in turn, 1.2 per second. Returns the hosts and the time of each partition.
fn run_partitions(loaded: &mut LoadedCluster, count: usize) -> Vec<(Vec<HostIndex>, Range<Time>)> {
    let Parameters { seed, host_count, .. } = loaded.simulation.cluster.parameters;
    let mut rng = Rng::with_seed(seed);
    Vec::from_iter((0..count).map(|_| {
        let minority_size = rng.usize(1..host_count / 2);
        let (hosts, start) = (rng.choose_multiple(0..host_count, minority_size), loaded.simulation.cluster.get_time());
        loaded.run_fault(Fault::Partition(hosts.clone()), rng.u32(40..=900) * MILLISECOND);
        let end = loaded.simulation.cluster.get_time();
        loaded.simulation.run_for(rng.u32(..=726) * MILLISECOND);
        (hosts, start..end)
    }))
}

#[test]
fn majority_keeps_ordering_through_120_partitions() {
    println!("the longest wait was {:?}", measure_wait_through_120_partitions(0));
}

#[test]
fn daemons_that_return_from_a_short_partition_count_for_quorum_at_once() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(9, 3));
    loaded.simulation.run_for(2 * SECOND);
    let leaves = loaded.leaves.clone();
    loaded.run_fault(Fault::Partition(leaves[..3].to_vec()), 500 * MILLISECOND);
    loaded.simulation.run_for(200 * MILLISECOND);
    loaded.run_fault(Fault::Partition(leaves[3..].to_vec()), 2 * SECOND);
    loaded.finish_run().assert_max_wait(&leaves, 300 * MILLISECOND);
}

/// Bug 418. While the quorum depends on a daemon that was absent for over a second, the ring waits one lease for it.
#[test]
#[should_panic(expected = "a message waited")]
fn waits_through_120_partitions_are_under_1_s() {
    for seed in 0..=8 {
        let max_wait = measure_wait_through_120_partitions(seed);
        assert!(max_wait < SECOND, "seed {seed}: a message waited {max_wait:?}");
    }
}

/// Also requires that under 0.1% of the sends are refused, and that no client is disconnected.
fn measure_wait_through_120_partitions(seed: u64) -> Duration {
    let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_parameters(16) });
    let partitions = run_partitions(&mut loaded, 120);
    loaded.simulation.wait_until("the ring is complete", 2 * SECOND, Cluster::is_formed);
    let SendCounts { accepted, refused } = loaded.simulation.cluster.get_send_counts();
    assert!(refused * 1000 < accepted, "{refused} sends were refused, and {accepted} accepted");
    let outcome = loaded.finish_run();
    outcome.assert_no_disconnect();
    // The time for which the sender or the recipient was cut off does not count.
    let waits = outcome.list_deliveries().into_iter().map(|(sample, ends)| {
        let period = Time(sample.send_ns)..Time(sample.send_ns) + get_wait(&sample);
        let outages = partitions.iter().filter(|(hosts, _)| ends.iter().any(|host| hosts.contains(host)));
        let overlaps = outages.map(|(_, outage)| outage.end.min(period.end) - outage.start.max(period.start));
        get_wait(&sample) - overlaps.sum::<Duration>()
    });
    waits.max().unwrap()
}
