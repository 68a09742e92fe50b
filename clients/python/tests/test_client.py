"""Tests against a scripted daemon, for the byte sequences and interleavings that a real one rarely produces."""

import asyncio
import contextlib
import errno
import gc
import itertools
import os
import pickle
import random
import resource
import signal
import socket
import struct
import sys
import tempfile
import threading
import time
from concurrent import futures

import pytest

import ordercast
from ordercast import Member, Message, Service
from ordercast._session import Session

TIMEOUT = 60
SENDER = Member(1234, "sender@d0")
# The frame types of docs/internals/client-protocol.md, independent of the library's constants.
SEND, JOIN, LEAVE, FLUSH = 0x03, 0x04, 0x05, 0x06
MESSAGE, VIEW, JOIN_REFUSED, NOTICE, TAIL_MARKER = 0x10, 0x11, 0x12, 0x13, 0x15
WELCOME, CREDIT, FRAGMENT, BACKLOG = 0x20, 0x23, 0x24, 0x25
# The cost of an empty message to the group "g".
SEND_COST_BYTES = 132


def encode_frame(frame_type, body):
    return struct.pack("<IB", len(body) + 1, frame_type) + body


def encode_name(name):
    return bytes([len(name.encode())]) + name.encode()


def encode_welcome(send_window_bytes=1 << 22, receive_limit_bytes=1 << 23, silence_timeout_ms=1000 * TIMEOUT):
    fields = struct.pack("<QIII", 7, send_window_bytes, receive_limit_bytes, silence_timeout_ms)
    return encode_frame(WELCOME, fields + encode_name("c1@d0"))


def encode_credit(confirmed_bytes):
    return encode_frame(CREDIT, struct.pack("<Q?", confirmed_bytes, False))


def encode_member(member):
    return struct.pack("<Q?", member.connection_id, False) + encode_name(member.name)


def encode_message(position, groups=("g",), payload=b""):
    prefix = struct.pack("<Q", position) + encode_member(SENDER)
    return encode_frame(MESSAGE, prefix + bytes([0, len(groups)]) + b"".join(map(encode_name, groups)) + payload)


def encode_view(member_count):
    member = encode_member(SENDER)
    head = struct.pack("<QQB", 1, 9, 0) + encode_name("g") + struct.pack("<I", len(member))
    return encode_frame(VIEW, head + member * (1 + member_count))


def create_stream():
    """Returns a stream with every frame type that follows a WELCOME, and its events."""
    view = encode_view(member_count=1)
    fragmented_frame = encode_message(4, payload=bytes(100))
    frames = [encode_welcome(), view, encode_message(2, payload=b"hi"), encode_message(3, ("a", "é"))]
    frames += [
        encode_frame(FRAGMENT, fragmented_frame[:3]),
        encode_credit(5),
        encode_frame(FRAGMENT, fragmented_frame[3:]),
        encode_frame(JOIN_REFUSED, b"\0h"),
        encode_frame(TAIL_MARKER, b""),
    ]
    frames += [encode_frame(FRAGMENT, fragmented_frame[:50]), encode_frame(NOTICE, b"\0")]
    events = [
        ordercast.View(1, 9, ordercast.ViewCause.JOIN, "g", (SENDER,), (SENDER,)),
        Message(2, SENDER, Service.AGREED, ("g",), b"hi"),
        Message(3, SENDER, Service.AGREED, ("a", "é"), b""),
        Message(4, SENDER, Service.AGREED, ("g",), bytes(100)),
        ordercast.JoinRefused("h", ordercast.JoinRefusal.MEMBERSHIP_LIMIT),
        ordercast.TailMarker(),
    ]
    return b"".join(frames), events


class ScriptedDaemon:
    def __init__(self, directory):
        self.path = f"{directory}/daemon.sock"
        self.listener = socket.create_server(self.path, family=socket.AF_UNIX)
        self.executor = futures.ThreadPoolExecutor(4)
        self.socket = self.hello = None

    def accept_client(self, answer):
        self.socket, _ = self.listener.accept()
        self.hello = self.read_frame()
        self.socket.sendall(answer)

    def read_frame(self):
        header = self.socket.recv(4, socket.MSG_WAITALL)
        return header + self.socket.recv(struct.unpack("<I", header)[0], socket.MSG_WAITALL)

    def connect_client(self, **limits):
        self.executor.submit(self.accept_client, encode_welcome(**limits))
        return ordercast.connect(self.path, name="c1")

    async def connect_async_client(self, **limits):
        self.executor.submit(self.accept_client, encode_welcome(**limits))
        return await ordercast.connect_async(self.path)


@pytest.fixture
def daemon():
    with tempfile.TemporaryDirectory() as directory:
        daemon = ScriptedDaemon(directory)
        with daemon.listener:
            yield daemon
        if daemon.socket:
            daemon.socket.close()


@contextlib.contextmanager
def close_unconfirmed(connection):
    """Closes `connection` without waiting, for a script that does not confirm every send."""
    try:
        yield connection
    finally:
        with contextlib.suppress(TimeoutError, ordercast.ConnectionEndedError):
            connection.close(timeout=0)


def test_requests_match_protocol_example(daemon):
    with close_unconfirmed(daemon.connect_client()) as connection:
        connection.join("g")
        connection.send("g", b"hi")
        assert daemon.hello == bytes.fromhex("12000000 01 01000000 00 01 00000000 02 6331 fd040000")
        assert daemon.read_frame() + daemon.read_frame() == bytes.fromhex("02000000 04 67 07000000 03 00 01 01 67 6869")
        assert SENDER.direct_address == "@00000000000004d2@d0"


def test_every_read_size_gives_same_events():
    stream, events = create_stream()
    for read_bytes in range(1, len(stream) + 1):
        session = Session()
        for offset in range(0, len(stream), read_bytes):
            session.handle_bytes(stream[offset : offset + read_bytes])
        assert (session.take_events(), session.confirmed_bytes) == (events, 5)
        assert session.end_error.reason is ordercast.NoticeReason.SLOW_READER


def test_corrupt_stream_raises_nothing_but_sets_protocol_error():
    stream, _ = create_stream()
    generator, error_count = random.Random(1), 0
    for _ in range(5000):
        corrupt = bytearray(stream)
        corrupt[generator.randrange(len(stream))] = generator.choice([0, 1, 2, 255, generator.randrange(256)])
        session = Session()
        session.handle_bytes(bytes(corrupt))
        session.take_events()
        error_count += isinstance(session.end_error, ordercast.ProtocolError)
    assert error_count > 500


def test_events_before_invalid_frame_are_delivered(daemon):
    with daemon.connect_client() as connection:
        daemon.socket.sendall(encode_message(1) + encode_message(2, groups=()) + encode_message(3))
        assert connection.receive().position == 1
        with pytest.raises(ordercast.ProtocolError, match="position 2"):
            connection.receive()


def test_flush_bounds_buffered_events_and_loses_none(daemon):
    with daemon.connect_client(receive_limit_bytes=4096) as connection:
        connection.send("g", b"")
        stream = b"".join(encode_message(position, payload=bytes(1000)) for position in range(1000))
        daemon.executor.submit(daemon.socket.sendall, stream + encode_credit(SEND_COST_BYTES))
        with pytest.raises(ordercast.ReceiveBufferFullError):
            connection.flush()
        events = connection.receive_batch()
        assert len(events) < 100
        events += [connection.receive() for _ in range(1000 - len(events))]
        assert [event.position for event in events] == list(range(1000))
        connection.flush()


@pytest.mark.parametrize("is_reconnecting", [False, True])
def test_poll_outlasts_its_timeout_only_while_the_daemon_has_more(daemon, monkeypatch, is_reconnecting):
    monkeypatch.setattr("ordercast._session._REFILL_TIMEOUT", 10 * TIMEOUT)
    daemon.executor.submit(daemon.accept_client, encode_welcome())
    with (ordercast.ReconnectingConnection if is_reconnecting else ordercast.connect)(daemon.path) as connection:
        if is_reconnecting:
            assert isinstance(connection.receive(TIMEOUT), ordercast.Connected)
        stream_parts = [
            (encode_message(1)[:1], encode_message(1)[1:]),
            (encode_frame(BACKLOG, b"\1"), encode_frame(BACKLOG, b"\0") + encode_message(2)),
        ]
        for position, (first_bytes, later_bytes) in enumerate(stream_parts, 1):
            daemon.socket.sendall(first_bytes)
            event = daemon.executor.submit(connection.receive, 0)
            assert not futures.wait([event], 0.1).done
            daemon.socket.sendall(later_bytes)
            assert event.result(TIMEOUT).position == position
        assert isinstance(daemon.executor.submit(connection.receive, 0).exception(TIMEOUT), TimeoutError)


def buffer_events(daemon, connection, stream):
    """Makes a flush move the events of `stream` into the library's buffer."""
    connection.send("g", b"")
    daemon.executor.submit(daemon.socket.sendall, stream + encode_credit(SEND_COST_BYTES))
    connection.flush(TIMEOUT)


@pytest.mark.parametrize(("interval", "expected_count"), [(0, 6), (10 * TIMEOUT, 2)])
def test_buffered_events_are_replaced_only_after_an_interval(daemon, monkeypatch, interval, expected_count):
    monkeypatch.setattr("ordercast._channel._PROGRESS_READ_INTERVAL", interval)
    with daemon.connect_client() as connection:
        stream = b"".join(encode_message(position, payload=bytes(20_000)) for position in range(7))
        buffer_events(daemon, connection, stream)
        daemon.socket.sendall(stream)
        for _ in range(5):
            connection.receive()
        # With reads, each receive replaces the previous message.
        assert len(connection._session.events) == expected_count


@pytest.mark.parametrize("variant", ["views", "long_names"])
def test_receives_replace_as_many_bytes_as_they_take(daemon, monkeypatch, variant):
    monkeypatch.setattr("ordercast._channel._PROGRESS_READ_INTERVAL", 0)
    frame = {
        "views": encode_view(member_count=100),
        "long_names": encode_message(1, groups=("g" * 200, "h" * 200)),
    }[variant]
    with daemon.connect_client() as connection:
        buffer_events(daemon, connection, frame * (1_000_000 // len(frame)))
        daemon.socket.sendall(frame * (60_000 // len(frame)) + encode_credit(1000))
        taken_count = 0
        while taken_count * len(frame) < 200_000:
            connection.receive()
            taken_count += 1
        assert connection._session.confirmed_bytes == 1000, "the socket's last frame is unread"


@pytest.mark.parametrize("read_bytes", [1, 7, 1 << 16])
def test_batches_include_the_backlog_file_before_the_notice(daemon, monkeypatch, read_bytes):
    monkeypatch.setattr("ordercast._channel.Channel._poll_socket.__defaults__", (read_bytes,))
    with daemon.connect_client() as connection, tempfile.TemporaryFile() as file:
        fragments = [encode_frame(FRAGMENT, part) for part in (encode_message(2)[:20], encode_message(2)[20:])]
        os.pwrite(file.fileno(), fragments[1] + encode_message(3), 0)
        daemon.socket.sendall(encode_message(1) + fragments[0][:9])
        last_bytes = fragments[0][9:] + encode_credit(0) + encode_frame(NOTICE, b"\2")
        socket.send_fds(daemon.socket, [last_bytes], [file.fileno()])
        daemon.socket.close()
        positions, batches = [], iter(connection.receive_batch, None)
        with pytest.raises(ordercast.DisconnectedError):
            positions.extend(message.position for batch in batches for message in batch)
        assert positions == [1, 2, 3]
        assert connection._backlog_file.closed


@contextlib.contextmanager
def pass_backlog_file_without_a_free_descriptor(daemon):
    """Yields a connection whose backlog file has one message, and the descriptors that fill the process's table."""
    limits, other_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE), []
    with daemon.connect_client() as connection, tempfile.TemporaryFile() as file:
        os.pwrite(file.fileno(), encode_message(1) + encode_frame(NOTICE, b"\2"), 0)
        notice = encode_frame(NOTICE, b"\0")
        for index in range(2):
            socket.send_fds(daemon.socket, [notice[index : index + 1]], [file.fileno()])
        daemon.socket.sendall(notice[2:])
        other_descriptors.append(ordercast._fork._spare_descriptors.pop())
        resource.setrlimit(resource.RLIMIT_NOFILE, (other_descriptors[0] + 1, limits[1]))
        try:
            with contextlib.suppress(OSError):
                while True:
                    other_descriptors.append(os.dup(file.fileno()))
            yield connection, other_descriptors
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
            for descriptor in other_descriptors:
                os.close(descriptor)


def test_backlog_file_arrives_if_another_thread_briefly_has_the_spare_descriptor(daemon, monkeypatch):
    monkeypatch.setattr("ordercast._fork._invoke_system_call", None)
    with pass_backlog_file_without_a_free_descriptor(daemon) as (connection, other_descriptors):
        monkeypatch.setattr("ordercast._channel.sleep", lambda _: os.close(other_descriptors.pop()))
        assert connection.receive().position == 1


def test_backlog_file_arrives_if_another_thread_keeps_the_spare_descriptor(daemon):
    input_status = os.fstat(0)
    with pass_backlog_file_without_a_free_descriptor(daemon) as (connection, _):
        assert connection.receive().position == 1
        with pytest.raises(ordercast.DisconnectedError, match="DAEMON_STOPPED"):
            connection.receive()
    assert os.path.samestat(os.fstat(0), input_status)
    assert gc.isenabled()


def test_lost_backlog_file_leaves_the_notice_slow_reader(daemon, monkeypatch):
    monkeypatch.setattr("ordercast._fork._invoke_system_call", lambda *_: -1)
    with (
        pass_backlog_file_without_a_free_descriptor(daemon) as (connection, _),
        pytest.raises(ordercast.DisconnectedError, match="SLOW_READER"),
    ):
        connection.receive()


def test_partial_write_to_silent_daemon_is_not_accepted(daemon):
    with daemon.connect_client(silence_timeout_ms=100) as connection, pytest.raises(ordercast.DaemonSilentError):
        connection.send("g", bytes(ordercast.MAX_PAYLOAD_BYTES))


def test_silence_counts_from_first_poll_after_last_heartbeat(daemon, monkeypatch):
    def poll_connection(seconds):
        monkeypatch.setattr("ordercast._channel.monotonic", lambda: seconds)
        connection.receive(timeout=0)

    with daemon.connect_client(silence_timeout_ms=11_000) as connection:
        daemon.socket.sendall(encode_credit(0))
        for seconds in range(1, 12):
            with pytest.raises(TimeoutError):
                poll_connection(seconds)
        with pytest.raises(ordercast.DaemonSilentError):
            poll_connection(12)


def test_payload_size_counts_bytes(daemon):
    with close_unconfirmed(daemon.connect_client()) as connection:
        connection.send(iter(["g"]), memoryview(b"12345678").cast("I"))
        assert daemon.read_frame() == encode_frame(SEND, b"\0\1\1g12345678")


def test_payload_or_service_of_wrong_type_is_rejected(daemon):
    with daemon.connect_client() as connection:
        with pytest.raises(TypeError):
            connection.send("g", "text")
        with pytest.raises(TypeError, match="service"):
            connection.send("g", b"", service="safe")


def test_interrupted_read_closes_connection_instead_of_skipping_events(daemon, monkeypatch):
    def raise_interrupt(session, data):
        raise KeyboardInterrupt

    with daemon.connect_client() as connection:
        daemon.socket.sendall(encode_message(1))
        with monkeypatch.context() as patch:
            patch.setattr(Session, "handle_bytes", raise_interrupt)
            with pytest.raises(KeyboardInterrupt):
                connection.receive()
        with pytest.raises(ordercast.ClosedError, match="KeyboardInterrupt"):
            connection.receive()


def test_threads_receive_and_flush_concurrently(daemon):
    def echo_requests():
        for position in range(500):
            assert [daemon.read_frame()[4] for _ in range(2)] == [SEND, FLUSH]
            daemon.socket.sendall(encode_message(position) + encode_credit(SEND_COST_BYTES * (position + 1)))

    with daemon.connect_client() as connection:
        echo = daemon.executor.submit(echo_requests)
        for position in range(500):
            received = daemon.executor.submit(connection.receive)
            connection.send("g", b"")
            connection.flush(TIMEOUT / 2)
            assert received.result(TIMEOUT / 2).position == position
        echo.result()


def test_close_ends_receive_of_another_thread(daemon):
    with daemon.connect_client() as connection:
        received = daemon.executor.submit(connection.receive)
        assert not futures.wait([received], timeout=0.1).done
    assert isinstance(received.exception(TIMEOUT / 2), ordercast.ClosedError)


def test_cancelled_send_is_completed_before_next_frame(daemon):
    async def run_client():
        with close_unconfirmed(await daemon.connect_async_client()) as connection:
            payload = random.Random(1).randbytes(ordercast.MAX_PAYLOAD_BYTES)
            task = asyncio.create_task(connection.send("g", payload))
            await asyncio.sleep(0)
            assert task.cancel()
            frames = daemon.executor.submit(lambda: [daemon.read_frame() for _ in range(2)])
            await connection.join("h")
            assert frames.result(TIMEOUT) == [encode_frame(SEND, b"\0\1\1g" + payload), encode_frame(JOIN, b"h")]

    asyncio.run(run_client())


def test_tasks_wait_concurrently_and_cancellation_loses_no_event(daemon):
    async def run_client():
        async with await daemon.connect_async_client(send_window_bytes=1) as connection:
            await connection.send("g", b"")
            calls = [
                connection.receive(),
                connection.receive(),
                connection.send("g", b"", timeout=None),
                connection.flush(),
            ]
            cancelled, *tasks = map(asyncio.create_task, calls)
            assert not (await asyncio.wait([cancelled, *tasks], timeout=0.01))[0]
            daemon.socket.sendall(encode_message(1) + encode_credit(SEND_COST_BYTES))
            cancelled.cancel()
            await asyncio.wait_for(tasks[1], TIMEOUT / 2)
            daemon.socket.sendall(encode_credit(2 * SEND_COST_BYTES))
            assert (await asyncio.wait_for(asyncio.gather(*tasks), TIMEOUT / 2))[0].position == 1
            waiting = asyncio.create_task(connection.receive())
            await asyncio.wait([waiting], timeout=0.01)
        with pytest.raises(ordercast.ClosedError):
            await asyncio.wait_for(waiting, TIMEOUT / 2)

    asyncio.run(run_client())


def test_handshake_timeout_names_socket(daemon):
    with pytest.raises(TimeoutError, match=r"daemon\.sock"):
        ordercast.connect(daemon.path, timeout=0.01)


@pytest.mark.parametrize("is_async", [False, True])
def test_signals_do_not_restart_the_connect_timeout(daemon, is_async):
    def send_signals():
        for _ in range(TIMEOUT * 100):
            if finished.wait(0.01):
                return True
            signal.pthread_kill(threading.main_thread().ident, signal.SIGURG)
        return False

    finished, previous_handler = threading.Event(), signal.signal(signal.SIGURG, lambda *_: None)
    is_finished_in_time = daemon.executor.submit(send_signals)
    try:
        with pytest.raises(TimeoutError):
            asyncio.run((ordercast.connect_async if is_async else ordercast.connect)(daemon.path, timeout=0.3))
    finally:
        finished.set()
        futures.wait([is_finished_in_time])
        signal.signal(signal.SIGURG, previous_handler)
    assert is_finished_in_time.result(TIMEOUT)


def test_pickled_error_keeps_its_fields():
    error = pickle.loads(pickle.dumps(ordercast.RejectedError(ordercast.RejectReason.STOPPING, "text")))
    assert (error.reason, error.message) == (ordercast.RejectReason.STOPPING, "text")


def test_default_socket_path_follows_precedence(monkeypatch, tmp_path):
    system_path = tmp_path / "run" / "ordercast.sock"
    monkeypatch.setattr("ordercast._channel._SYSTEM_SOCKET_PATH", str(system_path))
    for variable in ("ORDERCAST_SOCKET", "XDG_RUNTIME_DIR", "HOME"):
        monkeypatch.setenv(variable, "")
    assert ordercast.get_default_socket_path() == str(system_path)
    monkeypatch.setenv("HOME", "/home")
    assert ordercast.get_default_socket_path() == "/home/.ordercast.sock"
    monkeypatch.setenv("XDG_RUNTIME_DIR", "/runtime")
    assert ordercast.get_default_socket_path() == "/runtime/ordercast.sock"
    system_path.parent.mkdir()
    assert ordercast.get_default_socket_path() == str(system_path)
    monkeypatch.setenv("ORDERCAST_SOCKET", "explicit.sock")
    assert ordercast.get_default_socket_path() == "explicit.sock"


def test_full_socket_buffer_refuses_only_if_daemon_does_not_read(daemon, monkeypatch):
    def send_messages():
        for _ in range(5000):
            connection.send("g", b"")

    with close_unconfirmed(daemon.connect_client()) as connection:
        with monkeypatch.context() as patch:
            patch.setattr("ordercast._channel._BLOCKED_WRITE_TIMEOUT", TIMEOUT)
            sent = daemon.executor.submit(send_messages)
            assert not futures.wait([sent], timeout=0.1).done
            assert {daemon.read_frame() for _ in range(5000)} == {encode_frame(SEND, b"\0\1\1g")}
            sent.result(TIMEOUT)
        with pytest.raises(ordercast.RefusedError):
            send_messages()


def test_members_are_ordered_by_connection_id(daemon):
    members = [Member(connection_id, "c@d0") for connection_id in (9, 7, 8)]
    snapshot = b"".join(map(encode_member, members))
    with daemon.connect_client() as connection:
        daemon.socket.sendall(encode_frame(VIEW, struct.pack("<QQB", 1, 9, 0) + encode_name("g") + bytes(4) + snapshot))
        connection.receive()
        assert [member.connection_id for member in connection.get_members("g")] == [7, 8, 9]


def test_unknown_sends_exclude_confirmed_and_incomplete_ones(daemon):
    daemon.executor.submit(daemon.accept_client, encode_welcome())
    with ordercast.ReconnectingConnection(daemon.path) as connection:
        assert isinstance(connection.receive(TIMEOUT), ordercast.Connected)
        assert [connection.send("g", b"") for _ in range(3)] == [0, 1, 2]
        incomplete_send = daemon.executor.submit(connection.send, "g", bytes(ordercast.MAX_PAYLOAD_BYTES))
        for _ in range(3):
            daemon.read_frame()
        daemon.socket.recv(1)
        daemon.socket.sendall(encode_credit(SEND_COST_BYTES))
        daemon.socket.close()
        assert connection.receive(TIMEOUT).unknown_sends == range(1, 3)
        assert isinstance(incomplete_send.exception(TIMEOUT), ordercast.NotConnectedError)


def test_close_ends_receive_of_another_thread_during_reconnection(tmp_path):
    with futures.ThreadPoolExecutor() as executor:
        with ordercast.ReconnectingConnection(tmp_path / "s") as connection:
            assert isinstance(connection.receive(TIMEOUT), ordercast.ConnectFailed)
            received = executor.submit(connection.receive, TIMEOUT)
            assert not futures.wait([received], timeout=0.1).done
        assert isinstance(received.exception(TIMEOUT / 2), ordercast.ClosedError)


def test_requests_of_tasks_keep_call_order_behind_a_full_socket(daemon, monkeypatch):
    async def run_client():
        with close_unconfirmed(await daemon.connect_async_client()) as connection:
            payloads = [str(index).encode().ljust(1000) for index in range(1000)]
            tasks = [asyncio.create_task(connection.send("g", payload)) for payload in payloads]
            await asyncio.sleep(0)
            accepted_count = sum(task.done() for task in tasks)
            assert accepted_count < len(tasks)
            # The socket now has space, and the waiting tasks have not run.
            frames = [daemon.read_frame() for _ in range(accepted_count)]
            later_frames = daemon.executor.submit(lambda: [daemon.read_frame() for _ in range(1002 - accepted_count)])
            await connection.leave("g")
            await connection.send("g", b"last")
            await asyncio.gather(*tasks)
            expected_frames = [encode_frame(SEND, b"\0\1\1g" + payload) for payload in [*payloads, b"last"]]
            expected_frames.insert(-1, encode_frame(LEAVE, b"g"))
            assert frames + later_frames.result(TIMEOUT) == expected_frames

    monkeypatch.setattr("ordercast._channel._BLOCKED_WRITE_TIMEOUT", TIMEOUT)
    asyncio.run(run_client())


def test_requests_and_flush_wait_behind_a_send_that_waits_for_the_daemon(daemon):
    async def run_client():
        async with await daemon.connect_async_client() as connection:
            daemon.socket.sendall(encode_frame(CREDIT, struct.pack("<Q?", 0, True)) + encode_message(1))
            await connection.receive()
            calls = [connection.send("g", payload, timeout=None) for payload in (b"cancelled", b"")]
            cancelled, send, flush = map(asyncio.create_task, [*calls, connection.flush()])
            await asyncio.sleep(0)
            with pytest.raises(ordercast.RefusedError, match="DAEMON_BUFFER_FULL"):
                await connection.join("h", timeout=0)
            cancelled.cancel()
            assert not (await asyncio.wait([send, flush], timeout=0.01))[0]
            daemon.socket.sendall(encode_credit(0))
            await send
            assert not (await asyncio.wait([flush], timeout=0.01))[0]
            daemon.socket.sendall(encode_credit(SEND_COST_BYTES))
            await flush
            assert daemon.read_frame() == encode_frame(SEND, b"\0\1\1g")

    asyncio.run(run_client())


def test_request_of_thread_does_not_overtake_a_waiting_send(daemon):
    with close_unconfirmed(daemon.connect_client()) as connection:
        daemon.socket.sendall(encode_frame(CREDIT, struct.pack("<Q?", 0, True)) + encode_message(1))
        connection.receive()
        sent = daemon.executor.submit(connection.send, "g", b"", timeout=None)
        while not connection._scheduler._waiting_signals:
            futures.wait([sent], timeout=0.001)
        left = daemon.executor.submit(connection.leave, "g")
        assert not futures.wait([left], timeout=0.05).done
        daemon.socket.sendall(encode_credit(0))
        assert [daemon.read_frame()[4] for _ in range(2)] == [SEND, LEAVE]


def test_pending_join_is_not_repeated_after_the_leave_of_another_task(daemon):
    async def run_client():
        daemon.executor.submit(daemon.accept_client, encode_welcome(send_window_bytes=1))
        async with ordercast.AsyncReconnectingConnection(daemon.path) as connection:
            for group in "ab":
                await connection.join(group)
            await connection.receive(TIMEOUT)
            calls = [connection.leave("b"), connection.send("g", b"", timeout=None), connection.leave("end")]
            tasks = list(map(asyncio.create_task, calls))
            frames, confirmed_bytes = [], 0
            while encode_frame(LEAVE, b"end") not in frames:
                frames.append(await asyncio.wrap_future(daemon.executor.submit(daemon.read_frame)))
                confirmed_bytes += 123 + len(frames[-1])
                daemon.socket.sendall(encode_credit(confirmed_bytes))
            await asyncio.gather(*tasks)
            assert [frame[4] for frame in frames] == [JOIN, JOIN, LEAVE, SEND, LEAVE]

    asyncio.run(run_client())


def test_changes_that_wait_keep_their_order_when_the_connection_ends(daemon):
    async def run_client():
        daemon.executor.submit(daemon.accept_client, encode_welcome(send_window_bytes=1))
        async with ordercast.AsyncReconnectingConnection(daemon.path) as connection:
            await connection.receive(TIMEOUT)
            await connection.send("g", b"")
            join = asyncio.create_task(connection.join("left"))
            await asyncio.sleep(0)
            daemon.socket.close()
            # This call finds the end of the connection before the waiting task runs.
            await connection.leave("left")
            await join
            await connection.join("kept")
            daemon.executor.submit(daemon.accept_client, encode_welcome())
            while not isinstance(await connection.receive(TIMEOUT), ordercast.Connected):
                pass
            assert daemon.read_frame() == encode_frame(JOIN, b"kept")

    asyncio.run(run_client())


def test_send_that_waits_without_a_free_descriptor_succeeds(daemon, monkeypatch):
    def raise_descriptor_error(*arguments):
        raise OSError(errno.EMFILE, "Too many open files")

    with close_unconfirmed(daemon.connect_client()) as connection:
        received = daemon.executor.submit(connection.receive)
        while not connection._scheduler._waiting_signals:
            futures.wait([received], timeout=0.001)
        monkeypatch.setattr(os, "eventfd", raise_descriptor_error)
        sent = daemon.executor.submit(connection.send, "g", bytes(ordercast.MAX_PAYLOAD_BYTES))
        assert not futures.wait([sent], timeout=0.05).done
        assert len(daemon.read_frame()) > ordercast.MAX_PAYLOAD_BYTES
        sent.result(TIMEOUT)


class Interrupter:
    """Raises `KeyboardInterrupt` at one of the library's points where Python runs signal handlers."""

    def __init__(self, point_index):
        self.remaining_count = point_index + 1
        self.has_interrupted = False

    def handle_event(self, frame, event, _argument):
        if event in ("call", "c_return") and frame.f_globals["__name__"].startswith("ordercast."):
            self.remaining_count -= 1
            if self.remaining_count == 0:
                raise KeyboardInterrupt

    def run_call(self, function, *arguments):
        """Returns the result, or `None` after the interrupt. A coroutine must need no event loop."""
        sys.setprofile(self.handle_event)
        try:
            result = function(*arguments)
            while asyncio.iscoroutine(result):
                result.send(None)
            return result
        except StopIteration as stop:
            return stop.value
        except KeyboardInterrupt:
            self.has_interrupted = True
            return None
        finally:
            sys.setprofile(None)


def iterate_interrupters():
    """Yields one interrupter for each point that the caller's loop body reaches."""
    for point_index in itertools.count():
        yield (interrupter := Interrupter(point_index))
        if interrupter.remaining_count > 0:
            assert point_index > 10
            return


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("method", ["receive", "receive_batch"])
def test_interrupt_at_any_point_of_a_receive_leaves_no_gap(daemon, method, is_async):
    async def run_client():
        for interrupter in iterate_interrupters():
            connection = await daemon.connect_async_client() if is_async else daemon.connect_client()
            with daemon.socket, close_unconfirmed(connection), contextlib.suppress(ordercast.ClosedError):
                positions = []
                for count in (2, 4):
                    with contextlib.suppress(BrokenPipeError):
                        daemon.socket.sendall(encode_message(count - 2) + encode_message(count - 1))
                    while len(positions) < count:
                        result = interrupter.run_call(getattr(connection, method), 0) or []
                        positions += [event.position for event in (result if type(result) is list else [result])]
                        assert positions == list(range(len(positions)))

    asyncio.run(run_client())


@pytest.mark.parametrize("is_async", [False, True])
def test_interrupt_at_any_point_of_a_reconnecting_receive_leaves_no_unreported_gap(daemon, is_async):
    async def run_client(interrupter):
        accepted = daemon.executor.submit(daemon.accept_client, encode_welcome())
        connection_class = ordercast.AsyncReconnectingConnection if is_async else ordercast.ReconnectingConnection
        with contextlib.closing(connection_class(daemon.path)) as connection:
            for result in (connection.receive(TIMEOUT), connection.send("g", b"")):
                if is_async:
                    await result
            accepted.result(TIMEOUT)
            daemon.socket.sendall(encode_message(0) + encode_message(1))
            daemon.socket.close()
            positions = []
            while type(event := interrupter.run_call(connection.receive, 0)) is not ordercast.ConnectionLost:
                positions += [] if event is None else [event.position]
            assert positions == [0, 1][: len(positions) if type(event.cause) is ordercast.ClosedError else 2]
            assert event.unknown_sends == range(1)

    for interrupter in iterate_interrupters():
        asyncio.run(run_client(interrupter))


@pytest.mark.parametrize("is_async", [False, True])
def test_interrupted_send_is_not_delivered_on_an_open_connection(daemon, is_async):
    async def run_client(interrupter):
        connection = await daemon.connect_async_client() if is_async else daemon.connect_client()
        with daemon.socket, close_unconfirmed(connection), contextlib.suppress(ordercast.ClosedError):
            interrupter.run_call(connection.send, "g", b"")
            _result = await connection.join("g") if is_async else connection.join("g")
            assert daemon.read_frame()[4] == (JOIN if interrupter.has_interrupted else SEND)

    for interrupter in iterate_interrupters():
        asyncio.run(run_client(interrupter))


def test_interrupt_at_any_point_of_a_wait_leaves_other_threads_working(daemon):
    for interrupter in iterate_interrupters():
        with close_unconfirmed(daemon.connect_client(send_window_bytes=1)) as connection, daemon.socket:
            connection.send("g", b"")
            received = daemon.executor.submit(connection.receive, TIMEOUT)
            with contextlib.suppress(ordercast.RefusedError):
                interrupter.run_call(lambda: connection.join("g", timeout=0.002))
            with contextlib.suppress(ordercast.ClosedError, BrokenPipeError):
                daemon.socket.sendall(encode_credit(SEND_COST_BYTES) + encode_message(1))
                assert received.result(TIMEOUT / 2).position == 1
                connection.leave("g", timeout=TIMEOUT / 2)


def test_pause_of_the_client_during_a_read_is_not_silence(daemon, monkeypatch):
    def handle_bytes_after_pause(session, data):
        monkeypatch.setattr("ordercast._channel.monotonic", lambda: 100)
        handle_bytes(session, data)

    handle_bytes = Session.handle_bytes
    with daemon.connect_client(silence_timeout_ms=11_000) as connection:
        monkeypatch.setattr("ordercast._channel.monotonic", lambda: 1)
        monkeypatch.setattr(Session, "handle_bytes", handle_bytes_after_pause)
        daemon.socket.sendall(encode_credit(0))
        with pytest.raises(TimeoutError):
            connection.receive(timeout=0)


def test_events_of_elections_do_not_extend_the_timeout_of_a_receive(daemon, monkeypatch):
    daemon.executor.submit(daemon.accept_client, encode_welcome())
    with ordercast.ReconnectingConnection(daemon.path) as connection:
        connection.receive(TIMEOUT)
        daemon.socket.sendall(encode_message(1, ["e#election"]) * 100 + encode_message(2))
        with monkeypatch.context() as patch:
            patch.setattr("ordercast._reconnector.monotonic", itertools.count(time.monotonic()).__next__)
            with pytest.raises(TimeoutError):
                connection.receive(timeout=0.5)
        assert connection.receive(TIMEOUT).position == 2
