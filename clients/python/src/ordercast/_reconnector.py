"""Every operation of a reconnecting connection, as generators like those of `_channel`."""

import math
from collections import deque
from collections.abc import Callable, Generator, Iterable
from time import monotonic
from typing import Final

from . import _codec
from ._channel import Channel, Operation, Payload, SocketPath, Wait, get_deadline
from ._election import GROUP_SUFFIX
from ._elections import Elections
from ._errors import (
    ClosedError,
    ClosingError,
    ConnectionEndedError,
    NotConnectedError,
    OrdercastError,
    RejectedError,
    SendDeniedError,
)
from ._events import (
    Connected,
    ConnectFailed,
    ConnectionLost,
    JoinRefused,
    Member,
    ReconnectingEvent,
    RejectReason,
    Service,
)
from ._session import get_cost_bytes

DEFAULT_LEASE: Final = 0.3
_MIN_LEASE, _MAX_LEASE = 0.05, 3600
_MIN_RETRY_DELAY, _MAX_RETRY_DELAY = 0.01, 0.5
_PERMANENT_REJECTIONS: Final = (RejectReason.UNSUPPORTED_VERSION, RejectReason.INVALID_NAME)
_NOT_CONNECTED_MESSAGE: Final = "there is no connection to the daemon; receive until the next Connected event"


class _ScheduledChannel(Channel):
    def __init__(self, wake_waiters: Callable[[], None]) -> None:
        super().__init__()
        self._wake_scheduler = wake_waiters

    def _wake_waiters(self) -> None:
        self._wake_scheduler()


def check_application_group(group: str) -> str:
    if isinstance(group, str) and group.endswith(GROUP_SUFFIX):
        raise ValueError(f"group {group!r} ends with {GROUP_SUFFIX!r}, which is reserved")
    return group


class Reconnector:
    """Each connection has its own `Channel`, so an operation that waits never continues on a later connection."""

    def __init__(
        self,
        wake_waiters: Callable[[], None],
        socket_path: SocketPath | None,
        name: str | None,
        receive_own_messages: bool,
        receive_limit_bytes: int | None,
        timeout: float | None,
    ) -> None:
        hello = _codec.encode_hello(name, receive_own_messages, receive_limit_bytes)
        get_deadline(timeout)
        self._connect_arguments = (socket_path, hello, timeout)
        self._wake_waiters = wake_waiters
        self._receives_own_messages = receive_own_messages
        self.channel = _ScheduledChannel(wake_waiters)
        """The current connection, the current attempt, or the last of them."""
        self._handshake: Operation | None = self.channel._connect(*self._connect_arguments)
        self._member: Member | None = None
        self._is_closed = False
        self._retry_time, self._retry_delay = 0.0, _MIN_RETRY_DELAY
        self._reported_failure: str | None = None
        # The JOIN frame of each group, and those that the current connection has yet to write.
        self._join_frames: dict[str, bytes] = {}
        self._pending_joins: deque[bytes] = deque()
        self._next_send_id = 0
        # For each of the latest sends that is not known to be ordered, the connection's total request cost after it.
        # The send window bounds their number.
        self._unconfirmed_offsets: deque[int] = deque()
        # The library's own events: at most two per term, and one per connection.
        self._events: deque[ReconnectingEvent] = deque()
        self._elections = Elections(self._events.append)

    def get_member(self) -> Member | None:
        return self._member

    def get_members(self, group: str) -> list[Member] | None:
        return None if self._member is None else self.channel._session.get_members(group)

    def get_fencing_token(self, name: str) -> int | None:
        return self._elections.get_token(name) if self.channel._session.end_error is None else None

    def close_connection(self) -> None:
        self._is_closed, self._member, self._handshake = True, None, None
        self._events.clear()
        self.channel._close_connection()

    def receive_event(self, timeout: float | None) -> Generator[Wait, None, ReconnectingEvent]:
        deadline = get_deadline(timeout)
        while True:
            self._require_open()
            if self._elections.get_scan_delay() <= 0:
                self._elections.scan_elections(self._send_lease_message)
            if self._events:
                return self._events.popleft()
            if self._member is None:
                wait = self._advance_attempt()
            elif self.channel._session.events:
                try:
                    event = self.channel._session.take_event()
                except SendDeniedError as error:
                    if error.group is not None:
                        self._elections.handle_denial(error.group)
                    raise
                if self._elections.handle_event(event, self._member.connection_id):
                    continue
                if type(event) is JoinRefused:
                    self._join_frames.pop(event.group, None)
                    self._elections.remove_election(event.group)
                return event
            else:
                wait = self._poll_connection()
            if wait is not None:
                if (remaining_time := deadline - monotonic()) <= 0:
                    raise TimeoutError(f"no event arrived within timeout={timeout} s")
                yield wait._replace(timeout=max(min(wait.timeout, remaining_time, self._elections.get_scan_delay()), 0))

    def send_message(
        self, groups: str | Iterable[str], payload: Payload, service: Service, timeout: float | None
    ) -> Generator[Wait, None, int]:
        destinations = (groups,) if isinstance(groups, str) else tuple(groups)
        # An election attributes each own message and each denial in its group to its pending lease message.
        for group in destinations:
            check_application_group(group)
        frame = _codec.encode_send(service, destinations, payload)
        send_id = -1

        def record_send() -> None:
            nonlocal send_id
            session, offsets = self.channel._session, self._unconfirmed_offsets
            while offsets and offsets[0] <= session.confirmed_bytes:
                offsets.popleft()
            offsets.append(session.sent_bytes + (get_cost_bytes(frame) if self.channel._unwritten else 0))
            send_id, self._next_send_id = self._next_send_id, self._next_send_id + 1

        yield from self._run_request(self.channel._submit_request(frame, timeout, record_send), timeout)
        return send_id

    def flush_requests(self, timeout: float | None) -> Operation:
        yield from self._run_request(self.channel._flush(timeout), timeout)

    def change_membership(
        self, frame_type: int, group: str, timeout: float | None, on_change: Callable[[], None] = lambda: None
    ) -> Operation:
        frame = _codec.encode_group_request(frame_type, group)

        def record_change() -> None:
            if frame_type == _codec.JOIN:
                self._join_frames[group] = frame
            else:
                self._join_frames.pop(group, None)
                self._elections.remove_election(group)
            on_change()
            self._wake_waiters()

        while True:
            channel = self.channel
            try:
                return (yield from self._run_request(channel._submit_request(frame, timeout, record_change), timeout))
            except NotConnectedError:
                # If another thread has reconnected during the wait, the new connection needs the request.
                if self._member is None or self.channel is channel:
                    return record_change()

    def join_election(self, name: str, lease: float, timeout: float | None) -> Operation:
        if not _MIN_LEASE <= lease <= _MAX_LEASE:
            raise ValueError(f"lease is {lease}, expected {_MIN_LEASE} to {_MAX_LEASE}")
        if not self._receives_own_messages:
            raise ValueError("receive_own_messages is False, but an election needs True")
        group = name + GROUP_SUFFIX
        return self.change_membership(_codec.JOIN, group, timeout, lambda: self._elections.add_election(name, lease))

    def _require_open(self) -> None:
        if self._is_closed:
            raise ClosedError("the connection is closed")

    def _run_request(self, request: Operation, timeout: float | None) -> Operation:
        """Runs `request` after the pending joins, so that a send follows the joins that were made before it."""
        self._require_open()
        if self._member is None:
            raise NotConnectedError(_NOT_CONNECTED_MESSAGE)
        try:
            channel, pending_joins = self.channel, self._pending_joins
            while pending_joins:
                # Another operation can write this join during the wait. A second join of a group has no effect.
                frame = pending_joins[0]
                yield from channel._submit_request(frame, timeout)
                if pending_joins and pending_joins[0] is frame:
                    pending_joins.popleft()
            yield from request
        except (ClosingError, ConnectionEndedError) as error:
            self._require_open()
            raise NotConnectedError(_NOT_CONNECTED_MESSAGE) from error

    def _try_request(self, frame: bytes) -> bool:
        return self.channel._session.get_refusal(frame) is None and self.channel._write_frame(frame)

    def _send_lease_message(self, group: str, payload: bytes) -> bool:
        return self._try_request(_codec.encode_send(Service.AGREED, group, payload))

    def _write_pending_joins(self) -> None:
        while self._pending_joins and self._try_request(self._pending_joins[0]):
            self._pending_joins.popleft()

    def _poll_connection(self) -> Wait | None:
        """Returns `None` if the state has changed. The connection must have no decoded event."""
        session = self.channel._session
        if session.end_error is not None:
            self._record_loss(session.end_error)
            return None
        self._write_pending_joins()
        if self.channel._poll_socket():
            return None
        needs_write = bool(self._pending_joins) and session.get_refusal(self._pending_joins[0]) is None
        return self.channel._create_wait(math.inf, needs_write and not self.channel._is_write_closed)

    def _record_loss(self, cause: OrdercastError) -> None:
        session, offsets = self.channel._session, self._unconfirmed_offsets
        first_id = self._next_send_id - len(offsets)
        # The daemon discards an incomplete last frame, and its send raises an error.
        start_id, end_id = (
            first_id + sum(offset <= limit for offset in offsets)
            for limit in (session.confirmed_bytes, session.sent_bytes)
        )
        offsets.clear()
        self._member = None
        self._elections.withdraw_candidacies()
        self._events.append(ConnectionLost(cause, range(start_id, end_id)))
        self._schedule_attempt()

    def _schedule_attempt(self) -> None:
        self.channel._close_connection()
        self._handshake, self._retry_time = None, monotonic() + self._retry_delay
        self._retry_delay = min(2 * self._retry_delay, _MAX_RETRY_DELAY)

    def _advance_attempt(self) -> Wait | None:
        """Returns `None` if the state has changed."""
        try:
            if self._handshake is None:
                if (delay := self._retry_time - monotonic()) > 0:
                    return Wait(self.channel._socket, False, False, delay)
                self.channel = _ScheduledChannel(self._wake_waiters)
                self._handshake = self.channel._connect(*self._connect_arguments)
            if (wait := next(self._handshake, None)) is not None:
                return wait
        except BaseException as error:
            self._schedule_attempt()
            is_permanent = isinstance(error, RejectedError) and error.reason in _PERMANENT_REJECTIONS
            if is_permanent or not isinstance(error, OrdercastError | OSError):
                raise
            if str(error) != self._reported_failure:
                self._reported_failure = str(error)
                self._events.append(ConnectFailed(error))
            return None
        self._member, self._handshake = self.channel.member, None
        self._retry_delay, self._reported_failure = _MIN_RETRY_DELAY, None
        self._pending_joins = deque(self._join_frames.values())
        self._write_pending_joins()
        self._events.append(Connected(self._member))
        return None
