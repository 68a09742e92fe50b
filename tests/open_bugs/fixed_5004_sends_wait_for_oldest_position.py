"""A replay from the oldest position may hold its connection's later requests for 1 s, but not until a removal.

The stores have evicted messages, and a leaf without messages crashes. The control omits the crash.
"""

import time

import ordercast
from cluster import Cluster, connect_client, connect_library
from harness import run_script

SETTINGS = "ring_size = 3\nreplica_count = 5\nremoval_timeout_ms = 20_000\nlimits.history_bytes = 4_000_000"
FLUSH_TIMEOUT_S = 5


def check_promise(executable, is_control):
    cluster = Cluster(executable, 7, SETTINGS).start_cluster()
    reader_index, crashed_index = cluster.wait_for_role("leaf")
    for index in cluster.indexes:
        connect_client(index).send_backlog("other", 3)
    if not is_control:
        cluster.end_daemons([crashed_index])
    time.sleep(1)
    reader = connect_library(reader_index)
    reader.subscribe(["jobs"], after=ordercast.OLDEST)
    reader.send("replies", b"reply")
    try:
        reader.flush(FLUSH_TIMEOUT_S)
    except TimeoutError:
        return False, f"the send was not confirmed within {FLUSH_TIMEOUT_S} s"
    return True, f"the send was confirmed within {FLUSH_TIMEOUT_S} s"


run_script(check_promise)
