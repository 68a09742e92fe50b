"""A replay must not disconnect a reader that is faster than its group, also if that reader calls `flush`.

A worker replays 40 MB at 5 MB/s, while its group has 2 MB/s. It sends after its first message, and flushes, except in
the control.
"""

import itertools
import threading
import time
from contextlib import suppress

import ordercast
from cluster import Cluster, connect_library
from harness import run_script, sleep_until

PAYLOAD, HISTORY_MESSAGE_COUNT, EXPECTED_MESSAGE_COUNT = bytes(10_000), 4000, 7500
SENDS_PER_SECOND, RECEIVES_PER_SECOND = 200, 500


def send_live_messages(sender):
    started_at = time.monotonic()
    for index in itertools.count():
        sleep_until(started_at + index / SENDS_PER_SECOND)
        sender.send("jobs", PAYLOAD, timeout=None)


def check_promise(executable, is_control):
    Cluster(executable, 3).start_cluster()
    sender, worker, message_count = connect_library(1), connect_library(0), 0
    for _ in range(HISTORY_MESSAGE_COUNT):
        sender.send("jobs", PAYLOAD, timeout=None)
    sender.flush()
    threading.Thread(target=send_live_messages, args=[sender], daemon=True).start()
    worker.subscribe("jobs", after="oldest")
    try:
        while message_count < EXPECTED_MESSAGE_COUNT:
            if not isinstance(worker.receive(timeout=60), ordercast.Message):
                continue
            message_count += 1
            if message_count == 1:
                worker.send("results", b"started")
                if not is_control:
                    with suppress(ordercast.ReceiveBufferFullError):
                        worker.flush()
                started_at = time.monotonic()
            sleep_until(started_at + message_count / RECEIVES_PER_SECOND)
    except (ordercast.ClosingError, ordercast.DisconnectedError) as error:
        return False, f"{error!r} after {message_count} messages"
    return True, f"the worker has received {message_count} messages"


run_script(check_promise)
