//! Makes a daemon that receives nothing state that it still runs.
//!
//! A second process with its address may be receiving its datagrams, including every [`Claim`](super::Claim), and may
//! have replaced it. The probe is then a claim against that process, whose denial marks the address as shared.

use crate::Time;
use crate::format::messages::admission::JoinRequest;
use crate::format::timeouts::Timeouts;
use crate::node::discovery::send_probe;
use crate::node::participant::Participant;
use crate::transport::context::Context;

#[derive(Default)]
pub(super) struct IsolationProbe {
    send_at: Time,
    /// Selects the next ring member.
    sent_count: usize,
}

impl IsolationProbe {
    /// Needs no deadline for the first probe, because an isolated daemon also repeats pre-votes or reattachments.
    #[inline]
    pub fn poll_output(&mut self, context: &mut Context, participant: &Participant, join_request: &JoinRequest) {
        let heard_at = participant.replica.get_member().map_or(participant.heard_at, |member| member.ring.progress_at);
        if context.now - heard_at >= context.get_duration(Timeouts::UPSTREAM_SILENCE)
            && let Some(ring) = &participant.delivery.ring
            && context.check_interval(&mut self.send_at, context.get_duration(Timeouts::ISOLATION_PROBE_INTERVAL))
        {
            let addresses = ring.members.iter().map(|&(_, address)| address);
            let addresses = Vec::from_iter(addresses.filter(|&address| address != context.config.address));
            self.sent_count += 1;
            if let Some(index) = self.sent_count.checked_rem(addresses.len()) {
                send_probe(context, join_request, &addresses[index..=index]);
            }
        }
    }
}
