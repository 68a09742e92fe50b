//! A member's choice of its share of the leaves. See `journal/leaf-shares.md`.
//!
//! Nearly all that a member sends is in proportion to its leaves: their streams, and their records as entries. With equal
//! shares, the slowest member's link would limit the whole cluster.

use std::time::Duration;

use crate::Time;
use crate::context::Context;
use crate::record::ControlRecord;
use crate::ring::{Circulation, Queueing};
use crate::sequencer::{FULL_LEAF_SHARE, Sequencer, Slot};
use crate::status::Event;
use crate::stream::Streams;

/// In suspicion timeouts: how long a member's queue must be much longer than the others' before it gives up leaves.
const DECREASE_TIMEOUT_COUNT: u32 = 4;
/// Likewise how long it must be no longer than theirs before it takes leaves back.
const INCREASE_TIMEOUT_COUNT: u32 = 100;

#[derive(Default)]
pub(super) struct LeafShare {
    /// This member's term in the token's summary.
    reported: Queueing,
    /// The share that the queues call for, and since when they have.
    candidate: Option<(u8, Time)>,
}

impl LeafShare {
    /// Returns this member's term for the next summary.
    pub fn measure_queueing(&mut self, streams: &Streams) -> Queueing {
        let leaves = streams.as_slice().iter().filter(|stream| !stream.is_local);
        let round_trips = leaves.map(|stream| &stream.channel.sender.round_trip);
        let mut delays: Vec<_> = round_trips.map(|round_trip| round_trip.get_mean() - round_trip.get_min()).collect();
        // The upper quartile ignores a few slow leaves, and also those on the same host, whose streams use no link.
        let quartile_index = delays.len().saturating_sub(1) * 3 / 4;
        self.reported = if delays.is_empty() {
            Queueing::default()
        } else {
            Queueing::new(*delays.select_nth_unstable(quartile_index).1)
        };
        self.reported
    }

    /// Runs at a token visit of the member in `slot`, before [`Self::measure_queueing`].
    pub fn poll_change(
        &mut self,
        context: &mut Context,
        sequencer: &Sequencer,
        circulation: &mut Circulation,
        slot: Slot,
    ) -> Option<ControlRecord> {
        let share = sequencer.get_daemon(slot).leaf_share;
        let Some(next_share) = self.select_share(context, circulation, share).filter(|_| sequencer.can_move_leaves())
        else {
            self.candidate = None;
            return None;
        };
        self.candidate.take_if(|&mut (candidate_share, _)| candidate_share != next_share);
        let (_, since) = *self.candidate.get_or_insert((next_share, context.now));
        let timeout_count = if next_share < share { DECREASE_TIMEOUT_COUNT } else { INCREASE_TIMEOUT_COUNT };
        self.candidate.take_if(|_| context.now - since >= timeout_count * context.get_suspicion_timeout())?;
        let percent = 100 * u32::from(next_share) / u32::from(FULL_LEAF_SHARE);
        context.output.report_event(Event::LeafShareChange { percent });
        Some(ControlRecord::SetLeafShare(sequencer.get_attachment(slot), next_share))
    }

    /// Returns the share next to `share` that would make the members' queues more equal.
    fn select_share(&self, context: &Context, circulation: &mut Circulation, share: u8) -> Option<u8> {
        // Under a lighter load no link is the limit, and round trips are not sampled often.
        let summary = circulation.summary.filter(|_| circulation.get_token_mut().is_ring_busy())?;
        let other_delay = summary.load.queueing.compute_mean_without(self.reported)?;
        let delay = self.reported.get_total();
        if delay > get_max_delay(context, other_delay) {
            (share > 1).then(|| share - 1)
        } else {
            (share < FULL_LEAF_SHARE && delay <= other_delay).then(|| share + 1)
        }
    }
}

/// The queueing delay above which a member is the bottleneck, if the other members' mean is `other_delay`.
fn get_max_delay(context: &Context, other_delay: Duration) -> Duration {
    other_delay * 3 / 2 + context.get_suspicion_timeout() / 50
}
