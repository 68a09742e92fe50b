"""A resuming reader must miss no message if its daemon restarts within `history_ms`, which is 15 s here.

The reader needs 30 s for the small messages that precede the restart. The control has no restart.
"""

import signal
import time

import ordercast
from cluster import Cluster, connect_library, get_socket_path
from harness import run_script

BURST_COUNT, LATER_COUNT, MESSAGE_DURATION_S = 300, 10, 0.1


def send_updates(sender, message_count):
    for _ in range(message_count):
        sender.send("depot/7", b"update", service=ordercast.Service.SAFE, timeout=30)
    sender.flush(30)


def check_promise(executable, is_control):
    cluster = Cluster(executable, 3, "limits.history_ms = 15000").start_cluster()
    sender, reader = connect_library(0), ordercast.ReconnectingConnection(get_socket_path(1), resume=True)
    reader.subscribe("depot/7")
    while not isinstance(reader.receive(30), ordercast.View):
        pass
    send_updates(sender, BURST_COUNT)
    if not is_control:
        cluster.end_daemons([1], signal.SIGTERM)
    send_updates(sender, LATER_COUNT)
    if not is_control:
        cluster.start_daemons([1])
    message_count = 0
    while message_count < BURST_COUNT + LATER_COUNT:
        event = reader.receive(30)
        if isinstance(event, ordercast.HistoryUnavailable):
            return False, f"the reader got {event.reason.name} after {message_count} messages"
        if isinstance(event, ordercast.Message):
            message_count += 1
            time.sleep(MESSAGE_DURATION_S)
    return True, f"the reader got all {message_count} messages"


run_script(check_promise)
