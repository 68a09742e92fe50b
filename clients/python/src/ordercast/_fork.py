"""Restricts a connection to the process that opened it.

A child of `fork` shares the parent's socket, so any use would consume or corrupt the parent's stream. Its copy of the
socket would also hide the parent's exit from the daemon.
"""

import contextlib
import gc
import mmap
import os
import signal
import socket
import sys
import threading
import weakref
from collections.abc import Callable
from typing import Final, TypeVar

from ._errors import InheritedConnectionError

_MADV_WIPEONFORK: Final = 18
# The number of the system call.
_CLOSE_RANGE: Final = 436
_CLOSE_RANGE_UNSHARE: Final = 2
_Result = TypeVar("_Result")

# The first byte is zero in a child until it connects. The kernel clears it even if C code forks without running
# Python's fork handlers, as uWSGI does. Some sandboxes reject the advice, so `_detach_child` clears it too.
_marker_page: Final = mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_PRIVATE)
with contextlib.suppress(OSError):
    _marker_page.madvise(_MADV_WIPEONFORK)
_sockets: Final[weakref.WeakSet["ProcessSocket"]] = weakref.WeakSet()
# Held during a fork, so that no fork separates the creation of a socket from its registration.
_lock: Final = threading.RLock()
# Has one descriptor while any socket is open. See `use_spare_descriptor`.
_spare_descriptors: Final[list[int]] = []
# `ctypes` is optional, and a later import would need a free descriptor.
_invoke_system_call: Callable[[int, int, int, int], int] | None = None
with contextlib.suppress(AttributeError, ImportError, OSError):
    import ctypes

    _invoke_system_call = ctypes.CDLL(None).syscall


class ProcessSocket(socket.socket):
    """A non-blocking Unix stream socket that only the process that created it can use or keep open."""

    def __init__(self) -> None:
        self._is_detached = False
        with _lock:
            if not _marker_page[0]:
                for inherited_socket in _sockets:
                    inherited_socket._is_detached = True
                # This process may have closed an ancestor's descriptor and reused its number.
                _spare_descriptors.clear()
                _marker_page[0] = 1
            super().__init__(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
            _sockets.add(self)
            _open_spare_descriptor()

    def is_inherited(self) -> bool:
        """Whether an ancestor of this process created the socket. It makes no system call."""
        return self._is_detached or not _marker_page[0]

    def require_owner(self) -> None:
        if self._is_detached or not _marker_page[0]:
            raise InheritedConnectionError(
                f"process {os.getpid()} inherited the connection through fork; connect again"
            )

    def close(self) -> None:
        if not self.is_inherited():
            # A child that ran no fork handler still has a copy, so `close` alone would not disconnect.
            with contextlib.suppress(OSError):
                self.shutdown(socket.SHUT_RDWR)
        super().close()
        if not self.is_inherited():
            with _lock:
                _sockets.discard(self)
                if not _sockets:
                    _close_spare_descriptor()


def use_spare_descriptor(read: Callable[[], _Result]) -> _Result:
    """Lets `read` open one descriptor even if the process is at its limit. `read` must close it again."""
    with _lock:
        try:
            _close_spare_descriptor()
            return read()
        finally:
            _open_spare_descriptor()


def peek_passed_file(stream: socket.socket) -> bytes | None:
    """Returns the contents of the file that accompanies the next byte of `stream`, without a free descriptor.

    It uses a thread whose own copy of the descriptor table has a free entry, which no other thread can take.
    Returns `None` if that fails, as it does before Linux 5.9.
    """
    contents: list[bytes] = []
    caller_id = threading.get_native_id()

    def read_file() -> None:
        # The threads of gevent share the caller's descriptor table.
        if threading.get_native_id() == caller_id:
            return
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        number = int(stream.fileno() == 0)
        with contextlib.suppress(OSError):
            if _invoke_system_call and _invoke_system_call(_CLOSE_RANGE, number, number, _CLOSE_RANGE_UNSHARE) == 0:
                _, messages, _, _ = stream.recvmsg(1, socket.CMSG_LEN(4), socket.MSG_PEEK)
                for _, _, descriptor in messages:
                    with open(int.from_bytes(descriptor, sys.byteorder), "rb") as file:
                        contents.append(file.read())

    thread = threading.Thread(target=read_file)
    with _lock, contextlib.suppress(RuntimeError):
        # A finalizer in that thread would close its descriptor only there.
        was_gc_enabled = gc.isenabled()
        try:
            gc.disable()
            thread.start()
            thread.join()
        finally:
            if was_gc_enabled:
                gc.enable()
    return contents[0] if contents else None


def _open_spare_descriptor() -> None:
    if not _spare_descriptors:
        with contextlib.suppress(OSError):
            _spare_descriptors.append(os.open("/", os.O_PATH))


def _close_spare_descriptor() -> None:
    with contextlib.suppress(IndexError, OSError):
        os.close(_spare_descriptors.pop())


def _detach_child() -> None:
    _marker_page[0] = 0
    _lock.release()
    for inherited_socket in _sockets:
        inherited_socket.close()


os.register_at_fork(before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_detach_child)
