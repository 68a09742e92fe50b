"""`close` of each client, on a plain and on a reconnecting connection."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import ordercast
import pytest

from support import TIMEOUT, ClientError

NO_REMOVAL = "removal_timeout_ms = 600000"


@pytest.fixture(params=["connect", "open"])
def open_client(connect_client, request):
    """Returns a function that returns a connected client."""

    def start_client(socket_path, **options):
        client = connect_client(socket_path, command=request.param, **options)
        if request.param == "open":
            client.receive_type("connected")
        return client

    return start_client


def get_close_error(client, timeout=TIMEOUT):
    with pytest.raises(ClientError) as caught:
        client.close(timeout)
    return caught.value.name, caught.value.reason


def test_close_returns_once_the_sends_are_ordered(start_cluster, open_client):
    cluster = start_cluster(2, NO_REMOVAL)
    client = open_client(cluster.socket_paths[0])
    with ordercast.connect(cluster.socket_paths[1]) as member, ThreadPoolExecutor() as executor:
        member.join("g")
        member.receive(TIMEOUT)
        # One of two daemons has no quorum.
        with cluster.pause_daemons(1):
            client.send(["g"], b"last update")
            result = executor.submit(client.close)
            time.sleep(0.3)
            assert not result.done()
        result.result(TIMEOUT)
        assert next(event.payload for event in member if type(event) is ordercast.Message) == b"last update"


def test_close_disconnects_after_its_timeout(start_cluster, open_client):
    cluster = start_cluster(1, NO_REMOVAL)
    client = open_client(cluster.socket_paths[0], name="c")
    with cluster.pause_daemons(0):
        client.send(["g"], b"")
        assert get_close_error(client, timeout=0.2) == ("timeout", None)
    ordercast.connect(cluster.socket_paths[0], name="c").close()


def test_close_reports_a_crash_before_the_confirmation(start_cluster, open_client):
    cluster = start_cluster()
    client = open_client(cluster.socket_paths[0])
    with cluster.pause_daemons(0):
        client.send(["g"], b"")
        cluster.kill_daemon(0)
    assert get_close_error(client) == ("daemon_lost", None)


def test_close_reports_a_notice_before_the_confirmation(start_cluster, open_client):
    cluster = start_cluster(2, "removal_timeout_ms = 2000")
    client = open_client(cluster.socket_paths[0])
    cluster.kill_daemon(1)
    client.send(["g"], b"")
    assert get_close_error(client) == ("disconnected", "no_quorum")


@pytest.mark.parametrize("call_name", ["receive", "flush", "send"])
def test_close_does_not_repeat_the_report_of_the_end(start_cluster, open_client, call_name):
    cluster = start_cluster()
    client = open_client(cluster.socket_paths[0])
    with cluster.pause_daemons(0):
        client.send(["g"], b"")
        cluster.kill_daemon(0)
    time.sleep(0.01)
    with suppress(ClientError):
        client.send(["g"], b"") if call_name == "send" else getattr(client, call_name)()
    client.close()


@pytest.mark.parametrize("fault", ["pause", "crash"])
def test_close_waits_for_no_join_and_no_confirmed_send(start_cluster, open_client, fault):
    cluster = start_cluster(1, NO_REMOVAL)
    client = open_client(cluster.socket_paths[0])
    client.send(["g"], b"")
    client.flush()
    with cluster.pause_daemons(0):
        client.run_command("join", group="g")
        if fault == "crash":
            cluster.kill_daemon(0)
        client.close()


def test_close_reports_an_unreceived_denial(start_cluster, open_client):
    (socket_path,) = start_cluster(1, f'[[access]]\nuids = [{os.geteuid()}]\nsend = ["open/"]').socket_paths
    client = open_client(socket_path)
    client.send(["secret"], b"")
    assert get_close_error(client) == ("send_denied", None)
    client = open_client(socket_path)
    client.send(["secret"], b"")
    with pytest.raises(ClientError, match="send_denied"):
        client.receive()
    client.close()


def test_close_discards_events_that_fill_the_receive_buffer(start_cluster, open_client):
    cluster = start_cluster(2, NO_REMOVAL)
    client = open_client(cluster.socket_paths[0], receive_limit_bytes=256 << 10)
    client.join_group("g")
    with ordercast.connect(cluster.socket_paths[0]) as sender:
        sender.send("g", bytes(250 << 10))
    with ThreadPoolExecutor() as executor:
        with cluster.pause_daemons(1):
            # The client's own messages precede their confirmation, and exceed the limit with the unread one.
            for _ in range(10):
                client.send(["g"], bytes(10 << 10))
            result = executor.submit(client.close)
            time.sleep(0.3)
        result.result(TIMEOUT)


@pytest.mark.requires("elections")
def test_close_reports_a_loss_that_is_queued_behind_deposed(start_cluster, connect_client):
    cluster = start_cluster(max_lease=2)
    client = connect_client(cluster.socket_paths[0], command="open")
    client.run_command("join_election", name="dispatch", lease=2)
    client.receive_type("elected")
    with cluster.pause_daemons(0):
        client.send(["g"], b"")
        cluster.kill_daemon(0)
    # A join succeeds without a connection, so it reports nothing.
    client.run_command("join", group="g")
    assert client.receive()["type"] == "deposed"
    assert get_close_error(client) == ("daemon_lost", None)


@pytest.mark.requires("elections")
def test_close_waits_for_no_renewal_of_a_lease(start_cluster, connect_client):
    cluster = start_cluster(1, NO_REMOVAL)
    client = connect_client(cluster.socket_paths[0], command="open")
    client.run_command("join_election", name="dispatch", lease=0.5)
    client.receive_type("elected")
    with cluster.pause_daemons(0):
        client.receive_type("deposed")
        client.close()


def test_report_of_an_earlier_connection_does_not_cover_the_next(start_cluster, connect_client):
    cluster = start_cluster()
    client = connect_client(cluster.socket_paths[0], command="open")
    client.receive_type("connected")
    cluster.kill_daemon(0)
    client.receive_type("connect_failed")
    with pytest.raises(ClientError, match="not_connected"):
        client.send(["g"], b"")
    cluster.restart_daemon(0)
    client.receive_type("connected")
    with cluster.pause_daemons(0):
        client.send(["g"], b"")
        assert get_close_error(client, timeout=0.2) == ("timeout", None)
