//! How a replica's latest pings were answered. A reformation orders the members by this.

use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RecentRounds {
    /// The pings that are lost or very late.
    pub late_permille: u16,
    /// The excess delay of the last reply.
    pub delay_us: u32,
    /// The length of the path to that peer.
    pub min_round_trip: Duration,
}

impl RecentRounds {
    pub const MIN_LATE_PERMILLE: u16 = 250;

    pub fn is_late(self) -> bool {
        self.late_permille >= Self::MIN_LATE_PERMILLE
    }
}
