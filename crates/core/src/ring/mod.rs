//! The replicated log of one generation: its epochs, its entries and the token that numbers them.

mod acknowledgements;
mod circulation;
mod conditions;
mod forwarding;
mod log;
mod multicast;
mod pacer;
pub(crate) mod reformation;
mod repair;
mod stalls;
mod token;
mod visit_limit;
mod window;

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use zerocopy::IntoBytes;

use crate::Time;
use crate::base::delay_estimator::DelayEstimator;
use crate::format::checked_frame::CHECKED_FRAME_OVERHEAD_BYTES;
use crate::format::datagram::{Control, EntryHeader, Kind, Malformed, RingMessage};
use crate::format::messages::log::FragmentSet;
use crate::format::ring_config::{Peer, RingConfig};
use crate::transport::context::Context;
use crate::transport::recent_rounds::RecentRounds;
use acknowledgements::Acknowledgements;
pub(crate) use circulation::Circulation;
pub(crate) use conditions::{RingConditions, compute_jitter_margin};
pub(crate) use forwarding::Forwarding;
use log::{Fragment, Log};
use multicast::MulticastCheck;
use repair::Repair;
use stalls::MemberStalls;

/// A [`FragmentSet`] covers an entry of this size under any [`DatagramLimit`](crate::DatagramLimit).
const MAX_ENTRY_BYTES: usize = 60_000;
/// Entries that every member holds are kept up to this size, for a learner that is about to be promoted.
const LOG_TAIL_BYTES: usize = 2 << 20;
/// Likewise for a follower that lags, or whose feeder fails. One that needs an older entry is demoted.
const FEED_TAIL_BYTES: usize = 16 << 20;
/// Limits the datagrams that a daemon in an earlier epoch sends or provokes with stale bulk data.
const EPOCH_NOTICE_INTERVAL: Duration = Duration::from_millis(2);

/// One daemon's copy of the log. Members, learners and former members all have one.
pub(crate) struct Ring {
    pub config: RingConfig,
    /// This daemon's index in `config.members`, if it is a member.
    pub index: Option<usize>,
    /// Whether this daemon follows the log of this epoch without being a member.
    is_learner: bool,
    pub log: Log,
    /// Entries up to this one are committed. The log may not hold all of them yet.
    pub commit_seq: u64,
    /// Present while this daemon is a member of a ring with direct acknowledgements.
    acknowledgements: Option<Acknowledgements>,
    /// The highest hop that any member is known to have received.
    pub known_hop: u64,
    /// When the token was last known to move, or the epoch began.
    pub progress_at: Time,
    pub stalls: MemberStalls,
    /// The highest entry of this epoch whose first transmission has begun to arrive, and when it did.
    last_entry: (u64, Time),
    /// Measured on the hop to the successor.
    pub round_trip: DelayEstimator,
    /// Lengthens this epoch's reformation timeouts. A path longer than the token's longest retry interval gives no sample.
    pub retry_margin: Duration,
    pub repair: Repair,
    /// This replica's latest pings.
    pub recent_rounds: RecentRounds,
    /// The longest delay of a member's latest ping, at this member's last visit.
    pub max_member_delay: Duration,
    /// During a reformation: the witness of the next ring, if that has two members and no former one answers.
    pub spare_host: Option<Peer>,
    multicast_check: MulticastCheck,
    /// The members of the epoch before, which serve the entries up to the cut.
    previous_members: Vec<Peer>,
    /// The indexes in `config.members` of those that `previous_members` lacks.
    promoted_indexes: Vec<usize>,
    epoch_notice_at: Time,
}

impl Ring {
    /// Creates the log of a daemon that has applied every entry up to `applied_seq`, and is not yet a member.
    pub fn new(now: Time, config: RingConfig, applied_seq: u64) -> Self {
        Self {
            config,
            index: None,
            is_learner: false,
            log: Log::new(applied_seq),
            commit_seq: applied_seq,
            acknowledgements: None,
            known_hop: 0,
            progress_at: now,
            stalls: MemberStalls::default(),
            last_entry: (0, now),
            round_trip: DelayEstimator::default(),
            retry_margin: Duration::ZERO,
            repair: Repair::default(),
            recent_rounds: RecentRounds::default(),
            max_member_delay: Duration::ZERO,
            spare_host: None,
            multicast_check: MulticastCheck::default(),
            previous_members: Vec::new(),
            promoted_indexes: Vec::new(),
            epoch_notice_at: now,
        }
    }

    /// Like [`Ring::new`], but the log takes the entries of the epoch. `round_trip` is the leader's estimate.
    pub fn create_learner(now: Time, config: RingConfig, applied_seq: u64, round_trip: DelayEstimator) -> Self {
        Self { is_learner: true, round_trip, ..Self::new(now, config, applied_seq) }
    }

    /// Enters a later epoch.
    pub fn install_config(&mut self, context: &Context, config: RingConfig, incarnation: u64) {
        assert_eq!(config.generation, self.config.generation);
        assert!(config.epoch > self.config.epoch);
        assert!(config.cut_seq >= self.commit_seq, "the cut must keep every committed entry");
        let now = context.now;
        // After a missed decision, any entry that is not known to be committed may have been replaced.
        let is_next_epoch = config.epoch == self.config.epoch + 1;
        self.log.truncate(if is_next_epoch { config.cut_seq } else { self.commit_seq.min(config.cut_seq) });
        self.log.insert_entry(now, config.get_first_seq(), config.build_first_entry().into());
        self.commit_seq = config.get_first_seq();
        self.last_entry = (0, now);
        self.index = config.find_member(incarnation);
        self.acknowledgements = (self.index)
            .and_then(|index| Acknowledgements::create_for_ring(&context.config.settings, config.members.len(), index));
        (self.known_hop, self.progress_at, self.retry_margin) = (0, now, Duration::ZERO);
        (self.is_learner, self.repair.preferred_index, self.multicast_check) = (false, None, MulticastCheck::default());
        self.previous_members = std::mem::replace(&mut self.config, config).members;
        let is_promoted = |&index: &usize| self.is_new_member(&self.config.members[index]);
        self.promoted_indexes = (0..self.get_member_count()).filter(is_promoted).collect();
    }

    pub fn get_member_count(&self) -> usize {
        self.config.members.len()
    }

    /// A reformation can add members whatever its `reason` is.
    pub fn has_promoted_member(&self) -> bool {
        !self.promoted_indexes.is_empty()
    }

    /// Whether the last reformation has promoted the member `peer`.
    pub fn is_new_member(&self, peer: &Peer) -> bool {
        !self.previous_members.contains(peer)
    }

    fn get_predecessor_index(&self) -> Option<usize> {
        self.index.map(|index| index.checked_sub(1).unwrap_or(self.get_member_count() - 1))
    }

    /// Whether the log holds every entry of the earlier epochs. Until then a member neither passes the token nor votes.
    pub fn is_caught_up(&self) -> bool {
        self.log.aru >= self.config.get_first_seq()
    }

    /// The last entry that may be applied.
    pub fn get_deliverable_seq(&self) -> u64 {
        self.commit_seq.min(self.log.aru)
    }

    /// Frees old entries up to `seq`, which nobody needs any more.
    pub fn trim_log(&mut self, seq: u64, has_followers: bool) {
        self.log.trim(seq, if has_followers { FEED_TAIL_BYTES } else { LOG_TAIL_BYTES });
    }

    /// Lets a learner's log take the entries of the epoch that it has just entered.
    pub fn resume_learning(&mut self) {
        assert!(self.index.is_none());
        self.is_learner = true;
    }

    /// Keeps only the committed entries of a learner, which gets the next ones from its feed.
    pub fn end_learning(&mut self) {
        assert!(self.index.is_none());
        self.is_learner = false;
        self.log.truncate(self.get_deliverable_seq());
    }

    /// When the token last moved, or an entry arrived. The token can wait behind entries on a slow link.
    pub fn get_activity_time(&self) -> Time {
        self.progress_at.max(self.last_entry.1)
    }

    pub fn handle_progress(&mut self, now: Time, hop: u64, commit_seq: u64) {
        if hop > self.known_hop {
            (self.known_hop, self.progress_at) = (hop, now);
        }
        if commit_seq > self.commit_seq {
            self.commit_seq = commit_seq;
            self.log.expect_entries(now, commit_seq);
        }
    }

    pub fn handle_acknowledgement(&mut self, now: Time, member_index: usize, aru: u64) {
        if let Some(commit_seq) = self.acknowledgements.as_mut().and_then(|state| state.record_aru(member_index, aru)) {
            self.handle_progress(now, self.known_hop, commit_seq);
        }
    }

    /// Acknowledges the entries that the log holds. A member that has promised must not call this: a reformation can
    /// discard every entry after the `aru` in its promise.
    fn acknowledge_entries(&mut self, now: Time) {
        if let Some(index) = self.index {
            self.handle_acknowledgement(now, index, self.log.aru);
        }
    }

    fn get_acknowledged_aru(&self) -> u64 {
        self.acknowledgements.as_ref().map_or(0, Acknowledgements::get_own_aru)
    }

    /// Returns whether a datagram from `source` belongs to the current epoch. If not, the daemon that is behind learns
    /// the later one.
    pub fn check_epoch(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        generation: u64,
        epoch: u32,
        is_bulk: bool,
    ) -> bool {
        if generation != self.config.generation || epoch == self.config.epoch {
            return generation == self.config.generation;
        }
        if !is_bulk || context.now >= self.epoch_notice_at {
            self.epoch_notice_at = context.now + EPOCH_NOTICE_INTERVAL;
            let is_behind = epoch > self.config.epoch;
            let message = if is_behind {
                self.wrap_message(RingMessage::EpochQuery)
            } else {
                Control::Decided(self.config.clone())
            };
            context.send_control(source, &message);
        }
        false
    }

    pub fn handle_entry(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        header: &EntryHeader,
        data: &[u8],
    ) -> Result<(), Malformed> {
        let (now, seq) = (context.now, header.seq.get());
        if !self.check_epoch(context, source, header.generation.get(), header.epoch.get(), true)
            || (self.index.is_none() && !self.is_learner)
        {
            return Ok(());
        }
        if !header.is_repair
            && let Some(awaited_since) = self.log.take_awaited_since(seq).filter(|&since| since < now)
        {
            self.repair.record_arrival(context, now - awaited_since);
        }
        self.handle_progress(now, header.hop.get(), header.commit_seq.get());
        self.log.expect_entries(now, seq);
        self.handle_acknowledgement(now, header.sender_index.get().into(), header.aru.get());
        let fragment = Fragment {
            seq,
            entry_bytes: header.entry_bytes.get() as usize,
            fragment_bytes: header.fragment_bytes.get(),
            index: header.fragment_index.into(),
            sender_index: header.sender_index.get(),
            data,
        };
        self.repair.peak_entry_bytes = self.repair.peak_entry_bytes.max(fragment.entry_bytes);
        // A learner's gap has no first transmission under way. Only a second answer shows that a request was early.
        if self.is_learner && header.is_repair && seq <= self.log.aru {
            self.repair.request_margin.record_spurious_request();
        }
        self.log.insert_fragment(now, fragment)?;
        self.multicast_check.record_fragment(now, header.is_repair);
        if !header.is_repair {
            if seq > self.last_entry.0 {
                self.last_entry = (seq, now);
            }
            if self.log.replace_is_requested(seq, false) {
                self.repair.request_margin.record_spurious_request();
            }
            self.log.take_awaited_since(seq);
            if let Some(acknowledgements) = &mut self.acknowledgements {
                acknowledgements.record_entry(header.sender_index.get().into(), seq);
            }
        }
        Ok(())
    }

    /// Sends the first transmission of this member's entries.
    pub fn send_entries(&self, context: &mut Context, destinations: &[SocketAddr], seqs: Range<u64>) {
        for seq in seqs.filter(|_| !destinations.is_empty()) {
            context.output.begin_datagrams(destinations);
            self.push_entry(context, seq, FragmentSet::MAX, get_fragment_bytes(context), false);
        }
    }

    /// Pushes `fragments` of entry `seq`, if the log holds it, to the current destinations. Returns their number.
    fn push_entry(
        &self,
        context: &mut Context,
        seq: u64,
        fragments: FragmentSet,
        fragment_bytes: u16,
        is_repair: bool,
    ) -> u64 {
        let Some(entry) = self.log.get_entry(seq) else { return 0 };
        let mut header = EntryHeader {
            kind: Kind::Entry,
            is_repair,
            fragment_index: 0,
            sender_index: self.get_sender_index().into(),
            generation: self.config.generation.into(),
            epoch: self.config.epoch.into(),
            seq: seq.into(),
            entry_bytes: (entry.len() as u32).into(),
            fragment_bytes: fragment_bytes.into(),
            hop: self.known_hop.into(),
            commit_seq: self.commit_seq.into(),
            aru: self.get_acknowledged_aru().into(),
        };
        let mut datagram_count = 0;
        for (index, data) in (0..FragmentSet::BITS as u8).zip(entry.chunks(fragment_bytes.into())) {
            if fragments & (1 << index) != 0 {
                header.fragment_index = index;
                context.output.push_datagram(header.as_bytes(), data);
                datagram_count += 1;
            }
        }
        datagram_count
    }

    fn get_sender_index(&self) -> u16 {
        self.index.map_or(u16::MAX, |index| index as u16)
    }

    pub fn wrap_message(&self, message: RingMessage) -> Control {
        let RingConfig { generation, epoch, .. } = self.config;
        Control::Ring { generation, epoch, sender_index: self.get_sender_index(), message }
    }

    pub fn broadcast_message(&self, context: &mut Context, message: RingMessage) {
        let others = self.config.members.iter().enumerate().filter(|&(index, _)| Some(index) != self.index);
        let destinations = Vec::from_iter(others.map(|(_, member)| member.address));
        context.broadcast_control(&destinations, &self.wrap_message(message));
    }

    pub fn send_message(&self, context: &mut Context, member_index: usize, message: RingMessage) {
        context.send_control(self.config.members[member_index].address, &self.wrap_message(message));
    }
}

fn get_fragment_bytes(context: &Context) -> u16 {
    (context.get_datagram_bytes() - size_of::<EntryHeader>()).min(MAX_ENTRY_BYTES) as u16
}

/// The size up to which a token holder packs records into one entry: about one GSO send.
pub(crate) fn get_max_entry_bytes(context: &Context) -> usize {
    let fragment_bytes = usize::from(get_fragment_bytes(context));
    (fragment_bytes * (MAX_ENTRY_BYTES / fragment_bytes).min(64) - CHECKED_FRAME_OVERHEAD_BYTES)
        .max(crate::format::record::MAX_RECORD_BYTES)
}
