"""The events of a connection, and the protocol's enumerations."""

import re
import zlib
from dataclasses import dataclass
from enum import Enum
from typing import Final, Literal, NamedTuple, TypeAlias


class Service(Enum):
    """The delivery guarantee of a message."""

    AGREED = 0
    """Delivered in the one agreed order."""
    SAFE = 1
    """Delivered in the agreed order, and only after every active daemon holds the payload."""


class ViewCause(Enum):
    """What happened to the `changed` members of a `View`."""

    JOIN = 0
    LEAVE = 1
    DISCONNECT = 2
    SLOW_READER = 3
    DAEMON_STOPPED = 4
    DAEMON_FAILED = 5
    SUSPENDED = 6
    RESUMED = 7

    @property
    def is_removal(self) -> bool:
        """Whether the changed members are no longer in the group."""
        return self not in (ViewCause.JOIN, ViewCause.SUSPENDED, ViewCause.RESUMED)


class NoticeReason(Enum):
    """Why the daemon ended a connection."""

    SLOW_READER = 0
    PROTOCOL_VIOLATION = 1
    DAEMON_STOPPED = 2
    DAEMON_REMOVED = 3
    NO_QUORUM = 4


class RejectReason(Enum):
    """Why the daemon did not accept a connection."""

    UNSUPPORTED_VERSION = 0
    INVALID_HANDSHAKE = 1
    INVALID_NAME = 2
    NAME_IN_USE = 3
    NAME_NOT_RELEASED = 4
    CLIENT_LIMIT = 5
    RESOURCE_LIMIT = 6
    STOPPING = 7


class JoinRefusal(Enum):
    """Why the daemon refused a join."""

    MEMBERSHIP_LIMIT = 0
    INVALID_GROUP_NAME = 1
    ACCESS_DENIED = 2


class Refusal(Enum):
    """Why the library refused a request."""

    DAEMON_BUFFER_FULL = 0
    SEND_WINDOW_FULL = 1
    RECONNECTING = 2
    """Only with `resume`: the next connection to the daemon is not ready."""


class HistoryGap(Enum):
    """Why the cluster cannot replay every message after a cursor."""

    EXPIRED = 0
    """The messages are older than the history's limits of time or memory."""
    LOST = 1
    """Every replica that held some of them has failed."""
    OTHER_GENERATION = 2
    """The cursor is from another cluster, or from before a restart of this one."""
    FUTURE_POSITION = 3
    """The generation has not reached the cursor's position."""


class Cursor(NamedTuple):
    """A point in the agreed order, which stays unambiguous after a restart of the cluster. `str` gives its text."""

    generation: int
    position: int

    def __str__(self) -> str:
        return f"{self.generation:016x}-{self.position}"

    @classmethod
    def parse(cls, text: str) -> "Cursor":
        """Ignores whitespace around the text, such as the line ending of a file."""
        match = re.fullmatch(r"([0-9a-f]{16})-(0|[1-9][0-9]{0,19})", text.strip())
        if match is None or int(match[2]) >= 1 << 64:
            expected = "16 lower-case hexadecimal digits, '-' and a position, as in 000000000000b791-42"
            raise ValueError(f"{text!r} is not a cursor, expected {expected}")
        return cls(int(match[1], 16), int(match[2]))


@dataclass(frozen=True)
class Prefix:
    """The groups whose names start with `prefix`, and have a CRC-32 that is `shard_index` modulo `shard_count`."""

    prefix: str
    shard_index: int = 0
    shard_count: int = 1

    def matches_group(self, group: str) -> bool:
        """No prefix matches `$daemons` or a direct address."""
        is_match = group.startswith(self.prefix) and not group.startswith("@") and group != "$daemons"
        return is_match and zlib.crc32(group.encode()) % self.shard_count == self.shard_index


OLDEST: Final = "oldest"
"""As the `after` of `subscribe`, selects all messages that the history still has."""

Target: TypeAlias = str | Prefix
Start: TypeAlias = Cursor | Literal["oldest"] | None


class Member(NamedTuple):
    """A connection, as other clients see it."""

    connection_id: int
    """Unique across connections, daemons and restarts."""
    name: str
    """`CLIENT_NAME@DAEMON_NAME`."""
    is_suspended: bool = False

    @property
    def direct_address(self) -> str:
        """The destination that addresses only this connection."""
        return f"@{self.connection_id:016x}@{self.name.partition('@')[2]}"


class _MessageFields(NamedTuple):
    position: int
    """The index in the agreed order. Positions increase, but are not consecutive."""
    sender: Member
    service: Service
    groups: tuple[str, ...]
    """All destinations of the message, whether or not this connection has joined them."""
    payload: bytes


class Message(_MessageFields):
    """A delivered message. `generation` and `is_replayed` are attributes, and not among the tuple's five fields."""

    generation = 0
    is_replayed = False
    """Whether it comes from the history."""

    def __setattr__(self, name: str, value: object) -> None:
        raise AttributeError(f"cannot set {name!r}, because a Message is immutable")

    @property
    def cursor(self) -> Cursor:
        return Cursor(self.generation, self.position)


class View(NamedTuple):
    """A change of one group's membership. `(generation, position)` identifies it."""

    position: int
    generation: int
    cause: ViewCause
    group: str
    changed: tuple[Member, ...]
    snapshot: tuple[Member, ...]
    """In this connection's own join view, every member. Otherwise empty."""

    @property
    def cursor(self) -> Cursor:
        return Cursor(self.generation, self.position)


class JoinRefused(NamedTuple):
    """A join that had no effect. It has no position, and the connection stays usable."""

    group: str
    reason: JoinRefusal


# An empty named tuple would be false.
@dataclass(frozen=True)
class TailMarker:
    """The gap-free events have ended, because the generation is lost. Only safe messages and the notice follow."""


@dataclass(frozen=True)
class Subscribed:
    """The connection gets the messages of `prefix` after `position`."""

    position: int
    prefix: Prefix


@dataclass(frozen=True)
class Unsubscribed:
    """The connection gets no message of `prefix` after `position`."""

    position: int
    prefix: Prefix


class SubscriptionRefused(NamedTuple):
    """A subscription to `prefix` had no effect."""

    prefix: Prefix
    reason: JoinRefusal


class Progress(NamedTuple):
    """The connection has had every event up to `cursor`. This ends a replay, and advances the cursor of idle groups."""

    cursor: Cursor
    is_replaying: bool


class HistoryUnavailable(NamedTuple):
    """The replay has ended, and messages can be missing from here. The live events follow."""

    reason: HistoryGap


SubscriptionEvent: TypeAlias = Subscribed | Unsubscribed | SubscriptionRefused | Progress | HistoryUnavailable
Event: TypeAlias = Message | View | JoinRefused | TailMarker | SubscriptionEvent


class Connected(NamedTuple):
    """A reconnecting connection has a new connection. Each group starts again with the connection's own join view."""

    member: Member


class ConnectionLost(NamedTuple):
    """The connection has ended. The application misses each group's events from here until its next own join view.

    With `resume`, it misses only views and direct messages, and `unknown_sends` is empty.
    """

    cause: Exception
    unknown_sends: range
    """The ids of the sends with an unknown outcome. A prefix of them is delivered. Every earlier send is ordered."""


class OutcomeUnknown(NamedTuple):
    """The cluster does not remember which sends of an earlier connection it has ordered, so they are not resent."""

    unknown_sends: range
    """Their ids. A prefix of them is delivered."""


class ConnectFailed(NamedTuple):
    """An attempt to connect failed, for another reason than the previous attempt. The attempts continue."""

    cause: Exception


# As named tuples, `Elected` and `Deposed` would compare equal.
@dataclass(frozen=True)
class Elected:
    """This connection leads `election`. `token` exceeds the fencing token of every earlier term."""

    election: str
    token: int


@dataclass(frozen=True)
class Deposed:
    """The term with `token` has ended."""

    election: str
    token: int


ReconnectingEvent: TypeAlias = Event | Connected | ConnectionLost | OutcomeUnknown | ConnectFailed | Elected | Deposed
