//! The sending side of the envelope.

use std::hash::Hasher;
use std::net::SocketAddr;

use polymur_hash::PolymurHash;
use ring::aead::LessSafeKey;
use siphasher::sip::SipHasher24;
use zerocopy::IntoBytes;

use super::hardware_random::draw_hardware_random;
use super::{
    EncodedAddress, Header, RECIPIENT_FLAG, SessionId, VERSION, derive_session_key, encode_address, get_associated_data,
};
use crate::clock::draw_unique_value;
use crate::config::ClusterKey;

/// 2^34 AES blocks, within the 2^34.5 that TLS 1.3 allows one AES-GCM key (RFC 8446, section 5.5).
pub(super) const MAX_SESSION_BYTES: u64 = 1 << 38;
/// Covers the block that encrypts the tag and the last, partial block.
const DATAGRAM_COST_BYTES: u64 = 32;
/// On some processors, a hardware random value takes longer than the digest of a smaller datagram.
const MIN_RANDOM_BATCH_BYTES: usize = 1024;

/// Secret keys that only the sender needs, because a receiver takes the digest as part of an opaque nonce.
#[derive(Clone)]
struct DigestKeys {
    universal_hash: PolymurHash,
    /// A pseudorandom function, without which the digests would reveal the key of `universal_hash`.
    finalizer: SipHasher24,
}

impl DigestKeys {
    fn new() -> Self {
        let draw_key = || getrandom::u64().expect("the kernel provides random bytes");
        Self {
            universal_hash: PolymurHash::from_u64x2_seed(draw_key(), draw_key()),
            finalizer: SipHasher24::new_with_keys(draw_key(), draw_key()),
        }
    }

    /// `counter` makes the digests of equal plaintexts differ.
    fn compute_digest(&self, counter: u32, recipient: Option<&EncodedAddress>, plaintext: &[u8]) -> [u8; 8] {
        let mut finalizer = self.finalizer;
        finalizer.write_u64(self.universal_hash.hash(plaintext));
        finalizer.write_u32(counter);
        finalizer.write(recipient.map_or(&[][..], |address| address));
        finalizer.finish().to_le_bytes()
    }
}

#[cfg_attr(test, derive(Clone))]
pub struct Sealer {
    cluster_key: ClusterKey,
    address: SocketAddr,
    session_id: SessionId,
    key: LessSafeKey,
    digest_keys: DigestKeys,
    /// Replaces the digests of the open batch, which take about as long as its encryption.
    batch_random: Option<u64>,
    pub(super) next_counter: u32,
    pub(super) sealed_bytes: u64,
}

impl Sealer {
    /// Starts a session for datagrams whose source is `address`.
    pub fn new(cluster_key: ClusterKey, address: SocketAddr) -> Self {
        let session_id = draw_unique_value().to_le_bytes();
        let key = derive_session_key(&cluster_key, address, session_id);
        Self {
            cluster_key,
            address,
            session_id,
            key,
            digest_keys: DigestKeys::new(),
            batch_random: None,
            next_counter: 0,
            sealed_bytes: 0,
        }
    }

    pub fn start_new_session(&mut self) {
        *self = Self::new(self.cluster_key, self.address);
    }

    pub fn set_cluster_key(&mut self, cluster_key: ClusterKey) {
        if cluster_key != self.cluster_key {
            *self = Self::new(cluster_key, self.address);
        }
    }

    /// Starts a batch whose first datagram has `first_bytes`. The plaintexts up to the next call must already be
    /// determined, so that a process that is restored within the batch seals the same ones.
    #[inline]
    pub fn begin_batch(&mut self, first_bytes: usize) {
        self.batch_random = if first_bytes >= MIN_RANDOM_BATCH_BYTES { draw_hardware_random() } else { None };
    }

    /// Appends to `output` one datagram whose plaintext is the concatenation of `parts`.
    /// With a `recipient`, only the daemon at that address can open it.
    pub fn seal_datagram(&mut self, recipient: Option<SocketAddr>, parts: [&[u8]; 2], output: &mut Vec<u8>) {
        if self.next_counter == RECIPIENT_FLAG || self.sealed_bytes >= MAX_SESSION_BYTES {
            self.start_new_session();
        }
        let counter = self.next_counter | recipient.map_or(0, |_| RECIPIENT_FLAG);
        output.extend_from_slice(&[0; size_of::<Header>()]);
        let start = output.len();
        output.extend_from_slice(parts[0]);
        output.extend_from_slice(parts[1]);
        self.next_counter += 1;
        self.sealed_bytes += (output.len() - start) as u64 + DATAGRAM_COST_BYTES;
        let recipient = recipient.map(encode_address);
        let digest = match self.batch_random {
            Some(value) => value.to_le_bytes(),
            None => self.digest_keys.compute_digest(counter, recipient.as_ref(), &output[start..]),
        };
        let header = Header { version: VERSION, session_id: self.session_id, digest, counter: counter.into() };
        output[start - size_of::<Header>()..start].copy_from_slice(header.as_bytes());
        let associated_data = get_associated_data(recipient.as_ref());
        let tag = self.key.seal_in_place_separate_tag(header.get_nonce(), associated_data, &mut output[start..]);
        output.extend_from_slice(tag.expect("a datagram is within AES-GCM's size limit").as_ref());
    }
}
