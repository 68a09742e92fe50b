"""The history must outlast crashes of its holders, if the cluster is complete again before each.

The holders of a follower's 1 MB crash and restart in turn, 5 s apart. In the control, they stop gracefully.
"""

import signal
import time

from cluster import Cluster, connect_client, list_history_holders
from harness import run_script

SETTINGS = "ring_size = 3\nreplica_count = 9\nlimits.history_ms = 600_000"


def check_promise(executable, is_control):
    cluster = Cluster(executable, 9, SETTINGS).start_cluster()
    sender = connect_client(cluster.wait_for_role("replica")[0])
    cursor = sender.fetch_cursor()
    sender.send_backlog("jobs", 1)
    sender.stream.close()
    cluster.wait_until_complete()
    holders = list_history_holders(cluster.indexes, 1_000_000)
    for index in holders:
        cluster.end_daemons([index], signal.SIGTERM if is_control else signal.SIGKILL)
        cluster.start_daemons([index])
        cluster.wait_until_complete()
        time.sleep(3.5)
    replayed_count, gap = connect_client(0).replay_group("jobs", cursor)
    return replayed_count == 100 and not gap, f"{replayed_count} of 100 messages were replayed; {holders = }, {gap = }"


run_script(check_promise)
