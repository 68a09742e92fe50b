//! The parameters of a new connection.

use std::ffi::{OsStr, c_char, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::time::Duration;

use ordercast::wire::handshake::check_client_name;
use ordercast::{ConnectOptions, Error, Result, Transport};

use crate::arguments::{convert_bytes, convert_enumeration, convert_name, convert_timeout, require_pointer};
use crate::enumerations::ordercast_transport;
use crate::error::{ordercast_status, run_call};

/// The parameters of a new connection. One thread at a time may change them.
#[derive(Default)]
pub struct ordercast_options {
    socket_path: Option<PathBuf>,
    connect_options: ConnectOptions,
    pub(crate) resumes: bool,
}

/// Returns the socket path and the other parameters. `None` selects the defaults.
pub fn resolve_options(options: Option<&ordercast_options>) -> (Option<PathBuf>, ConnectOptions) {
    let socket_path = options.and_then(|options| options.socket_path.clone());
    (socket_path, options.map(|options| options.connect_options.clone().resume(options.resumes)).unwrap_or_default())
}

fn update_options(
    options: Option<&mut ordercast_options>,
    update: impl FnOnce(ConnectOptions) -> Result<ConnectOptions>,
) -> ordercast_status {
    run_call(|| {
        let options = require_pointer("options", options)?;
        options.connect_options = update(options.connect_options.clone())?;
        Ok(())
    })
}

/// Returns the default parameters. Free them with ordercast_free_options.
#[unsafe(no_mangle)]
pub extern "C" fn ordercast_create_options() -> Box<ordercast_options> {
    Box::default()
}

/// Frees `options`, which may be NULL. The connections that were made with them stay open.
#[unsafe(no_mangle)]
pub extern "C" fn ordercast_free_options(options: Option<Box<ordercast_options>>) {
    drop(options);
}

/// Sets the daemon's socket. The default is the first that applies of $ORDERCAST_SOCKET, /run/ordercast/ordercast.sock if
/// that directory exists, $XDG_RUNTIME_DIR/ordercast.sock and $HOME/.ordercast.sock.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_set_socket_path(
    options: Option<&mut ordercast_options>,
    socket_path: *const c_char,
) -> ordercast_status {
    run_call(|| {
        // SAFETY: The header requires a valid string.
        let bytes = unsafe { convert_bytes("socket_path", socket_path) }?;
        require_pointer("options", options)?.socket_path = Some(OsStr::from_bytes(bytes).into());
        Ok(())
    })
}

/// Sets the client name: 1 to 64 bytes without '@', unique among the daemon's open connections. By default it is generated.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_set_name(
    options: Option<&mut ordercast_options>,
    name: *const c_char,
) -> ordercast_status {
    update_options(options, |options| {
        // SAFETY: The header requires a valid string.
        let name = unsafe { convert_name("name", name) }?;
        check_client_name(name).map_err(Error::InvalidArgument)?;
        Ok(options.name(name))
    })
}

/// Sets the size of the unread events above which the daemon disconnects this client as a slow reader. The daemon chooses
/// the default, and lowers a value above its max_receive_limit_bytes.
#[unsafe(no_mangle)]
pub extern "C" fn ordercast_set_receive_limit_bytes(
    options: Option<&mut ordercast_options>,
    limit_bytes: usize,
) -> ordercast_status {
    update_options(options, |options| Ok(options.receive_limit_bytes(limit_bytes)))
}

/// Sets whether the connection receives the messages that it sends to its own groups. The default is true.
#[unsafe(no_mangle)]
pub extern "C" fn ordercast_set_own_messages(
    options: Option<&mut ordercast_options>,
    is_enabled: bool,
) -> ordercast_status {
    update_options(options, |options| Ok(options.receive_own_messages(is_enabled)))
}

/// Sets whether the library maintains ordercast_get_members, at the cost of one allocation for each member of each joined
/// group. The default is true.
#[unsafe(no_mangle)]
pub extern "C" fn ordercast_set_view_tracking(
    options: Option<&mut ordercast_options>,
    is_enabled: bool,
) -> ordercast_status {
    update_options(options, |options| Ok(options.track_views(is_enabled)))
}

/// Sets whether a reconnecting connection replays the messages that it has missed, and resends exactly once those that were
/// not ordered. The default is false.
///
/// With it, sends, flushes and ordercast_close connect too, so a program need not receive. Nothing resends in the background:
/// flush before a long pause. Only ORDERCAST_EVENT_HISTORY_UNAVAILABLE and ORDERCAST_EVENT_OUTCOME_UNKNOWN report a loss.
#[unsafe(no_mangle)]
pub extern "C" fn ordercast_set_resume(options: Option<&mut ordercast_options>, is_enabled: bool) -> ordercast_status {
    run_call(|| require_pointer("options", options).map(|options| options.resumes = is_enabled))
}

/// Sets an ordercast_transport.
#[unsafe(no_mangle)]
pub extern "C" fn ordercast_set_transport(
    options: Option<&mut ordercast_options>,
    transport: c_int,
) -> ordercast_status {
    update_options(options, |options| {
        let variants = [Transport::Socket, Transport::SharedMemory];
        let get_value = |variant| ordercast_transport::from(variant) as c_int;
        Ok(options.transport(convert_enumeration("transport", transport, variants, get_value)?))
    })
}

/// Sets how long one attempt to connect waits for the daemon. The default is 10 s.
#[unsafe(no_mangle)]
pub extern "C" fn ordercast_set_connect_timeout(
    options: Option<&mut ordercast_options>,
    timeout_ms: c_int,
) -> ordercast_status {
    update_options(options, |options| Ok(options.timeout(convert_timeout(timeout_ms).unwrap_or(Duration::MAX))))
}
