"""The asyncio connection."""

import asyncio
from collections.abc import Iterable

from . import _codec
from ._channel import Channel, Operation, Payload, SocketPath
from ._events import Event, Member, Service
from ._mixins import AsyncMixin
from ._schedulers import TaskScheduler


class AsyncConnection(Channel, AsyncMixin[Event]):
    """An asyncio connection, which `connect_async` returns. Several tasks of one event loop can use it at once.

    The methods are those of `Connection`. Cancelling a call loses no event. A cancelled request is either sent
    completely or not at all.
    """

    def __init__(self) -> None:
        super().__init__()
        self._scheduler = TaskScheduler()

    async def send(
        self,
        groups: str | Iterable[str],
        payload: Payload,
        *,
        service: Service = Service.AGREED,
        timeout: float | None = 0,
    ) -> None:
        """See `Connection.send`."""
        await self._run_operation(self._submit_message(groups, payload, service, timeout))

    async def join(self, group: str, *, timeout: float | None = None) -> None:
        """See `Connection.join`."""
        await self._run_operation(self._submit_request(_codec.encode_group_request(_codec.JOIN, group), timeout))

    async def leave(self, group: str, *, timeout: float | None = None) -> None:
        """See `Connection.leave`."""
        await self._run_operation(self._submit_request(_codec.encode_group_request(_codec.LEAVE, group), timeout))

    async def flush(self, timeout: float | None = None) -> None:
        """See `Connection.flush`."""
        await self._run_operation(self._flush(timeout))

    async def receive(self, timeout: float | None = None) -> Event:
        """See `Connection.receive`."""
        self._socket.require_owner()
        if not self._session.events:
            await self._fill_event_queue(timeout)
        return self._session.take_event()

    async def receive_batch(self, timeout: float | None = None) -> list[Event]:
        """See `Connection.receive_batch`."""
        self._socket.require_owner()
        if not self._session.events:
            await self._fill_event_queue(timeout)
        return self._session.take_events()

    def get_members(self, group: str) -> list[Member] | None:
        """See `Connection.get_members`."""
        self._socket.require_owner()
        return self._session.get_members(group)

    def close(self) -> None:
        """See `Connection.close`."""
        self._close_connection()

    async def _fill_event_queue(self, timeout: float | None) -> None:
        # Without this, a socket that always has data would starve the other tasks.
        await asyncio.sleep(0)
        await self._run_operation(self._wait_for_event(timeout))

    async def _run_operation(self, operation: Operation) -> None:
        self._socket.require_owner()
        await self._scheduler.run_operation(operation)

    def _wake_waiters(self) -> None:
        self._scheduler.wake_waiters()


async def connect_async(
    socket_path: SocketPath | None = None,
    *,
    name: str | None = None,
    receive_own_messages: bool = True,
    receive_limit_bytes: int | None = None,
    timeout: float | None = 10,
) -> AsyncConnection:
    """Like `connect`, for asyncio."""
    hello = _codec.encode_hello(name, receive_own_messages, receive_limit_bytes)
    connection = AsyncConnection()
    try:
        await connection._run_operation(connection._connect(socket_path, hello, timeout))
    except BaseException:
        connection.close()
        raise
    return connection
