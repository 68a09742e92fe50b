//! What a daemon measures about its host's CPU. The leader derives the host's score from it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// One reading of the operating system's counters. A counter that the system lacks is zero.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuSample {
    /// How long a fixed computation has just taken, without any wait for a core.
    pub reference_time: Duration,
    /// Since the host has started.
    pub uptime: Duration,
    /// The totals of all cores in that time: their work, and their waits for the hypervisor.
    pub busy_time: Duration,
    pub steal_time: Duration,
    /// The totals of the daemon's thread: its work, and its waits for a core.
    pub run_time: Duration,
    pub run_queue_time: Duration,
}

/// The recent averages of the [`CpuSample`]s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuMetrics {
    pub reference_ns: u32,
    /// Relative to the busy time. Unlike the steal time for each second, it hardly depends on the role.
    pub steal_permille: u32,
    /// Relative to the run time.
    pub run_queue_permille: u32,
    /// The mean time for which the event loop's recurring stalls delay an input. It grows with the square of their length.
    pub stall_us: u32,
}
