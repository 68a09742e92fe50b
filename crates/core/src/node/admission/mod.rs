//! The handshake that admits a daemon to a generation, or refuses it. See `journal/cluster-identity.md`.
//!
//! Every daemon checks that a probe comes from its own cluster and has its settings. The replica that is asked
//! for the admission also checks that no other process has the joining daemon's name or address. It repeats all checks for the join.

mod duplicates;
mod fingerprint;
mod isolation;
mod refusals;
mod rivals;
mod settings_check;

use std::net::SocketAddr;

use duplicates::{Duplicates, Verdict};
use fingerprint::{Fingerprint, Membership};
use isolation::IsolationProbe;
use refusals::Refusals;
use rivals::Rivals;
use settings_check::{check_settings, report_access_mismatch, report_refusal};

use crate::format::datagram::{Control, Identity, ProbeOptions, RingMessage, Suffix};
use crate::format::dynamic_settings::SettingsProposal;
use crate::format::host_list::HostList;
use crate::format::messages::admission::{Claim, JoinRequest, RefusalReply};
use crate::format::messages::host_sample::HostSample;
use crate::format::messages::reformation::ReformationMessage;
use crate::format::status::{Refusal, RefusalReason};
use crate::format::witnessed_hosts::WitnessedHosts;
use crate::node::discovery::{send_probe, send_probe_with_options};
use crate::node::lifecycle::{Lifecycle, NodeState};
use crate::node::participant::Participant;
use crate::transport::context::Context;
use crate::{Config, Host, Settings};

/// The hosts that each call of [`Admission::request_probes`] selects.
const REQUESTED_PROBE_COUNT: usize = 3;

/// Lasts as long as the process.
#[derive(Default)]
pub(crate) struct Admission {
    pub join_request: JoinRequest,
    /// See [`Lifecycle::withdraw_proposal`].
    pub withdrawn_proposal: Option<SettingsProposal>,
    /// See [`Self::request_probes`].
    requested_addresses: Vec<SocketAddr>,
    fingerprint: Fingerprint,
    duplicates: Duplicates,
    isolation_probe: IsolationProbe,
    refusals: Refusals,
    rivals: Rivals,
}

impl Admission {
    pub fn new(config: &Config, process_id: u64) -> Self {
        let proposal = SettingsProposal::from_config(config);
        let (name, ended_process_id) = (config.name.clone(), config.tuning.ended_process_id);
        let join_request = JoinRequest { name, process_id, ended_process_id, proposal, ..JoinRequest::default() };
        let mut admission = Self { join_request, ..Self::default() };
        admission.set_hosts(&config.hosts, &config.previous_hosts);
        admission
    }

    /// Call this after each change of a name or an address in `hosts`.
    pub fn set_hosts(&mut self, hosts: &[Host], previous_hosts: &[Host]) {
        let (join_request, hosts_digest) = (&mut self.join_request, HostList::new(hosts).digest);
        join_request.is_list_confirmed &= join_request.hosts_digest == hosts_digest;
        (join_request.hosts_digest, join_request.hosts) = (hosts_digest, HostSample::new(hosts));
        join_request.previous_hosts_digest = Some(HostList::new(previous_hosts).digest)
            .filter(|&digest| !previous_hosts.is_empty() && digest != hosts_digest);
        self.fingerprint = Fingerprint::new(hosts, previous_hosts);
    }

    /// Makes the next poll probe some of `hosts`, a list that a reload has refused. If no host of this daemon's own list
    /// is left, only their refusal or offer shows that the cluster uses that list.
    pub fn request_probes(&mut self, random: &mut fastrand::Rng, own_name: &str, hosts: &[Host]) {
        let addresses = hosts.iter().filter(|host| host.name != own_name).filter_map(|host| host.address);
        self.requested_addresses = random.choose_multiple(addresses, REQUESTED_PROBE_COUNT);
    }

    pub fn list_refusals(&self) -> Vec<Refusal> {
        self.refusals.list_refusals()
    }

    #[inline]
    pub fn poll_output(&mut self, context: &mut Context, phase: &mut NodeState) {
        self.refusals.poll_expiry(context);
        if !self.requested_addresses.is_empty() {
            send_probe(context, &self.join_request, &std::mem::take(&mut self.requested_addresses));
        }
        if let NodeState::Searching(discovery) = phase
            && let Some(&Host { ref name, address: Some(address) }) = discovery.take_marking_host(context)
        {
            let refusal =
                Refusal { is_received: true, daemon: name.clone(), address, reason: RefusalReason::OtherCluster };
            self.refusals.record_refusal(context, refusal);
        }
        let NodeState::Participating(participant) = phase else { return };
        let join_request = &mut self.join_request;
        if participant.is_admitted() && join_request.last_generation != Some(participant.generation) {
            join_request.last_generation = Some(participant.generation);
            self.refusals.remove_received();
        }
        if participant.is_admitted() && std::mem::take(&mut join_request.is_duplicate) {
            self.refusals.remove_received();
        }
        if let Some(quorum) = participant.delivery.quorum.as_ref().filter(|quorum| quorum.has_quorum) {
            join_request.is_list_confirmed = quorum.hosts_digest == join_request.hosts_digest;
        }
        self.isolation_probe.poll_output(context, participant, join_request);
        self.rivals.poll_probes(context, participant);
    }

    /// Returns the verdict on the joining daemon at `source`, and sends and records any refusal. Returns `None` if this
    /// daemon cannot tell yet whether the joining daemon belongs to its cluster.
    fn check_join_request(
        &mut self,
        context: &mut Context,
        phase: &NodeState,
        source: SocketAddr,
        join_request: &JoinRequest,
        settings: &Settings,
        options: ProbeOptions,
    ) -> Option<Verdict> {
        let has_other_list = join_request.hosts_digest != self.join_request.hosts_digest;
        let search_state = match phase {
            // A daemon with a confirmed list is only between two generations of a running cluster.
            NodeState::Searching(_) if has_other_list && self.join_request.is_list_confirmed => None,
            NodeState::Searching(discovery) => Some(discovery.get_state()),
            _ => None,
        };
        // Hosts with another list must not found a cluster beside a running one.
        let needs_veto = search_state.is_none() && has_other_list;
        let reason = match self.fingerprint.find_membership(context, join_request, options.has_all_hosts) {
            Some(Membership::SameCluster) => check_settings(context, phase, source, join_request, settings),
            Some(Membership::Unknown) if !needs_veto => return None,
            Some(_) => Some(RefusalReason::OtherCluster),
            None => {
                context.send_control(source, &Control::HostListRequest);
                return None;
            }
        };
        let verdict = match (reason, phase) {
            (Some(reason), _) => Verdict::Refuse(reason),
            (None, NodeState::Participating(participant)) => match participant.replica.get_upstream() {
                Some(upstream)
                    if participant.replica.is_working(context)
                        && (options.accepts_follower || participant.replica.get_member().is_some()) =>
                {
                    let sequencer = &upstream.replicated.sequencer;
                    self.duplicates.assess_join_request(
                        context,
                        participant.generation,
                        sequencer,
                        source,
                        join_request,
                    )
                }
                _ => Verdict::Wait,
            },
            _ => Verdict::Wait,
        };
        if let Verdict::Refuse(reason) = verdict {
            let search_state = Suffix(search_state);
            let reply = RefusalReply { search_state, ..self.build_refusal(context, join_request, reason) };
            self.send_refusal(context, source, join_request, reply);
        }
        Some(verdict)
    }

    fn build_refusal(&self, context: &Context, join_request: &JoinRequest, reason: RefusalReason) -> RefusalReply {
        RefusalReply {
            process_id: join_request.process_id,
            reason,
            name: context.config.name.clone(),
            hosts_digest: self.join_request.hosts_digest,
            settings: context.config.settings.clone(),
            search_state: Suffix(None),
            requires_access_rules: Suffix(false),
        }
    }

    fn send_refusal(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        join_request: &JoinRequest,
        reply: RefusalReply,
    ) {
        let refusal =
            Refusal { is_received: false, daemon: join_request.name.clone(), address: source, reason: reply.reason };
        context.send_control(source, &Control::Refusal(reply));
        self.refusals.record_refusal(context, refusal);
    }

    fn refuse_missing_access_rules(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        join_request: &JoinRequest,
    ) -> Verdict {
        let reason = RefusalReason::OtherSettings;
        let reply =
            RefusalReply { requires_access_rules: Suffix(true), ..self.build_refusal(context, join_request, reason) };
        report_access_mismatch(context, source, true);
        self.send_refusal(context, source, join_request, reply);
        Verdict::Refuse(reason)
    }

    /// Returns whether the denial is due for an announcement.
    fn record_denial(&mut self, context: &mut Context, claim: &Claim) -> bool {
        let Claim { address, reason, .. } = *claim;
        let refusal = Refusal { is_received: false, daemon: claim.name.clone(), address, reason };
        self.refusals.record_refusal(context, refusal);
        self.duplicates.record_denial(context, claim)
    }

    /// Every ring member gets the denial, because the claimant can apply to any of them.
    fn deny_claim(&mut self, context: &mut Context, participant: &Participant, source: SocketAddr, claim: Claim) {
        let mut destinations = vec![source];
        if self.record_denial(context, &claim) {
            let members = participant.delivery.ring.iter().flat_map(|ring| &ring.members);
            destinations.extend(members.map(|&(_, address)| address).filter(|&address| address != source));
        }
        context.broadcast_control(&destinations, &Control::Denial(claim));
    }
}

impl Lifecycle {
    /// Handles the messages of the handshake, and returns any other.
    pub fn handle_handshake(&mut self, context: &mut Context, source: SocketAddr, message: Control) -> Option<Control> {
        let upstream = self.get_participant().and_then(|participant| participant.replica.get_upstream());
        if matches!(message, Control::Probe { .. } | Control::Join { .. })
            && upstream.is_some_and(|upstream| upstream.replicated.sequencer.are_all_hosts_stopping())
        {
            return None;
        }
        let requires_access_rules = || {
            upstream.is_some_and(|upstream| {
                upstream.replicated.sequencer.get_access_requirement().refuses_daemons_without_rules()
            })
        };
        let lacks_access_rules =
            matches!(&message, Control::Join { identity, .. } if !identity.has_access_rules && requires_access_rules());
        let admission = &mut self.admission;
        match message {
            Control::Probe {
                join_request,
                settings,
                is_founding_vote,
                options: Suffix(options),
                max_founding_version,
                voter_state: Suffix(voter_state),
            } => {
                let verdict =
                    admission.check_join_request(context, &self.phase, source, &join_request, &settings, options)?;
                match (verdict, &mut self.phase) {
                    (Verdict::Refuse(_), _) | (_, NodeState::Stopped) => {}
                    (_, NodeState::Searching(discovery)) => {
                        // Only the founder's `previous_hosts` makes a generation need a majority of that list.
                        let own_digest = admission.join_request.previous_hosts_digest;
                        let is_founding_vote =
                            is_founding_vote && [None, own_digest].contains(&options.previous_hosts_digest);
                        discovery.limit_founding_version(context, &join_request.name, max_founding_version.0);
                        let vote = is_founding_vote.then(|| voter_state.unwrap_or_default());
                        discovery.handle_probe(context, &self.hosts, source, &join_request, vote, options);
                    }
                    (_, NodeState::Participating(participant)) => {
                        participant.send_referral(context, source, options.accepts_follower)
                    }
                }
            }
            Control::Join { generation, identity, join_request, settings } => {
                let options = ProbeOptions { accepts_follower: true, ..ProbeOptions::default() };
                let verdict = match admission.check_join_request(
                    context,
                    &self.phase,
                    source,
                    &join_request,
                    &settings,
                    options,
                )? {
                    Verdict::Admit if lacks_access_rules => {
                        admission.refuse_missing_access_rules(context, source, &join_request)
                    }
                    verdict => verdict,
                };
                self.answer_join(context, source, generation, *identity, verdict);
            }
            Control::HostListRequest => {
                let hosts = HostSample::select_entries(&context.config.hosts, usize::MAX);
                let join_request = JoinRequest { hosts, ..admission.join_request.clone() };
                let options = ProbeOptions { has_all_hosts: true, ..ProbeOptions::default() };
                send_probe_with_options(context, join_request, &[source], None, options);
            }
            Control::Refusal(reply) if reply.process_id == admission.join_request.process_id => {
                let RefusalReply { reason, .. } = reply;
                match reply.requires_access_rules.0 {
                    true => report_access_mismatch(context, source, false),
                    false => report_refusal(context, source, reason, &reply.settings),
                }
                if reply.hosts_digest != admission.join_request.hosts_digest {
                    self.host_change.refuser_digest = Some(reply.hosts_digest);
                }
                admission.join_request.is_duplicate |=
                    matches!(reason, RefusalReason::DuplicateName | RefusalReason::DuplicateAddress);
                if let NodeState::Searching(discovery) = &mut self.phase {
                    discovery.handle_refusal(context, &self.hosts, source, &reply);
                }
                let refusal = Refusal { is_received: true, daemon: reply.name, address: source, reason };
                admission.refusals.record_refusal(context, refusal);
            }
            // Another cluster with equal names can have reused the sender's address.
            Control::OtherGeneration(mut reply)
                if admission.fingerprint.compare_entries(&reply.sender.hosts) != Membership::SameCluster =>
            {
                reply.witnessed_hosts = WitnessedHosts::default();
                return Some(Control::OtherGeneration(reply));
            }
            Control::Rival(message) => admission.handle_rival_message(context, &mut self.phase, source, message),
            Control::Claim(claim) => {
                if let NodeState::Participating(participant) = &self.phase
                    && participant.identity.incarnation == claim.holder
                {
                    admission.deny_claim(context, participant, source, claim);
                }
            }
            // A daemon that shares its address hears only some hosts. On the ring it would blame the others, so it is not
            // promoted, and wins no pre-vote.
            Control::Denial(claim) => {
                admission.record_denial(context, &claim);
                if let NodeState::Participating(participant) = &mut self.phase
                    && let Some(member) = participant.replica.get_member_mut()
                    && claim.reason == RefusalReason::DuplicateAddress
                {
                    member.delay_promotion(context.now, claim.holder);
                }
            }
            Control::Ring { message: RingMessage::Reformation(ReformationMessage::PreVote(_)), .. }
                if admission.duplicates.is_address_shared(context, source) => {}
            message => return Some(message),
        }
        None
    }

    fn answer_join(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        generation: u64,
        identity: Identity,
        verdict: Verdict,
    ) {
        let incarnation = identity.incarnation;
        let replica = match &mut self.phase {
            NodeState::Participating(participant) if participant.generation == generation => {
                Some(&mut participant.replica).filter(|replica| replica.get_upstream().is_some())
            }
            _ => None,
        };
        let is_refused = match (replica, verdict) {
            (Some(replica), Verdict::Admit) => !replica.handle_join(context, identity),
            // A reply would keep the joining daemon from other contacts, and from the founding of the next generation.
            (Some(replica), Verdict::Wait) if !replica.is_working(context) => return,
            (Some(_), Verdict::Wait) => false,
            _ => true,
        };
        context.send_control(source, &Control::JoinReply { incarnation, is_refused });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::datagram::SearchState;
    use crate::format::timeouts::Timeouts;
    use crate::node::discovery::Discovery;
    use crate::transcript::{Environment, get_address};

    /// Returns whether the first of three hosts founds, while the second votes and the third refuses with `search_state`.
    fn run_discovery(search_state: Option<SearchState>) -> bool {
        let mut environment = Environment::default();
        let build_host = |(index, name): (usize, &str)| Host { name: name.into(), address: Some(get_address(index)) };
        environment.config.hosts = ["daemon", "second", "third"].into_iter().enumerate().map(build_host).collect();
        let (hosts, join_request) =
            (HostList::new(&environment.config.hosts), Admission::new(&environment.config, 0).join_request);
        let voter = JoinRequest { name: "second".into(), ..join_request.clone() };
        let reply = RefusalReply {
            process_id: 0,
            reason: RefusalReason::UnsupportedVersion,
            name: "third".into(),
            hosts_digest: !hosts.digest,
            settings: Settings::default(),
            search_state: Suffix(search_state),
            requires_access_rules: Suffix(false),
        };
        let mut discovery = Discovery::new(environment.now, hosts.len());
        (0..1000).any(|_| {
            environment.now = environment.now + environment.create_context().get_duration(Timeouts::DISCOVERY_INTERVAL);
            let context = &mut environment.create_context();
            discovery.handle_probe(
                context,
                &hosts,
                get_address(1),
                &voter,
                Some(Default::default()),
                ProbeOptions { has_surveyed: true, ..ProbeOptions::default() },
            );
            discovery.handle_refusal(context, &hosts, get_address(2), &reply);
            discovery.poll_founding(context, &hosts, &join_request, false, Default::default())
        })
    }

    /// Bug 726: version 6 sends no `search_state`.
    #[test]
    #[should_panic(expected = "a refusal without search_state is a veto")]
    fn searching_host_of_version_6_does_not_veto_a_founding() {
        assert!(run_discovery(Some(SearchState::default())));
        assert!(run_discovery(None), "a refusal without search_state is a veto");
    }
}
