"""Runs the operations of `_channel` for threads and for asyncio tasks."""

import asyncio
import os
import select
import threading
from collections.abc import Generator
from io import FileIO
from typing import Final, TypeVar

from ._calls import Call, Calls
from ._channel import Wait
from ._errors import OrdercastError
from ._fork import ProcessSocket

_Result = TypeVar("_Result")
# A thread that cannot create its eventfd gets no wake-up, so it examines the state this often.
_UNSIGNALED_POLL_INTERVAL: Final = 0.002


def _create_socket_poller(wait: Wait) -> "select.poll":
    poller = select.poll()
    if wait.needs_read or wait.needs_write:
        poller.register(wait.socket, select.POLLIN * wait.needs_read | select.POLLOUT * wait.needs_write)
    return poller


class ThreadScheduler(Calls):
    """Runs each step of an operation under `lock`. Only `with` takes the lock, so no exception can unbalance it."""

    def __init__(self) -> None:
        super().__init__()
        self.lock = threading.Lock()
        # Each waiting thread polls its own eventfd too, because another thread can read the bytes that it waits for.
        self._waiting_signals: dict[Call, FileIO] = {}
        self._idle_signals: list[FileIO] = []
        self._is_ended = False

    def run_operation(self, operation: Generator[Wait, None, _Result]) -> _Result:
        call = Call()
        wait = None
        try:
            while True:
                with self.lock:
                    if self._interrupted_calls:
                        self._recover_calls()
                    if wait is not None:
                        self._release_signal(call)
                    self.current = call
                    try:
                        wait = next(operation)
                    except StopIteration as stop:
                        result: _Result = stop.value
                        return result
                    except OrdercastError:
                        self.dequeue_request(call)
                        raise
                    except BaseException as error:
                        # No step of another thread may precede the recovery.
                        call.error = error
                        self._interrupted_calls.append(call)
                        raise
                    poller, timeout = self._create_poller(call, wait)
                poller.poll(timeout * 1000)
                wait.socket.require_owner()
        except OrdercastError:
            raise
        except BaseException as error:
            call.error = error
            self._interrupted_calls.append(call)
            self._end_interrupted_call(call)
            raise

    def wake_waiters(self, is_ended: bool = False) -> None:
        """Needs the lock. After a call with `is_ended`, no idle descriptor stays open."""
        self._is_ended |= is_ended
        for signal in self._waiting_signals.values():
            os.eventfd_write(signal.fileno(), 1)
        self._close_unused_signals()

    def _end_interrupted_call(self, call: Call) -> None:
        try:
            with self.lock:
                self._release_signal(call)
                self._recover_calls()
        except BaseException:
            # The wait for the lock can be long enough for another signal.
            self._end_interrupted_call(call)
            raise

    def _create_poller(self, call: Call, wait: Wait) -> tuple["select.poll", float]:
        """Returns the poller and its timeout. It must not fail, because a request can be partly written."""
        poller = _create_socket_poller(wait)
        if not self._idle_signals:
            try:
                self._idle_signals.append(FileIO(os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK)))
            except OSError as error:
                # A signal handler's `TimeoutError` is an `OSError` without a number.
                if error.errno is None:
                    raise
                return poller, min(wait.timeout, _UNSIGNALED_POLL_INTERVAL)
        signal = self._idle_signals.pop()
        self._waiting_signals[call] = signal
        poller.register(signal, select.POLLIN)
        return poller, wait.timeout

    def _release_signal(self, call: Call) -> None:
        if (signal := self._waiting_signals.get(call)) is not None:
            signal.read(8)
            del self._waiting_signals[call]
            self._idle_signals.append(signal)
            self._close_unused_signals()

    def _close_unused_signals(self) -> None:
        while self._is_ended and self._idle_signals:
            self._idle_signals.pop().close()


class TaskScheduler(Calls):
    """Runs operations in the current event loop. A socket is registered with it only while an operation waits."""

    def __init__(self) -> None:
        super().__init__()
        self._loop = asyncio.get_running_loop()
        self._waiters: dict[asyncio.Future[None], None] = {}
        self._registered_socket: ProcessSocket | None = None

    async def run_operation(self, operation: Generator[Wait, None, _Result]) -> _Result:
        call = Call()
        try:
            while True:
                if self._interrupted_calls:
                    self._recover_calls()
                self.current = call
                try:
                    wait = next(operation)
                except StopIteration as stop:
                    result: _Result = stop.value
                    return result
                await self._wait_for_wakeup(wait)
                wait.socket.require_owner()
        except (OrdercastError, asyncio.CancelledError):
            # A later call completes the partly written frame of a cancelled one.
            self.dequeue_request(call)
            raise
        except GeneratorExit:
            # The task is destroyed, and its event loop can be closed.
            raise
        except BaseException as error:
            call.error = error
            self._interrupted_calls.append(call)
            self._recover_calls()
            raise

    def block_on_operation(self, operation: Generator[Wait, None, None]) -> None:
        """Runs `operation` without the event loop. It must not wait for another call."""
        self._recover_calls()
        self.current = Call()
        for wait in operation:
            _create_socket_poller(wait).poll(wait.timeout * 1000)

    async def _wait_for_wakeup(self, wait: Wait) -> None:
        waiter = self._loop.create_future()
        self._waiters[waiter] = None
        if wait.needs_read or wait.needs_write:
            self._registered_socket = wait.socket
        if wait.needs_read:
            self._loop.add_reader(wait.socket, self.wake_waiters)
        if wait.needs_write:
            self._loop.add_writer(wait.socket, self.wake_waiters)
        timer = self._loop.call_later(wait.timeout, self.wake_waiters)
        try:
            await waiter
        finally:
            timer.cancel()
            if waiter in self._waiters:
                self.wake_waiters()

    def wake_waiters(self, is_ended: bool = False) -> None:
        # The state changes last, so that another call completes an interrupted one.
        if (registered_socket := self._registered_socket) is not None:
            if registered_socket.is_inherited():
                # A child shares the epoll instance of the event loop, so it must not remove the registration.
                self._waiters.clear()
                return
            self._loop.remove_reader(registered_socket)
            self._loop.remove_writer(registered_socket)
            self._registered_socket = None
        for waiter in self._waiters:
            if not waiter.done():
                waiter.set_result(None)
        self._waiters.clear()
