//! The generation's protocol version and timeouts. See `journal/dynamic-settings.md`.

use serde::{Deserialize, Serialize};

use crate::base::daemon_set::Slot;
use crate::format::datagram::DatagramLimit;
use crate::format::dynamic_settings::{DynamicSettings, ProposalRecord, SettingsState, TimeoutRaise};
use crate::format::item::ClusterItem;
use crate::sequencer::Sequencer;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct GenerationSettings {
    state: SettingsState,
    /// The position of the item that has announced the last change.
    changed_position: u64,
}

impl GenerationSettings {
    pub fn new(settings: DynamicSettings) -> Self {
        Self { state: SettingsState::new(settings), changed_position: 0 }
    }
}

impl Sequencer {
    #[inline]
    pub fn get_settings(&self) -> DynamicSettings {
        self.settings.state.current
    }

    /// Identifies what a quorum lease depends on. A lease ends when it changes.
    pub fn get_lease_digest(&self) -> u64 {
        self.hosts.digest ^ self.get_settings().suspicion_timeout.as_nanos() as u64
    }

    /// A new daemon assumes its own target until it gets this item.
    pub(in crate::sequencer) fn send_settings(&mut self, slot: Slot) {
        self.send_readiness(slot);
        if self.settings.state != SettingsState::new(self.get_daemon(slot).identity.proposal.target) {
            self.emit_cluster_item(ClusterItem::Settings(self.settings.state), Some(slot));
        }
    }

    pub(in crate::sequencer) fn propose_settings(&mut self, slot: Slot, record: ProposalRecord) {
        let state = self.settings.state;
        let identity = &mut self.get_daemon_mut(slot).identity;
        identity.proposal = record.proposal;
        identity.datagram_limit = record.datagram_limit;
        identity.has_access_rules = record.has_access_rules;
        identity.proposal.discard_previous_timeout(state);
        identity.max_lease = record.max_lease;
        if let Some(failure_domain) = record.failure_domain {
            identity.failure_domain = failure_domain;
            self.update_holder_order();
        }
        self.update_max_lease();
        // The daemon must learn of an adoption before it considers its proposal confirmed.
        self.adopt_agreed_settings(record.elapsed_timeout == Some(self.get_settings().suspicion_timeout));
        self.update_readiness();
        self.emit_cluster_item(ClusterItem::ProposalOrdered, Some(slot));
    }

    /// Returns the slot of the daemon whose proposal `raise` would change. A delayed copy changes none.
    pub fn find_raising_slot(&self, raise: TimeoutRaise) -> Option<Slot> {
        self.find_slot(raise.incarnation).filter(|&slot| {
            let daemon = self.get_daemon(slot);
            daemon.next_origin_seq <= raise.origin_seq
                && daemon.identity.proposal != raise.proposal
                && raise.proposal.target.suspicion_timeout > self.get_settings().suspicion_timeout
        })
    }

    /// Like an admission, this needs no lease, and so it neither confirms the proposal nor ends a decrease.
    pub(in crate::sequencer) fn raise_timeout(&mut self, raise: TimeoutRaise) {
        let Some(slot) = self.find_raising_slot(raise) else { return };
        self.get_daemon_mut(slot).identity.proposal = raise.proposal;
        self.effects.raised_slots.push(slot);
        self.adopt_agreed_settings(false);
        self.update_readiness();
    }

    /// Adopts timeouts that all daemons propose, and raises the version to the lowest that one proposes.
    ///
    /// Suspended daemons count. Their streams continue in the new version, and they count for a lease once resumed.
    pub(in crate::sequencer) fn adopt_agreed_settings(&mut self, is_step_due: bool) {
        let iterate_targets = || self.iterate_daemons().map(|(_, daemon)| daemon.identity.proposal.target);
        let Some(first_target) = iterate_targets().next().filter(|_| self.has_quorum) else { return };
        let SettingsState { current, max_suspicion_timeout, .. } = self.settings.state;
        let is_unanimous = iterate_targets().all(|target| target.get_timeouts() == first_target.get_timeouts());
        let target = if is_unanimous { first_target } else { current };
        // A heartbeat that is timed by the earlier value must still arrive within the next one.
        let min_timeout = if is_step_due { current.suspicion_timeout * 3 / 4 } else { current.suspicion_timeout };
        let is_decreasing = target.suspicion_timeout < min_timeout;
        let min_version = iterate_targets().map(|target| target.protocol_version).min().unwrap_or_default();
        let next = DynamicSettings {
            protocol_version: current.protocol_version.max(min_version),
            suspicion_timeout: target.suspicion_timeout.max(min_timeout),
            removal_timeout: if is_decreasing { current.removal_timeout } else { target.removal_timeout },
        };
        let max_suspicion_timeout = max_suspicion_timeout.max(next.suspicion_timeout);
        let limits = self.iterate_daemons().map(|(_, daemon)| daemon.identity.datagram_limit);
        let datagram_limit = limits.fold(DatagramLimit::default(), DatagramLimit::intersect);
        let state = SettingsState { current: next, max_suspicion_timeout, is_decreasing, datagram_limit };
        if state != self.settings.state {
            self.announce_settings(state);
        }
    }

    /// A ring member acknowledges only items of its own sequencer, so its acknowledgement shows that it has the change.
    #[inline]
    pub(in crate::sequencer) fn complete_settings_change(&mut self) {
        let GenerationSettings { state, changed_position } = self.settings;
        let is_pending = state.max_suspicion_timeout > state.current.suspicion_timeout && !state.is_decreasing;
        if is_pending && self.acked_floor >= changed_position {
            let state = SettingsState { max_suspicion_timeout: state.current.suspicion_timeout, ..state };
            let daemons = self.daemons.iter_mut().flatten().filter(|daemon| daemon.is_confirmed);
            daemons.for_each(|daemon| daemon.identity.proposal.discard_previous_timeout(state));
            self.announce_settings(state);
        }
    }

    fn announce_settings(&mut self, state: SettingsState) {
        let previous_version = std::mem::replace(&mut self.settings.state, state).current.protocol_version;
        self.emit_cluster_item(ClusterItem::Settings(state), None);
        self.settings.changed_position = self.position;
        if previous_version != state.current.protocol_version {
            self.send_tail_peers(None);
            self.send_dense_prefixes(None);
        }
    }
}
