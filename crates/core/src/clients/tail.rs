//! A daemon's part in the [tail](crate::format::tail) of a generation that it has left: its vote, its log, and the clients
//! whose notices wait for the cut.
//!
//! A client waits if the log has a safe message for it. Its notice follows the cut, or a timeout. One that replays also
//! waits for its [drain](crate::clients::drain).
//!
//! Invariants:
//! - A client that gets the marker gets every message for it up to the cut, or else up to the last known release.
//! - A subscriber gets a tail only once some cut is known. Until then the generation can have continued, and the
//!   subscriber's replay would repeat the tail.

mod exchange;
mod log;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use ordercast_wire::event::NoticeReason;
use ordercast_wire::session::TAIL_MARKER;

use crate::clients::delivery::Delivery;
use crate::clients::drain::LostStreamDrain;
use crate::clients::submission::ClientTable;
use crate::format::datagram::Control;
use crate::format::messages::tail_exchange::{LogReply, LogRequest};
use crate::format::tail::{StreamEnd, TailCut, TailVote};
use crate::format::timeouts::Timeouts;
use crate::history::Replays;
use crate::transport::context::Context;
use crate::{ClientKey, Output, Time};
pub(crate) use exchange::LogExchange;
use exchange::RecentRequesters;
pub(crate) use log::TailLog;

/// For how many absence limits a daemon keeps the log of a generation that it has left, for survivors that have paused.
const LOG_LIFETIME_FACTOR: u32 = 6;

/// A safe message of a tail.
pub(crate) struct HeldMessage {
    pub frame: Vec<u8>,
    pub recipients: Vec<ClientKey>,
}

struct PendingClients {
    /// The recipients whose connections are open, each with whether it is a subscriber.
    clients: BTreeMap<ClientKey, bool>,
    /// The groups at the end of the stream. With [`Tail::client_table`], they select the recipients of a later payload.
    delivery: Delivery,
    /// When the first cut arrived.
    cut_at: Option<Time>,
    /// Whether a later generation has committed a cut, even one that this daemon ignores.
    has_commit: bool,
}

struct EndedStream {
    exchange: LogExchange,
    /// By [`Context::get_real_time`].
    ended_at: Time,
    /// [`Context::paused`] at the last poll.
    paused: Duration,
    /// No timeout expires before this time, so that the daemon can ask the other survivors after a pause.
    extended_until: Time,
    pending: Option<PendingClients>,
}

#[derive(Default)]
pub(crate) struct Tail {
    vote: TailVote,
    /// For the present generation, while that is without a working ring.
    current: Option<Box<LogExchange>>,
    ended: Option<Box<EndedStream>>,
    drain: Option<Box<LostStreamDrain>>,
    /// The connections of the ended stream, once the daemon has replaced its table, and while some client waits.
    client_table: Option<Box<ClientTable>>,
    requesters: RecentRequesters,
    /// See [`ClientTable::count_discarded_requests`].
    pub discarded_request_count: usize,
}

impl Tail {
    pub fn get_vote(&self) -> &TailVote {
        &self.vote
    }

    fn get_pending_mut(&mut self) -> Option<&mut PendingClients> {
        self.ended.as_mut()?.pending.as_mut()
    }

    #[inline]
    fn get_waiting_clients(&self) -> Option<&BTreeMap<ClientKey, bool>> {
        Some(&self.ended.as_ref()?.pending.as_ref()?.clients)
    }

    pub fn has_client(&self, client: ClientKey) -> bool {
        self.get_waiting_clients().is_some_and(|clients| clients.contains_key(&client))
            || self.drain.as_ref().is_some_and(|drain| drain.tails.contains_key(&client))
    }

    #[inline]
    pub fn has_waiting_clients(&self) -> bool {
        self.get_waiting_clients().is_some_and(|clients| !clients.is_empty()) || self.drain.is_some()
    }

    /// Whether replays of the lost `generation` remain.
    #[inline]
    pub fn is_draining(&self, generation: u64) -> bool {
        self.drain.as_ref().is_some_and(|drain| drain.generation == generation)
    }

    /// Returns the generation that this daemon has left, while it keeps the log of that.
    #[inline]
    pub fn get_ended_generation(&self) -> Option<u64> {
        self.ended.as_ref().map(|ended| ended.exchange.generation)
    }

    /// Clients that wait for an earlier tail continue to. The next generation can have removed this daemon during a pause.
    pub fn replace_vote(&mut self, vote: TailVote) {
        self.ended.take_if(|ended| ended.pending.is_none());
        (self.vote, self.current) = (vote, None);
    }

    /// Returns the exchange of `generation`, with all that `delivery` knows.
    pub fn take_exchange(&mut self, context: &Context, generation: u64, delivery: &Delivery) -> LogExchange {
        let log = delivery.export_tail_log();
        let Some(mut exchange) = self.current.take().filter(|exchange| exchange.generation == generation) else {
            return LogExchange::new(context.now, generation, log, delivery.list_tail_peers(context));
        };
        exchange.rebase_log(log);
        *exchange
    }

    /// Reverses [`Self::take_exchange`].
    pub fn restore_exchange(&mut self, exchange: LogExchange) {
        self.current = Some(Box::new(exchange));
    }

    /// Ends the previous tail, replaces the vote, and takes over `clients` and those of `drain`.
    pub fn begin_vote(
        &mut self,
        context: &mut Context,
        end: StreamEnd,
        exchange: LogExchange,
        (clients, delivery): (BTreeMap<ClientKey, bool>, Delivery),
        drain: Option<Box<LostStreamDrain>>,
    ) {
        let pending =
            (!clients.is_empty()).then_some(PendingClients { clients, delivery, cut_at: None, has_commit: false });
        self.abandon_drain(context.output);
        self.end_clients(context.output);
        (self.drain, self.client_table) = (drain, None);
        self.replace_vote(TailVote::StreamEnd(StreamEnd { has_recipients: pending.is_some(), ..end }));
        let (ended_at, paused) = (context.get_real_time(), context.paused);
        self.ended = Some(Box::new(EndedStream { exchange, ended_at, paused, extended_until: Time(0), pending }));
    }

    /// Keeps the first table that the daemon replaces after [`Self::begin_vote`].
    pub fn keep_client_table(&mut self, mut clients: ClientTable) {
        if self.has_waiting_clients() && self.client_table.is_none() {
            clients.subscribers.retain_replays();
            self.client_table = Some(Box::new(clients));
        }
    }

    /// `history` is that of the lost generation, while this daemon keeps it.
    #[inline]
    pub fn poll_drain(&mut self, context: &mut Context, history: Option<&mut Replays>) {
        if let Some((drain, clients)) = self.drain.as_mut().zip(self.client_table.as_deref_mut()) {
            let pending = self.ended.as_ref().and_then(|ended| ended.pending.as_ref());
            let awaits_tail = |client| pending.is_some_and(|pending| pending.clients.contains_key(&client));
            if history.is_none_or(|history| drain.poll_replays(context, (clients, history), awaits_tail))
                || drain.tails.is_empty()
            {
                self.abandon_drain(context.output);
                context.wake_now();
            }
        }
        if !self.has_waiting_clients() {
            self.client_table = None;
        }
    }

    fn abandon_drain(&mut self, output: &mut dyn Output) {
        for client in self.drain.take().into_iter().flat_map(|drain| drain.tails.into_keys()) {
            self.remove_client(client);
            output.end_client(client, NoticeReason::SlowReader);
        }
    }

    pub fn handle_proposal(&mut self, cut: TailCut) {
        if self.vote.supports_cut(cut) {
            self.vote = TailVote::Accepted(cut);
        }
    }

    /// Once one active survivor has timed out, the others agree with it only without the cut.
    pub fn handle_commit(&mut self, output: &mut dyn Output, cut: TailCut) {
        let is_own_cut = self.get_ended_generation() == Some(cut.generation);
        self.get_pending_mut().into_iter().for_each(|pending| pending.has_commit |= is_own_cut);
        let exchange = self.ended.as_mut().map(|ended| &mut ended.exchange);
        match exchange.filter(|exchange| exchange.generation == cut.generation && !exchange.log.has_timed_out()) {
            Some(exchange) => exchange.log.record_cut(cut.prefix),
            None => self.end_clients(output),
        }
    }

    fn find_exchange(&mut self, generation: u64) -> Option<&mut LogExchange> {
        let exchanges =
            self.current.as_deref_mut().into_iter().chain(self.ended.as_mut().map(|each| &mut each.exchange));
        exchanges.into_iter().find(|exchange| exchange.generation == generation)
    }

    pub fn handle_request(&mut self, context: &mut Context, source: SocketAddr, request: LogRequest) {
        let (generation, referrals) = (request.generation, self.requesters.record_request(request.generation, source));
        let mut reply = LogReply { generation, summary: None, page: None, referrals };
        if let Some(exchange) = self.find_exchange(generation) {
            exchange.answer_request(source, &request, &mut reply);
        }
        if reply.summary.is_some() || !reply.referrals.is_empty() {
            context.send_control(source, &Control::LogReply(Box::new(reply)));
        }
    }

    pub fn handle_reply(&mut self, context: &mut Context, source: SocketAddr, reply: LogReply) {
        if let Some(exchange) = self.find_exchange(reply.generation) {
            exchange.handle_reply(context, source, reply);
        }
    }

    pub fn remove_client(&mut self, client: ClientKey) {
        if let Some(pending) = self.get_pending_mut() {
            pending.clients.remove(&client);
        }
        if let Some((drain, clients)) = self.drain.as_mut().zip(self.client_table.as_mut()) {
            drain.tails.remove(&client);
            clients.subscribers.remove_subscriber(client);
        }
    }

    /// Exchanges the log of the present `generation`, once that `is_replaced`, or has had no working ring since
    /// `available_at` for long enough.
    #[inline]
    pub fn poll_current_stream(
        &mut self,
        context: &mut Context,
        generation: u64,
        delivery: &Delivery,
        available_at: Time,
        is_replaced: bool,
    ) {
        // Other timers wake a daemon without a working ring.
        let is_silent = is_replaced || context.now - available_at >= context.get_recovery_delay();
        if !is_silent || !delivery.has_seen_quorum || delivery.has_failed {
            self.current = None;
            return;
        }
        let is_outdated =
            |exchange: &LogExchange| exchange.is_round_due(context.now) && !delivery.is_exported_in(&exchange.log);
        if self.current.as_deref().is_none_or(is_outdated) {
            self.current = Some(Box::new(self.take_exchange(context, generation, delivery)));
        }
        self.current.iter_mut().for_each(|exchange| exchange.poll_requests(context));
    }

    /// Returns whether the other survivors have had the time to supply the log that selects the clients which wait.
    pub fn check_current_exchange(&self, context: &mut Context) -> bool {
        self.current.as_ref().is_none_or(|exchange| exchange.check_completion(context))
    }

    /// The clients wait one timeout for the next generation, and with `has_next_generation` one more for its cut.
    pub fn poll_ended_stream(&mut self, context: &mut Context, has_next_generation: bool) {
        let Some(ended) = &mut self.ended else { return };
        let timeout = context.get_duration(Timeouts::TAIL_WAIT).min(context.get_absence_limit());
        let (ended_at, lifetime) = (ended.ended_at, LOG_LIFETIME_FACTOR * context.get_absence_limit());
        let pause = context.paused - std::mem::replace(&mut ended.paused, context.paused);
        // A pause that begins after the last timeout extends nothing, which bounds the wait of a throttled process.
        if pause >= context.get_recovery_delay() && context.get_real_time() < ended_at + 2 * timeout + pause {
            ended.extended_until = context.now + context.get_recovery_delay();
        }
        let extended_until = ended.extended_until;
        let has_elapsed = |context: &mut Context, duration| {
            context.check_deadline(extended_until.max(context.now + (ended_at + duration - context.get_real_time())))
        };
        if !has_elapsed(context, 2 * timeout) {
            ended.exchange.poll_requests(context);
        }
        if ended.pending.is_some()
            && (ended.poll_cut(context)
                || has_elapsed(context, if has_next_generation { 2 * timeout } else { timeout }))
        {
            if ended.exchange.is_enabled() {
                ended.exchange.log.replace_outdated_cut();
                ended.exchange.log.record_timeout();
            }
            self.end_clients(context.output);
        }
        if has_elapsed(context, lifetime) {
            self.ended = None;
        }
    }

    /// Gives each waiting client its tail, as far as that is final, and its notice. For one that replays, both follow its drain.
    pub fn end_clients(&mut self, output: &mut dyn Output) {
        if let Some(ended) = &mut self.ended
            && let Some(mut pending) = ended.pending.take()
        {
            let mut no_tails = BTreeMap::new();
            let tails = self.drain.as_mut().map_or(&mut no_tails, |drain| &mut drain.tails);
            if let Some(client_table) = &mut self.client_table {
                pending.deliver_messages(client_table, &ended.exchange.log, |client, frame| {
                    match tails.get_mut(&client) {
                        Some(tail) => tail.push(frame.to_vec()),
                        None => output.deliver_frame(client, frame),
                    }
                });
            }
            let clients = pending.clients.into_keys().filter(|client| !tails.contains_key(client));
            clients.for_each(|client| output.end_client(client, NoticeReason::NoQuorum));
        }
        if let TailVote::StreamEnd(end) = &mut self.vote {
            end.has_recipients = false;
        }
    }

    /// Ends the exchange for a generation that has continued.
    pub fn discard_ended_stream(&mut self, output: &mut dyn Output) {
        self.end_clients(output);
        self.ended = None;
    }
}

impl EndedStream {
    /// Returns whether the log has the cut, or the other survivors have had the time to supply or to replace that.
    fn poll_cut(&mut self, context: &mut Context) -> bool {
        let Self { exchange, pending: Some(pending), .. } = self else { return false };
        if exchange.log.summary.cut.is_none() {
            return false;
        }
        let progress_at = exchange.progress_at.max(*pending.cut_at.get_or_insert(context.now));
        exchange.log.find_deliverable_cut().is_some()
            || !exchange.is_enabled()
            || context.check_deadline(progress_at + context.get_recovery_delay())
    }
}

impl PendingClients {
    fn deliver_messages(
        &mut self,
        client_table: &mut ClientTable,
        log: &TailLog,
        mut deliver_frame: impl FnMut(ClientKey, &[u8]),
    ) {
        let Some(end) = log.select_tail_end() else { return };
        let has_cut = self.has_commit || log.summary.cut.is_some();
        let recipients = self.clients.iter().filter(|&(_, &is_subscriber)| has_cut || !is_subscriber);
        let recipients = recipients.map(|(&client, _)| client).collect();
        let messages = self.delivery.route_tail_messages(client_table, log.iterate_messages(end), &recipients);
        let mut marked_clients = BTreeSet::new();
        for message in messages.unwrap_or_default() {
            for client in message.recipients {
                if marked_clients.insert(client) {
                    deliver_frame(client, &TAIL_MARKER);
                }
                deliver_frame(client, &message.frame);
            }
        }
    }
}
