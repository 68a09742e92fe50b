"""After the loss of the ring, the clients of all active survivors must get the same safe messages.

One survivor pauses just before the last message, for 20 s, and its datagrams are dropped. The control pauses for 3 s.
"""

import signal
import time
from contextlib import suppress

import ordercast
from cluster import Cluster, connect_library
from harness import run_command, run_script

CRASHED_INDEXES, OTHER_INDEX, PAUSED_INDEX = [0, 1], 4, 5


def count_messages(connection):
    """Counts those that precede the notice."""
    message_count = 0
    with suppress(ordercast.ConnectionEndedError):
        while True:
            message_count += isinstance(connection.receive(60), ordercast.Message)
    return message_count


def check_promise(executable, is_control):
    # The longer timeout leaves time for the steps that must precede the paused daemon's suspension.
    cluster = Cluster(executable, 7, "ring_size = 3\nsuspicion_timeout_ms = 300")
    cluster.extra_settings = dict.fromkeys(range(3, 7), "leaf_only = true")
    cluster.start_cluster()
    connections = [connect_library(index) for index in (OTHER_INDEX, PAUSED_INDEX)]
    for connection in connections:
        connection.join("dispatch")
        connection.receive(30)
    time.sleep(2)
    cluster.signal_daemons([PAUSED_INDEX], signal.SIGSTOP)
    cluster.set_partition([PAUSED_INDEX])
    connections[0].send("dispatch", b"assign", service=ordercast.Service.SAFE)
    time.sleep(0.04)
    cluster.end_daemons(CRASHED_INDEXES)
    cluster.start_daemons(CRASHED_INDEXES)
    time.sleep(3 if is_control else 20)
    run_command("nft", "flush", "ruleset")
    cluster.signal_daemons([PAUSED_INDEX], signal.SIGCONT)
    message_counts = [count_messages(connection) for connection in connections]
    return message_counts[0] == message_counts[1], f"the two clients have {message_counts} messages"


run_script(check_promise)
