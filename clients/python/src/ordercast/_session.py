"""The protocol state of one connection. It does no I/O and reads no clock."""

import math
import struct
from collections import deque
from collections.abc import Callable
from typing import Final, NamedTuple, cast

from . import _codec
from ._codec import HEADER, LENGTH_BYTES
from ._errors import DisconnectedError, LeaseDenial, OrdercastError, ProtocolError, RejectedError, SendDeniedError
from ._events import Cursor, Event, Member, Message, NoticeReason, Progress, Refusal, RejectReason, TailMarker, View
from ._members import MemberTable

_WELCOME_FIELDS: Final = struct.Struct("<QIII")
_GRANT_FIELDS: Final = struct.Struct("<IQ")
_CREDIT_FIELDS: Final = struct.Struct("<Q?")
_COUNT_FIELD: Final = struct.Struct("<Q")
_LEASE_DENIAL_FIELDS: Final = struct.Struct("<QI")
_REQUEST_OVERHEAD_BYTES: Final = 128
_MAX_FRAME_BYTES: Final = 32_769
# The sizes without any name or payload.
_MIN_EVENT_BYTES: Final = 26
_MIN_MEMBER_BYTES: Final = 10
_REFILL_TIMEOUT: Final = 0.02
_WINDOW_UPDATE_BYTES: Final = 256 << 10
# The unreceived messages within a receive window never reach twice the receive limit plus this.
_WINDOW_BUFFER_BYTES: Final = 5 << 20


def get_cost_bytes(frame: bytes) -> int:
    """Returns what the request in `frame` takes of the send window."""
    return _REQUEST_OVERHEAD_BYTES + len(frame) - HEADER.size


class Outcome(NamedTuple):
    """What has become of the requests of an ended connection."""

    request_count: int | None = None
    """The first so many are ordered or refused, and no other ever is. `None` if that is unknown."""
    denied_send_count: int = 0


class Session:
    """Turns the daemon's bytes into events, and keeps the flow control state and the current views."""

    def __init__(self) -> None:
        self.member: Member | None = None
        self.members = MemberTable()
        self.tracks_views = True
        """False if a taken event need not reach the application at once, so that the owner has its own table."""
        self.generation = 0
        self.capabilities = 0
        self.last_position: int | None = None
        """That of the last message, view or `Progress` that the application has taken before any tail marker."""
        self.start_cursor: Cursor | None = None
        self._awaits_replay = False
        """Until a requested replay's first `Progress`, an earlier direct message would move the cursor past it."""
        self.has_joined = False
        self.outcome: Outcome | None = None
        self.request_count = 0
        self.silence_timeout = math.inf
        self.events: deque[Event | SendDeniedError] = deque()
        self.end_error: OrdercastError | None = None
        """What to raise after the last event."""
        self.is_closing = False
        """Whether the application has called `close`, so that events are discarded."""
        self.taken_bytes = 0
        """A lower bound of the size of the events that the application has taken since the last input."""
        self.has_progress = False
        """Whether a `Progress` has arrived, which the application need not have taken."""
        self.sent_bytes = 0
        self.confirmed_bytes = 0
        self.denied_send_count = 0
        self.reported_denial_count = 0
        """The denied sends that a receive or a flush has reported."""
        self._decoded_denial_count = 0
        self._taken_denial_count = 0
        self._send_window_bytes = 0
        self.receive_limit_bytes = _MAX_FRAME_BYTES
        self.max_buffered_bytes = _MAX_FRAME_BYTES
        """The size of the unreceived events at which the socket is no longer read."""
        self._stream_bytes = 0
        # The consumed bytes at which the next WINDOW frame is due.
        self._next_window_bytes = math.inf
        self._is_daemon_full = False
        self._has_backlog = False
        # Whether the daemon has more bytes, and no wait for those has begun since the last read.
        self._is_refill_due = False
        self._incomplete_frame = b""
        self._fragments = bytearray()
        # For each input with events: the number of events decoded up to its end, and its size.
        self._batches: deque[tuple[int, int]] = deque()
        self._decoded_count = 0
        self._buffered_bytes = 0

    def handle_bytes(self, data: bytes) -> None:
        """Decodes the next bytes of the stream. A notice or an invalid frame sets `end_error`."""
        self._stream_bytes += len(data)
        data, self.taken_bytes = self._incomplete_frame + data, 0
        queued_count = len(self.events)
        fragment_bytes = len(self._fragments)
        try:
            self._incomplete_frame = data[self._handle_frames(data) :]
        except _codec.DECODE_ERRORS as error:
            self.end_error = ProtocolError(f"the daemon sent an invalid frame: {error}")
        self._is_refill_due = self._has_backlog or bool(self._incomplete_frame)
        if self.is_closing:
            self.events.clear()
        elif len(self.events) > queued_count:
            self._decoded_count += len(self.events) - queued_count
            self._batches.append((self._decoded_count, len(data) + fragment_bytes))
            self._buffered_bytes += len(data) + fragment_bytes

    def take_refill_timeout(self) -> float:
        """Returns how long a receive must outlast its timeout, because the daemon has announced more frames.

        Without that wait, an application that polls would receive only one socket buffer in each interval.
        """
        is_due, self._is_refill_due = self._is_refill_due, False
        return _REFILL_TIMEOUT if is_due else 0

    def is_receive_buffer_full(self) -> bool:
        """Whether the events that the application has not taken reach `max_buffered_bytes`."""
        return self.count_buffered_bytes() >= self.max_buffered_bytes

    def update_window(self, write_frame: Callable[[bytes], bool]) -> None:
        """Passes a WINDOW frame to `write_frame` if one is due. It stays due unless that returns True."""
        if self._stream_bytes >= self._next_window_bytes:
            consumed_bytes = self._stream_bytes - self.count_buffered_bytes()
            if consumed_bytes >= self._next_window_bytes and write_frame(_codec.encode_window(consumed_bytes)):
                self._next_window_bytes = consumed_bytes + _WINDOW_UPDATE_BYTES

    def count_buffered_bytes(self) -> int:
        """Returns the size of the inputs with an event that the application has not taken."""
        taken_count = self._decoded_count - len(self.events)
        while self._batches and self._batches[0][0] <= taken_count:
            # No signal handler can run between these two statements.
            self._buffered_bytes -= self._batches[0][1]
            self._batches.popleft()
        return self._buffered_bytes

    def take_event(self) -> Event:
        event = self.events.popleft()
        if type(event) is Message:
            name_bytes = len(event.sender.name) + len("".join(event.groups))
            self.taken_bytes += _MIN_EVENT_BYTES + name_bytes + len(event.payload)
            if not self._awaits_replay:
                self.last_position = event.position
            return event
        if type(event) is View:
            member_bytes = sum(_MIN_MEMBER_BYTES + len(member.name) for member in (*event.changed, *event.snapshot))
            self.taken_bytes += _MIN_EVENT_BYTES + len(event.group) + member_bytes
        elif isinstance(event, SendDeniedError):
            self._taken_denial_count += 1
            self.reported_denial_count = max(self.reported_denial_count, self._taken_denial_count)
            raise event
        self._apply_event(event)
        return event

    def take_events(self) -> list[Event]:
        if self._taken_denial_count < self._decoded_denial_count:
            return [self.take_event()]
        events = cast("list[Event]", list(self.events))
        self.events.clear()
        if other_indices := [index for index, event in enumerate(events) if type(event) is not Message]:
            # Only the last message of each run can be the cursor.
            for index in sorted({*other_indices, *(index - 1 for index in other_indices if index)}):
                self._apply_event(events[index])
        if events and type(events[-1]) is Message:
            self._apply_event(events[-1])
        return events

    def begin_replay(self, start_cursor: Cursor | None) -> None:
        self.start_cursor, self.last_position, self._awaits_replay = start_cursor, None, True

    def get_last_cursor(self) -> Cursor | None:
        return self.start_cursor if self.last_position is None else Cursor(self.generation, self.last_position)

    def require_capabilities(self, capabilities: int) -> None:
        if self.capabilities & capabilities != capabilities:
            raise ValueError("the daemon has no subscriptions and no resumption; upgrade it to 0.3.0")

    def take_unreported_denials(self) -> bool:
        has_denial = self.denied_send_count > self.reported_denial_count
        self.reported_denial_count = max(self.reported_denial_count, self.denied_send_count)
        return has_denial

    def check_denials(self, reported_count: int) -> None:
        """Raises `SendDeniedError` if the daemon has denied more than `reported_count` sends."""
        if self.denied_send_count > reported_count:
            self.reported_denial_count = max(self.reported_denial_count, self.denied_send_count)
            raise SendDeniedError

    def get_refusal(self, frame: bytes) -> Refusal | None:
        """Returns why the request in `frame` must not be written now."""
        if self._is_daemon_full and frame[LENGTH_BYTES] == _codec.SEND:
            return Refusal.DAEMON_BUFFER_FULL
        if self.sent_bytes - self.confirmed_bytes >= self._send_window_bytes:
            return Refusal.SEND_WINDOW_FULL
        return None

    def handle_written_frame(self, frame: bytes) -> None:
        """Counts a frame whose last byte is in the socket."""
        if (frame_type := frame[LENGTH_BYTES]) in _codec.REQUEST_TYPES:
            self.sent_bytes += get_cost_bytes(frame)
            self.request_count += 1
            if frame_type in (_codec.JOIN, _codec.SUBSCRIBE, _codec.RESUBSCRIBE):
                self.has_joined = True

    def _handle_frames(self, data: bytes) -> int:
        """Handles the complete frames of `data`, and returns their total size."""
        offset = 0
        while offset + HEADER.size <= len(data) and self.end_error is None:
            length, frame_type = HEADER.unpack_from(data, offset)
            if not 1 <= length <= _MAX_FRAME_BYTES:
                raise ValueError(f"length is {length}, expected 1 to {_MAX_FRAME_BYTES}")
            if offset + LENGTH_BYTES + length > len(data):
                break
            if self._fragments and frame_type not in (_codec.FRAGMENT, _codec.CREDIT, _codec.BACKLOG, _codec.NOTICE):
                raise ValueError(f"frame type {frame_type:#04x} is between fragments")
            offset = self._handle_frame(data, offset)
        return offset

    def _handle_frame(self, data: bytes, offset: int) -> int:
        """Handles the complete frame at `offset`, or a run of messages. Returns the offset of the next frame."""
        length, frame_type = HEADER.unpack_from(data, offset)
        if frame_type in (_codec.MESSAGE, _codec.REPLAYED) and self.member is not None:
            messages: list[Message] = []
            try:
                end = _codec.decode_messages(data, offset, self.generation, messages)
            finally:
                self.events.extend(messages)
            if end == offset:
                raise ValueError(f"length {length} is too short for a message")
            return end
        end = offset + LENGTH_BYTES + int(length)
        body = data[offset + HEADER.size : end]
        if self.member is None:
            self._handle_handshake(frame_type, body)
        elif frame_type == _codec.CREDIT:
            self.confirmed_bytes, self._is_daemon_full = _CREDIT_FIELDS.unpack_from(body)
            if len(body) > _CREDIT_FIELDS.size:
                (self.denied_send_count,) = _COUNT_FIELD.unpack(body[_CREDIT_FIELDS.size :])
        elif frame_type == _codec.SEND_DENIED:
            self.events.append(SendDeniedError(body[_COUNT_FIELD.size :].decode(), _COUNT_FIELD.unpack_from(body)[0]))
            self._decoded_denial_count += 1
        elif frame_type == _codec.LEASE_DENIED:
            denial = LeaseDenial(body[_LEASE_DENIAL_FIELDS.size :].decode())
            denial.send_index, denial.max_lease_ms = _LEASE_DENIAL_FIELDS.unpack_from(body)
            self.events.append(denial)
            self._decoded_denial_count += 1
        elif frame_type == _codec.VIEW:
            self.events.append(_codec.decode_view(body))
        elif frame_type == _codec.FRAGMENT:
            self._handle_fragment(body)
        elif frame_type == _codec.BACKLOG:
            self._has_backlog = body[0] != 0
        elif frame_type == _codec.JOIN_REFUSED:
            self.events.append(_codec.decode_join_refused(body))
        elif frame_type == _codec.TAIL_MARKER:
            self.events.append(TailMarker())
        elif _codec.SUBSCRIPTION <= frame_type <= _codec.HISTORY_UNAVAILABLE:
            self.events.append(_codec.decode_subscription_event(frame_type, body, self.generation))
            self.has_progress |= frame_type == _codec.PROGRESS
        elif frame_type == _codec.OUTCOME:
            self.outcome = Outcome(*_codec.ID_PAIR.unpack(body)) if body else Outcome()
        elif frame_type == _codec.NOTICE:
            self.end_error = DisconnectedError(NoticeReason(body[0]))
        else:
            raise ValueError(f"frame type {frame_type:#04x} is unexpected")
        return end

    def _handle_handshake(self, frame_type: int, body: bytes) -> None:
        if frame_type == _codec.WELCOME:
            fields = _WELCOME_FIELDS.unpack_from(body)
            connection_id, self._send_window_bytes, self.receive_limit_bytes, silence_timeout_ms = fields
            self.silence_timeout = silence_timeout_ms / 1000
            name, offset = _codec.decode_name(body, _WELCOME_FIELDS.size)
            if offset < len(body):
                self.capabilities, self.generation = _GRANT_FIELDS.unpack_from(body, offset)
            self.max_buffered_bytes = self.receive_limit_bytes
            if self.capabilities & _codec.RECEIVE_WINDOW_CAPABILITY:
                self.max_buffered_bytes = 2 * self.receive_limit_bytes + _WINDOW_BUFFER_BYTES
                self._next_window_bytes = _WINDOW_UPDATE_BYTES
                self._stream_bytes -= HEADER.size + len(body)
            self.member = Member(connection_id, name)
            self.members.start_connection(self.member)
        elif frame_type == _codec.REJECT:
            self.end_error = RejectedError(RejectReason(body[0]), body[1:].decode())
        else:
            raise ValueError(f"frame type {frame_type:#04x} is neither WELCOME nor REJECT")

    def _handle_fragment(self, body: bytes) -> None:
        self._fragments += body
        if len(self._fragments) < HEADER.size:
            return
        length, frame_type = HEADER.unpack_from(self._fragments)
        missing_bytes = LENGTH_BYTES + length - len(self._fragments)
        if missing_bytes < 0 or frame_type not in (_codec.MESSAGE, _codec.REPLAYED, _codec.VIEW):
            raise ValueError(f"the fragments do not form one event of type {frame_type:#04x} and length {length}")
        if missing_bytes == 0:
            frame, self._fragments = bytes(self._fragments), bytearray()
            self._handle_frame(frame, 0)

    def _apply_event(self, event: Event) -> None:
        """`Subscribed` is no cursor, because it can precede the report of a gap."""
        if type(event) is View and self.tracks_views:
            self.members.apply_event(event)
        self._awaits_replay &= type(event) is not Progress
        if isinstance(event, Message | View | Progress) and not self._awaits_replay:
            self.last_position = event.cursor.position
