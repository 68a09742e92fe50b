//! Enumerates every message with every eligible recipient, for latency statistics.

use std::io;

use hashbrown::HashSet;
use ordercast_wire::request::Service;

use crate::Analysis;
use crate::log::Record;

/// One message and one of its eligible recipients.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// Index in [`Analysis::get_connections`].
    pub sender_index: usize,
    /// Index in [`Analysis::get_connections`].
    pub recipient_index: usize,
    pub service: Service,
    pub is_refused: bool,
    pub send_tag: u64,
    pub send_ns: u64,
    /// `None` if the send was refused or this recipient did not deliver the message.
    pub delivery_ns: Option<u64>,
}

impl Analysis {
    /// Calls `visit` for every message and eligible recipient, in parallel. Returns one state for each task.
    ///
    /// For a message that nobody delivered, the eligible recipients are those that were members when it was sent.
    /// The samples are complete only if the history has no violation.
    pub fn visit_samples<S: Send>(
        &self,
        create_state: impl Fn() -> S + Sync,
        visit: impl Fn(&mut S, Sample) + Sync,
    ) -> io::Result<Vec<S>> {
        let history = &self.history;
        let tails =
            history.connections.iter().enumerate().filter_map(|(index, each)| Some((index, each.tail.as_ref()?)));
        let tail_deliveries: HashSet<_> =
            tails.flat_map(|(recipient, tail)| tail.iter().map(move |delivery| (recipient, delivery.id))).collect();
        history.map_logs(|log, connection_range| {
            let mut state = create_state();
            let mut visit_sample =
                |sender_index: usize, send_index: usize, recipient_index, delivery_ns: Option<u64>| {
                    if delivery_ns.is_none()
                        && tail_deliveries
                            .contains(&(recipient_index, history.get_message_id(sender_index, send_index)))
                    {
                        return;
                    }
                    let send = &history.sends[sender_index][send_index];
                    let service = if send.is_safe { Service::Safe } else { Service::Agreed };
                    let (is_refused, send_tag, send_ns) = (send.is_refused, send.tag, send.send_ns);
                    visit(
                        &mut state,
                        Sample { sender_index, recipient_index, service, is_refused, send_tag, send_ns, delivery_ns },
                    );
                };
            history.visit_deliveries(log, connection_range.start, |delivery| {
                if let Some((sender, _)) = delivery.send {
                    let send_index = delivery.id.send_index - history.first_send_indices[sender];
                    visit_sample(sender, send_index as usize, delivery.recipient, Some(delivery.time_ns));
                }
            })?;
            if !tail_deliveries.is_empty() {
                log.visit_records(|handle, time_ns, record| {
                    if let Record::TailDelivery(delivery) = record
                        && let Some((sender, send_index)) = history.find_send(delivery.id)
                    {
                        visit_sample(sender, send_index, connection_range.start + handle, Some(time_ns));
                    }
                    Ok(())
                })?;
            }
            for missed in &self.missed_deliveries {
                if connection_range.contains(&(missed.recipient as usize)) {
                    visit_sample(missed.sender as usize, missed.send_index as usize, missed.recipient as usize, None);
                }
            }
            let mut recipients = Vec::new();
            for sender in connection_range {
                let sends = history.sends[sender].iter().enumerate();
                for (send_index, send) in sends.filter(|(_, send)| send.get_position().is_none()) {
                    let intervals = self.memberships.list_intervals(history, sender, send);
                    let current =
                        intervals.filter(|interval| (interval.start_ns..interval.end_ns).contains(&send.send_ns));
                    recipients.extend(current.map(|interval| interval.connection));
                    recipients.sort_unstable();
                    recipients.dedup();
                    recipients.drain(..).for_each(|recipient| visit_sample(sender, send_index, recipient, None));
                }
            }
            Ok(state)
        })
    }
}
