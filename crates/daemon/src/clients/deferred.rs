//! Event frames that wait in the daemon for their copy to a client.
//!
//! Copying a 1 MiB message to 150 clients takes longer than `suspicion_timeout`. The recipients therefore share one
//! copy, and get theirs over several iterations of the event loop.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::time::Duration;

use ordercast_core::{ClientKey, CopyBacklog};
use ordercast_shm::queue::QueueError;
use ordercast_wire::session::{FRAGMENT_BYTES, MAX_REQUEST_FRAME_BYTES};

use super::Clients;
use super::connection::{Connection, Phase};
use super::output::Output;

/// A frame up to this size is copied at once, unless it follows a deferred one.
const SMALL_FRAME_BYTES: usize = 4 << 10;
/// A request, with room for a position, a sender and the headers of its fragments.
const MAX_MESSAGE_FRAME_BYTES: usize = MAX_REQUEST_FRAME_BYTES + (4 << 10);
/// Bytes of larger frames that one iteration copies at once, and bytes of deferred frames that it copies.
const COPY_BUDGET_BYTES: usize = 1 << 20;
/// The bytes after which one connection's copy ends.
const COPY_SLICE_BYTES: usize = 128 << 10;
/// Above this total of shared frames, the backlog is [`CopyBacklog::High`]. One message never reaches it.
const HIGH_SHARED_BYTES: usize = 2 << 20;
/// Above this total, it is [`CopyBacklog::Full`].
const MAX_SHARED_BYTES: usize = 32 << 20;
/// While half of the receive budget is in use, a queue with this many unread bytes gets its next copy later.
const POSTPONING_UNREAD_BYTES: usize = 64 << 10;
/// A shared-memory client does not report that it has read, so a postponed copy is tried again after this time.
const POSTPONEMENT: Duration = Duration::from_millis(2);
/// A [`SharedFrame`] with its reference counts.
const FRAME_OVERHEAD_BYTES: usize = size_of::<SharedFrame>() + 2 * size_of::<usize>();

struct SharedFrame {
    bytes: Box<[u8]>,
    /// The frame's part of `total_bytes`: its length, and the references to it.
    charged_bytes: Cell<usize>,
    total_bytes: Rc<Cell<usize>>,
    /// The size of all recipients' copies.
    copy_bytes: Cell<usize>,
}

impl SharedFrame {
    fn add_charge(&self, byte_count: usize) {
        self.charged_bytes.set(self.charged_bytes.get() + byte_count);
        self.total_bytes.set(self.total_bytes.get() + byte_count);
    }
}

impl Drop for SharedFrame {
    fn drop(&mut self) {
        self.total_bytes.set(self.total_bytes.get() - self.charged_bytes.get());
    }
}

/// The state of all connections' deferred frames.
#[derive(Default)]
pub struct SharedFrames {
    last_frame: Weak<SharedFrame>,
    total_bytes: Rc<Cell<usize>>,
    /// Bytes of large frames that were copied at once in this iteration.
    copied_bytes: usize,
    /// If set, the backlog is full until `total_bytes` is back at this value, or no copy is possible.
    resume_bytes: Option<usize>,
}

impl SharedFrames {
    #[inline]
    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes.get()
    }

    /// Decides whether `frame` must wait. If not, counts it against the iteration's budget.
    #[inline]
    pub fn must_defer(&mut self, connection: &Connection, frame: &[u8]) -> bool {
        if connection.deferred.byte_count > 0 || frame.len() <= SMALL_FRAME_BYTES {
            return connection.deferred.byte_count > 0;
        }
        let needs_fragments = frame.len() > FRAGMENT_BYTES && matches!(connection.output, Output::Socket(_));
        if needs_fragments || self.copied_bytes >= COPY_BUDGET_BYTES {
            return true;
        }
        self.copied_bytes += frame.len();
        false
    }

    fn share_frame(&mut self, frame: &[u8]) -> Rc<SharedFrame> {
        // A frame starts with its length and its position, which together identify a large one.
        let prefix = &frame[..frame.len().min(SMALL_FRAME_BYTES)];
        let shared_frame =
            self.last_frame.upgrade().filter(|last_frame| last_frame.bytes.starts_with(prefix)).unwrap_or_else(|| {
                let total_bytes = self.total_bytes.clone();
                let shared_frame = Rc::new(SharedFrame {
                    bytes: frame.into(),
                    charged_bytes: Cell::new(0),
                    total_bytes,
                    copy_bytes: Cell::new(0),
                });
                shared_frame.add_charge(FRAME_OVERHEAD_BYTES + frame.len());
                self.last_frame = Rc::downgrade(&shared_frame);
                shared_frame
            });
        // A queue of references can have twice the capacity that it needs.
        shared_frame.add_charge(2 * size_of::<Rc<SharedFrame>>());
        shared_frame.copy_bytes.set(shared_frame.copy_bytes.get() + frame.len());
        shared_frame
    }
}

/// One connection's deferred frames. They follow everything in its output.
#[derive(Default)]
#[repr(C)]
pub struct DeferredFrames {
    /// Bytes that are not yet copied.
    pub byte_count: usize,
    /// The bytes of the first frame that the output has taken as fragments.
    first_frame_offset: usize,
    frames: VecDeque<Rc<SharedFrame>>,
}

impl DeferredFrames {
    pub fn release_idle_memory(&mut self) {
        self.frames.shrink_to(2 * self.frames.len());
    }

    /// Returns the bytes of the first frame that are not yet copied.
    fn get_first_frame_bytes(&self) -> usize {
        self.frames.front().map_or(0, |frame| frame.bytes.len() - self.first_frame_offset)
    }

    /// Whether the next copy to shared memory is a fragment, because whole copies would exceed `max_copy_bytes`.
    ///
    /// Their pages would be freed and faulted in again for each frame. A reader that takes each fragment before the
    /// next one needs only the pages that its queue retains.
    fn needs_queue_fragment(&self, output: &Output, max_copy_bytes: usize) -> bool {
        let (Output::Queue(events), Some(frame)) = (output, self.frames.front()) else { return false };
        self.first_frame_offset > 0
            || (frame.copy_bytes.get() > max_copy_bytes && events.can_fragment(frame.bytes.len()))
    }

    /// Copies the next frame or fragment, and returns its size.
    fn copy_next(&mut self, output: &mut Output, limit_bytes: usize, is_fragment: bool) -> Result<usize, QueueError> {
        let frame = &self.frames[0].bytes;
        let byte_count = match output {
            Output::Socket(output) => output.push_event_part(frame, self.first_frame_offset),
            Output::Queue(events) if is_fragment => {
                events.push_fragment(frame, self.first_frame_offset, limit_bytes)?
            }
            Output::Queue(events) => events.queue.push(frame, &[], limit_bytes).map(|()| frame.len())?,
            Output::Closed(_) => frame.len() - self.first_frame_offset,
        };
        self.byte_count -= byte_count;
        self.first_frame_offset += byte_count;
        if self.first_frame_offset == frame.len() {
            self.frames.pop_front();
            self.first_frame_offset = 0;
        }
        Ok(byte_count)
    }
}

impl Clients {
    /// Appends `frame` to a connection's deferred frames.
    ///
    /// A client is not responsible for the daemon's delay. Its limit therefore applies to these frames only while its
    /// socket is full, or with shared memory, when they are copied.
    pub(super) fn defer_frame(&mut self, key: ClientKey, frame: &[u8]) -> Result<(), QueueError> {
        let connection = &mut self.connections[key];
        let max_shared_bytes = MAX_SHARED_BYTES.min(self.options.limits.receive_budget_bytes / 4);
        let mut is_full = self.shared_frames.get_total_bytes() + frame.len() > max_shared_bytes;
        if let Output::Socket(output) = &connection.output {
            let is_socket_full = output.awaits_socket_space;
            let total_bytes = connection.get_queued_bytes() + frame.len();
            if is_socket_full && total_bytes > connection.receive_limit_bytes {
                return Err(QueueError::Full);
            }
            // A daemon that stops delivering starts to lag, so it does that only if a further message might not fit.
            let limit_bytes = connection.receive_limit_bytes;
            is_full |= total_bytes > limit_bytes.saturating_sub(MAX_MESSAGE_FRAME_BYTES).max(limit_bytes / 2);
        }
        let shared_frame = self.shared_frames.share_frame(frame);
        if is_full {
            self.shared_frames.resume_bytes =
                Some(self.shared_frames.get_total_bytes() - shared_frame.charged_bytes.get());
        }
        connection.deferred.frames.push_back(shared_frame);
        connection.deferred.byte_count += frame.len();
        self.schedule.add_copy(key, connection);
        Ok(())
    }

    /// Implements `Output::get_copy_backlog`. A connection leaves the schedule's copies while its reader is the cause.
    #[inline]
    pub fn get_copy_backlog(&self) -> CopyBacklog {
        match () {
            _ if !self.schedule.has_copies() => CopyBacklog::Low,
            _ if self.shared_frames.resume_bytes.is_some() => CopyBacklog::Full,
            _ if self.shared_frames.get_total_bytes() > HIGH_SHARED_BYTES => CopyBacklog::High,
            _ => CopyBacklog::Low,
        }
    }

    /// Copies deferred frames to their recipients in turn, and starts the next iteration's budget.
    pub(super) fn copy_deferred_frames(&mut self) {
        self.shared_frames.copied_bytes = 0;
        let mut copied_bytes = 0;
        while copied_bytes < COPY_BUDGET_BYTES
            && let Some(key) = self.schedule.take_copy(&mut self.connections)
        {
            let connection = &mut self.connections[key];
            // A full socket gets its next time slice from the flush that empties its backlog.
            if matches!(&connection.output, Output::Socket(output) if output.awaits_socket_space) {
                continue;
            }
            if self.charged_bytes > self.options.limits.receive_budget_bytes / 2 && can_postpone_copy(connection) {
                self.schedule.postpone_copy(key, connection, self.now + POSTPONEMENT);
                continue;
            }
            match self.copy_frames(key) {
                Ok(0) if self.connections[key].deferred.byte_count > 0 => {
                    self.wait_for_queue_space(key);
                    continue;
                }
                Ok(byte_count) => copied_bytes += byte_count,
                Err(error) => self.handle_queue_error(key, error),
            }
            self.flush_connection(key);
            self.check_receive_budget();
        }
        let total_bytes = self.shared_frames.get_total_bytes();
        self.shared_frames
            .resume_bytes
            .take_if(|&mut resume_bytes| total_bytes <= resume_bytes || !self.schedule.has_copies());
    }

    /// Copies one time slice's frames to a connection, and returns their size. It is 0 if the queues must not grow.
    fn copy_frames(&mut self, key: ClientKey) -> Result<usize, QueueError> {
        let (connection, limits) = (&mut self.connections[key], &self.options.limits);
        let (mut copied_bytes, mut is_fragment) = (0, false);
        while !is_fragment && connection.deferred.byte_count > 0 && copied_bytes < COPY_SLICE_BYTES {
            let Connection { deferred, output, receive_limit_bytes, .. } = connection;
            let frame_bytes = deferred.get_first_frame_bytes();
            let is_at_limit = self.charged_bytes + frame_bytes > limits.get_max_queue_bytes();
            let max_copy_bytes = if is_at_limit { 0 } else { limits.receive_budget_bytes / 2 };
            is_fragment = deferred.needs_queue_fragment(output, max_copy_bytes);
            if is_at_limit && output.needs_queue_pages(frame_bytes, is_fragment) {
                break;
            }
            copied_bytes += deferred.copy_next(output, *receive_limit_bytes, is_fragment)?;
            connection.update_charge(&mut self.charged_bytes);
        }
        connection.push_notice_if_due();
        Ok(copied_bytes)
    }

    /// Postpones the copy to a queue that must not grow, unless its client is over its limit or cannot make space.
    fn wait_for_queue_space(&mut self, key: ClientKey) {
        let connection = &mut self.connections[key];
        let (frame_bytes, is_session) =
            (connection.deferred.get_first_frame_bytes(), connection.phase == Phase::Session);
        let needs_whole_frame =
            matches!(&connection.output, Output::Queue(events) if events.needs_whole_frame(frame_bytes));
        let max_charged_bytes = self.options.limits.get_max_queue_bytes().saturating_sub(frame_bytes);
        // One event may exceed the limit.
        if is_session && connection.get_queued_bytes() - frame_bytes > connection.receive_limit_bytes {
            self.evict_slow_reader(key, "receive_limit_bytes");
        } else if is_session && needs_whole_frame && !self.release_read_events(max_charged_bytes) {
            self.evict_slow_reader(key, "receive_budget_bytes");
        } else {
            self.schedule.postpone_copy(key, &mut self.connections[key], self.now + POSTPONEMENT);
        }
    }
}

/// Whether a shared-memory client has enough to read, and is within its limit. Its frames then stay shared.
fn can_postpone_copy(connection: &mut Connection) -> bool {
    matches!(connection.output, Output::Queue(_))
        && connection.phase == Phase::Session
        && connection.output.get_queued_bytes() >= POSTPONING_UNREAD_BYTES
        && connection.get_queued_bytes() <= connection.receive_limit_bytes
}
