"""Every operation of a reconnecting connection, as generators like those of `_channel`."""

import math
import secrets
from collections import deque
from collections.abc import Callable, Generator, Iterable
from functools import lru_cache, partial
from time import monotonic
from typing import Final, TypeVar

from . import _codec
from ._calls import Calls
from ._channel import Channel, Operation, Payload, SocketPath, Wait, get_deadline
from ._election import GROUP_SUFFIX, MAX_LEASE, MIN_LEASE
from ._elections import Elections
from ._errors import (
    ClosedError,
    ClosingError,
    ConnectionEndedError,
    DisconnectedError,
    LeaseDenial,
    NotConnectedError,
    OrdercastError,
    RejectedError,
    SendDeniedError,
)
from ._events import (
    Connected,
    ConnectFailed,
    ConnectionLost,
    Cursor,
    Member,
    Message,
    NoticeReason,
    ReconnectingEvent,
    RejectReason,
    Service,
    Start,
    Target,
)
from ._members import MemberTable
from ._memberships import Memberships
from ._rejoining import RejoiningChannel
from ._resumption import Resumption
from ._send_log import SendLog

_Target = TypeVar("_Target", bound=Target)
DEFAULT_LEASE: Final = 0.9
_MIN_RETRY_DELAY, _MAX_RETRY_DELAY = 0.01, 0.5
# A receive that finds only the events of elections checks its timeout, and lets other calls run, this often.
_MAX_STEP_DURATION: Final = 0.01
_PERMANENT_REJECTIONS: Final = (RejectReason.UNSUPPORTED_VERSION, RejectReason.INVALID_NAME)
_NOT_CONNECTED_MESSAGE: Final = "there is no connection to the daemon; receive until the next Connected event"


def check_application_group(group: _Target) -> _Target:
    if isinstance(group, str) and group.endswith(GROUP_SUFFIX):
        raise ValueError(f"group {group!r} ends with {GROUP_SUFFIX!r}, which is reserved")
    return group


@lru_cache(maxsize=4096)
def _check_destinations(groups: str | tuple[str, ...]) -> str | tuple[str, ...]:
    """An election attributes each own message and each denial in its group to its pending lease message."""
    for group in (groups,) if isinstance(groups, str) else groups:
        check_application_group(group)
    return groups


class Reconnector:
    """Each connection has its own `Channel`, so an operation that waits never continues on a later connection."""

    def __init__(
        self,
        calls: Calls,
        socket_path: SocketPath | None,
        name: str | None,
        receive_own_messages: bool,
        receive_limit_bytes: int | None,
        timeout: float | None,
        resumption: Resumption | None = None,
    ) -> None:
        # The daemon orders a connection after the previous one of its name. A name that it generates differs each time.
        name = f"client-{secrets.token_hex(8)}" if name is None else name
        hello = _codec.encode_hello(
            name, receive_own_messages, receive_limit_bytes, sends_claims=True, resends=resumption is not None
        )
        get_deadline(timeout)
        self._connect_arguments = (socket_path, hello, timeout)
        self._calls = calls
        self._memberships = Memberships()
        self._sends, self._resumption = SendLog(keeps_frames=resumption is not None), resumption
        self._receives_own_messages = receive_own_messages
        self.channel = RejoiningChannel(calls, self._memberships, self._sends, resumption)
        """The current connection, the current attempt, or the last of them."""
        self._handshake: Operation | None = self.channel._connect(*self._connect_arguments)
        self._member: Member | None = None
        self._members = MemberTable()
        self._is_closed = False
        # The application's cursor at the start of `close`, which discards events and can reconnect.
        self._final_cursor: Cursor | None = None
        self._retry_time, self._retry_delay = 0.0, _MIN_RETRY_DELAY
        self._reported_failure: str | None = None
        # That of the latest connection.
        self._max_read_ahead_bytes = 0
        # Whether the last `_poll_event` has taken an event that is not for the application.
        self._has_consumed_event = False
        # The library's own events: at most two per term, and one per connection.
        self._events: deque[ReconnectingEvent] = deque()
        self._elections = Elections(self._events.append)

    def get_member(self) -> Member | None:
        return None if self._is_closed else self._member

    def get_last_cursor(self) -> Cursor | None:
        return self._final_cursor if self._is_closed else self._get_received_cursor()

    def get_members(self, group: str) -> list[Member] | None:
        return self._members.get_members(group)

    def get_fencing_token(self, name: str) -> int | None:
        is_open = self.get_member() is not None and self.channel._session.end_error is None
        return self._elections.get_token(name) if is_open else None

    def confirm_last_sends(self, timeout: float | None) -> Operation:
        """The wait of `close`, which ends every term first."""
        self._begin_close()
        self._member = None
        for event in self._events:
            if type(event) is ConnectionLost and event.unknown_sends and not self.channel._is_end_reported:
                raise event.cause.with_traceback(None)
        yield from self.channel._confirm_last_sends(timeout)

    def close_connection(self) -> None:
        self._begin_close()
        self._member, self._handshake = None, None
        self._events.clear()
        self.channel._disconnect()

    def receive_event(self, timeout: float | None) -> Generator[Wait, None, ReconnectingEvent]:
        deadline = get_deadline(timeout)
        step_end_time, refill_deadline = math.inf, -math.inf
        while True:
            self._require_open()
            wait = self._poll_event()
            if wait is None:
                now = monotonic()
                step_end_time = min(step_end_time, now + _MAX_STEP_DURATION)
                if now < step_end_time or self._events or not self._has_consumed_event:
                    continue
                wait = self.channel._create_idle_wait(0)
            elif not isinstance(wait, Wait):
                if type(wait) is not Message:
                    self._members.apply_event(wait)
                return wait
            elif self._member is not None and (refill_timeout := self.channel._session.take_refill_timeout()):
                refill_deadline = get_deadline(refill_timeout)
            wait_deadline = max(deadline, refill_deadline) if wait.needs_read else deadline
            if (remaining_time := wait_deadline - monotonic()) <= 0:
                raise TimeoutError(f"no event arrived within timeout={timeout} s")
            yield wait._replace(timeout=max(min(wait.timeout, remaining_time, self._elections.get_scan_delay()), 0))
            step_end_time = math.inf

    def send_message(
        self, groups: str | Iterable[str], payload: Payload, service: Service, timeout: float | None
    ) -> Generator[Wait, None, int]:
        destinations = _check_destinations(groups if isinstance(groups, str) else tuple(groups))
        frame = _codec.encode_send(service, destinations, payload)
        return self._submit_message(frame, get_deadline(timeout))

    def flush_requests(self, timeout: float | None) -> Operation:
        yield from self._run_request(self._get_open_channel()._flush(timeout))

    def subscribe(self, targets: list[Target], start: Start, timeout: float | None) -> Operation:
        if start is not None:
            raise ValueError(f"after is '{start}', which needs resume=True")
        for target in targets:
            check_application_group(target)
        _codec.encode_targets(targets)
        for target in targets:
            yield from self.change_membership(target, True, timeout)

    def change_membership(
        self, target: Target, is_join: bool, timeout: float | None, on_change: Callable[[], None] = lambda: None
    ) -> Operation:
        frame, deadline = _codec.encode_change(target, is_join), get_deadline(timeout)
        memberships, call = self._memberships, self._calls.current
        record_change = partial(self._record_change, target, is_join, on_change)

        # Changes keep their order without a connection too, because the next one starts from their result.
        yield from self.channel._wait_for_earlier_requests(deadline)
        self._require_open()
        # The daemon can refuse a repeated join although the connection stays a member.
        while self._member is not None and not (is_join and memberships.is_joined(target)):
            channel, was_end_reported = self.channel, self.channel._is_end_reported
            try:
                return (yield from self._run_request(channel._write_request(frame, deadline, record_change)))
            except NotConnectedError:
                channel.has_unsent_change = True
                # This call succeeds, so it reports nothing.
                channel._is_end_reported = was_end_reported
                # If another thread has reconnected during the wait, the new connection needs the request.
                if self.channel is channel:
                    break
        record_change()
        self._calls.dequeue_request(call)

    def join_election(self, name: str, lease: float, timeout: float | None) -> Operation:
        if not MIN_LEASE <= lease <= MAX_LEASE:
            raise ValueError(f"lease is {lease}, expected {MIN_LEASE} to {MAX_LEASE}")
        if not self._receives_own_messages:
            raise ValueError("receive_own_messages is False, but an election needs True")
        leases: list[float] = []
        yield from self.change_membership(
            name + GROUP_SUFFIX, True, timeout, lambda: leases.append(self._elections.add_election(name, lease))
        )
        if leases[0] != lease:
            raise ValueError(f"lease is {lease}, but the candidacy has {leases[0]}; leave the election first")

    def _get_received_cursor(self) -> Cursor | None:
        return None if self._member is None else self.channel._session.get_last_cursor()

    def _begin_close(self) -> None:
        self._final_cursor, self._is_closed = self.get_last_cursor(), True

    def _poll_event(self) -> ReconnectingEvent | Wait | None:
        """Returns `None` if the state has changed."""
        self._has_consumed_event = False
        if self._elections.get_scan_delay() <= 0:
            self._scan_elections(is_drained=False)
        if self._events:
            self._calls.current.recovery = partial(self._restore_event, self._events[0])
            return self._events.popleft()
        if self._member is None:
            return self._advance_attempt()
        if not self.channel._session.events:
            return self._poll_connection()
        try:
            event = self.channel._take_events(self.channel._session.take_event)
        except SendDeniedError as error:
            if error.group is not None:
                self._elections.handle_denial(error.group)
            if isinstance(error, LeaseDenial):
                # Unlike an interruption, this exception leaves the connection open.
                self._calls.current.recovery = None
                limit = f"the cluster's max_lease_ms = {error.max_lease_ms}"
                raise ValueError(f"the lease in {error.group!r} exceeds {limit}") from None
            raise
        own_id, is_superseded_view, is_ignored = self._member.connection_id, False, False
        if type(event) is not Message:
            if (removal := self._memberships.handle_event(event, own_id)) is not None:
                self._handle_removal(*removal)
            is_superseded_view = self._memberships.is_superseded_view(event)
            self.channel.write_pending_requests()
        elif self._resumption is not None and not self._receives_own_messages:
            is_ignored = self._resumption.is_ignored_message(event)
        if not is_ignored and not self._elections.handle_event(event, own_id, is_superseded_view):
            return event
        self._calls.current.recovery, self._has_consumed_event = None, True
        return None

    def _handle_removal(self, target: Target, is_refused: bool) -> None:
        if is_refused and isinstance(target, str):
            self._elections.remove_election(target)
        if self._resumption is not None:
            self._resumption.handle_removal(target)

    def _submit_message(self, frame: bytes, deadline: float) -> Generator[Wait, None, int]:
        channel, send_ids = self._get_open_channel(), list[int]()
        if self._calls.request_queue:
            yield from channel._wait_for_earlier_requests(deadline)
        yield from self._run_request(
            channel._write_request(frame, deadline, partial(self._record_send, frame, send_ids))
        )
        return send_ids[0]

    def _record_send(self, frame: bytes, send_ids: list[int]) -> None:
        send_ids.append(self._sends.record_send(frame, self.channel._session))

    def _record_change(self, target: Target, is_join: bool, on_change: Callable[[], None]) -> None:
        if is_join and self._member is not None and not self._memberships.is_joined(target):
            self._memberships.record_join(target)
        elif not is_join and isinstance(target, str):
            self._elections.remove_election(target)
        self._memberships.record_change(target, is_join)
        on_change()
        self._calls.wake_waiters()

    def _require_open(self) -> None:
        if self._is_closed:
            raise ClosedError("the connection is closed")

    def _get_open_channel(self) -> Channel:
        self._require_open()
        if self._member is None:
            self.channel._is_end_reported = True
            raise NotConnectedError(_NOT_CONNECTED_MESSAGE)
        return self.channel

    def _run_request(self, request: Operation) -> Operation:
        try:
            yield from request
        except (ClosingError, ConnectionEndedError) as error:
            self._require_open()
            raise NotConnectedError(_NOT_CONNECTED_MESSAGE) from error

    def _restore_event(self, event: ReconnectingEvent, error: BaseException) -> None:
        """Puts back one of the library's own events, which a later connection would not repeat."""
        if not self._events or self._events[0] is not event:
            self._events.appendleft(event)

    def _scan_elections(self, is_drained: bool) -> None:
        # An election that does not know of its own message would attribute it to the next one.
        self._calls.current.recovery = self.channel._abort_connection
        self._elections.scan_elections(self._send_lease_message, is_drained)
        self._calls.current.recovery = None

    def _send_lease_message(self, group: str, service: Service, payload: bytes) -> bool:
        return self.channel.try_request(_codec.encode_send(service, group, payload))

    def _poll_connection(self) -> Wait | None:
        """Returns `None` if the state has changed. The connection must have no decoded event."""
        session = self.channel._session
        if session.end_error is not None:
            self.channel._check_lost_denials()
            self._record_loss(session.end_error)
            return None
        refused_join = self.channel.write_pending_requests()
        if self.channel._poll_socket():
            return None
        if self._elections.has_deferred_claim:
            self._scan_elections(is_drained=True)
            return None
        needs_write = refused_join is not None and session.get_refusal(refused_join) is None
        return self.channel._create_wait(math.inf, needs_write and not self.channel._is_write_closed)

    def _record_loss(self, cause: OrdercastError) -> None:
        session = self.channel._session
        event = ConnectionLost(cause, self._sends.handle_end(session))
        if self._resumption is not None:
            self._resumption.handle_end(session, self._memberships, self._receives_own_messages)
        if isinstance(cause, DisconnectedError) and cause.reason is NoticeReason.SLOW_READER:
            self._memberships.handle_overflow()
        self._elections.withdraw_candidacies()
        # No signal handler can run between these two statements.
        self._member, self.channel._last_send_bytes = None, 0
        self._events.append(event)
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
                self.channel = RejoiningChannel(self._calls, self._memberships, self._sends, self._resumption)
                self._handshake = self.channel._connect(*self._connect_arguments)
            if (wait := next(self._handshake, None)) is not None:
                return wait
            if self._resumption is not None:
                capabilities = _codec.SUBSCRIPTIONS_CAPABILITY | _codec.RESENDING_CAPABILITY
                self.channel._session.require_capabilities(capabilities)
                if self.channel._session.generation == 0:
                    # The notice follows. No successor could learn the outcome of a send that preceded it.
                    raise DisconnectedError(NoticeReason.NO_QUORUM)
        except BaseException as error:
            self._schedule_attempt()
            is_permanent = isinstance(error, RejectedError) and error.reason in _PERMANENT_REJECTIONS
            if is_permanent or not isinstance(error, OrdercastError | OSError):
                raise
            if str(error) != self._reported_failure:
                self._reported_failure = str(error)
                self._events.append(ConnectFailed(error))
            return None
        self._retry_delay, self._reported_failure = _MIN_RETRY_DELAY, None
        self.channel._is_end_reported = False
        # It covers the decoded events of an ended connection, and the rest in its socket.
        self._max_read_ahead_bytes = max(
            2 * self.channel._session.receive_limit_bytes, self.channel._session.max_buffered_bytes
        )
        self._memberships.start_rejoin()
        self._sends.start_connection()
        if self._resumption is not None:
            self._resumption.open_connection(self.channel._session, self._memberships, self._sends)
        member = self.channel.member
        event = Connected(member)
        # No signal handler can run between these two statements.
        self._member, self._handshake = member, None
        self._events.append(event)
        self.channel.write_pending_requests()
        return None
