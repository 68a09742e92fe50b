//! The state changes of daemons that the members ask the leader to write. The token collects them in each rotation.

use serde::{Deserialize, Serialize};

use crate::format::record::{Attachment, StateChange};

/// Further changes wait for a later rotation, which bounds the token and one record.
const MAX_DUE_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ChangeKind {
    Suspend,
    Resume,
    Remove,
}

impl ChangeKind {
    pub const ALL: [Self; 3] = [Self::Suspend, Self::Resume, Self::Remove];

    pub fn classify_change(change: StateChange) -> Self {
        match change {
            StateChange::Suspend(_) | StateChange::Demote(_) => Self::Suspend,
            StateChange::Resume => Self::Resume,
            StateChange::Remove(_) => Self::Remove,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ChangeRequests {
    pub due: Vec<(StateChange, Attachment)>,
    /// For each [`ChangeKind`], whether a further change of that kind will probably be due soon.
    pub is_imminent: [bool; ChangeKind::ALL.len()],
}

impl ChangeRequests {
    pub fn merge(&mut self, other: ChangeRequests) {
        self.due.extend(other.due);
        self.due.truncate(MAX_DUE_COUNT);
        self.is_imminent = std::array::from_fn(|index| self.is_imminent[index] || other.is_imminent[index]);
    }
}
