"""Threads that share one connection of the C library to a mock daemon."""

import ctypes
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from support import TIMEOUT, accept_client, create_listener, read_frame
from test_stream_state import LARGE_PAYLOAD

# The enumerators of ordercast.h.
OK, ERROR_TIMEOUT, AGREED, TRANSPORT_SOCKET = 0, 1, 0, 0


class BlockedCallError(Exception):
    """A call has waited for that of another thread."""


BUG_2180 = pytest.mark.xfail(raises=BlockedCallError, strict=True, reason="bug 2180: the write holds the lock")


@pytest.fixture(scope="module")
def library(executables):
    """Builds the targets of clients/c/check, so that nothing is compiled again."""
    targets = ["--all-features", "--lib", "--bin", "ordercast", "--example", "conformance_driver"]
    subprocess.run(["cargo", "build", "--quiet", *targets], cwd=Path(__file__).resolve().parents[2], check=True)
    library = ctypes.CDLL(Path(executables["ordercast"]).with_name("libordercast_ffi.so"))
    library.ordercast_create_options.restype = ctypes.c_void_p
    return library


def connect_by_socket(library, socket_path):
    options, connection = ctypes.c_void_p(library.ordercast_create_options()), ctypes.c_void_p()
    assert library.ordercast_set_socket_path(options, socket_path.encode()) == OK
    assert library.ordercast_set_transport(options, TRANSPORT_SOCKET) == OK
    assert library.ordercast_connect(options, ctypes.byref(connection)) == OK
    library.ordercast_free_options(options)
    return connection


def send_payload(library, connection, payload):
    groups, group_count, payload_bytes = (ctypes.c_char_p * 1)(b"g"), ctypes.c_size_t(1), ctypes.c_size_t(len(payload))
    return library.ordercast_send(connection, AGREED, groups, group_count, payload, payload_bytes, 1000 * TIMEOUT, None)


@pytest.mark.parametrize(
    ("payload", "timeout"), [(b"small", TIMEOUT), pytest.param(LARGE_PAYLOAD, 1, marks=BUG_2180)], ids=["whole", "part"]
)
def test_unread_send_delays_no_receive_of_another_thread(library, payload, timeout):
    """The socket takes only a part of the large frame, until the mock daemon reads it."""
    with create_listener() as listener, ThreadPoolExecutor() as pool:
        connect = pool.submit(connect_by_socket, library, listener.getsockname())
        with accept_client(listener, 1) as (stream, reader):
            connection = connect.result()
            send = pool.submit(send_payload, library, connection, payload)
            assert stream.recv(1, socket.MSG_PEEK)
            receive = pool.submit(library.ordercast_receive, connection, 0, ctypes.byref(ctypes.c_void_p()))
            has_returned = bool(wait([receive], timeout).done)
            assert read_frame(reader).endswith(payload)
            assert (send.result(), receive.result()) == (OK, ERROR_TIMEOUT)
        library.ordercast_close(connection, 0)
    if not has_returned:
        raise BlockedCallError(f"a receive with a timeout of 0 was blocked for {timeout} s")
