//! Feeds: the channels that carry the committed log to the replicas outside the ring, and their records back.
//!
//! A feeder is a ring member, or a follower that a member feeds. `replica::follower` is the other end.

mod follower_feed;
mod records;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ordercast_wire::limits::MAX_DAEMON_COUNT;
use serde::{Deserialize, Serialize};

use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::checked_frame::read_checked_frame;
use crate::format::datagram::{ChannelHeader, Malformed};
use crate::format::messages::change_requests::ChangeRequests;
use crate::format::messages::load::Load;
use crate::format::messages::log::{RecordRun, Shortcut};
use crate::format::record::{Attachment, ControlRecord, StateChange};
use crate::format::ring_config::RingConfig;
use crate::format::status::DemotionReason;
use crate::ring::{Ring, RingConditions};
use crate::sequencer::Sequencer;
use crate::transport::channel::Channel;
use crate::transport::context::Context;
use follower_feed::FollowerFeed;

/// A follower submits no further client records while its feeder has yet to take this many bytes of them.
pub(crate) const RECORD_WINDOW_BYTES: u64 = 512 << 10;

/// A feeder takes only complete runs. A longer one would turn a slow transfer into a burst on the ring.
pub(crate) const FULL_RUN_BYTES: usize = 16 << 10;

/// What a feeder tells its followers about the ring.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct FeedStatus {
    pub conditions: RingConditions,
    /// It changes with each visit of the token to the member at the root of the feed.
    pub visit_count: u64,
    pub lease_round: u64,
    /// See [`Streams::is_lease_lapsed`](crate::replication::stream::Streams::is_lease_lapsed).
    pub is_lease_lapsed: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum DownMessage<'a> {
    /// Precedes every entry of its epoch.
    Config(RingConfig),
    /// A committed entry, with its `seq`.
    Entry(u64, #[serde(with = "serde_bytes")] &'a [u8]),
    /// Also the total size of the follower's client records that the feeder has taken.
    Status(FeedStatus, u64),
}

/// The state of a follower, its leaves, and the followers that it feeds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FeedReport {
    pub applied_seq: u64,
    pub load: Load,
    pub requests: ChangeRequests,
    /// The last `lease_round` that each of those daemons has echoed.
    pub echoes: Vec<(Attachment, u64)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum UpMessage {
    /// The first message: the follower has the entries up to this one.
    Follow(u64),
    ClientRecords(RecordRun),
    /// These need neither a lease nor room in the ring's window.
    ControlRecords(Vec<ControlRecord>),
    Report(FeedReport),
}

/// The followers' control records that wait for the token, or for this replica's own feed.
#[derive(Default)]
struct ControlRecords {
    /// The highest acknowledgement of each daemon.
    acks: BTreeMap<Slot, (Slot, u64, u64)>,
    /// Whoever caused one repeats it if it is lost.
    requests: Vec<ControlRecord>,
}

impl ControlRecords {
    fn add_record(&mut self, record: ControlRecord) {
        match record {
            ControlRecord::Acknowledge(acks) => {
                for ack in acks {
                    self.acks.entry(ack.0).and_modify(|highest| *highest = ack.max(*highest)).or_insert(ack);
                }
            }
            _ if self.requests.len() < MAX_DAEMON_COUNT => self.requests.push(record),
            _ => {}
        }
    }
}

/// The feeds that one replica sends.
#[derive(Default)]
pub(crate) struct Feeds {
    feeds: Vec<FollowerFeed>,
    /// Where the round-robin over the followers' records continues.
    cursor: usize,
    control_records: ControlRecords,
    /// The epoch that this replica has applied.
    epoch: u32,
    /// Whether this replica is a follower, which passes the records on in runs.
    is_relay: bool,
    /// Those of all present followers.
    feed_numbers: Vec<u64>,
    /// The entries up to this one are committed, and have had the right checksum.
    verified_seq: u64,
}

impl Feeds {
    /// Opens and closes feeds, until they are those that `sequencer` assigns to `incarnation`.
    pub fn update_followers(&mut self, now: Time, sequencer: &Sequencer, incarnation: u64) {
        self.epoch = sequencer.ring.epoch;
        self.is_relay =
            sequencer.find_slot(incarnation).is_some_and(|slot| sequencer.replicas.followers.contains(slot));
        let feeds = sequencer.replicas.followers.iterate_slots().filter_map(|slot| sequencer.get_daemon(slot).feed);
        self.feed_numbers = feeds.map(|feed| feed.number).collect();
        for feed in &mut self.feeds {
            feed.records.discard_records_before(self.epoch);
            feed.records.retain_submitters(|feed_number| self.feed_numbers.contains(&feed_number));
        }
        let mut previous = std::mem::take(&mut self.feeds);
        for slot in sequencer.replicas.followers.iterate_slots() {
            if let Some(feed) = sequencer.get_daemon(slot).feed.filter(|feed| feed.feeder == incarnation) {
                let index = previous.iter().position(|each| each.channel.number == feed.number);
                let create_feed = || FollowerFeed::new(now, sequencer, slot, feed);
                self.feeds.push(index.map_or_else(create_feed, |index| previous.swap_remove(index)));
            }
        }
    }

    pub fn find_channel(&mut self, source: SocketAddr, header: &ChannelHeader) -> Option<&mut Channel> {
        let mut channels = self.feeds.iter_mut().map(|feed| &mut feed.channel);
        channels.find(|channel| channel.peer == source && channel.is_addressed_by(header))
    }

    pub fn receive_messages(&mut self, context: &mut Context) {
        for feed in &mut self.feeds {
            if feed.receive_messages(context, &mut self.control_records) == Err(Malformed) {
                context.counters.malformed_datagram_count += 1;
            }
            feed.records.discard_records_before(self.epoch);
        }
    }

    /// Only for a ring member.
    pub fn handle_shortcut(&mut self, Shortcut { run, acks, .. }: Shortcut) -> Result<(), Malformed> {
        if !self.feed_numbers.contains(&run.feed_number) {
            return Ok(());
        }
        self.control_records.add_record(ControlRecord::Acknowledge(acks));
        let feed = self.feeds.iter_mut().find(|feed| feed.records.has_submitter(run.feed_number));
        feed.map_or(Ok(()), |feed| feed.records.add_shortcut(run))
    }

    /// Sends the committed entries, and `status`. A corrupt entry stops this replica, and must not stop its followers too.
    pub fn send_messages(&mut self, context: &mut Context, ring: &Ring, applied_seq: u64, status: &FeedStatus) {
        if self.feeds.is_empty() {
            return;
        }
        self.verified_seq = self.verified_seq.max(applied_seq);
        while self.verified_seq < ring.get_deliverable_seq()
            && ring.log.get_entry(self.verified_seq + 1).is_some_and(|entry| read_checked_frame(entry).is_ok())
        {
            self.verified_seq += 1;
        }
        let seqs = (applied_seq, self.verified_seq);
        self.feeds.iter_mut().for_each(|feed| feed.send_messages(context, ring, seqs, status));
        if self.verified_seq > applied_seq {
            context.output.flush_datagrams();
        }
    }

    /// Whether a control record cannot wait for the next periodic one.
    pub fn has_control_records(&self, sequencer: &Sequencer) -> bool {
        let ControlRecords { acks, requests } = &self.control_records;
        requests.iter().any(|record| !matches!(record, ControlRecord::ReportDigest(_)))
            || (!acks.is_empty() && sequencer.safe.get_urgent_positions().is_some())
    }

    /// Iterates over the acknowledgements that [`Self::take_control_records`] would return.
    pub fn iterate_acks(&self) -> impl Iterator<Item = (Slot, u64, u64)> {
        self.control_records.acks.values().copied()
    }

    pub fn take_control_records(&mut self) -> Vec<ControlRecord> {
        let ControlRecords { acks, mut requests } = std::mem::take(&mut self.control_records);
        requests.extend(ControlRecord::from_acks(&Vec::from_iter(acks.into_values())));
        requests
    }

    pub fn get_record_bytes(&self) -> usize {
        self.feeds.iter().map(|feed| feed.records.get_record_bytes(self.epoch)).sum()
    }

    /// Returns the next feed that has a client record.
    fn select_next_feed(&mut self) -> Option<&mut FollowerFeed> {
        let feed_count = self.feeds.len();
        let mut indexes = (1..=feed_count).map(|offset| (self.cursor + offset) % feed_count);
        self.cursor = indexes.find(|&index| self.feeds[index].records.get_record_bytes(self.epoch) > 0)?;
        Some(&mut self.feeds[self.cursor])
    }

    /// On a ring member, passes the next client record of the next follower to `add_record`, and returns its size.
    pub fn take_record(&mut self, add_record: impl FnOnce(&[u8])) -> Option<usize> {
        if self.is_relay {
            return None;
        }
        let record = self.select_next_feed()?.records.take_record()?;
        add_record(record);
        Some(record.len())
    }

    /// On a relay, returns the next client records of the next follower.
    pub fn take_run(&mut self) -> Option<RecordRun> {
        let epoch = self.epoch;
        let FollowerFeed { channel, records: queue, .. } = self.select_next_feed()?;
        let (offset, mut records) = (queue.get_taken_bytes(), Vec::new());
        while records.len() < FULL_RUN_BYTES
            && let Some(record) = queue.take_record()
        {
            records.extend_from_slice(record);
        }
        Some(RecordRun { feed_number: channel.number, epoch, offset, records })
    }

    pub fn iterate_echoes(&self) -> impl Iterator<Item = (Attachment, u64)> {
        self.feeds.iter().flat_map(|feed| feed.report.echoes.iter().copied())
    }

    /// Returns the followers' requests, and those about the followers. It runs each time that the ring has made progress.
    /// `is_link_busy` is whether this replica's own bursts can delay its data.
    pub fn assess_followers(
        &mut self,
        context: &Context,
        sequencer: &Sequencer,
        conditions: &RingConditions,
        is_link_busy: bool,
    ) -> ChangeRequests {
        let mut requests = ChangeRequests::default();
        for feed in &mut self.feeds {
            requests.merge(feed.assess_follower(context, sequencer, conditions, is_link_busy));
        }
        requests
    }

    /// Returns the demotions of the followers that can never apply the next entry. Those need no budget.
    pub fn list_failures(
        &self,
        context: &Context,
        sequencer: &Sequencer,
        conditions: &RingConditions,
    ) -> Vec<ControlRecord> {
        let failures = Vec::from_iter(self.feeds.iter().filter_map(|feed| feed.find_failure(context, conditions)));
        let build_record = |failures: &[(DemotionReason, Slot)]| {
            let attachments = failures.iter().map(|&(_, slot)| sequencer.get_attachment(slot));
            ControlRecord::ChangeState(StateChange::Demote(failures[0].0), attachments.collect())
        };
        failures.chunk_by(|first, second| first.0 == second.0).map(build_record).collect()
    }

    /// Returns the record that moves the daemons of silent followers. Call it after [`Self::assess_followers`].
    pub fn build_relief(&self, sequencer: &Sequencer) -> Option<ControlRecord> {
        let attachments = Vec::from_iter(self.feeds.iter().filter_map(|feed| feed.find_relief(sequencer)));
        (!attachments.is_empty()).then_some(ControlRecord::RelieveFollowers(attachments))
    }

    pub fn measure_load(&self, context: &Context, conditions: &RingConditions) -> Load {
        self.feeds.iter().map(|feed| feed.measure_load(context, conditions)).fold(Load::default(), Load::merge)
    }
}
