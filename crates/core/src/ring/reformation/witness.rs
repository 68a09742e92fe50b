//! The third voter of a ring of two, with which either member can reform after the other's failure.
//!
//! A witness has no log. It needs none, because such a ring commits only what both members hold, and every majority of the
//! three voters includes a member. See `journal/bug-407-three-hosts-one-crash.md`.
//!
//! A restore of a memory snapshot makes a witness forget its votes. Each member therefore has it store the token's hop
//! now and then, and a witness that lacks a hop that it has confirmed does not vote. See `journal/bug-863-restored-witness.md`.

use std::net::SocketAddr;

use crate::format::datagram::{Control, RingMessage};
use crate::format::messages::reformation::{Ballot, Promise, ReformationMessage, WitnessRequest};
use crate::format::ring_config::{Peer, RingConfig, WITNESS_INDEX};
use crate::format::timeouts::Timeouts;
use crate::ring::Ring;
use crate::transport::context::Context;
use crate::{Settings, Time};

/// Whether a ring of `member_count` is incomplete, and can have a witness.
pub(crate) fn needs_witness(settings: &Settings, member_count: usize) -> bool {
    member_count == WITNESS_INDEX && settings.commit_copies >= member_count && settings.ring_size > member_count
}

/// One member's end of its exchange with the witness, for one epoch.
#[derive(Default)]
pub(super) struct WitnessLink {
    confirmed_hop: u64,
    /// Present after a [`ReformationMessage::HopMissing`]: the hop from which the witness may vote again.
    trusted_hop: Option<u64>,
    request_at: Time,
}

impl WitnessLink {
    pub fn send_request(&self, context: &mut Context, ring: &Ring, message: ReformationMessage) {
        if let (Some(Peer { incarnation, address }), Some(index)) = (ring.config.witness, ring.index) {
            let (epoch, member_index, confirmed_hop) = (ring.config.epoch, index as u16, self.confirmed_hop);
            let request = WitnessRequest { incarnation, epoch, member_index, confirmed_hop, message };
            context.send_control(address, &Control::Witness(Box::new(request)));
        }
    }

    pub fn record_confirmation(&mut self, hop: u64) {
        self.confirmed_hop = self.confirmed_hop.max(hop);
    }

    /// Both members pass the token after now, and before it reaches `trusted_hop`. A coordinator passes none, so the
    /// witness has then forgotten no vote of this epoch.
    pub fn record_missing_hop(&mut self, ring: &Ring) {
        self.trusted_hop = Some(ring.known_hop + 2 * WITNESS_INDEX as u64 + 1);
    }

    /// Needs no deadline, because the hop changes only with an input.
    pub fn poll_output(&mut self, context: &mut Context, ring: &Ring) {
        if self.trusted_hop.take_if(|hop| *hop <= ring.known_hop).is_some() {
            self.confirmed_hop = 0;
        }
        let is_due = ring.known_hop > self.confirmed_hop && context.now >= self.request_at;
        if ring.config.witness.is_some() && self.trusted_hop.is_none() && is_due {
            self.request_at = context.now + context.get_duration(Timeouts::LEASE_ROUND_INTERVAL);
            self.send_request(context, ring, ReformationMessage::StoreHop(ring.known_hop));
        }
    }
}

/// One incarnation's votes in the latest epoch for which it has had a request. Each earlier epoch has its decision.
#[derive(Default)]
pub(crate) struct Witness {
    epoch: u32,
    promised: Ballot,
    accepted: Option<(Ballot, RingConfig)>,
    /// The highest hop from each member. With one value, a member that knows of no restore could hide it from the other.
    stored_hops: [u64; WITNESS_INDEX],
}

impl Witness {
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        generation: u64,
        request: WitnessRequest,
    ) {
        let WitnessRequest { epoch, member_index, confirmed_hop, message, .. } = request;
        if epoch > self.epoch {
            *self = Self { epoch, ..Self::default() };
        }
        let Some(stored_hop) = self.stored_hops.get_mut(usize::from(member_index)) else { return };
        let reply = match message {
            _ if epoch < self.epoch => return,
            _ if *stored_hop < confirmed_hop => ReformationMessage::HopMissing,
            ReformationMessage::StoreHop(hop) => {
                *stored_hop = hop.max(*stored_hop);
                ReformationMessage::HopStored(hop)
            }
            ReformationMessage::PreVote(ballot) => ReformationMessage::PreVoteGranted(ballot),
            ReformationMessage::Prepare(ballot) | ReformationMessage::Accept { ballot, .. }
                if ballot < self.promised =>
            {
                ReformationMessage::Rejected(self.promised)
            }
            ReformationMessage::Prepare(ballot) => {
                self.promised = ballot;
                ReformationMessage::Promised(ballot, Promise { accepted: self.accepted.clone(), ..Promise::default() })
            }
            ReformationMessage::Accept { ballot, proposal, .. } => {
                (self.promised, self.accepted) = (ballot, Some((ballot, proposal)));
                ReformationMessage::Accepted(ballot)
            }
            _ => return,
        };
        let message = RingMessage::Reformation(reply);
        context.send_control(source, &Control::Ring { generation, epoch, sender_index: WITNESS_INDEX as u16, message });
    }
}
