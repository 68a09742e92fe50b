//! Leader elections.

use std::ffi::{c_char, c_int};
use std::time::Duration;

use ordercast::DEFAULT_LEASE;

use crate::arguments::{convert_name, convert_output, require_pointer};
use crate::client::Client;
use crate::connection::{lock_client, ordercast_connection};
use crate::error::{ordercast_status, run_call};
use crate::requests::run_named_request;

/// A lease that outlasts a ring member's failure under load at the default suspicion_timeout. Any max_lease_ms allows it.
pub const ORDERCAST_DEFAULT_LEASE_MS: u32 = 900;

const _: () = assert!(ORDERCAST_DEFAULT_LEASE_MS as u128 == DEFAULT_LEASE.as_millis());

/// Makes a reconnecting connection a candidate in the election `name`. `lease_ms` must not exceed the cluster's
/// max_lease_ms. Only receives renew the lease, so a leader that stops receiving is replaced.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_join_election(
    connection: Option<&ordercast_connection>,
    name: *const c_char,
    lease_ms: u32,
    timeout_ms: c_int,
) -> ordercast_status {
    let lease = Duration::from_millis(lease_ms.into());
    let submit = |client: &mut Client, name: &str| client.require_reconnecting()?.join_election(name, lease);
    // SAFETY: The header requires a valid string.
    unsafe { run_named_request(connection, ("name", name), timeout_ms, submit) }
}

/// Ends the candidacy and any term in the election `name`. A successor need not wait for the lease.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_leave_election(
    connection: Option<&ordercast_connection>,
    name: *const c_char,
    timeout_ms: c_int,
) -> ordercast_status {
    let submit = |client: &mut Client, name: &str| client.require_reconnecting()?.leave_election(name);
    // SAFETY: The header requires a valid string.
    unsafe { run_named_request(connection, ("name", name), timeout_ms, submit) }
}

/// Stores the fencing token if this connection leads the election `name` now, and otherwise 0, after an error too. It reads
/// the clock, so it is correct even if ORDERCAST_EVENT_DEPOSED has not been received.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_get_fencing_token(
    connection: Option<&ordercast_connection>,
    name: *const c_char,
    token: *mut u64,
) -> ordercast_status {
    run_call(|| {
        // SAFETY: The header requires a valid pointer.
        let output = require_pointer("token", unsafe { convert_output(token) })?.write(0);
        // SAFETY: The header requires a valid string.
        let name = unsafe { convert_name("name", name) }?;
        let token = lock_client(connection, |client| Ok(client.require_reconnecting()?.get_fencing_token(name)))?;
        *output = token.unwrap_or(0);
        Ok(())
    })
}
