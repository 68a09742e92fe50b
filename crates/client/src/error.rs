//! The library's errors.

use std::io;
use std::ops::Range;
use std::path::PathBuf;

use ordercast_shm::queue::QueueError;
use ordercast_wire::DecodeError;

use crate::{NoticeReason, RejectReason};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a request was not accepted. It is never delivered, and the connection stays usable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Refusal {
    #[error("the daemon's send buffer is full")]
    DaemonBufferFull,
    #[error("the connection's unordered requests fill its send window")]
    SendWindowFull,
    /// Only with [`resume`](crate::ConnectOptions::resume).
    #[error("the next connection to the daemon is not ready")]
    Reconnecting,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Retry after [`Connection::wait_until_sendable`](crate::Connection::wait_until_sendable).
    #[error("the request was refused: {0}")]
    Refused(Refusal),
    /// From a receive: an accepted message reaches nobody. `send_index` counts the connection's accepted messages
    /// before it. The connection stays usable.
    #[error("the daemon's access rules do not allow a send to {group:?}")]
    SendDenied { send_index: u64, group: String },
    /// From a flush: every other request is ordered. Receiving gives an [`Error::SendDenied`] for each, unless the end
    /// of the connection discards it. A reconnecting connection's receive then returns this before `ConnectionLost`.
    #[error("the daemon's access rules have denied {count} of the accepted sends")]
    SendsDenied { count: u64 },
    /// The caller's timeout expired. An established connection stays usable.
    #[error("the timeout expired")]
    Timeout,
    /// An argument is outside the [`limits`](crate::limits). Nothing was sent.
    #[error("{0}")]
    InvalidArgument(String),
    /// On [`Transport::Socket`](crate::Transport), the confirmation is behind unread events. On a reconnecting
    /// connection, the request is behind repeated joins that wait for earlier views, or with `resume`, behind the events
    /// that precede the outcome of earlier sends. Receive the events and retry.
    #[error("unread events exceed receive_limit_bytes: receive them before waiting for a confirmation")]
    ReceiveBufferFull,
    /// The request was not accepted. Receive the remaining events to obtain the error that ends the connection.
    #[error("the connection is closing and accepts no more requests")]
    Closing,
    /// A [`ReconnectingConnection`](crate::ReconnectingConnection) has no open connection. A request was not accepted.
    #[error("there is no connection to the daemon: receive until the next Connected event")]
    NotConnected,
    /// From a request of a resuming connection, once, instead of the event: of the sends with these ids, a prefix is
    /// delivered. The request itself was not accepted, and the connection stays usable.
    #[error("the outcome of the sends with the ids {unknown_sends:?} is unknown, and a prefix of them is delivered")]
    OutcomeUnknown { unknown_sends: Range<u64> },
    /// The daemon's notice. The connection has ended, and its events have no gap.
    #[error("the daemon ended the connection: {0}")]
    Disconnected(NoticeReason),
    /// The connection has ended without a notice: the daemon crashed or was killed.
    #[error("the daemon closed the connection without a notice")]
    DaemonLost,
    /// The library has ended the connection, because the daemon is paused or stuck.
    #[error("the daemon gave no heartbeat for longer than removal_timeout")]
    DaemonSilent,
    /// The library has ended the connection.
    #[error("the daemon sent an invalid frame: {0}")]
    Protocol(DecodeError),
    /// The call had no effect, and the process that opened the connection can continue to use it.
    #[error("this process inherited the connection through fork: connect again")]
    InheritedConnection,
    #[error("cannot connect to the daemon at {path:?}: {cause}")]
    Connect { path: PathBuf, cause: io::Error },
    #[error("the daemon rejected the connection: {message}")]
    Rejected { reason: RejectReason, message: String },
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    /// Whether it reports that a connection has ended or is ending.
    pub(crate) fn is_ending(&self) -> bool {
        matches!(
            self,
            Self::Closing | Self::Disconnected(_) | Self::DaemonLost | Self::DaemonSilent | Self::Protocol(_)
        )
    }
}

/// Written out because `#[from]` would report the cause twice: in the message and as the source.
impl From<DecodeError> for Error {
    fn from(error: DecodeError) -> Self {
        Self::Protocol(error)
    }
}

/// The sticky state of a connection that has ended.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Ending {
    Notice(NoticeReason),
    Lost,
    Silent,
    InvalidFrame(DecodeError),
    InvalidQueue(QueueError),
}

impl From<Ending> for Error {
    fn from(ending: Ending) -> Self {
        match ending {
            Ending::Notice(reason) => Self::Disconnected(reason),
            Ending::Lost => Self::DaemonLost,
            Ending::Silent => Self::DaemonSilent,
            Ending::InvalidFrame(error) => Self::Protocol(error),
            Ending::InvalidQueue(error) => Self::Io(io::Error::other(error)),
        }
    }
}
