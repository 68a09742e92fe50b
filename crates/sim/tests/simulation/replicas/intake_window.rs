//! An upstream limits the bytes that it has sent to its backups and that have no position yet.

use std::time::Duration;

use ordercast_sim::{Cluster, Filter, LinkRule};

use super::setup::{ReplicaCluster, assert_stable_roles, build_delay};
use crate::support::{BLOCKED, MILLISECOND, RequestCounter};

const BASE_WINDOW_BYTES: u64 = 256 << 10;

/// Keeps the sender's buffer full for `duration`, and returns the most bytes that one backup has retained. The messages
/// have no recipient, so it retains each only until it is ordered.
fn measure_peak_bytes(cluster: &mut ReplicaCluster, duration: Duration, count_requests: RequestCounter) -> u64 {
    let mut peak_bytes = 0;
    for _ in 0..duration.as_millis() {
        let missing_count = 500 - count_requests(&cluster.simulation.cluster, cluster.sender.connection);
        cluster.send_agreed_messages(missing_count.min(20), 4000);
        cluster.run_for(MILLISECOND);
        peak_bytes = peak_bytes.max(cluster.get_counters(cluster.holders[1]).retained_bytes);
    }
    peak_bytes
}

/// The feed's window does not limit this, because it counts only the descriptors.
#[test]
fn stalled_ring_stops_the_payloads_at_one_window() {
    let mut cluster = ReplicaCluster::start_default();
    let stall = cluster.impair_links(LinkRule::impair_all(Filter::Kind("Token"), BLOCKED));
    let peak_bytes = measure_peak_bytes(&mut cluster, 60 * MILLISECOND, Cluster::get_unconfirmed_count);
    assert!((BASE_WINDOW_BYTES / 2..BASE_WINDOW_BYTES * 5 / 4).contains(&peak_bytes), "peak_bytes = {peak_bytes}");
    cluster.heal_fault(stall);
    assert_stable_roles(&cluster.finish_run());
}

/// A message takes at least 16 ms to be ordered, so the base window would allow 16 MB/s.
fn assert_long_path_carries_the_load(count_requests: RequestCounter) {
    let mut cluster = ReplicaCluster::start_default();
    for kind in ["FeedUp", "FeedDown"] {
        cluster.impair_links(LinkRule::impair_all(Filter::Kind(kind), build_delay(8 * MILLISECOND)));
    }
    measure_peak_bytes(&mut cluster, 400 * MILLISECOND, count_requests);
    let get_accepted_count = |cluster: &ReplicaCluster| cluster.simulation.cluster.get_send_counts().accepted;
    let initial_count = get_accepted_count(&cluster);
    measure_peak_bytes(&mut cluster, 200 * MILLISECOND, count_requests);
    let bytes_per_second = (get_accepted_count(&cluster) - initial_count) * 4000 * 5;
    assert!(bytes_per_second > 33_000_000, "a rate of {bytes_per_second} B/s is below that of bug 1131");
    assert!(bytes_per_second > 40_000_000, "bytes_per_second = {bytes_per_second}");
    assert_stable_roles(&cluster.finish_run());
}

#[test]
fn window_grows_until_a_long_path_carries_the_load() {
    assert_long_path_carries_the_load(Cluster::count_unordered_requests);
}

/// Bug 1131. A client's window also holds the requests that wait for a confirmation round.
#[test]
#[should_panic(expected = "bytes_per_second = 3")]
fn long_path_carries_the_load_of_a_client_with_a_window_of_2_mb() {
    assert_long_path_carries_the_load(Cluster::get_unconfirmed_count);
}
