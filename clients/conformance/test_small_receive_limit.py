"""A resuming client whose receive limit is below the size of one message: bugs 4260 and 4482."""

import pytest

from test_resumption import open_resuming_client, send_messages

pytestmark = pytest.mark.requires("resumption")


def test_worker_with_a_limit_below_one_message_keeps_its_connection(start_cluster, connect_client):
    (socket_path,) = start_cluster().socket_paths
    send_messages(socket_path, [(["jobs"], bytes(1 << 20))] * 6)
    worker = open_resuming_client(connect_client, socket_path, ["jobs"], "oldest", receive_limit_bytes=64 << 10)
    worker.receive_type("message")
    for _ in range(5):
        worker.send(["results"], b"")
        worker.run_command("flush", timeout=5)
    assert [worker.receive()["type"] for _ in range(6)].count("connection_lost") == 0
