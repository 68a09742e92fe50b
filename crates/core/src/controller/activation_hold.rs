//! Holds the admissions and the resumptions, each of which restarts the round of every unreleased safe message.
//!
//! Invariant: once a change has restarted that round, the requests that arrive meanwhile wait for one release, and for no
//! second one. They then form one batch. So no series of them starves the safe messages, and none is starved itself.

use crate::sequencer::Sequencer;

/// Each writer of such records has one.
#[derive(Default)]
pub(crate) struct ActivationHold {
    /// The id of the last released message when the oldest waiting request arrived.
    released_id: Option<u64>,
}

impl ActivationHold {
    /// Call this whenever requests have arrived or have been written. `has_requests` is whether any now waits.
    pub fn update_requests(&mut self, sequencer: &Sequencer, has_requests: bool) {
        self.released_id = self.released_id.or(Some(sequencer.safe.get_released_id())).filter(|_| has_requests);
    }

    /// Without a quorum, only an admission or a resumption can end the round.
    pub fn is_holding(&self, sequencer: &Sequencer) -> bool {
        sequencer.safe.is_awaiting_change()
            && self.released_id.is_none_or(|released_id| released_id == sequencer.safe.get_released_id())
            && sequencer.has_running_quorum()
    }
}
