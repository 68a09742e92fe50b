"""Runs the operations of `_channel` for threads and for asyncio tasks."""

import asyncio
import os
import select
import threading
from collections.abc import Generator
from io import FileIO
from typing import TypeVar

from ._channel import Wait
from ._fork import ProcessSocket

_Result = TypeVar("_Result")


class ThreadScheduler:
    """Runs one operation at a time, and releases `lock` while it waits. Every method needs the lock."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        # Each waiting thread polls its own eventfd too, because another thread can read the bytes that it waits for.
        self._waiting_signals: list[FileIO] = []
        self._idle_signals: list[FileIO] = []
        self._is_ended = False

    def run_operation(self, operation: Generator[Wait, None, _Result]) -> _Result:
        while True:
            try:
                wait = next(operation)
            except StopIteration as stop:
                result: _Result = stop.value
                return result
            self._wait_unlocked(wait)
            wait.socket.require_owner()

    def wake_waiters(self, is_ended: bool = False) -> None:
        """After a call with `is_ended`, no idle descriptor stays open."""
        self._is_ended |= is_ended
        while self._waiting_signals:
            os.eventfd_write(self._waiting_signals.pop().fileno(), 1)
        self._close_unused_signals()

    def _wait_unlocked(self, wait: Wait) -> None:
        signal = (
            self._idle_signals.pop() if self._idle_signals else FileIO(os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK))
        )
        poller = select.poll()
        poller.register(signal, select.POLLIN)
        if wait.needs_read or wait.needs_write:
            poller.register(wait.socket, select.POLLIN * wait.needs_read | select.POLLOUT * wait.needs_write)
        self._waiting_signals.append(signal)
        try:
            self.lock.release()
            poller.poll(wait.timeout * 1000)
        finally:
            self.lock.acquire()
            if signal in self._waiting_signals:
                self._waiting_signals.remove(signal)
            else:
                os.eventfd_read(signal.fileno())
            self._idle_signals.append(signal)
            self._close_unused_signals()

    def _close_unused_signals(self) -> None:
        while self._is_ended and self._idle_signals:
            self._idle_signals.pop().close()


class TaskScheduler:
    """Runs operations in the current event loop. A socket is registered with it only while an operation waits."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._waiters: list[asyncio.Future[None]] = []
        self._registered_socket: ProcessSocket | None = None

    async def run_operation(self, operation: Generator[Wait, None, _Result]) -> _Result:
        while True:
            try:
                wait = next(operation)
            except StopIteration as stop:
                result: _Result = stop.value
                return result
            waiter = self._loop.create_future()
            self._waiters.append(waiter)
            if wait.needs_read:
                self._loop.add_reader(wait.socket, self.wake_waiters)
            if wait.needs_write:
                self._loop.add_writer(wait.socket, self.wake_waiters)
            if wait.needs_read or wait.needs_write:
                self._registered_socket = wait.socket
            timer = self._loop.call_later(wait.timeout, self.wake_waiters)
            try:
                await waiter
            finally:
                timer.cancel()
                if waiter in self._waiters:
                    self.wake_waiters()
            wait.socket.require_owner()

    def wake_waiters(self) -> None:
        registered_socket, self._registered_socket = self._registered_socket, None
        if registered_socket is not None:
            if registered_socket.is_inherited():
                # A child shares the epoll instance of the event loop, so it must not remove the registration.
                self._waiters.clear()
                return
            self._loop.remove_reader(registered_socket)
            self._loop.remove_writer(registered_socket)
        waiters, self._waiters = self._waiters, []
        for waiter in waiters:
            if not waiter.done():
                waiter.set_result(None)
