//! The node's output to clients, and the limits on their unread events.

use std::time::Duration;

use nix::sys::epoll::{EpollEvent, EpollFlags};
use ordercast_core::ClientKey;
use ordercast_shm::queue::QueueError;
use ordercast_wire::event::{NoticeReason, ViewCause};

use super::Clients;
use super::connection::Phase;
use super::handshake::SOCKET_INTEREST;
use super::input::Input;
use super::output::Output;

/// The events before a notice that the client has not caused are discarded once none has left the daemon for this long.
const NOTICE_TIMEOUT: Duration = Duration::from_secs(1);
/// How far below the receive budget its enforcement goes. A smaller margin would scan the connections for every frame,
/// and a larger one would free too many pages in one iteration.
const MAX_BUDGET_MARGIN_BYTES: usize = 8 << 20;

impl Clients {
    /// Implements `Output::prefetch_clients`. The accesses within each pass are independent, so their misses overlap.
    pub fn prefetch_clients(&self, keys: &[ClientKey]) {
        let iterate_connections = || keys.iter().filter_map(|&key| self.connections.get(key));
        for connection in iterate_connections() {
            std::hint::black_box((
                connection.output.is_closed(),
                connection.receive_limit_bytes,
                connection.is_flush_queued,
            ));
        }
        for connection in iterate_connections() {
            if let Output::Queue(events) = &connection.output {
                events.queue.prefetch();
            }
        }
    }

    /// Implements `Output::deliver_frame`.
    #[inline]
    pub fn deliver_frame(&mut self, key: ClientKey, frame: &[u8]) {
        let connection = &mut self.connections[key];
        if connection.output.is_closed() {
            return;
        }
        let exceeds_queue_budget = self.charged_bytes + frame.len() > self.options.limits.get_max_queue_bytes()
            && connection.output.needs_queue_pages(frame.len(), false);
        let result = if exceeds_queue_budget || self.shared_frames.must_defer(connection, frame) {
            self.defer_frame(key, frame)
        } else {
            self.schedule.add_flush(key, connection);
            connection.output.push_event(&connection.stream, frame, connection.receive_limit_bytes)
        };
        if let Err(error) = result {
            return self.handle_queue_error(key, error);
        }
        let connection = &mut self.connections[key];
        connection.delivered_count += 1;
        connection.delivered_bytes += frame.len() as u64;
        self.counters.delivered_count += 1;
        self.counters.delivered_bytes += frame.len() as u64;
        connection.update_charge(&mut self.charged_bytes);
        self.check_receive_budget();
    }

    /// Implements `Output::confirm_request`.
    #[inline]
    pub fn confirm_request(&mut self, key: ClientKey, cost_bytes: usize) {
        self.connections[key].credit.confirm_request(cost_bytes);
        self.report_confirmation(key);
    }

    /// Passes a connection's `confirmed_bytes` to its client in the next flush.
    #[inline]
    pub(super) fn report_confirmation(&mut self, key: ClientKey) {
        let connection = &mut self.connections[key];
        connection.has_new_confirmation = true;
        if let Input::Queue(requests) = &connection.input {
            requests.queue.prefetch_header();
        }
        self.schedule.add_flush(key, connection);
        if std::mem::take(&mut connection.is_throttled) {
            self.schedule.mark_runnable(key, connection);
        }
    }

    /// Implements `Output::end_client`.
    pub fn end_client(&mut self, key: ClientKey, reason: NoticeReason) {
        self.connections[key].send_notice(reason);
        self.end_session(key);
    }

    /// Forgets a connection that the node has forgotten.
    pub(super) fn end_session(&mut self, key: ClientKey) {
        let connection = &mut self.connections[key];
        self.sessions.remove(&connection.name);
        self.counters.refused_count =
            self.counters.refused_count.saturating_add(connection.update_refused_count(self.now));
        connection.last_unsent_bytes = connection.get_unsent_bytes();
        self.end_connection(key, NOTICE_TIMEOUT);
    }

    /// Handles the deadline of a connection of which only the last output remains.
    pub(super) fn expire_output(&mut self, key: ClientKey) {
        let connection = &mut self.connections[key];
        let unsent_bytes = connection.get_unsent_bytes();
        if (1..std::mem::replace(&mut connection.last_unsent_bytes, unsent_bytes)).contains(&unsent_bytes)
            && connection.has_unsent_notice()
        {
            self.end_connection(key, NOTICE_TIMEOUT);
        } else {
            connection.close_output();
        }
    }

    /// Removes a connection once its output is written, or after `timeout`.
    pub(super) fn end_connection(&mut self, key: ClientKey, timeout: Duration) {
        let connection = &mut self.connections[key];
        connection.phase = Phase::Ended;
        connection.deadline = self.now + timeout;
        self.schedule.set_timer(key, connection, self.now + timeout);
        self.schedule.add_flush(key, connection);
    }

    /// Publishes or writes a connection's new frames and confirmations.
    pub(super) fn flush_connection(&mut self, key: ClientKey) {
        let connection = &mut self.connections[key];
        let has_new_confirmation = std::mem::take(&mut connection.has_new_confirmation);
        match &mut connection.output {
            Output::Queue(events) => {
                let mut is_wakeup_due = match events.queue.publish() {
                    Ok(is_reader_waiting) => is_reader_waiting | std::mem::take(&mut connection.is_wakeup_due),
                    Err(error) => return self.handle_queue_error(key, error),
                };
                if has_new_confirmation && let Input::Queue(requests) = &mut connection.input {
                    is_wakeup_due |= requests.confirm(connection.credit.confirmed_bytes);
                }
                if is_wakeup_due {
                    events.wakeup.signal();
                    self.counters.wakeup_count += 1;
                }
                if connection.deferred.byte_count > 0 {
                    self.schedule.add_copy(key, connection);
                }
            }
            Output::Socket(_) => self.flush_socket(key),
            Output::Closed(_) => self.schedule.mark_runnable(key, connection),
        }
    }

    fn flush_socket(&mut self, key: ClientKey) {
        let connection = &mut self.connections[key];
        let credit = connection.get_credit();
        let Output::Socket(output) = &mut connection.output else { return };
        let mut result = Ok(());
        // The first write can take the previous credit frame, which lets the second have a new one.
        for _ in 0..2 {
            output.push_credit_if_due(credit, self.options.limits.send_window_bytes);
            result = output.write_backlog(&connection.stream);
        }
        if result.is_ok() && output.awaits_socket_space != output.has_backlog() {
            output.awaits_socket_space = output.has_backlog();
            let flags = if output.has_backlog() { SOCKET_INTEREST | EpollFlags::EPOLLOUT } else { SOCKET_INTEREST };
            result = self.epoll.modify(&connection.stream, &mut EpollEvent::new(flags, key as u64));
        }
        let is_written = result.is_ok() && !output.has_backlog();
        if is_written && connection.deferred.byte_count > 0 {
            self.schedule.add_copy(key, connection);
        } else if result.is_err() || (is_written && connection.phase == Phase::Ended) {
            connection.handle_hangup();
            self.schedule.mark_runnable(key, connection);
        }
        connection.update_charge(&mut self.charged_bytes);
    }

    #[cold]
    pub(super) fn handle_queue_error(&mut self, key: ClientKey, error: QueueError) {
        let connection = &mut self.connections[key];
        match (error, &connection.output) {
            (QueueError::Full, _) => self.evict_slow_reader(key, "receive_limit_bytes"),
            (QueueError::Mapping(_), _) => self.evict_slow_reader(key, "the daemon's address space"),
            (_, Output::Queue(_)) => self.report_violation(key, &error.into()),
            _ => {
                connection.handle_hangup();
                self.schedule.mark_runnable(key, connection);
            }
        }
    }

    /// Ends a connection's event stream at once. Its accepted requests are still submitted.
    pub(super) fn evict_client(&mut self, key: ClientKey, reason: NoticeReason, cause: ViewCause) {
        let connection = &mut self.connections[key];
        connection.send_notice(reason);
        connection.close_output();
        connection.disconnect_cause.get_or_insert(cause);
        connection.update_charge(&mut self.charged_bytes);
        self.schedule.mark_runnable(key, connection);
    }

    pub(super) fn evict_slow_reader(&mut self, key: ClientKey, exceeded_limit: &str) {
        let connection = &mut self.connections[key];
        let queued_bytes = connection.get_queued_bytes();
        tracing::warn!(client = ?connection.name, queued_bytes, exceeded_limit, "disconnected a slow reader");
        self.counters.slow_reader_count += 1;
        self.evict_client(key, NoticeReason::SlowReader, ViewCause::SlowReader);
    }

    #[inline]
    pub(super) fn check_receive_budget(&mut self) {
        if self.get_receive_memory_bytes() > self.options.limits.receive_budget_bytes {
            self.enforce_receive_budget();
        }
    }

    #[inline]
    pub(super) fn get_receive_memory_bytes(&self) -> usize {
        self.charged_bytes + self.shared_frames.get_total_bytes()
    }

    /// Frees the memory of events that were read, until `charged_bytes` is at most `target_bytes`. Returns whether it is.
    pub(super) fn release_read_events(&mut self, target_bytes: usize) -> bool {
        for (_, connection) in &mut self.connections {
            if self.charged_bytes <= target_bytes {
                break;
            }
            connection.output.release_unused_memory();
            connection.update_charge(&mut self.charged_bytes);
        }
        self.charged_bytes <= target_bytes
    }

    /// Frees the memory of events that were read, then evicts the clients with the most unread events.
    #[cold]
    fn enforce_receive_budget(&mut self) {
        let budget_bytes = self.options.limits.receive_budget_bytes;
        let target_bytes = budget_bytes - (budget_bytes / 8).min(MAX_BUDGET_MARGIN_BYTES);
        if self.release_read_events(target_bytes.saturating_sub(self.shared_frames.get_total_bytes())) {
            return;
        }
        let mut charges = Vec::new();
        for (key, connection) in &self.connections {
            // The pages of a queue stay with its client.
            let has_backlog = matches!(connection.output, Output::Socket(_)) && connection.charged_bytes > 0;
            if has_backlog || connection.deferred.byte_count > 0 {
                charges.push((connection.charged_bytes + connection.deferred.byte_count, key));
            }
        }
        charges.sort_unstable();
        while self.get_receive_memory_bytes() > target_bytes
            && let Some((_, key)) = charges.pop()
        {
            if self.connections[key].phase == Phase::Session {
                self.evict_slow_reader(key, "receive_budget_bytes");
            } else {
                self.connections[key].close_output();
                self.connections[key].update_charge(&mut self.charged_bytes);
                self.schedule.mark_runnable(key, &mut self.connections[key]);
            }
        }
    }
}
