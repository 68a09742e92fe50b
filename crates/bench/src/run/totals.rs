//! The totals that the generators and the daemons have counted themselves. They are available before the histories are checked.

use std::fmt::{self, Display, Formatter};

use ordercast_daemon::admin::metrics::ClusterPathTotals;
use serde::{Deserialize, Serialize};

use crate::generator::protocol::Outcome;
use crate::histogram::Histogram;
use crate::report::{write_latency_heading, write_quantiles};

#[derive(Default, Serialize, Deserialize)]
pub struct UncheckedTotals {
    sent_count: u64,
    refused_count: u64,
    agreed_latency: Histogram,
    safe_latency: Histogram,
    data_path: ClusterPathTotals,
}

impl UncheckedTotals {
    pub fn new(outcomes: &[Outcome], data_path: ClusterPathTotals) -> Self {
        let send_counts = outcomes.iter().flat_map(|outcome| &outcome.send_counts);
        Self {
            sent_count: send_counts.clone().map(|counts| counts.accepted_count).sum(),
            refused_count: send_counts.map(|counts| counts.refused_count).sum(),
            agreed_latency: outcomes.iter().map(|outcome| &outcome.agreed_latency).collect(),
            safe_latency: outcomes.iter().map(|outcome| &outcome.safe_latency).collect(),
            data_path,
        }
    }

    pub fn merge_with(mut self, other: Self) -> Self {
        self.sent_count += other.sent_count;
        self.refused_count += other.refused_count;
        self.agreed_latency.add_samples(&other.agreed_latency);
        self.safe_latency.add_samples(&other.safe_latency);
        self.data_path.add_totals(&other.data_path);
        self
    }
}

impl Display for UncheckedTotals {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let Self { sent_count, refused_count, .. } = self;
        write!(output, "unchecked, without missing deliveries: {sent_count} sends accepted, {refused_count} refused")?;
        write_latency_heading(output)?;
        write_quantiles(output, "unchecked agreed", &self.agreed_latency.compute_quantiles())?;
        write_quantiles(output, "unchecked safe", &self.safe_latency.compute_quantiles())?;
        write!(output, "{}", self.data_path.build_report())
    }
}
