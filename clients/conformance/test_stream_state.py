"""The cursor, the members, the denials and the unconfirmed sends of a resuming client outlast each connection."""

import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import ordercast
import pytest

from support import TIMEOUT, ClientError, accept_client, create_listener, read_frame, write_frame
from test_resumption import list_messages, open_resuming_client, receive_until, send_messages

pytestmark = pytest.mark.requires("resumption")

# It exceeds the socket's buffer.
LARGE_PAYLOAD = bytes(1_000_000)


def test_members_exclude_the_views_that_a_send_has_read(cluster, connect_client):
    """Bug 2711: they were those of the next connection."""
    client = open_resuming_client(connect_client, cluster.socket_paths[0], ["g"], name="reader")
    client.receive_type("view")
    with ordercast.connect(cluster.socket_paths[1], name="other") as other:
        other.join("g")
        other.flush(TIMEOUT)
        send_messages(cluster.socket_paths[0], [(["g"], b"after the view")])
        cluster.restart_daemon(0)
        client.send(["other"], b"")
        client.flush()
        assert client.get_member_names("g") == ["reader@d0"]
        while client.receive_type("view")["cause"] != "join":
            pass
        assert client.get_member_names("g") == ["other@d1", "reader@d0"]
        client.receive_type("connection_lost")
        assert client.get_member_names("g") is None
        snapshot = sorted(client.receive_type("view")["snapshot"], key=lambda member: member["connection_id"])
        assert client.run_command("get_members", group="g") == snapshot
        client.run_command("leave", group="g")
        while client.receive_type("view")["cause"] != "leave":
            pass
        assert client.get_member_names("g") is None


@pytest.mark.parametrize("reconnecting_call", [None, "send", "close"])
def test_successor_continues_after_the_cursor_of_a_closed_client(cluster, connect_client, features, reconnecting_call):
    """Bugs 2603 and 2701: `close` moved the cursor to the start of a connection, or past the discarded events."""
    client = open_resuming_client(connect_client, cluster.socket_paths[0], ["g"], name="reader")
    client.receive_type("view")
    cursors = send_messages(cluster.socket_paths[0], [(["g"], payload) for payload in (b"1", b"2", b"3")])
    assert client.receive_payload() == b"1"
    if reconnecting_call == "send":
        cluster.restart_daemon(0)
        client.send(["other"], b"")
        client.flush()
    elif reconnecting_call == "close":
        with cluster.pause_daemons(0):
            client.send(["other"], b"")
            cluster.kill_daemon(0)
        cluster.restart_daemon(0)
    assert client.run_command("get_last_cursor") == cursors[0]
    client.close()
    if "getters_after_close" in features:
        assert client.run_command("get_last_cursor") == cursors[0]
        assert client.get_member_names("g") == ["reader@d0"]
    successor = open_resuming_client(connect_client, cluster.socket_paths[1], ["g"], start=cursors[0])
    assert list_messages(receive_until(successor, b"3")) == [(b"2", True), (b"3", True)]


def test_one_flush_reports_the_denials_of_two_connections(start_cluster, connect_client):
    """Bug 2606: the next flush reported that of the first connection, although its own sends were delivered."""
    cluster = start_cluster(3, '[[access]]\njoin = [""]\nsend = ["open/"]')
    client = open_resuming_client(connect_client, cluster.socket_paths[0])
    with ordercast.connect(cluster.socket_paths[1]) as observer:
        observer.join("open/1")
        observer.receive(TIMEOUT)
        client.send(["secret"], b"")
        client.send(["open/1"], b"ordered after the denial")
        observer.receive(TIMEOUT)
    cluster.restart_daemon(0)
    client.send(["secret"], b"")
    with pytest.raises(ClientError, match="send_denied"):
        client.flush()
    client.send(["open/1"], b"")
    client.flush()


@pytest.mark.requires("socket")
def test_partly_written_send_succeeds_only_on_the_next_connection(cluster, connect_client):
    """Bug 2703: it succeeded without a daemon, so the exit of the process lost the message."""
    client = open_resuming_client(connect_client, cluster.socket_paths[0])
    client.receive_type("connected")
    with ordercast.connect(cluster.socket_paths[1]) as observer, ThreadPoolExecutor() as pool:
        observer.join("g")
        observer.receive(TIMEOUT)
        with cluster.pause_daemons(0):
            send = pool.submit(client.send, ["g"], LARGE_PAYLOAD)
            time.sleep(0.5)
            cluster.kill_daemon(0)
        time.sleep(0.2)
        assert not send.done()
        cluster.restart_daemon(0)
        assert send.result() == 0
        client.kill_process()
        assert observer.receive(TIMEOUT).payload == LARGE_PAYLOAD


@pytest.mark.requires("socket")
def test_flush_waits_for_a_resend_that_a_connection_has_left_incomplete(connect_client):
    """Bug 2710: it succeeded, because that connection had confirmed all of its complete requests."""
    with create_listener() as listener, ThreadPoolExecutor() as pool:
        client = open_resuming_client(connect_client, listener.getsockname())
        flush = pool.submit(lambda: (client.send(["g"], LARGE_PAYLOAD), client.flush()))
        with accept_client(listener, 1) as (stream, reader):
            send_frame = read_frame(reader)
            assert read_frame(reader)[0] == ordercast._codec.FLUSH
        no_ordered_request = struct.pack("<BQQ", ordercast._codec.OUTCOME, 0, 0)
        with accept_client(listener, 2) as (stream, reader):
            assert read_frame(reader)[0] == ordercast._codec.PREDECESSOR
            write_frame(stream, no_ordered_request)
            reader.read(1000)
            stream.shutdown(socket.SHUT_RD)
            reader.read()
            time.sleep(0.2)
            assert not flush.done()
        with accept_client(listener, 3) as (stream, reader):
            # A library need not ask for the outcome of a connection that has had no complete send.
            if (frame := read_frame(reader))[0] == ordercast._codec.PREDECESSOR:
                write_frame(stream, no_ordered_request)
                frame = read_frame(reader)
            assert frame == send_frame
            assert not flush.done()
            write_frame(stream, struct.pack("<BQ?", ordercast._codec.CREDIT, 127 + len(send_frame), False))
            flush.result()


@pytest.mark.requires("queued_flush")
def test_flush_waits_behind_a_send_that_waits_for_the_first_connection(start_cluster, connect_client):
    """Bug 2705: it succeeded at once, without a daemon."""
    cluster = start_cluster()
    cluster.kill_daemon(0)
    client = open_resuming_client(connect_client, cluster.socket_paths[0])
    with pytest.raises(ClientError, match="timeout"):
        client.run_command("flush_behind_send", group="g", timeout=0.3)
    cluster.restart_daemon(0)
    client.flush()
    reader = open_resuming_client(connect_client, cluster.socket_paths[0], ["g"], start="oldest")
    assert reader.receive_type("message")["is_replayed"]
