//! A protocol version after the last real one, for the tests of an upgrade. Only the feature `next-version` compiles it.
//!
//! It puts a marker and a checksum before each ring message, cluster item and sequencer snapshot. So it changes datagrams
//! between members, the streams to all daemons, the sequencer's digest and the transfer to a learner.

use serde::Serialize;

use super::{SUPPORTED_VERSIONS, VersionRange};
use crate::format::datagram::{Malformed, append_encoded};

pub(super) const NEXT_VERSION: u8 = SUPPORTED_VERSIONS.max + 1;
/// The range of the build that an upgrade installs.
pub const NEXT_BUILD_VERSIONS: VersionRange = VersionRange { min: SUPPORTED_VERSIONS.max, max: NEXT_VERSION };

/// Its first byte is the index of no enum variant, and no format version. CI searches the package for this text.
const MARKER: &[u8] = b"~ordercast next version";

pub(super) fn append_message(output: &mut Vec<u8>, message: &impl Serialize) {
    let mut encoded = Vec::new();
    append_encoded(&mut encoded, message);
    output.extend([MARKER, &crc32fast::hash(&encoded).to_le_bytes(), &encoded].concat());
}

/// Returns the message in the earlier encoding. Without this version in `versions`, the caller gets `bytes` as an earlier
/// build would, and fails to decode them.
pub(super) fn unwrap_message(bytes: &[u8], versions: VersionRange) -> Result<&[u8], Malformed> {
    let Some(body) = bytes.strip_prefix(MARKER).filter(|_| versions.contains(NEXT_VERSION)) else { return Ok(bytes) };
    let (checksum, encoded) = body.split_first_chunk().ok_or(Malformed)?;
    (crc32fast::hash(encoded).to_le_bytes() == *checksum).then_some(encoded).ok_or(Malformed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::item::ClusterItem;
    use crate::format::version::{append_versioned, decode_versioned};

    #[test]
    fn only_the_next_build_decodes_both_encodings() {
        for (version, versions, expected) in [
            (SUPPORTED_VERSIONS.max, SUPPORTED_VERSIONS, true),
            (SUPPORTED_VERSIONS.max, NEXT_BUILD_VERSIONS, true),
            (NEXT_VERSION, NEXT_BUILD_VERSIONS, true),
            (NEXT_VERSION, SUPPORTED_VERSIONS, false),
        ] {
            let mut bytes = Vec::new();
            append_versioned(&mut bytes, version, &ClusterItem::Followers(Vec::new()));
            let is_decoded = matches!(decode_versioned(&bytes, versions), Ok(ClusterItem::Followers(_)));
            assert_eq!(is_decoded, expected, "version {version} in a build for {versions}");
        }
    }
}
