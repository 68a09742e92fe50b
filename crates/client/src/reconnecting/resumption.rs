//! What a resuming connection repeats on its next connection: one subscription, the sends, and the leaves between them.
//!
//! clients/python has the same rules in `_resumption.py`.

use std::collections::{HashMap, VecDeque};

use ordercast_wire::handshake::capability;
use ordercast_wire::lease::GROUP_SUFFIX;

use super::memberships::Memberships;
use crate::connection::{MAX_TARGET_BYTES, check_targets};
use crate::send_log::SendLog;
use crate::{Connection, Error, Message, Refusal, Result, Start, Target};

const MAX_CHANGE_COUNT: usize = 1 << 17;
const MAX_FORMER_ID_COUNT: usize = 1024;

/// A join or leave that precedes the send `send_id`.
#[derive(Debug)]
struct Change {
    send_id: u64,
    target: Target,
    is_join: bool,
    /// That of a leave in [`Resumption::unanswered_leaves`].
    leave_id: Option<u64>,
}

#[derive(Debug)]
pub struct Resumption {
    /// Where the next connection's messages begin.
    pub start: Start,
    /// Whether the current connection has subscribed, so that it gets a cursor even while its groups are idle.
    is_subscribed: bool,
    /// Whether it has had a `Progress`. An earlier cursor, such as a direct message's, precedes the subscription.
    has_progress: bool,
    /// Whether the current connection has asked for the awaited outcome. The subscription can fill its socket.
    has_requested_outcome: bool,
    /// The leaves without a view, each with its `send_id` and its own id. The messages up to that view are still due.
    unanswered_leaves: HashMap<Target, (u64, u64)>,
    /// It counts up from a random value, because the cluster has the leaves of all clients in one table.
    last_leave_id: u64,
    /// The changes that the current connection has yet to accept.
    changes: VecDeque<Change>,
    /// An upper bound of the size of the next subscription.
    target_bytes: usize,
    /// The ids of the latest ended connections that have sent, if the client does not receive its own messages.
    former_ids: VecDeque<u64>,
}

impl Resumption {
    pub fn new(last_leave_id: u64) -> Self {
        Self {
            start: Start::Now,
            is_subscribed: false,
            has_progress: false,
            has_requested_outcome: false,
            unanswered_leaves: HashMap::new(),
            last_leave_id,
            changes: VecDeque::new(),
            target_bytes: 0,
            former_ids: VecDeque::new(),
        }
    }

    /// Keeps only the request for the outcome, which the current connection must not repeat.
    pub fn forget_targets(&mut self) {
        *self = Self { has_requested_outcome: self.has_requested_outcome, ..Self::new(self.last_leave_id) };
    }

    /// Makes the first requests of `connection`. The past of an election has no use, so it is joined later.
    pub fn open_connection(
        &mut self,
        connection: &mut Connection,
        memberships: &mut Memberships,
        sends: &SendLog,
    ) -> Result<()> {
        connection.require_capability(capability::SUBSCRIPTIONS | capability::RESENDING)?;
        let (elections, mut targets): (Vec<_>, Vec<_>) =
            memberships.pending_joins.drain(..).rev().partition(is_election);
        targets.iter().chain(&elections).for_each(|target| memberships.record_join(target.clone()));
        self.changes.clear();
        let mut leave_ids = Vec::new();
        for (target, &(send_id, leave_id)) in &self.unanswered_leaves {
            memberships.record_left_group(target.clone());
            targets.push(target.clone());
            leave_ids.push(leave_id);
            self.changes.push_back(Change {
                send_id,
                target: target.clone(),
                is_join: false,
                leave_id: Some(leave_id),
            });
        }
        let send_id = sends.get_next_send_id();
        self.changes.extend(elections.into_iter().map(|target| Change {
            send_id,
            target,
            is_join: true,
            leave_id: None,
        }));
        self.changes.make_contiguous().sort_by_key(|change| change.send_id);
        (self.is_subscribed, self.has_requested_outcome) = (!targets.is_empty(), false);
        self.has_progress = false;
        if self.is_subscribed {
            connection.resubscribe_targets(self.start, &targets, &leave_ids)?;
        } else {
            self.start = Start::Now;
        }
        Ok(())
    }

    /// Whether the next connection would join or subscribe, if only to repeat a leave.
    pub fn has_targets(&self, memberships: &Memberships) -> bool {
        memberships.has_targets() || !self.unanswered_leaves.is_empty()
    }

    pub fn handle_end(&mut self, connection: &Connection, memberships: &Memberships, receives_own_messages: bool) {
        self.changes.clear();
        if !self.has_targets(memberships) {
            self.start = Start::Now;
        } else if let Some(cursor) = connection.get_last_cursor().filter(|_| self.has_progress) {
            self.start = Start::After(cursor);
        }
        if !receives_own_messages && connection.has_sent_message() {
            self.former_ids.truncate(MAX_FORMER_ID_COUNT - 1);
            self.former_ids.push_front(connection.get_connection_id());
        }
    }

    pub fn handle_progress(&mut self) {
        self.has_progress = true;
    }

    /// The daemon omits only the messages of the current connection.
    pub fn is_ignored_message(&self, message: &Message) -> bool {
        message.is_replayed && self.former_ids.contains(&message.sender.connection_id)
    }

    /// Whether the connection has subscribed, but its successor would have no point to continue from. A send must wait
    /// meanwhile, or the client could miss that message and the replies to it.
    pub fn is_awaiting_cursor(&self) -> bool {
        self.is_subscribed && !matches!(self.start, Start::After(_)) && !self.has_progress
    }

    pub fn is_change_queue_full(&self) -> bool {
        self.changes.len() >= MAX_CHANGE_COUNT
    }

    /// Fails unless `targets` can be added to the next subscription.
    pub fn reserve_joins(&mut self, targets: &[Target], memberships: &Memberships) -> Result<()> {
        self.target_bytes += targets.iter().map(Target::get_encoded_bytes).sum::<usize>();
        if self.target_bytes > MAX_TARGET_BYTES {
            let all_targets = memberships.list_targets().chain(self.unanswered_leaves.keys());
            let all_targets = all_targets.chain(targets.iter().filter(|target| !memberships.is_joined(target)));
            check_targets(all_targets.clone())?;
            self.target_bytes = all_targets.map(Target::get_encoded_bytes).sum();
        }
        Ok(())
    }

    /// Records a join of a new target, or a leave of a joined one. Without a connection, the next one starts from the result.
    pub fn record_change(&mut self, target: &Target, is_join: bool, send_id: u64, has_connection: bool) {
        let mut leave_id = None;
        if is_join {
            self.unanswered_leaves.remove(target);
        } else if !is_election(target) && (has_connection || self.start != Start::Now) {
            self.last_leave_id = self.last_leave_id.wrapping_add(1);
            leave_id = Some(self.last_leave_id);
            self.unanswered_leaves.insert(target.clone(), (send_id, self.last_leave_id));
        }
        if has_connection {
            self.changes.push_back(Change { send_id, target: target.clone(), is_join, leave_id });
        }
    }

    /// The connection no longer receives `target`, and has no unanswered join of it.
    pub fn handle_removal(&mut self, target: &Target) {
        self.unanswered_leaves.remove(target);
    }

    /// Asks for the awaited outcome, and after it submits the resent messages and the changes, in the order of the
    /// application's calls.
    pub fn submit_requests(&mut self, connection: &mut Connection, sends: &mut SendLog) -> Result<()> {
        if sends.is_awaiting_outcome() {
            if !self.has_requested_outcome {
                sends.request_outcome(connection)?;
                self.has_requested_outcome = true;
            }
            return Err(Error::Refused(Refusal::Reconnecting));
        }
        loop {
            match self.changes.front().filter(|change| change.send_id <= sends.get_next_submitted_id()) {
                Some(Change { target, is_join: true, .. }) if !self.is_subscribed && !is_election(target) => {
                    connection.subscribe(Start::Now, std::slice::from_ref(target))?;
                    self.is_subscribed = true;
                }
                Some(Change { target, leave_id: Some(leave_id), .. }) => connection.leave_target(target, *leave_id)?,
                Some(change) => connection.change_target(&change.target, change.is_join)?,
                None if self.is_awaiting_cursor() => return Err(Error::Refused(Refusal::Reconnecting)),
                None if sends.resend_message(connection)?.is_some() => continue,
                None => return Ok(()),
            }
            self.changes.pop_front();
        }
    }
}

fn is_election(target: &Target) -> bool {
    matches!(target, Target::Group(group) if group.ends_with(GROUP_SUFFIX))
}
