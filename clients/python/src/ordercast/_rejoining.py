"""One connection of a reconnecting client, which writes what the client repeats before any new request."""

from . import _codec
from ._calls import Calls
from ._channel import Channel
from ._errors import ReceiveBufferFullError
from ._memberships import Memberships
from ._resumption import Resumption
from ._send_log import SendLog
from ._session import get_cost_bytes


class RejoiningChannel(Channel):
    """A send follows the joins that were made before it, and with `resumption`, the resent messages."""

    def __init__(self, calls: Calls, memberships: Memberships, sends: SendLog, resumption: Resumption | None) -> None:
        super().__init__(calls)
        self._session.tracks_views = False
        self._memberships, self._sends, self._resumption = memberships, sends, resumption
        self.has_unsent_change = False
        """Whether this connection has ended before it accepted a join or leave, which no flush can then confirm."""

    def try_request(self, frame: bytes) -> bool:
        is_request = frame[_codec.LENGTH_BYTES] != _codec.PREDECESSOR
        return (not is_request or self._session.get_refusal(frame) is None) and self._write_frame(frame)

    def _try_resend(self, frame: bytes) -> bool:
        end_bytes = self._session.sent_bytes + get_cost_bytes(frame)
        self._sends.record_resend(self._session.request_count, end_bytes)
        if not self.try_request(frame):
            self._sends.cancel_resend()
            return False
        self._last_send_bytes = end_bytes
        return True

    def write_pending_requests(self, is_before_request: bool = False) -> bytes | None:
        """Returns the first frame that is due but was refused."""
        call = self._calls.current
        # After the end of this connection, the pending requests can belong to its successor.
        while not self._is_write_closed and (frame := self._get_due_frame(is_before_request)) is not None:
            recovery, call.recovery = call.recovery, call.recovery or self._abort_connection
            if frame[_codec.LENGTH_BYTES] == _codec.SEND:
                is_written = not self._unwritten and self._try_resend(frame)
            elif is_written := self.try_request(frame):
                self._record_due_frame(frame)
            call.recovery = recovery
            if not is_written:
                return frame
        return None

    def _get_due_frame(self, is_before_request: bool) -> bytes | None:
        memberships, sends, resumption = self._memberships, self._sends, self._resumption
        if resumption is None:
            is_due = memberships.is_join_due(is_before_request)
            return _codec.encode_change(memberships.pending_joins[0], is_join=True) if is_due else None
        if resumption.opening_frames:
            return resumption.opening_frames[0]
        if sends.predecessor_frame is not None:
            return None
        send_id = sends.next_send_id - len(sends.unsent_frames)
        if resumption.changes and resumption.changes[0].send_id <= send_id:
            return resumption.changes[0].frame
        is_held = resumption.is_awaiting_cursor(send_id, self._session)
        return sends.unsent_frames[0] if sends.unsent_frames and not is_held else None

    def _record_due_frame(self, frame: bytes) -> None:
        if self._resumption is None:
            self._memberships.record_join(self._memberships.pending_joins.popleft())
        elif self._resumption.opening_frames:
            self._resumption.opening_frames.popleft()
        else:
            self._resumption.changes.popleft()

    def _wake_waiters(self) -> None:
        self._calls.wake_waiters()

    def _write_backlog(self) -> bytes | None:
        if self.has_unsent_change:
            raise self._get_request_error()
        resumption = self._resumption
        has_changes = resumption is not None and (resumption.opening_frames or resumption.changes)
        if not (self._memberships.pending_joins or has_changes or self._sends.unsent_frames):
            return None
        frame = self.write_pending_requests(is_before_request=True)
        if self._is_write_closed:
            raise self._get_request_error()
        if frame is None and self._memberships.pending_joins:
            raise ReceiveBufferFullError(
                "the views of the repeated joins exceed receive_limit_bytes; receive them first"
            )
        return frame
