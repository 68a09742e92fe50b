"""A replay from the oldest position must have every message, or report a gap.

One ring member has `history_bytes = 0`, and the messages' holders pause for 2 s. The control has the default.
"""

import signal
import time

import ordercast
from cluster import Cluster, connect_client, connect_library
from harness import run_script
from replays import FOLLOWER_SETTINGS, finish_replay, list_holders, start_replay

MESSAGE_COUNT = 200


def check_promise(executable, is_control):
    cluster = Cluster(executable, 12, FOLLOWER_SETTINGS)
    if not is_control:
        cluster.extra_settings[0] = "limits.history_bytes = 0"
    leaves = cluster.start_cluster().wait_for_role("leaf")
    connect_client(leaves[0]).send_backlog("depot/7", MESSAGE_COUNT // 100)
    sender = connect_library(leaves[0])
    sender.send("other", b"text", service=ordercast.Service.SAFE)
    sender.flush(30)
    holders = list_holders(cluster)
    cluster.signal_daemons(holders, signal.SIGSTOP)
    reader = start_replay(leaves[-1], "depot/7")
    time.sleep(2)
    cluster.signal_daemons(holders, signal.SIGCONT)
    message_count, has_gap = finish_replay(reader)
    return message_count == MESSAGE_COUNT or has_gap, f"{message_count} of {MESSAGE_COUNT} messages; {has_gap = }"


run_script(check_promise)
