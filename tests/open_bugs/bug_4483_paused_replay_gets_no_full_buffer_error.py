"""A client that receives after each ReceiveBufferFullError must keep its connection.

It subscribes from the oldest of 6 MB, and sends to that group for twice `history_ms`. The control has no replay.
"""

import time
from contextlib import suppress

import ordercast
from cluster import Cluster, connect_client, connect_library
from harness import run_script

HISTORY_S = 10


def receive_pending_events(client):
    with suppress(TimeoutError):
        while True:
            client.receive(timeout=0.5)


def check_promise(executable, is_control):
    Cluster(executable, 3, f"limits.history_ms = {HISTORY_S * 1000}").start_cluster()
    client = connect_library(0)
    connect_client(1).send_backlog("jobs", 6)
    client.subscribe("jobs", after=None if is_control else ordercast.OLDEST)
    started_at = time.monotonic()
    try:
        while time.monotonic() - started_at < 2 * HISTORY_S:
            time.sleep(0.05)
            try:
                client.send("jobs", bytes(50_000), timeout=60)
                client.flush(60)
            except (ordercast.ReceiveBufferFullError, ordercast.ClosingError):
                receive_pending_events(client)
        receive_pending_events(client)
    except ordercast.DisconnectedError as error:
        return False, f"{error!r} after {time.monotonic() - started_at:.0f} s"
    return True, f"the client has kept its connection for {2 * HISTORY_S} s"


run_script(check_promise)
