//! Detects a replica whose state differs from the others'.

pub(super) mod corruption;
pub(super) mod digest;
pub(super) mod divergence;
pub(super) mod group_checksum;
pub(super) mod invariants;
pub(super) mod stream_check;
