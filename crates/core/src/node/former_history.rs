//! A daemon's part of the history between two of its incarnations, as after a partition or a change of its address.
//!
//! Invariant: only an incarnation in the same generation gets the store, because another one reuses its positions.

use crate::Time;
use crate::history::HistoryStore;
use crate::node::lifecycle::NodeState;
use crate::node::participant::Participant;
use crate::transport::context::Context;

pub(crate) struct FormerHistory {
    generation: u64,
    store: HistoryStore,
    expires_at: Time,
}

impl FormerHistory {
    /// `participant` is not used again.
    pub fn take_from(context: &Context, participant: &mut Participant) -> Option<Self> {
        let store = participant.take_history_store(context).filter(|store| store.get_memory_bytes() > 0)?;
        let expires_at = context.now + context.config.tuning.history_duration;
        Some(Self { generation: participant.generation, store, expires_at })
    }

    /// Gives the store to a new incarnation in its generation. Returns `None` once it has done that, or no longer can.
    pub fn poll_return(self, context: &mut Context, phase: &mut NodeState) -> Option<Self> {
        match phase {
            NodeState::Participating(participant) if participant.generation == self.generation => {
                if let (store, None, ..) = participant.replica.get_history_store_mut() {
                    *store = self.store;
                }
                None
            }
            NodeState::Participating(participant) if participant.delivery.has_seen_quorum => None,
            _ => (!context.check_deadline(self.expires_at)).then_some(self),
        }
    }
}
