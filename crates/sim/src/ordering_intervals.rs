//! Checks that two generations never order requests during the same time, nor in turns (P10.1).

use ordercast_core::Time;

/// When a generation is known to have ordered requests.
struct OrderingInterval {
    generation: u64,
    /// It had ordered a request by this time.
    first_confirmed_at: Time,
    /// It ordered a request after this time.
    last_submitted_at: Time,
}

#[derive(Default)]
pub(crate) struct OrderingIntervals(Vec<OrderingInterval>);

impl OrderingIntervals {
    pub fn record_request(&mut self, generation: u64, submitted_at: Time, confirmed_at: Time) {
        let index = self.0.iter().position(|interval| interval.generation == generation).unwrap_or_else(|| {
            self.0.push(OrderingInterval {
                generation,
                first_confirmed_at: confirmed_at,
                last_submitted_at: submitted_at,
            });
            self.0.len() - 1
        });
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
