"""The library's exceptions. An invalid argument raises `ValueError`, and an expired timeout `TimeoutError`."""

from ._events import NoticeReason, Refusal, RejectReason


class OrdercastError(Exception):
    """The base class of the library's exceptions."""


class ConnectError(OrdercastError):
    """No daemon accepts connections at the socket path. `__cause__` is the `OSError`."""


class RejectedError(OrdercastError):
    """The daemon did not accept the connection."""

    def __init__(self, reason: RejectReason, message: str) -> None:
        super().__init__(reason, message)
        self.reason = reason
        self.message = message

    def __str__(self) -> str:
        return f"the daemon rejected the connection with {self.reason.name}: {self.message!r}"


class RefusedError(OrdercastError):
    """The request was not sent. A retry cannot reorder messages."""

    def __init__(self, reason: Refusal) -> None:
        super().__init__(reason)
        self.reason = reason

    def __str__(self) -> str:
        return f"the request was refused with {self.reason.name}"


class SendDeniedError(OrdercastError):
    """The daemon's access rules do not allow an accepted message, so it reaches nobody. The connection stays usable.

    `receive` raises it for each message, with the `group` and the number of accepted messages before it. `flush` raises
    it once for the denials that no call has reported, and both are then `None`. So does a reconnecting connection's
    `receive` for those that the end of a connection has discarded.
    """

    def __init__(self, group: str | None = None, send_index: int | None = None) -> None:
        super().__init__(group, send_index)
        self.group = group
        self.send_index = send_index

    def __str__(self) -> str:
        subject = "some of the accepted sends" if self.group is None else f"a send to {self.group!r}"
        return f"the daemon's access rules do not allow {subject}"


class LeaseDenial(SendDeniedError):
    """The denial of a lease above `max_lease_ms`, which the application receives as a `ValueError`."""

    max_lease_ms: int


class OutcomeUnknownError(OrdercastError):
    """Replaces the event `OutcomeUnknown`. The call's own request was not sent, and the connection stays usable."""

    def __init__(self, unknown_sends: range) -> None:
        super().__init__(unknown_sends)
        self.unknown_sends = unknown_sends

    def __str__(self) -> str:
        return f"the outcome of the sends with the ids {self.unknown_sends} is unknown, and a prefix is delivered"


class ReceiveBufferFullError(OrdercastError):
    """The call cannot wait until some events are received. No event is lost, and a request was not sent."""


class ClosingError(OrdercastError):
    """The request was not sent, because the connection is ending. Receive until the `ConnectionEndedError`."""


class NotConnectedError(OrdercastError):
    """A reconnecting connection has no open connection. A request was not sent. Receive until `Connected`."""


class ConnectionEndedError(OrdercastError):
    """The connection has ended. The outcome of each request after the last completed flush is unknown."""


class DisconnectedError(ConnectionEndedError):
    """The daemon ended the connection with a notice. The events before it have no gap."""

    def __init__(self, reason: NoticeReason) -> None:
        super().__init__(reason)
        self.reason = reason

    def __str__(self) -> str:
        return f"the daemon ended the connection with {self.reason.name}"


class DaemonLostError(ConnectionEndedError):
    """The daemon crashed: its socket closed without a notice."""


class DaemonSilentError(ConnectionEndedError):
    """The daemon is paused or stuck: it sent nothing, not even a heartbeat, for its silence timeout."""


class ProtocolError(ConnectionEndedError):
    """The daemon sent an invalid frame."""


class InheritedConnectionError(ConnectionEndedError):
    """This process inherited the connection through `fork`. The call had no effect, and the parent can continue."""


class ClosedError(ConnectionEndedError):
    """This process closed the connection."""
