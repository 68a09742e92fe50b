"""A stalled reader's unread events must stay near `receive_limit_bytes`, which is 8 MiB.

It reads nothing for 5 s of 10 MB/s, just after another daemon has paused for 0.3 s. In the control, no daemon pauses.
"""

import time
from contextlib import suppress

import ordercast
from cluster import Cluster, connect_library
from harness import run_script, sleep_until

MESSAGE_BYTES, MESSAGE_COUNT, DURATION_S = 10_000, 5000, 5
# The limit, the socket's buffer and 1 s of traffic.
MAX_UNREAD_BYTES = 19 << 20


def check_promise(executable, is_control):
    cluster = Cluster(executable, 5).start_cluster()
    reader, sender = connect_library(0), connect_library(1)
    reader.join("depot/7")
    reader.receive(30)
    time.sleep(8)
    if not is_control:
        cluster.pause_daemon(4, 0.3)
        time.sleep(0.5)
    started_at = time.monotonic()
    for index in range(MESSAGE_COUNT):
        sleep_until(started_at + DURATION_S * index / MESSAGE_COUNT)
        sender.send("depot/7", bytes(MESSAGE_BYTES), timeout=30)
    sender.flush(30)
    unread_bytes = 0
    with suppress(ordercast.DisconnectedError):
        while unread_bytes < MESSAGE_BYTES * MESSAGE_COUNT:
            unread_bytes += len(getattr(reader.receive(30), "payload", b""))
    return unread_bytes <= MAX_UNREAD_BYTES, f"the stalled reader had {unread_bytes} unread bytes"


run_script(check_promise)
