"""The last daemon of a lost generation must deliver its stored messages to a replay from the oldest position.

Two of three daemons crash after their stores have discarded messages. In the control, the stores have discarded none.
"""

from contextlib import suppress

import ordercast
from cluster import Cluster, connect_client, connect_library
from harness import run_script


def check_promise(executable, is_control):
    settings = "removal_timeout_ms = 4000\nlimits.history_ms = 600_000\n"
    cluster = Cluster(executable, 3, settings + ("" if is_control else "limits.history_bytes = 4_000_000"))
    cluster.start_cluster()
    connect_client(2).send_backlog("jobs", 8)
    reader, message_count = connect_library(2), 0
    cluster.end_daemons([0, 1])
    with suppress(ordercast.OrdercastError, TimeoutError):
        reader.subscribe(["jobs"], after=ordercast.OLDEST)
        while True:
            message_count += isinstance(reader.receive(20), ordercast.Message)
    return message_count > 0, f"the replay on the last daemon delivered {message_count} messages"


run_script(check_promise)
