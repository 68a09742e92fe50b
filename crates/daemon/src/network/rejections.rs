//! The peers with another key or envelope version. See `journal/diagnosis.md`.
//!
//! Such a peer can read no encrypted answer, so it gets a *notice* in plain text: the sender's version, then
//! [`NOTICE_TEXT`]. A notice is not authentic, so it affects only reports.
//!
//! A daemon with a quorum also sends a *mark*: a notice that is followed by a digest of its name. That can only keep a
//! daemon that lists the sender from founding a second cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use ordercast_core::{ActiveClusterDigest, Node, Time};
use ordercast_wire::limits::MAX_DAEMON_COUNT;
use socket2::Socket;

use crate::admin::Incompatibility;
use crate::envelope::{OpenError, VERSION};

const NOTICE_TEXT: &[u8] = b"ordercast rejected";
/// No version has a shorter envelope. A notice is shorter, so it neither amplifies traffic nor causes another notice.
const MIN_DATAGRAM_BYTES: usize = 29;
/// A probe is longer. So is this than a notice and a mark together, with their IP and UDP headers.
const MIN_MARKED_DATAGRAM_BYTES: usize = 91;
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
    due_marks: BTreeSet<SocketAddr>,
    /// At most one for each of `MAX_DAEMON_COUNT` addresses.
    received_marks: BTreeMap<SocketAddr, ActiveClusterDigest>,
}

/// Returns why the sender of `datagram` rejects this daemon's datagrams, if it is a notice.
#[inline]
pub fn parse_notice(datagram: &[u8]) -> Option<OpenError> {
    let (&version, _) =
        datagram.split_first().filter(|(_, text)| *text == NOTICE_TEXT || parse_mark(datagram).is_some())?;
    Some(if version == VERSION { OpenError::Unauthentic } else { OpenError::Version(version) })
}

fn parse_mark(datagram: &[u8]) -> Option<ActiveClusterDigest> {
    datagram.get(1..)?.strip_prefix(NOTICE_TEXT)?.try_into().ok()
}

/// The peer's next datagram causes another attempt if this one fails.
fn send_notice(socket: &Socket, address: SocketAddr, suffix: &[u8]) {
    _ = socket.send_to_with_flags(&[&[VERSION], NOTICE_TEXT, suffix].concat(), &address.into(), libc::MSG_DONTWAIT);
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
            self.due_marks.extend((datagram.len() >= MIN_MARKED_DATAGRAM_BYTES).then_some(source));
        }
        if let Some(mark) = parse_mark(datagram).filter(|_| self.received_marks.len() < MAX_DAEMON_COUNT) {
            self.received_marks.insert(source, mark);
        }
    }

    #[inline]
    pub fn send_notices(&mut self, socket: &Socket) {
        while let Some(address) = self.due_notices.pop() {
            send_notice(socket, address, &[]);
        }
    }

    /// Sends the marks that are due, and passes the received ones to `node`.
    #[inline]
    pub fn exchange_marks(&mut self, socket: &Socket, node: &mut Node) {
        while let Some(address) = self.due_marks.pop_first() {
            node.get_active_cluster_digest().inspect(|mark| send_notice(socket, address, mark));
        }
        while let Some((source, mark)) = self.received_marks.pop_first() {
            node.handle_active_cluster_digest(source, mark);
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
