"""Client library for Ordercast: ordered, reliable group messaging.

`connect` returns a blocking `Connection`, and `connect_async` an `AsyncConnection`. Neither ever reconnects.
"""

from ._asyncio import AsyncConnection, connect_async
from ._blocking import Connection, connect
from ._channel import get_default_socket_path
from ._codec import DAEMON_GROUP, MAX_CLIENT_NAME_BYTES, MAX_GROUP_NAME_BYTES, MAX_GROUPS_PER_SEND, MAX_PAYLOAD_BYTES
from ._errors import (
    ClosedError,
    ClosingError,
    ConnectError,
    ConnectionEndedError,
    DaemonLostError,
    DaemonSilentError,
    DisconnectedError,
    InheritedConnectionError,
    OrdercastError,
    ProtocolError,
    ReceiveBufferFullError,
    RefusedError,
    RejectedError,
)
from ._events import (
    Event,
    JoinRefusal,
    JoinRefused,
    Member,
    Message,
    NoticeReason,
    Refusal,
    RejectReason,
    Service,
    View,
    ViewCause,
)

__all__ = [
    "DAEMON_GROUP",
    "MAX_CLIENT_NAME_BYTES",
    "MAX_GROUPS_PER_SEND",
    "MAX_GROUP_NAME_BYTES",
    "MAX_PAYLOAD_BYTES",
    "AsyncConnection",
    "ClosedError",
    "ClosingError",
    "ConnectError",
    "Connection",
    "ConnectionEndedError",
    "DaemonLostError",
    "DaemonSilentError",
    "DisconnectedError",
    "Event",
    "InheritedConnectionError",
    "JoinRefusal",
    "JoinRefused",
    "Member",
    "Message",
    "NoticeReason",
    "OrdercastError",
    "ProtocolError",
    "ReceiveBufferFullError",
    "Refusal",
    "RefusedError",
    "RejectReason",
    "RejectedError",
    "Service",
    "View",
    "ViewCause",
    "connect",
    "connect_async",
    "get_default_socket_path",
]
