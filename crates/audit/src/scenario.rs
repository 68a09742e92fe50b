//! The scenario file. Every agent derives the same groups and fault schedule from it.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub seed: u64,
    /// One agent runs per entry. An address may repeat.
    pub hosts: Vec<IpAddr>,
    /// Daemon I listens on `base_port + I`, on host I modulo the number of hosts.
    pub base_port: u16,
    pub daemon_count: u32,
    pub ring_size: u32,
    /// The replicas, with the ring members. Without it the daemons choose the number.
    pub replica_count: Option<u32>,
    /// Client I connects to daemon I modulo `daemon_count`.
    pub client_count: u32,
    /// Every client whose index is a multiple of it reads too slowly for its receive limit.
    pub slow_reader_stride: u32,
    /// Sends per second, over all hosts.
    pub send_rate: f64,
    /// Joins and leaves per second.
    pub churn_rate: f64,
    /// Clients per second that close their connection right after a send, and reconnect.
    pub close_rate: f64,
    /// The time for the cluster to form and the clients to join, before the load.
    pub setup_s: u32,
    pub load_s: u32,
    /// The last part of `load_s`, in which no fault is in force.
    pub recovery_s: u32,
    pub drain_s: u32,
    /// The largest difference between two hosts' clocks, plus the time that a signal takes to act.
    pub clock_error_ms: u32,
    /// The UDP port on which the first host's agent serves its clock. Needed unless all agents run on one machine.
    pub clock_port: Option<u16>,
    /// Whether nftables applies partitions and loss, in place of the daemons' shaper. Each agent then needs its own
    /// network namespace.
    pub uses_nftables: bool,
    /// TOML that is appended to every daemon's configuration. Without nftables it needs a `[shaper]` table.
    pub daemon_config: String,
    pub group_classes: Vec<GroupClass>,
    /// The schedule repeats this list, shuffled each time.
    pub faults: Vec<FaultClass>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupClass {
    pub group_count: u32,
    pub member_count: (u32, u32),
    /// The share of sends, and of joins and leaves.
    pub traffic_share: f64,
    pub safe_share: f64,
    /// The share of payloads that have up to 1 MiB. The others have 200 to 2,000 bytes.
    pub large_share: f64,
    /// Whether the groups' sends and events go to the history.
    pub is_recorded: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultClass {
    pub action: Action,
    pub target: Target,
    pub count: usize,
    pub duration_ms: (u32, u32),
    /// From this fault's start to the next one's. Faults overlap if it is under `duration_ms`.
    pub interval_ms: (u32, u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Pause,
    Kill,
    Stop,
    /// The targets reach only each other.
    Partition,
    /// The targets receive only from each other.
    DropInbound,
    /// The targets send only to each other.
    DropOutbound,
    /// The targets lose 15% of their datagrams in each direction.
    Loss,
    /// The targets get this percentage of one core. It needs root and cgroup v1.
    CpuQuota(u32),
    /// The targets' links carry this many Mbit/s in each direction. This and the next two need root, and all `hosts`
    /// must be IPv4 loopback addresses.
    Throttle(NonZeroU32),
    /// What the targets send arrives this many ms later.
    Delay(u32),
    /// This percentage of the targets' datagrams, in each direction, arrives 10 ms later.
    Reorder(u32),
}

impl Action {
    /// Whether the target keeps running and reaches every daemon.
    pub fn is_degradation(self) -> bool {
        matches!(self, Self::Loss | Self::CpuQuota(_)) || self.needs_namespace()
    }

    pub fn needs_namespace(self) -> bool {
        matches!(self, Self::Throttle(_) | Self::Delay(_) | Self::Reorder(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// A daemon that is no replica.
    Leaf,
    /// A replica outside the ring, or a ring member if there is none.
    Replica,
    RingMember,
    /// Every daemon of a host.
    Host,
    /// Like `Host`, but only in the upper half of `hosts`, so that a leak can accumulate in the lower half.
    UpperHost,
}

impl Scenario {
    /// Reads the file at `path`. Each of `overrides` is a line of TOML that replaces a top-level key.
    pub fn read_file(path: &Path, overrides: &[String]) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
        let mut table: toml::Table = text.parse().with_context(|| format!("cannot parse {path:?}"))?;
        for line in overrides {
            table.extend(line.parse::<toml::Table>().with_context(|| format!("cannot parse the override {line:?}"))?);
        }
        let scenario: Self = table.try_into().with_context(|| format!("invalid scenario {path:?}"))?;
        scenario.validate_values()?;
        Ok(scenario)
    }

    fn validate_values(&self) -> Result<()> {
        let host_count = self.hosts.len() as u32;
        ensure!((1..=self.daemon_count).contains(&host_count), "hosts needs 1 to daemon_count entries");
        ensure!(self.client_count >= self.daemon_count, "client_count is under daemon_count");
        ensure!(self.daemon_count <= (u16::MAX - self.base_port).into(), "base_port + daemon_count exceeds 65535");
        ensure!(
            self.replica_count.is_none_or(|count| (self.ring_size..=self.daemon_count).contains(&count)),
            "replica_count is not between ring_size and daemon_count"
        );
        ensure!(self.recovery_s <= self.load_s, "recovery_s exceeds load_s");
        ensure!(!self.group_classes.is_empty(), "group_classes is empty");
        for GroupClass { group_count, member_count: (minimum, maximum), .. } in &self.group_classes {
            ensure!(
                *group_count > 0 && minimum <= maximum,
                "a group class has no group, or an empty member_count range"
            );
        }
        let is_local = self.hosts.iter().all(|host| host.is_ipv4() && host.is_loopback());
        for FaultClass { action, duration_ms, interval_ms, .. } in &self.faults {
            ensure!(is_local || !action.needs_namespace(), "{action:?} needs IPv4 loopback addresses in hosts");
            ensure!(!matches!(action, Action::CpuQuota(0 | 10_001..)), "cpu_quota is not between 1 and 10000");
            ensure!(duration_ms.0 <= duration_ms.1, "duration_ms {duration_ms:?} is an empty range");
            ensure!((1..=interval_ms.1).contains(&interval_ms.0), "interval_ms {interval_ms:?} is empty or includes 0");
        }
        Ok(())
    }

    pub fn get_host_index(&self, daemon: u32) -> usize {
        daemon as usize % self.hosts.len()
    }

    pub fn list_daemons(&self, host_index: usize) -> impl Iterator<Item = u32> + use<> {
        (host_index as u32..self.daemon_count).step_by(self.hosts.len())
    }

    pub fn get_daemon_address(&self, daemon: u32) -> SocketAddr {
        SocketAddr::new(self.hosts[self.get_host_index(daemon)], self.base_port + daemon as u16)
    }

    pub fn get_load_start_ms(&self) -> u32 {
        self.setup_s * 1000
    }

    pub fn get_load_end_ms(&self) -> u32 {
        (self.setup_s + self.load_s) * 1000
    }

    pub fn get_drain_end_ms(&self) -> u32 {
        self.get_load_end_ms() + self.drain_s * 1000
    }
}

/// Returns the index in the name `d7`, or in the member name `@d7`.
pub fn parse_daemon_name(name: &str) -> Option<u32> {
    name.trim_start_matches('@').strip_prefix('d')?.parse().ok()
}
