"""A resuming client with many unread events."""

import ordercast
import pytest

from support import TIMEOUT
from test_resumption import open_resuming_client

pytestmark = pytest.mark.requires("resumption")


@pytest.mark.parametrize(("job_bytes", "job_count", "limit_bytes"), [(20_000, 500, 64 << 10), (1 << 20, 24, 4 << 20)])
def test_worker_flushes_each_result_in_a_long_replay(start_cluster, connect_client, job_bytes, job_count, limit_bytes):
    """Bugs 2600, 2702, 3101 and 3102. The replay is about twice as large as what a library buffers."""
    (socket_path,) = start_cluster().socket_paths
    with ordercast.connect(socket_path) as sender:
        for _ in range(job_count):
            sender.send("jobs", bytes(job_bytes), timeout=TIMEOUT)
    worker = open_resuming_client(connect_client, socket_path, ["jobs"], "oldest", receive_limit_bytes=limit_bytes)
    for index in range(job_count):
        assert len(worker.receive_type("message")["payload"]) == job_bytes
        # A flush reads only up to its credit, so it takes several to fill the window.
        for _ in range(50 if index == 0 else 1):
            worker.send(["results"], b"")
            worker.flush()


@pytest.mark.requires("socket")
def test_worker_sends_across_a_crash_with_a_full_receive_window(cluster, connect_client):
    """The send reads the rest of the ended connection, and awaits the outcome while the next replay arrives."""
    with ordercast.connect(cluster.socket_paths[1]) as sender:
        for index in range(200):
            sender.send("jobs", bytes([index]) * 20_000, timeout=TIMEOUT)
    options = {"receive_limit_bytes": 64 << 10}
    worker = open_resuming_client(connect_client, cluster.socket_paths[0], ["jobs"], "oldest", **options)
    assert worker.receive_type("message")["payload"][0] == 0
    for _ in range(50):
        worker.send(["results"], b"")
        worker.flush()
    cluster.restart_daemon(0)
    worker.send(["results"], b"")
    worker.flush()
    indices = []
    while len(indices) < 199:
        if (event := worker.receive())["type"] == "message":
            indices.append(event["payload"][0])
    assert indices == list(range(1, 200))
