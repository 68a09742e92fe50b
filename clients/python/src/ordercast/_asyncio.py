"""The asyncio connection."""

import asyncio
from collections.abc import Iterable

from . import _codec
from ._channel import Channel, Operation, Payload, SocketPath
from ._events import Cursor, Event, Member, Prefix, Service, Target
from ._mixins import AsyncMixin
from ._schedulers import TaskScheduler


class AsyncConnection(Channel, AsyncMixin[Event]):
    """An asyncio connection, which `connect_async` returns. Several tasks of one event loop can use it at once.

    The methods are those of `Connection`. Cancelling a call loses no event. A cancelled request is either sent
    completely or not at all.
    """

    def __init__(self) -> None:
        self._scheduler = TaskScheduler()
        super().__init__(self._scheduler)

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

    async def subscribe(
        self, targets: Target | Iterable[Target], *, after: Cursor | str | None = None, timeout: float | None = None
    ) -> None:
        """See `Connection.subscribe`."""
        await self._run_operation(self._submit_subscription(targets, after, timeout))

    async def unsubscribe(self, prefix: Prefix, *, timeout: float | None = None) -> None:
        """See `Connection.unsubscribe`."""
        await self._run_operation(self._submit_request(_codec.encode_change(prefix, is_join=False), timeout))

    async def flush(self, timeout: float | None = None) -> None:
        """See `Connection.flush`."""
        await self._run_operation(self._flush(timeout))

    async def receive(self, timeout: float | None = None) -> Event:
        """See `Connection.receive`."""
        await self._prepare_receive()
        return await self._scheduler.run_operation(self._receive_events(self._session.take_event, timeout))

    async def receive_batch(self, timeout: float | None = None) -> list[Event]:
        """See `Connection.receive_batch`."""
        await self._prepare_receive()
        return await self._scheduler.run_operation(self._receive_events(self._session.take_events, timeout))

    def get_members(self, group: str) -> list[Member] | None:
        """See `Connection.get_members`."""
        self._socket.require_owner()
        return self._session.members.get_members(group)

    def _get_close_operation(self, timeout: float | None) -> Operation | None:
        return None if self._socket.is_inherited() else self._confirm_last_sends(timeout)

    async def _prepare_receive(self) -> None:
        if not self._session.events:
            # Without this, a socket that always has data would starve the other tasks.
            await asyncio.sleep(0)
        self._socket.require_owner()

    async def _run_operation(self, operation: Operation) -> None:
        self._socket.require_owner()
        await self._scheduler.run_operation(operation)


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
        connection._disconnect()
        raise
    return connection
