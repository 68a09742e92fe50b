//! Protocol versions. See `docs/internals/protocol-versions.md` for the rules that a new version must follow.
//!
//! A generation has one version, which only an ordered record raises. A daemon encodes in the version that it has last
//! learned. It decodes every version of its range at any time, because another daemon can learn of a raise earlier.

#[cfg(feature = "next-version")]
pub(crate) mod next_version;

use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::format::datagram::{Malformed, append_encoded};

/// The versions that this build supports.
pub const SUPPORTED_VERSIONS: VersionRange = VersionRange { min: 8, max: 9 };

/// Consecutive protocol versions. Both ends are included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub min: u8,
    pub max: u8,
}

impl VersionRange {
    pub fn contains(self, version: u8) -> bool {
        (self.min..=self.max).contains(&version)
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { min, max } = self;
        if min == max { write!(formatter, "{min}") } else { write!(formatter, "{min}-{max}") }
    }
}

/// Appends a ring message, a cluster item or a sequencer snapshot in the encoding of `version`.
#[inline]
#[cfg_attr(not(feature = "next-version"), expect(unused_variables, reason = "all supported versions encode alike"))]
pub(crate) fn append_versioned(output: &mut Vec<u8>, version: u8, message: &impl Serialize) {
    #[cfg(feature = "next-version")]
    if version >= next_version::NEXT_VERSION {
        return next_version::append_message(output, message);
    }
    append_encoded(output, message);
}

/// Decodes a result of [`append_versioned`] for any of `versions`.
#[inline]
#[cfg_attr(not(feature = "next-version"), expect(unused_variables, reason = "all supported versions encode alike"))]
pub(crate) fn decode_versioned<M: DeserializeOwned>(bytes: &[u8], versions: VersionRange) -> Result<M, Malformed> {
    #[cfg(feature = "next-version")]
    let bytes = next_version::unwrap_message(bytes, versions)?;
    Ok(postcard::from_bytes(bytes)?)
}
