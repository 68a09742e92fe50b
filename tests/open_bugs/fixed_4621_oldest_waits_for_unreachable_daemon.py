"""A replay from the oldest position must not wait for an unreachable daemon if its own daemon has the whole history.

The stores of three daemons are full. One daemon restarts, and then another is partitioned. The control omits the
restart.
"""

import signal
import time
from contextlib import suppress

import ordercast
from cluster import Cluster, connect_client, connect_library
from harness import run_script

SETTINGS = "ring_size = 3\nremoval_timeout_ms = 20_000\nlimits.history_bytes = 40_000_000\nlimits.history_ms = 600_000"
EVENT_TIMEOUT_S = 5


def check_promise(executable, is_control):
    cluster = Cluster(executable, 3, SETTINGS).start_cluster()
    connect_client(2).send_backlog("jobs", 64)
    if not is_control:
        cluster.end_daemons([0], signal.SIGTERM)
        cluster.start_daemons([0])
    cluster.wait_until_complete()
    reader = connect_library(2)
    cluster.set_partition([1])
    time.sleep(0.5)
    deadline = time.monotonic() + EVENT_TIMEOUT_S
    with suppress(ordercast.OrdercastError, TimeoutError):
        reader.subscribe(["jobs"], after=ordercast.OLDEST)
        while (remaining_s := deadline - time.monotonic()) > 0:
            if isinstance(reader.receive(remaining_s), ordercast.Message):
                return True, f"the replay delivered a message within {EVENT_TIMEOUT_S} s"
    return False, f"the replay delivered no message within {EVENT_TIMEOUT_S} s"


run_script(check_promise)
