"""The failure of a zone with a third of the hosts must disconnect no client of the others.

The zone is not contiguous in address order, and has five of the nine ring members. The control labels the zones.
"""

from cluster import Cluster, delete_state_files, list_ring_members
from harness import poll_value, run_script
from probe import Probe


def check_promise(executable, is_control):
    cluster = Cluster(executable, 18).start_cluster()
    ring = list_ring_members(0)
    others = [index for index in cluster.indexes if index not in ring]
    zone = [*sorted(ring)[::2], others[0]]
    if is_control:
        cluster.end_daemons(cluster.indexes)
        delete_state_files(cluster.indexes)
        cluster.failure_domains = ["a" if index in zone else "bc"[index % 2] for index in cluster.indexes]
        cluster.start_cluster()
    probe = Probe(others[-1], "dispatch")
    cluster.end_daemons(zone)
    error = poll_value(lambda: probe.end_error, 20)
    return not error, f"after the failure of the hosts {zone}, a client of another has the error {error!r}"


run_script(check_promise)
