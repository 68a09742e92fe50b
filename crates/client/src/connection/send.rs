//! Requests and their flow control.

use std::time::{Duration, Instant};

use ordercast_wire::event::parse_direct_address;
use ordercast_wire::frame::write_header;
use ordercast_wire::limits::{DIRECT_ADDRESS_PREFIX, MAX_GROUP_NAME_BYTES, MAX_GROUPS_PER_SEND, MAX_PAYLOAD_BYTES};
use ordercast_wire::predecessor::Predecessor;
use ordercast_wire::request::{Content, Request};
use ordercast_wire::session::{ClientFrame, SEND_FRAME, get_frame_cost_bytes};

use crate::{Connection, Error, Refusal, Result, Service, Start, Target, example};

impl Connection {
    /// Sends `payload` once to each member of any of `groups`, without waiting. The sender need not be a member.
    ///
    /// `Ok` means that the local daemon has the message: it is ordered after this connection's earlier requests, even
    /// if this process exits or the daemon stops gracefully. After any error, the message is never delivered.
    ///
    #[doc = example!(r#"
match connection.send(Service::Safe, &["depot/7", "audit"], b"load 42 assigned") {
    Err(Error::Refused(refusal)) => println!("not sent: {refusal}"),
    result => result?,
}
"#)]
    pub fn send(&mut self, service: Service, groups: &[impl AsRef<str>], payload: &[u8]) -> Result<()> {
        check_size("the number of groups", groups.len(), 1, MAX_GROUPS_PER_SEND)?;
        check_size("the payload's byte count", payload.len(), 0, MAX_PAYLOAD_BYTES)?;
        let mut body_bytes = 2 + payload.len();
        for group in groups {
            check_destination(group.as_ref())?;
            body_bytes += 1 + group.as_ref().len();
        }
        self.frame_head.clear();
        write_header(&mut self.frame_head, SEND_FRAME, body_bytes);
        Content::write(&mut self.frame_head, service, groups, &[]);
        self.submit_frame(payload, true)?;
        self.last_send_bytes = self.sent_bytes;
        Ok(())
    }

    /// Like [`Connection::send`], but waits and retries while the message is refused, for at most `timeout`.
    ///
    #[doc = example!(r#"
for index in 0..1000 {
    connection.send_blocking(Service::Agreed, &["positions"], format!("{index}").as_bytes(), None)?;
}
"#)]
    pub fn send_blocking(
        &mut self,
        service: Service,
        groups: &[impl AsRef<str>],
        payload: &[u8],
        timeout: Option<Duration>,
    ) -> Result<()> {
        let mut first_refusal_at = None;
        loop {
            match self.send(service, groups, payload) {
                Err(Error::Refused(_)) => {}
                result => return result,
            }
            let start = *first_refusal_at.get_or_insert_with(Instant::now);
            self.wait_until_sendable(timeout.map(|timeout| timeout.saturating_sub(start.elapsed())))?;
        }
    }

    /// Requests membership of `group`, without waiting. It starts with the connection's own join view.
    /// Only [`Refusal::SendWindowFull`] refuses it.
    ///
    #[doc = example!(r#"
connection.join("depot/7")?;
assert!(matches!(connection.receive(None)?, Event::View(view) if view.snapshot.len() == 1));
"#)]
    pub fn join(&mut self, group: &str) -> Result<()> {
        check_joinable_group(group)?;
        self.change_membership(group, Request::Join(group))?;
        self.has_joined = true;
        Ok(())
    }

    /// Requests the end of the membership of `group`, without waiting. It ends with the connection's own leave view.
    /// Only [`Refusal::SendWindowFull`] refuses it.
    ///
    #[doc = example!(r#"
connection.join("depot/7")?;
connection.leave("depot/7")?;
connection.receive(None)?;
assert!(matches!(connection.receive(None)?, Event::View(view) if view.cause == ViewCause::Leave));
"#)]
    pub fn leave(&mut self, group: &str) -> Result<()> {
        self.change_membership(group, Request::Leave(group))
    }

    /// Whether a send would be accepted now. After false or a refusal, the descriptor signals when to retry.
    ///
    #[doc = example!(r#"
assert!(connection.is_sendable()?);
"#)]
    pub fn is_sendable(&mut self) -> Result<bool> {
        self.channel.prepare_request()?;
        let refusal = self.find_refusal(true);
        // Looking for the credit can find the end of the connection, whose edge does not come again.
        self.channel.prepare_request()?;
        Ok(refusal?.is_none() && !self.channel.is_write_blocked())
    }

    /// Waits until [`Connection::is_sendable`], for at most `timeout`. Events stay queued meanwhile.
    ///
    #[doc = example!(r#"
while let Err(Error::Refused(_)) = connection.join("depot/7") {
    connection.wait_until_sendable(None)?;
}
"#)]
    pub fn wait_until_sendable(&mut self, timeout: Option<Duration>) -> Result<()> {
        self.wait_until(timeout, Self::is_sendable)
    }

    /// Whether every accepted request has a position in the order. After false, the descriptor signals when to ask
    /// again. Fails if the connection has ended with a request whose outcome is unknown, and once with
    /// [`Error::SendsDenied`] for denials that no receive has reported.
    ///
    #[doc = example!(r#"
connection.send(Service::Agreed, &["depot/7"], b"text")?;
connection.flush(None)?;
assert!(connection.is_flushed()?);
"#)]
    pub fn is_flushed(&mut self) -> Result<bool> {
        self.require_owner()?;
        self.poll_confirmation(self.sent_bytes)
    }

    /// Waits until [`Connection::is_flushed`], for at most `timeout`. Events stay queued meanwhile.
    ///
    #[doc = example!(r#"
connection.send(Service::Agreed, &["depot/7"], b"last update")?;
connection.flush(None)?;
"#)]
    pub fn flush(&mut self, timeout: Option<Duration>) -> Result<()> {
        self.wait_until(timeout, Self::is_flushed)
    }

    /// Hints that a request follows soon, as [`Connection::prefetch_events`] does for a receive.
    ///
    #[doc = example!(r#"
connection.prefetch_requests();
connection.send(Service::Agreed, &["depot/7"], b"text")?;
"#)]
    #[inline]
    pub fn prefetch_requests(&self) {
        self.channel.prefetch_requests();
    }

    /// Like [`Connection::is_flushed`], for the requests up to the total cost `awaited_bytes`.
    pub(super) fn poll_confirmation(&mut self, awaited_bytes: u64) -> Result<bool> {
        if self.get_confirmed_bytes() >= awaited_bytes {
            return self.channel.check_denials().map(|()| true);
        }
        let watch_result = self.channel.watch_confirmations(awaited_bytes, self.sent_bytes);
        // The daemon confirms before it ends a connection, so the ending is read first.
        self.channel.sample_liveness(Instant::now());
        let ending = self.channel.get_ending();
        if self.get_confirmed_bytes() >= awaited_bytes {
            return self.channel.check_denials().map(|()| true);
        }
        ending.map_or(watch_result.map(|()| false), |ending| Err(self.channel.record_error(ending.into())))
    }

    pub(crate) fn check_denials(&mut self) -> Result<()> {
        self.channel.check_denials()
    }

    pub(crate) fn get_exceeded_max_lease_ms(&self) -> Option<u32> {
        self.channel.exceeded_max_lease_ms
    }

    pub(crate) fn get_reported_denial_count(&self) -> u64 {
        self.channel.reported_denial_count
    }

    pub(crate) fn get_request_count(&self) -> u64 {
        self.request_count
    }

    pub(crate) fn has_sent_message(&self) -> bool {
        self.last_send_bytes > 0
    }

    /// Returns the frame of the last send, without its payload.
    pub(crate) fn get_frame_head(&self) -> &[u8] {
        &self.frame_head
    }

    /// `frame` is one that another connection has accepted.
    pub(crate) fn resend_frame(&mut self, frame: &[u8]) -> Result<()> {
        self.frame_head.clear();
        self.submit_frame(frame, true)?;
        self.last_send_bytes = self.sent_bytes;
        Ok(())
    }

    /// The frame has no cost, and is no request.
    pub(crate) fn request_outcome(&mut self, predecessor: Predecessor) -> Result<()> {
        self.channel.prepare_request()?;
        self.frame_head.clear();
        predecessor.write(&mut self.frame_head);
        self.channel.send_frame(&self.frame_head, &[])
    }

    pub(crate) fn change_target(&mut self, target: &Target, is_join: bool) -> Result<()> {
        match (target, is_join) {
            (Target::Group(group), true) => self.join(group),
            (Target::Group(group), false) => self.leave(group),
            (Target::Prefix(_), true) => self.subscribe(Start::Now, std::slice::from_ref(target)),
            (Target::Prefix(prefix), false) => self.unsubscribe(prefix),
        }
    }

    /// Returns a size that covers the rest of this connection's events, and the start of the next one's replay.
    pub(crate) fn get_max_read_ahead_bytes(&self) -> usize {
        self.channel.get_max_buffered_bytes().max(2 * self.receive_limit_bytes)
    }

    pub(crate) fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    #[inline]
    pub(crate) fn get_confirmed_bytes(&self) -> u64 {
        self.channel.get_credit().confirmed_bytes
    }

    fn change_membership(&mut self, group: &str, request: Request) -> Result<()> {
        check_group_name(group)?;
        self.frame_head.clear();
        ClientFrame::Request(request).write(&mut self.frame_head);
        self.submit_frame(&[], false)
    }

    /// Accepts or refuses the frame `frame_head` + `payload`.
    pub(super) fn submit_frame(&mut self, payload: &[u8], is_message: bool) -> Result<()> {
        self.channel.prepare_request()?;
        let result = match self.find_refusal(is_message) {
            Ok(None) => self.channel.send_frame(&self.frame_head, payload),
            Ok(Some(refusal)) => Err(Error::Refused(refusal)),
            Err(error) => Err(error),
        };
        match result {
            Ok(()) => self.sent_bytes += get_frame_cost_bytes(self.frame_head.len() + payload.len()) as u64,
            Err(Error::Refused(refusal)) => return Err(self.channel.record_refusal(refusal)),
            Err(error) => return Err(self.channel.record_error(error)),
        }
        self.request_count += 1;
        Ok(())
    }

    /// Returns why a request would be refused now, after arranging for an edge when that changes.
    #[inline]
    fn find_refusal(&mut self, is_message: bool) -> Result<Option<Refusal>> {
        if self.get_unordered_bytes() >= self.send_window_bytes {
            // Waiting for half of the window gives a busy sender one wake-up per half and not per request.
            let confirmed_bytes = self.sent_bytes - self.send_window_bytes / 2;
            let watch_result = self.channel.watch_confirmations(confirmed_bytes, self.sent_bytes);
            if self.get_unordered_bytes() >= self.send_window_bytes {
                return watch_result.map(|()| Some(Refusal::SendWindowFull));
            }
        }
        if is_message && self.channel.get_credit().is_daemon_full {
            let watch_result = self.channel.watch_buffer_space();
            if self.channel.get_credit().is_daemon_full {
                return watch_result.map(|()| Some(Refusal::DaemonBufferFull));
            }
        }
        Ok(None)
    }

    #[inline]
    fn get_unordered_bytes(&self) -> u64 {
        self.sent_bytes.saturating_sub(self.get_confirmed_bytes())
    }
}

/// Nobody can join a name with the direct address prefix, so a malformed address would silently reach no one.
fn check_destination(group: &str) -> Result<()> {
    check_group_name(group)?;
    if group.starts_with(DIRECT_ADDRESS_PREFIX) && parse_direct_address(group).is_none() {
        let message = format!("{group:?} is not a direct address, expected @16_LOWER_CASE_HEX_DIGITS@DAEMON_NAME");
        return Err(Error::InvalidArgument(message));
    }
    Ok(())
}

pub fn check_joinable_group(group: &str) -> Result<()> {
    if group.starts_with(DIRECT_ADDRESS_PREFIX) {
        return Err(Error::InvalidArgument(format!("cannot join {group:?}: '@' starts a direct address")));
    }
    check_group_name(group)
}

fn check_group_name(group: &str) -> Result<()> {
    check_size("a group name's byte count", group.len(), 1, MAX_GROUP_NAME_BYTES)
}

fn check_size(description: &str, value: usize, minimum: usize, maximum: usize) -> Result<()> {
    if (minimum..=maximum).contains(&value) {
        return Ok(());
    }
    Err(Error::InvalidArgument(format!("{description} is {value}, expected {minimum} to {maximum}")))
}
