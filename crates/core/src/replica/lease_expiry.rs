//! Measures how long the sequencer has kept the leases of absent candidates, because it has no clock.
//!
//! The ring's leader measures only under a quorum lease. Before that, an earlier generation may still renew a term.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Time;
use crate::format::record::ControlRecord;

const SCAN_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct LeaseExpiry {
    /// By removal number, the time of the first scan that found it.
    start_times: BTreeMap<u64, Time>,
    scan_at: Time,
}

impl LeaseExpiry {
    /// `leases` has the number and the lease of each removal. Returns the record for the latest one that has expired.
    pub fn poll_record(&mut self, now: Time, leases: impl Iterator<Item = (u64, Duration)>) -> Option<ControlRecord> {
        if now < self.scan_at {
            return None;
        }
        self.scan_at = now + SCAN_INTERVAL;
        let (previous_times, mut latest_expiry) = (std::mem::take(&mut self.start_times), None);
        for (removal_number, lease) in leases {
            let start = previous_times.get(&removal_number).copied().unwrap_or(now);
            self.start_times.insert(removal_number, start);
            latest_expiry = latest_expiry.max((now - start >= lease).then_some((removal_number, now - start)));
        }
        latest_expiry.map(|(removal_number, elapsed)| ControlRecord::ExpireLeases { removal_number, elapsed })
    }
}
