//! What one daemon asks all others on behalf of an operator.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use ordercast_core::{CpuMetrics, DynamicSettings};
use serde::{Deserialize, Serialize};

use super::{Activity, BuildInfo, ClientRates, GroupStatus, GroupTraffic, Role, State};

/// Deliveries are counted for this long before and after the sends, so that no counted send arrives unobserved.
pub const TRAFFIC_MARGIN: Duration = Duration::from_millis(300);
pub const MAX_TRAFFIC_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Topic {
    Summary,
    /// Of the last 5 to 10 s.
    Activity {
        has_data_path: bool,
    },
    /// Starts the measurement with this id.
    BeginClientRates(u64),
    /// The busiest clients and the slowest readers of that measurement.
    TopClients(u64),
    /// Those of these groups that have a local member, with only their local members.
    Groups(Vec<String>),
    /// Starts to count messages by group. Sends are counted from [`TRAFFIC_MARGIN`] later, for `interval`.
    BeginTraffic {
        interval: Duration,
        /// Distinguishes concurrent measurements.
        #[serde(default)]
        id: u64,
    },
    /// The result of the measurement with the id 0.
    Traffic,
    /// The first page of the result of the measurement with this id.
    TrafficById(u64),
    /// A further page of that.
    TrafficPage {
        id: u64,
        page_index: usize,
    },
    /// The number of local members of each of these groups.
    MemberCounts(Vec<String>),
}

/// One daemon's answer to the [`Topic`] of the same name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Report {
    Summary(Box<DaemonSummary>),
    Activity(Box<Activity>),
    BeginClientRates,
    /// `None` if the daemon has missed the start of the measurement, or has discarded it.
    TopClients(Option<Vec<ClientRates>>),
    Groups(Vec<GroupStatus>),
    BeginTraffic,
    Traffic(GroupTraffic),
    /// The daemon has missed the start of the measurement, or has discarded it.
    NoTraffic,
    MemberCounts(Vec<usize>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DaemonSummary {
    pub state: State,
    pub role: Role,
    pub generation: Option<u64>,
    #[serde(flatten)]
    pub build_info: BuildInfo,
    pub key_fingerprints: Vec<String>,
    /// Equal on daemons whose `hosts` has the same names.
    pub hosts_digest: String,
    /// Equal on daemons whose `hosts` also has the same addresses, before any DNS lookup.
    #[serde(default)]
    pub addresses_digest: Option<String>,
    /// The values in the daemon's file.
    pub proposed_settings: DynamicSettings,
    pub client_count: u64,
    pub slow_reader_count: u64,
    /// Its longest stall or lag in the last 5 to 10 s.
    #[serde(default)]
    pub delay_ms: u64,
    /// The inputs of this daemon's score.
    #[serde(default)]
    pub cpu: Option<CpuMetrics>,
    /// The scores of all daemons by name, if this daemon leads the ring.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub host_scores: BTreeMap<String, u32>,
    /// A refused reload, a refusal of this daemon, and why it cannot serve.
    pub problems: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Incompatibility {
    OtherKey,
    OtherVersion(u8),
}

/// A peer that has recently rejected this daemon's datagrams, or whose datagrams this daemon has rejected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncompatiblePeer {
    /// `None` if `hosts` does not list `address`.
    pub name: Option<String>,
    pub address: SocketAddr,
    pub cause: Incompatibility,
}

/// Why a daemon has given no report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SurveyError {
    Unreachable,
    NoAddress,
    Incompatible(Incompatibility),
    /// The name of the daemon that has answered at the address.
    OtherDaemon(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SurveyEntry {
    pub name: String,
    pub address: Option<SocketAddr>,
    pub result: Result<Report, SurveyError>,
}

impl fmt::Display for Incompatibility {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::OtherKey => write!(formatter, "other key"),
            Self::OtherVersion(version) => write!(formatter, "other envelope version ({version})"),
        }
    }
}

impl fmt::Display for SurveyError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unreachable => write!(formatter, "unreachable"),
            Self::NoAddress => write!(formatter, "address unknown"),
            Self::Incompatible(cause) => cause.fmt(formatter),
            Self::OtherDaemon(name) => write!(formatter, "address used by {}", name.escape_debug()),
        }
    }
}
