//! The submission of registered clients' requests to the node.

use anyhow::Context;
use ordercast_core::{ClientKey, JoinError, Node};
use ordercast_wire::event::NoticeReason;
use ordercast_wire::lease::{LeaseMessage, RESERVED_TOKEN_COUNT};
use ordercast_wire::limits::DAEMON_GROUP;
use ordercast_wire::request::{Content, Request, Service};
use ordercast_wire::session::{ClientFrame, JoinRefusal, get_frame_cost_bytes};
use ordercast_wire::subscription::SubscriptionRequest;
use ordercast_wire::window::Window;

use super::ClientServer;
use super::connection::{Connection, ConnectionState};
use super::input::{Input, InputError};
use super::output::Output;
use super::request_budget::READ_BYTES;

/// The cost after which a connection's time slice ends.
const MAX_SLICE_BYTES: usize = 64 << 10;
/// What a flush or window frame counts against a time slice.
const FLUSH_COST_BYTES: usize = 128;

/// Why a time slice ended.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SliceEnd {
    InputEmpty,
    SliceUsed,
    DaemonFull,
    WindowFull,
}

impl ClientServer {
    /// Closes every request queue, starts the node's graceful stop, and begins to submit the accepted requests.
    pub fn begin_stop(&mut self, node: &mut Node) {
        self.undrained_sessions = self.sessions.values().copied().collect();
        self.undrained_sessions.iter().for_each(|&key| self.connections[key].close_input());
        if let Some(timeout) = node.compute_max_backlog_wait() {
            self.limit_notice_timeout(timeout);
            self.has_expiring_cursors = true;
        }
        node.begin_stop();
        self.drain_sessions(node);
    }

    /// Submits the requests of `undrained_sessions` until the send buffer is full.
    pub(super) fn drain_sessions(&mut self, node: &mut Node) {
        while let Some(&key) = self.undrained_sessions.first()
            && self.get_fair_share(node).is_none()
        {
            // No session begins during a stop, so a reused key has another phase.
            if self.connections.get(key).is_some_and(|connection| connection.phase == ConnectionState::Session) {
                self.serve_session(key, node, true);
            }
            if self.get_fair_share(node).is_none() {
                self.undrained_sessions.remove(&key);
            }
        }
        node.set_queued_requests(!self.undrained_sessions.is_empty());
    }

    /// Empties the closed input of a session that a failed stop ends, and adds its requests to `discarded_request_count`.
    pub(super) fn discard_requests(&mut self, key: ClientKey) -> Result<(), InputError> {
        loop {
            let connection = &mut self.connections[key];
            if connection.input.poll_frame()? {
                let frame = connection.input.take_frame(&mut self.request_frame)?;
                let is_request = match connection.access.accepts_resumption_frame(frame) {
                    true => SubscriptionRequest::decode(frame).is_ok(),
                    false if connection.accepts_window_frames && Window::decode(frame).is_ok() => false,
                    false => matches!(ClientFrame::decode(frame)?, ClientFrame::Request(_)),
                };
                self.discarded_request_count += usize::from(is_request);
                self.check_unwritten_pages(key)?;
            } else if connection.is_socket_readable {
                connection.read_socket(READ_BYTES)?;
            } else {
                return Ok(());
            }
        }
    }

    /// Returns the accepted requests that the stop has given up, before or after their submission to `node`.
    pub fn count_discarded_requests(&self, node: &Node) -> usize {
        self.discarded_request_count + node.count_discarded_requests()
    }

    /// Returns the unconfirmed bytes that each connection may have, or `None` if the send buffer has space for all.
    #[inline]
    pub(super) fn get_fair_share(&self, node: &Node) -> Option<usize> {
        node.get_fair_share(self.request_budget.total.short_lived_bytes)
    }

    /// Gives a session one time slice, and returns its cost. With `ignores_limits`, submits a closed input until
    /// it is empty or the send buffer is full.
    pub(super) fn serve_session(&mut self, key: ClientKey, node: &mut Node, ignores_limits: bool) -> usize {
        let mut cost_bytes = 0;
        let is_drained = loop {
            match self.submit_requests(key, node, ignores_limits, &mut cost_bytes) {
                Ok(false) if ignores_limits && self.get_fair_share(node).is_none() => {}
                Ok(is_drained) => break is_drained,
                Err(error) => {
                    self.report_violation(key, &error);
                    break true;
                }
            }
        };
        if is_drained && let Some(cause) = self.connections[key].disconnect_cause {
            node.disconnect_client(key, cause);
            self.end_session(key);
        }
        cost_bytes
    }

    #[cold]
    pub(super) fn report_violation(&mut self, key: ClientKey, error: &InputError) {
        tracing::warn!(client = ?self.connections[key].name, %error, "disconnected a client for a protocol violation");
        self.counters.protocol_violation_count += 1;
        self.evict_client(key, NoticeReason::ProtocolViolation);
    }

    /// Submits some requests, and schedules the rest. Returns whether the input is closed and has none left.
    fn submit_requests(
        &mut self,
        key: ClientKey,
        node: &mut Node,
        ignores_limits: bool,
        cost_bytes: &mut usize,
    ) -> Result<bool, InputError> {
        let window_bytes = self.options.limits.send_window_bytes;
        let read_bytes = self.get_read_allowance(key, ignores_limits);
        let connection = &mut self.connections[key];
        let is_ended = read_bytes > 0 && connection.read_socket(read_bytes)?;
        if connection.stream.has_descriptors && !connection.output.is_closed() {
            self.report_violation(key, &InputError::UnexpectedDescriptors);
        } else if is_ended && !connection.is_input_closed {
            connection.handle_hangup();
        }
        self.apply_window_frames(key);
        let slice_end = loop {
            let share_bytes = self.get_fair_share(node);
            let connection = &mut self.connections[key];
            if !connection.input.poll_frame()? {
                break SliceEnd::InputEmpty;
            } else if ignores_limits {
                if share_bytes.is_some() {
                    break SliceEnd::DaemonFull;
                }
            } else if let Some(share_bytes) = share_bytes
                && connection.credit.get_unconfirmed_bytes() as usize
                    + get_frame_cost_bytes(connection.input.peek_frame_size()?)
                    > share_bytes
            {
                break SliceEnd::DaemonFull;
            } else if connection.credit.get_unconfirmed_bytes() >= window_bytes as u64 {
                break SliceEnd::WindowFull;
            } else if *cost_bytes >= MAX_SLICE_BYTES {
                break SliceEnd::SliceUsed;
            }
            *cost_bytes += self.submit_request(key, node)?;
            self.check_unwritten_pages(key)?;
        };
        let can_read = self.get_read_allowance(key, ignores_limits) > 0;
        self.record_input_state(key, can_read);
        let connection = &mut self.connections[key];
        if let Input::Queue(requests) = &mut connection.input {
            requests.queue.release_frames();
        }
        connection.is_throttled = slice_end == SliceEnd::WindowFull;
        if slice_end == SliceEnd::DaemonFull {
            self.schedule.mark_blocked(key, connection);
        }
        if slice_end == SliceEnd::SliceUsed || can_read {
            self.schedule.mark_runnable(key, connection);
        }
        let is_drained =
            slice_end == SliceEnd::InputEmpty && connection.is_input_closed && !connection.is_socket_readable;
        self.report_buffer_state(key, self.get_fair_share(node));
        Ok(is_drained)
    }

    /// Tells a client that is sending or waiting whether the send buffer is full for it, and later that it no longer is.
    fn report_buffer_state(&mut self, key: ClientKey, share_bytes: Option<usize>) {
        let connection = &mut self.connections[key];
        let mut is_daemon_full = share_bytes.is_some();
        match (&mut connection.input, &mut connection.output) {
            (Input::Queue(requests), _) if requests.awaits_buffer_space() => {
                if !is_daemon_full {
                    requests.end_buffer_space_wait();
                    connection.is_wakeup_due = true;
                    self.schedule.add_flush(key, connection);
                }
            }
            (Input::Socket(input), Output::Socket(output)) => {
                let accepted_bytes = connection.credit.get_unconfirmed_bytes() as usize + input.buffer.get_size();
                is_daemon_full &= Some(accepted_bytes) >= share_bytes;
                if std::mem::replace(&mut output.is_daemon_full, is_daemon_full) != is_daemon_full {
                    self.schedule.add_flush(key, connection);
                }
            }
            _ => return,
        }
        if is_daemon_full {
            self.schedule.mark_blocked(key, connection);
        }
    }

    /// Exempts the session `connection_id` from the access rules for a join of `$daemons`.
    pub fn allow_daemon_group(&mut self, connection_id: u64) -> anyhow::Result<()> {
        let key = self.sessions.values().find(|&&key| self.connections[key].connection_id == connection_id);
        let key = *key.with_context(|| format!("no client of this daemon has connection_id {connection_id}"))?;
        self.connections[key].is_daemon_group_allowed = true;
        Ok(())
    }

    /// Handles the next frame, and returns its cost.
    fn submit_request(&mut self, key: ClientKey, node: &mut Node) -> Result<usize, InputError> {
        let Connection {
            input,
            access,
            stream,
            credit,
            sent_count,
            is_daemon_group_allowed,
            accepts_window_frames,
            ..
        } = &mut self.connections[key];
        let frame = input.take_frame(&mut self.request_frame)?;
        let permissions = access.take_permissions(frame.len(), self.access_policy.as_mut(), stream);
        if access.accepts_resumption_frame(frame) {
            let frame = frame.to_vec();
            return self.submit_resumption_frame(key, node, &frame, permissions);
        }
        if *accepts_window_frames && Window::decode(frame).is_ok() {
            // `apply_window_frames` has applied it.
            return Ok(FLUSH_COST_BYTES);
        }
        let request = match ClientFrame::decode(frame)? {
            ClientFrame::Request(request) => request,
            ClientFrame::Flush { refused_count } => {
                self.handle_flush(key, refused_count);
                return Ok(FLUSH_COST_BYTES);
            }
        };
        let cost_bytes = request.get_cost_bytes();
        if let Some(group) = permissions.and_then(|permissions| permissions.find_denied_group(request))
            && !(*is_daemon_group_allowed && matches!(request, Request::Join(DAEMON_GROUP)))
        {
            let (group, is_send) = (group.to_owned(), matches!(request, Request::Send(_)));
            if is_send {
                self.deny_send(key, group)?;
            } else if !node.is_joined(key, &group) {
                // A reload ends no membership, and a repeated join has no effect.
                self.deny_join(key, &group);
            }
            self.confirm_refusal(key, node, cost_bytes, is_send);
            return Ok(cost_bytes);
        }
        let lease_message = access.accepts_raised_claims.then(|| find_lease_message(request)).flatten();
        let result = match lease_message {
            Some((_, group, message)) if !node.is_lease_allowed(message.lease) => {
                let group = group.to_owned();
                self.deny_lease(key, group, message.lease, node.get_max_lease())?;
                self.confirm_refusal(key, node, cost_bytes, true);
                return Ok(cost_bytes);
            }
            Some((content, _, message)) if content.service == Service::Safe => {
                node.submit_claim(key, Content::decode(&assign_token(content, message, node))?);
                Ok(())
            }
            _ => node.submit_request(key, request),
        };
        match (request, result) {
            (Request::Send(_), result) => {
                result.expect("only a join can fail");
                credit.add_request(cost_bytes);
                *sent_count += 1;
                self.counters.sent_count += 1;
            }
            (_, Ok(())) => credit.add_request(cost_bytes),
            (Request::Join(group) | Request::Leave(group), Err(error)) => {
                let reason = match error {
                    JoinError::MembershipLimit(_) => JoinRefusal::MembershipLimit,
                    JoinError::InvalidGroupName => JoinRefusal::InvalidGroupName,
                };
                let group = group.to_owned();
                self.refuse_join(key, &group, reason);
                self.confirm_refusal(key, node, cost_bytes, false);
            }
        }
        Ok(cost_bytes)
    }

    /// Shared memory needs no flush frame, since its header always has the latest confirmation.
    fn handle_flush(&mut self, key: ClientKey, refused_count: u64) {
        let connection = &mut self.connections[key];
        if let (Input::Socket(input), Output::Socket(output)) = (&mut connection.input, &mut connection.output) {
            input.refused_count = refused_count;
            output.flush_bytes = connection.credit.submitted_bytes;
            if connection.credit.get_unconfirmed_bytes() == 0 {
                connection.output.request_credit_frame();
                self.schedule.add_flush(key, connection);
            }
        }
    }
}

/// Returns the content, the group and the message if `request` is a claim or a renewal.
#[inline]
fn find_lease_message(request: Request<'_>) -> Option<(Content<'_>, &str, LeaseMessage)> {
    let Request::Send(content) = request else { return None };
    LeaseMessage::decode_content(content).map(|(group, message)| (content, group, message))
}

/// Returns the encoded `content` of `claim`, with the cluster's next token instead of the candidate's.
fn assign_token(content: Content, claim: LeaseMessage, node: &Node) -> Vec<u8> {
    let payload = LeaseMessage { token: node.get_highest_token() + RESERVED_TOKEN_COUNT, ..claim }.encode();
    [&content.encoded[..content.encoded.len() - payload.len()], &payload].concat()
}
