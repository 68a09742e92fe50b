//! Turns a [`ConnectionItem`] into the events of its connection.

use ordercast_wire::session::JoinRefusal;
use ordercast_wire::subscription::SubscriptionEvent;

use super::Delivery;
use crate::clients::submission::ClientTable;
use crate::clients::subscribers::encode_event;
use crate::format::connection_record::ConnectionItem;
use crate::{Output, Time};

impl Delivery {
    /// Returns when this daemon has last evicted a subscriber whose prefixes had overloaded it.
    pub fn get_overload_time(&self) -> Option<Time> {
        self.groups.prefix_load.evicted_at
    }

    pub(super) fn handle_connection_item(
        &mut self,
        output: &mut dyn Output,
        clients: &mut ClientTable,
        connection_id: u64,
        item: ConnectionItem,
    ) {
        if let ConnectionItem::Subscribed { released_id, .. } = item {
            self.safe_payloads.record_release(released_id);
        }
        let Some(client) = clients.find_connection(connection_id).and_then(|each| each.client) else { return };
        let position = self.position;
        match item {
            ConnectionItem::Subscribed { prefixes, refused_prefixes, is_last_record, .. } => {
                for prefix in refused_prefixes.iter().map(|prefix| prefix.as_prefix()) {
                    let event = SubscriptionEvent::SubscriptionRefused { reason: JoinRefusal::MembershipLimit, prefix };
                    clients.subscribers.deliver_refusal(output, client, position, &encode_event(event));
                }
                for prefix in prefixes {
                    if !self.groups.add_subscription(clients, connection_id, &prefix) {
                        continue;
                    }
                    let event =
                        SubscriptionEvent::Subscription { position, is_subscribed: true, prefix: prefix.as_prefix() };
                    clients.subscribers.deliver_event(output, client, &encode_event(event));
                }
                if clients.record_passed_subscription(connection_id) || is_last_record {
                    clients.subscribers.record_join(output, client, position);
                }
            }
            ConnectionItem::Unsubscribed(prefix) => {
                if !self.groups.remove_subscription(connection_id, &prefix) {
                    return;
                }
                let event =
                    SubscriptionEvent::Subscription { position, is_subscribed: false, prefix: prefix.as_prefix() };
                clients.subscribers.deliver_event(output, client, &encode_event(event));
            }
            ConnectionItem::Outcome(counts) => clients.withhold_outcome(output, connection_id, counts),
            ConnectionItem::EndedTargets { generation, end_positions } => {
                clients.end_targets(output, client, generation, end_positions)
            }
        }
    }
}
