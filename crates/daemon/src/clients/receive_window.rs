//! The offset in a socket's stream from which events wait for the application, while control frames continue.
//!
//! Invariant: outside a replay, which the node paces, the window is at least what a library without one and its socket
//! can hold together. So it makes no reader a slow one. See `journal/receive-window.md`.

use ordercast_core::ClientKey;
use ordercast_wire::event::{MESSAGE_FRAME, Message};
use ordercast_wire::frame::split_frame;
use ordercast_wire::predecessor::OUTCOME_FRAME;
use ordercast_wire::window::WINDOW_MARGIN_BYTES;

use super::ClientServer;
use super::connection::Connection;
use super::input::Input;
use super::output::Output;

/// The state of a socket connection with the capability `RECEIVE_WINDOW`.
#[derive(Default)]
pub struct ReceiveWindow {
    /// The highest value in the client's window frames.
    pub consumed_bytes: u64,
    /// How many of those frames have repeated that value.
    pub missed_refill_count: u64,
    /// Whether the socket has bytes that the daemon cannot read now. They can include a window frame.
    is_input_stalled: bool,
    /// The size of the client's own messages among the deferred frames whose copy has not started.
    pub own_deferred_bytes: usize,
    /// Whether the window has blocked the deferred frames at the last write.
    pub is_blocking: bool,
    /// Whether an outcome has passed deferred frames. Only one does, which bounds the socket's backlog.
    has_taken_outcome: bool,
    /// That frame, while a fragmented event is incomplete.
    outcome_frame: Option<Box<[u8]>>,
}

/// Returns the size of `frame` if it is a message from `connection_id`, and otherwise 0.
pub fn measure_own_message(frame: &[u8], connection_id: u64) -> usize {
    let Ok((MESSAGE_FRAME, body)) = split_frame(frame) else { return 0 };
    let is_own = Message::decode(body).is_ok_and(|message| message.sender.connection_id == connection_id);
    if is_own { frame.len() } else { 0 }
}

impl Connection {
    #[inline]
    pub fn get_receive_window(&mut self) -> Option<&mut ReceiveWindow> {
        let Output::Socket(output) = &mut self.output else { return None };
        output.window.as_mut()
    }

    /// Takes `frame` if it is an outcome that passes the deferred frames, because a waiting send needs it.
    pub fn take_outcome(&mut self, frame: &[u8]) -> bool {
        let is_outcome = matches!(split_frame(frame), Ok((OUTCOME_FRAME, _)));
        let Some(window) = self.get_receive_window().filter(|window| is_outcome && !window.has_taken_outcome) else {
            return false;
        };
        (window.has_taken_outcome, window.outcome_frame) = (true, Some(frame.into()));
        self.push_outcome_if_due();
        true
    }

    #[inline]
    pub fn push_outcome_if_due(&mut self) {
        if let Output::Socket(output) = &mut self.output
            && let Some(window) = &mut output.window
            && let Some(frame) = window.outcome_frame.take_if(|_| !self.receive_queue.deferred.has_partial_frame())
        {
            output.push_event_part(&frame, 0);
        }
    }

    /// Whether the next event must wait for a window frame. The rest of a fragmented one never does.
    ///
    /// The window does not apply while the daemon cannot learn of its growth.
    #[inline]
    pub fn is_window_full(&self) -> bool {
        let Output::Socket(output) = &self.output else { return false };
        let Some(window) = &output.window else { return false };
        // A replay gains nothing from more, and a library keeps the unreceived window of each connection that has ended.
        let is_replaying = self.receive_queue.held_bytes > 0;
        let live_bytes = if is_replaying { 0 } else { self.receive_queue.get_limit_bytes() + self.extra_socket_bytes };
        output.get_stream_bytes().saturating_sub(window.consumed_bytes) >= (live_bytes + WINDOW_MARGIN_BYTES) as u64
            && !(self.is_input_closed || window.is_input_stalled)
            && (is_replaying || !self.prefers_full_buffer(window))
            && !self.receive_queue.deferred.has_partial_frame()
    }

    /// Whether the library should fail a wait, before the deferred events exceed the receive limit here. A program may
    /// receive only after that error. One that resumes loses no message as a slow reader, and does not expect the error
    /// unless it sends to itself.
    fn prefers_full_buffer(&self, window: &ReceiveWindow) -> bool {
        self.receive_queue.deferred.get_byte_count() > self.receive_queue.get_limit_bytes() / 2
            && (self.access.resending_uid.is_none() || window.own_deferred_bytes > 0)
    }
}

impl ClientServer {
    /// Applies the window frames that the daemon has read, also those behind a request that must wait.
    #[inline]
    pub(super) fn apply_window_frames(&mut self, key: ClientKey) {
        let Connection { input, output, .. } = &mut self.connections[key];
        if let (Input::Socket(input), Output::Socket(output)) = (input, output)
            && let Some(window) = &mut output.window
        {
            input.scan_window_frames(|frame| {
                window.missed_refill_count += u64::from(frame.consumed_bytes == window.consumed_bytes);
                window.consumed_bytes = window.consumed_bytes.max(frame.consumed_bytes);
            });
        }
    }

    /// Ends a session's time slice. `can_read` tells whether its socket gets another read at once.
    #[inline]
    pub(super) fn record_input_state(&mut self, key: ClientKey, can_read: bool) {
        let connection = &mut self.connections[key];
        let is_input_stalled = connection.is_socket_readable && !can_read;
        if let Some(window) = connection.get_receive_window() {
            window.is_input_stalled = is_input_stalled;
            self.flush_if_window_has_space(key);
        }
    }

    /// The flush unblocks the deferred frames.
    pub(super) fn flush_if_window_has_space(&mut self, key: ClientKey) {
        let connection = &mut self.connections[key];
        if connection.get_receive_window().is_some_and(|window| window.is_blocking) && !connection.is_window_full() {
            self.schedule.add_flush(key, connection);
        }
    }
}
