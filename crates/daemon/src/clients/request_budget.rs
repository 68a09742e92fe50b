//! The limit on accepted requests that wait outside the send buffer. See `journal/client-memory.md`.

use std::time::Duration;

use ordercast_core::ClientKey;
use ordercast_wire::buffer::ByteQueue;
use ordercast_wire::frame::{peek_frame, peek_frame_size};
use ordercast_wire::session::MAX_REQUEST_FRAME_BYTES;

use super::ClientServer;
use super::input::{Input, InputError};

/// Most bytes that one time slice reads from a socket.
pub const READ_BYTES: usize = 64 << 10;
/// A connection can always read a frame of this size.
pub const SMALL_FRAME_BYTES: usize = ByteQueue::RETAINED_BYTES;
/// The buffer capacity that such frames can need. It does not count.
const FIXED_BUFFER_BYTES: usize = 4 * SMALL_FRAME_BYTES;

/// What one connection counts against `request_budget_bytes`, or all together.
#[derive(Clone, Copy, Default)]
pub struct RequestCharge {
    /// The memory of the buffers for socket reads.
    pub buffer_bytes: usize,
    /// The remaining requests of closed connections: in those buffers, in the kernel, or in shared memory.
    pub closed_bytes: usize,
    /// The part of `closed_bytes` from connections that were opened in a backlog. It counts against the send buffer, because
    /// each new connection gets a share. The rest does not, so that the exit of a busy sender causes no refusal.
    pub short_lived_bytes: usize,
    /// The pages of request queues that the daemon has allocated, because their clients had not written them.
    pub unwritten_bytes: usize,
}

#[derive(Default)]
pub struct RequestBudget {
    pub total: RequestCharge,
    /// The one connection that may complete a large frame beyond the budget. Otherwise incomplete frames could fill the
    /// budget, and none would free it. Its age is the sum of the heartbeats' intervals, so a pause of the daemon counts as one.
    exemption: Option<(ClientKey, Duration)>,
}

impl ClientServer {
    pub(super) fn has_request_space(&self) -> bool {
        self.request_budget.total.buffer_bytes < self.options.limits.request_budget_bytes
    }

    /// Returns how many bytes a session may read from its socket now. If that is 0, it gets a time slice when it changes.
    #[inline]
    pub(super) fn get_read_allowance(&mut self, key: ClientKey, ignores_limits: bool) -> usize {
        let has_space = self.has_request_space();
        let connection = &mut self.connections[key];
        let Input::Socket(input) = &connection.input else { return connection.is_socket_readable.into() };
        let bytes = input.buffer.get_bytes();
        if !connection.is_socket_readable {
            return 0;
        } else if peek_frame(bytes).is_some() {
            // Reading a whole window ahead lets a client complete a partial write even while the daemon is full.
            let max_bytes = self.options.limits.send_window_bytes + MAX_REQUEST_FRAME_BYTES;
            return if has_space && !connection.is_input_closed && bytes.len() < max_bytes { READ_BYTES } else { 0 };
        } else if has_space || ignores_limits {
            return READ_BYTES;
        }
        let frame_bytes = peek_frame_size(bytes).unwrap_or(0).max(SMALL_FRAME_BYTES);
        if frame_bytes == SMALL_FRAME_BYTES
            || self.request_budget.exemption.get_or_insert((key, Duration::ZERO)).0 == key
        {
            return READ_BYTES.min(frame_bytes - bytes.len());
        }
        self.schedule.add_read_wait(key, connection);
        0
    }

    /// Updates a connection's charge after its time slice. `has_submitted` tells whether that time slice took a frame.
    #[inline]
    pub(super) fn update_request_charge(&mut self, key: ClientKey, has_submitted: bool) {
        let has_space = self.has_request_space();
        let connection = &mut self.connections[key];
        let (mut charge, mut has_large_frame) = (RequestCharge::default(), false);
        if let Input::Socket(input) = &mut connection.input {
            if !has_space && input.buffer.get_size() < input.buffer.get_capacity() / 4 {
                input.buffer.shrink();
            }
            charge.buffer_bytes = input.buffer.get_capacity().saturating_sub(FIXED_BUFFER_BYTES);
            has_large_frame = peek_frame_size(input.buffer.get_bytes()).is_some_and(|size| size > SMALL_FRAME_BYTES);
        }
        if let Input::Queue(requests) = &connection.input {
            charge.unwritten_bytes = requests.queue.get_unwritten_bytes();
        }
        if connection.is_input_closed {
            charge.closed_bytes = connection.measure_closed_input();
            charge.short_lived_bytes = if connection.is_opened_in_backlog { charge.closed_bytes } else { 0 };
        }
        self.replace_request_charge(key, charge, has_submitted || !has_large_frame);
    }

    /// Also gives time slices to the connections that can read again.
    #[inline]
    pub(super) fn replace_request_charge(&mut self, key: ClientKey, charge: RequestCharge, ends_exemption: bool) {
        let previous = std::mem::replace(&mut self.connections[key].request_charge, charge);
        let total = &mut self.request_budget.total;
        total.buffer_bytes = total.buffer_bytes + charge.buffer_bytes - previous.buffer_bytes;
        total.closed_bytes = total.closed_bytes + charge.closed_bytes - previous.closed_bytes;
        total.short_lived_bytes = total.short_lived_bytes + charge.short_lived_bytes - previous.short_lived_bytes;
        total.unwritten_bytes = total.unwritten_bytes + charge.unwritten_bytes - previous.unwritten_bytes;
        let Some((exempt_key, _)) = self.request_budget.exemption else { return };
        if self.has_request_space() {
            self.request_budget.exemption = None;
            while self.schedule.end_read_wait(&mut self.connections).is_some() {}
        } else if exempt_key == key && ends_exemption {
            let next_key = self.schedule.end_read_wait(&mut self.connections);
            self.request_budget.exemption = next_key.map(|next_key| (next_key, Duration::ZERO));
        }
    }

    /// Fails if the connection has made the daemon allocate further request pages, and all those exceed the budget.
    #[inline]
    pub(super) fn check_unwritten_pages(&self, key: ClientKey) -> Result<(), InputError> {
        let connection = &self.connections[key];
        let Input::Queue(requests) = &connection.input else { return Ok(()) };
        let unwritten_bytes = requests.queue.get_unwritten_bytes();
        let new_bytes = unwritten_bytes - connection.request_charge.unwritten_bytes;
        let total_bytes = self.request_budget.total.unwritten_bytes + new_bytes;
        if new_bytes > 0 && total_bytes > self.options.limits.request_budget_bytes {
            return Err(InputError::UnwrittenPages { unwritten_bytes });
        }
        Ok(())
    }

    /// Disconnects a client that does not complete its frame while others wait for that. The frame was not accepted.
    pub(super) fn evict_stalled_writer(&mut self) {
        let timeout = self.options.removal_timeout / 2;
        let Some((key, age)) = self.request_budget.exemption else { return };
        self.request_budget.exemption = Some((key, age + self.options.get_heartbeat_interval()));
        let connection = &self.connections[key];
        if let Input::Socket(input) = &connection.input
            && age >= timeout
            && self.schedule.has_read_waits()
            && !(connection.is_socket_readable || connection.is_input_closed)
            && peek_frame(input.buffer.get_bytes()).is_none()
        {
            self.report_violation(key, &InputError::FrameStalled { timeout });
        }
    }
}
