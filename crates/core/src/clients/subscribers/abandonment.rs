//! The replays of a daemon during a stop of the cluster, which also ends the history. See `journal/abandoned-replays.md`.

use ordercast_wire::event::{NoticeReason, ViewCause};
use ordercast_wire::limits::DAEMON_GROUP;
use ordercast_wire::request::Request;

use crate::clients::delivery::Delivery;
use crate::clients::submission::ClientTable;
use crate::format::record::RecordType;
use crate::transport::context::Context;
use crate::{ClientKey, Time};

#[derive(Default)]
pub(crate) struct FinalReplays {
    deadline: Option<Time>,
    /// The connection whose disconnect reports that this daemon abandons its replays.
    reported_id: Option<u64>,
}

impl FinalReplays {
    /// Returns whether every replay has ended, or the log has the report that one has not after `removal_timeout`.
    pub fn poll_end(&mut self, context: &mut Context, clients: &mut ClientTable, delivery: &mut Delivery) -> bool {
        if let Some(connection_id) = self.reported_id {
            return clients.find_connection(connection_id).is_none();
        }
        let Some(&client) = clients.subscribers.replays.keys().next() else { return true };
        let deadline = *self.deadline.get_or_insert(context.now + context.get_absence_limit());
        if context.check_deadline(deadline) {
            self.reported_id = report_abandonment(context, clients, delivery, client);
            context.wake_now();
        }
        false
    }
}

/// Ends the connection as a slow reader, after a join of `$daemons`, whose views the stop's command receives.
/// Returns its id.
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
    context.output.end_client(client, NoticeReason::SlowReader);
    Some(connection_id)
}
