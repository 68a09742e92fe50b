//! What a path passes, and the probes that measure it.

use std::fmt;

use serde::{Deserialize, Serialize};

/// At least what the headers of IPv6 and UDP and the envelope add to a datagram.
const OVERHEAD_BYTES: u16 = 96;
const FALLBACK_SIZES: [u16; 2] = [1280 - OVERHEAD_BYTES, 640 - OVERHEAD_BYTES];

/// Restricts the datagrams below what the configuration allows. The default restricts nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatagramLimit {
    /// Like [`Settings::max_datagram_bytes`](crate::Settings::max_datagram_bytes). The lower of the two applies.
    pub max_bytes: Option<u16>,
    /// Whether a batch of datagrams may leave as one packet, with segmentation offload.
    pub allows_offload: bool,
}

impl Default for DatagramLimit {
    fn default() -> Self {
        Self { max_bytes: None, allows_offload: true }
    }
}

impl fmt::Display for DatagramLimit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.max_bytes {
            Some(max_bytes) => {
                write!(formatter, "packets of up to {} bytes", max_bytes.saturating_add(OVERHEAD_BYTES))?
            }
            None => write!(formatter, "packets of the size mtu")?,
        }
        formatter.write_str(if self.allows_offload { "" } else { ", without segmentation offload" })
    }
}

impl DatagramLimit {
    #[inline]
    pub fn get_datagram_bytes(self, configured_bytes: usize) -> usize {
        let [_, min_bytes] = FALLBACK_SIZES;
        self.max_bytes.map_or(configured_bytes, |max_bytes| configured_bytes.min(max_bytes.max(min_bytes).into()))
    }

    /// Returns the limit that satisfies both.
    pub(crate) fn intersect(self, other: Self) -> Self {
        let max_bytes = self.max_bytes.into_iter().chain(other.max_bytes).min();
        Self { max_bytes, allows_offload: self.allows_offload && other.allows_offload }
    }

    /// Returns the limit to test once a path has lost the datagrams of this one.
    pub(crate) fn find_fallback(self, configured_bytes: usize) -> Option<Self> {
        if self.allows_offload {
            return Some(Self { allows_offload: false, ..self });
        }
        let datagram_bytes = self.get_datagram_bytes(configured_bytes);
        let max_bytes = FALLBACK_SIZES.into_iter().find(|&size| usize::from(size) < datagram_bytes)?;
        Some(Self { max_bytes: Some(max_bytes), allows_offload: true })
    }
}

/// Identifies a [`Control::LimitProbe`](super::Control::LimitProbe), whose receiver returns it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ProbeTag {
    /// The datagram is as large as this limit allows.
    Candidate(DatagramLimit),
    /// One of the small datagrams that follow the candidate in an attempt.
    Reference { attempt_number: u32, index: u8 },
    /// It has no padding. Its reply shows that the attempt has left every queue.
    Marker { attempt_number: u32 },
}
