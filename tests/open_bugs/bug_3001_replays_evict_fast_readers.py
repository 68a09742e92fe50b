"""A replay must disconnect no reader that is faster than its groups.

One group has 200 kB/s. 400 clients of one leaf resume after a gap of 16 s, and each reads 1.4 times as fast as that.
In the control they stay subscribed, and have the same backlog because the sender catches up at once.
"""

import threading
import time
from collections import Counter
from contextlib import suppress

from cluster import Cluster, connect_client
from harness import run_script, sleep_until
from socket_client import (
    GAP_NAMES,
    HISTORY_UNAVAILABLE,
    NOTICE,
    NOTICE_NAMES,
    encode_send,
    encode_subscribe,
    take_frame,
)

READER_COUNT, PAYLOAD_BYTES, MESSAGE_RATE, GAP_S, DURATION_S = 400, 10_000, 20, 16, 60
READ_RATE = 1.4 * PAYLOAD_BYTES * MESSAGE_RATE


def read_failures(reader, max_bytes):
    """Reads up to `max_bytes`, and yields the reason of each notice and gap."""
    with suppress(BlockingIOError):
        reader.buffer += reader.stream.recv(max_bytes)
    while frame := take_frame(reader.buffer):
        if names := {NOTICE: NOTICE_NAMES, HISTORY_UNAVAILABLE: GAP_NAMES}.get(frame[0]):
            yield names[frame[1][0]]


def send_messages(sender, started_at):
    for index in range(MESSAGE_RATE * (GAP_S + DURATION_S)):
        sleep_until(started_at + index / MESSAGE_RATE)
        sender.confirm_requests(encode_send("region/1", bytes(PAYLOAD_BYTES)))


def check_promise(executable, is_control):
    cluster = Cluster(executable, 5, "ring_size = 3").start_cluster()
    leaf_index, sender = cluster.wait_for_role("leaf")[0], connect_client(cluster.wait_for_role("ring_member")[0])
    cursor, readers = sender.fetch_cursor(), [connect_client(leaf_index) for _ in range(READER_COUNT)]
    if is_control:
        for reader in readers:
            reader.confirm_requests(encode_subscribe(["region/1"]))
    threading.Thread(target=send_messages, args=(sender, time.monotonic() - GAP_S * is_control), daemon=True).start()
    if not is_control:
        time.sleep(GAP_S)
        for reader in readers:
            reader.write_requests(encode_subscribe(["region/1"], cursor=cursor))
    for reader in readers:
        reader.stream.setblocking(False)
    started_at, failures = time.monotonic(), Counter()
    for step in range(10 * DURATION_S):
        sleep_until(started_at + step / 10)
        failures.update(reason for reader in readers for reason in read_failures(reader, int(READ_RATE / 10)))
    return not failures, f"the failures of {READER_COUNT} readers are {dict(failures)}"


run_script(check_promise)
