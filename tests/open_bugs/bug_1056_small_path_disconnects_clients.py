"""A message must pass a leaf's path that drops packets above 600 bytes. In the control, it drops those above 1,000."""

from cluster import Cluster, connect_client
from harness import run_command, run_script
from socket_client import encode_send


def check_promise(executable, is_control):
    run_command("ip", "link", "set", "dev", "lo", "gso_max_segs", "1")
    cluster = Cluster(executable, 4, "mtu = 1400\nring_size = 3").start_cluster()
    leaf_index = cluster.wait_for_role("leaf")[0]
    sender = connect_client(leaf_index)
    cluster.set_partition([leaf_index], f"ip length > {1000 if is_control else 600}")
    sender.write_requests(encode_send("depot/7", bytes(5000)))
    is_confirmed = sender.try_flush(30)
    return is_confirmed, f"the message is {'confirmed' if is_confirmed else 'unconfirmed'}"


run_script(check_promise)
