//! One connection's account of its unread events: those that wait in the daemon, their limit, and the reader's lag.

use std::time::Duration;

use ordercast_wire::event::{VIEW_FRAME, View, ViewCause};
use ordercast_wire::frame::split_frame;

use super::output::{MAX_BACKLOG_BYTES, Output};
use super::reader_lag::{Backlog, DeliveryClock, ReaderLag, SlowReader, ViewCredit, check_reader_lag};
use super::shared_frames::DeferredFrames;
use super::socket_buffer::BASE_BUFFER_BYTES;

/// The initial value of `sharing_limit_bytes`.
const SHARING_UNREAD_BYTES: usize = 256 << 10;
/// A shared-memory client does not report that it has read, so the copy to a blocked queue is tried again. The interval
/// doubles from the first value to the second, and starts again when the reader has emptied its queue.
const MIN_RETRY_INTERVAL: Duration = Duration::from_micros(50);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(2);

#[inline]
fn decode_view(frame: &[u8]) -> Option<View<'_>> {
    let Ok((VIEW_FRAME, body)) = split_frame(frame) else { return None };
    View::decode(body).ok()
}

/// The fields that a delivery uses come first, so that they share cache lines.
#[repr(C)]
pub struct ReceiveQueue {
    limit_bytes: usize,
    delivered_count: u64,
    delivered_bytes: u64,
    /// See [`Backlog::burst_bytes`].
    burst_bytes: u64,
    view_credit: ViewCredit,
    /// The join views that one SUBSCRIBE can still cause. The reader cannot pace them, so they count as state views.
    pub subscribed_group_count: u32,
    pub deferred: DeferredFrames,
    /// The node's memory for a replay. The client cannot read those events yet, so they count only against the budget.
    pub held_bytes: usize,
    /// While the daemon prefers shared frames, a shared-memory queue with this many unread bytes is blocked.
    sharing_limit_bytes: usize,
    /// The delay of the next copy to a blocked shared-memory queue.
    retry_interval: Duration,
    lag: ReaderLag,
}

impl ReceiveQueue {
    pub fn new(limit_bytes: usize, clock: DeliveryClock) -> Self {
        Self {
            limit_bytes,
            delivered_count: 0,
            delivered_bytes: 0,
            burst_bytes: 0,
            view_credit: ViewCredit::default(),
            subscribed_group_count: 0,
            deferred: DeferredFrames::default(),
            held_bytes: 0,
            sharing_limit_bytes: SHARING_UNREAD_BYTES,
            retry_interval: MIN_RETRY_INTERVAL,
            lag: ReaderLag::new(clock),
        }
    }

    #[inline]
    pub fn get_limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub fn get_delivered_count(&self) -> u64 {
        self.delivered_count
    }

    pub fn get_delivered_bytes(&self) -> u64 {
        self.delivered_bytes
    }

    /// Counts a frame that the output or `deferred` has taken.
    #[inline]
    pub fn record_delivery(&mut self, frame: &[u8], is_delayed: bool) {
        use ViewCause::{DaemonFailed, DaemonStopped, Resumed, Suspended};
        self.delivered_count += 1;
        self.delivered_bytes += frame.len() as u64;
        let view = decode_view(frame);
        let is_subscribed_view =
            self.subscribed_group_count > 0 && view.as_ref().is_some_and(|view| !view.snapshot.0.is_empty());
        self.subscribed_group_count -= u32::from(is_subscribed_view);
        let is_state_view = is_subscribed_view
            || view
                .as_ref()
                .is_some_and(|view| matches!(view.cause, Suspended | Resumed | DaemonStopped | DaemonFailed));
        self.view_credit.record_event(frame.len() as u64, is_state_view);
        self.view_credit.has_view |= view.is_some();
        // The exit of one client causes a view in each of its groups at once.
        if !is_state_view && (is_delayed || view.is_some()) {
            self.burst_bytes += frame.len() as u64;
        }
    }

    /// Applies the rule for slow readers to the events here and in `output`.
    pub fn check_lag(
        &mut self,
        output: &mut Output,
        extra_socket_bytes: usize,
        clock: DeliveryClock,
    ) -> Result<(), SlowReader> {
        let output_bytes = output.get_queued_bytes();
        let unread_bytes = output_bytes + self.deferred.get_byte_count();
        let has_unread_queue = matches!(output, Output::Queue(_)) && output_bytes > 0;
        let (socket_buffer_bytes, window) = match output {
            // The kernel can take one write beyond the buffer's size.
            Output::Socket(output) => {
                (BASE_BUFFER_BYTES + extra_socket_bytes + MAX_BACKLOG_BYTES, output.window.as_ref())
            }
            _ => (0, None),
        };
        // One event may exceed the limit.
        let limit_bytes =
            if self.deferred.get_frame_count() > 1 { self.limit_bytes } else { self.limit_bytes.max(unread_bytes) };
        let backlog = Backlog {
            burst_bytes: self.burst_bytes,
            delivered_bytes: self.delivered_bytes,
            unread_bytes: unread_bytes as u64,
            credit: self.view_credit,
            limit_bytes: limit_bytes as u64,
            socket_buffer_bytes: socket_buffer_bytes as u64,
            consumed_bytes: window.map_or(0, |window| window.consumed_bytes),
            missed_refill_count: window.map_or(0, |window| window.missed_refill_count),
            awaits_reader: has_unread_queue || self.deferred.is_blocked(),
        };
        check_reader_lag(&mut self.lag, clock, backlog)?;
        self.view_credit = self.lag.get_credit();
        Ok(())
    }

    #[inline]
    pub fn get_sharing_limit_bytes(&self) -> usize {
        self.sharing_limit_bytes
    }

    /// Whether the reader has emptied its blocked shared-memory queue since [`Self::reset_sharing_limit`].
    #[inline]
    pub fn has_emptied_queue(&self) -> bool {
        self.sharing_limit_bytes > SHARING_UNREAD_BYTES
    }

    pub fn reset_sharing_limit(&mut self) {
        self.sharing_limit_bytes = SHARING_UNREAD_BYTES;
    }

    /// Notes that the shared-memory queue has no space, and returns the delay of the next copy.
    pub fn block_copies(&mut self) -> Duration {
        self.deferred.set_blocked(true);
        let next_interval = MAX_RETRY_INTERVAL.min(2 * self.retry_interval);
        std::mem::replace(&mut self.retry_interval, next_interval)
    }

    /// Whether the shared-memory queue has stayed blocked through the first retries.
    pub fn is_long_blocked(&self) -> bool {
        self.deferred.is_blocked() && self.retry_interval == MAX_RETRY_INTERVAL
    }

    /// Notes a copy of `byte_count` deferred bytes to the shared-memory queue. `was_empty` is its state before the time slice.
    pub fn record_copy(&mut self, byte_count: usize, was_empty: bool) {
        if was_empty && self.deferred.is_blocked() {
            // A client that polls has found no further event, although these were due.
            self.sharing_limit_bytes = self.limit_bytes.min(self.sharing_limit_bytes + self.deferred.get_byte_count());
        }
        if was_empty {
            self.retry_interval = MIN_RETRY_INTERVAL;
        }
        self.deferred.set_blocked(false);
        self.deferred.consume_bytes(byte_count);
    }
}
