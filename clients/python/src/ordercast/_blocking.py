"""The blocking connection."""

from collections.abc import Iterable

from . import _codec
from ._channel import Channel, Operation, Payload, SocketPath
from ._events import Cursor, Event, Member, Prefix, Service, Target
from ._mixins import BlockingMixin
from ._schedulers import ThreadScheduler


class Connection(Channel, BlockingMixin[Event]):
    """A blocking connection, which `connect` returns. Several threads can use it at once.

    Timeouts are in seconds, and `None` waits without a limit. Iteration yields events until it raises a
    `ConnectionEndedError`.
    """

    def __init__(self) -> None:
        self._scheduler = ThreadScheduler()
        super().__init__(self._scheduler)
        self._lock = self._scheduler.lock

    def send(
        self,
        groups: str | Iterable[str],
        payload: Payload,
        *,
        service: Service = Service.AGREED,
        timeout: float | None = 0,
    ) -> None:
        """Sends one message to groups and direct addresses. Once this returns, the local daemon has it.

        Raises `RefusedError` if the daemon's buffer or the send window is still full after `timeout`.
        """
        self._run_operation(self._submit_message(groups, payload, service, timeout))

    def join(self, group: str, *, timeout: float | None = None) -> None:
        """Requests to join `group`. A `View` or a `JoinRefused` follows, unless the connection is already a member."""
        self._run_operation(self._submit_request(_codec.encode_group_request(_codec.JOIN, group), timeout))

    def leave(self, group: str, *, timeout: float | None = None) -> None:
        """Requests to leave `group`. A `View` follows if the connection is a member."""
        self._run_operation(self._submit_request(_codec.encode_group_request(_codec.LEAVE, group), timeout))

    def subscribe(
        self, targets: Target | Iterable[Target], *, after: Cursor | str | None = None, timeout: float | None = None
    ) -> None:
        """Joins the groups among `targets`, and subscribes to each `Prefix`.

        `after` is a cursor, its text or `OLDEST`. The messages since then precede the live events, and have
        `is_replayed`. If some are missing, `HistoryUnavailable` follows. Such a call must precede every other join.
        """
        self._run_operation(self._submit_subscription(targets, after, timeout))

    def unsubscribe(self, prefix: Prefix, *, timeout: float | None = None) -> None:
        """Requests the end of a subscription. `Unsubscribed` follows if the connection has it."""
        self._run_operation(self._submit_request(_codec.encode_change(prefix, is_join=False), timeout))

    def flush(self, timeout: float | None = None) -> None:
        """Waits until every earlier request has a position, or raises `TimeoutError`. It keeps arriving events."""
        self._run_operation(self._flush(timeout))

    def receive(self, timeout: float | None = None) -> Event:
        """Returns the next event. Raises `TimeoutError`, or a `ConnectionEndedError` after the last event."""
        self._socket.require_owner()
        return self._scheduler.run_operation(self._receive_events(self._session.take_event, timeout))

    def receive_batch(self, timeout: float | None = None) -> list[Event]:
        """Like `receive`, but returns all decoded events: at least one."""
        self._socket.require_owner()
        return self._scheduler.run_operation(self._receive_events(self._session.take_events, timeout))

    def get_members(self, group: str) -> list[Member] | None:
        """Returns the members of `group` by connection id, as of the last received event. A non-member gets `None`."""
        self._socket.require_owner()
        with self._lock:
            return self._session.members.get_members(group)

    def _wait_for_close(self, timeout: float | None) -> None:
        if not self._socket.is_inherited():
            self._scheduler.run_operation(self._confirm_last_sends(timeout))

    def _disconnect(self) -> None:
        if self._socket.is_inherited():
            # A thread of the parent may have held the lock, and its wake-up descriptor is shared.
            self._socket.close()
            return
        with self._lock:
            super()._disconnect()

    def _run_operation(self, operation: Operation) -> None:
        self._socket.require_owner()
        self._scheduler.run_operation(operation)


def connect(
    socket_path: SocketPath | None = None,
    *,
    name: str | None = None,
    receive_own_messages: bool = True,
    receive_limit_bytes: int | None = None,
    timeout: float | None = 10,
) -> Connection:
    """Connects to the daemon at `socket_path`, by default `get_default_socket_path()`.

    The daemon chooses `name` and `receive_limit_bytes` if they are `None`.
    Raises `ConnectError`, `RejectedError` or `TimeoutError`.
    """
    hello = _codec.encode_hello(name, receive_own_messages, receive_limit_bytes)
    connection = Connection()
    try:
        connection._run_operation(connection._connect(socket_path, hello, timeout))
    except BaseException:
        connection._disconnect()
        raise
    return connection
