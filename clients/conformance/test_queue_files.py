"""System calls of a shared-memory client on its own queue files."""

import ctypes
import fcntl
import mmap
import os
import platform
import socket
import struct
import threading
import time
from contextlib import ExitStack, contextmanager

import ordercast
import pytest

# Version 1, shared memory, own messages, the default receive limit and no name.
HELLO_BODY = struct.pack("<BIBBIB", 0x01, 1, 1, 1, 0, 0)
USERFAULTFD_CALL_NUMBERS = {"x86_64": 323, "aarch64": 282}
UFFD_API, UFFDIO_API, UFFDIO_REGISTER, UFFDIO_REGISTER_MODE_MISSING = 0xAA, 0xC018AA3F, 0xC020AA00, 1


@contextmanager
def stall_write(descriptor):
    """Keeps a `pwrite` to `descriptor` in a page fault on its source buffer, as a slow file system would."""
    call_number = USERFAULTFD_CALL_NUMBERS.get(platform.machine())
    fault_descriptor = ctypes.CDLL(None).syscall(call_number, os.O_CLOEXEC) if call_number else -1
    if fault_descriptor < 0:
        pytest.skip("this user cannot call userfaultfd")
    with ExitStack() as stack:
        page = mmap.mmap(-1, mmap.PAGESIZE, flags=mmap.MAP_PRIVATE)
        writer = threading.Thread(target=os.pwrite, args=(descriptor, page, mmap.PAGESIZE))
        # Closing this file completes the fault.
        fault_file = stack.enter_context(open(fault_descriptor, "rb", buffering=0))
        fcntl.ioctl(fault_file, UFFDIO_API, struct.pack("=3Q", UFFD_API, 0, 0))
        address = ctypes.addressof(ctypes.c_char.from_buffer(page))
        registration = struct.pack("=4Q", address, mmap.PAGESIZE, UFFDIO_REGISTER_MODE_MISSING, 0)
        fcntl.ioctl(fault_file, UFFDIO_REGISTER, registration)
        writer.start()
        fault_file.read(32)
        yield
    writer.join()


@pytest.mark.parametrize(
    "is_own_queue",
    [False, pytest.param(True, marks=pytest.mark.xfail(raises=TimeoutError, strict=True, reason="bug 206"))],
)
def test_stalled_write_of_a_client_does_not_block_the_daemon(start_cluster, is_own_queue):
    """The daemon frees the pages of a closed queue, which needs the inode lock that the write holds."""
    (socket_path,) = start_cluster().socket_paths
    with ExitStack() as stack:
        stream = stack.enter_context(socket.socket(socket.AF_UNIX))
        stream.connect(socket_path)
        stream.sendall(struct.pack("<I", len(HELLO_BODY)) + HELLO_BODY)
        descriptors = [*socket.recv_fds(stream, 4096, 5)[1], os.memfd_create("unrelated")]
        assert len(descriptors) == 6
        for descriptor in descriptors:
            stack.callback(os.close, descriptor)
        fcntl.flock(descriptors[0], fcntl.LOCK_UN)
        with stall_write(descriptors[0 if is_own_queue else -1]):
            stream.close()
            for _ in range(20):
                ordercast.connect(socket_path).close()
                time.sleep(0.1)
