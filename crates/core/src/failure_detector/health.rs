//! The leader's search for a member that is lossy or slow, in the reports that the token collects.

use std::time::Duration;

use crate::Time;
use crate::context::Context;
use crate::ring::{Circulation, Ring, Summary};
use crate::status::{Event, ReformationReason};

/// A loss above this indicates that multicast does not reach the member.
const MULTICAST_FAILURE_PERMILLE: u16 = 500;

/// An entry that every member must reach.
struct ProgressTarget {
    seq: u64,
    due_at: Time,
    /// Before this hop the summary can predate the target, and would blame the member that reported first.
    due_hop: u64,
}

/// Belongs to one epoch.
#[derive(Default)]
pub(crate) struct Health {
    target: Option<ProgressTarget>,
    /// Loss reports before this hop can predate the fallback from multicast.
    loss_valid_hop: u64,
    /// A member that was found lossy stays so while its replacement is prepared.
    lossy_index: Option<usize>,
}

/// The hop from which the leader's summary has only reports that are later than this call.
fn get_fresh_summary_hop(ring: &Ring) -> u64 {
    ring.known_hop.saturating_add(3 * ring.get_member_count() as u64)
}

impl Health {
    /// Returns the index of a member to exclude, and the reason. `is_transferring` is whether the ring has learners.
    pub fn find_fault(
        &mut self,
        context: &mut Context,
        ring: &Ring,
        circulation: &mut Circulation,
        is_transferring: bool,
    ) -> Option<(usize, ReformationReason)> {
        self.lossy_index = self.lossy_index.or_else(|| self.find_lossy_index(context, ring, circulation));
        let lossy = self.lossy_index.map(|index| (index, ReformationReason::PacketLoss));
        // An incomplete ring has the most work and the least tolerance, and a reformation would end its transfers.
        let transfer_time = if is_transferring { 5 * context.get_suspicion_timeout() } else { Duration::ZERO };
        // In a large ring, a healthy member can need many requests to find a holder of an entry that most have lost.
        let search_time = 2 * context.get_max_retry_interval() * (ring.get_member_count() / 10).min(20) as u32;
        let allowance = transfer_time + search_time;
        lossy.or_else(|| {
            Some((self.find_slow_index(context, ring, circulation, allowance)?, ReformationReason::SlowMember))
        })
    }

    /// Finds a member that loses or reorders datagrams, unless a failure of multicast explains the loss.
    fn find_lossy_index(&mut self, context: &mut Context, ring: &Ring, circulation: &mut Circulation) -> Option<usize> {
        let Summary { loss, degraded_index, .. } =
            circulation.summary.filter(|_| ring.known_hop >= self.loss_valid_hop)?;
        if loss.max_permille > MULTICAST_FAILURE_PERMILLE
            && context.config.tuning.multicast_address.is_some()
            && !circulation.is_multicast_disabled
        {
            circulation.is_multicast_disabled = true;
            context.output.report_event(Event::MulticastFallback);
            (self.loss_valid_hop, self.target) = (get_fresh_summary_hop(ring), None);
            return None;
        }
        loss.find_lossy_index(ring.get_member_count()).or(degraded_index.map(usize::from))
    }

    /// Finds a member that has not reached, after two token timeouts and `allowance`, an entry that another one had.
    fn find_slow_index(
        &mut self,
        context: &Context,
        ring: &Ring,
        circulation: &Circulation,
        allowance: Duration,
    ) -> Option<usize> {
        let (now, summary) = (context.now, circulation.summary?);
        let (min_seq, slow_index) = summary.min_progress;
        self.target.take_if(|target| min_seq >= target.seq);
        // The token timeout grows with the load, which excuses a slow member.
        let target = self.target.get_or_insert(ProgressTarget {
            seq: summary.max_progress_seq,
            due_at: now + 2 * circulation.get_token_timeout(context),
            due_hop: get_fresh_summary_hop(ring),
        });
        (now >= target.due_at + allowance && ring.known_hop >= target.due_hop).then_some(slow_index.into())
    }
}
