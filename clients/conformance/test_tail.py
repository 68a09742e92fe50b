"""After the loss of the ring, each client reports the tail marker, the remaining safe messages and then the notice."""

import json
import subprocess
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

import ordercast
import pytest

from support import TIMEOUT, Client, ClientError, Cluster, Replica, wait_until

# The ring must crash before it suspends the paused leaf, which would release the message.
SETTINGS = "ring_size = 1\nreplica_count = 1\nsuspicion_timeout_ms = 500\nremoval_timeout_ms = 10500"


def find_ring_member(cluster: Cluster) -> int:
    command = [cluster.executable, "status", "--json", "--socket", cluster.socket_paths[0]]
    (name,) = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)["ring"]
    return int(name.removeprefix("d"))


def read_event_type(listener: subprocess.Popen[str], event_type: str) -> dict[str, Any]:
    """Returns the next event of `event_type` that `ordercast listen` prints."""
    assert listener.stdout is not None
    return next(event for event in map(json.loads, listener.stdout) if event["type"] == event_type)


def test_unreleased_safe_message_follows_the_tail_marker(
    start_cluster: Callable[..., Cluster], connect_client: Callable[..., Client]
) -> None:
    cluster = start_cluster(5, SETTINGS)
    member_index = find_ring_member(cluster)
    paused_index, *survivor_indices = (index for index in range(5) if index != member_index)
    plain_path, reconnecting_path, listener_path = (cluster.socket_paths[index] for index in survivor_indices)
    plain, agreed_sender = connect_client(plain_path), connect_client(plain_path)
    reconnecting = connect_client(reconnecting_path, command="open")
    reconnecting.receive_type("connected")
    for client in (plain, reconnecting):
        client.run_command("join", group="g")
        client.receive_type("view")
    command = [cluster.executable, "listen", "--json", "--socket", listener_path, "g"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as listener, ExitStack() as stack:
        stack.callback(listener.kill)
        read_event_type(listener, "membership")
        with cluster.pause_daemons(paused_index):
            plain.send(["g"], b"safe", service="safe")
            # A daemon that has the later message holds the payload of the safe one.
            agreed_sender.send(["g"], b"agreed")
            assert plain.receive_payload() == reconnecting.receive_payload() == b"agreed"
            assert read_event_type(listener, "message")["payload"] == "agreed"
            cluster.kill_daemon(member_index)
            for client in (plain, reconnecting):
                assert client.receive() == {"type": "tail_marker"}
                message = client.receive()
                assert message["payload"] == b"safe"
                # Bug 4340: a replay after an earlier cursor would repeat that message.
                assert ordercast.Cursor.parse(client.run_command("get_last_cursor")).position == message["position"]
            read_event_type(listener, "tail_marker")
            assert read_event_type(listener, "message")["payload"] == "safe"
            assert read_event_type(listener, "disconnect")["reason"] == "no_quorum"
    with pytest.raises(ClientError) as caught:
        plain.receive()
    assert (caught.value.name, caught.value.reason) == ("disconnected", "no_quorum")
    assert reconnecting.receive()["cause"]["reason"] == "no_quorum"


def test_dispatch_table_applies_no_update_of_a_tail(
    start_cluster: Callable[..., Cluster], start_replica: Callable[..., Replica]
) -> None:
    """The replica cannot know which agreed updates precede one in the tail."""
    cluster = start_cluster(5, SETTINGS)
    member_index = find_ring_member(cluster)
    paused_index, survivor_index, *_ = (index for index in range(5) if index != member_index)
    socket_path, group = cluster.socket_paths[survivor_index], "dispatch/table"
    replica = start_replica(socket_path, 1)
    wait_until(replica.is_leader)
    safe_sender, agreed_sender = ordercast.connect(socket_path), ordercast.connect(socket_path)
    safe_sender.join(group)
    safe_sender.flush()
    with cluster.pause_daemons(paused_index):
        safe_sender.send(group, b"set load-1 1 truck-safe", service=ordercast.Service.SAFE)
        agreed_sender.send(group, b"set load-2 1 truck-agreed")
        agreed_sender.send(group, b"print")
        wait_until(lambda: replica.list_values("table"))
        cluster.kill_daemon(member_index)
        while not isinstance(safe_sender.receive(TIMEOUT), ordercast.TailMarker):
            pass
        wait_until(lambda: len(replica.list_values("synchronized")) == 2)
        with ordercast.connect(socket_path) as connection:
            connection.send(group, b"print")
        assert wait_until(lambda: replica.list_values("table")[1:]) == ['"load-2 1 truck-agreed"']
