//! The procedures that stop daemons and start them again.

use std::time::Duration;

use ordercast_core::Settings;

use super::Operator;
use super::checks::Expectation;
use super::disturbance::Severity;
use super::episode::Episode;
use crate::random::{draw_element, draw_log_uniform, draw_subset, draw_weighted};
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

    fn run_stop(&mut self, hosts: &[HostIndex], gap: SignalGap, restart: Restart, max_severity: Severity) {
        let Settings { suspicion_timeout, removal_timeout, .. } = *self.get_settings();
        let remaining_count = self.listed_hosts.iter().filter(|host| !hosts.contains(host)).count();
        let keeps_quorum = 2 * remaining_count > self.listed_hosts.len();
        let mut episode = self.begin_episode(max_severity, hosts);
        let (severity, cluster) = (episode.severity, episode.get_cluster());
        trace!(cluster.parameters.trace_level, Events, cluster.now, "STOP {hosts:?}: gap {gap:?}, {restart:?}");
        let start_counts = Vec::from_iter(cluster.hosts.iter().map(|host| host.start_times.len()));
        episode.run_for_up_to(4 * suspicion_timeout);

        let mut faults = Vec::new();
        for signaled_hosts in hosts.chunks(if gap == SignalGap::Zero { hosts.len() } else { 1 }) {
            if !faults.is_empty() {
                episode.run_for_up_to(suspicion_timeout * if gap == SignalGap::Long { 20 } else { 1 });
            }
            let fault = episode.send_signals(signaled_hosts);
            if restart == Restart::AtOwnExit {
                episode.get_cluster().heal_fault(fault);
            }
            faults.push(fault);
        }
        let has_exited = |cluster: &Cluster, host: HostIndex| {
            let state = &cluster.hosts[host];
            state.process.as_ref().is_none_or(|process| !process.is_stopping)
                && (state.process.is_none() || state.start_times.len() > start_counts[host])
        };
        let duration =
            episode.wait_until("each stop has ended", |cluster| hosts.iter().all(|&host| has_exited(cluster, host)));
        let is_timely = severity != Severity::NoFault || duration < removal_timeout;
        assert!(is_timely, "the stop of {hosts:?} without a fault ended {duration:?} after the last signal");

        episode.run_for_up_to(match restart {
            Restart::AtOwnExit => Duration::ZERO,
            Restart::AfterLastExit => removal_timeout / 10,
            Restart::Late => 2 * removal_timeout,
        });
        faults.into_iter().for_each(|fault| episode.get_cluster().heal_fault(fault));

        // A fault can hide a signal, and so lengthen a gap beyond the wait of the daemons that the quorum needs.
        let hides_signal = severity == Severity::Transient && gap == SignalGap::Long && !keeps_quorum;
        let is_clean = severity != Severity::Severe && !hides_signal;
        let restores_quorum = remaining_count > 0 && restart != Restart::Late;
        episode.finish_episode(Expectation {
            is_clean,
            keeps_generation: is_clean && (keeps_quorum || restores_quorum),
            is_simultaneous: severity == Severity::NoFault && gap != SignalGap::Long,
        });
    }
}

impl Episode<'_> {
    /// Each signal directly follows sends of the host's probe.
    fn send_signals(&mut self, hosts: &[HostIndex]) -> FaultId {
        for &host in hosts {
            let rng = &mut self.operator.rng;
            let max_count = draw_element(rng, &[1, 1, 8, 256]);
            let count = draw_log_uniform(rng, 1, max_count + 1) - 1;
            self.send_messages(host, count);
            self.probes[host].signaled_at = Some(self.get_time());
        }
        self.get_cluster().inject_fault(Fault::Stop(hosts.to_vec()))
    }
}
