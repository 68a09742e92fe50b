//! The progress of a daemon's records toward its upstream.

/// How much of the oldest unconfirmed request an upstream has received. A later request compares as greater.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) struct UploadProgress {
    pub first_seq: u64,
    pub received_bytes: usize,
}
