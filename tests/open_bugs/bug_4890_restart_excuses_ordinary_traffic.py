"""A stalled reader's unread events must stay near `receive_limit_bytes`, which is 8 MiB.

It reads nothing for 1.8 s of 10 MB/s, just after another daemon's restart, which delays none of those messages.
In the control, no daemon restarts.
"""

import time

from harness import run_script
from stalled_reader import measure_unread_bytes

MESSAGE_COUNT = 1800
# The limit, the socket's buffer and one message of the largest size.
MAX_UNREAD_BYTES = 10 << 20


def check_promise(executable, is_control):
    def restart_other_daemon(cluster):
        if not is_control:
            cluster.end_daemons([4])
            cluster.start_daemons([4])
            time.sleep(1.5)

    unread_bytes = measure_unread_bytes(executable, restart_other_daemon, MESSAGE_COUNT)
    return unread_bytes <= MAX_UNREAD_BYTES, f"the stalled reader had {unread_bytes} unread bytes"


run_script(check_promise)
