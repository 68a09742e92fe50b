//! Client library for Ordercast: ordered, reliable group messaging.
//!
//! A [`Connection`] to the local daemon sends messages to groups and receives one ordered stream of [`Event`]s. It can
//! block, or expose a descriptor to an event loop. The `tokio` feature adds `AsyncConnection`.
//!
//! A `Connection` never reconnects: after its last event, every receive returns the error that ended it.
//! A [`ReconnectingConnection`] reconnects, reports what was missed, and takes part in leader elections.
//! With [`ConnectOptions::resume`], it misses no message, and sends each exactly once.
//!
#![doc = example!(r#"
use ordercast::{Connection, Event, Service};

let mut connection = Connection::connect(socket_path)?;
connection.join("depot/7")?;
connection.send(Service::Agreed, &["depot/7"], b"load 42 assigned")?;
assert!(matches!(connection.receive(None)?, Event::View(view) if view.group == "depot/7"));
assert!(matches!(connection.receive(None)?, Event::Message(message) if message.payload == b"load 42 assigned"));
"#)]

#[cfg(feature = "tokio")]
mod asynchronous;
mod backlog_file;
mod channel;
mod connection;
mod error;
mod event;
mod example;
mod fork;
mod handshake;
mod liveness;
mod options;
mod poller;
mod reconnecting;
mod refill;
#[cfg(feature = "tokio")]
mod registration;
#[doc(hidden)]
pub mod send_log;
mod socket;
mod target;
mod views;
#[doc(hidden)]
pub mod waiter;

#[cfg(feature = "tokio")]
pub use asynchronous::AsyncConnection;
pub use connection::{Connection, RawDescriptors};
pub use error::{Error, Refusal, Result};
pub use event::{Event, Member, Message, View};
use example::example;
#[doc(hidden)]
pub use fork::ProcessToken;
pub use handshake::query_daemon;
pub use options::{ConnectOptions, get_default_socket_path};
pub use ordercast_wire as wire;
pub use ordercast_wire::cursor::Cursor;
pub use ordercast_wire::event::{NoticeReason, ViewCause};
pub use ordercast_wire::handshake::{RejectReason, Transport};
pub use ordercast_wire::limits;
pub use ordercast_wire::request::Service;
pub use ordercast_wire::session::{EventRef, JoinRefusal};
pub use ordercast_wire::subscription::{HistoryGap, Start, SubscriptionEvent};
#[cfg(feature = "tokio")]
pub use reconnecting::AsyncReconnectingConnection;
pub use reconnecting::{DEFAULT_LEASE, ReconnectingConnection, ReconnectingEvent};
pub use target::{Prefix, Target};
