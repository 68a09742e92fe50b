//! A daemon's recent rate and delays, and its busiest clients, for the reports about the whole cluster.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};

use ordercast_core::Time;
use ordercast_core::metrics::{DurationHistogram, PathSummary};
use serde::{Deserialize, Serialize};

use crate::clients::ClientStatus;

const MAX_BASELINE_COUNT: usize = 8;
/// A report has this many clients for each of the send rate, the event rate and the unread bytes.
const TOP_CLIENT_COUNTS: [usize; 3] = [5, 5, 10];

/// Totals since the start of the process, or of an interval.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    pub duration_ms: u64,
    pub sent_count: u64,
    /// These three are those of [`Metrics`](crate::admin::Metrics).
    pub delivery_latency: DurationHistogram,
    pub loop_stalls: DurationHistogram,
    pub stream_lag: DurationHistogram,
    pub data_path: PathSummary,
}

impl Activity {
    /// It also rounds each bucket's bound up by at most an eighth, which keeps the survey of a large cluster small.
    pub fn subtract_totals(&mut self, earlier: &Self) {
        self.duration_ms -= earlier.duration_ms;
        self.sent_count -= earlier.sent_count;
        for (histogram, earlier) in [
            (&mut self.delivery_latency, &earlier.delivery_latency),
            (&mut self.loop_stalls, &earlier.loop_stalls),
            (&mut self.stream_lag, &earlier.stream_lag),
        ] {
            histogram.subtract_samples(earlier);
            for (bound_ns, count) in std::mem::take(&mut histogram.buckets) {
                let mask = (1 << bound_ns.max(8).ilog2() >> 3) - 1;
                *histogram.buckets.entry(bound_ns | mask).or_default() += count;
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClientRates {
    #[serde(flatten)]
    pub client: ClientStatus,
    pub sends_per_second: f64,
    pub events_per_second: f64,
}

/// The send and event counts of the clients at one time, by connection id.
pub struct ClientBaseline(HashMap<u64, (u64, u64)>);

impl ClientBaseline {
    pub fn new(clients: &[ClientStatus]) -> Self {
        Self(clients.iter().map(|client| (client.connection_id, (client.sent_count, client.delivered_count))).collect())
    }

    pub fn compute_rates(&self, client: ClientStatus, elapsed: std::time::Duration) -> ClientRates {
        let (sent_count, delivered_count) = self.0.get(&client.connection_id).copied().unwrap_or_default();
        let compute_rate = |earlier, later: u64| later.saturating_sub(earlier) as f64 / elapsed.as_secs_f64().max(1e-6);
        ClientRates {
            sends_per_second: compute_rate(sent_count, client.sent_count),
            events_per_second: compute_rate(delivered_count, client.delivered_count),
            client,
        }
    }
}

/// The id, the start and the baseline of the latest measurements.
#[derive(Default)]
pub struct ClientMeasurements(VecDeque<(u64, Time, ClientBaseline)>);

impl ClientMeasurements {
    pub fn begin_measurement(&mut self, id: u64, now: Time, clients: &[ClientStatus]) {
        self.0.truncate(MAX_BASELINE_COUNT - 1);
        self.0.push_front((id, now, ClientBaseline::new(clients)));
    }

    /// Returns `None` if the measurement `id` has not begun, or was discarded.
    pub fn select_top_clients(&self, id: u64, now: Time, clients: Vec<ClientStatus>) -> Option<Vec<ClientRates>> {
        let (_, started_at, baseline) = self.0.iter().find(|(other_id, ..)| *other_id == id)?;
        let mut rows = Vec::from_iter(clients.into_iter().map(|row| baseline.compute_rates(row, now - *started_at)));
        let mut selected_rows = Vec::new();
        for (index, count) in TOP_CLIENT_COUNTS.into_iter().enumerate() {
            let get_key = |row: &ClientRates| {
                [row.sends_per_second.ceil() as u64, row.events_per_second.ceil() as u64, row.client.queued_bytes]
                    [index]
            };
            rows.sort_by_key(|row| Reverse(get_key(row)));
            let row_count = rows.iter().take(count).take_while(|row| get_key(row) > 0).count();
            selected_rows.extend(rows.drain(..row_count));
        }
        Some(selected_rows)
    }
}
