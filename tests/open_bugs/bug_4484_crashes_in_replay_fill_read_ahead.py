"""A resuming worker that flushes after each job must continue through crashes of its daemon.

That daemon crashes 16 times within one replay, and in the control twice. A receive limit of 256 KiB reduces the
number of crashes that the bug needs.
"""

from harness import run_script
from replay_worker import check_replay_with_restarts


def crash_daemon(cluster):
    cluster.end_daemons([0])
    cluster.start_daemons([0])


def check_promise(executable, is_control):
    return check_replay_with_restarts(executable, crash_daemon, 2 if is_control else 16, receive_limit_bytes=256 << 10)


run_script(check_promise)
