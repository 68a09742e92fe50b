//! The intervals between batches, on modeled hosts whose only cost is in the network. No read delay shows that.

use std::path::Path;
use std::time::Duration;

use ordercast_sim::host_model::{HostProfile, LoadOptions, LoadReport, run_load};
use ordercast_workload::overrides::Override;
use ordercast_workload::workload::Workload;

const WAKE_UP_NS: u32 = 1000;

/// Runs 3 ring members, 12 followers and 15 leaves. `tunnel_packet_ns` is a host's serial cost of each batch.
/// A daemon's only cost is [`WAKE_UP_NS`].
fn run_cluster(message_rate: u32, tunnel_packet_ns: u32) -> LoadReport {
    run_with_overrides(&format!("message_rate={message_rate}"), &format!("tunnel.packet_ns={tunnel_packet_ns}"))
}

fn run_with_overrides(workload_text: &str, profile_text: &str) -> LoadReport {
    run_with_replica_count(15, workload_text, profile_text)
}

/// Each text has `KEY=VALUE` pairs, separated by spaces.
fn run_with_replica_count(replica_count: usize, workload_text: &str, profile_text: &str) -> LoadReport {
    let parse_overrides = |text: &str| Vec::from_iter(text.split(' ').map(|each| each.parse::<Override>().unwrap()));
    let workload_overrides = parse_overrides(&format!(
        "daemon_count=30 {workload_text} membership_change_rate=0 fault=[] slow_reader=[] warmup_s=0.3 duration_s=0.3"
    ));
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/small.toml");
    let profile_overrides = parse_overrides(&format!("{profile_text} daemon.wake_up_ns={WAKE_UP_NS}"));
    let options = LoadOptions {
        workload: Workload::load(&path, &workload_overrides).unwrap(),
        profile: HostProfile::load_preset("delay-only", &profile_overrides).unwrap(),
        ring_size: Some(3),
        replica_count: Some(replica_count),
        drain_timeout: Duration::from_secs(5),
        resuming_host_count: 0,
        is_checked: true,
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| run_load(&options, &|_, _| {})).unwrap()
}

#[test]
fn queue_in_the_network_reduces_a_followers_batches_to_the_budget() {
    let [free_rate, queued_rate] = [0, 120_000].map(|cost_ns| run_cluster(10_000, cost_ns).replica.batch_rate[0]);
    assert!(free_rate > 6000.0, "without a queue, a follower sends only {free_rate} batches/s");
    assert!(queued_rate < 4000.0, "with a queue, a follower sends {queued_rate} batches/s");
}

#[test]
fn daemon_within_the_budget_sends_at_once_despite_a_queue() {
    let report = run_cluster(100, 120_000);
    for stage in ["intake", "stream_queue"] {
        let mean_ms = report.path.stage_ms[stage].mean;
        assert!(mean_ms < 0.01, "the stage {stage} takes {mean_ms} ms");
    }
}

#[test]
fn paced_follower_handles_several_batches_in_each_wake_up() {
    let followers = run_cluster(10_000, 140_000).replica;
    let wake_up_rate = followers.daemon_cores[0] * 1e9 / f64::from(WAKE_UP_NS);
    let batch_rate = followers.received_batch_rate[0];
    assert!(wake_up_rate < batch_rate, "{wake_up_rate} wake-ups/s for {batch_rate} received batches/s");
}

#[test]
fn follower_sends_few_pings_under_light_traffic() {
    let report = run_cluster(300, 0);
    let control_rate = report.path.batch_rate["replica"]["control"];
    assert!(control_rate < 300.0, "a follower sends {control_rate} control batches/s");
}

/// The round trip of a backup is 4 ms, and each replica applies the log for 60% of the time.
#[test]
fn backups_do_not_wait_for_the_new_entries_of_a_poll() {
    let mean_ms =
        run_with_overrides("message_rate=10000", "daemon.applied_item_ns=60000").path.stage_ms["backups"].mean;
    assert!(mean_ms < 8.0, "the stage backups takes {mean_ms} ms");
}

#[test]
fn safe_message_starts_a_batch_early_within_the_budget() {
    let report = run_with_overrides("message_rate=10000 group_class.0.safe_share=0.5", "tunnel.packet_ns=120000");
    let (median_ms, batch_rate) = (report.path.stage_ms["intake"].p50, report.replica.batch_rate[0]);
    assert!(median_ms < 0.9 && batch_rate < 4000.0, "median_ms = {median_ms}, batch_rate = {batch_rate}");
}

/// Bug 2480. Each member has 40 leaves, each with 160 sends/s, and needs more than its core. Intervals of 25 ms are 1,600
/// batches/s.
#[test]
fn member_with_a_backlog_paces_its_streams_and_its_leaves_requests() {
    let report = run_with_replica_count(
        3,
        "daemon_count=123 client_count=246 message_rate=20000 payload_bytes=[{min=2000,max=2000,weight=1}]",
        "daemon.applied_item_ns=26000 daemon.sent_packet_ns=100000",
    );
    let (stream_rate, leaf_rate) = (report.path.batch_rate["ring_member"]["stream"], report.leaf.batch_rate[0]);
    assert!(stream_rate < 2000.0 && leaf_rate < 90.0, "stream_rate = {stream_rate}, leaf_rate = {leaf_rate}");
}
