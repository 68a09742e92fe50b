"""An expired cursor must get `expired` after graceful restarts of the leaves on which its messages have expired.

The holders of a sender's messages restart, so leaves get the copies. The leaves are non-voters, which are never
promoted. Those with a copy restart after the expiry, which the control omits.
"""

import signal
import time

from cluster import Cluster, connect_client, list_history_holders
from harness import run_script, sleep_until, wait_until
from socket_client import encode_send

HISTORY_S = 10
SETTINGS = f"ring_size = 3\nreplica_count = 7\nlimits.history_ms = {HISTORY_S * 1000}"


def restart_daemon(cluster, index):
    cluster.end_daemons([index], signal.SIGTERM)
    cluster.start_daemons([index])
    wait_until("a complete cluster", cluster.is_complete)


def check_promise(executable, is_control):
    cluster = Cluster(executable, 12, SETTINGS, non_voter_count=5).start_cluster()
    sender = connect_client(cluster.indexes[-1])
    cursor = sender.fetch_cursor()
    sender.confirm_requests(*[encode_send("jobs", bytes(10_000))] * 50)
    sender.stream.close()
    expiry_time = time.monotonic() + HISTORY_S
    time.sleep(0.5)
    for index in list_history_holders(cluster.indexes, 300_000):
        restart_daemon(cluster, index)
    holders = list_history_holders(cluster.indexes, 300_000)
    sleep_until(expiry_time + 3)
    for index in [] if is_control else holders:
        restart_daemon(cluster, index)
    _, gap = connect_client(0).replay_group("jobs", cursor)
    return gap != "lost", f"the expired cursor got {gap}; {holders = }"


run_script(check_promise)
