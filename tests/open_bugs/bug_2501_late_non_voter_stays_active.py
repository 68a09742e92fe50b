"""A late leaf must be suspended, so that safe messages do not wait for it, unless a quarter of the daemons are.

Of 5 voters and 23 non-voters, three leaves are throttled in turn. In the control, `hosts` lists all 28 daemons.
"""

import time
from contextlib import ExitStack

from cluster import Cluster, read_status
from harness import run_script
from probe import Probe

VOTER_COUNT, DAEMON_COUNT, LATE_INDEXES = 5, 28, [25, 26, 27]
# The median wait for a throttled leaf is about 36 ms.
MAX_ADDED_LATENCY_MS = 22


def check_promise(executable, is_control):
    non_voter_count = 0 if is_control else DAEMON_COUNT - VOTER_COUNT
    cluster = Cluster(executable, DAEMON_COUNT, "ring_size = 5\nreplica_count = 5", non_voter_count)
    cluster.extra_settings = dict.fromkeys(range(VOTER_COUNT, DAEMON_COUNT), "leaf_only = true")
    cluster.start_cluster()
    probe = Probe(VOTER_COUNT, "dispatch", interval_s=0.013)
    baseline_ms = probe.measure_median_ms(4)
    with ExitStack() as stack:
        for index in LATE_INDEXES:
            stack.enter_context(cluster.throttle_daemon(index))
            time.sleep(5)
        latency_ms = probe.measure_median_ms(15)
        active_count = read_status(0).get("active_daemon_count")
    return latency_ms <= baseline_ms + MAX_ADDED_LATENCY_MS, (
        f"the median latency rose from {baseline_ms:.1f} to {latency_ms:.1f} ms, with {active_count} active daemons"
    )


run_script(check_promise)
