//! One daemon's protocol state: the public interface, and the changes between generations.

mod absence_timer;
pub(crate) mod admission;
mod cpu_scores;
pub(crate) mod discovery;
mod former_history;
pub(crate) mod host_change;
pub(crate) mod lifecycle;
pub(crate) mod participant;
pub(crate) mod settings_change;
pub(crate) mod stop;
mod subscriptions;

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use ordercast_wire::event::{NoticeReason, ViewCause};
use ordercast_wire::request::{Content, Request};

use crate::clients::submission::{ClientTable, ConnectError, JoinError};
use crate::controller::placement::compute_replica_count;
use crate::format::config::GenerationRecord;
use crate::format::datagram::Reassembly;
use crate::format::dynamic_settings::SettingsProposal;
use crate::format::group_table::GroupCursor;
use crate::format::host_list::HostList;
use crate::format::lease_duration::compute_lease_limit;
use crate::format::record::{RecordType, StopPhase};
use crate::format::status::{Counters, DaemonStatus, GroupStatus, GroupTraffic, Refusal, Role, State, Status};
use crate::format::timeouts::Timeouts;
use crate::node::admission::Admission;
use crate::node::discovery::{ActiveClusterDigest, compute_active_cluster_digest};
use crate::node::host_change::{HostChangeError, find_mismatch};
use crate::node::lifecycle::{Lifecycle, NodeState};
use crate::node::stop::{ClusterStopError, Stop};
use crate::replica::{Replica, Upstream, estimate_voter_wait};
use crate::transport::batch_pacer::BatchPacer;
use crate::transport::context::Context;
use crate::transport::detector_clock::DetectorClock;
use crate::transport::path_monitor::PathMonitor;
use crate::transport::retransmission_limit::RetransmissionLimit;
use crate::{
    AwaitedPayload, ClientKey, Config, Corruption, Host, InputDeferral, Output, PayloadId, Settings,
    SettingsChangeError, Time,
};

/// Exceeds every lease, and keeps the sum of repeated clock steps far from overflow.
const MAX_OMITTED_TIME: Duration = Duration::from_secs(30 * 24 * 3600);

/// No daemon accepts connections faster. See [`Node::skip_connection_ids`].
const MIN_CONNECTION_INTERVAL: Duration = Duration::from_micros(10);
/// Keeps the ids of one process close to each other.
const MAX_SKIPPED_ID_COUNT: u128 = 1 << 24;

/// The protocol state of one daemon.
///
/// Pass any number of inputs, then call [`Node::poll_output`], and call it again by the deadline that it returns.
pub struct Node {
    /// Its dynamic settings are the effective ones. The joining daemon's proposal has the configured ones.
    config: Config,
    counters: Counters,
    random: fastrand::Rng,
    retransmission_limit: RetransmissionLimit,
    detector_clock: DetectorClock,
    path_monitor: PathMonitor,
    batch_pacer: BatchPacer,
    /// The total time for which this process was paused. No timer counts it, so a pause causes no suspicion.
    paused: Duration,
    /// See [`Context::omitted`].
    omitted: Duration,
    /// The sum of `paused` and `omitted` when [`Node::skip_connection_ids`] last had an effect.
    skipped_time: Duration,
    /// The latest time at which the next call is expected.
    expected_at: Time,
    deferral: InputDeferral,
    reassembly: Reassembly,
    lifecycle: Lifecycle,
}

impl Node {
    /// `seed` must differ for each process start: incarnations and connection ids derive from it.
    pub fn new(mut config: Config, seed: u64, now: Time) -> Self {
        config.hosts.sort_by(|first, second| first.name.cmp(&second.name));
        let mut random = fastrand::Rng::with_seed(seed);
        let clients = ClientTable::new(random.u64(..), config.initial_counter);
        let admission = Admission::new(&config, seed);
        let mut lifecycle = Lifecycle::new(now, HostList::new(&config.hosts), admission, clients);
        lifecycle.previous_generation_record = config.tuning.inherited_presence;
        Self {
            config,
            counters: Counters::default(),
            random,
            retransmission_limit: RetransmissionLimit::default(),
            detector_clock: DetectorClock::default(),
            path_monitor: PathMonitor::default(),
            batch_pacer: BatchPacer::default(),
            paused: Duration::ZERO,
            omitted: Duration::ZERO,
            skipped_time: Duration::ZERO,
            expected_at: now,
            deferral: InputDeferral::default(),
            reassembly: Reassembly::default(),
            lifecycle,
        }
    }

    /// Runs `action` with the clock corrected for pauses, and returns its deadline and deferral on that clock.
    #[inline]
    fn run_action(
        &mut self,
        now: Time,
        output: &mut dyn Output,
        action: impl FnOnce(&mut Lifecycle, &mut Reassembly, &mut Context),
    ) -> (Time, InputDeferral) {
        let delay = now - self.expected_at;
        self.paused += delay.saturating_sub(Timeouts::MAX_POLL_DELAY.scale_to(self.config.settings.suspicion_timeout));
        self.expected_at = self.expected_at.max(now);
        let mut context = Context {
            now: Time(now.0 - self.paused.as_nanos() as u64),
            paused: self.paused,
            omitted: self.omitted,
            deadline: Time::NEVER,
            deferral: InputDeferral::default(),
            config: &self.config,
            output,
            counters: &mut self.counters,
            detector_clock: &mut self.detector_clock,
            random: &mut self.random,
            retransmission_limit: &mut self.retransmission_limit,
            path_monitor: &mut self.path_monitor,
            batch_pacer: &mut self.batch_pacer,
        };
        action(&mut self.lifecycle, &mut self.reassembly, &mut context);
        self.omitted = context.omitted;
        (context.deadline, context.deferral)
    }

    /// Handles one authenticated, decrypted datagram. `now` is the time at which it was read.
    pub fn handle_datagram(&mut self, now: Time, source: SocketAddr, datagram: &[u8], output: &mut dyn Output) {
        self.run_action(now, output, |lifecycle, reassembly, context| {
            if lifecycle.handle_datagram(context, reassembly, source, datagram).is_err() {
                context.counters.malformed_datagram_count += 1;
            }
        });
    }

    /// Returns the [`Tuning::last_protocol_version`](crate::Tuning::last_protocol_version) of this daemon's next process.
    #[inline]
    pub fn get_last_protocol_version(&self) -> u8 {
        self.config.tuning.last_protocol_version
    }

    /// Returns the [`Tuning::ended_process_id`](crate::Tuning::ended_process_id) of this daemon's next process.
    pub fn get_process_id(&self) -> u64 {
        self.lifecycle.admission.join_request.process_id
    }

    /// Returns the [`Tuning::inherited_presence`](crate::Tuning::inherited_presence) of this daemon's next process. A caller
    /// that stores the value must replace it after each [`Node::poll_output`] that changes it, before any further input.
    #[inline]
    pub fn get_presence(&self) -> Option<GenerationRecord> {
        self.lifecycle.get_presence()
    }

    /// Returns what a daemon with a quorum states in plain text, to a peer whose datagrams it cannot decrypt.
    pub fn get_active_cluster_digest(&self) -> Option<ActiveClusterDigest> {
        self.lifecycle.is_available.then(|| compute_active_cluster_digest(&self.config.name))
    }

    /// Handles such a mark. It is not authentic, so it only delays a founding, and only from a host that `hosts` lists.
    pub fn handle_active_cluster_digest(&mut self, source: SocketAddr, mark: ActiveClusterDigest) {
        if let NodeState::Searching(discovery) = &mut self.lifecycle.phase {
            discovery.handle_active_cluster_digest(&self.config.hosts, source, mark);
        }
    }

    /// Does a bounded amount of pending work, the token first. Returns the next deadline, which is `now` if work remains.
    pub fn poll_output(&mut self, now: Time, output: &mut dyn Output) -> Time {
        self.set_time(now);
        let (deadline, deferral) = self.run_action(now, output, |lifecycle, _, context| lifecycle.poll_output(context));
        self.config.settings.set_dynamic_settings(self.lifecycle.get_effective_settings());
        if self.lifecycle.get_participant().is_some_and(|participant| participant.has_quorum()) {
            self.config.tuning.last_protocol_version = self.config.settings.protocol_version;
        }
        self.deferral = InputDeferral {
            requests_until: deferral.requests_until + self.paused,
            datagrams_until: deferral.datagrams_until + self.paused,
            ..deferral
        };
        self.expected_at = (deadline + self.paused).max(now);
        // A follower's inputs and timers share their wake-ups. A ring member must pass the token at once.
        let mut deferred_until = now;
        if self.expected_at > now && self.get_role() == Role::Replica {
            deferred_until = now + self.batch_pacer.get_wake_up_interval();
            self.expected_at = self.expected_at.max(deferred_until);
            (self.deferral.requests_until, self.deferral.datagrams_until) = (deferred_until, deferred_until);
        }
        self.lifecycle.cpu_meter.record_poll(now, deferred_until, self.expected_at);
        self.expected_at
    }

    /// Sets the time of the following [`Node::submit_request`] calls, for [`Output::record_delivery_latency`].
    pub fn set_time(&mut self, now: Time) {
        let clients = &mut self.lifecycle.clients;
        clients.caller_time = now;
        clients.traffic.take_if(|traffic| traffic.has_expired(now));
    }

    /// Reports that the following requests may have waited for `delay`, because the caller was paused.
    pub fn record_send_delay(&mut self, now: Time, delay: Duration) {
        self.lifecycle.clients.record_send_delay(now, delay);
    }

    /// Reports how long a datagram has waited in the socket. A long wait counts toward this host's score.
    pub fn record_read_delay(&mut self, delay: Duration) {
        self.lifecycle.cpu_meter.record_read_delay(delay);
    }

    /// Reports that another clock has advanced by `duration` more than the one that gives `now`. The host may have been
    /// paused for that long, so the quorum lease counts it. No timeout does.
    pub fn record_omitted_time(&mut self, duration: Duration) {
        self.omitted += duration.min(MAX_OMITTED_TIME);
    }

    /// Replaces the seed. Call it after each [`Node::poll_output`] that ends in `State::Searching`, because a process that
    /// is restored from a memory snapshot would otherwise repeat incarnations, generations and connection ids.
    pub fn set_seed(&mut self, seed: u64) {
        self.random.seed(seed);
        // An incarnation has stated its first id.
        if self.lifecycle.get_participant().is_none() {
            self.lifecycle.clients.restart_ids(self.random.u64(..));
        }
    }

    /// For tests: makes this replica differ from the others. It has no effect on a leaf.
    pub fn corrupt_sequencer(&mut self, corruption: &Corruption) {
        if let NodeState::Participating(participant) = &mut self.lifecycle.phase
            && let Some(upstream) = participant.replica.get_upstream_mut()
        {
            upstream.replicated.sequencer.apply_corruption(corruption);
        }
    }

    /// For tests: changes the payloads that this daemon retains, as a replica and as an origin.
    pub fn corrupt_payloads(&mut self) {
        self.lifecycle.clients.origin.retained.corrupt_payloads();
        if let NodeState::Participating(participant) = &mut self.lifecycle.phase
            && let Some(upstream) = participant.replica.get_upstream_mut()
        {
            upstream.corrupt_payloads();
        }
    }

    /// For tests: changes the messages in this daemon's part of the history.
    pub fn corrupt_history(&mut self) {
        if let NodeState::Participating(participant) = &mut self.lifecycle.phase {
            participant.replica.get_history_store_mut().0.corrupt_messages();
        }
    }

    /// For tests: the position of each message in this daemon's part of the history, and that of the message before it.
    pub fn list_history_messages(&self) -> Vec<[u64; 2]> {
        let participant = self.lifecycle.get_participant();
        participant.map(|participant| participant.replica.get_history_store().list_messages()).unwrap_or_default()
    }

    /// For tests: the last position that this daemon's part of the history has discarded, and the last that it covers.
    pub fn get_history_range(&self) -> Option<[u64; 2]> {
        Some(self.lifecycle.get_participant()?.replica.get_history_store().get_position_range())
    }

    /// For tests: clears the destinations of the last message that this replica retains for a suspended daemon.
    pub fn corrupt_destinations(&mut self) {
        if let NodeState::Participating(participant) = &mut self.lifecycle.phase
            && let Some(upstream) = participant.replica.get_upstream_mut()
        {
            upstream.replicated.store.archive.corrupt_destinations();
        }
    }

    /// For tests: changes the id of the first member in this daemon's own list for `group`.
    pub fn corrupt_member_list(&mut self, group: &str) {
        if let NodeState::Participating(participant) = &mut self.lifecycle.phase {
            participant.delivery.groups.corrupt_member_list(group);
        }
    }

    /// The result of the last [`Node::poll_output`].
    pub fn get_input_deferral(&self) -> InputDeferral {
        self.deferral
    }

    /// Whether a new connection would be bound to this incarnation, whose stream has every later message for it.
    /// That excludes a generation that is known to be replaced.
    ///
    /// An unbound connection can outlive a generation that has ordered a message for it. The caller therefore neither
    /// tells a client its connection id nor accepts its requests before this holds.
    #[inline]
    pub fn can_bind_connections(&self) -> bool {
        self.lifecycle.get_participant().is_some_and(|participant| {
            participant.delivery.has_seen_quorum && !participant.replacement_survey.is_replaced(self.config.hosts.len())
        })
    }

    /// The generation of a connection that is bound now.
    pub fn get_bound_generation(&self) -> Option<u64> {
        let participant = self.lifecycle.get_participant().filter(|_| self.can_bind_connections())?;
        Some(participant.generation)
    }

    /// Whether connections of an earlier incarnation are still in groups. A new connection could have the name of one, so
    /// the caller registers none meanwhile.
    pub fn has_departing_predecessor(&self) -> bool {
        self.lifecycle.get_participant().is_some_and(|participant| participant.delivery.has_departing_predecessor)
    }

    /// Registers a connection, in any state but stopping, and returns its connection id. See [`Node::can_bind_connections`].
    /// The caller has checked that `name` has 1 to `MAX_CLIENT_NAME_BYTES` bytes and no `@`.
    pub fn connect_client(
        &mut self,
        client: ClientKey,
        name: &str,
        receives_own_messages: bool,
    ) -> Result<u64, ConnectError> {
        if self.lifecycle.stop.is_some() {
            return Err(ConnectError::Stopping);
        }
        self.skip_connection_ids();
        self.lifecycle.clients.connect_client(&self.config, client, name, receives_own_messages)
    }

    /// A restore of a memory snapshot looks like a pause, so this skips the ids that the process could have used in one.
    fn skip_connection_ids(&mut self) {
        let clients = &mut self.lifecycle.clients;
        let total_time = self.paused + self.omitted + (clients.caller_time - self.expected_at);
        let duration = total_time.saturating_sub(self.skipped_time);
        if duration >= self.config.settings.suspicion_timeout {
            self.skipped_time = total_time;
            clients
                .skip_ids((duration.as_nanos() / MIN_CONNECTION_INTERVAL.as_nanos()).min(MAX_SKIPPED_ID_COUNT) as u64);
        }
    }

    /// Queues a request, even if the send buffer is full. [`Output::confirm_request`] follows for each `Ok`, in order.
    /// Only a join can fail.
    pub fn submit_request(&mut self, client: ClientKey, request: Request<'_>) -> Result<(), JoinError> {
        self.queue_request(client, request, RecordType::Message)
    }

    /// Queues a safe claim like a send, but later requests may overtake it. It is confirmed before its delivery, which
    /// happens only if the connection stays a member of its group until then.
    pub fn submit_claim(&mut self, client: ClientKey, content: Content<'_>) {
        self.queue_request(client, Request::Send(content), RecordType::Claim).expect("only a join can fail");
    }

    fn queue_request(
        &mut self,
        client: ClientKey,
        request: Request<'_>,
        send_type: RecordType,
    ) -> Result<(), JoinError> {
        let delivery = match &self.lifecycle.phase {
            NodeState::Participating(participant) => Some(&participant.delivery),
            _ => None,
        };
        self.lifecycle.clients.submit_request(&self.config, client, request, send_type, delivery)
    }

    /// Returns at least the fencing token of each claim that precedes an event that this daemon has delivered.
    pub fn get_highest_token(&self) -> u64 {
        self.lifecycle.clients.highest_token
    }

    /// Call it before the first poll, so that the daemon states `token` at its admission.
    pub fn inherit_token(&mut self, token: u64) {
        self.lifecycle.clients.highest_token = token;
    }

    /// See [`Tuning::earlier_max_lease`](crate::Tuning::earlier_max_lease).
    pub fn set_earlier_max_lease(&mut self, lease: Duration) {
        self.config.tuning.earlier_max_lease = lease;
    }

    /// Returns the longest lease that the cluster allows. See [`Self::is_lease_allowed`].
    ///
    /// There is no limit before the first quorum of a generation: every connection then waits for its tail and its notice,
    /// which discards its requests.
    pub fn get_max_lease(&self) -> Duration {
        let participant = self.lifecycle.get_participant().filter(|participant| participant.delivery.has_seen_quorum);
        participant.map_or(Duration::MAX, |participant| participant.delivery.max_lease)
    }

    /// The caller submits no other claim or renewal. Its `earlier_max_lease` must be at least the default lease.
    pub fn is_lease_allowed(&self, lease: Duration) -> bool {
        /// From this version, every founder waits for the default lease, whatever its `max_lease`.
        const DEFAULT_LEASE_VERSION: u8 = 9;
        lease <= self.get_max_lease()
            || (lease == ordercast_wire::lease::DEFAULT_LEASE
                && self.config.settings.protocol_version >= DEFAULT_LEASE_VERSION)
    }

    /// Whether the connection is a member of `group` once its queued requests are ordered, unless a join is refused.
    pub fn is_joined(&self, client: ClientKey, group: &str) -> bool {
        let delivery = self.lifecycle.get_participant().map(|participant| &participant.delivery);
        self.lifecycle.clients.is_joined(client, group, delivery)
    }

    /// Ends a connection after its queued requests. The node does not use `client` again.
    /// `cause` is `Disconnect` or `SlowReader`.
    pub fn disconnect_client(&mut self, client: ClientKey, cause: ViewCause) {
        let connection_id = self.lifecycle.clients.disconnect_client(client, cause);
        if let (Some(connection_id), NodeState::Participating(participant)) = (connection_id, &mut self.lifecycle.phase)
        {
            participant.delivery.groups.close_connection(connection_id);
        }
    }

    /// Whether unordered requests exceed `send_buffer_bytes`, or a 32nd of it while the oldest is over 5 s old.
    /// The caller then refuses sends and stops reading requests.
    pub fn is_send_buffer_full(&self) -> bool {
        self.lifecycle.clients.is_send_buffer_full(self.config.tuning.send_buffer_bytes)
    }

    /// For a caller that treats its connections separately. Returns `None` while the send buffer has space for all of
    /// them, and otherwise the unordered bytes that each may have. Closed connections have `waiting_bytes` left to submit.
    #[inline]
    pub fn get_fair_share(&self, waiting_bytes: usize) -> Option<usize> {
        self.lifecycle.clients.get_fair_share(self.config.tuning.send_buffer_bytes, waiting_bytes)
    }

    /// Starts a graceful stop. The caller has submitted every accepted request, or calls [`Node::set_queued_requests`]
    /// before the next poll. Every connection gets `end_client`: with `DaemonStopped` at the barrier, and otherwise when
    /// the state becomes `State::Stopped`.
    pub fn begin_stop(&mut self) {
        self.lifecycle.clients.begin_stop();
        self.lifecycle.stop.get_or_insert_with(|| Stop::new(&self.lifecycle.clients));
    }

    /// Submits the record that stops every daemon. See [`Node::is_stop_requested`].
    pub fn request_cluster_stop(&mut self) -> Result<(), ClusterStopError> {
        self.lifecycle.request_cluster_stop()
    }

    /// Whether the log demands this daemon's stop. The caller then proceeds as after a signal.
    #[inline]
    pub fn is_stop_requested(&self) -> bool {
        self.lifecycle
            .get_participant()
            .is_some_and(|participant| participant.delivery.stop_phase != StopPhase::Running)
    }

    /// States whether the caller has accepted requests left to submit during the stop, which does not succeed meanwhile.
    /// After `false`, it submits no further request.
    pub fn set_queued_requests(&mut self, has_queued_requests: bool) {
        if let Some(stop) = &mut self.lifecycle.stop {
            stop.has_queued_requests = has_queued_requests;
        }
    }

    /// Returns the accepted requests that the stop has given up without a confirmation. If there are any, the notice
    /// was not `DaemonStopped`.
    pub fn count_discarded_requests(&self) -> usize {
        self.lifecycle.stop.as_ref().map_or(0, |stop| stop.count_discarded_requests(&self.lifecycle.clients))
    }

    /// Replaces `Config::hosts` and `Config::previous_hosts`. The cluster adopts the list once every active daemon
    /// has it. A refused list can become acceptable when this daemon has caught up with the cluster.
    pub fn set_hosts(&mut self, mut hosts: Vec<Host>, previous_hosts: Vec<Host>) -> Result<(), HostChangeError> {
        self.lifecycle.host_change.accept_hosts(&self.config, &hosts, &previous_hosts)?;
        hosts.sort_by(|first, second| first.name.cmp(&second.name));
        self.lifecycle.hosts = HostList::new(&hosts);
        self.lifecycle.admission.set_hosts(&hosts, &previous_hosts);
        if let NodeState::Searching(discovery) = &mut self.lifecycle.phase {
            discovery.change_hosts(&self.config.hosts, &hosts);
        }
        (self.config.hosts, self.config.previous_hosts) = (hosts, previous_hosts);
        Ok(())
    }

    /// Decides whether [`Node::set_hosts`] accepts these lists.
    pub fn check_hosts(&self, hosts: &[Host], previous_hosts: &[Host]) -> Result<(), HostChangeError> {
        self.lifecycle.host_change.clone().accept_hosts(&self.config, hosts, previous_hosts)
    }

    /// Decides whether [`Node::set_settings`] accepts `config`. A refused one can become acceptable when the cluster
    /// has completed a change.
    pub fn check_settings(&self, config: &Config) -> Result<(), SettingsChangeError> {
        self.lifecycle.check_settings(config)
    }

    /// Helps a `config` that [`Node::check_hosts`] or [`Node::check_settings`] refuses to become acceptable. Repeat the
    /// call until it is, and end with [`Node::set_settings`] or [`Node::cancel_reload`].
    pub fn prepare_reload(&mut self, config: &Config) {
        if self.check_hosts(&config.hosts, &config.previous_hosts).is_ok() {
            self.lifecycle.withdraw_proposal(config);
        } else if matches!(self.lifecycle.phase, NodeState::Searching(_)) {
            self.lifecycle.admission.request_probes(&mut self.random, &self.config.name, &config.hosts);
        }
    }

    /// Like [`Node::prepare_reload`], if only the reload's keys or hosts may allow an admission. No ring counts a daemon
    /// that has searched for its longest lease, so it then accepts any timeouts, as its restart would.
    pub fn prepare_reload_without_admission(&mut self, config: &Config) {
        if let NodeState::Searching(discovery) = &self.lifecycle.phase
            && discovery.started_at + self.paused + self.get_lease_limit() < self.lifecycle.clients.caller_time
            && self.check_settings(config).is_err()
        {
            let admission = &mut self.lifecycle.admission;
            let proposal =
                std::mem::replace(&mut admission.join_request.proposal, SettingsProposal::from_config(config));
            admission.withdrawn_proposal.get_or_insert(proposal);
        }
        self.prepare_reload(config);
    }

    /// Undoes the effect of [`Node::prepare_reload`].
    pub fn cancel_reload(&mut self) {
        let admission = &mut self.lifecycle.admission;
        admission.join_request.proposal =
            admission.withdrawn_proposal.take().unwrap_or(admission.join_request.proposal);
    }

    /// Proposes the [`DynamicSettings`](crate::DynamicSettings) of `config`, with its `previous_suspicion_timeout`.
    /// The cluster adopts them once every daemon proposes them, and the `failure_domain` and `max_lease` of `config` at once.
    pub fn set_settings(&mut self, config: &Config) -> Result<(), SettingsChangeError> {
        self.check_settings(config)?;
        self.config.failure_domain.clone_from(&config.failure_domain);
        self.config.tuning.has_access_rules = config.tuning.has_access_rules;
        self.config.tuning.max_lease = config.tuning.max_lease;
        self.config.tuning.max_founding_version = config.tuning.max_founding_version;
        self.lifecycle.admission.join_request.proposal = SettingsProposal::from_config(config);
        self.lifecycle.admission.withdrawn_proposal = None;
        self.config.settings.set_dynamic_settings(self.lifecycle.get_effective_settings());
        Ok(())
    }

    /// Whether this daemon's generation would not admit it without access rules.
    pub fn must_keep_access_rules(&self) -> bool {
        let requirement = self.lifecycle.get_participant().map(|each| each.delivery.readiness.access_requirement);
        requirement.is_some_and(|each| each.refuses_daemons_without_rules())
    }

    /// Whether this daemon was admitted at a cold start, before the rules of a majority were known. The caller then stops it.
    pub fn lacks_required_access_rules(&self) -> bool {
        let requirement = self.lifecycle.get_participant().map(|each| each.delivery.readiness.access_requirement);
        !self.config.tuning.has_access_rules && requirement.is_some_and(|each| each.stops_daemons_without_rules())
    }

    /// Like [`Config::get_lease_limit`], for the present proposal, and also for the host list that the cluster uses.
    pub fn get_lease_limit(&self) -> Duration {
        let Lifecycle { admission, host_change, .. } = &self.lifecycle;
        compute_lease_limit(&self.config, admission.join_request.proposal, host_change.cluster_hosts.len())
    }

    /// See [`Status::settings`].
    pub fn get_settings(&self) -> &Settings {
        &self.config.settings
    }

    /// The size of the largest datagram that the cluster's paths are known to pass.
    pub fn get_datagram_bytes(&self) -> usize {
        self.path_monitor.get_limit().get_datagram_bytes(self.config.settings.max_datagram_bytes)
    }

    /// Replaces `Config::address`, which ends the incarnation. Connections that it has served get a notice.
    pub fn set_address(&mut self, now: Time, address: SocketAddr, output: &mut dyn Output) {
        self.config.address = address;
        self.run_action(now, output, |lifecycle, _, context| {
            if lifecycle.get_participant().is_some() {
                lifecycle.abandon_generation(context, NoticeReason::DaemonRemoved);
            }
        });
    }

    /// Whether some client's request has no position yet, and does not wait for that client's replay.
    pub fn has_pending_requests(&self) -> bool {
        self.lifecycle.clients.has_pending_requests()
    }

    pub fn get_role(&self) -> Role {
        match self.lifecycle.get_participant().map(|participant| &participant.replica) {
            Some(replica) if replica.get_member().is_some() => Role::RingMember,
            Some(replica) if replica.get_upstream().is_some() => Role::Replica,
            _ => Role::Leaf,
        }
    }

    pub fn get_state(&self) -> State {
        match &self.lifecycle.phase {
            NodeState::Stopped => State::Stopped,
            _ if self.lifecycle.stop.is_some() => State::Stopping,
            NodeState::Participating(participant) if participant.is_admitted() => match () {
                _ if !self.lifecycle.is_available => State::NoQuorum,
                _ if participant.is_suspended() => State::Suspended,
                _ => State::Active,
            },
            _ => State::Searching,
        }
    }

    pub fn get_status(&self) -> Status {
        let participant = self.lifecycle.get_participant().filter(|participant| participant.is_admitted());
        let delivery = participant.map(|participant| &participant.delivery);
        let (ring, quorum) = (
            delivery.and_then(|delivery| delivery.ring.as_ref()),
            delivery.and_then(|delivery| delivery.quorum.as_ref()),
        );
        let members = ring.map_or(&[][..], |ring| &ring.members);
        let followers = delivery.map_or(&[][..], |delivery| &delivery.followers);
        let roles = [(followers, Role::Replica), (members, Role::RingMember)].into_iter();
        let roles: hashbrown::HashMap<_, _> =
            roles.flat_map(|(replicas, role)| replicas.iter().map(move |(name, _)| (name.as_str(), role))).collect();
        let state = self.get_state();
        let daemons: Vec<_> = (delivery.into_iter().flat_map(|delivery| delivery.groups.iterate_daemons()))
            .map(|(name, is_suspended)| {
                let role = roles.get(name).copied().unwrap_or(Role::Leaf);
                // The item of this daemon's own suspension can wait behind its backlog.
                let is_suspended = is_suspended || (name == self.config.name && state == State::Suspended);
                DaemonStatus { name: name.into(), role, is_suspended }
            })
            .collect();
        let active_daemon_count = daemons.iter().filter(|daemon| !daemon.is_suspended).count();
        let is_listed = |name: &str| delivery.is_some_and(|delivery| delivery.hosts.contains(name));
        let active_host_count = daemons.iter().filter(|daemon| !daemon.is_suspended && is_listed(&daemon.name)).count();
        let upstream_address = participant.and_then(|participant| participant.get_upstream_address());
        let host_count = quorum.map_or(self.config.hosts.len(), |quorum| quorum.host_count);
        let voter_wait = participant.and_then(|participant| {
            let admitted_at = is_listed(&self.config.name).then_some(participant.started_at);
            let started_at = admitted_at.max(participant.delivery.host_added_at)?;
            let (settings, max_timeout) = (&self.config.settings, participant.identity.proposal.max_suspicion_timeout);
            let duration = estimate_voter_wait(settings, max_timeout, host_count, active_host_count == host_count);
            Some(started_at + self.paused + duration - self.lifecycle.clients.caller_time)
        });
        let is_current = participant.is_some_and(|participant| {
            let silence = self.lifecycle.clients.caller_time - (participant.heard_at + self.paused);
            let max_silence = Timeouts::UNAVAILABILITY_SILENCE.scale_to(self.config.settings.suspicion_timeout);
            !participant.is_suspended() && (self.lifecycle.is_available || silence < max_silence)
        });
        let readiness = delivery.map(|delivery| delivery.readiness).unwrap_or_default();
        let eligible_count = active_host_count.saturating_sub(readiness.leaf_only_count);
        let listed_member_count = members.iter().filter(|(name, _)| is_listed(name)).count();
        let non_voters = readiness.eligible_non_voters;
        // The item of the followers does not tell which of the unlisted ones are `replica_eligible`.
        let unlisted_followers = if readiness.has_retired_follower { followers } else { &[] };
        let replica_names = members.iter().chain(unlisted_followers).map(|(name, _)| name);
        let inherited_label = delivery.and_then(|delivery| delivery.inherited_failure_domain.as_ref());
        Status {
            name: self.config.name.clone(),
            failure_domain: inherited_label.unwrap_or(&self.config.failure_domain).clone(),
            role: self.get_role(),
            state,
            generation: participant.map(|participant| participant.generation),
            ring_epoch: ring.map_or(0, |ring| ring.epoch.into()),
            position: delivery.map_or(0, |delivery| delivery.position),
            upstream: members
                .iter()
                .chain(followers)
                .find(|(_, address)| Some(*address) == upstream_address)
                .map(|(name, _)| name.clone()),
            ring: members.iter().map(|(name, _)| name.clone()).collect(),
            retired_replicas: replica_names.filter(|name| !is_listed(name)).cloned().collect(),
            has_retired_holder: readiness.has_retired_holder,
            is_ring_complete: listed_member_count >= self.config.settings.ring_size.min(eligible_count).max(1),
            is_ring_uneven: readiness.is_ring_uneven,
            replica_count: roles.len(),
            target_replica_count: compute_replica_count(&self.config, non_voters)
                .min(eligible_count + non_voters.active_count),
            active_daemon_count,
            active_non_voter_count: active_daemon_count - active_host_count,
            configured_daemon_count: host_count,
            is_host_list_current: quorum.is_none_or(|quorum| quorum.hosts_digest == self.lifecycle.hosts.digest),
            host_list_mismatch: quorum.and_then(|quorum| find_mismatch(quorum, &self.lifecycle.hosts)),
            settings: self.config.settings.get_dynamic_settings(),
            datagram_limit: self.path_monitor.get_limit(),
            has_current_settings: self.lifecycle.has_current_settings(),
            has_other_proposal: readiness.has_other_proposal,
            voter_wait_ms: voter_wait.unwrap_or_default().as_millis() as u64,
            is_outdated: !is_current,
            daemons,
            refusals: self.list_refusals(),
        }
    }

    /// See [`Status::refusals`].
    pub fn list_refusals(&self) -> Vec<Refusal> {
        self.lifecycle.admission.list_refusals()
    }

    pub fn get_counters(&self) -> Counters {
        let replica = self.lifecycle.get_participant().map(|participant| &participant.replica);
        let member = replica.and_then(Replica::get_member);
        let history = replica.map(Replica::get_history_store);
        let now = Time(self.lifecycle.clients.caller_time.0.saturating_sub(self.paused.as_nanos() as u64));
        let history_reach = history.and_then(|store| store.measure_reach(now, self.config.tuning.history_duration));
        Counters {
            send_buffer_bytes: self.lifecycle.clients.pending_bytes as u64,
            discarded_request_count: self.lifecycle.clients.discarded_request_count as u64,
            group_table_bytes: member.map_or(0, |member| member.upstream.replicated.sequencer.group_table_bytes),
            log_bytes: member.map_or(0, |member| member.ring.log.byte_count as u64),
            retained_bytes: replica.and_then(Replica::get_upstream).map_or(0, Upstream::get_retained_bytes) as u64,
            stored_payload_count: replica.and_then(Replica::get_upstream).map_or(0, Upstream::count_payloads) as u64,
            history_bytes: history.map_or(0, |store| store.get_memory_bytes() as u64),
            history_reach_ms: history_reach.map(|reach| reach.as_millis() as u64),
            ..self.counters.clone()
        }
    }

    /// Whether this daemon stores the payload `id`, or is its origin and still has its record or its copy.
    pub fn has_payload(&self, id: PayloadId) -> bool {
        self.lifecycle.get_participant().is_some_and(|participant| {
            participant.replica.has_payload(id)
                || (participant.identity.incarnation == id.incarnation && self.lifecycle.clients.origin.has_payload(id))
        })
    }

    /// Returns `None` unless this daemon waits for a handover of payloads. The value changes while that advances.
    pub fn get_handover_progress(&self) -> Option<u64> {
        self.lifecycle.get_participant()?.get_handover_progress()
    }

    /// Whether the present incarnation has sent the message with the payload `id`.
    pub fn is_origin(&self, id: PayloadId) -> bool {
        self.lifecycle.get_participant().is_some_and(|participant| participant.identity.incarnation == id.incarnation)
    }

    /// The memory of this daemon's copies of its clients' ordered messages, without the payloads that it stores as a
    /// replica too.
    pub fn get_retained_message_bytes(&self) -> usize {
        self.lifecycle.clients.origin.retained.get_unshared_bytes()
    }

    /// Iterates over the names of the daemons whose removal this replica requests, each with the payload that it lacks.
    pub fn iterate_abandoned_payloads(&self) -> impl Iterator<Item = (&str, AwaitedPayload)> {
        self.get_upstream().into_iter().flat_map(Upstream::iterate_abandoned_payloads)
    }

    /// Whether this daemon is a replica whose applied log lists a daemon called `name`.
    pub fn has_admitted(&self, name: &str) -> bool {
        let mut daemons =
            self.get_upstream().into_iter().flat_map(|upstream| upstream.replicated.sequencer.iterate_daemons());
        daemons.any(|(_, daemon)| daemon.identity.name == name)
    }

    fn get_upstream(&self) -> Option<&Upstream> {
        self.lifecycle.get_participant()?.replica.get_upstream()
    }

    /// Equal on daemons whose `hosts` has the same names.
    pub fn get_hosts_digest(&self) -> u64 {
        self.lifecycle.hosts.digest
    }

    /// Returns the names and addresses that the cluster uses: of all daemons on a ring member, and else of the ring's.
    pub fn list_daemon_addresses(&self) -> Vec<(String, SocketAddr)> {
        let Some(participant) = self.lifecycle.get_participant() else { return Vec::new() };
        match participant.replica.get_member() {
            Some(member) => (member.upstream.replicated.sequencer.iterate_daemons())
                .map(|(_, daemon)| (daemon.identity.name.clone(), daemon.identity.address))
                .collect(),
            None => participant.delivery.ring.as_ref().map_or(Vec::new(), |ring| ring.members.clone()),
        }
    }

    /// Counts messages by group for some seconds: deliveries from `now`, and sends within `send_window`.
    pub fn begin_traffic_counts(&mut self, now: Time, id: u64, send_window: Range<Time>) {
        self.lifecycle.clients.traffic.get_or_insert_default().begin_measurement(now, id, send_window);
    }

    /// Returns `None` if the measurement `id` has not begun here, or has been discarded.
    pub fn get_group_traffic(&mut self, now: Time, id: u64, page_index: usize) -> Option<GroupTraffic> {
        self.lifecycle.clients.traffic.as_mut()?.build_report(now, id, page_index)
    }

    /// Returns `None` unless `group` has a member on this daemon.
    pub fn describe_group(&self, group: &str) -> Option<GroupStatus> {
        self.lifecycle.get_participant()?.delivery.groups.describe_group(group.as_bytes())
    }

    pub fn count_local_members(&self, group: &str) -> usize {
        self.lifecycle.get_participant().map_or(0, |participant| participant.delivery.groups.count_local_members(group))
    }

    /// Starts to list the groups that have a member on this daemon, in no particular order. Other calls may intervene.
    pub fn begin_group_listing(&self) -> GroupCursor {
        self.lifecycle
            .get_participant()
            .map(|participant| participant.delivery.groups.begin_listing())
            .unwrap_or_default()
    }

    /// Skips the groups that have lost their last local member since the listing began.
    pub fn describe_next_group(&self, cursor: &mut GroupCursor) -> Option<GroupStatus> {
        self.lifecycle.get_participant()?.delivery.groups.describe_next_group(cursor)
    }
}
