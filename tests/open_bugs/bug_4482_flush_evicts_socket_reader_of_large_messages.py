"""A `flush` in a replay must not disconnect a socket client whose receive limit is below one message.

A worker with a limit of 512 KiB replays 14 messages of 1 MB. It sends after each, and flushes, except in the control.
"""

from contextlib import suppress

import ordercast
from cluster import Cluster, connect_library
from harness import run_script

HISTORY_MESSAGE_COUNT = 14


def check_promise(executable, is_control):
    Cluster(executable, 3).start_cluster()
    with connect_library(1) as sender:
        for _ in range(HISTORY_MESSAGE_COUNT):
            sender.send("jobs", bytes(1_000_000), timeout=None)
    worker, message_count = connect_library(0, receive_limit_bytes=512 << 10), 0
    worker.subscribe("jobs", after="oldest")
    try:
        while message_count < HISTORY_MESSAGE_COUNT:
            if isinstance(worker.receive(timeout=60), ordercast.Message):
                message_count += 1
                with suppress(ordercast.ReceiveBufferFullError):
                    worker.send("results", b"done")
                    if not is_control:
                        worker.flush()
    except (ordercast.ClosingError, ordercast.DisconnectedError) as error:
        return False, f"{error!r} after {message_count} of {HISTORY_MESSAGE_COUNT} messages"
    return True, f"the worker has received {message_count} messages"


run_script(check_promise)
