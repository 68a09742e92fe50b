"""The sends of a resuming Python connection that an exception, a cancellation or a stop of the daemon interrupts."""

import asyncio
import signal

import ordercast
import pytest

from support import TIMEOUT
from test_python_resumption import receive_payload
from test_stream_state import LARGE_PAYLOAD


@pytest.fixture
def observer(cluster):
    with ordercast.connect(cluster.socket_paths[1], receive_limit_bytes=32 << 20) as connection:
        connection.join("g")
        connection.receive(TIMEOUT)
        yield connection


def list_payloads(observer):
    return list(iter(lambda: receive_payload(observer), b"end"))


def test_partly_written_send_that_raises_an_exception_is_not_resent(cluster, observer, monkeypatch):
    """Bug 2706: its retry was a duplicate."""

    def raise_interrupt(*arguments):
        raise KeyboardInterrupt

    with ordercast.ReconnectingConnection(cluster.socket_paths[0], resume=True) as connection:
        assert type(connection.receive(TIMEOUT)) is ordercast.Connected
        with cluster.pause_daemons(0), monkeypatch.context() as patch:
            # The library calls this before it waits for space in the socket.
            patch.setattr(ordercast._channel.Channel, "_create_wait", raise_interrupt)
            with pytest.raises(KeyboardInterrupt):
                connection.send("g", LARGE_PAYLOAD, timeout=TIMEOUT)
        send_ids = [connection.send("g", payload, timeout=TIMEOUT) for payload in (LARGE_PAYLOAD, b"end")]
    assert list(map(len, list_payloads(observer))) == [len(LARGE_PAYLOAD)]
    assert send_ids == [0, 1]


def test_partly_written_send_keeps_its_order_through_a_crash(cluster, observer):
    async def send_messages():
        async with ordercast.AsyncReconnectingConnection(cluster.socket_paths[0], resume=True) as connection:
            await connection.receive(TIMEOUT)
            with cluster.pause_daemons(0):
                calls = [connection.send("g", payload, timeout=TIMEOUT) for payload in (LARGE_PAYLOAD, b"end")]
                sends = asyncio.gather(*calls)
                await asyncio.sleep(0)
                with pytest.raises(ordercast.RefusedError, match="SEND_WINDOW_FULL"):
                    await connection.send("g", b"refused")
                cluster.kill_daemon(0)
            cluster.restart_daemon(0)
            assert await sends == [0, 1]

    asyncio.run(send_messages())
    assert list(map(len, list_payloads(observer))) == [len(LARGE_PAYLOAD)]


def test_flush_covers_the_waiting_sends_that_move_to_the_next_connection(cluster, observer):
    """Bug 2710: it confirmed only the connection that the stopping daemon had ended."""
    payloads = [(b"%d" % index).ljust(20_000) for index in range(200)]

    async def send_messages():
        connection = ordercast.AsyncReconnectingConnection(cluster.socket_paths[0], resume=True)
        await connection.receive(TIMEOUT)
        with cluster.pause_daemons(0):
            sends = asyncio.gather(*(connection.send("g", payload, timeout=TIMEOUT) for payload in payloads))
            flush = asyncio.create_task(connection.flush(TIMEOUT))
            await asyncio.sleep(0)
            cluster.processes[0].send_signal(signal.SIGTERM)
        cluster.processes[0].wait(TIMEOUT)
        cluster.restart_daemon(0)
        await flush
        cluster.kill_daemon(0)
        # It fails if a send is unconfirmed.
        await connection.aclose(timeout=0)
        await sends

    asyncio.run(send_messages())
    observer.send("g", b"end", timeout=TIMEOUT)
    assert list_payloads(observer) == payloads
