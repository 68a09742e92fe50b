//! The daemon's client connections: the listener, the handshake, flow control and bounded receive queues.
//!
//! The event loop calls [`ClientServer::poll_input`], then `Node::poll_output`, then [`ClientServer::flush_output`]. Each call
//! does a bounded amount of work, and none blocks.

mod access;
mod administrator;
mod backlog_file;
mod client_socket;
mod closed_buffers;
mod connection;
mod credentials;
mod credit;
mod deferred;
mod delivery;
mod delivery_delay;
mod denials;
mod disconnects;
mod handshake;
mod input;
mod listener;
mod options;
mod output;
mod owner_process;
mod reader_lag;
mod receive_budget;
mod receive_queue;
mod receive_window;
mod request_budget;
mod requests;
mod schedule;
mod shared_frames;
mod socket_buffer;
mod status;
mod subscriptions;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use hashbrown::{HashMap, HashSet};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use ordercast_core::{ClientKey, CopyBacklog, Node, Time};
use ordercast_shm::{StatusPage, check_aio_support, prefetch_value};
use slab::Slab;

use access::AccessPolicy;
pub use access::AccessRule;
use closed_buffers::ClosedConnectionBuffers;
use connection::{Connection, ConnectionState};
use delivery_delay::DeliveryDelay;
pub use delivery_delay::MAX_ITERATION_DELAY;
pub use handshake::{PREDECESSOR_FAULT, Query};
use input::Input;
use listener::Listener;
pub use options::{ClientLimits, ClientOptions};
use output::Output;
use owner_process::OwnerProcess;
use reader_lag::MIN_ALLOWED_LAG;
use receive_budget::ReceiveCharge;
use request_budget::{RequestBudget, RequestCharge};
use schedule::Schedule;
use shared_frames::SharedFrames;
pub use status::{ClientCounters, ClientStatus};

/// The work of one `poll_input`, in request cost bytes: about 2,000 small requests, or 8 handshakes.
const INPUT_BUDGET_BYTES: usize = 256 << 10;
/// What a handshake counts against that budget.
const SETUP_COST_BYTES: usize = 32 << 10;
/// What any other time slice of a connection counts at least.
const SLICE_COST_BYTES: usize = 1 << 10;
/// Most connections that one `poll_input` frees. It accepts no more, so the removals keep up.
const MAX_REMOVAL_COUNT: usize = handshake::MAX_ACCEPT_COUNT;
const MAX_EPOLL_EVENT_COUNT: usize = 256;
/// Most connections that one `flush_output` wakes, and most that it sweeps.
const MAX_FLUSH_COUNT: usize = 256;
/// The freed memory after which one `flush_output` stops sweeping. Freeing 1 MiB takes about 0.3 ms.
const MAX_RELEASE_BYTES: usize = 1 << 20;
/// The capacity of `request_frame` that remains after a heartbeat.
const RETAINED_REQUEST_BYTES: usize = 64 << 10;

/// An epoll token is a connection's key, with this bit for its request wake-up descriptor.
const WAKEUP_TOKEN_BIT: u64 = 1 << 62;
const LISTENER_TOKEN: u64 = u64::MAX;

/// All connections on the client socket.
pub struct ClientServer {
    options: ClientOptions,
    epoll: Epoll,
    epoll_events: Vec<EpollEvent>,
    /// Whether the last `epoll_wait` filled `epoll_events`.
    has_more_epoll_events: bool,
    listener: Listener,
    status_page: StatusPage,
    connections: Slab<Connection>,
    /// The connections that the node knows, by client name.
    sessions: HashMap<String, ClientKey>,
    /// The connections whose hello waits for [`Node::can_bind_connections`].
    held_hellos: BTreeSet<ClientKey>,
    /// The connections with a `registration`.
    registration_count: usize,
    /// During a stop, the sessions that may have accepted requests left to submit.
    undrained_sessions: BTreeSet<ClientKey>,
    /// The requests that those had left when the stop failed.
    discarded_request_count: usize,
    /// How long the events that precede a notice wait for a client that gets no backlog file.
    notice_timeout: Duration,
    /// Whether the cursors of subscribers expire during the present stop.
    has_expiring_cursors: bool,
    schedule: Schedule,
    /// `None` allows every request.
    access_policy: Option<AccessPolicy>,
    closed_buffers: ClosedConnectionBuffers,
    request_budget: RequestBudget,
    queries: VecDeque<Query>,
    /// The last process that has run `stop --cluster`.
    last_administrator: Option<administrator::Administrator>,
    /// Numbers generated client names and queries.
    serial_number: u64,
    /// The sum of the connections' charges, and the memory of `closed_buffers`.
    receive_charge: ReceiveCharge,
    shared_frames: SharedFrames,
    /// Bytes of large frames that were copied at once in this iteration.
    copied_bytes: usize,
    delivery_delay: DeliveryDelay,
    /// When a frame was last deferred for a blocked output.
    blocked_at: Option<Time>,
    /// A private copy of the shared-memory request that is being submitted.
    request_frame: Vec<u8>,
    counters: ClientCounters,
    unlogged_names: disconnects::UnloggedNames,
    /// The time of the last call that had one.
    now: Time,
    next_heartbeat_at: Time,
    /// The connections with a lower key have yet to be visited for the current heartbeat.
    sweep_key: ClientKey,
    /// The owners of the connections that have been visited for the current heartbeat.
    running_processes: HashSet<OwnerProcess>,
}

impl ClientServer {
    /// Listens at `options.socket_path`. It replaces the socket file of a daemon that no longer runs.
    pub fn bind(mut options: ClientOptions, now: Time) -> io::Result<Self> {
        if let Err(error) = check_aio_support() {
            tracing::warn!(%error, "io_setup failed, so a hostile shared-memory client can block the daemon; check fs.aio-max-nr");
        }
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        Ok(Self {
            listener: Listener::bind(&options.socket_path, options.socket_mode, &epoll)?,
            access_policy: options.access_rules.take().map(AccessPolicy::new),
            options,
            epoll,
            epoll_events: vec![EpollEvent::empty(); MAX_EPOLL_EVENT_COUNT],
            has_more_epoll_events: false,
            status_page: StatusPage::new()?,
            connections: Slab::new(),
            sessions: HashMap::new(),
            held_hellos: BTreeSet::new(),
            registration_count: 0,
            undrained_sessions: BTreeSet::new(),
            discarded_request_count: 0,
            notice_timeout: delivery::MAX_NOTICE_TIMEOUT,
            has_expiring_cursors: false,
            schedule: Schedule::default(),
            closed_buffers: ClosedConnectionBuffers::default(),
            request_budget: RequestBudget::default(),
            queries: VecDeque::new(),
            last_administrator: None,
            serial_number: 0,
            receive_charge: ReceiveCharge::default(),
            shared_frames: SharedFrames::default(),
            copied_bytes: 0,
            delivery_delay: DeliveryDelay::new(now),
            blocked_at: None,
            request_frame: Vec::new(),
            counters: ClientCounters::default(),
            unlogged_names: Default::default(),
            now,
            next_heartbeat_at: now,
            sweep_key: 0,
            running_processes: HashSet::new(),
        })
    }

    /// Accepts connections, advances handshakes and submits requests to `node`.
    pub fn poll_input(&mut self, now: Time, node: &mut Node) {
        self.now = now;
        // An interrupted call leaves the descriptor readable.
        let event_count = self.epoll.wait(&mut self.epoll_events, EpollTimeout::ZERO).unwrap_or(0);
        self.has_more_epoll_events = event_count == MAX_EPOLL_EVENT_COUNT;
        for index in 0..event_count {
            self.handle_epoll_event(self.epoll_events[index]);
        }
        let mut cost_bytes = 0;
        while cost_bytes < INPUT_BUDGET_BYTES {
            // Updated before each time slice, so that a client that is woken finds the value that caused its wake-up.
            let share_bytes = self.get_fair_share(node);
            self.status_page.set_fair_share(share_bytes);
            let Some(key) = self.schedule.pop_runnable(&mut self.connections, share_bytes.is_some()) else { break };
            cost_bytes += SLICE_COST_BYTES + self.serve_connection(key, node);
        }
        if self.has_expiring_cursors
            && let Some(timeout) = node.compute_surveyed_backlog_wait().filter(|&timeout| timeout < self.notice_timeout)
        {
            self.limit_notice_timeout(timeout);
        }
        if !self.undrained_sessions.is_empty() {
            self.drain_sessions(node);
        }
        self.free_closed_connections();
    }

    /// Wakes the clients that have new events or confirmations, and runs timers. Returns the deadline for the next
    /// `poll_input` and `flush_output`, which is `now` if work remains.
    pub fn flush_output(&mut self, now: Time, node: &mut Node) -> Time {
        self.now = now;
        let share_bytes = self.get_fair_share(node);
        self.status_page.set_fair_share(share_bytes);
        // The node needs another poll once copies have ended that state.
        let is_delivery_stopped = self.get_copy_backlog() == CopyBacklog::Full;
        self.release_held_hellos(node);
        self.send_heartbeats();
        for _ in 0..MAX_FLUSH_COUNT {
            let Some(key) = self.schedule.take_flush(&mut self.connections) else { break };
            self.flush_connection(key);
        }
        self.schedule.resume_copies(now);
        self.copy_deferred_frames();
        self.free_discarded_frames(self.get_receive_memory_bytes().saturating_sub(MAX_RELEASE_BYTES));
        self.check_receive_budget();
        let timer_deadline = self.schedule.expire_timers(&mut self.connections, now);
        let listener_deadline = self.listener.resume_if_due(&self.epoll, now);
        let timer_deadline = timer_deadline.min(self.closed_buffers.get_deadline().max(now));
        if self.schedule.has_work(share_bytes.is_some())
            || (share_bytes.is_none() && !self.undrained_sessions.is_empty())
            || self.has_more_epoll_events
            || self.sweep_key > 0
            || is_delivery_stopped
            || self.shared_frames.has_discarded_frames()
        {
            return now;
        }
        // Only the part of a pause after a deadline is measured, and the rest would count against a blocked reader.
        self.blocked_at.take_if(|time| now - *time > MIN_ALLOWED_LAG);
        let next_check_at = if self.blocked_at.is_some() { now + MAX_ITERATION_DELAY } else { Time::NEVER };
        let output_deadline = self.schedule.get_copy_deadline().min(next_check_at);
        self.next_heartbeat_at.min(timer_deadline).min(listener_deadline).min(output_deadline)
    }

    /// Whether every notice has left the daemon, so that the process can exit.
    pub fn is_drained(&self) -> bool {
        self.connections.iter().all(|(_, connection)| connection.notice.is_none())
    }

    fn handle_epoll_event(&mut self, event: EpollEvent) {
        if event.data() == LISTENER_TOKEN {
            return self.accept_connections();
        }
        let key = (event.data() & !WAKEUP_TOKEN_BIT) as ClientKey;
        let Some(connection) = self.connections.get_mut(key) else { return };
        prefetch_value(connection);
        if event.data() & WAKEUP_TOKEN_BIT == 0 {
            connection.is_socket_readable |= event.events().contains(EpollFlags::EPOLLIN);
            if event.events().intersects(EpollFlags::EPOLLHUP | EpollFlags::EPOLLERR) {
                connection.handle_hangup();
            } else if event.events().contains(EpollFlags::EPOLLOUT) {
                self.schedule.add_flush(key, connection);
            }
        } else if let Input::Queue(requests) = &connection.input {
            requests.queue.prefetch();
        }
        self.schedule.mark_runnable(key, connection);
    }

    /// Gives a connection one time slice, and returns its cost.
    fn serve_connection(&mut self, key: ClientKey, node: &mut Node) -> usize {
        let cost_bytes = match self.connections[key].phase {
            ConnectionState::Handshake => self.continue_handshake(key, node),
            ConnectionState::Session => self.serve_session(key, node, false),
            ConnectionState::Query { .. } | ConnectionState::Ended => 0,
        };
        let has_last_output =
            matches!(self.connections[key].phase, ConnectionState::Query { .. } | ConnectionState::Ended);
        let output_cost_bytes = if has_last_output { self.serve_last_output(key) } else { 0 };
        self.collect_closed_output(key);
        self.update_request_charge(key, cost_bytes > 0);
        cost_bytes + output_cost_bytes
    }

    /// Takes the deferred frames and the queue of a closed output, which are freed later.
    fn collect_closed_output(&mut self, key: ClientKey) {
        let connection = &mut self.connections[key];
        let Output::Closed(queue) = &mut connection.output else { return };
        if let Some(queue) = queue.take() {
            self.closed_buffers.add_queue(self.now, *queue, &mut self.receive_charge.kernel_bytes);
        }
        self.shared_frames.take_discarded_frames(&mut connection.receive_queue.deferred);
        connection.update_charge(&mut self.receive_charge);
    }

    /// Unmapping a queue takes much longer than a time slice, so time slices do not wait for all those of a mass disconnect.
    fn free_closed_connections(&mut self) {
        self.closed_buffers.release_memory(self.now, &mut self.receive_charge.kernel_bytes);
        for _ in 0..MAX_REMOVAL_COUNT {
            let Some(key) = self.schedule.take_removal(&mut self.connections) else { return };
            self.remove_connection(key);
        }
    }

    fn remove_connection(&mut self, key: ClientKey) {
        self.connections[key].is_read_wait_queued = false;
        self.replace_request_charge(key, RequestCharge::default(), true);
        let mut connection = self.connections.remove(key);
        self.schedule.set_timer(key, &mut connection, Time::NEVER);
        let extra_socket_bytes = std::mem::take(&mut connection.extra_socket_bytes);
        connection.update_charge(&mut self.receive_charge);
        // Closing would not end a registration while another process has the same open file.
        let _ = self.epoll.delete(&connection.stream);
        match &connection.input {
            Input::Queue(requests) => _ = self.epoll.delete(&requests.wakeup),
            Input::Socket(_) => self.closed_buffers.add_socket(
                self.now,
                connection.stream,
                extra_socket_bytes,
                &mut self.receive_charge.kernel_bytes,
            ),
        }
    }

    /// Starts a heartbeat when one is due, and continues its visit of every connection.
    fn send_heartbeats(&mut self) {
        if self.now >= self.next_heartbeat_at {
            self.next_heartbeat_at = self.now + self.options.get_heartbeat_interval();
            self.status_page.record_heartbeat();
            self.evict_stalled_writer();
            self.request_frame.clear();
            self.request_frame.shrink_to(RETAINED_REQUEST_BYTES);
            if self.sweep_key == 0 {
                self.running_processes.clear();
                self.sweep_key = self.connections.iter().next_back().map_or(0, |(key, _)| key + 1);
            }
        }
        let end_key = self.sweep_key.saturating_sub(MAX_FLUSH_COUNT);
        let (initial_bytes, prefers_shared_frames) = (self.get_receive_memory_bytes(), self.prefers_shared_frames());
        while self.sweep_key > end_key && self.get_receive_memory_bytes() + MAX_RELEASE_BYTES > initial_bytes {
            self.sweep_key -= 1;
            let key = self.sweep_key;
            let Some(connection) = self.connections.get_mut(key) else { continue };
            if !prefers_shared_frames {
                connection.receive_queue.reset_sharing_limit();
            }
            let (stream, running_processes) = (&connection.stream, &mut self.running_processes);
            if connection.owner_process.take_if(|process| process.check_exit(stream, running_processes)).is_some() {
                connection.handle_hangup();
                self.schedule.mark_runnable(key, connection);
            }
            connection.release_idle_memory();
            connection.update_charge(&mut self.receive_charge);
            if connection.phase == ConnectionState::Session && connection.output.request_credit_frame() {
                self.schedule.add_flush(key, connection);
            }
            if connection.request_charge.buffer_bytes > 0 {
                self.update_request_charge(key, false);
            }
            self.check_slow_reader(key);
        }
    }
}

/// The epoll descriptor. It is readable while [`ClientServer::poll_input`] has new events to read.
impl AsFd for ClientServer {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.0.as_fd()
    }
}
