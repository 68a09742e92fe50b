//! Protocol versions. See `docs/protocol-versions.md` for the rules that a new version must follow.
//!
//! A generation has one version, which only an ordered record raises. A daemon encodes in the version that it has last
//! learned. It decodes every version of its range at any time, because another daemon can learn of a raise earlier.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The versions that this build supports.
pub const SUPPORTED_VERSIONS: VersionRange = VersionRange { min: 6, max: 6 };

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
