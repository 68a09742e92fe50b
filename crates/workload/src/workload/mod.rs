//! The workload file, as `workloads/FORMAT.md` defines it.

mod fault;
#[cfg(test)]
pub mod tests;
mod validate;

use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub use self::fault::{Action, Fault, RandomFaults, Target};
use crate::overrides::Override;

/// A payload starts with its `send_index` and its scheduled time.
pub const MIN_PAYLOAD_BYTES: usize = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub seed: u64,
    pub daemon_count: usize,
    pub client_count: usize,
    pub message_rate: f64,
    pub membership_change_rate: f64,
    pub warmup_s: f64,
    pub duration_s: f64,
    #[serde(default)]
    pub failure_domain_count: usize,
    pub liveness_timeout_s: Option<f64>,
    #[serde(default)]
    pub resuming_client_share: f64,
    #[serde(default)]
    pub prefix_shard_count: u32,
    pub payload_bytes: Vec<PayloadRange>,
    pub network: Network,
    #[serde(rename = "group_class")]
    pub group_classes: Vec<GroupClass>,
    #[serde(default, rename = "burst")]
    pub bursts: Vec<Burst>,
    #[serde(default, rename = "slow_reader")]
    pub slow_readers: Vec<SlowReaders>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    pub random_faults: Option<RandomFaults>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PayloadRange {
    pub min: usize,
    pub max: usize,
    pub weight: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    pub one_way_delay_us: u64,
    pub jitter_us: u64,
    pub loss_percent: f64,
    #[serde(default)]
    pub duplicate_percent: f64,
}

/// An inclusive range.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bounds<T> {
    pub min: T,
    pub max: T,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupClass {
    pub name: String,
    pub group_count: usize,
    pub member_count: Bounds<usize>,
    #[serde(default)]
    pub daemon_span: usize,
    pub traffic_share: f64,
    pub churn_share: f64,
    pub zipf_exponent: f64,
    pub safe_share: f64,
    #[serde(default)]
    pub nonmember_sender_share: f64,
    pub also_to: Option<AlsoTo>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AlsoTo {
    pub class: String,
    pub share: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    pub at_s: f64,
    pub duration_s: f64,
    pub message_rate_factor: f64,
    pub membership_change_rate_factor: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlowReaders {
    pub class: String,
    pub client_count: usize,
    pub read_rate_factor: f64,
    pub receive_limit_bytes: Option<u64>,
}

impl GroupClass {
    /// Returns the relative popularity of each group.
    pub fn compute_popularities(&self) -> impl Iterator<Item = f64> + use<> {
        let exponent = -self.zipf_exponent;
        (1..=self.group_count).map(move |rank| (rank as f64).powf(exponent))
    }
}

impl Workload {
    /// Reads and validates the file at `path`, then applies `overrides` in order.
    pub fn load(path: &Path, overrides: &[Override]) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read the workload {path:?}"))?;
        Self::parse(&text, overrides).with_context(|| format!("invalid workload {path:?}"))
    }

    fn parse(text: &str, overrides: &[Override]) -> Result<Self> {
        let mut workload: Self = toml::from_str(text)?;
        workload.validate_values()?;
        workload.validate_start_times()?;
        let mut document: toml::Table = toml::from_str(text)?;
        for change in overrides {
            document = change.apply_to(document)?;
            workload = document.clone().try_into().with_context(|| format!("cannot set {change}"))?;
        }
        // Start times are not validated again: a smaller `duration_s` omits the later faults and bursts.
        workload.validate_values()?;
        Ok(workload)
    }

    pub fn find_class_index(&self, name: &str) -> Option<usize> {
        self.group_classes.iter().position(|class| class.name == name)
    }

    /// Returns the length of the load, warm-up included.
    pub fn get_load_seconds(&self) -> f64 {
        self.warmup_s + self.duration_s
    }

    /// Converts an `at_s` value to microseconds from the start of the load.
    pub fn convert_to_load_time_us(&self, at_s: f64) -> u64 {
        ((self.warmup_s + at_s) * 1e6) as u64
    }

    /// Returns the index of the daemon that the client connects to.
    pub fn get_daemon_index(&self, client_index: u32) -> usize {
        client_index as usize % self.daemon_count
    }

    /// The inverse of [`Self::get_daemon_index`].
    pub fn list_client_indices(&self, daemon_index: usize) -> impl Iterator<Item = usize> + use<> {
        (daemon_index..self.client_count).step_by(self.daemon_count)
    }

    /// The multiples of the golden ratio spread these clients evenly over the daemons, at any share.
    pub fn is_resuming_client(&self, client_index: u32) -> bool {
        client_index < self.prefix_shard_count
            || f64::from(client_index.wrapping_mul(0x9e37_79b9)) < self.resuming_client_share * 2_f64.powi(32)
    }

    pub fn get_failure_domain_index(&self, daemon_index: usize) -> Option<usize> {
        daemon_index.checked_rem(self.failure_domain_count)
    }
}
