"""A paused daemon whose backlog is below `retention_bytes` must keep its clients.

Two leaves pause, and each misses 24 MB under a limit of 32 MiB. In the control, only the first misses messages.
"""

import signal
import time

import ordercast
from cluster import Cluster, connect_client, connect_library, list_ring_members
from harness import run_script

SETTINGS = """ring_size = 3
removal_timeout_ms = 120_000
limits.retention_bytes = 33_554_432
limits.receive_limit_bytes = 67_108_864"""
BACKLOG_MEGABYTE_COUNT = 24


def check_promise(executable, is_control):
    cluster = Cluster(executable, 5, SETTINGS).start_cluster()
    leaves = cluster.wait_for_role("leaf")
    readers = {f"depot/{index}": connect_library(index) for index in leaves}
    for group, reader in readers.items():
        reader.join(group)
        reader.flush(60)
    sender = connect_client(list_ring_members(0)[0])
    groups = list(readers)[: 1 if is_control else 2]
    cluster.signal_daemons(leaves, signal.SIGSTOP)
    for group in groups:
        sender.send_backlog(group, BACKLOG_MEGABYTE_COUNT)
    time.sleep(2)
    cluster.signal_daemons(leaves, signal.SIGCONT)
    for group in groups:
        message_count = 0
        try:
            while message_count < BACKLOG_MEGABYTE_COUNT * 100:
                message_count += isinstance(readers[group].receive(60), ordercast.Message)
        except ordercast.DisconnectedError as error:
            return False, f"the reader of {group} got {error!r} after {message_count} messages"
    return True, f"the readers of {groups} have every message"


run_script(check_promise)
