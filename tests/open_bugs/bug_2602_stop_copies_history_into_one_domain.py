"""A graceful stop must leave the copies of the history in several failure domains.

Nine replicas are in three domains, and a sender's messages have two holders. Six times, the first holder restarts.
In the control, a daemon without history restarts instead.
"""

import signal

from cluster import Cluster, connect_client, list_history_holders
from harness import run_script, wait_until

SETTINGS = "ring_size = 3\nreplica_count = 9\nlimits.history_ms = 600_000"
FAILURE_DOMAINS, RESTART_COUNT = "aaabbbccc", 6


def check_promise(executable, is_control):
    cluster = Cluster(executable, 9, SETTINGS, failure_domains=FAILURE_DOMAINS).start_cluster()
    sender = connect_client(0)
    sender.send_backlog("jobs", 1)
    sender.stream.close()
    cluster.wait_until_complete()
    holders = wait_until("a holder", lambda: list_history_holders(cluster.indexes, 1_000_000))
    for restart_number in range(1, RESTART_COUNT + 1):
        candidates = [index for index in cluster.indexes if (index in holders) != is_control]
        index = candidates[0]
        cluster.end_daemons([index], signal.SIGTERM)
        cluster.start_daemons([index])
        cluster.wait_until_complete()
        holders = list_history_holders(cluster.indexes, 1_000_000)
        if len({FAILURE_DOMAINS[index] for index in holders}) < 2:
            return False, f"after restart {restart_number}, the holders {holders} are in one failure domain"
    return True, f"the holders were in several failure domains after each of {RESTART_COUNT} restarts"


run_script(check_promise)
