//! Checks that two generations never order requests during the same time (P10.1).

use ordercast_core::Time;

/// When a generation is known to have ordered requests.
struct OrderingInterval {
    generation: u64,
    /// It had ordered a request by this time.
    first_confirmed_at: Time,
    /// It ordered a request after this time.
    last_submitted_at: Time,
    has_ended: bool,
}

#[derive(Default)]
pub(crate) struct OrderingIntervals(Vec<OrderingInterval>);

impl OrderingIntervals {
    /// Restarted daemons can give a generation its quorum back, after another has had one in between.
    pub fn record_quorum_loss(&mut self, generation: u64) {
        self.0
            .iter_mut()
            .filter(|interval| interval.generation == generation)
            .for_each(|interval| interval.has_ended = true);
    }

    /// A restarted daemon can renew the quorum of `generation` before that has noticed losing it. This starts a new
    /// interval only if every other generation has lost its quorum.
    pub fn record_restart(&mut self, generation: u64) {
        let mut others = self.0.iter().filter(|interval| interval.generation != generation).peekable();
        if others.peek().is_some() && others.all(|interval| interval.has_ended) {
            self.record_quorum_loss(generation);
        }
    }

    pub fn record_request(&mut self, generation: u64, submitted_at: Time, confirmed_at: Time) {
        let index =
            self.0.iter().position(|interval| interval.generation == generation && !interval.has_ended).unwrap_or_else(
                || {
                    self.0.push(OrderingInterval {
                        generation,
                        first_confirmed_at: confirmed_at,
                        last_submitted_at: submitted_at,
                        has_ended: false,
                    });
                    self.0.len() - 1
                },
            );
        self.0[index].last_submitted_at = self.0[index].last_submitted_at.max(submitted_at);
        let interval = &self.0[index];
        for other in self.0.iter().filter(|other| other.generation != generation) {
            assert!(
                interval.last_submitted_at <= other.first_confirmed_at
                    || other.last_submitted_at <= interval.first_confirmed_at,
                "P10.1: generation {generation:x} ordered a request submitted at {submitted_at:?}, \
                 after generation {:x} had ordered one at {:?}",
                other.generation,
                other.first_confirmed_at,
            );
        }
    }
}
