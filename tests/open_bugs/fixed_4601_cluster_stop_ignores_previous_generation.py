"""`stop --cluster` must fail if a client of the previous generation gets `slow_reader` during the stop.

The ring crashes and restarts while a leaf's client waits for a replay. The command runs as soon as the next generation
is active. In the control, it runs after the client's notice.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, connect_client, get_socket_path, list_ring_members, read_status
from harness import run_script, wait_until
from socket_client import NOTICE, NOTICE_NAMES, encode_send, encode_subscribe


def read_notice(client):
    """Returns the name of the client's NOTICE or None, and the time of its arrival."""
    notices = (NOTICE_NAMES[body[0]] for kind, body in iter(lambda: client.read_frame(60), None) if kind == NOTICE)
    return next(notices, None), time.monotonic()


def check_promise(executable, is_control):
    cluster = Cluster(executable, 7, "ring_size = 3\nreplica_count = 3").start_cluster()
    ring = list_ring_members(0)
    reader_index, sender_index = [index for index in cluster.indexes if index not in ring][:2]
    previous_generation = wait_until("a generation", lambda: read_status(0).get("generation"))
    sender = connect_client(sender_index)
    cursor = sender.fetch_cursor()
    sender.confirm_requests(encode_send("jobs", b"update"))
    sender.stream.close()
    reader = connect_client(reader_index)
    cluster.end_daemons(ring)
    reader.write_requests(encode_subscribe(["jobs"], cursor=cursor))
    notice_future = ThreadPoolExecutor().submit(read_notice, reader)
    cluster.start_daemons(ring)

    def is_next_generation_active():
        return all(
            status.get("state") == "active" and status["generation"] != previous_generation
            for status in map(read_status, cluster.indexes)
        )

    wait_until("the next generation", is_next_generation_active)
    if is_control:
        notice_future.result()
    time.sleep(0.3)
    start_time = time.monotonic()
    command = [executable, "stop", "--cluster", "--socket", get_socket_path(sender_index)]
    exit_status = subprocess.run(command, capture_output=True, timeout=120).returncode
    notice, notice_time = notice_future.result()
    has_loss = notice == "slow_reader" and notice_time > start_time
    description = f"the client got {notice} at {notice_time - start_time:+.1f} s"
    return exit_status != 0 or not has_loss, f"{description}, and the command exited with {exit_status}"


run_script(check_promise)
