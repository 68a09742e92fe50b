//! The interface through which a node acts on its environment.

use std::net::SocketAddr;
use std::time::Duration;

use ordercast_wire::event::NoticeReason;
use ordercast_wire::subscription::HistoryGap;

use crate::Time;
use crate::format::metrics::{BackpressureReason, Stage};
use crate::format::status::Event;

/// The caller's handle for a client connection: a small index, which it may reuse once the connection has ended.
pub type ClientKey = usize;

/// How far the caller is behind with copying delivered frames. Frames that wait for a slow reader do not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyBacklog {
    Low,
    /// The cluster must stop ordering large messages, and requests to groups with many members on one daemon.
    High,
    /// The node must also stop delivering. The caller polls it again after it has copied some frames.
    Full,
}

/// The state of a client's queue of events, which sets the pace of its replay.
#[derive(Clone, Copy, Debug)]
pub struct ReceiveSpace {
    pub limit_bytes: usize,
    /// Without those of [`Output::record_held_bytes`].
    pub unread_bytes: usize,
    /// The memory for the events of all clients, with the held ones, and the caller's limit for that.
    pub total_bytes: usize,
    pub budget_bytes: usize,
}

impl ReceiveSpace {
    /// Returns the space of a client in a drain. That ignores its unread events while the budget has space for later live
    /// events, and for a backlog file with a copy of those unread ones.
    pub fn extend_for_drain(self) -> Self {
        let eighth_bytes = self.budget_bytes / 8;
        match self.total_bytes < 5 * eighth_bytes && self.total_bytes + self.unread_bytes < 7 * eighth_bytes {
            true => Self { unread_bytes: 0, ..self },
            false => self,
        }
    }
}

/// Why a client that resumes can miss messages, or cannot repeat its unconfirmed sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResumptionFailure {
    History(HistoryGap),
    UnknownOutcome,
}

/// Receives the outputs of a [`Node`](crate::Node). No method may wait for a peer or a client.
pub trait Output {
    /// Sets the destinations of the following [`Output::push_datagram`] calls.
    ///
    /// The datagrams up to the next call form a batch. Usually all but its last have the maximum size, which suits GSO.
    /// Their contents depend on no input after this call, because they can share the random part of their nonces.
    fn begin_datagrams(&mut self, destinations: &[SocketAddr]);

    /// Like [`Output::begin_datagrams`], for `byte_count` bytes of a leaf's stream. Another thread may send such
    /// batches, in order, while other datagrams overtake them.
    fn begin_stream_batch(&mut self, destination: SocketAddr, _byte_count: usize) {
        self.begin_datagrams(&[destination]);
    }

    /// Like [`Output::begin_datagrams`], for a batch that ignores [`Output::set_offload_allowed`].
    fn begin_offload_probe(&mut self, destination: SocketAddr) {
        self.begin_datagrams(&[destination]);
    }

    /// Sets whether the following batches may use GSO, as they may at first.
    fn set_offload_allowed(&mut self, _is_allowed: bool) {}

    /// Sends the concatenation of `header` and `body` as one datagram to each current destination.
    fn push_datagram(&mut self, header: &[u8], body: &[u8]);

    /// Asks that the datagrams pushed so far leave now, because they include the token.
    fn flush_datagrams(&mut self);

    /// The total size of the pushed datagrams, once for each destination.
    fn get_pushed_bytes(&self) -> u64;

    /// A hint that [`Output::deliver_frame`] is about to be called for these clients.
    fn prefetch_clients(&mut self, _clients: &[ClientKey]) {}

    /// Appends one complete frame to a client's event stream.
    ///
    /// If the client is over its limit, discard this frame and all later ones, and call `Node::disconnect_client`.
    fn deliver_frame(&mut self, client: ClientKey, frame: &[u8]);

    /// Returns `None` if [`Output::deliver_frame`] discards the client's frames. The default suits a client that reads at once.
    fn get_receive_space(&mut self, _client: ClientKey) -> Option<ReceiveSpace> {
        Some(ReceiveSpace { limit_bytes: usize::MAX, unread_bytes: 0, total_bytes: 0, budget_bytes: usize::MAX })
    }

    /// Reports the memory of the client's replay. Its events count against the limit for all clients, but are not unread.
    fn record_held_bytes(&mut self, _client: ClientKey, _held_bytes: usize) {}

    /// Reports that the client's stream will end once its replay has. From now on, only the caller's limit for all clients
    /// applies to its unread events, and [`Output::get_receive_space`] uses [`ReceiveSpace::extend_for_drain`].
    fn begin_drain(&mut self, _client: ClientKey) {}

    /// Treats a subscriber like a client over its limit, because this daemon cannot provide its messages.
    fn evict_subscriber(&mut self, _client: ClientKey, _exceeded_limit: &str) {}

    fn report_resumption_failure(&mut self, _client: ClientKey, _failure: ResumptionFailure) {}

    /// Called before each item. The default suits a caller that copies each frame in [`Output::deliver_frame`].
    fn get_copy_backlog(&self) -> CopyBacklog {
        CopyBacklog::Low
    }

    /// Reports that the client's oldest unordered request has a position. `is_safe` is true for a safe message.
    fn record_request_position(&mut self, _client: ClientKey, _is_safe: bool) {}

    /// Whether the client waits for a confirmation, or soon will. Otherwise that can take about `suspicion_timeout` longer.
    fn is_awaiting_confirmation(&self, _client: ClientKey) -> bool {
        true
    }

    /// Confirms the client's oldest unconfirmed request, so that a `flush` may return. It has a position, and a quorum has
    /// been in this generation since its submission. `cost_bytes` is its `get_cost_bytes`.
    fn confirm_request(&mut self, client: ClientKey, cost_bytes: usize);

    /// Reports that the record of [`Node::register_client`](crate::Node::register_client) has a position.
    fn complete_registration(&mut self, _client: ClientKey) {}

    /// Reports the time from the submission of a local message until it, or its position, has returned to this daemon.
    fn record_delivery_latency(&mut self, _latency: Duration) {}

    /// Reports a sample of the time that messages spend in `stage`.
    fn record_stage_delay(&mut self, _stage: Stage, _delay: Duration) {}

    /// Reports that `reason` has held back client records for a further `duration`.
    fn record_backpressure(&mut self, _reason: BackpressureReason, _duration: Duration) {}

    /// Reports that the following messages from the clients of `daemon_name` can have waited for `delay`, and may thus
    /// arrive in a burst. That daemon's [`Event::Removal`] also ends a delay, and so does an [`Event::Admission`].
    fn report_send_delay(&mut self, _daemon_name: &str, _delay: Duration) {}

    /// Called for each datagram of the stream while this daemon is suspended. `lag` bounds the age of its next item.
    fn report_stream_lag(&mut self, _now: Time, _lag: Duration) {}

    /// Whether the caller holds events that a client has no space for, and that would delay its exit. A stopping
    /// daemon keeps its vote until this is false, so the caller bounds that time.
    fn has_client_backlog(&self) -> bool {
        false
    }

    /// Counts the connections whose events the caller has discarded so far, before or after [`Output::end_client`].
    fn count_slow_readers(&self) -> u64 {
        0
    }

    /// Whether `client` takes a [`TAIL_MARKER`](ordercast_wire::session::TAIL_MARKER), and safe messages after it.
    fn accepts_tail(&self, _client: ClientKey) -> bool {
        false
    }

    /// Ends a connection. The node has already forgotten `client`.
    fn end_client(&mut self, client: ClientKey, reason: NoticeReason);

    /// Reports the token for this daemon's next process. Store it before a later datagram, which can acknowledge it.
    fn record_fencing_token(&mut self, _token: u64) {}

    /// Returns the microseconds since 1970. Only fencing tokens depend on it.
    fn read_wall_clock_us(&self) -> u64 {
        0
    }

    /// Reports an event for logs and diagnosis.
    fn report_event(&mut self, event: Event);

    /// Reports that the token has just left. `received_at` is the `now` of the call that delivered it.
    /// `rotation` is the time since the previous visit. A visit that follows an idle hold is not reported.
    fn record_token_visit(&mut self, received_at: Time, rotation: Duration);
}

/// Inputs that need not wake the node, because it would not act on them sooner. Waking anyway is always correct.
///
/// Wake-ups are the largest cost when many daemons share a host. See `journal/batching.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InputDeferral {
    /// Until then, read client requests only when something else has woken the node.
    pub requests_until: Time,
    /// Likewise for datagrams.
    pub datagrams_until: Time,
    /// Whether this member of a large ring can yield its CPU to those that are about to hold the token.
    pub is_token_distant: bool,
}
