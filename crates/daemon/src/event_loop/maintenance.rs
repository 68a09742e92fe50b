//! Periodic checks that let a daemon follow changes of its environment, and report what it cannot repair.

use std::time::Duration;

use ordercast_core::Time;
use ordercast_core::status::State;

use super::cpu_sampler::CpuSampler;
use super::{CHECK_AGE_DIVISOR, EventLoop};
use crate::clients::PREDECESSOR_FAULT;
use crate::config::MISSING_ACCESS_RULES;

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Maintenance {
    pub due_at: Time,
    /// Why the daemon cannot serve clients, whatever its state in the cluster.
    pub faults: Vec<String>,
    cpu_sampler: CpuSampler,
    confirmation_count: u64,
    /// Consecutive checks at which requests were pending and none had been ordered. A pause counts as one.
    stalled_check_count: u32,
}

impl EventLoop {
    #[cold]
    pub(super) fn run_maintenance(&mut self, now: Time) {
        self.maintenance.due_at = now + MAINTENANCE_INTERVAL;
        self.refresh_addresses(now);
        self.maintenance.cpu_sampler.poll_sample(now, &mut self.node);
        self.history.stream_lag.record_sample(self.clients.take_max_lag());
        self.history.update_snapshots(now - self.started_at, self.clients.get_sent_count());
        self.clients.log_disconnects();
        self.lease_file.store_limit(self.node.get_lease_limit(), now);
        let (is_active, removal_timeout) =
            (self.node.get_state() == State::Active, self.node.get_settings().removal_timeout);
        self.election_file.expire_lease(is_active, MAINTENANCE_INTERVAL, removal_timeout);
        self.node.set_earlier_max_lease(self.election_file.file.get_limit());
        let listener_fault = self.clients.repair_listener().err().map(|error| format!("{error:#}"));
        // After a fault, another daemon may own the socket's path and the files next to it.
        if listener_fault.is_none() {
            self.lease_file.file.restore_file();
            self.election_file.file.restore_file();
            self.generation_file.restore_file();
            self.token_file.restore_file();
        }
        let predecessor_fault = self.node.has_departing_predecessor().then(|| PREDECESSOR_FAULT.to_owned());
        let faults: Vec<_> = listener_fault.into_iter().chain(self.check_ordering()).chain(predecessor_fault).collect();
        if faults != self.maintenance.faults {
            match faults.is_empty() {
                true => tracing::info!("the daemon can serve clients again"),
                false => tracing::error!(cause = faults.join("; "), "the daemon cannot serve clients"),
            }
            self.maintenance.faults = faults;
        }
    }

    /// Follows each poll of the node. This fault begins with the admission, so `wait` could succeed before the next check.
    #[inline]
    pub(super) fn update_predecessor_fault(&mut self) {
        let faults = &mut self.maintenance.faults;
        if self.node.has_departing_predecessor() != faults.last().is_some_and(|fault| fault == PREDECESSOR_FAULT) {
            match self.node.has_departing_predecessor() {
                true => faults.push(PREDECESSOR_FAULT.to_owned()),
                false => _ = faults.pop(),
            }
        }
    }

    /// Follows each poll of the node. The cluster refuses the next process.
    #[inline]
    pub(super) fn enforce_access_requirement(&mut self) {
        if self.node.lacks_required_access_rules() && !self.is_stopping {
            self.restart_cause = Some(MISSING_ACCESS_RULES.to_owned());
            self.begin_stop();
            self.node_deadline = Time(0);
        }
    }

    /// Follows the timeouts of the cluster, which can differ from those of the file. It runs after each poll of the
    /// node, because a connection keeps the limit that its handshake has stated.
    #[inline]
    pub(super) fn apply_timeouts(&mut self) {
        let settings = self.node.get_settings();
        self.max_check_age = settings.suspicion_timeout / CHECK_AGE_DIVISOR;
        self.clients.set_removal_timeout(settings.removal_timeout);
    }

    /// Detects any cause of a stall that leaves the daemon active, such as a path that drops only large datagrams.
    fn check_ordering(&mut self) -> Option<String> {
        let maintenance = &mut self.maintenance;
        let previous_count = std::mem::replace(&mut maintenance.confirmation_count, self.history.confirmation_count);
        let is_stalled = previous_count == maintenance.confirmation_count && self.node.has_pending_requests();
        maintenance.stalled_check_count =
            if is_stalled { maintenance.stalled_check_count.saturating_add(1) } else { 0 };
        let timeout = self.node.get_settings().removal_timeout / 2;
        (MAINTENANCE_INTERVAL * maintenance.stalled_check_count.saturating_sub(1) >= timeout).then(|| {
            format!(
                "no pending request has been ordered for {} ms; check the quorum, and the path MTU against mtu = {}",
                timeout.as_millis(),
                self.config.get_mtu()
            )
        })
    }
}
