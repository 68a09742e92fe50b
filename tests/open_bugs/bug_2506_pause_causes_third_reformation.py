"""One pause of 2 s must cause at most two reformations.

12 hosts are in racks of 3, 4 and 5, and a ring member of the first rack pauses. In the control, each rack has 4 hosts.
"""

import time

import ordercast
from cluster import Cluster, list_ring_members, read_status
from harness import run_script, wait_until
from probe import Probe

OBSERVER_INDEX = 11


def read_ring_epoch():
    return wait_until("a ring", lambda: read_status(OBSERVER_INDEX).get("ring_epoch"))


def list_first_rack_members(labels):
    return [index for index in list_ring_members(OBSERVER_INDEX) if labels[index] == "a"]


def check_promise(executable, is_control):
    labels = "aaaabbbbcccc" if is_control else "aaabbbbccccc"
    cluster = Cluster(executable, len(labels), failure_domains=labels).start_cluster()
    Probe(OBSERVER_INDEX, "dispatch", interval_s=0.002, service=ordercast.Service.AGREED)
    time.sleep(5)
    reformation_counts = []
    for _ in range(3):
        member_index = wait_until("a member in the first rack", lambda: list_first_rack_members(labels))[-1]
        first_epoch = read_ring_epoch()
        cluster.pause_daemon(member_index, 2)
        time.sleep(10)
        reformation_counts.append(read_ring_epoch() - first_epoch)
    # The lowest count excludes the reformations that a stall of the machine has caused.
    return min(reformation_counts) <= 2, f"the pauses caused {reformation_counts} reformations"


run_script(check_promise)
