//! A replica's part as a replacement: it copies the retained payloads whose holders have left, and confirms that.

use super::fetcher::Fetcher;
use super::store::PayloadStore;
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::record::HandoverReport;
use crate::format::timeouts::Timeouts;
use crate::replication::stream::ItemStore;
use crate::sequencer::{Daemon, Sequencer};
use crate::transport::context::Context;

/// Stored items that one step of a scan examines.
const SCAN_STEP_ITEM_COUNT: usize = 2048;

#[derive(Default)]
pub(super) struct Replacement {
    /// When to search the items for payloads that need this replica as a new holder.
    scan_at: Option<Time>,
    /// The last item that the scan in progress has examined.
    scan_position: Option<u64>,
    /// The last round of the handover for which a scan has been scheduled.
    round: Option<u64>,
    report_at: Time,
    /// [`Fetcher::copied_count`] at the last report.
    reported_count: u64,
}

impl Replacement {
    /// Most items are acknowledged within this delay, and then need no new holder.
    pub fn schedule_scan(&mut self, context: &Context) {
        self.scan_at.get_or_insert(context.now + context.get_duration(Timeouts::HOLDER_SCAN_DELAY));
    }

    /// Fetches the payloads for which the replica in `slot` replaces a holder.
    pub fn scan_items(
        &mut self,
        context: &mut Context,
        (sequencer, slot): (&Sequencer, Slot),
        items: &ItemStore,
        store: &mut PayloadStore,
        fetcher: &mut Fetcher,
    ) {
        let round = sequencer.find_unconfirmed_round(slot);
        if round.is_some() && std::mem::replace(&mut self.round, round) != round {
            self.schedule_scan(context);
        }
        if self.scan_position.is_none() && self.scan_at.take_if(|scan_at| context.check_deadline(*scan_at)).is_some() {
            self.scan_position = Some(0);
        }
        let Some(position) = self.scan_position.take() else { return };
        let (mut previous_holders, mut is_replacement) = (None, false);
        for (index, item) in items.iterate_after(position).take(SCAN_STEP_ITEM_COUNT).enumerate() {
            if let Some(holders) = item.get_holders() {
                if previous_holders.replace(holders) != Some(holders) {
                    is_replacement = sequencer.list_replacements(holders).contains(&slot);
                }
                if is_replacement
                    && let Some(payload) = item.get_payload_ref()
                    && !store.adopt_payload(payload.id)
                {
                    fetcher.request_payload(&payload, true);
                }
            }
            if index + 1 == SCAN_STEP_ITEM_COUNT {
                self.scan_position = Some(item.position);
                context.wake_now();
            }
        }
    }

    /// Returns the round that the replica in `slot` has not confirmed, if a report is due.
    pub fn poll_round(&mut self, context: &mut Context, sequencer: &Sequencer, slot: Slot) -> Option<u64> {
        let interval = context.get_duration(Timeouts::PAYLOAD_SWEEP_INTERVAL);
        sequencer.find_unconfirmed_round(slot).filter(|_| context.check_interval(&mut self.report_at, interval))
    }

    /// `expects_descriptors` is whether the log may yet name this replica as a holder, although it has ceased to be one.
    pub fn build_report(
        &mut self,
        daemon: &Daemon,
        round: u64,
        fetcher: &Fetcher,
        expects_descriptors: bool,
    ) -> Option<HandoverReport> {
        let has_advanced = std::mem::replace(&mut self.reported_count, fetcher.copied_count) != fetcher.copied_count;
        let is_scanned = self.scan_at.is_none() && self.scan_position.is_none();
        let is_complete = is_scanned && !expects_descriptors && !fetcher.has_duty_fetches();
        (has_advanced || is_complete).then_some(HandoverReport {
            incarnation: daemon.identity.incarnation,
            has_advanced,
            confirmed_round: is_complete.then_some(round),
        })
    }
}
