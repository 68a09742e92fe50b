//! Adds to a former holder's shard the payloads that it had stored, but whose items it has not applied. The ring members
//! have their [positions](super::positions).
//!
//! Each *pass* asks one member for all gaps of the shard. A descriptor can be ordered after any delay, so the passes continue
//! for as long as the daemon keeps those payloads.

use std::net::SocketAddr;

use super::Environment;
use super::outbox::Outbox;
use super::segment::{Entry, Segment};
use super::store::HistoryStore;
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::messages::history::{HistoryMessage, MessagePosition, PositionPage, Shard, Span};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

#[derive(Clone, Copy)]
pub(super) struct Backfill {
    slot: Slot,
    /// The last position that the daemon has applied in that term.
    start_position: u64,
    pass_at: Time,
    pass_count: usize,
    /// When a pass last reached the end of the shard.
    completed_at: Option<Time>,
    expires_at: Time,
    /// When the history of the first term's messages has expired. It limits [`Self::compute_extension`].
    extension_limit: Time,
}

impl Backfill {
    /// It includes the gaps that the `previous` one has left.
    pub fn new(context: &Context, slot: Slot, position: u64, previous: Option<Self>) -> Self {
        let start_position = previous.map_or(position, |previous| previous.start_position);
        let expires_at = context.now + 2 * context.get_absence_limit();
        let extension_limit =
            previous.map_or(context.now + context.config.tuning.history_duration, |previous| previous.extension_limit);
        let (pass_at, pass_count) = (context.now, slot.into());
        Self { slot, start_position, pass_at, pass_count, completed_at: None, expires_at, extension_limit }
    }

    /// While no ring member answers, returns a time until which the backfill continues, and needs the payloads.
    pub fn compute_extension(&self, context: &Context) -> Option<Time> {
        self.is_pending(context).then(|| self.extension_limit.min(context.now + context.get_absence_limit()))
    }

    /// Whether the shard can lack a message that has been ordered for `HISTORY_LOSS_WAIT`, because no pass has ended since.
    pub fn is_pending(&self, context: &Context) -> bool {
        let max_age = 4 * context.get_duration(Timeouts::HISTORY_BACKFILL_INTERVAL);
        self.completed_at.is_none_or(|time| context.now - time > max_age)
    }

    /// Asks `member` for the first gap after `position`, or else ends the pass.
    fn request_gap(
        &mut self,
        context: &mut Context,
        store: &HistoryStore,
        outbox: &mut Outbox,
        (member, position): (SocketAddr, u64),
    ) {
        let rest = Span { after: position.max(store.expired_position).max(store.released_position), through: u64::MAX };
        if let Some(span) = store.find_gap(Shard::Holder(self.slot), rest) {
            outbox.send_message(context, member, HistoryMessage::PositionRequest { slot: self.slot, span });
        } else {
            self.completed_at = Some(context.now);
        }
    }

    /// Begins a pass if one is due. Returns `None` once the backfill has ended.
    pub fn poll_pass(
        mut self,
        context: &mut Context,
        environment: &Environment,
        store: &HistoryStore,
        outbox: &mut Outbox,
    ) -> Option<Self> {
        if context.check_interval(&mut self.pass_at, context.get_duration(Timeouts::HISTORY_BACKFILL_INTERVAL))
            && let Some(&(_, member)) = environment.members.get(self.pass_count % environment.members.len().max(1))
        {
            self.pass_count += 1;
            self.request_gap(context, store, outbox, (member, self.start_position));
        }
        self.expires_at = self.expires_at.max(self.compute_extension(context).unwrap_or_default());
        (context.now < self.expires_at && store.is_enabled()).then_some(self)
    }

    /// Stores the messages of `page` whose payloads this daemon has, and continues the pass.
    pub fn handle_page(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        store: &mut HistoryStore,
        outbox: &mut Outbox,
        (member, page): (SocketAddr, PositionPage),
    ) {
        let (mut segments, mut after) = (Vec::<Segment>::new(), page.span.after);
        for &(MessagePosition { position, previous_position, id }, ref holders) in &page.messages {
            if position <= after || previous_position >= position {
                context.counters.malformed_datagram_count += 1;
                return;
            }
            if let Some(body) = environment.payloads.and_then(|payloads| payloads.get_payload(id)) {
                let mut segment = segments
                    .pop_if(|last| last.span.through == after && last.has_space_for(&context.config.tuning, body))
                    .unwrap_or_else(|| Segment::new(context.now, after));
                segment.push_entry(Entry { position, previous_position, holders, body });
                segment.truncate_span(position);
                segments.push(segment);
            }
            after = position;
        }
        segments.into_iter().for_each(|segment| store.insert_segment(Shard::Holder(self.slot), segment));
        let position = if page.messages.is_empty() { page.span.through } else { after };
        self.request_gap(context, store, outbox, (member, position));
    }
}
