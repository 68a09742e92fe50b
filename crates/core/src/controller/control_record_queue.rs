//! The control records that one upstream has yet to put into the log: its requests, and its daemons' acknowledgements.

use std::mem::discriminant;
use std::time::Duration;

use ordercast_wire::limits::MAX_DAEMON_COUNT;

use super::activation_hold::ActivationHold;
use super::round_urgency::RoundUrgency;
use crate::Time;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::datagram::{Control, Identity};
use crate::format::dynamic_settings::TimeoutRaise;
use crate::format::messages::probes::RoundQuery;
use crate::format::record::{ControlRecord, StopReport};
use crate::replication::stream::{DaemonStream, Streams};
use crate::sequencer::Sequencer;
use crate::transport::context::Context;
use crate::transport::founder_load::MAX_UNCONFIRMED_COUNT;

/// Acknowledgements that no safe message or confirmation waits for only free memory, so they are sent this rarely.
const ACK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_REQUESTS_PER_VISIT: usize = 64;

#[derive(Default)]
pub(crate) struct ControlRecordQueue {
    /// Admissions, reattachments, removals and stop reports that wait for the token. Whoever caused one repeats it if it is lost.
    requests: Vec<ControlRecord>,
    admission_hold: ActivationHold,
    ack_at: Time,
    round_urgency: RoundUrgency,
    round_query_at: Time,
}

fn is_admission(record: &ControlRecord) -> bool {
    matches!(record, ControlRecord::Admit(_))
}

impl ControlRecordQueue {
    pub fn count_admissions(&self) -> usize {
        self.requests.iter().filter(|record| is_admission(record)).count()
    }

    /// Each admitted daemon is sent the list of all others, so a founder waits until earlier ones have acknowledged that.
    fn count_due_admissions(&self, sequencer: &Sequencer, streams: &Streams) -> usize {
        if self.admission_hold.is_holding(sequencer) {
            return 0;
        }
        if !streams.is_loaded_founder {
            return usize::MAX;
        }
        MAX_UNCONFIRMED_COUNT
            .saturating_sub(sequencer.iterate_active_daemons().filter(|(_, each)| !each.is_confirmed).count())
    }

    /// A change of the ring or of a feed may have lost this upstream's last records.
    pub fn repeat_acks(&mut self, now: Time, sequencer: &Sequencer, streams: &mut Streams) {
        self.ack_at = now;
        for stream in streams.as_mut_slice() {
            stream.reported_position = sequencer.acked_positions[usize::from(stream.attachment.slot)];
        }
    }

    fn push_request(&mut self, record: ControlRecord, is_duplicate: impl Fn(&ControlRecord) -> bool) {
        if self.requests.len() < MAX_DAEMON_COUNT && !self.requests.iter().any(is_duplicate) {
            self.requests.push(record);
        }
    }

    /// Queues a record even if an equal one is waiting.
    pub fn push_record(&mut self, record: ControlRecord) {
        self.push_request(record, |_| false);
    }

    pub fn request_admission(&mut self, sequencer: &Sequencer, identity: Identity) {
        self.admission_hold.update_requests(sequencer, true);
        let incarnation = identity.incarnation;
        self.push_request(
            ControlRecord::Admit(identity),
            |record| matches!(record, ControlRecord::Admit(queued) if queued.incarnation == incarnation),
        );
    }

    pub fn queue_stop_report(&mut self, report: StopReport) {
        self.push_request(
            ControlRecord::ReportStop(report),
            |record| matches!(record, ControlRecord::ReportStop(queued) if *queued == report),
        );
    }

    pub fn queue_timeout_raise(&mut self, raise: TimeoutRaise) {
        self.push_request(
            ControlRecord::RaiseTimeout(raise),
            |record| matches!(record, ControlRecord::RaiseTimeout(queued) if *queued == raise),
        );
    }

    pub fn queue_generation_end(&mut self) {
        self.push_request(ControlRecord::EndGeneration, |record| matches!(record, ControlRecord::EndGeneration));
    }

    pub fn queue_round_reply(&mut self, position: u64, slot: Slot) {
        let queued_slots = self.requests.iter_mut().find_map(|record| match record {
            ControlRecord::ReportRoundReplies(queued_position, slots) if *queued_position == position => Some(slots),
            _ => None,
        });
        match queued_slots {
            Some(slots) => slots.insert(slot),
            None => self.queue_request(ControlRecord::ReportRoundReplies(position, DaemonSet::from_slot(slot))),
        }
    }

    /// Queues a record that its cause repeats, unless one of its kind is waiting.
    pub fn queue_request(&mut self, record: ControlRecord) {
        let get_kind = |record: &ControlRecord| match record {
            ControlRecord::ChangeState(change, _) => (discriminant(record), Some(*change)),
            _ => (discriminant(record), None),
        };
        if self.requests.iter().all(|queued| get_kind(queued) != get_kind(&record)) {
            self.requests.push(record);
        }
    }

    pub fn has_records(&self, sequencer: &Sequencer, streams: &Streams) -> bool {
        !self.requests.is_empty()
            && (self.count_due_admissions(sequencer, streams) > 0 || !self.requests.iter().all(is_admission))
    }

    /// Whether a safe message or a confirmation round waits for an acknowledgement that this member has.
    pub fn has_urgent_acks(&self, sequencer: &Sequencer, streams: &Streams) -> bool {
        let round = self.round_urgency.position.map(|position| position..=position);
        sequencer.safe.get_urgent_positions().into_iter().chain(round).any(|awaited| {
            streams.as_slice().iter().any(|stream| {
                stream.reported_position < *awaited.end()
                    && stream.acked_position >= (stream.reported_position + 1).max(*awaited.start())
                    && is_reportable(stream, sequencer)
            })
        })
    }

    /// Whether an urgent confirmation round waits for one of the followers' `acks`.
    pub fn has_urgent_round_ack(
        &self,
        sequencer: &Sequencer,
        mut acks: impl Iterator<Item = (Slot, u64, u64)>,
    ) -> bool {
        self.round_urgency.position.is_some_and(|round_position| {
            let is_missing =
                |slot| sequencer.acked_positions.get(usize::from(slot)).is_some_and(|&each| each < round_position);
            acks.any(|(slot, position, _)| position >= round_position && is_missing(slot))
        })
    }

    /// Decides whether the acknowledgements of the running confirmation round are urgent, and sends its queries.
    pub fn poll_confirmation_round(
        &mut self,
        context: &mut Context,
        sequencer: &Sequencer,
        streams: &Streams,
        has_learners: bool,
    ) {
        self.round_urgency.poll_round(context, sequencer, has_learners);
        self.send_round_queries(context, sequencer, streams);
    }

    /// Whether the log may get an acknowledgement late, because that only frees memory.
    pub fn can_defer_acks(&self, sequencer: &Sequencer) -> bool {
        self.round_urgency.position.is_none()
            && sequencer.safe.get_urgent_positions().is_none()
            && sequencer.suspended_daemons.is_empty()
            && sequencer.acked_floor >= sequencer.change_position
    }

    /// Repeats each query until the log has its reply.
    fn send_round_queries(&mut self, context: &mut Context, sequencer: &Sequencer, streams: &Streams) {
        let Some((position, slots)) = sequencer.find_missing_replies(&streams.served) else { return };
        if !context.check_interval(&mut self.round_query_at, ACK_INTERVAL) {
            return;
        }
        for stream in streams.as_slice().iter().filter(|stream| slots.contains(stream.attachment.slot)) {
            let Identity { incarnation, address, .. } = sequencer.get_daemon(stream.attachment.slot).identity;
            if stream.is_local {
                self.queue_round_reply(position, stream.attachment.slot);
                context.wake_now();
            } else {
                context.send_control(address, &Control::RoundQuery(RoundQuery { incarnation, position }));
            }
        }
    }

    /// Returns the requests and acknowledgements to put into the log now.
    pub fn take_records(&mut self, now: Time, sequencer: &Sequencer, streams: &mut Streams) -> Vec<ControlRecord> {
        let mut admission_indexes = 0..self.count_due_admissions(sequencer, streams);
        let is_due = |record: &mut ControlRecord| !is_admission(record) || admission_indexes.next().is_some();
        let mut records = Vec::from_iter(self.requests.extract_if(.., is_due).take(MAX_REQUESTS_PER_VISIT));
        self.admission_hold.update_requests(sequencer, self.requests.iter().any(is_admission));
        if now >= self.ack_at || self.has_urgent_acks(sequencer, streams) {
            self.ack_at = now + ACK_INTERVAL;
            let mut acks = Vec::new();
            // A suspended daemon that is current repeats its position, so that an idle cluster does not count it as stalled.
            let is_due = |stream: &DaemonStream| stream.has_unreported_progress() || stream.healthy_since.is_some();
            for stream in
                streams.as_mut_slice().iter_mut().filter(|stream| is_due(stream) && is_reportable(stream, sequencer))
            {
                let consumed_position = stream.channel.watermark.consumed_position.get();
                acks.push((stream.attachment.slot, stream.report_progress(), consumed_position));
            }
            records.extend(ControlRecord::from_acks(&acks));
        }
        records
    }
}

/// A stream without outstanding items acknowledges by itself. For a suspended daemon that would be false progress,
/// so its stream counts only once the daemon has answered on it. Nor does it count while its records are lost, so that
/// another member can take it over.
fn is_reportable(stream: &DaemonStream, sequencer: &Sequencer) -> bool {
    (stream.channel.heard_at.is_some() && !stream.are_records_lost)
        || !sequencer.suspended_daemons.contains(stream.attachment.slot)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::record::StateChange;
    use crate::format::status::DemotionReason::{Lagging, Retired};

    #[test]
    fn waiting_demotion_discards_only_one_with_the_same_reason() {
        let mut queue = ControlRecordQueue::default();
        for (reason, expected_count) in [(Retired, 1), (Lagging, 2), (Retired, 2)] {
            queue.queue_request(ControlRecord::ChangeState(StateChange::Demote(reason), Vec::new()));
            assert_eq!(queue.requests.len(), expected_count, "reason = {reason:?}");
        }
    }
}
