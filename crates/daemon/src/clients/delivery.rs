//! The node's output to clients, and the limits on their unread events.

use std::time::Duration;

use nix::errno::Errno;
use nix::sys::epoll::{EpollEvent, EpollFlags};
use ordercast_core::ClientKey;
use ordercast_shm::queue::QueueError;
use ordercast_wire::event::{NoticeReason, ViewCause};

use super::ClientServer;
use super::connection::{Connection, ConnectionState};
use super::handshake::SOCKET_INTEREST;
use super::input::Input;
use super::output::Output;
use super::socket_buffer::{BufferDemand, enlarge_buffer, is_buffer_empty};

/// `ClientServer::notice_timeout`, unless a stop shortens that.
pub(super) const MAX_NOTICE_TIMEOUT: Duration = Duration::from_secs(60);
/// The writes within this time after a read from a blocked socket are its refill.
const MAX_REFILL_TIME: Duration = Duration::from_millis(20);

impl ClientServer {
    /// Implements `Output::prefetch_clients`. The accesses within each pass are independent, so their misses overlap.
    pub fn prefetch_clients(&self, keys: &[ClientKey]) {
        let iterate_connections = || keys.iter().filter_map(|&key| self.connections.get(key));
        for connection in iterate_connections() {
            std::hint::black_box((
                connection.output.is_closed(),
                connection.receive_queue.get_limit_bytes(),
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
        // Only a guessed direct address reaches a connection before its WELCOME.
        if self.connections[key].output.is_closed() || self.connections[key].registration.is_some() {
            return;
        }
        let is_copied = match self.copy_frame_now(key, frame) {
            Ok(is_copied) => is_copied,
            Err(error) => return self.handle_queue_error(key, error),
        };
        self.connections[key].receive_queue.record_delivery(frame, !self.delivery_delay.get_clock().delay.is_zero());
        self.counters.delivered_count += 1;
        self.counters.delivered_bytes += frame.len() as u64;
        if !is_copied {
            self.defer_frame(key, frame);
            self.check_slow_reader(key);
        }
        self.connections[key].update_charge(&mut self.receive_charge);
        self.check_receive_budget();
    }

    /// Disconnects a session's client if the [rule](super::reader_lag) requires that.
    pub(super) fn check_slow_reader(&mut self, key: ClientKey) {
        let Connection { phase, output, receive_queue, is_draining, extra_socket_bytes, .. } =
            &mut self.connections[key];
        if *phase == ConnectionState::Session
            && !*is_draining
            && receive_queue.check_lag(output, *extra_socket_bytes, self.delivery_delay.get_clock()).is_err()
        {
            self.evict_slow_reader(key, "receive_limit_bytes");
        }
    }

    /// Implements `Output::confirm_request`.
    #[inline]
    pub fn confirm_request(&mut self, key: ClientKey, cost_bytes: usize) {
        self.connections[key].credit.confirm_request(cost_bytes);
        self.report_ordered_denial(key);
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

    /// Implements `Output::is_awaiting_confirmation`. A client that fills its window gets refusals without having waited.
    pub fn is_awaiting_confirmation(&self, key: ClientKey) -> bool {
        let connection = &self.connections[key];
        let is_flushing = match (&connection.input, &connection.output) {
            (Input::Queue(requests), _) => requests.awaits_confirmation(),
            (_, Output::Socket(output)) => output.flush_bytes > connection.credit.confirmed_bytes,
            _ => false,
        };
        is_flushing || connection.credit.get_unconfirmed_bytes() > self.options.limits.send_window_bytes as u64 / 32
    }

    /// Implements `Output::accepts_tail`.
    pub fn accepts_tail(&self, key: ClientKey) -> bool {
        self.connections[key].access.accepts_tail
    }

    /// Implements `Output::end_client`.
    pub fn end_client(&mut self, key: ClientKey, reason: NoticeReason) {
        if self.end_registration(key) {
            // The client has had no answer, so its handshake starts again.
            return self.schedule.mark_runnable(key, &mut self.connections[key]);
        }
        self.record_disconnect(key, reason);
        if self.undrained_sessions.remove(&key) {
            // No request after an invalid frame counts as accepted.
            _ = self.discard_requests(key);
        }
        self.connections[key].end_stream(reason);
        self.end_session(key);
        self.schedule.mark_runnable(key, &mut self.connections[key]);
    }

    /// Forgets a connection that the node has forgotten.
    pub(super) fn end_session(&mut self, key: ClientKey) {
        let connection = &mut self.connections[key];
        self.sessions.remove(&connection.name);
        connection.receive_queue.held_bytes = 0;
        self.counters.refused_count =
            self.counters.refused_count.saturating_add(connection.update_refused_count(self.now));
        self.end_connection(key, self.notice_timeout);
    }

    /// Lowers `notice_timeout` to `timeout`, also for the connections that have already ended.
    pub(super) fn limit_notice_timeout(&mut self, timeout: Duration) {
        self.notice_timeout = self.notice_timeout.min(timeout);
        let deadline = self.now + self.notice_timeout;
        for (key, connection) in &mut self.connections {
            if connection.phase == ConnectionState::Ended && connection.deadline > deadline {
                connection.deadline = deadline;
                self.schedule.set_timer(key, connection, deadline);
                self.schedule.mark_runnable(key, connection);
            }
        }
    }

    /// Gives a time slice to a connection of which only the last output remains, and returns its cost.
    pub(super) fn serve_last_output(&mut self, key: ClientKey) -> usize {
        let file_bytes = if self.connections[key].notice.is_some() { self.offer_backlog_file(key) } else { 0 };
        let connection = &mut self.connections[key];
        if self.now >= connection.deadline {
            self.close_last_output(key, "the timeout for its notice");
        } else if connection.output.is_closed() {
            self.schedule.add_removal(key, connection);
        }
        file_bytes
    }

    /// Discards what remains for a connection that has no session.
    pub(super) fn close_last_output(&mut self, key: ClientKey, exceeded_limit: &str) {
        if self.connections[key].notice.is_some() && self.connections[key].has_unsent_events() {
            self.report_slow_reader(key, exceeded_limit);
        }
        let connection = &mut self.connections[key];
        connection.close_output();
        self.schedule.add_removal(key, connection);
    }

    /// Removes a connection once its output is written, or after `timeout`.
    pub(super) fn end_connection(&mut self, key: ClientKey, timeout: Duration) {
        let connection = &mut self.connections[key];
        connection.phase = ConnectionState::Ended;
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
                    events.wakeup.signal_client();
                    self.counters.wakeup_count += 1;
                }
                if connection.receive_queue.deferred.get_byte_count() > 0 {
                    self.schedule.add_copy(key, connection);
                }
            }
            Output::Socket(_) => self.flush_socket(key),
            Output::Closed(_) => self.schedule.mark_runnable(key, connection),
        }
    }

    fn flush_socket(&mut self, key: ClientKey) {
        let mut result = Ok(());
        // The first write can take the previous credit frame, which lets the second have a new one.
        for _ in 0..2 {
            let connection = &mut self.connections[key];
            let credit = connection.get_credit();
            let Output::Socket(output) = &mut connection.output else { return };
            output.push_credit_if_due(credit, self.options.limits.send_window_bytes);
            result = self.write_socket(key);
        }
        let connection = &mut self.connections[key];
        let Output::Socket(output) = &mut connection.output else { return };
        if result.is_ok() && output.awaits_socket_space != output.has_backlog() {
            output.awaits_socket_space = output.has_backlog();
            let flags = if output.has_backlog() { SOCKET_INTEREST | EpollFlags::EPOLLOUT } else { SOCKET_INTEREST };
            result = self.epoll.modify(&connection.stream, &mut EpollEvent::new(flags, key as u64));
        }
        if let Err(error) = result {
            return self.handle_socket_error(key, error);
        }
        connection.send_notice_if_due();
        if connection.phase == ConnectionState::Ended && connection.get_queued_bytes() == 0 {
            connection.handle_hangup();
            self.schedule.mark_runnable(key, connection);
        }
        connection.update_charge(&mut self.receive_charge);
    }

    /// Writes a socket's backlog. If some remains, the output is blocked, and a flush must follow.
    pub(super) fn write_socket(&mut self, key: ClientKey) -> nix::Result<()> {
        let connection = &mut self.connections[key];
        let Output::Socket(output) = &mut connection.output else { return Ok(()) };
        let backlog_bytes = output.get_backlog_bytes();
        let waiting_bytes = backlog_bytes + connection.receive_queue.deferred.get_byte_count();
        let was_window_blocking = output.window.as_ref().is_some_and(|window| window.is_blocking);
        let was_socket_full = connection.receive_queue.deferred.is_blocked() && !was_window_blocking;
        let is_refill = was_socket_full
            || (waiting_bytes > backlog_bytes
                && !was_window_blocking
                && connection.read_at.is_some_and(|time| self.now - time < MAX_REFILL_TIME));
        let has_missed_refill = is_refill
            && output.reported_backlog.is_none()
            && connection.phase == ConnectionState::Session
            && is_buffer_empty(&connection.stream, connection.extra_socket_bytes)?;
        output.write_backlog(&connection.stream)?;
        let has_read = was_socket_full && output.get_backlog_bytes() < backlog_bytes;
        if has_read {
            connection.read_at = Some(self.now);
        }
        let demand = BufferDemand { waiting_bytes, is_full: output.has_backlog(), has_read, has_missed_refill };
        let extra_bytes =
            connection.plan_extra_socket_bytes(&self.options.limits, self.receive_charge.kernel_bytes, demand);
        let Output::Socket(output) = &mut connection.output else { return Ok(()) };
        if extra_bytes > connection.requested_socket_bytes {
            connection.requested_socket_bytes = extra_bytes;
            connection.extra_socket_bytes = enlarge_buffer(&connection.stream, extra_bytes)?;
            output.write_backlog(&connection.stream)?;
        }
        let has_deferred = connection.receive_queue.deferred.get_byte_count() > 0;
        let awaits_window = has_deferred && connection.is_window_full();
        let Output::Socket(output) = &mut connection.output else { return Ok(()) };
        if let Some(window) = &mut output.window {
            window.is_blocking = awaits_window;
        }
        output.report_backlog(&connection.stream, has_deferred, connection.extra_socket_bytes)?;
        connection.receive_queue.deferred.set_blocked(output.has_backlog() || awaits_window);
        if has_deferred && !connection.receive_queue.deferred.is_blocked() {
            self.schedule.add_copy(key, connection);
        }
        Ok(())
    }

    #[cold]
    pub(super) fn handle_queue_error(&mut self, key: ClientKey, error: QueueError) {
        match error {
            QueueError::Full => self.evict_slow_reader(key, "receive_limit_bytes"),
            QueueError::Mapping(_) => self.evict_slow_reader(key, "the daemon's address space"),
            _ => self.report_violation(key, &error.into()),
        }
    }

    #[cold]
    pub(super) fn handle_socket_error(&mut self, key: ClientKey, error: Errno) {
        let connection = &mut self.connections[key];
        if !matches!(error, Errno::EPIPE | Errno::ECONNRESET) {
            // The client has not closed its socket. See `evict_client`.
            connection.disconnect_cause.get_or_insert(ViewCause::SlowReader);
        }
        connection.handle_hangup();
        self.schedule.mark_runnable(key, connection);
    }

    /// Ends a connection's event stream at once. Its accepted requests are still submitted.
    ///
    /// The view's cause is never `Disconnect`, from which an election concludes that the member knows of its end.
    pub(super) fn evict_client(&mut self, key: ClientKey, reason: NoticeReason) {
        let connection = &mut self.connections[key];
        connection.end_stream(reason);
        connection.close_output();
        connection.disconnect_cause.get_or_insert(ViewCause::SlowReader);
        connection.update_charge(&mut self.receive_charge);
        self.schedule.mark_runnable(key, connection);
    }

    pub(super) fn evict_slow_reader(&mut self, key: ClientKey, exceeded_limit: &str) {
        self.report_slow_reader(key, exceeded_limit);
        self.evict_client(key, NoticeReason::SlowReader);
    }

    fn report_slow_reader(&mut self, key: ClientKey, exceeded_limit: &str) {
        let connection = &mut self.connections[key];
        let queued_bytes = connection.get_queued_bytes();
        tracing::warn!(client = ?connection.name, queued_bytes, exceeded_limit, "disconnected a slow reader");
        self.counters.slow_reader_count += 1;
    }
}
