//! Decides whether an upstream reports its acknowledgements of a confirmation round at once. See `journal/idle-cost.md`.
//!
//! An urgent round costs an entry of each ring member, and two datagrams for each host. So rounds are urgent only while they
//! are rare, or while a client waits for one.

use std::time::Duration;

use crate::Time;
use crate::format::timeouts::Timeouts;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// Even then, a round is urgent only once in this time for each host.
const INTERVAL_PER_HOST: Duration = Duration::from_nanos(12_500);

#[derive(Default)]
pub(super) struct RoundUrgency {
    /// The position of the running round, once it is urgent.
    pub position: Option<u64>,
    /// When a round has last become urgent.
    started_at: Time,
    /// The sequencer's `demand_count` at the last poll, and until when its last change applies.
    demand_count: u64,
    demanded_until: Time,
}

impl RoundUrgency {
    pub fn poll_round(&mut self, context: &mut Context, sequencer: &Sequencer, has_learners: bool) {
        let rounds = &sequencer.confirmation_rounds;
        if std::mem::replace(&mut self.demand_count, rounds.demand_count) != rounds.demand_count {
            self.demanded_until = context.now + context.get_duration(Timeouts::ROUND_DEMAND_LIFETIME);
        }
        // A slow learner would not catch up with the further entries.
        let position = rounds.get_awaited_position().filter(|_| !has_learners);
        if position == self.position {
            return;
        }
        let interval = match context.now < self.demanded_until {
            true => INTERVAL_PER_HOST * sequencer.hosts.len() as u32,
            false => context.get_duration(Timeouts::ROUND_DEMAND_LIFETIME),
        };
        self.position = position.filter(|_| context.check_deadline(self.started_at + interval));
        if self.position.is_some() {
            self.started_at = context.now;
            // A follower has already looked for acknowledgements in this poll.
            context.wake_now();
        }
    }
}
