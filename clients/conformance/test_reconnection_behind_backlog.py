"""A resuming reader's backlog delays neither its next connection nor that connection's replay."""

import time
from contextlib import suppress

import ordercast
import pytest

from support import TIMEOUT, ClientError
from test_early_reconnection import HANGUP_CHECK_INTERVAL, LEASE, RECEIVE_INTERVAL, has_join_view
from test_resumption import list_messages, open_resuming_client, receive_until, send_messages

pytestmark = pytest.mark.requires("resumption")

JOB_DURATION = 2 * HANGUP_CHECK_INTERVAL + 0.1
ROUND_COUNT = 2
REPLAYED_PAYLOADS = [bytes([index]) * 100_000 for index in range(60)]


def open_reader(cluster, connect_client, backlog_count):
    """Returns a reader of `g` and `observed` on the first daemon, and the payloads of its backlog."""
    client = open_resuming_client(connect_client, cluster.socket_paths[0], ["g", "observed"])
    client.send(["g"], b"subscribed")
    # TypeScript reconnects in the background for an unconfirmed send.
    client.flush()
    receive_until(client, b"subscribed")
    payloads = [b"%d" % index for index in range(backlog_count)]
    send_messages(cluster.socket_paths[0], [(["g"], payload) for payload in payloads])
    return client, payloads


def restart_first_daemon(cluster, missed_payloads):
    cluster.kill_daemon(0)
    send_messages(cluster.socket_paths[1], [(["g"], payload) for payload in missed_payloads])
    cluster.restart_daemon(0)
    cluster.wait_until_formed()


def connect_observer(cluster):
    observer = ordercast.connect(cluster.socket_paths[1])
    observer.join("observed")
    observer.receive(TIMEOUT)
    return observer


def list_payloads(events):
    return [payload for payload, _ in list_messages(events)]


@pytest.mark.xfail(reason="bug 4723: each receive makes one step", raises=pytest.fail.Exception)
def test_one_receive_after_a_long_job_reconnects(cluster, connect_client):
    """Bug 4723. A busy machine can delay a handshake beyond the receive's wait, so one round of several suffices."""
    for _ in range(ROUND_COUNT):
        client, payloads = open_reader(cluster, connect_client, 5)
        restart_first_daemon(cluster, [b"missed"])
        with connect_observer(cluster) as observer:
            time.sleep(JOB_DURATION)
            events = [client.receive()]
            has_rejoined = any(has_join_view(observer) for _ in range(round(2 / RECEIVE_INTERVAL)))
        assert list_payloads(events + receive_until(client, b"missed")) == [*payloads, b"missed"]
        if has_rejoined:
            return
        client.close()
    pytest.fail(f"one receive has not reconnected in any of {ROUND_COUNT} rounds")


def test_unanswered_handshake_does_not_block_the_backlog(cluster, connect_client):
    client, payloads = open_reader(cluster, connect_client, 5)
    restart_first_daemon(cluster, [b"missed"])
    with cluster.pause_daemons(0):
        time.sleep(JOB_DURATION)
        assert list_payloads(receive_until(client, payloads[-1])) == payloads
        assert client.receive_type("connection_lost")
    assert list_payloads(receive_until(client, b"missed")) == [b"missed"]


def receive_slowly(client, event_count):
    events = []
    for _ in range(event_count):
        time.sleep(RECEIVE_INTERVAL)
        events.append(client.receive())
    return events


def receive_after_crash(cluster, client):
    """Kills the first daemon, and returns the events that `client` still has."""
    cluster.kill_daemon(0)
    events = []
    with suppress(ClientError):
        while True:
            events.append(client.receive(1))
    return events


@pytest.mark.xfail(reason="bug 4720: no library reads the replay behind a backlog", raises=pytest.fail.Exception)
def test_replay_is_read_while_the_reader_receives_its_backlog(cluster, connect_client):
    """Bug 4720. Only a replay that was read ahead outlasts a crash. A busy machine needs one of the longer rounds."""
    for duration in (2, 4):
        event_count = round(duration / RECEIVE_INTERVAL)
        client, payloads = open_reader(cluster, connect_client, event_count + 1)
        restart_first_daemon(cluster, REPLAYED_PAYLOADS)
        events = receive_slowly(client, event_count)
        assert client.run_command("get_last_cursor") == [event for event in events if "cursor" in event][-1]["cursor"]
        events += receive_after_crash(cluster, client)
        if list_payloads(events) == [*payloads, *REPLAYED_PAYLOADS]:
            return
        client.kill_process()
        restart_first_daemon(cluster, [])
    pytest.fail("no round has read the whole replay ahead")


def test_restart_during_a_replay_behind_a_backlog_loses_nothing(cluster, connect_client):
    event_count = round(3 * HANGUP_CHECK_INTERVAL / RECEIVE_INTERVAL)
    client, payloads = open_reader(cluster, connect_client, 3 * event_count)
    events = []
    # Both replays together exceed the limit of the read-ahead.
    for _ in range(2):
        restart_first_daemon(cluster, REPLAYED_PAYLOADS)
        events += receive_slowly(client, event_count)
    client.send(["g"], b"last")
    assert list_payloads(events + receive_until(client, b"last")) == [*payloads, *2 * REPLAYED_PAYLOADS, b"last"]


@pytest.mark.requires("elections")
@pytest.mark.xfail(reason="bug 4540: without resume, no receive checks for a hangup", raises=AssertionError)
def test_deposed_precedes_the_backlog_without_resume(start_cluster, connect_client):
    cluster = start_cluster(max_lease=LEASE)
    leader = connect_client(cluster.socket_paths[0], command="open")
    leader.run_command("join", group="g")
    leader.run_command("join_election", name="dispatch", lease=LEASE)
    leader.receive_type("elected")
    send_messages(cluster.socket_paths[0], [(["g"], b"backlog")] * 20)
    cluster.kill_daemon(0)
    assert leader.receive()["type"] == "deposed"
