//! The file in memory in which a client's remaining events outlast a stopping daemon.

use std::fs::File;
use std::io::{self, BufWriter, IoSlice, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;

use nix::errno::Errno;
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::socket::{ControlMessage, MsgFlags, sendmsg};
use ordercast_core::ClientKey;

use super::Clients;
use super::output::{MAX_BACKLOG_BYTES, Output};

/// A client at its descriptor limit learns of the file by losing the first copy, and frees a descriptor for the second.
const DESCRIPTOR_COPY_COUNT: usize = 2;
/// Unreceived files outlast this process, and the next one passes descriptors to each shared-memory client.
const RESERVED_DESCRIPTOR_COUNT: usize = 32;

/// Returns a file whose offset is 0.
pub fn create_file(write_contents: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>) -> io::Result<File> {
    let file = File::from(memfd_create("ordercast-backlog", MFdFlags::MFD_CLOEXEC)?);
    let mut writer = BufWriter::with_capacity(MAX_BACKLOG_BYTES, file);
    write_contents(&mut writer)?;
    writer.rewind()?;
    Ok(writer.into_inner()?)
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
    let file = create_file(|_| Ok(()))?;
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

impl Clients {
    /// Makes a backlog outlast the daemon, if the client accepts that. It may still be processing one read.
    /// After `Ok`, the caller must close the output.
    pub(super) fn preserve_backlog(&mut self, key: ClientKey) -> io::Result<()> {
        let (memory_bytes, limits) = (self.get_receive_memory_bytes(), &self.options.limits);
        let connection = &mut self.connections[key];
        let file_bytes = match (connection.accepts_backlog_file, &connection.output) {
            (true, Output::Socket(_)) => connection.get_queued_bytes(),
            (true, Output::Queue(_)) => connection.deferred.get_byte_count(),
            _ => return Ok(()),
        };
        if self.receive_charge.kernel_bytes + file_bytes > limits.get_max_extended_bytes()
            || memory_bytes + file_bytes > limits.receive_budget_bytes
        {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        // On a socket, the descriptor accompanies the notice, when the backlog is already discarded.
        check_descriptor_passing()?;
        if let Output::Socket(output) = &mut connection.output {
            output.create_backlog_file(&connection.deferred)?;
        } else {
            let mut frames = connection.deferred.iterate_frames();
            let file = create_file(|writer| frames.try_for_each(|(frame, offset)| writer.write_all(&frame[offset..])))?;
            if send_descriptor(&connection.stream, &file, &[0; DESCRIPTOR_COPY_COUNT]) == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
        }
        self.receive_charge.kernel_bytes += file_bytes;
        Ok(())
    }
}
