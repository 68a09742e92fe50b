"""The `close` of a resuming client that awaits the outcome of its predecessor."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support import ClientError, create_listener, read_frame
from test_resumption_faults import PREDECESSOR, accept_connection


@pytest.mark.requires("resumption", "socket")
def test_close_does_not_repeat_the_request_for_the_outcome(connect_client):
    """Bug 4300: the daemon ended the connection with `protocol_violation`."""
    with create_listener() as listener, ThreadPoolExecutor() as pool:
        client = connect_client(listener.getsockname(), command="open", resume=True)

        def close_after_reconnection():
            client.receive_type("connected")
            client.send(["g"], b"0")
            client.receive_type("connected")
            client.close(0.2)

        calls = pool.submit(close_after_reconnection)
        with accept_connection(listener, 1) as connection:
            connection.expect_sends([b"0"])
        with accept_connection(listener, 2) as connection:
            frame_types = [frame[0] for frame in iter(lambda: read_frame(connection.reader), b"")]
        with pytest.raises(ClientError, match="timeout"):
            calls.result()
    assert frame_types.count(PREDECESSOR) == 1
