//! Finds out how far back the cluster's history reaches, for a stop that waits for a client's backlog. The cursors of the
//! daemon's other clients must not expire during that wait, and its own store can be empty.

use std::net::SocketAddr;
use std::time::Duration;

use super::Environment;
use super::directory::Directory;
use super::outbox::Outbox;
use crate::Time;
use crate::format::messages::history::{Inventory, SPREAD_READ_VERSION};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

#[derive(Default)]
pub(super) struct ReachSurvey {
    directory: Directory,
    /// The next survey. Most stops end before their first one.
    survey_at: Option<Time>,
    /// The last result, if the replicas have evicted messages.
    pub reach: Option<Duration>,
}

impl ReachSurvey {
    pub fn handle_inventory(&mut self, context: &Context, source: SocketAddr, inventory: &Inventory) {
        if self.directory.started_at.is_some() {
            self.directory.handle_inventory(context, source, inventory);
            let mut reaches =
                Vec::from_iter(self.directory.sources.values().filter_map(|each| each.inventory.details.reach));
            reaches.sort_unstable();
            // The messages that one daemon has evicted have other copies.
            self.reach = reaches.get(usize::from(context.config.settings.commit_copies > 1)).copied();
        }
    }

    #[inline]
    pub fn poll_survey(&mut self, context: &mut Context, environment: &Environment, outbox: &mut Outbox) {
        let has_details = context.config.settings.protocol_version >= SPREAD_READ_VERSION;
        if !(environment.is_stopping && !environment.is_lost && has_details && context.output.has_client_backlog()) {
            return;
        }
        let interval = context.get_duration(Timeouts::HISTORY_SURVEY_LIFETIME) / 4;
        if context.check_interval(self.survey_at.get_or_insert(context.now + interval), interval) {
            self.directory.start_survey(context, environment, false);
        }
        self.directory.poll_survey(context, environment, outbox);
    }
}
