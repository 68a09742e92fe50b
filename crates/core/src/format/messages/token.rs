//! The token, and the reports that it collects from the members.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::change_requests::ChangeRequests;
use super::load::Load;
use super::log::RecordPrefix;
use crate::base::daemon_set::{DaemonSet, Slot};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Token {
    /// Counts passes within the epoch, from 1. It identifies duplicates.
    pub hop: u64,
    /// The last assigned sequence number.
    pub seq: u64,
    pub commit_seq: u64,
    /// The `aru` of the latest holders, oldest first. It starts empty in each epoch.
    pub arus: SmallVec<[u64; 8]>,
    /// By member index, the forwarded records that have been ordered.
    pub ordered_prefixes: BTreeMap<u16, RecordPrefix>,
    /// Entry bytes of the last rotation.
    pub rotation_bytes: usize,
    /// The records that waited at all members at their last visits. A member's share of the window follows its part.
    pub backlog_bytes: usize,
    /// The leaves to which the members also send their entries. The leader sets this.
    pub learners: Vec<Slot>,
    /// The members keep the entries after this one, to repair the gaps of `learners`. The leader sets this.
    pub pinned_seq: Option<u64>,
    /// From this rotation's holders so far.
    pub change_requests: ChangeRequests,
    /// Consecutive holders that found every entry committed and had nothing to do.
    pub idle_hop_count: usize,
    /// How long the leader held the token before this rotation.
    pub hold: Duration,
    /// Set for the rest of the epoch once multicast has failed.
    pub is_multicast_disabled: bool,
    /// The reports of this rotation's holders so far.
    pub partial_summary: Option<Summary>,
    /// The reports of all members in the previous rotation.
    pub summary: Option<Summary>,
    pub lease: LeaseState,
}

/// The quorum lease, as the leader has written it for this rotation, and the members' additions. See `replica::lease`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LeaseState {
    /// Of the lease on a quorum, and of the one on every host.
    pub remaining_time: Duration,
    pub all_hosts_remaining_time: Duration,
    /// Identifies the host list of that quorum, and the timeout of its lease.
    pub lease_digest: u64,
    /// Whether the lease ends early, because the ring could run on non-voters alone.
    pub is_reduced: bool,
    /// Whether the quorum depends on new voters.
    pub is_waiting: bool,
    pub round: u64,
    /// The daemons that have echoed `round` or the one before it.
    pub echoes: DaemonSet,
    /// In the first rotation of a round: the final `echoes` of the previous one, and the age of the oldest round in them.
    pub previous_echoes: Option<(DaemonSet, Duration)>,
    /// The lowest position of the holders' sequencers. A slot identifies only a daemon that was admitted by then.
    pub position: u64,
    /// The longest time that a holder's clock may have omitted since its previous visit.
    pub omitted_time: Duration,
}

/// One member's report, or the combination of several.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    /// A member's progress is its `aru`, or its last applied entry while it is behind in applying them.
    /// The pair ends with the index of the member.
    pub min_progress: (u64, u16),
    pub max_progress_seq: u64,
    /// See `Ring::max_member_delay`.
    pub max_delay_us: u32,
    pub min_receive_buffer_bytes: usize,
    /// The sum of the hops' delays without queueing: the part of a rotation that no reduction of load can remove.
    pub path_delay_us: u32,
    pub load: Load,
}

impl Summary {
    pub fn merge(self, other: Summary) -> Summary {
        Summary {
            min_progress: self.min_progress.min(other.min_progress),
            max_progress_seq: self.max_progress_seq.max(other.max_progress_seq),
            max_delay_us: self.max_delay_us.max(other.max_delay_us),
            min_receive_buffer_bytes: self.min_receive_buffer_bytes.min(other.min_receive_buffer_bytes),
            path_delay_us: self.path_delay_us.saturating_add(other.path_delay_us),
            load: self.load.merge(other.load),
        }
    }
}
