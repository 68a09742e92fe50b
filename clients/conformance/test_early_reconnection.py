"""Bug 4020: a resuming reader's unreceived events do not delay its next connection, whose cursor could expire."""

from contextlib import suppress

import ordercast
import pytest

from support import TIMEOUT
from test_resumption import list_messages, open_resuming_client, receive_until, send_messages

pytestmark = pytest.mark.requires("resumption")

RECEIVE_INTERVAL = 0.05


def has_join_view(observer):
    """Waits for one event of `observer`, for at most the interval of a slow reader."""
    with suppress(TimeoutError):
        return getattr(observer.receive(RECEIVE_INTERVAL), "cause", None) is ordercast.ViewCause.JOIN
    return False


def test_slow_reader_rejoins_before_it_has_received_its_backlog(cluster, connect_client):
    client = open_resuming_client(connect_client, cluster.socket_paths[0], ["g", "observed"])
    client.receive_type("view")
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
