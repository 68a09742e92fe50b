//! What the sequencer remembers of the clients' elections.

pub(super) mod claims;
pub(super) mod leases;
