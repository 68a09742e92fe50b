"""A client's unconfirmed sends, across its connections. It does no I/O."""

from collections import deque
from typing import TypeAlias

from . import _codec
from ._session import Outcome, Session

# A send's frame, and as the connection that has accepted it has counted them, its request index and the total request
# cost after it. The garbage collector skips a plain tuple, unlike a named one.
_Entry: TypeAlias = tuple[bytes, int, int]


class SendLog:
    """The send window bounds its size. The Rust library has the same rules in `send_log.rs`."""

    def __init__(self, keeps_frames: bool) -> None:
        self._keeps_frames = keeps_frames
        self.next_send_id = 0
        # With the current connection, or with the predecessor.
        self._submitted: deque[_Entry] = deque()
        self.unsent_frames: deque[bytes] = deque()
        """The later sends, which have to be resent."""
        self.predecessor_frame: bytes | None = None
        """Names the connection whose outcome is awaited."""
        self._reported_denial_count = 0

    def is_empty(self) -> bool:
        return not self._submitted and not self.unsent_frames

    def record_send(self, frame: bytes, session: Session) -> int:
        """Returns the id of the send that `session` has just completely written. It is idempotent.

        Nothing may wait to be resent.
        """
        if self._submitted and self._submitted[-1][1] == session.request_count - 1:
            return self.next_send_id - 1
        if self._submitted and self._submitted[0][2] <= session.confirmed_bytes:
            self.discard_confirmed_sends(session)
        entry = (frame if self._keeps_frames else b"", session.request_count - 1, session.sent_bytes)
        # No signal handler can run between these two statements.
        self.next_send_id += 1
        self._submitted.append(entry)
        return self.next_send_id - 1

    def record_resend(self, request_index: int, end_bytes: int) -> None:
        """Precedes the write of the first of `unsent_frames`, so that the outcome decides after an exception in it."""
        entry = (self.unsent_frames[0], request_index, end_bytes)
        # No signal handler can run between these two statements.
        del self.unsent_frames[0]
        self._submitted.append(entry)

    def cancel_resend(self) -> None:
        """Reverts `record_resend`, because the socket has taken no byte."""
        frame = self._submitted[-1][0]
        # No signal handler can run between these two statements.
        del self._submitted[-1]
        self.unsent_frames.appendleft(frame)

    def discard_confirmed_sends(self, session: Session) -> None:
        submitted = self._submitted
        while submitted and submitted[0][2] <= session.confirmed_bytes and self.predecessor_frame is None:
            submitted.popleft()

    def handle_end(self, session: Session) -> range:
        """Returns the ids of the sends with an unknown outcome, which is none with `keeps_frames`. It is idempotent."""
        self.discard_confirmed_sends(session)
        if not self._keeps_frames:
            return range(self.next_send_id - len(self._submitted), self.next_send_id)
        if self._submitted and self.predecessor_frame is None and session.member is not None:
            self._reported_denial_count = session.reported_denial_count
            self.predecessor_frame = _codec.encode_predecessor(session.generation, session.member.connection_id)
        return range(self.next_send_id, self.next_send_id)

    def start_connection(self) -> None:
        if not self._keeps_frames:
            self._submitted.clear()

    def preview_outcome(self, outcome: Outcome) -> tuple[range | None, bool]:
        """Returns the ids of the sends that are given up, and whether the predecessor has an unreported denial."""
        if outcome.request_count is None:
            return range(self.next_send_id - len(self._submitted) - len(self.unsent_frames), self.next_send_id), False
        return None, outcome.denied_send_count > self._reported_denial_count

    def handle_outcome(self, outcome: Outcome) -> None:
        frames = deque[bytes]()
        if (request_count := outcome.request_count) is not None:
            frames.extend(frame for frame, request_index, _ in self._submitted if request_index >= request_count)
            frames.extend(self.unsent_frames)
        self._submitted, self.unsent_frames, self.predecessor_frame = deque(), frames, None
