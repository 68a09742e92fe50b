//! The page that a daemon writes and all of its clients read, so that an update costs the same for any client count.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::sync::atomic::fence;

use nix::fcntl::SealFlag;

use crate::mapping::{self, Mapping};

const HEARTBEAT_COUNT: usize = 0;
const IS_DAEMON_FULL: usize = 1;
/// While `IS_DAEMON_FULL` is set, a connection with fewer unconfirmed bytes may still send.
const FAIR_SHARE_BYTES: usize = 2;

/// The daemon's side. A seal prevents every other writable mapping.
#[derive(Debug)]
pub struct StatusPage {
    file: OwnedFd,
    mapping: Mapping,
}

impl StatusPage {
    pub fn new() -> io::Result<Self> {
        let file = mapping::create_file("ordercast-status", 0)?;
        let mapping = Mapping::new(&file, true)?;
        mapping::add_seals(&file, SealFlag::F_SEAL_FUTURE_WRITE | SealFlag::F_SEAL_SEAL)?;
        Ok(Self { file, mapping })
    }

    pub fn record_heartbeat(&self) {
        self.mapping.get_word(HEARTBEAT_COUNT).fetch_add(1, Relaxed);
    }

    /// `None` means that the send buffer has space for every connection.
    #[inline]
    pub fn set_fair_share(&self, share_bytes: Option<usize>) {
        if let Some(share_bytes) = share_bytes {
            self.update_word(FAIR_SHARE_BYTES, share_bytes as u64);
        }
        self.update_word(IS_DAEMON_FULL, share_bytes.is_some().into());
    }

    #[inline]
    fn update_word(&self, index: usize, value: u64) {
        let word = self.mapping.get_word(index);
        // A store of the same value would invalidate the line in every sender's cache.
        if word.load(Relaxed) != value {
            word.store(value, SeqCst);
        }
    }
}

impl AsFd for StatusPage {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

/// A client's side.
#[derive(Debug)]
pub struct StatusReader(Mapping);

impl StatusReader {
    pub fn new(file: impl AsFd) -> io::Result<Self> {
        Mapping::new(file, false).map(Self)
    }

    #[inline]
    pub fn prefetch(&self) {
        self.0.prefetch(0);
    }

    #[inline]
    pub fn get_heartbeat_count(&self) -> u64 {
        self.0.get_word(HEARTBEAT_COUNT).load(Relaxed)
    }

    /// Whether a connection with `unconfirmed_bytes` must refuse sends.
    #[inline]
    pub fn is_daemon_full(&self, unconfirmed_bytes: u64) -> bool {
        if self.0.get_word(IS_DAEMON_FULL).load(Relaxed) == 0 {
            return false;
        }
        // The daemon stores the share first.
        fence(Acquire);
        unconfirmed_bytes >= self.0.get_word(FAIR_SHARE_BYTES).load(Relaxed)
    }
}
