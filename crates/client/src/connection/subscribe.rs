//! Subscriptions: to prefixes, and from a point in the past.

use ordercast_wire::handshake::capability;
use ordercast_wire::leave::LeaveRequest;
use ordercast_wire::limits::MAX_PAYLOAD_BYTES;
use ordercast_wire::subscription::SubscriptionRequest;

use crate::{Connection, Cursor, Error, Prefix, Result, Start, Target, example};

/// The largest total of [`Target::get_encoded_bytes`] in one request.
pub const MAX_TARGET_BYTES: usize = MAX_PAYLOAD_BYTES;

impl Connection {
    /// Joins the groups of `targets` and subscribes to its prefixes, without waiting.
    ///
    /// With a `start` in the past, their messages since then precede the live events, and have
    /// [`is_replayed`](crate::Message::is_replayed). If some are missing, [`HistoryUnavailable`](crate::Event) follows the
    /// gap-free ones. Such a request must precede every other join and subscription of the connection.
    ///
    #[doc = example!(r#"
connection.subscribe(Start::Now, &[Prefix::new("truck/").into()])?;
connection.send(Service::Agreed, &["truck/7"], b"arrived")?;
while !matches!(connection.receive(None)?, Event::Message(_)) {}
"#)]
    pub fn subscribe(&mut self, start: Start, targets: &[Target]) -> Result<()> {
        self.resubscribe_targets(start, targets, &[])
    }

    /// Like [`Connection::subscribe`]. The last of `targets` have the unanswered leaves `leave_ids`.
    pub(crate) fn resubscribe_targets(&mut self, start: Start, targets: &[Target], leave_ids: &[u64]) -> Result<()> {
        check_targets(targets)?;
        if start != Start::Now && self.has_joined {
            return Err(Error::InvalidArgument(format!("start is {start:?}, which must precede every other join")));
        }
        let free_bytes = MAX_TARGET_BYTES - targets.iter().map(Target::get_encoded_bytes).sum::<usize>();
        let leave_ids = leave_ids[leave_ids.len().saturating_sub(free_bytes / size_of::<u64>())..].to_vec();
        let targets = targets.iter().map(Target::borrow_target).collect();
        if self.is_tracking_leaves() && !leave_ids.is_empty() {
            self.submit_subscription(|output| LeaveRequest::Resubscribe { leave_ids, start, targets }.write(output))?;
        } else {
            self.submit_subscription(|output| SubscriptionRequest::Subscribe { start, targets }.write(output))?;
        }
        self.has_joined = true;
        if start != Start::Now {
            self.last_cursor = if let Start::After(cursor) = start { Some(cursor) } else { None };
            self.awaits_replay = true;
        }
        Ok(())
    }

    /// Requests the end of the subscription to `prefix`, without waiting. It ends with [`Unsubscribed`](crate::Event).
    ///
    #[doc = example!(r#"
connection.subscribe(Start::Now, &[Prefix::new("truck/").into()])?;
connection.unsubscribe(&Prefix::new("truck/"))?;
while !matches!(connection.receive(None)?, Event::Unsubscribed { .. }) {}
"#)]
    pub fn unsubscribe(&mut self, prefix: &Prefix) -> Result<()> {
        prefix.check_limits()?;
        self.submit_subscription(|output| SubscriptionRequest::Unsubscribe(prefix.borrow_prefix()).write(output))
    }

    /// Leaves `target`, so that a later connection can ask for the position of `leave_id`.
    pub(crate) fn leave_target(&mut self, target: &Target, leave_id: u64) -> Result<()> {
        if !self.is_tracking_leaves() {
            return self.change_target(target, false);
        }
        let request = LeaveRequest::TrackedLeave { leave_id, target: target.borrow_target() };
        self.submit_subscription(|output| request.write(output))
    }

    /// Returns the cursor of the last received message, view or [`Progress`](crate::Event), or before any, that of
    /// [`Start::After`]. A subscription after it continues this connection's messages with no gap and no overlap.
    ///
    #[doc = example!(r#"
connection.join("depot/7")?;
let Event::View(view) = connection.receive(None)? else { panic!("expected a view") };
assert_eq!(connection.get_last_cursor(), Some(connection.get_cursor(view.position)));
"#)]
    pub fn get_last_cursor(&self) -> Option<Cursor> {
        self.last_cursor
    }

    pub(crate) fn require_capability(&self, capability: u32) -> Result<()> {
        if self.grant.capabilities & capability == capability {
            return Ok(());
        }
        Err(Error::InvalidArgument("the daemon has no subscriptions and no resumption: upgrade it to 0.3.0".into()))
    }

    fn is_tracking_leaves(&self) -> bool {
        self.grant.capabilities & capability::LEFT_TARGETS != 0
    }

    fn submit_subscription(&mut self, write_frame: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        self.require_capability(capability::SUBSCRIPTIONS)?;
        self.frame_head.clear();
        write_frame(&mut self.frame_head);
        let result = self.submit_frame(&[], false);
        self.frame_head = Vec::new();
        result
    }
}

pub fn check_targets<'a>(targets: impl IntoIterator<Item = &'a Target>) -> Result<()> {
    let mut target_bytes = 0;
    for target in targets {
        target.check_limits()?;
        target_bytes += target.get_encoded_bytes();
    }
    if target_bytes > MAX_TARGET_BYTES {
        let message = format!("the groups and prefixes take {target_bytes} bytes, expected at most {MAX_TARGET_BYTES}");
        return Err(Error::InvalidArgument(message));
    }
    Ok(())
}
