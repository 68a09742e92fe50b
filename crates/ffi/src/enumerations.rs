//! The C form of the library's enumerations. The conversions are exhaustive, so a new variant needs a C name.

use ordercast::{HistoryGap, JoinRefusal, NoticeReason, Refusal, RejectReason, Service, Transport, ViewCause};

macro_rules! map_variants {
    ($source:ident => $target:ident { $($variant:ident => $c_variant:ident,)* }) => {
        impl From<$source> for $target {
            fn from(value: $source) -> Self {
                match value {
                    $($source::$variant => Self::$c_variant,)*
                }
            }
        }
    };
}

/// The delivery guarantee of a message.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum ordercast_service {
    /// Delivered in the one agreed order.
    ORDERCAST_AGREED,
    /// Delivered in that order, and only after every active daemon holds the payload.
    ORDERCAST_SAFE,
}

map_variants!(Service => ordercast_service {
    Agreed => ORDERCAST_AGREED,
    Safe => ORDERCAST_SAFE,
});

/// The carrier of a connection's frames.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum ordercast_transport {
    /// Slower, but it passes no descriptors.
    ORDERCAST_TRANSPORT_SOCKET,
    /// The default.
    ORDERCAST_TRANSPORT_SHARED_MEMORY,
}

map_variants!(Transport => ordercast_transport {
    Socket => ORDERCAST_TRANSPORT_SOCKET,
    SharedMemory => ORDERCAST_TRANSPORT_SHARED_MEMORY,
});

/// What has happened to the changed members of a view.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum ordercast_view_cause {
    /// They are added.
    ORDERCAST_CAUSE_JOIN,
    /// They are removed on their request.
    ORDERCAST_CAUSE_LEAVE,
    /// They are removed because their connection ended.
    ORDERCAST_CAUSE_DISCONNECT,
    /// They are removed because their daemon ended the connection.
    ORDERCAST_CAUSE_SLOW_READER,
    /// They are removed because their daemon stopped gracefully.
    ORDERCAST_CAUSE_DAEMON_STOPPED,
    /// They are removed because their daemon crashed, restarted or stayed unreachable.
    ORDERCAST_CAUSE_DAEMON_FAILED,
    /// They remain, but safe delivery does not wait for their daemon.
    ORDERCAST_CAUSE_SUSPENDED,
    /// Their suspension has ended.
    ORDERCAST_CAUSE_RESUMED,
}

map_variants!(ViewCause => ordercast_view_cause {
    Join => ORDERCAST_CAUSE_JOIN,
    Leave => ORDERCAST_CAUSE_LEAVE,
    Disconnect => ORDERCAST_CAUSE_DISCONNECT,
    SlowReader => ORDERCAST_CAUSE_SLOW_READER,
    DaemonStopped => ORDERCAST_CAUSE_DAEMON_STOPPED,
    DaemonFailed => ORDERCAST_CAUSE_DAEMON_FAILED,
    Suspended => ORDERCAST_CAUSE_SUSPENDED,
    Resumed => ORDERCAST_CAUSE_RESUMED,
});

/// The reason of ORDERCAST_ERROR_REFUSED.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum ordercast_refusal {
    /// The daemon's send buffer is full.
    ORDERCAST_REFUSAL_DAEMON_BUFFER_FULL,
    /// The connection's unordered requests fill its send window.
    ORDERCAST_REFUSAL_SEND_WINDOW_FULL,
    /// A resuming connection awaits its next connection, or the outcome of its earlier sends.
    ORDERCAST_REFUSAL_RECONNECTING,
}

map_variants!(Refusal => ordercast_refusal {
    DaemonBufferFull => ORDERCAST_REFUSAL_DAEMON_BUFFER_FULL,
    SendWindowFull => ORDERCAST_REFUSAL_SEND_WINDOW_FULL,
    Reconnecting => ORDERCAST_REFUSAL_RECONNECTING,
});

/// Why a replay has ended early.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum ordercast_history_gap {
    /// The messages are older than the history's limits of time or memory.
    ORDERCAST_HISTORY_EXPIRED,
    /// Every replica that held some of them has failed.
    ORDERCAST_HISTORY_LOST,
    /// The cursor is from another cluster, or from before a restart of this one.
    ORDERCAST_HISTORY_OTHER_GENERATION,
    /// The cluster has not reached the cursor's position.
    ORDERCAST_HISTORY_FUTURE_POSITION,
}

map_variants!(HistoryGap => ordercast_history_gap {
    Expired => ORDERCAST_HISTORY_EXPIRED,
    Lost => ORDERCAST_HISTORY_LOST,
    OtherGeneration => ORDERCAST_HISTORY_OTHER_GENERATION,
    FuturePosition => ORDERCAST_HISTORY_FUTURE_POSITION,
});

/// Why a join or a subscription had no effect.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum ordercast_join_refusal {
    /// It would exceed a limit of the daemon.
    ORDERCAST_JOIN_MEMBERSHIP_LIMIT,
    /// Nobody can join the name.
    ORDERCAST_JOIN_INVALID_GROUP_NAME,
    /// The access rules do not allow it.
    ORDERCAST_JOIN_ACCESS_DENIED,
}

map_variants!(JoinRefusal => ordercast_join_refusal {
    MembershipLimit => ORDERCAST_JOIN_MEMBERSHIP_LIMIT,
    InvalidGroupName => ORDERCAST_JOIN_INVALID_GROUP_NAME,
    AccessDenied => ORDERCAST_JOIN_ACCESS_DENIED,
});

/// The reason of ORDERCAST_ERROR_DISCONNECTED.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum ordercast_notice_reason {
    /// Unread events exceeded the receive limit.
    ORDERCAST_NOTICE_SLOW_READER,
    /// The client sent an invalid frame.
    ORDERCAST_NOTICE_PROTOCOL_VIOLATION,
    /// The daemon stopped gracefully.
    ORDERCAST_NOTICE_DAEMON_STOPPED,
    /// The cluster removed the daemon.
    ORDERCAST_NOTICE_DAEMON_REMOVED,
    /// The daemon lost its quorum, or its generation has ended.
    ORDERCAST_NOTICE_NO_QUORUM,
}

map_variants!(NoticeReason => ordercast_notice_reason {
    SlowReader => ORDERCAST_NOTICE_SLOW_READER,
    ProtocolViolation => ORDERCAST_NOTICE_PROTOCOL_VIOLATION,
    DaemonStopped => ORDERCAST_NOTICE_DAEMON_STOPPED,
    DaemonRemoved => ORDERCAST_NOTICE_DAEMON_REMOVED,
    NoQuorum => ORDERCAST_NOTICE_NO_QUORUM,
});

/// The reason of ORDERCAST_ERROR_REJECTED.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum ordercast_reject_reason {
    /// The daemon does not have client protocol 1.
    ORDERCAST_REJECT_UNSUPPORTED_VERSION,
    /// The first frame was malformed or late.
    ORDERCAST_REJECT_INVALID_HANDSHAKE,
    /// The client name is outside its limits.
    ORDERCAST_REJECT_INVALID_NAME,
    /// An open connection to this daemon has the name.
    ORDERCAST_REJECT_NAME_IN_USE,
    /// The name's previous connection has not yet left its groups.
    ORDERCAST_REJECT_NAME_NOT_RELEASED,
    /// The daemon has max_client_count clients.
    ORDERCAST_REJECT_CLIENT_LIMIT,
    /// The daemon has no descriptor or memory for the connection.
    ORDERCAST_REJECT_RESOURCE_LIMIT,
    /// The daemon is stopping.
    ORDERCAST_REJECT_STOPPING,
}

map_variants!(RejectReason => ordercast_reject_reason {
    UnsupportedVersion => ORDERCAST_REJECT_UNSUPPORTED_VERSION,
    InvalidHandshake => ORDERCAST_REJECT_INVALID_HANDSHAKE,
    InvalidName => ORDERCAST_REJECT_INVALID_NAME,
    NameInUse => ORDERCAST_REJECT_NAME_IN_USE,
    NameNotReleased => ORDERCAST_REJECT_NAME_NOT_RELEASED,
    ClientLimit => ORDERCAST_REJECT_CLIENT_LIMIT,
    ResourceLimit => ORDERCAST_REJECT_RESOURCE_LIMIT,
    Stopping => ORDERCAST_REJECT_STOPPING,
});
