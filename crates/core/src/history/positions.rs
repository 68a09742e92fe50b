//! A ring member's index of the messages whose holders may not have applied them. A holder that loses its role reads it
//! for its [`Backfill`](super::backfill::Backfill).

use std::collections::VecDeque;

use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::descriptor::Holders;
use crate::format::messages::history::{MessagePosition, PositionPage, Span};
use crate::format::timeouts::Timeouts;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// A page has at most this many messages, which take about 8 KiB.
const MAX_PAGE_MESSAGE_COUNT: usize = 256;

/// Messages with the same holders and the same preceding checkpoint.
struct Run {
    holders: Holders,
    /// The number of the last checkpoint before them, or of a later one.
    checkpoint_number: u64,
    applied_at: Time,
    /// Not empty.
    messages: Vec<MessagePosition>,
}

impl Run {
    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.messages.capacity() * size_of::<MessagePosition>()
    }

    fn get_last_position(&self) -> u64 {
        self.messages[self.messages.len() - 1].position
    }

    /// Whether the holder in `slot` has reported a later checkpoint in the same term. A removed holder can still request
    /// a page, and a page that omits one of its messages would give it a span without that message.
    fn is_settled_for(&self, sequencer: &Sequencer, slot: Slot) -> bool {
        sequencer.find_daemon_at(slot, self.holders.position).is_some_and(|daemon| {
            daemon.replica_position <= self.holders.position
                && sequencer.checkpoints.get_matching_number(daemon.identity.incarnation) > self.checkpoint_number
        })
    }
}

#[derive(Default)]
pub(super) struct PositionIndex {
    /// Ascending in position.
    runs: VecDeque<Run>,
    /// After this position, `runs` has every message that one of its holders has not applied.
    start_position: u64,
    pub memory_bytes: usize,
    /// When the settled runs are next discarded.
    sweep_at: Time,
}

impl PositionIndex {
    pub fn new(start_position: u64) -> Self {
        Self { start_position, ..Self::default() }
    }

    #[inline]
    pub fn push_message(&mut self, now: Time, sequencer: &Sequencer, holders: &Holders, message: MessagePosition) {
        let checkpoint_number = sequencer.checkpoints.number;
        match self.runs.back_mut() {
            Some(run) if run.checkpoint_number == checkpoint_number && run.holders == *holders => {
                self.memory_bytes -= run.get_memory_bytes();
                run.messages.push(message);
            }
            _ => {
                let (holders, messages) = (holders.clone(), vec![message]);
                self.runs.push_back(Run { holders, checkpoint_number, applied_at: now, messages });
            }
        }
        self.memory_bytes += self.runs[self.runs.len() - 1].get_memory_bytes();
    }

    /// Discards the runs that no holder needs, those that have outlived a former holder's payloads, and then the oldest
    /// ones above `max_bytes`.
    #[inline]
    pub fn discard_runs(&mut self, context: &Context, sequencer: &Sequencer, max_bytes: usize) {
        // It needs no deadline, because the token causes regular polls.
        if context.now >= self.sweep_at {
            self.sweep_at = context.now + 2 * context.get_duration(Timeouts::DIGEST_INTERVAL);
            self.runs.retain(|run| {
                let is_settled = run.holders.slots.iter().all(|&slot| run.is_settled_for(sequencer, slot));
                self.memory_bytes -= if is_settled { run.get_memory_bytes() } else { 0 };
                !is_settled
            });
            self.runs.shrink_to(4 * self.runs.len());
        }
        let max_age = context.config.tuning.history_duration.max(2 * context.get_absence_limit());
        while let Some(run) = self.runs.front()
            && (self.memory_bytes > max_bytes || context.now - run.applied_at > max_age)
        {
            self.memory_bytes -= run.get_memory_bytes();
            self.start_position = run.get_last_position();
            self.runs.pop_front();
        }
    }

    /// Returns the first messages in `span` that list `slot` as a holder.
    pub fn read_page(&self, slot: Slot, span: Span) -> PositionPage {
        let span = Span { after: span.after.max(self.start_position), ..span };
        let runs = self.runs.range(self.runs.partition_point(|run| run.get_last_position() <= span.after)..);
        let messages = runs.filter(|run| run.holders.slots.contains(&slot)).flat_map(|run| {
            let messages = run.messages.iter().filter(|message| span.contains(message.position));
            messages.map(|&message| (message, run.holders.slots.clone()))
        });
        PositionPage { span, messages: messages.take(MAX_PAGE_MESSAGE_COUNT).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::descriptor::PayloadId;
    use crate::format::host_list::HostList;
    use crate::transcript::Environment;

    /// Bug 4560. The sequencer has no daemon in the holder's slot.
    #[test]
    fn page_for_a_removed_holder_has_each_of_its_messages() {
        let (mut environment, sequencer) = (Environment::default(), Sequencer::new(1, 0, HostList::new(&[])));
        let (context, mut index) = (environment.create_context(), PositionIndex::new(0));
        let holders = Holders { position: 0, slots: [4].into_iter().collect() };
        for position in 1..=2 {
            index.discard_runs(&context, &sequencer, usize::MAX);
            let id = PayloadId { incarnation: 1, origin_seq: position, checksum: 0 };
            let message = MessagePosition { position, previous_position: position - 1, id };
            index.push_message(context.now, &sequencer, &holders, message);
            index.sweep_at = context.now;
        }
        let page = index.read_page(4, Span { after: 0, through: u64::MAX });
        assert_eq!(Vec::from_iter(page.messages.iter().map(|(message, _)| message.position)), [1, 2]);
    }
}
