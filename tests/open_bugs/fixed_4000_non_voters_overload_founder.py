"""400 daemons must form a cluster within 20 s, on the founder's documented link of 12,000 datagrams/s.

Five are voters, and the others `replica_eligible` non-voters, as in the Helm chart. In the control, `hosts` lists all.
"""

import signal
from pathlib import Path

from cluster import Cluster, get_socket_path, limit_uplinks, read_status
from harness import poll_value, run_script, wait_until

DAEMON_COUNT, VOTER_COUNT, DATAGRAM_RATE, TIMEOUT_S = 400, 5, 12_000, 20


def is_formed():
    status = read_status(DAEMON_COUNT - 1)
    return status.get("active_daemon_count") == DAEMON_COUNT and len(status["ring"]) == VOTER_COUNT


def check_promise(executable, is_control):
    settings = f"mtu = 1400\nring_size = {VOTER_COUNT}\nreplica_eligible = true\ntuning.segmentation_offload = false"
    cluster = Cluster(executable, DAEMON_COUNT, settings, 0 if is_control else DAEMON_COUNT - VOTER_COUNT)
    # With a minimum packet size, a bit rate is a packet rate. One of the first hosts by name becomes the founder.
    rate = f"{DATAGRAM_RATE * 1500 * 8}bit mpu 1500 burst 64k cburst 64k"
    limit_uplinks(range(VOTER_COUNT), rate, "pfifo limit 10000")
    for index in cluster.indexes:
        cluster.start_daemons([index])
        wait_until(f"the start of daemon {index}", Path(get_socket_path(index)).exists, interval_s=0.001)
        cluster.signal_daemons([index], signal.SIGSTOP)
    cluster.signal_daemons(cluster.indexes, signal.SIGCONT)
    has_formed = poll_value(is_formed, TIMEOUT_S, interval_s=1)
    return has_formed, f"{DAEMON_COUNT} daemons formed {'a' if has_formed else 'no'} cluster within {TIMEOUT_S} s"


run_script(check_promise)
