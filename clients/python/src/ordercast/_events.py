"""The events of a connection, and the protocol's enumerations."""

from dataclasses import dataclass
from enum import Enum
from typing import NamedTuple, TypeAlias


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


class Message(NamedTuple):
    """A delivered message."""

    position: int
    """The index in the agreed order. Positions increase, but are not consecutive."""
    sender: Member
    service: Service
    groups: tuple[str, ...]
    """All destinations of the message, whether or not this connection has joined them."""
    payload: bytes


class View(NamedTuple):
    """A change of one group's membership. `(generation, position)` identifies it."""

    position: int
    generation: int
    cause: ViewCause
    group: str
    changed: tuple[Member, ...]
    snapshot: tuple[Member, ...]
    """In this connection's own join view, every member. Otherwise empty."""


class JoinRefused(NamedTuple):
    """A join that had no effect. It has no position, and the connection stays usable."""

    group: str
    reason: JoinRefusal


# An empty named tuple would be false.
@dataclass(frozen=True)
class TailMarker:
    """The gap-free events have ended, because the generation is lost. Only safe messages and the notice follow."""


Event: TypeAlias = Message | View | JoinRefused | TailMarker


class Connected(NamedTuple):
    """A reconnecting connection has a new connection. Each group starts again with the connection's own join view."""

    member: Member


class ConnectionLost(NamedTuple):
    """The connection has ended. The application misses each group's events from here until its next own join view."""

    cause: Exception
    unknown_sends: range
    """The ids of the sends with an unknown outcome. A prefix of them is delivered. Every earlier send is ordered."""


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


ReconnectingEvent: TypeAlias = Event | Connected | ConnectionLost | ConnectFailed | Elected | Deposed
