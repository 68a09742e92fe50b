//! A running hash of 64 bits. It detects accidental differences, not deliberate ones.

use serde::{Deserialize, Serialize};

/// Odd, so that each step is a bijection of the state.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// Equal on two replicas that have applied the same records alike. Once it differs, it stays different.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest(#[serde(with = "postcard::fixint::le")] pub u64);

impl Digest {
    #[inline]
    pub fn add_word(&mut self, word: u64) {
        self.0 = (self.0 ^ word).wrapping_mul(MULTIPLIER).rotate_left(29);
    }

    #[inline]
    pub fn add_words(&mut self, words: impl IntoIterator<Item = u64>) {
        words.into_iter().for_each(|word| self.add_word(word));
    }
}

/// For tests: a corruption of stored bytes that their checksum must detect.
pub(crate) fn flip_last_bit(bytes: &mut bytes::Bytes) {
    if let Some((last, rest)) = bytes.split_last() {
        *bytes = [rest, &[last ^ 1]].concat().into();
    }
}
