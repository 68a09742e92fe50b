//! The recent messages of a generation, and their replay on any daemon. `docs/internals/history.md` describes the
//! design.
//!
//! Each replica's `recorder` appends the messages that it holds anyway to its `store`, from which its `server` answers
//! reads. A daemon's `replays` find those stores in a `directory`, and share each `round` of `reads`, which proves that it
//! is complete. A daemon makes `offers` of the segments that have too few copies, and the receiver's `downloads` copy them.
//! A store that would overflow `moves` its oldest segments that way, and both select among the `targets`.
//! A former holder's `backfill` adds its last payloads, with the `positions` that the ring members keep.

mod backfill;
mod budget;
mod directory;
mod downloads;
mod expiry;
mod filters;
mod matcher;
mod moves;
mod offers;
mod outbox;
mod positions;
mod reach;
mod reads;
mod recorder;
mod released;
mod replays;
mod round;
mod segment;
mod server;
mod store;
mod targets;
mod window;

use std::net::SocketAddr;
use std::time::Duration;

use crate::Time;
use crate::format::datagram::compute_digest;
use crate::format::messages::history::{HistoryMessage, Inventory, InventoryDetails, SPREAD_READ_VERSION};
use crate::format::ring_config::Peer;
use crate::replication::payload::PayloadStore;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;
use downloads::Downloads;
use moves::Moves;
use offers::Offers;
use outbox::Outbox;
use reach::ReachSurvey;
pub(crate) use recorder::Recorder;
pub(crate) use replays::{ReplayOutput, ReplayPage, Replays};
use server::Server;
pub(crate) use store::HistoryStore;

/// What the history needs to know of its daemon and of the cluster.
#[derive(Default)]
pub(crate) struct Environment<'a> {
    pub members: &'a [(String, SocketAddr)],
    pub followers: &'a [(String, SocketAddr)],
    /// The ring that has replaced this former member's. Its stream can have ended before that.
    pub successors: &'a [Peer],
    pub ring_epoch: u32,
    /// The removals without a graceful stop that this incarnation has seen.
    pub failure_count: u64,
    pub failure_domain: &'a str,
    /// Present on a replica.
    pub sequencer: Option<&'a Sequencer>,
    /// The result of [`list_daemons`] when this replica left its lost generation.
    pub former_daemons: &'a [(SocketAddr, bool)],
    /// The part of `history_bytes` that the store of a later generation uses.
    pub reserved_bytes: usize,
    /// Those of its present term as a replica and its earlier ones.
    pub payloads: Option<&'a PayloadStore>,
    /// Whether this daemon is a replica that is behind with the log.
    pub is_busy: bool,
    /// Whether it is in contact with a quorum.
    pub is_available: bool,
    /// Whether it has left the lost generation, so that no store gets further messages.
    pub is_lost: bool,
    pub is_stopping: bool,
    /// Whether its stop has removed it from the generation, so that it exits after its handover.
    pub is_exiting: bool,
}

/// Lists the address of each admitted daemon, and whether that is active.
pub(crate) fn list_daemons(sequencer: &Sequencer) -> Vec<(SocketAddr, bool)> {
    let is_active = |slot| !sequencer.suspended_daemons.contains(slot);
    sequencer.iterate_daemons().map(|(slot, daemon)| (daemon.identity.address, is_active(slot))).collect()
}

impl Environment<'_> {
    fn has_daemon_list(&self) -> bool {
        self.sequencer.is_some() || !self.former_daemons.is_empty()
    }

    fn iterate_replicas(&self) -> impl Iterator<Item = SocketAddr> + '_ {
        let addresses = self.members.iter().chain(self.followers).map(|&(_, address)| address);
        addresses.chain(self.successors.iter().map(|peer| peer.address))
    }

    fn compute_domain_digest(&self) -> Option<u64> {
        (!self.failure_domain.is_empty()).then(|| compute_digest(self.failure_domain.bytes()))
    }

    fn is_member(&self, address: SocketAddr) -> bool {
        self.members.iter().any(|&(_, member)| member == address)
    }
}

/// One incarnation's part in the history, apart from its [`HistoryStore`].
pub(crate) struct History {
    pub replays: Replays,
    server: Server,
    offers: Offers,
    moves: Moves,
    reach_survey: ReachSurvey,
    downloads: Downloads,
    outbox: Outbox,
    started_at: Time,
}

impl History {
    pub fn new(now: Time, generation: u64, incarnation: u64) -> Self {
        Self {
            replays: Replays::default(),
            server: Server::default(),
            offers: Offers::default(),
            moves: Moves::default(),
            reach_survey: ReachSurvey::default(),
            downloads: Downloads::default(),
            outbox: Outbox::new(generation, incarnation),
            started_at: now,
        }
    }

    /// Ends the copies to and from other daemons. The replays and the reads of others continue.
    pub fn cancel_copies(&mut self) {
        (self.offers, self.moves, self.downloads) = Default::default();
    }

    /// Whether an exiting daemon has no segment left that another could take.
    pub fn is_handed_over(&self) -> bool {
        self.offers.is_handed_over()
    }

    /// Returns how far back the cluster's history reaches, if that is limited by its memory and this daemon's stop has asked.
    pub fn get_surveyed_reach(&self) -> Option<Duration> {
        self.reach_survey.reach
    }

    fn build_inventory(&self, context: &Context, environment: &Environment, store: &HistoryStore) -> Box<Inventory> {
        // A `leaf_only` daemon is a replica only if no other one can be, so no other one could take the copy.
        let is_excluded = context.config.tuning.is_leaf_only && environment.sequencer.is_none();
        let free_bytes = (!environment.is_stopping && store.is_enabled()).then(|| store.get_free_bytes() as u64);
        let mut sources = self.downloads.list_sources(context);
        if store.backfill.is_some_and(|backfill| backfill.is_pending(context)) {
            sources.push(context.config.address);
        }
        // This daemon's own inventory is not serialized, and must not be the only one that states its limits.
        let has_limits = context.config.settings.protocol_version >= SPREAD_READ_VERSION;
        Box::new(Inventory {
            spans: store.list_spans(),
            expired_position: store.expired_position,
            expiring_position: store.find_expiring_position(context),
            free_bytes: free_bytes.filter(|_| !is_excluded),
            uptime: context.now - self.started_at,
            sources,
            daemons: Vec::new(),
            details: InventoryDetails {
                domain_digest: environment.compute_domain_digest(),
                reach: store.measure_limited_reach(context),
                expiry: has_limits.then(|| store.describe_expiry(context)),
                last_resort_bytes: free_bytes.filter(|_| is_excluded),
            },
        })
    }

    fn send_inventory(&mut self, context: &mut Context, destination: SocketAddr, inventory: Box<Inventory>) {
        let message = match inventory.details {
            details
                if context.config.settings.protocol_version >= SPREAD_READ_VERSION
                    && details != InventoryDetails::default() =>
            {
                HistoryMessage::DetailedInventory(inventory, details)
            }
            _ => HistoryMessage::Inventory(inventory),
        };
        self.outbox.send_message(context, destination, message);
    }

    /// `source` has sent `message` for this generation.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        store: &mut HistoryStore,
        source: SocketAddr,
        message: HistoryMessage,
    ) {
        match message {
            HistoryMessage::InventoryRequest { lists_daemons, expired_position } => {
                store.expired_position = store.expired_position.max(expired_position);
                let mut inventory = self.build_inventory(context, environment, store);
                if lists_daemons {
                    inventory.daemons =
                        environment.sequencer.map_or_else(|| environment.former_daemons.to_vec(), list_daemons);
                }
                self.send_inventory(context, source, inventory);
            }
            HistoryMessage::DetailedInventory(mut inventory, details) => {
                inventory.details = details;
                self.handle_message(context, environment, store, source, HistoryMessage::Inventory(inventory));
            }
            HistoryMessage::Inventory(inventory) => {
                self.moves.handle_inventory(context, store, source, &inventory);
                self.reach_survey.handle_inventory(context, source, &inventory);
                self.offers.handle_inventory(context, source, &inventory);
                self.replays.handle_inventory(context, source, &inventory);
            }
            HistoryMessage::Read(request) => {
                self.server.queue_request(context, &mut self.outbox, source, *request, None)
            }
            HistoryMessage::SpreadRead(request, options) => {
                self.server.queue_request(context, &mut self.outbox, source, *request, Some(options))
            }
            HistoryMessage::Queued(id) => self.replays.handle_queued(context, id),
            HistoryMessage::MissingFilterParts(id, indexes) => {
                self.replays.handle_missing_parts(context, &mut self.outbox, id, &indexes)
            }
            HistoryMessage::FilterPart(part) => self.server.handle_filter_part(source, part),
            HistoryMessage::ReplyPart(part) => {
                if let Some(part) = self.replays.handle_part(context, part) {
                    self.downloads.handle_part(context, part);
                }
            }
            HistoryMessage::Unavailable(id) => {
                self.replays.handle_refusal(id);
                self.downloads.handle_refusal(id);
            }
            HistoryMessage::Offer(offer) => {
                let inventory = self.build_inventory(context, environment, store);
                if inventory.free_bytes.or(inventory.details.last_resort_bytes.filter(|_| offer.is_urgent)).is_some() {
                    self.downloads.handle_offer(context, &mut self.outbox, store, source, offer);
                }
                self.send_inventory(context, source, inventory);
            }
            HistoryMessage::PositionRequest { slot, span } => {
                if let Some(page) = store.positions.as_ref().map(|positions| positions.read_page(slot, span)) {
                    self.outbox.send_message(context, source, HistoryMessage::Positions(page));
                }
            }
            HistoryMessage::Positions(page) => {
                if let Some(mut backfill) = store.backfill {
                    backfill.handle_page(context, environment, store, &mut self.outbox, (source, page));
                    store.backfill = Some(backfill);
                }
            }
        }
    }

    /// Does a bounded amount of work.
    pub fn poll_output(&mut self, context: &mut Context, environment: &Environment, store: &mut HistoryStore) {
        store.enforce_limits(context, environment.sequencer, environment.reserved_bytes);
        for message in self.outbox.take_local_messages() {
            self.handle_message(context, environment, store, context.config.address, message);
        }
        store.backfill = store.backfill.and_then(|each| each.poll_pass(context, environment, store, &mut self.outbox));
        self.server.serve_requests(context, environment, store, &self.moves, &mut self.outbox);
        self.replays.poll_rounds(context, environment, &mut self.outbox);
        for source in self.downloads.poll_reads(context, store, &mut self.outbox) {
            let inventory = self.build_inventory(context, environment, store);
            self.send_inventory(context, source, inventory);
        }
        self.offers.poll_offers(context, environment, store, &mut self.outbox);
        let has_served_replay = std::mem::take(&mut self.server.has_replay_request);
        self.offers.poll_failure_pass(context, environment, store, &mut self.outbox, has_served_replay);
        self.reach_survey.poll_survey(context, environment, &mut self.outbox);
        self.moves.poll_moves(context, environment, store, &mut self.outbox);
    }
}
