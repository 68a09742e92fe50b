//! The send rate exceeds what the links carry, for a short or a long time. See `journal/bursts.md`.

use ordercast_sim::{Cluster, Simulation, WorkloadParameters};

use crate::support::{LoadedCluster, SECOND, build_ring_parameters, has_all_replicas};

const HOST_COUNT: usize = 20;
const RING_SIZE: usize = 3;
const USUAL_RATE: u32 = 1000;
/// What the usual rate keeps in one send buffer, with a margin.
const MAX_USUAL_BACKLOG_BYTES: u64 = 64 << 10;

fn start_cluster(replica_count: usize, seed: u64) -> LoadedCluster {
    let mut parameters = build_ring_parameters(HOST_COUNT, RING_SIZE);
    parameters.seed = seed;
    parameters.tuning.replica_count = Some(replica_count);
    parameters.network.bytes_per_microsecond = 20;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until("the followers are complete", 10 * SECOND, has_all_replicas);
    simulation.run_for(2 * SECOND);
    let workload = WorkloadParameters {
        mean_interval: SECOND / USUAL_RATE,
        min_payload_bytes: 2000,
        ..WorkloadParameters::new(2 * HOST_COUNT)
    };
    LoadedCluster::load_simulation(simulation, workload)
}

fn get_max_backlog_bytes(cluster: &Cluster) -> u64 {
    cluster.iterate_nodes().map(|node| node.get_counters().send_buffer_bytes).max().unwrap()
}

#[test]
fn burst_that_fits_the_send_buffers_is_not_refused_and_drains_within_5_s() {
    for (replica_count, burst_rate) in [(RING_SIZE, 4400), (9, 6000)] {
        let mut loaded = start_cluster(replica_count, 0);
        let simulation = &mut loaded.simulation;
        simulation.get_workload_mut().mean_interval = SECOND / burst_rate;
        simulation.run_for(3 * SECOND);
        let backlog_bytes = get_max_backlog_bytes(&simulation.cluster);
        assert!(backlog_bytes > 256 << 10, "the burst left only {backlog_bytes} bytes with {replica_count} replicas");
        simulation.get_workload_mut().mean_interval = SECOND / USUAL_RATE;
        simulation.wait_until("the backlog has drained", 5 * SECOND, |cluster| {
            get_max_backlog_bytes(cluster) < MAX_USUAL_BACKLOG_BYTES
        });
        assert_eq!(simulation.cluster.get_send_counts().refused, 0);
        let outcome = loaded.finish_run();
        assert_eq!((outcome.count_suspensions(), outcome.count_reformations()), (0, 0));
    }
}

/// The load is almost twice the capacity, so that without the lower limit the buffers would be full after about 16 s.
#[test]
fn long_overload_is_refused_before_it_fills_the_send_buffers() {
    let mut loaded = start_cluster(RING_SIZE, 0);
    loaded.simulation.get_workload_mut().mean_interval = SECOND / 5000;
    for _ in 0..24 {
        loaded.simulation.run_for(SECOND);
        let backlog_bytes = get_max_backlog_bytes(&loaded.simulation.cluster);
        assert!(backlog_bytes < 3500 << 10, "a send buffer has {backlog_bytes} bytes");
    }
    assert!(loaded.simulation.cluster.get_send_counts().refused > 0);
    loaded.simulation.get_workload_mut().mean_interval = SECOND / USUAL_RATE;
    let outcome = loaded.finish_run();
    assert_eq!((outcome.count_suspensions(), outcome.count_reformations()), (0, 0));
}

/// Bug 419. About one seed in ten fails, and the first failure ends the test.
#[test]
#[should_panic(expected = "the burst replaced a healthy member")]
fn burst_replaces_no_member_with_any_seed() {
    for seed in 0..80 {
        let mut loaded = start_cluster(RING_SIZE, seed);
        for (rate, duration) in [(4400, 3 * SECOND), (USUAL_RATE, 4 * SECOND)] {
            loaded.simulation.get_workload_mut().mean_interval = SECOND / rate;
            loaded.simulation.run_for(duration);
        }
        let ring = loaded.simulation.cluster.list_ring_members();
        assert_eq!(ring, loaded.ring, "seed {seed}: the burst replaced a healthy member");
    }
}
