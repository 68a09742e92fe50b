//! The data path of a whole cluster, as the benchmark and the simulator report it.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};
use strum::VariantArray;

use super::{BackpressureReason, BatchKind, PathSummary, PathTotals, StageSummary};
use crate::format::status::Role;

const ROLES: [(Role, &str); 3] = [(Role::RingMember, "ring_member"), (Role::Replica, "replica"), (Role::Leaf, "leaf")];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClusterPathTotals {
    all: PathTotals,
    /// In the order of `ROLES`.
    roles: [PathTotals; 3],
    max_follower_batch_rate: f64,
}

/// By role, and then by name.
type RoleTable = BTreeMap<&'static str, BTreeMap<String, f64>>;

#[derive(Clone, Debug, Serialize)]
pub struct PathReport {
    pub stage_ms: BTreeMap<String, StageSummary>,
    /// The highest mean of one follower's sent batches per second.
    pub max_follower_batch_rate: f64,
    /// See [`PathSummary::batch_rate`].
    pub batch_rate: RoleTable,
    /// See [`PathSummary::backpressure_share`].
    pub backpressure_share: RoleTable,
}

impl ClusterPathTotals {
    /// `role` is `None` if it has changed in the interval of `totals`. That daemon counts only for the stages.
    pub fn add_daemon(&mut self, role: Option<Role>, totals: &PathTotals) {
        self.all.add_totals(totals);
        if let Some(index) = ROLES.iter().position(|&(other, _)| Some(other) == role) {
            self.roles[index].add_totals(totals);
        }
        if role == Some(Role::Replica) {
            self.max_follower_batch_rate = self.max_follower_batch_rate.max(totals.compute_batch_rate());
        }
    }

    pub fn add_totals(&mut self, other: &Self) {
        self.all.add_totals(&other.all);
        self.roles.iter_mut().zip(&other.roles).for_each(|(totals, other)| totals.add_totals(other));
        self.max_follower_batch_rate = self.max_follower_batch_rate.max(other.max_follower_batch_rate);
    }

    pub fn build_report(&self) -> PathReport {
        let build_table = |select: fn(PathSummary) -> BTreeMap<String, f64>| {
            let roles = ROLES.iter().zip(&self.roles);
            roles.map(|(&(_, name), totals)| (name, select(totals.build_summary()))).collect()
        };
        PathReport {
            stage_ms: self.all.build_summary().stage_ms,
            max_follower_batch_rate: self.max_follower_batch_rate,
            batch_rate: build_table(|summary| summary.batch_rate),
            backpressure_share: build_table(|summary| summary.backpressure_share),
        }
    }
}

impl Display for PathReport {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        writeln!(output, "\n{:<26} {:>12} {:>12} {:>12} {:>12}", "stage, ms", "p50", "p99", "mean", "samples")?;
        for (name, StageSummary { p50, p99, mean, sample_count }) in StageSummary::iterate_in_order(&self.stage_ms) {
            writeln!(output, "{name:<26} {p50:>12.2} {p99:>12.2} {mean:>12.2} {sample_count:>12}")?;
        }
        write_table::<BatchKind>(output, "batches/s of a daemon", &self.batch_rate, 1.0)?;
        write_row(output, "all", ROLES.map(|(_, role)| self.batch_rate[role].values().sum()))?;
        if self.max_follower_batch_rate > 0.0 {
            writeln!(output, "{:<26} {:>25.1}", "busiest follower", self.max_follower_batch_rate)?;
        }
        if self.backpressure_share.values().all(BTreeMap::is_empty) {
            return writeln!(output, "\nno backpressure");
        }
        write_table::<BackpressureReason>(output, "backpressure, % of time", &self.backpressure_share, 100.0)
    }
}

/// Writes a row for each variant of `T` that `table` has.
fn write_table<T: VariantArray + AsRef<str>>(
    output: &mut Formatter<'_>,
    title: &str,
    table: &RoleTable,
    factor: f64,
) -> fmt::Result {
    writeln!(output, "\n{title:<26} {:>12} {:>12} {:>12}", "ring member", "replica", "leaf")?;
    for name in T::VARIANTS.iter().map(AsRef::as_ref) {
        let values = ROLES.map(|(_, role)| table[role].get(name).map_or(0.0, |value| value * factor));
        if values.iter().any(|&value| value > 0.0) {
            write_row(output, name, values)?;
        }
    }
    Ok(())
}

fn write_row(output: &mut Formatter<'_>, name: &str, values: [f64; 3]) -> fmt::Result {
    // The sum of no values is a negative zero.
    let [ring_member, replica, leaf] = values.map(f64::abs);
    writeln!(output, "{name:<26} {ring_member:>12.1} {replica:>12.1} {leaf:>12.1}")
}
