"""The blocking connection."""

import os
import select
import threading
from collections.abc import Iterable, Iterator
from io import FileIO

from . import _codec
from ._channel import Channel, Operation, Payload, SocketPath, Wait
from ._events import Event, Member, Service


class Connection(Channel):
    """A blocking connection, which `connect` returns. Several threads can use it at once.

    Timeouts are in seconds, and `None` waits without a limit. Iteration yields events until it raises a
    `ConnectionEndedError`.
    """

    def __init__(self) -> None:
        super().__init__()
        self._lock = threading.Lock()
        # Each waiting thread polls its own eventfd too, because another thread can read the bytes that it waits for.
        self._waiting_signals: list[FileIO] = []
        self._idle_signals: list[FileIO] = []

    def send(
        self,
        groups: str | Iterable[str],
        payload: Payload,
        *,
        service: Service = Service.AGREED,
        timeout: float | None = 0,
    ) -> None:
        """Sends one message to groups and direct addresses. Once this returns, the message survives `close` or exit.

        Raises `RefusedError` if the daemon's buffer or the send window is still full after `timeout`.
        """
        self._run_operation(self._submit_message(groups, payload, service, timeout))

    def join(self, group: str, *, timeout: float | None = None) -> None:
        """Requests to join `group`. A `View` or a `JoinRefused` follows, unless the connection is already a member."""
        self._run_operation(self._submit_request(_codec.encode_group_request(_codec.JOIN, group), timeout))

    def leave(self, group: str, *, timeout: float | None = None) -> None:
        """Requests to leave `group`. A `View` follows if the connection is a member."""
        self._run_operation(self._submit_request(_codec.encode_group_request(_codec.LEAVE, group), timeout))

    def flush(self, timeout: float | None = None) -> None:
        """Waits until every earlier request has a position, or raises `TimeoutError`. It keeps arriving events."""
        self._run_operation(self._flush(timeout))

    def receive(self, timeout: float | None = None) -> Event:
        """Returns the next event. Raises `TimeoutError`, or a `ConnectionEndedError` after the last event."""
        self._socket.require_owner()
        with self._lock:
            if not self._session.events:
                self._run_locked_operation(self._wait_for_event(timeout))
            return self._session.take_event()

    def receive_batch(self, timeout: float | None = None) -> list[Event]:
        """Like `receive`, but returns all decoded events: at least one."""
        self._socket.require_owner()
        with self._lock:
            self._run_locked_operation(self._wait_for_event(timeout))
            return self._session.take_events()

    def get_members(self, group: str) -> list[Member] | None:
        """Returns the members of `group` as of the last received event, or `None` if this connection is not one."""
        self._socket.require_owner()
        with self._lock:
            return self._session.get_members(group)

    def close(self) -> None:
        """Disconnects and discards unreceived events. Accepted requests still take effect."""
        if self._socket.is_inherited():
            # A thread of the parent may have held the lock, and its wake-up descriptor is shared.
            self._socket.close()
            return
        with self._lock:
            self._close_connection()

    def __iter__(self) -> Iterator[Event]:
        while True:
            yield self.receive()

    def __enter__(self) -> "Connection":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _run_operation(self, operation: Operation) -> None:
        self._socket.require_owner()
        with self._lock:
            self._run_locked_operation(operation)

    def _run_locked_operation(self, operation: Operation) -> None:
        for wait in operation:
            self._wait_unlocked(wait)
            self._socket.require_owner()

    def _wait_unlocked(self, wait: Wait) -> None:
        signal = (
            self._idle_signals.pop() if self._idle_signals else FileIO(os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK))
        )
        poller = select.poll()
        poller.register(signal, select.POLLIN)
        if wait.needs_read or wait.needs_write:
            poller.register(self._socket, select.POLLIN * wait.needs_read | select.POLLOUT * wait.needs_write)
        self._waiting_signals.append(signal)
        try:
            self._lock.release()
            poller.poll(wait.timeout * 1000)
        finally:
            self._lock.acquire()
            if signal in self._waiting_signals:
                self._waiting_signals.remove(signal)
            else:
                os.eventfd_read(signal.fileno())
            self._idle_signals.append(signal)
            self._close_unused_signals()

    def _wake_waiters(self) -> None:
        while self._waiting_signals:
            os.eventfd_write(self._waiting_signals.pop().fileno(), 1)
        self._close_unused_signals()

    def _close_unused_signals(self) -> None:
        while self._session.end_error is not None and self._idle_signals:
            self._idle_signals.pop().close()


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
        connection.close()
        raise
    return connection
