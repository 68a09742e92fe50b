//! The format in which a learner receives the sequencer. [`Export`](super::Export) adds the groups.

use super::Sequencer;
use crate::VersionRange;
use crate::datagram::Malformed;
use crate::version::{append_versioned, decode_versioned};

impl Sequencer {
    /// Returns the generation's protocol version, and the state in the format of that version. Every daemon supports it.
    pub fn encode_snapshot(&self) -> Vec<u8> {
        let version = self.get_settings().protocol_version;
        let mut output = vec![version];
        append_versioned(&mut output, version, self);
        output
    }

    pub fn decode_snapshot(bytes: &[u8], supported_versions: VersionRange) -> Result<Self, Malformed> {
        let (&version, state) =
            bytes.split_first().filter(|&(&version, _)| supported_versions.contains(version)).ok_or(Malformed)?;
        decode_versioned(state, VersionRange { min: version, max: version })
    }
}
