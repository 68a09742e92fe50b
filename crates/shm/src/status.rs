//! The page that a daemon writes and all of its clients read, so that an update costs the same for any client count.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use nix::fcntl::SealFlag;

use crate::mapping::{self, Mapping};

const HEARTBEAT_COUNT: usize = 0;
const IS_DAEMON_FULL: usize = 1;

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

    #[inline]
    pub fn set_daemon_full(&self, is_daemon_full: bool) {
        let word = self.mapping.get_word(IS_DAEMON_FULL);
        // A store of the same value would invalidate the line in every sender's cache.
        if word.load(Relaxed) != u64::from(is_daemon_full) {
            word.store(is_daemon_full.into(), SeqCst);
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

    #[inline]
    pub fn is_daemon_full(&self) -> bool {
        self.0.get_word(IS_DAEMON_FULL).load(Relaxed) != 0
    }
}
