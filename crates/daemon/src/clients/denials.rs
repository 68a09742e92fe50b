//! Applies the access rules to requests, and tells clients of the requests that had no effect.

use std::collections::VecDeque;
use std::os::unix::net::UnixStream;
use std::rc::Rc;
use std::time::Duration;

use ordercast_core::{ClientKey, Node};
use ordercast_wire::session::{JoinRefusal, SendDenial, write_join_refusal};
use ordercast_wire::subscription::{Prefix, SubscriptionEvent};

use super::ClientServer;
use super::access::{AccessPolicy, AccessRule, Permissions};
use super::credentials::read_credentials;
use super::input::InputError;
use super::output::Output;

#[derive(Default)]
pub struct AccessState {
    /// Those of the present policy, once they are evaluated.
    permissions: Option<Rc<Permissions>>,
    /// Whether the client has announced the capability `DENIALS`.
    pub accepts_denials: bool,
    /// Whether it has announced `CLAIMS`.
    pub accepts_raised_claims: bool,
    /// Whether it has announced `LEASE_DENIALS`.
    pub accepts_lease_denials: bool,
    /// Whether the client has announced `capability::TAIL`.
    pub accepts_tail: bool,
    /// Whether it has announced `SUBSCRIPTIONS`.
    pub accepts_subscriptions: bool,
    /// Whether it has announced `LEFT_TARGETS`.
    pub accepts_tracked_leaves: bool,
    /// Its uid, if it has announced `RESENDING`.
    pub resending_uid: Option<u32>,
    /// Whether the log has a denial under the present rules.
    has_logged_denial: bool,
    /// Those that the client has been told of.
    pub denied_send_count: u64,
    /// With `resending`: the frames of the later ones, each with its request's offset. The send window bounds them.
    unordered_denials: VecDeque<(u64, Vec<u8>)>,
    /// The size of the frames that were taken from the input.
    taken_bytes: u64,
    /// For each reload that found accepted requests in the input: the value of `taken_bytes` at their end, and the
    /// permissions under which they were accepted. The values ascend, so the input's size bounds their number.
    earlier_permissions: VecDeque<(u64, Option<Rc<Permissions>>)>,
}

impl AccessState {
    /// Returns the permissions that applied when the next frame, of `frame_bytes`, was accepted. `None` allows everything.
    #[inline]
    pub fn take_permissions(
        &mut self,
        frame_bytes: usize,
        policy: Option<&mut AccessPolicy>,
        stream: &UnixStream,
    ) -> Option<Rc<Permissions>> {
        self.taken_bytes += frame_bytes as u64;
        while let Some((end_bytes, permissions)) = self.earlier_permissions.front() {
            if self.taken_bytes <= *end_bytes {
                return permissions.clone();
            }
            self.earlier_permissions.pop_front();
        }
        policy.map(|policy| self.load_permissions(policy, stream))
    }

    /// Evaluates `policy` at a connection's first request under it. Allows nothing if the credentials cannot be read.
    #[inline]
    fn load_permissions(&mut self, policy: &mut AccessPolicy, stream: &UnixStream) -> Rc<Permissions> {
        self.permissions.clone().unwrap_or_else(|| {
            let Ok(credentials) = read_credentials(stream) else { return Rc::default() };
            let permissions = policy.get_permissions(&credentials);
            (self.permissions, self.has_logged_denial) = (Some(permissions.clone()), false);
            permissions
        })
    }
}

impl ClientServer {
    /// Applies to each request that is accepted from now on. `None` allows everything.
    pub fn set_access_rules(&mut self, rules: Option<Vec<AccessRule>>) {
        for &key in self.sessions.values() {
            let connection = &mut self.connections[key];
            let end_bytes = connection.access.taken_bytes + connection.count_accepted_bytes() as u64;
            let access = &mut connection.access;
            if end_bytes > access.earlier_permissions.back().map_or(0, |entry| entry.0).max(access.taken_bytes) {
                let permissions =
                    self.access_policy.as_mut().map(|policy| access.load_permissions(policy, &connection.stream));
                access.earlier_permissions.push_back((end_bytes, permissions));
            }
            access.permissions = None;
        }
        self.access_policy = rules.map(AccessPolicy::new);
    }

    #[cold]
    pub(super) fn deny_join(&mut self, key: ClientKey, group: &str) {
        self.log_denial(key, "join", group);
        self.counters.denied_join_count += 1;
        let accepts_denials = self.connections[key].access.accepts_denials;
        self.refuse_join(
            key,
            group,
            if accepts_denials { JoinRefusal::AccessDenied } else { JoinRefusal::InvalidGroupName },
        );
    }

    #[cold]
    pub(super) fn deny_subscription(&mut self, key: ClientKey, prefix: Prefix) {
        self.log_denial(key, "subscription", prefix.prefix);
        self.counters.denied_join_count += 1;
        self.refuse_subscription(key, prefix, JoinRefusal::AccessDenied);
    }

    pub(super) fn refuse_subscription(&mut self, key: ClientKey, prefix: Prefix, reason: JoinRefusal) {
        let mut frame = Vec::new();
        SubscriptionEvent::SubscriptionRefused { reason, prefix }.write(&mut frame);
        self.deliver_frame(key, &frame);
    }

    #[cold]
    pub(super) fn deny_send(&mut self, key: ClientKey, group: String) -> Result<(), InputError> {
        self.log_denial(key, "send", &group);
        self.report_denial(key, group, None)
    }

    /// Denies a claim or a renewal whose `lease` exceeds the cluster's `max_lease`.
    #[cold]
    pub(super) fn deny_lease(
        &mut self,
        key: ClientKey,
        group: String,
        lease: Duration,
        max_lease: Duration,
    ) -> Result<(), InputError> {
        let (lease_ms, max_lease_ms) = (lease.as_millis() as u32, max_lease.as_millis() as u32);
        let connection = &mut self.connections[key];
        if !std::mem::replace(&mut connection.access.has_logged_denial, true) {
            tracing::warn!(client = ?connection.name, ?group, lease_ms, max_lease_ms, "denied a lease above max_lease_ms");
        }
        let max_lease_ms = connection.access.accepts_lease_denials.then_some(max_lease_ms);
        self.report_denial(key, group, max_lease_ms)
    }

    /// Fails if the client cannot be told of the denial, since it would then take the message for ordered.
    fn report_denial(&mut self, key: ClientKey, group: String, max_lease_ms: Option<u32>) -> Result<(), InputError> {
        self.counters.denied_send_count += 1;
        let connection = &mut self.connections[key];
        let (access, mut frame) = (&mut connection.access, Vec::new());
        if !access.accepts_denials {
            return Err(InputError::SendDenied { group });
        }
        let send_index = connection.sent_count + access.denied_send_count + access.unordered_denials.len() as u64;
        SendDenial { send_index, max_lease_ms, group: &group }.write(&mut frame);
        if access.resending_uid.is_some() {
            // Until the refusal is ordered, a crash makes the client resend the message, and other rules may allow it.
            access.unordered_denials.push_back((connection.credit.submitted_bytes, frame));
        } else {
            self.deliver_denial(key, &frame);
        }
        Ok(())
    }

    /// Reports the denial of the request that was last confirmed, if it has one.
    #[inline]
    pub(super) fn report_ordered_denial(&mut self, key: ClientKey) {
        let connection = &mut self.connections[key];
        let denials = &mut connection.access.unordered_denials;
        if denials.front().is_some_and(|(offset, _)| *offset < connection.credit.confirmed_bytes)
            && let Some((_, frame)) = denials.pop_front()
        {
            self.deliver_denial(key, &frame);
        }
    }

    fn deliver_denial(&mut self, key: ClientKey, frame: &[u8]) {
        let connection = &mut self.connections[key];
        connection.access.denied_send_count += 1;
        if let Output::Queue(events) = &mut connection.output {
            events.set_denied_send_count(connection.access.denied_send_count);
        }
        self.deliver_frame(key, frame);
    }

    pub(super) fn refuse_join(&mut self, key: ClientKey, group: &str, reason: JoinRefusal) {
        let mut frame = Vec::new();
        write_join_refusal(&mut frame, group, reason);
        self.deliver_frame(key, &frame);
    }

    /// Confirms a request that has had no effect. With `resending`, the cluster must count it first, like every other.
    pub(super) fn confirm_refusal(&mut self, key: ClientKey, node: &mut Node, cost_bytes: usize, is_denied_send: bool) {
        let connection = &mut self.connections[key];
        if connection.access.resending_uid.is_some() {
            node.submit_refusal(key, cost_bytes, is_denied_send);
            connection.credit.add_request(cost_bytes);
        } else {
            connection.credit.add_refusal(cost_bytes);
            self.report_confirmation(key);
        }
    }

    fn log_denial(&mut self, key: ClientKey, request: &str, group: &str) {
        let connection = &mut self.connections[key];
        if !std::mem::replace(&mut connection.access.has_logged_denial, true) {
            let uid = read_credentials(&connection.stream).ok().map(|credentials| credentials.uid);
            tracing::warn!(client = ?connection.name, uid, request, ?group, "the access rules denied a request");
        }
    }
}
