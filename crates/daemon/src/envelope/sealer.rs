//! The sending side of the envelope.

use std::net::SocketAddr;

use ring::aead::LessSafeKey;
use zerocopy::IntoBytes;

use super::{Header, RECIPIENT_FLAG, SessionId, VERSION, derive_session_key, encode_address, get_associated_data};
use crate::config::ClusterKey;

/// 2^34 AES blocks, within the 2^34.5 that TLS 1.3 allows one AES-GCM key (RFC 8446, section 5.5).
pub(super) const MAX_SESSION_BYTES: u64 = 1 << 38;
/// Covers the block that encrypts the tag and the last, partial block.
const DATAGRAM_COST_BYTES: u64 = 32;

pub struct Sealer {
    cluster_key: ClusterKey,
    address: SocketAddr,
    session_id: SessionId,
    key: LessSafeKey,
    pub(super) next_counter: u32,
    pub(super) sealed_bytes: u64,
}

impl Sealer {
    /// Starts a session for datagrams whose source is `address`.
    pub fn new(cluster_key: ClusterKey, address: SocketAddr) -> Self {
        let session_id = getrandom::u64().expect("the kernel provides random bytes").to_le_bytes();
        let key = derive_session_key(&cluster_key, address, session_id);
        Self { cluster_key, address, session_id, key, next_counter: 0, sealed_bytes: 0 }
    }

    pub fn set_cluster_key(&mut self, cluster_key: ClusterKey) {
        if cluster_key != self.cluster_key {
            *self = Self::new(cluster_key, self.address);
        }
    }

    /// Appends to `output` one datagram whose plaintext is the concatenation of `parts`.
    /// With a `recipient`, only the daemon at that address can open it.
    pub fn seal_datagram(&mut self, recipient: Option<SocketAddr>, parts: [&[u8]; 2], output: &mut Vec<u8>) {
        if self.next_counter == RECIPIENT_FLAG || self.sealed_bytes >= MAX_SESSION_BYTES {
            *self = Self::new(self.cluster_key, self.address);
        }
        let nonce = self.next_counter | recipient.map_or(0, |_| RECIPIENT_FLAG);
        let header = Header { version: VERSION, session_id: self.session_id, nonce: nonce.into() };
        output.extend_from_slice(header.as_bytes());
        let start = output.len();
        output.extend_from_slice(parts[0]);
        output.extend_from_slice(parts[1]);
        self.next_counter += 1;
        self.sealed_bytes += (output.len() - start) as u64 + DATAGRAM_COST_BYTES;
        let recipient = recipient.map(encode_address);
        let associated_data = get_associated_data(recipient.as_ref());
        let tag = self.key.seal_in_place_separate_tag(header.get_nonce(), associated_data, &mut output[start..]);
        output.extend_from_slice(tag.expect("a datagram is within AES-GCM's size limit").as_ref());
    }
}
