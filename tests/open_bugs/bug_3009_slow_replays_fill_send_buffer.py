"""Slow replays must not delay the sends of another connection.

150 clients of one daemon, each with 2,400 groups, replay 20 MB at 300 kB/s. Another client of that daemon sends 50 kB
every 20 ms. In the control, each reader has 24 groups.
"""

import time
from contextlib import suppress

from cluster import Cluster, connect_client, read_metrics
from harness import run_script
from socket_client import encode_send, encode_subscribe

READ_RATE, DURATION_S, MAX_WAIT_S = 300_000, 20, 3


def check_promise(executable, is_control):
    Cluster(executable, 3).start_cluster()
    sender = connect_client(0)
    cursor = sender.fetch_cursor()
    sender.send_backlog("truck/0", 20)
    frame = encode_subscribe([f"truck/{index}" for index in range(24 if is_control else 2400)], cursor=cursor)
    readers = [connect_client(1) for _ in range(150)]
    for reader in readers:
        reader.write_requests(frame)
        reader.stream.setblocking(False)
    writer, max_wait_s = connect_client(1), 0
    sent_at = started_at = time.monotonic()
    while time.monotonic() < started_at + DURATION_S:
        time.sleep(0.02)
        for reader in readers:
            with suppress(BlockingIOError):
                reader.stream.recv(READ_RATE // 50)
        while writer.read_frame(0):
            pass
        max_wait_s = max(max_wait_s, time.monotonic() - sent_at)
        if writer.confirmed_bytes == writer.sent_bytes and not writer.is_daemon_full:
            sent_at = time.monotonic()
            writer.write_requests(encode_send("other", bytes(50_000)))
            writer.request_flush()
    buffer_bytes = read_metrics(1)["protocol"]["send_buffer_bytes"]
    return max_wait_s < MAX_WAIT_S, f"the longest wait was {max_wait_s:.2f} s; send_buffer_bytes = {buffer_bytes}"


run_script(check_promise)
