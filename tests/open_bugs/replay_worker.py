"""A resuming worker that replays 45 MB, and flushes an answer to each job."""

import time

import ordercast
from cluster import Cluster, connect_library, get_socket_path

JOB_COUNT = 900


def check_replay_with_restarts(executable, restart_daemons, restart_count, **options):
    """Calls `restart_daemons(cluster)` after every second job, `restart_count` times. The worker uses daemon 0 of 3."""
    cluster = Cluster(executable, 3, "limits.history_ms = 600_000").start_cluster()
    with connect_library(2) as sender:
        for _ in range(JOB_COUNT):
            sender.send("jobs", bytes(50_000), timeout=60)
        sender.flush(60)
    worker, job_count = ordercast.ReconnectingConnection(get_socket_path(0), resume=True, **options), 0
    worker.subscribe("jobs", after=ordercast.OLDEST)
    try:
        while job_count < JOB_COUNT:
            if isinstance(worker.receive(60), ordercast.Message):
                job_count += 1
                worker.send("results", b"done", timeout=60)
                worker.flush(60)
                if job_count <= 2 * restart_count:
                    if job_count % 2 == 0:
                        restart_daemons(cluster)
                    else:
                        # The replay fills the socket meanwhile, and the next flush reads those events.
                        time.sleep(1.5)
    except ordercast.ReceiveBufferFullError as error:
        return False, f"{error!r} at job {job_count} of {JOB_COUNT}"
    return True, f"the worker has answered {job_count} jobs"
