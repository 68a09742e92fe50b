//! One connection's replay.

use ordercast_wire::buffer::ByteQueue;
use ordercast_wire::subscription::{HistoryGap, Start, SubscriptionEvent, Target};

use super::encode_event;
use crate::clients::submission::Clients;
use crate::format::routing::iterate_records;
use crate::transport::context::Context;
use crate::{ClientKey, Output};

pub(crate) struct Replay {
    client: ClientKey,
    start: Start,
    pub(super) join_position: Option<u64>,
    has_failed: bool,
    held_events: ByteQueue,
}

impl Replay {
    pub fn new(client: ClientKey, start: Start, _: &[Target], _: Option<u64>) -> Self {
        Self { client, start, join_position: None, has_failed: false, held_events: ByteQueue::default() }
    }

    pub(super) fn hold_event(&mut self, _: &mut dyn Output, frame: &[u8]) {
        self.held_events.get_tail().extend_from_slice(frame);
    }

    /// Returns whether the replay continues. The replicas keep no history yet, so it fails.
    pub(super) fn poll_replay(&mut self, context: &mut Context, clients: &mut Clients, generation: u64) -> bool {
        if !std::mem::replace(&mut self.has_failed, true) {
            let reason = match self.start {
                Start::After(cursor) if cursor.generation != generation => HistoryGap::OtherGeneration,
                _ => HistoryGap::Expired,
            };
            context.output.deliver_frame(self.client, &encode_event(SubscriptionEvent::HistoryUnavailable(reason)));
            clients.submit_deferred_join(self.client);
            context.wake_now();
        }
        if self.join_position.is_some() {
            iterate_records(self.held_events.get_bytes())
                .for_each(|frame| context.output.deliver_frame(self.client, frame));
        }
        self.join_position.is_none()
    }
}
