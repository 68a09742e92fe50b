//! The learner's end of a transfer: it builds the replicated state from the leader's snapshot.

use std::net::SocketAddr;

use ordercast_wire::frame::peek_frame;

use super::ReplicatedState;
use super::incremental_drop::IncrementalDrop;
use super::lease::NewVoters;
use crate::controller::failure_detector::ProgressTracker;
use crate::format::checked_frame::decode_message;
use crate::format::datagram::{Kind, Malformed};
use crate::format::host_list::HostList;
use crate::format::messages::transfer::{MAX_STEP_BYTES, TransferMessage, can_continue_transfers};
use crate::format::ring_config::RingConfig;
use crate::format::timeouts::Timeouts;
use crate::replication::stream::{Archive, ItemStore};
use crate::ring::Ring;
use crate::sequencer::{ConnectionKey, Sequencer};
use crate::transport::channel::Channel;
use crate::transport::context::Context;

/// What each byte of groups counts against that, because each group takes several allocations.
const GROUP_COST_FACTOR: usize = 8;

pub(super) struct Learner {
    pub channel: Channel,
    /// Present from [`TransferMessage::Start`].
    pub ring: Option<Ring>,
    /// The last entry that the snapshot includes.
    snapshot_seq: u64,
    state: Vec<u8>,
    /// Only holds the groups until the rest has arrived.
    importer: Sequencer,
    /// Present during [`TransferMessage::StateEnd`], with the first connection whose subscriptions are not indexed yet.
    decoded: Option<(Box<Sequencer>, ConnectionKey)>,
    /// Present after that.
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
            decoded: None,
            replicated: None,
            older_items: Some(Archive::default()),
        }
    }

    /// Returns the next ring, if the leader has stated one. The caller installs it, and polls again.
    pub fn poll_output(&mut self, context: &mut Context) -> Result<Option<RingConfig>, Malformed> {
        let mut step_bytes = 0;
        while let Some(frame) = peek_frame(self.channel.receiver.get_readable()) {
            if step_bytes >= MAX_STEP_BYTES {
                context.wake_now();
                break;
            }
            let frame_bytes = frame.len();
            let part = decode_message(frame).inspect_err(|_| context.counters.malformed_datagram_count += 1)?;
            if let TransferMessage::Config(config) = part {
                self.channel.consume(context.now, frame_bytes);
                context.wake_now();
                return Ok(Some(config));
            }
            let cost_factor = if matches!(part, TransferMessage::Groups(_)) { GROUP_COST_FACTOR } else { 1 };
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
        Ok(None)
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

    /// Follows the installation of a ring that omits this daemon. Returns whether the transfer can continue.
    pub fn continue_learning(&mut self, context: &Context) -> bool {
        let (version, leader) = (context.config.settings.protocol_version, self.channel.peer);
        let ring = self.ring.as_mut().filter(|ring| can_continue_transfers(version, leader, &ring.config));
        ring.map(Ring::resume_learning).is_some()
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

    /// Does one step, and returns the snapshot's sequencer after the last.
    fn load_state(&mut self, context: &Context) -> Result<Option<Sequencer>, Malformed> {
        let (mut sequencer, first_key) = match self.decoded.take() {
            Some(decoded) => decoded,
            None => {
                let (state, versions) = (std::mem::take(&mut self.state), context.config.tuning.supported_versions);
                (Box::new(Sequencer::decode_snapshot(&state, versions)?), ConnectionKey::default())
            }
        };
        if let Some(next_key) = sequencer.index_subscriptions(first_key) {
            self.decoded = Some((sequencer, next_key));
            return Ok(None);
        }
        sequencer.take_groups(&mut self.importer)?;
        Ok(Some(*sequencer))
    }

    /// Returns whether the part is done, or else must be loaded again later.
    fn load_part(&mut self, context: &mut Context, part: TransferMessage) -> Result<bool, Malformed> {
        match part {
            TransferMessage::Start { .. } if self.ring.is_some() || self.replicated.is_some() => return Err(Malformed),
            TransferMessage::Start { config, applied_seq, round_trip } => {
                self.snapshot_seq = applied_seq;
                self.ring = Some(Ring::create_learner(context.now, config, applied_seq, round_trip));
            }
            TransferMessage::StateChunk(chunk) => self.state.extend_from_slice(&chunk),
            TransferMessage::Groups(chunk) => self.importer.import_groups(&chunk)?,
            TransferMessage::StateEnd { entry_offset, new_voter_times, stall_times } => {
                let Some(sequencer) = self.load_state(context)? else {
                    context.wake_now();
                    return Ok(false);
                };
                let new_voters = NewVoters::from_remaining_times(context, &new_voter_times);
                let progress_tracker = ProgressTracker::from_stall_times(context.now, &sequencer, &stall_times);
                let replicated = ReplicatedState::new(sequencer, self.snapshot_seq, entry_offset, new_voters);
                self.replicated = Some(ReplicatedState { progress_tracker, ..replicated });
            }
            TransferMessage::Items(items) => self.older_items.as_mut().ok_or(Malformed)?.import_items(&items),
            TransferMessage::ItemsEnd => {
                let store = &mut self.replicated.as_mut().ok_or(Malformed)?.store;
                store.archive.prepend_archive(self.older_items.take().ok_or(Malformed)?);
            }
            TransferMessage::Config(_) => unreachable!("poll_output returns it"),
            TransferMessage::Checkpoint(seq) => {
                self.ring.as_mut().ok_or(Malformed)?.handle_progress(context.now, 0, seq);
                return Ok(self.replicated.as_ref().ok_or(Malformed)?.applied_seq >= seq);
            }
        }
        Ok(true)
    }
}
