//! A follower sends its daemons' acknowledgements to all ring members at once, if the log already has those of most others.
//!
//! Only the last acknowledgement delays a safe message. This way it waits for no batch of the feed, and the next token holder
//! orders it. The feed still carries each one, so a lost datagram costs only time. See `journal/safe-round.md`.

use super::upstream::Upstream;
use crate::Time;
use crate::format::datagram::Control;
use crate::format::messages::log::{RecordRun, Shortcut};
use crate::ring::{Ring, RingConditions};
use crate::transport::context::Context;

/// In a larger ring, this many evenly spaced members get the datagram.
const MAX_DESTINATION_COUNT: usize = 16;
/// Limits the datagrams of a follower that is always late.
const MAX_BROADCASTS_PER_ROTATION: u32 = 4;

#[derive(Default)]
pub(super) struct LateAcks {
    /// The acknowledgements up to this position have been sent, or were not late.
    examined_position: u64,
    send_at: Time,
}

impl LateAcks {
    pub fn poll_output(
        &mut self,
        context: &mut Context,
        upstream: &Upstream,
        (ring, conditions): (&Ring, &RingConditions),
        feed_number: u64,
    ) {
        let (sequencer, members) = (&upstream.replicated.sequencer, &ring.config.members);
        let streams = upstream.streams.as_slice().iter();
        let streams = streams.filter(|stream| !sequencer.suspended_daemons.contains(stream.attachment.slot));
        let floor = streams.clone().map(|stream| stream.acked_position).min().unwrap_or(0);
        if floor > self.examined_position
            && conditions.has_long_hops(members.len())
            && sequencer.has_late_ack(self.examined_position, floor)
        {
            if !context.check_deadline(self.send_at) {
                return;
            }
            self.send_at = context.now + conditions.rotation_time / MAX_BROADCASTS_PER_ROTATION;
            let acks = streams.map(|stream| {
                (stream.attachment.slot, stream.acked_position, stream.channel.watermark.consumed_position.get())
            });
            let run = RecordRun { feed_number, epoch: sequencer.ring.epoch, offset: 0, records: Vec::new() };
            let shortcut = Shortcut { generation: sequencer.generation, run, acks: acks.collect() };
            let destinations = members.iter().step_by(members.len().div_ceil(MAX_DESTINATION_COUNT));
            let addresses = Vec::from_iter(destinations.map(|member| member.address));
            context.broadcast_control(&addresses, &Control::Shortcut(shortcut));
        }
        self.examined_position = floor;
    }
}
