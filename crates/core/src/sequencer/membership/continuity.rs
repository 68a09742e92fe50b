//! Proves that no other generation has ordered since this one first had a quorum.
//!
//! Another generation orders only after a majority of the hosts has been in it at one time. A daemon is in no other
//! generation from its `presence_position` until it consumes an item. So while such intervals of a majority overlap
//! without a gap, no majority was outside, even of a list that differs by one name. A daemon counts for quorum only once the
//! proof has reached its own interval. That interval continues across a restart if the process inherits a [`GenerationRecord`](crate::GenerationRecord).

use serde::{Deserialize, Serialize};

use crate::base::daemon_set::Slot;
use crate::format::datagram::Identity;
use crate::format::host_list::HostList;
use crate::format::item::ClusterItem;
use crate::sequencer::{Daemon, Sequencer};

/// The first protocol version in which an admission compares the record with that of the previous incarnation.
const STALE_RECORD_VERSION: u8 = 9;

#[derive(Default, Serialize, Deserialize)]
pub(in crate::sequencer) struct Continuity {
    /// No majority has been outside this generation up to this position. It is `None` before the first quorum, when no
    /// connection is bound to the generation.
    proven_position: Option<u64>,
    /// The highest `presence_position` of any admitted daemon.
    required_position: u64,
    /// Whether the generation has ended: by a record, or because the proof does not cover half of the hosts, so that too
    /// few witnesses remain.
    pub is_lost: bool,
    /// A [`ClusterItem::WitnessedHosts`] is due once every active daemon has consumed this position.
    report_position: Option<u64>,
}

impl Continuity {
    #[inline]
    pub fn covers_daemon(&self, daemon: &Daemon) -> bool {
        self.proven_position.is_none_or(|position| daemon.identity.presence_position <= position)
    }

    pub fn record_admission(&mut self, presence_position: u64, admitted_position: u64) {
        self.required_position = self.required_position.max(presence_position);
        self.request_report(admitted_position);
    }

    pub fn record_quorum(&mut self, position: u64) {
        if self.proven_position.is_none() {
            self.proven_position = Some(position);
            self.request_report(position + 1);
        }
    }

    /// Every daemon must get an item at or after `position`.
    pub fn request_report(&mut self, position: u64) {
        self.report_position = Some(position);
    }
}

impl Sequencer {
    /// A record from before the interval of the incarnation in `previous_slot` is from another machine, so it says nothing
    /// about that incarnation's later generations. The position 0 stands for the proof of a replaced generation instead.
    pub(in crate::sequencer) fn discard_stale_presence(&self, previous_slot: Slot, identity: &mut Identity) {
        if self.get_settings().protocol_version >= STALE_RECORD_VERSION
            && (1..self.get_daemon(previous_slot).identity.presence_position).contains(&identity.presence_position)
        {
            identity.presence_position = u64::MAX;
        }
    }

    /// Returns the last position that a majority of `hosts` has consumed, as daemons that the proof covers.
    fn find_witnessed_position(&self, hosts: &HostList) -> Option<u64> {
        let witnesses = self.iterate_daemons().map(|(_, daemon)| daemon).filter(|daemon| {
            // A higher position marks an incarnation that is behind its own past.
            daemon.consumed_position <= self.position
                && self.continuity.covers_daemon(daemon)
                && hosts.contains(&daemon.identity.name)
        });
        let mut positions = Vec::from_iter(witnesses.map(|daemon| daemon.consumed_position));
        let index = positions.len().checked_sub(hosts.len() / 2 + 1)?;
        Some(*positions.select_nth_unstable(index).1)
    }

    /// Follows acknowledgements, and returns whether the proof covers a further daemon. Every daemon has an item for each
    /// admission, so the proof needs no traffic.
    pub(in crate::sequencer) fn extend_continuity(&mut self) -> bool {
        let Some(start_position) = self.continuity.proven_position else { return false };
        let mut end_position = start_position;
        while end_position < self.continuity.required_position && !self.continuity.is_lost {
            let lists = std::iter::once(&self.hosts).chain(&self.previous_hosts);
            let position = lists.map(|hosts| self.find_witnessed_position(hosts)).min().flatten();
            let Some(position) = position.filter(|&position| position > end_position) else { break };
            (self.continuity.proven_position, end_position) = (Some(position), position);
        }
        let is_added =
            |daemon: &Daemon| (start_position + 1..=end_position).contains(&daemon.identity.presence_position);
        end_position > start_position && self.iterate_daemons().any(|(_, daemon)| is_added(daemon))
    }

    /// Tells the active daemons that they all were in this generation at `report_position`, once each has shown that.
    pub(in crate::sequencer) fn report_witnessed_hosts(&mut self) {
        let Some(position) = self.continuity.report_position.filter(|&position| position <= self.acked_floor) else {
            return;
        };
        let is_witness = |daemon: &Daemon| {
            (position..=self.position).contains(&daemon.consumed_position) && self.continuity.covers_daemon(daemon)
        };
        let iterate_slots = || self.iterate_active_daemons().map(|(slot, _)| slot);
        if !self.iterate_active_daemons().all(|(_, daemon)| is_witness(daemon))
            || self.find_quorum_index(iterate_slots()).is_none()
        {
            return;
        }
        let indexes = iterate_slots().filter_map(|slot| self.hosts.find_index(&self.get_daemon(slot).identity.name));
        self.emit_cluster_item_to(ClusterItem::WitnessedHosts(indexes.collect()), iterate_slots().collect());
        self.continuity.report_position = None;
    }

    pub(in crate::sequencer) fn update_continuity_loss(&mut self) {
        let is_uncovered = |daemon: &Daemon| daemon.is_configured && !self.continuity.covers_daemon(daemon);
        let uncovered_count = self.iterate_daemons().filter(|(_, daemon)| is_uncovered(daemon)).count();
        self.continuity.is_lost |= !self.hosts.is_majority(self.hosts.len().saturating_sub(uncovered_count));
    }

    pub(in crate::sequencer) fn end_generation(&mut self) {
        if !std::mem::replace(&mut self.continuity.is_lost, true) {
            self.has_quorum = false;
            self.emit_cluster_item(ClusterItem::Quorum(self.get_quorum_state()), None);
            self.update_quorum();
        }
    }
}
