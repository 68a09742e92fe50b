//! The handle of a connection: its life cycle, its lock and its receive.

use std::ffi::c_int;
use std::io;
use std::os::fd::{BorrowedFd, RawFd};
use std::time::Duration;

use ordercast::{Error, ProcessToken, ReconnectingConnection, Result, get_default_socket_path};
use parking_lot::FairMutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;

use crate::arguments::{clear_output, convert_output, convert_timeout, require_pointer};
use crate::client::Client;
use crate::error::{ordercast_status, run_call};
use crate::event::{export_event, ordercast_event};
use crate::options::{ordercast_options, resolve_options};
use crate::waits::{Timeout, Waits};

/// A plain or a reconnecting connection to the local daemon.
pub struct ordercast_connection {
    /// It is outside the lock, which a child of `fork` can inherit from a thread that it does not have.
    owner: ProcessToken,
    /// A fair lock keeps the call order. No call holds it during a wait.
    state: FairMutex<State>,
}

pub struct State {
    pub client: Client,
    pub waits: Waits,
    /// Whether a call is running, or has panicked. The client's stream can then have a gap.
    is_interrupted: bool,
}

const PANIC_MESSAGE: &str = "an earlier call on this connection has panicked";

impl ordercast_connection {
    fn new(client: Client) -> Result<Box<Self>> {
        let state = FairMutex::new(State { client, waits: Waits::default(), is_interrupted: false });
        Ok(Box::new(Self { owner: ProcessToken::new()?, state }))
    }
}

pub fn lock_client<T>(
    connection: Option<&ordercast_connection>,
    operation: impl FnOnce(&mut Client) -> Result<T>,
) -> Result<T> {
    lock_state(connection, |state| operation(&mut state.client))
}

/// Runs `operation` after the earlier calls, unless one has panicked.
pub fn lock_state<T>(
    connection: Option<&ordercast_connection>,
    operation: impl FnOnce(&mut State) -> Result<T>,
) -> Result<T> {
    let connection = require_pointer("connection", connection)?;
    connection.owner.require_owner()?;
    let mut state = connection.state.lock();
    assert!(!state.is_interrupted, "{PANIC_MESSAGE}");
    state.is_interrupted = true;
    let result = operation(&mut state);
    state.is_interrupted = false;
    result
}

/// Opens a plain connection, and stores it in `*connection`, or NULL after an error. `options` may be NULL.
///
/// It never reconnects: after its last event, every receive returns the error that ended it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_connect(
    options: Option<&ordercast_options>,
    connection: *mut *mut ordercast_connection,
) -> ordercast_status {
    run_call(|| {
        // SAFETY: The header requires a valid pointer.
        let output = unsafe { clear_output("connection", connection) }?;
        if options.is_some_and(|options| options.resumes) {
            return Err(Error::InvalidArgument("resume is true, which needs a reconnecting connection".into()));
        }
        let (socket_path, options) = resolve_options(options);
        let connection = Box::new(options.connect(socket_path.unwrap_or_else(get_default_socket_path))?);
        *output = Box::into_raw(ordercast_connection::new(Client::Plain { connection, send_count: 0 })?);
        Ok(())
    })
}

/// Like ordercast_connect, but returns at once, and the daemon need not be running.
///
/// The connection connects, reconnects and rejoins its groups during its receives. Without ordercast_set_resume, it
/// reports each gap as ORDERCAST_EVENT_CONNECTION_LOST, and never resends a message.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_create_reconnecting_connection(
    options: Option<&ordercast_options>,
    connection: *mut *mut ordercast_connection,
) -> ordercast_status {
    run_call(|| {
        // SAFETY: The header requires a valid pointer.
        let output = unsafe { clear_output("connection", connection) }?;
        let (socket_path, options) = resolve_options(options);
        let connection = Box::new(match socket_path {
            Some(socket_path) => ReconnectingConnection::new(socket_path, options)?,
            None => ReconnectingConnection::with_default_socket(options)?,
        });
        *output = Box::into_raw(ordercast_connection::new(Client::Reconnecting(connection))?);
        Ok(())
    })
}

/// Waits until every accepted send has its position in the order, discarding events. Then it disconnects and frees
/// `connection`, after a failure too. `connection` may be NULL, and no other thread may be using it.
///
/// It fails if the outcome of a send is unknown or a denial is unreported, unless an earlier call has reported the
/// connection's end.
#[unsafe(no_mangle)]
pub extern "C" fn ordercast_close(
    connection: Option<Box<ordercast_connection>>,
    timeout_ms: c_int,
) -> ordercast_status {
    run_call(|| {
        let Some(connection) = connection else { return Ok(()) };
        if connection.owner.is_inherited() && connection.state.is_locked() {
            // A call of the parent has left the state inconsistent. The fork has already replaced the socket.
            std::mem::forget(connection);
            return Ok(());
        }
        let state = connection.state.into_inner();
        assert!(!state.is_interrupted, "{PANIC_MESSAGE}");
        state.client.close(convert_timeout(timeout_ms))
    })
}

/// Stores a descriptor for poll, select or epoll, which is the same until ordercast_close. Never read or close it.
///
/// When it is readable, receive with a timeout of 0 until ORDERCAST_ERROR_TIMEOUT. Then retry a refused request or a flush.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_get_descriptor(
    connection: Option<&ordercast_connection>,
    descriptor: *mut c_int,
) -> ordercast_status {
    run_call(|| {
        // SAFETY: The header requires a valid pointer.
        let output = require_pointer("descriptor", unsafe { convert_output(descriptor) })?;
        output.write(lock_client(connection, Client::get_descriptor)?);
        Ok(())
    })
}

/// Waits for the next event, and stores it in `*event`, or NULL after an error. Free it with ordercast_free_event.
///
/// A timeout or a denial leaves the connection usable. After the last event of a plain connection, the result is the
/// error that ended it, such as ORDERCAST_ERROR_DISCONNECTED.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_receive(
    connection: Option<&ordercast_connection>,
    timeout_ms: c_int,
    event: *mut *mut ordercast_event,
) -> ordercast_status {
    run_call(|| {
        // SAFETY: The header requires a valid pointer.
        let output = unsafe { clear_output("event", event) }?;
        let mut timeout = Timeout::new(convert_timeout(timeout_ms));
        loop {
            let wait = lock_client(connection, |client| {
                if let Some(event) = client.try_receive()? {
                    *output = export_event(event, client);
                    return Ok(None);
                }
                let remaining_time = timeout.get_remaining_time()?;
                Ok(Some((client.get_descriptor()?, remaining_time)))
            })?;
            let Some((descriptor, remaining_time)) = wait else { return Ok(()) };
            wait_until_readable(descriptor, remaining_time)?;
        }
    })
}

/// A signal ends the wait early.
pub fn wait_until_readable(descriptor: RawFd, timeout: Option<Duration>) -> Result<()> {
    // SAFETY: The header does not allow `ordercast_close` during another call, and only that closes the descriptor.
    let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) };
    let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
    match rustix::event::poll(&mut [PollFd::new(&descriptor, PollFlags::IN)], timeout.as_ref()) {
        Ok(_) | Err(Errno::INTR) => Ok(()),
        Err(error) => Err(io::Error::from(error).into()),
    }
}

#[cfg(test)]
mod tests {
    use ordercast::ConnectOptions;

    use super::*;
    use crate::error::ordercast_get_last_error;

    #[test]
    fn panic_is_an_error_of_this_and_every_later_call() {
        let client = Client::Reconnecting(Box::new(ReconnectingConnection::new("", ConnectOptions::new()).unwrap()));
        let connection = ordercast_connection::new(client).unwrap();
        let statuses = [
            run_call(|| lock_client(Some(&connection), |_| panic!("injected"))),
            run_call(|| lock_client(Some(&connection), |client| client.try_join("g"))),
            ordercast_close(Some(connection), 0),
            ordercast_get_last_error().status,
        ];
        assert_eq!(statuses, [ordercast_status::ORDERCAST_ERROR_INTERNAL; 4]);
    }

    unsafe extern "C" {
        fn fork() -> c_int;
        fn waitpid(pid: c_int, status: &mut c_int, options: c_int) -> c_int;
        safe fn alarm(seconds: u32) -> u32;
        safe fn _exit(status: c_int) -> !;
    }

    /// Bug 2707: a request of the child waited for the lock, and its close panicked.
    #[test]
    fn child_closes_a_connection_that_another_thread_had_locked_at_the_fork() {
        let client = Client::Reconnecting(Box::new(ReconnectingConnection::new("", ConnectOptions::new()).unwrap()));
        let connection = ordercast_connection::new(client).unwrap();
        // This is the state during another thread's call.
        let mut state = connection.state.lock();
        state.is_interrupted = true;
        std::mem::forget(state);
        // SAFETY: The child makes only the calls under test, and exits.
        let child_pid = unsafe { fork() };
        if child_pid == 0 {
            alarm(60);
            let is_refused = matches!(lock_client(Some(&connection), |_| Ok(())), Err(Error::InheritedConnection));
            _exit((!is_refused || ordercast_close(Some(connection), 0) != ordercast_status::ORDERCAST_OK).into());
        }
        let mut status = -1;
        // SAFETY: The declaration matches that of the C library.
        assert_eq!((unsafe { waitpid(child_pid, &mut status, 0) }, status), (child_pid, 0));
    }
}
