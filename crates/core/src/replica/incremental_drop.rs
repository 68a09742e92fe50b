//! Frees the state of a former replica or learner in steps. At once, it would get the daemon suspended.

use crate::replication::payload::PayloadExchange;
use crate::replication::stream::ItemStore;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// Groups, memberships or items that one poll frees.
const STEP_VALUE_COUNT: usize = 2048;

/// Each element of an iterator frees one value. That is faster than a transfer can add them.
#[derive(Default)]
pub(super) struct IncrementalDrop(Vec<Box<dyn Iterator<Item = ()> + Send>>);

impl IncrementalDrop {
    pub fn add_state(&mut self, sequencer: Option<Sequencer>, store: ItemStore) {
        self.0.push(Box::new(sequencer.into_iter().flat_map(Sequencer::into_garbage).chain(store.into_garbage())));
    }

    pub fn add_payloads(&mut self, exchange: PayloadExchange) {
        self.0.push(Box::new(exchange.store.into_garbage()));
    }

    #[inline]
    pub fn free_values(&mut self, context: &mut Context) {
        if !self.0.is_empty() {
            self.0.pop_if(|values| values.nth(STEP_VALUE_COUNT).is_none());
            context.wake_now();
        }
    }
}
