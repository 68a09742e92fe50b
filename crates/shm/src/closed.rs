//! An event queue after the end of its connection.
//!
//! A file lock belongs to an open file description, and a mapping keeps that open. The client's description has a
//! shared lock, so the daemon gets an exclusive lock on its own exactly when no client can read the queue any more.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd};

use rustix::fs::{FallocateFlags, FlockOperation, fallocate, flock};

use crate::EventSender;
use crate::queue::QueueWriter;

/// Locks `client_file`, and returns another description of it. Returns `None` if `/proc` is not accessible.
pub fn open_own_description(client_file: impl AsFd) -> io::Result<Option<File>> {
    let client_file = client_file.as_fd();
    flock(client_file, FlockOperation::NonBlockingLockShared)?;
    // The calling thread can have its own descriptor table.
    match File::options().read(true).write(true).open(format!("/proc/thread-self/fd/{}", client_file.as_raw_fd())) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => Ok(None),
        result => result.map(Some),
    }
}

/// Frees the pages of a result of [`open_own_description`] if the client has closed the file, and returns whether it has.
pub fn release_closed_file(own_file: &File) -> bool {
    let is_closed = flock(own_file, FlockOperation::NonBlockingLockExclusive).is_ok();
    if is_closed {
        // Closing would not free the pages for a client that has only removed its lock.
        let _ = fallocate(own_file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, u32::MAX.into());
    }
    is_closed
}

#[derive(Debug)]
pub struct ClosedEventQueue {
    queue: QueueWriter,
    own_file: Option<File>,
}

impl From<EventSender> for ClosedEventQueue {
    fn from(EventSender { queue, own_file, .. }: EventSender) -> Self {
        Self { queue, own_file }
    }
}

impl ClosedEventQueue {
    pub fn get_resident_bytes(&self) -> usize {
        self.queue.get_resident_bytes()
    }

    /// Frees the pages that the client has read, and returns whether it still has the queue.
    pub fn release_memory(&mut self) -> bool {
        if self.own_file.as_ref().is_some_and(release_closed_file) {
            return false;
        }
        self.queue.release_unused_pages();
        self.own_file.is_some()
    }
}
