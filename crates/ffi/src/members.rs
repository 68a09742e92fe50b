//! Members, and the lists of them that the application frees.

use std::ffi::c_char;
use std::ptr;

use ordercast::{Error, Member};

use crate::arguments::{clear_output, convert_array, convert_name, require_pointer};
use crate::connection::{lock_client, ordercast_connection};
use crate::error::{ordercast_status, run_call};
use crate::text::{StringStore, ordercast_string, write_text};

/// A connection, as other clients see it.
#[repr(C)]
pub struct ordercast_member {
    /// Unique across connections, daemons and restarts.
    pub connection_id: u64,
    /// CLIENT_NAME@DAEMON_NAME.
    pub name: ordercast_string,
    /// Whether the member's daemon is suspended. Always false for the sender of a message.
    pub is_suspended: bool,
}

/// An array of members.
#[repr(C)]
pub struct ordercast_member_list {
    pub members: *const ordercast_member,
    pub member_count: usize,
}

impl ordercast_member {
    pub(crate) const NONE: Self = Self { connection_id: 0, name: ordercast_string::EMPTY, is_suspended: false };

    pub(crate) fn new(member: Member, strings: &mut StringStore) -> Self {
        let Member { connection_id, name, is_suspended } = member;
        Self { connection_id, name: strings.store_string(name), is_suspended }
    }
}

impl ordercast_member_list {
    pub(crate) const EMPTY: Self = Self { members: ptr::null(), member_count: 0 };

    pub(crate) fn new(members: &[ordercast_member]) -> Self {
        Self { members: members.as_ptr(), member_count: members.len() }
    }
}

pub fn convert_members(members: impl IntoIterator<Item = Member>, strings: &mut StringStore) -> Vec<ordercast_member> {
    members.into_iter().map(|member| ordercast_member::new(member, strings)).collect()
}

/// C has a pointer to the first field, which refers to the others.
#[repr(C)]
struct OwnedList {
    list: ordercast_member_list,
    members: Vec<ordercast_member>,
    strings: StringStore,
}

fn export_members(members: impl IntoIterator<Item = Member>) -> *mut ordercast_member_list {
    let mut strings = StringStore::default();
    let members = convert_members(members, &mut strings);
    Box::into_raw(Box::new(OwnedList { list: ordercast_member_list::new(&members), members, strings })).cast()
}

/// Stores a list with this connection as its one member, or NULL after an error. Free it with ordercast_free_members.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_get_own_member(
    connection: Option<&ordercast_connection>,
    list: *mut *mut ordercast_member_list,
) -> ordercast_status {
    run_call(|| {
        // SAFETY: The header requires a valid pointer.
        let output = unsafe { clear_output("list", list) }?;
        lock_client(connection, |client| {
            let connection = client.get_connection().ok_or(Error::NotConnected)?;
            let (connection_id, name) = (connection.get_connection_id(), connection.get_name().into());
            *output = export_members([Member { connection_id, name, is_suspended: false }]);
            Ok(())
        })
    })
}

/// Stores the members of `group` as of the last received event, ordered by connection id, or NULL after an error. The
/// list is empty outside this connection's own join and leave views, and without view tracking. Free it with
/// ordercast_free_members.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_get_members(
    connection: Option<&ordercast_connection>,
    group: *const c_char,
    list: *mut *mut ordercast_member_list,
) -> ordercast_status {
    run_call(|| {
        // SAFETY: The header requires valid pointers.
        let (output, group) = unsafe { (clear_output("list", list)?, convert_name("group", group)?) };
        lock_client(connection, |client| {
            *output = export_members(client.list_members(group));
            Ok(())
        })
    })
}

/// Frees a result of ordercast_get_members or ordercast_get_own_member, which may be NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_free_members(list: *mut ordercast_member_list) {
    if !list.is_null() {
        // SAFETY: `export_members` has returned the pointer.
        drop(unsafe { Box::from_raw(list.cast::<OwnedList>()) });
    }
}

/// Writes the destination name that addresses only `member` to `buffer`, which must have ORDERCAST_TEXT_BYTES.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_format_direct_address(
    member: Option<&ordercast_member>,
    buffer: *mut c_char,
) -> ordercast_status {
    run_call(|| {
        let &ordercast_member { connection_id, name, is_suspended } = require_pointer("member", member)?;
        // SAFETY: The header requires a valid member.
        let name = unsafe { convert_array("the member's name", name.data.cast(), name.byte_count, u8::MAX.into()) }?;
        let member = Member { connection_id, name: String::from_utf8_lossy(name).into(), is_suspended };
        // SAFETY: The header requires a buffer of that size.
        unsafe { write_text(&member.format_direct_address(), buffer) }
    })
}
