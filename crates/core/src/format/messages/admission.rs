//! The messages by which a daemon is admitted or refused, and by which two generations find each other.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::host_sample::HostSample;
use crate::Settings;
use crate::format::datagram::{SearchState, Suffix};
use crate::format::dynamic_settings::SettingsProposal;
use crate::format::status::RefusalReason;
use crate::format::witnessed_hosts::WitnessedHosts;

/// What a process states in each probe and join.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct JoinRequest {
    pub name: String,
    /// Random, and constant across the incarnations of one process.
    pub process_id: u64,
    /// See [`Tuning::ended_process_id`](crate::Tuning::ended_process_id).
    pub ended_process_id: Option<u64>,
    pub hosts_digest: u64,
    pub hosts: HostSample,
    /// Present while `previous_hosts` has other names than `hosts`. `ProbeOptions` carries it.
    #[serde(skip)]
    pub previous_hosts_digest: Option<u64>,
    /// The generation that last admitted the process.
    pub last_generation: Option<u64>,
    /// Whether it was refused as a duplicate since then.
    pub is_duplicate: bool,
    /// Whether the last quorum that it has seen used the names in its `hosts`, and it has not loaded others since.
    pub is_list_confirmed: bool,
    pub proposal: SettingsProposal,
}

/// Answers a probe or a join of the process `process_id`. The other fields describe the sender.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RefusalReply {
    pub process_id: u64,
    pub reason: RefusalReason,
    pub name: String,
    pub hosts_digest: u64,
    pub settings: Settings,
    /// Absent if the sender belongs to a running cluster.
    pub search_state: Suffix<Option<SearchState>>,
    /// Whether the setting that differs is `access`.
    pub requires_access_rules: Suffix<bool>,
}

/// The process `process_id` applies with the name or the address of the incarnation `holder`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub holder: u64,
    pub process_id: u64,
    pub name: String,
    pub address: SocketAddr,
    pub reason: RefusalReason,
}

/// Answers a `Control::GenerationQuery` or a `Control::Reattach`, and repeats its `incarnation` and `position`.
/// `sender` is in `generation`, which has had a quorum.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct GenerationReply {
    pub incarnation: u64,
    pub position: u64,
    pub sender: JoinRequest,
    pub generation: u64,
    /// The time since the host asked for its admission there, without its pauses.
    pub age: Duration,
    /// The same by `Context::get_lease_time`.
    pub max_age: Duration,
    pub witnessed_hosts: WitnessedHosts,
}

/// A total order of generations. As at a cold start, the longer host list has precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Rank {
    pub host_count: usize,
    pub hosts_digest: u64,
    pub generation: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RivalMessage {
    /// Has the sender's rank.
    Probe(Rank),
    /// Has the sender's rank, and every entry of its `hosts`.
    Reply(Rank, HostSample),
    /// Has the receiver's rank.
    Supersede(Rank),
    /// From a superseded leaf to its upstream.
    EndGeneration(u64),
}
