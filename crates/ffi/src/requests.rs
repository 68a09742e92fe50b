//! Sends, joins, leaves and flushes.

use std::ffi::{c_char, c_int, c_void};

use ordercast::limits::{MAX_GROUPS_PER_SEND, MAX_PAYLOAD_BYTES};
use ordercast::{Error, Result, Service};

use crate::arguments::{convert_array, convert_enumeration, convert_name, convert_output, convert_timeout};
use crate::client::Client;
use crate::connection::ordercast_connection;
use crate::enumerations::ordercast_service;
use crate::error::{ordercast_status, run_call};
use crate::waits::{Timeout, retry_request, wait_for_output};

/// The largest payload of one message.
pub const ORDERCAST_MAX_PAYLOAD_BYTES: usize = 1_048_576;
/// The most groups that one message can address. Each name has 1 to 255 bytes.
pub const ORDERCAST_MAX_GROUPS_PER_SEND: usize = 64;

const _: () =
    assert!(ORDERCAST_MAX_PAYLOAD_BYTES == MAX_PAYLOAD_BYTES && ORDERCAST_MAX_GROUPS_PER_SEND == MAX_GROUPS_PER_SEND);

/// Sends `payload` once to each member of any of `groups`, with an ordercast_service. The sender need not be a member.
/// The timeout applies while flow control refuses the message. `payload` may be NULL if `payload_bytes` is 0.
///
/// ORDERCAST_OK means that the local daemon has the message: it is ordered after this connection's earlier requests, even
/// if this process exits or the daemon stops gracefully. Unless `send_id` is NULL, `*send_id` is then the number of
/// earlier accepted sends, across all reconnections. After any error, the message is never delivered.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_send(
    connection: Option<&ordercast_connection>,
    service: c_int,
    groups: *const *const c_char,
    group_count: usize,
    payload: *const c_void,
    payload_bytes: usize,
    timeout_ms: c_int,
    send_id: *mut u64,
) -> ordercast_status {
    run_call(|| {
        let get_value = |variant| ordercast_service::from(variant) as c_int;
        let service = convert_enumeration("service", service, [Service::Agreed, Service::Safe], get_value)?;
        // SAFETY: The header requires valid pointers.
        let (groups, payload) = unsafe {
            (
                convert_array("groups", groups, group_count, ORDERCAST_MAX_GROUPS_PER_SEND)?,
                convert_array("payload", payload.cast::<u8>(), payload_bytes, ORDERCAST_MAX_PAYLOAD_BYTES)?,
            )
        };
        let mut names = [""; ORDERCAST_MAX_GROUPS_PER_SEND];
        for (name, &group) in names.iter_mut().zip(groups) {
            // SAFETY: The header requires valid strings.
            *name = unsafe { convert_name("a group", group) }?;
        }
        let submit = |client: &mut Client| client.try_send(service, &names[..group_count], payload);
        let id = retry_request(connection, convert_timeout(timeout_ms), submit)?;
        // SAFETY: The header requires a valid pointer or NULL.
        if let Some(output) = unsafe { convert_output(send_id) } {
            output.write(id);
        }
        Ok(())
    })
}

/// Runs a request whose argument is one name.
///
/// # Safety
/// `name` is null, or a NUL-terminated string.
pub unsafe fn run_named_request(
    connection: Option<&ordercast_connection>,
    (parameter, name): (&str, *const c_char),
    timeout_ms: c_int,
    submit: impl Fn(&mut Client, &str) -> Result<()>,
) -> ordercast_status {
    run_call(|| {
        // SAFETY: The caller guarantees it.
        let name = unsafe { convert_name(parameter, name) }?;
        retry_request(connection, convert_timeout(timeout_ms), |client| submit(client, name))
    })
}

/// Requests membership of `group`, which starts with the connection's own join view. The timeout applies while flow
/// control refuses the request. A reconnecting connection also joins the group on every later connection.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_join(
    connection: Option<&ordercast_connection>,
    group: *const c_char,
    timeout_ms: c_int,
) -> ordercast_status {
    // SAFETY: The header requires a valid string.
    unsafe { run_named_request(connection, ("group", group), timeout_ms, Client::try_join) }
}

/// Requests the end of the membership of `group`, which ends with the connection's own leave view.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_leave(
    connection: Option<&ordercast_connection>,
    group: *const c_char,
    timeout_ms: c_int,
) -> ordercast_status {
    // SAFETY: The header requires a valid string.
    unsafe { run_named_request(connection, ("group", group), timeout_ms, Client::try_leave) }
}

/// Waits until every request that the current connection has accepted before this call has a position in the order.
/// Events stay queued. With ordercast_set_resume, it covers the requests of earlier connections too.
///
/// It fails if the connection has ended with a request whose outcome is unknown, and once with
/// ORDERCAST_ERROR_SENDS_DENIED for the denials that no receive has reported.
#[unsafe(no_mangle)]
pub extern "C" fn ordercast_flush(connection: Option<&ordercast_connection>, timeout_ms: c_int) -> ordercast_status {
    let (mut target, mut known_sends) = (None, None);
    let poll_client = |client: &mut Client| {
        // Another thread can learn of an unknown outcome during the wait.
        let last_sends = client.get_last_unknown_sends();
        if *known_sends.get_or_insert_with(|| last_sends.clone()) != last_sends
            && let Some(unknown_sends) = last_sends
        {
            return Err(Error::OutcomeUnknown { unknown_sends });
        }
        Ok(client.poll_flush(&mut target)?.then_some(()))
    };
    run_call(|| wait_for_output(connection, Timeout::new(convert_timeout(timeout_ms)), poll_client))
}
