//! A client of Corosync's closed process groups. `libcpg` is loaded at run time, so the build does not need it.
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::ffi::{c_int, c_uint, c_void};
use std::io::IoSlice;
use std::os::fd::{BorrowedFd, RawFd};

use anyhow::{Context, Result, ensure};

use crate::peer::{Client, Delivery};

const CS_OK: c_int = 1;
const CS_ERR_TRY_AGAIN: c_int = 6;
const CS_DISPATCH_ONE_NONBLOCKING: c_int = 4;
const CPG_TYPE_AGREED: c_int = 2;
/// The most messages that one call of `read_deliveries` reads.
const MAX_DISPATCH_COUNT: usize = 64;

/// `struct cpg_name`.
#[repr(C)]
struct GroupName {
    length: u32,
    value: [u8; 128],
}

/// `cpg_callbacks_t`.
#[repr(C)]
struct Callbacks {
    deliver: unsafe extern "C" fn(u64, *const GroupName, u32, u32, *const u8, usize),
    change_membership: *const c_void,
}

pub struct Library {
    initialize: unsafe extern "C" fn(*mut u64, *const Callbacks) -> c_int,
    finalize: unsafe extern "C" fn(u64) -> c_int,
    get_descriptor: unsafe extern "C" fn(u64, *mut c_int) -> c_int,
    join: unsafe extern "C" fn(u64, *const GroupName) -> c_int,
    multicast: unsafe extern "C" fn(u64, c_int, *const IoSlice<'_>, c_uint) -> c_int,
    dispatch: unsafe extern "C" fn(u64, c_int) -> c_int,
    _library: libloading::Library,
}

impl Library {
    pub fn load_functions() -> Result<&'static Self> {
        // SAFETY: the library's initializers have no preconditions. Each field's type is the function's declaration in
        // `corosync/cpg.h` for this major version, and `_library` keeps the functions loaded.
        let library = unsafe {
            let library = libloading::Library::new("libcpg.so.4")
                .context("cannot load libcpg, which the Debian package corosync installs")?;
            Self {
                initialize: *library.get(b"cpg_initialize")?,
                finalize: *library.get(b"cpg_finalize")?,
                get_descriptor: *library.get(b"cpg_fd_get")?,
                join: *library.get(b"cpg_join")?,
                multicast: *library.get(b"cpg_mcast_joined")?,
                dispatch: *library.get(b"cpg_dispatch")?,
                _library: library,
            }
        };
        Ok(Box::leak(Box::new(library)))
    }
}

thread_local! {
    /// What the current call of `cpg_dispatch` has delivered.
    static DELIVERIES: RefCell<Vec<Delivery>> = const { RefCell::new(Vec::new()) };
}

unsafe extern "C" fn record_delivery(_: u64, _: *const GroupName, _: u32, _: u32, payload: *const u8, length: usize) {
    // SAFETY: the library passes `length` bytes of its receive buffer, which stay valid until this returns.
    let payload = unsafe { std::slice::from_raw_parts(payload, length) };
    DELIVERIES.with_borrow_mut(|deliveries| deliveries.push(Delivery::from_payload(payload)));
}

struct Membership {
    group_index: u32,
    handle: u64,
    descriptor: RawFd,
}

/// A handle can join only one group, so a client has one for each.
pub struct CpgClient {
    library: &'static Library,
    memberships: Vec<Membership>,
}

impl CpgClient {
    /// Connects to the daemon in the current network namespace.
    pub fn connect(library: &'static Library, group_indices: &[u32]) -> Result<Self> {
        let mut client = Self { library, memberships: Vec::new() };
        for &group_index in group_indices {
            let callbacks = Callbacks { deliver: record_delivery, change_membership: std::ptr::null() };
            let mut handle = 0;
            // SAFETY: both pointers are valid for the call. The library copies `callbacks`, and skips a null one.
            check_status("cpg_initialize", unsafe { (library.initialize)(&mut handle, &callbacks) })?;
            let index = client.memberships.len();
            client.memberships.push(Membership { group_index, handle, descriptor: -1 });
            // SAFETY: the handle is open, and the pointer is valid for the call.
            let status = unsafe { (library.get_descriptor)(handle, &mut client.memberships[index].descriptor) };
            check_status("cpg_fd_get", status)?;
            let text = format!("group-{group_index}");
            let mut name = GroupName { length: text.len() as u32, value: [0; 128] };
            name.value[..text.len()].copy_from_slice(text.as_bytes());
            // SAFETY: the handle is open, and the pointer is valid for the call.
            check_status("cpg_join", unsafe { (library.join)(handle, &name) })?;
        }
        Ok(client)
    }
}

impl Client for CpgClient {
    fn list_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        // SAFETY: `connect` has set each descriptor, and it stays open until `drop` finalizes its handle.
        self.memberships.iter().map(|membership| unsafe { BorrowedFd::borrow_raw(membership.descriptor) }).collect()
    }

    fn try_send(&mut self, group_index: u32, payload: &[u8]) -> Result<bool> {
        let membership = self.memberships.iter().find(|membership| membership.group_index == group_index);
        let handle = membership.context("the sender is not a member of the group")?.handle;
        // SAFETY: the handle is open. `IoSlice` has the layout of `iovec`, and the library only reads the payload.
        match unsafe { (self.library.multicast)(handle, CPG_TYPE_AGREED, &IoSlice::new(payload), 1) } {
            CS_ERR_TRY_AGAIN => Ok(false),
            status => check_status("cpg_mcast_joined", status).map(|()| true),
        }
    }

    fn read_deliveries(&mut self, descriptor_index: usize, deliveries: &mut Vec<Delivery>) -> Result<()> {
        let handle = self.memberships[descriptor_index].handle;
        for _ in 0..MAX_DISPATCH_COUNT {
            // SAFETY: the handle is open, and `&mut self` excludes other calls with it.
            match unsafe { (self.library.dispatch)(handle, CS_DISPATCH_ONE_NONBLOCKING) } {
                CS_ERR_TRY_AGAIN => break,
                status => check_status("cpg_dispatch", status)?,
            }
        }
        DELIVERIES.with_borrow_mut(|dispatched| deliveries.append(dispatched));
        Ok(())
    }
}

impl Drop for CpgClient {
    fn drop(&mut self) {
        for membership in &self.memberships {
            // SAFETY: the handle is open, and is not used again. An error means that the daemon has already ended.
            unsafe { (self.library.finalize)(membership.handle) };
        }
    }
}

fn check_status(function_name: &str, status: c_int) -> Result<()> {
    ensure!(status == CS_OK, "{function_name} returned the error {status}");
    Ok(())
}
