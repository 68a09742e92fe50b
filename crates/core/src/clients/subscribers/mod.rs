//! The connections that have sent a SUBSCRIBE: their PROGRESS frames, and their replays.

mod abandonment;
mod deferred_join;
mod ended_targets;
mod event_queue;
mod handover;
mod pool;
mod replay;
mod targets;

use std::collections::BTreeMap;
use std::time::Duration;

use ordercast_wire::event::NoticeReason;
use ordercast_wire::subscription::{HistoryGap, SubscriptionEvent};

use crate::clients::delivery::Delivery;
use crate::clients::submission::ClientTable;
use crate::history::{ReplayOutput, ReplayPage, Replays};
use crate::transport::context::Context;
use crate::{ClientKey, Output, Time};
pub(crate) use abandonment::FinalReplays;
pub(crate) use ended_targets::{EndedTargets, LeavingMember};
use pool::Pool;
pub(crate) use replay::Replay;
use replay::StreamState;

/// Between two PROGRESS frames outside a replay. It must be much shorter than the history.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);
/// How long before them a daemon without new items queries the cluster's position.
const POSITION_QUERY_LEAD: Duration = Duration::from_millis(250);
/// Between two checks of a replay that waits for its reader or for a record.
const REPLAY_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// One poll gives no further replay its events beyond this size.
const MAX_RELEASED_BYTES_PER_POLL: usize = 512 << 10;

pub(crate) fn encode_event(event: SubscriptionEvent) -> Vec<u8> {
    let mut frame = Vec::new();
    event.write(&mut frame);
    frame
}

#[derive(Default)]
pub(crate) struct Subscribers {
    /// The position of each client's last PROGRESS without `is_replaying`, or 0.
    positions: BTreeMap<ClientKey, u64>,
    /// The clients that get a PROGRESS in the next poll.
    new_clients: Vec<ClientKey>,
    progress_at: Time,
    /// The position of the last periodic PROGRESS, until the query before the next one is due.
    progress_position: Option<u64>,
    replays: BTreeMap<ClientKey, Replay>,
    /// The clients that have ended during their replays, since the last poll.
    ended_replays: Vec<ClientKey>,
    replay_poll_at: Time,
    /// The replays before this key have had their turn in the present check.
    next_polled_client: ClientKey,
    pool: Pool,
    /// The total size of the frames that replays have delivered.
    pub released_bytes: u64,
}

impl Subscribers {
    pub fn add_subscriber(&mut self, client: ClientKey, replay: Option<Replay>) {
        self.positions.insert(client, 0);
        match replay {
            Some(replay) => {
                self.replays.insert(client, replay);
                (self.pool.replay_count, self.replay_poll_at) = (self.replays.len(), Time(0));
            }
            None => self.new_clients.push(client),
        }
    }

    pub fn remove_subscriber(&mut self, client: ClientKey) {
        self.positions.remove(&client);
        if self.remove_replay(client) {
            self.ended_replays.push(client);
        }
    }

    /// Returns whether the client had a replay.
    fn remove_replay(&mut self, client: ClientKey) -> bool {
        let Some(replay) = self.replays.remove(&client) else { return false };
        self.pool = Pool { used_bytes: self.pool.used_bytes - replay.pooled_bytes, replay_count: self.replays.len() };
        true
    }

    pub fn has_subscribers(&self) -> bool {
        !self.positions.is_empty()
    }

    pub fn is_subscriber(&self, client: ClientKey) -> bool {
        self.positions.contains_key(&client)
    }

    pub fn is_replaying(&self, client: ClientKey) -> bool {
        self.replays.contains_key(&client)
    }

    pub fn find_ended_targets(&mut self, client: ClientKey) -> Option<&mut EndedTargets> {
        self.replays.get_mut(&client)?.ended_targets.as_deref_mut()
    }

    /// Returns the notice for a stream that ends now for `reason`. Ending a replay discards the events that it has not reached.
    pub fn select_notice(&self, client: ClientKey, reason: NoticeReason) -> NoticeReason {
        if self.is_replaying(client) { NoticeReason::SlowReader } else { reason }
    }

    /// Delivers an event that has a position, or holds it until the client's replay has reached that.
    #[inline]
    pub fn deliver_event(&mut self, output: &mut dyn Output, client: ClientKey, frame: &[u8]) {
        if !self.replays.is_empty()
            && let Some(replay) = self.replays.get_mut(&client)
        {
            replay.hold_event(output, &mut self.pool, handover::read_field(frame, 0), frame);
        } else {
            output.deliver_frame(client, frame);
        }
    }

    /// Likewise for the refusal of a target by the item at `position`, so that no replayed message of that follows it.
    pub fn deliver_refusal(&mut self, output: &mut dyn Output, client: ClientKey, position: u64, frame: &[u8]) {
        match self.replays.get_mut(&client) {
            Some(replay) => replay.hold_event(output, &mut self.pool, position, frame),
            None => output.deliver_frame(client, frame),
        }
    }

    /// Notes that a SUBSCRIBE of the client has `position`.
    pub fn record_join(&mut self, output: &mut dyn Output, client: ClientKey, position: u64) {
        if let Some(replay) = self.replays.get_mut(&client) {
            replay.handover.join_position.get_or_insert(position);
            self.replay_poll_at = Time(0);
        }
        self.positions.insert(client, position);
        self.deliver_event(
            output,
            client,
            &encode_event(SubscriptionEvent::Progress { position, is_replaying: false }),
        );
    }

    /// Tells a subscriber that it has had every event up to `position`, unless it knows that or its replay awaits the join.
    pub fn report_progress(&mut self, output: &mut dyn Output, client: ClientKey, position: u64) {
        if self.replays.get(&client).is_none_or(|replay| replay.handover.join_position.is_some())
            && let Some(reported_position) = self.positions.get_mut(&client).filter(|each| **each < position)
        {
            *reported_position = position;
            let frame = encode_event(SubscriptionEvent::Progress { position, is_replaying: false });
            self.deliver_event(output, client, &frame);
        }
    }

    /// Checks the replays in turn. If they release many events, the next poll continues with the others.
    fn poll_replays(
        &mut self,
        context: &mut Context,
        (clients, history): (&mut ClientTable, &mut Replays),
        stream: StreamState,
    ) {
        let mut released_bytes = 0;
        while let Some((&client, replay)) = self.replays.range_mut(self.next_polled_client..).next() {
            if released_bytes >= MAX_RELEASED_BYTES_PER_POLL {
                self.replay_poll_at = Time(0);
                return context.wake_now();
            }
            let page_bytes = replay.released_bytes;
            let continues = replay.poll_replay(context, (clients, history, &mut self.pool), stream);
            self.released_bytes += replay.released_bytes as u64;
            released_bytes += std::mem::take(&mut replay.released_bytes) - page_bytes;
            if !continues {
                self.remove_replay(client);
            }
            self.next_polled_client = client + 1;
        }
        self.next_polled_client = 0;
    }

    fn poll_progress(&mut self, context: &mut Context, clients: &mut ClientTable, position: u64) {
        for client in std::mem::take(&mut self.new_clients) {
            self.report_progress(context.output, client, position);
        }
        if self.progress_position.is_some() && context.check_deadline(self.progress_at) {
            if self.progress_position.take() == Some(position)
                && let Some(&client) = self.positions.keys().next()
                && !clients.has_submitted_records(client)
            {
                clients.query_position(client);
                context.wake_now();
            }
            self.progress_at = context.now + POSITION_QUERY_LEAD;
        }
        if self.progress_position.is_none() && context.check_deadline(self.progress_at) {
            for client in Vec::from_iter(self.positions.keys().copied()) {
                self.report_progress(context.output, client, position);
            }
            self.progress_position = Some(position);
            self.progress_at = context.now + (PROGRESS_INTERVAL - POSITION_QUERY_LEAD);
            context.wake_at(self.progress_at);
        }
    }
}

impl ReplayOutput for Subscribers {
    fn compute_max_page_bytes(&self, output: &mut dyn Output, client: ClientKey) -> usize {
        output.get_receive_space(client).map_or(0, |space| self.pool.compute_max_unread_bytes(space))
    }

    fn deliver_page(&mut self, output: &mut dyn Output, client: ClientKey, page: &ReplayPage) -> usize {
        self.replay_poll_at = Time(0);
        self.replays.get_mut(&client).map_or(0, |replay| replay.deliver_page(output, &mut self.pool, page))
    }

    fn fail_replay(&mut self, output: &mut dyn Output, client: ClientKey, reason: HistoryGap) {
        self.replay_poll_at = Time(0);
        self.replays.entry(client).and_modify(|replay| replay.report_gap(output, reason));
    }
}

impl ClientTable {
    /// Advances the replays, and sends the PROGRESS frames that are due.
    #[inline]
    pub fn poll_subscribers(
        &mut self,
        context: &mut Context,
        delivery: &Delivery,
        history: &mut Replays,
        generation: u64,
    ) {
        if delivery.has_failed {
            self.subscribers.replays.keys().for_each(|&client| history.cancel_replay(client));
        }
        self.subscribers.ended_replays.drain(..).for_each(|client| history.cancel_replay(client));
        let Some(position) = delivery.find_complete_position().filter(|_| !self.subscribers.positions.is_empty())
        else {
            return;
        };
        let mut subscribers = std::mem::take(&mut self.subscribers);
        if !subscribers.replays.is_empty() {
            history.deliver_pages(context, &mut subscribers);
            if context.check_interval(&mut subscribers.replay_poll_at, REPLAY_POLL_INTERVAL) {
                let (overload_time, has_ended) = (delivery.get_overload_time(), delivery.ended_at.is_some());
                let stream = StreamState { generation, position, overload_time, has_ended };
                subscribers.poll_replays(context, (self, history), stream);
            }
        }
        subscribers.poll_progress(context, self, position);
        self.subscribers = subscribers;
    }
}
