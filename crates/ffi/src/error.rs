//! Error codes, the calling thread's last error, and the boundary that no panic crosses.

use std::cell::RefCell;
use std::ffi::c_int;
use std::panic::{AssertUnwindSafe, catch_unwind};

use ordercast::{Error, Result};

use self::ordercast_status::*;
use crate::enumerations::{ordercast_notice_reason, ordercast_refusal, ordercast_reject_reason};
use crate::text::{StringStore, ordercast_string};

/// The result of a call. After any error of a request, that request never takes effect.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ordercast_status {
    ORDERCAST_OK,
    /// The timeout has expired, or with a timeout of 0, the call would have to wait. The connection stays usable.
    ORDERCAST_ERROR_TIMEOUT,
    /// Flow control has refused a request with a timeout of 0. The descriptor signals when to retry.
    ORDERCAST_ERROR_REFUSED,
    /// From a receive: the access rules do not allow an accepted message, which reaches nobody. The connection stays usable.
    ORDERCAST_ERROR_SEND_DENIED,
    /// There are denials that no receive has reported. Every other request is ordered.
    ORDERCAST_ERROR_SENDS_DENIED,
    /// Replaces ORDERCAST_EVENT_OUTCOME_UNKNOWN if a send, a flush or a close comes first. The connection stays usable.
    ORDERCAST_ERROR_OUTCOME_UNKNOWN,
    /// An argument is outside its limits. From a receive: a lease exceeds the cluster's max_lease_ms.
    ORDERCAST_ERROR_INVALID_ARGUMENT,
    /// The call can only proceed after unread events. Receive them and retry.
    ORDERCAST_ERROR_RECEIVE_BUFFER_FULL,
    /// The connection is ending. Receive the remaining events to obtain the cause.
    ORDERCAST_ERROR_CLOSING,
    /// A reconnecting connection has no open connection. Receive until the next ORDERCAST_EVENT_CONNECTED.
    ORDERCAST_ERROR_NOT_CONNECTED,
    /// The daemon's notice. The connection has ended, and its events have no gap, up to any tail marker.
    ORDERCAST_ERROR_DISCONNECTED,
    /// The connection has ended without a notice: the daemon crashed or was killed.
    ORDERCAST_ERROR_DAEMON_LOST,
    /// The library has ended the connection, because the daemon is paused or stuck.
    ORDERCAST_ERROR_DAEMON_SILENT,
    /// The library has ended the connection, because it could not decode a frame.
    ORDERCAST_ERROR_PROTOCOL,
    /// This process has inherited the connection through fork.
    ORDERCAST_ERROR_INHERITED_CONNECTION,
    /// No daemon listens at the socket path.
    ORDERCAST_ERROR_CONNECT,
    /// The daemon has not registered the connection.
    ORDERCAST_ERROR_REJECTED,
    /// A system call has failed.
    ORDERCAST_ERROR_SYSTEM,
    /// The library has a bug. The outcome of the call is unknown, and the connection can only be closed.
    ORDERCAST_ERROR_INTERNAL,
}

/// The details of an error. The fields that do not apply to its status are 0 or empty.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct ordercast_error {
    pub status: ordercast_status,
    /// An ordercast_refusal for ORDERCAST_ERROR_REFUSED, an ordercast_notice_reason for ORDERCAST_ERROR_DISCONNECTED, an
    /// ordercast_reject_reason for ORDERCAST_ERROR_REJECTED, and an errno or 0 for ORDERCAST_ERROR_CONNECT and
    /// ORDERCAST_ERROR_SYSTEM.
    pub reason: c_int,
    /// A description for people.
    pub message: ordercast_string,
    /// For ORDERCAST_ERROR_SEND_DENIED, the first destination that is not allowed.
    pub group: ordercast_string,
    /// For ORDERCAST_ERROR_SEND_DENIED, the number of messages that the connection has accepted before the denied one.
    pub send_index: u64,
    /// For ORDERCAST_ERROR_SENDS_DENIED.
    pub denial_count: u64,
    /// For ORDERCAST_ERROR_OUTCOME_UNKNOWN, as in ordercast_event.
    pub first_unknown_send_id: u64,
    pub unknown_send_count: u64,
}

impl ordercast_error {
    pub(crate) const NONE: Self = Self {
        status: ORDERCAST_OK,
        reason: 0,
        message: ordercast_string::EMPTY,
        group: ordercast_string::EMPTY,
        send_index: 0,
        denial_count: 0,
        first_unknown_send_id: 0,
        unknown_send_count: 0,
    };

    pub(crate) fn new(error: Error, strings: &mut StringStore) -> Self {
        let mut details = Self { message: strings.store_string(error.to_string()), ..Self::NONE };
        (details.status, details.reason) = match error {
            Error::Timeout => (ORDERCAST_ERROR_TIMEOUT, 0),
            Error::Refused(refusal) => (ORDERCAST_ERROR_REFUSED, ordercast_refusal::from(refusal) as c_int),
            Error::SendDenied { send_index, group } => {
                details.send_index = send_index;
                details.group = strings.store_string(group);
                (ORDERCAST_ERROR_SEND_DENIED, 0)
            }
            Error::SendsDenied { count } => {
                details.denial_count = count;
                (ORDERCAST_ERROR_SENDS_DENIED, 0)
            }
            Error::InvalidArgument(_) => (ORDERCAST_ERROR_INVALID_ARGUMENT, 0),
            Error::ReceiveBufferFull => (ORDERCAST_ERROR_RECEIVE_BUFFER_FULL, 0),
            Error::Closing => (ORDERCAST_ERROR_CLOSING, 0),
            Error::NotConnected => (ORDERCAST_ERROR_NOT_CONNECTED, 0),
            Error::Disconnected(reason) => {
                (ORDERCAST_ERROR_DISCONNECTED, ordercast_notice_reason::from(reason) as c_int)
            }
            Error::DaemonLost => (ORDERCAST_ERROR_DAEMON_LOST, 0),
            Error::DaemonSilent => (ORDERCAST_ERROR_DAEMON_SILENT, 0),
            Error::Protocol(_) => (ORDERCAST_ERROR_PROTOCOL, 0),
            Error::InheritedConnection => (ORDERCAST_ERROR_INHERITED_CONNECTION, 0),
            Error::Connect { cause, .. } => (ORDERCAST_ERROR_CONNECT, cause.raw_os_error().unwrap_or(0)),
            Error::Rejected { reason, .. } => {
                (ORDERCAST_ERROR_REJECTED, ordercast_reject_reason::from(reason) as c_int)
            }
            Error::OutcomeUnknown { unknown_sends } => {
                details.first_unknown_send_id = unknown_sends.start;
                details.unknown_send_count = unknown_sends.end - unknown_sends.start;
                (ORDERCAST_ERROR_OUTCOME_UNKNOWN, 0)
            }
            Error::Io(cause) => (ORDERCAST_ERROR_SYSTEM, cause.raw_os_error().unwrap_or(0)),
        };
        details
    }
}

thread_local! {
    static LAST_ERROR: RefCell<(ordercast_error, StringStore)> = RefCell::new((ordercast_error::NONE, StringStore::default()));
}

/// Runs the body of an exported function, and records its error.
pub fn run_call(body: impl FnOnce() -> Result<()>) -> ordercast_status {
    // A connection that a panic has interrupted accepts no further call.
    let result = catch_unwind(AssertUnwindSafe(body));
    let mut strings = StringStore::default();
    let details = match result {
        Ok(Ok(())) => return ORDERCAST_OK,
        Ok(Err(error)) => ordercast_error::new(error, &mut strings),
        Err(_) => {
            let message = strings.store_string("the library has panicked: see the standard error stream".into());
            ordercast_error { status: ORDERCAST_ERROR_INTERNAL, message, ..ordercast_error::NONE }
        }
    };
    // This fails in a destructor or an `atexit` handler that runs after that of the variable.
    let _ = LAST_ERROR.try_with(|last_error| last_error.replace((details, strings)));
    details.status
}

/// Returns the details of the calling thread's last error. Its strings are valid until that thread's next error.
#[unsafe(no_mangle)]
pub extern "C" fn ordercast_get_last_error() -> ordercast_error {
    LAST_ERROR.try_with(|last_error| last_error.borrow().0).unwrap_or(ordercast_error::NONE)
}
