//! Samples the stages at an upstream's end of one stream.

use crate::format::metrics::Stage;
use crate::transport::channel::Channel;
use crate::transport::context::Context;
use crate::transport::samplers::QueueSampler;

#[derive(Default)]
pub(super) struct StreamMeter {
    intake: QueueSampler,
    payload_wait: QueueSampler,
    stream_queue: QueueSampler,
    stream: QueueSampler,
}

impl StreamMeter {
    /// The sequencer is at `position`, and `channel` has the items up to `appended_position`.
    #[inline]
    pub fn observe_items(&mut self, context: &mut Context, position: u64, appended_position: u64) {
        self.payload_wait.observe_queue(context, Stage::PayloadWait, position, appended_position);
    }

    /// Call it after the poll has taken the records and sent the items.
    #[inline]
    pub fn observe_channel(&mut self, context: &mut Context, Channel { sender, receiver, .. }: &Channel) {
        self.intake.observe_queue(context, Stage::Intake, receiver.received_offset, receiver.consumed_offset);
        self.stream_queue.observe_queue(context, Stage::StreamQueue, sender.get_end_offset(), sender.sent_offset);
        self.stream.observe_queue(context, Stage::Stream, sender.sent_offset, sender.acked_offset);
    }
}
