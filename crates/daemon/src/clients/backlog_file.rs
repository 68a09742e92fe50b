//! The file in memory in which a client gets the events that precede its notice, so that the daemon need not wait for it.

use std::fs::File;
use std::io::{self, BufWriter, IoSlice, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use nix::errno::Errno;
use nix::fcntl::{FcntlArg, SealFlag, fcntl};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::socket::{ControlMessage, MsgFlags, sendmsg};
use ordercast_core::ClientKey;
use ordercast_shm::open_own_description;
use ordercast_wire::event::NoticeReason;

use super::ClientServer;
use super::output::{MAX_BACKLOG_BYTES, Output};

/// A client at its descriptor limit learns of the file by losing the first copy, and frees a descriptor for the second.
const DESCRIPTOR_COPY_COUNT: usize = 2;
/// Unreceived files outlast this process, and the next one passes descriptors to each shared-memory client.
const RESERVED_DESCRIPTOR_COUNT: usize = 32;
/// How often a file is tried again. Other clients free the budget and the descriptors as they read.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

fn create_file() -> io::Result<File> {
    Ok(memfd_create("ordercast-backlog", MFdFlags::MFD_CLOEXEC | MFdFlags::MFD_ALLOW_SEALING)?.into())
}

/// Leaves the offset at 0, because the client shares it. The event loop frees the file's pages, so the client must not
/// be able to add any, nor a seal that forbids freeing them.
fn fill_file(file: &File, write_contents: impl FnOnce(&mut BufWriter<&File>) -> io::Result<()>) -> io::Result<()> {
    let mut writer = BufWriter::with_capacity(MAX_BACKLOG_BYTES, file);
    write_contents(&mut writer)?;
    writer.rewind()?;
    fcntl(file, FcntlArg::F_ADD_SEALS(SealFlag::F_SEAL_GROW | SealFlag::F_SEAL_SEAL))?;
    Ok(())
}

/// Writes one of the first `bytes` with each copy of the descriptor, and returns how many it has written.
pub fn send_descriptor(stream: &UnixStream, file: &File, bytes: &[u8]) -> usize {
    let descriptors = [file.as_raw_fd()];
    let control = [ControlMessage::ScmRights(&descriptors)];
    let send_byte = |byte: &&[u8]| {
        sendmsg::<()>(stream.as_raw_fd(), &[IoSlice::new(byte)], &control, MsgFlags::MSG_NOSIGNAL, None).is_ok()
    };
    bytes.chunks(1).take(DESCRIPTOR_COPY_COUNT).take_while(send_byte).count()
}

/// Fails unless this user's passed and unreceived descriptors are [`RESERVED_DESCRIPTOR_COUNT`] below `RLIMIT_NOFILE`.
fn check_descriptor_passing() -> io::Result<()> {
    let file = create_file()?;
    let Ok((stream, _peer)) = UnixStream::pair() else { return Ok(()) };
    let descriptors = [file.as_raw_fd(); RESERVED_DESCRIPTOR_COUNT];
    // The kernel compares the count before it adds a message's descriptors.
    for count in [RESERVED_DESCRIPTOR_COUNT, 1] {
        let control = [ControlMessage::ScmRights(&descriptors[..count])];
        let result = sendmsg::<()>(stream.as_raw_fd(), &[IoSlice::new(&[0])], &control, MsgFlags::MSG_NOSIGNAL, None);
        if result == Err(Errno::ETOOMANYREFS) {
            return Err(Errno::ETOOMANYREFS.into());
        }
    }
    Ok(())
}

impl ClientServer {
    /// Passes the unsent events of an ended stream in a file and then the notice, or else schedules another attempt.
    /// Returns the size of the file.
    pub(super) fn offer_backlog_file(&mut self, key: ClientKey) -> usize {
        // The transport takes a short backlog without a file.
        self.copy_frames(key);
        let connection = &mut self.connections[key];
        let Some(reason) = connection.notice.filter(|_| connection.accepts_backlog_file) else { return 0 };
        self.schedule.set_timer(key, connection, connection.deadline.min(self.now + RETRY_INTERVAL));
        let Ok(file_bytes) = self.pass_backlog_file(key, reason) else { return 0 };
        self.connections[key].close_output();
        file_bytes
    }

    /// Returns the size of the file. The caller must then close the output.
    pub(super) fn pass_backlog_file(&mut self, key: ClientKey, reason: NoticeReason) -> io::Result<usize> {
        let (memory_bytes, limits) = (self.get_receive_memory_bytes(), &self.options.limits);
        let connection = &mut self.connections[key];
        let file_bytes = match connection.output {
            Output::Socket(_) => connection.get_queued_bytes(),
            _ => connection.receive_queue.deferred.get_byte_count(),
        };
        // A daemon that keeps running needs the reserve for its next clients.
        let max_kernel_bytes = match reason {
            NoticeReason::DaemonStopped => limits.get_max_extended_bytes(),
            _ => limits.get_max_queue_bytes(),
        };
        if self.receive_charge.kernel_bytes + file_bytes > max_kernel_bytes
            || memory_bytes + file_bytes > limits.receive_budget_bytes
        {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        // On a socket, the descriptor accompanies the notice, when the backlog is already discarded.
        check_descriptor_passing()?;
        let file = create_file()?;
        let own_file = open_own_description(&file)?.ok_or(io::ErrorKind::Unsupported)?;
        let deferred = &mut connection.receive_queue.deferred;
        if let Output::Socket(output) = &mut connection.output {
            fill_file(&file, |writer| output.write_backlog_file(writer, deferred, reason))?;
            output.backlog_file = Some(file);
        } else {
            fill_file(&file, |writer| {
                deferred.iterate_frames().try_for_each(|(frame, offset)| writer.write_all(&frame[offset..]))
            })?;
            if send_descriptor(&connection.stream, &file, &[0; DESCRIPTOR_COPY_COUNT]) == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            // The notice then keeps its reason.
            deferred.discard_frames();
        }
        self.closed_buffers.add_file(self.now, own_file, file_bytes, &mut self.receive_charge.kernel_bytes);
        Ok(file_bytes)
    }
}

#[cfg(test)]
mod tests {
    use nix::fcntl::{FallocateFlags, fallocate};

    use super::*;

    /// Bug 3206.
    #[test]
    fn client_cannot_add_pages_or_seals_to_a_filled_file() {
        let file = create_file().unwrap();
        fill_file(&file, |writer| writer.write_all(b"backlog")).unwrap();
        assert_eq!(io::read_to_string(&file).unwrap(), "backlog");
        assert_eq!((&file).write(b"more").unwrap_err().kind(), io::ErrorKind::PermissionDenied);
        for flags in [FallocateFlags::empty(), FallocateFlags::FALLOC_FL_KEEP_SIZE] {
            assert_eq!(fallocate(&file, flags, 0, 1 << 20), Err(Errno::EPERM));
        }
        assert_eq!(fcntl(&file, FcntlArg::F_ADD_SEALS(SealFlag::F_SEAL_WRITE)), Err(Errno::EPERM));
    }
}
