//! Typed messages between the processes of a run: a 32-bit length, then the postcard encoding.

use std::io::{Read, Write};
use std::os::fd::AsFd;

use anyhow::{Result, ensure};
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::interrupt::{POLL_INTERVAL, check_interruption};

const MAX_MESSAGE_BYTES: usize = 1 << 30;

fn check_length(length: usize) -> Result<()> {
    ensure!(length <= MAX_MESSAGE_BYTES, "a message has {length} bytes, and the limit is {MAX_MESSAGE_BYTES}");
    Ok(())
}

pub fn write_message(stream: &mut impl Write, message: &impl Serialize) -> Result<()> {
    let mut frame = postcard::to_extend(message, vec![0; 4])?;
    let length = frame.len() - 4;
    check_length(length)?;
    frame[..4].copy_from_slice(&(length as u32).to_le_bytes());
    Ok(stream.write_all(&frame)?)
}

/// Blocks until `stream` is readable or the process is interrupted.
fn wait_until_readable(stream: &impl AsFd) -> Result<()> {
    let timeout = PollTimeout::try_from(POLL_INTERVAL)?;
    while let Ok(0) | Err(Errno::EINTR) = poll(&mut [PollFd::new(stream.as_fd(), PollFlags::POLLIN)], timeout) {
        check_interruption()?;
    }
    Ok(())
}

/// Like [`read_message`], but an interruption ends the wait for the first byte.
pub fn wait_for_message<T: DeserializeOwned>(stream: &mut (impl Read + AsFd)) -> Result<T> {
    wait_until_readable(stream)?;
    read_message(stream)
}

pub fn read_message<T: DeserializeOwned>(stream: &mut impl Read) -> Result<T> {
    let mut header = [0; 4];
    stream.read_exact(&mut header)?;
    let length = u32::from_le_bytes(header) as usize;
    check_length(length)?;
    let mut body = vec![0; length];
    stream.read_exact(&mut body)?;
    Ok(postcard::from_bytes(&body)?)
}
