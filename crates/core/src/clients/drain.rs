//! Completes the replays of connections that are about to end, because the history can end with them. Such a *drain* is an
//! ordinary replay, whose pages no longer wait for the reader. See `journal/replay-drain.md`.
//!
//! Invariant: a client gets a tail, or any notice but `slow_reader`, only after the end of its replay.

use std::collections::BTreeMap;
use std::time::Duration;

use ordercast_wire::event::NoticeReason;

use crate::clients::delivery::Delivery;
use crate::clients::submission::ClientTable;
use crate::format::timeouts::Timeouts;
use crate::history::Replays;
use crate::transport::context::Context;
use crate::{ClientKey, Time};

/// After `history_ms`, the messages that a drain still lacks have expired.
pub(crate) fn compute_max_drain_duration(context: &Context) -> Duration {
    context.get_absence_limit().max(context.config.tuning.history_duration)
}

/// The time limits of the drains of one daemon.
pub(crate) struct DrainTimer {
    started_at: Time,
    /// The last values of `Subscribers::released_bytes` and [`Replays::received_bytes`], and the time of their last change.
    progress: ([u64; 2], Time),
}

impl DrainTimer {
    /// Starts the drain of every replay in `clients`.
    pub fn begin_drains(context: &mut Context, clients: &ClientTable) -> Self {
        clients.subscribers.iterate_replaying_clients().for_each(|client| context.output.begin_drain(client));
        Self { started_at: context.now, progress: ([0; 2], context.now) }
    }

    /// Returns whether the replays in `clients` have neither read nor delivered anything for `max_stall`, or have reached
    /// their total time limit.
    pub fn check_timeout(
        &mut self,
        context: &mut Context,
        (clients, history): (&ClientTable, &Replays),
        max_stall: Duration,
    ) -> bool {
        let byte_counts = [clients.subscribers.released_bytes, history.received_bytes];
        if byte_counts != self.progress.0 {
            self.progress = (byte_counts, context.now);
        }
        context.check_deadline((self.progress.1 + max_stall).min(self.started_at + compute_max_drain_duration(context)))
    }
}

/// The drains in a lost generation that this daemon has left.
pub(crate) struct LostStreamDrain {
    pub generation: u64,
    /// It only states the stream's end.
    delivery: Delivery,
    /// The clients that still replay, each with the frames of its tail once that is final.
    pub tails: BTreeMap<ClientKey, Vec<Vec<u8>>>,
    timer: DrainTimer,
}

impl LostStreamDrain {
    /// Returns `None` if no client replays. The stream of `generation` has ended at `position`.
    pub fn new(context: &mut Context, clients: &ClientTable, generation: u64, position: u64) -> Option<Box<Self>> {
        let tails = clients.subscribers.iterate_replaying_clients().map(|client| (client, Vec::new()));
        let (tails, mut delivery) = (BTreeMap::from_iter(tails), Delivery::default());
        (delivery.position, delivery.ended_at) = (position, Some(context.now));
        let timer = DrainTimer::begin_drains(context, clients);
        (!tails.is_empty()).then(|| Box::new(Self { generation, delivery, tails, timer }))
    }

    /// Advances the replays in `clients`, which is the table of the lost stream. Each client whose replay has ended gets
    /// its tail, and its notice unless it `awaits_tail`. Returns whether the others have timed out.
    pub fn poll_replays(
        &mut self,
        context: &mut Context,
        (clients, history): (&mut ClientTable, &mut Replays),
        awaits_tail: impl Fn(ClientKey) -> bool,
    ) -> bool {
        clients.poll_subscribers(context, &self.delivery, history, self.generation);
        self.tails.retain(|&client, tail| {
            if clients.subscribers.is_replaying(client) {
                return true;
            }
            tail.iter().for_each(|frame| context.output.deliver_frame(client, frame));
            if !awaits_tail(client) {
                context.output.end_client(client, NoticeReason::NoQuorum);
            }
            false
        });
        let max_stall = context.get_duration(Timeouts::TAIL_WAIT).min(context.get_absence_limit());
        self.timer.check_timeout(context, (clients, history), max_stall)
    }
}
