//! How a daemon without a generation finds one, or founds one.
//!
//! Searching daemons vote for the first host by name that answers them, and a host with a majority of
//! founding_votes founds a generation. This only has to succeed eventually: if two generations are founded, at most one gets
//! a quorum, because an incarnation acknowledges items in one generation only. The other ends by a timeout.
//!
//! That argument needs one host list. Hosts with an outdated list can be a majority of it, so a founder first probes
//! every host that has not answered, and founds nothing if one of them belongs to a running cluster with another list.
//! Its voters probe those hosts too. If one is searching with another list, the founder gives that list's hosts the
//! time to found first.

mod candidacy;
mod path_check;
mod record_check;
mod voter_survey;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::datagram::{
    Control, ProbeOptions, SearchState, Suffix, VoterState, compute_digest, encode_version_7_probe,
    write_encoded_control,
};
use crate::format::host_list::HostList;
use crate::format::messages::admission::{JoinRequest, RefusalReply};
use crate::format::status::{Event, RefusalReason};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;
use crate::transport::founder_load::{back_off_request_interval, scale_request_interval};
use crate::{Host, Time};
use candidacy::Candidacy;
use path_check::PathCheck;
use voter_survey::VoterSurvey;

/// Hosts before the candidate that are probed in each round.
const SWEEP_HOST_COUNT: usize = 3;
/// Rounds in which a founder with a majority probes the hosts that have not answered.
const SURVEY_ROUND_COUNT: u32 = 8;
/// Likewise while one of them is searching with another list, and while that list has precedence.
const CONTESTED_SURVEY_ROUND_COUNT: u32 = 24;
const YIELDING_SURVEY_ROUND_COUNT: u32 = 80;
/// Rounds after which a founder disregards its [`PathCheck`], because every path may lose large datagrams. The first host
/// by name waits for longer than another needs to become a candidate.
const MAX_PATH_CHECK_ROUND_COUNT: u32 = 160;
const MAX_CANDIDATE_PATH_CHECK_ROUND_COUNT: u32 = 40;

/// Names a daemon that has a quorum. See [`Node::get_active_cluster_digest`](crate::Node::get_active_cluster_digest).
pub type ActiveClusterDigest = [u8; 4];

pub(crate) fn compute_active_cluster_digest(name: &str) -> ActiveClusterDigest {
    (compute_digest(name.bytes()) as u32).to_le_bytes()
}

#[derive(Clone, Copy)]
struct FoundingVote {
    received_at: Time,
    /// See [`JoinRequest::is_list_confirmed`].
    is_list_confirmed: bool,
    /// See [`ProbeOptions`] for both.
    has_veto: bool,
    has_surveyed: bool,
    voter_state: VoterState,
}

/// Times are `None` until the first event. Indexes refer to the configured hosts, sorted by name.
pub(crate) struct Discovery {
    pub started_at: Time,
    /// When each host last answered that it is searching too.
    answered_at: Box<[Option<Time>]>,
    /// Each host's last founding vote.
    founding_votes: Box<[Option<FoundingVote>]>,
    /// The time of the last founding vote of each host in `previous_hosts`, by its index there.
    previous_founding_votes: BTreeMap<usize, Time>,
    /// When each host last answered as a daemon of a running cluster with another list or key.
    vetoes: BTreeMap<usize, Time>,
    /// The sender of the last [`ActiveClusterDigest`], until [`Self::take_marking_host`] is called.
    marking_index: Option<usize>,
    /// When a host last answered that it is searching with another list, and with one that has precedence.
    contested_at: Option<Time>,
    yielded_at: Option<Time>,
    /// Present while this daemon has the votes to found a generation.
    path_check: Option<Box<PathCheck>>,
    candidacy: Box<Candidacy>,
    survey_round_count: u32,
    /// The indexes of the hosts that have not answered this founder's survey.
    silent_hosts: Box<DaemonSet>,
    voter_survey: Box<VoterSurvey>,
    /// When a daemon last referred to a running generation. None is founded while that is recent.
    redirected_at: Option<Time>,
    /// The first of the referrals that have been recent ever since.
    first_redirected_at: Time,
    /// The lowest `max_founding_version` of the searching daemons that this one has heard.
    max_founding_version: u8,
    /// The hosts among those that allow [`get_present_version`].
    current_hosts: Box<DaemonSet>,
    sweep_index: usize,
    probe_at: Time,
}

/// The interval of a daemon that votes for another.
fn get_probe_interval(context: &Context) -> Duration {
    scale_request_interval(context, context.get_duration(Timeouts::DISCOVERY_INTERVAL))
}

fn get_max_founding_version(context: &Context) -> u8 {
    let tuning = &context.config.tuning;
    tuning.max_founding_version.min(tuning.last_protocol_version).max(context.config.settings.protocol_version)
}

/// Returns the cluster's version as far as this daemon knows: that of its last generation, or else that of its file.
fn get_present_version(context: &Context) -> u8 {
    match context.config.tuning.last_protocol_version {
        u8::MAX => context.config.settings.protocol_version,
        version => version,
    }
}

fn is_recent(context: &Context, time: Option<Time>) -> bool {
    time.is_some_and(|time| context.now - time < 12 * get_probe_interval(context))
}

fn find_host(context: &Context, name: &str) -> Option<usize> {
    context.config.hosts.binary_search_by(|host| host.name.as_str().cmp(name)).ok()
}

fn list_addresses(context: &Context, indexes: impl Iterator<Item = Slot>) -> Vec<SocketAddr> {
    indexes.filter_map(|index| context.config.hosts[usize::from(index)].address).collect()
}

pub(crate) fn send_probe(context: &mut Context, join_request: &JoinRequest, destinations: &[SocketAddr]) {
    send_probe_with_options(context, join_request.clone(), destinations, None, ProbeOptions::default());
}

/// With a `vote`, the probe is a founding vote.
pub(crate) fn send_probe_with_options(
    context: &mut Context,
    join_request: JoinRequest,
    destinations: &[SocketAddr],
    vote: Option<VoterState>,
    options: ProbeOptions,
) {
    let (settings, options) = (context.config.settings.clone(), Suffix(options));
    let max_founding_version = Suffix(get_max_founding_version(context));
    let (is_founding_vote, voter_state) = (vote.is_some(), Suffix(vote));
    let probe = Control::Probe { join_request, settings, is_founding_vote, options, max_founding_version, voter_state };
    context.broadcast_control(destinations, &probe);
}

/// For hosts that have not answered a probe, which a build of protocol version 7 cannot decode.
fn send_version_7_probe(context: &mut Context, join_request: &JoinRequest, destinations: &[SocketAddr]) {
    if !destinations.is_empty() {
        let encoded = encode_version_7_probe(join_request, &context.config.settings);
        context.output.begin_datagrams(destinations);
        write_encoded_control(&encoded, context.get_datagram_bytes(), context.output);
    }
}

/// Returns the index of the host that has both `name` and `address`. A daemon with another name has only reused that.
fn find_host_at(context: &Context, name: &str, address: SocketAddr) -> Option<usize> {
    find_host(context, name).filter(|&index| context.config.hosts[index].address == Some(address))
}

/// Whether the daemon `name` at `address` is `previous_host`. If `hosts` gives that name another address, a new machine
/// can have it while the previous one still runs.
fn is_previous_host(context: &Context, previous_host: &Host, name: &str, address: SocketAddr) -> bool {
    previous_host.name == name
        && (previous_host.address == Some(address)
            || find_host(context, name)
                .is_none_or(|index| context.config.hosts[index].address == previous_host.address))
}

impl Discovery {
    pub fn new(now: Time, host_count: usize) -> Self {
        Self {
            started_at: now,
            answered_at: vec![None; host_count].into(),
            founding_votes: vec![None; host_count].into(),
            previous_founding_votes: BTreeMap::new(),
            vetoes: BTreeMap::new(),
            marking_index: None,
            contested_at: None,
            yielded_at: None,
            path_check: None,
            candidacy: Box::default(),
            survey_round_count: 0,
            silent_hosts: Box::default(),
            voter_survey: Box::default(),
            redirected_at: None,
            first_redirected_at: now,
            max_founding_version: u8::MAX,
            current_hosts: Box::default(),
            sweep_index: 0,
            probe_at: now,
        }
    }

    /// Restarts the election, but keeps all evidence of a running cluster. Both lists are sorted by name.
    pub fn change_hosts(&mut self, old_hosts: &[Host], new_hosts: &[Host]) {
        let find_new_index =
            |index: usize| new_hosts.binary_search_by(|host| host.name.cmp(&old_hosts[index].name)).ok();
        *self = Self {
            vetoes: self.vetoes.iter().filter_map(|(&index, &time)| Some((find_new_index(index)?, time))).collect(),
            contested_at: self.contested_at,
            yielded_at: self.yielded_at,
            redirected_at: self.redirected_at,
            first_redirected_at: self.first_redirected_at,
            max_founding_version: self.max_founding_version,
            ..Self::new(self.started_at, new_hosts.len())
        };
    }

    pub fn handle_probe(
        &mut self,
        context: &mut Context,
        hosts: &HostList,
        source: SocketAddr,
        join_request: &JoinRequest,
        vote: Option<VoterState>,
        ProbeOptions { has_veto, has_surveyed, .. }: ProbeOptions,
    ) {
        let is_valid_vote = vote.is_some() && join_request.hosts_digest == hosts.digest;
        if let Some((index, voter_state)) = find_host(context, &join_request.name).zip(vote).filter(|_| is_valid_vote) {
            let (received_at, is_list_confirmed) = (context.now, join_request.is_list_confirmed);
            self.founding_votes[index] =
                Some(FoundingVote { received_at, is_list_confirmed, has_veto, has_surveyed, voter_state });
        }
        let previous_index = context
            .config
            .previous_hosts
            .iter()
            .position(|host| is_previous_host(context, host, &join_request.name, source));
        self.previous_founding_votes.extend(previous_index.filter(|_| is_valid_vote).map(|index| (index, context.now)));
        let (name, state) = (context.config.name.clone(), Suffix(self.get_state()));
        let silent_hosts = Suffix(is_valid_vote.then(|| DaemonSet::clone(&self.silent_hosts)));
        let max_founding_version = Suffix(get_max_founding_version(context));
        let reply = Control::Searching { name, hosts_digest: hosts.digest, state, silent_hosts, max_founding_version };
        context.send_control(source, &reply);
    }

    /// Notes the highest version at which the daemon `name` allows a founding.
    pub fn limit_founding_version(&mut self, context: &Context, name: &str, max_version: u8) {
        self.max_founding_version = self.max_founding_version.min(max_version);
        if let Some(index) = find_host(context, name)
            && max_version >= get_present_version(context)
        {
            self.current_hosts.insert(index as Slot);
        }
    }

    /// A founding keeps the present version if a majority allows that. Otherwise every daemon must allow the version.
    pub fn select_founding_version(&self, context: &Context) -> u8 {
        let (own_version, present_version) = (get_max_founding_version(context), get_present_version(context));
        let is_kept = 2 * (1 + self.current_hosts.count_slots() as usize) > context.config.hosts.len();
        let kept_version = if is_kept && present_version <= own_version { present_version } else { 0 };
        self.max_founding_version.min(own_version).max(kept_version).max(context.config.tuning.supported_versions.min)
    }

    pub fn get_state(&self) -> SearchState {
        SearchState { host_count: self.answered_at.len(), is_founding: self.survey_round_count > 0 }
    }

    /// Notes that the daemon `name` at `source` is in no generation. The longer of two lists has precedence.
    fn record_search(
        &mut self,
        context: &Context,
        hosts: &HostList,
        source: SocketAddr,
        name: &str,
        (host_count, hosts_digest): (usize, u64),
    ) {
        self.vetoes.retain(|&index, _| context.config.hosts[index].address != Some(source));
        if hosts_digest != hosts.digest && find_host_at(context, name, source).is_some() {
            self.contested_at = Some(context.now);
            if (host_count, hosts_digest) > (hosts.len(), hosts.digest) {
                self.yielded_at = Some(context.now);
            }
        }
    }

    pub fn handle_searching(
        &mut self,
        context: &mut Context,
        hosts: &HostList,
        source: SocketAddr,
        name: &str,
        (hosts_digest, state): (u64, SearchState),
        silent_hosts: Option<DaemonSet>,
    ) {
        self.record_search(context, hosts, source, name, (state.host_count, hosts_digest));
        if hosts_digest != hosts.digest {
            let [local_value, peer_value] =
                [hosts.digest, hosts_digest].map(|digest| format!("names with digest {digest:016x}"));
            context.output.report_event(Event::ConfigMismatch {
                peer: source,
                field: "hosts".into(),
                local_value,
                peer_value,
            });
        } else if let Some(index) = find_host(context, name) {
            self.answered_at[index] = Some(context.now);
            if let Some(silent_hosts) = silent_hosts {
                self.voter_survey.record_request(index, &silent_hosts);
            }
            if state.is_founding && self.survey_round_count == 0 {
                self.candidacy.record_founder();
            }
        }
    }

    pub fn handle_path_reply(&mut self, context: &Context, source: SocketAddr) {
        if self.path_check.as_mut().is_some_and(|check| check.record_reply(source)) {
            self.probe_at = context.now;
        }
    }

    pub fn handle_candidacy(&mut self, context: &Context, hosts: &HostList, index: usize, hosts_digest: u64) {
        if hosts_digest == hosts.digest && index < hosts.len() {
            self.candidacy.record_candidate(context, index);
        }
    }

    pub fn handle_redirect(&mut self, context: &mut Context, join_request: &JoinRequest, member: SocketAddr) {
        if !is_recent(context, self.redirected_at.replace(context.now)) {
            self.first_redirected_at = context.now;
        }
        self.probe_hosts(context, join_request, &[member]);
    }

    fn probe_hosts(&self, context: &mut Context, join_request: &JoinRequest, destinations: &[SocketAddr]) {
        let accepts_follower =
            is_recent(context, self.redirected_at) && !is_recent(context, Some(self.first_redirected_at));
        let options = ProbeOptions { accepts_follower, ..ProbeOptions::default() };
        send_probe_with_options(context, join_request.clone(), destinations, None, options);
    }

    pub fn handle_refusal(&mut self, context: &Context, hosts: &HostList, source: SocketAddr, reply: &RefusalReply) {
        if let Some(state) = reply.search_state.0 {
            return self.record_search(context, hosts, source, &reply.name, (state.host_count, reply.hosts_digest));
        }
        match reply.reason {
            // Two majorities of one list overlap, so they cannot both have a quorum.
            RefusalReason::OtherSettings | RefusalReason::UnsupportedVersion if reply.hosts_digest == hosts.digest => {}
            RefusalReason::OtherCluster | RefusalReason::OtherSettings | RefusalReason::UnsupportedVersion => {
                // A host whose move is pending answers from its previous address.
                self.vetoes.extend(find_host(context, &reply.name).map(|index| (index, context.now)));
            }
            // Only a ring member of a running generation gives the other reasons.
            _ => self.redirected_at = Some(context.now),
        }
    }

    pub fn handle_active_cluster_digest(&mut self, hosts: &[Host], source: SocketAddr, mark: ActiveClusterDigest) {
        let is_sender = |host: &Host| host.address == Some(source) && compute_active_cluster_digest(&host.name) == mark;
        self.marking_index = hosts.iter().position(is_sender);
        // The next round is less than one interval away.
        self.vetoes.extend(self.marking_index.map(|index| (index, self.probe_at)));
    }

    /// Returns the host whose mark has just vetoed a founding. A daemon that no other host answers has only a wrong key.
    pub fn take_marking_host<'a>(&mut self, context: &Context<'a>) -> Option<&'a Host> {
        let (index, hosts) = (self.marking_index.take()?, &context.config.hosts);
        (0..hosts.len()).any(|other_index| self.is_searching(context, other_index)).then(|| &hosts[index])
    }

    fn count_votes(&self, context: &Context, is_counted: impl Fn(&FoundingVote) -> bool) -> usize {
        let votes = self.founding_votes.iter().flatten();
        votes.filter(|vote| is_recent(context, Some(vote.received_at)) && is_counted(vote)).count()
    }

    /// Whether the daemons with a confirmed list are a majority. No veto affects those: a change of that list needs a
    /// majority of it, so one of them would have loaded another.
    fn has_confirmed_majority(&self, context: &Context, hosts: &HostList, join_request: &JoinRequest) -> bool {
        hosts.is_majority(
            self.count_votes(context, |vote| vote.is_list_confirmed) + usize::from(join_request.is_list_confirmed),
        )
    }

    /// Whether those, or else this daemon and its founding votes without a veto, are a majority.
    fn has_majority(
        &self,
        context: &Context,
        hosts: &HostList,
        join_request: &JoinRequest,
        needs_survey: bool,
    ) -> bool {
        let vote_count = self.count_votes(context, |vote| !vote.has_veto && (vote.has_surveyed || !needs_survey));
        self.has_confirmed_majority(context, hosts, join_request)
            || (self.vetoes.is_empty() && hosts.is_majority(vote_count + 1))
    }

    /// Without it, the generation would get no quorum, and would keep its daemons from finding the running one.
    fn has_previous_majority(&self, context: &Context) -> bool {
        let previous_hosts = &context.config.previous_hosts;
        let has_voted = |index: &usize| {
            is_previous_host(context, &previous_hosts[*index], &context.config.name, context.config.address)
                || is_recent(context, self.previous_founding_votes.get(index).copied())
        };
        let vote_count = (0..previous_hosts.len()).filter(has_voted).count();
        previous_hosts.is_empty() || vote_count > previous_hosts.len() / 2
    }

    fn is_searching(&self, context: &Context, index: usize) -> bool {
        is_recent(context, self.answered_at[index].max(self.founding_votes[index].map(|vote| vote.received_at)))
    }

    /// Returns the indexes of the other hosts that could belong to a running cluster.
    fn list_silent_hosts(&self, context: &Context) -> DaemonSet {
        let is_silent = |&index: &usize| {
            !self.is_searching(context, index) && context.config.hosts[index].name != context.config.name
        };
        (0..context.config.hosts.len()).filter(is_silent).map(|index| index as Slot).collect()
    }

    /// Returns whether the founding may proceed. `has_requested_votes` is false for the first host by name.
    fn check_paths(&mut self, context: &mut Context, has_requested_votes: bool) -> bool {
        let check = self.path_check.get_or_insert_with(|| {
            let votes = self.founding_votes.iter().zip(&context.config.hosts);
            let votes = votes.filter(|(vote, _)| is_recent(context, vote.map(|vote| vote.received_at)));
            let voters = Vec::from_iter(votes.filter_map(|(_, host)| host.address));
            Box::new(PathCheck::new(context, voters))
        });
        let max_round_count =
            if has_requested_votes { MAX_CANDIDATE_PATH_CHECK_ROUND_COUNT } else { MAX_PATH_CHECK_ROUND_COUNT };
        let has_ended = check.has_passed() || check.round_count >= max_round_count;
        if !has_ended {
            check.send_probes(context);
            // Daemons that have started together probe at the same time, which can fill the receive buffer.
            self.probe_at =
                self.probe_at + context.draw_duration(context.get_duration(Timeouts::DISCOVERY_INTERVAL) / 4);
        }
        has_ended
    }

    /// Probes the silent hosts. Returns whether none is left, or none has answered this daemon and a majority of voters.
    fn survey_hosts(&mut self, context: &mut Context, hosts: &HostList, join_request: &JoinRequest) -> bool {
        let silent_hosts = self.list_silent_hosts(context);
        let round_count = match () {
            _ if is_recent(context, self.yielded_at) => YIELDING_SURVEY_ROUND_COUNT,
            _ if is_recent(context, self.contested_at) => CONTESTED_SURVEY_ROUND_COUNT,
            _ => SURVEY_ROUND_COUNT,
        };
        if silent_hosts.is_empty()
            || (self.survey_round_count >= round_count && self.has_majority(context, hosts, join_request, true))
        {
            return true;
        }
        let addresses = list_addresses(context, silent_hosts.iterate_slots());
        send_probe(context, join_request, &addresses);
        if self.survey_round_count > 0 {
            send_version_7_probe(context, join_request, &addresses);
        }
        // Until the first round is answered, up to half of the hosts are silent only because no probe has reached them.
        if self.survey_round_count > 0 && !self.has_confirmed_majority(context, hosts, join_request) {
            *self.silent_hosts = silent_hosts;
        }
        self.survey_round_count = self.survey_round_count.saturating_add(1);
        false
    }

    /// Sends the probes that are due. Returns whether this daemon is to found a generation. With `awaits_silent_hosts`, its
    /// survey does not end while a host is silent. See [`GenerationRecord::founding_delay`](crate::GenerationRecord::founding_delay).
    pub fn poll_founding(
        &mut self,
        context: &mut Context,
        hosts: &HostList,
        join_request: &JoinRequest,
        awaits_silent_hosts: bool,
        own_state: VoterState,
    ) -> bool {
        let interval = context.get_duration(Timeouts::DISCOVERY_INTERVAL);
        if !context.check_interval(&mut self.probe_at, interval) {
            return false;
        }
        let config = context.config;
        self.vetoes.retain(|_, vetoed_at| context.now - *vetoed_at < config.settings.removal_timeout);
        let own_index = find_host(context, &config.name);
        match own_index {
            Some(own_index) if !is_recent(context, self.redirected_at) => {
                self.poll_candidacy(context, hosts, join_request, own_index)
            }
            _ => self.candidacy.record_founder(),
        }
        let is_candidate = |index: &usize| Some(*index) == own_index || is_recent(context, self.answered_at[*index]);
        let requester = self.candidacy.get_candidate(context);
        let candidate = requester.or_else(|| (0..config.hosts.len()).find(is_candidate));
        let is_founder = own_index.is_some() && candidate == own_index && !is_recent(context, self.redirected_at);
        if !is_founder
            || context.has_inherited_lease()
            || !self.has_majority(context, hosts, join_request, false)
            || !self.has_previous_majority(context)
        {
            (self.survey_round_count, self.path_check, *self.silent_hosts) = (0, None, DaemonSet::default());
        } else if self.check_paths(context, requester.is_some())
            && self.survey_hosts(context, hosts, join_request)
            && (!(awaits_silent_hosts || self.awaits_previous_generation(context, hosts, own_state))
                || self.list_silent_hosts(context).is_empty())
        {
            return true;
        }
        let sweep_end = candidate.unwrap_or(config.hosts.len());
        let mut indexes: Vec<_> =
            (0..SWEEP_HOST_COUNT.min(sweep_end)).map(|offset| (self.sweep_index + offset) % sweep_end).collect();
        self.sweep_index += SWEEP_HOST_COUNT;
        // Any host can belong to a running generation.
        let random_index = context.random.usize(..config.hosts.len());
        if !indexes.contains(&random_index) {
            indexes.push(random_index);
        }
        let others: Vec<_> = indexes
            .into_iter()
            .filter(|&index| Some(index) != own_index)
            .map(|index| &config.hosts[index])
            .chain(context.random.choice(&config.previous_hosts).filter(|host| host.name != config.name))
            .filter_map(|host| host.address)
            .collect();
        self.probe_hosts(context, join_request, &others);
        let is_unanswered = !is_recent(context, self.redirected_at.or(Some(self.started_at)));
        if is_unanswered && Some(random_index) != own_index && !self.is_searching(context, random_index) {
            send_version_7_probe(context, join_request, config.hosts[random_index].address.as_slice());
        }
        if let Some(candidate) = candidate.filter(|_| candidate != own_index) {
            self.probe_at = context.now + get_probe_interval(context);
            let options = ProbeOptions {
                previous_hosts_digest: join_request.previous_hosts_digest,
                has_veto: !self.vetoes.is_empty(),
                has_surveyed: self.poll_voter_survey(context, join_request, candidate) && !awaits_silent_hosts,
                ..ProbeOptions::default()
            };
            let destinations = config.hosts[candidate].address.as_slice();
            send_probe_with_options(context, join_request.clone(), destinations, Some(own_state), options);
        }
        if own_index.is_none() {
            self.probe_at = context.now + back_off_request_interval(context, interval, self.started_at);
        }
        false
    }
}
