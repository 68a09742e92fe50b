//! Submits a connection's [`ConnectionRecord`]s, and reports the outcome of its predecessor.
//!
//! A record that completes no request of the client has the cost 0, and the client sees no confirmation of it.

use hashbrown::{HashMap, HashSet};
use ordercast_wire::limits::DIRECT_ADDRESS_PREFIX;
use ordercast_wire::predecessor::{Outcome, Predecessor};
use ordercast_wire::request::Request;
use ordercast_wire::session::JoinRefusal;
use ordercast_wire::subscription::{Prefix, Start, Target};

use super::{ClientTable, OrderedRequest, RequestHeader};
use crate::clients::delivery::Delivery;
use crate::clients::subscribers::{EndedTargets, LeavingMember, Replay};
use crate::format::connection_record::{
    ConnectionRecord, MAX_PREFIXES_PER_CONNECTION, MAX_TARGETS_PER_RECORD, OwnedTarget, RequestCounts,
};
use crate::format::datagram::append_encoded;
use crate::format::record::RecordType;
use crate::{ClientKey, Config, Output, ResumptionFailure};

/// A violation of the client protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResumptionError {
    #[error("a SUBSCRIBE with a start in the past, or with leaves, follows another JOIN or SUBSCRIBE")]
    LateReplay,
    #[error("a PREDECESSOR precedes the OUTCOME of the previous one")]
    PendingQuery,
}

/// What a connection awaits from the sequencer's table of outcomes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum OutcomeState {
    #[default]
    Idle,
    Registering,
    Querying,
    /// The outcome waits for the same conditions as the confirmation of a safe message.
    Withheld(Outcome),
}

impl OutcomeState {
    /// Confirms a request with `cost_bytes` to `client`, or with 0, delivers the withheld outcome.
    #[inline]
    pub(super) fn deliver_confirmation(&mut self, output: &mut dyn Output, client: ClientKey, cost_bytes: u32) {
        if cost_bytes > 0 {
            output.confirm_request(client, cost_bytes as usize);
        } else if let Self::Withheld(outcome) = std::mem::take(self) {
            if outcome == Outcome::Unknown {
                output.report_resumption_failure(client, ResumptionFailure::UnknownOutcome);
            }
            let mut frame = Vec::new();
            outcome.write(&mut frame);
            output.deliver_frame(client, &frame);
        }
    }
}

pub(super) fn encode_record(record: &ConnectionRecord) -> Vec<u8> {
    let mut body = Vec::new();
    append_encoded(&mut body, record);
    body
}

impl ClientTable {
    pub(super) fn find_connection_id(&self, client: ClientKey) -> Option<u64> {
        *self.ids_by_client.get(client)?
    }

    pub(super) fn build_header(&self, cost_bytes: usize) -> RequestHeader {
        RequestHeader::new(RecordType::Connection, cost_bytes, self.caller_time)
    }

    pub(super) fn count_record(&mut self, connection_id: u64, header: RequestHeader) {
        let connection = self.connections.get_mut(&connection_id).expect("the connection is open");
        self.sender_count += usize::from(!connection.has_unordered_requests());
        connection.has_submitted = true;
        self.add_pending_request(header.cost_bytes as usize);
    }

    /// The record passes the connection's held requests.
    fn submit_query(&mut self, connection_id: u64, record: &ConnectionRecord) {
        let header = self.build_header(0);
        self.count_record(connection_id, header);
        let connection = self.connections.get_mut(&connection_id).expect("the connection is open");
        connection.submit_record(&mut self.origin, header, [&encode_record(record), &[], &[]]);
    }

    fn queue_record(&mut self, connection_id: u64, header: RequestHeader, record: &ConnectionRecord) {
        self.queue_parts(connection_id, header, [&encode_record(record), &[], &[]]);
    }

    fn queue_parts(&mut self, connection_id: u64, header: RequestHeader, parts: [&[u8]; 3]) {
        self.count_record(connection_id, header);
        let connection = self.connections.get_mut(&connection_id).expect("the connection is open");
        connection.queue_request(&mut self.origin, &mut self.windows, connection_id, header, parts);
    }

    /// See [`Node::register_client`](crate::Node::register_client).
    pub fn register_client(&mut self, client: ClientKey, uid: u32) {
        let Some(connection_id) = self.find_connection_id(client) else { return };
        self.submit_query(connection_id, &ConnectionRecord::Register { uid });
        self.connections.entry(connection_id).and_modify(|each| each.outcome_state = OutcomeState::Registering);
    }

    pub fn query_outcome(&mut self, client: ClientKey, predecessor: Predecessor) -> Result<(), ResumptionError> {
        let Some(own_id) = self.find_connection_id(client) else { return Ok(()) };
        let state = &mut self.connections.get_mut(&own_id).expect("the connection is open").outcome_state;
        if *state != OutcomeState::Idle {
            return Err(ResumptionError::PendingQuery);
        }
        *state = OutcomeState::Querying;
        let Predecessor { generation, connection_id } = predecessor;
        self.submit_query(own_id, &ConnectionRecord::QueryOutcome { generation, connection_id });
        Ok(())
    }

    /// Handles the answer to that. A stop does not wait for it: the client asks again on its next connection.
    pub fn withhold_outcome(&mut self, output: &mut dyn Output, connection_id: u64, counts: Option<RequestCounts>) {
        let Some(connection) = self.connections.get_mut(&connection_id).filter(|_| !self.is_stopping) else { return };
        connection.outcome_state = OutcomeState::Withheld(match counts {
            Some(RequestCounts { request_count, denied_send_count }) => {
                Outcome::Known { request_count, denied_send_count }
            }
            None => Outcome::Unknown,
        });
        let (position, needs_round) = (self.position, self.needs_confirmation_round);
        self.is_round_awaited |= needs_round;
        let request = OrderedRequest { position, connection_id, cost_bytes: 0, is_safe: true, needs_round };
        self.begin_confirmation(output, request);
    }

    pub fn submit_refusal(&mut self, client: ClientKey, cost_bytes: usize, is_denied_send: bool) {
        let Some(connection_id) = self.find_connection_id(client) else { return };
        self.queue_record(connection_id, self.build_header(cost_bytes), &ConnectionRecord::Refusal { is_denied_send });
    }

    /// Causes an item for this daemon, whose position exceeds that of every event that any client has received so far.
    /// During a stop it has no effect, and returns false.
    pub fn query_position(&mut self, client: ClientKey) -> bool {
        let Some(connection_id) = self.find_connection_id(client).filter(|_| !self.is_stopping) else { return false };
        self.submit_query(connection_id, &ConnectionRecord::QueryPosition);
        true
    }

    /// Whether a record of the connection is submitted and has no position yet.
    pub fn has_submitted_records(&self, client: ClientKey) -> bool {
        self.find_connection_id(client).is_some_and(|id| !self.connections[&id].submitted.is_empty())
    }

    /// See [`Node::has_pending_requests`](crate::Node::has_pending_requests).
    pub fn has_pending_requests(&self) -> bool {
        let is_request = |header: &RequestHeader| header.cost_bytes > 0 && header.record_type != RecordType::Disconnect;
        self.pending_request_count > 0
            && self.connections.values().any(|connection| {
                (!connection.held.is_empty() && !connection.is_join_deferred)
                    || connection.submitted.iter().any(|(_, header)| is_request(header))
            })
    }

    /// Counts those of [`Self::count_unconfirmed_requests`] that complete no request of a client.
    pub(super) fn count_costless_records(&self) -> usize {
        let headers = self.connections.values().flat_map(|connection| {
            connection
                .submitted
                .iter()
                .map(|(_, header)| header)
                .chain(connection.held.iter().map(|(header, _)| header))
        });
        let costs = headers
            .map(|header| if header.is_partial { 0 } else { header.cost_bytes })
            .chain(self.round_requests.iter().map(|each| each.cost_bytes));
        let costs = costs.chain(self.withheld_confirmations.iter().map(|&(_, _, cost_bytes)| cost_bytes));
        costs.filter(|&cost_bytes| cost_bytes == 0).count()
    }

    /// The sequencer remembers the position of any `leave_id`.
    pub fn unsubscribe_prefix(&mut self, client: ClientKey, prefix: Prefix, leave_id: Option<u64>, cost_bytes: usize) {
        let Some(connection_id) = self.find_connection_id(client) else { return };
        let record = match leave_id {
            Some(leave_id) => ConnectionRecord::TrackedUnsubscribe { prefix: prefix.into(), leave_id },
            None => ConnectionRecord::Unsubscribe(prefix.into()),
        };
        self.queue_record(connection_id, self.build_header(cost_bytes), &record);
    }

    /// Like [`Self::unsubscribe_prefix`], for a `group` of at most 255 bytes.
    pub fn leave_group(&mut self, client: ClientKey, group: &str, leave_id: Option<u64>, cost_bytes: usize) {
        let Some(connection_id) = self.find_connection_id(client) else { return };
        let connection = self.connections.get_mut(&connection_id).expect("the connection is open");
        let changes = connection.changes.get_or_insert_default();
        let header = RequestHeader {
            change_count: 1,
            charge: self.windows.groups.compute_charge(
                Request::Leave(group),
                connection_id,
                changes.count_changes(),
                None,
            ),
            ..RequestHeader::new(RecordType::Leave, cost_bytes, self.caller_time)
        };
        changes.add_change(group, false);
        let (name_length, suffix) = ([group.len() as u8], leave_id.map(u64::to_le_bytes));
        self.queue_parts(connection_id, header, [&name_length, group.as_bytes(), suffix.as_slice().as_flattened()]);
    }

    /// Handles a [`ConnectionItem::EndedTargets`](crate::format::connection_record::ConnectionItem::EndedTargets).
    pub fn end_targets(
        &mut self,
        output: &mut dyn Output,
        client: ClientKey,
        generation: u64,
        end_positions: Vec<(OwnedTarget, u64)>,
    ) {
        let Some(connection_id) = self.find_connection_id(client) else { return };
        let member = LeavingMember { generation, member: self.connections[&connection_id].member.to_vec() };
        match self.subscribers.find_ended_targets(client) {
            Some(ended_targets) => ended_targets.add_leaves(member, end_positions),
            None => end_positions.iter().for_each(|(target, position)| {
                self.subscribers.deliver_event(output, client, &member.encode_leave_event(target, *position))
            }),
        }
    }

    /// See [`Node::resubscribe_targets`](crate::Node::resubscribe_targets), and [`ConnectionRecord::Resubscribe`] for `leave_ids`.
    pub fn subscribe_targets<'a>(
        &mut self,
        (config, delivery): (&Config, Option<&Delivery>),
        client: ClientKey,
        (start, targets): (Start, &[Target<'a>]),
        leave_ids: &HashMap<Target<'a>, Option<u64>>,
        cost_bytes: usize,
    ) -> Result<Vec<(Target<'a>, JoinRefusal)>, ResumptionError> {
        let Some(connection_id) = self.find_connection_id(client) else { return Ok(Vec::new()) };
        let connection = self.connections.get_mut(&connection_id).expect("the connection is open");
        if std::mem::replace(&mut connection.has_joined, true) && (start != Start::Now || !leave_ids.is_empty()) {
            return Err(ResumptionError::LateReplay);
        }
        // A request can have 200,000 targets, so no table grows in steps.
        let (mut accepted_targets, mut refusals) = (Vec::with_capacity(targets.len()), Vec::new());
        let mut new_join_counts = vec![0; targets.len() / MAX_TARGETS_PER_RECORD + 1];
        let membership_count = delivery.map_or(0, |delivery| delivery.groups.membership_count);
        let (mut seen_targets, mut prefix_count) = (HashSet::with_capacity(targets.len()), 0);
        for (index, &target) in targets.iter().enumerate().filter(|&(_, target)| seen_targets.insert(target)) {
            let is_at_limit = membership_count + self.pending_join_count >= config.tuning.max_membership_count;
            match target {
                Target::Group(group) if group.starts_with(DIRECT_ADDRESS_PREFIX) => {
                    refusals.push((target, JoinRefusal::InvalidGroupName))
                }
                Target::Group(group) if !is_at_limit || connection.is_joined(connection_id, group, delivery) => {
                    let changes = connection.changes.get_or_insert_default();
                    changes.reserve_changes(targets.len() - index);
                    let outcome = changes.add_change(group, true);
                    let has_member =
                        || delivery.is_some_and(|delivery| delivery.groups.has_member(group, connection_id));
                    if !outcome.unwrap_or_else(has_member) {
                        self.pending_join_count += 1;
                        new_join_counts[accepted_targets.len() / MAX_TARGETS_PER_RECORD] += 1;
                    }
                    accepted_targets.push(target);
                }
                Target::Prefix(_) if prefix_count < MAX_PREFIXES_PER_CONNECTION => {
                    prefix_count += 1;
                    accepted_targets.push(target);
                }
                _ => refusals.push((target, JoinRefusal::MembershipLimit)),
            }
        }
        // A stop does not wait for a replay, and a replay waits for the positions of the leaves.
        let awaits_replay = start != Start::Now && !self.is_stopping && leave_ids.is_empty();
        connection.is_join_deferred |= awaits_replay;
        let recipient = (connection_id, connection.receives_own_messages);
        let replay = (start != Start::Now).then(|| {
            let ended_targets = (!leave_ids.is_empty()).then(|| EndedTargets::new(&accepted_targets));
            Replay::new(client, start, &accepted_targets, recipient, ended_targets)
        });
        self.subscribers.add_subscriber(client, replay);
        let record_count = accepted_targets.len().div_ceil(MAX_TARGETS_PER_RECORD).max(1);
        let (mut chunks, mut remaining_bytes) = (accepted_targets.chunks(MAX_TARGETS_PER_RECORD), cost_bytes);
        for (index, &new_join_count) in new_join_counts[..record_count].iter().enumerate() {
            let is_last_record = index + 1 == record_count;
            let (mut groups, mut prefixes, mut leaves) = (Vec::new(), Vec::new(), Vec::new());
            let chunk = chunks.next().unwrap_or_default();
            for &target in chunk {
                match leave_ids.get(&target) {
                    Some(&leave_id) => leaves.push((target.into(), leave_id)),
                    None => OwnedTarget::from(target).add_to_lists(&mut groups, &mut prefixes),
                }
            }
            let group_count = chunk.iter().filter(|target| matches!(target, Target::Group(_))).count();
            let part_bytes = match is_last_record {
                true => remaining_bytes,
                false => cost_bytes * group_count / accepted_targets.len(),
            };
            remaining_bytes -= part_bytes;
            let header = RequestHeader {
                change_count: group_count as u16,
                new_join_count,
                awaits_replay,
                is_partial: !is_last_record,
                charge: self.windows.groups.compute_subscription_charge(chunk.len()),
                ..self.build_header(part_bytes)
            };
            let limit_bytes = config.tuning.max_group_table_bytes;
            let record = if leaves.is_empty() {
                ConnectionRecord::Subscribe { groups, prefixes, limit_bytes, is_last_record }
            } else {
                self.subscribers.find_ended_targets(client).into_iter().for_each(EndedTargets::await_item);
                ConnectionRecord::Resubscribe { groups, prefixes, leaves, limit_bytes, is_last_record }
            };
            self.queue_record(connection_id, header, &record);
        }
        Ok(refusals)
    }

    /// Whether requests of the client wait behind its deferred SUBSCRIBE.
    pub fn has_requests_behind_join(&self, client: ClientKey) -> bool {
        let connection = self.find_connection_id(client).map(|id| &self.connections[&id]);
        connection.and_then(|each| each.held.back()).is_some_and(|(header, _)| !header.awaits_replay)
    }

    /// Submits the SUBSCRIBE that has waited for its replay, if there is one, and the requests behind it.
    pub fn submit_deferred_join(&mut self, client: ClientKey) {
        let Some(connection_id) = self.find_connection_id(client) else { return };
        let connection = self.connections.get_mut(&connection_id).expect("the connection is open");
        // An earlier held request waits for a window, which resumes the connection.
        if std::mem::take(&mut connection.is_join_deferred)
            && connection.held.front().is_some_and(|(header, _)| header.awaits_replay)
        {
            self.submit_held_requests(connection_id);
        }
    }

    /// From now on, only accepted requests become records.
    pub fn begin_stop(&mut self) {
        self.is_stopping = true;
        (0..self.ids_by_client.len()).for_each(|client| self.submit_deferred_join(client));
    }
}
