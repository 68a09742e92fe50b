"""What a resuming connection repeats on its next connection: one subscription, and the leaves. It does no I/O."""

import os
from collections import deque
from typing import Final, NamedTuple

from . import _codec
from ._election import GROUP_SUFFIX
from ._errors import RefusedError
from ._events import Cursor, Message, Refusal, Start, Target
from ._memberships import Memberships
from ._send_log import SendLog
from ._session import Session

_MAX_CHANGE_COUNT: Final = 1 << 17
_MAX_FORMER_ID_COUNT: Final = 1024


class Change(NamedTuple):
    """A join or leave that precedes the send `send_id`."""

    send_id: int
    frame: bytes


class _Leave(NamedTuple):
    """A leave that precedes the send `send_id`."""

    send_id: int
    leave_id: bytes
    """It is random, because the cluster has the leaves of all clients in one table."""


def _is_election(target: Target) -> bool:
    return isinstance(target, str) and target.endswith(GROUP_SUFFIX)


class Resumption:
    """The Rust library has the same rules in `resumption.rs`."""

    def __init__(self) -> None:
        self.start: Start = None
        """Where the next connection's messages begin."""
        self.opening_frames: deque[bytes] = deque()
        """The first frames of the current connection that it has yet to accept."""
        self.changes: deque[Change] = deque()
        """The changes that it has yet to accept."""
        # Whether it has subscribed, so that it gets a cursor even while its groups are idle.
        self._is_subscribed = False
        # The id of the first send after the current connection's subscription, if that starts without a cursor.
        self._first_held_id: int | None = None
        # The leaves without a view. The messages up to that view are still due.
        self._unanswered_leaves: dict[Target, _Leave] = {}
        # Whether the current connection has the capability `left_targets`.
        self._is_tracking_leaves = False
        # An upper bound of the size of the next subscription.
        self._target_bytes = 0
        # The ids of the latest ended connections, if the client does not receive its own messages.
        self._former_ids: deque[int] = deque(maxlen=_MAX_FORMER_ID_COUNT)

    def open_connection(self, session: Session, memberships: Memberships, sends: SendLog) -> None:
        """The past of an election has no use, so it is joined later."""
        elections = list(filter(_is_election, memberships.pending_joins))
        targets = [target for target in memberships.pending_joins if not _is_election(target)]
        memberships.pending_joins.clear()
        for target in targets + elections:
            memberships.record_join(target)
        for target in self._unanswered_leaves:
            memberships.record_left_group(target)
            targets.append(target)
        self._is_tracking_leaves = bool(session.capabilities & _codec.LEFT_TARGETS_CAPABILITY)
        leave_ids = [leave.leave_id for leave in self._unanswered_leaves.values() if self._is_tracking_leaves]
        # They are in the order of their ids.
        leaves = self._unanswered_leaves.items()
        self.changes = deque(Change(leave.send_id, self._encode_change(target, False)) for target, leave in leaves)
        self.changes += (Change(sends.next_send_id, _codec.encode_change(target, True)) for target in elections)
        self._is_subscribed, self.start = bool(targets), self.start if targets else None
        self._first_held_id = 0 if targets and not isinstance(self.start, Cursor) else None
        self.opening_frames = deque([_codec.encode_subscribe(self.start, targets, leave_ids)] if targets else [])
        if sends.predecessor_frame is not None:
            self.opening_frames.append(sends.predecessor_frame)

    def has_targets(self, memberships: Memberships) -> bool:
        """Whether the next connection would join or subscribe, if only to repeat a leave."""
        return bool(memberships.groups or self._unanswered_leaves)

    def handle_end(self, session: Session, memberships: Memberships, receives_own_messages: bool) -> None:
        self.changes.clear()
        self._first_held_id = None
        if not self.has_targets(memberships):
            self.start = None
        elif session.has_progress:
            # A cursor before the first `Progress`, such as a direct message's, precedes the subscription.
            self.start = session.get_last_cursor() or self.start
        if not receives_own_messages and session.member is not None:
            self._former_ids.append(session.member.connection_id)

    def is_awaiting_cursor(self, send_id: int, session: Session) -> bool:
        """Whether that send must wait. Without a cursor, the next connection could miss it and the replies to it."""
        return self._first_held_id is not None and send_id >= self._first_held_id and not session.has_progress

    def is_ignored_message(self, message: Message) -> bool:
        """The daemon omits only the messages of the current connection."""
        return message.is_replayed and message.sender.connection_id in self._former_ids

    def reserve_joins(self, targets: list[Target], memberships: Memberships) -> None:
        """Fails unless `targets` can be added to the next subscription, and to the queue of changes."""
        if len(self.changes) >= _MAX_CHANGE_COUNT:
            raise RefusedError(Refusal.SEND_WINDOW_FULL)
        self._target_bytes += len(_codec.encode_targets(targets))
        if self._target_bytes > _codec.MAX_TARGET_BYTES:
            self._target_bytes = len(_codec.encode_targets({*memberships.groups, *self._unanswered_leaves, *targets}))

    def record_change(self, target: Target, is_join: bool, send_id: int, has_connection: bool) -> None:
        """Records a join of a new target, or a leave of a joined one."""
        if is_join:
            self._unanswered_leaves.pop(target, None)
        elif not _is_election(target) and (has_connection or self.start is not None):
            self._unanswered_leaves[target] = _Leave(send_id, os.urandom(_codec.LEAVE_ID_BYTES))
        if has_connection and is_join and not self._is_subscribed and not _is_election(target):
            self._is_subscribed, self._first_held_id = True, send_id
            self.changes.append(Change(send_id, _codec.encode_subscribe(None, [target])))
        elif has_connection:
            self.changes.append(Change(send_id, self._encode_change(target, is_join)))

    def forget_targets(self) -> None:
        self._first_held_id = None
        self._unanswered_leaves.clear()
        self.changes.clear()

    def handle_removal(self, target: Target) -> None:
        """The connection no longer receives `target`, and has no unanswered join of it."""
        self._unanswered_leaves.pop(target, None)

    def _encode_change(self, target: Target, is_join: bool) -> bytes:
        if self._is_tracking_leaves and (leave := self._unanswered_leaves.get(target)) is not None:
            return _codec.encode_tracked_leave(target, leave.leave_id)
        return _codec.encode_change(target, is_join)
