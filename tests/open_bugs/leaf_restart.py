"""Restarts a leaf that has a stalled client, and replays from the cursor of another one.

`history_bytes` holds about 7 s of the traffic. The stalled client takes no backlog file, and the control has none.
"""

import signal
import time

from cluster import Cluster, connect_client, list_ring_members
from socket_client import encode_send, encode_subscribe


def check_leaf_restart(protocol_version, executable, is_control):
    settings = f"{protocol_version = }\nring_size = 3\nlimits.history_bytes = 8_000_000"
    cluster = Cluster(executable, 4, settings).start_cluster()
    leaf, sender = cluster.wait_for_role("leaf")[0], connect_client(list_ring_members(0)[0])
    stalled_client = connect_client(leaf)
    stalled_client.confirm_requests(encode_subscribe([] if is_control else ["bulk"]))
    sender.send_backlog("bulk", 6)
    cursor = connect_client(leaf).fetch_cursor()
    cluster.signal_daemons([leaf], signal.SIGTERM)
    sender.confirm_requests(encode_send("truck/1", b"update"))
    started_at = time.monotonic()
    while cluster.processes[leaf].poll() is None:
        sender.send_backlog("other", 1)
        time.sleep(1)
    stop_duration_s = time.monotonic() - started_at
    cluster.start_daemons([leaf])
    cluster.wait_until_complete()
    replayed_count, gap = connect_client(leaf).replay_group("truck/1", cursor)
    return replayed_count == 1 and not gap, f"the stop took {stop_duration_s:.0f} s; {replayed_count = }, {gap = }"
