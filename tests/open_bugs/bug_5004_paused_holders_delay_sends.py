"""A stalled replay from the oldest position may hold its connection's later requests for 1 s.

All followers pause. A client subscribes from the oldest position, and sends. In the control, it requests no replay.
"""

import signal
import time

import ordercast
from cluster import Cluster, connect_client, connect_library
from harness import run_script

SETTINGS = "ring_size = 3\nreplica_count = 7\nremoval_timeout_ms = 30_000"
FLUSH_TIMEOUT_S = 5


def check_promise(executable, is_control):
    cluster = Cluster(executable, 10, SETTINGS).start_cluster()
    leaf = cluster.wait_for_role("leaf")[0]
    for index in cluster.indexes:
        connect_client(index).send_backlog("other", 1)
    cluster.signal_daemons(cluster.wait_for_role("replica"), signal.SIGSTOP)
    time.sleep(2)
    reader = connect_library(leaf)
    reader.subscribe(["jobs"], after=None if is_control else ordercast.OLDEST)
    reader.send("replies", b"reply")
    try:
        reader.flush(FLUSH_TIMEOUT_S)
    except TimeoutError:
        return False, f"the send was not confirmed within {FLUSH_TIMEOUT_S} s"
    return True, f"the send was confirmed within {FLUSH_TIMEOUT_S} s"


run_script(check_promise)
