"""A late leaf must be resumed after its fault, also at the supported round trip of 59 ms.

The leaf pauses for 0.5 s, and is then throttled until it is suspended. In the control, the round trip is 40 ms.
"""

import time

from cluster import Cluster, connect_client
from harness import poll_value, run_script, wait_until
from probe import Probe
from socket_client import discard_input_in_thread, encode_subscribe

DISTANT_INDEX, RESUMPTION_TIMEOUT_S = 5, 30


def check_promise(executable, is_control):
    round_trip_ms = 40 if is_control else 59
    cluster = Cluster(executable, 6)
    cluster.extra_settings[DISTANT_INDEX] = f"leaf_only = true\nshaper.one_way_delay_us = {1000 * round_trip_ms}"
    cluster.start_cluster()
    member = connect_client(DISTANT_INDEX)
    member.confirm_requests(encode_subscribe(["dispatch"]))
    discard_input_in_thread([member.stream])
    probe = Probe(0, "dispatch")
    time.sleep(5)
    cluster.pause_daemon(DISTANT_INDEX, 0.5)
    poll_value(lambda: probe.last_view_cause == "RESUMED", 2)
    with cluster.throttle_daemon(DISTANT_INDEX):
        time.sleep(3)
        wait_until("the leaf's suspension", lambda: probe.last_view_cause == "SUSPENDED")
    is_resumed = poll_value(lambda: probe.last_view_cause == "RESUMED", RESUMPTION_TIMEOUT_S)
    return is_resumed, f"within {RESUMPTION_TIMEOUT_S} s of the fault, the leaf's last view is {probe.last_view_cause}"


run_script(check_promise)
