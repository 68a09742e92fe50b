//! The format in which a learner receives the sequencer. [`Export`] adds the groups.
//!
//! The structs here define the order and the content of the encoding, whatever the layout in memory. The compiler
//! requires each field to be listed. A field that a later version adds is skipped here, and follows in that version only.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::subscriptions::export::EXPORTED_SUBSCRIPTIONS_VERSION;
use super::*;
use crate::VersionRange;
use crate::format::connection_record::TRACKED_LEAVE_VERSION;
use crate::format::datagram::Identity;
use crate::format::host_list::HostListRecord;
use crate::format::messages::safe_offer::SAFE_OFFER_VERSION;
use crate::format::version::decode_versioned;

#[derive(Serialize, Deserialize)]
#[serde(remote = "Sequencer")]
struct SequencerFormat {
    generation: u64,
    position: u64,
    last_message_position: u64,
    settings: GenerationSettings,
    hosts: HostList,
    previous_hosts: Option<HostList>,
    host_list_users: Vec<HostListUsers>,
    has_quorum: bool,
    continuity: Continuity,
    voter_count: usize,
    non_voting_members: NonVotingMembers,
    readiness: Readiness,
    ring: RingState,
    ring_members: Vec<u64>,
    daemons: Vec<Option<Daemon>>,
    #[serde(skip)]
    slots_by_incarnation: HashMap<u64, Slot>,
    #[serde(skip)]
    slots_by_name: HashMap<String, Slot>,
    all_daemons: DaemonSet,
    suspended_daemons: DaemonSet,
    waiting_daemons: DaemonSet,
    acked_positions: Vec<u64>,
    position_sums: Vec<u64>,
    acked_floor: u64,
    change_position: u64,
    attachment_count: u64,
    replicas: Replicas,
    #[serde(skip)]
    is_topology_stale: bool,
    removals: VecDeque<Removal>,
    forgotten_removal_position: u64,
    #[serde(skip)]
    groups: GroupTable<Group>,
    #[serde(skip)]
    connections: Connections,
    group_indexes: GroupIndexes,
    departures: Departures,
    suspended_member_slots: DaemonSet,
    group_table_bytes: u64,
    group_table_checksum: u32,
    #[serde(skip)]
    has_corrupt_group: bool,
    #[serde(skip)]
    export: Option<Export>,
    large_groups: LargeGroups,
    subscriptions: Subscriptions,
    outcomes: Outcomes,
    #[serde(skip)]
    leaves: Leaves,
    safe: SafeMessages,
    tail_decision: TailDecision,
    confirmation_rounds: ConfirmationRounds,
    stops: Stops,
    digest: Digest,
    checkpoints: Checkpoints,
    #[serde(skip)]
    effects: Effects,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Daemon")]
struct DaemonFormat {
    identity: Identity,
    admitted_position: u64,
    is_confirmed: bool,
    is_configured: bool,
    is_host_list_checked: bool,
    pending_removal: Option<RemovalReason>,
    upstream: u64,
    upstream_slot: Slot,
    replica_position: u64,
    replica_end_position: Option<u64>,
    feed: Option<Feed>,
    failed_feeders: Vec<u64>,
    attachment_number: u64,
    is_suspect: bool,
    failure_count: u32,
    was_late: bool,
    ack_count: u64,
    next_origin_seq: u64,
    descriptor_end_seq: u64,
    origin_checksum: u32,
    consumed_position: u64,
    #[serde(with = "serde_bytes")]
    partial_body: Vec<u8>,
    partial_start: Option<(u64, u32)>,
    proposed_hosts: Option<HostListRecord>,
    send_delay_ms: u32,
}

macro_rules! use_format {
    ($type:ty, $format:ty) => {
        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                <$format>::serialize(self, serializer)
            }
        }

        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <$format>::deserialize(deserializer)
            }
        }
    };
}

const _: () = assert!(SAFE_OFFER_VERSION == TRACKED_LEAVE_VERSION, "one suffix has the state of both");
const _: () = assert!(SAFE_OFFER_VERSION == EXPORTED_SUBSCRIPTIONS_VERSION, "that suffix also has the checksum");

use_format!(Sequencer, SequencerFormat);
use_format!(Daemon, DaemonFormat);

impl Sequencer {
    /// Returns the generation's protocol version, and the state in the format of that version. Every daemon supports it.
    pub fn encode_snapshot(&self) -> Vec<u8> {
        let version = self.get_settings().protocol_version;
        let mut output = vec![version];
        if version >= SAFE_OFFER_VERSION {
            let state = (self, &self.safe.held_ids, &self.leaves, self.subscriptions.find_exported_checksum());
            append_versioned(&mut output, version, &state);
        } else {
            append_versioned(&mut output, version, self);
        }
        output
    }

    /// The result still needs [`Self::take_groups`] and [`Self::index_subscriptions`].
    pub fn decode_snapshot(bytes: &[u8], supported_versions: VersionRange) -> Result<Self, Malformed> {
        let (&version, state) =
            bytes.split_first().filter(|&(&version, _)| supported_versions.contains(version)).ok_or(Malformed)?;
        let versions = VersionRange { min: version, max: version };
        let (mut sequencer, held_ids, leaves, expected_checksum): (Self, _, _, _) = match version >= SAFE_OFFER_VERSION
        {
            true => decode_versioned(state, versions)?,
            false => (decode_versioned(state, versions)?, Default::default(), Default::default(), None),
        };
        (sequencer.safe.held_ids, sequencer.leaves) = (held_ids, leaves);
        sequencer.subscriptions.expected_checksum = expected_checksum;
        sequencer.rebuild_indexes();
        Ok(sequencer)
    }

    fn rebuild_indexes(&mut self) {
        self.outcomes.rebuild_index();
        self.leaves.rebuild_index();
        for (slot, daemon) in (0..).zip(&self.daemons) {
            let Some(Daemon { identity, .. }) = daemon else { continue };
            self.slots_by_incarnation.insert(identity.incarnation, slot);
            self.slots_by_name.insert(identity.name.clone(), slot);
        }
    }
}
