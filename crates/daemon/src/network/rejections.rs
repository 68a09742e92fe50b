//! The peers with another key or envelope version. See `journal/diagnosis.md`.
//!
//! Such a peer can read no encrypted answer, so it gets a *notice* in plain text: the sender's version, then
//! [`NOTICE_TEXT`]. A notice is not authentic, so it affects only reports.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use ordercast_core::Time;
use ordercast_wire::limits::MAX_DAEMON_COUNT;
use socket2::Socket;

use crate::admin::Incompatibility;
use crate::envelope::{OpenError, VERSION};

const NOTICE_TEXT: &[u8] = b"ordercast rejected";
/// No version has a shorter envelope. A notice is shorter, so it neither amplifies traffic nor causes another notice.
const MIN_DATAGRAM_BYTES: usize = 29;
/// The least time between two notices to one peer.
const NOTICE_INTERVAL: Duration = Duration::from_millis(100);
const RETENTION_TIME: Duration = Duration::from_secs(30);

struct Peer {
    incompatibility: Incompatibility,
    rejected_at: Time,
    notice_at: Time,
}

#[derive(Default)]
pub struct Rejections {
    peers: BTreeMap<SocketAddr, Peer>,
    /// Distinct addresses in `peers`.
    due_notices: Vec<SocketAddr>,
}

/// Returns why the sender of `datagram` rejects this daemon's datagrams, if it is a notice.
#[inline]
pub fn parse_notice(datagram: &[u8]) -> Option<OpenError> {
    let (&version, _) = datagram.split_first().filter(|(_, text)| *text == NOTICE_TEXT)?;
    Some(if version == VERSION { OpenError::Unauthentic } else { OpenError::Version(version) })
}

impl Rejections {
    #[cold]
    pub fn record_rejection(&mut self, now: Time, source: SocketAddr, datagram: &[u8], error: OpenError) {
        let needs_notice = datagram.len() >= MIN_DATAGRAM_BYTES;
        let incompatibility = match error {
            _ if !needs_notice && parse_notice(datagram).is_none() => return,
            OpenError::Replay => return,
            OpenError::Unauthentic => Incompatibility::OtherKey,
            OpenError::Version(version) => Incompatibility::OtherVersion(version),
        };
        if self.peers.len() >= MAX_DAEMON_COUNT && !self.peers.contains_key(&source) {
            self.peers.pop_last();
        }
        let peer = self.peers.entry(source).or_insert(Peer { incompatibility, rejected_at: now, notice_at: now });
        (peer.incompatibility, peer.rejected_at) = (incompatibility, now);
        if needs_notice && peer.notice_at <= now {
            peer.notice_at = now + NOTICE_INTERVAL;
            self.due_notices.push(source);
        }
    }

    #[inline]
    pub fn send_notices(&mut self, socket: &Socket) {
        while let Some(address) = self.due_notices.pop() {
            // The peer's next datagram causes another attempt.
            _ = socket.send_to_with_flags(&[&[VERSION], NOTICE_TEXT].concat(), &address.into(), libc::MSG_DONTWAIT);
        }
    }

    /// Returns the peers with a rejection at or after `since`.
    pub fn iterate_peers(&self, since: Time) -> impl Iterator<Item = (SocketAddr, Incompatibility)> {
        let recent_peers = self.peers.iter().filter(move |(_, peer)| peer.rejected_at >= since);
        recent_peers.map(|(&address, peer)| (address, peer.incompatibility))
    }

    pub fn iterate_recent_peers(&self, now: Time) -> impl Iterator<Item = (SocketAddr, Incompatibility)> {
        self.iterate_peers(Time(now.0.saturating_sub(RETENTION_TIME.as_nanos() as u64)))
    }
}
