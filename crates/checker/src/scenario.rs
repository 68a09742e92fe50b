//! What the checker knows beyond the client histories: the faults and the cluster's limits.

use std::ops::Range;

use serde::{Deserialize, Serialize};

const SECOND_NS: u64 = 1_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// The daemons crash. The fault ends when they restart.
    Kill,
    /// The daemons stop gracefully. The fault ends when they restart.
    Stop,
    /// The daemons lose their state since a memory snapshot. The fault ends when they continue from it.
    Restore,
    /// The daemons have a corrupt replica state, or are served by such a replica. The cluster removes them without a timeout.
    Divergence,
    /// The daemons need a payload that other faults have destroyed. The cluster removes them, and keeps its generation.
    PayloadLoss,
    /// The daemons do not run.
    Pause,
    /// No datagram sent during the fault passes between the daemons and the others, in either direction.
    Partition,
    /// Any other impairment of the daemons: heavy loss, a one-way partition, a broken link, a late start.
    Degraded,
    /// An impairment under which the daemons must keep their clients, however long it lasts. It can cause suspensions.
    MildlyDegraded,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    pub daemon_names: Vec<String>,
    /// A time just after the fault took effect. For `Stop`, the time of the signal.
    pub start_ns: u64,
    /// A time just before the restart, resumption or heal. `None` for a permanent fault.
    pub end_ns: Option<u64>,
}

/// A period in which the cluster can have removed daemons for its retention limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionOverflow {
    pub daemon_names: Vec<String>,
    pub period_ns: Range<u64>,
}

/// A loss of the ring, after which some daemons ran and reached each other before their clients' notices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RingLoss {
    pub time_ns: u64,
    /// Those of them that were active. Their clients must get every safe message that one of them gets (P7.3).
    pub survivor_names: Vec<String>,
    /// Whether a majority of the hosts ran too. They must then get every one that anybody gets (P7.4).
    pub has_majority: bool,
}

/// The conditions of a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scenario {
    pub daemon_count: usize,
    /// With more simultaneous failures than this, the cluster may start a new generation.
    pub tolerated_failure_count: usize,
    pub faults: Vec<Fault>,
    /// The cluster's `removal_timeout`.
    pub removal_timeout_ns: u64,
    /// How long a daemon may take to catch up after a fault.
    pub recovery_timeout_ns: u64,
    /// During one of these, an outage under `removal_timeout` may disconnect a daemon's clients.
    pub retention_overflows: Vec<RetentionOverflow>,
    pub ring_losses: Vec<RingLoss>,
    /// Set this if the load is below capacity. From this long after a fault, no send may be refused (P5.1), and no
    /// delivery may take longer than this (P10.4).
    pub liveness_timeout_ns: Option<u64>,
    /// Reformations since the cluster formed, if known. Checked if every fault is a short pause (P10.3).
    pub reformation_count: Option<u64>,
    /// For this long after a connection's last event, its successor must get every message and a known outcome.
    /// Zero if the history can be short of memory.
    pub history_duration_ns: u64,
    /// The largest difference between two recorders' clocks, or between a fault's recorded and real times.
    pub clock_error_ns: u64,
}

impl Scenario {
    /// Returns a scenario with no faults and the limits of the default configuration.
    pub fn new(daemon_count: usize) -> Self {
        Self {
            daemon_count,
            tolerated_failure_count: (daemon_count.saturating_sub(1) / 2).min(4),
            faults: Vec::new(),
            removal_timeout_ns: 10 * SECOND_NS,
            recovery_timeout_ns: 2 * SECOND_NS,
            retention_overflows: Vec::new(),
            ring_losses: Vec::new(),
            liveness_timeout_ns: None,
            reformation_count: None,
            history_duration_ns: 0,
            clock_error_ns: 0,
        }
    }
}
