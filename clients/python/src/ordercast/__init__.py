"""Client library for Ordercast: ordered, reliable group messaging.

`connect` returns a blocking `Connection`, and `connect_async` an `AsyncConnection`. Neither ever reconnects.
`ReconnectingConnection` and `AsyncReconnectingConnection` do, report what was missed, and take part in elections.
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
    NotConnectedError,
    OrdercastError,
    ProtocolError,
    ReceiveBufferFullError,
    RefusedError,
    RejectedError,
    SendDeniedError,
)
from ._events import (
    Connected,
    ConnectFailed,
    ConnectionLost,
    Deposed,
    Elected,
    Event,
    JoinRefusal,
    JoinRefused,
    Member,
    Message,
    NoticeReason,
    ReconnectingEvent,
    Refusal,
    RejectReason,
    Service,
    TailMarker,
    View,
    ViewCause,
)
from ._mixins import DEFAULT_CLOSE_TIMEOUT
from ._reconnecting import AsyncReconnectingConnection, ReconnectingConnection
from ._reconnector import DEFAULT_LEASE

__all__ = [
    "DAEMON_GROUP",
    "DEFAULT_CLOSE_TIMEOUT",
    "DEFAULT_LEASE",
    "MAX_CLIENT_NAME_BYTES",
    "MAX_GROUPS_PER_SEND",
    "MAX_GROUP_NAME_BYTES",
    "MAX_PAYLOAD_BYTES",
    "AsyncConnection",
    "AsyncReconnectingConnection",
    "ClosedError",
    "ClosingError",
    "ConnectError",
    "ConnectFailed",
    "Connected",
    "Connection",
    "ConnectionEndedError",
    "ConnectionLost",
    "DaemonLostError",
    "DaemonSilentError",
    "Deposed",
    "DisconnectedError",
    "Elected",
    "Event",
    "InheritedConnectionError",
    "JoinRefusal",
    "JoinRefused",
    "Member",
    "Message",
    "NotConnectedError",
    "NoticeReason",
    "OrdercastError",
    "ProtocolError",
    "ReceiveBufferFullError",
    "ReconnectingConnection",
    "ReconnectingEvent",
    "Refusal",
    "RefusedError",
    "RejectReason",
    "RejectedError",
    "SendDeniedError",
    "Service",
    "TailMarker",
    "View",
    "ViewCause",
    "connect",
    "connect_async",
    "get_default_socket_path",
]
