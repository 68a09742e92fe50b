//! One channel to each other replica, for backups, pushes and fetches.
//!
//! A link's number is the later `replica_position` of its two ends. Both thus start a new link when either becomes a
//! replica again, and a datagram for an earlier process at the same address has too low a number.
//! A replica also starts one, with the present position as its number, to discard its backlog for a demoted peer.
//! At the end of its own term, it does so with the next number for every peer.

use std::net::SocketAddr;
use std::time::Duration;

use hashbrown::{HashMap, HashSet};
use ordercast_wire::frame::peek_frame;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::checked_frame::{decode_message, write_message};
use crate::format::datagram::{ChannelHeader, Kind, Malformed};
use crate::format::descriptor::PayloadId;
use crate::format::timeouts::Timeouts;
use crate::sequencer::Sequencer;
use crate::transport::channel::Channel;
use crate::transport::context::Context;

/// A link with this much unconsumed data drops even the messages without a payload. Their senders have timeouts.
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// The buffer of a larger push is not kept for the next one.
const MAX_BUFFER_BYTES: usize = 48 << 10;

/// How long `byte_count` bytes take at 8 Mbit/s. An earlier repetition would only add to the queue of a slow link.
pub(super) fn get_max_transfer_time(byte_count: usize) -> Duration {
    Duration::from_micros(byte_count as u64)
}

pub(super) type Recipients = SmallVec<[Slot; 12]>;

#[derive(Serialize, Deserialize)]
pub(crate) enum LinkMessage<'a> {
    /// `position` is one at which the origin was admitted. A backup pushes the payload to `recipients`.
    Payload {
        id: PayloadId,
        position: u64,
        recipients: Recipients,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// Follows the payloads of the batch with this number.
    BackupRequest(u64),
    BackupAck(u64),
    /// The backup has dropped a payload of that batch.
    BackupRefusal(u64),
    Fetch(PayloadId),
    /// Answers a fetch: the sender has no copy.
    Absent(PayloadId),
    /// Answers a fetch: the link's window has no room for the payload.
    Deferred(PayloadId),
}

pub(super) struct Link {
    channel: Channel,
    /// Whether a payload was dropped since the last [`LinkMessage::BackupRequest`].
    pub has_refused_payload: bool,
    /// Whether the peer's term has ended, as of the last [`Links::receive_messages`]. It may not know that yet.
    pub is_peer_demoted: bool,
    /// When the peer has last answered a fetch.
    pub answered_at: Time,
    /// When its last push has arrived, and the highest `position` of any.
    pub last_push: (Time, u64),
    /// Whether the unsent data includes a message that must not wait for the next batch.
    is_urgent: bool,
    /// When this end has last answered a datagram of the previous link.
    announced_at: Time,
}

impl Link {
    pub fn get_peer(&self) -> SocketAddr {
        self.channel.peer
    }

    pub fn is_window_full(&self) -> bool {
        self.channel.sender.is_window_full()
    }

    fn has_backlog(&self) -> bool {
        self.channel.sender.acked_offset < self.channel.sender.get_end_offset()
    }

    fn get_min_round_trip(&self) -> Duration {
        self.channel.sender.round_trip.get_min()
    }

    /// Whether pushes keep arriving, and all were queued before `position`. Any other of that age is then still queued.
    pub fn has_queued_pushes(&self, context: &Context, position: u64) -> bool {
        let max_gap = context.get_duration(Timeouts::FETCH_DELAY) + 2 * self.channel.get_last_round_trip();
        self.last_push.1 < position && context.now - self.last_push.0 < max_gap
    }

    /// How long the peer has sent nothing after `since`, beyond a round trip.
    pub fn measure_silence(&self, now: Time, since: Time) -> Duration {
        (now - self.channel.heard_at.unwrap_or_default().max(since)).saturating_sub(self.get_min_round_trip())
    }

    /// Likewise after the oldest data that it has not acknowledged.
    pub fn measure_unanswered_time(&self, now: Time) -> Duration {
        self.measure_silence(now, self.channel.sender.get_unanswered_since().unwrap_or(now))
    }

    /// Queues `message` regardless of the window. The caller has checked that before a payload.
    pub fn queue_message(&mut self, message: &LinkMessage) {
        write_message(self.channel.sender.get_tail(), message);
    }

    pub fn send_now(&mut self, message: &LinkMessage) {
        if self.channel.sender.get_unconsumed_bytes() < MAX_QUEUED_BYTES {
            self.queue_message(message);
            self.is_urgent = true;
        }
    }
}

/// The last term of each present or former replica, as of one position of the log.
#[derive(Default)]
struct Terms {
    position: u64,
    /// A restarted daemon has the address of the removed one, and no `replica_position` or a later one.
    first_positions: HashMap<SocketAddr, u64>,
    /// The replicas whose last term has not ended.
    current_addresses: HashSet<SocketAddr>,
}

impl Terms {
    fn from_sequencer(sequencer: &Sequencer) -> Self {
        let replicas =
            sequencer.iterate_daemons().map(|(_, daemon)| daemon).filter(|daemon| daemon.replica_position > 0);
        let first_positions = replicas.map(|daemon| (daemon.identity.address, daemon.replica_position)).collect();
        let current_addresses =
            sequencer.replicas.all.iterate_slots().map(|slot| sequencer.get_daemon(slot).identity.address).collect();
        Self { position: sequencer.position, first_positions, current_addresses }
    }

    /// Whether link `number` belongs to the last term of `peer`, or to one that begins after `position`.
    fn is_possible_link(&self, peer: SocketAddr, number: u64) -> bool {
        number > self.position || self.first_positions.get(&peer).is_some_and(|&position| position <= number)
    }

    /// Whether link `number` belongs to a term of `peer` that has ended by `position`.
    fn has_term_ended(&self, peer: SocketAddr, number: u64) -> bool {
        number <= self.position && !self.current_addresses.contains(&peer)
    }
}

pub(super) struct Links {
    generation: u64,
    /// This daemon's `replica_position`. It opens and accepts no link before it knows that.
    min_number: Option<u64>,
    terms: Terms,
    links: Vec<Link>,
    indexes: HashMap<SocketAddr, usize>,
    /// The links that have received data since the last [`Self::receive_messages`].
    readable_indexes: Vec<usize>,
    buffer: Vec<u8>,
    /// The pushes since the last [`Self::send_messages`].
    push_count: u64,
}

impl Links {
    pub fn new(generation: u64) -> Self {
        Self {
            generation,
            min_number: None,
            terms: Terms::default(),
            links: Vec::new(),
            indexes: HashMap::new(),
            readable_indexes: Vec::new(),
            buffer: Vec::new(),
            push_count: 0,
        }
    }

    /// A replica that has applied this daemon's next promotion can open a link before this daemon knows of that, and
    /// never repeats the data that `former` has acknowledged. [`Self::update_replicas`] closes the older links.
    pub fn inherit_links(&mut self, former: Self) {
        if former.generation == self.generation {
            *self = Self { min_number: None, ..former };
        }
    }

    /// Closes the links to removed daemons, and those of an earlier term of either end.
    pub fn update_replicas(&mut self, sequencer: &Sequencer, own_slot: Slot) {
        let min_number = *self.min_number.insert(sequencer.get_daemon(own_slot).replica_position);
        let previous_terms = std::mem::replace(&mut self.terms, Terms::from_sequencer(sequencer));
        self.links.retain(|Link { channel, .. }| {
            channel.number >= min_number && self.terms.is_possible_link(channel.peer, channel.number)
        });
        self.indexes = self.links.iter().map(Link::get_peer).zip(0..).collect();
        self.readable_indexes = (0..self.links.len()).collect();
        // A demoted peer needs none of the queued payloads, which could fill its downlink for many seconds.
        for index in 0..self.links.len() {
            let Channel { peer, number, .. } = self.links[index].channel;
            if self.links[index].has_backlog()
                && previous_terms.current_addresses.contains(&peer)
                && self.terms.has_term_ended(peer, number)
            {
                self.open_link(peer, sequencer.position);
            }
        }
    }

    /// A former replica learns of no further demotion, so its backlog could fill a peer's downlink for many seconds.
    pub fn discard_backlogs(&mut self) {
        for index in 0..self.links.len() {
            let Channel { peer, number, .. } = self.links[index].channel;
            if self.links[index].has_backlog() {
                self.open_link(peer, number + 1);
            }
        }
    }

    /// Returns the index of the link to `peer`, whose number is at least `number`.
    fn open_link(&mut self, peer: SocketAddr, number: u64) -> usize {
        let create_link = || Link {
            channel: Channel::new(Kind::Link, peer, self.generation, number),
            has_refused_payload: false,
            is_peer_demoted: false,
            answered_at: Time(0),
            last_push: (Time(0), 0),
            is_urgent: false,
            announced_at: Time(0),
        };
        let index = *self.indexes.entry(peer).or_insert(self.links.len());
        match self.links.get_mut(index) {
            None => self.links.push(create_link()),
            Some(link) if link.channel.number < number => *link = create_link(),
            Some(_) => {}
        }
        index
    }

    /// `slot` is or was a replica.
    pub fn get_link(&mut self, sequencer: &Sequencer, slot: Slot) -> &mut Link {
        let daemon = sequencer.get_daemon(slot);
        let min_number = self.min_number.expect("only a replica opens links");
        let index = self.open_link(daemon.identity.address, daemon.replica_position.max(min_number));
        &mut self.links[index]
    }

    pub fn find_link(&self, peer: SocketAddr) -> Option<&Link> {
        self.indexes.get(&peer).map(|&index| &self.links[index])
    }

    pub fn handle_datagram(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        header: &ChannelHeader,
        body: &[u8],
    ) -> Result<(), Malformed> {
        let number = header.number.get();
        if header.incarnation != self.generation || self.min_number.is_none_or(|min_number| number < min_number) {
            return Ok(());
        }
        // A late datagram of a removed daemon must not open its link again.
        if self.find_link(source).is_none() && !self.terms.is_possible_link(source, number) {
            return Ok(());
        }
        let index = self.open_link(source, number);
        let Link { channel, announced_at, .. } = &mut self.links[index];
        // The peer repeats its requests on the previous link until a datagram of this one arrives.
        if number < channel.number && context.now - *announced_at >= context.get_duration(Timeouts::MAX_PROBE_INTERVAL)
        {
            *announced_at = context.now;
            channel.send_heartbeat(context);
        }
        // A daemon that does not know of its removal continues a link that this end has closed.
        if channel.number != number || channel.acknowledges_unsent_data(header) {
            return Ok(());
        }
        if self.readable_indexes.last() != Some(&index) {
            self.readable_indexes.push(index);
        }
        channel.handle_datagram(context, header, body)
    }

    pub fn receive_messages(
        &mut self,
        context: &mut Context,
        mut handle_message: impl FnMut(&mut Context, &mut Link, LinkMessage),
    ) {
        // Inherited links are read once those of the previous term are closed.
        if self.min_number.is_none() {
            return;
        }
        for index in self.readable_indexes.drain(..) {
            let link = &mut self.links[index];
            link.is_peer_demoted = self.terms.has_term_ended(link.channel.peer, link.channel.number);
            // The handler writes to the link while it reads the message.
            let receiver = std::mem::take(&mut link.channel.receiver);
            let mut offset = 0;
            while let Some(frame) = peek_frame(&receiver.get_readable()[offset..]) {
                match decode_message(frame) {
                    Ok(message) => handle_message(context, link, message),
                    Err(Malformed) => {
                        context.counters.malformed_datagram_count += 1;
                        link.has_refused_payload = true;
                    }
                }
                offset += frame.len();
            }
            link.channel.receiver = receiver;
            link.channel.consume(context.now, offset);
        }
    }

    /// Queues a payload for each of `recipients` that is a replica. One with a full window fetches it later.
    pub fn push_payload(
        &mut self,
        sequencer: &Sequencer,
        (id, position): (PayloadId, u64),
        bytes: &[u8],
        recipients: impl Iterator<Item = Slot>,
    ) {
        let mut recipients = recipients.filter(|&slot| sequencer.replicas.all.contains(slot)).peekable();
        if recipients.peek().is_none() {
            return;
        }
        // The item of an ordered payload is already waiting for it.
        let is_urgent = !sequencer.can_order_payload(id, position);
        let mut frame = std::mem::take(&mut self.buffer);
        frame.clear();
        write_message(&mut frame, &LinkMessage::Payload { id, position, recipients: Recipients::new(), bytes });
        for slot in recipients {
            let link = self.get_link(sequencer, slot);
            if let Some(output) = link.channel.sender.reserve_frame() {
                output.extend_from_slice(&frame);
                link.is_urgent |= is_urgent;
                self.push_count += 1;
            }
        }
        if frame.capacity() <= MAX_BUFFER_BYTES {
            self.buffer = frame;
        }
    }

    /// These precede the other batches of a poll, because each batch delays the later ones in the kernel.
    pub fn send_urgent_messages(&mut self, context: &mut Context) {
        for Link { channel, is_urgent, .. } in self.links.iter_mut().filter(|link| link.is_urgent) {
            channel.send_data(context);
            *is_urgent = channel.sender.sent_offset < channel.sender.get_end_offset();
        }
    }

    /// Sends each link's data if it is urgent, and otherwise at most once per `push_interval`.
    pub fn send_messages(&mut self, context: &mut Context, push_interval: Duration) {
        context.counters.payload_push_count += std::mem::take(&mut self.push_count);
        self.send_urgent_messages(context);
        self.links.iter_mut().for_each(|link| link.channel.poll_batches(context, push_interval));
    }
}
