//! Answers the offers of safe payloads, from a supplier or from this daemon's own log.

use std::net::SocketAddr;

use super::Participant;
use crate::clients::submission::ClientTable;
use crate::format::datagram::Control;
use crate::format::messages::safe_offer::SafeOffer;
use crate::transport::context::Context;

impl Participant {
    /// A tail selects its recipients by the groups at the stream's end. So a payload must not overtake a change of them.
    pub fn answer_safe_offer(
        &mut self,
        context: &mut Context,
        clients: &ClientTable,
        mut offer: SafeOffer,
        destinations: &[SocketAddr],
    ) {
        let routable_count = clients.count_routable_messages(offer.payloads.iter().map(|(_, body)| &body[..]));
        let awaits_stream = offer.payloads.drain(routable_count..).len() > 0
            || self.uplink.as_ref().is_some_and(|uplink| uplink.is_transferring_slowly(context));
        if offer.incarnation == self.identity.incarnation
            && !self.is_rolled_back()
            && !self.is_removed
            && let Some(receipt) = self.delivery.handle_safe_offer(&offer, awaits_stream)
        {
            context.broadcast_control(destinations, &Control::SafeReceipt(receipt));
        }
    }

    /// Follows the delivery of the stream's items, so that the offer has only the payloads behind a missing push.
    #[inline]
    pub(super) fn answer_own_offer(&mut self, context: &mut Context, clients: &ClientTable) {
        if let Some((offer, members)) = self.replica.poll_own_offer(context, self.delivery.get_held_id()) {
            self.answer_safe_offer(context, clients, offer, &members);
        }
    }
}
