//! A member's choice of its share of the leaves. See `journal/leaf-shares.md`.
//!
//! Nearly all that a member sends is in proportion to its leaves: their streams, and their records as entries. With equal
//! shares, the slowest member's link would limit the whole cluster.

use std::time::Duration;

use smallvec::SmallVec;

use crate::Time;
use crate::context::Context;
use crate::daemon_set::Slot;
use crate::record::ControlRecord;
use crate::replica::Upstream;
use crate::ring::{Circulation, Queueing};
use crate::sequencer::{FULL_LEAF_SHARE, Sequencer};
use crate::status::Event;

/// In suspicion timeouts: the `excess_time` at which a member gives up leaves.
const DECREASE_TIMEOUT_COUNT: u32 = 4;
/// Likewise the `spare_time` at which it takes leaves back.
const INCREASE_TIMEOUT_COUNT: u32 = 100;

#[derive(Default)]
pub(crate) struct LeafShare {
    /// This member's term in the token's summary.
    reported: Queueing,
    /// Since the last change: the time with a much longer queue than the others', less the time without one.
    excess_time: Duration,
    /// Since the last change: the time with no longer a queue than the others', or with a light load.
    spare_time: Duration,
    visited_at: Time,
}

impl LeafShare {
    /// Returns this member's term for the next summary.
    pub fn measure_queueing(&mut self, upstream: &Upstream) -> Queueing {
        let round_trips = upstream.iterate_channels().map(|channel| &channel.sender.round_trip);
        let mut delays: SmallVec<[_; 64]> =
            round_trips.map(|round_trip| round_trip.get_mean() - round_trip.get_min()).collect();
        // The upper quartile ignores a few slow leaves, and also those on the same host, whose streams use no link.
        let quartile_index = delays.len().saturating_sub(1) * 3 / 4;
        self.reported = if delays.is_empty() {
            Queueing::default()
        } else {
            Queueing::new(*delays.select_nth_unstable(quartile_index).1)
        };
        self.reported
    }

    /// Whether this member's streams queue longer than the others' on a busy ring, so that its share is falling.
    pub fn is_bottleneck(&self) -> bool {
        !self.excess_time.is_zero()
    }

    /// Whether this member's channels queue far longer than the other members', at any load.
    pub fn has_excess_queue(&self, context: &Context, circulation: &Circulation) -> bool {
        let other_delay =
            circulation.summary.and_then(|summary| summary.load.queueing.compute_mean_without(self.reported));
        other_delay.is_some_and(|other_delay| {
            self.reported.get_total() > 3 * other_delay + context.get_suspicion_timeout() / 20
        })
    }

    /// Runs at a token visit of the member in `slot`, before [`Self::measure_queueing`].
    pub fn poll_change(
        &mut self,
        context: &mut Context,
        sequencer: &Sequencer,
        circulation: &mut Circulation,
        slot: Slot,
    ) -> Option<ControlRecord> {
        let suspicion_timeout = context.get_suspicion_timeout();
        let elapsed = (context.now - std::mem::replace(&mut self.visited_at, context.now)).min(suspicion_timeout);
        self.compare_queues(context, circulation, elapsed);
        let share = sequencer.get_daemon(slot).leaf_share;
        let next_share = match () {
            _ if self.excess_time >= DECREASE_TIMEOUT_COUNT * suspicion_timeout => (share - 1).max(1),
            _ if self.spare_time >= INCREASE_TIMEOUT_COUNT * suspicion_timeout => (share + 1).min(FULL_LEAF_SHARE),
            _ => return None,
        };
        (self.excess_time, self.spare_time) = (Duration::ZERO, Duration::ZERO);
        if next_share == share {
            return None;
        }
        let percent = 100 * u32::from(next_share) / u32::from(FULL_LEAF_SHARE);
        context.output.report_event(Event::LeafShareChange { percent });
        Some(ControlRecord::SetLeafShare(sequencer.get_attachment(slot), next_share))
    }

    fn compare_queues(&mut self, context: &Context, circulation: &mut Circulation, elapsed: Duration) {
        // Under a lighter load no link is the limit, and round trips are not sampled often.
        let summary = circulation.summary.filter(|_| circulation.get_token_mut().is_ring_busy());
        let other_delay = summary.and_then(|summary| summary.load.queueing.compute_mean_without(self.reported));
        let delay = self.reported.get_total();
        self.excess_time = if other_delay.is_some_and(|other_delay| delay > get_max_delay(context, other_delay)) {
            self.excess_time + elapsed
        } else {
            self.excess_time.saturating_sub(elapsed)
        };
        if other_delay.is_none_or(|other_delay| delay <= other_delay) {
            self.spare_time += elapsed;
        }
    }
}

/// The queueing delay above which a member is the bottleneck, if the other members' mean is `other_delay`.
fn get_max_delay(context: &Context, other_delay: Duration) -> Duration {
    other_delay * 3 / 2 + context.get_suspicion_timeout() / 50
}
