//! Payloads: a header, then a random slice of a constant pool. The recorder hashes all of it at both ends.

use fastrand::Rng;

use crate::random::{Stream, create_rng};
use crate::workload::{MIN_PAYLOAD_BYTES, Workload};

/// Distinct start offsets in the pool. Small enough for the pool to stay in the CPU cache.
const OFFSET_COUNT: usize = 2048;

#[derive(Clone, Copy)]
pub struct Header {
    pub send_index: u32,
    /// Microseconds from the start of the load.
    pub scheduled_us: u32,
}

impl Header {
    /// A payload that is too short gives a `send_index` that no sender uses, which the checker reports.
    #[inline]
    pub fn read(payload: &[u8]) -> Self {
        let value = payload.first_chunk().map_or(u64::MAX, |bytes| u64::from_le_bytes(*bytes));
        Self { send_index: value as u32, scheduled_us: (value >> 32) as u32 }
    }
}

pub struct PayloadPool {
    bytes: Vec<u8>,
    rng: Rng,
}

impl PayloadPool {
    pub fn new(workload: &Workload) -> Self {
        let max_payload_bytes = workload.payload_bytes.iter().map(|range| range.max).max().unwrap_or_default();
        let mut rng = create_rng(workload.seed, Stream::Payload);
        let mut bytes = vec![0; max_payload_bytes + OFFSET_COUNT];
        rng.fill(&mut bytes);
        Self { bytes, rng }
    }

    /// Writes only the header, so the cost does not depend on `length`.
    #[inline]
    pub fn build_payload(&mut self, header: Header, length: usize) -> &[u8] {
        let payload = &mut self.bytes[self.rng.usize(..OFFSET_COUNT)..][..length];
        let value = u64::from(header.send_index) | u64::from(header.scheduled_us) << 32;
        payload[..MIN_PAYLOAD_BYTES].copy_from_slice(&value.to_le_bytes());
        payload
    }
}
