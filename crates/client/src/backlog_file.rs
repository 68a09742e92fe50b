//! The file in which the daemon passes the events that precede its notice, and that the transport has not taken.

use std::fs::File;
use std::io::{self, Cursor, Read};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use rustix::net::{RecvFlags, RecvMsg, ReturnFlags};

use crate::fork::{use_private_descriptor, use_spare_descriptor};
use crate::socket::read_with_descriptors;

const PEEK_INTERVAL: Duration = Duration::from_millis(5);
const MAX_PEEK_COUNT: usize = 200;

/// It reads as empty until its descriptor has arrived.
#[derive(Debug)]
pub enum BacklogFile {
    Absent,
    /// The kernel has discarded the first copy of the descriptor, because the process is at its limit.
    Discarded,
    Open(File),
    /// The contents, so that the process's last descriptor is available to the other connections.
    Copied(Cursor<Vec<u8>>),
}

impl BacklogFile {
    pub fn is_present(&self) -> bool {
        matches!(self, Self::Open(_) | Self::Copied(_))
    }

    fn read_socket(&mut self, stream: &UnixStream, buffer: &mut [u8], flags: RecvFlags) -> io::Result<RecvMsg> {
        let mut descriptors = Vec::new();
        let received = read_with_descriptors(stream, buffer, &mut descriptors, flags)?;
        let is_discarded = received.flags.contains(ReturnFlags::CTRUNC);
        match (&*self, descriptors.pop().map(File::from)) {
            (Self::Absent, Some(file)) => *self = Self::Open(file),
            (Self::Absent, None) if is_discarded => *self = Self::Discarded,
            (Self::Discarded, Some(file)) => *self = Self::copy_file(&file)?,
            (Self::Open(file), None) if is_discarded => *self = Self::copy_file(file)?,
            _ => {}
        }
        Ok(received)
    }

    fn copy_file(mut file: &File) -> io::Result<Self> {
        let mut contents = Vec::new();
        file.read_to_end(&mut contents)?;
        Ok(Self::Copied(Cursor::new(contents)))
    }

    /// Another thread can take the spare descriptor first, so this leaves the second copy in the socket for a retry.
    fn peek_second_copy(&mut self, stream: &UnixStream) -> io::Result<()> {
        for _ in 0..MAX_PEEK_COUNT {
            let received = use_spare_descriptor(|| self.read_socket(stream, &mut [0], RecvFlags::PEEK))?;
            if !received.flags.contains(ReturnFlags::CTRUNC) {
                return Ok(());
            }
            std::thread::sleep(PEEK_INTERVAL);
        }
        // In the state `Discarded`, the read copies and closes the file. After a failure, the notice must still be read.
        let _ = use_private_descriptor(stream, || self.read_socket(stream, &mut [0], RecvFlags::PEEK));
        Ok(())
    }
}

impl Read for BacklogFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Absent | Self::Discarded => Ok(0),
            Self::Open(file) => file.read(buffer),
            Self::Copied(contents) => contents.read(buffer),
        }
    }
}

/// Reads a socket, and keeps the file that accompanies its bytes.
pub struct SocketReader<'a>(pub &'a UnixStream, pub &'a mut BacklogFile);

impl Read for SocketReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if let BacklogFile::Discarded = self.1 {
            self.1.peek_second_copy(self.0)?;
        }
        Ok(self.1.read_socket(self.0, buffer, RecvFlags::empty())?.bytes)
    }
}
