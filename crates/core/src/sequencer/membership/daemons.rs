//! The daemon table: admission, suspension, removal and acknowledgements.

use ordercast_wire::event::{Member, ViewCause};
use ordercast_wire::limits::{DAEMON_GROUP, MAX_DAEMON_COUNT, MAX_DAEMON_NAME_BYTES};
use serde::{Deserialize, Serialize};

use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::datagram::Identity;
use crate::format::host_list::HostListRecord;
use crate::format::item::{AdmissionState, ClusterItem};
use crate::format::record::{Attachment, StateChange};
use crate::format::restore_detection::Watermark;
use crate::format::status::{Event, RemovalReason, SuspensionReason};
use crate::format::timeouts::MAX_BACKOFF_FAILURE_COUNT;
use crate::sequencer::{Change, Feed, Sequencer};

#[derive(Serialize, Deserialize)]
pub(in crate::sequencer) struct Removal {
    name: String,
    failure_domain: String,
    pub(in crate::sequencer) position: u64,
    /// See [`Daemon::is_host_list_checked`].
    is_host_list_checked: bool,
    /// See [`Daemon::get_bound_connection_id`].
    bound_connection_id: Option<u64>,
}

pub(crate) struct Daemon {
    pub identity: Identity,
    /// The position of the daemon's first item.
    pub admitted_position: u64,
    /// Whether it has acknowledged an item. An incarnation acknowledges in one generation only, so only then does it
    /// count for quorum.
    pub is_confirmed: bool,
    pub is_configured: bool,
    /// Whether it has had the generation's host list, or the generation has ordered its proposal of another. It also
    /// inherits the value of its previous incarnation, if it has been in no other generation since.
    pub(in crate::sequencer) is_host_list_checked: bool,
    /// The removal that waits until this member has left the ring.
    pub pending_removal: Option<RemovalReason>,
    /// The incarnation and the slot of the replica that serves it. A replica serves itself.
    pub upstream: u64,
    pub upstream_slot: Slot,
    /// The first position of its present or last term as a replica.
    pub replica_position: u64,
    /// The position at which its last term ended.
    pub replica_end_position: Option<u64>,
    /// Present for a follower.
    pub feed: Option<Feed>,
    /// The feeders that it had at its last suspensions, the latest first. The link to such a feeder may be broken.
    pub(in crate::sequencer) failed_feeders: Vec<u64>,
    pub attachment_number: u64,
    /// Whether a failure caused the attachment, and may have affected this daemon too.
    pub is_suspect: bool,
    /// Suspensions and demotions, from which the backoffs derive.
    pub failure_count: u32,
    /// Whether its last suspension was for lateness or loss, and not for silence.
    pub was_late: bool,
    /// Acknowledgements while it was suspended. Each shows that it is catching up, or is current.
    pub ack_count: u64,
    pub next_origin_seq: u64,
    /// What that was after its last descriptor.
    pub descriptor_end_seq: u64,
    /// See [`Watermark`].
    pub origin_checksum: u32,
    pub consumed_position: u64,
    /// The fragments of a large record so far.
    pub(in crate::sequencer) partial_body: Vec<u8>,
    /// The `origin_seq` of the first of those, and the checksum before it.
    pub(in crate::sequencer) partial_start: Option<(u64, u32)>,
    /// The last host list that this daemon proposed, while the cluster uses another.
    pub(in crate::sequencer) proposed_hosts: Option<HostListRecord>,
    /// The value of its last [`RecordType::SendDelay`](crate::format::record::RecordType::SendDelay).
    pub(in crate::sequencer) send_delay_ms: u32,
}

impl Daemon {
    /// Returns the first id of its connections, if it has submitted a record. They all end with this incarnation then.
    fn get_bound_connection_id(&self) -> Option<u64> {
        (self.next_origin_seq != self.identity.first_origin_seq).then_some(self.identity.first_connection_id)
    }

    #[inline]
    pub fn update_watermark(&self, watermark: &mut Watermark) {
        watermark.raise_consumed_position(self.consumed_position);
        watermark.next_origin_seq = self.next_origin_seq.into();
        watermark.origin_checksum = self.origin_checksum.into();
    }
}

impl Sequencer {
    #[inline]
    pub fn find_slot(&self, incarnation: u64) -> Option<Slot> {
        self.slots_by_incarnation.get(&incarnation).copied()
    }

    pub fn find_daemon(&self, slot: Slot) -> Option<&Daemon> {
        self.daemons.get(usize::from(slot))?.as_ref()
    }

    pub fn get_daemon(&self, slot: Slot) -> &Daemon {
        self.find_daemon(slot).expect("the slot is occupied")
    }

    #[inline]
    pub(in crate::sequencer) fn get_daemon_mut(&mut self, slot: Slot) -> &mut Daemon {
        self.daemons[usize::from(slot)].as_mut().expect("the slot is occupied")
    }

    pub fn iterate_daemons(&self) -> impl Iterator<Item = (Slot, &Daemon)> {
        (0..).zip(&self.daemons).filter_map(|(slot, daemon)| Some((slot, daemon.as_ref()?)))
    }

    pub fn iterate_active_daemons(&self) -> impl Iterator<Item = (Slot, &Daemon)> {
        self.iterate_daemons().filter(|(slot, _)| !self.suspended_daemons.contains(*slot))
    }

    pub fn get_attachment(&self, slot: Slot) -> Attachment {
        Attachment { slot, number: self.get_daemon(slot).attachment_number }
    }

    pub fn is_current(&self, attachment: Attachment) -> bool {
        self.find_daemon(attachment.slot).is_some_and(|daemon| daemon.attachment_number == attachment.number)
    }

    /// Whether an admission would take effect now.
    ///
    /// The offer must be later than every admission and removal under that name. A delayed request of an earlier
    /// incarnation therefore neither admits it a second time nor evicts its successor.
    pub fn can_admit(&self, identity: &Identity) -> bool {
        let changed_position = match self.slots_by_name.get(&identity.name) {
            Some(&slot) => {
                let daemon = self.get_daemon(slot);
                // No other process evicts an active daemon.
                let is_same_process =
                    (daemon.identity.process_id, daemon.identity.address) == (identity.process_id, identity.address);
                if !is_same_process && !self.suspended_daemons.contains(slot) {
                    return false;
                }
                daemon.admitted_position
            }
            None if self.slots_by_name.len() >= MAX_DAEMON_COUNT => return false,
            None => {
                let removal = self.removals.iter().rfind(|removal| removal.name == identity.name);
                removal.map_or(self.forgotten_removal_position, |removal| removal.position)
            }
        };
        identity.offer_position >= changed_position
            && !self.stops.is_cluster_stopping()
            && identity.name.len() <= MAX_DAEMON_NAME_BYTES
            && identity.proposal.find_conflict(self.get_settings()).is_none()
            && self.find_slot(identity.incarnation).is_none()
    }

    pub(in crate::sequencer) fn admit_daemon(&mut self, mut identity: Identity) {
        if !self.can_admit(&identity) {
            return;
        }
        if let Some(&slot) = self.slots_by_name.get(&identity.name) {
            self.discard_stale_presence(slot, &mut identity);
            self.change_state(StateChange::Remove(RemovalReason::Restart), &DaemonSet::from_slot(slot));
        }
        let is_free = |&index: &usize| self.daemons[index].is_none() && !self.is_slot_departing(index as Slot);
        let index = (0..self.daemons.len()).find(is_free).unwrap_or_else(|| {
            self.daemons.push(None);
            self.acked_positions.push(u64::MAX);
            self.position_sums.push(0);
            self.daemons.len() - 1
        });
        let (slot, incarnation) = (index as Slot, identity.incarnation);
        let mut member = Vec::new();
        Member { connection_id: incarnation, is_suspended: false, name: &format!("@{}", identity.name) }
            .write(&mut member);
        self.slots_by_incarnation.insert(incarnation, slot);
        self.slots_by_name.insert(identity.name.clone(), slot);
        self.all_daemons.insert(slot);
        self.suspended_member_slots.remove(slot);
        // They can include items for the previous daemon in this slot.
        self.record_new_items();
        (self.acked_positions[index], self.position_sums[index]) = (self.position, 0);
        identity.presence_position = identity.presence_position.min(self.position + 1);
        self.continuity.record_admission(identity.presence_position, self.position + 1);
        let has_current_list = identity.hosts_digest == self.hosts.digest;
        let removal = self.removals.iter().rfind(|removal| removal.name == identity.name);
        // A retirement deletes the entry with the label, but the host can have a role until the cluster adopts the list.
        let inherited_label = removal
            .filter(|_| !identity.has_own_entry && self.hosts.contains(&identity.name))
            .map(|removal| removal.failure_domain.clone())
            .filter(|label| *label != identity.failure_domain);
        if let Some(label) = &inherited_label {
            identity.failure_domain.clone_from(label);
        }
        // Such a restart with another list is equivalent to a reload.
        let inherits_check = removal
            .is_some_and(|removal| removal.is_host_list_checked && identity.presence_position <= removal.position);
        let is_configured = self.hosts.contains(&identity.name);
        identity.is_replica_eligible &= !is_configured;
        self.daemons[index] = Some(Daemon {
            admitted_position: self.position + 1,
            is_confirmed: false,
            is_configured,
            is_host_list_checked: has_current_list || inherits_check,
            pending_removal: None,
            upstream: incarnation,
            upstream_slot: slot,
            replica_position: 0,
            replica_end_position: None,
            feed: None,
            failed_feeders: Vec::new(),
            attachment_number: 0,
            is_suspect: false,
            failure_count: 0,
            was_late: false,
            ack_count: 0,
            next_origin_seq: identity.first_origin_seq,
            descriptor_end_seq: 0,
            origin_checksum: 0,
            consumed_position: 0,
            partial_body: Vec::new(),
            partial_start: None,
            proposed_hosts: None,
            send_delay_ms: 0,
            identity,
        });
        self.attach_new_daemon(slot);
        self.begin_stream(slot);
        self.repeat_membership_change(slot);
        self.report_predecessor(slot);
        self.send_settings(slot);
        self.exchange_election_state(slot);
        if let Some(label) = inherited_label {
            self.emit_cluster_item(ClusterItem::InheritedFailureDomain(label), Some(slot));
        }
        if !has_current_list {
            self.emit_cluster_item(ClusterItem::Hosts(self.hosts.clone()), Some(slot));
        }
        self.emit_cluster_item(ClusterItem::Quorum(self.get_quorum_state()), Some(slot));
        self.emit_cluster_item(ClusterItem::Ring(self.ring.clone()), Some(slot));
        if !self.replicas.followers.is_empty() {
            self.emit_cluster_item(self.describe_followers(), Some(slot));
        }
        self.send_large_groups(slot);
        self.send_dense_prefixes(Some(slot));
        self.repeat_send_delays(slot);
        self.resend_safe_payloads(slot);
        self.record_tail_vote(slot);
        self.join_group(slot, incarnation, &member, DAEMON_GROUP);
        self.update_acked_floor();
    }

    /// Emits the first item of the daemon in `slot`.
    fn begin_stream(&mut self, slot: Slot) {
        let identity = &self.get_daemon(slot).identity;
        let state = AdmissionState { presence_position: identity.presence_position };
        // Only a process that was restored from a memory snapshot has the connection ids of an earlier incarnation, so it
        // must start again with others.
        if self.removals.iter().any(|removal| removal.bound_connection_id == Some(identity.first_connection_id)) {
            self.get_daemon_mut(slot).consumed_position = u64::MAX;
        }
        self.emit_cluster_item(ClusterItem::Admission(state), Some(slot));
    }

    pub(in crate::sequencer) fn record_acks(&mut self, positions: &[(Slot, u64, u64)]) {
        let (mut has_confirmation, mut has_catch_up) = (false, false);
        for &(slot, position, consumed_position) in positions {
            if self.suspended_daemons.contains(slot) && position >= self.acked_positions[usize::from(slot)] {
                self.get_daemon_mut(slot).ack_count += 1;
            }
            // An acknowledgement of the slot's previous daemon is below the present one's first position.
            if self
                .acked_positions
                .get(usize::from(slot))
                .is_some_and(|&acked| acked < position && position <= self.position)
            {
                has_catch_up |= self.depends_on_handover(slot);
                self.acked_positions[usize::from(slot)] = position;
                let daemon = self.get_daemon_mut(slot);
                daemon.consumed_position = daemon.consumed_position.max(consumed_position);
                if !std::mem::replace(&mut daemon.is_confirmed, true) {
                    has_confirmation = true;
                    self.record_new_voter(slot, false);
                }
            }
        }
        if has_catch_up {
            self.record_catch_up();
        }
        self.update_acked_floor();
        if self.extend_continuity() || has_confirmation {
            self.update_quorum();
        }
        self.report_witnessed_hosts();
    }

    fn update_acked_floor(&mut self) {
        self.acked_floor = if self.suspended_daemons.is_empty() {
            self.acked_positions.iter().fold(self.position, |floor, &position| floor.min(position))
        } else {
            let active = (0..).zip(&self.acked_positions).filter(|(slot, _)| !self.suspended_daemons.contains(*slot));
            active.fold(self.position, |floor, (_, &position)| floor.min(position))
        };
    }

    pub(in crate::sequencer) fn change_state(&mut self, change: StateChange, slots: &DaemonSet) {
        let cause = match change {
            StateChange::Suspend(_) => ViewCause::Suspended,
            StateChange::Resume => ViewCause::Resumed,
            StateChange::Remove(RemovalReason::GracefulStop) => ViewCause::DaemonStopped,
            StateChange::Remove(_) => ViewCause::DaemonFailed,
            StateChange::Demote(reason) => return self.demote_followers(slots, reason),
        };
        if let StateChange::Suspend(reason) = change {
            self.update_waiting_daemons(reason, slots);
        }
        let is_suspension = matches!(change, StateChange::Suspend(_));
        let slots: DaemonSet =
            slots.iterate_slots().filter(|&slot| !(is_suspension && self.suspended_daemons.contains(slot))).collect();
        let slots: DaemonSet = slots.iterate_slots().filter(|&slot| !self.defer_removal(change, slot)).collect();
        let mut events = Vec::new();
        for slot in slots.iterate_slots() {
            let daemon = self.get_daemon(slot).identity.name.clone();
            self.suspended_daemons.remove(slot);
            if is_suspension {
                self.record_feed_failure(slot);
            }
            self.remove_follower(slot);
            events.push(match change {
                StateChange::Suspend(reason) => {
                    self.suspended_daemons.insert(slot);
                    self.demote_daemon(slot, false);
                    self.get_daemon_mut(slot).was_late =
                        matches!(reason, SuspensionReason::Lagging | SuspensionReason::LargeDatagramsLost);
                    // A late daemon is often on time for a moment, so it starts with the longest backoff.
                    if reason == SuspensionReason::Lagging {
                        let daemon = self.get_daemon_mut(slot);
                        daemon.failure_count = daemon.failure_count.max(MAX_BACKOFF_FAILURE_COUNT);
                    }
                    Event::Suspension { daemon, reason }
                }
                StateChange::Resume => {
                    if !self.waiting_daemons.contains(slot) {
                        self.record_new_voter(slot, true);
                    }
                    self.waiting_daemons.remove(slot);
                    self.send_skipped_payloads(slot, None);
                    // No checksum of a frame shows a retained item that a corruption has removed from the stream.
                    self.emit_position_sum(slot);
                    Event::Resumption { daemon }
                }
                StateChange::Remove(reason) => {
                    self.all_daemons.remove(slot);
                    self.waiting_daemons.remove(slot);
                    Event::Removal { daemon, reason }
                }
                StateChange::Demote(_) => unreachable!("a demotion causes no view"),
            });
        }
        events.into_iter().for_each(|event| self.emit_cluster_item(ClusterItem::Event(event), None));
        if !slots.is_empty() {
            self.emit_membership_change();
        }
        if cause.is_removal() {
            self.remove_daemon_members(&slots, cause);
            self.connect_tail_peers(&slots);
            slots.iterate_slots().for_each(|slot| self.free_slot(slot));
        } else {
            self.change_member_states(&slots, is_suspension);
        }
        self.update_acked_floor();
        self.update_quorum();
        self.update_topology();
    }

    /// Returns whether `change` is a removal that waits until a planned reformation has taken `slot` off the ring, as a
    /// stop does. The removal of most members would end the generation. One that has restarted or diverged votes no more.
    fn defer_removal(&mut self, change: StateChange, slot: Slot) -> bool {
        let StateChange::Remove(reason) = change else { return false };
        let is_deferred = self.ring_members.contains(&self.get_daemon(slot).identity.incarnation)
            && !matches!(reason, RemovalReason::Restart | RemovalReason::Diverged);
        if is_deferred {
            let daemon = self.get_daemon_mut(slot);
            daemon.pending_removal.get_or_insert(reason);
        }
        is_deferred
    }

    pub(in crate::sequencer) fn demote_daemon(&mut self, slot: Slot, is_slow: bool) {
        self.get_daemon_mut(slot).failure_count += 1;
        self.effects.changes.push(Change::Demoted { slot, is_slow });
    }

    /// Halves the `failure_count` of each active daemon.
    pub(in crate::sequencer) fn decay_failure_counts(&mut self) {
        for slot in Vec::from_iter(self.iterate_active_daemons().map(|(slot, _)| slot)) {
            self.get_daemon_mut(slot).failure_count /= 2;
        }
    }

    fn free_slot(&mut self, slot: Slot) {
        let Some(daemon) = self.daemons[usize::from(slot)].take() else { return };
        let bound_connection_id = daemon.get_bound_connection_id();
        let Identity { name, incarnation, address, failure_domain, .. } = daemon.identity;
        self.slots_by_incarnation.remove(&incarnation);
        self.slots_by_name.remove(&name);
        self.acked_positions[usize::from(slot)] = u64::MAX;
        self.safe.discard_origin(slot, incarnation);
        self.stops.remove_slot(slot);
        self.remove_replica(slot, incarnation);
        // A former replica has links too.
        if daemon.replica_position > 0 {
            self.effects.changes.push(Change::ReplicasChanged);
        }
        self.removals.push_back(Removal {
            name,
            failure_domain,
            position: self.position,
            bound_connection_id,
            is_host_list_checked: daemon.is_host_list_checked,
        });
        if self.removals.len() > MAX_DAEMON_COUNT {
            self.forgotten_removal_position = self.removals.pop_front().map_or(0, |removal| removal.position);
        }
        self.effects.changes.push(Change::Removed { slot, incarnation, address });
    }
}
