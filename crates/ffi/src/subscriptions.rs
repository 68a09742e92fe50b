//! Cursors, and subscriptions: to prefixes, and from a point in the past.

use std::ffi::{c_char, c_int};

use ordercast::limits::MAX_PAYLOAD_BYTES;
use ordercast::{Cursor, Error, Prefix, Result, Start, Target};

use self::ordercast_start::*;
use crate::arguments::{
    convert_array, convert_enumeration, convert_name, convert_output, convert_timeout, require_pointer,
};
use crate::connection::{lock_client, ordercast_connection};
use crate::error::{ordercast_status, run_call};
use crate::text::{StringStore, write_text};
use crate::waits::retry_request;

/// Identifies an event, even after a restart of the cluster.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct ordercast_cursor {
    /// Identifies the order that `position` belongs to. It is constant for a connection.
    pub generation: u64,
    /// An index in the agreed order. Positions increase but are not consecutive.
    pub position: u64,
}

impl From<Cursor> for ordercast_cursor {
    fn from(Cursor { generation, position }: Cursor) -> Self {
        Self { generation, position }
    }
}

impl From<ordercast_cursor> for Cursor {
    fn from(ordercast_cursor { generation, position }: ordercast_cursor) -> Self {
        Self { generation, position }
    }
}

/// The groups whose name starts with `text`, and whose name's CRC-32, modulo `shard_count`, is `shard_index`. All of them
/// are shard 0 of 1. It never matches $daemons or a direct address.
#[repr(C)]
pub struct ordercast_prefix {
    /// 0 to 255 bytes.
    pub text: *const c_char,
    pub shard_index: u32,
    pub shard_count: u32,
}

impl ordercast_prefix {
    pub(crate) const NONE: Self = Self { text: c"".as_ptr(), shard_index: 0, shard_count: 0 };

    pub(crate) fn new(Prefix { prefix, shard_index, shard_count }: Prefix, strings: &mut StringStore) -> Self {
        Self { text: strings.store_string(prefix).data, shard_index, shard_count }
    }

    /// # Safety
    /// `text` is null, or a NUL-terminated string.
    unsafe fn convert_prefix(&self) -> Result<Prefix> {
        // SAFETY: The caller guarantees it.
        let text = unsafe { convert_name("the text of a prefix", self.text) }?;
        Ok(Prefix::new(text).with_shard(self.shard_index, self.shard_count))
    }
}

/// Where the messages of a subscription begin.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum ordercast_start {
    /// With the live events.
    ORDERCAST_START_NOW,
    /// After a cursor.
    ORDERCAST_START_AFTER,
    /// With the oldest message of the history.
    ORDERCAST_START_OLDEST,
}

/// Joins `groups` and subscribes to `prefixes`, from an ordercast_start. Only ORDERCAST_START_AFTER reads `cursor`, and an
/// empty array may be NULL. The subscriber of a prefix is no member of its groups, and gets no views.
///
/// With a start in the past, the messages since then precede the live events. If some are missing,
/// ORDERCAST_EVENT_HISTORY_UNAVAILABLE follows the gap-free ones. Such a call must precede every other join. On a
/// reconnecting connection it needs ordercast_set_resume, and must be the first call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_subscribe(
    connection: Option<&ordercast_connection>,
    start: c_int,
    cursor: Option<&ordercast_cursor>,
    groups: *const *const c_char,
    group_count: usize,
    prefixes: *const ordercast_prefix,
    prefix_count: usize,
    timeout_ms: c_int,
) -> ordercast_status {
    run_call(|| {
        let variants = [ORDERCAST_START_NOW, ORDERCAST_START_AFTER, ORDERCAST_START_OLDEST];
        let start = match convert_enumeration("start", start, variants, |variant| variant as c_int)? {
            ORDERCAST_START_NOW => Start::Now,
            ORDERCAST_START_AFTER => Start::After((*require_pointer("cursor", cursor)?).into()),
            ORDERCAST_START_OLDEST => Start::Oldest,
        };
        let mut targets = Vec::<Target>::new();
        // SAFETY: The header requires valid pointers and strings.
        unsafe {
            for &group in convert_array("groups", groups, group_count, MAX_PAYLOAD_BYTES)? {
                targets.push(convert_name("a group", group)?.into());
            }
            for prefix in convert_array("prefixes", prefixes, prefix_count, MAX_PAYLOAD_BYTES)? {
                targets.push(prefix.convert_prefix()?.into());
            }
        }
        retry_request(connection, convert_timeout(timeout_ms), |client| client.try_subscribe(start, &targets))
    })
}

/// Requests the end of the subscription to `prefix`, which ends with ORDERCAST_EVENT_UNSUBSCRIBED.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_unsubscribe(
    connection: Option<&ordercast_connection>,
    prefix: Option<&ordercast_prefix>,
    timeout_ms: c_int,
) -> ordercast_status {
    run_call(|| {
        // SAFETY: The header requires a valid string.
        let prefix = unsafe { require_pointer("prefix", prefix)?.convert_prefix() }?;
        retry_request(connection, convert_timeout(timeout_ms), |client| client.try_unsubscribe(&prefix))
    })
}

/// Stores the cursor of the last received message, view or progress event, or before any, that of ORDERCAST_START_AFTER.
/// A subscription after it continues this connection's messages with no gap and no overlap. Without one, and after an
/// error, `*has_cursor` is false.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_get_last_cursor(
    connection: Option<&ordercast_connection>,
    cursor: *mut ordercast_cursor,
    has_cursor: *mut bool,
) -> ordercast_status {
    run_call(|| {
        // SAFETY: The header requires valid pointers.
        let (cursor, has_cursor) = unsafe { (convert_output(cursor), convert_output(has_cursor)) };
        let has_cursor = require_pointer("has_cursor", has_cursor)?.write(false);
        let cursor = require_pointer("cursor", cursor)?;
        if let Some(last_cursor) = lock_client(connection, |client| Ok(client.get_last_cursor()))? {
            cursor.write(last_cursor.into());
            *has_cursor = true;
        }
        Ok(())
    })
}

/// Writes the text form of `cursor`, as in 000000000000b791-42, to `buffer`, which must have ORDERCAST_TEXT_BYTES.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_format_cursor(cursor: ordercast_cursor, buffer: *mut c_char) -> ordercast_status {
    // SAFETY: The header requires a buffer of that size.
    run_call(|| unsafe { write_text(&Cursor::from(cursor).to_string(), buffer) })
}

/// The inverse of ordercast_format_cursor. It ignores whitespace around `text`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_parse_cursor(
    text: *const c_char,
    cursor: *mut ordercast_cursor,
) -> ordercast_status {
    run_call(|| {
        // SAFETY: The header requires valid pointers.
        let (text, output) = unsafe { (convert_name("text", text)?, convert_output(cursor)) };
        let parsed = text.parse::<Cursor>().map_err(|error| Error::InvalidArgument(error.to_string()))?;
        require_pointer("cursor", output)?.write(parsed.into());
        Ok(())
    })
}
