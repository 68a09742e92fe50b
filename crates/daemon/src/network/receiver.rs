//! Reading datagrams, and passing them through the shaper and the envelope.

use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use nix::errno::Errno;
use ordercast_core::Time;

use super::rejections::{Rejections, parse_notice};
use super::shaper::Shaper;
use super::syscalls::{MAX_MESSAGE_COUNT, ReceiveTable};
use crate::admin::NetworkCounters;
use crate::clock::{read_clock, read_wall_clock_ns};
use crate::envelope::{OpenError, Opener, VERSION};

pub struct Receiver {
    pub opener: Opener,
    pub shaper: Option<Shaper>,
    pub counters: NetworkCounters,
    pub rejections: Rejections,
    /// How long the first message of the last read had waited in its socket.
    pub read_delay: Option<Duration>,
    table: ReceiveTable,
}

impl Receiver {
    pub fn new(opener: Opener, shaper: Option<Shaper>) -> Self {
        Self {
            opener,
            shaper,
            counters: NetworkCounters::default(),
            rejections: Rejections::default(),
            read_delay: None,
            table: ReceiveTable::new(),
        }
    }

    /// Reads `socket` once, if there is one, and calls `handle` with the time, the source and the plaintext of each
    /// authentic datagram that is due. Datagrams from `ignored_source` are skipped.
    ///
    /// Returns whether the socket may have more.
    pub fn receive_datagrams(
        &mut self,
        socket: Option<BorrowedFd<'_>>,
        ignored_source: Option<SocketAddr>,
        handle: &mut impl FnMut(Time, SocketAddr, &[u8]),
    ) -> bool {
        let message_count = match socket.map(|socket| self.table.receive_messages(socket)) {
            Some(Ok(count)) => count,
            None | Some(Err(Errno::EAGAIN)) => 0,
            Some(Err(error)) => {
                tracing::warn!(%error, "cannot receive datagrams");
                0
            }
        };
        let Self { opener, shaper, counters, rejections, read_delay, table } = self;
        // In this order, a pause between the two clock reads makes a datagram due later, never earlier.
        let wall_clock_ns = if message_count > 0 { read_wall_clock_ns() } else { 0 };
        let now = read_clock();
        let mut open_datagram = |now, source, datagram: &mut [u8]| {
            counters.received_datagram_count += 1;
            counters.received_bytes += datagram.len() as u64;
            match opener.open_datagram(source, datagram) {
                Ok(plaintext) => handle(now, source, plaintext),
                Err(error) => {
                    let error = parse_notice(datagram).unwrap_or(error);
                    rejections.record_rejection(now, source, datagram, error);
                    report_rejection(counters, source, error);
                }
            }
        };
        for index in 0..message_count {
            let (message, timestamp_ns) = table.get_message(index);
            if Some(message.peer) == ignored_source {
                continue;
            }
            let age_ns = timestamp_ns.map_or(0, |timestamp_ns| wall_clock_ns.saturating_sub(timestamp_ns));
            read_delay.get_or_insert(Duration::from_nanos(age_ns));
            match shaper {
                Some(shaper) => {
                    shaper.admit_message(&message, Time(now.0.saturating_sub(age_ns)), table.get_slots());
                }
                None => {
                    for datagram in table.get_slots()[message.range].chunks_mut(message.segment_bytes) {
                        open_datagram(now, message.peer, datagram);
                    }
                }
            }
        }
        if let Some(shaper) = shaper {
            let now = shaper.spin_until_due(now);
            shaper.release_datagrams(now, table.get_slots(), |source, datagram| open_datagram(now, source, datagram));
        }
        message_count == MAX_MESSAGE_COUNT
    }

    /// Returns when the shaper has a datagram to release.
    pub fn get_deadline(&self) -> Time {
        self.shaper.as_ref().map_or(Time::NEVER, Shaper::get_deadline)
    }
}

#[cold]
fn report_rejection(counters: &mut NetworkCounters, peer: SocketAddr, error: OpenError) {
    match error {
        OpenError::Replay => counters.replay_count += 1,
        OpenError::Version(peer_version) => {
            counters.version_mismatch_count += 1;
            tracing::warn!(
                %peer,
                peer_version,
                local_version = VERSION,
                "dropped a datagram of another envelope version or another program"
            );
        }
        OpenError::Unauthentic => {
            counters.authentication_failure_count += 1;
            tracing::warn!(
                %peer,
                "dropped a datagram that no key authenticates; compare key_file on both hosts, and check for NAT"
            );
        }
    }
}
