"""Iteration, `close` and context management, which all connection types share."""

import warnings
from collections.abc import Coroutine, Iterator
from contextlib import contextmanager
from itertools import repeat, starmap
from typing import Any, Final, Generic, TypeVar

from ._channel import Operation
from ._errors import OrdercastError
from ._schedulers import TaskScheduler

DEFAULT_CLOSE_TIMEOUT: Final = 15.0
"""In seconds. With the default `removal_timeout`, a notice or the silence timeout gives a precise error earlier."""

_Event = TypeVar("_Event")
_Blocking = TypeVar("_Blocking", bound="BlockingMixin[Any]")
_Async = TypeVar("_Async", bound="AsyncMixin[Any]")


def _is_interruption(error: BaseException | None) -> bool:
    """Whether `error` requests an immediate end, as `KeyboardInterrupt` and a cancellation do."""
    return error is not None and not isinstance(error, Exception | SystemExit)


@contextmanager
def _preserve_error(error: BaseException | None) -> Iterator[None]:
    """Turns a failure of `close` into a warning if it would replace `error`, which is leaving a `with` block."""
    try:
        yield
    except (OrdercastError, TimeoutError) as close_error:
        if error is None or (isinstance(error, SystemExit) and not error.code):
            raise
        warnings.warn(f"close failed during {type(error).__name__}: {close_error}", RuntimeWarning, stacklevel=4)


class BlockingMixin(Generic[_Event]):
    def receive(self) -> _Event:
        raise NotImplementedError

    def close(self, timeout: float | None = DEFAULT_CLOSE_TIMEOUT) -> None:
        """Waits until every accepted send has a position, and disconnects, after a failure too. It discards events.

        Raises `TimeoutError` or a `ConnectionEndedError` if the outcome of a send is unknown, and `SendDeniedError` for
        denials that no call has reported. It raises nothing if an earlier call has reported the connection's end.
        """
        try:
            self._wait_for_close(timeout)
        finally:
            self._disconnect()

    def _wait_for_close(self, timeout: float | None) -> None:
        raise NotImplementedError

    def _disconnect(self) -> None:
        raise NotImplementedError

    def __iter__(self) -> Iterator[_Event]:
        # A generator would hold the event in a frame of its own, where a signal handler's exception can drop it.
        return starmap(self.receive, repeat(()))

    def __enter__(self: _Blocking) -> _Blocking:
        return self

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        if _is_interruption(error):
            return self._disconnect()
        with _preserve_error(error):
            self.close()


class AsyncMixin(Generic[_Event]):
    _scheduler: TaskScheduler

    async def receive(self) -> _Event:
        raise NotImplementedError

    async def aclose(self, timeout: float | None = DEFAULT_CLOSE_TIMEOUT) -> None:
        """See `Connection.close`. Cancelling it disconnects at once."""
        try:
            if (operation := self._get_close_operation(timeout)) is not None:
                await self._scheduler.run_operation(operation)
        finally:
            self._disconnect()

    def close(self, timeout: float | None = DEFAULT_CLOSE_TIMEOUT) -> None:
        """Like `aclose`, for code that cannot await. It blocks the event loop while a send is unconfirmed."""
        try:
            if (operation := self._get_close_operation(timeout)) is not None:
                self._scheduler.block_on_operation(operation)
        finally:
            self._disconnect()

    def _get_close_operation(self, timeout: float | None) -> Operation | None:
        """Returns `None` in a child of `fork`."""
        raise NotImplementedError

    def _disconnect(self) -> None:
        raise NotImplementedError

    def __aiter__(self: _Async) -> _Async:
        return self

    def __anext__(self) -> Coroutine[Any, Any, _Event]:
        return self.receive()

    async def __aenter__(self: _Async) -> _Async:
        return self

    async def __aexit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        if _is_interruption(error):
            return self._disconnect()
        with _preserve_error(error):
            await self.aclose()
