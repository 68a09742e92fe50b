"""A daemon's memory must stay within the bounds of docs/internals/daemon.md, also during stalled replays.

The cluster has its 65,536 prefixes. 1,500 connections of a leaf each replay one group with 4,000 further prefixes, and
read nothing. The control requests those prefixes in a second SUBSCRIBE, so that the replay has only the group.
"""

import time

from cluster import Cluster, connect_client
from harness import run_script
from socket_client import LEAVE, encode_frame, encode_subscribe

CONNECTION_COUNT = 1500
# receive_budget_bytes, request_budget_bytes, send_buffer_bytes, 100 KiB for each connection, and a margin.
MAX_MEMORY_MIB = 512 + 64 + 4 + CONNECTION_COUNT // 10 + 100


def check_promise(executable, is_control):
    cluster = Cluster(executable, 4, "ring_size = 3").start_cluster()
    leaf_index, member_index = cluster.wait_for_role("leaf")[0], cluster.wait_for_role("ring_member")[0]
    clients = [connect_client(member_index) for _ in range(16)]
    for number, client in enumerate(clients):
        client.confirm_requests(encode_subscribe(prefixes=[f"{number}/{index}" for index in range(4096)]))
    sender = connect_client(member_index)
    cursor = sender.fetch_cursor()
    sender.send_backlog("depot/1", 10)
    prefixes = [f"truck/{index}" for index in range(4000)]
    # The request behind the replay makes the daemon order the SUBSCRIBE, which frees the send buffer.
    frames = [encode_subscribe(["depot/1"], prefixes, cursor), encode_frame(LEAVE, b"other")]
    if is_control:
        frames = [encode_subscribe(["depot/1"], cursor=cursor), encode_subscribe(prefixes=prefixes)]
    for _ in range(CONNECTION_COUNT):
        clients.append(connect_client(leaf_index, receive_limit_bytes=400_000))
        clients[-1].write_requests(*frames)
        time.sleep(0.005)
    time.sleep(20)
    memory_mib = cluster.read_peak_memory_mib(leaf_index)
    return memory_mib <= MAX_MEMORY_MIB, f"the leaf had {memory_mib:.0f} MiB, against a bound of {MAX_MEMORY_MIB} MiB"


run_script(check_promise)
