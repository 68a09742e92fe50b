//! A daemon's part in the [tail](crate::format::tail) of a generation that it has left: its vote, and the clients whose
//! notices wait for the cut.
//!
//! A client waits only if this daemon holds a safe message for it. Its notice follows the commit of a cut, or a timeout.
//!
//! Invariant: a client that gets the marker gets every message of the cut that is for it, and no other.

use std::collections::BTreeSet;

use ordercast_wire::event::NoticeReason;
use ordercast_wire::session::TAIL_MARKER;

use crate::format::tail::{SafePrefix, StreamEnd, TailCut, TailVote};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;
use crate::{ClientKey, Output, Time};

/// A safe message that the daemon holds, and has not seen released.
pub(crate) struct HeldMessage {
    pub id: u64,
    pub frame: Vec<u8>,
    pub recipients: Vec<ClientKey>,
}

struct PendingTail {
    generation: u64,
    held: SafePrefix,
    /// Ascending. The origins' send buffers and work windows bound them.
    messages: Vec<HeldMessage>,
    /// The recipients whose connections are open.
    clients: BTreeSet<ClientKey>,
    /// By [`Context::get_real_time`].
    started_at: Time,
}

#[derive(Default)]
pub(crate) struct Tail {
    vote: TailVote,
    pending: Option<PendingTail>,
}

impl Tail {
    pub fn get_vote(&self) -> &TailVote {
        &self.vote
    }

    pub fn has_client(&self, client: ClientKey) -> bool {
        self.pending.as_ref().is_some_and(|pending| pending.clients.contains(&client))
    }

    /// Returns the generation for whose cut clients wait.
    #[inline]
    pub fn get_pending_generation(&self) -> Option<u64> {
        self.pending.as_ref().map(|pending| pending.generation)
    }

    pub fn abstain_from_vote(&mut self, output: &mut dyn Output) {
        self.end_clients(output);
        self.vote = TailVote::Abstention;
    }

    /// Replaces the vote, and takes over the recipients of `messages`.
    pub fn begin_vote(&mut self, context: &mut Context, end: StreamEnd, messages: Vec<HeldMessage>) {
        self.end_clients(context.output);
        let clients = BTreeSet::from_iter(messages.iter().flat_map(|message| &message.recipients).copied());
        let started_at = context.get_real_time();
        let pending = PendingTail { generation: end.generation, held: end.held, messages, clients, started_at };
        self.pending = Some(pending).filter(|pending| !pending.clients.is_empty());
        self.vote = TailVote::StreamEnd(StreamEnd { has_recipients: self.pending.is_some(), ..end });
    }

    pub fn handle_proposal(&mut self, cut: TailCut) {
        if self.vote.supports_cut(cut) {
            self.vote = TailVote::Accepted(cut);
        }
    }

    pub fn handle_commit(&mut self, output: &mut dyn Output, cut: TailCut) {
        if let Some(pending) = self.pending.as_ref().filter(|pending| pending.holds_cut(cut)) {
            pending.deliver_messages(output, cut.prefix.id);
        }
        self.end_clients(output);
    }

    pub fn remove_client(&mut self, client: ClientKey) {
        if let Some(pending) = &mut self.pending {
            pending.clients.remove(&client);
        }
    }

    /// The clients wait one timeout for the next generation, and with `has_next_generation` one more for its cut.
    pub fn poll_deadline(&mut self, context: &mut Context, has_next_generation: bool) {
        let Some(pending) = &self.pending else { return };
        let timeout = context.get_duration(Timeouts::TAIL_WAIT).min(context.get_absence_limit());
        let deadline = pending.started_at + if has_next_generation { 2 * timeout } else { timeout };
        if context.check_deadline(context.now + (deadline - context.get_real_time())) {
            self.end_clients(context.output);
        }
    }

    /// Gives each waiting client its notice.
    pub fn end_clients(&mut self, output: &mut dyn Output) {
        for client in self.pending.take().into_iter().flat_map(|pending| pending.clients) {
            output.end_client(client, NoticeReason::NoQuorum);
        }
        if let TailVote::StreamEnd(end) = &mut self.vote {
            end.has_recipients = false;
        }
    }
}

impl PendingTail {
    /// After another change than that of `cut`, this daemon would disagree on the discarded messages.
    fn holds_cut(&self, cut: TailCut) -> bool {
        let has_same_change = self.held.change_position == cut.prefix.change_position;
        self.generation == cut.generation && has_same_change && self.held.id >= cut.prefix.id
    }

    fn deliver_messages(&self, output: &mut dyn Output, last_id: u64) {
        let mut marked_clients = BTreeSet::new();
        for message in self.messages.iter().take_while(|message| message.id <= last_id) {
            for &client in message.recipients.iter().filter(|client| self.clients.contains(client)) {
                if marked_clients.insert(client) {
                    output.deliver_frame(client, &TAIL_MARKER);
                }
                output.deliver_frame(client, &message.frame);
            }
        }
    }
}
