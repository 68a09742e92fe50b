//! The third voter of a ring of two, with which either member can reform after the other's failure.
//!
//! A witness has no log. It needs none, because such a ring commits only what both members hold, and every majority of the
//! three voters includes a member. See `journal/bug-407-small-ring.md`.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::{Ballot, Promise, ReformationMessage};
use crate::Settings;
use crate::context::Context;
use crate::datagram::{Control, RingMessage};
use crate::ring::RingConfig;

/// The number of members of a ring with a witness, and thus the witness's index among the voters.
pub(crate) const WITNESS_INDEX: usize = 2;

/// Whether a ring of `member_count` is incomplete, and can have a witness.
pub(crate) fn needs_witness(settings: &Settings, member_count: usize) -> bool {
    member_count == WITNESS_INDEX && settings.commit_copies >= member_count && settings.ring_size > member_count
}

/// A coordinator's request to the witness with `incarnation`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct WitnessRequest {
    pub incarnation: u64,
    pub epoch: u32,
    pub message: ReformationMessage,
}

/// One incarnation's votes in the latest epoch for which it has had a request. Each earlier epoch has its decision.
#[derive(Default)]
pub(crate) struct Witness {
    epoch: u32,
    promised: Ballot,
    accepted: Option<(Ballot, RingConfig)>,
}

impl Witness {
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        generation: u64,
        request: WitnessRequest,
    ) {
        let WitnessRequest { epoch, message, .. } = request;
        if epoch > self.epoch {
            *self = Self { epoch, ..Self::default() };
        }
        let reply = match message {
            _ if epoch < self.epoch => return,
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
