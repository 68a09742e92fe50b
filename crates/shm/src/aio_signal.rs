//! Signals an eventfd without the possibility of blocking. See `journal/bug-206-client-blocks-daemon.md`.
//!
//! A client shares the eventfd's counter and its `O_NONBLOCK` flag, and can make even a write of 0 block. The kernel's
//! own signal at the completion of an asynchronous operation never blocks, so the daemon submits an empty one.
#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr;
use std::sync::LazyLock;

use nix::errno::Errno;
use nix::libc::{POLLIN, POLLOUT, SYS_io_getevents, SYS_io_setup, SYS_io_submit, c_long, c_ulong, syscall};

const IOCB_CMD_POLL: u16 = 5;
const IOCB_FLAG_RESFD: u32 = 1;
/// What the context counts against `fs.aio-max-nr`. The kernel rounds its capacity up to at least a page.
const REQUESTED_EVENT_COUNT: c_long = 8;
const MAX_COLLECTED_COUNT: usize = 128;

/// `struct iocb` of `linux/aio_abi.h`.
#[derive(Default)]
#[repr(C)]
struct ControlBlock {
    data: u64,
    key_and_flags: [u32; 2],
    opcode: u16,
    priority: i16,
    descriptor: u32,
    poll_events: u64,
    unused: [u64; 3],
    flags: u32,
    result_descriptor: u32,
}

/// It lasts as long as the process.
static CONTEXT: LazyLock<nix::Result<c_ulong>> = LazyLock::new(|| {
    let mut context: c_ulong = 0;
    // SAFETY: The call writes one `aio_context_t`.
    Errno::result(unsafe { syscall(SYS_io_setup, REQUESTED_EVENT_COUNT, &raw mut context) }).map(|_| context)
});

/// Fails if the kernel, a system call filter or `fs.aio-max-nr` denies asynchronous I/O.
pub fn check_aio_support() -> nix::Result<()> {
    CONTEXT.map(drop)
}

/// Adds 1 to the counter of `eventfd`, unless it is at its maximum, and wakes its waiters.
pub(crate) fn signal_eventfd(eventfd: BorrowedFd) -> nix::Result<()> {
    let (context, descriptor) = ((*CONTEXT)?, eventfd.as_raw_fd() as u32);
    // An eventfd is always readable or writable, so the operation completes within its submission.
    let mut block = ControlBlock {
        opcode: IOCB_CMD_POLL,
        descriptor,
        poll_events: (POLLIN | POLLOUT) as u64,
        flags: IOCB_FLAG_RESFD,
        result_descriptor: descriptor,
        ..ControlBlock::default()
    };
    let blocks = [&raw mut block];
    loop {
        // SAFETY: `blocks` has one valid `iocb`, which the kernel accesses only during the call.
        match Errno::result(unsafe { syscall(SYS_io_submit, context, 1 as c_long, blocks.as_ptr()) }) {
            Err(Errno::EAGAIN) if discard_completions(context)? > 0 => {}
            result => return result.map(drop),
        }
    }
}

/// Makes space in the context without waiting, and returns the number of discarded completions.
#[cold]
fn discard_completions(context: c_ulong) -> nix::Result<c_long> {
    let mut events = [[0u64; 4]; MAX_COLLECTED_COUNT];
    let (min_count, max_count, timeout) = (0 as c_long, MAX_COLLECTED_COUNT as c_long, ptr::null::<()>());
    // SAFETY: `events` has the size of `max_count` values of `io_event`, and the timeout may be null.
    Errno::result(unsafe { syscall(SYS_io_getevents, context, min_count, max_count, events.as_mut_ptr(), timeout) })
}
