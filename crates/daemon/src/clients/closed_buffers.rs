//! The unread events of ended connections. See `journal/client-memory.md`.
//!
//! The kernel charges them to the daemon for as long as the client keeps its queue, socket or backlog file. They cannot be
//! discarded, because the client may be reading them, so the daemon counts them until the client lets them go.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::Shutdown;
use std::time::Duration;

use nix::sys::socket::{setsockopt, sockopt};
use ordercast_core::Time;
use ordercast_shm::{ClosedEventQueue, release_closed_file};

use super::client_socket::ClientSocket;
use super::socket_buffer::has_unread_bytes;

/// The time between two checks of a closed buffer doubles from the first value to the second.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(2);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Most checks of one iteration. Unmapping a queue takes much longer than a time slice.
const MAX_CHECK_COUNT: usize = super::MAX_REMOVAL_COUNT;

enum ClosedBuffer {
    Queue(ClosedEventQueue),
    /// With the bytes by which its buffer was enlarged.
    Socket(ClientSocket, usize),
    /// The daemon's own description of a backlog file, with its size.
    File(File, usize),
}

impl ClosedBuffer {
    fn get_resident_bytes(&self) -> usize {
        match self {
            Self::Queue(queue) => queue.get_resident_bytes(),
            Self::Socket(_, byte_count) | Self::File(_, byte_count) => *byte_count,
        }
    }

    /// Frees what the client has read, and returns whether it still holds memory.
    fn release_memory(&mut self) -> bool {
        match self {
            Self::Queue(queue) => queue.release_memory(),
            Self::Socket(stream, _) => has_unread_bytes(stream),
            Self::File(file, _) => !release_closed_file(file),
        }
    }
}

#[derive(Default)]
pub struct ClosedConnectionBuffers {
    /// By the time of the next check and a serial number, each with the interval that follows that check.
    entries: BTreeMap<(Time, u64), (ClosedBuffer, Duration)>,
    serial_number: u64,
    file_count: usize,
}

impl ClosedConnectionBuffers {
    /// Counts connections, and so omits their files.
    pub fn get_count(&self) -> usize {
        self.entries.len() - self.file_count
    }

    pub fn get_deadline(&self) -> Time {
        self.entries.first_key_value().map_or(Time::NEVER, |(&(time, _), _)| time)
    }

    /// Adds the queue's memory to `charged_bytes`.
    pub fn add_queue(&mut self, now: Time, queue: ClosedEventQueue, charged_bytes: &mut usize) {
        *charged_bytes += queue.get_resident_bytes();
        self.insert_closed_buffer(now, ClosedBuffer::Queue(queue), MIN_CHECK_INTERVAL);
    }

    /// Closes `stream` if the client has read everything. Otherwise the client only sees it as closed, and
    /// `extra_bytes` is added to `charged_bytes`.
    pub fn add_socket(&mut self, now: Time, stream: ClientSocket, extra_bytes: usize, charged_bytes: &mut usize) {
        // With the smallest send buffer, under about 1 KiB counts as read.
        if setsockopt(&stream, sockopt::SndBuf, &0).is_ok() && has_unread_bytes(&stream) {
            // It cannot fail on a connected Unix socket.
            let _ = stream.shutdown(Shutdown::Both);
            *charged_bytes += extra_bytes;
            self.insert_closed_buffer(
                now + MIN_CHECK_INTERVAL,
                ClosedBuffer::Socket(stream, extra_bytes),
                MIN_CHECK_INTERVAL,
            );
        }
    }

    /// Adds `file_bytes` to `charged_bytes`.
    pub fn add_file(&mut self, now: Time, own_file: File, file_bytes: usize, charged_bytes: &mut usize) {
        *charged_bytes += file_bytes;
        self.file_count += 1;
        self.insert_closed_buffer(
            now + MIN_CHECK_INTERVAL,
            ClosedBuffer::File(own_file, file_bytes),
            MIN_CHECK_INTERVAL,
        );
    }

    /// Checks the closed buffers that are due, and subtracts the freed memory from `charged_bytes`.
    pub fn release_memory(&mut self, now: Time, charged_bytes: &mut usize) {
        for _ in 0..MAX_CHECK_COUNT {
            let Some(entry) = self.entries.first_entry().filter(|entry| entry.key().0 <= now) else { return };
            let (mut closed_buffer, interval) = entry.remove();
            *charged_bytes -= closed_buffer.get_resident_bytes();
            if closed_buffer.release_memory() {
                *charged_bytes += closed_buffer.get_resident_bytes();
                self.insert_closed_buffer(now + interval, closed_buffer, MAX_CHECK_INTERVAL.min(2 * interval));
            } else if let ClosedBuffer::File(..) = closed_buffer {
                self.file_count -= 1;
            }
        }
    }

    fn insert_closed_buffer(&mut self, check_at: Time, closed_buffer: ClosedBuffer, interval: Duration) {
        self.serial_number += 1;
        self.entries.insert((check_at, self.serial_number), (closed_buffer, interval));
    }
}
