"""A client that sends to itself, and receives after each ReceiveBufferFullError, must keep its connection.

It subscribes from the oldest of 14 MB, and sends 40 MB to that group. In the control, it subscribes without a replay.
"""

from contextlib import suppress

import ordercast
from cluster import Cluster, connect_library
from harness import run_script

PAYLOAD, HISTORY_MESSAGE_COUNT, SEND_COUNT = bytes(10_000), 1400, 4000


def check_promise(executable, is_control):
    Cluster(executable, 3).start_cluster()
    with connect_library(0) as sender:
        for _ in range(HISTORY_MESSAGE_COUNT):
            sender.send("jobs", PAYLOAD, timeout=None)
    client, sent_count = connect_library(0), 0
    client.subscribe("jobs", after=None if is_control else "oldest")
    try:
        while sent_count < SEND_COUNT:
            try:
                client.send("jobs", PAYLOAD, timeout=None)
                sent_count += 1
            except ordercast.ReceiveBufferFullError:
                with suppress(TimeoutError):
                    while True:
                        client.receive(timeout=0.2)
    except (ordercast.ClosingError, ordercast.DisconnectedError) as error:
        return False, f"{error!r} after {sent_count} sends"
    return True, f"all {sent_count} sends were accepted"


run_script(check_promise)
