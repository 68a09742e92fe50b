//! The procedures that edit every host's file, with the steps of `docs/operations.md`.

use std::time::Duration;

use ordercast_core::Config;
use ordercast_core::status::{State, Status};

use super::Operator;
use super::checks::Expectation;
use super::disturbance::Severity;
use crate::random::{draw_element, draw_subset};
use crate::{Cluster, HostIndex};

/// The shortest list that keeps its quorum during a restart.
const MIN_HOST_COUNT: usize = 3;

/// Edits one host's file and reloads it. The error is the daemon's refusal.
type Reload<'a> = &'a dyn Fn(&mut Cluster, HostIndex) -> Result<(), String>;

impl Operator {
    pub(super) fn change_host_list(&mut self) {
        let (all_hosts, old_hosts) = (self.list_all_hosts(), self.listed_hosts.clone());
        if old_hosts.len() < MIN_HOST_COUNT {
            return self.change_settings();
        }
        let host_count = self.rng.usize(MIN_HOST_COUNT..=all_hosts.len());
        let hosts = draw_subset(&mut self.rng, &all_hosts, host_count);
        let changed_count = all_hosts.iter().filter(|host| hosts.contains(host) != old_hosts.contains(host)).count();
        let previous_hosts = if changed_count > 1 { &old_hosts[..] } else { &[] };
        let reload = |cluster: &mut Cluster, host, previous_hosts| {
            cluster.change_hosts(host, &hosts, previous_hosts).map_err(|error| error.to_string())
        };
        let is_adopted = |status: &Status| {
            status.is_host_list_current && status.retired_replicas.is_empty() && !status.has_retired_holder
        };
        let is_admitted = 2 * hosts.iter().filter(|host| old_hosts.contains(host)).count() > hosts.len();
        self.deploy_file(&|cluster, host| reload(cluster, host, previous_hosts), is_adopted, is_admitted);
        self.listed_hosts.clone_from(&hosts);
        let retired_hosts = Vec::from_iter(old_hosts.iter().copied().filter(|host| !hosts.contains(host)));
        if !retired_hosts.is_empty() {
            // They return as non-voters.
            self.stop_hosts(retired_hosts);
        }
        if !previous_hosts.is_empty() {
            self.deploy_file(&|cluster, host| reload(cluster, host, &[]), is_adopted, true);
        }
    }

    /// Raises both timeouts and relabels the failure domains, and then lowers the timeouts again.
    pub(super) fn change_settings(&mut self) {
        let initial = self.get_settings().clone();
        let raise_timeout = |timeout: Duration| timeout * 5 / 4;
        let domain_count = draw_element(&mut self.rng, &[1, 2, 3]);
        self.deploy_settings(|config, host| {
            config.settings.suspicion_timeout = raise_timeout(initial.suspicion_timeout);
            config.settings.removal_timeout = raise_timeout(initial.removal_timeout);
            config.failure_domain = format!("rack{}", host % domain_count);
        });
        self.deploy_settings(|config, _| {
            config.settings.suspicion_timeout = initial.suspicion_timeout;
            config.settings.removal_timeout = initial.removal_timeout;
            config.tuning.previous_suspicion_timeout = raise_timeout(initial.suspicion_timeout);
        });
        self.deploy_settings(|config, _| config.tuning.previous_suspicion_timeout = Duration::ZERO);
    }

    fn deploy_settings(&mut self, edit: impl Fn(&mut Config, HostIndex)) {
        let reload = |cluster: &mut Cluster, host| {
            cluster.reload_settings(host, |config| edit(config, host)).map_err(|error| error.to_string())
        };
        self.deploy_file(&reload, |status| status.has_current_settings && !status.has_other_proposal, true);
    }

    /// Reloads the hosts in a random order, sometimes with a restart in between, and waits until each `is_adopted`.
    /// `is_admitted` states whether daemons with the earlier file admit one that starts with this file.
    fn deploy_file(&mut self, reload: Reload<'_>, is_adopted: fn(&Status) -> bool, is_admitted: bool) {
        let mut hosts = self.list_all_hosts();
        self.rng.shuffle(&mut hosts);
        if self.listed_hosts.len() >= MIN_HOST_COUNT && self.rng.u8(..3) == 0 {
            // Hosts with different files need not found a generation, so no fault may end this one.
            // Two keep the earlier file, because the cluster would adopt a raise while the only such host restarts.
            let last_hosts = hosts.split_off(self.rng.usize(..hosts.len() - 1));
            self.reload_hosts(&hosts, reload, Severity::Transient, None);
            let candidates = if is_admitted { self.list_all_hosts() } else { last_hosts.clone() };
            let host = draw_element(&mut self.rng, &candidates);
            self.restart_host(host, Severity::Transient);
            hosts = last_hosts;
        }
        self.reload_hosts(&hosts, reload, Severity::Severe, Some(is_adopted));
    }

    fn reload_hosts(
        &mut self,
        hosts: &[HostIndex],
        reload: Reload<'_>,
        max_severity: Severity,
        is_adopted: Option<fn(&Status) -> bool>,
    ) {
        let max_gap = self.get_settings().suspicion_timeout * draw_element(&mut self.rng, &[0, 1, 4]);
        let mut episode = self.begin_episode(max_severity, &[]);
        let is_clean = episode.severity != Severity::Severe;
        for &host in hosts {
            episode.run_for_up_to(max_gap);
            if let Err(error) = reload(episode.get_cluster(), host) {
                assert!(!is_clean, "d{host} refused its file: {error}");
                episode.get_cluster().restart_daemons(&[host]);
            }
        }
        if let Some(is_adopted) = is_adopted {
            episode.wait_until("every daemon uses the file", |cluster| {
                (0..cluster.hosts.len()).all(|host| {
                    let node = cluster.get_node(host).filter(|node| node.get_state() == State::Active);
                    node.is_some_and(|node| is_adopted(&node.get_status()))
                })
            });
        }
        episode.finish_episode(Expectation { is_clean, keeps_generation: is_clean, is_simultaneous: false });
    }
}
