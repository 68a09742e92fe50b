"""The blocking and the asyncio connection that reconnect, report each gap, and take part in leader elections."""

import asyncio
from collections.abc import Callable, Generator, Iterable
from typing import TypeVar

from . import _codec
from ._calls import Calls
from ._channel import DefaultSocketPath, Operation, Payload, SocketPath, Wait
from ._election import GROUP_SUFFIX
from ._events import Cursor, Member, Prefix, ReconnectingEvent, Service, Target
from ._mixins import AsyncMixin, BlockingMixin
from ._reconnector import DEFAULT_LEASE, Reconnector, check_application_group
from ._resumer import Resumer
from ._schedulers import TaskScheduler, ThreadScheduler

_Result = TypeVar("_Result")


class _ReconnectingBase:
    """The constructor and the methods that never wait."""

    def __init__(
        self,
        socket_path: SocketPath | None = None,
        *,
        name: str | None = None,
        receive_own_messages: bool = True,
        receive_limit_bytes: int | None = None,
        timeout: float | None = 10,
        resume: bool = False,
    ) -> None:
        """Takes the arguments of `connect`, but returns at once. The daemon need not be running.

        With `resume`, it receives the messages that it has missed, and sends its unordered ones again. `send`, `flush`
        and `close` then also connect, so a program need not receive.
        """
        socket_path = DefaultSocketPath() if socket_path is None else socket_path
        self._reconnector = (Resumer if resume else Reconnector)(
            self._create_scheduler(), socket_path, name, receive_own_messages, receive_limit_bytes, timeout
        )

    @property
    def member(self) -> Member | None:
        """The current connection as other clients see it, or `None` without one."""
        return self._reconnector.get_member()

    def get_last_cursor(self) -> Cursor | None:
        """See `Connection.get_last_cursor`. With `resume`, it outlasts each connection. `close` does not change it."""
        return self._read_state(lambda _: self._reconnector.get_last_cursor(), "")

    def get_members(self, group: str) -> list[Member] | None:
        """See `Connection.get_members`."""
        return self._read_state(self._reconnector.get_members, group)

    def get_fencing_token(self, name: str) -> int | None:
        """Returns the fencing token if this connection leads the election `name` now, even before `Deposed` is read."""
        return self._read_state(self._get_current_token, name)

    def _get_current_token(self, name: str) -> int | None:
        token = self._reconnector.get_fencing_token(name)
        return None if token is None or self._reconnector.channel._has_hangup() else token

    def _create_scheduler(self) -> Calls:
        raise NotImplementedError

    def _read_state(self, getter: Callable[[str], _Result], argument: str) -> _Result:
        self._require_owner()
        return getter(argument)

    def _require_owner(self) -> None:
        self._reconnector.channel._socket.require_owner()


class ReconnectingConnection(_ReconnectingBase, BlockingMixin[ReconnectingEvent]):
    """A blocking connection that reconnects and rejoins its groups during `receive`.

    Only with `resume` does it replay and resend messages. Several threads can use it at once.
    """

    def receive(self, timeout: float | None = None) -> ReconnectingEvent:
        """Returns the next event, or raises `TimeoutError`. Only this method renews leases."""
        return self._run_operation(self._reconnector.receive_event(timeout))

    def send(
        self,
        groups: str | Iterable[str],
        payload: Payload,
        *,
        service: Service = Service.AGREED,
        timeout: float | None = 0,
    ) -> int:
        """Like `Connection.send`. Returns the send's id, which increases across all connections.

        From the end of a connection until the next `Connected` event, it raises `NotConnectedError`. With `resume`, it
        instead waits for the next connection, for at least the constructor's `timeout`, and then raises `RefusedError`.
        """
        return self._run_operation(self._reconnector.send_message(groups, payload, service, timeout))

    def flush(self, timeout: float | None = None) -> None:
        """Like `Connection.flush`, for the current connection, or with `resume`, for as many as it takes.

        It does not cover earlier `unknown_sends`.
        """
        self._run_operation(self._reconnector.flush_requests(timeout))

    def join(self, group: str, *, timeout: float | None = None) -> None:
        """Joins `group` on the current connection, if any, and on every later one, until the daemon refuses that."""
        self._run_operation(self._reconnector.change_membership(check_application_group(group), True, timeout))

    def leave(self, group: str, *, timeout: float | None = None) -> None:
        """Leaves `group`, and does not join it on later connections."""
        self._run_operation(self._reconnector.change_membership(check_application_group(group), False, timeout))

    def subscribe(
        self, targets: Target | Iterable[Target], *, after: Cursor | str | None = None, timeout: float | None = None
    ) -> None:
        """Like `Connection.subscribe` and `join`. `after` needs `resume`, and the call must then be the first."""
        self._run_operation(
            self._reconnector.subscribe(_codec.list_targets(targets), _codec.parse_start(after), timeout)
        )

    def unsubscribe(self, prefix: Prefix, *, timeout: float | None = None) -> None:
        """Like `leave`, for a prefix."""
        self._run_operation(self._reconnector.change_membership(prefix, False, timeout))

    def join_election(self, name: str, *, lease: float = DEFAULT_LEASE, timeout: float | None = None) -> None:
        """Becomes a candidate in the election `name`. `lease` must not exceed the cluster's `max_lease_ms`."""
        self._run_operation(self._reconnector.join_election(name, lease, timeout))

    def leave_election(self, name: str, *, timeout: float | None = None) -> None:
        """Ends the candidacy and any term in the election `name`. A successor need not wait for the lease."""
        self._run_operation(self._reconnector.change_membership(name + GROUP_SUFFIX, False, timeout))

    def _wait_for_close(self, timeout: float | None) -> None:
        if not self._reconnector.channel._socket.is_inherited():
            self._scheduler.run_operation(self._reconnector.confirm_last_sends(timeout))

    def _disconnect(self) -> None:
        if self._reconnector.channel._socket.is_inherited():
            self._reconnector.channel._socket.close()
            return
        with self._scheduler.lock:
            self._reconnector.close_connection()
            self._scheduler.wake_waiters(is_ended=True)

    def _create_scheduler(self) -> Calls:
        self._scheduler = ThreadScheduler()
        return self._scheduler

    def _read_state(self, getter: Callable[[str], _Result], argument: str) -> _Result:
        self._require_owner()
        with self._scheduler.lock:
            return getter(argument)

    def _run_operation(self, operation: Generator[Wait, None, _Result]) -> _Result:
        self._require_owner()
        return self._scheduler.run_operation(operation)


class AsyncReconnectingConnection(_ReconnectingBase, AsyncMixin[ReconnectingEvent]):
    """`ReconnectingConnection` for the tasks of the running event loop. Cancelling a call loses no event."""

    async def receive(self, timeout: float | None = None) -> ReconnectingEvent:
        """See `ReconnectingConnection.receive`."""
        if not self._reconnector.channel._session.events:
            # Without this, a socket that always has data would starve the other tasks.
            await asyncio.sleep(0)
        return await self._run_operation(self._reconnector.receive_event(timeout))

    async def send(
        self,
        groups: str | Iterable[str],
        payload: Payload,
        *,
        service: Service = Service.AGREED,
        timeout: float | None = 0,
    ) -> int:
        """See `ReconnectingConnection.send`."""
        return await self._run_operation(self._reconnector.send_message(groups, payload, service, timeout))

    async def flush(self, timeout: float | None = None) -> None:
        """See `ReconnectingConnection.flush`."""
        await self._run_operation(self._reconnector.flush_requests(timeout))

    async def join(self, group: str, *, timeout: float | None = None) -> None:
        """See `ReconnectingConnection.join`."""
        group = check_application_group(group)
        await self._run_operation(self._reconnector.change_membership(group, True, timeout))

    async def leave(self, group: str, *, timeout: float | None = None) -> None:
        """See `ReconnectingConnection.leave`."""
        group = check_application_group(group)
        await self._run_operation(self._reconnector.change_membership(group, False, timeout))

    async def subscribe(
        self, targets: Target | Iterable[Target], *, after: Cursor | str | None = None, timeout: float | None = None
    ) -> None:
        """See `ReconnectingConnection.subscribe`."""
        start = _codec.parse_start(after)
        await self._run_operation(self._reconnector.subscribe(_codec.list_targets(targets), start, timeout))

    async def unsubscribe(self, prefix: Prefix, *, timeout: float | None = None) -> None:
        """See `ReconnectingConnection.unsubscribe`."""
        await self._run_operation(self._reconnector.change_membership(prefix, False, timeout))

    async def join_election(self, name: str, *, lease: float = DEFAULT_LEASE, timeout: float | None = None) -> None:
        """See `ReconnectingConnection.join_election`."""
        await self._run_operation(self._reconnector.join_election(name, lease, timeout))

    async def leave_election(self, name: str, *, timeout: float | None = None) -> None:
        """See `ReconnectingConnection.leave_election`."""
        await self._run_operation(self._reconnector.change_membership(name + GROUP_SUFFIX, False, timeout))

    def _get_close_operation(self, timeout: float | None) -> Operation | None:
        is_inherited = self._reconnector.channel._socket.is_inherited()
        return None if is_inherited else self._reconnector.confirm_last_sends(timeout)

    def _disconnect(self) -> None:
        self._reconnector.close_connection()

    def _create_scheduler(self) -> Calls:
        self._scheduler = TaskScheduler()
        return self._scheduler

    async def _run_operation(self, operation: Generator[Wait, None, _Result]) -> _Result:
        self._require_owner()
        return await self._scheduler.run_operation(operation)
