"""Bug 4020: a resuming reader's unreceived events do not delay its next connection, whose cursor could expire."""

import time
from contextlib import suppress

import ordercast
import pytest

from support import TIMEOUT
from test_resumption import build_prefix, list_messages, open_resuming_client, receive_until, send_messages

pytestmark = pytest.mark.requires("resumption")

RECEIVE_INTERVAL = 0.05
HANGUP_CHECK_INTERVAL = 0.5
LEASE = 3


def has_join_view(observer):
    """Waits for one event of `observer`, for at most the interval of a slow reader."""
    with suppress(TimeoutError):
        return getattr(observer.receive(RECEIVE_INTERVAL), "cause", None) is ordercast.ViewCause.JOIN
    return False


@pytest.mark.parametrize("prefix_count", [0, 3000], ids=["small_subscription", "large_subscription"])
def test_slow_reader_rejoins_before_it_has_received_its_backlog(cluster, connect_client, prefix_count):
    """Bug 4500: the rest of a SUBSCRIBE above the socket buffer was written only after the backlog."""
    prefixes = [build_prefix(f"{index:0120}") for index in range(prefix_count)]
    client = open_resuming_client(connect_client, cluster.socket_paths[0], [*prefixes, "g", "observed"])
    client.flush()
    send_messages(cluster.socket_paths[0], [(["g"], b"subscribed")])
    receive_until(client, b"subscribed")
    payloads = [b"%d" % index for index in range(round(TIMEOUT / 2 / RECEIVE_INTERVAL))]
    send_messages(cluster.socket_paths[0], [(["g"], payload) for payload in payloads])
    cluster.kill_daemon(0)
    send_messages(cluster.socket_paths[1], [(["g"], b"missed")])
    cluster.restart_daemon(0)
    cluster.wait_until_formed()
    with ordercast.connect(cluster.socket_paths[1]) as observer:
        observer.join("observed")
        observer.receive(TIMEOUT)
        events = []
        while not has_join_view(observer):
            events.append(client.receive())
            assert events[-1]["type"] != "connection_lost", "the reader has reached the end of its backlog first"
    assert client.run_command("get_last_cursor") == [event for event in events if "cursor" in event][-1]["cursor"]
    events += receive_until(client, b"missed")
    assert [payload for payload, _ in list_messages(events)] == [*payloads, b"missed"]
    types = [event["type"] for event in events if event["type"] in ("connection_lost", "connected")]
    assert types == ["connection_lost", "connected"]


@pytest.mark.requires("elections")
@pytest.mark.parametrize("first_call", ["receive", "send"])
def test_deposed_precedes_the_backlog_of_an_ended_connection(start_cluster, connect_client, first_call):
    """Bug 4540: `Deposed` followed all events that a receive or a send had read ahead."""
    cluster = start_cluster(max_lease=LEASE)
    leader = open_resuming_client(connect_client, cluster.socket_paths[0], ["g"])
    leader.run_command("join_election", name="dispatch", lease=LEASE)
    leader.receive_type("elected")
    payloads = [b"%d" % index for index in range(20)]
    send_messages(cluster.socket_paths[0], [(["g"], payload) for payload in payloads])
    cluster.kill_daemon(0)
    cluster.restart_daemon(0)
    cluster.wait_until_formed()
    if first_call == "send":
        leader.send(["other"], b"")
    else:
        time.sleep(HANGUP_CHECK_INTERVAL + RECEIVE_INTERVAL)
    assert leader.receive()["type"] == "deposed"
    assert [payload for payload, _ in list_messages(receive_until(leader, payloads[-1]))] == payloads
