//! Administrative queries and their replies. Each is sent as JSON in one frame on the client socket.

mod survey;

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail};
pub use ordercast_core::DynamicSettings;
pub use ordercast_core::metrics::{self, DurationHistogram};
pub use ordercast_core::status::{Counters, Event, GroupStatus, GroupTraffic, RemovalReason, Role, State, Status};
use serde::{Deserialize, Serialize};

pub use self::survey::{
    DaemonSummary, Incompatibility, IncompatiblePeer, MAX_TRAFFIC_INTERVAL, Report, SurveyEntry, SurveyError,
    TRAFFIC_MARGIN, Topic,
};
pub use crate::build_info::{BuildInfo, get_build_info};
pub use crate::clients::{ClientCounters, ClientStatus};
pub use crate::monitoring::{Activity, ClientBaseline, ClientRates};

/// Sends one query to the daemon at `socket_path`, and waits for its reply.
///
/// # Errors
/// [`Reply::Error`] is returned as an error.
pub fn query_daemon(socket_path: &Path, query: &Query, timeout: Duration) -> anyhow::Result<Reply> {
    let body = ordercast::query_daemon(socket_path, &serde_json::to_vec(query)?, timeout)?;
    match serde_json::from_slice(&body).context("cannot decode the daemon's reply")? {
        Reply::Error(message) => bail!("the daemon refused the query: {message}"),
        reply => Ok(reply),
    }
}

/// Displays a unit variant under its name in JSON.
pub struct VariantName<T>(pub T);

impl<T: Serialize> Display for VariantName<T> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.0.serialize(formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Query {
    Status,
    Groups,
    Clients,
    Metrics,
    /// Asks every daemon.
    Survey(Topic),
    /// Submits the request to stop every daemon. Refused unless the client runs as the daemon's user or as root.
    StopCluster,
    /// Begins to record the failures for a [`StopOutcome`], and returns that once this daemon has stopped. The daemon's
    /// exit waits some seconds for that query. Refused for the same clients as `StopCluster`.
    StopOutcome,
    /// Lets one connection join `$daemons` under any access rules. Refused for the same clients as `StopCluster`.
    AllowDaemonGroup {
        connection_id: u64,
    },
    /// Replaces the shaper's rules. Refused unless the configuration has a `[shaper]` table.
    SetShaperRules(Vec<ShaperRule>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    Status(Box<StatusReport>),
    /// In no particular order.
    Groups(Vec<GroupStatus>),
    Clients(Vec<ClientStatus>),
    Metrics(Box<Metrics>),
    /// By name.
    Survey(Vec<SurveyEntry>),
    /// `None` until the daemon has stopped.
    StopOutcome(Option<StopOutcome>),
    Done,
    Error(String),
}

/// Loss that the shaper adds to its configured loss. A datagram must pass every rule that matches it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShaperRule {
    pub direction: Direction,
    pub peers: PeerFilter,
    /// 100 drops every datagram.
    pub loss_percent: f64,
}

/// Relative to the daemon that has the rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    Inbound,
    Outbound,
    Both,
}

/// Selects daemons by UDP address. The multicast address counts as one more destination.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerFilter {
    All,
    Only(Vec<SocketAddr>),
    AllExcept(Vec<SocketAddr>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StopOutcome {
    /// If false, this daemon has lost its contact to the cluster first, and `failed_names` can be incomplete.
    pub has_generation_ended: bool,
    /// The daemons that were removed as failed since the first [`Query::StopOutcome`].
    pub failed_names: Vec<String>,
    /// The daemons with an [`Event::BacklogLoss`].
    #[serde(default)]
    pub backlog_loss_names: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatusReport {
    #[serde(flatten)]
    pub status: Status,
    #[serde(flatten)]
    pub build_info: BuildInfo,
    /// In the order of the key file, so the first is that of the encrypting key.
    pub key_fingerprints: Vec<String>,
    /// Listed hosts first.
    pub incompatible_peers: Vec<IncompatiblePeer>,
    pub process_id: u32,
    pub uptime_ms: u64,
    pub address: SocketAddr,
    pub metrics_address: Option<SocketAddr>,
    pub client_count: usize,
    /// The size of this daemon's part of the history, and how far back that reaches. A leaf usually has none.
    #[serde(default)]
    pub history_bytes: u64,
    #[serde(default)]
    pub history_reach_ms: Option<u64>,
    /// The names in this daemon's `hosts` that `status.daemons` lacks. Empty if that is outdated.
    pub absent_hosts: Vec<String>,
    /// The names in this daemon's `hosts` for which it has no address.
    pub unresolved_hosts: Vec<String>,
    /// The length of this daemon's `previous_hosts`.
    #[serde(default)]
    pub previous_host_count: usize,
    /// Why the daemon cannot serve clients, whatever its state in the cluster.
    pub faults: Vec<String>,
    /// Whether a SIGHUP has been sent whose reload has not ended.
    pub is_reloading: bool,
    /// Why the last reload was refused, unless a later one succeeded.
    pub reload_error: Option<String>,
    /// The keys whose values in the last reloaded file take effect at a restart.
    #[serde(default)]
    pub restart_keys: Vec<String>,
    /// The absolute path of the configuration file, with invalid UTF-8 replaced.
    #[serde(default)]
    pub config_path: Option<String>,
    /// Of the last 5 to 10 s.
    #[serde(default)]
    pub data_path: metrics::PathSummary,
    /// The latest reformations, suspensions and other events, oldest first.
    pub recent_events: Vec<RecentEvent>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentEvent {
    pub age_ms: u64,
    pub event: Event,
}

/// Counts and histograms are totals since the process started. Subtract two snapshots to measure an interval.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metrics {
    pub role: Role,
    pub state: State,
    /// The length of [`StatusReport::faults`].
    pub fault_count: usize,
    pub uptime_ms: u64,
    /// Whether this daemon's previous process has ended without a stop.
    #[serde(default)]
    pub has_previous_process_crashed: bool,
    /// Whether [`Status::datagram_limit`] restricts the datagrams.
    #[serde(default)]
    pub is_path_limited: bool,
    /// See [`Status::is_outdated`]. The next two counts are then unknown, and 0.
    #[serde(default)]
    pub is_outdated: bool,
    pub active_daemon_count: usize,
    #[serde(default)]
    pub active_host_count: usize,
    pub configured_daemon_count: usize,
    pub position: u64,
    pub protocol_version: u8,
    pub protocol: Counters,
    pub network: NetworkCounters,
    pub clients: ClientCounters,
    /// Iterations of the event loop.
    pub iteration_count: u64,
    /// Time between two token visits to this daemon.
    pub token_rotation: DurationHistogram,
    /// Time from reading the token to having sent it.
    pub token_hold: DurationHistogram,
    /// Time from reading a local client's message until it, or its position, has returned to this daemon.
    pub delivery_latency: DurationHistogram,
    /// How late the event loop has run, for each iteration that was over 10 ms late.
    #[serde(default)]
    pub loop_stalls: DurationHistogram,
    /// The most by which a pause or a suspension has delayed the events of local clients, in each half second.
    #[serde(default)]
    pub stream_lag: DurationHistogram,
    /// The removals of any daemon that this one has seen, by reason.
    #[serde(default)]
    pub removal_counts: BTreeMap<String, u64>,
    #[serde(default)]
    pub data_path: metrics::PathTotals,
    pub key_fingerprints: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkCounters {
    pub sent_datagram_count: u64,
    pub sent_bytes: u64,
    pub received_datagram_count: u64,
    pub received_bytes: u64,
    /// Datagrams that the kernel refused to send.
    pub send_failure_count: u64,
    /// Datagrams, or whole GRO batches, that the kernel dropped because the receive buffer was full.
    pub kernel_drop_count: u64,
    /// Datagrams that no key authenticates: a wrong key, corruption, or foreign traffic.
    pub authentication_failure_count: u64,
    pub version_mismatch_count: u64,
    /// Authentic datagrams that were duplicates, older than the replay window, or reordered by more than 5 s.
    pub replay_count: u64,
    pub shaper_drop_count: u64,
    /// The size of the receive buffer that the kernel granted.
    pub receive_buffer_bytes: u64,
}
