"""A cursor that is too old for the stores gets its `expired` without a wait for the removal of an unrelated daemon.

The stores have evicted the cursor's next message, and a leaf without messages crashes. The control omits the crash.
"""

import time

import ordercast
from cluster import Cluster, connect_client, connect_library
from harness import run_script

SETTINGS = "ring_size = 3\nreplica_count = 3\nremoval_timeout_ms = 30_000\nlimits.history_bytes = 4_000_000"
RECEIVE_TIMEOUT_S = 15


def check_promise(executable, is_control):
    cluster = Cluster(executable, 7, SETTINGS).start_cluster()
    reader_index, sender_index, *_, crashed_index = cluster.wait_for_role("leaf")
    observer = connect_library(reader_index)
    observer.join("first")
    cursor = observer.receive(RECEIVE_TIMEOUT_S).cursor
    connect_client(sender_index).send_backlog("other", 12)
    if not is_control:
        cluster.end_daemons([crashed_index])
    time.sleep(1)
    reader = connect_library(reader_index)
    reader.subscribe(["other"], after=cursor)
    try:
        while not isinstance(reader.receive(RECEIVE_TIMEOUT_S), ordercast.HistoryUnavailable):
            pass
    except TimeoutError:
        return False, f"no gap was reported within {RECEIVE_TIMEOUT_S} s"
    return True, f"the gap was reported within {RECEIVE_TIMEOUT_S} s"


run_script(check_promise)
