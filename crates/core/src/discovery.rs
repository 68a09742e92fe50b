//! How a daemon without a generation finds one, or founds one.
//!
//! Searching daemons vote for the first host by name that answers them, and a host with a majority of
//! founding_votes founds a generation. This only has to succeed eventually: if two generations are founded, at most one gets
//! a quorum, because an incarnation acknowledges items in one generation only. The other ends by a timeout.
//!
//! That argument needs one host list. Hosts with an outdated list can be a majority of it, so a founder first probes
//! every host that has not answered, and founds nothing if one of them belongs to a cluster with another list.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use crate::Time;
use crate::admission::{Applicant, RefusalReply};
use crate::context::Context;
use crate::datagram::Control;
use crate::host_list::HostList;
use crate::status::{Event, RefusalReason};
use crate::timeouts::Timeouts;

/// Hosts before the candidate that are probed in each round.
const SWEEP_HOST_COUNT: usize = 3;
/// Rounds in which a founder with a majority probes the hosts that have not answered.
const SURVEY_ROUND_COUNT: u32 = 8;

/// Times are `None` until the first event. Indexes refer to the configured hosts, sorted by name.
pub(crate) struct Discovery {
    /// When each host last answered that it is searching too.
    answered_at: Vec<Option<Time>>,
    /// The time of each host's last founding vote, and its `Applicant::is_list_confirmed`.
    founding_votes: Vec<Option<(Time, bool)>>,
    /// The time of the last founding vote of each host in `previous_hosts`, by its index there.
    previous_founding_votes: BTreeMap<usize, Time>,
    /// When each host last answered as a daemon of a cluster with another list.
    vetoes: BTreeMap<usize, Time>,
    survey_round_count: u32,
    /// When a daemon last referred to a running generation. None is founded while that is recent.
    redirected_at: Option<Time>,
    sweep_index: usize,
    probe_at: Time,
}

fn get_probe_interval(context: &Context) -> Duration {
    context.get_duration(Timeouts::DISCOVERY_INTERVAL)
}

fn is_recent(context: &Context, time: Option<Time>) -> bool {
    time.is_some_and(|time| context.now - time < 12 * get_probe_interval(context))
}

fn find_host(context: &Context, name: &str) -> Option<usize> {
    context.config.hosts.binary_search_by(|host| host.name.as_str().cmp(name)).ok()
}

pub(crate) fn send_probe(
    context: &mut Context,
    applicant: &Applicant,
    destinations: &[SocketAddr],
    is_founding_vote: bool,
) {
    let (applicant, settings) = (applicant.clone(), context.config.settings.clone());
    context.broadcast_control(destinations, &Control::Probe { applicant, settings, is_founding_vote });
}

impl Discovery {
    pub fn new(now: Time, host_count: usize) -> Self {
        Self {
            answered_at: vec![None; host_count],
            founding_votes: vec![None; host_count],
            previous_founding_votes: BTreeMap::new(),
            vetoes: BTreeMap::new(),
            survey_round_count: 0,
            redirected_at: None,
            sweep_index: 0,
            probe_at: now,
        }
    }

    pub fn handle_probe(
        &mut self,
        context: &mut Context,
        hosts: &HostList,
        source: SocketAddr,
        applicant: &Applicant,
        is_founding_vote: bool,
    ) {
        let is_valid_vote = is_founding_vote && applicant.hosts_digest == hosts.digest;
        if let Some(index) = find_host(context, &applicant.name).filter(|_| is_valid_vote) {
            self.founding_votes[index] = Some((context.now, applicant.is_list_confirmed));
        }
        let previous_index = context.config.previous_hosts.iter().position(|host| host.name == applicant.name);
        self.previous_founding_votes.extend(previous_index.filter(|_| is_valid_vote).map(|index| (index, context.now)));
        context.send_control(
            source,
            &Control::Searching { name: context.config.name.clone(), hosts_digest: hosts.digest },
        );
    }

    pub fn handle_searching(
        &mut self,
        context: &mut Context,
        hosts: &HostList,
        source: SocketAddr,
        name: &str,
        hosts_digest: u64,
    ) {
        self.vetoes.retain(|&index, _| context.config.hosts[index].address != Some(source));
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
        }
    }

    pub fn handle_redirect(&mut self, context: &mut Context, applicant: &Applicant, member: SocketAddr) {
        self.redirected_at = Some(context.now);
        send_probe(context, applicant, &[member], false);
    }

    pub fn handle_refusal(&mut self, context: &Context, hosts: &HostList, source: SocketAddr, reply: &RefusalReply) {
        match reply.reason {
            // Two majorities of one list overlap, so they cannot both have a quorum.
            RefusalReason::OtherSettings | RefusalReason::UnsupportedVersion if reply.hosts_digest == hosts.digest => {}
            RefusalReason::OtherCluster | RefusalReason::OtherSettings | RefusalReason::UnsupportedVersion => {
                // A daemon with another name has only reused the address of a listed host.
                let index = find_host(context, &reply.name)
                    .filter(|&index| context.config.hosts[index].address == Some(source));
                self.vetoes.extend(index.map(|index| (index, context.now)));
            }
            // Only a ring member of a running generation gives the other reasons.
            _ => self.redirected_at = Some(context.now),
        }
    }

    /// Whether this daemon and its founding votes are a majority. After a veto only the daemons with a confirmed list count:
    /// a change of that list needs a majority of it, so one of them would have loaded another.
    fn has_majority(&self, context: &Context, hosts: &HostList, applicant: &Applicant) -> bool {
        let founding_votes = self.founding_votes.iter().flatten().filter(|(time, _)| is_recent(context, Some(*time)));
        let confirmations = founding_votes.map(|&(_, is_confirmed)| is_confirmed).chain([applicant.is_list_confirmed]);
        hosts.is_majority(confirmations.filter(|&is_confirmed| is_confirmed || self.vetoes.is_empty()).count())
    }

    /// Without it, the generation would get no quorum, and would keep its daemons from finding the running one.
    fn has_previous_majority(&self, context: &Context) -> bool {
        let previous_hosts = &context.config.previous_hosts;
        let has_voted = |index: &usize| {
            previous_hosts[*index].name == context.config.name
                || is_recent(context, self.previous_founding_votes.get(index).copied())
        };
        let vote_count = (0..previous_hosts.len()).filter(has_voted).count();
        previous_hosts.is_empty() || vote_count > previous_hosts.len() / 2
    }

    /// Probes the hosts that could belong to a running cluster. Returns whether none is left, or none has answered.
    fn survey_hosts(&mut self, context: &mut Context, applicant: &Applicant) -> bool {
        let is_searching = |index: usize| {
            is_recent(context, self.answered_at[index].max(self.founding_votes[index].map(|(time, _)| time)))
        };
        let silent_addresses: Vec<_> = (context.config.hosts.iter().enumerate())
            .filter(|(index, host)| !is_searching(*index) && host.name != applicant.name)
            .filter_map(|(_, host)| host.address)
            .collect();
        if silent_addresses.is_empty() || self.survey_round_count == SURVEY_ROUND_COUNT {
            return true;
        }
        self.survey_round_count += 1;
        send_probe(context, applicant, &silent_addresses, false);
        false
    }

    /// Sends the probes that are due. Returns whether this daemon is to found a generation.
    pub fn poll_founding(&mut self, context: &mut Context, hosts: &HostList, applicant: &Applicant) -> bool {
        let interval = get_probe_interval(context);
        if !context.check_interval(&mut self.probe_at, interval) {
            return false;
        }
        let config = context.config;
        self.vetoes.retain(|_, vetoed_at| context.now - *vetoed_at < config.settings.removal_timeout);
        let own_index = find_host(context, &config.name);
        let is_candidate = |index: &usize| Some(*index) == own_index || is_recent(context, self.answered_at[*index]);
        let candidate = (0..config.hosts.len()).find(is_candidate);
        let is_founder = own_index.is_some() && candidate == own_index && !is_recent(context, self.redirected_at);
        if !is_founder || !self.has_majority(context, hosts, applicant) || !self.has_previous_majority(context) {
            self.survey_round_count = 0;
        } else if self.survey_hosts(context, applicant) {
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
        send_probe(context, applicant, &others, false);
        if let Some(candidate) = candidate.filter(|_| candidate != own_index) {
            send_probe(context, applicant, config.hosts[candidate].address.as_slice(), true);
        }
        false
    }
}
