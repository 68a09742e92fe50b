//! One daemon's part in a change of the dynamic settings. `sequencer/membership/settings.rs` has the cluster's part.

use std::time::Duration;

use crate::format::datagram::{Control, append_encoded};
use crate::format::dynamic_settings::{DynamicSettings, ProposalRecord, SettingsProposal, SettingsState, TimeoutRaise};
use crate::format::record::RecordType;
use crate::format::timeouts::Timeouts;
use crate::node::lifecycle::{Lifecycle, NodeState};
use crate::node::participant::Participant;
use crate::transport::context::Context;
use crate::{Config, DatagramLimit};

/// Why [`Node::check_settings`](crate::Node::check_settings) refuses a file: a restart with that file would wait for
/// less than a quorum lease that may exist.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "suspicion_timeout_ms = {}: the cluster may still use {required_ms}; \
     set previous_suspicion_timeout_ms = {required_ms} on every host, until `ordercast wait` has succeeded",
    suspicion_timeout.as_millis(),
    required_ms = required_timeout.as_millis()
)]
pub struct SettingsChangeError {
    pub suspicion_timeout: Duration,
    pub required_timeout: Duration,
}

impl Participant {
    /// Passes `proposal` by the unconfirmed record, while the upstream states that the ring has no lease.
    fn poll_timeout_raise(&mut self, context: &mut Context, proposal: SettingsProposal) {
        let (has_lease, exchange) = (self.has_quorum(), &mut self.delivery.settings);
        if has_lease
            || proposal.target.suspicion_timeout <= exchange.state.current.suspicion_timeout
            || !context.check_interval(&mut exchange.raise_at, context.get_duration(Timeouts::ORIGIN_RETRY_INTERVAL))
        {
            return;
        }
        let raise = TimeoutRaise { incarnation: self.identity.incarnation, origin_seq: exchange.origin_seq, proposal };
        if let Some(upstream) = self.get_upstream_address() {
            context.send_control(upstream, &Control::RaiseTimeout(raise));
        } else if let Some(upstream) = self.replica.get_upstream_mut() {
            upstream.handle_timeout_raise(raise);
            context.wake_now();
        }
    }
}

impl Lifecycle {
    /// The settings by which this daemon runs: its generation's, or else its own.
    #[inline]
    pub fn get_effective_settings(&self) -> DynamicSettings {
        let participant = self.get_participant();
        participant.map_or(self.admission.join_request.proposal.target, |each| each.delivery.settings.state.current)
    }

    #[inline]
    pub fn get_cluster_datagram_limit(&self) -> DatagramLimit {
        self.get_participant().map(|each| each.delivery.settings.state.datagram_limit).unwrap_or_default()
    }

    fn get_confirmed_state(&self) -> Option<SettingsState> {
        let delivery = self.get_participant().map(|each| &each.delivery).filter(|delivery| delivery.has_quorum())?;
        delivery.settings.get_confirmed_state(self.admission.join_request.proposal)
    }

    /// Whether the generation uses this daemon's timeouts and at least its version, and no longer lease remains.
    pub fn has_current_settings(&self) -> bool {
        let target = self.admission.join_request.proposal.target;
        self.get_confirmed_state().is_some_and(|SettingsState { current, max_suspicion_timeout, .. }| {
            current.get_timeouts() == target.get_timeouts()
                && current.protocol_version >= target.protocol_version
                && max_suspicion_timeout == target.suspicion_timeout
        })
    }

    pub fn check_settings(&self, config: &Config) -> Result<(), SettingsChangeError> {
        let (proposal, next_proposal) = (self.admission.join_request.proposal, SettingsProposal::from_config(config));
        // The generation can adopt the present target before it has ordered the next one.
        let required_timeout = self.get_confirmed_state().map_or(proposal.max_suspicion_timeout, |state| {
            state.max_suspicion_timeout.max(proposal.target.suspicion_timeout)
        });
        if next_proposal.max_suspicion_timeout < required_timeout {
            let suspicion_timeout = next_proposal.target.suspicion_timeout;
            return Err(SettingsChangeError { suspicion_timeout, required_timeout });
        }
        Ok(())
    }

    /// Proposes the generation's timeouts, if only this daemon's own proposal makes [`Self::check_settings`] refuse `config`.
    /// Once that is ordered, the generation has either adopted the previous proposal or never will.
    pub fn withdraw_proposal(&mut self, config: &Config) {
        let max_timeout = SettingsProposal::from_config(config).max_suspicion_timeout;
        let state = self.get_confirmed_state().filter(|state| state.max_suspicion_timeout <= max_timeout);
        let proposal = &mut self.admission.join_request.proposal;
        if let Some(state) = state.filter(|_| proposal.target.suspicion_timeout > max_timeout) {
            self.admission.withdrawn_proposal.get_or_insert(*proposal);
            (proposal.target.suspicion_timeout, proposal.target.removal_timeout) = state.current.get_timeouts();
        }
    }

    /// Tells the sequencer this daemon's proposal, with at most one record in flight.
    #[inline]
    pub fn propose_settings(&mut self, context: &mut Context) {
        let NodeState::Participating(participant) = &mut self.phase else { return };
        let (proposal, has_quorum) = (self.admission.join_request.proposal, participant.delivery.has_quorum());
        let exchange = &mut participant.delivery.settings;
        if !has_quorum {
            return;
        } else if exchange.is_unconfirmed {
            return participant.poll_timeout_raise(context, proposal);
        }
        let is_step_due = exchange.step_at.take_if(|step_at| context.check_deadline(*step_at)).is_some();
        let inherited_label = &mut participant.delivery.inherited_failure_domain;
        let is_domain_changed = participant.identity.failure_domain != context.config.failure_domain
            || (inherited_label.is_some() && context.config.has_own_entry());
        inherited_label.take_if(|_| is_domain_changed);
        let datagram_limit = context.path_monitor.get_own_limit();
        let has_access_rules = context.config.tuning.has_access_rules;
        let max_lease = context.config.tuning.max_lease;
        let is_changed = exchange.sent_proposal != proposal
            || participant.identity.datagram_limit != datagram_limit
            || participant.identity.has_access_rules != has_access_rules
            || participant.identity.max_lease != max_lease;
        if is_changed || exchange.needs_record || is_step_due || is_domain_changed {
            participant.identity.datagram_limit = datagram_limit;
            participant.identity.has_access_rules = has_access_rules;
            participant.identity.max_lease = max_lease;
            let failure_domain = is_domain_changed.then(|| context.config.failure_domain.clone());
            participant.identity.failure_domain.clone_from(&context.config.failure_domain);
            let elapsed_timeout = is_step_due.then_some(exchange.state.current.suspicion_timeout);
            (exchange.sent_proposal, exchange.is_unconfirmed, exchange.needs_record) = (proposal, true, false);
            let mut body = Vec::new();
            let record = ProposalRecord {
                proposal,
                elapsed_timeout,
                failure_domain,
                datagram_limit,
                has_access_rules,
                max_lease,
            };
            append_encoded(&mut body, &record);
            exchange.origin_seq = self.clients.origin.push_record(RecordType::SettingsProposal, &[&body]);
            context.wake_now();
        }
    }
}
