//! The lines of `ordercast status` about the data path.

use std::collections::BTreeMap;

use ordercast_daemon::admin::metrics::{PathSummary, StageSummary};

use crate::escape::escape_text;

/// Returns rows with tabs between their cells.
pub fn list_data_path_lines(summary: &PathSummary) -> Vec<String> {
    let stages = StageSummary::iterate_in_order(&summary.stage_ms);
    let mut lines =
        Vec::from_iter(stages.map(|(name, stage)| format!("  {name}\t{:.2} / {:.2} ms", stage.p50, stage.p99)));
    lines.extend(format_values("batches/s", &summary.batch_rate, |rate| format!("{rate:.0}")));
    lines.extend(format_values("backpressure", &summary.backpressure_share, |share| format!("{:.1}%", 100.0 * share)));
    if !lines.is_empty() {
        lines.insert(0, "\ndata path in the last 5 to 10 s, with each stage's p50 / p99:".to_owned());
    }
    lines
}

fn format_values(label: &str, values: &BTreeMap<String, f64>, format_value: fn(f64) -> String) -> Option<String> {
    let parts =
        Vec::from_iter(values.iter().map(|(name, &value)| format!("{} {}", escape_text(name), format_value(value))));
    (!parts.is_empty()).then(|| format!("  {label}\t{}", parts.join(", ")))
}
