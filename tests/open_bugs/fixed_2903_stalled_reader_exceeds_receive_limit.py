"""A stalled reader's unread events must stay near `receive_limit_bytes`, which is 8 MiB.

It reads nothing for 5 s of 10 MB/s, just after another daemon has paused for 0.3 s. In the control, no daemon pauses.
"""

import time

from harness import run_script
from stalled_reader import measure_unread_bytes

MESSAGE_COUNT = 5000
# The limit, the socket's buffer and 1 s of traffic.
MAX_UNREAD_BYTES = 19 << 20


def check_promise(executable, is_control):
    def pause_other_daemon(cluster):
        if not is_control:
            cluster.pause_daemon(4, 0.3)
            time.sleep(0.5)

    unread_bytes = measure_unread_bytes(executable, pause_other_daemon, MESSAGE_COUNT)
    return unread_bytes <= MAX_UNREAD_BYTES, f"the stalled reader had {unread_bytes} unread bytes"


run_script(check_promise)
