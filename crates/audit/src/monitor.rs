//! The checks that one connection applies to every event, in constant memory.

use std::collections::VecDeque;

use ordercast::ViewCause;

use crate::history::{DIRECT_GROUP, View};
use crate::payload::{ECHO_COUNT, Envelope, Fingerprint, Header, hash_integer, parse_payload};
use crate::promise::{Violation, build_violation};

/// The number of a group's events that a member keeps, to compare with other members' echoes.
const RECENT_EVENT_COUNT: usize = 16;

/// An accepted request, which the connection must see take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    Send { index: u32 },
    Join(u32),
    Leave(u32),
}

struct Membership {
    group: u32,
    member_digest: u32,
    recent_events: VecDeque<Fingerprint>,
}

impl Membership {
    fn push_event(&mut self, fingerprint: Fingerprint) {
        if self.recent_events.len() == RECENT_EVENT_COUNT {
            self.recent_events.pop_front();
        }
        self.recent_events.push_back(fingerprint);
    }

    /// Compares `echo` with the recent events where their ranges overlap, and returns the number of events there.
    fn compare_echo(&self, echo: &[Fingerprint]) -> Result<usize, Violation> {
        let echo = &echo[echo.partition_point(|&fingerprint| fingerprint == (0, 0))..];
        let (Some(first), Some(last)) = (echo.first(), echo.last()) else { return Ok(0) };
        let overlap = first.0.max(self.recent_events[0].0)..=last.0;
        let echoed = echo.iter().filter(|event| overlap.contains(&event.0));
        if !echoed.clone().eq(self.recent_events.iter().filter(|event| overlap.contains(&event.0))) {
            let (group, received) = (self.group, &self.recent_events);
            return Err(build_violation!(NoGap, "in group {group} a sender saw {echo:?}, this member {received:?}"));
        }
        Ok(echoed.count())
    }
}

/// Returns the digest of a set of connection ids.
pub fn compute_member_digest(members: &[u64]) -> u32 {
    members.iter().fold(0, |digest, &member| digest.wrapping_add(hash_integer(member)))
}

#[derive(Default)]
pub struct Monitor {
    pub connection: u64,
    pub generation: Option<u64>,
    pub last_position: u64,
    /// The groups that the connection is in once its requests have taken effect.
    pub requested_groups: Vec<u32>,
    pub pending_requests: VecDeque<Request>,
    memberships: Vec<Membership>,
    /// Present after the tail marker: the position of the last message since, or 0. `last_position` then stays.
    tail_position: Option<u64>,
}

impl Monitor {
    pub fn new(connection: u64) -> Self {
        Self { connection, ..Self::default() }
    }

    pub fn build_header(&self, send_index: u32, first_group: u32) -> Header {
        let mut echo = [(0, 0); ECHO_COUNT];
        if let Some(membership) = self.memberships.iter().find(|membership| membership.group == first_group) {
            echo.iter_mut().rev().zip(membership.recent_events.iter().rev()).for_each(|(slot, event)| *slot = *event);
        }
        Header { send_index, seen_position: self.last_position, echo }
    }

    pub fn expect_send(&mut self, index: u32, groups: &[u32]) {
        if groups.iter().any(|group| *group == DIRECT_GROUP || self.requested_groups.contains(group)) {
            self.pending_requests.push_back(Request::Send { index });
        }
    }

    pub fn expect_join(&mut self, group: u32) {
        self.requested_groups.push(group);
        self.pending_requests.push_back(Request::Join(group));
    }

    pub fn expect_leave(&mut self, group: u32) {
        self.requested_groups.retain(|&requested| requested != group);
        self.pending_requests.push_back(Request::Leave(group));
    }

    /// Returns the message's send index, and the number of events that were compared with its echo.
    pub fn check_message(
        &mut self,
        position: u64,
        envelope: Envelope,
        payload: &[u8],
    ) -> Result<(u32, usize), Violation> {
        self.advance_position(position)?;
        let Some((header, checksum)) = parse_payload(envelope, payload) else {
            return Err(build_violation!(Integrity, "the checksum at position {position} does not match {envelope:?}"));
        };
        if header.seen_position >= position {
            return Err(build_violation!(Causality, "position {position} was sent after receiving: {header:?}"));
        }
        let is_own = envelope.sender == self.connection;
        if is_own {
            self.complete_request(Request::Send { index: header.send_index })?;
        }
        let (mut is_addressed, mut compared_count) = (is_own && envelope.groups == [DIRECT_GROUP], 0);
        for membership in self.memberships.iter_mut().filter(|membership| envelope.groups.contains(&membership.group)) {
            is_addressed = true;
            if !is_own && membership.group == envelope.groups[0] {
                compared_count = membership.compare_echo(&header.echo)?;
            }
            membership.push_event((position, checksum));
        }
        if !is_addressed {
            return Err(build_violation!(MembersOnly, "position {position} reached a non-member: {envelope:?}"));
        }
        Ok((header.send_index, compared_count))
    }

    pub fn has_tail_marker(&self) -> bool {
        self.tail_position.is_some()
    }

    /// Ends the gap-free events.
    pub fn check_tail_marker(&mut self) -> Result<(), Violation> {
        match self.tail_position.replace(0) {
            None => Ok(()),
            Some(_) => Err(build_violation!(NoGap, "a second tail marker arrived")),
        }
    }

    /// Checks a message after the tail marker. Agreed messages and views can be missing before it.
    pub fn check_tail_message(&mut self, position: u64, envelope: Envelope, payload: &[u8]) -> Result<(), Violation> {
        let previous = self.tail_position.replace(position).unwrap_or(0).max(self.last_position);
        let is_member = self.memberships.iter().any(|membership| envelope.groups.contains(&membership.group));
        let is_direct = envelope.sender == self.connection && envelope.groups == [DIRECT_GROUP];
        if parse_payload(envelope, payload).is_none() {
            Err(build_violation!(Integrity, "the checksum at position {position} does not match {envelope:?}"))
        } else if !envelope.is_safe {
            Err(build_violation!(NoGap, "position {position} follows the tail marker: {envelope:?}"))
        } else if position <= previous {
            Err(build_violation!(OneOrder, "position {position} follows {previous}"))
        } else if !is_member && !is_direct {
            Err(build_violation!(MembersOnly, "position {position} reached a non-member: {envelope:?}"))
        } else {
            Ok(())
        }
    }

    /// Checks `view`, and sets its `member_digest`.
    pub fn check_view(
        &mut self,
        generation: u64,
        position: u64,
        view: &mut View,
        snapshot: &[u64],
    ) -> Result<(), Violation> {
        self.advance_position(position)?;
        if self.generation.replace(generation).is_some_and(|previous| previous != generation) {
            return Err(build_violation!(OneOrder, "the generation changed to {generation} at position {position}"));
        }
        let is_own = view.changed.contains(&self.connection);
        let changed_digest = compute_member_digest(&view.changed);
        if is_own && view.cause == ViewCause::Join {
            self.complete_request(Request::Join(view.group))?;
            if !snapshot.contains(&self.connection) {
                return Err(build_violation!(ViewAgreement, "the snapshot lacks the joiner: {view:?}"));
            }
            let member_digest = compute_member_digest(snapshot).wrapping_sub(changed_digest);
            self.memberships.push(Membership { group: view.group, member_digest, recent_events: VecDeque::new() });
        }
        let Some(index) = self.memberships.iter().position(|membership| membership.group == view.group) else {
            return Err(build_violation!(MembersOnly, "position {position} reached a non-member: {view:?}"));
        };
        let membership = &mut self.memberships[index];
        membership.member_digest = match view.cause {
            ViewCause::Join => membership.member_digest.wrapping_add(changed_digest),
            ViewCause::Suspended | ViewCause::Resumed => membership.member_digest,
            _ => membership.member_digest.wrapping_sub(changed_digest),
        };
        view.member_digest = membership.member_digest;
        let content = u64::from(view.member_digest) << 32 | u64::from(changed_digest.wrapping_add(view.cause as u32));
        membership.push_event((position, hash_integer(content)));
        if is_own && view.cause.is_removal() {
            self.memberships.swap_remove(index);
            if view.cause == ViewCause::Leave {
                self.complete_request(Request::Leave(view.group))?;
            }
        }
        Ok(())
    }

    /// Checks a connection that is open at the end of the drain.
    pub fn check_drained(&self, is_marker_sent: bool) -> Result<(), Violation> {
        match self.pending_requests.front() {
            None if is_marker_sent => Ok(()),
            request => {
                Err(build_violation!(Drain, "no marker was received; the oldest pending request is {request:?}"))
            }
        }
    }

    fn advance_position(&mut self, position: u64) -> Result<(), Violation> {
        if self.has_tail_marker() {
            return Err(build_violation!(NoGap, "a view at position {position} follows the tail marker"));
        }
        match std::mem::replace(&mut self.last_position, position) {
            previous if previous < position => Ok(()),
            previous => Err(build_violation!(OneOrder, "position {position} follows {previous}")),
        }
    }

    fn complete_request(&mut self, request: Request) -> Result<(), Violation> {
        match self.pending_requests.pop_front() {
            Some(expected) if expected == request => Ok(()),
            expected => {
                let position = self.last_position;
                Err(build_violation!(SenderOrder, "own {request:?} at position {position}, expected {expected:?}"))
            }
        }
    }
}
