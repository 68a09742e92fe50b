//! Tells a daemon without a working ring that another generation has replaced its own. See `journal/bug-417-replaced-generation.md`.
//!
//! Generations have no order, so one daemon of another generation may only be outdated itself. This generation has had a
//! majority of the hosts, though. If a majority is now in another, that one is later, and this one never orders again.
//! One reply proves the same if its host has been witnessed in this generation, and later in the other one.
//!
//! A non-voter's reply proves no replacement, and only ends the wait for that daemon's items.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use crate::Time;
use crate::clients::delivery::Delivery;
use crate::format::datagram::Control;
use crate::format::messages::admission::GenerationReply;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// The hosts that get a query in each [`Timeouts::REATTACHMENT_REQUEST_INTERVAL`].
const MAX_QUERY_COUNT: usize = 128;
/// Only replicas answer a [`Control::NonVoterQuery`], so a longer `hosts` gets more of them in each interval.
const HOSTS_PER_NON_VOTER_QUERY: usize = 32;
const NON_VOTER_QUERY_VERSION: u8 = 9;

#[derive(Default)]
pub(crate) struct ReplacementSurvey {
    /// The entries of `hosts` that replies since `available_at` have shown to have left this generation.
    departed_names: BTreeSet<String>,
    /// The same for the daemons that `hosts` does not list.
    departed_non_voters: BTreeSet<String>,
    /// The non-voters of another generation that have not replied. `None` until a replica has listed them.
    non_voter_addresses: Option<BTreeSet<SocketAddr>>,
    /// A generation that has had a majority of the hosts at one time, after this one and after this daemon's admission.
    pub successor: Option<u64>,
    /// When this incarnation began, by [`Context::get_real_time`] and by [`Context::get_lease_time`].
    real_started_at: Time,
    pub lease_started_at: Time,
    query_at: Time,
    /// See [`Lifecycle::available_at`](crate::node::lifecycle::Lifecycle::available_at).
    available_at: Time,
    /// When the daemons that have not paused leave the generation, at the latest.
    expires_at: Time,
    /// When another daemon last supplied an item, or requested one that this daemon has.
    pub exchanged_at: Time,
}

impl ReplacementSurvey {
    pub fn new(context: &Context) -> Self {
        Self { real_started_at: context.get_real_time(), lease_started_at: context.get_lease_time(), ..Self::default() }
    }

    #[inline]
    pub fn record_contact(&mut self, available_at: Time) {
        if std::mem::replace(&mut self.available_at, available_at) != available_at {
            self.departed_names.clear();
            self.departed_non_voters.clear();
            (self.successor, self.non_voter_addresses) = (None, None);
        }
    }

    /// This generation has had no quorum since a majority left it.
    pub fn record_reply(&mut self, context: &Context, delivery: &Delivery, source: SocketAddr, reply: GenerationReply) {
        if let Some(addresses) = &mut self.non_voter_addresses {
            addresses.remove(&source);
        }
        if context.config.hosts.iter().all(|host| host.name != reply.sender.name) {
            if delivery.groups.iterate_daemons().any(|(name, _)| name == reply.sender.name) {
                self.departed_non_voters.insert(reply.sender.name);
            }
            return;
        }
        if !self.is_replaced(context.config.hosts.len()) {
            let timeout = context.get_absence_limit() + context.get_duration(Timeouts::UNAVAILABILITY_SILENCE);
            self.expires_at = self.expires_at.max(context.now + timeout.saturating_sub(reply.age));
        }
        if self.successor != Some(reply.generation) && self.is_from_successor(context, delivery, &reply) {
            self.successor = Some(reply.generation);
            let names = context.config.hosts.iter().map(|host| &host.name);
            for name in names.filter(|name| reply.witnessed_hosts.contains_host(&delivery.hosts, name)) {
                self.departed_names.insert(name.clone());
            }
        }
        self.departed_names.insert(reply.sender.name);
    }

    /// The sender was in this generation before the query, so its present incarnation began after this one. The last two
    /// conditions follow from that, unless it was restored from a memory snapshot or two processes have its name.
    fn is_from_successor(&self, context: &Context, delivery: &Delivery, reply: &GenerationReply) -> bool {
        reply.position == delivery.position
            && delivery.witnessed_hosts.contains_host(&delivery.hosts, &reply.sender.name)
            && reply.witnessed_hosts.contains_host(&delivery.hosts, &reply.sender.name)
            && !reply.witnessed_hosts.contains_host(&delivery.hosts, &context.config.name)
            && reply.max_age < context.get_real_time() - self.real_started_at
    }

    pub fn record_non_voters(&mut self, context: &Context, addresses: Vec<SocketAddr>) {
        if self.non_voter_addresses.is_none() && self.is_replaced(context.config.hosts.len()) {
            self.non_voter_addresses = Some(BTreeSet::from_iter(addresses));
            self.query_at = context.now;
        }
    }

    /// Sends `query` to the hosts that have not replied, once one has. After the replacement, the non-voters get it too.
    pub fn send_queries(&mut self, context: &mut Context, delivery: &Delivery, incarnation: u64, query: &Control) {
        let interval = context.get_duration(Timeouts::REATTACHMENT_REQUEST_INTERVAL);
        if self.departed_names.is_empty() || !context.check_interval(&mut self.query_at, interval) {
            return;
        }
        let config = context.config;
        let hosts = config.hosts.iter().filter(|host| self.may_remain(&config.name, &host.name));
        let addresses = hosts.filter_map(|host| host.address).chain(self.non_voter_addresses.iter().flatten().copied());
        let addresses = context.random.choose_multiple(addresses, MAX_QUERY_COUNT);
        context.broadcast_control(&addresses, query);
        if self.needs_non_voter_addresses(context, delivery) {
            let hosts = config.hosts.iter().filter(|host| self.departed_names.contains(&host.name));
            let query_count = config.hosts.len().div_ceil(HOSTS_PER_NON_VOTER_QUERY);
            let addresses = context.random.choose_multiple(hosts.filter_map(|host| host.address), query_count);
            context.broadcast_control(&addresses, &Control::NonVoterQuery { incarnation });
        }
    }

    fn needs_non_voter_addresses(&self, context: &Context, delivery: &Delivery) -> bool {
        let config = context.config;
        let is_non_voter = |name: &str| config.hosts.binary_search_by(|host| host.name.as_str().cmp(name)).is_err();
        self.non_voter_addresses.is_none()
            && self.is_replaced(config.hosts.len())
            && delivery.settings.state.current.protocol_version >= NON_VOTER_QUERY_VERSION
            && delivery
                .groups
                .iterate_daemons()
                .any(|(name, _)| is_non_voter(name) && self.may_remain(&config.name, name))
    }

    /// Whether the daemon called `name` is another one that can still be in this generation.
    pub fn may_remain(&self, own_name: &str, name: &str) -> bool {
        name != own_name && !self.departed_names.contains(name) && !self.departed_non_voters.contains(name)
    }

    #[inline]
    pub fn is_replaced(&self, host_count: usize) -> bool {
        2 * self.departed_names.len() > host_count
    }

    /// Returns when to leave although other daemons may remain. Those that have paused too first exchange their last items.
    pub fn compute_deadline(&self, context: &Context) -> Time {
        let contact_at = self.available_at.max(self.exchanged_at);
        self.expires_at.max(contact_at + 2 * context.get_duration(Timeouts::ITEM_RECOVERY_DELAY))
    }
}
