"""A client whose socket takes a frame only in part, or not at all."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import ordercast
import pytest
from ordercast import _codec

from support import MOCK_GENERATION, ClientError, accept_client, create_listener, read_frame
from test_resumption import open_resuming_client
from test_stream_state import LARGE_PAYLOAD

pytestmark = pytest.mark.requires("socket")


def measure_socket_buffer():
    """Returns the size of the largest write that an empty socket takes completely."""
    writer, reader = socket.socketpair()
    with writer, reader:
        return writer.send(bytes(16 << 20), socket.MSG_DONTWAIT)


@pytest.mark.requires("resumption")
def test_reconnection_continues_if_the_subscription_fills_the_socket(connect_client):
    """Bug 2713: `receive` failed with the refusal of the PREDECESSOR frame that follows."""
    groups = [f"{index:0200}" for index in range(min(measure_socket_buffer(), 1 << 20) // 202 - 1)]
    with create_listener() as listener, ThreadPoolExecutor() as pool:
        start = str(ordercast.Cursor(MOCK_GENERATION, 1))
        client = open_resuming_client(connect_client, listener.getsockname(), groups, start)
        send = pool.submit(lambda: (client.receive_type("connected"), client.send(["g"], b"unconfirmed")))
        with accept_client(listener, 1) as (_, reader):
            assert [read_frame(reader)[0] for _ in range(2)] == [_codec.SUBSCRIBE, _codec.SEND]
            send.result()
        client.receive_type("connection_lost")
        connected = pool.submit(client.receive_type, "connected")
        with accept_client(listener, 2) as (_, reader):
            connected.result()
            pool.submit(client.receive)
            assert [read_frame(reader)[0] for _ in range(2)] == [_codec.SUBSCRIBE, _codec.PREDECESSOR]


def test_partly_written_send_does_not_restart_the_silence_timeout(connect_client):
    """Bug 2900: the bytes that the socket's buffer took counted as a sign of life."""
    silence_timeout = 5
    with create_listener() as listener, ThreadPoolExecutor() as pool:
        client = connect_client(listener.getsockname(), command="open")
        connected = pool.submit(client.receive_type, "connected")
        with accept_client(listener, 1, silence_timeout) as (_, reader):
            connected.result()
            with pytest.raises(ClientError, match="timeout"):
                client.receive(timeout=0.75 * silence_timeout)
            send = pool.submit(client.send, ["g"], LARGE_PAYLOAD)
            time.sleep(0.9 * silence_timeout)
            # A client that still waits can now complete its frame.
            read_frame(reader)
            with pytest.raises(ClientError, match="not_connected"):
                send.result()
            assert client.receive_type("connection_lost")["cause"]["error"] == "daemon_silent"
