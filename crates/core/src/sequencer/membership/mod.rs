//! The daemons of a generation: admission, quorum, settings and stops.

pub(super) mod access_requirement;
pub(super) mod confirmation_rounds;
pub(super) mod continuity;
pub(super) mod daemons;
pub(super) mod payload_waits;
pub(super) mod quorum;
pub(super) mod readiness;
pub(super) mod settings;
pub(super) mod stops;
