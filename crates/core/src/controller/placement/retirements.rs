//! When a replica that `hosts` has ceased to list loses its role: once other replicas have confirmed their copies of its
//! payloads. Its operator may then switch it off.

use crate::Time;
use crate::base::daemon_set::Slot;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

#[derive(Default)]
pub(super) struct Retirements {
    /// The progress of the retired replicas' handover, and since when it has been that.
    progress: Option<(u64, Time)>,
}

impl Retirements {
    /// Lists the retired replicas whose payloads are copied, or whose copying has not advanced for `removal_timeout`.
    pub fn list_due_slots(&mut self, context: &Context, sequencer: &Sequencer) -> Vec<Slot> {
        let mut slots = Vec::from_iter(sequencer.replicas.all.iterate_slots());
        slots.retain(|&slot| sequencer.get_daemon(slot).is_retired());
        let progress = slots.iter().find_map(|&slot| sequencer.get_handover_progress(slot));
        self.progress.take_if(|(previous, _)| Some(*previous) != progress);
        self.progress = self.progress.or(progress.map(|progress| (progress, context.now)));
        if self.progress.is_some_and(|(_, since)| context.now - since < context.get_absence_limit()) {
            slots.retain(|&slot| sequencer.get_handover_progress(slot).is_none());
        }
        slots
    }
}
