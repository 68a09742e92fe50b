//! Decides which event frames wait in the daemon, and copies them to their clients later.
//!
//! A frame waits for one of two causes:
//!
//! - The daemon. Copying a 1 MiB message to 150 clients takes longer than `suspicion_timeout`, so the recipients get
//!   their copies over several iterations. Such a frame is *pending*: it can hold back the stream, and never counts
//!   against its client.
//! - The reader, whose output is *blocked*. Such a frame counts against its client, and never holds back the stream.

use ordercast_core::{ClientKey, CopyBacklog};
use ordercast_shm::queue::QueueError;
use ordercast_wire::session::FRAGMENT_BYTES;

use super::connection::{Connection, ConnectionState};
use super::output::{MAX_BACKLOG_BYTES, Output};
use super::receive_window::measure_own_message;
use super::{ClientLimits, ClientServer};

/// A frame up to this size does not count against `COPY_BUDGET_BYTES`, unless it follows a deferred one.
const SMALL_FRAME_BYTES: usize = 4 << 10;
/// Bytes of larger frames that one iteration copies at once, and bytes of deferred frames that it copies.
const COPY_BUDGET_BYTES: usize = 1 << 20;
/// The bytes after which one connection's copy ends.
const COPY_SLICE_BYTES: usize = 128 << 10;
/// Above this total of pending frames, the backlog is [`CopyBacklog::High`]. One message never reaches it.
const HIGH_PENDING_BYTES: usize = 2 << 20;
/// Above this total, it is [`CopyBacklog::Full`].
const MAX_PENDING_BYTES: usize = 32 << 20;

impl Connection {
    /// Returns the kernel memory of all clients up to which this one's queue can grow. A reader that has emptied its
    /// blocked queue gets half of the reserve, which stalled readers cannot take.
    #[inline]
    fn get_max_queue_bytes(&self, limits: &ClientLimits) -> usize {
        if self.receive_queue.has_emptied_queue() {
            limits.get_max_extended_bytes()
        } else {
            limits.get_max_queue_bytes()
        }
    }

    /// A reader that polls would otherwise get only one queue's worth for each poll, however little the budget leaves it.
    /// One that empties its queue within the first retries needs no report.
    fn report_queue_backlog(&mut self) {
        let has_backlog = self.receive_queue.deferred.get_byte_count() > 0;
        if let Output::Queue(events) = &mut self.output
            && (!has_backlog || self.receive_queue.is_long_blocked())
        {
            events.report_backlog(has_backlog);
        }
    }
}

impl ClientServer {
    /// Whether copies of a backlog could take the memory that the shared frames need.
    #[inline]
    pub(super) fn prefers_shared_frames(&self) -> bool {
        self.delivery_delay.has_recent_burst() || self.is_near_receive_budget()
    }

    #[inline]
    pub(super) fn is_near_receive_budget(&self) -> bool {
        self.get_receive_memory_bytes() > self.options.limits.receive_budget_bytes / 2
    }

    /// Appends `frame` to a connection's output, unless it must wait. Returns whether it did.
    #[inline]
    pub(super) fn copy_frame_now(&mut self, key: ClientKey, frame: &[u8]) -> Result<bool, QueueError> {
        let prefers_shared_frames = self.prefers_shared_frames();
        let is_large = frame.len() > SMALL_FRAME_BYTES;
        let connection = &mut self.connections[key];
        if connection.output.is_closed() {
            return Ok(true);
        } else if connection.receive_queue.deferred.get_byte_count() > 0
            || connection.receive_queue.deferred.is_blocked()
            || connection.is_window_full()
            || (is_large && self.copied_bytes >= COPY_BUDGET_BYTES)
        {
            return Ok(false);
        }
        self.schedule.add_flush(key, connection);
        let limit_bytes = connection.receive_queue.get_limit_bytes();
        match &mut connection.output {
            Output::Socket(_) if frame.len() > FRAGMENT_BYTES => return Ok(false),
            Output::Socket(output) => {
                if output.has_backlog() && output.get_backlog_bytes() + frame.len() > limit_bytes.min(MAX_BACKLOG_BYTES)
                {
                    self.write_socket(key).unwrap_or_else(|error| self.handle_socket_error(key, error));
                    return self.copy_frame_now(key, frame);
                }
                output.push_event_part(frame, 0);
            }
            Output::Queue(events) => {
                let is_at_limit =
                    self.receive_charge.kernel_bytes + frame.len() > self.options.limits.get_max_queue_bytes();
                if is_at_limit && !events.has_retained_space(frame.len(), false) {
                    return Ok(false);
                }
                let limit_bytes = if prefers_shared_frames {
                    limit_bytes.min(connection.receive_queue.get_sharing_limit_bytes())
                } else {
                    limit_bytes
                };
                match events.queue.push(frame, &[], limit_bytes) {
                    Err(QueueError::Full) => {
                        connection.receive_queue.deferred.set_blocked(true);
                        return Ok(false);
                    }
                    result => result?,
                }
            }
            Output::Closed(_) => {}
        }
        self.copied_bytes += if is_large { frame.len() } else { 0 };
        Ok(true)
    }

    /// Appends `frame` to a connection's deferred frames, unless it passes them.
    pub(super) fn defer_frame(&mut self, key: ClientKey, frame: &[u8]) {
        let connection = &mut self.connections[key];
        if connection.take_outcome(frame) {
            return self.schedule.add_flush(key, connection);
        }
        let output_bytes = connection.output.get_queued_bytes();
        let is_queue = matches!(connection.output, Output::Queue(_));
        if is_queue && output_bytes > 0 && output_bytes + frame.len() > connection.receive_queue.get_limit_bytes() {
            connection.receive_queue.deferred.set_blocked(true);
        }
        if connection.receive_queue.deferred.is_blocked() {
            self.blocked_at = Some(self.now);
        }
        connection.receive_queue.deferred.push_frame(self.shared_frames.share_frame(frame));
        // A blocked socket gets its next time slice from the write that empties its backlog.
        if is_queue || !connection.receive_queue.deferred.is_blocked() {
            self.schedule.add_copy(key, connection);
        }
        let connection_id = connection.connection_id;
        if let Some(window) = connection.get_receive_window() {
            window.own_deferred_bytes += measure_own_message(frame, connection_id);
            self.flush_if_window_has_space(key);
        }
    }

    /// Implements `Output::get_copy_backlog`.
    #[inline]
    pub fn get_copy_backlog(&self) -> CopyBacklog {
        // The references to a small frame for a dense group are much larger than the frame.
        let reference_bytes = self.shared_frames.get_pending_reference_bytes();
        match self.shared_frames.get_pending_bytes() {
            bytes
                if bytes > MAX_PENDING_BYTES
                    || bytes + reference_bytes > self.options.limits.receive_budget_bytes / 8 =>
            {
                CopyBacklog::Full
            }
            bytes if bytes > HIGH_PENDING_BYTES => CopyBacklog::High,
            _ => CopyBacklog::Low,
        }
    }

    /// Copies deferred frames to their recipients in turn, and starts the next iteration's budget.
    pub(super) fn copy_deferred_frames(&mut self) {
        self.copied_bytes = 0;
        let mut copied_bytes = 0;
        while copied_bytes < COPY_BUDGET_BYTES
            && let Some(key) = self.schedule.take_copy(&mut self.connections)
        {
            self.check_slow_reader(key);
            copied_bytes += self.copy_frames(key);
        }
    }

    /// Copies one time slice's frames to a connection, schedules the rest, and returns the copied bytes.
    pub(super) fn copy_frames(&mut self, key: ClientKey) -> usize {
        let initial_bytes = self.connections[key].receive_queue.deferred.get_byte_count();
        let result = match self.connections[key].output {
            Output::Socket(_) => {
                self.copy_to_socket(key).unwrap_or_else(|error| self.handle_socket_error(key, error));
                Ok(())
            }
            Output::Queue(_) => self.copy_to_queue(key),
            Output::Closed(_) => return 0,
        };
        let connection = &mut self.connections[key];
        let copied_bytes = initial_bytes - connection.receive_queue.deferred.get_byte_count();
        connection.send_notice_if_due();
        connection.update_charge(&mut self.receive_charge);
        if let Err(error) = result {
            self.handle_queue_error(key, error);
        }
        self.flush_connection(key);
        self.connections[key].report_queue_backlog();
        self.check_receive_budget();
        copied_bytes
    }

    fn copy_to_socket(&mut self, key: ClientKey) -> nix::Result<()> {
        let mut copied_bytes = 0;
        while copied_bytes < COPY_SLICE_BYTES
            && let connection = &mut self.connections[key]
            && !connection.receive_queue.deferred.is_blocked()
            && !connection.is_window_full()
            && let Some((frame, offset)) = connection.receive_queue.deferred.get_first_frame()
            && let Output::Socket(output) = &mut connection.output
        {
            if output.get_backlog_bytes() + FRAGMENT_BYTES.min(frame.bytes.len() - offset) > MAX_BACKLOG_BYTES {
                self.write_socket(key)?;
                continue;
            }
            if let Some(window) = output.window.as_mut().filter(|window| offset == 0 && window.own_deferred_bytes > 0) {
                window.own_deferred_bytes -= measure_own_message(&frame.bytes, connection.connection_id);
            }
            let byte_count = output.push_event_part(&frame.bytes, offset);
            connection.receive_queue.deferred.consume_bytes(byte_count);
            connection.push_outcome_if_due();
            copied_bytes += byte_count;
        }
        Ok(())
    }

    fn copy_to_queue(&mut self, key: ClientKey) -> Result<(), QueueError> {
        let is_empty = self.connections[key].output.get_queued_bytes() == 0;
        let (mut copied_bytes, mut is_fragment) = (0, false);
        while !is_fragment
            && copied_bytes < COPY_SLICE_BYTES
            && self.connections[key].receive_queue.deferred.get_byte_count() > 0
        {
            let copy = self.copy_next_to_queue(key)?;
            let connection = &mut self.connections[key];
            let Some((byte_count, is_next_fragment)) = copy else {
                let retry_at = self.now + connection.receive_queue.block_copies();
                self.schedule.postpone_copy(key, connection, retry_at);
                break;
            };
            connection.receive_queue.record_copy(byte_count, is_empty);
            connection.update_charge(&mut self.receive_charge);
            (copied_bytes, is_fragment) = (copied_bytes + byte_count, is_next_fragment);
        }
        Ok(())
    }

    /// Pushes the next frame or fragment. Returns its size and whether it is a fragment, or `None` if the queue is blocked.
    fn copy_next_to_queue(&mut self, key: ClientKey) -> Result<Option<(usize, bool)>, QueueError> {
        let frame_bytes = self.connections[key].receive_queue.deferred.get_first_frame_bytes();
        let (connection, limits) = (&self.connections[key], &self.options.limits);
        let is_at_limit = self.receive_charge.kernel_bytes + frame_bytes > connection.get_max_queue_bytes(limits)
            || (connection.phase != ConnectionState::Session
                && self.get_receive_memory_bytes() + frame_bytes > limits.get_max_ended_queue_bytes());
        let uses_reserve = is_at_limit && self.can_use_reserve(key, frame_bytes);
        let prefers_shared_frames = self.prefers_shared_frames();
        let connection = &mut self.connections[key];
        let (Output::Queue(events), Some((frame, offset))) =
            (&mut connection.output, connection.receive_queue.deferred.get_first_frame())
        else {
            unreachable!("the connection has a queue and a deferred frame")
        };
        // The pages of whole copies would be freed and faulted in again for each frame. A reader that takes each
        // fragment before the next one needs only the pages that its queue retains.
        let has_many_copies = frame.get_copy_bytes() > self.options.limits.receive_budget_bytes / 2;
        let is_fragment = offset > 0 || ((is_at_limit || has_many_copies) && events.can_fragment(frame_bytes));
        let unread_bytes = events.queue.get_queued_bytes();
        // The queue of an ended connection outlives the daemon, and its deferred frames do not.
        if (prefers_shared_frames
            && connection.phase == ConnectionState::Session
            && unread_bytes >= connection.receive_queue.get_sharing_limit_bytes())
            || (is_at_limit && !uses_reserve && !events.has_retained_space(frame_bytes, is_fragment))
        {
            return Ok(None);
        }
        let result = match is_fragment {
            true => events.push_fragment(&frame.bytes, offset, connection.receive_queue.get_limit_bytes()),
            false => {
                events.queue.push(&frame.bytes, &[], connection.receive_queue.get_limit_bytes()).map(|()| frame_bytes)
            }
        };
        match result {
            Err(QueueError::Full) if unread_bytes > 0 => Ok(None),
            result => result.map(|byte_count| Some((byte_count, is_fragment))),
        }
    }

    /// Returns whether a client that takes no fragments gets pages for one frame from the reserve for that case.
    fn can_use_reserve(&mut self, key: ClientKey, frame_bytes: usize) -> bool {
        let Output::Queue(events) = &mut self.connections[key].output else { return false };
        if !events.needs_whole_frame(frame_bytes) || events.queue.get_queued_bytes() > 0 {
            return false;
        }
        self.receive_charge.kernel_bytes + frame_bytes <= self.options.limits.get_max_kernel_bytes()
    }
}
