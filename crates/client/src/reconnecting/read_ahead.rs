//! The events that a request of a resuming connection reads, because the next connection, an outcome or the first
//! cursor is behind them. A receive reads them too, once they delay a reconnection.

use std::collections::VecDeque;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use super::{ReconnectingConnection, ReconnectingEvent, Resumption};
use crate::{Connection, Cursor, Error, Event, Member, Refusal, Result};

/// What an event and each of its names take besides their bytes.
const OVERHEAD_BYTES: usize = 64;
/// Between two checks of a receive for the end of the connection behind its events.
const HANGUP_CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub struct Entry {
    event: ReconnectingEvent,
    /// The last cursor and the latest connection's generation before the event.
    pub cursor: Option<Cursor>,
    pub generation: u64,
}

#[derive(Debug, Default)]
pub struct ReadAhead {
    entries: VecDeque<Entry>,
    event_bytes: usize,
    /// `None` before the first connection, when there is at most one event.
    pub max_event_bytes: Option<usize>,
    /// The denied sends that no call has reported.
    denial_count: u64,
    /// Whether the current connection accepts no more requests, although its events have not ended.
    pub is_connection_closing: bool,
    /// Whether the application has called `close`.
    pub is_discarding: bool,
    hangup_check_at: Duration,
    /// Whether the last such check has found no usable connection.
    was_disconnected: bool,
}

impl ReadAhead {
    pub fn take_event(&mut self) -> Result<Option<ReconnectingEvent>> {
        self.check_denials()?;
        let Some(Entry { event, .. }) = self.entries.pop_front() else { return Ok(None) };
        self.event_bytes -= get_event_bytes(&event);
        Ok(Some(event))
    }

    pub fn get_first_entry(&self) -> Option<&Entry> {
        self.entries.front()
    }

    pub fn check_denials(&mut self) -> Result<()> {
        match std::mem::take(&mut self.denial_count) {
            0 => Ok(()),
            count => Err(Error::SendsDenied { count }),
        }
    }

    /// Defers the denials with which a confirmed flush of the current connection fails, so that one error has them all.
    pub fn collect_denials(&mut self, flush_result: Result<bool>) -> Result<bool> {
        let Err(Error::SendsDenied { count }) = flush_result else { return flush_result };
        self.denial_count += count;
        Ok(true)
    }

    /// A program that never receives keeps only a few events, however often it reconnects.
    fn push_event(&mut self, event: ReconnectingEvent, cursor: Option<Cursor>, generation: u64) {
        use ReconnectingEvent::{ConnectFailed, Connected, ConnectionLost};
        match (self.entries.back_mut().map(|entry| &mut entry.event), event) {
            (Some(last @ ConnectFailed { .. }), event @ ConnectFailed { .. }) => *last = event,
            (Some(Connected { .. }), ConnectionLost { .. }) => {
                self.event_bytes -= self.entries.pop_back().map_or(0, |entry| get_event_bytes(&entry.event));
            }
            (_, event) => {
                self.event_bytes += get_event_bytes(&event);
                self.entries.push_back(Entry { event, cursor, generation });
            }
        }
    }
}

fn get_event_bytes(event: &ReconnectingEvent) -> usize {
    let get_member_bytes = |member: &Member| OVERHEAD_BYTES + member.name.len();
    OVERHEAD_BYTES
        + match event {
            ReconnectingEvent::Received(Event::Message(message)) => {
                message.payload.len()
                    + message.sender.name.len()
                    + message.groups.iter().map(String::len).sum::<usize>()
            }
            ReconnectingEvent::Received(Event::View(view)) => {
                view.changed.iter().chain(&view.snapshot).map(get_member_bytes).sum()
            }
            _ => 0,
        }
}

impl ReconnectingConnection {
    /// Whether the connection resumes, and has to read events before it can make a request.
    #[doc(hidden)]
    pub fn needs_read_ahead(&self) -> bool {
        self.resumption.is_some()
            && (self.read_ahead.is_connection_closing
                || self.sends.is_awaiting_outcome()
                || self.is_awaiting_cursor()
                || !self.connection.as_ref().is_some_and(|connection| connection.is_open()))
    }

    pub(super) fn is_awaiting_cursor(&self) -> bool {
        self.connection.is_some() && self.resumption.as_ref().is_some_and(Resumption::is_awaiting_cursor)
    }

    fn get_reported_denial_count(&self) -> u64 {
        self.connection.as_ref().map_or(0, Connection::get_reported_denial_count)
    }

    /// Advances a reconnection that the unreceived events have delayed since the last check, or else the cursor could
    /// expire. Returns an event that cannot wait behind those.
    pub(super) fn reconnect_behind_events(&mut self) -> Result<Option<ReconnectingEvent>> {
        let now: Duration = clock_gettime(ClockId::MonotonicCoarse).try_into().expect("the time is positive");
        if now < self.read_ahead.hangup_check_at {
            return Ok(None);
        }
        self.read_ahead.hangup_check_at = now + HANGUP_CHECK_INTERVAL;
        let is_disconnected =
            self.connection.as_ref().map_or(!self.read_ahead.entries.is_empty(), Connection::has_hangup);
        if is_disconnected {
            self.elections.end_terms();
        }
        if !(std::mem::replace(&mut self.read_ahead.was_disconnected, is_disconnected) && is_disconnected) {
            return Ok(None);
        }
        self.read_ahead.is_connection_closing = true;
        match self.restore_connection() {
            Ok(()) | Err(Error::Refused(_) | Error::ReceiveBufferFull) => Ok(None),
            Err(Error::OutcomeUnknown { unknown_sends }) => {
                Ok(Some(ReconnectingEvent::OutcomeUnknown { unknown_sends }))
            }
            Err(error) => Err(error),
        }
    }

    /// Reads events until a request is possible. After a refusal, the descriptor signals when to retry.
    pub(super) fn restore_connection(&mut self) -> Result<()> {
        self.owner.require_owner()?;
        let mut has_read = false;
        while self.needs_read_ahead() {
            if self.read_ahead.is_connection_closing || !self.connection.as_ref().is_some_and(Connection::is_open) {
                self.elections.end_terms();
            }
            let ReadAhead { event_bytes, max_event_bytes, is_discarding, .. } = self.read_ahead;
            if max_event_bytes.is_some_and(|max_bytes| event_bytes > max_bytes) && !is_discarding {
                return Err(Error::ReceiveBufferFull);
            }
            let (cursor, generation) = (self.get_stream_cursor(), self.generation);
            let denial_count = self.get_reported_denial_count();
            match self.poll_event() {
                Ok(Some(ReconnectingEvent::OutcomeUnknown { unknown_sends })) => {
                    return Err(Error::OutcomeUnknown { unknown_sends });
                }
                Ok(Some(_)) if self.read_ahead.is_discarding => {}
                Ok(Some(event)) => self.read_ahead.push_event(event, cursor, generation),
                Ok(None) => break,
                // A flush can have reported it already.
                Err(Error::SendDenied { .. }) => {
                    self.read_ahead.denial_count += self.get_reported_denial_count() - denial_count
                }
                Err(Error::SendsDenied { count }) => self.read_ahead.denial_count += count,
                // The next claim with that lease is denied too.
                Err(Error::InvalidArgument(_)) if self.connection.is_some() => {}
                Err(error) => return Err(error),
            }
            has_read = true;
        }
        if let Some(connection) = &self.connection {
            self.sends.discard_confirmed_sends(connection);
        }
        // The reads have consumed the descriptor's signals, also those for the events of an earlier call.
        if (has_read || !self.needs_read_ahead())
            && let Some(connection) = &self.connection
        {
            connection.signal_waiters();
        }
        if self.needs_read_ahead() { Err(Error::Refused(Refusal::Reconnecting)) } else { Ok(()) }
    }
}
