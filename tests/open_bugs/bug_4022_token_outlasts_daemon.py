"""A leader must lose its fencing token at its daemon's crash. In the control, it receives before it asks."""

from cluster import Cluster, elect_candidate
from harness import run_script


def check_promise(executable, is_control):
    cluster = Cluster(executable, 3).start_cluster()
    leader = elect_candidate(0, lease_s=5)
    cluster.end_daemons([0])
    if is_control:
        leader.receive(5)
    token = leader.get_fencing_token("dispatch")
    return token is None, f"after its daemon's crash, the leader's token is {token}"


run_script(check_promise)
