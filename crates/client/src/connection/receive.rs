//! Reading a connection's event stream.

use std::time::Duration;

use crate::{Connection, Cursor, Event, EventRef, Member, Result, SubscriptionEvent, example};

impl Connection {
    /// Waits for the next event, for at most `timeout`.
    ///
    /// # Errors
    /// [`Timeout`](crate::Error::Timeout), or after the last event and from then on,
    /// [`Disconnected`](crate::Error::Disconnected), [`DaemonLost`](crate::Error::DaemonLost) or
    /// [`DaemonSilent`](crate::Error::DaemonSilent).
    ///
    #[doc = example!(r#"
connection.join("depot/7")?;
let event = connection.receive(Some(std::time::Duration::from_secs(60)))?;
assert!(matches!(event, Event::View(view) if view.cause == ViewCause::Join));
"#)]
    pub fn receive(&mut self, timeout: Option<Duration>) -> Result<Event> {
        self.wait_until(timeout, Self::poll_refilled_event)?;
        self.take_owned_event()
    }

    /// Like [`Connection::receive`], but without an allocation or a copy. The event counts as unread until the next
    /// receive.
    ///
    #[doc = example!(r#"
connection.send(Service::Agreed, &[connection.get_direct_address()], b"text")?;
assert!(matches!(connection.receive_ref(None)?, EventRef::Message(message) if message.content.payload == b"text"));
"#)]
    pub fn receive_ref(&mut self, timeout: Option<Duration>) -> Result<EventRef<'_>> {
        self.wait_until(timeout, Self::poll_refilled_event)?;
        self.take_event()
    }

    /// Returns the next event if one has arrived. It has the errors of [`Connection::receive`], except the timeout.
    ///
    #[doc = example!(r#"
assert_eq!(connection.try_receive()?, None);
"#)]
    pub fn try_receive(&mut self) -> Result<Option<Event>> {
        let event = self.try_receive_ref()?.map(Event::try_from).transpose()?;
        Ok(event.inspect(|_| self.channel.release_events()))
    }

    /// Like [`Connection::try_receive`], but without an allocation or a copy.
    ///
    #[doc = example!(r#"
while let Some(event) = connection.try_receive_ref()? {
    println!("{event:?}");
}
"#)]
    #[inline]
    pub fn try_receive_ref(&mut self) -> Result<Option<EventRef<'_>>> {
        if !self.poll_refilled_event()? {
            if !self.is_poller_exported {
                return Ok(None);
            }
            self.consume_edges(Some(Duration::ZERO))?;
            if !self.poll_event()? {
                return Ok(None);
            }
        }
        self.take_event().map(Some)
    }

    /// Hints that a receive follows soon. An event loop that calls it for a batch of ready connections, before it
    /// receives from any, overlaps their cache misses.
    ///
    #[doc = example!(r#"
connection.prefetch_events();
assert!(connection.try_receive_ref()?.is_none());
"#)]
    #[inline]
    pub fn prefetch_events(&self) {
        self.channel.prefetch_events();
    }

    /// Returns the members of `group` as of the last received event, ordered by connection id. Returns `None` outside
    /// this connection's own join and leave views, and if [`track_views`](crate::ConnectOptions::track_views) is off.
    ///
    #[doc = example!(r#"
connection.join("depot/7")?;
connection.receive(None)?;
let names: Vec<_> = connection.get_members("depot/7").unwrap().map(|member| &member.name).collect();
assert_eq!(names, [connection.get_name()]);
"#)]
    pub fn get_members(&self, group: &str) -> Option<impl ExactSizeIterator<Item = &Member> + use<'_>> {
        self.views.as_ref()?.get_members(group)
    }

    #[inline]
    pub(crate) fn poll_event(&mut self) -> Result<bool> {
        self.channel.poll_event()
    }

    #[inline]
    fn poll_refilled_event(&mut self) -> Result<bool> {
        self.poll_with_refills(self.has_event_loop())
    }

    #[inline]
    pub(crate) fn poll_with_refills(&mut self, has_event_loop: bool) -> Result<bool> {
        while !self.poll_event()? {
            if !self.channel.wait_for_refill(has_event_loop) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Makes the events that were taken cease to count against the receive limit.
    pub(crate) fn release_events(&mut self) {
        self.channel.release_events();
    }

    pub(crate) fn take_owned_event(&mut self) -> Result<Event> {
        let event = self.take_event()?.try_into()?;
        self.channel.release_events();
        Ok(event)
    }

    #[inline]
    pub(crate) fn take_event(&mut self) -> Result<EventRef<'_>> {
        let views = self.views.as_deref_mut().filter(|_| self.updates_views);
        let event = self.channel.take_event(views, self.identity.connection_id)?;
        let position = match event {
            EventRef::Message(message) | EventRef::Subscription(SubscriptionEvent::Replayed(message)) => {
                message.position
            }
            EventRef::View(view) => view.position,
            EventRef::Subscription(SubscriptionEvent::Progress { position, .. }) => {
                self.awaits_replay = false;
                position
            }
            // `Subscription` is no cursor, because it can precede the report of a gap.
            _ => return Ok(event),
        };
        if !self.awaits_replay {
            self.last_cursor = Some(Cursor { generation: self.grant.generation, position });
        }
        Ok(event)
    }
}
