//! One incarnation's proposal of the dynamic settings, and the generation's answer.

use crate::Time;
use crate::format::dynamic_settings::{SettingsProposal, SettingsState};
use crate::format::status::Event;
use crate::transport::context::Context;

/// What one incarnation has exchanged with the sequencer about the settings.
#[derive(Default)]
pub(crate) struct SettingsExchange {
    /// It is this daemon's own target until an item states another.
    pub state: SettingsState,
    /// The last proposal that the sequencer has, or will get.
    pub sent_proposal: SettingsProposal,
    /// Whether the record with that proposal has yet to be ordered.
    pub is_unconfirmed: bool,
    /// A decrease needs a record although the admission has stated it. Only a record that is ordered under this
    /// generation's lease proves that the longer leases of all other generations have ended.
    pub needs_record: bool,
    /// When to ask for the next step of a decrease.
    pub step_at: Option<Time>,
    /// That of the record with `sent_proposal`.
    pub origin_seq: u64,
    /// When to repeat a `TimeoutRaise`.
    pub raise_at: Time,
}

impl SettingsExchange {
    pub fn new(proposal: SettingsProposal) -> Self {
        let state = SettingsState::new(proposal.target);
        Self { state, sent_proposal: proposal, needs_record: proposal.is_decrease(), ..Self::default() }
    }

    pub fn handle_state(&mut self, context: &mut Context, state: SettingsState) {
        if std::mem::replace(&mut self.state, state).current != state.current && !state.is_decreasing {
            context.output.report_event(Event::SettingsChange(state.current));
        }
        self.step_at = state.is_decreasing.then(|| context.now + state.current.suspicion_timeout);
        context.wake_now();
    }

    /// Returns the generation's state, if the sequencer has `proposal` and no other is in flight.
    pub fn get_confirmed_state(&self, proposal: SettingsProposal) -> Option<SettingsState> {
        (self.sent_proposal == proposal && !self.is_unconfirmed && !self.needs_record).then_some(self.state)
    }
}
