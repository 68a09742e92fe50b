//! What operators ask of a running daemon: queries, reloads and stops.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::Context;
use ordercast_core::Time;
use ordercast_core::status::{Role, State};

use super::EventLoop;
use crate::admin::{Metrics, Query, Reply, StatusReport, get_build_info};
use crate::clock::read_clock;
use crate::config::{Config, MISSING_ACCESS_RULES};
use crate::logging::set_log_level;
use crate::reload_signal::ReloadSignal;

impl EventLoop {
    pub(super) fn answer_queries(&mut self) {
        while let Some(query) = self.clients.take_query() {
            match serde_json::from_slice(&query.body).context("invalid query") {
                Ok(Query::Groups) => self.group_listings.add_query(query),
                Ok(Query::Clients) => self.client_listings.queries.push_back(query),
                Ok(Query::Survey(topic)) => self.add_survey(query, topic),
                body => {
                    let result = body.and_then(|body| self.execute_query(body, &query));
                    self.send_reply(query, &result.unwrap_or_else(|error| Reply::Error(format!("{error:#}"))));
                }
            }
        }
        if self.surveys.has_work() {
            self.poll_surveys();
        }
        self.answer_client_query();
        self.group_listings.continue_reply(&self.node, &mut self.clients);
        if self.group_listings.has_work() {
            self.node_deadline = Time(0);
        }
    }

    pub(super) fn send_reply(&mut self, query: crate::clients::Query, reply: &Reply) {
        self.clients.send_reply(query, [serde_json::to_vec(reply).expect("a reply is representable as JSON")].into());
    }

    fn execute_query(&mut self, body: Query, query: &crate::clients::Query) -> anyhow::Result<Reply> {
        Ok(match body {
            Query::Status => Reply::Status(Box::new(self.get_status_report())),
            Query::Groups | Query::Clients | Query::Survey(_) => {
                unreachable!("their replies can take several iterations")
            }
            Query::Metrics => Reply::Metrics(Box::new(self.get_metrics())),
            Query::StopCluster => {
                let uid = self.clients.require_owner(query)?;
                self.node.request_cluster_stop()?;
                self.node_deadline = Time(0);
                tracing::info!(uid, "a client has requested the stop of the cluster");
                Reply::Done
            }
            Query::StopOutcome => {
                self.clients.require_owner(query)?;
                Reply::StopOutcome(self.take_stop_outcome())
            }
            Query::AllowDaemonGroup { connection_id } => {
                self.clients.require_owner(query)?;
                self.clients.allow_daemon_group(connection_id)?;
                Reply::Done
            }
            Query::SetShaperRules(rules) => {
                self.network.set_shaper_rules(&rules)?;
                Reply::Done
            }
        })
    }

    fn get_uptime_ms(&self) -> u64 {
        (read_clock() - self.started_at).as_millis() as u64
    }

    pub fn get_role(&self) -> Role {
        self.role
    }

    pub fn get_state(&self) -> State {
        self.node.get_state()
    }

    /// Returns one line for each recent refusal of an admission.
    pub fn describe_refusals(&self) -> String {
        self.node.list_refusals().iter().map(|refusal| format!("{refusal}\n")).collect()
    }

    /// Returns one line for each of [`StatusReport::faults`].
    pub fn describe_faults(&self) -> String {
        self.maintenance.faults.iter().map(|fault| format!("cannot serve: {fault}\n")).collect()
    }

    fn get_status_report(&mut self) -> StatusReport {
        let mut status = self.node.get_status().omit_outdated_states();
        status.daemons.sort_by_key(|daemon| daemon.role);
        let present_names: HashSet<_> = status.daemons.iter().map(|daemon| &daemon.name).collect();
        let hosts = &self.config.node.hosts;
        let unresolved_hosts = hosts.iter().filter(|host| host.address.is_none());
        let absent_names = hosts.iter().map(|host| &host.name).filter(|name| !present_names.contains(name));
        let counters = self.node.get_counters();
        StatusReport {
            history_bytes: counters.history_bytes,
            history_reach_ms: counters.history_reach_ms,
            absent_hosts: absent_names.filter(|_| !status.is_outdated).cloned().collect(),
            unresolved_hosts: unresolved_hosts.map(|host| host.name.clone()).collect(),
            previous_host_count: self.config.node.previous_hosts.len(),
            faults: self.maintenance.faults.clone(),
            incompatible_peers: self.list_incompatible_peers(&status),
            status,
            build_info: get_build_info().clone(),
            key_fingerprints: self.config.list_key_fingerprints(),
            process_id: std::process::id(),
            uptime_ms: self.get_uptime_ms(),
            address: self.network.get_address(),
            metrics_address: self.metrics_address,
            client_count: self.clients.get_counters().client_count as usize,
            is_reloading: self.reload_signal.as_ref().is_some_and(|signal| signal.is_reloading()),
            reload_error: self.reload_error.clone(),
            restart_keys: self.restart_keys.clone(),
            config_path: self.config.path.clone(),
            data_path: self.history.path.summarize_recent_past(read_clock() - self.started_at),
            recent_events: self.history.list_recent_events(read_clock()),
        }
    }

    pub fn get_metrics(&mut self) -> Metrics {
        let status = self.node.get_status().omit_outdated_states();
        Metrics {
            role: status.role,
            state: status.state,
            fault_count: self.maintenance.faults.len(),
            uptime_ms: self.get_uptime_ms(),
            has_previous_process_crashed: self.crash_marker.has_previous_process_crashed,
            is_path_limited: status.datagram_limit != Default::default(),
            is_outdated: status.is_outdated,
            active_daemon_count: status.active_daemon_count,
            active_host_count: status.count_active_hosts(),
            configured_daemon_count: status.configured_daemon_count,
            position: status.position,
            protocol_version: status.settings.protocol_version,
            protocol: self.node.get_counters(),
            network: self.network.get_counters(),
            clients: self.clients.get_counters(),
            iteration_count: self.iteration_count,
            token_rotation: self.history.token_rotation.get_histogram(),
            token_hold: self.history.token_hold.get_histogram(),
            delivery_latency: self.history.delivery_latency.get_histogram(),
            loop_stalls: self.history.loop_stalls.get_histogram(),
            stream_lag: self.history.stream_lag.get_histogram(),
            removal_counts: self.history.removal_counts.clone(),
            data_path: self.history.path.recorder.get_totals(read_clock() - self.started_at),
            key_fingerprints: self.config.list_key_fingerprints(),
        }
    }

    pub fn set_reload_signal(&mut self, signal: Arc<ReloadSignal>) {
        self.reload_signal = Some(signal);
    }

    /// Adopts a result of `ConfigSource::reload_config` entirely or not at all. Records any error for `status`.
    pub fn apply_reload(&mut self, reload: anyhow::Result<(Config, Vec<String>)>) -> anyhow::Result<()> {
        let result = reload.and_then(|(config, restart_keys)| {
            self.adopt_config(config)?;
            if !restart_keys.is_empty() {
                tracing::warn!(keys = restart_keys.join(","), "changed configuration keys take effect at a restart");
            }
            self.restart_keys = restart_keys;
            Ok(())
        });
        if result.is_err() {
            self.node.cancel_reload();
            self.node_deadline = Time(0);
        }
        self.reload_error = result.as_ref().err().map(|error| format!("{error:#}"));
        result
    }

    /// Decides whether the cluster's present state allows the timeouts and host lists of `config`.
    fn check_reload(&self, config: &ordercast_core::Config) -> anyhow::Result<()> {
        self.node.check_settings(config)?;
        Ok(self.node.check_hosts(&config.hosts, &config.previous_hosts)?)
    }

    /// Returns whether the cluster's present state allows `config`. If not, [`Self::apply_reload`] must follow the last call.
    pub fn prepare_reload(&mut self, config: &Config) -> bool {
        let is_acceptable = self.check_reload(&config.node).is_ok();
        if !is_acceptable {
            let (own, hosts) = (&self.config, &config.node.hosts);
            let names: HashSet<_> = hosts.iter().map(|host| &host.name).collect();
            let common_count = own.node.hosts.iter().filter(|host| names.contains(&host.name)).count();
            // A cluster that has `config` then admits this daemon with its present files.
            let is_admissible = own.keys.contains(&config.keys[0])
                && config.keys.contains(&own.keys[0])
                && 2 * common_count > own.node.hosts.len();
            match is_admissible {
                true => self.node.prepare_reload(&config.node),
                false => self.node.prepare_reload_without_admission(&config.node),
            }
            self.node_deadline = Time(0);
        }
        is_acceptable
    }

    fn adopt_config(&mut self, mut config: Config) -> anyhow::Result<()> {
        self.keep_known_addresses(&mut config);
        self.config.check_replaced_names(&config)?;
        self.check_reload(&config.node)?;
        anyhow::ensure!(config.file.access.is_some() || !self.node.must_keep_access_rules(), MISSING_ACCESS_RULES);
        self.accepted_file.settings.check_reload(&config)?;
        let protected_settings = self.accepted_file.settings.apply_reload(&config);
        self.generation_file.set_keys(&config.keys)?;
        // A retirement deletes the entry with the label, but the host can have a role until the cluster adopts the list.
        if !config.node.has_own_entry() && config.file.failure_domain == self.config.file.failure_domain {
            config.node.failure_domain = self.node.get_status().failure_domain;
        }
        if !config.file.hosts.is_empty() {
            self.node.set_hosts(config.node.hosts.clone(), config.node.previous_hosts.clone())?;
            config.log_warnings();
            self.config.node.hosts = std::mem::take(&mut config.node.hosts);
            self.config.node.previous_hosts = std::mem::take(&mut config.node.previous_hosts);
            self.config.endpoints = config.endpoints;
            self.configured_address = self.find_configured_address().unwrap_or(self.config.node.address);
        }
        self.node.set_settings(&config.node)?;
        self.accepted_file.store_settings(protected_settings);
        self.lease_file.store_limit(self.node.get_lease_limit(), read_clock());
        self.election_file.set_max_lease(config.node.tuning.max_lease);
        self.node.set_earlier_max_lease(self.election_file.file.get_limit());
        self.config.node.settings.set_dynamic_settings(config.node.settings.get_dynamic_settings());
        self.node_deadline = Time(0);
        set_log_level(config.file.log_level);
        self.clients.set_access_rules(config.file.access.take());
        self.network.set_cluster_keys(config.keys.clone());
        self.pending_network.iter_mut().for_each(|network| network.set_cluster_keys(config.keys.clone()));
        self.config.keys = config.keys;
        self.config.file.failure_domain = config.file.failure_domain;
        tracing::info!(
            host_count = self.config.node.hosts.len(),
            key_fingerprints = self.config.list_key_fingerprints().join(","),
            "configuration reloaded"
        );
        Ok(())
    }

    /// Starts a graceful stop, unless one is in progress.
    pub fn begin_stop(&mut self) {
        if !self.is_stopping {
            tracing::info!("daemon stopping");
            self.is_stopping = true;
            self.clients.begin_stop(&mut self.node);
            self.node_deadline = Time(0);
        }
    }

    /// Ends the loop without notice to clients or other daemons.
    pub fn abort_loop(&mut self) {
        self.is_aborted = true;
    }
}
