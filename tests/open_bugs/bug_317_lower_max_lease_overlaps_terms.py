"""No second leader may be elected during a term, also if a majority reboots with a lower `max_lease_ms`.

The first leader's daemon is paused meanwhile. The control keeps `max_lease_ms`.
"""

import signal

from cluster import Cluster, delete_state_files, elect_candidate
from harness import run_script

REBOOTED_INDEXES = [1, 2]


def check_promise(executable, is_control):
    cluster = Cluster(executable, 3, "max_lease_ms = 15000").start_cluster()
    first_leader = elect_candidate(0, 15)
    cluster.signal_daemons([0], signal.SIGSTOP)
    cluster.end_daemons(REBOOTED_INDEXES)
    delete_state_files(REBOOTED_INDEXES)
    if not is_control:
        cluster.settings = "max_lease_ms = 500"
    cluster.start_daemons(REBOOTED_INDEXES)
    elect_candidate(1, 0.5)
    token = first_leader.get_fencing_token("dispatch")
    return token is None, f"at the second leader's election, the first one's token is {token}"


run_script(check_promise)
