"""The operations of a reconnecting connection with `resume`, whose requests also connect."""

import math
from collections import deque
from collections.abc import Callable, Generator
from contextlib import suppress
from functools import partial
from time import monotonic
from typing import Final, NamedTuple

from . import _codec
from ._calls import Calls
from ._channel import Operation, SocketPath, Wait, create_flush_timeout_error, get_deadline
from ._errors import (
    ClosingError,
    ConnectionEndedError,
    OrdercastError,
    OutcomeUnknownError,
    ReceiveBufferFullError,
    RefusedError,
    SendDeniedError,
)
from ._events import (
    Connected,
    ConnectFailed,
    ConnectionLost,
    Cursor,
    Message,
    OutcomeUnknown,
    ReconnectingEvent,
    Refusal,
    Start,
    Target,
    View,
)
from ._reconnector import Reconnector, check_application_group
from ._resumption import Resumption

# What an event and each of its members take besides a payload.
_OVERHEAD_BYTES: Final = 64
# Between two checks of a receive for the end of the connection behind its events.
_HANGUP_CHECK_INTERVAL: Final = 0.5


class _Entry(NamedTuple):
    """An event that a request has read, because the next connection was behind it."""

    event: ReconnectingEvent
    cursor: Cursor | None
    """The last cursor before it."""
    end_bytes: int
    """The total size of all entries up to this one."""


def _get_event_bytes(event: ReconnectingEvent) -> int:
    if type(event) is Message:
        return _OVERHEAD_BYTES + len(event.payload)
    return _OVERHEAD_BYTES * (1 + len(event.changed) + len(event.snapshot) if type(event) is View else 1)


def _get_remaining_time(deadline: float) -> float | None:
    return None if deadline == math.inf else max(deadline - monotonic(), 0)


class Resumer(Reconnector):
    _resumption: Resumption

    def __init__(
        self,
        calls: Calls,
        socket_path: SocketPath | None,
        name: str | None,
        receive_own_messages: bool,
        receive_limit_bytes: int | None,
        timeout: float | None,
    ) -> None:
        super().__init__(calls, socket_path, name, receive_own_messages, receive_limit_bytes, timeout, Resumption())
        self._connect_timeout = math.inf if timeout is None else timeout
        self._read_ahead: deque[_Entry] = deque()
        # The sends that were last given up, and whether no call has reported them.
        self._unknown_sends, self._has_unreported_outcome = range(0), False
        # Whether a denial has left its connection, and no call has reported it.
        self._has_unreported_denial = False
        # It increases with each denial of an ended connection, and by 1 with an outcome that has further ones.
        self._former_denial_count = 0
        # The time of the next check for a hangup, and whether the last one has found no usable connection.
        self._hangup_check_time, self._was_disconnected = 0.0, False

    def subscribe(self, targets: list[Target], start: Start, timeout: float | None) -> Operation:
        self._resumption.reserve_joins(list(map(check_application_group, targets)), self._memberships)
        if start is not None:
            if self._member is not None or self._memberships.groups or self._resumption.start is not None:
                raise ValueError(f"after is '{start}', so the call must be the connection's first")
            self._resumption.start = start
        yield from super().subscribe(targets, None, timeout)

    def change_membership(
        self, target: Target, is_join: bool, timeout: float | None, on_change: Callable[[], None] = lambda: None
    ) -> Operation:
        memberships = self._memberships
        _codec.encode_change(target, is_join)
        yield from self.channel._wait_for_earlier_requests(get_deadline(timeout))
        self._require_open()
        if not memberships.is_joined(target) if is_join else target in memberships.groups:
            if is_join:
                self._resumption.reserve_joins([target], memberships)
            self._calls.current.recovery = self.channel._abort_connection if self._member is not None else None
            self._resumption.record_change(target, is_join, self._sends.next_send_id, self._member is not None)
        self._record_change(target, is_join, on_change)
        if self._member is not None:
            self.channel.write_pending_requests()
        self._calls.dequeue_request(self._calls.current)

    def flush_requests(self, timeout: float | None) -> Operation:
        deadline, timeout_error = get_deadline(timeout), create_flush_timeout_error(timeout)
        # Another call can report a denial or an unknown outcome during the wait, and this one must still learn of it.
        unknown_sends = self._unknown_sends
        known_denial_count = self._count_taken_denials() - self._has_unreported_denial
        while True:
            self._require_open()
            yield from self.channel._enqueue_flush(deadline, timeout_error)
            try:
                if (yield from self._write_all_requests(deadline)):
                    with suppress(SendDeniedError):
                        yield from self.channel._flush(_get_remaining_time(deadline))
                break
            except (ClosingError, ConnectionEndedError):
                continue
            except RefusedError:
                raise timeout_error from None
        self._calls.dequeue_request(self._calls.current)
        self._has_unreported_denial |= self._count_taken_denials() > known_denial_count
        if self._unknown_sends is not unknown_sends:
            raise OutcomeUnknownError(self._unknown_sends)
        self._check_denials()

    def confirm_last_sends(self, timeout: float | None) -> Operation:
        deadline = get_deadline(timeout)
        if self._is_closed:
            return
        self._begin_close()
        # A later connection only has to send.
        self._memberships.groups.clear()
        self._resumption.forget_targets()
        self._elections.withdraw_candidacies()
        self._calls.wake_waiters()
        while True:
            try:
                yield from self._restore_connection(deadline, self._sends.is_empty, is_closing=True)
            except RefusedError:
                raise self._create_close_error(timeout) from None
            if self._needs_restoration():
                break
            channel = self.channel
            channel._session.is_closing, channel._is_end_reported = True, False
            channel._session.events.clear()
            if (frame := channel.write_pending_requests()) is not None:
                if monotonic() >= deadline:
                    raise self._create_close_error(timeout)
                if not channel._poll_socket():
                    yield channel._create_wait(deadline, needs_write=channel._session.get_refusal(frame) is None)
            elif not channel._is_write_closed:
                try:
                    yield from channel._confirm_last_sends(_get_remaining_time(deadline))
                    break
                except ConnectionEndedError:
                    pass
        self._check_denials()

    def close_connection(self) -> None:
        super().close_connection()
        self._read_ahead.clear()

    def _get_received_cursor(self) -> Cursor | None:
        return self._read_ahead[0].cursor if self._read_ahead else self._get_stream_cursor()

    def _write_all_requests(self, deadline: float) -> Generator[Wait, None, bool]:
        """Waits until the current connection has every byte of the unconfirmed requests, so that its flush covers them.

        Returns False if there are none and no request is possible. Raises `RefusedError` at `deadline`.
        """

        def is_idle() -> bool:
            has_targets = self._resumption.has_targets(self._memberships)
            return self._sends.is_empty() and not has_targets and not self._is_awaiting_cursor()

        while True:
            yield from self._restore_connection(deadline, is_idle)
            if self._needs_restoration():
                return False
            channel = self.channel
            frame = channel.write_pending_requests()
            if channel._is_write_closed:
                continue
            if frame is None and not channel._unwritten:
                return True
            if not channel._poll_socket():
                channel._require_buffer_space()
                if monotonic() >= deadline:
                    raise RefusedError(Refusal.SEND_WINDOW_FULL)
                needs_write = frame is not None and channel._session.get_refusal(frame) is None
                self._calls.set_refusal(Refusal.SEND_WINDOW_FULL)
                yield channel._create_wait(deadline, needs_write)

    def _create_close_error(self, timeout: float | None) -> TimeoutError:
        return TimeoutError(f"the accepted sends were not confirmed within timeout={timeout} s, and can be lost")

    def _submit_message(self, frame: bytes, deadline: float) -> Generator[Wait, None, int]:
        send_ids: list[int] = []
        connect_deadline = deadline if deadline == math.inf else max(deadline, monotonic() + self._connect_timeout)
        while not send_ids:
            if self._calls.request_queue:
                yield from self.channel._wait_for_earlier_requests(deadline)
            if self._is_closed or self._has_unreported_outcome or self._needs_restoration():
                yield from self._restore_connection(connect_deadline, bool)
            try:
                yield from self.channel._write_request(frame, deadline, partial(self._record_send, frame, send_ids))
            except (ClosingError, ConnectionEndedError):
                # The daemon discards an incomplete frame, so the send starts again.
                self._calls.current.recovery = None
        return send_ids[0]

    def _poll_event(self) -> ReconnectingEvent | Wait | None:
        if monotonic() >= self._hangup_check_time:
            self._reconnect_behind_events()
        if self._has_unreported_denial:
            self._check_denials()
        if self._read_ahead:
            # A SUBSCRIBE can exceed the socket buffer, and its cursor can expire until the daemon has all of it.
            if self._member is not None and (self.channel._unwritten or self._resumption.opening_frames):
                self.channel._poll_socket()
                self.channel.write_pending_requests()
            self._calls.current.recovery = partial(self._restore_entry, self._read_ahead[0])
            return self._read_ahead.popleft().event
        if self._sends.predecessor_frame is not None:
            self._apply_outcome()
        if self._has_unreported_outcome and not self._events:
            self._has_unreported_outcome = False
            return OutcomeUnknown(self._unknown_sends)
        return super()._poll_event()

    def _reconnect_behind_events(self) -> None:
        """Advances a reconnection that unreceived events have delayed since the last check. The cursor can expire."""
        self._hangup_check_time, channel = monotonic() + _HANGUP_CHECK_INTERVAL, self.channel
        is_disconnected = (
            bool(self._read_ahead) if self._member is None else channel._is_write_closed or channel._has_hangup()
        )
        if is_disconnected:
            self._elections.end_terms()
        was_disconnected, self._was_disconnected = self._was_disconnected, is_disconnected
        if not (was_disconnected and is_disconnected):
            return
        if self._member is not None:
            channel._is_write_closed, channel._unwritten = True, memoryview(b"")
        with suppress(ReceiveBufferFullError):
            while (self._member is None or self.channel._is_write_closed) and self._read_event_ahead(False) is None:
                pass

    def _restore_entry(self, entry: _Entry, error: BaseException) -> None:
        if not self._read_ahead or self._read_ahead[0] is not entry:
            self._read_ahead.appendleft(entry)

    def _get_stream_cursor(self) -> Cursor | None:
        start = self._resumption.start
        return super()._get_received_cursor() or (start if isinstance(start, Cursor) else None)

    def _count_taken_denials(self) -> int:
        """Counts the denials that have left all connections, to a caller or into `_has_unreported_denial`."""
        return self._former_denial_count + (0 if self._member is None else self.channel._session.reported_denial_count)

    def _record_loss(self, cause: OrdercastError) -> None:
        denial_count = self._count_taken_denials()
        super()._record_loss(cause)
        self._former_denial_count = denial_count

    def _check_denials(self) -> None:
        if self._has_unreported_denial:
            self._has_unreported_denial = False
            raise SendDeniedError

    def _apply_outcome(self) -> None:
        outcome = self.channel._session.outcome
        if outcome is not None and self._member is not None and self._sends.predecessor_frame is not None:
            unknown_sends, has_denial = self._sends.preview_outcome(outcome)
            self._has_unreported_denial |= has_denial
            self._former_denial_count += has_denial
            if unknown_sends is not None:
                self._unknown_sends, self._has_unreported_outcome = unknown_sends, True
            self._sends.handle_outcome(outcome)
            self.channel.write_pending_requests()
            self._calls.wake_waiters()

    def _needs_restoration(self) -> bool:
        is_ready = self._member is not None and not self.channel._is_write_closed
        return not is_ready or self._sends.predecessor_frame is not None or self._is_awaiting_cursor()

    def _is_awaiting_cursor(self) -> bool:
        return self._resumption.is_awaiting_cursor(self._sends.next_send_id, self.channel._session)

    def _restore_connection(self, deadline: float, is_done: Callable[[], bool], is_closing: bool = False) -> Operation:
        """Waits until a request is possible, or `is_done`. Raises `RefusedError` at `deadline`."""
        while True:
            if not is_closing:
                self._require_open()
            channel = self.channel
            self._apply_outcome()
            if self._has_unreported_outcome:
                self._has_unreported_outcome = False
                raise OutcomeUnknownError(self._unknown_sends)
            if self._member is not None:
                self._sends.discard_confirmed_sends(channel._session)
            if not self._needs_restoration() or is_done():
                self._has_unreported_denial |= self._needs_restoration() and channel._session.take_unreported_denials()
                return
            if is_closing:
                channel._session.is_closing = self._member is not None
                channel._session.events.clear()
            if self._member is None or channel._is_write_closed:
                wait = self._read_event_ahead(is_closing)
            else:
                frame = channel.write_pending_requests()
                needs_write = frame is not None and channel._session.get_refusal(frame) is None
                channel._require_buffer_space(awaits_event=not channel._session.has_progress)
                wait = None if channel._poll_socket() else channel._create_wait(deadline, needs_write)
            if wait is not None:
                if (remaining_time := deadline - monotonic()) <= 0:
                    raise RefusedError(Refusal.RECONNECTING)
                if not is_closing:
                    self._calls.enqueue_request()
                yield wait._replace(timeout=max(min(wait.timeout, remaining_time), 0))

    def _read_event_ahead(self, is_closing: bool) -> Wait | None:
        """A program that never receives keeps only a few events, however often it reconnects."""
        self._elections.end_terms()
        entries, call = self._read_ahead, self._calls.current
        if entries and entries[-1].end_bytes - entries[0].end_bytes > self._max_read_ahead_bytes and not is_closing:
            raise ReceiveBufferFullError(f"{len(entries)} unreceived events precede the next connection; receive them")
        cursor, session = self._get_stream_cursor(), self.channel._session
        reported_denial_count = session.reported_denial_count
        try:
            event = super()._poll_event()
        except SendDeniedError:
            # A flush can have reported it already.
            self._has_unreported_denial |= session.reported_denial_count > reported_denial_count
            event = None
        except ValueError:
            # The next claim with that lease is denied too.
            if self._member is None:
                raise
            event = None
        if event is None or isinstance(event, Wait) or is_closing:
            call.recovery = None
            return event if isinstance(event, Wait) else None
        last_type = type(entries[-1].event) if entries else None
        if (last_type, type(event)) in ((Connected, ConnectionLost), (ConnectFailed, ConnectFailed)):
            entries.pop()
        entry = _Entry(event, cursor, (entries[-1].end_bytes if entries else 0) + _get_event_bytes(event))
        is_kept = (last_type, type(event)) != (Connected, ConnectionLost)
        # No signal handler can run between these two statements.
        call.recovery = None
        entries.extend((entry,) if is_kept else ())
        self._calls.wake_waiters()
        return None
