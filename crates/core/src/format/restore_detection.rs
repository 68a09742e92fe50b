//! Detects that a process is behind its own past, as after a restore of a memory snapshot. See `journal/snapshot-restore.md`.
//!
//! Such a process would reuse `origin_seq` values for other records, and skip the items that it has acknowledged since
//! the snapshot. Both checks compare the daemon with the sequencer's state, so they hold for any path between the two.

use std::time::Duration;

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

const LAG_STEPS_PER_DOUBLING: f64 = 8.0;

/// What the cluster has seen of one incarnation. It accompanies each datagram of the incarnation's stream, and is no
/// older than the items in that datagram. A daemon checks it before it accepts them.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct Watermark {
    /// The position of the last item that the daemon has consumed. The daemon sets only this field.
    pub consumed_position: U64,
    /// The `origin_seq` that the sequencer expects, and the checksum of the records before it.
    pub next_origin_seq: U64,
    pub origin_checksum: U32,
    /// Not 0 while the daemon is suspended. The item that says so can wait for acknowledgements that never arrive.
    /// A value above 1 also states the lag of its stream.
    pub is_suspended: u8,
}

impl Watermark {
    /// Returns the `is_suspended` that states `lag`, which it rounds up by at most a tenth.
    pub fn encode_lag(lag: Duration) -> u8 {
        (2.0 + LAG_STEPS_PER_DOUBLING * (lag.as_millis().max(1) as f64).log2()).ceil() as u8
    }

    pub fn decode_lag(&self) -> Option<Duration> {
        let exponent = f64::from(self.is_suspended.checked_sub(2)?) / LAG_STEPS_PER_DOUBLING;
        Some(Duration::from_millis(exponent.exp2().round() as u64))
    }

    #[inline]
    pub fn raise_consumed_position(&mut self, position: u64) {
        self.consumed_position = self.consumed_position.get().max(position).into();
    }

    /// Puts every process of the incarnation behind this watermark, so that it gives notices and starts again.
    pub fn invalidate_incarnation(&mut self) {
        self.raise_consumed_position(u64::MAX);
    }
}

/// The running checksum of an incarnation's record bodies, before and after one record. It starts at 0.
///
/// The sequencer accepts a record only if `previous` continues the accepted ones, so it never combines the records of
/// two processes that share an incarnation.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct Checksums {
    pub previous: U32,
    pub current: U32,
}

impl Checksums {
    #[inline]
    pub fn compute_checksums(previous: u32, record_type: u8, body: &[u8]) -> Self {
        // A join and a leave have equal bodies.
        let mut hasher = crc32fast::Hasher::new_with_initial(previous ^ u32::from(record_type));
        hasher.update(body);
        Self { previous: previous.into(), current: hasher.finalize().into() }
    }
}
