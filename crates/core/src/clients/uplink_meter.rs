//! Samples the stages at a daemon's own end of its stream, and the backpressure on its clients.

use super::submission::ClientTable;
use crate::format::metrics::{BackpressureReason, Stage};
use crate::transport::channel::Channel;
use crate::transport::context::Context;
use crate::transport::samplers::{BackpressureSampler, QueueSampler};

#[derive(Default)]
pub(crate) struct UplinkMeter {
    /// Of the uplink whose offsets the samplers count.
    channel_number: u64,
    origin_queue: QueueSampler,
    to_upstream: QueueSampler,
    delivery_queue: QueueSampler,
    backpressure: BackpressureSampler,
}

impl UplinkMeter {
    /// Call it after the poll has handled the items and sent the records.
    pub fn observe_uplink(&mut self, context: &mut Context, clients: &ClientTable, uplink: &Channel) {
        let Channel { number, sender, receiver, .. } = uplink;
        if *number != self.channel_number {
            let backpressure = std::mem::take(&mut self.backpressure);
            *self = Self { channel_number: *number, backpressure, ..Self::default() };
        }
        let waiting_bytes = clients.origin.get_unsubmitted_bytes() as u64;
        let created_offset = sender.get_end_offset() + waiting_bytes;
        self.origin_queue.observe_queue(context, Stage::OriginQueue, created_offset, sender.sent_offset);
        self.to_upstream.observe_queue(context, Stage::ToUpstream, sender.sent_offset, sender.acked_offset);
        let (received_offset, handled_offset) = (receiver.received_offset, receiver.consumed_offset);
        self.delivery_queue.observe_queue(context, Stage::DeliveryQueue, received_offset, handled_offset);
        self.backpressure.observe_conditions(context, |context| {
            let is_refusing = clients.is_send_buffer_full(context.config.tuning.send_buffer_bytes);
            [(BackpressureReason::SendBuffer, is_refusing), (BackpressureReason::Uplink, waiting_bytes > 0)]
        });
    }
}
