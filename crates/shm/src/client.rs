//! The client's side of one connection.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use ordercast_wire::DecodeError;
use ordercast_wire::event::NoticeReason;
use ordercast_wire::session::{Credit, get_frame_cost_bytes};

use crate::fragments::EventReceiver;
use crate::queue::{QueueError, QueueReader, QueueWriter};
use crate::status::StatusReader;
use crate::{DESCRIPTOR_COUNT, Wakeup, word};

const MIN_REFILL_CHECK_INTERVAL: Duration = Duration::from_micros(50);

/// The queues, wake-up descriptors and status page of one connection.
#[derive(Debug)]
pub struct ClientChannel {
    events: EventReceiver,
    requests: QueueWriter,
    status: StatusReader,
    event_wakeup: Wakeup,
    request_wakeup: Wakeup,
    /// The total cost of the queued requests.
    sent_bytes: u64,
    /// The event queue's read count at the last wait for a refill.
    waited_read_bytes: Option<u64>,
}

impl ClientChannel {
    /// Maps the descriptors that accompanied the welcome frame.
    pub fn new(descriptors: [OwnedFd; DESCRIPTOR_COUNT]) -> io::Result<Self> {
        let [event_file, request_file, status_file, event_wakeup, request_wakeup] = descriptors;
        Ok(Self {
            events: EventReceiver::new(QueueReader::new(event_file)?),
            requests: QueueWriter::new(request_file)?,
            status: StatusReader::new(status_file)?,
            event_wakeup: event_wakeup.into(),
            request_wakeup: request_wakeup.into(),
            sent_bytes: 0,
            waited_read_bytes: None,
        })
    }

    /// Returns the descriptor that the daemon signals.
    pub fn get_wakeup(&self) -> &Wakeup {
        &self.event_wakeup
    }

    /// Queues the frame `head` + `tail`. After `Ok` the daemon reads it, even if this process exits.
    #[inline]
    pub fn send_frame(&mut self, head: &[u8], tail: &[u8]) -> Result<(), QueueError> {
        // A push after the close could rewind the queue under the frames that the daemon is draining.
        if self.requests.is_closed() {
            return Err(QueueError::Closed);
        }
        self.requests.push(head, tail, usize::MAX)?;
        if self.requests.publish()? {
            self.request_wakeup.signal();
        }
        self.sent_bytes += get_frame_cost_bytes(head.len() + tail.len()) as u64;
        Ok(())
    }

    #[inline]
    pub fn prefetch_requests(&self) {
        // A request also reads the notice and the status page.
        self.requests.prefetch();
        self.events.queue.prefetch_header();
        self.status.prefetch();
    }

    #[inline]
    pub fn prefetch_events(&self) {
        self.events.queue.prefetch();
    }

    /// Whether an event frame is available. If not, the daemon signals the next one.
    #[inline]
    pub fn poll_frame(&mut self) -> bool {
        self.events.poll_frame()
    }

    /// Whether the daemon has more frames, and no wait for those has begun since the last read.
    #[inline]
    pub fn is_refill_due(&self) -> bool {
        let queue = &self.events.queue;
        queue.get_word(word::HAS_BACKLOG).load(SeqCst) != 0 && self.waited_read_bytes != Some(queue.get_read_bytes())
    }

    /// Returns whether the queue has a frame or fragment within `timeout`.
    ///
    /// It sleeps between checks, because a wait for the wake-up needs an epoll descriptor, and would consume its edges.
    #[cold]
    pub fn wait_for_refill(&mut self, timeout: Duration) -> bool {
        self.waited_read_bytes = Some(self.events.queue.get_read_bytes());
        let start = Instant::now();
        while !self.events.queue.poll_frame() {
            let elapsed_time = start.elapsed();
            let Some(remaining_time) = timeout.checked_sub(elapsed_time) else { return false };
            thread::sleep(MIN_REFILL_CHECK_INTERVAL.max(elapsed_time / 2).min(remaining_time));
        }
        true
    }

    /// Reads `backlog_file` until an event frame is available, and returns whether one is. The queue must have ended.
    pub fn read_backlog(&mut self, backlog_file: impl io::Read) -> bool {
        self.events.read_backlog(backlog_file)
    }

    /// Returns the next event frame. [`ClientChannel::poll_frame`] must have returned true.
    #[inline]
    pub fn take_frame(&mut self) -> Result<&[u8], QueueError> {
        self.events.take_frame()
    }

    /// Makes the frames that were returned so far cease to count as unread.
    #[inline]
    pub fn release_frames(&mut self) {
        self.events.queue.release_frames();
    }

    /// Returns the notice. Every event frame is published before it.
    #[inline]
    pub fn get_notice(&self) -> Option<Result<NoticeReason, DecodeError>> {
        let value = self.events.queue.get_word(word::NOTICE).load(SeqCst).checked_sub(1)?;
        Some(u8::try_from(value).unwrap_or(u8::MAX).try_into())
    }

    #[inline]
    pub fn get_credit(&self) -> Credit {
        let confirmed_bytes = self.requests.get_word(word::CONFIRMED_BYTES).load(SeqCst);
        let is_daemon_full = self.status.is_daemon_full(self.sent_bytes.saturating_sub(confirmed_bytes));
        let denied_send_count = self.events.queue.get_word(word::DENIED_SEND_COUNT).load(SeqCst);
        Credit { confirmed_bytes, is_daemon_full, denied_send_count }
    }

    #[inline]
    pub fn get_heartbeat_count(&self) -> u64 {
        self.status.get_heartbeat_count()
    }

    /// Asks for a wake-up once `confirmed_bytes` is reached. The caller then reads the credit again.
    pub fn request_confirmation_wakeup(&mut self, confirmed_bytes: u64) {
        self.requests.get_word(word::CONFIRMATION_THRESHOLD).store(confirmed_bytes, SeqCst);
    }

    /// Asks for a wake-up once the daemon's send buffer is not full.
    pub fn request_buffer_space_wakeup(&mut self) {
        if self.requests.get_word(word::AWAITS_BUFFER_SPACE).swap(1, SeqCst) == 0 {
            self.request_wakeup.signal();
        }
    }

    pub fn set_refused_count(&mut self, refused_count: u64) {
        self.requests.get_word(word::REFUSED_COUNT).store(refused_count, Relaxed);
    }

    /// Frees the memory of an earlier burst.
    pub fn release_idle_memory(&mut self) {
        self.events.release_idle_memory();
        self.requests.release_idle_pages();
    }
}
