//! The receiving side of the envelope.

use std::net::SocketAddr;

use hashbrown::HashMap;
use ordercast_wire::limits::MAX_DAEMON_COUNT;
use ring::aead::LessSafeKey;
use zerocopy::FromBytes;

use super::replay::ReplayWindow;
use super::{
    EncodedAddress, Header, RECIPIENT_FLAG, SessionId, TAG_BYTES, VERSION, derive_session_key, encode_address,
    get_associated_data,
};
use crate::config::ClusterKey;

/// A ring member has one for each of its two threads. Earlier sessions are kept for the datagrams that are in
/// flight during a restart or a key change.
pub(super) const MAX_SESSIONS_PER_PEER: usize = 4;
pub(super) const MAX_PEER_COUNT: usize = 2 * MAX_DAEMON_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenError {
    /// The first byte, which is not [`VERSION`].
    Version(u8),
    Unauthentic,
    Replay,
}

/// In this field order, the id, the key and the start of the window are adjacent in memory.
#[repr(C)]
struct Session {
    id: SessionId,
    key: LessSafeKey,
    window: ReplayWindow,
    cluster_key: ClusterKey,
}

/// What replay detection needs of a [`Session`] whose peer is idle: 44 bytes instead of 2.6 KiB.
struct IdleSession {
    id: SessionId,
    /// The highest accepted counter. All counters up to it count as replays.
    highest_counter: u32,
    cluster_key: ClusterKey,
}

#[derive(Default)]
struct Peer {
    /// Most recently used first.
    sessions: Vec<Session>,
    /// The value of `Opener::opened_count` after this peer's last datagram.
    last_use: u64,
}

/// Caches a session only after one of its datagrams has proved authentic.
///
/// A datagram of a session that is not cached, as after a restart of this daemon, is accepted once more. That has no
/// effect, because the protocol tolerates duplicates and ignores earlier incarnations.
pub struct Opener {
    cluster_keys: Vec<ClusterKey>,
    address: EncodedAddress,
    peers: HashMap<SocketAddr, Peer>,
    opened_count: u64,
    /// For addresses in `peers`, the continuation of `Peer::sessions`. `MAX_SESSIONS_PER_PEER` limits both together.
    /// It is a separate table so that an entry of `peers` keeps the size of a cache line.
    idle_sessions: HashMap<SocketAddr, Vec<IdleSession>>,
    /// The value of `opened_count` at the last call of `compact_idle_sessions`.
    last_compaction: u64,
}

impl Opener {
    /// `address` is this daemon's own.
    pub fn new(cluster_keys: Vec<ClusterKey>, address: SocketAddr) -> Self {
        Self {
            cluster_keys,
            address: encode_address(address),
            peers: HashMap::new(),
            opened_count: 0,
            idle_sessions: HashMap::new(),
            last_compaction: 0,
        }
    }

    pub fn set_cluster_keys(&mut self, cluster_keys: Vec<ClusterKey>) {
        for peer in self.peers.values_mut() {
            peer.sessions.retain(|session| cluster_keys.contains(&session.cluster_key));
        }
        for sessions in self.idle_sessions.values_mut() {
            sessions.retain(|session| cluster_keys.contains(&session.cluster_key));
        }
        self.cluster_keys = cluster_keys;
    }

    /// Frees the session keys and replay windows of each peer without an accepted datagram since the previous call.
    /// Those sessions then accept only counters above the highest one so far.
    pub fn compact_idle_sessions(&mut self) {
        for (&address, peer) in &mut self.peers {
            if peer.last_use <= self.last_compaction && peer.sessions.capacity() > 0 {
                let sessions = std::mem::take(&mut peer.sessions);
                let compacted = sessions.iter().map(|session| IdleSession {
                    id: session.id,
                    highest_counter: session.window.get_highest_counter(),
                    cluster_key: session.cluster_key,
                });
                self.idle_sessions.entry(address).or_default().splice(..0, compacted);
            }
        }
        self.last_compaction = self.opened_count;
    }

    /// Decrypts in place, and returns the plaintext.
    pub fn open_datagram<'a>(&mut self, source: SocketAddr, datagram: &'a mut [u8]) -> Result<&'a [u8], OpenError> {
        let (header, ciphertext) = Header::mut_from_prefix(datagram).map_err(|_| OpenError::Unauthentic)?;
        if header.version != VERSION {
            return Err(OpenError::Version(header.version));
        }
        if let Some(peer) = self.peers.get_mut(&source)
            && let Some(index) = peer.sessions.iter().position(|session| session.id == header.session_id)
        {
            let plaintext = open_in_session(&mut peer.sessions[index], self.address, header, ciphertext)?;
            peer.sessions[..=index].rotate_right(1);
            self.opened_count += 1;
            peer.last_use = self.opened_count;
            return Ok(plaintext);
        }
        self.open_new_or_idle_session(source, header, ciphertext)
    }

    #[cold]
    #[inline(never)]
    fn open_new_or_idle_session<'a>(
        &mut self,
        source: SocketAddr,
        header: &Header,
        ciphertext: &'a mut [u8],
    ) -> Result<&'a [u8], OpenError> {
        // A failed attempt overwrites its input.
        let original = ciphertext.to_vec();
        let idle_session =
            self.idle_sessions.get(&source).into_iter().flatten().find(|session| session.id == header.session_id);
        let session = self.cluster_keys.iter().find_map(|&cluster_key| {
            let key = derive_session_key(&cluster_key, source, header.session_id);
            let window = idle_session
                .map_or_else(ReplayWindow::new, |idle| ReplayWindow::from_highest_counter(idle.highest_counter));
            let mut session = Session { id: header.session_id, key, window, cluster_key };
            ciphertext.copy_from_slice(&original);
            match open_in_session(&mut session, self.address, header, ciphertext) {
                Err(OpenError::Unauthentic) => None,
                result => Some(result.map(|_| session)),
            }
        });
        self.insert_session(source, session.unwrap_or(Err(OpenError::Unauthentic))?);
        Ok(&ciphertext[..original.len() - TAG_BYTES])
    }

    fn insert_session(&mut self, source: SocketAddr, session: Session) {
        self.opened_count += 1;
        let peer = self.peers.entry(source).or_default();
        peer.last_use = self.opened_count;
        peer.sessions.truncate(MAX_SESSIONS_PER_PEER - 1);
        peer.sessions.reserve_exact(1);
        peer.sessions.insert(0, session);
        if let Some(idle_sessions) = self.idle_sessions.get_mut(&source) {
            idle_sessions.retain(|idle| idle.id != peer.sessions[0].id);
            idle_sessions.truncate(MAX_SESSIONS_PER_PEER - peer.sessions.len());
        }
        if self.peers.len() > MAX_PEER_COUNT {
            let oldest_use = self.peers.values().map(|peer| peer.last_use).min();
            self.peers.retain(|_, peer| Some(peer.last_use) != oldest_use);
            self.idle_sessions.retain(|address, _| self.peers.contains_key(address));
        }
    }

    #[cfg(test)]
    pub(super) fn get_session_count(&self) -> usize {
        self.peers.values().map(|peer| peer.sessions.len()).sum()
    }

    #[cfg(test)]
    pub(super) fn get_idle_session_count(&self) -> usize {
        self.idle_sessions.values().map(Vec::len).sum()
    }
}

fn open_in_session<'a>(
    session: &mut Session,
    own_address: EncodedAddress,
    header: &Header,
    ciphertext: &'a mut [u8],
) -> Result<&'a [u8], OpenError> {
    let counter = header.counter.get();
    let associated_data = get_associated_data((counter & RECIPIENT_FLAG != 0).then_some(&own_address));
    let plaintext = session.key.open_in_place(header.get_nonce(), associated_data, ciphertext);
    let plaintext = plaintext.map_err(|_| OpenError::Unauthentic)?;
    if session.window.accept_counter(counter & !RECIPIENT_FLAG) { Ok(plaintext) } else { Err(OpenError::Replay) }
}
