//! Brings a learner up to date.
//!
//! One channel from the leader carries the groups, the rest of the sequencer and then the retained items. The entries after that
//! snapshot come from the members that create them, and all members repair them, so that the leader's link does not have
//! to carry the whole log a second time. See `journal/member-replacement.md`.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::LeaderState;
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::checked_frame::write_message;
use crate::format::datagram::Kind;
use crate::format::messages::transfer::{MAX_STEP_BYTES, TransferMessage};
use crate::format::ring_config::{Peer, RingConfig};
use crate::format::timeouts::Timeouts;
use crate::ring::Ring;
use crate::transport::channel::Channel;
use crate::transport::context::Context;

const STATE_CHUNK_BYTES: usize = 64 << 10;
/// A part can be empty, so its size does not bound the items that a step examines.
const MAX_STEP_ITEM_PART_COUNT: usize = 16;
/// The export waits while every learner has this much of it left to load. A snapshot waits behind it, and the learner
/// must then repair the entries that have arrived meanwhile.
const MAX_GROUP_BACKLOG_BYTES: usize = 512 << 10;

/// The small part of the replicated state. A transfer reads the items from the live store, and gets the groups through
/// [`poll_export`].
pub(super) struct Snapshot {
    parts: VecDeque<TransferMessage>,
    applied_seq: u64,
    position: u64,
    pub byte_count: usize,
}

impl Snapshot {
    pub fn new(context: &Context, ring: &Ring, leader: &mut LeaderState) -> Self {
        let LeaderState { sequencer, store, applied_seq, entry_offset, list_new_voter_times, .. } = leader;
        let stall_times = leader.progress_tracker.list_stall_times(context, sequencer);
        let state = Bytes::from(sequencer.encode_snapshot());
        let (applied_seq, entry_offset) = (*applied_seq, *entry_offset);
        let start = TransferMessage::Start { config: ring.config.clone(), applied_seq, round_trip: ring.round_trip };
        let chunks = state.chunks(STATE_CHUNK_BYTES).map(|chunk| TransferMessage::StateChunk(state.slice_ref(chunk)));
        let new_voter_times = list_new_voter_times(context);
        let end = TransferMessage::StateEnd { entry_offset, new_voter_times, stall_times };
        Self {
            parts: [start].into_iter().chain(chunks).chain([end]).collect(),
            applied_seq,
            position: sequencer.position,
            byte_count: state.len() + store.archive.get_byte_count(),
        }
    }
}

/// A [`TransferMessage::Checkpoint`] that the learner has not consumed.
struct Checkpoint {
    end_offset: u64,
    seq: u64,
    written_at: Time,
    /// Whether its consumption shows that the learner keeps up.
    is_conclusive: bool,
}

/// The leader's end.
pub(super) struct Transfer {
    pub learner: Peer,
    pub slot: Slot,
    pub channel: Channel,
    pub started_at: Time,
    /// When the learner last acknowledged a part of the snapshot.
    pub progress_at: Option<Time>,
    /// The offset that it had acknowledged then, and the end of the snapshot's parts in the channel.
    snapshot_offsets: Range<u64>,
    /// What remains of the snapshot before the items.
    parts: VecDeque<TransferMessage>,
    /// Whether the learner has been suspended or demoted before.
    has_failed: bool,
    /// The positions of the snapshot's items that are not yet written: after `start`, up to `end`. Those that are
    /// acknowledged meanwhile are omitted, but the learner applies the same acknowledgements before it serves any daemon.
    item_positions: Option<Range<u64>>,
    checkpoint: Option<Checkpoint>,
    next_checkpoint_at: Time,
    /// A learner that has failed before must show that it receives entries, by applying one beyond its snapshot.
    min_ready_seq: u64,
    /// How long the learner took for the last checkpoint after the whole snapshot.
    checkpoint_delay: Option<Duration>,
    /// The members' logs keep the entries after this one. It is `None` while only groups are sent, before the snapshot.
    pub consumed_seq: Option<u64>,
}

impl Transfer {
    pub fn new(now: Time, learner: Peer, slot: Slot, number: u64, has_failed: bool) -> Self {
        Self {
            learner,
            slot,
            channel: Channel::new(Kind::TransferDown, learner.address, learner.incarnation, number),
            started_at: now,
            progress_at: None,
            snapshot_offsets: 0..0,
            parts: VecDeque::new(),
            has_failed,
            item_positions: Some(0..0),
            checkpoint: None,
            next_checkpoint_at: now,
            min_ready_seq: 0,
            checkpoint_delay: None,
            consumed_seq: None,
        }
    }

    fn add_snapshot(&mut self, snapshot: &Snapshot) {
        self.parts.extend(snapshot.parts.iter().cloned());
        self.item_positions = Some(0..snapshot.position);
        self.min_ready_seq = snapshot.applied_seq + u64::from(self.has_failed);
        self.consumed_seq = Some(snapshot.applied_seq);
    }

    /// Tells the learner of the next ring. A snapshot that has yet to be taken states that itself.
    pub fn begin_epoch(&mut self, config: &RingConfig) {
        if self.consumed_seq.is_some() {
            self.parts.push_back(TransferMessage::Config(config.clone()));
        }
    }

    /// The size of the groups that the learner has yet to load.
    fn count_unloaded_bytes(&self) -> usize {
        let unwritten =
            self.parts.iter().map(|part| if let TransferMessage::Groups(chunk) = part { chunk.len() } else { 0 });
        unwritten.sum::<usize>() + self.channel.sender.get_unconsumed_bytes()
    }

    /// The age of the checkpoint that the learner has yet to reach.
    pub fn get_lag(&self, now: Time) -> Duration {
        self.checkpoint.as_ref().map_or(Duration::ZERO, |checkpoint| now - checkpoint.written_at)
    }

    /// Whether the learner has the snapshot, and applies committed entries within `max_lag`.
    pub fn is_ready(&self, now: Time, max_lag: Duration) -> bool {
        self.checkpoint_delay.is_some_and(|delay| delay.max(self.get_lag(now)) <= max_lag)
    }

    /// Whether the learner's path alone has long been too slow for it to be ready within `max_lag`.
    pub fn is_too_distant(&self, context: &Context, max_lag: Duration) -> bool {
        !self.channel.sender.reports_queue_delay
            && self.channel.sender.round_trip.get_min() > max_lag
            && context.now - self.started_at > context.get_duration(Timeouts::MAX_LEARNER_SILENCE)
    }

    /// Returns the shortest round trip to the learner once the transfer is older than `MAX_LEARNER_SILENCE`, and else 0.
    pub fn get_overdue_round_trip(&self, context: &Context) -> Duration {
        let is_overdue = context.now - self.started_at > context.get_duration(Timeouts::MAX_LEARNER_SILENCE);
        if is_overdue { self.channel.sender.round_trip.get_min() } else { Duration::ZERO }
    }

    pub fn get_in_flight_bytes(&self) -> u64 {
        self.channel.sender.sent_offset - self.channel.sender.acked_offset
    }

    /// How long the learner has left data unanswered.
    pub fn get_silence(&self, now: Time) -> Duration {
        self.channel.sender.get_unanswered_since().map_or(Duration::ZERO, |since| now - since)
    }

    /// Without `has_link_capacity`, only a checkpoint that follows no unsent data is sent.
    pub fn poll_output(&mut self, context: &mut Context, ring: &Ring, leader: &LeaderState, has_link_capacity: bool) {
        let acked_offset = self.channel.sender.acked_offset.min(self.snapshot_offsets.end);
        if acked_offset > self.snapshot_offsets.start {
            (self.snapshot_offsets.start, self.progress_at) = (acked_offset, Some(context.now));
        }
        if has_link_capacity && self.item_positions.is_some() {
            self.write_snapshot(leader);
            self.snapshot_offsets.end = self.channel.sender.get_end_offset();
        }
        while self.item_positions.is_none()
            && !self.parts.is_empty()
            && let Some(output) = self.channel.sender.reserve_frame()
        {
            self.parts.pop_front().inspect(|part| write_message(output, part));
        }
        let has_unsent_data = self.channel.sender.sent_offset < self.channel.sender.get_end_offset();
        self.poll_checkpoint(context, ring);
        if has_link_capacity || !has_unsent_data {
            self.channel.send_data(context);
        }
        self.channel.poll_timers(context);
    }

    fn write_snapshot(&mut self, leader: &LeaderState) {
        let Some(positions) = &mut self.item_positions else { return };
        let (sender, mut item_part_count) = (&mut self.channel.sender, 0);
        while sender.get_end_offset() - sender.sent_offset < MAX_STEP_BYTES as u64
            && item_part_count < MAX_STEP_ITEM_PART_COUNT
            && (self.consumed_seq.is_some() || !self.parts.is_empty())
            && let Some(output) = sender.reserve_frame()
        {
            if let Some(part) = self.parts.pop_front() {
                write_message(output, &part);
            } else if let Some(items) = leader.store.export_items(leader.sequencer, positions) {
                write_message(output, &TransferMessage::Items(items));
                item_part_count += 1;
            } else {
                write_message(output, &TransferMessage::ItemsEnd);
                (self.item_positions, self.next_checkpoint_at) = (None, Time(0));
                return;
            }
        }
    }

    fn poll_checkpoint(&mut self, context: &mut Context, ring: &Ring) {
        let (now, sender) = (context.now, &mut self.channel.sender);
        if let Some(checkpoint) = self.checkpoint.take_if(|checkpoint| checkpoint.end_offset <= sender.consumed_offset)
        {
            self.consumed_seq = Some(checkpoint.seq);
            self.checkpoint_delay = checkpoint.is_conclusive.then(|| now - checkpoint.written_at);
        }
        if self.parts.is_empty()
            && self.consumed_seq.is_some()
            && self.checkpoint.is_none()
            && context.check_deadline(self.next_checkpoint_at)
            && let Some(output) = sender.reserve_frame()
        {
            let seq = ring.commit_seq;
            // In an idle ring there is no entry to wait for.
            let is_conclusive = self.item_positions.is_none() && (seq >= self.min_ready_seq || seq >= ring.log.aru);
            write_message(output, &TransferMessage::Checkpoint(seq));
            self.checkpoint =
                Some(Checkpoint { end_offset: sender.get_end_offset(), seq, written_at: now, is_conclusive });
            self.next_checkpoint_at = now + context.get_duration(Timeouts::LEARNER_CHECKPOINT_INTERVAL);
        }
    }
}

/// Continues the export at the pace of the fastest learner. Each learner gets its snapshot once it has nearly loaded the
/// present table. An export that would never end at that pace runs ahead of all. Returns the size of the new chunks.
pub(super) fn poll_export(
    context: &mut Context,
    ring: &Ring,
    leader: &mut LeaderState,
    transfers: &mut [Transfer],
) -> usize {
    let waiting = transfers.iter_mut().filter(|transfer| transfer.consumed_seq.is_none());
    let is_diverging = leader.sequencer.is_export_diverging();
    let has_loaded = |transfer: &Transfer| is_diverging || transfer.count_unloaded_bytes() < MAX_GROUP_BACKLOG_BYTES;
    let waiting = Vec::from_iter(waiting.map(|transfer| (has_loaded(transfer), transfer)));
    if waiting.is_empty() {
        leader.sequencer.end_export();
    }
    if !waiting.iter().any(|&(has_loaded, _)| has_loaded) {
        return 0;
    }
    let (chunks, is_current) = leader.sequencer.continue_export();
    let snapshot = is_current.then(|| Snapshot::new(context, ring, leader));
    for (has_loaded, transfer) in waiting {
        transfer.parts.extend(chunks.iter().cloned().map(TransferMessage::Groups));
        snapshot.iter().filter(|_| has_loaded).for_each(|snapshot| transfer.add_snapshot(snapshot));
    }
    context.wake_now();
    chunks.iter().map(Bytes::len).sum()
}
