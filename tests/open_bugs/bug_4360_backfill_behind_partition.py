"""A replay from the oldest position must have every message, or report a gap.

The holders of a sender's 4,000 messages/s cannot reach the ring members for 8 s. The control has no partition.
"""

import threading
import time

from cluster import Cluster, connect_library, list_ring_members
from harness import run_command, run_script, sleep_until
from replays import FOLLOWER_SETTINGS, finish_replay, list_holders, start_replay

MESSAGE_COUNT, MESSAGE_RATE = 24_000, 4000


def check_promise(executable, is_control):
    cluster = Cluster(executable, 12, FOLLOWER_SETTINGS).start_cluster()
    leaves = cluster.wait_for_role("leaf")
    sender, started_at = connect_library(leaves[0]), time.monotonic()
    for number in range(MESSAGE_COUNT):
        sleep_until(started_at + number / MESSAGE_RATE)
        sender.send("depot/7", bytes(300), timeout=60)
        if number == MESSAGE_COUNT // 4:
            holders, members = list_holders(cluster), list_ring_members(leaves[0])
        if number == MESSAGE_COUNT // 2 and not is_control:
            # The bug needs a payload in flight at the start of the partition.
            threading.Thread(target=cluster.set_partition, args=(holders, "", members)).start()
    sender.flush(60)
    reader = start_replay(leaves[-1], "depot/7")
    time.sleep(5)
    run_command("nft", "flush", "ruleset")
    message_count, has_gap = finish_replay(reader)
    return message_count == MESSAGE_COUNT or has_gap, f"{message_count} of {MESSAGE_COUNT} messages; {has_gap = }"


run_script(check_promise)
