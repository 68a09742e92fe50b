"""Bug 4941: after a subscription from the oldest message, a send waits for the first cursor, but not for the replay."""

import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import TIMEOUT, accept_client, create_listener, read_frame, write_frame
from test_resumption import open_resuming_client

pytestmark = pytest.mark.requires("resumption", "socket")

REPLAYING_PROGRESS_FRAME = struct.pack("<BQ?", 0x19, 7, True)


def test_send_waits_for_the_first_progress_of_the_replay(connect_client):
    with create_listener() as listener, ThreadPoolExecutor() as executor:
        client = open_resuming_client(connect_client, listener.getsockname(), ["group"], "oldest")
        send_future = executor.submit(client.send, ["group"], b"payload")
        with accept_client(listener, 1) as (stream, _), stream.makefile("rb", buffering=0) as reader:
            assert b"group" in read_frame(reader)
            stream.settimeout(0.5)
            with pytest.raises(TimeoutError):
                stream.recv(1)
            stream.settimeout(TIMEOUT)
            write_frame(stream, REPLAYING_PROGRESS_FRAME)
            assert read_frame(reader).endswith(b"payload")
            send_future.result(TIMEOUT)
