//! A connection: its identity, its descriptors and how it waits.

mod close;
mod receive;
mod send;
mod sharing;
mod subscribe;

use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use ordercast_wire::cursor::Cursor;
use ordercast_wire::handshake::{Grant, Welcome};

pub(crate) use self::send::check_joinable_group;
pub(crate) use self::subscribe::{MAX_TARGET_BYTES, check_targets};
use crate::channel::Channel;
use crate::poller::{Poller, Readiness};
use crate::views::Views;
use crate::{ConnectOptions, Error, Member, Result, example};

/// A client's connection to its local daemon.
///
/// Dropping it disconnects the client without waiting. The daemon still submits its accepted requests, but only
/// [`Connection::close`] reports whether they were ordered.
///
/// In a child of `fork`, its methods return [`Error::InheritedConnection`], and dropping it does not affect the parent.
#[derive(Debug)]
pub struct Connection {
    channel: Channel,
    /// Created by the first call that needs it, because it costs two descriptors.
    poller: Option<Poller>,
    /// Whether the application waits on the poller's descriptor.
    is_poller_exported: bool,
    /// Whether it has the raw descriptors.
    has_raw_descriptors: AtomicBool,
    pub(crate) views: Option<Box<Views>>,
    /// False in a reconnecting connection, which can take an event before the application receives it.
    pub(crate) updates_views: bool,
    identity: Member,
    grant: Grant,
    last_cursor: Option<Cursor>,
    /// Until a requested replay's first `Progress`, an earlier direct message would move the cursor past it.
    awaits_replay: bool,
    /// Whether it has accepted a join or a subscription.
    has_joined: bool,
    request_count: u64,
    /// Total cost of the accepted requests.
    sent_bytes: u64,
    /// The value of `sent_bytes` after the last accepted send.
    last_send_bytes: u64,
    send_window_bytes: u64,
    receive_limit_bytes: usize,
    /// Holds a request frame without its payload.
    frame_head: Vec<u8>,
}

/// The descriptors of [`Connection::get_raw_descriptors`]. Never read or write them.
#[derive(Clone, Copy, Debug)]
pub struct RawDescriptors<'a> {
    /// Register it with `EPOLLIN | EPOLLET`. It is always readable, so level-triggered polling does not work.
    pub event: BorrowedFd<'a>,
    /// Register it with `EPOLLIN | EPOLLOUT | EPOLLET`. With shared memory, `EPOLLOUT` is not needed.
    pub socket: BorrowedFd<'a>,
}

impl Connection {
    /// Connects to the daemon that listens at `socket_path`, with the default [`ConnectOptions`].
    ///
    #[doc = example!(r#"
let connection = Connection::connect(socket_path)?;
"#)]
    pub fn connect(socket_path: impl AsRef<Path>) -> Result<Self> {
        ConnectOptions::new().connect(socket_path)
    }

    pub(crate) fn new(channel: Channel, welcome: &Welcome, grant: Grant, tracks_views: bool) -> Self {
        Self {
            channel,
            poller: None,
            is_poller_exported: false,
            has_raw_descriptors: AtomicBool::new(false),
            views: tracks_views.then(Box::default),
            updates_views: true,
            identity: Member { connection_id: welcome.connection_id, is_suspended: false, name: welcome.name.into() },
            grant,
            last_cursor: None,
            awaits_replay: false,
            has_joined: false,
            request_count: 0,
            sent_bytes: 0,
            last_send_bytes: 0,
            send_window_bytes: welcome.send_window_bytes.into(),
            receive_limit_bytes: welcome.receive_limit_bytes as usize,
            frame_head: Vec::new(),
        }
    }

    /// Returns the name that other clients see: `CLIENT_NAME@DAEMON_NAME`.
    ///
    #[doc = example!(r#"
assert!(connection.get_name().contains('@'));
"#)]
    pub fn get_name(&self) -> &str {
        &self.identity.name
    }

    /// Returns the id that other clients see. No other connection has it, even with the same name.
    ///
    #[doc = example!(r#"
assert_ne!(connection.get_connection_id(), Connection::connect(socket_path)?.get_connection_id());
"#)]
    pub fn get_connection_id(&self) -> u64 {
        self.identity.connection_id
    }

    /// Returns the cursor of this connection's event at `position`. Unlike a position, it identifies that event even after
    /// a restart of the cluster.
    ///
    #[doc = example!(r#"
connection.join("depot/7")?;
let Event::View(view) = connection.receive(None)? else { panic!("expected a view") };
let text = connection.get_cursor(view.position).to_string();
assert_eq!(text.parse(), Ok(Cursor { generation: view.generation, position: view.position }));
"#)]
    pub fn get_cursor(&self, position: u64) -> Cursor {
        Cursor { generation: self.grant.generation, position }
    }

    /// Returns the destination name that addresses only this connection.
    ///
    #[doc = example!(r#"
let mut sender = Connection::connect(socket_path)?;
sender.send(Service::Agreed, &[connection.get_direct_address()], b"for one client")?;
assert!(matches!(connection.receive(None)?, Event::Message(_)));
"#)]
    pub fn get_direct_address(&self) -> String {
        self.identity.format_direct_address()
    }

    /// Returns the bytes of unread events above which the daemon disconnects this client.
    ///
    #[doc = example!(r#"
assert!(connection.get_receive_limit_bytes() > limits::MAX_PAYLOAD_BYTES);
"#)]
    pub fn get_receive_limit_bytes(&self) -> usize {
        self.receive_limit_bytes
    }

    /// Returns one descriptor for `poll`, `select` or `epoll`.
    ///
    /// When it is readable, call [`Connection::try_receive`] until that returns `None`. Then retry a refused request or
    /// [`Connection::is_flushed`].
    ///
    #[doc = example!(r#"
use rustix::event::{PollFd, PollFlags, poll};

connection.join("depot/7")?;
while connection.get_members("depot/7").is_none() {
    poll(&mut [PollFd::new(&connection.get_descriptor()?, PollFlags::IN)], None)?;
    while let Some(event) = connection.try_receive()? {
        println!("{event:?}");
    }
}
"#)]
    pub fn get_descriptor(&mut self) -> Result<BorrowedFd<'_>> {
        self.require_owner()?;
        if !self.is_poller_exported {
            self.open_poller()?;
            self.is_poller_exported = true;
            // An earlier wait may have consumed the edge of an unread event.
            self.channel.get_wakeup().signal();
        }
        Ok(self.open_poller()?.as_fd())
    }

    /// Returns the descriptors for a process that has thousands of connections in its own edge-triggered epoll.
    /// This saves two descriptors per connection and one system call per wake-up.
    ///
    /// After an edge on `socket`, call [`Connection::check_daemon`]. After any edge, and every second to detect a
    /// silent daemon, call [`Connection::try_receive_ref`] until it returns `None`.
    ///
    #[doc = example!(r#"
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};

let epoll = epoll::create(CreateFlags::CLOEXEC)?;
let descriptors = connection.get_raw_descriptors();
epoll::add(&epoll, descriptors.event, EventData::new_u64(0), EventFlags::IN | EventFlags::ET)?;
epoll::add(&epoll, descriptors.socket, EventData::new_u64(1), EventFlags::IN | EventFlags::ET)?;
"#)]
    pub fn get_raw_descriptors(&self) -> RawDescriptors<'_> {
        self.has_raw_descriptors.store(true, Ordering::Relaxed);
        self.channel.get_raw_descriptors()
    }

    /// Checks now whether the daemon has closed the socket, so that the next receive can report it.
    /// Only a user of [`Connection::get_raw_descriptors`] needs it.
    ///
    #[doc = example!(r#"
connection.check_daemon();
assert!(connection.try_receive_ref()?.is_none());
"#)]
    pub fn check_daemon(&mut self) {
        // The socket transport finds a hang-up when it reads.
        if self.channel.is_shared_memory() && self.require_owner().is_ok() {
            self.channel.check_socket();
        }
    }

    pub(crate) fn is_open(&self) -> bool {
        self.require_owner().is_ok() && self.channel.get_ending().is_none()
    }

    pub(crate) fn has_hangup(&self) -> bool {
        self.channel.has_hangup()
    }

    /// Waits for the frames that the daemon has announced to an empty socket, and returns whether some have arrived.
    /// Without this, an application that polls would receive only one socket buffer in each interval.
    pub(crate) fn wait_for_refill(&mut self) -> bool {
        self.channel.wait_for_refill(false)
    }

    /// Whether the application has a descriptor that signals a refill.
    fn has_event_loop(&self) -> bool {
        self.is_poller_exported || self.has_raw_descriptors.load(Ordering::Relaxed)
    }

    fn require_owner(&self) -> Result<()> {
        self.channel.require_owner()
    }

    pub(crate) fn open_poller(&mut self) -> Result<&Poller> {
        Ok(match &mut self.poller {
            Some(poller) => poller,
            poller => {
                poller.insert(Poller::new(self.channel.get_raw_descriptors(), self.channel.get_check_interval())?)
            }
        })
    }

    /// Waits for the poller's next edges, and consumes them.
    pub(crate) fn consume_edges(&mut self, timeout: Option<Duration>) -> Result<()> {
        self.require_owner()?;
        let readiness = self.open_poller()?.wait_for_edges(timeout)?;
        self.handle_readiness(readiness);
        Ok(())
    }

    fn handle_readiness(&mut self, readiness: Readiness) {
        if readiness.is_socket_ready {
            self.check_daemon();
        }
        if readiness.is_timer_expired {
            self.channel.check_liveness(Instant::now());
        }
    }

    /// Blocks until `condition` holds. Whenever it returns false, it has arranged for an edge.
    pub(crate) fn wait_until(
        &mut self,
        timeout: Option<Duration>,
        condition: impl Fn(&mut Self) -> Result<bool>,
    ) -> Result<()> {
        if condition(self)? {
            return Ok(());
        }
        let start = Instant::now();
        let result = loop {
            let remaining_time = timeout.map(|timeout| timeout.saturating_sub(start.elapsed()));
            match self.consume_edges(remaining_time).and_then(|()| condition(self)) {
                Ok(false) if remaining_time == Some(Duration::ZERO) => break Err(Error::Timeout),
                Ok(false) => {}
                result => break result.map(drop),
            }
        };
        if self.is_poller_exported {
            // The application may depend on an edge that this wait has consumed.
            self.channel.get_wakeup().signal();
        }
        result
    }
}
