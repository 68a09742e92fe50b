"""A resuming worker that flushes after each job must continue through a graceful restart that ends the quorum.

Its daemon stops after another one of three, early in the replay, with the default limits. In the control, only its
daemon restarts.
"""

import signal

from harness import run_script
from replay_worker import check_replay_with_restarts


def check_promise(executable, is_control):
    indexes = [0] if is_control else [1, 0]

    def restart_daemons(cluster):
        for index in indexes:
            cluster.end_daemons([index], signal.SIGTERM)
        cluster.start_daemons(indexes)

    return check_replay_with_restarts(executable, restart_daemons, 1)


run_script(check_promise)
