//! A client's unconfirmed sends, across its connections. It is not part of the stable interface.
//!
//! clients/python has the same rules in `_send_log.py`.

use std::collections::VecDeque;
use std::ops::Range;

use ordercast_wire::buffer::ByteQueue;
use ordercast_wire::predecessor::{Outcome, Predecessor};

use crate::{Connection, Result, Service};

/// A send, as the last connection that has accepted it has counted it.
#[derive(Debug)]
struct Entry {
    frame_bytes: usize,
    request_index: u64,
    /// That connection's total request cost after it.
    end_bytes: u64,
}

/// The send window bounds its size.
#[derive(Debug, Default)]
pub struct SendLog {
    keeps_frames: bool,
    next_send_id: u64,
    entries: VecDeque<Entry>,
    frames: ByteQueue,
    /// The first so many entries are with the current connection, or with `predecessor`. The others have to be resent.
    submitted_count: usize,
    submitted_bytes: usize,
    /// The connection whose outcome is awaited, and the number of its denials that are reported.
    predecessor: Option<(Predecessor, u64)>,
    /// The ids of the sends that an outcome has last given up.
    pub(crate) last_unknown_sends: Range<u64>,
}

impl SendLog {
    /// Without `keeps_frames`, it only assigns ids.
    pub fn new(keeps_frames: bool) -> Self {
        Self { keeps_frames, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_send_count(&self) -> usize {
        self.entries.len()
    }

    pub fn is_awaiting_outcome(&self) -> bool {
        self.predecessor.is_some()
    }

    pub fn get_next_send_id(&self) -> u64 {
        self.next_send_id
    }

    /// Returns the id of the next message that the current connection has to accept.
    pub fn get_next_submitted_id(&self) -> u64 {
        self.next_send_id - (self.entries.len() - self.submitted_count) as u64
    }

    /// Returns the request cost that the current connection has to confirm. Nothing may wait to be resent.
    pub fn get_awaited_bytes(&self) -> u64 {
        self.entries.back().map_or(0, |entry| entry.end_bytes)
    }

    /// Like [`Connection::send`], and returns the send's id. Nothing may wait to be resent.
    pub fn send_message(
        &mut self,
        connection: &mut Connection,
        service: Service,
        groups: &[impl AsRef<str>],
        payload: &[u8],
    ) -> Result<u64> {
        debug_assert!(self.predecessor.is_none() && self.submitted_count == self.entries.len());
        connection.send(service, groups, payload)?;
        self.discard_confirmed_sends(connection);
        if self.keeps_frames {
            let frames = self.frames.get_tail();
            frames.extend_from_slice(connection.get_frame_head());
            frames.extend_from_slice(payload);
        }
        let entry = self.record_submission(connection, self.frames.get_size() - self.submitted_bytes);
        self.entries.push_back(entry);
        self.next_send_id += 1;
        Ok(self.next_send_id - 1)
    }

    /// Sends the next message again, and returns its id, or `None` if there is none. No outcome may be awaited.
    pub fn resend_message(&mut self, connection: &mut Connection) -> Result<Option<u64>> {
        debug_assert!(self.predecessor.is_none());
        let (index, send_id) = (self.submitted_count, self.get_next_submitted_id());
        let Some(&Entry { frame_bytes, .. }) = self.entries.get(index) else { return Ok(None) };
        connection.resend_frame(&self.frames.get_bytes()[self.submitted_bytes..][..frame_bytes])?;
        self.entries[index] = self.record_submission(connection, frame_bytes);
        Ok(Some(send_id))
    }

    pub fn discard_confirmed_sends(&mut self, connection: &Connection) {
        if self.predecessor.is_none() {
            let confirmed_bytes = connection.get_confirmed_bytes();
            self.discard_sends_while(|entry| entry.end_bytes <= confirmed_bytes);
        }
    }

    /// `connection` has ended, and its confirmed sends are discarded. Returns the ids of the sends with an unknown outcome, which is none with `keeps_frames`.
    pub fn handle_end(&mut self, connection: &Connection) -> Range<u64> {
        if !self.keeps_frames {
            return self.discard_all_sends();
        }
        if self.predecessor.is_none() && self.submitted_count > 0 {
            let (generation, connection_id) = (connection.get_cursor(0).generation, connection.get_connection_id());
            self.predecessor =
                Some((Predecessor { generation, connection_id }, connection.get_reported_denial_count()));
        }
        self.next_send_id..self.next_send_id
    }

    /// Asks a new connection for the awaited outcome, if there is one.
    pub fn request_outcome(&self, connection: &mut Connection) -> Result<()> {
        self.predecessor.map_or(Ok(()), |(predecessor, _)| connection.request_outcome(predecessor))
    }

    /// Returns the number of the predecessor's unreported denials, or else the ids of the sends that are given up.
    pub fn handle_outcome(&mut self, outcome: Outcome) -> Result<u64, Range<u64>> {
        let Some((_, reported_denial_count)) = self.predecessor.take() else { return Ok(0) };
        let Outcome::Known { request_count, denied_send_count } = outcome else {
            self.last_unknown_sends = self.discard_all_sends();
            return Err(self.last_unknown_sends.clone());
        };
        self.discard_sends_while(|entry| entry.request_index < request_count);
        (self.submitted_count, self.submitted_bytes) = (0, 0);
        Ok(denied_send_count.saturating_sub(reported_denial_count))
    }

    fn record_submission(&mut self, connection: &Connection, frame_bytes: usize) -> Entry {
        self.submitted_count += 1;
        self.submitted_bytes += frame_bytes;
        Entry { frame_bytes, request_index: connection.get_request_count() - 1, end_bytes: connection.get_sent_bytes() }
    }

    fn discard_sends_while(&mut self, is_ordered: impl Fn(&Entry) -> bool) {
        let mut discarded_bytes = 0;
        while self.submitted_count > 0 && is_ordered(&self.entries[0]) {
            discarded_bytes += self.entries.pop_front().map_or(0, |entry| entry.frame_bytes);
            self.submitted_count -= 1;
        }
        if discarded_bytes > 0 {
            self.submitted_bytes -= discarded_bytes;
            self.frames.discard(discarded_bytes);
        }
    }

    fn discard_all_sends(&mut self) -> Range<u64> {
        let send_ids = self.next_send_id - self.entries.len() as u64..self.next_send_id;
        *self = Self { next_send_id: self.next_send_id, ..Self::new(self.keeps_frames) };
        send_ids
    }
}
