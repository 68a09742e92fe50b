"""An upload through a leaf's uplink of 40 kbit/s must disconnect none of its clients. The control has 2 Mbit/s."""

from cluster import Cluster, connect_client, limit_uplinks
from harness import poll_value, run_command, run_script
from probe import Probe
from socket_client import encode_send


def check_promise(executable, is_control):
    run_command("ip", "link", "set", "dev", "lo", "gso_max_segs", "1")
    cluster = Cluster(executable, 4, "mtu = 1400\nring_size = 3").start_cluster()
    leaf_index = cluster.wait_for_role("leaf")[0]
    Probe(cluster.wait_for_role("ring_member")[0], "background", interval_s=0.05)
    probe, sender = Probe(leaf_index, "dispatch", interval_s=60), connect_client(leaf_index)
    limit_uplinks([leaf_index], "2mbit burst 16k" if is_control else "40kbit burst 16k", "bfifo limit 128000")
    sender.write_requests(*[encode_send("depot/7", bytes(2000))] * 100)
    error = poll_value(lambda: probe.end_error, 40)
    return not error, f"another client of the leaf has the error {error!r}"


run_script(check_promise)
