//! The procedures that stop daemons and start them again.

use std::time::Duration;

use ordercast_core::Settings;
use ordercast_core::status::State;

use super::Operator;
use super::checks::Expectation;
use super::disturbance::Severity;
use super::episode::Episode;
use crate::random::{draw_duration, draw_element, draw_log_uniform, draw_subset, draw_weighted};
use crate::trace::trace;
use crate::{Cluster, Fault, FaultId, HostIndex};

/// Bounds the duration of a rolling restart.
const MAX_RESTART_COUNT: usize = 5;

/// Which part of the listed hosts stops.
#[derive(Clone, Copy)]
pub enum StopScope {
    Minority,
    /// The remaining ones are no quorum.
    Majority,
    Cluster,
}

/// The longest time between two signals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SignalGap {
    Zero,
    /// `suspicion_timeout`, within which the daemons stop together.
    Short,
    /// 20 × `suspicion_timeout`, within which the daemons that the quorum needs wait for each other.
    Long,
    /// One daemon gets `ordercast stop --cluster` instead.
    Request,
}

/// When the stopped daemons start again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Restart {
    AtOwnExit,
    AfterLastExit,
    /// Up to twice `removal_timeout` after the last exit.
    Late,
}

impl Operator {
    pub(super) fn restart_hosts_in_turn(&mut self) {
        let hosts = self.draw_hosts(&self.list_all_hosts(), MAX_RESTART_COUNT);
        hosts.into_iter().for_each(|host| self.restart_host(host, Severity::Severe));
    }

    pub(super) fn restart_host(&mut self, host: HostIndex, max_severity: Severity) {
        self.run_stop(&[host], SignalGap::Zero, Restart::AtOwnExit, max_severity);
    }

    pub(super) fn stop_random_hosts(&mut self, scope: StopScope) {
        let (listed_hosts, mut non_voters) = (self.listed_hosts.clone(), self.list_all_hosts());
        non_voters.retain(|host| !listed_hosts.contains(host));
        let majority_count = listed_hosts.len().div_ceil(2);
        let (listed_count, non_voter_count) = match scope {
            StopScope::Minority => (self.rng.usize(1..majority_count.max(2)), self.rng.usize(..=non_voters.len())),
            StopScope::Majority => {
                let end_count = listed_hosts.len().max(majority_count + 1);
                (self.rng.usize(majority_count..end_count), self.rng.usize(..=non_voters.len()))
            }
            StopScope::Cluster => (listed_hosts.len(), non_voters.len()),
        };
        let mut hosts = self.draw_hosts(&listed_hosts, listed_count);
        hosts.extend(draw_subset(&mut self.rng, &non_voters, non_voter_count));
        if matches!(scope, StopScope::Cluster) && self.rng.bool() {
            return self.run_stop(&hosts, SignalGap::Request, Restart::AfterLastExit, Severity::Severe);
        }
        self.stop_hosts(hosts);
    }

    pub(super) fn stop_hosts(&mut self, mut hosts: Vec<HostIndex>) {
        self.rng.shuffle(&mut hosts);
        let gap = draw_weighted(&mut self.rng, &[(3, SignalGap::Zero), (3, SignalGap::Short), (1, SignalGap::Long)]);
        let restarts = [(3, Restart::AtOwnExit), (3, Restart::AfterLastExit), (1, Restart::Late)];
        let restart = draw_weighted(&mut self.rng, &restarts);
        self.run_stop(&hosts, gap, restart, Severity::Severe);
    }

    /// Draws `count` of `candidates`. Half of the draws take the ring members first.
    fn draw_hosts(&mut self, candidates: &[HostIndex], count: usize) -> Vec<HostIndex> {
        let mut hosts = draw_subset(&mut self.rng, candidates, candidates.len());
        if self.rng.bool() {
            let ring = self.simulation.cluster.list_ring_members();
            hosts.sort_by_key(|host| !ring.contains(host));
        }
        hosts.truncate(count);
        hosts
    }

    /// Whether a quorum and a ring remain without `stopping_hosts` and any one further host.
    fn is_crash_tolerated(&self, stopping_hosts: &[HostIndex]) -> bool {
        let remaining_hosts = self.listed_hosts.iter().filter(|host| !stopping_hosts.contains(host));
        let is_eligible = |&&host: &&HostIndex| !self.simulation.cluster.hosts[host].config.tuning.is_leaf_only;
        let ring_length = remaining_hosts.clone().filter(is_eligible).count().min(self.get_settings().ring_size);
        ring_length >= 3 && 2 * (remaining_hosts.count() - 1) > self.listed_hosts.len()
    }

    fn run_stop(&mut self, hosts: &[HostIndex], gap: SignalGap, restart: Restart, max_severity: Severity) {
        let Settings { suspicion_timeout, removal_timeout, .. } = *self.get_settings();
        let remaining_count = self.listed_hosts.iter().filter(|host| !hosts.contains(host)).count();
        let keeps_quorum = 2 * remaining_count > self.listed_hosts.len();
        let tolerates_crash = self.is_crash_tolerated(hosts);
        let mut episode = self.begin_episode(max_severity, hosts);
        let (severity, cluster) = (episode.severity, episode.get_cluster());
        trace!(cluster.parameters.trace_level, Events, cluster.now, "STOP {hosts:?}: gap {gap:?}, {restart:?}");
        let start_counts = Vec::from_iter(cluster.hosts.iter().map(|host| host.start_times.len()));
        episode.run_for_up_to(4 * suspicion_timeout);

        let has_exited = |cluster: &Cluster, host: HostIndex| {
            let state = &cluster.hosts[host];
            let is_next_process = state.start_times.len() > start_counts[host];
            state.process.as_ref().is_none_or(|process| is_next_process && !process.is_stopping)
        };
        let have_exited = |cluster: &Cluster| hosts.iter().all(|&host| has_exited(cluster, host));
        let faults = match gap {
            SignalGap::Request => episode.request_cluster_stop(),
            _ => episode.signal_hosts(hosts, gap, restart),
        };
        episode.wait_for_backlog(hosts, has_exited);
        let duration = episode.wait_until("each stop has ended", have_exited);
        let is_timely = severity != Severity::NoFault || duration < removal_timeout;
        assert!(
            is_timely,
            "the stop of {hosts:?} without a fault ended {duration:?} after the last signal and backlog"
        );

        episode.run_for_up_to(match restart {
            Restart::AtOwnExit => Duration::ZERO,
            Restart::AfterLastExit => removal_timeout / 10,
            Restart::Late => 2 * removal_timeout,
        });
        faults.into_iter().for_each(|fault| episode.get_cluster().heal_fault(fault));

        // A fault can hide a signal, and so lengthen a gap beyond the wait of the daemons that the quorum needs.
        let hides_signal = severity == Severity::Transient && gap == SignalGap::Long && !keeps_quorum;
        let is_tolerated = severity != Severity::Severe || (tolerates_crash && episode.crashing_host.is_some());
        let is_clean = is_tolerated && !hides_signal;
        let restores_quorum = remaining_count > 0 && restart != Restart::Late;
        episode.finish_episode(Expectation {
            is_clean,
            keeps_generation: is_clean && (keeps_quorum || restores_quorum),
            is_simultaneous: match gap {
                SignalGap::Zero | SignalGap::Short => severity == Severity::NoFault,
                SignalGap::Long => false,
                SignalGap::Request => is_clean,
            },
        });
    }
}

impl Episode<'_> {
    /// Returns the faults that keep the hosts from starting again.
    fn signal_hosts(&mut self, hosts: &[HostIndex], gap: SignalGap, restart: Restart) -> Vec<FaultId> {
        let max_gap = self.operator.get_settings().suspicion_timeout * if gap == SignalGap::Long { 20 } else { 1 };
        let mut faults = Vec::new();
        for signaled_hosts in hosts.chunks(if gap == SignalGap::Zero { hosts.len() } else { 1 }) {
            if !faults.is_empty() {
                self.run_for_up_to(max_gap);
            }
            self.send_last_messages(signaled_hosts);
            let fault = self.get_cluster().inject_fault(Fault::Stop(signaled_hosts.to_vec()));
            if restart == Restart::AtOwnExit {
                self.get_cluster().heal_fault(fault);
            }
            faults.push(fault);
        }
        faults
    }

    /// Like [`Self::signal_hosts`]. After a severe fault, the daemons that the request has not reached get a signal.
    fn request_cluster_stop(&mut self) -> Vec<FaultId> {
        let (hosts, removal_timeout) = (self.operator.list_all_hosts(), self.operator.get_settings().removal_timeout);
        let host = draw_element(&mut self.operator.rng, &hosts);
        let is_active = |cluster: &Cluster| cluster.is_serving(host) && cluster.get_status(host).state == State::Active;
        self.wait_until("the daemon can take the request", is_active);
        self.send_last_messages(&hosts);
        let mut faults = Vec::from_iter(self.get_cluster().request_cluster_stop(host));
        assert!(!faults.is_empty() || self.severity == Severity::Severe, "d{host} refused to stop the cluster");
        if self.severity == Severity::Severe {
            self.run_for(2 * removal_timeout);
            faults.push(self.get_cluster().inject_fault(Fault::Stop(hosts)));
        }
        faults
    }

    /// The stop of `hosts` must begin at once after this.
    fn send_last_messages(&mut self, hosts: &[HostIndex]) {
        for &host in hosts {
            let rng = &mut self.operator.rng;
            let max_count = draw_element(rng, &[1, 1, 8, 256]);
            let count = draw_log_uniform(rng, 1, max_count + 1) - 1;
            self.send_messages(host, count);
            self.probes[host].signaled_at = Some(self.get_time());
        }
    }

    /// Sometimes gives one of `hosts` a client that gets no backlog file, and reads for up to 3 × `removal_timeout`.
    fn wait_for_backlog(&mut self, hosts: &[HostIndex], has_exited: impl Fn(&Cluster, HostIndex) -> bool) {
        let (now, removal_timeout) = (self.get_time(), self.operator.get_settings().removal_timeout);
        let rng = &mut self.operator.rng;
        if rng.u8(..8) == 0 {
            let (host, end) = (draw_element(rng, hosts), now + draw_duration(rng, Duration::ZERO, 3 * removal_timeout));
            self.get_cluster().client_backlog_hosts = vec![host];
            self.wait_until("the client has read", |cluster| cluster.now >= end || has_exited(cluster, host));
            self.get_cluster().client_backlog_hosts.clear();
        }
    }
}
