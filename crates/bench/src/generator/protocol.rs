//! The messages between the coordinator and a generator process.

use std::path::PathBuf;

use ordercast_wire::request::Service;
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::histogram::Histogram;
use crate::names::ReceivedNames;
use crate::workload::Workload;

/// How clients reach their daemon.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Transport {
    /// Shared-memory queues
    Shm,
    /// The Unix socket alone
    Socket,
}

impl From<Transport> for ordercast::Transport {
    fn from(transport: Transport) -> Self {
        match transport {
            Transport::Shm => Self::SharedMemory,
            Transport::Socket => Self::Socket,
        }
    }
}

/// The first message to a generator, which answers, once it has computed its schedule, whether it could set `nice`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    pub workload: Workload,
    /// The clients that this generator simulates.
    pub client_indices: Vec<u32>,
    /// The endpoint of each daemon, by daemon index.
    pub socket_paths: Vec<PathBuf>,
    pub transport: Transport,
    pub clock: Clock,
    pub history_path: PathBuf,
    /// The least time between two wake-ups of the event loop.
    pub wake_interval_ns: u64,
    pub nice: i32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Connect,
    /// Makes every client join its initial groups.
    JoinGroups,
    StartLoad {
        start_ns: u64,
    },
    /// Closes the connections of those of the given clients that this generator simulates.
    KillClients(Vec<u32>),
    /// Undoes one `KillClients`.
    RestartClients(Vec<u32>),
    /// Makes every client read at full speed. Clients of `down_daemons` are not expected to reconnect.
    BeginDrain {
        down_daemons: Vec<usize>,
    },
    /// Makes each connection join a new private group, and stop reading at its own join view.
    RequestMarkers,
    /// Answered with [`Progress`].
    GetProgress,
    /// Answered with [`Backlog`].
    GetBacklog,
    /// Completes the history. Answered with [`Outcome`], after which the generator waits to be killed.
    Finish,
}

/// Counts since the previous `GetProgress`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub sent_count: u64,
    pub refused_count: u64,
    pub delivered_count: u64,
    pub disconnect_count: u64,
    /// Over the deliveries to clients that are not slow readers.
    pub latency_sum_us: u64,
    pub max_latency_us: u64,
}

impl Progress {
    pub fn merge_with(self, other: Self) -> Self {
        Self {
            sent_count: self.sent_count + other.sent_count,
            refused_count: self.refused_count + other.refused_count,
            delivered_count: self.delivered_count + other.delivered_count,
            disconnect_count: self.disconnect_count + other.disconnect_count,
            latency_sum_us: self.latency_sum_us + other.latency_sum_us,
            max_latency_us: self.max_latency_us.max(other.max_latency_us),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Backlog {
    /// One thing that a client still waits for, if there is any.
    pub pending_step: Option<String>,
    /// The time of the last connection, disconnection, or event other than a marker.
    pub last_activity_ns: u64,
}

impl Backlog {
    pub fn merge_with(self, other: Self) -> Self {
        Self {
            pending_step: self.pending_step.or(other.pending_step),
            last_activity_ns: self.last_activity_ns.max(other.last_activity_ns),
        }
    }
}

/// What the history does not show.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    /// By scheduled second of the measured interval.
    pub send_counts: Vec<SendCounts>,
    pub joins: Vec<JoinSample>,
    pub omitted_sends: Vec<OmittedSend>,
    pub outages: Vec<Outage>,
    /// Time from the scheduled time of a send to the call, which is the generator's own delay.
    pub send_lag: Histogram,
    /// Of the deliveries of the measured interval, except those to slow readers.
    pub agreed_latency: Histogram,
    pub safe_latency: Histogram,
    /// Clients that received the slow-reader notice after the load had started.
    pub notified_slow_readers: Vec<u32>,
    pub received_names: ReceivedNames,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SendCounts {
    pub accepted_count: u64,
    pub refused_count: u64,
}

/// A join of the churn.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct JoinSample {
    pub client_index: u32,
    pub group_index: u32,
    pub scheduled_us: u32,
    /// When the client received its join view or, if `is_joined` is false, the join failed.
    pub end_ns: u64,
    pub is_joined: bool,
}

/// A scheduled send whose client had no connection.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OmittedSend {
    pub client_index: u32,
    pub time_ns: u64,
    pub tag: SendTag,
    pub service: Service,
    pub recipient_count: u32,
}

/// The time from the end of a client's connection until it has rejoined its groups.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub client_index: u32,
    pub start_ns: u64,
    /// `u64::MAX` if the client never rejoined.
    pub end_ns: u64,
}

/// What the history stores with each send.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SendTag {
    /// Microseconds from the start of the load.
    pub scheduled_us: u32,
    pub group_index: u32,
}

impl SendTag {
    pub fn encode(self) -> u64 {
        u64::from(self.scheduled_us) | u64::from(self.group_index) << 32
    }

    pub fn decode(value: u64) -> Self {
        Self { scheduled_us: value as u32, group_index: (value >> 32) as u32 }
    }
}
