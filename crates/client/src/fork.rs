//! Restricts a connection to the process that opened it.
//!
//! A child of `fork` shares the parent's socket, queues and epoll instance, so any use would consume or corrupt the
//! parent's stream. Its copy of the socket would also hide the parent's exit from the daemon.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::collections::BTreeSet;
use std::mem::{ManuallyDrop, MaybeUninit};
use std::net::Shutdown;
use std::ops::Deref;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::panic::resume_unwind;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::{io, ptr, thread};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};

use crate::{Error, Result};

struct Registry {
    /// Holds this process's token. It is zero in a child, until the child connects.
    token_word: Option<&'static AtomicU64>,
    /// The highest token of this process and its ancestors.
    last_token: u64,
    sockets: BTreeSet<RawFd>,
    /// Reserves one descriptor while `sockets` has any. See [`use_spare_descriptor`].
    spare_socket: Option<UnixStream>,
}

static REGISTRY: Mutex<Registry> =
    Mutex::new(Registry { token_word: None, last_token: 0, sockets: BTreeSet::new(), spare_socket: None });

thread_local! {
    /// Holds the lock during this thread's `fork`, so that the child gets a consistent registry.
    static FORK_GUARD: Cell<Option<ManuallyDrop<MutexGuard<'static, Registry>>>> = const { Cell::new(None) };
}

/// Identifies the process that created it.
#[derive(Debug)]
pub struct ProcessToken {
    token_word: &'static AtomicU64,
    token: u64,
}

impl ProcessToken {
    pub fn new() -> io::Result<Self> {
        install_fork_handlers()?;
        let mut registry = lock_registry();
        let token_word = registry.token_word.map_or_else(map_token_word, Ok)?;
        registry.token_word = Some(token_word);
        if token_word.load(Relaxed) == 0 {
            registry.last_token += 1;
            token_word.store(registry.last_token, Relaxed);
        }
        Ok(Self { token_word, token: registry.last_token })
    }

    /// Whether an ancestor of this process created the token. It costs one load and no system call.
    #[inline]
    pub fn is_inherited(&self) -> bool {
        self.token_word.load(Relaxed) != self.token
    }

    #[inline]
    pub fn require_owner(&self) -> Result<()> {
        if self.is_inherited() { Err(Error::InheritedConnection) } else { Ok(()) }
    }
}

/// A socket that only the process that created it can use or keep open.
#[derive(Debug)]
pub struct ProcessSocket {
    stream: UnixStream,
    pub owner: ProcessToken,
    /// False for a copy whose drop must leave the connection open.
    disconnects_on_drop: bool,
}

impl ProcessSocket {
    /// Creates an unconnected Unix stream socket.
    pub fn new() -> io::Result<Self> {
        Self::register_socket(create_socket)
    }

    /// Creates a socket for a handshake on another thread, and a copy whose drop ends that handshake, which would
    /// otherwise take the client's name. Call [`Self::close_copy`] after the handshake.
    pub fn create_with_copy() -> io::Result<(Self, Self)> {
        let socket = Self::new()?;
        let copy = Self::register_socket(|| socket.try_clone())?;
        Ok((socket, copy))
    }

    /// Leaves the connection open.
    pub fn close_copy(mut self) {
        self.disconnects_on_drop = false;
    }

    /// Calls `create_stream` under the lock, so that no `fork` separates the creation from the registration.
    pub fn register_socket(create_stream: impl FnOnce() -> io::Result<UnixStream>) -> io::Result<Self> {
        let owner = ProcessToken::new()?;
        let mut registry = lock_registry();
        let stream = create_stream()?;
        registry.sockets.insert(stream.as_raw_fd());
        if registry.spare_socket.is_none() {
            registry.spare_socket = create_socket().ok();
        }
        Ok(Self { stream, owner, disconnects_on_drop: true })
    }
}

impl Deref for ProcessSocket {
    type Target = UnixStream;

    fn deref(&self) -> &UnixStream {
        &self.stream
    }
}

impl Drop for ProcessSocket {
    fn drop(&mut self) {
        if self.disconnects_on_drop && !self.owner.is_inherited() {
            // A child that ran no fork handler still has a copy, so `close` alone would not disconnect.
            let _ = self.stream.shutdown(Shutdown::Both);
        }
        let mut registry = lock_registry();
        registry.sockets.remove(&self.stream.as_raw_fd());
        if registry.sockets.is_empty() {
            registry.spare_socket = None;
        }
    }
}

/// Lets `call` open one descriptor even if the process is at its limit. `call` must close it again.
pub fn use_spare_descriptor<T>(call: impl FnOnce() -> T) -> T {
    let mut registry = lock_registry();
    registry.spare_socket = None;
    let result = call();
    registry.spare_socket = create_socket().ok();
    result
}

/// Runs `call` in a thread whose own copy of the descriptor table has a free entry, which no other thread can take.
/// `call` may use only `stream`, and must close what it opens. Fails before Linux 5.9.
pub fn use_private_descriptor<T: Send>(stream: &UnixStream, call: impl FnOnce() -> T + Send) -> io::Result<T> {
    let descriptor = libc::c_uint::from(stream.as_raw_fd() == 0);
    let run_call = || {
        let mut signals = MaybeUninit::uninit();
        // SAFETY: `sigfillset` initializes `signals`. The descriptor is closed only for this thread, in which neither
        // `call` nor a signal handler uses it.
        let result = unsafe {
            libc::sigfillset(signals.as_mut_ptr());
            libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), ptr::null_mut());
            libc::syscall(libc::SYS_close_range, descriptor, descriptor, libc::CLOSE_RANGE_UNSHARE)
        };
        if result == 0 { Ok(call()) } else { Err(io::Error::last_os_error()) }
    };
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, run_call)?.join().unwrap_or_else(|payload| resume_unwind(payload))
    })
}

fn create_socket() -> io::Result<UnixStream> {
    Ok(socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?.into())
}

fn lock_registry() -> MutexGuard<'static, Registry> {
    let mut registry = REGISTRY.lock().unwrap_or_else(PoisonError::into_inner);
    if registry.token_word.is_some_and(|token_word| token_word.load(Relaxed) == 0) {
        // These are an ancestor's sockets. This process may have closed them and reused their numbers.
        registry.sockets.clear();
        std::mem::forget(registry.spare_socket.take());
    }
    registry
}

/// Maps a word that the kernel clears in a child, even after a raw `clone`, which runs no fork handler.
fn map_token_word() -> io::Result<&'static AtomicU64> {
    let byte_count = size_of::<AtomicU64>();
    // SAFETY: The kernel chooses an unused address. The page is aligned, zeroed, never unmapped, and accessed only
    // through the returned reference.
    unsafe {
        let page = mmap_anonymous(ptr::null_mut(), byte_count, ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE)?;
        // Some sandboxes reject this advice. `detach_child` clears the word too.
        let _ = madvise(page, byte_count, Advice::LinuxWipeOnFork);
        Ok(AtomicU64::from_ptr(page.cast()))
    }
}

fn install_fork_handlers() -> io::Result<()> {
    static ERROR_CODE: OnceLock<i32> = OnceLock::new();
    // SAFETY: The handlers do not unwind, and the child's handler neither allocates nor waits for a lock.
    let install = || unsafe { libc::pthread_atfork(Some(acquire_guard), Some(release_guard), Some(detach_child)) };
    match *ERROR_CODE.get_or_init(install) {
        0 => Ok(()),
        error_code => Err(io::Error::from_raw_os_error(error_code)),
    }
}

extern "C" fn acquire_guard() {
    FORK_GUARD.set(Some(ManuallyDrop::new(lock_registry())));
}

extern "C" fn release_guard() {
    drop(FORK_GUARD.take().map(ManuallyDrop::into_inner));
}

/// Replaces each inherited socket with an unconnected one, so that its owner still has a descriptor to close.
extern "C" fn detach_child() {
    let Some(registry) = FORK_GUARD.take().map(ManuallyDrop::into_inner) else { return };
    if let Some(token_word) = registry.token_word {
        token_word.store(0, Relaxed);
    }
    let Ok(placeholder) = create_socket() else { return };
    for &descriptor in &registry.sockets {
        // SAFETY: A `ProcessSocket` owns `descriptor`, which stays open, and the child has no other thread.
        unsafe { libc::dup3(placeholder.as_raw_fd(), descriptor, libc::O_CLOEXEC) };
    }
}
