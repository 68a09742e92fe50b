//! A feeder's end of the feed to one follower, and its rules for demoting that follower.

use std::collections::VecDeque;
use std::time::Duration;

use ordercast_wire::frame::peek_frame;

use super::records::RecordQueue;
use super::{ControlRecords, DownMessage, FeedReport, FeedStatus, RECORD_WINDOW_BYTES, UpMessage};
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::base::peak_delay::PeakDelay;
use crate::format::checked_frame::{decode_message, write_message};
use crate::format::datagram::{Kind, Malformed};
use crate::format::messages::change_requests::{ChangeKind, ChangeRequests};
use crate::format::messages::load::Load;
use crate::format::record::{Attachment, StateChange};
use crate::format::status::{DemotionReason, SuspensionReason};
use crate::format::timeouts::Timeouts;
use crate::ring::{Ring, RingConditions, compute_jitter_margin};
use crate::sequencer::{Feed, Sequencer};
use crate::transport::channel::Channel;
use crate::transport::context::Context;
use crate::transport::silence_history::SilenceHistory;

/// In silence limits: how long a follower may send no report, and how far it may lag.
const LAG_LIMIT_COUNT: u32 = 3;

pub(super) struct FollowerFeed {
    pub channel: Channel,
    slot: Slot,
    /// See [`Feed::is_suspect`].
    is_suspect: bool,
    opened_at: Time,
    peak_delay: PeakDelay,
    silence_history: SilenceHistory,
    jitter_margin: Duration,
    /// Whether the last assessment has found a silence that is well below its limit, but unusual.
    needs_relief: bool,
    /// The last entry that the follower has or is being sent. `None` until it has stated that.
    sent_seq: Option<u64>,
    /// Whether the next entry has left this replica's log.
    is_entry_missing: bool,
    sent_epoch: u32,
    /// The last status in the channel, with its `taken_bytes` and its time.
    sent_status: Option<(FeedStatus, u64, Time)>,
    heartbeat_at: Time,
    pub records: RecordQueue,
    pub report: FeedReport,
    reported_at: Option<Time>,
    /// The age of the oldest entry that the follower had not applied, when that report arrived.
    reported_lag: Duration,
    /// Until when a lag of many other daemons explains that of this follower.
    many_lagging_until: Time,
    /// Entries that the follower has not reported as applied, each with the time at which this replica applied it. They
    /// are a status interval apart, and the follower's demotion bounds their number.
    checkpoints: VecDeque<(u64, Time)>,
    /// An offset in the feed that the follower has not consumed, and since when it has been queued.
    offset_checkpoint: Option<(u64, Time)>,
}

impl FollowerFeed {
    pub fn new(now: Time, sequencer: &Sequencer, slot: Slot, feed: Feed) -> Self {
        let identity = &sequencer.get_daemon(slot).identity;
        Self {
            channel: Channel::new(Kind::FeedDown, identity.address, identity.incarnation, feed.number),
            slot,
            is_suspect: feed.is_suspect,
            opened_at: now,
            peak_delay: PeakDelay::default(),
            silence_history: SilenceHistory::default(),
            jitter_margin: Duration::ZERO,
            needs_relief: false,
            sent_seq: None,
            is_entry_missing: false,
            sent_epoch: 0,
            sent_status: None,
            heartbeat_at: now,
            records: RecordQueue::default(),
            report: FeedReport::default(),
            reported_at: None,
            reported_lag: Duration::ZERO,
            many_lagging_until: now,
            checkpoints: VecDeque::new(),
            offset_checkpoint: None,
        }
    }

    pub fn receive_messages(
        &mut self,
        context: &Context,
        control_records: &mut ControlRecords,
    ) -> Result<(), Malformed> {
        let now = context.now;
        while let Some(frame) = peek_frame(self.channel.receiver.get_readable()) {
            match decode_message(frame)? {
                UpMessage::Follow(seq) => self.sent_seq = Some(seq),
                UpMessage::ClientRecords(run) => self.records.add_run(&run)?,
                UpMessage::ControlRecords(records) => {
                    records.into_iter().for_each(|record| control_records.add_record(record))
                }
                UpMessage::Report(report) => {
                    self.checkpoints.drain(..self.checkpoints.partition_point(|&(seq, _)| seq <= report.applied_seq));
                    (self.report, self.reported_at, self.reported_lag) = (report, Some(now), self.get_lag(context));
                }
            }
            self.channel.consume(now, frame.len());
        }
        Ok(())
    }

    pub fn send_messages(
        &mut self,
        context: &mut Context,
        ring: &Ring,
        (applied_seq, verified_seq): (u64, u64),
        status: &FeedStatus,
    ) {
        context.record_contact(&self.channel);
        if self.sent_epoch < ring.config.epoch {
            self.sent_epoch = ring.config.epoch;
            write_message(self.channel.sender.get_tail(), &DownMessage::Config(ring.config.clone()));
        }
        while let Some(seq) = self.sent_seq.map(|seq| seq + 1).filter(|&seq| seq <= verified_seq)
            && let Some(output) = self.channel.sender.reserve_frame()
        {
            let Some(entry) = ring.log.get_entry(seq) else {
                self.is_entry_missing = true;
                break;
            };
            write_message(output, &DownMessage::Entry(seq, entry));
            self.sent_seq = Some(seq);
        }
        let interval = context.get_duration(Timeouts::STATUS_INTERVAL);
        if applied_seq > self.report.applied_seq
            && self.checkpoints.back().is_none_or(|&(seq, since)| seq < applied_seq && context.now - since >= interval)
        {
            self.checkpoints.push_back((applied_seq, context.now));
        }
        let end_offset = self.channel.sender.get_end_offset();
        let consumed_offset = end_offset - self.channel.sender.get_unconsumed_bytes() as u64;
        if let Some((_, queued_at)) = self.offset_checkpoint.take_if(|(offset, _)| *offset <= consumed_offset) {
            self.peak_delay.record_delay(context.now, self.get_age(context, Some(queued_at)));
        }
        if end_offset > consumed_offset {
            self.offset_checkpoint.get_or_insert((end_offset, context.now));
        }
        if self.is_status_due(context, status)
            && let Some(output) = self.channel.sender.reserve_frame()
        {
            let conditions =
                RingConditions { own_path_delay: self.peak_delay.get_delay(context.now), ..status.conditions };
            let taken_bytes = self.records.get_taken_bytes();
            write_message(output, &DownMessage::Status(FeedStatus { conditions, ..*status }, taken_bytes));
            self.sent_status = Some((*status, taken_bytes, context.now));
            context.wake_at(context.now + context.get_duration(Timeouts::IDLE_STATUS_INTERVAL));
        }
        self.channel.poll_batches(context, context.get_batch_interval(1));
        // Its answer is short, so it passes a path that loses the acknowledgements in longer datagrams.
        if self
            .channel
            .sender
            .get_unanswered_since()
            .is_some_and(|since| context.now - since > context.get_duration(Timeouts::FEED_HEARTBEAT_DELAY))
            && context.check_interval(&mut self.heartbeat_at, context.get_duration(Timeouts::HEARTBEAT_INTERVAL))
        {
            self.channel.send_heartbeat(context);
        }
    }

    /// The status is also the heartbeat of an idle feed.
    fn is_status_due(&self, context: &mut Context, status: &FeedStatus) -> bool {
        let Some((sent, taken_bytes, sent_at)) = self.sent_status else { return true };
        let get_backpressure =
            |status: &FeedStatus| status.conditions.load.map(|load| (load.is_memory_full(), load.is_delivery_behind));
        sent.lease_round != status.lease_round
            || get_backpressure(&sent) != get_backpressure(status)
            || self.records.get_taken_bytes() > taken_bytes + RECORD_WINDOW_BYTES / 8
            || (sent.visit_count != status.visit_count
                && context.check_deadline(sent_at + context.get_duration(Timeouts::STATUS_INTERVAL)))
            || context.check_deadline(sent_at + context.get_duration(Timeouts::IDLE_STATUS_INTERVAL))
    }

    fn get_age(&self, context: &Context, time: Option<Time>) -> Duration {
        context.measure_detector_time(time.unwrap_or(self.opened_at))
    }

    fn get_lag(&self, context: &Context) -> Duration {
        self.checkpoints.front().map_or(Duration::ZERO, |&(_, since)| context.measure_detector_time(since))
    }

    /// How long the follower has left data unanswered. A status is always due soon.
    fn measure_silence(&self, context: &Context, is_link_busy: bool) -> Duration {
        let unanswered_time =
            context.measure_silence(self.channel.sender.get_unanswered_since().unwrap_or(context.now));
        let silence = unanswered_time.min(context.measure_silence(self.channel.heard_at.unwrap_or(self.opened_at)));
        // A daemon that answers but has never reported may only lack the state of a replica.
        if self.reported_at.is_none() || is_link_busy {
            return silence;
        }
        // One that sends but receives nothing counts as silent too.
        silence.max(unanswered_time.saturating_sub(self.peak_delay.get_delay(context.now)))
    }

    /// How long the follower has sent nothing although it had data, while other daemons have answered this feeder.
    fn measure_sole_silence(&self, context: &Context) -> Duration {
        let since = self.channel.sender.get_unanswered_since().zip(self.channel.heard_at);
        since.map_or(Duration::ZERO, |(since, heard_at)| context.measure_contact_time(since.max(heard_at)))
    }

    pub fn find_relief(&self, sequencer: &Sequencer) -> Option<Attachment> {
        (self.needs_relief && sequencer.can_relieve_follower(self.slot)).then(|| sequencer.get_attachment(self.slot))
    }

    fn is_report_current(&self, context: &Context, conditions: &RingConditions) -> bool {
        self.reported_at.is_some_and(|time| !conditions.is_stall(context, context.now - time))
    }

    /// Returns the demotion of a follower that can never apply the next entry.
    pub fn find_failure(&self, context: &Context, conditions: &RingConditions) -> Option<(DemotionReason, Slot)> {
        // A daemon that has lost its snapshot answers, but acknowledges nothing.
        let is_stateless = self.channel.heard_at.is_some() && self.channel.sender.acked_offset == 0;
        if is_stateless && self.get_age(context, None) > conditions.silence_limit {
            return Some((DemotionReason::Unresponsive, self.slot));
        }
        self.is_entry_missing.then_some((DemotionReason::Lagging, self.slot))
    }

    pub fn assess_follower(
        &mut self,
        context: &Context,
        sequencer: &Sequencer,
        conditions: &RingConditions,
        is_link_busy: bool,
    ) -> ChangeRequests {
        let mut requests = ChangeRequests::default();
        if self.is_report_current(context, conditions) {
            requests = self.report.requests.clone();
        }
        let silence = self.measure_silence(context, is_link_busy);
        self.silence_history.record_sample(context, self.channel.heard_at, silence);
        let limit = conditions.compute_silence_limit(context, &self.channel, self.opened_at, self.is_suspect);
        let limit = limit.max(self.silence_history.get_min_limit(context));
        let max_lag = (LAG_LIMIT_COUNT * limit).max(context.get_duration(Timeouts::MAX_FOLLOWER_LAG));
        // The load omits the followers whose reports are late, and a new epoch has none at first.
        if let Some(mut load) = conditions.load {
            // The daemons behind this feed are late too, and do not excuse it.
            let own_load = self.measure_load(context, conditions);
            load.delays.remove_daemons(&own_load.delays);
            if load.are_many_lagging() {
                self.many_lagging_until = context.now + context.get_duration(Timeouts::CLUSTER_LAG_LIFETIME);
            }
            load.total_peak_delay_us = load.total_peak_delay_us.saturating_sub(own_load.total_peak_delay_us);
            let round_trip = self.channel.sender.round_trip.get_min();
            // After a relief, the moved daemons count twice and have no delays yet, which lowers the mean.
            let is_silent = silence > context.get_duration(Timeouts::RELIEF_SILENCE);
            let min_margin = if is_silent { self.jitter_margin } else { Duration::ZERO };
            self.jitter_margin = compute_jitter_margin(context, round_trip, load.get_mean_peak_delay()).max(min_margin);
        }
        let silence_limit = limit.max(context.get_duration(Timeouts::MIN_SILENCE_LIMIT) + self.jitter_margin);
        self.needs_relief = silence + context.get_duration(Timeouts::MIN_RELIEF_LEAD) < silence_limit
            && self.measure_sole_silence(context) > context.get_duration(Timeouts::RELIEF_SILENCE).max(limit / 2);
        // A report answers a status, which a stalled feed does not deliver.
        let report_age = self.get_age(context, self.reported_at);
        let is_stalled = self.reported_at.is_some()
            && self.offset_checkpoint.is_some_and(|(_, since)| context.measure_detector_time(since) > limit);
        let change = match () {
            _ if silence > silence_limit => StateChange::Suspend(SuspensionReason::Silent),
            _ if !is_stalled && report_age > LAG_LIMIT_COUNT * limit => {
                StateChange::Demote(DemotionReason::Unresponsive)
            }
            _ if report_age > max_lag
                || (self.get_lag(context) > max_lag && context.now >= self.many_lagging_until) =>
            {
                StateChange::Demote(DemotionReason::Lagging)
            }
            _ => {
                requests.is_imminent[ChangeKind::Suspend as usize] |= silence > silence_limit * 2 / 3;
                return requests;
            }
        };
        requests.due.push((change, sequencer.get_attachment(self.slot)));
        requests
    }

    /// A follower that has stopped reporting is about to be demoted, and must not delay the others until then.
    pub fn measure_load(&self, context: &Context, conditions: &RingConditions) -> Load {
        let mut load = self.report.load;
        // Each daemon behind this feed gets its items that much later.
        let peak_delay = self.peak_delay.get_delay(context.now).min(context.get_duration(Timeouts::MAX_PEAK_DELAY));
        let feed_delay_us = (peak_delay.as_micros() as u32).saturating_mul(load.daemon_count.into());
        load.total_peak_delay_us = load.total_peak_delay_us.max(feed_delay_us);
        let delay = self.reported_lag.saturating_sub(2 * self.channel.sender.round_trip.get_min());
        load.delays.raise_delays(context.measure_queue_delay(delay));
        match self.is_report_current(context, conditions) {
            true => load,
            false => Load { daemon_count: load.daemon_count, ..Load::default() },
        }
    }
}
