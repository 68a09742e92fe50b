"""A Python connection in a child of `fork`. crates/client/tests/fork.rs covers the Rust library."""

import asyncio
import ctypes
import errno
import os
import platform
import signal
import socket
import struct
import subprocess
import time
import traceback
from contextlib import contextmanager

import ordercast
import pytest

from support import TIMEOUT

# The C function runs none of Python's fork handlers.
FORK_FUNCTIONS = pytest.mark.parametrize("fork", [os.fork, ctypes.PyDLL(None).fork], ids=["python", "c"])
SO_PEERPIDFD = 77
pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")


def run_in_child(fork, function, is_reaped=True):
    if (process_id := fork()) == 0:
        try:
            signal.alarm(TIMEOUT)
            function()
            os._exit(0)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)
    result = os.waitid(os.P_PID, process_id, os.WEXITED | (0 if is_reaped else os.WNOWAIT))
    assert (result.si_code, result.si_status) == (os.CLD_EXITED, 0)


def start_idle_child(fork, exit_pipe):
    """Starts a child that lives until every other process has closed the write end of `exit_pipe`."""
    if fork() == 0:
        os.close(exit_pipe[1])
        os.read(exit_pipe[0], 1)
        os._exit(0)


@contextmanager
def open_pipe():
    descriptors = os.pipe()
    try:
        yield descriptors
    finally:
        for descriptor in descriptors:
            os.close(descriptor)


def connect_member(socket_path):
    connection = ordercast.connect(socket_path)
    connection.join("g")
    connection.receive(TIMEOUT)
    return connection


@FORK_FUNCTIONS
def test_child_cannot_use_inherited_connection(start_cluster, fork):
    (socket_path,) = start_cluster().socket_paths

    def require_errors():
        for call in (
            lambda: connection.send("g", b"child"),
            lambda: connection.leave("g"),
            lambda: connection.get_members("g"),
            connection.flush,
            connection.receive,
            connection.receive_batch,
        ):
            with pytest.raises(ordercast.InheritedConnectionError):
                call()

    def use_connection():
        require_errors()
        with ordercast.connect(socket_path) as own_connection:
            require_errors()
            connection.close()
            own_connection.send("g", bytes([100]))
            own_connection.flush(TIMEOUT)

    with connect_member(socket_path) as connection, ordercast.connect(socket_path) as sender:
        # Half of the events are decoded, and half are in the socket.
        for index in range(100):
            source = connection if index < 50 else sender
            source.send("g", bytes([index]))
            source.flush(TIMEOUT)
        # Another thread can hold the lock during a fork.
        with connection._lock:
            run_in_child(fork, use_connection)
        connection.send("g", bytes([101]))
        assert [connection.receive(TIMEOUT).payload[0] for _ in range(102)] == list(range(102))


@FORK_FUNCTIONS
def test_child_does_not_affect_waiting_task(start_cluster, fork):
    (socket_path,) = start_cluster().socket_paths

    async def run_client():
        def use_connection():
            with pytest.raises(ordercast.InheritedConnectionError):
                connection.send("g", b"child").send(None)
            connection.close()

        async with await ordercast.connect_async(socket_path) as connection:
            task = asyncio.create_task(connection.receive())
            await asyncio.wait([task], timeout=0.01)
            # Without the timer, only the socket's registration can resume the task.
            for timer in asyncio.get_running_loop()._scheduled:
                timer.cancel()
            run_in_child(fork, use_connection)
            with ordercast.connect(socket_path) as sender:
                sender.send(connection.member.direct_address, b"parent")
            assert (await asyncio.wait_for(task, TIMEOUT)).payload == b"parent"

    asyncio.run(run_client())


@FORK_FUNCTIONS
def test_close_disconnects_while_child_lives(start_cluster, fork):
    (socket_path,) = start_cluster().socket_paths
    with connect_member(socket_path) as observer, open_pipe() as exit_pipe:
        with connect_member(socket_path):
            start_idle_child(fork, exit_pipe)
        assert [observer.receive(TIMEOUT).cause.name for _ in range(2)] == ["JOIN", "DISCONNECT"]


def test_child_cannot_reconnect(start_cluster):
    (socket_path,) = start_cluster().socket_paths

    def use_connection():
        for call in (connection.receive, lambda: connection.join("g"), lambda: connection.get_fencing_token("e")):
            with pytest.raises(ordercast.InheritedConnectionError):
                call()
        connection.close()

    with ordercast.ReconnectingConnection(socket_path) as connection:
        connection.join("g")
        for expected_type in (ordercast.Connected, ordercast.View):
            run_in_child(os.fork, use_connection)
            assert isinstance(connection.receive(TIMEOUT), expected_type)


def disable_peer_pidfd():
    """Installs a seccomp filter with which `SO_PEERPIDFD` fails in this process, as it does before Linux 6.5."""
    getsockopt_number = {"x86_64": 55}.get(platform.machine(), 209)
    load, jump_if_equal, return_action = 0x20, 0x15, 0x06
    instructions = [
        (load, 0, 0, 0),  # seccomp_data.nr
        (jump_if_equal, 0, 3, getsockopt_number),
        (load, 0, 0, 32),  # seccomp_data.args[2]
        (jump_if_equal, 0, 1, SO_PEERPIDFD),
        (return_action, 0, 0, 0x5_0000 | errno.ENOPROTOOPT),  # SECCOMP_RET_ERRNO
        (return_action, 0, 0, 0x7FFF_0000),  # SECCOMP_RET_ALLOW
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *fields) for fields in instructions))
    prctl, set_no_new_privs, set_seccomp, filter_mode = ctypes.CDLL(None).prctl, 38, 22, ctypes.c_ulong(2)
    assert prctl(set_no_new_privs, *map(ctypes.c_ulong, (1, 0, 0, 0))) == 0
    assert prctl(set_seccomp, filter_mode, struct.pack("HP", len(instructions), ctypes.addressof(code))) == 0


def restart_in_pid_namespace(cluster, prepare_process):
    """The daemon then has no id for the test's processes."""
    prefix = ["unshare", "--user", "--map-root-user", "--pid", "--fork", "--kill-child"]
    try:
        subprocess.run([*prefix, "true"], check=True)
        with socket.socket(socket.AF_UNIX) as probe:
            probe.connect(cluster.socket_paths[0])
            os.close(probe.getsockopt(socket.SOL_SOCKET, SO_PEERPIDFD))
    except (OSError, subprocess.CalledProcessError) as error:
        pytest.skip(f"needs user namespaces and Linux 6.5: {error}")
    cluster.kill_daemon(0)
    cluster.processes[0] = subprocess.Popen([*prefix, *cluster.processes[0].args], preexec_fn=prepare_process)
    cluster.wait_until_formed()


def check_exit_while_child_lives(start_cluster, fork, is_reaped, is_visible, prepare_daemon=None):
    cluster = start_cluster()
    (socket_path,) = cluster.socket_paths
    if not is_visible:
        restart_in_pid_namespace(cluster, prepare_daemon)

    def exit_without_close():
        with connect_member(socket_path) as connection:
            start_idle_child(fork, exit_pipe)
            connection.send("g", b"last")
            os._exit(0)

    with connect_member(socket_path) as observer, open_pipe() as exit_pipe:
        run_in_child(os.fork, exit_without_close, is_reaped)
        # The disconnect must precede a message that is sent 2 s later. The first flush outlasts a stall of the daemon.
        time.sleep(2)
        for group in ("other", "g"):
            observer.send(group, b"deadline")
            observer.flush(TIMEOUT)
        join_view, message, last_view = (observer.receive(TIMEOUT) for _ in range(3))
        assert type(last_view) is ordercast.View
        assert (join_view.cause.name, message.payload, last_view.cause.name) == ("JOIN", b"last", "DISCONNECT")


@FORK_FUNCTIONS
@pytest.mark.parametrize("is_reaped", [True, False], ids=["reaped", "zombie"])
@pytest.mark.parametrize("is_visible", [True, False], ids=["visible", "other-namespace"])
def test_exit_disconnects_while_child_lives(start_cluster, fork, is_reaped, is_visible):
    check_exit_while_child_lives(start_cluster, fork, is_reaped, is_visible)


BUG_317 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 317: the daemon cannot check the process")


@pytest.mark.parametrize("fork", [os.fork, pytest.param(ctypes.PyDLL(None).fork, marks=BUG_317)], ids=["python", "c"])
def test_exit_in_another_namespace_disconnects_without_peer_pidfd(start_cluster, fork):
    check_exit_while_child_lives(
        start_cluster, fork, is_reaped=True, is_visible=False, prepare_daemon=disable_peer_pidfd
    )


def test_connection_without_the_capability_outlasts_its_process(start_cluster):
    """A client that implements the protocol itself can pass its socket to another process."""
    (socket_path,) = start_cluster(settings="removal_timeout_ms = 2500").socket_paths

    def connect_shared_socket():
        shared_socket.connect(str(socket_path))
        # HELLO without capabilities, and a JOIN of `g`.
        shared_socket.sendall(bytes.fromhex("0e000000 01 01000000 00 01 00000000 02 6331 02000000 04 67"))

    with connect_member(socket_path) as observer, socket.socket(socket.AF_UNIX) as shared_socket:
        run_in_child(os.fork, connect_shared_socket)
        assert observer.receive(TIMEOUT).cause.name == "JOIN"
        # Four heartbeats.
        with pytest.raises(TimeoutError):
            observer.receive(1)
