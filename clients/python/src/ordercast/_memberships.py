"""The groups of a reconnecting connection, and the pace of its repeated joins. It does no I/O."""

from collections import Counter, deque
from typing import Final

from ._events import Event, JoinRefused, Subscribed, SubscriptionRefused, Target, Unsubscribed, View, ViewCause

# Each join's view lists the whole group, so the views of unpaced joins can exceed the receive limit.
_MAX_JOIN_WINDOW: Final = 256
# Each overflow divides the window by 4. Messages can cause one too, so requests fail only after three in a row.
_MIN_UNPACED_JOIN_WINDOW: Final = 16


class Memberships:
    """A prefix counts as a group. The Rust library has the same rules in `memberships.rs`."""

    def __init__(self) -> None:
        self.groups: dict[Target, None] = {}
        # Those of `groups` with a refusal that can belong to the latest join or to an earlier one.
        self._refused_groups: set[Target] = set()
        self.pending_joins: deque[Target] = deque()
        """The groups that the current connection has yet to join."""
        # By group, the written joins whose view or refusal the application has not received.
        self._unanswered_joins: Counter[Target] = Counter()
        # By group, how many of those joins can have repeated an accepted one, so that they get no answer.
        self._repeated_joins: Counter[Target] = Counter()
        # The groups of a repeated leave, until their first own view. An earlier leave's view can answer their join.
        self._left_groups: set[Target] = set()
        self._join_window = _MAX_JOIN_WINDOW
        self._is_rejoining = False

    def start_rejoin(self) -> None:
        self.pending_joins, self._is_rejoining = deque(self.groups), bool(self.groups)
        self._unanswered_joins.clear()
        self._repeated_joins.clear()
        self._refused_groups.clear()
        self._left_groups.clear()

    def is_joined(self, group: Target) -> bool:
        """Whether the application's latest request for `group` is a join that is not known to be refused."""
        return group in self.groups and group not in self._refused_groups

    def record_change(self, group: Target, is_join: bool) -> None:
        """Records a join or leave of the application, which no earlier refusal may undo."""
        self._refused_groups.discard(group)
        if is_join:
            self.groups[group] = None
        else:
            self.groups.pop(group, None)

    def handle_overflow(self) -> None:
        """The daemon has ended the connection as a slow reader."""
        if self._is_rejoining:
            self._join_window = max(self._join_window // 4, 1)

    def is_join_due(self, is_before_request: bool) -> bool:
        """A request need not wait for the application to receive views, unless rejoins keep overflowing."""
        is_unpaced = is_before_request and self._join_window >= _MIN_UNPACED_JOIN_WINDOW
        return bool(self.pending_joins) and (is_unpaced or len(self._unanswered_joins) < self._join_window)

    def record_join(self, group: Target) -> None:
        """Records a join that the current connection has written, or has failed to write because it has ended."""
        if group in self._refused_groups:
            self._repeated_joins[group] += 1
        self._unanswered_joins[group] += 1

    def record_left_group(self, group: Target) -> None:
        """Like `record_join`, for a group that the current connection has only for the messages before its leave."""
        self._left_groups.add(group)
        self.record_join(group)

    def is_superseded_view(self, event: Event) -> bool:
        """Whether `event` is an own join view that a leave and another join follow. Call it after `handle_event`."""
        if type(event) is not View or not event.snapshot:
            return False
        return self._unanswered_joins[event.group] > self._repeated_joins[event.group]

    def handle_event(self, event: Event, own_id: int) -> tuple[Target, bool] | None:
        """Returns a group that the connection has left or was refused, and of which it has no unanswered join.

        The flag is set if it has ceased to be one of `groups`, because its latest join was refused.
        """
        group: Target
        match event:
            case View(group=group, snapshot=[_, *_]) | Subscribed(prefix=group):
                self._left_groups.discard(group)
                self._record_answer(group)
                return None
            case JoinRefused(group=group) | SubscriptionRefused(prefix=group):
                self._record_answer(group)
                if group in self.groups:
                    self._refused_groups.add(group)
            # A refusal can overtake the views of an earlier join and leave.
            case View(group=group, cause=ViewCause.LEAVE) if any(
                each.connection_id == own_id for each in event.changed
            ):
                self._record_leave(group)
            case Unsubscribed(prefix=group):
                self._record_leave(group)
            case _:
                return None
        if group in self._unanswered_joins:
            return None
        if is_refused := group in self._refused_groups:
            self.record_change(group, is_join=False)
        return group, is_refused

    def _record_leave(self, group: Target) -> None:
        if group in self._left_groups:
            self._left_groups.remove(group)
            self._record_answer(group)

    def _record_answer(self, group: Target) -> None:
        self._unanswered_joins[group] -= 1
        if self._unanswered_joins[group] <= 0:
            del self._unanswered_joins[group], self._repeated_joins[group]
        if not self._unanswered_joins and not self.pending_joins:
            self._join_window, self._is_rejoining = _MAX_JOIN_WINDOW, False
