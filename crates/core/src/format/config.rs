//! The parameters of one node.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::format::membership_cost::DEFAULT_GROUP_TABLE_BYTES;
use crate::{SUPPORTED_VERSIONS, Time, VersionRange};

/// Parameters that are equal on all daemons of a generation. A daemon that differs is not admitted, except in the
/// [`DynamicSettings`](crate::DynamicSettings), for which it takes the generation's values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Number of daemons that circulate the token. [`Settings::FLAT_RING`] selects all of them.
    pub ring_size: usize,
    /// Number of consecutive ring members that hold an entry before it is committed.
    pub commit_copies: usize,
    /// Silence after which a daemon is suspended, or the ring reforms.
    pub suspicion_timeout: Duration,
    /// Time without progress after which a suspended daemon is removed.
    pub removal_timeout: Duration,
    /// Largest datagram that the node emits, before the I/O layer adds its envelope. At least 512.
    pub max_datagram_bytes: usize,
    /// Selects the encodings and the sequencer's behavior. It is one of [`Tuning::supported_versions`].
    pub protocol_version: u8,
}

impl Settings {
    /// The value of `ring_size` that puts every daemon on the ring.
    pub const FLAT_RING: usize = usize::MAX;
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            ring_size: 9,
            commit_copies: 5,
            suspicion_timeout: Duration::from_millis(100),
            removal_timeout: Duration::from_secs(10),
            max_datagram_bytes: 1400,
            protocol_version: SUPPORTED_VERSIONS.max,
        }
    }
}

/// Parameters that may differ between daemons.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// Bytes of unordered client requests above which [`Node::is_send_buffer_full`](crate::Node) holds.
    pub send_buffer_bytes: usize,
    /// Bytes that a ring member retains for suspended daemons before it removes the one that lags most.
    pub retention_bytes: usize,
    /// How long a daemon keeps the messages in its part of the history.
    pub history_duration: Duration,
    /// The limit of that part. It shrinks as `retention_bytes` or the caller's receive budget fills.
    pub history_bytes: usize,
    /// Divides the history's rates and sizes, so that a simulation reaches those limits with few messages. A daemon has 1.
    pub history_scale_factor: u32,
    /// Most group memberships of all local clients together.
    pub max_membership_count: usize,
    /// Size of the cluster's group table beyond which the joins of local clients are refused.
    pub max_group_table_bytes: u64,
    /// The number of replicas, with the ring members, while this daemon leads the ring. `None` is automatic.
    pub replica_count: Option<usize>,
    /// The longest lease of an election that this daemon allows. The cluster allows what a majority of the hosts does.
    pub max_lease: Duration,
    /// A lease that may be in use although it exceeds `max_lease`, as after a decrease. The daemon states it at each
    /// admission, so that a new generation waits for it, and states `max_lease` once that has a quorum.
    pub earlier_max_lease: Duration,
    /// Whether this daemon stays a leaf, unless it founds a generation and no other can replace it.
    pub is_leaf_only: bool,
    /// Whether this daemon may be a follower although `hosts` does not list it.
    pub is_replica_eligible: bool,
    /// Whether the daemon's file has `access`. A generation can require that.
    pub has_access_rules: bool,
    /// Payload bytes that the UDP socket can queue. The ring's window adapts to the smallest value among its members.
    pub receive_buffer_bytes: usize,
    /// Least average time between two batches that a ring member sends to any of its leaves. It grows under load.
    pub stream_batch_spacing: Duration,
    /// Whether a token holder passes the token before it has sent its entries to every member.
    pub is_accelerated: bool,
    /// Where a token holder sends its entries instead of to each member. Repair always uses unicast.
    pub multicast_address: Option<SocketAddr>,
    /// The value of `suspicion_timeout` before a decrease that the cluster may not have completed, or zero.
    pub previous_suspicion_timeout: Duration,
    /// Until this time on the caller's clock, a ring may count an earlier process of this daemon under a lease that exceeds
    /// [`Config::get_lease_limit`]. The node neither founds nor joins a generation before it.
    pub inherited_lease_end: Time,
    /// The last [`Node::get_presence`](crate::Node::get_presence) of the process that directly precedes this one. Without
    /// it, the daemon counts for quorum only once a majority of the hosts has consumed its admission.
    pub inherited_presence: Option<GenerationRecord>,
    /// Whether this process has removed a record of its daemon from this machine, even one that it could not inherit.
    pub has_removed_record: bool,
    /// The [`Node::get_process_id`](crate::Node::get_process_id) of an earlier process that has provably ended. This process
    /// then replaces that one at any address, without waiting for its removal.
    pub ended_process_id: Option<u64>,
    /// [`SUPPORTED_VERSIONS`], except in tests of an upgrade.
    pub supported_versions: VersionRange,
    /// This daemon allows a new generation to start at this version, or at [`Settings::protocol_version`] if that is higher.
    /// A founder selects the highest version that every daemon which it has heard allows, or its last one if a majority
    /// of the hosts allows that.
    pub max_founding_version: u8,
    /// That of the last generation in which this daemon has seen a quorum, or `u8::MAX`. It limits `max_founding_version`.
    /// The node updates it. See [`Node::get_last_protocol_version`](crate::Node::get_last_protocol_version).
    pub last_protocol_version: u8,
}

impl Tuning {
    /// Applies `history_scale_factor` to a constant size of the history.
    #[inline]
    pub fn scale_size(&self, byte_count: usize) -> usize {
        byte_count.div_ceil(self.history_scale_factor as usize)
    }

    /// Applies `history_scale_factor` to a constant rate of the history.
    #[inline]
    pub fn scale_rate(&self, bytes_per_second: u64) -> u64 {
        bytes_per_second.div_ceil(self.history_scale_factor.into())
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            send_buffer_bytes: 4 << 20,
            retention_bytes: 256 << 20,
            history_duration: Duration::from_secs(60),
            history_bytes: 512 << 20,
            history_scale_factor: 1,
            max_membership_count: 1_000_000,
            max_group_table_bytes: DEFAULT_GROUP_TABLE_BYTES,
            replica_count: None,
            max_lease: Duration::from_secs(5),
            earlier_max_lease: Duration::ZERO,
            is_leaf_only: false,
            is_replica_eligible: false,
            has_access_rules: false,
            receive_buffer_bytes: 4 << 20,
            stream_batch_spacing: Duration::from_micros(20),
            is_accelerated: true,
            multicast_address: None,
            previous_suspicion_timeout: Duration::ZERO,
            inherited_lease_end: Time(0),
            inherited_presence: None,
            has_removed_record: false,
            ended_process_id: None,
            supported_versions: SUPPORTED_VERSIONS,
            max_founding_version: 0,
            last_protocol_version: u8::MAX,
        }
    }
}

/// A configured daemon. Only these count for quorum.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    pub name: String,
    /// `None` while its host name does not resolve.
    pub address: Option<SocketAddr>,
}

/// Everything that a [`Node`](crate::Node) needs to start.
#[derive(Clone, Debug)]
pub struct Config {
    /// This daemon's name. A daemon that `hosts` does not list is admitted but does not count for quorum.
    pub name: String,
    /// The address that other daemons send to, and the source address of this daemon's datagrams.
    pub address: SocketAddr,
    /// Ring members are spread over these labels. Empty if there is none.
    pub failure_domain: String,
    /// Not empty, with distinct names, in any order.
    pub hosts: Vec<Host>,
    /// The value of `hosts` before a change of several names, or empty. A generation that this node founds needs a
    /// majority of both lists to start ordering.
    pub previous_hosts: Vec<Host>,
    pub settings: Settings,
    pub tuning: Tuning,
    /// The first value of each sequence number and position in a generation that this node founds.
    /// Zero, except in tests of counter overflow.
    pub initial_counter: u64,
    /// Makes the order of the groups in a transfer reproducible. `None`, which selects a random seed, except in simulations.
    pub hash_seed: Option<u64>,
}

impl Config {
    /// Whether `hosts` or `previous_hosts` lists this daemon.
    pub fn has_own_entry(&self) -> bool {
        self.hosts.iter().chain(&self.previous_hosts).any(|host| host.name == self.name)
    }
}

/// States that a daemon has been in no other generation since `position` of `generation`, except in one that `generation`
/// has replaced. See `sequencer/membership/continuity.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GenerationRecord {
    pub generation: u64,
    pub position: u64,
    /// After a stop, for how long other daemons still keep that generation without a quorum. They may only be
    /// paused, so the next process supports no founding beside a silent host for this time.
    pub founding_delay: Duration,
}

impl GenerationRecord {
    pub(crate) fn new(generation: u64, position: u64) -> Self {
        Self { generation, position, founding_delay: Duration::ZERO }
    }
}
