//! What a node reports about itself and the cluster.

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::{DatagramLimit, DynamicSettings};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    RingMember,
    /// It follows the log outside the ring, holds payloads and serves leaves.
    Replica,
    Leaf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// Not admitted to a generation.
    Searching,
    /// In the membership of a generation that has a quorum.
    Active,
    /// Outside the membership until it has caught up.
    Suspended,
    /// Admitted, but out of contact with a working ring, or the generation has no quorum.
    NoQuorum,
    /// `Node::begin_stop` was called.
    Stopping,
    /// The graceful stop has ended, and the process can exit.
    Stopped,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DaemonStatus {
    pub name: String,
    pub role: Role,
    pub is_suspended: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub name: String,
    #[serde(default)]
    pub failure_domain: String,
    pub role: Role,
    pub state: State,
    pub generation: Option<u64>,
    pub ring_epoch: u64,
    /// Position of the last item that this daemon has processed.
    pub position: u64,
    /// The replica that serves this leaf.
    pub upstream: Option<String>,
    /// Names of the ring members, in token order.
    pub ring: Vec<String>,
    /// The ring members and followers that the cluster's host list lacks. Each keeps its role until it is replaced.
    #[serde(default)]
    pub retired_replicas: Vec<String>,
    /// Whether the replicas have yet to confirm their copies of a retired host's payloads.
    #[serde(default)]
    pub has_retired_holder: bool,
    /// Whether the ring has `ring_size` members in `hosts`, or else every active daemon in `hosts` that is not `leaf_only`.
    pub is_ring_complete: bool,
    /// Whether one failure domain has half of the ring, and the ring can still be spread better.
    #[serde(default)]
    pub is_ring_uneven: bool,
    /// The ring members and the other replicas.
    pub replica_count: usize,
    /// What that is once the cluster has recovered from every failure, by this daemon's configuration.
    pub target_replica_count: usize,
    pub active_daemon_count: usize,
    /// Those of the active daemons that the cluster's host list lacks.
    #[serde(default)]
    pub active_non_voter_count: usize,
    /// Length of the host list that the cluster uses for quorum.
    pub configured_daemon_count: usize,
    /// Whether that list equals this daemon's `hosts`.
    pub is_host_list_current: bool,
    /// Set while the `hosts` of other active daemons differs from this daemon's.
    pub host_list_mismatch: Option<HostListMismatch>,
    /// The values by which this daemon runs: the cluster's, or its own until it is admitted.
    pub settings: DynamicSettings,
    /// Differs from the default while some path of the cluster loses larger datagrams, or offloaded ones.
    #[serde(default)]
    pub datagram_limit: DatagramLimit,
    /// Whether the cluster has completed the change to this daemon's timeouts, and uses at least its protocol version.
    pub has_current_settings: bool,
    /// Whether some active daemon proposes other timeouts than the cluster's.
    #[serde(default)]
    pub has_other_proposal: bool,
    /// An estimate of the time until the last admitted daemon, and the hosts that a new list has added, count for quorum.
    pub voter_wait_ms: u64,
    /// Whether this daemon is not admitted, lags or has lost contact, so that it does not know the other daemons' states.
    #[serde(default)]
    pub is_outdated: bool,
    pub daemons: Vec<DaemonStatus>,
    /// The refusals within the last `removal_timeout`, without those that this daemon received before its admission.
    pub refusals: Vec<Refusal>,
}

impl Status {
    /// Empties the lists and counts of daemons if they are outdated. Operators get only this form.
    pub fn omit_outdated_states(self) -> Self {
        if !self.is_outdated {
            return self;
        }
        Self {
            ring: Vec::new(),
            retired_replicas: Vec::new(),
            is_ring_complete: false,
            replica_count: 0,
            active_daemon_count: 0,
            active_non_voter_count: 0,
            host_list_mismatch: None,
            daemons: Vec::new(),
            ..self
        }
    }

    /// Counts the active daemons that the cluster's host list names.
    pub fn count_active_hosts(&self) -> usize {
        self.active_daemon_count.saturating_sub(self.active_non_voter_count)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    /// The refusing daemon does not list a majority of the refused daemon's `hosts`.
    OtherCluster,
    /// The daemons differ in their [`Settings`](crate::Settings).
    OtherSettings,
    /// A running daemon at another address has the name.
    DuplicateName,
    /// Another running daemon has the address.
    DuplicateAddress,
    /// The cluster has the name at another address, and has not yet removed that daemon.
    NameInUse,
    /// The cluster has `MAX_DAEMON_COUNT` daemons.
    DaemonLimit,
    /// The refused daemon's build does not support the protocol version that the other one uses.
    UnsupportedVersion,
}

/// A request for admission that was refused.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Refusal {
    /// Whether `daemon` refused this daemon, rather than the reverse.
    pub is_received: bool,
    pub daemon: String,
    pub address: SocketAddr,
    pub reason: RefusalReason,
}

impl fmt::Display for RefusalReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::OtherCluster => "hosts lists another cluster, because most names or addresses differ, or one of the two daemons has not resolved them yet",
            Self::OtherSettings => "a setting that must be equal on all daemons differs",
            Self::DuplicateName => "two running daemons have the same name",
            Self::DuplicateAddress => "two running daemons have the same address",
            Self::NameInUse => "the cluster has a daemon with that name at another address",
            Self::UnsupportedVersion => "the refused daemon's build does not support the cluster's protocol_version",
            Self::DaemonLimit => "the cluster has the maximum number of daemons",
        })
    }
}

/// One line, with the control characters of `daemon` escaped.
impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { daemon, address, reason, .. } = self;
        let action = if self.is_received { "refused by" } else { "refused" };
        write!(formatter, "{action} {} at {address}: {reason}", daemon.escape_debug())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostListMismatch {
    pub daemon_count: usize,
    /// The names of the first few.
    pub daemons: Vec<String>,
}

/// A group with a member on this daemon.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub name: String,
    /// Names of all members, on any daemon.
    pub members: Vec<String>,
    pub local_member_count: usize,
    /// Messages to the group since this daemon has had a member.
    pub message_count: u64,
}

/// A group's name, and its messages per second.
pub type GroupRate = (String, f32);

/// One page of a daemon's groups, which are in descending order of their rates.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GroupTraffic {
    pub sent: Vec<GroupRate>,
    pub received: Vec<GroupRate>,
    #[serde(default)]
    pub page_count: usize,
    /// Whether the daemon had too many groups to count all.
    #[serde(default)]
    pub is_incomplete: bool,
}

/// Totals since the node was created, and current sizes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    pub malformed_datagram_count: u64,
    pub token_retransmission_count: u64,
    /// Datagrams of log entries that were sent in answer to a repair request.
    pub entry_retransmission_count: u64,
    /// Datagrams that were sent again on a channel between a leaf and its upstream.
    pub channel_retransmission_count: u64,
    /// Token visits at which backpressure held back client records.
    pub throttled_visit_count: u64,
    /// Records of the log that this replica has applied. One can have many descriptors.
    pub applied_record_count: u64,
    /// The items that those have created.
    pub applied_item_count: u64,
    /// Payloads that were pushed, once for each recipient.
    pub payload_push_count: u64,
    /// Requests for a payload that no push had brought in time.
    pub payload_fetch_count: u64,
    /// Batches of payloads that were sent to a further backup, because one was late.
    pub backup_bypass_count: u64,
    /// Ring changes in the cluster that this daemon has seen.
    pub reformation_count: u64,
    /// Suspensions in the cluster that this daemon has seen.
    pub suspension_count: u64,
    /// Requests of local clients that were unconfirmed when this daemon left its generation.
    pub discarded_request_count: u64,
    /// Joins of local clients that `max_group_table_bytes` has refused.
    pub group_table_refusal_count: u64,
    /// Current size of the cluster's group table, if this daemon holds it.
    pub group_table_bytes: u64,
    /// Refusals of an admission that this daemon has sent or received, including repeated ones.
    pub admission_refusal_count: u64,
    /// Current cost of unordered client requests.
    pub send_buffer_bytes: u64,
    /// Current size of the ring log.
    pub log_bytes: u64,
    /// Current size of the items that some daemon has not acknowledged.
    pub retained_bytes: u64,
    /// Current number of payloads outside the log that this replica stores.
    pub stored_payload_count: u64,
    /// Current size of this daemon's part of the history.
    pub history_bytes: u64,
    /// How far back that part reaches, if there is one.
    pub history_reach_ms: Option<u64>,
    /// Segments of the history that were discarded early, for the limit of its memory.
    pub history_eviction_count: u64,
    /// Bytes of the history that were sent for replays and copies, and that were copied from other daemons.
    pub history_sent_bytes: u64,
    pub history_copied_bytes: u64,
    /// Messages that replays have read for local clients.
    pub replayed_message_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReformationReason {
    /// The generation's first ring.
    Founding,
    /// Daemons were promoted to reach `ring_size`, or to spread the ring over failure domains, or a non-voter left it.
    Promotion,
    /// The token stopped, and the removed members did not answer.
    TokenTimeout,
    /// The token could not reach the removed member from its predecessor.
    BrokenLink,
    /// The removed member is stopping gracefully.
    GracefulStop,
    /// The removed member lost many datagrams. Check its link, its MTU and multicast routing.
    PacketLoss,
    /// The removed member was far later than the others, or stopped applying the log.
    SlowMember,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SuspensionReason {
    /// Its upstream heard nothing for `suspicion_timeout`.
    Silent,
    /// It answers, but no full-size datagram reaches it, or none from it arrives. Check the path MTU.
    LargeDatagramsLost,
    /// It acknowledges items too slowly.
    Lagging,
    /// A reformation excluded it.
    ExcludedFromRing,
    /// Its upstream cannot get the payload of its next message from any replica.
    PayloadUnavailable,
    /// It is behind but advances, and the quorum needs it. This replaces the reason of an earlier suspension.
    CatchingUp,
}

/// Why a replica outside the ring has become a leaf again, without a suspension.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DemotionReason {
    /// Its reports do not arrive.
    Unresponsive,
    /// Its acknowledgements are late, or its pings: see [`Event::SlowReplica`].
    Slow,
    /// It applies the log too slowly.
    Lagging,
    /// `hosts` has ceased to list it.
    Retired,
    /// The cluster has more than `replica_count` replicas.
    Surplus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RemovalReason {
    GracefulStop,
    Restart,
    RemovalTimeout,
    RetentionLimit,
    /// This replica's sequencer differed from those of most ring members.
    Diverged,
    /// Such a replica served this daemon.
    UpstreamDiverged,
    /// No daemon can supply the payload of its next message.
    PayloadLost,
}

/// An occurrence that an operator may need to know of. Every daemon reports the cluster-wide ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Reformation {
        ring_epoch: u64,
        reason: ReformationReason,
        added: Vec<String>,
        removed: Vec<String>,
    },
    Suspension {
        daemon: String,
        reason: SuspensionReason,
    },
    Resumption {
        daemon: String,
    },
    Demotion {
        daemon: String,
        reason: DemotionReason,
    },
    /// The leader takes the role from a replica whose `score` is above `threshold`. Only the leader reports it.
    SlowReplica {
        daemon: String,
        score: u32,
        threshold: u32,
        /// The inputs of the score: the mean excess delay of the replica's pings, and their loss.
        delay_us: u32,
        loss_permille: u16,
    },
    Removal {
        daemon: String,
        reason: RemovalReason,
    },
    /// This daemon was admitted to a generation.
    Admission {
        generation: u64,
    },
    /// This daemon left its generation and searches for one again.
    GenerationAbandoned {
        generation: u64,
        was_removed: bool,
    },
    QuorumChange {
        has_quorum: bool,
    },
    /// The cluster adopted another host list.
    HostListChange {
        host_count: usize,
    },
    /// The daemon at `peer` has another value for the configuration key `field`.
    ConfigMismatch {
        peer: SocketAddr,
        field: String,
        local_value: String,
        peer_value: String,
    },
    /// This process lacks state that it had earlier, as after a restore of a memory snapshot. It leaves its generation.
    StateRollback,
    /// This replica's sequencer differs from those of at least half of the ring. It leaves its generation.
    StateDivergence,
    /// Reported on both daemons, and again once per minute while it persists.
    Refusal(Refusal),
    /// Multicast entries do not arrive, so the ring uses unicast until its next reformation.
    MulticastFallback,
    /// Nothing is ordered, because the ring cannot verify its quorum before the lease expires. Only the leader reports it.
    SlowRing {
        lease_ms: u64,
    },
    /// This daemon now runs by these settings of its cluster.
    SettingsChange(DynamicSettings),
    /// This daemon has measured what its path to `peer` passes.
    PathLimit {
        peer: SocketAddr,
        limit: DatagramLimit,
    },
    /// See [`Status::datagram_limit`].
    DatagramLimitChange(DatagramLimit),
    /// An upstream has omitted or changed an item for this daemon. It leaves its generation.
    UpstreamDivergence,
    /// A record, an entry or an item on this daemon differs from its checksum. This daemon leaves its generation.
    ChecksumMismatch,
    /// No term starts for up to `wait_s`, because the wall clocks of two hosts differ, and too few hosts are active to
    /// outvote either. Reported once per minute while a candidate waits.
    ClockSkew {
        behind: String,
        ahead: String,
        wait_s: u64,
    },
    /// This daemon exits with messages of one shard of the history that no other daemon has copied.
    HistoryAbandonment {
        first_position: u64,
        last_position: u64,
        message_count: u64,
    },
    /// A client of `daemon` has got `slow_reader` during a stop of the cluster. At protocol version 8, only that daemon
    /// reports it, in any stop.
    BacklogLoss {
        daemon: String,
    },
}
