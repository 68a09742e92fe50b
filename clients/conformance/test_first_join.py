"""Bug 4722: a direct message that precedes the first subscription is no start for the next connection's replay."""

import pytest

from test_resumption import list_messages, open_resuming_client, receive_until, send_messages

pytestmark = pytest.mark.requires("resumption")


def test_unanswered_first_join_replays_no_earlier_message(cluster, connect_client):
    client = open_resuming_client(connect_client, cluster.socket_paths[0])
    address = client.receive_type("connected")["member"]["direct_address"]
    client.send([address], b"direct")
    receive_until(client, b"direct")
    send_messages(cluster.socket_paths[1], [(["g"], b"before the join")])
    with cluster.pause_daemons(0):
        client.run_command("join", group="g")
        cluster.kill_daemon(0)
    cluster.restart_daemon(0)
    cluster.wait_until_formed()
    client.send(["g"], b"after the join")
    assert list_messages(receive_until(client, b"after the join")) == [(b"after the join", False)]
