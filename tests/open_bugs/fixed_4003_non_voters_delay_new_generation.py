"""A daemon whose generation was replaced during its pause must learn that at once, if every other daemon answers.

Two of the five daemons are non-voters. In the control, `hosts` lists all.
"""

import signal
import time

from cluster import Cluster, read_status
from harness import run_script, wait_until
from probe import Probe

OTHER_INDEXES, PAUSED_INDEX = [0, 1, 2, 3], 4
# Ten times the documented delay.
MAX_DELAY_S = 2


def check_promise(executable, is_control):
    cluster = Cluster(executable, 5, "ring_size = 3", non_voter_count=0 if is_control else 2)
    cluster.extra_settings = dict.fromkeys([3, PAUSED_INDEX], "leaf_only = true")
    cluster.start_cluster()
    probe = Probe(PAUSED_INDEX, "dispatch", interval_s=60)
    time.sleep(1)
    cluster.signal_daemons([PAUSED_INDEX], signal.SIGSTOP)
    cluster.end_daemons(OTHER_INDEXES)
    cluster.start_daemons(OTHER_INDEXES)
    time.sleep(2)
    wait_until("a new generation", lambda: read_status(0).get("active_daemon_count") == len(OTHER_INDEXES))
    cluster.signal_daemons([PAUSED_INDEX], signal.SIGCONT)
    resumed_at = time.monotonic()
    error = wait_until("the client's notice", lambda: probe.end_error)
    delay_s = time.monotonic() - resumed_at
    return delay_s <= MAX_DELAY_S, f"the client got {error!r} {delay_s:.1f} s after the pause"


run_script(check_promise)
