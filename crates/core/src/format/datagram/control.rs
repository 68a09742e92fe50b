//! Control messages. Each is idempotent, and whoever needs an answer repeats the request.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{DatagramLimit, ProbeTag, Suffix};
use crate::Settings;
use crate::base::daemon_set::DaemonSet;
use crate::format::cpu_metrics::CpuMetrics;
use crate::format::dynamic_settings::{SettingsProposal, TimeoutRaise};
use crate::format::messages::admission::{Claim, GenerationReply, JoinRequest, RefusalReply, RivalMessage};
use crate::format::messages::history::HistoryMessage;
use crate::format::messages::item_recovery::{ItemChunk, ItemRequest};
use crate::format::messages::log::{ForwardedRecords, MissingFragments, Shortcut};
use crate::format::messages::origin::OriginMessage;
use crate::format::messages::probes::{CheckMessage, LatenessReport, Ping, QueueProbe, RoundQuery};
use crate::format::messages::reformation::{ReformationMessage, WitnessRequest};
use crate::format::messages::safe_offer::{SafeOffer, SafeReceipt};
use crate::format::messages::tail_exchange::{LogReply, LogRequest};
use crate::format::messages::token::Token;
use crate::format::record::StopReport;
use crate::format::ring_config::RingConfig;
use crate::format::tail::TailVote;

/// What a daemon states about itself when it asks for admission.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub name: String,
    pub incarnation: u64,
    /// See [`JoinRequest::process_id`].
    pub process_id: u64,
    pub address: SocketAddr,
    pub failure_domain: String,
    /// See [`Config::has_own_entry`](crate::Config::has_own_entry).
    pub has_own_entry: bool,
    pub hosts_digest: u64,
    /// The `origin_seq` of the incarnation's first record.
    pub first_origin_seq: u64,
    /// Its connection ids count up from about this one.
    pub first_connection_id: u64,
    pub is_leaf_only: bool,
    /// The sequencer clears it while `hosts` lists the daemon, and for good, so that a retired host hands its role over.
    pub is_replica_eligible: bool,
    pub has_access_rules: bool,
    /// The position in the [`Control::Offer`] that this incarnation answers. It proves that the request is fresh.
    pub offer_position: u64,
    /// The highest fencing token that the daemon has learned in earlier incarnations.
    pub highest_token: u64,
    /// See [`Tuning::max_lease`](crate::Tuning::max_lease).
    pub max_lease: Duration,
    pub tail_vote: Box<TailVote>,
    /// The process has been in no other generation since this position. The sequencer lowers it to that of the admission.
    pub presence_position: u64,
    pub proposal: SettingsProposal,
    /// What the daemon's paths pass.
    pub datagram_limit: DatagramLimit,
}

#[cfg(test)]
impl Identity {
    pub fn build_for_test(incarnation: u64) -> Self {
        Self {
            name: format!("daemon{incarnation}"),
            incarnation,
            process_id: incarnation,
            address: ([192, 0, 2, incarnation as u8], 4803).into(),
            failure_domain: String::new(),
            has_own_entry: true,
            hosts_digest: 0,
            first_origin_seq: 0,
            first_connection_id: 0,
            is_leaf_only: false,
            is_replica_eligible: false,
            has_access_rules: false,
            offer_position: 0,
            highest_token: 0,
            max_lease: crate::Tuning::default().max_lease,
            tail_vote: Box::default(),
            presence_position: u64::MAX,
            proposal: Default::default(),
            datagram_limit: DatagramLimit::default(),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ProbeOptions {
    /// Whether the probe answers a [`Control::HostListRequest`], and has every entry of `hosts` instead of a sample.
    pub has_all_hosts: bool,
    /// Whether referrals to ring members have brought no offer, so that a follower is to make one.
    pub accepts_follower: bool,
    /// The digest of the sender's `previous_hosts`. A founding vote with one counts only for a founder with the same.
    pub previous_hosts_digest: Option<u64>,
    /// Whether the sender of a founding vote has a veto, from a host that the receiver may not reach.
    pub has_veto: bool,
    /// Whether the sender of a founding vote has probed the receiver's `silent_hosts`.
    pub has_surveyed: bool,
}

/// What the sender of a founding vote knows of an earlier generation. The default delays no founding.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct VoterState {
    /// Whether it has a [`GenerationRecord`](crate::GenerationRecord).
    pub has_record: bool,
    /// Whether its process has neither found one on its machine nor been in a generation.
    pub may_have_moved: bool,
    /// Whether a generation that has lost its quorum at the start of that process can still exist.
    pub is_recently_started: bool,
}

/// What a daemon without a generation states in its answer to a probe.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SearchState {
    /// The length of its `hosts`.
    pub host_count: usize,
    /// Whether it has the votes to found a generation.
    pub is_founding: bool,
}

/// From a leaf that is suspended, or has lost contact with its upstream.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ReattachRequest {
    pub generation: u64,
    pub incarnation: u64,
    pub address: SocketAddr,
    /// That of the leaf's last item.
    pub position: u64,
    /// The number of the leaf's attachment, if it still hears that upstream. The request then ends no later attachment,
    /// because it can have waited in the leaf's uplink since before that began.
    pub attachment_number: Option<u64>,
    pub is_forwarded: bool,
    /// Whether earlier requests have not helped, so that any replica that hears the leaf is to take it.
    pub is_repeated: bool,
    /// Whether the leaf's data is queued at a slow link, or for its clients. A move would repeat that data.
    pub is_transferring: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Control {
    /// Asks for a generation. A founding vote also allows the receiver to count the sender when it founds one.
    Probe {
        join_request: JoinRequest,
        settings: Settings,
        is_founding_vote: bool,
        options: Suffix<ProbeOptions>,
        /// See [`Tuning::max_founding_version`](crate::Tuning::max_founding_version).
        max_founding_version: Suffix<u8>,
        /// Present in a founding vote.
        voter_state: Suffix<Option<VoterState>>,
    },
    /// Answers a probe: the sender has no generation either.
    Searching {
        name: String,
        hosts_digest: u64,
        state: Suffix<SearchState>,
        /// Present in the reply to a founding vote: the indexes in `hosts` that the voter is to probe.
        silent_hosts: Suffix<Option<DaemonSet>>,
        max_founding_version: Suffix<u8>,
    },
    Refusal(RefusalReply),
    /// From a ring member to the daemon whose name or address a joining daemon uses.
    Claim(Claim),
    /// That daemon's answer, which proves that it still runs.
    Denial(Claim),
    /// A leaf's answer to a probe: the address of a ring member.
    Redirect(SocketAddr),
    /// A ring member's answer to a probe.
    Offer {
        generation: u64,
        position: u64,
    },
    Join {
        generation: u64,
        identity: Box<Identity>,
        join_request: JoinRequest,
        settings: Settings,
    },
    /// Answers a join. Unless it is refused, the admission is under way or waits for a [`Control::Claim`].
    JoinReply {
        incarnation: u64,
        is_refused: bool,
    },
    Reattach(ReattachRequest),
    /// The receiver's incarnation is no longer in the generation.
    Removed {
        incarnation: u64,
        /// Whether the sender is a member of a ring that has completed a rotation, and so needs no former member.
        has_ring_rotated: bool,
    },
    /// A message within one ring epoch, from the member at `sender_index`.
    Ring {
        generation: u64,
        epoch: u32,
        sender_index: u16,
        message: RingMessage,
    },
    /// The result of a reformation. It also answers any message of an earlier epoch.
    Decided(RingConfig),
    /// From a stopping leaf to its upstream.
    Stopping(StopReport),
    /// Answers a datagram for an earlier incarnation: the sender is now in this generation, which has had a quorum.
    /// A ring member of another generation must verify its own quorum again.
    ActiveGeneration(u64),
    /// Answers a [`Control::Reattach`]: the generation has a quorum, and will either serve or remove this incarnation.
    Admitted {
        incarnation: u64,
    },
    Ping(Ping),
    /// From a replica to the leader.
    LatenessReport {
        incarnation: u64,
        lateness: LatenessReport,
    },
    /// Answers a probe or a join whose sample of `hosts` does not show whether the sender belongs to this cluster.
    HostListRequest,
    /// Fills a datagram. A searching daemon returns it as a reply.
    PathProbe {
        is_reply: bool,
        #[serde(with = "serde_bytes")]
        padding: Vec<u8>,
    },
    /// Asks for founding votes. A majority of the hosts answers the sender, which is at `index` of `hosts`.
    Candidacy {
        index: usize,
        hosts_digest: u64,
    },
    PromotionCheck(CheckMessage),
    Witness(Box<WitnessRequest>),
    Origin(OriginMessage),
    /// To a replica without a working ring, from a daemon without a working upstream.
    ItemRequest(ItemRequest),
    ItemChunk(ItemChunk),
    QueueProbe(QueueProbe),
    /// Measures a [`DatagramLimit`].
    LimitProbe {
        tag: ProbeTag,
        #[serde(with = "serde_bytes")]
        padding: Vec<u8>,
    },
    LimitReply(ProbeTag),
    /// From a leaf to its upstream.
    RaiseTimeout(TimeoutRaise),
    /// From an upstream to a leaf that waits for a payload.
    RoundQuery(RoundQuery),
    RoundReply(RoundQuery),
    /// Asks whether the receiver is in another generation than the sender. `position` is that of the sender's last item.
    GenerationQuery {
        generation: u64,
        incarnation: u64,
        position: u64,
    },
    OtherGeneration(Box<GenerationReply>),
    /// From any daemon to the leader.
    CpuReport {
        incarnation: u64,
        metrics: CpuMetrics,
    },
    Rival(RivalMessage),
    Shortcut(Shortcut),
    History {
        generation: u64,
        message: HistoryMessage,
    },
    /// From a daemon whose generation has at least protocol version 9, and no working ring.
    LogRequest(LogRequest),
    LogReply(Box<LogReply>),
    /// From a follower whose generation has at least protocol version 9.
    SafeOffer(SafeOffer),
    SafeReceipt(SafeReceipt),
    /// From a daemon whose generation has at least protocol version 9, and was replaced. A replica with a quorum replies.
    NonVoterQuery {
        incarnation: u64,
    },
    NonVoterReply {
        incarnation: u64,
        addresses: Vec<SocketAddr>,
    },
}

impl Control {
    /// Returns the result of `build` for the padding with which its datagram has `datagram_bytes`.
    pub fn build_padded(datagram_bytes: usize, build: impl Fn(Vec<u8>) -> Self) -> Self {
        // The datagram's kind takes one byte.
        let (body_bytes, mut encoded) = (datagram_bytes - 1, Vec::new());
        super::append_encoded(&mut encoded, &build(vec![0; body_bytes]));
        build(vec![0; 2 * body_bytes - encoded.len()])
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RingMessage {
    Token(Box<Token>),
    /// Acknowledges the token up to `hop`, and announces `commit_seq`. `aru` is a direct acknowledgement, or zero.
    Progress {
        hop: u64,
        commit_seq: u64,
        aru: u64,
    },
    ForwardedRecords(ForwardedRecords),
    /// Asks the leader to release an idle token.
    TokenRequest,
    /// The sender has just returned from a stall of this length. It counts in any epoch.
    Stall(std::time::Duration),
    RepairRequest(Vec<MissingFragments>),
    /// Provokes a [`Control::Decided`] from a daemon in a later epoch.
    EpochQuery,
    Reformation(ReformationMessage),
    /// From a former member. A member replies once the token of this epoch has completed a rotation.
    RotationQuery,
    RotationReply,
}
