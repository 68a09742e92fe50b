//! The frames of the capabilities `subscriptions`, `resending` and `left_targets`. The node has their logic, and this their access checks.

use std::io;
use std::rc::Rc;

use ordercast_core::status::State;
use ordercast_core::{ClientKey, ConnectError, Node, ReceiveSpace, ResumptionFailure, Time};
use ordercast_wire::event::ViewCause;
use ordercast_wire::frame::split_frame;
use ordercast_wire::handshake::RejectReason;
use ordercast_wire::leave::{LeaveRequest, RESUBSCRIBE_FRAME, TRACKED_LEAVE_FRAME};
use ordercast_wire::limits::DAEMON_GROUP;
use ordercast_wire::predecessor::{PREDECESSOR_FRAME, Predecessor};
use ordercast_wire::session::get_frame_cost_bytes;
use ordercast_wire::subscription::{SUBSCRIBE_FRAME, Start, SubscriptionRequest, Target, UNSUBSCRIBE_FRAME};

use super::ClientServer;
use super::access::Permissions;
use super::credentials::read_credentials;
use super::denials::AccessState;
use super::handshake::Rejection;
use super::input::InputError;

/// The state of a hello with the capability `resending`, which the node knows before the client gets its WELCOME.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Registration {
    Unordered,
    Ordered,
}

impl AccessState {
    /// Whether `frame` belongs to one of these capabilities, and the client has announced that.
    #[inline]
    pub fn accepts_resumption_frame(&self, frame: &[u8]) -> bool {
        match split_frame(frame) {
            Ok((SUBSCRIBE_FRAME | UNSUBSCRIBE_FRAME, _)) => self.accepts_subscriptions,
            Ok((TRACKED_LEAVE_FRAME | RESUBSCRIBE_FRAME, _)) => {
                self.accepts_subscriptions && self.accepts_tracked_leaves
            }
            Ok((PREDECESSOR_FRAME, _)) => self.resending_uid.is_some(),
            _ => false,
        }
    }
}

impl ClientServer {
    /// Advances the registration of a hello that `node` knows. Returns `None` until that is ordered or `deadline` has
    /// expired, and then whether it is ordered.
    pub(super) fn poll_registration(
        &mut self,
        key: ClientKey,
        node: &mut Node,
        deadline: Time,
    ) -> Result<Option<bool>, Rejection> {
        let connection = &mut self.connections[key];
        if connection.registration.is_none() {
            connection.registration = Some(Registration::Unordered);
            self.registration_count += 1;
            let uid = read_credentials(&connection.stream).map_err(io::Error::from)?.uid;
            connection.access.resending_uid = Some(uid);
            node.register_client(key, uid);
        }
        let is_ordered = connection.registration == Some(Registration::Ordered);
        if matches!(node.get_state(), State::Stopping | State::Stopped) {
            Err(Rejection(RejectReason::Stopping, ConnectError::Stopping.to_string()))
        } else if is_ordered || self.now >= deadline {
            self.end_registration(key);
            Ok(Some(is_ordered))
        } else {
            self.schedule.set_timer(key, connection, deadline);
            Ok(None)
        }
    }

    /// Implements `Output::complete_registration`.
    pub fn complete_registration(&mut self, key: ClientKey) {
        let connection = &mut self.connections[key];
        connection.registration = Some(Registration::Ordered);
        self.schedule.mark_runnable(key, connection);
    }

    /// Returns whether the connection had a registration.
    pub(super) fn end_registration(&mut self, key: ClientKey) -> bool {
        let had_registration = self.connections[key].registration.take().is_some();
        self.registration_count -= usize::from(had_registration);
        had_registration
    }

    /// Makes `node` forget a hello that has ended without a WELCOME.
    pub(super) fn cancel_registration(&mut self, key: ClientKey, node: &mut Node) {
        if self.end_registration(key) {
            node.disconnect_client(key, ViewCause::Disconnect);
        }
    }

    /// Implements `Output::get_receive_space`.
    pub fn get_receive_space(&mut self, key: ClientKey) -> Option<ReceiveSpace> {
        let (total_bytes, budget_bytes) = (self.get_receive_memory_bytes(), self.options.limits.receive_budget_bytes);
        let connection = &mut self.connections[key];
        let (limit_bytes, unread_bytes) = (connection.receive_queue.get_limit_bytes(), connection.get_queued_bytes());
        let space = ReceiveSpace { limit_bytes, unread_bytes, total_bytes, budget_bytes };
        (!connection.output.is_closed()).then(|| if connection.is_draining { space.extend_for_drain() } else { space })
    }

    /// Implements `Output::begin_drain`.
    pub fn begin_drain(&mut self, key: ClientKey) {
        self.connections[key].is_draining = true;
    }

    /// Implements `Output::evict_subscriber`.
    pub fn evict_subscriber(&mut self, key: ClientKey, exceeded_limit: &str) {
        if !self.connections[key].output.is_closed() {
            self.evict_slow_reader(key, exceeded_limit);
        }
    }

    /// Implements `Output::record_held_bytes`.
    pub fn record_held_bytes(&mut self, key: ClientKey, held_bytes: usize) {
        let connection = &mut self.connections[key];
        let held_bytes = if connection.output.is_closed() { 0 } else { held_bytes };
        let has_grown = std::mem::replace(&mut connection.receive_queue.held_bytes, held_bytes) < held_bytes;
        connection.update_charge(&mut self.receive_charge);
        if has_grown {
            self.check_receive_budget();
        }
    }

    /// Implements `Output::report_resumption_failure`.
    pub fn report_resumption_failure(&mut self, key: ClientKey, failure: ResumptionFailure) {
        let reason = match failure {
            ResumptionFailure::History(gap) => gap.to_string(),
            ResumptionFailure::UnknownOutcome => "unknown_outcome".to_owned(),
        };
        tracing::warn!(client = ?self.connections[key].name, %reason, "a client's resumption failed");
        *self.counters.resumption_failure_counts.entry(reason).or_default() += 1;
    }

    /// Handles a frame for which [`AccessState::accepts_resumption_frame`] holds, and returns its cost.
    #[cold]
    pub(super) fn submit_resumption_frame(
        &mut self,
        key: ClientKey,
        node: &mut Node,
        frame: &[u8],
        permissions: Option<Rc<Permissions>>,
    ) -> Result<usize, InputError> {
        let cost_bytes = get_frame_cost_bytes(frame.len());
        let (frame_type, _) = split_frame(frame)?;
        if frame_type == PREDECESSOR_FRAME {
            let predecessor = Predecessor::decode(frame)?;
            node.query_outcome(key, predecessor)?;
            self.end_predecessor(key, node, predecessor);
            return Ok(cost_bytes);
        }
        if matches!(frame_type, TRACKED_LEAVE_FRAME | RESUBSCRIBE_FRAME) {
            match LeaveRequest::decode(frame)? {
                LeaveRequest::TrackedLeave { leave_id, target } => node.leave_target(key, target, leave_id, cost_bytes),
                LeaveRequest::Resubscribe { leave_ids, start, targets } => {
                    self.subscribe_targets(key, node, permissions, (start, targets, leave_ids), cost_bytes)?
                }
            }
        } else {
            match SubscriptionRequest::decode(frame)? {
                SubscriptionRequest::Unsubscribe(prefix) => node.unsubscribe_prefix(key, prefix, cost_bytes),
                SubscriptionRequest::Subscribe { start, targets } => {
                    self.subscribe_targets(key, node, permissions, (start, targets, Vec::new()), cost_bytes)?
                }
            }
        }
        self.connections[key].credit.add_request(cost_bytes);
        Ok(cost_bytes)
    }

    /// The last of `targets` have the unanswered leaves `leave_ids`.
    fn subscribe_targets(
        &mut self,
        key: ClientKey,
        node: &mut Node,
        permissions: Option<Rc<Permissions>>,
        (start, targets, leave_ids): (Start, Vec<Target>, Vec<u64>),
        cost_bytes: usize,
    ) -> Result<(), InputError> {
        let leaves = Vec::from_iter(targets.iter().copied().rev().zip(leave_ids.into_iter().rev()));
        let is_daemon_group_allowed = self.connections[key].is_daemon_group_allowed;
        let (targets, denied_targets): (Vec<_>, Vec<_>) = targets.into_iter().partition(|&target| {
            permissions.as_ref().is_none_or(|permissions| permissions.allows_target(target))
                || (is_daemon_group_allowed && target == Target::Group(DAEMON_GROUP))
                || matches!(target, Target::Group(group) if node.is_joined(key, group))
        });
        let group_count = targets.iter().filter(|target| matches!(target, Target::Group(_))).count();
        let subscribed_count = &mut self.connections[key].receive_queue.subscribed_group_count;
        *subscribed_count = (group_count as u32).max(*subscribed_count);
        for (target, reason) in node.resubscribe_targets(key, start, &targets, &leaves, cost_bytes)? {
            match target {
                Target::Group(group) => self.refuse_join(key, group, reason),
                Target::Prefix(prefix) => self.refuse_subscription(key, prefix, reason),
            }
        }
        for target in denied_targets {
            match target {
                Target::Group(group) => self.deny_join(key, group),
                Target::Prefix(prefix) => self.deny_subscription(key, prefix),
            }
        }
        Ok(())
    }

    /// Ends `predecessor` if it is a session of this daemon with the capability `resending`, and with the uid of `key`.
    /// Every client knows the connection ids, and one uid can be two users on two hosts.
    fn end_predecessor(&mut self, key: ClientKey, node: &Node, predecessor: Predecessor) {
        let Some(previous_key) = node.find_client(predecessor) else { return };
        let uid = self.connections[key].access.resending_uid;
        let previous = &mut self.connections[previous_key];
        if previous.access.resending_uid != uid || previous.registration.is_some() {
            return;
        }
        if previous.is_hangup_pending() {
            previous.handle_hangup();
            self.schedule.mark_runnable(previous_key, previous);
        } else if previous.disconnect_cause.is_none() {
            let successor = self.connections[key].name.clone();
            self.report_violation(previous_key, &InputError::OpenPredecessor { successor });
        }
    }
}
