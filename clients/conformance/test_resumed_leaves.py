"""Bug 3107: a leave of a resuming client keeps its position through the end of its connection."""

import ordercast
import pytest

from support import TIMEOUT, ClientError
from test_resumption import build_prefix, open_resuming_client, receive_until, send_messages

pytestmark = pytest.mark.requires("resumption")


def open_member(connect_client, socket_path, targets):
    """Returns a resuming client that has received the answers for `targets`, and its own message to the first."""
    client = open_resuming_client(connect_client, socket_path, targets, name="member")
    client.send(targets[:1], b"start")
    receive_until(client, b"start")
    return client


def send_backlog(socket_path):
    """The messages exceed what a library reads ahead, so the later events stay in the daemon."""
    send_messages(socket_path, [(["g"], bytes(100_000))] * 65)


def summarize_events(events):
    """Returns the payloads outside the backlog, and the own joins and leaves of the target `left`."""
    summary = []
    for event in events:
        if event["type"] == "message" and len(event["payload"]) < 100:
            summary.append(event["payload"])
        elif event["type"] == "unsubscribed":
            summary.append("leave")
        elif event.get("group") == "left" and event["cause"] in ("join", "leave"):
            summary += [event["cause"] for member in event["changed"] if member["name"].startswith("member@")]
    return summary


def list_causes(observer, payload):
    """Returns the causes of the views before the message with `payload`."""
    causes = []
    while getattr(event := observer.receive(TIMEOUT), "payload", None) != payload:
        causes += [event.cause.name.lower()] if isinstance(event, ordercast.View) else []
    return [cause for cause in causes if cause not in ("suspended", "resumed")]


@pytest.mark.parametrize("target", ["left", build_prefix("le")], ids=["group", "prefix"])
def test_ordered_leave_survives_a_crash_that_discards_its_view(cluster, connect_client, target):
    own_path, other_path, _ = cluster.socket_paths
    client = open_member(connect_client, own_path, ["g", target])
    with ordercast.connect(other_path) as observer:
        observer.join("left")
        observer.flush(TIMEOUT)
        send_backlog(own_path)
        send_messages(other_path, [(["left"], b"before")])
        client.run_command("leave", group=target) if target == "left" else client.run_command(
            "unsubscribe", prefix=target
        )
        client.send(["left"], b"own")
        # A flush would read the backlog. The observer's events show as well that the requests are ordered.
        assert list_causes(observer, b"own") == (["join", "leave"] if target == "left" else ["join"])
        cluster.kill_daemon(0)
        send_messages(other_path, [(["left"], b"after"), (["left", "g"], b"both")])
        cluster.restart_daemon(0)
        assert summarize_events(receive_until(client, b"both")) == [b"before", "leave", b"both"]
        client.send(["g", "left"], b"end")
        assert summarize_events(receive_until(client, b"end")) == [b"end"]
        assert list_causes(observer, b"end") == []
    # The library has taken the view as the answer to its join, so it no longer resumes the target.
    cluster.restart_daemon(0)
    client.send(["g"], b"last")
    assert summarize_events(receive_until(client, b"last")) == [b"last"]


def test_ordered_leave_does_not_end_a_later_unordered_membership(cluster, connect_client):
    client = open_member(connect_client, cluster.socket_paths[0], ["g", "left"])
    send_backlog(cluster.socket_paths[0])
    with ordercast.connect(cluster.socket_paths[1]) as observer:
        observer.join("left")
        observer.flush(TIMEOUT)
        client.run_command("leave", group="left")
        while observer.receive(TIMEOUT).cause is not ordercast.ViewCause.LEAVE:
            pass
    with cluster.pause_daemons(0):
        client.run_command("join", group="left")
        client.send(["left"], b"own")
        client.run_command("leave", group="left")
        client.send(["g"], b"end")
        cluster.kill_daemon(0)
    cluster.restart_daemon(0)
    assert summarize_events(receive_until(client, b"end"))[-4:] == ["join", b"own", "leave", b"end"]


def test_flush_waits_for_the_leave_of_the_only_group(cluster, connect_client):
    client = open_member(connect_client, cluster.socket_paths[0], ["left"])
    client.flush()
    cluster.kill_daemon(0)
    client.receive_type("connection_lost")
    client.run_command("leave", group="left")
    with pytest.raises(ClientError, match="timeout"):
        client.flush(0.1)
    send_messages(cluster.socket_paths[1], [(["left"], b"before")])
    cluster.restart_daemon(0)
    client.flush()
    client.run_command("join", group="g")
    client.send(["left"], b"after")
    client.send(["g"], b"end")
    assert summarize_events(receive_until(client, b"end")) == [b"before", "join", "leave", b"end"]


def test_new_generation_does_not_join_a_left_group(start_cluster, connect_client):
    cluster = start_cluster()
    client = open_member(connect_client, cluster.socket_paths[0], ["g", "left"])
    client.flush()
    cluster.kill_daemon(0)
    client.receive_type("connection_lost")
    client.run_command("leave", group="left")
    cluster.restart_daemon(0)
    client.send(["g"], b"end")
    client.receive_type("history_unavailable")
    assert summarize_events(receive_until(client, b"end")) == ["leave", b"end"]
