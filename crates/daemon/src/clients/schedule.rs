//! Which connections need a time slice, a flush, a copy of deferred frames, a timer or their removal.
//!
//! A flag in the connection keeps it in each queue at most once. An entry that outlives its connection causes at
//! most one unnecessary time slice or flush.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};

use ordercast_core::{ClientKey, Time};
use slab::Slab;

use super::connection::Connection;

#[derive(Default)]
pub struct Schedule {
    run_queue: VecDeque<ClientKey>,
    /// Connections whose next time slice waits for space in the node's send buffer.
    blocked_queue: VecDeque<ClientKey>,
    /// Connections whose next read waits for space in the request budget.
    read_waits: VecDeque<ClientKey>,
    flushes: VecDeque<ClientKey>,
    copies: VecDeque<ClientKey>,
    /// These connections keep `is_copy_queued`.
    postponed_copies: BinaryHeap<Reverse<(Time, ClientKey)>>,
    removals: VecDeque<ClientKey>,
    timers: BTreeSet<(Time, ClientKey)>,
}

#[inline]
fn push_key(queue: &mut VecDeque<ClientKey>, key: ClientKey, is_queued: &mut bool) {
    if !std::mem::replace(is_queued, true) {
        queue.push_back(key);
    }
}

#[inline]
fn pop_key(
    queue: &mut VecDeque<ClientKey>,
    connections: &mut Slab<Connection>,
    get_flag: impl Fn(&mut Connection) -> &mut bool,
) -> Option<ClientKey> {
    std::iter::from_fn(|| queue.pop_front())
        .find(|&key| connections.get_mut(key).is_some_and(|connection| std::mem::take(get_flag(connection))))
}

impl Schedule {
    pub fn mark_runnable(&mut self, key: ClientKey, connection: &mut Connection) {
        push_key(&mut self.run_queue, key, &mut connection.is_in_run_queue);
    }

    pub fn mark_blocked(&mut self, key: ClientKey, connection: &mut Connection) {
        push_key(&mut self.blocked_queue, key, &mut connection.is_in_blocked_queue);
    }

    pub fn add_read_wait(&mut self, key: ClientKey, connection: &mut Connection) {
        push_key(&mut self.read_waits, key, &mut connection.is_read_wait_queued);
    }

    pub fn has_read_waits(&self) -> bool {
        !self.read_waits.is_empty()
    }

    /// Gives a time slice to the connection that has waited longest for a read.
    pub fn end_read_wait(&mut self, connections: &mut Slab<Connection>) -> Option<ClientKey> {
        let key = pop_key(&mut self.read_waits, connections, |connection| &mut connection.is_read_wait_queued)?;
        self.mark_runnable(key, &mut connections[key]);
        Some(key)
    }

    #[inline]
    pub fn add_flush(&mut self, key: ClientKey, connection: &mut Connection) {
        push_key(&mut self.flushes, key, &mut connection.is_flush_queued);
    }

    pub fn add_copy(&mut self, key: ClientKey, connection: &mut Connection) {
        push_key(&mut self.copies, key, &mut connection.is_copy_queued);
    }

    pub fn add_removal(&mut self, key: ClientKey, connection: &mut Connection) {
        push_key(&mut self.removals, key, &mut connection.is_removal_queued);
    }

    pub fn postpone_copy(&mut self, key: ClientKey, connection: &mut Connection, time: Time) {
        if !std::mem::replace(&mut connection.is_copy_queued, true) {
            self.postponed_copies.push(Reverse((time, key)));
        }
    }

    /// Queues the postponed copies that are due.
    pub fn resume_copies(&mut self, now: Time) {
        while let Some(&Reverse((time, key))) = self.postponed_copies.peek()
            && time <= now
        {
            self.postponed_copies.pop();
            self.copies.push_back(key);
        }
    }

    pub fn get_copy_deadline(&self) -> Time {
        self.postponed_copies.peek().map_or(Time::NEVER, |&Reverse((time, _))| time)
    }

    /// Replaces the time at which the connection gets a time slice without any other cause.
    pub fn set_timer(&mut self, key: ClientKey, connection: &mut Connection, time: Time) {
        self.timers.remove(&(std::mem::replace(&mut connection.timer, time), key));
        if time != Time::NEVER {
            self.timers.insert((time, key));
        }
    }

    /// Blocked connections come first, so that each gets its share of a send buffer that is usually full.
    pub fn pop_runnable(&mut self, connections: &mut Slab<Connection>, is_daemon_full: bool) -> Option<ClientKey> {
        if !is_daemon_full
            && let Some(key) =
                pop_key(&mut self.blocked_queue, connections, |connection| &mut connection.is_in_blocked_queue)
        {
            return Some(key);
        }
        pop_key(&mut self.run_queue, connections, |connection| &mut connection.is_in_run_queue)
    }

    #[inline]
    pub fn take_flush(&mut self, connections: &mut Slab<Connection>) -> Option<ClientKey> {
        pop_key(&mut self.flushes, connections, |connection| &mut connection.is_flush_queued)
    }

    pub fn take_copy(&mut self, connections: &mut Slab<Connection>) -> Option<ClientKey> {
        pop_key(&mut self.copies, connections, |connection| &mut connection.is_copy_queued)
    }

    pub fn take_removal(&mut self, connections: &mut Slab<Connection>) -> Option<ClientKey> {
        pop_key(&mut self.removals, connections, |connection| &mut connection.is_removal_queued)
    }

    /// Gives a time slice to each connection whose timer has expired, and returns the next expiry.
    pub fn expire_timers(&mut self, connections: &mut Slab<Connection>, now: Time) -> Time {
        while let Some(&(time, key)) = self.timers.first() {
            if time > now {
                return time;
            }
            self.set_timer(key, &mut connections[key], Time::NEVER);
            self.mark_runnable(key, &mut connections[key]);
        }
        Time::NEVER
    }

    pub fn has_work(&self, is_daemon_full: bool) -> bool {
        [&self.run_queue, &self.flushes, &self.copies, &self.removals].iter().any(|queue| !queue.is_empty())
            || (!is_daemon_full && !self.blocked_queue.is_empty())
    }
}
