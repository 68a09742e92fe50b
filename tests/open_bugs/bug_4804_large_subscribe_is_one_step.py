"""No request may take half of `suspicion_timeout` in one iteration of the event loop.

A client replays 209,000 groups of 3 bytes, which fill a SUBSCRIBE. The control has 2,000.
"""

import itertools
import re
import string
import time
from pathlib import Path

from cluster import Cluster, connect_client
from harness import run_script
from socket_client import encode_subscribe

MAX_ITERATION_MS = 50


def check_promise(executable, is_control):
    Cluster(executable, 1, 'log_level = "debug"').start_cluster()
    names = itertools.islice(itertools.product(string.ascii_letters + string.digits, repeat=3), 209_000)
    groups = ["".join(name) for name in names][: 2000 if is_control else None]
    cursor = connect_client(0).fetch_cursor()
    connect_client(0, receive_limit_bytes=64 << 20).confirm_requests(encode_subscribe(groups, cursor=cursor))
    time.sleep(2)
    time_ms = max(map(int, re.findall(r"cpu_time_us=(\d+)", Path("d000.log").read_text()))) / 1000
    return time_ms < MAX_ITERATION_MS, f"the longest iteration took {time_ms} ms of CPU time"


run_script(check_promise)
