//! The file in which a stopping daemon passes the events that the transport has not taken.

use std::fs::File;
use std::io::{self, Cursor, Read};
use std::os::unix::net::UnixStream;

use rustix::net::ReturnFlags;

use crate::fork::use_spare_descriptor;
use crate::socket::read_with_descriptors;

/// It reads as empty until its descriptor has arrived.
#[derive(Debug)]
pub enum BacklogFile {
    Absent,
    /// The kernel has discarded the first copy of the descriptor, because the process is at its limit.
    Discarded,
    Open(File),
    /// The contents, so that the spare descriptor is available to the other connections.
    Copied(Cursor<Vec<u8>>),
}

impl BacklogFile {
    pub fn is_present(&self) -> bool {
        matches!(self, Self::Open(_) | Self::Copied(_))
    }

    fn read_socket(&mut self, stream: &UnixStream, buffer: &mut [u8]) -> io::Result<usize> {
        let mut descriptors = Vec::new();
        let received = read_with_descriptors(stream, buffer, &mut descriptors)?;
        match (&self, descriptors.pop().map(File::from)) {
            (Self::Absent, Some(file)) => *self = Self::Open(file),
            (Self::Absent, None) if received.flags.contains(ReturnFlags::CTRUNC) => *self = Self::Discarded,
            (Self::Discarded, Some(mut file)) => {
                let mut contents = Vec::new();
                file.read_to_end(&mut contents)?;
                *self = Self::Copied(Cursor::new(contents));
            }
            _ => {}
        }
        Ok(received.bytes)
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
        match self.1 {
            BacklogFile::Discarded => use_spare_descriptor(|| self.1.read_socket(self.0, buffer)),
            _ => self.1.read_socket(self.0, buffer),
        }
    }
}
