"""A pause of 4 s must not disconnect a daemon's clients, also if the other hosts crash and restart meanwhile.

In the control, they keep running.
"""

import signal
import time

from cluster import Cluster
from harness import poll_value, run_script
from probe import Probe

OTHER_INDEXES, PAUSED_INDEX = [0, 1], 2


def check_promise(executable, is_control):
    cluster = Cluster(executable, 3).start_cluster()
    probe = Probe(PAUSED_INDEX, "dispatch", interval_s=60)
    cluster.signal_daemons([PAUSED_INDEX], signal.SIGSTOP)
    if not is_control:
        cluster.end_daemons(OTHER_INDEXES)
        cluster.start_daemons(OTHER_INDEXES)
    time.sleep(4)
    cluster.signal_daemons([PAUSED_INDEX], signal.SIGCONT)
    error = poll_value(lambda: probe.end_error, 15)
    return not error, f"the paused daemon's client has the error {error!r}"


run_script(check_promise)
