//! The frames of the capability `left_targets`, on the client side of a connection.

use ordercast_wire::leave::LeaveRequest;
use ordercast_wire::session::get_frame_cost_bytes;
use ordercast_wire::subscription::{SubscriptionRequest, Target};

use crate::subscriber_frames::KeptRequest;
use crate::trace::trace;
use crate::{Cluster, ConnectionIndex};

impl Cluster {
    /// Makes the request of a TRACKED_LEAVE.
    pub fn leave_target(&mut self, index: ConnectionIndex, target: Target, leave_id: u64) {
        self.call_node(self.get_connection_host(index), |clients, now, node| {
            let (connection, mut frame) = (&mut clients.connections[index], Vec::new());
            let request = LeaveRequest::TrackedLeave { leave_id, target };
            trace!(clients.trace_level, Clients, now, "d{} c{index} requests {request:?}", connection.host);
            request.write(&mut frame);
            let (handle, cost_bytes) = (connection.handle, get_frame_cost_bytes(frame.len()));
            match target {
                Target::Group(group) => clients.recorder.record_leave(handle, now.0, group),
                Target::Prefix(prefix) => {
                    let request = SubscriptionRequest::Unsubscribe(prefix);
                    clients.recorder.record_subscription_request(handle, now.0, connection.generation, &request)
                }
            }
            connection.unconfirmed.push_back((cost_bytes, now));
            connection.subscriber.keep_request(|| KeptRequest::Subscription);
            node.leave_target(connection.key, target, leave_id, cost_bytes);
        });
    }

    /// Like [`Self::request_subscription`]. `leaves` has the id of each target's unanswered leave.
    pub fn request_resubscription(
        &mut self,
        index: ConnectionIndex,
        request: &SubscriptionRequest,
        leaves: &[(Target, u64)],
    ) {
        let host = self.get_connection_host(index);
        self.call_node(host, |clients, now, node| clients.request_subscription(now, index, node, request, leaves));
    }
}
