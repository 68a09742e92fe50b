//! How a replica answers the requests of other daemons for an admission, or for another upstream.

use super::{Replica, Stage, Upstream};
use crate::format::datagram::{Control, Identity, ReattachRequest};
use crate::ring::RingConditions;
use crate::transport::context::Context;

/// A ring member that serves no leaves takes one only after this many moves, because a catch-up there slows the ring.
const MIN_MOVE_COUNT_FOR_MEMBER: u32 = 2;

impl Replica {
    /// Returns the upstream of a ring member, or of a follower that is in contact with a working ring.
    fn get_serving_upstream(&mut self, context: &Context) -> Option<(&mut Upstream, RingConditions)> {
        match &mut self.stage {
            Stage::Member(member) => Some((&mut member.upstream, member.circulation.get_conditions(context))),
            Stage::Follower(follower) if follower.is_working(context) => {
                Some((&mut follower.upstream, follower.status.conditions))
            }
            _ => None,
        }
    }

    /// Returns whether the incarnation is admitted, or is about to be.
    pub fn handle_join(&mut self, context: &Context, identity: Identity) -> bool {
        let Some((upstream, conditions)) = self.get_serving_upstream(context) else { return false };
        let Upstream { replicated, leaf_detector, control_records, incarnation, .. } = upstream;
        if replicated.sequencer.can_admit(&identity) {
            control_records.request_admission(&replicated.sequencer, identity);
            return true;
        }
        let Some(slot) = replicated.sequencer.find_slot(identity.incarnation) else { return false };
        // The daemon has heard nothing from its upstream, and has exchanged datagrams with this replica.
        let record =
            leaf_detector.plan_reattachment(context, &replicated.sequencer, &conditions, slot, *incarnation, false);
        record.into_iter().for_each(|record| control_records.push_record(record));
        true
    }

    /// Handles a [`Control::Reattach`]. This replica takes the daemon itself if `is_preferred`, and otherwise draws one
    /// of the upstreams.
    pub fn handle_reattach(&mut self, context: &mut Context, request: ReattachRequest, is_preferred: bool) {
        let ReattachRequest { incarnation, address, position, is_transferring, .. } = request;
        let is_working = self.is_working(context);
        let is_member = self.get_member().is_some();
        let has_ring_rotated = self.get_member().is_some_and(|member| member.circulation.summary.is_some());
        let Some((upstream, conditions)) = self.get_serving_upstream(context) else { return };
        let sequencer = &upstream.replicated.sequencer;
        match sequencer.find_slot(incarnation) {
            Some(slot) => {
                if sequencer.has_quorum && is_working && !upstream.streams.is_lease_lapsed {
                    context.send_control(address, &Control::Admitted { incarnation });
                }
                if request.attachment_number.is_some_and(|number| number < sequencer.get_attachment(slot).number) {
                    return;
                }
                let is_preferred = is_preferred
                    && (!is_member
                        || sequencer.are_members_upstreams()
                        || upstream.leaf_detector.progress_tracker.get_move_count(slot) >= MIN_MOVE_COUNT_FOR_MEMBER);
                let other_slot = context.random.choice(&sequencer.replicas.holders.order).filter(|_| !is_preferred);
                let next_upstream =
                    other_slot.map_or(upstream.incarnation, |&slot| sequencer.get_daemon(slot).identity.incarnation);
                let record = upstream.leaf_detector.plan_reattachment(
                    context,
                    sequencer,
                    &conditions,
                    slot,
                    next_upstream,
                    is_transferring,
                );
                record.into_iter().for_each(|record| upstream.control_records.push_record(record));
            }
            // A replica that is behind may not have applied the admission yet.
            None if (1..=sequencer.position).contains(&position) => {
                context.send_control(address, &Control::Removed { incarnation, has_ring_rotated })
            }
            None => {}
        }
    }
}
