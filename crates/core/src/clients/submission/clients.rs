//! The local connections and their unordered requests.

mod connection_records;
mod passed_join;
mod pending_recipients;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hashbrown::HashMap;
use ordercast_wire::event::{Member, NoticeReason, ViewCause};
use ordercast_wire::limits::{DIRECT_ADDRESS_PREFIX, MAX_GROUP_NAME_BYTES};
use ordercast_wire::request::{Request, Service};
use ordercast_wire::session::{JoinRefusal, write_join_refusal};
use smallvec::SmallVec;

use super::change_window::ChangeWindow;
use super::delay_reporter::DelayReporter;
use super::fair_share::{SendBufferUsage, compute_fair_share};
use super::group_windows::{Charge, GroupWindows};
use super::origin::Origin;
use super::pending_changes::PendingChanges;
use super::prefix_pacer::{PrefixPacer, estimate_prefix_time_us};
use super::send_buffer_limit::SendBufferLimit;
use super::work_window::{WorkWindow, estimate_work};
use crate::clients::delivery::{Delivery, Traffic};
use crate::clients::subscribers::Subscribers;
use crate::clients::tail::Tail;
use crate::format::membership_cost::DEFAULT_GROUP_TABLE_BYTES;
use crate::format::message_checksum::compute_message_checksum;
use crate::format::record::{MAX_DISCONNECT_COUNT, RecordType, encode_disconnects};
use crate::transport::context::Context;
use crate::{ClientKey, Config, Output, Time};
use connection_records::OutcomeState;
pub use connection_records::ResumptionError;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConnectError {
    #[error("an open connection has this client name")]
    NameInUse,
    /// Retry after a later `poll_output`.
    #[error("the disconnect of the previous connection with this client name is not yet ordered")]
    NameNotReleased,
    #[error("the daemon is stopping")]
    Stopping,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum JoinError {
    #[error("the daemon's clients have max_membership_count = {0} group memberships")]
    MembershipLimit(usize),
    #[error("a group name is not empty and does not start with '@'")]
    InvalidGroupName,
}

/// What a disconnect counts against the send buffer.
const DISCONNECT_COST_BYTES: usize = 256;
/// Up to this many unordered changes of an established connection do not wait for other connections.
const MAX_EXEMPT_CHANGE_COUNT: u32 = 4;

#[derive(Clone, Copy)]
struct RequestHeader {
    record_type: RecordType,
    is_safe: bool,
    /// Whether it is a part of a SUBSCRIBE with a start in the past.
    awaits_replay: bool,
    /// Whether a later record completes its SUBSCRIBE. Its part of the cost leaves the send buffer without a confirmation.
    is_partial: bool,
    /// The groups that it joins, or 1 for a leave.
    change_count: u16,
    /// Those of them that count toward the [`ChangeWindow`].
    limited_count: u16,
    /// Its part of [`ClientTable::pending_join_count`].
    new_join_count: u16,
    cost_bytes: u32,
    charge: Option<Charge>,
    /// See [`estimate_work`].
    work: u32,
    /// See [`estimate_prefix_time_us`].
    prefix_time_us: u32,
    /// [`ClientTable::caller_time`] at the submission.
    submitted_at: Time,
}

impl RequestHeader {
    #[inline]
    fn new(record_type: RecordType, cost_bytes: usize, submitted_at: Time) -> Self {
        let (cost_bytes, is_safe, awaits_replay) = (cost_bytes as u32, false, false);
        let (change_count, limited_count) = (0, 0);
        Self {
            record_type,
            is_safe,
            awaits_replay,
            is_partial: false,
            change_count,
            limited_count,
            new_join_count: 0,
            cost_bytes,
            charge: None,
            work: 0,
            prefix_time_us: 0,
            submitted_at,
        }
    }
}

/// A request that has a position, and that its client does not yet know of.
struct OrderedRequest {
    position: u64,
    connection_id: u64,
    cost_bytes: u32,
    is_safe: bool,
    needs_round: bool,
}

/// Exists until the connection's disconnect has a position, and it has left its last group.
pub(crate) struct Connection {
    /// `None` after the disconnect.
    pub client: Option<ClientKey>,
    pub receives_own_messages: bool,
    /// The encoded [`Member`], with which each of its requests' records starts.
    member: SmallVec<[u8; 48]>,
    /// The unordered requests that are records, each with its `origin_seq`.
    submitted: VecDeque<(u64, RequestHeader)>,
    /// The later ones, each with the rest of its body. The first waits for a replay, `work_window` or its group's window.
    held: VecDeque<(RequestHeader, Box<[u8]>)>,
    work_window: WorkWindow,
    prefix_pacer: PrefixPacer,
    /// Present while the first of `held` waits for `work_window` or `prefix_pacer`.
    paced_until: Option<Time>,
    name: Box<str>,
    /// Present while it has unordered joins or leaves.
    changes: Option<Box<PendingChanges>>,
    /// Its unordered safe messages. The sequencer holds its later requests until their release.
    safe_message_count: u32,
    /// Its elements of [`ClientTable::withheld_confirmations`].
    withheld_count: usize,
    has_submitted: bool,
    /// Whether it has requested a join or a subscription.
    has_joined: bool,
    /// Whether one of its requests has been ordered while no change remained. A new client's first joins precede that.
    is_established: bool,
    /// Whether the requests with `awaits_replay` still wait.
    is_join_deferred: bool,
    /// How many of those have no position yet, if [sends have passed them](passed_join).
    passed_record_count: u32,
    /// The cost of its ordered records with `is_partial`, until their request is complete.
    partial_cost_bytes: u32,
    outcome_state: OutcomeState,
    /// Whether it is still in groups after its disconnect.
    is_departing: bool,
    disconnect_cause: Option<ViewCause>,
}

impl Connection {
    pub fn get_daemon_name(&self) -> &[u8] {
        &self.member[Member::FIXED_BYTES + self.name.len() + 1..]
    }

    fn is_joined(&self, connection_id: u64, group: &str, delivery: Option<&Delivery>) -> bool {
        (self.changes.as_ref().and_then(|changes| changes.find_outcome(group)))
            .unwrap_or_else(|| delivery.is_some_and(|delivery| delivery.groups.has_member(group, connection_id)))
    }

    #[inline]
    fn submit_record(&mut self, origin: &mut Origin, header: RequestHeader, [first, second, third]: [&[u8]; 3]) {
        let origin_seq = origin.push_record(header.record_type, &[&self.member, first, second, third]);
        self.submitted.push_back((origin_seq, header));
    }

    #[inline]
    fn queue_request(
        &mut self,
        origin: &mut Origin,
        windows: &mut SharedWindows,
        connection_id: u64,
        mut header: RequestHeader,
        parts: [&[u8]; 3],
    ) {
        let max_exempt_count = if self.is_established { MAX_EXEMPT_CHANGE_COUNT } else { 0 };
        // A change behind a safe message would keep the window from the other connections while a daemon is silent.
        if self.safe_message_count == 0
            && self.changes.as_ref().is_some_and(|changes| changes.count_changes() > max_exempt_count)
        {
            header.limited_count = header.change_count;
        }
        self.safe_message_count += u32::from(header.is_safe);
        if self.safe_message_count > 0 {
            header.charge = header.charge.map(Charge::select_safe_window);
        }
        if self.held.is_empty() && self.admit_request(windows, connection_id, header) {
            self.submit_record(origin, header, parts);
        } else {
            self.held.push_back((header, parts.concat().into()));
        }
    }

    /// Returns whether all windows admit the next request. If not, one of them later resumes the connection.
    #[inline]
    fn admit_request(&mut self, windows: &mut SharedWindows, connection_id: u64, header: RequestHeader) -> bool {
        if header.awaits_replay && self.is_join_deferred {
            self.paced_until = None;
            return false;
        }
        self.paced_until = (self.work_window.find_admission_time(windows.now, header.work))
            .max(self.prefix_pacer.find_admission_time(windows.now, header.prefix_time_us));
        if let Some(time) = self.paced_until {
            windows.paced_connections.insert((time, connection_id));
        }
        let is_admitted = self.paced_until.is_none()
            && windows.changes.check_space(header.limited_count.into(), connection_id)
            && windows.groups.admit_request(header.charge, connection_id);
        if is_admitted {
            windows.changes.add_changes(header.limited_count.into());
            self.work_window.add_request(windows.now, header.work);
            self.prefix_pacer.add_request(windows.now, header.prefix_time_us);
        }
        is_admitted
    }

    fn has_unordered_requests(&self) -> bool {
        !self.submitted.is_empty() || !self.held.is_empty()
    }
}

/// No limit counts unused capacity, so a connection must not keep that of a past burst.
#[inline]
fn shrink_if_sparse<T>(queue: &mut VecDeque<T>) {
    const RETAINED_COUNT: usize = 128;
    if queue.capacity() > RETAINED_COUNT && queue.len() < queue.capacity() / 8 {
        queue.shrink_to(RETAINED_COUNT.max(2 * queue.len()));
    }
}

/// The state that decides, with each connection's [`WorkWindow`], which requests are held.
#[derive(Default)]
struct SharedWindows {
    groups: GroupWindows,
    changes: ChangeWindow,
    /// The connections with a `paced_until`, by that time.
    paced_connections: BTreeSet<(Time, u64)>,
    /// The time of the last poll.
    now: Time,
}

pub(crate) struct ClientTable {
    pub origin: Origin,
    pub buffer_limit: SendBufferLimit,
    /// See [`Node::set_time`](crate::Node::set_time). Only reports depend on it.
    pub caller_time: Time,
    /// The position of the item that is being handled.
    pub position: u64,
    /// The confirmation rounds up to that position. Each takes two positions that are no client's traffic.
    pub round_count: u64,
    /// The highest fencing token of every generation that this process has been in.
    pub highest_token: u64,
    pub tail: Tail,
    pub subscribers: Subscribers,
    is_stopping: bool,
    pub traffic: Option<Box<Traffic>>,
    connections: HashMap<u64, Connection>,
    /// Indexed by [`ClientKey`].
    ids_by_client: Vec<Option<u64>>,
    ids_by_name: HashMap<Box<str>, u64>,
    /// Connection ids count up from this random value.
    pub first_id: u64,
    id_count: u64,
    windows: SharedWindows,
    delay_reporter: DelayReporter,
    /// The ordered requests that are safe messages, or follow one of their connection: the position that every active daemon
    /// must first acknowledge, the connection's id and the cost. Each connection's send window bounds its share.
    withheld_confirmations: VecDeque<(u64, u64, u32)>,
    /// See [`QuorumState::needs_confirmation_round`](crate::format::item::QuorumState::needs_confirmation_round).
    pub needs_confirmation_round: bool,
    /// The ordered requests that wait for a confirmation round, oldest first. The send windows bound them too.
    round_requests: VecDeque<OrderedRequest>,
    /// Whether a client has waited for one of them, since the caller last reset this.
    pub is_round_awaited: bool,
    /// Every active daemon has its items up to this position.
    acked_position: u64,
    /// The ended connections without an unordered request. They share the next disconnect record.
    waiting_disconnects: VecDeque<(u64, ViewCause)>,
    /// The connections in unordered disconnect records.
    submitted_disconnect_count: usize,
    /// The cost of all unordered requests.
    pub pending_bytes: usize,
    /// Unordered sends, joins and leaves.
    pub pending_request_count: usize,
    /// The requests that were unconfirmed when a notice ended their connections, since the daemon started.
    pub discarded_request_count: usize,
    pending_join_count: usize,
    /// The connections with such a request.
    sender_count: usize,
}

impl ClientTable {
    pub fn new(first_id: u64, first_origin_seq: u64) -> Self {
        Self {
            origin: Origin::new(first_origin_seq),
            buffer_limit: SendBufferLimit::default(),
            caller_time: Time(0),
            position: 0,
            round_count: 0,
            highest_token: 0,
            tail: Tail::default(),
            subscribers: Subscribers::default(),
            is_stopping: false,
            traffic: None,
            connections: HashMap::new(),
            ids_by_client: Vec::new(),
            ids_by_name: HashMap::new(),
            first_id,
            id_count: 0,
            windows: SharedWindows::default(),
            delay_reporter: DelayReporter::default(),
            withheld_confirmations: VecDeque::new(),
            needs_confirmation_round: false,
            round_requests: VecDeque::new(),
            is_round_awaited: false,
            acked_position: 0,
            waiting_disconnects: VecDeque::new(),
            submitted_disconnect_count: 0,
            pending_bytes: 0,
            pending_request_count: 0,
            discarded_request_count: 0,
            pending_join_count: 0,
            sender_count: 0,
        }
    }

    /// Continues the connection ids from `first_id`, unless a connection exists.
    pub fn restart_ids(&mut self, first_id: u64) {
        if self.connections.is_empty() {
            (self.first_id, self.id_count) = (first_id, 0);
        }
    }

    pub fn skip_ids(&mut self, count: u64) {
        self.id_count += count;
    }

    /// Iterates over the open connections and their ids.
    pub fn iterate_clients(&self) -> impl Iterator<Item = (ClientKey, u64)> {
        self.ids_by_client.iter().enumerate().filter_map(|(client, id)| Some((client, (*id)?)))
    }

    pub fn is_send_buffer_full(&self, send_buffer_bytes: usize) -> bool {
        self.pending_bytes > self.buffer_limit.get_limit(send_buffer_bytes)
    }

    #[inline]
    pub fn get_fair_share(&self, send_buffer_bytes: usize, waiting_bytes: usize) -> Option<usize> {
        let usage =
            SendBufferUsage { pending_bytes: self.pending_bytes, waiting_bytes, sender_count: self.sender_count };
        compute_fair_share(&self.buffer_limit, send_buffer_bytes, usage)
    }

    /// Decides without a lookup, because most items concern other daemons' connections.
    #[inline]
    pub fn is_local(&self, connection_id: u64) -> bool {
        connection_id.wrapping_sub(self.first_id) < self.id_count
    }

    pub fn find_connection(&self, connection_id: u64) -> Option<&Connection> {
        self.connections.get(&connection_id)
    }

    /// See [`Node::is_joined`](crate::Node::is_joined).
    pub fn is_joined(&self, client: ClientKey, group: &str, delivery: Option<&Delivery>) -> bool {
        let Some(&Some(connection_id)) = self.ids_by_client.get(client) else { return false };
        self.connections[&connection_id].is_joined(connection_id, group, delivery)
    }

    /// Returns a key that no connection of this table has had.
    pub fn find_unused_key(&self) -> ClientKey {
        self.ids_by_client.len()
    }

    pub fn connect_client(
        &mut self,
        config: &Config,
        client: ClientKey,
        name: &str,
        receives_own_messages: bool,
    ) -> Result<u64, ConnectError> {
        if let Some(id) = self.ids_by_name.get(name) {
            return Err(if self.connections[id].client.is_some() {
                ConnectError::NameInUse
            } else {
                ConnectError::NameNotReleased
            });
        }
        let connection_id = self.first_id.wrapping_add(self.id_count);
        self.id_count += 1;
        let mut member = Vec::new();
        Member { connection_id, is_suspended: false, name: &format!("{name}@{}", config.name) }.write(&mut member);
        let connection = Connection {
            client: Some(client),
            receives_own_messages,
            member: member.as_slice().into(),
            submitted: VecDeque::new(),
            held: VecDeque::new(),
            work_window: WorkWindow::default(),
            prefix_pacer: PrefixPacer::default(),
            paced_until: None,
            name: name.into(),
            changes: None,
            safe_message_count: 0,
            withheld_count: 0,
            has_submitted: false,
            has_joined: false,
            is_established: false,
            is_join_deferred: false,
            passed_record_count: 0,
            partial_cost_bytes: 0,
            outcome_state: OutcomeState::Idle,
            is_departing: false,
            disconnect_cause: None,
        };
        self.connections.insert(connection_id, connection);
        self.ids_by_client.resize(self.ids_by_client.len().max(client + 1), None);
        self.ids_by_client[client] = Some(connection_id);
        self.ids_by_name.insert(name.into(), connection_id);
        Ok(connection_id)
    }

    /// `send_type` is the record type if `request` is a send.
    pub fn submit_request(
        &mut self,
        config: &Config,
        client: ClientKey,
        request: Request,
        send_type: RecordType,
        delivery: Option<&Delivery>,
    ) -> Result<(), JoinError> {
        let Some(&Some(connection_id)) = self.ids_by_client.get(client) else {
            self.tail.discarded_request_count += usize::from(self.tail.has_client(client));
            return Ok(());
        };
        let connection = self.connections.get_mut(&connection_id).expect("ids_by_client lists existing connections");
        let mut is_new_join = false;
        let (record_type, group, content) = match request {
            Request::Send(content) => {
                if let Some(traffic) = &mut self.traffic {
                    traffic.count_send(self.caller_time, content.groups);
                }
                (send_type, None, content.encoded)
            }
            Request::Join(group) => {
                if group.is_empty() || group.len() > MAX_GROUP_NAME_BYTES || group.starts_with(DIRECT_ADDRESS_PREFIX) {
                    return Err(JoinError::InvalidGroupName);
                }
                let membership_count = delivery.map_or(0, |delivery| delivery.groups.membership_count);
                is_new_join = !connection.is_joined(connection_id, group, delivery);
                if is_new_join && membership_count + self.pending_join_count >= config.tuning.max_membership_count {
                    return Err(JoinError::MembershipLimit(config.tuning.max_membership_count));
                }
                self.pending_join_count += usize::from(is_new_join);
                connection.has_joined = true;
                (RecordType::Join, Some(group), group.as_bytes())
            }
            Request::Leave(group) => {
                // Nobody is a member of the empty name, so a leave of an overlong one has no effect either.
                let group = if group.len() > MAX_GROUP_NAME_BYTES { "" } else { group };
                (RecordType::Leave, Some(group), group.as_bytes())
            }
        };
        let name_length = group.map(|group| group.len() as u8);
        let limit = config.tuning.max_group_table_bytes.to_le_bytes();
        let has_limit =
            record_type == RecordType::Join && config.tuning.max_group_table_bytes != DEFAULT_GROUP_TABLE_BYTES;
        let checksum = group.is_none().then(|| compute_message_checksum(&[&connection.member, content]));
        let suffix = if has_limit { &limit } else { checksum.as_slice().as_flattened() };
        let parts = [name_length.as_slice(), content, suffix];
        let large_groups = delivery.map(|delivery| &delivery.large_groups);
        let change_count = connection.changes.as_ref().map_or(0, |changes| changes.count_changes());
        let charge = self.windows.groups.compute_charge(request, connection_id, change_count, large_groups);
        let (work, prefix_time_us) = match (request, delivery) {
            (Request::Send(content), Some(delivery)) => (
                estimate_work(content, delivery, config.settings.commit_copies),
                estimate_prefix_time_us(content, &delivery.dense_prefixes),
            ),
            _ => (0, 0),
        };
        if let Some(group) = group {
            connection.changes.get_or_insert_default().add_change(group, record_type == RecordType::Join);
        }
        self.sender_count += usize::from(!connection.has_unordered_requests());
        let header = RequestHeader {
            is_safe: record_type == RecordType::Message
                && matches!(request, Request::Send(content) if content.service == Service::Safe),
            change_count: group.is_some().into(),
            new_join_count: is_new_join.into(),
            charge,
            work,
            prefix_time_us,
            ..RequestHeader::new(record_type, request.get_cost_bytes(), self.caller_time)
        };
        connection.queue_request(&mut self.origin, &mut self.windows, connection_id, header, parts);
        connection.has_submitted = true;
        self.add_pending_request(request.get_cost_bytes());
        Ok(())
    }

    #[inline]
    fn add_pending_request(&mut self, cost_bytes: usize) {
        self.pending_bytes += cost_bytes;
        self.buffer_limit.add_request(cost_bytes);
        self.pending_request_count += 1;
        self.submit_delay_report_if_due();
    }

    pub fn set_daemon_count(&mut self, daemon_count: usize) {
        self.windows.changes.set_daemon_count(daemon_count);
    }

    /// See [`ChangeWindow::record_foreign_change`].
    #[inline]
    pub fn record_foreign_change(&mut self, recipient_id: u64, member_count: usize) {
        self.windows.changes.record_foreign_change(recipient_id, member_count);
    }

    /// Notes that the oldest unordered request has waited for `delay`.
    pub fn record_send_delay(&mut self, now: Time, delay: Duration) {
        self.delay_reporter.record_delay(now, delay, self.pending_bytes);
        self.submit_delay_report_if_due();
    }

    #[inline]
    fn submit_delay_report_if_due(&mut self) {
        if let Some(delay_ms) = self.delay_reporter.take_report(self.pending_bytes) {
            self.origin.push_record(RecordType::SendDelay, &[&delay_ms.to_le_bytes()]);
        }
    }

    /// Submits the connection's held requests, up to the next one whose window is full.
    fn submit_held_requests(&mut self, connection_id: u64) {
        let connection = self.connections.get_mut(&connection_id).expect("a connection outlives its requests");
        while let Some(&(header, _)) = connection.held.front()
            && connection.admit_request(&mut self.windows, connection_id, header)
            && let Some((header, body)) = connection.held.pop_front()
        {
            connection.submit_record(&mut self.origin, header, [&body, &[], &[]]);
        }
        shrink_if_sparse(&mut connection.held);
    }

    /// Returns the id of the connection.
    pub fn disconnect_client(&mut self, client: ClientKey, cause: ViewCause) -> Option<u64> {
        self.tail.remove_client(client);
        self.subscribers.remove_subscriber(client);
        self.submit_deferred_join(client);
        let connection_id = self.ids_by_client.get_mut(client)?.take()?;
        let connection = self.connections.get_mut(&connection_id)?;
        if !connection.has_submitted {
            self.remove_connection(connection_id);
            return Some(connection_id);
        }
        (connection.client, connection.disconnect_cause) = (None, Some(cause));
        self.pending_bytes += DISCONNECT_COST_BYTES;
        if !connection.has_unordered_requests() {
            self.waiting_disconnects.push_back((connection_id, cause));
            self.submit_disconnects_if_due();
        }
        Some(connection_id)
    }

    /// One record is unordered at a time, so the disconnects of a round trip cause one view in each group.
    fn submit_disconnects_if_due(&mut self) {
        if self.submitted_disconnect_count == 0 {
            self.submit_disconnects();
        }
    }

    /// Submits one record with the first of `waiting_disconnects`, if any.
    fn submit_disconnects(&mut self) {
        let Some(&(_, cause)) = self.waiting_disconnects.front() else { return };
        let mut ids = Vec::new();
        while let Some(&(id, _)) = self.waiting_disconnects.front().filter(|(_, next_cause)| *next_cause == cause)
            && ids.len() < MAX_DISCONNECT_COUNT
        {
            self.waiting_disconnects.pop_front();
            ids.push(id);
        }
        let origin_seq = self.origin.push_record(RecordType::Disconnect, &[&encode_disconnects(cause, &ids)]);
        let header = RequestHeader::new(RecordType::Disconnect, DISCONNECT_COST_BYTES, self.caller_time);
        for id in &ids {
            let connection = self.connections.get_mut(id).expect("a connection outlives its disconnect");
            connection.submitted.push_back((origin_seq, header));
        }
        self.submitted_disconnect_count += ids.len();
    }

    pub fn submit_cluster_stop(&mut self) {
        self.origin.push_record(RecordType::StopCluster, &[]);
    }

    /// Forgets the client of a connection that the sequencer has ended, so it needs no disconnect record.
    pub fn detach_client(&mut self, client: ClientKey) {
        self.subscribers.remove_subscriber(client);
        if let Some(connection) = self.ids_by_client[client].take().and_then(|id| self.connections.get_mut(&id)) {
            connection.client = None;
        }
    }

    /// Keeps the names of the ended connections `ids` beyond the confirmations of their disconnects.
    pub fn begin_departures(&mut self, ids: &[u64]) {
        for id in ids {
            if let Some(connection) = self.connections.get_mut(id) {
                connection.is_departing = true;
            }
        }
    }

    /// Releases those names.
    pub fn end_departures(&mut self, ids: &[u64]) {
        for &id in ids {
            if self.connections.get(&id).is_some_and(|connection| connection.is_departing) {
                self.remove_connection(id);
            }
        }
    }

    fn remove_connection(&mut self, connection_id: u64) {
        if let Some(connection) = self.connections.remove(&connection_id) {
            self.ids_by_name.remove(&connection.name);
            assert!(!connection.has_unordered_requests());
            assert_eq!(self.ids_by_name.len(), self.connections.len());
        }
    }

    /// Whether the connection's oldest unordered request, if it has one, is a message with that service.
    pub fn can_confirm_message(&self, connection_id: u64, is_safe: bool) -> bool {
        let oldest = self.connections.get(&connection_id).and_then(|connection| connection.submitted.front());
        oldest.is_none_or(|(_, request)| match request.record_type {
            RecordType::Message => request.is_safe == is_safe,
            RecordType::Claim => is_safe,
            _ => false,
        })
    }

    /// Notes that the connection's oldest unordered request has a position.
    pub fn confirm_request(&mut self, output: &mut dyn Output, connection_id: u64) {
        let Some(connection) = self.connections.get_mut(&connection_id) else { return };
        let Some((origin_seq, mut request)) = connection.submitted.pop_front() else { return };
        self.origin.release_records(origin_seq);
        self.pending_bytes -= request.cost_bytes as usize;
        self.buffer_limit.remove_request(request.cost_bytes as usize);
        if request.record_type == RecordType::Disconnect {
            if !connection.is_departing {
                self.remove_connection(connection_id);
            }
            self.submitted_disconnect_count -= 1;
            return self.submit_disconnects_if_due();
        }
        if request.record_type == RecordType::Message {
            output.record_delivery_latency(self.caller_time - request.submitted_at);
        }
        if request.is_partial {
            connection.partial_cost_bytes += std::mem::take(&mut request.cost_bytes);
        } else if request.cost_bytes > 0 {
            request.cost_bytes += std::mem::take(&mut connection.partial_cost_bytes);
        }
        self.pending_request_count -= 1;
        self.sender_count -= usize::from(!connection.has_unordered_requests());
        shrink_if_sparse(&mut connection.submitted);
        connection.safe_message_count -= u32::from(request.is_safe);
        for _ in 0..request.change_count {
            connection.changes.as_mut().expect("the request is a change").remove_oldest_change();
            connection.changes.take_if(|changes| changes.count_changes() == 0);
        }
        connection.is_established |= request.cost_bytes > 0 && connection.changes.is_none();
        self.pending_join_count -= usize::from(request.new_join_count);
        assert!(self.pending_join_count == 0 || self.pending_request_count > 0);
        assert!(self.sender_count <= self.pending_request_count);
        assert_eq!(self.sender_count == 0, self.pending_request_count == 0);
        connection.work_window.confirm_request(request.work, self.position.saturating_sub(2 * self.round_count));
        let paced_until = connection.paced_until;
        if let Some(client) = connection.client.filter(|_| request.cost_bytes == 0) {
            if connection.outcome_state == OutcomeState::Registering {
                connection.outcome_state = OutcomeState::Idle;
                output.complete_registration(client);
            }
        } else if let Some(client) = connection.client {
            output.record_request_position(client, request.is_safe);
            let (RequestHeader { cost_bytes, is_safe, .. }, needs_round) = (request, self.needs_confirmation_round);
            let request = OrderedRequest { position: self.position, connection_id, cost_bytes, is_safe, needs_round };
            if self.begin_confirmation(output, request) {
                self.is_round_awaited = self.is_round_awaited || output.is_awaiting_confirmation(client);
            }
        } else if let Some(cause) = connection.disconnect_cause.filter(|_| !connection.has_unordered_requests()) {
            self.waiting_disconnects.push_back((connection_id, cause));
            self.submit_disconnects_if_due();
        }
        if request.limited_count > 0 {
            self.windows.changes.confirm_changes(request.limited_count.into());
            while let Some(waiting_id) = self.windows.changes.take_waiting_id() {
                self.submit_held_requests(waiting_id);
            }
        }
        if let Some(charge) = request.charge.and_then(|charge| self.windows.groups.confirm_charge(charge)) {
            self.release_charge(charge);
        }
        if let Some(time) = paced_until {
            self.windows.paced_connections.remove(&(time, connection_id));
            self.submit_held_requests(connection_id);
        }
    }

    /// Returns whether `request` waits for a confirmation round.
    #[inline]
    fn begin_confirmation(&mut self, output: &mut dyn Output, request: OrderedRequest) -> bool {
        let awaits_round = request.needs_round || !self.round_requests.is_empty();
        if awaits_round {
            self.round_requests.push_back(request);
        } else {
            self.confirm_to_client(output, request);
        }
        awaits_round
    }

    /// Confirms `request`, unless it or an earlier one of its connection is a safe message that an active daemon lacks.
    #[inline]
    fn confirm_to_client(&mut self, output: &mut dyn Output, request: OrderedRequest) {
        let Some(connection) = self.connections.get_mut(&request.connection_id) else { return };
        let Some(client) = connection.client else { return };
        // A client that flushes only after its request's position will probably do so again.
        self.is_round_awaited =
            self.is_round_awaited || (request.needs_round && output.is_awaiting_confirmation(client));
        let position = if request.is_safe { request.position } else { 0 };
        if position > self.acked_position || connection.withheld_count > 0 {
            connection.withheld_count += 1;
            self.withheld_confirmations.push_back((position, request.connection_id, request.cost_bytes));
        } else {
            connection.outcome_state.deliver_confirmation(output, client, request.cost_bytes);
        }
    }

    /// Confirms the requests before `round_position`, and those that have only waited behind them.
    pub fn end_confirmation_round(&mut self, output: &mut dyn Output, round_position: u64) {
        let is_due = |request: &OrderedRequest| request.position < round_position || !request.needs_round;
        while self.round_requests.front().is_some_and(is_due)
            && let Some(request) = self.round_requests.pop_front()
        {
            self.confirm_to_client(output, request);
        }
        shrink_if_sparse(&mut self.round_requests);
    }

    /// Counts the unordered requests, and the ordered ones that wait for other daemons' acknowledgements.
    pub fn count_unconfirmed_requests(&self) -> usize {
        self.pending_request_count + self.round_requests.len() + self.withheld_confirmations.len()
    }

    /// Confirms the safe messages up to `acked_position` to their clients, with the requests that follow them.
    pub fn release_confirmations(&mut self, output: &mut dyn Output, acked_position: u64) {
        self.acked_position = acked_position;
        while let Some(&(position, connection_id, cost_bytes)) = self.withheld_confirmations.front()
            && position <= acked_position
        {
            self.withheld_confirmations.pop_front();
            if let Some(connection) = self.connections.get_mut(&connection_id) {
                connection.withheld_count -= 1;
                if let Some(client) = connection.client {
                    connection.outcome_state.deliver_confirmation(output, client, cost_bytes);
                }
            }
        }
        shrink_if_sparse(&mut self.withheld_confirmations);
    }

    /// Reports that the sequencer has refused a join. [`Self::confirm_request`] follows.
    #[cold]
    pub fn refuse_join(&mut self, context: &mut Context, connection_id: u64, group: &str) {
        let Some(connection) = self.connections.get(&connection_id) else { return };
        context.counters.group_table_refusal_count += 1;
        if let Some(client) = connection.client {
            let mut frame = Vec::new();
            write_join_refusal(&mut frame, group, JoinRefusal::MembershipLimit);
            self.subscribers.deliver_refusal(context.output, client, self.position, &frame);
        }
    }

    /// Submits the held requests that have waited for a time.
    pub fn submit_due_requests(&mut self, context: &mut Context) {
        self.windows.now = context.now;
        self.windows.groups.take_due_charges(context).into_iter().for_each(|charge| self.release_charge(charge));
        while let Some(&(time, connection_id)) = self.windows.paced_connections.first()
            && context.check_deadline(time)
        {
            self.windows.paced_connections.pop_first();
            self.submit_held_requests(connection_id);
        }
    }

    /// Frees a part of a window, and submits the held requests that then fit.
    fn release_charge(&mut self, charge: Charge) {
        self.windows.groups.release_charge(charge);
        while let Some(waiting_id) = self.windows.groups.take_waiting_id(charge) {
            self.submit_held_requests(waiting_id);
        }
    }

    /// Ends the clients of a daemon that has not submitted a record since its request for admission, which stated the
    /// first `origin_seq`. The next record reuses that number.
    pub fn end_unsubmitted_clients(&mut self, output: &mut dyn Output) {
        let first_seq = self.origin.first_seq;
        self.end_clients(output, NoticeReason::NoQuorum);
        self.origin = Origin::new(first_seq);
    }

    /// Discarded requests count only with the last notice, so that a stop which begins before that reports them.
    #[inline]
    pub fn count_discarded_requests(&mut self) {
        if !self.tail.has_waiting_clients() {
            self.discarded_request_count += std::mem::take(&mut self.tail.discarded_request_count);
        }
    }

    /// Gives a notice to every client that waits for no tail, and discards the unordered requests.
    pub fn end_clients(&mut self, output: &mut dyn Output, reason: NoticeReason) {
        let ending_clients = self.iterate_clients().filter(|&(client, _)| !self.tail.has_client(client));
        ending_clients
            .for_each(|(client, _)| output.end_client(client, self.subscribers.select_notice(client, reason)));
        self.tail.discarded_request_count += self.count_unconfirmed_requests() - self.count_costless_records();
        self.count_discarded_requests();
        let next_table = Self {
            id_count: self.id_count,
            discarded_request_count: self.discarded_request_count,
            is_stopping: self.is_stopping,
            caller_time: self.caller_time,
            highest_token: self.highest_token,
            tail: std::mem::take(&mut self.tail),
            ..Self::new(self.first_id, self.origin.next_seq)
        };
        let previous_table = std::mem::replace(self, next_table);
        self.tail.keep_client_table(previous_table);
    }
}
