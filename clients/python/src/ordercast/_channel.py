"""Every operation of a connection, on a non-blocking socket.

An operation is a generator that yields a `Wait` whenever it cannot progress. The blocking and asyncio connections
differ only in how they wait. Operations can interleave at each `Wait`, and can be abandoned there.
"""

import math
import os
import select
import socket
import struct
from collections.abc import Callable, Generator, Iterable
from functools import partial
from io import BytesIO, FileIO
from time import monotonic, sleep
from typing import Final, NamedTuple, TypeAlias, TypeVar

from . import _codec
from ._calls import Calls
from ._errors import (
    ClosedError,
    ClosingError,
    ConnectError,
    DaemonLostError,
    DaemonSilentError,
    DisconnectedError,
    OrdercastError,
    ReceiveBufferFullError,
    RefusedError,
)
from ._events import Cursor, Member, Refusal, Service, Target
from ._fork import ProcessSocket, peek_passed_file, use_spare_descriptor
from ._session import Session, get_cost_bytes

_READ_BYTES: Final = 1 << 16
_DESCRIPTOR_FIELD: Final = struct.Struct("i")
_CONTROL_BYTES: Final = socket.CMSG_LEN(_DESCRIPTOR_FIELD.size)
_RECEIVE_FLAGS: Final = int(socket.MSG_CMSG_CLOEXEC)
_TRUNCATION_FLAG: Final = int(socket.MSG_CTRUNC)
_PEEK_INTERVAL: Final = 0.005
_MAX_PEEK_COUNT: Final = 200
_SYSTEM_SOCKET_PATH: Final = "/run/ordercast/ordercast.sock"
_CONNECT_RETRY_INTERVAL: Final = 0.01
# A client that only sends reads this often, in order to learn of a full or silent daemon.
_SENDER_READ_INTERVAL: Final = 0.001
# The socket's buffer is much smaller than the send window, and a running daemon empties it at once. So a full buffer
# refuses a request only after the socket has taken no byte for this long.
_BLOCKED_WRITE_TIMEOUT: Final = 0.2
# Only reads show a stopping daemon that the application still receives. So while events are buffered, a receive
# replaces the taken ones this often. With more frequent reads, the buffer of a fast application would not shrink.
_PROGRESS_READ_INTERVAL: Final = 1.0
_MIN_PROGRESS_BYTES: Final = 1 << 12
_MAX_WAIT_DURATION: Final = 3600.0

Payload: TypeAlias = bytes | bytearray | memoryview
SocketPath: TypeAlias = str | os.PathLike[str]
_Result = TypeVar("_Result")


class Wait(NamedTuple):
    """Resume when the socket is ready as requested, on `_wake_waiters`, or after `timeout` seconds."""

    socket: ProcessSocket
    needs_read: bool
    needs_write: bool
    timeout: float


Operation: TypeAlias = Generator[Wait, None, None]


def _has_service_directory() -> bool:
    return os.path.isdir(os.path.dirname(_SYSTEM_SOCKET_PATH))


def get_default_socket_path() -> str:
    """Returns the socket path of a daemon whose configuration has no `socket_path`."""
    if path := os.environ.get("ORDERCAST_SOCKET"):
        return path
    if not _has_service_directory():
        for variable, file_name in (("XDG_RUNTIME_DIR", "ordercast.sock"), ("HOME", ".ordercast.sock")):
            if directory := os.environ.get(variable):
                return os.path.join(directory, file_name)
    return _SYSTEM_SOCKET_PATH


class DefaultSocketPath:
    """Reads the environment once, and looks at each use for the directory that a service's first start creates."""

    def __init__(self) -> None:
        self._initial_path = get_default_socket_path()
        self._prefers_service_socket = not os.environ.get("ORDERCAST_SOCKET")

    def __fspath__(self) -> str:
        return _SYSTEM_SOCKET_PATH if self._prefers_service_socket and _has_service_directory() else self._initial_path


def get_deadline(timeout: float | None) -> float:
    if timeout is None:
        return math.inf
    if not timeout >= 0:
        raise ValueError(f"timeout is {timeout}, expected None or at least 0")
    return monotonic() + timeout


def create_flush_timeout_error(timeout: float | None) -> TimeoutError:
    return TimeoutError(f"the requests were not ordered within timeout={timeout} s")


class Channel:
    """The base class of both connection types."""

    def __init__(self, calls: Calls) -> None:
        self._calls = calls
        self._session = Session()
        self._socket = ProcessSocket()
        self._last_read_attempt_time = 0.0
        self._last_progress_time = monotonic()
        # A partly written frame, and its unwritten bytes.
        self._partial_frame = b""
        self._unwritten = memoryview(b"")
        # The result of each write of that frame, and the session's `sent_bytes` and `request_count` before it.
        self._partial_write_sizes: list[int] = []
        self._counts_before_partial_frame = (0, 0)
        self._on_partial_frame_written: Callable[[], None] | None = None
        self._written_frame_count = 0
        self._write_blocked_time: float | None = None
        self._is_write_closed = False
        # Whether a call has raised an error because of the connection's end.
        self._is_end_reported = False
        # The total request cost up to the application's last send, even if that is only partly written.
        self._last_send_bytes = 0
        self._flush_requested_bytes = 0
        self._refused_count = 0
        # The last events from a stopping daemon, and the notice that follows them, once the socket has delivered it.
        self._backlog_file: FileIO | BytesIO | None = None
        self._deferred_notice: DisconnectedError | None = None
        # Whether the kernel has discarded a copy of that file's descriptor, because the process is at its limit.
        self._is_descriptor_discarded = False

    @property
    def member(self) -> Member:
        """This connection as other clients see it, with its `name`, `connection_id` and `direct_address`."""
        assert self._session.member is not None, "a connection is returned only after its handshake"
        return self._session.member

    def get_last_cursor(self) -> Cursor | None:
        """Returns the cursor of the last received message, view or `Progress`, or before any, that of `subscribe`.

        A subscription after it continues this connection's messages with no gap and no overlap.
        """
        return self._session.get_last_cursor()

    def _has_hangup(self) -> bool:
        """Whether the daemon has closed the socket, even if unread bytes precede that. The socket must be open."""
        poller = select.poll()
        poller.register(self._socket, select.POLLRDHUP)
        return bool(poller.poll(0))

    def _wake_waiters(self) -> None:
        """Resumes every waiting operation, because the state has changed or the socket is about to close."""
        self._calls.wake_waiters(is_ended=self._session.end_error is not None)

    def _connect(self, path: SocketPath | None, hello: bytes, timeout: float | None) -> Operation:
        path = get_default_socket_path() if path is None else os.fspath(path)
        deadline = get_deadline(timeout)
        timeout_error = TimeoutError(f"the daemon at {path!r} did not answer within timeout={timeout} s")
        while True:
            try:
                self._socket.connect(path)
                break
            except BlockingIOError:
                # The listener's backlog is full, and no readiness event reports its end.
                if monotonic() >= deadline:
                    raise timeout_error from None
                yield Wait(self._socket, False, False, _CONNECT_RETRY_INTERVAL)
            except OSError as error:
                raise ConnectError(f"cannot connect to a daemon at {path!r}: {error}") from error
        # A failed write is not an error yet, because a REJECT can be readable.
        self._write_frame(hello)
        if not (yield from self._wait_until(lambda: self._session.member is not None, deadline)):
            raise timeout_error

    def _receive_events(self, take: Callable[[], _Result], timeout: float | None) -> Generator[Wait, None, _Result]:
        session = self._session
        if not session.events:
            has_event = yield from self._wait_until(session.events.__len__, get_deadline(timeout))
            while not has_event and (refill_timeout := session.take_refill_timeout()):
                has_event = yield from self._wait_until(session.events.__len__, get_deadline(refill_timeout))
            if not has_event:
                raise TimeoutError(f"no event arrived within timeout={timeout} s")
        return self._take_events(take)

    def _take_events(self, take: Callable[[], _Result]) -> _Result:
        """Returns `take()`. From now on, an exception that ends the current call also ends the connection."""
        taken_bytes = self._session.taken_bytes
        if taken_bytes >= _MIN_PROGRESS_BYTES and monotonic() - self._last_read_attempt_time >= _PROGRESS_READ_INTERVAL:
            self._poll_socket(min(taken_bytes, _READ_BYTES))
        session = self._session
        if session.end_error is None:
            session.update_window(self._write_window_frame)
        self._calls.current.recovery = partial(
            self._discard_events, session.reported_denial_count, session.last_position
        )
        return take()

    def _check_lost_denials(self) -> None:
        """Reports the denials whose frames the end of the connection has discarded. It must have no more events."""
        self._take_events(partial(self._session.check_denials, self._session.reported_denial_count))
        self._calls.current.recovery = None

    def _submit_message(
        self, groups: str | Iterable[str], payload: Payload, service: Service, timeout: float | None
    ) -> Operation:
        frame = _codec.encode_send(service, groups if isinstance(groups, str) else tuple(groups), payload)
        return self._submit_request(frame, timeout)

    def _submit_subscription(
        self, targets: Target | Iterable[Target], after: Cursor | str | None, timeout: float | None
    ) -> Operation:
        session, start = self._session, _codec.parse_start(after)
        frame = _codec.encode_subscribe(start, _codec.list_targets(targets))
        session.require_capabilities(_codec.SUBSCRIPTIONS_CAPABILITY)
        if start is not None and (session.has_joined or self._calls.request_queue):
            raise ValueError(f"after is '{start}', so the call must precede every other join")
        yield from self._submit_request(frame, timeout)
        if start is not None:
            session.begin_replay(start if isinstance(start, Cursor) else None)

    def _submit_request(self, frame: bytes, timeout: float | None) -> Operation:
        deadline = get_deadline(timeout)
        if self._calls.request_queue:
            yield from self._wait_for_earlier_requests(deadline)
        yield from self._write_request(frame, deadline)

    def _wait_for_earlier_requests(self, deadline: float) -> Operation:
        """Waits until the current call may write. After `deadline`, it is refused once the first call would be."""
        calls = self._calls
        while not calls.is_first_request():
            remaining_time = deadline - monotonic()
            if remaining_time <= 0 and calls.refusal is not None:
                self._refused_count += 1
                raise RefusedError(calls.refusal)
            calls.enqueue_request()
            yield self._create_idle_wait(remaining_time if remaining_time > 0 else math.inf)

    def _write_backlog(self) -> bytes | None:
        """Writes the library's own requests, which precede the application's. Returns the first that remains."""
        return None

    def _write_request(self, frame: bytes, deadline: float, on_write: Callable[[], None] | None = None) -> Operation:
        """Calls `on_write` once the socket has taken the last byte, even if the operation is abandoned earlier.

        No earlier call may be waiting to write. `on_write` must be idempotent.
        """
        session, calls, call = self._session, self._calls, self._calls.current
        if monotonic() - self._last_read_attempt_time > _SENDER_READ_INTERVAL:
            self._poll_socket()
        while True:
            if self._is_write_closed or session.is_closing:
                raise self._get_request_error()
            earlier_frame = self._write_backlog()
            refusal = session.get_refusal(earlier_frame or frame)
            if refusal is None and earlier_frame is None:
                # A request whose call raises an exception must not take effect on a connection that stays open.
                call.recovery = self._abort_connection
                if self._write_frame(frame):
                    break
                call.recovery = None
            if self._poll_socket() or self._is_write_closed:
                continue
            self._require_buffer_space()
            wakeup_time, needs_write = deadline, refusal is None
            if refusal is None:
                refusal, wakeup_time = self._get_blocked_write_refusal(deadline)
            if refusal is not None and monotonic() >= deadline:
                self._refused_count += 1
                raise RefusedError(refusal)
            calls.enqueue_request()
            calls.set_refusal(refusal)
            yield self._create_wait(wakeup_time, needs_write)
        if frame[_codec.LENGTH_BYTES] == _codec.SEND:
            self._last_send_bytes = session.sent_bytes + (get_cost_bytes(frame) if self._unwritten else 0)
        if self._unwritten:
            self._on_partial_frame_written = on_write
            yield from self._finish_request()
        elif on_write is not None:
            on_write()
        calls.dequeue_request(call)

    def _finish_request(self) -> Operation:
        """A partly written frame cannot be withdrawn, so only the daemon's silence timeout bounds this wait.

        The call stays the first request, because a resuming client repeats it after the end of the connection.
        """
        self._calls.enqueue_request()
        expected_count = self._written_frame_count + 1
        while self._written_frame_count < expected_count:
            if self._is_write_closed:
                raise self._get_request_error()
            if not self._poll_socket():
                refusal, wakeup_time = self._get_blocked_write_refusal(math.inf)
                self._calls.set_refusal(refusal)
                yield self._create_wait(wakeup_time)

    def _get_blocked_write_refusal(self, deadline: float) -> tuple[Refusal | None, float]:
        """Returns the refusal that a full socket causes, and when to ask again, which is then `deadline`."""
        now = monotonic()
        if self._write_blocked_time is None:
            self._write_blocked_time = now
        refusal_time = self._write_blocked_time + _BLOCKED_WRITE_TIMEOUT
        return (None, refusal_time) if now < refusal_time else (Refusal.SEND_WINDOW_FULL, deadline)

    def _enqueue_flush(self, deadline: float, timeout_error: TimeoutError) -> Operation:
        """Holds back later requests, and waits until the earlier ones have ended, on whichever connection."""
        self._calls.enqueue_request()
        while not self._calls.is_first_request():
            if monotonic() >= deadline:
                raise timeout_error
            yield self._create_idle_wait(deadline - monotonic())

    def _flush(self, timeout: float | None) -> Operation:
        session, deadline = self._session, get_deadline(timeout)
        timeout_error = create_flush_timeout_error(timeout)
        reported_count = session.reported_denial_count
        calls = self._calls
        yield from self._enqueue_flush(deadline, timeout_error)
        while (earlier_frame := self._write_backlog()) is not None and not self._is_write_closed:
            if not self._poll_socket():
                self._require_buffer_space()
                if monotonic() >= deadline:
                    raise timeout_error
                calls.set_refusal(Refusal.SEND_WINDOW_FULL)
                yield self._create_wait(deadline, needs_write=session.get_refusal(earlier_frame) is None)
        if earlier_frame is not None:
            raise self._get_request_error()
        calls.dequeue_request(calls.current)
        partial_count = self._written_frame_count + bool(self._unwritten)
        if not (
            yield from self._wait_until(
                lambda: self._written_frame_count >= partial_count or self._is_write_closed, deadline
            )
        ):
            raise timeout_error
        target_bytes = session.sent_bytes
        write_flush_frame = partial(self._request_confirmation, target_bytes)

        def is_confirmed() -> bool:
            return session.confirmed_bytes >= target_bytes

        is_requested = is_confirmed() or (yield from self._wait_until(write_flush_frame, deadline, needs_write=True))
        if not is_requested or not (yield from self._wait_until(is_confirmed, deadline)):
            raise timeout_error
        # Another task can report a denial during the wait, and this one must still learn of it.
        session.check_denials(reported_count)

    def _request_confirmation(self, target_bytes: int) -> bool:
        """Returns False if the FLUSH frame for `target_bytes` must wait for space in the socket."""
        if self._flush_requested_bytes < target_bytes and self._write_frame(_codec.encode_flush(self._refused_count)):
            self._flush_requested_bytes = self._session.sent_bytes
        return self._flush_requested_bytes >= target_bytes or self._is_write_closed

    def _confirm_last_sends(self, timeout: float | None) -> Operation:
        """The wait of `close`. From its start, no request is accepted and every event is discarded."""
        session, deadline, target_bytes = self._session, get_deadline(timeout), self._last_send_bytes
        session.is_closing = True
        session.events.clear()
        self._wake_waiters()
        if self._is_end_reported:
            return
        is_expired = False
        while session.confirmed_bytes < target_bytes:
            if session.end_error is not None:
                raise session.end_error.with_traceback(None)
            if is_expired:
                raise TimeoutError(f"the accepted sends were not confirmed within timeout={timeout} s, and can be lost")
            is_expired = monotonic() >= deadline
            needs_write = not self._request_confirmation(target_bytes)
            # Other calls run even while events keep arriving.
            yield self._create_idle_wait(0) if self._poll_socket() else self._create_wait(deadline, needs_write)
        session.check_denials(session.reported_denial_count)

    def _wait_until(
        self, condition: Callable[[], object], deadline: float, needs_write: bool = False
    ) -> Generator[Wait, None, bool]:
        """Returns whether `condition` held by `deadline`. Raises the connection's end error if it never can."""
        while not condition():
            if self._session.end_error is not None:
                self._is_end_reported = True
                raise self._session.end_error.with_traceback(None)
            self._require_buffer_space()
            if not self._poll_socket():
                if monotonic() >= deadline:
                    return False
                yield self._create_wait(deadline, needs_write)
        return True

    def _require_buffer_space(self, awaits_event: bool = False) -> None:
        """Unlike a credit, an event can be beyond the receive window, so a wait for one fails at the receive limit."""
        session = self._session
        if session.count_buffered_bytes() >= (
            session.receive_limit_bytes if awaits_event else session.max_buffered_bytes
        ):
            count = len(session.events)
            raise ReceiveBufferFullError(f"{count} unreceived events reach receive_limit_bytes; receive some first")

    def _get_request_error(self) -> OrdercastError:
        if self._session.is_closing:
            return ClosedError("the connection is closed")
        self._is_end_reported = True
        while self._poll_socket():
            pass
        if self._session.end_error is None or self._session.events:
            return ClosingError("the request was not sent, because the connection is ending")
        return self._session.end_error.with_traceback(None)

    def _create_wait(self, deadline: float, needs_write: bool = False) -> Wait:
        deadline = min(deadline, self._last_progress_time + self._session.silence_timeout)
        timeout = min(max(deadline - monotonic(), 0.0), _MAX_WAIT_DURATION)
        return Wait(
            self._socket, not self._session.is_receive_buffer_full(), needs_write or bool(self._unwritten), timeout
        )

    def _create_idle_wait(self, timeout: float) -> Wait:
        """Returns a wait for the progress of another call."""
        return Wait(self._socket, False, False, min(max(timeout, 0.0), _MAX_WAIT_DURATION))

    def _poll_socket(self, max_bytes: int = _READ_BYTES) -> bool:
        """Writes and reads once, without waiting. Returns whether the state changed."""
        session = self._session
        if session.end_error is not None:
            return False
        self._last_read_attempt_time = now = monotonic()
        has_changed = bool(self._unwritten) and self._write_bytes(self._partial_frame, self._unwritten)
        session.update_window(self._write_window_frame)
        if session.is_receive_buffer_full():
            # Heartbeats are not read now, so only a write that does not progress shows silence.
            if not self._unwritten and not has_changed:
                return False
        elif self._read_bytes(max_bytes):
            has_changed = True
        if has_changed:
            # This process can have been paused since `now`.
            self._last_progress_time = monotonic()
            self._wake_waiters()
        elif now - self._last_progress_time >= session.silence_timeout:
            self._end_connection(DaemonSilentError(f"the daemon sent nothing for {session.silence_timeout} s"))
            return True
        return has_changed

    def _read_bytes(self, max_bytes: int) -> bool:
        """Returns whether bytes or the end of the stream were read."""
        session = self._session
        try:
            data = self._read_stream(max_bytes)
            session.handle_bytes(data)
            if self._backlog_file is not None and isinstance(session.end_error, DisconnectedError):
                self._deferred_notice, session.end_error = session.end_error, None
            elif not data or session.end_error is not None:
                self._end_connection(
                    self._deferred_notice or DaemonLostError("the daemon closed the connection without a notice")
                )
        except BlockingIOError:
            return False
        except BaseException:
            self._calls.current.recovery = self._abort_connection
            raise
        return True

    def _read_stream(self, max_bytes: int) -> bytes:
        """Reads the socket up to its notice, and then the backlog file."""
        if self._backlog_file is not None and self._deferred_notice is not None:
            return self._backlog_file.read(max_bytes)
        if self._is_descriptor_discarded and self._backlog_file is None:
            # Another thread can take the spare descriptor first, so the second copy stays in the socket for a retry.
            for _ in range(_MAX_PEEK_COUNT):
                _, is_discarded = use_spare_descriptor(partial(self._read_socket, 1, _RECEIVE_FLAGS | socket.MSG_PEEK))
                if not is_discarded:
                    break
                sleep(_PEEK_INTERVAL)
            else:
                if (contents := peek_passed_file(self._socket)) is not None:
                    self._backlog_file = BytesIO(contents)
        return self._read_socket(max_bytes, _RECEIVE_FLAGS)[0]

    def _read_socket(self, max_bytes: int, flags: int) -> tuple[bytes, bool]:
        """Also returns whether the kernel has discarded a descriptor."""
        try:
            data, control_messages, result_flags, _ = self._socket.recvmsg(max_bytes, _CONTROL_BYTES, flags)
        except ConnectionResetError:
            return b"", False
        for _, _, descriptors in control_messages:
            for (descriptor,) in _DESCRIPTOR_FIELD.iter_unpack(descriptors):
                if self._backlog_file is None:
                    self._backlog_file = FileIO(descriptor)
                else:
                    os.close(descriptor)
        is_discarded = bool(result_flags & _TRUNCATION_FLAG)
        self._is_descriptor_discarded |= is_discarded
        if self._is_descriptor_discarded and isinstance(self._backlog_file, FileIO):
            # The other connections need the process's last descriptor too.
            with self._backlog_file as file:
                self._backlog_file = BytesIO(file.readall())
        return data, is_discarded

    def _write_frame(self, frame: bytes) -> bool:
        """Returns whether the socket took at least the first byte."""
        if self._unwritten or self._is_write_closed:
            return False
        return self._write_bytes(frame, frame) and not self._is_write_closed

    def _write_window_frame(self, frame: bytes) -> bool:
        """Returns False if it needs a retry. The kernel does not split it, and a repetition has no effect."""
        if self._unwritten:
            return False
        try:
            self._socket.send(frame, socket.MSG_NOSIGNAL)
        except BlockingIOError:
            return False
        except (BrokenPipeError, ConnectionResetError):
            # The daemon applies no window to a closed input.
            pass
        return True

    def _write_bytes(self, frame: bytes, unwritten: bytes | memoryview) -> bool:
        """Writes from `unwritten`, a suffix of `frame`. Returns whether the state changed."""
        try:
            if unwritten is frame:
                written_bytes = self._socket.send(frame, socket.MSG_NOSIGNAL)
            else:
                # No signal handler can run between the write and the store of its result: it is one call of C code.
                self._partial_write_sizes.extend(map(self._socket.send, (unwritten,), (socket.MSG_NOSIGNAL,)))
                written_bytes = self._partial_write_sizes[-1]
            self._write_blocked_time = None
            if written_bytes < len(unwritten):
                if unwritten is frame:
                    self._partial_write_sizes = [written_bytes]
                    self._counts_before_partial_frame = (self._session.sent_bytes, self._session.request_count)
                self._partial_frame, self._unwritten = frame, memoryview(unwritten)[written_bytes:]
                # A paused daemon's socket takes the first bytes too, so they count only while no heartbeat is read.
                if self._session.is_receive_buffer_full():
                    self._last_progress_time = monotonic()
                return True
            if unwritten is frame:
                self._session.handle_written_frame(frame)
                self._written_frame_count += 1
            else:
                self._complete_partial_frame()
        except BlockingIOError:
            return False
        except (BrokenPipeError, ConnectionResetError):
            self._is_write_closed, self._unwritten = True, memoryview(b"")
        except BaseException:
            self._calls.current.recovery = self._abort_connection
            raise
        return True

    def _complete_partial_frame(self) -> None:
        """Counts that frame after its last byte. After an exception, another call of this method continues."""
        session, empty_view = self._session, memoryview(b"")
        session.sent_bytes, session.request_count = self._counts_before_partial_frame
        session.handle_written_frame(self._partial_frame)
        if self._on_partial_frame_written is not None:
            self._on_partial_frame_written()
        # No signal handler can run between these two statements.
        self._written_frame_count += 1
        self._partial_frame, self._unwritten, self._on_partial_frame_written = b"", empty_view, None

    def _abort_connection(self, error: BaseException) -> None:
        """An exception between a system call and its bookkeeping would otherwise leave a gap in the stream."""
        if self._unwritten and sum(self._partial_write_sizes) == len(self._partial_frame):
            # The daemon will accept the frame, which can be the request of another call.
            self._complete_partial_frame()
        self._end_connection(
            ClosedError(f"{type(error).__name__} interrupted a read or write, which closed the connection")
        )

    def _discard_events(self, reported_denial_count: int, last_position: int | None, error: BaseException) -> None:
        """Ends the connection at the events that `error` has dropped. A notice would deny that there is a gap."""
        self._session.events.clear()
        self._session.reported_denial_count, self._session.last_position = reported_denial_count, last_position
        self._session.end_error = None
        self._abort_connection(error)

    def _disconnect(self) -> None:
        """Ends the connection at once, so that a later `close` has nothing to report."""
        self._is_end_reported = True
        self._close_connection()

    def _close_connection(self) -> None:
        error = ClosedError("the connection is closed")
        self._session.reported_denial_count = self._session.denied_send_count
        self._session.end_error, self._is_write_closed = error, True
        self._session.events.clear()
        self._end_connection(error)

    def _end_connection(self, error: OrdercastError) -> None:
        """Closes the socket. `error` applies unless the session already has an end error."""
        self._session.end_error = self._session.end_error or error
        self._is_write_closed, self._unwritten = True, memoryview(b"")
        self._wake_waiters()
        self._socket.close()
        if self._backlog_file is not None:
            self._backlog_file.close()
