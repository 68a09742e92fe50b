"""The sends that wait for the start of a replay from the oldest position must not block other clients of the daemon.

All followers pause. Four clients subscribe from the oldest position and send until they are refused, and then another
client sends. In the control, they subscribe without a replay.
"""

import signal
import time
from contextlib import suppress

import ordercast
from cluster import Cluster, connect_client, connect_library
from harness import run_script

SETTINGS = "ring_size = 3\nreplica_count = 7\nremoval_timeout_ms = 30_000"
SEND_TIMEOUT_S = 5


def check_promise(executable, is_control):
    cluster = Cluster(executable, 10, SETTINGS).start_cluster()
    leaf = cluster.wait_for_role("leaf")[0]
    for index in cluster.indexes:
        connect_client(index).send_backlog("other", 1)
    cluster.signal_daemons(cluster.wait_for_role("replica"), signal.SIGSTOP)
    time.sleep(2)
    readers = [connect_library(leaf) for _ in range(4)]
    for reader in readers:
        reader.subscribe(["jobs"], after=None if is_control else ordercast.OLDEST)
        with suppress(ordercast.OrdercastError, TimeoutError):
            for _ in range(400):
                reader.send("replies", bytes(100_000), timeout=0.2)
    neighbor = connect_library(leaf)
    try:
        neighbor.send("unrelated", bytes(1000), timeout=SEND_TIMEOUT_S)
        neighbor.flush(SEND_TIMEOUT_S)
    except (ordercast.OrdercastError, TimeoutError) as error:
        return False, f"the other client's send failed with {error!r}"
    return True, "the other client's send was confirmed"


run_script(check_promise)
