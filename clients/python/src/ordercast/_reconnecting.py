"""The blocking and the asyncio connection that reconnect, report each gap, and take part in leader elections."""

import asyncio
from collections.abc import Callable, Generator, Iterable
from typing import TypeVar

from . import _codec
from ._calls import Calls
from ._channel import Operation, Payload, SocketPath, Wait
from ._election import GROUP_SUFFIX
from ._events import Member, ReconnectingEvent, Service
from ._mixins import AsyncMixin, BlockingMixin
from ._reconnector import DEFAULT_LEASE, Reconnector, check_application_group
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
    ) -> None:
        """Takes the arguments of `connect`, but returns at once. The daemon need not be running."""
        self._reconnector = Reconnector(
            self._create_scheduler(), socket_path, name, receive_own_messages, receive_limit_bytes, timeout
        )

    @property
    def member(self) -> Member | None:
        """The current connection as other clients see it, or `None` without one."""
        return self._reconnector.get_member()

    def get_members(self, group: str) -> list[Member] | None:
        """See `Connection.get_members`."""
        return self._read_state(self._reconnector.get_members, group)

    def get_fencing_token(self, name: str) -> int | None:
        """Returns the fencing token if this connection leads the election `name` now, even before `Deposed` is read."""
        return self._read_state(self._reconnector.get_fencing_token, name)

    def _create_scheduler(self) -> Calls:
        raise NotImplementedError

    def _read_state(self, getter: Callable[[str], _Result], argument: str) -> _Result:
        self._require_owner()
        return getter(argument)

    def _require_owner(self) -> None:
        self._reconnector.channel._socket.require_owner()


class ReconnectingConnection(_ReconnectingBase, BlockingMixin[ReconnectingEvent]):
    """A blocking connection that reconnects and rejoins its groups during `receive`. It never resends a message.

    Several threads can use it at once.
    """

    def receive(self, timeout: float | None = None) -> ReconnectingEvent:
        """Returns the next event, or raises `TimeoutError`. Only this method connects and renews leases."""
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

        From the end of a connection until the next `Connected` event, it raises `NotConnectedError`.
        """
        return self._run_operation(self._reconnector.send_message(groups, payload, service, timeout))

    def flush(self, timeout: float | None = None) -> None:
        """Like `Connection.flush`, for the current connection. It does not cover earlier `unknown_sends`."""
        self._run_operation(self._reconnector.flush_requests(timeout))

    def join(self, group: str, *, timeout: float | None = None) -> None:
        """Joins `group` on the current connection, if any, and on every later one, until the daemon refuses that."""
        self._run_operation(self._reconnector.change_membership(_codec.JOIN, check_application_group(group), timeout))

    def leave(self, group: str, *, timeout: float | None = None) -> None:
        """Leaves `group`, and does not join it on later connections."""
        self._run_operation(self._reconnector.change_membership(_codec.LEAVE, check_application_group(group), timeout))

    def join_election(self, name: str, *, lease: float = DEFAULT_LEASE, timeout: float | None = None) -> None:
        """Becomes a candidate in the election `name`. `lease` must not exceed the cluster's `max_lease_ms`."""
        self._run_operation(self._reconnector.join_election(name, lease, timeout))

    def leave_election(self, name: str, *, timeout: float | None = None) -> None:
        """Ends the candidacy and any term in the election `name`. A successor need not wait for the lease."""
        self._run_operation(self._reconnector.change_membership(_codec.LEAVE, name + GROUP_SUFFIX, timeout))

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
        await self._run_operation(self._reconnector.change_membership(_codec.JOIN, group, timeout))

    async def leave(self, group: str, *, timeout: float | None = None) -> None:
        """See `ReconnectingConnection.leave`."""
        group = check_application_group(group)
        await self._run_operation(self._reconnector.change_membership(_codec.LEAVE, group, timeout))

    async def join_election(self, name: str, *, lease: float = DEFAULT_LEASE, timeout: float | None = None) -> None:
        """See `ReconnectingConnection.join_election`."""
        await self._run_operation(self._reconnector.join_election(name, lease, timeout))

    async def leave_election(self, name: str, *, timeout: float | None = None) -> None:
        """See `ReconnectingConnection.leave_election`."""
        await self._run_operation(self._reconnector.change_membership(_codec.LEAVE, name + GROUP_SUFFIX, timeout))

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
