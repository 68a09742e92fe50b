//! Brings a learner up to date.
//!
//! One channel from the leader carries the groups, the rest of the sequencer and then the retained items. The entries after that
//! snapshot come from the members that create them, and all members repair them, so that the leader's link does not have
//! to carry the whole log a second time. See `journal/member-replacement.md`.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use ordercast_wire::frame::peek_frame;
use serde::{Deserialize, Serialize};

use super::incremental_drop::IncrementalDrop;
use super::lease::NewVoters;
use super::{ReplicatedState, Upstream};
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::base::delay_estimator::DelayEstimator;
use crate::controller::failure_detector::ProgressTracker;
use crate::format::checked_frame::{decode_message, write_message};
use crate::format::datagram::{Kind, Malformed};
use crate::format::host_list::HostList;
use crate::format::item::Item;
use crate::format::ring_config::{Peer, RingConfig};
use crate::format::timeouts::Timeouts;
use crate::replication::stream::{Archive, ItemStore};
use crate::ring::Ring;
use crate::sequencer::Sequencer;
use crate::transport::channel::Channel;
use crate::transport::context::Context;

const STATE_CHUNK_BYTES: usize = 64 << 10;
/// Bytes that either end handles in one poll.
const MAX_STEP_BYTES: usize = 256 << 10;
/// What each byte of groups counts against that, because each group takes several allocations.
const GROUP_COST_FACTOR: usize = 8;
/// The export waits while every learner has this much of it left to load.
const MAX_GROUP_BACKLOG_BYTES: usize = 1 << 20;

/// In the order of the channel.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Part {
    /// A chunk of the sequencer's export.
    Groups(Bytes),
    Start {
        config: RingConfig,
        applied_seq: u64,
        round_trip: DelayEstimator,
    },
    /// Part of the encoded sequencer.
    StateChunk(Bytes),
    /// The learner now applies entries.
    StateEnd {
        entry_offset: usize,
        new_voter_times: Vec<(Slot, Duration, bool)>,
        /// See [`ProgressTracker::list_stall_times`].
        stall_times: Vec<(Slot, Duration)>,
    },
    Item(Item),
    ItemsEnd,
    /// Anywhere after `StateEnd`: a committed `seq`. The learner consumes this part once it has applied that entry.
    Checkpoint(u64),
}

/// Transfers are numbered by the leader's epoch, then by a counter.
pub(crate) fn get_first_transfer_number(epoch: u32) -> u64 {
    u64::from(epoch) << 32
}

/// The small part of a [`ReplicatedState`]. A transfer reads the items from the live store, and gets the groups through
/// [`poll_export`].
pub(crate) struct Snapshot {
    parts: VecDeque<Part>,
    applied_seq: u64,
    position: u64,
    pub byte_count: usize,
}

impl Snapshot {
    pub fn new(context: &Context, ring: &Ring, upstream: &mut Upstream) -> Self {
        let ReplicatedState { sequencer, store, applied_seq, entry_offset, new_voters, .. } = &upstream.replicated;
        let stall_times = upstream.leaf_detector.progress_tracker.list_stall_times(context.now, sequencer);
        let state = Bytes::from(sequencer.encode_snapshot());
        let (applied_seq, entry_offset) = (*applied_seq, *entry_offset);
        let start = Part::Start { config: ring.config.clone(), applied_seq, round_trip: ring.round_trip };
        let chunks = state.chunks(STATE_CHUNK_BYTES).map(|chunk| Part::StateChunk(state.slice_ref(chunk)));
        let new_voter_times = new_voters.list_remaining_times(context);
        let end = Part::StateEnd { entry_offset, new_voter_times, stall_times };
        Self {
            parts: [start].into_iter().chain(chunks).chain([end]).collect(),
            applied_seq,
            position: sequencer.position,
            byte_count: state.len() + store.archive.get_byte_count(),
        }
    }
}

/// A [`Part::Checkpoint`] that the learner has not consumed.
struct Checkpoint {
    end_offset: u64,
    seq: u64,
    written_at: Time,
    /// Whether its consumption shows that the learner keeps up.
    is_conclusive: bool,
}

/// The leader's end.
pub(crate) struct Transfer {
    pub learner: Peer,
    pub slot: Slot,
    pub channel: Channel,
    pub started_at: Time,
    /// When the learner last acknowledged a part of the snapshot.
    pub progress_at: Option<Time>,
    /// The offset that it had acknowledged then, and the end of the snapshot's parts in the channel.
    snapshot_offsets: Range<u64>,
    /// What remains of the snapshot before the items.
    parts: VecDeque<Part>,
    /// Whether the learner has been suspended or demoted before.
    has_failed: bool,
    /// The positions of the snapshot's items that are not yet written: after `start`, up to `end`. The store may free
    /// or archive some meanwhile, but the learner applies the same acknowledgements before it serves any daemon.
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

    /// The size of the groups that the learner has yet to load.
    fn count_unloaded_bytes(&self) -> usize {
        let unwritten = self.parts.iter().map(|part| if let Part::Groups(chunk) = part { chunk.len() } else { 0 });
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
    pub fn poll_output(&mut self, context: &mut Context, ring: &Ring, store: &ItemStore, has_link_capacity: bool) {
        let acked_offset = self.channel.sender.acked_offset.min(self.snapshot_offsets.end);
        if acked_offset > self.snapshot_offsets.start {
            (self.snapshot_offsets.start, self.progress_at) = (acked_offset, Some(context.now));
        }
        if has_link_capacity && self.item_positions.is_some() {
            self.write_snapshot(store);
            self.snapshot_offsets.end = self.channel.sender.get_end_offset();
        }
        let has_unsent_data = self.channel.sender.sent_offset < self.channel.sender.get_end_offset();
        self.poll_checkpoint(context, ring);
        if has_link_capacity || !has_unsent_data {
            self.channel.send_data(context);
        }
        self.channel.poll_timers(context);
    }

    fn write_snapshot(&mut self, store: &ItemStore) {
        let Some(positions) = &mut self.item_positions else { return };
        let (sender, end_position) = (&mut self.channel.sender, positions.end);
        let mut items = store.iterate_after(positions.start).take_while(|item| item.position <= end_position);
        while sender.get_end_offset() - sender.sent_offset < MAX_STEP_BYTES as u64
            && (self.consumed_seq.is_some() || !self.parts.is_empty())
            && let Some(output) = sender.reserve_frame()
        {
            if let Some(part) = self.parts.pop_front() {
                write_message(output, &part);
            } else if let Some(item) = items.next() {
                write_message(output, &Part::Item(item.clone()));
                positions.start = item.position;
            } else {
                write_message(output, &Part::ItemsEnd);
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
            write_message(output, &Part::Checkpoint(seq));
            self.checkpoint =
                Some(Checkpoint { end_offset: sender.get_end_offset(), seq, written_at: now, is_conclusive });
            self.next_checkpoint_at = now + context.get_duration(Timeouts::LEARNER_CHECKPOINT_INTERVAL);
        }
    }
}

/// Continues the export at the pace of the fastest learner. Each learner gets its snapshot once it has nearly loaded the
/// present table. An export that would never end at that pace runs ahead of all. Returns the size of the new chunks.
pub(crate) fn poll_export(
    context: &mut Context,
    ring: &Ring,
    upstream: &mut Upstream,
    transfers: &mut [Transfer],
) -> usize {
    let replicated = &mut upstream.replicated;
    let waiting = transfers.iter_mut().filter(|transfer| transfer.consumed_seq.is_none());
    let is_diverging = replicated.sequencer.is_export_diverging();
    let has_loaded = |transfer: &Transfer| is_diverging || transfer.count_unloaded_bytes() < MAX_GROUP_BACKLOG_BYTES;
    let waiting = Vec::from_iter(waiting.map(|transfer| (has_loaded(transfer), transfer)));
    if waiting.is_empty() {
        replicated.sequencer.end_export();
    }
    if !waiting.iter().any(|&(has_loaded, _)| has_loaded) {
        return 0;
    }
    let (chunks, is_current) = replicated.sequencer.continue_export();
    let snapshot = is_current.then(|| Snapshot::new(context, ring, upstream));
    for (has_loaded, transfer) in waiting {
        transfer.parts.extend(chunks.iter().cloned().map(Part::Groups));
        snapshot.iter().filter(|_| has_loaded).for_each(|snapshot| transfer.add_snapshot(snapshot));
    }
    context.wake_now();
    chunks.iter().map(Bytes::len).sum()
}

/// The learner's end.
pub(super) struct Learner {
    pub channel: Channel,
    /// Present from [`Part::Start`].
    pub ring: Option<Ring>,
    /// The last entry that the snapshot includes.
    snapshot_seq: u64,
    state: Vec<u8>,
    /// Only holds the groups until the rest has arrived.
    importer: Sequencer,
    /// Present after [`Part::StateEnd`].
    replicated: Option<ReplicatedState>,
    /// The snapshot's items, until all have arrived.
    older_items: Option<Archive>,
}

impl Learner {
    pub fn new(leader: SocketAddr, incarnation: u64, number: u64, hash_seed: Option<u64>) -> Self {
        Self {
            channel: Channel::new(Kind::TransferUp, leader, incarnation, number),
            ring: None,
            snapshot_seq: 0,
            state: Vec::new(),
            importer: Sequencer::new(0, 0, HostList::default()).with_hash_seed(hash_seed),
            replicated: None,
            older_items: Some(Archive::default()),
        }
    }

    pub fn poll_output(&mut self, context: &mut Context) -> Result<(), Malformed> {
        let mut step_bytes = 0;
        while let Some(frame) = peek_frame(self.channel.receiver.get_readable()) {
            if step_bytes >= MAX_STEP_BYTES {
                context.wake_now();
                break;
            }
            let frame_bytes = frame.len();
            let part = decode_message(frame).inspect_err(|_| context.counters.malformed_datagram_count += 1)?;
            let cost_factor = if matches!(part, Part::Groups(_)) { GROUP_COST_FACTOR } else { 1 };
            if !self.load_part(context, part)? {
                break;
            }
            self.channel.consume(context.now, frame_bytes);
            step_bytes += frame_bytes * cost_factor;
        }
        self.follow_log(context);
        if self.replicated.as_ref().is_some_and(|replicated| replicated.has_corrupt_record) {
            return Err(Malformed);
        }
        self.channel.poll_timers(context);
        Ok(())
    }

    fn follow_log(&mut self, context: &mut Context) {
        let Some(ring) = &mut self.ring else { return };
        // The leader abandons a transfer silently. The answers to further requests could fill this daemon's downlink.
        let leader_silence = context.now - self.channel.heard_at.unwrap_or_default();
        if leader_silence <= context.get_duration(Timeouts::MAX_LEARNER_SILENCE) {
            ring.poll_repair(context, context.get_max_retry_interval());
        }
        if let Some(replicated) =
            self.replicated.as_mut().filter(|replicated| replicated.applied_seq < ring.get_deliverable_seq())
        {
            replicated.apply_entries(context, ring, MAX_STEP_BYTES, |_, _, _| {});
            replicated.release_items(context, |_| false);
            replicated.sequencer.effects.changes.clear();
            replicated.store.archive.freed_payloads.clear();
            ring.trim_log(replicated.applied_seq, !replicated.sequencer.replicas.followers.is_empty());
            if !self.channel.receiver.get_readable().is_empty() {
                context.wake_now();
            }
        }
    }

    /// Returns the state of a member, if the whole snapshot has arrived.
    pub fn take_replica(&mut self) -> Option<(Ring, ReplicatedState)> {
        self.older_items.is_none().then(|| self.ring.take().zip(self.replicated.take()))?
    }

    pub fn discard_state(self, incremental_drop: &mut IncrementalDrop) {
        incremental_drop.add_state(Some(self.importer), ItemStore::from_archive(self.older_items.unwrap_or_default()));
        if let Some(replicated) = self.replicated {
            incremental_drop.add_state(Some(replicated.sequencer), replicated.store);
        }
    }

    /// Returns whether the part is done, or else must be loaded again later.
    fn load_part(&mut self, context: &mut Context, part: Part) -> Result<bool, Malformed> {
        match part {
            Part::Start { .. } if self.ring.is_some() || self.replicated.is_some() => return Err(Malformed),
            Part::Start { config, applied_seq, round_trip } => {
                self.snapshot_seq = applied_seq;
                self.ring = Some(Ring::create_learner(context.now, config, applied_seq, round_trip));
            }
            Part::StateChunk(chunk) => self.state.extend_from_slice(&chunk),
            Part::Groups(chunk) => self.importer.import_groups(&chunk)?,
            Part::StateEnd { entry_offset, new_voter_times, stall_times } => {
                let (state, versions) = (std::mem::take(&mut self.state), context.config.tuning.supported_versions);
                let mut sequencer = Sequencer::decode_snapshot(&state, versions)?;
                sequencer.take_groups(&mut self.importer)?;
                let new_voters = NewVoters::from_remaining_times(context, &new_voter_times);
                let progress_tracker = ProgressTracker::from_stall_times(context.now, &sequencer, &stall_times);
                let replicated = ReplicatedState::new(sequencer, self.snapshot_seq, entry_offset, new_voters);
                self.replicated = Some(ReplicatedState { progress_tracker, ..replicated });
            }
            Part::Item(item) => self.older_items.as_mut().ok_or(Malformed)?.push_item(item, false),
            Part::ItemsEnd => {
                let store = &mut self.replicated.as_mut().ok_or(Malformed)?.store;
                store.archive.prepend_archive(self.older_items.take().ok_or(Malformed)?);
            }
            Part::Checkpoint(seq) => {
                self.ring.as_mut().ok_or(Malformed)?.handle_progress(context.now, 0, seq);
                return Ok(self.replicated.as_ref().ok_or(Malformed)?.applied_seq >= seq);
            }
        }
        Ok(true)
    }
}
