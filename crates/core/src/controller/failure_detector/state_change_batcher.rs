//! The leader's part in suspensions, resumptions and removals: it writes those that fall due together as one record.
//!
//! Each record delivers a view to every member of every group with a member on one of its daemons, so 20 separate
//! records can cost more than the messages of half a second. See `journal/fault-recovery.md`.

use hashbrown::HashMap;

use crate::Time;
use crate::base::daemon_set::Slot;
use crate::controller::activation_hold::ActivationHold;
use crate::format::messages::change_requests::{ChangeKind, ChangeRequests};
use crate::format::record::{Attachment, ControlRecord, StateChange};
use crate::format::timeouts::Timeouts;
use crate::ring::RingConditions;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

#[derive(Default)]
pub(crate) struct StateChangeBatcher {
    /// When a change of each daemon was last written. Its upstream repeats the request until it has applied the result.
    recorded_at: HashMap<Slot, Time>,
    /// For each [`ChangeKind`], since when a change has been due without being written.
    held_since: [Option<Time>; ChangeKind::ALL.len()],
    resumption_hold: ActivationHold,
}

impl StateChangeBatcher {
    /// Returns the records for the `requests` of one rotation.
    pub fn build_records(
        &mut self,
        context: &Context,
        sequencer: &Sequencer,
        conditions: &RingConditions,
        mut requests: ChangeRequests,
    ) -> Vec<ControlRecord> {
        let now = context.now;
        let token_timeout = conditions.get_token_timeout();
        self.recorded_at.retain(|_, &mut recorded_at| now - recorded_at < token_timeout);
        requests.due.retain(|(_, attachment)| !self.recorded_at.contains_key(&attachment.slot));
        let is_resumption = |&(change, _): &(StateChange, Attachment)| change == StateChange::Resume;
        let is_holding = self.resumption_hold.is_holding(sequencer);
        self.resumption_hold.update_requests(sequencer, is_holding && requests.due.iter().any(is_resumption));
        requests.due.retain(|request| !(is_holding && is_resumption(request)));
        for kind in ChangeKind::ALL {
            let is_of_kind = |change: StateChange| ChangeKind::classify_change(change) == kind;
            let is_for_follower = |&(change, attachment): &(StateChange, Attachment)| {
                is_of_kind(change) && sequencer.replicas.followers.contains(attachment.slot)
            };
            let max_hold = context.get_duration(match kind {
                ChangeKind::Resume => Timeouts::MAX_RESUMPTION_HOLD,
                // All messages of a follower's leaves wait, and so do the followers that it feeds.
                _ if requests.due.iter().any(is_for_follower) => Timeouts::STATUS_INTERVAL,
                _ => Timeouts::MAX_CHANGE_HOLD,
            });
            let held_since = &mut self.held_since[kind as usize];
            if requests.due.iter().any(|&(change, _)| is_of_kind(change))
                && requests.is_imminent[kind as usize]
                && sequencer.has_quorum
                && now - *held_since.get_or_insert(now) < max_hold
            {
                requests.due.retain(|&(change, _)| !is_of_kind(change));
            } else {
                *held_since = None;
            }
        }
        self.recorded_at.extend(requests.due.iter().map(|(_, attachment)| (attachment.slot, now)));
        let mut records = Vec::new();
        while let Some(&(change, _)) = requests.due.first() {
            let batch = requests.due.extract_if(.., |(other, _)| *other == change);
            records.push(ControlRecord::ChangeState(change, batch.map(|(_, attachment)| attachment).collect()));
        }
        records
    }
}
