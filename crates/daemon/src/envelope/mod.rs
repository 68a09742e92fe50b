//! Encryption and authentication of datagrams, with AES-256-GCM. See `journal/datagram-encryption.md`.
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 1 | Version |
//! | 8 | Session id, random |
//! | 8 | First part of the nonce: a keyed digest of everything else that is sealed, or a batch's random value |
//! | 4 | Second part, little-endian: a counter in bits 0 to 30, and [`RECIPIENT_FLAG`] |
//! | any | Ciphertext |
//! | 16 | Tag |
//!
//! The key is derived from the cluster key, the version, the session id and the sender's address. Every header
//! field thus determines the key or the nonce, and need not be in the associated data.
//!
//! A process that is restored from a memory snapshot repeats its session and its counter. Because of the first part, it
//! repeats a nonce only with the same plaintext, which reveals nothing new. See `journal/snapshot-restore.md`.

mod hardware_random;
mod opener;
mod replay;
mod sealer;
#[cfg(test)]
mod tests;

use std::net::{IpAddr, SocketAddr};

pub use opener::{OpenError, Opener};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce};
use ring::hkdf::{HKDF_SHA256, Salt};
pub use sealer::Sealer;
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::config::ClusterKey;

/// The version of the envelope alone. Daemons agree on the version of its content inside it, so this one stays constant
/// across upgrades.
pub const VERSION: u8 = 6;
const TAG_BYTES: usize = 16;
const AES_BLOCK_BYTES: usize = 16;

/// Set if the recipient's address is the associated data, so that no other daemon accepts the datagram.
const RECIPIENT_FLAG: u32 = 1 << 31;

type SessionId = [u8; 8];

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    version: u8,
    session_id: SessionId,
    digest: [u8; 8],
    counter: U32,
}

impl Header {
    fn get_nonce(&self) -> Nonce {
        let mut nonce = [0; NONCE_LEN];
        nonce[..8].copy_from_slice(&self.digest);
        nonce[8..].copy_from_slice(self.counter.as_bytes());
        Nonce::assume_unique_for_key(nonce)
    }
}

/// The result is a number of whole AES blocks, because the cipher takes a slower path for a partial one.
pub fn get_max_plaintext_bytes(datagram_bytes: usize) -> usize {
    (datagram_bytes - size_of::<Header>() - TAG_BYTES) / AES_BLOCK_BYTES * AES_BLOCK_BYTES
}

/// An IPv6 or IPv4-mapped address, and a port.
type EncodedAddress = [u8; 18];

fn encode_address(address: SocketAddr) -> EncodedAddress {
    let ip = match address.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    };
    let mut encoded = [0; 18];
    encoded[..16].copy_from_slice(&ip.octets());
    encoded[16..].copy_from_slice(&address.port().to_be_bytes());
    encoded
}

fn get_associated_data(recipient: Option<&EncodedAddress>) -> Aad<&[u8]> {
    Aad::from(recipient.map_or(&[][..], |address| address))
}

fn derive_session_key(cluster_key: &ClusterKey, sender: SocketAddr, session_id: SessionId) -> LessSafeKey {
    let secret = Salt::new(HKDF_SHA256, b"ordercast datagram key").extract(&cluster_key.0);
    let info: [&[u8]; 3] = [&[VERSION], &session_id, &encode_address(sender)];
    LessSafeKey::new(secret.expand(&info, &AES_256_GCM).expect("HKDF can output 32 bytes").into())
}
