"""The client of a daemon that is cut off must get its notice within 20 s, also if the daemon runs for 1% of the time.

In the control, it runs for half of the time.
"""

from cluster import Cluster
from harness import poll_value, run_script
from probe import Probe

TIMEOUT_S = 20


def check_promise(executable, is_control):
    cluster = Cluster(executable, 3).start_cluster()
    probe = Probe(2, "dispatch")
    cluster.set_partition([2])
    with cluster.throttle_daemon(2, pause_s=0.5, run_s=0.5 if is_control else 0.005):
        error = poll_value(lambda: probe.end_error, TIMEOUT_S)
    return bool(error), f"within {TIMEOUT_S} s of the partition, the client has the error {error!r}"


run_script(check_promise)
