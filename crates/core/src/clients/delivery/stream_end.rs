//! Turns the end of a daemon's stream into its vote on the [tail](crate::format::tail), and the messages for that.

use ordercast_wire::lease::GROUP_SUFFIX;
use smallvec::SmallVec;

use super::{Delivery, ItemError, write_verified_message};
use crate::Output;
use crate::clients::submission::ClientTable;
use crate::clients::tail::HeldMessage;
use crate::format::routing::Route;
use crate::transport::context::Context;

/// A message of the tail has this plus its id as its position, because no survivor need know that of its release.
const TAIL_POSITION_OFFSET: u64 = 1 << 52;

/// The sequencer discards such a claim without an item, and no term may start after the generation's end.
fn is_election_message(route: Route) -> bool {
    route.count_groups() == 1 && route.iterate_names().all(|name| name.ends_with(GROUP_SUFFIX.as_bytes()))
}

impl Delivery {
    /// Ends the stream of `generation` for good. With `is_lost`, the clients that can have a tail wait for its cut.
    /// Otherwise the generation continues without this daemon.
    pub fn end_stream(&mut self, context: &mut Context, clients: &mut ClientTable, generation: u64, is_lost: bool) {
        let is_intact = !self.has_failed && self.position == self.get_consumed_position();
        let messages = if is_lost { self.list_held_messages(context.output, clients).ok() } else { Some(Vec::new()) };
        match messages.filter(|_| is_intact) {
            Some(messages) => clients.tail.begin_vote(context, self.safe_payloads.describe_end(generation), messages),
            None => clients.tail.abstain_from_vote(context.output),
        }
    }

    fn list_held_messages(
        &mut self,
        output: &dyn Output,
        clients: &mut ClientTable,
    ) -> Result<Vec<HeldMessage>, ItemError> {
        let mut messages = Vec::new();
        for (id, body) in self.safe_payloads.iterate_unreleased_bodies() {
            let route = Route::decode(body)?;
            let mut recipients = SmallVec::new();
            self.groups.select_recipients(clients, route, &mut recipients);
            recipients.retain(|client| output.accepts_tail(*client) && !clients.subscribers.is_replaying(*client));
            if !recipients.is_empty() && !is_election_message(route) {
                let mut frame = Vec::new();
                write_verified_message(TAIL_POSITION_OFFSET + id, body, &mut frame)?;
                messages.push(HeldMessage { id, frame, recipients: recipients.into_vec() });
            }
        }
        Ok(messages)
    }
}
