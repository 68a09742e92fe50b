//! The text of `/metrics`.

use std::collections::BTreeMap;
use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::admin::metrics::PathTotals;
use crate::admin::{DurationHistogram, Metrics, Role, State, get_build_info};

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

const BUCKET_BOUNDS_US: [u64; 17] = [
    10, 25, 50, 100, 250, 500, 1000, 2500, 5000, 10_000, 25_000, 50_000, 100_000, 250_000, 1_000_000, 2_500_000,
    10_000_000,
];

pub fn format_metrics(metrics: Metrics) -> String {
    let mut registry = Registry::with_prefix("ordercast");
    registry.register_collector(Box::new(metrics));
    let mut body = String::new();
    text::encode(&mut body, &registry).expect("writing to a String cannot fail");
    body
}

/// A name without prefix or suffix, a value and a description.
type Sample = (&'static str, u64, &'static str);

#[rustfmt::skip]
fn list_gauges(metrics: &Metrics) -> Vec<Sample> {
    let Metrics { protocol, network, clients, .. } = metrics;
    vec![
        ("active", (metrics.state == State::Active && metrics.fault_count == 0).into(), "1 if this daemon is active in a cluster with a quorum, and can serve clients."),
        ("replica", (metrics.role != Role::Leaf).into(), "1 if this daemon is a replica, on the ring or not."),
        ("ring_member", (metrics.role == Role::RingMember).into(), "1 if this daemon circulates the token."),
        ("configured_daemons", metrics.configured_daemon_count as u64, "Hosts that count for quorum."),
        ("protocol_version", metrics.protocol_version.into(), "The protocol version that the cluster uses."),
        ("path_limited", metrics.is_path_limited.into(), "1 while the datagrams are restricted, because a path drops larger ones."),
        ("uptime_seconds", metrics.uptime_ms / 1000, "Time since the daemon started."),
        ("previous_process_crashed", metrics.has_previous_process_crashed.into(), "1 if this daemon's previous process has ended without a stop."),
        ("clients", clients.client_count, "Open client connections."),
        ("client_queue_bytes", clients.queued_bytes, "Events that clients have not read."),
        ("receive_memory_bytes", clients.receive_memory_bytes, "Memory that counts against receive_budget_bytes."),
        ("request_memory_bytes", clients.request_memory_bytes, "Memory that counts against request_budget_bytes."),
        ("unclosed_connections", clients.remnant_count, "Ended connections whose client still holds events."),
        ("send_buffer_bytes", protocol.send_buffer_bytes, "Client requests that are not yet ordered."),
        ("group_table_bytes", protocol.group_table_bytes, "Size of the cluster's group table, if this daemon holds it."),
        ("log_bytes", protocol.log_bytes, "Size of the ring log."),
        ("retained_bytes", protocol.retained_bytes, "Items that some daemon has not acknowledged."),
        ("history_bytes", protocol.history_bytes, "Size of this daemon's part of the history."),
        ("udp_receive_buffer_bytes", network.receive_buffer_bytes, "Receive buffer that the kernel granted."),
    ]
}

/// An outdated daemon omits them.
fn list_cluster_gauges(metrics: &Metrics) -> impl Iterator<Item = Sample> {
    let gauges = [
        ("active_daemons", metrics.active_daemon_count as u64, "Active daemons in the cluster."),
        ("active_hosts", metrics.active_host_count as u64, "Active daemons that count for quorum."),
    ];
    gauges.into_iter().filter(|_| !metrics.is_outdated)
}

#[rustfmt::skip]
fn list_counters(metrics: &Metrics) -> Vec<Sample> {
    let Metrics { protocol, network, clients, .. } = metrics;
    vec![
        ("reformations", protocol.reformation_count, "Ring changes in the cluster."),
        ("suspensions", protocol.suspension_count, "Suspensions of any daemon in the cluster."),
        ("admission_refusals", protocol.admission_refusal_count, "Refusals that this daemon gave to or got from another daemon."),
        ("token_retransmissions", protocol.token_retransmission_count, "Tokens sent again."),
        ("entry_retransmissions", protocol.entry_retransmission_count, "Log datagrams sent again."),
        ("channel_retransmissions", protocol.channel_retransmission_count, "Leaf channel datagrams sent again."),
        ("throttled_visits", protocol.throttled_visit_count, "Token visits limited by backpressure."),
        ("applied_records", protocol.applied_record_count, "Records of the log that this replica has applied."),
        ("applied_items", protocol.applied_item_count, "Messages, views and other items that those have created."),
        ("payload_pushes", protocol.payload_push_count, "Payloads pushed to another replica."),
        ("payload_fetches", protocol.payload_fetch_count, "Requests for a payload that no push had brought."),
        ("backup_bypasses", protocol.backup_bypass_count, "Batches sent to a further backup, because one was late."),
        ("history_evictions", protocol.history_eviction_count, "Segments of the history that were discarded early, for its memory limit."),
        ("history_sent_bytes", protocol.history_sent_bytes, "Bytes of the history sent for replays and copies."),
        ("history_copied_bytes", protocol.history_copied_bytes, "Bytes of the history copied from other daemons."),
        ("replayed_messages", protocol.replayed_message_count, "Messages read from the history for local clients."),
        ("malformed_datagrams", protocol.malformed_datagram_count, "Authentic datagrams that did not decode."),
        ("sent_datagrams", network.sent_datagram_count, "Datagrams sent."),
        ("sent_bytes", network.sent_bytes, "UDP payload bytes sent."),
        ("received_datagrams", network.received_datagram_count, "Datagrams received."),
        ("received_bytes", network.received_bytes, "UDP payload bytes received."),
        ("send_failures", network.send_failure_count, "Datagrams that the kernel refused to send."),
        ("kernel_drops", network.kernel_drop_count, "Packets that the kernel dropped at the UDP socket."),
        ("authentication_failures", network.authentication_failure_count, "Datagrams that no key authenticates."),
        ("version_mismatches", network.version_mismatch_count, "Datagrams of another envelope version."),
        ("replayed_datagrams", network.replay_count, "Datagrams that were duplicates or too old."),
        ("shaper_drops", network.shaper_drop_count, "Datagrams that the test shaper dropped."),
        ("accepted_sends", clients.sent_count, "Messages accepted from local clients."),
        ("refused_sends", clients.refused_count, "Sends refused at a buffer limit."),
        ("discarded_requests", protocol.discarded_request_count, "Sends, joins and leaves that were unconfirmed when this daemon left the cluster."),
        ("group_table_refusals", protocol.group_table_refusal_count, "Joins refused at max_group_table_bytes."),
        ("denied_joins", clients.denied_join_count, "Joins that the access rules did not allow."),
        ("denied_sends", clients.denied_send_count, "Sends that the access rules did not allow."),
        ("delivered_events", clients.delivered_count, "Events queued for local clients."),
        ("delivered_bytes", clients.delivered_bytes, "Bytes of events queued for local clients."),
        ("client_wakeups", clients.wakeup_count, "Wake-ups of local clients."),
        ("slow_reader_disconnects", clients.slow_reader_count, "Clients disconnected at their queue limit."),
        ("client_protocol_violations", clients.protocol_violation_count, "Clients disconnected for invalid input."),
        ("rejected_connections", clients.rejected_connection_count, "Client connections refused."),
        ("accept_errors", clients.accept_error_count, "Failures to accept a client connection."),
        ("loop_iterations", metrics.iteration_count, "Iterations of the event loop."),
    ]
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let build_info = get_build_info();
        let labels = [
            ("version", build_info.version.clone()),
            ("build", build_info.build.clone()),
            ("protocol_versions", build_info.protocol_versions.to_string()),
            ("key_fingerprints", self.key_fingerprints.join(",")),
        ];
        // The classic text format has no info type.
        let help = "Always 1. The labels identify the executable and the keys, of which the first encrypts.";
        encoder
            .encode_descriptor("build_info", help, None, MetricType::Gauge)?
            .encode_family(&labels)?
            .encode_gauge(&1i64)?;
        let history_reach = (self.protocol.history_reach_ms).map(|reach_ms| {
            ("history_reach_seconds", reach_ms / 1000, "How far back this daemon's part of the history reaches.")
        });
        for (name, value, help) in list_gauges(self).into_iter().chain(history_reach).chain(list_cluster_gauges(self)) {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&(value as i64))?;
        }
        for (name, value, help) in list_counters(self) {
            let mut counter = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            counter.encode_counter::<NoLabelSet, _, u64>(&value, None)?;
        }
        for (name, histogram, help) in [
            ("token_rotation_seconds", &self.token_rotation, "Time between two token visits to this daemon."),
            ("token_hold_seconds", &self.token_hold, "Time from reading the token to having sent it."),
            (
                "delivery_latency_seconds",
                &self.delivery_latency,
                "Time from reading a local client's message until its delivery to this daemon.",
            ),
            ("loop_stall_seconds", &self.loop_stalls, "How late the event loop has run, if by more than 10 ms."),
            ("stream_lag_seconds", &self.stream_lag, "The most by which events were late here, in each half second."),
        ] {
            encode_histogram(encoder.encode_descriptor(name, help, None, MetricType::Histogram)?, histogram)?;
        }
        encode_reason_counters(&mut encoder, self)?;
        encode_data_path(&mut encoder, &self.data_path)
    }
}

/// Every reason has a series from the start, because `increase` does not count the first value of a new series.
#[rustfmt::skip]
fn encode_reason_counters(encoder: &mut DescriptorEncoder<'_>, Metrics { clients, removal_counts, .. }: &Metrics) -> fmt::Result {
    let disconnects = [
        ("slow_reader", clients.slow_reader_count), ("protocol_violation", clients.protocol_violation_count),
        ("daemon_stopped", 0), ("daemon_removed", 0), ("no_quorum", 0),
    ];
    let removals = ["graceful_stop", "restart", "removal_timeout", "retention_limit", "diverged", "upstream_diverged", "payload_lost"];
    let failures = ["expired", "lost", "other_generation", "future_position", "unknown_outcome"];
    for (name, mut totals, counts, help) in [
        ("client_disconnects", BTreeMap::from(disconnects), &clients.disconnect_counts, "Clients that this daemon has disconnected."),
        ("removals", removals.map(|reason| (reason, 0)).into(), removal_counts, "Removals of any daemon from the cluster."),
        ("failed_resumptions", failures.map(|reason| (reason, 0)).into(), &clients.resumption_failure_counts, "Replays that were incomplete, and outcomes that were unknown."),
    ] {
        counts.iter().for_each(|(reason, count)| *totals.entry(reason).or_default() += count);
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
        for (reason, count) in totals {
            family.encode_family(&[("reason", reason)])?.encode_counter::<NoLabelSet, _, u64>(&count, None)?;
        }
    }
    Ok(())
}

fn encode_data_path(encoder: &mut DescriptorEncoder<'_>, totals: &PathTotals) -> fmt::Result {
    let help = "Samples of the time that messages spend in each stage of their path.";
    let mut family = encoder.encode_descriptor("stage_seconds", help, None, MetricType::Histogram)?;
    for (stage, histogram) in &totals.stages {
        encode_histogram(family.encode_family(&[("stage", stage.as_str())])?, histogram)?;
    }
    let help = "Batches sent. The datagrams that are sent together to one peer are one batch.";
    let mut family = encoder.encode_descriptor("sent_batches", help, None, MetricType::Counter)?;
    for (kind, count) in &totals.batch_counts {
        family.encode_family(&[("kind", kind.as_str())])?.encode_counter::<NoLabelSet, _, u64>(count, None)?;
    }
    let help = "Time for which each condition has held back client records.";
    let mut family = encoder.encode_descriptor("backpressure_seconds", help, None, MetricType::Counter)?;
    for (reason, &time_ns) in &totals.backpressure_ns {
        let seconds = time_ns as f64 / 1e9;
        family.encode_family(&[("reason", reason.as_str())])?.encode_counter::<NoLabelSet, _, u64>(&seconds, None)?;
    }
    Ok(())
}

fn encode_histogram(mut encoder: MetricEncoder<'_>, histogram: &DurationHistogram) -> fmt::Result {
    let (sum, count) = (histogram.sum_ns as f64 / 1e9, histogram.get_sample_count());
    encoder.encode_histogram::<NoLabelSet>(sum, count, &merge_buckets(histogram), None)
}

/// Returns each bucket's upper bound in seconds, and its own sample count.
fn merge_buckets(histogram: &DurationHistogram) -> Vec<(f64, u64)> {
    let bounds = BUCKET_BOUNDS_US.iter().map(|&bound_us| bound_us as f64 / 1e6).chain([f64::INFINITY]);
    let mut buckets: Vec<_> = bounds.map(|bound| (bound, 0)).collect();
    for (&bound_ns, count) in &histogram.buckets {
        buckets[BUCKET_BOUNDS_US.partition_point(|bound_us| bound_us * 1000 < bound_ns)].1 += count;
    }
    buckets
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_go_to_the_lowest_bucket_that_includes_them() {
        let histogram =
            DurationHistogram { buckets: [(10_000, 1), (10_001, 2), (25_000, 4), (1 << 40, 8)].into(), sum_ns: 0 };
        let buckets = Vec::from_iter(merge_buckets(&histogram).into_iter().filter(|(_, count)| *count > 0));
        assert_eq!(buckets, [(10e-6, 1), (25e-6, 6), (f64::INFINITY, 8)]);
    }
}
