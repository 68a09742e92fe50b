//! One episode: readers disconnect and resume, with a fault during their absence, their replays, or both.

use std::time::Duration;

use ordercast_core::status::{Role, State};
use ordercast_wire::subscription::Start;

use super::HistoryRun;
use crate::random::{draw_chance, draw_duration, draw_element, draw_subset, draw_weighted};
use crate::trace::trace;
use crate::{Fault, Filter, HostIndex, HostSet, Impairment, LinkRule};

#[derive(Clone, Copy, Debug)]
enum Disturbance {
    None,
    /// Of as many daemons as the history tolerates.
    Crash,
    /// Of `commit_copies` followers, so that messages can be lost.
    CrashOfHolders,
    RollingRestart,
    /// Of the fullest stores. Often the daemon that then has the most crashes.
    ConcurrentStops,
    /// Of so many daemons that the others have no quorum.
    MajorityRestart,
    /// Of the fullest stores, for less than `removal_timeout`.
    Partition,
    /// Some daemons cannot read any store, for up to twice `removal_timeout`.
    PartialPartition,
    /// Of a part of the history's datagrams.
    DatagramLoss,
    /// A client with no limit of its own fills the receive budget of the fullest stores' daemons.
    StalledClients,
    /// Many clients of one daemon replay from different cursors, which have all expired.
    ExpiredCursors,
    ClusterStop,
    RingLoss,
}

const DURING_ABSENCE: [(u32, Disturbance); 7] = [
    (8, Disturbance::None),
    (3, Disturbance::Crash),
    (1, Disturbance::CrashOfHolders),
    (3, Disturbance::RollingRestart),
    (1, Disturbance::MajorityRestart),
    (3, Disturbance::ConcurrentStops),
    (1, Disturbance::StalledClients),
];
const DURING_REPLAYS: [(u32, Disturbance); 11] = [
    (10, Disturbance::None),
    (2, Disturbance::Crash),
    (1, Disturbance::CrashOfHolders),
    (1, Disturbance::RollingRestart),
    (2, Disturbance::ConcurrentStops),
    (4, Disturbance::Partition),
    (2, Disturbance::PartialPartition),
    (2, Disturbance::DatagramLoss),
    (1, Disturbance::ExpiredCursors),
    (2, Disturbance::ClusterStop),
    (2, Disturbance::RingLoss),
];

impl HistoryRun {
    pub(super) fn run_episode(&mut self) {
        let duration = self.get_history_duration();
        let [first, second] = [&DURING_ABSENCE[..], &DURING_REPLAYS].map(|each| draw_weighted(&mut self.rng, each));
        let absence = match draw_chance(&mut self.rng, 0.1) {
            true => draw_duration(&mut self.rng, duration / 2, duration * 5 / 4),
            false => draw_duration(&mut self.rng, duration / 20, duration * 2 / 5),
        };
        let (cluster, share) = (&mut self.simulation.cluster, draw_element(&mut self.rng, &[0.3, 1.0, 1.0]));
        trace!(cluster.parameters.trace_level, Events, cluster.now, "EPISODE {first:?}, {absence:?}, {second:?}");
        self.readers.disconnect_readers(cluster, share, cluster.now + absence);
        let return_at = cluster.now + absence;
        self.run_for_up_to(absence / 2);
        self.run_disturbance(first);
        self.run_for(return_at - self.simulation.cluster.now);
        self.start_probes();
        self.run_for_up_to(Duration::from_millis(400));
        self.run_disturbance(second);
        self.start_probes();
        // A slow reader never becomes live.
        self.run_until(2 * duration, |run| run.readers.have_caught_up(&run.simulation.cluster));
        self.run_for_up_to(duration / 8);
    }

    /// Starts a few replays from the oldest position, and from earlier cursors.
    fn start_probes(&mut self) {
        for _ in 0..self.rng.usize(1..=4) {
            let max_age = self.get_history_duration();
            let (age, cluster) = (draw_duration(&mut self.rng, Duration::ZERO, max_age), &mut self.simulation.cluster);
            let cursor = self.cursors.iter().find(|&&(time, _)| time + age >= cluster.now).filter(|_| self.rng.bool());
            let host = self.rng.usize(..cluster.hosts.len());
            self.readers.start_probe(cluster, host, cursor.map_or(Start::Oldest, |&(_, cursor)| Start::After(cursor)));
        }
    }

    /// Returns up to `count` hosts in the descending order of their stores' sizes, with at most `member_count` of the ring.
    fn list_fullest_hosts(&self, count: usize, mut member_count: usize) -> Vec<HostIndex> {
        let cluster = &self.simulation.cluster;
        let (mut hosts, members) = (cluster.list_running_hosts(), cluster.list_hosts_with_role(Role::RingMember));
        hosts.sort_by_key(|&host| cluster.get_node(host).map(|node| !node.get_counters().history_bytes));
        hosts.retain(|host| {
            let is_kept = !members.contains(host) || member_count > 0;
            member_count -= usize::from(is_kept && members.contains(host));
            is_kept
        });
        hosts.truncate(count.min((cluster.hosts.len() - 1) / 2));
        hosts
    }

    /// Keeps `fault` for `duration`, and starts replays during it.
    fn run_fault(&mut self, fault: Fault, duration: Duration) {
        let fault = self.get_cluster().inject_fault(fault);
        for _ in 0..2 {
            self.run_for(duration / 3);
            self.start_probes();
        }
        self.run_for(duration / 3);
        self.get_cluster().heal_fault(fault);
    }

    /// Stops the daemons together. Each starts again at its own exit, or all after the last one.
    fn restart_gracefully(&mut self, hosts: &[HostIndex], is_request: bool) {
        let (cluster, awaits_last_exit) = (&mut self.simulation.cluster, is_request || self.rng.bool());
        let start_counts = Vec::from_iter(cluster.hosts.iter().map(|host| host.start_times.len()));
        let request = is_request.then(|| cluster.request_cluster_stop(hosts[0]).ok()).flatten();
        let fault = request.unwrap_or_else(|| cluster.inject_fault(Fault::Stop(hosts.to_vec())));
        if !awaits_last_exit && hosts.len() < cluster.hosts.len() {
            cluster.heal_fault(fault);
        }
        self.wait_until("each stop has ended", |run| {
            let states = &run.simulation.cluster.hosts;
            hosts
                .iter()
                .all(|&host| states[host].process.is_none() || states[host].start_times.len() > start_counts[host])
        });
        self.get_cluster().heal_fault(fault);
        self.wait_until_active();
    }

    fn wait_until_active(&mut self) {
        self.wait_until("every daemon is active", |run| {
            let cluster = &run.simulation.cluster;
            cluster.iterate_nodes().all(|node| node.get_state() == State::Active) && cluster.is_one_generation(false)
        });
    }

    fn run_disturbance(&mut self, disturbance: Disturbance) {
        let (cluster, rng) = (&self.simulation.cluster, &mut self.rng.fork());
        let (commit_copies, removal_timeout) =
            (cluster.parameters.settings.commit_copies, cluster.parameters.settings.removal_timeout);
        let (ring, mut hosts) = (cluster.list_ring_members(), Vec::from_iter(0..cluster.hosts.len()));
        let tolerated_count = cluster.parameters.get_tolerated_failure_count().min(ring.len().saturating_sub(1) / 2);
        let long_duration = draw_duration(rng, Duration::ZERO, 2 * removal_timeout);
        rng.shuffle(&mut hosts);
        match disturbance {
            Disturbance::None => return,
            Disturbance::Crash => {
                let count = rng.usize(1..commit_copies);
                // A reader's daemon needs retained items, whatever it stores.
                hosts.retain(|host| tolerated_count > 0 || !ring.contains(host));
                let hosts = if rng.bool() {
                    self.list_fullest_hosts(count, tolerated_count)
                } else {
                    draw_subset(rng, &hosts, 1)
                };
                self.run_fault(Fault::Crash(hosts), long_duration);
            }
            Disturbance::CrashOfHolders => {
                self.run_fault(Fault::Crash(self.list_fullest_hosts(commit_copies, 0)), long_duration)
            }
            Disturbance::RollingRestart => {
                for (index, &host) in hosts.iter().enumerate() {
                    self.restart_gracefully(&[host], false);
                    // The oldest messages expire before the last restart, and their loss would then go unnoticed.
                    if index < 5 {
                        self.start_probes();
                    }
                }
            }
            Disturbance::ConcurrentStops => {
                self.restart_gracefully(&self.list_fullest_hosts(commit_copies + rng.usize(..=1), ring.len()), false);
                if draw_chance(rng, 0.7) {
                    self.wait_until("the ring is complete", |run| run.simulation.cluster.is_formed());
                    self.run_fault(Fault::Crash(self.list_fullest_hosts(1, tolerated_count)), long_duration / 4);
                }
            }
            Disturbance::Partition => {
                let hosts = self.list_fullest_hosts(commit_copies + rng.usize(..=1), rng.usize(..=tolerated_count));
                self.run_fault(
                    Fault::Partition(hosts),
                    draw_duration(rng, removal_timeout / 8, removal_timeout * 2 / 3),
                );
            }
            Disturbance::PartialPartition => {
                let (sources, destinations) = (HostSet::Only(hosts[..hosts.len() / 3].to_vec()), HostSet::All);
                let rule = LinkRule {
                    sources,
                    destinations,
                    filter: Filter::Kind("History"),
                    impairment: Impairment::Loss(1.0),
                };
                self.run_fault(Fault::Noise(vec![rule]), long_duration);
            }
            Disturbance::DatagramLoss => {
                let loss = Impairment::Loss(draw_element(rng, &[0.02, 0.1, 0.3]));
                self.run_fault(
                    Fault::Noise(vec![LinkRule::impair_all(Filter::Kind("History"), loss)]),
                    2 * long_duration,
                );
            }
            Disturbance::StalledClients => {
                for host in self.list_fullest_hosts(usize::MAX, ring.len()) {
                    self.readers.start_stalled_client(&mut self.simulation.cluster, host);
                }
            }
            Disturbance::MajorityRestart => self.restart_gracefully(&hosts[..hosts.len() / 2 + 1], false),
            Disturbance::ExpiredCursors => {
                let cursors = self.cursors.iter().rev().step_by(5).take(20);
                let cursors = Vec::from_iter(cursors.map(|&(_, cursor)| cursor));
                self.run_for(self.get_history_duration() * 9 / 8);
                for cursor in cursors {
                    self.readers.start_probe(&mut self.simulation.cluster, hosts[0], Start::After(cursor));
                }
            }
            Disturbance::ClusterStop => self.restart_gracefully(&hosts, rng.bool()),
            Disturbance::RingLoss => {
                let lost_hosts = draw_subset(rng, &ring, ring.len() / 2 + 1);
                self.run_fault(Fault::PowerLoss(lost_hosts), 2 * removal_timeout + long_duration / 2);
            }
        }
        self.wait_until_active();
    }
}
