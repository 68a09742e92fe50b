//! The [drains](crate::clients::drain) of a stopping daemon, and its report of those that it abandons. See
//! `journal/abandoned-replays.md`.

use ordercast_wire::event::{NoticeReason, ViewCause};
use ordercast_wire::limits::DAEMON_GROUP;
use ordercast_wire::request::Request;

use super::Subscribers;
use crate::clients::delivery::Delivery;
use crate::clients::drain::DrainTimer;
use crate::clients::submission::ClientTable;
use crate::format::record::{RecordType, StopPhase};
use crate::format::timeouts::Timeouts;
use crate::history::Replays;
use crate::transport::context::Context;
use crate::{ClientKey, Time};

/// The connection that reports evictions, because the evicted ones have ended.
const EVICTION_REPORTER_NAME: &str = "unnamed-slow-reader";

impl Subscribers {
    pub fn iterate_replaying_clients(&self) -> impl Iterator<Item = ClientKey> {
        self.replays.keys().copied()
    }

    /// Limits the later output to that of the present replays, because the stream has ended.
    pub fn retain_replays(&mut self) {
        (self.new_clients, self.progress_at) = (Vec::new(), Time::NEVER);
    }
}

#[derive(Default)]
pub(crate) struct FinalReplays {
    timer: Option<DrainTimer>,
    /// The connection whose disconnect reports that this daemon abandons its replays.
    reported_id: Option<u64>,
}

impl FinalReplays {
    /// Returns whether every replay has ended, or the drains have timed out. In a stop of the cluster, the log then has
    /// the report of that timeout, or else of an eviction if `needs_eviction_report`.
    pub fn poll_end(
        &mut self,
        context: &mut Context,
        (clients, history): (&mut ClientTable, &Replays),
        delivery: &mut Delivery,
        needs_eviction_report: bool,
    ) -> bool {
        if let Some(connection_id) = self.reported_id {
            return clients.find_connection(connection_id).is_none();
        }
        let is_cluster_stop = delivery.stop_phase == StopPhase::Draining;
        let Some(client) = clients.subscribers.iterate_replaying_clients().next() else {
            if is_cluster_stop && needs_eviction_report {
                self.reported_id = report_eviction(context, clients, delivery);
                context.wake_now();
            }
            return self.reported_id.is_none();
        };
        let max_stall = context.get_absence_limit().max(context.get_duration(Timeouts::TAIL_WAIT));
        let timer = self.timer.get_or_insert_with(|| DrainTimer::begin_drains(context, clients));
        let has_timed_out = timer.check_timeout(context, (clients, history), max_stall);
        if has_timed_out && is_cluster_stop {
            self.reported_id = report_abandonment(context, clients, delivery, client);
            context.output.end_client(client, NoticeReason::SlowReader);
            context.wake_now();
        }
        has_timed_out && !is_cluster_stop
    }
}

/// Calls [`report_abandonment`] for a new connection without a client. Returns `None` if a client has its name.
fn report_eviction(context: &mut Context, clients: &mut ClientTable, delivery: &mut Delivery) -> Option<u64> {
    let client = clients.find_unused_key();
    clients.connect_client(context.config, client, EVICTION_REPORTER_NAME, false).ok()?;
    report_abandonment(context, clients, delivery, client)
}

/// Disconnects `client` as a slow reader, after a join of `$daemons`, whose views the stop's command receives.
/// Returns its connection's id.
fn report_abandonment(
    context: &mut Context,
    clients: &mut ClientTable,
    delivery: &mut Delivery,
    client: ClientKey,
) -> Option<u64> {
    let mut config = context.config.clone();
    (config.tuning.max_membership_count, config.tuning.max_group_table_bytes) = (usize::MAX, u64::MAX);
    let join = Request::Join(DAEMON_GROUP);
    clients.submit_request(&config, client, join, RecordType::Message, Some(delivery)).expect("no limit applies");
    let connection_id = clients.disconnect_client(client, ViewCause::SlowReader)?;
    delivery.groups.close_connection(connection_id);
    Some(connection_id)
}
