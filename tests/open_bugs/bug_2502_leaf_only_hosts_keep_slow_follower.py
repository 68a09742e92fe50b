"""A slow follower must be demoted and suspended, so that safe messages do not wait for it.

Of 24 hosts, 4 are `leaf_only`, and one follower is throttled. In the control, no host is `leaf_only`.
"""

import time

from cluster import Cluster, list_ring_members, read_status
from harness import run_script
from probe import Probe

MAX_ADDED_LATENCY_MS = 15


def check_promise(executable, is_control):
    cluster = Cluster(executable, 24)
    if not is_control:
        cluster.extra_settings = dict.fromkeys(cluster.indexes[-4:], "leaf_only = true")
    cluster.start_cluster()
    probe = Probe(list_ring_members(0)[0], "dispatch", interval_s=0.006)
    baseline_ms = probe.measure_median_ms(4)
    slow_index = cluster.wait_for_role("replica")[0]
    with cluster.throttle_daemon(slow_index):
        time.sleep(4)
        latency_ms = probe.measure_median_ms(15)
        role = read_status(slow_index).get("role")
    return latency_ms <= baseline_ms + MAX_ADDED_LATENCY_MS, (
        f"the median latency rose from {baseline_ms:.1f} to {latency_ms:.1f} ms, and the slow daemon's role is {role}"
    )


run_script(check_promise)
