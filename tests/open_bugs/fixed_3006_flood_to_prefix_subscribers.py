"""A connection that floods a group with many recipients must be slowed, so that other clients wait under 3 s.

One leaf has 500 prefix subscribers of the group, and one member. In the control, all 501 readers are members.
"""

import multiprocessing
import time

import ordercast
from cluster import Cluster, connect_client
from harness import run_script
from probe import Probe
from socket_client import discard_input, encode_send, encode_subscribe

FLOOD_DURATION_S, MAX_WAIT_S = 10, 3


def check_promise(executable, is_control):
    cluster = Cluster(executable, 7, "ring_size = 3\nreplica_count = 5").start_cluster()
    reader_index, sender_index = cluster.wait_for_role("leaf")[:2]
    readers = [connect_client(reader_index) for _ in range(501)]
    for index, reader in enumerate(readers):
        is_member = is_control or index == 0
        reader.confirm_requests(encode_subscribe(["region/1"]) if is_member else encode_subscribe(prefixes=["region/"]))
    streams = [reader.stream for reader in readers]
    multiprocessing.get_context("fork").Process(target=discard_input, args=(streams,), daemon=True).start()
    probes = [
        Probe(reader_index, "probe/local", service=ordercast.Service.AGREED),
        Probe(cluster.wait_for_role("ring_member")[0], "probe/remote"),
    ]
    sender, deadline = connect_client(sender_index), time.monotonic() + FLOOD_DURATION_S
    while time.monotonic() < deadline:
        sender.write_requests(*[encode_send("region/1", bytes(200))] * 3000)
        sender.try_flush()
    time.sleep(MAX_WAIT_S + 1)
    waits_s = [round(probe.get_max_wait_s(), 2) for probe in probes]
    errors = [probe.end_error for probe in probes]
    return max(waits_s) < MAX_WAIT_S, f"on that leaf and elsewhere, the longest waits were {waits_s} s; errors {errors}"


run_script(check_promise)
