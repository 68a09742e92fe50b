"""Bug 4301: a signal handler's exception in a Python call that writes the frame of another call."""

import asyncio
import select
import sys
from contextlib import suppress
from itertools import count

import ordercast
import pytest
from ordercast._rejoining import RejoiningChannel

from support import TIMEOUT
from test_python_interrupted_requests import list_payloads

# More than a socket's buffer takes in one write, and less than it takes in two.
PAYLOAD_BYTES = 300_000


class HandlerError(Exception):
    pass


async def interrupt_receive(connection, point_index):
    """Raises an exception at one of the points where a handler can run. Returns False if the call has fewer points."""
    point_indices = count()

    def raise_at_point(frame, event, argument):
        is_point = event in ("call", "c_return") and frame.f_globals["__name__"].startswith("ordercast")
        if is_point and next(point_indices) == point_index:
            raise HandlerError

    with suppress(HandlerError, TimeoutError):
        sys.setprofile(raise_at_point)
        try:
            await connection.receive(0)
        finally:
            sys.setprofile(None)
    return next(point_indices) > point_index


async def wait_until_idle(connection):
    """Receives until there is a connection without events or unconfirmed sends."""
    while True:
        with suppress(ordercast.NotConnectedError):
            await connection.flush(TIMEOUT)
            try:
                await connection.receive(0)
                continue
            except TimeoutError:
                return
        await connection.receive(TIMEOUT)


@pytest.mark.parametrize("resume", [False, True])
def test_send_that_an_interrupted_receive_completes_is_delivered_once_or_fails(start_cluster, resume):
    cluster, accepted_indices = start_cluster(), []

    async def send_messages():
        async with ordercast.AsyncReconnectingConnection(cluster.socket_paths[0], resume=resume) as connection:
            await connection.receive(TIMEOUT)
            for index in count():
                await wait_until_idle(connection)
                with cluster.pause_daemons(0):
                    payload = (b"%d" % index).ljust(PAYLOAD_BYTES)
                    send = asyncio.create_task(connection.send("g", payload, timeout=TIMEOUT))
                    await asyncio.sleep(0)
                # The event loop does not run, so the receive writes the rest.
                select.select([], [connection._reconnector.channel._socket], [], TIMEOUT)
                is_interrupted = await interrupt_receive(connection, index)
                with suppress(ordercast.NotConnectedError):
                    assert await send == len(accepted_indices)
                    accepted_indices.append(index)
                if not is_interrupted:
                    break
            await wait_until_idle(connection)
            await connection.send("g", b"end", timeout=TIMEOUT)

    with ordercast.connect(cluster.socket_paths[0], receive_limit_bytes=64 << 20) as observer:
        observer.join("g")
        observer.flush(TIMEOUT)
        asyncio.run(send_messages())
        assert list(map(int, list_payloads(observer))) == accepted_indices
    assert len(accepted_indices) > 10


def test_interrupted_resend_is_not_repeated(cluster, monkeypatch):
    try_request = RejoiningChannel.try_request

    def raise_after_resend(channel, frame):
        is_written = try_request(channel, frame)
        if is_written and frame.endswith(b"resent"):
            monkeypatch.undo()
            raise HandlerError
        return is_written

    with ordercast.connect(cluster.socket_paths[1]) as observer:
        observer.join("g")
        observer.flush(TIMEOUT)
        with ordercast.ReconnectingConnection(cluster.socket_paths[0], resume=True) as connection:
            connection.receive(TIMEOUT)
            with cluster.pause_daemons(0):
                connection.send("g", b"resent", timeout=TIMEOUT)
                cluster.kill_daemon(0)
            cluster.restart_daemon(0)
            monkeypatch.setattr(RejoiningChannel, "try_request", raise_after_resend)
            with pytest.raises(HandlerError):
                connection.flush(TIMEOUT)
            connection.send("g", b"end", timeout=TIMEOUT)
        assert list_payloads(observer) == [b"resent"]
