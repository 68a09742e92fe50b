//! Which daemons count for quorum, and changes of the host list. See `journal/host-list-changes.md`.

use serde::{Deserialize, Serialize};

use crate::Host;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::host_list::{HostList, HostListRecord};
use crate::format::item::{ClusterItem, HostListUsers, QuorumState};
use crate::sequencer::{Daemon, Sequencer};

/// Bounds of [`QuorumState::host_list_users`], which every daemon receives at each reload of any daemon.
const MAX_REPORTED_LIST_COUNT: usize = 4;
const MAX_REPORTED_NAME_COUNT: usize = 5;

/// The ring members that `hosts` does not list.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct NonVotingMembers {
    pub count: usize,
    /// The most that are consecutive in token order.
    pub max_run_length: usize,
}

impl Sequencer {
    /// A daemon that was admitted with another list can come from a generation that has adopted that list. It counts
    /// only once its proposal is ordered, which proves that this generation has a quorum without it, or if it has counted
    /// before a restart and has been in no other generation since.
    pub fn is_voter(&self, slot: Slot) -> bool {
        self.find_voting_daemon(slot).is_some_and(|daemon| daemon.is_configured)
    }

    /// Returns the daemon in `slot`, if it counts for every list that has its name.
    pub(in crate::sequencer) fn find_voting_daemon(&self, slot: Slot) -> Option<&Daemon> {
        self.find_daemon(slot).filter(|daemon| {
            daemon.is_confirmed
                && daemon.is_host_list_checked
                && self.continuity.covers_daemon(daemon)
                && self.is_responsive(slot)
        })
    }

    pub fn set_previous_hosts(&mut self, hosts: &[Host]) {
        let previous_hosts = HostList::new(hosts);
        self.previous_hosts = Some(previous_hosts).filter(|list| list.len() > 0 && list.digest != self.hosts.digest);
    }

    /// The length of the longest list under which this generation or a competing one can run.
    pub fn get_max_host_count(&self) -> usize {
        self.hosts.len().max(self.previous_hosts.as_ref().map_or(0, HostList::len))
    }

    /// Whether every host is a voter, and no earlier list matters.
    pub fn has_all_hosts(&self) -> bool {
        self.voter_count == self.hosts.len() && self.previous_hosts.is_none()
    }

    fn is_previous_voter(&self, previous_hosts: &HostList, slot: Slot) -> bool {
        self.find_voting_daemon(slot).is_some_and(|daemon| previous_hosts.contains(&daemon.identity.name))
    }

    /// Returns the index in `slots` up to which their daemons are a quorum.
    pub fn find_quorum_index(&self, mut slots: impl Iterator<Item = Slot>) -> Option<usize> {
        let (mut count, mut previous_count) = (0, 0);
        slots.position(|slot| {
            count += usize::from(self.is_voter(slot));
            let has_previous_majority = self.previous_hosts.as_ref().is_none_or(|hosts| {
                previous_count += usize::from(self.is_previous_voter(hosts, slot));
                hosts.is_majority(previous_count)
            });
            has_previous_majority && self.hosts.is_majority(count)
        })
    }

    pub(in crate::sequencer) fn record_new_voter(&mut self, slot: Slot, is_resumed: bool) {
        // A suspended daemon can resume within the wait, and a non-voter can count for `previous_hosts`.
        if self.get_daemon(slot).is_configured || self.previous_hosts.is_some() {
            self.effects.new_voters.push((slot, is_resumed));
        }
    }

    pub(in crate::sequencer) fn propose_hosts(&mut self, slot: Slot, record: HostListRecord) {
        let is_current = record.hosts.digest == self.hosts.digest;
        let daemon = self.get_daemon_mut(slot);
        daemon.identity.hosts_digest = record.hosts.digest;
        daemon.proposed_hosts = (!is_current).then_some(record);
        if !std::mem::replace(&mut daemon.is_host_list_checked, true) {
            self.record_new_voter(slot, false);
        }
        // This record was ordered under a lease, so a majority of the previous list has left every other generation.
        if self.previous_hosts.take().is_some() {
            self.emit_cluster_item(ClusterItem::Quorum(self.get_quorum_state()), None);
        }
        self.update_quorum();
    }

    fn iterate_voting_daemons(&self) -> impl Iterator<Item = &Daemon> {
        let responsive = self.iterate_daemons().filter(|&(slot, _)| self.is_responsive(slot));
        responsive.map(|(_, daemon)| daemon).filter(|daemon| daemon.is_confirmed)
    }

    /// Returns the host list that every active daemon has, if they are a majority of it as well as of the present one.
    /// The present list then has no quorum in any other generation, however many names differ.
    fn find_agreed_hosts(&self) -> Option<HostList> {
        let iterate_records = || self.iterate_voting_daemons().filter_map(|daemon| daemon.proposed_hosts.as_ref());
        let hosts = &iterate_records().next()?.hosts;
        if iterate_records().any(|record| record.is_deferred.0) && !iterate_records().any(|record| record.is_overdue.0)
        {
            return None;
        }
        let is_unanimous = self.iterate_voting_daemons().all(|daemon| daemon.identity.hosts_digest == hosts.digest);
        let is_listed =
            |daemon: &&Daemon| hosts.contains(&daemon.identity.name) && self.continuity.covers_daemon(daemon);
        let count_listed = || self.iterate_voting_daemons().filter(is_listed).count();
        (is_unanimous && hosts.is_majority(count_listed())).then(|| hosts.clone())
    }

    fn list_host_list_users(&self) -> Vec<HostListUsers> {
        let mut lists: Vec<HostListUsers> = Vec::new();
        if self.iterate_voting_daemons().all(|daemon| daemon.identity.hosts_digest == self.hosts.digest) {
            return lists;
        }
        for identity in self.iterate_voting_daemons().map(|daemon| &daemon.identity) {
            let hosts_digest = identity.hosts_digest;
            if lists.len() < MAX_REPORTED_LIST_COUNT && lists.iter().all(|users| users.hosts_digest != hosts_digest) {
                lists.push(HostListUsers { hosts_digest, daemon_count: 0, names: Vec::new() });
            }
            if let Some(users) = lists.iter_mut().find(|users| users.hosts_digest == hosts_digest) {
                users.daemon_count += 1;
                if users.names.len() < MAX_REPORTED_NAME_COUNT {
                    users.names.push(identity.name.clone());
                }
            }
        }
        lists
    }

    fn iterate_voters(&self) -> impl Iterator<Item = (Slot, &Daemon)> {
        self.iterate_daemons().filter(|&(slot, _)| self.is_voter(slot))
    }

    fn adopt_hosts(&mut self, hosts: HostList) {
        let previous_voters: DaemonSet = self.iterate_voters().map(|(slot, _)| slot).collect();
        for daemon in self.daemons.iter_mut().flatten() {
            daemon.is_configured = hosts.contains(&daemon.identity.name);
            daemon.identity.is_replica_eligible &= !daemon.is_configured;
            daemon.is_host_list_checked |= daemon.identity.hosts_digest == hosts.digest;
            daemon.proposed_hosts.take_if(|record| record.hosts.digest == hosts.digest);
        }
        let voters: Vec<_> = self.iterate_voters().map(|(slot, _)| slot).collect();
        self.voter_count = voters.len();
        let new_voters = voters.into_iter().filter(|&slot| !previous_voters.contains(slot));
        self.effects.new_voters.extend(new_voters.map(|slot| (slot, false)));
        self.emit_cluster_item(ClusterItem::Hosts(hosts.clone()), None);
        self.continuity.request_report(self.position);
        self.hosts = hosts;
        self.send_tail_peers(None);
    }

    fn count_non_voting_members(&self) -> NonVotingMembers {
        let is_non_voter =
            |&incarnation: &u64| self.find_slot(incarnation).is_some_and(|slot| !self.get_daemon(slot).is_configured);
        let flags: Vec<_> = self.ring_members.iter().map(is_non_voter).collect();
        // A run can continue from the last member to the first.
        let max_run_length = flags.repeat(2).split(|&is_non_voter| !is_non_voter).map(<[_]>::len).max().unwrap_or(0);
        NonVotingMembers { count: flags.iter().filter(|&&is_non_voter| is_non_voter).count(), max_run_length }
    }

    pub(in crate::sequencer) fn update_quorum(&mut self) {
        let previous_state = self.get_quorum_state();
        self.voter_count = self.iterate_voters().count();
        self.has_quorum =
            !self.continuity.is_lost && self.find_quorum_index(self.all_daemons.iterate_slots()).is_some();
        if self.has_quorum {
            self.continuity.record_quorum(self.position);
        }
        self.update_continuity_loss();
        if let Some(hosts) = self.find_agreed_hosts().filter(|_| self.has_quorum) {
            self.adopt_hosts(hosts);
        }
        self.emit_change_if_quorum_returned();
        self.refresh_holders();
        self.adopt_agreed_settings(false);
        self.update_max_lease();
        self.update_readiness();
        self.host_list_users = self.list_host_list_users();
        self.non_voting_members = self.count_non_voting_members();
        self.confirmation_rounds.is_needed = !self.is_commit_a_quorum();
        if self.get_quorum_state() != previous_state {
            self.emit_cluster_item(ClusterItem::Quorum(self.get_quorum_state()), None);
        }
    }

    pub(in crate::sequencer) fn get_quorum_state(&self) -> QuorumState {
        QuorumState {
            has_quorum: self.has_quorum,
            has_ended: self.continuity.is_lost,
            host_count: self.hosts.len(),
            hosts_digest: self.hosts.digest,
            is_joint: self.previous_hosts.is_some(),
            needs_confirmation_round: self.confirmation_rounds.is_needed,
            host_list_users: self.host_list_users.clone(),
        }
    }
}
