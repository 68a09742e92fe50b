"""A resuming worker that flushes after each job must continue through a graceful restart of its daemon.

It replays 45 MB with the default limits, and its daemon restarts after the tenth job. In the control, that is a crash.
"""

import signal

import ordercast
from cluster import Cluster, connect_library, get_socket_path
from harness import run_script

JOB_COUNT = 900


def check_promise(executable, is_control):
    cluster = Cluster(executable, 5).start_cluster()
    with connect_library(1) as sender:
        for _ in range(JOB_COUNT):
            sender.send("jobs", bytes(50_000), timeout=None)
    worker, job_count = ordercast.ReconnectingConnection(get_socket_path(0), resume=True), 0
    worker.subscribe("jobs", after="oldest")
    try:
        while job_count < JOB_COUNT:
            if isinstance(worker.receive(timeout=60), ordercast.Message):
                job_count += 1
                worker.send("results", b"done", timeout=None)
                worker.flush()
                if job_count == 10:
                    cluster.end_daemons([0], signal.SIGKILL if is_control else signal.SIGTERM)
                    cluster.start_daemons([0])
    except ordercast.ReceiveBufferFullError as error:
        return False, f"{error!r} at job {job_count} of {JOB_COUNT}"
    return True, f"the worker has answered {job_count} jobs"


run_script(check_promise)
