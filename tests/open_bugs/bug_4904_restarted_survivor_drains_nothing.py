"""The last daemon of a lost generation must deliver its stored messages to a replay from the oldest position.

Messages have expired by their age. In the control, that daemon has since served such a replay instead of restarting.
"""

import signal
import time
from contextlib import suppress

import ordercast
from cluster import Cluster, connect_client, connect_library, list_history_holders
from harness import run_script, wait_until

HISTORY_S = 12


def check_promise(executable, is_control):
    settings = f"removal_timeout_ms = 4000\nlimits.history_ms = {1000 * HISTORY_S}"
    cluster = Cluster(executable, 3, settings).start_cluster()
    sender = connect_client(0)
    sender.send_backlog("jobs", 1)
    time.sleep(HISTORY_S + 1)
    if not is_control:
        cluster.end_daemons([2], signal.SIGTERM)
        cluster.start_daemons([2])
        cluster.wait_until_complete()
    sender.send_backlog("jobs", 1)
    wait_until("the messages in the survivor's store", lambda: list_history_holders([2], 1_000_000), 2)
    # A drain can lack the messages of the last 3 s (bug 2906).
    time.sleep(3.5)
    if is_control:
        with connect_library(2) as earlier_reader:
            earlier_reader.subscribe(["jobs"], after=ordercast.OLDEST)
            time.sleep(0.5)
    reader, message_count = connect_library(2), 0
    cluster.end_daemons([0, 1])
    with suppress(ordercast.OrdercastError, TimeoutError):
        reader.subscribe(["jobs"], after=ordercast.OLDEST)
        while True:
            message_count += isinstance(reader.receive(20), ordercast.Message)
    return message_count == 100, f"the replay on the last daemon delivered {message_count} of 100 messages"


run_script(check_promise)
