//! A daemon's part of the history after the end of its incarnation, as after a partition or a change of its address.
//!
//! If its generation is lost, the daemon also serves reads, so that the survivors can [drain](crate::clients::drain) their
//! replays. For a limited time, it does that beside the next generation.
//!
//! Invariant: only an incarnation in the same generation gets the store, because another one reuses its positions.

use std::net::SocketAddr;

use crate::Time;
use crate::clients::drain::compute_max_drain_duration;
use crate::clients::tail::Tail;
use crate::format::messages::history::HistoryMessage;
use crate::history::{Environment, History, HistoryStore, Replays, list_daemons};
use crate::node::lifecycle::NodeState;
use crate::node::participant::Participant;
use crate::transport::context::Context;

/// What a lost generation's reads and replays need besides the store.
struct Service {
    history: History,
    members: Vec<(String, SocketAddr)>,
    followers: Vec<(String, SocketAddr)>,
    daemons: Vec<(SocketAddr, bool)>,
    /// See [`Environment::reserved_bytes`].
    reserved_bytes: usize,
    /// Another survivor can leave one absence limit later, and then drains.
    ends_at: Time,
}

pub(crate) struct FormerHistory {
    generation: u64,
    store: HistoryStore,
    expires_at: Time,
    service: Option<Service>,
}

impl Service {
    fn split_environment(&mut self) -> (&mut History, Environment<'_>) {
        let Self { history, members, followers, daemons: former_daemons, reserved_bytes, .. } = self;
        let (reserved_bytes, is_stopping) = (*reserved_bytes, true);
        (
            history,
            Environment {
                members,
                followers,
                former_daemons,
                reserved_bytes,
                is_stopping,
                is_lost: true,
                ..Default::default()
            },
        )
    }
}

impl FormerHistory {
    pub fn take_from(context: &Context, mut participant: Participant, is_lost: bool) -> Option<Box<Self>> {
        let daemons = participant.replica.get_upstream().map(|upstream| list_daemons(&upstream.replicated.sequencer));
        let (store, has_seen_quorum) = (participant.take_history_store(context)?, participant.delivery.has_seen_quorum);
        // Without a quorum, the store can be from an earlier incarnation that has lost this generation.
        let is_lost = if has_seen_quorum { is_lost } else { store.get_memory_bytes() > 0 };
        let Participant { generation, mut history, delivery, .. } = participant;
        history.cancel_copies();
        history.replays.restart_round();
        let service = is_lost.then(|| Service {
            history,
            members: delivery.ring.map(|ring| ring.members).unwrap_or_default(),
            followers: delivery.followers,
            daemons: daemons.unwrap_or_default(),
            reserved_bytes: 0,
            ends_at: context.now + context.get_absence_limit() + compute_max_drain_duration(context),
        });
        let expires_at = context.now + context.config.tuning.history_duration;
        (service.is_some() || store.get_memory_bytes() > 0)
            .then(|| Box::new(Self { generation, store, expires_at, service }))
    }

    #[inline]
    pub fn is_serving(&self, generation: u64) -> bool {
        self.generation == generation && self.service.is_some()
    }

    /// Returns the replays of the generation that `tail` drains.
    pub fn find_replays(&mut self, tail: &Tail) -> Option<&mut Replays> {
        let service = self.service.as_mut().filter(|_| tail.is_draining(self.generation))?;
        Some(&mut service.history.replays)
    }

    pub fn handle_message(&mut self, context: &mut Context, source: SocketAddr, message: HistoryMessage) {
        if let Some((history, environment)) = self.service.as_mut().map(Service::split_environment) {
            history.handle_message(context, &environment, &mut self.store, source, message);
        }
    }

    /// Serves reads, or gives the store to a new incarnation in its generation. Returns `None` once neither remains to do.
    pub fn poll_output(
        mut self: Box<Self>,
        context: &mut Context,
        phase: &mut NodeState,
        tail: &Tail,
    ) -> Option<Box<Self>> {
        self.service.take_if(|service| context.check_deadline(service.ends_at));
        let (mut reserved_bytes, mut can_return) = (0, !context.check_deadline(self.expires_at));
        if let NodeState::Participating(participant) = phase {
            if participant.generation != self.generation {
                reserved_bytes = participant.replica.get_history_store().get_memory_bytes();
                can_return &= !participant.delivery.has_seen_quorum;
            } else if participant.has_quorum() || !tail.is_draining(self.generation) {
                if let (store, None, ..) = participant.replica.get_history_store_mut() {
                    *store = self.store;
                }
                return None;
            }
        }
        let Some(service) = &mut self.service else {
            return (can_return && self.store.get_memory_bytes() > 0).then_some(self);
        };
        service.reserved_bytes = reserved_bytes;
        let (history, environment) = service.split_environment();
        if !tail.is_draining(self.generation) {
            history.replays.cancel_replays();
        }
        history.poll_output(context, &environment, &mut self.store);
        Some(self)
    }
}
