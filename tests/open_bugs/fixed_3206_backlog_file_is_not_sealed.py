"""A client must not be able to extend its backlog file, whose pages the daemon frees on its event loop.

The client gets the file with `daemon_removed`. The control allocates only the file's present size.
"""

import os
import signal
import socket
import time
from contextlib import suppress

from cluster import Cluster, connect_client, read_status
from harness import SetupError, run_script, wait_until
from socket_client import BACKLOG_FILE_CAPABILITY, DEFAULT_CAPABILITIES, encode_subscribe


def check_promise(executable, is_control):
    cluster = Cluster(executable, 3, "removal_timeout_ms = 5000").start_cluster()
    reader = connect_client(0, capabilities=DEFAULT_CAPABILITIES | BACKLOG_FILE_CAPABILITY)
    reader.confirm_requests(encode_subscribe(["depot/7"]))
    connect_client(0).send_backlog("depot/7", 6)
    cluster.signal_daemons([0], signal.SIGSTOP)
    wait_until("the daemon's removal", lambda: len(read_status(1)["daemons"]) == 2)
    cluster.signal_daemons([0], signal.SIGCONT)
    cluster.wait_until_complete()
    time.sleep(2)
    descriptors = []
    reader.stream.settimeout(30)
    while (result := socket.recv_fds(reader.stream, 1 << 16, 2))[0]:
        descriptors += result[1]
    if not descriptors:
        raise SetupError("the client got no backlog file")
    initial_bytes = os.fstat(descriptors[0]).st_size
    with suppress(PermissionError):
        os.posix_fallocate(descriptors[0], 0, initial_bytes if is_control else 2 * initial_bytes)
    final_bytes = os.fstat(descriptors[0]).st_size
    return final_bytes == initial_bytes, f"the file had {initial_bytes} bytes, and has {final_bytes}"


run_script(check_promise)
