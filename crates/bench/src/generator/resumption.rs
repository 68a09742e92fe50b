//! What a resuming client keeps between its connections. Its sends go through the library's own log.

use std::collections::VecDeque;

use ordercast::send_log::SendLog;
use ordercast::wire::predecessor::Outcome;
use ordercast::wire::subscription::{Prefix, SubscriptionRequest, Target};
use ordercast::{Connection, Error, Service, Start};
use ordercast_checker::ConnectionHandle;

use super::client::Context;
use crate::workload::Workload;

pub struct Resumption {
    sends: SendLog,
    /// The `send_index` of each of the latest accepted sends.
    send_indices: VecDeque<u32>,
    start: Start,
    shard: Option<Prefix<'static>>,
    /// The groups that the client has to leave and whose leave view it lacks.
    pub leaving_indices: Vec<u32>,
    /// The groups of the drain's markers, which it never leaves.
    pub marker_groups: Vec<String>,
    previous_handle: Option<ConnectionHandle>,
}

impl Resumption {
    /// Returns `None` unless the client resumes.
    pub fn new(workload: &Workload, client_index: u32) -> Option<Self> {
        let shard = Prefix { prefix: "", shard_index: client_index, shard_count: workload.prefix_shard_count };
        workload.is_resuming_client(client_index).then(|| Self {
            shard: (shard.shard_index < shard.shard_count).then_some(shard),
            sends: SendLog::new(true),
            send_indices: VecDeque::new(),
            start: Start::Now,
            leaving_indices: Vec::new(),
            marker_groups: Vec::new(),
            previous_handle: None,
        })
    }

    /// Whether new messages have to wait for an outcome or for resent ones.
    #[inline]
    pub fn is_resending(&self) -> bool {
        self.sends.is_awaiting_outcome() || self.sends.get_next_submitted_id() < self.sends.get_next_send_id()
    }

    /// Makes the first requests of `connection`. `next_send_index` is that of the client's next attempt.
    pub fn open_connection(
        &mut self,
        connection: &mut Connection,
        handle: ConnectionHandle,
        groups: &[String],
        next_send_index: u32,
        context: &mut Context,
    ) -> Result<(), Error> {
        let now_ns = context.clock.read_ns();
        if let Some(previous_handle) = self.previous_handle.replace(handle) {
            context.recorder.record_predecessor(handle, now_ns, previous_handle);
            if !self.sends.is_awaiting_outcome() {
                context.recorder.record_outcome(handle, now_ns, Some(self.find_resent_index(next_send_index)));
            }
        }
        let targets =
            Vec::from_iter(groups.iter().map(|group| Target::Group(group)).chain(self.shard.map(Target::Prefix)));
        connection.subscribe(self.start, &Vec::from_iter(targets.iter().map(|&target| target.into())))?;
        let request = SubscriptionRequest::Subscribe { start: self.start, targets };
        context.recorder.record_subscription_request(handle, now_ns, connection.get_cursor(0).generation, &request);
        self.sends.request_outcome(connection)
    }

    pub fn handle_end(&mut self, connection: &Connection) {
        self.sends.discard_confirmed_sends(connection);
        self.sends.handle_end(connection);
        self.start = connection.get_last_cursor().map_or(self.start, Start::After);
    }

    pub fn handle_outcome(
        &mut self,
        outcome: Outcome,
        handle: ConnectionHandle,
        next_send_index: u32,
        context: &mut Context,
    ) {
        let first_resent_index =
            self.sends.handle_outcome(outcome).ok().map(|_| self.find_resent_index(next_send_index));
        context.recorder.record_outcome(handle, context.clock.read_ns(), first_resent_index);
    }

    #[inline]
    pub fn send_message(
        &mut self,
        connection: &mut Connection,
        send_index: u32,
        service: Service,
        groups: &[&str],
        payload: &[u8],
    ) -> Result<(), Error> {
        self.sends.send_message(connection, service, groups, payload)?;
        self.send_indices.push_back(send_index);
        self.send_indices.drain(..self.send_indices.len() - self.sends.get_send_count());
        Ok(())
    }

    pub fn resend_messages(
        &mut self,
        connection: &mut Connection,
        handle: ConnectionHandle,
        context: &mut Context,
    ) -> Result<(), Error> {
        while !self.sends.is_awaiting_outcome()
            && let Some(send_id) = self.sends.resend_message(connection)?
        {
            let send_index = self.find_send_index(send_id).expect("the log has that send");
            context.recorder.record_resend(handle, context.clock.read_ns(), send_index);
        }
        Ok(())
    }

    fn find_resent_index(&self, next_send_index: u32) -> u32 {
        self.find_send_index(self.sends.get_next_submitted_id()).unwrap_or(next_send_index)
    }

    fn find_send_index(&self, send_id: u64) -> Option<u32> {
        let later_count = (self.sends.get_next_send_id() - send_id) as usize;
        self.send_indices.get(self.send_indices.len() - later_count).copied()
    }
}
