//! Payloads outside the log. See `journal/replicas.md`.
//!
//! An upstream's `intake` splits each agreed message into a descriptor and a payload. It submits the descriptor once
//! its `backups` hold the payload. They share its pushes over `links` to the upstreams of the likely recipients.
//! Each replica keeps what it gets in its `store`, and its `fetcher` asks the holders and the origin for what it lacks.

mod backups;
mod batch;
mod downloads;
mod fetcher;
mod intake;
mod links;
mod meter;
mod replacement;
mod search;
mod splitter;
mod store;
mod window;

use std::net::SocketAddr;

use ordercast_wire::frame::peek_frame;

use crate::Time;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::datagram::{ChannelHeader, Malformed};
use crate::format::descriptor::{PayloadId, PayloadRef};
use crate::format::item_index::{Item, ItemIndex};
use crate::format::messages::load::Load;
use crate::format::messages::origin::Chunk;
use crate::format::record::HandoverReport;
use crate::format::timeouts::Timeouts;
use crate::replication::stream::{ItemStore, PayloadSource, Streams};
use crate::sequencer::Sequencer;
use crate::transport::context::Context;
use fetcher::{Fetcher, Peer};
pub(crate) use intake::Intake;
pub(crate) use links::LinkMessage;
use links::{Links, Recipients};
use replacement::Replacement;
use splitter::Splitter;
pub(crate) use store::PayloadStore;

/// One replica's payloads, and its exchange of them with the other replicas. It outlives the role of replica, because
/// a suspended daemon can need a payload whose holders have all been demoted.
pub(crate) struct PayloadExchange {
    pub store: PayloadStore,
    pub intake: Intake,
    links: Links,
    fetcher: Fetcher,
    /// Joins the fragments of messages that their origins submit again although they are ordered.
    duplicate_splitter: Splitter,
    /// The payloads that have just arrived for a backup, each with its position and the replicas to push it to.
    /// One that has arrived after its item has its bytes here, because it may not be stored.
    forwarded: Vec<(PayloadId, u64, Recipients, Option<Vec<u8>>)>,
    /// This daemon's slot, once the applied log lists it as a replica.
    slot: Option<Slot>,
    replacement: Replacement,
    sweep_at: Time,
    /// A position from which no batch names this replica as a holder, because it is no longer eligible.
    stop_position: Option<u64>,
}

/// Adds the upstreams of `destinations` to `recipients`, and returns those that it lacked.
fn add_recipients(sequencer: &Sequencer, destinations: &DaemonSet, recipients: &mut DaemonSet) -> Recipients {
    let mut added = Recipients::new();
    for daemon in destinations.iterate_slots().filter_map(|slot| sequencer.find_daemon(slot)) {
        if !recipients.contains(daemon.upstream_slot) {
            recipients.insert(daemon.upstream_slot);
            added.push(daemon.upstream_slot);
        }
    }
    added
}

impl PayloadExchange {
    pub fn new(generation: u64) -> Self {
        Self {
            store: PayloadStore::default(),
            intake: Intake::default(),
            links: Links::new(generation),
            fetcher: Fetcher::default(),
            duplicate_splitter: Splitter::default(),
            forwarded: Vec::new(),
            slot: None,
            replacement: Replacement::default(),
            sweep_at: Time(0),
            stop_position: None,
        }
    }

    /// Takes over the payloads of this daemon's previous term until `expires_at`, and its links.
    pub fn inherit_state(&mut self, former: Self, expires_at: Time) {
        self.store.inherit_payloads(former.store, expires_at);
        self.links.inherit_links(former.links);
    }

    /// Follows the loss of the role of replica. No batch waits for the queued backups any longer, and a recipient's upstream
    /// fetches a push that it lacks.
    pub fn end_term(&mut self) {
        self.links.discard_backlogs();
    }

    /// Follows a change of the replicas. `slot` is this daemon's.
    pub fn update_replicas(&mut self, context: &Context, sequencer: &Sequencer, slot: Option<Slot>) {
        self.slot = slot.filter(|&slot| sequencer.replicas.all.contains(slot));
        if let Some(slot) = self.slot {
            self.links.update_replicas(sequencer, slot);
            self.intake.update_replicas(context, sequencer, slot);
            self.stop_position =
                self.stop_position.or(Some(sequencer.position)).filter(|_| !sequencer.is_eligible(slot));
        }
        self.fetcher.handle_replica_change();
        self.replacement.schedule_scan(context);
    }

    /// Like [`Sequencer::get_handover_progress`] for this replica. It also knows whether any daemon still needs one of
    /// its payloads, and whether a descriptor on its way may name it.
    pub fn get_handover_progress(&self, sequencer: &Sequencer) -> Option<u64> {
        let progress = sequencer.get_handover_progress(self.slot?);
        match self.expects_descriptors() {
            true => progress.or(Some(0)),
            // The payloads of an earlier term outlast their items, and no daemon can take them in a stop of the cluster.
            false => progress.filter(|_| self.store.has_duties() && !sequencer.is_generation_complete()),
        }
    }

    fn expects_descriptors(&self) -> bool {
        self.stop_position.is_some_and(|position| self.store.has_unordered_payloads(position))
    }

    pub fn handle_datagram(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        header: &ChannelHeader,
        body: &[u8],
    ) -> Result<(), Malformed> {
        self.links.handle_datagram(context, source, header, body)
    }

    /// Handles the messages that have arrived. A former replica, which has no `sequencer`, only answers fetches.
    pub fn receive_messages(&mut self, context: &mut Context, sequencer: Option<&Sequencer>) {
        let Self { store, intake, links, fetcher, forwarded, .. } = self;
        links.receive_messages(context, |context, link, message| match message {
            LinkMessage::Payload { id, position, recipients, bytes } => {
                if !recipients.is_empty() {
                    let is_late = sequencer.is_some_and(|sequencer| !sequencer.can_order_payload(id, position));
                    forwarded.push((id, position, recipients, is_late.then(|| bytes.to_vec())));
                }
                match position {
                    0 => link.answered_at = context.now,
                    _ => link.last_push = (context.now, position.max(link.last_push.1)),
                }
                if let Some(is_duty) = fetcher.finish_fetch(id) {
                    store.insert_ordered(id, bytes, is_duty);
                } else if sequencer.is_none() || store.unordered_bytes >= context.config.tuning.retention_bytes {
                    link.has_refused_payload = true;
                } else if sequencer.is_some_and(|sequencer| sequencer.can_order_payload(id, position)) {
                    store.insert_unordered(id, position, bytes);
                }
            }
            LinkMessage::BackupRequest(number) => {
                let is_refused = std::mem::take(&mut link.has_refused_payload);
                link.send_now(&if is_refused {
                    LinkMessage::BackupRefusal(number)
                } else {
                    LinkMessage::BackupAck(number)
                });
            }
            LinkMessage::BackupRefusal(number) => intake.handle_backup_refusal(context, link.get_peer(), number),
            LinkMessage::BackupAck(number) => intake.handle_backup_ack(context, link.get_peer(), number),
            // That peer gets the payload in its stream. A further copy could fill its downlink.
            LinkMessage::Fetch(_) if link.is_peer_demoted => {}
            LinkMessage::Fetch(id) => match store.get_payload(id) {
                Some(_) if link.is_window_full() => link.send_now(&LinkMessage::Deferred(id)),
                Some(bytes) => {
                    link.send_now(&LinkMessage::Payload { id, position: 0, recipients: Recipients::new(), bytes })
                }
                None => link.send_now(&LinkMessage::Absent(id)),
            },
            LinkMessage::Absent(id) => fetcher.handle_refusal(context, Peer::Replica(link.get_peer()), id, true),
            LinkMessage::Deferred(id) => fetcher.handle_refusal(context, Peer::Replica(link.get_peer()), id, false),
        });
        for (id, position, recipients, late_bytes) in forwarded.drain(..) {
            if let (Some(sequencer), Some(bytes)) = (sequencer, late_bytes.as_deref().or_else(|| store.get_payload(id)))
            {
                links.push_payload(sequencer, (id, position), bytes, recipients.into_iter());
            }
        }
    }

    pub fn handle_origin_data(&mut self, context: &mut Context, chunk: Chunk, bytes: &[u8]) {
        if let Some(payload) = self.fetcher.downloads.add_chunk(context.now, chunk, bytes)
            && let Some(is_duty) = self.fetcher.finish_fetch(chunk.id)
        {
            self.store.insert_ordered(chunk.id, &payload, is_duty);
        }
        context.wake_now();
    }

    pub fn handle_origin_denial(&mut self, context: &mut Context, id: PayloadId) {
        self.fetcher.handle_refusal(context, Peer::Origin, id, true);
    }

    /// Returns the chunks to request now, each with its origin.
    pub fn poll_origin_fetches(&mut self, context: &mut Context) -> Vec<(SocketAddr, Chunk)> {
        self.fetcher.poll_downloads(context)
    }

    /// Notes the payloads that the new `items` refer to, and appends the items to the `streams` of their destinations.
    pub fn handle_items(
        &mut self,
        context: &mut Context,
        sequencer: &Sequencer,
        items: &ItemIndex,
        streams: &mut Streams,
    ) {
        if items.get_holders().iter().any(|holders| sequencer.are_holders_outdated(holders)) {
            self.replacement.schedule_scan(context);
        }
        for item in items.iterate_items(0) {
            let is_served = item.destinations.intersects(&streams.served);
            let payload = match item.get_payload_id() {
                Some(id) => self.order_payload(context, sequencer, item, id, is_served),
                None => Some(&[][..]),
            };
            if is_served {
                streams.fan_out_item(context.now, item, payload);
            }
        }
    }

    /// Notes that `item` refers to the payload `id`. If one of its destinations `is_served`, returns the bytes or awaits them.
    #[inline]
    fn order_payload(
        &mut self,
        context: &Context,
        sequencer: &Sequencer,
        item: Item,
        id: PayloadId,
        is_served: bool,
    ) -> Option<&[u8]> {
        let is_duty = || self.slot.zip(item.get_holders()).is_some_and(|(slot, holders)| holders.slots.contains(&slot));
        debug_assert!(!self.store.is_ordered(id), "{id:?} has got a second position");
        let mut bytes = None;
        if let Some((entry, recipients)) = self.store.mark_ordered(id, is_duty) {
            item.mark_local();
            // A join or a move since the first push can have added a destination.
            let added = recipients.map(|mut recipients| add_recipients(sequencer, item.destinations, &mut recipients));
            let added = added.filter(|added| !added.is_empty());
            bytes = (is_served || added.is_some()).then(|| entry.read_bytes()).flatten();
            if let Some((added, bytes)) = added.zip(bytes) {
                self.links.push_payload(sequencer, (id, 0), bytes, added.into_iter());
            }
        }
        if is_served && bytes.is_none() {
            self.fetcher.await_push(context, sequencer, &item.get_payload_ref()?);
        }
        bytes
    }

    /// Frees the payloads of items that no daemon needs any more, and leaves `ids` empty.
    pub fn free_payloads(&mut self, ids: &mut Vec<PayloadId>) {
        for id in ids.drain(..) {
            self.store.remove_payload(id);
            self.fetcher.finish_fetch(id);
        }
    }

    /// See [`Fetcher::cancel_stream_fetches`].
    pub fn cancel_stream_fetches(&mut self) {
        self.fetcher.cancel_stream_fetches();
    }

    /// Moves the records of `streams` through the intake, as far as the cluster's `load` allows.
    pub fn poll_intake(&mut self, context: &mut Context, sequencer: &Sequencer, streams: &mut Streams, load: Load) {
        if let Some(slot) = self.slot {
            let mut peers = batch::Peers { sequencer, slot, store: &mut self.store, links: &mut self.links };
            self.intake.poll_records(context, &mut peers, streams, load);
        }
    }

    /// Keeps the payloads in `streams.duplicate_records`. An origin that has not seen its message's position submits it
    /// to its next upstream, and has the only copy if the holders have failed before their pushes.
    pub fn recover_payloads(&mut self, context: &Context, sequencer: &Sequencer, streams: &mut Streams) {
        let mut records = &std::mem::take(&mut streams.duplicate_records)[..];
        while let Some(record) = peek_frame(records) {
            records = &records[record.len()..];
            let submission = self.duplicate_splitter.add_record(sequencer, record).ok().flatten();
            let Some(message) = submission.and_then(|submission| submission.message) else { continue };
            match self.fetcher.finish_fetch(message.id) {
                Some(is_duty) => self.store.insert_ordered(message.id, &message.payload, is_duty),
                None => self.store.insert_recovered(context, message.id, message.payload),
            }
        }
        self.duplicate_splitter.retain_served_origins(sequencer, &streams.served);
    }

    /// Fetches missing payloads, and frees those that the log will never order. Returns a report for the log.
    pub fn poll_timers(
        &mut self,
        context: &mut Context,
        sequencer: &Sequencer,
        items: &ItemStore,
    ) -> Option<HandoverReport> {
        let slot = self.slot?;
        self.replacement.scan_items(context, (sequencer, slot), items, &mut self.store, &mut self.fetcher);
        self.fetcher.poll_fetches(context, sequencer, slot, &mut self.links);
        if self.store.needs_sweep()
            && context.check_interval(&mut self.sweep_at, context.get_duration(Timeouts::PAYLOAD_SWEEP_INTERVAL))
        {
            self.store.sweep_payloads(context.now, sequencer, sequencer.get_handover_progress(slot).is_some());
        }
        let round = self.replacement.poll_round(context, sequencer, slot)?;
        let expects_descriptors = self.expects_descriptors();
        self.replacement.build_report(sequencer.get_daemon(slot), round, &self.fetcher, expects_descriptors)
    }

    pub fn send_urgent_messages(&mut self, context: &mut Context) {
        self.links.send_urgent_messages(context);
    }

    pub fn send_messages(&mut self, context: &mut Context) {
        self.links.send_messages(context, self.intake.get_push_interval(context));
    }
}

impl PayloadSource for PayloadExchange {
    #[inline]
    fn get_payload(&self, id: PayloadId) -> Option<&[u8]> {
        self.store.get_payload(id)
    }

    fn request_payload(&mut self, payload: &PayloadRef) -> bool {
        !self.store.has_payload(payload.id) && self.fetcher.request_payload(payload, false)
    }

    fn is_lost(&self, id: PayloadId) -> bool {
        self.fetcher.is_lost(id)
    }
}
