//! Runs this daemon's surveys, and answers those of other daemons.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use ordercast_core::Time;
use siphasher::sip::SipHasher24;

use super::EventLoop;
use crate::admin::{
    Activity, DaemonSummary, IncompatiblePeer, MAX_TRAFFIC_INTERVAL, Reply, Report, State, Status, TRAFFIC_MARGIN,
    Topic, get_build_info,
};
use crate::clock::{draw_unique_value, read_clock};
use crate::survey::{Request, Response, Round, Surveys};

const NON_VOTER_SOURCE_COUNT: usize = 3;
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl EventLoop {
    #[cold]
    pub(super) fn poll_surveys(&mut self) {
        let (now, max_datagram_bytes) = (read_clock(), self.node.get_datagram_bytes());
        for (source, request) in std::mem::take(&mut self.surveys.requests) {
            if !self.surveys.resend_response(&mut self.network.sender, max_datagram_bytes, source, request.id) {
                let response = self.build_response(now, request);
                self.surveys.send_response(&mut self.network.sender, max_datagram_bytes, source, response);
            }
        }
        if self.surveys.can_begin_round()
            && let Some((query, topic)) = self.surveys.queries.pop_front()
        {
            self.surveys.rounds.push((self.begin_round(now, topic), Some(query)));
        }
        for (mut round, query) in std::mem::take(&mut self.surveys.rounds) {
            for (address, request) in round.poll_requests(now) {
                if address == self.network.get_address() {
                    round.handle_response(self.build_response(now, request));
                } else {
                    Surveys::send_request(&mut self.network.sender, max_datagram_bytes, address, request);
                }
            }
            let deadline = round.get_deadline(now);
            self.node_deadline = self.node_deadline.min(deadline.unwrap_or(now));
            if deadline.is_some() {
                self.surveys.rounds.push((round, query));
            } else if let Some(query) = query {
                let incompatible_peers = self.network.get_rejections().iterate_peers(round.started_at).collect();
                self.send_reply(query, &Reply::Survey(round.finish_round(&incompatible_peers)));
            }
        }
        if self.surveys.can_begin_round() {
            self.node_deadline = now;
        }
        self.network.sender.flush_datagrams();
    }

    /// Queues a survey. Dropping those of closed connections bounds the queue by the number of connections.
    pub(super) fn add_survey(&mut self, query: crate::clients::Query, topic: Topic) {
        self.surveys.queries.retain(|(query, _)| self.clients.awaits_reply(query));
        self.surveys.queries.push_back((query, topic));
    }

    fn begin_round(&self, now: Time, topic: Topic) -> Round {
        let (status, config) = (self.node.get_status(), &self.config.node);
        let non_voter_sources = status.ring.into_iter().take(NON_VOTER_SOURCE_COUNT).collect();
        let retry_interval = status.settings.suspicion_timeout.clamp(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
        let mut round = Round::new(now, draw_unique_value(), topic, non_voter_sources, retry_interval);
        round.add_daemon(status.name, Some(self.network.get_address()));
        config.hosts.iter().for_each(|host| round.add_daemon(host.name.clone(), host.address));
        self.node.list_daemon_addresses().into_iter().for_each(|(name, address)| round.add_daemon(name, Some(address)));
        // A cold start needs a majority of these too. One with a listed name can be another machine.
        let names: HashSet<_> = config.hosts.iter().map(|host| &host.name).collect();
        let previous_hosts =
            config.previous_hosts.iter().filter(|host| status.state == State::Searching && !names.contains(&host.name));
        previous_hosts.for_each(|host| round.add_daemon(host.name.clone(), host.address));
        status.daemons.into_iter().for_each(|daemon| round.add_daemon(daemon.name, None));
        round
    }

    fn build_response(&mut self, now: Time, Request { id, addressee, topic, needs_non_voters }: Request) -> Response {
        let report = match topic {
            Topic::Summary => Report::Summary(Box::new(self.build_summary())),
            Topic::Activity { has_data_path } => {
                let (uptime, sent_count) = (now - self.started_at, self.clients.get_sent_count());
                Report::Activity(Box::new(self.history.summarize_activity(uptime, sent_count, has_data_path)))
            }
            Topic::BeginClientRates(id) => {
                self.history.client_measurements.begin_measurement(id, now, &self.clients.list_clients());
                Report::BeginClientRates
            }
            Topic::TopClients(id) => {
                let clients = self.clients.list_clients();
                Report::TopClients(self.history.client_measurements.select_top_clients(id, now, clients))
            }
            Topic::Groups(names) => {
                let mut groups = Vec::from_iter(names.iter().filter_map(|name| self.node.describe_group(name)));
                let suffix = format!("@{}", self.config.node.name);
                groups.iter_mut().for_each(|group| group.members.retain(|member| member.ends_with(&suffix)));
                Report::Groups(groups)
            }
            Topic::BeginTraffic { interval, id } => {
                let start = now + TRAFFIC_MARGIN;
                self.node.begin_traffic_counts(now, id, start..start + interval.min(MAX_TRAFFIC_INTERVAL));
                Report::BeginTraffic
            }
            Topic::Traffic => Report::Traffic(self.node.get_group_traffic(now, 0, 0).unwrap_or_default()),
            Topic::TrafficById(id) => self.build_traffic_report(now, id, 0),
            Topic::TrafficPage { id, page_index } => self.build_traffic_report(now, id, page_index),
            Topic::MemberCounts(groups) => {
                Report::MemberCounts(groups.iter().map(|group| self.node.count_local_members(group)).collect())
            }
        };
        let non_voters = if needs_non_voters { self.node.list_daemon_addresses() } else { Vec::new() };
        Response { id, addressee, name: self.config.node.name.clone(), non_voters, report }
    }

    fn build_traffic_report(&mut self, now: Time, id: u64, page_index: usize) -> Report {
        self.node.get_group_traffic(now, id, page_index).map_or(Report::NoTraffic, Report::Traffic)
    }

    fn compute_addresses_digest(&self) -> String {
        let names: HashSet<_> = self.config.node.hosts.iter().map(|host| &host.name).collect();
        let mut endpoints = Vec::from_iter(self.config.endpoints.iter().filter(|(name, _)| names.contains(name)));
        endpoints.dedup_by_key(|(name, _)| name);
        let bytes = serde_json::to_vec(&endpoints).expect("an endpoint is representable as JSON");
        format!("{:08x}", SipHasher24::new().hash(&bytes) as u32)
    }

    fn build_summary(&mut self) -> DaemonSummary {
        let (status, counters) = (self.node.get_status(), self.clients.get_counters());
        let refusal = status.refusals.iter().find(|refusal| refusal.is_received);
        let problems = (self.reload_error.iter().map(|error| format!("reload failed: {error}")))
            .chain(refusal.map(ToString::to_string))
            .chain(self.describe_faults().lines().map(str::to_owned))
            .collect();
        let (uptime, sent_count) = (read_clock() - self.started_at, self.clients.get_sent_count());
        let Activity { loop_stalls, stream_lag, .. } = self.history.summarize_activity(uptime, sent_count, false);
        DaemonSummary {
            delay_ms: loop_stalls.get_quantile(1.0).max(stream_lag.get_quantile(1.0)).unwrap_or_default().as_millis()
                as u64,
            state: status.state,
            role: status.role,
            generation: status.generation,
            build_info: get_build_info().clone(),
            key_fingerprints: self.config.list_key_fingerprints(),
            hosts_digest: format!("{:08x}", self.node.get_hosts_digest() as u32),
            addresses_digest: Some(self.compute_addresses_digest()),
            proposed_settings: self.config.node.settings.get_dynamic_settings(),
            client_count: counters.client_count,
            slow_reader_count: counters.slow_reader_count,
            cpu: self.node.get_cpu_metrics(),
            host_scores: self.node.get_host_scores(),
            problems,
        }
    }

    /// Omits the daemons that are active beside this one, because their mismatch has ended.
    pub(super) fn list_incompatible_peers(&self, status: &Status) -> Vec<IncompatiblePeer> {
        let mut peers = self.network.get_rejections().iterate_recent_peers(read_clock()).peekable();
        if peers.peek().is_none() {
            return Vec::new();
        }
        let names: HashMap<_, _> = self.config.node.hosts.iter().map(|host| (host.address, &host.name)).collect();
        let active_daemons =
            status.daemons.iter().filter(|daemon| !daemon.is_suspended && status.state == State::Active);
        let active_names: HashSet<_> = active_daemons.map(|daemon| &daemon.name).collect();
        let peers = peers.map(|(address, cause)| IncompatiblePeer {
            name: names.get(&Some(address)).map(|&name| name.clone()),
            address,
            cause,
        });
        let mut peers: Vec<_> =
            peers.filter(|peer| peer.name.as_ref().is_none_or(|name| !active_names.contains(name))).collect();
        peers.sort_by_key(|peer| peer.name.is_none());
        peers
    }
}
