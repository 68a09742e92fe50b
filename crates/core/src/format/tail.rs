//! What daemons state and decide about a *tail*: the safe messages that they deliver after the loss of their generation.
//!
//! A safe message is released only once every active daemon holds it and has consumed the last *change*, which is a
//! suspension, a resumption, a removal or the return of the quorum. A message's id is the position of its payload.

use serde::{Deserialize, Serialize};

use crate::base::daemon_set::DaemonSet;

/// From this protocol version, survivors exchange their logs, and the sequencer confirms each change.
pub(crate) const TAIL_EXCHANGE_VERSION: u8 = 9;

/// The safe messages up to `id`, without those that the changes up to `change_position` have discarded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SafePrefix {
    pub id: u64,
    pub change_position: u64,
}

impl SafePrefix {
    /// Whether this prefix has the last payload and the last change of `other`.
    pub fn includes_prefix(self, other: Self) -> bool {
        self.id >= other.id && self.change_position >= other.change_position
    }
}

/// The active daemons, by their indexes in the host list with `hosts_digest`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ActiveHosts {
    pub hosts_digest: u64,
    pub indexes: DaemonSet,
}

/// Precedes the views of a change in every stream. A new daemon gets one for the last change, and every daemon gets it
/// again as a *confirmation*, once all active ones have acknowledged it, if it leaves a daemon inactive.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct MembershipChange {
    pub change_position: u64,
    /// `None` if the change leaves no quorum, so that no release follows it.
    pub active_hosts: Option<ActiveHosts>,
    /// Ends with the last release. Every active daemon has acknowledged its change.
    pub released: SafePrefix,
    /// The unreleased messages of the daemons that the change removes. Ascending.
    pub discarded_ids: Vec<u64>,
}

/// What a daemon knows of the safe messages of `generation`, which it has left for good.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StreamEnd {
    pub generation: u64,
    /// Ends with the last payload, and has the last change.
    pub held: SafePrefix,
    pub released: SafePrefix,
    pub active_hosts: Option<ActiveHosts>,
    pub is_suspended: bool,
    /// Whether a client waits for the cut.
    pub has_recipients: bool,
}

/// The end of the tail of `generation`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TailCut {
    pub generation: u64,
    pub prefix: SafePrefix,
}

/// What a daemon states at its admission, about the last generation in which it has seen a quorum.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum TailVote {
    /// The process has been in no such generation.
    #[default]
    Blank,
    /// It has acknowledged items that it has not handled, so it supports no cut.
    Abstention,
    StreamEnd(StreamEnd),
    /// It has accepted this proposal, and accepts no other.
    Accepted(TailCut),
}

impl TailVote {
    pub fn supports_cut(&self, cut: TailCut) -> bool {
        match self {
            Self::Blank => true,
            Self::Abstention => false,
            Self::StreamEnd(end) => end.generation == cut.generation,
            Self::Accepted(accepted_cut) => *accepted_cut == cut,
        }
    }
}
