//! Tells a daemon without a working ring that another generation has replaced its own. See `journal/bug-417-replaced-generation.md`.
//!
//! Generations have no order, so one daemon of another generation may only be outdated itself. This generation has had a
//! majority of the hosts, though. If a majority is now in another, that one is later, and this one never orders again.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::Time;
use crate::context::Context;
use crate::datagram::Control;
use crate::timeouts::Timeouts;

/// The hosts that get a query in each [`Timeouts::REATTACHMENT_REQUEST_INTERVAL`].
const MAX_QUERY_COUNT: usize = 128;

#[derive(Default)]
pub(crate) struct ReplacementSurvey {
    /// The entries of `hosts` that have replied from another generation since `available_at`.
    departed_names: BTreeSet<String>,
    query_at: Time,
    /// See [`Lifecycle::available_at`](crate::lifecycle::Lifecycle::available_at).
    available_at: Time,
    /// When the daemons that have not paused leave the generation, at the latest.
    expires_at: Time,
    /// When another daemon last requested or supplied an item.
    pub exchanged_at: Time,
}

impl ReplacementSurvey {
    #[inline]
    pub fn record_contact(&mut self, available_at: Time) {
        if std::mem::replace(&mut self.available_at, available_at) != available_at {
            self.departed_names.clear();
        }
    }

    /// The host `name` has been in another generation for `age`. This one has had no quorum since a majority left it.
    pub fn record_reply(&mut self, context: &Context, name: String, age: Duration) {
        if context.config.hosts.iter().all(|host| host.name != name) {
            return;
        }
        if !self.is_replaced(context.config.hosts.len()) {
            let timeout = context.get_absence_limit() + context.get_duration(Timeouts::UNAVAILABILITY_SILENCE);
            self.expires_at = self.expires_at.max(context.now + timeout.saturating_sub(age));
        }
        self.departed_names.insert(name);
    }

    /// Sends `query` to the hosts that have not replied, once one has.
    pub fn send_queries(&mut self, context: &mut Context, query: &Control) {
        let interval = context.get_duration(Timeouts::REATTACHMENT_REQUEST_INTERVAL);
        if !self.departed_names.is_empty() && context.check_interval(&mut self.query_at, interval) {
            let config = context.config;
            let hosts = config.hosts.iter().filter(|host| self.may_remain(&config.name, &host.name));
            let addresses = context.random.choose_multiple(hosts.filter_map(|host| host.address), MAX_QUERY_COUNT);
            context.broadcast_control(&addresses, query);
        }
    }

    /// Whether the daemon called `name` is another one that can still be in this generation.
    pub fn may_remain(&self, own_name: &str, name: &str) -> bool {
        name != own_name && !self.departed_names.contains(name)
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
