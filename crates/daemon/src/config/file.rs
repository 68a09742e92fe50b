//! The schema of the configuration file. `docs/configuration.md` describes each key.

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::str::FromStr;

use ordercast_core::{Settings, Tuning};
use serde::de::{self, Deserializer, MapAccess, Visitor};
use serde::{Deserialize, Serialize, Serializer};

use crate::clients::{AccessRule, ClientLimits};

/// The UDP port of a host whose address has none.
pub const DEFAULT_PORT: u16 = 4813;

/// The content of a configuration file. The default value is a one-daemon cluster on loopback.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConfigFile {
    /// This daemon's name. Without it, the daemon finds itself in `hosts` by host name or by local address.
    pub name: Option<String>,
    /// The address of a non-voter, which is a daemon that `hosts` does not list.
    pub address: Option<String>,
    /// The failure domain of this daemon, unless its entry in `hosts` has one.
    pub failure_domain: Option<String>,
    pub port: u16,
    /// A relative path starts at the directory of the configuration file, as does `socket_path`.
    pub key_file: Option<PathBuf>,
    pub socket_path: Option<PathBuf>,
    /// Permission bits of the client socket, in octal.
    pub socket_mode: String,
    /// `IP:PORT` or `off`. Port 0 selects a free port. Without it, the daemon uses its default port if that is free.
    pub metrics_address: Option<String>,
    pub log_level: LogLevel,
    pub ring_size: RingSize,
    /// Without it, a majority of `ring_size`, and at most 5.
    pub commit_copies: Option<usize>,
    /// Includes the ring members. Without it, the number follows from `hosts`.
    pub replica_count: Option<usize>,
    /// Whether this daemon never becomes a replica or a ring member.
    pub leaf_only: bool,
    /// Whether this daemon may be a follower if it is a non-voter.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub replica_eligible: bool,
    pub suspicion_timeout_ms: u64,
    /// The value of `suspicion_timeout_ms` before a decrease.
    pub previous_suspicion_timeout_ms: Option<u64>,
    pub removal_timeout_ms: u64,
    /// The longest lease of an election.
    pub max_lease_ms: u64,
    /// Without it, a running cluster keeps its version, and a cold start uses the highest that its hosts support.
    pub protocol_version: Option<u8>,
    /// Without it, 1,500 between loopback addresses, and otherwise 1,400.
    pub mtu: Option<usize>,
    pub multicast_address: Option<SocketAddr>,
    pub hosts: Vec<HostEntry>,
    /// The value of `hosts` before a change of several names.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub previous_hosts: Vec<HostEntry>,
    /// Without it, every client may join and send to every group.
    pub access: Option<Vec<AccessRule>>,
    pub limits: LimitsSection,
    pub tuning: TuningSection,
    pub shaper: Option<ShaperSection>,
}

impl Default for ConfigFile {
    fn default() -> Self {
        let settings = Settings::default();
        Self {
            name: None,
            address: None,
            failure_domain: None,
            port: DEFAULT_PORT,
            key_file: None,
            socket_path: None,
            socket_mode: "0660".to_owned(),
            metrics_address: None,
            log_level: LogLevel::Info,
            ring_size: RingSize::Count(settings.ring_size),
            commit_copies: None,
            replica_count: None,
            leaf_only: false,
            replica_eligible: false,
            suspicion_timeout_ms: settings.suspicion_timeout.as_millis() as u64,
            removal_timeout_ms: settings.removal_timeout.as_millis() as u64,
            max_lease_ms: Tuning::default().max_lease.as_millis() as u64,
            previous_suspicion_timeout_ms: None,
            protocol_version: None,
            mtu: None,
            multicast_address: None,
            hosts: Vec::new(),
            previous_hosts: Vec::new(),
            access: None,
            limits: LimitsSection::default(),
            tuning: TuningSection::default(),
            shaper: None,
        }
    }
}

impl ConfigFile {
    /// Returns the file's text.
    ///
    /// # Errors
    /// If a path is not UTF-8.
    pub fn format_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogLevel {
    Error,
    Warn,
    Info,
    Debug,
}

/// The `[limits]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LimitsSection {
    pub max_client_count: usize,
    pub max_membership_count: usize,
    /// By default, it admits `max_membership_count` memberships with the longest names, and at least 1,000,000.
    pub max_group_table_bytes: Option<u64>,
    pub send_buffer_bytes: usize,
    /// Most bytes of accepted requests that wait outside the send buffer.
    pub request_budget_bytes: usize,
    /// Most bytes queued for one client, unless it requests another limit.
    pub receive_limit_bytes: usize,
    /// The highest limit that a client can request.
    pub max_receive_limit_bytes: usize,
    /// Most bytes queued for all clients together.
    pub receive_budget_bytes: usize,
    pub retention_bytes: usize,
    /// How long a daemon keeps its part of the history, and the limit of that part.
    pub history_ms: u64,
    pub history_bytes: usize,
}

impl Default for LimitsSection {
    fn default() -> Self {
        let (tuning, clients) = (Tuning::default(), ClientLimits::default());
        Self {
            max_client_count: clients.max_client_count,
            max_membership_count: tuning.max_membership_count,
            max_group_table_bytes: None,
            send_buffer_bytes: tuning.send_buffer_bytes,
            request_budget_bytes: clients.request_budget_bytes,
            receive_limit_bytes: clients.receive_limit_bytes,
            max_receive_limit_bytes: clients.max_receive_limit_bytes,
            receive_budget_bytes: clients.receive_budget_bytes,
            retention_bytes: tuning.retention_bytes,
            history_ms: tuning.history_duration.as_millis() as u64,
            history_bytes: tuning.history_bytes,
        }
    }
}

/// The `[tuning]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TuningSection {
    /// The size to request for each of the UDP socket's two buffers.
    pub socket_buffer_bytes: usize,
    pub stream_batch_spacing_us: u64,
    pub accelerated: bool,
    /// Whether to use UDP GSO and GRO where the kernel has them.
    pub segmentation_offload: bool,
    /// The nice value of the event loop while the daemon is a ring member, where permitted. 0 leaves it unchanged.
    pub ring_member_nice: i32,
    pub multicast_ttl: u8,
}

impl Default for TuningSection {
    fn default() -> Self {
        let tuning = Tuning::default();
        Self {
            socket_buffer_bytes: 16 << 20,
            stream_batch_spacing_us: tuning.stream_batch_spacing.as_micros() as u64,
            accelerated: tuning.is_accelerated,
            segmentation_offload: true,
            ring_member_nice: -10,
            multicast_ttl: 1,
        }
    }
}

/// The `[shaper]` table, which impairs every datagram that this daemon receives from another one.
///
/// Absent by default, because it only degrades the network. Set it in tests and benchmarks, where it replaces
/// `tc netem` and needs no privileges. See `journal/shaper.md`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ShaperSection {
    pub one_way_delay_us: u64,
    /// Upper bound of a uniform extra delay, which may reorder datagrams.
    pub jitter_us: u64,
    pub loss_percent: f64,
    pub duplicate_percent: f64,
    /// Combined with the daemon's name.
    pub seed: u64,
}

/// One element of `hosts`: an address, or a table with these keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct HostEntry {
    /// Without it, the name is `address` as written.
    pub name: Option<String>,
    /// A host name or an IP address, with or without a port.
    pub address: String,
    pub failure_domain: Option<String>,
}

impl HostEntry {
    pub fn get_name(&self) -> &str {
        self.name.as_ref().unwrap_or(&self.address).trim()
    }
}

impl Serialize for HostEntry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for HostEntry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct HostVisitor;

        impl<'de> Visitor<'de> for HostVisitor {
            type Value = HostEntry;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("an address, or a table with the keys address, name and failure_domain")
            }

            fn visit_str<E>(self, address: &str) -> Result<HostEntry, E> {
                Ok(HostEntry { address: address.to_owned(), ..HostEntry::default() })
            }

            fn visit_map<A: MapAccess<'de>>(self, table: A) -> Result<HostEntry, A::Error> {
                HostEntry::deserialize(de::value::MapAccessDeserializer::new(table))
            }
        }

        deserializer.deserialize_any(HostVisitor)
    }
}

/// A positive integer, or `all`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RingSize {
    Count(usize),
    All,
}

const RING_SIZE_SYNTAX: &str = "a positive integer or \"all\"";

impl FromStr for RingSize {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.parse() {
            Ok(count @ 1..) => Ok(Self::Count(count)),
            _ if text.eq_ignore_ascii_case("all") => Ok(Self::All),
            _ => Err(format!("invalid ring size {text:?}, expected {RING_SIZE_SYNTAX}")),
        }
    }
}

impl fmt::Display for RingSize {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Count(count) => count.fmt(formatter),
            Self::All => formatter.write_str("all"),
        }
    }
}

impl Serialize for RingSize {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Count(count) => count.serialize(serializer),
            Self::All => serializer.collect_str(self),
        }
    }
}

impl<'de> Deserialize<'de> for RingSize {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct RingSizeVisitor;

        impl Visitor<'_> for RingSizeVisitor {
            type Value = RingSize;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(RING_SIZE_SYNTAX)
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<RingSize, E> {
                text.parse().map_err(E::custom)
            }

            fn visit_i64<E: de::Error>(self, count: i64) -> Result<RingSize, E> {
                self.visit_str(&count.to_string())
            }

            fn visit_u64<E: de::Error>(self, count: u64) -> Result<RingSize, E> {
                self.visit_str(&count.to_string())
            }
        }

        deserializer.deserialize_any(RingSizeVisitor)
    }
}
