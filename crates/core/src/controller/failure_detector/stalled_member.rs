//! The leader's search for a member that passes the token, but whose log has stopped. It has failed like a silent one.

use std::time::Duration;

use crate::Time;
use crate::format::timeouts::Timeouts;
use crate::ring::{Circulation, Ring};
use crate::transport::context::Context;

/// An entry that every member must reach.
struct ProgressTarget {
    seq: u64,
    due_at: Time,
    /// Before this hop the summary can predate the target, and would blame the member that reported first.
    due_hop: u64,
    /// The least progress of a member when it was set.
    initial_seq: u64,
    /// Whether a second member has lagged in applying the log since then.
    has_common_backlog: bool,
}

/// Belongs to one epoch.
#[derive(Default)]
pub(crate) struct StalledMemberDetector {
    target: Option<ProgressTarget>,
    /// The index of the member with the least progress, and since when it has had that.
    last_member: Option<(u16, Time)>,
}

impl StalledMemberDetector {
    /// Returns the index of a member that has not reached, after two token timeouts, an entry that another one had.
    /// `is_transferring` is whether the ring has learners.
    pub fn find_stalled_index(
        &mut self,
        context: &Context,
        ring: &Ring,
        circulation: &Circulation,
        is_transferring: bool,
    ) -> Option<usize> {
        // An incomplete ring has the most work and the least tolerance, and a reformation would end its transfers.
        let transfer_time =
            if is_transferring { context.get_duration(Timeouts::TRANSFER_STALL) } else { Duration::ZERO };
        // In a large ring, a healthy member can need many requests to find a holder of an entry that most have lost.
        let search_time = 2 * context.get_max_retry_interval() * (ring.get_member_count() / 10).min(20) as u32;
        let (now, summary) = (context.now, circulation.summary?);
        let (min_seq, stalled_index) = summary.min_progress;
        self.target.take_if(|target| min_seq >= target.seq);
        let target = self.target.get_or_insert(ProgressTarget {
            seq: summary.max_progress_seq,
            due_at: now + 2 * circulation.get_token_timeout(context),
            due_hop: ring.known_hop.saturating_add(3 * ring.get_member_count() as u64),
            initial_seq: min_seq,
            has_common_backlog: false,
        });
        // The intakes keep the pace of the second slowest member, so a burst of joins leaves the slowest one behind.
        let normal_delay = context.measure_queue_delay(context.get_duration(Timeouts::NORMAL_LAG));
        target.has_common_backlog |= summary.load.has_intake && summary.load.member_delays[1] >= normal_delay;
        let is_burst = target.has_common_backlog && min_seq > target.initial_seq;
        let burst_time = context.get_duration(Timeouts::MAX_LOAD_BURST) * u32::from(is_burst);
        let is_overdue =
            now >= target.due_at + transfer_time + search_time + burst_time && ring.known_hop >= target.due_hop;
        // Under a common loss the members take turns at being last, and the search for one entry can be unlucky.
        self.last_member.take_if(|&mut (index, _)| index != stalled_index);
        let (_, last_since) = *self.last_member.get_or_insert((stalled_index, now));
        (is_overdue && now - last_since >= search_time * 3 / 2).then_some(stalled_index.into())
    }
}
