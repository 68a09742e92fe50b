//! The daemon's side of one connection.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use ordercast_wire::event::NoticeReason;
use ordercast_wire::session::MAX_REQUEST_FRAME_BYTES;

use crate::closed::open_own_description;
use crate::queue::{QueueReader, QueueWriter, create_queue_file};
use crate::{StatusPage, Wakeup, word};

/// Number of descriptors that accompany the welcome frame.
pub const DESCRIPTOR_COUNT: usize = 5;
/// Capacity beyond a queue's limit: one frame may exceed the send window, and a frame that does not fit before the
/// end leaves that space unused.
const SPARE_BYTES: usize = 2 * MAX_REQUEST_FRAME_BYTES;

/// Both directions of a new connection, with the files that the client has yet to receive.
#[derive(Debug)]
pub struct DaemonChannel {
    pub events: EventSender,
    pub requests: RequestReceiver,
    event_file: OwnedFd,
    request_file: OwnedFd,
}

impl DaemonChannel {
    pub fn new(receive_limit_bytes: usize, send_window_bytes: usize) -> io::Result<Self> {
        let event_file = create_queue_file("ordercast-events", receive_limit_bytes + SPARE_BYTES)?;
        let request_file = create_queue_file("ordercast-requests", send_window_bytes + SPARE_BYTES)?;
        let own_file = open_own_description(&event_file)?;
        let queue = QueueWriter::new(own_file.as_ref().map_or(event_file.as_fd(), AsFd::as_fd))?;
        Ok(Self {
            events: EventSender { queue, wakeup: Wakeup::new()?, own_file },
            requests: RequestReceiver { queue: QueueReader::new(&request_file)?, wakeup: Wakeup::new()? },
            event_file,
            request_file,
        })
    }

    /// Returns the descriptors in the order that [`ClientChannel::new`](crate::ClientChannel::new) expects.
    pub fn list_descriptors<'a>(&'a self, status_page: &'a StatusPage) -> [BorrowedFd<'a>; DESCRIPTOR_COUNT] {
        [
            self.event_file.as_fd(),
            self.request_file.as_fd(),
            status_page.as_fd(),
            self.events.wakeup.as_fd(),
            self.requests.wakeup.as_fd(),
        ]
    }
}

/// The direction from the daemon to the client.
#[derive(Debug)]
pub struct EventSender {
    pub queue: QueueWriter,
    pub wakeup: Wakeup,
    pub(crate) own_file: Option<File>,
}

impl EventSender {
    pub fn set_denied_send_count(&mut self, denied_send_count: u64) {
        self.queue.get_word(word::DENIED_SEND_COUNT).store(denied_send_count, SeqCst);
    }

    /// Lets a client that has emptied its queue know whether more frames follow at once.
    pub fn report_backlog(&mut self, has_backlog: bool) {
        self.queue.get_word(word::HAS_BACKLOG).store(has_backlog.into(), SeqCst);
    }

    /// Publishes the pushed frames and then the notice. Both outlive the daemon, in the client's mapping.
    pub fn send_notice(&mut self, reason: NoticeReason) {
        // Only a client that corrupted its header can make this fail.
        let _ = self.queue.publish();
        self.queue.get_word(word::NOTICE).store(reason as u64 + 1, SeqCst);
        self.wakeup.signal_client();
    }
}

/// The direction from the client to the daemon.
#[derive(Debug)]
pub struct RequestReceiver {
    pub queue: QueueReader,
    pub wakeup: Wakeup,
}

impl RequestReceiver {
    /// Publishes the total cost of the ordered requests. Returns whether the client waits for that value.
    #[inline]
    pub fn confirm(&mut self, confirmed_bytes: u64) -> bool {
        self.queue.get_word(word::CONFIRMED_BYTES).store(confirmed_bytes, SeqCst);
        let threshold = self.queue.get_word(word::CONFIRMATION_THRESHOLD);
        // If the client replaces the threshold before the swap, the wake-up makes it store the new one again.
        (1..=confirmed_bytes).contains(&threshold.load(SeqCst)) && threshold.swap(0, SeqCst) != 0
    }

    /// Whether the client has asked for a wake-up by [`Self::confirm`].
    #[inline]
    pub fn awaits_confirmation(&self) -> bool {
        self.queue.get_word(word::CONFIRMATION_THRESHOLD).load(SeqCst) != 0
    }

    /// Whether the client waits for the daemon's send buffer to have space.
    #[inline]
    pub fn awaits_buffer_space(&self) -> bool {
        self.queue.get_word(word::AWAITS_BUFFER_SPACE).load(SeqCst) != 0
    }

    /// Ends that wait. The caller then wakes the client.
    pub fn end_buffer_space_wait(&mut self) {
        self.queue.get_word(word::AWAITS_BUFFER_SPACE).store(0, SeqCst);
    }

    /// Returns the number of refusals that the client reports.
    pub fn get_refused_count(&self) -> u64 {
        self.queue.get_word(word::REFUSED_COUNT).load(Relaxed)
    }
}
