"""Iteration and context management, in terms of a connection's `receive` and `close`."""

from collections.abc import Coroutine, Iterator
from itertools import repeat, starmap
from typing import Any, Generic, TypeVar

_Event = TypeVar("_Event")
_Blocking = TypeVar("_Blocking", bound="BlockingMixin[Any]")
_Async = TypeVar("_Async", bound="AsyncMixin[Any]")


class BlockingMixin(Generic[_Event]):
    def receive(self) -> _Event:
        raise NotImplementedError

    def close(self) -> None:
        raise NotImplementedError

    def __iter__(self) -> Iterator[_Event]:
        # A generator would hold the event in a frame of its own, where a signal handler's exception can drop it.
        return starmap(self.receive, repeat(()))

    def __enter__(self: _Blocking) -> _Blocking:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()


class AsyncMixin(Generic[_Event]):
    async def receive(self) -> _Event:
        raise NotImplementedError

    def close(self) -> None:
        raise NotImplementedError

    def __aiter__(self: _Async) -> _Async:
        return self

    def __anext__(self) -> Coroutine[Any, Any, _Event]:
        return self.receive()

    async def __aenter__(self: _Async) -> _Async:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()
