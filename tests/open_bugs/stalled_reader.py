"""The workload of the scripts that bound a stalled reader's unread events."""

import time
from contextlib import suppress

import ordercast
from cluster import Cluster, connect_library
from harness import sleep_until

MESSAGE_BYTES, MESSAGES_PER_SECOND = 10_000, 1000


def measure_unread_bytes(executable, inject_fault, message_count):
    """Calls `inject_fault(cluster)`, and sends 10 MB/s. Returns the bytes that a client gets if it reads only then."""
    cluster = Cluster(executable, 5).start_cluster()
    reader, sender = connect_library(0), connect_library(1)
    reader.join("depot/7")
    reader.receive(30)
    time.sleep(8)
    inject_fault(cluster)
    started_at = time.monotonic()
    for index in range(message_count):
        sleep_until(started_at + index / MESSAGES_PER_SECOND)
        sender.send("depot/7", bytes(MESSAGE_BYTES), timeout=30)
    sender.flush(30)
    unread_bytes = 0
    with suppress(ordercast.DisconnectedError):
        while unread_bytes < MESSAGE_BYTES * message_count:
            unread_bytes += len(getattr(reader.receive(30), "payload", b""))
    return unread_bytes
