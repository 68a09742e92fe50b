"""Cursors, replays, prefixes, and the option `resume` of each client."""

import socket
import struct
import tempfile
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import ordercast
import pytest

from support import TIMEOUT, ClientError, wait_until

pytestmark = pytest.mark.requires("resumption")


def build_prefix(prefix, shard_index=0, shard_count=1):
    return {"prefix": prefix, "shard_index": shard_index, "shard_count": shard_count}


def send_messages(socket_path, messages):
    """Sends each pair of groups and a payload, and returns the cursor of each message."""
    with ordercast.connect(socket_path) as sender:
        for groups, payload in messages:
            sender.send([*groups, sender.member.direct_address], payload, timeout=TIMEOUT)
        return [str(sender.receive(TIMEOUT).cursor) for _ in messages]


def open_resuming_client(connect_client, socket_path, targets=(), start="now", **options):
    client = connect_client(socket_path, command="open", resume=True, **options)
    if targets:
        client.run_command("subscribe", start=start, targets=targets)
    return client


def receive_until(client, payload):
    """Returns the events up to the message with `payload`."""
    events = [client.receive()]
    while events[-1].get("payload") != payload:
        assert events[-1]["type"] not in ("history_unavailable", "outcome_unknown"), events
        events.append(client.receive())
    return events


def list_messages(events):
    return [(event["payload"], event["is_replayed"]) for event in events if event["type"] == "message"]


def test_replay_precedes_the_join_view_and_the_live_messages(start_cluster, connect_client):
    cluster = start_cluster(3)
    large_payload = bytes(range(256)) * 1000
    messages = [(["a"], b"old"), (["a"], b"1"), (["other"], b"x"), (["a", "b"], large_payload), (["b"], b"3")]
    cursors = send_messages(cluster.socket_paths[0], messages)
    client = connect_client(cluster.socket_paths[1])
    client.run_command("subscribe", start=cursors[0], targets=["a", "b"])
    assert client.run_command("get_last_cursor") == cursors[0]
    client.send(["a"], b"live")
    events = receive_until(client, b"live")
    assert list_messages(events) == [(b"1", True), (large_payload, True), (b"3", True), (b"live", False)]
    assert [event["cursor"] for event in events if event.get("is_replayed")] == [cursors[1], *cursors[3:]]
    types = [event["type"] for event in events if event["type"] in ("message", "view")]
    assert types == ["message"] * 3 + ["view"] * 2 + ["message"]
    assert [event["is_replaying"] for event in events if event["type"] == "progress"][-1] is False
    assert client.run_command("get_last_cursor") == events[-1]["cursor"]


def test_oldest_start_replays_the_whole_history_of_a_prefix(start_cluster, connect_client):
    (socket_path,) = start_cluster().socket_paths
    send_messages(socket_path, [(["truck/1"], b"1"), (["depot/1"], b"x"), (["truck/2"], b"2")])
    client = connect_client(socket_path)
    client.run_command("subscribe", start="oldest", targets=[build_prefix("truck/")])
    client.send(["truck/3"], b"live")
    events = receive_until(client, b"live")
    assert (events[0]["type"], events[0]["prefix"]) == ("subscribed", build_prefix("truck/"))
    assert list_messages(events) == [(b"1", True), (b"2", True), (b"live", False)]


@pytest.mark.parametrize("reason", ["other_generation", "future_position"])
def test_unusable_cursor_is_reported_before_the_live_messages(start_cluster, connect_client, reason):
    (socket_path,) = start_cluster().socket_paths
    generation, position = ordercast.Cursor.parse(send_messages(socket_path, [(["g"], b"old")])[0])
    fields = (generation ^ 1, position) if reason == "other_generation" else (generation, position + (1 << 40))
    client = connect_client(socket_path)
    client.run_command("subscribe", start=str(ordercast.Cursor(*fields)), targets=["g"])
    client.send(["g"], b"live")
    assert client.receive() == {"type": "history_unavailable", "reason": reason}
    assert list_messages(receive_until(client, b"live")) == [(b"live", False)]


@pytest.mark.parametrize("command", ["connect", "open"])
def test_invalid_subscription_has_no_effect(start_cluster, connect_client, command):
    options = {"resume": True} if command == "open" else {}
    client = connect_client(start_cluster().socket_paths[0], command=command, **options)
    cursors = ["", "17", "b791-42", "000000000000B791-42", "000000000000b791-042", f"000000000000b791-{1 << 64}"]
    targets = [build_prefix("t", 2, 2), build_prefix("t", 0, 0), build_prefix("t" * 256), build_prefix("@"), "", "@a"]
    too_many_groups = [f"{index:0255}" for index in range(4100)]
    arguments = [(cursor, ["g"]) for cursor in cursors] + [("now", ["other", target]) for target in targets]
    for start, targets in [*arguments, ("now", too_many_groups)]:
        with pytest.raises(ClientError, match="invalid_argument"):
            client.run_command("subscribe", start=start, targets=targets)
    client.run_command("join", group="g")
    with pytest.raises(ClientError, match="invalid_argument"):
        client.run_command("subscribe", start="oldest", targets=["other"])
    client.send(["g"], b"last")
    assert [event["group"] for event in receive_until(client, b"last") if event["type"] == "view"] == ["g"]


@pytest.mark.parametrize("command", ["connect", "open"])
def test_shard_gets_its_groups_without_views_until_it_unsubscribes(start_cluster, connect_client, command):
    (socket_path,) = start_cluster().socket_paths
    client, shard = connect_client(socket_path, command=command), build_prefix("truck/", 1, 3)
    client.run_command("subscribe", start="now", targets=["end", shard])
    assert client.receive_type("subscribed")["prefix"] == shard
    groups = [f"truck/{index}" for index in range(20)]
    with ordercast.connect(socket_path) as member:
        for group in groups:
            member.join(group)
            member.send(group, group.encode(), timeout=TIMEOUT)
    client.run_command("unsubscribe", prefix=shard)
    client.send(groups, b"after the subscription")
    client.send(["end"], b"end")
    events = receive_until(client, b"end")
    expected_payloads = [group.encode() for group in groups if zlib.crc32(group.encode()) % 3 == 1]
    assert [payload for payload, _ in list_messages(events)] == [*expected_payloads, b"end"]
    assert {event["group"] for event in events if event["type"] == "view"} <= {"end"}
    assert [event["prefix"] for event in events if event["type"] == "unsubscribed"] == [shard]


def test_access_rules_refuse_a_prefix_that_can_match_another_group(start_cluster, connect_client):
    client = connect_client(start_cluster(settings='[[access]]\njoin = ["open/"]\nsend = []').socket_paths[0])
    client.run_command("subscribe", start="now", targets=[build_prefix("open"), build_prefix("open/1")])
    refusal = {"type": "subscription_refused", "prefix": build_prefix("open"), "reason": "access_denied"}
    assert client.receive_type("subscription_refused") == refusal
    assert client.receive_type("subscribed")["prefix"] == build_prefix("open/1")


def test_crash_of_the_daemon_loses_and_repeats_nothing(start_cluster, connect_client):
    cluster = start_cluster(3)
    client = open_resuming_client(connect_client, cluster.socket_paths[0], ["g", "left", build_prefix("truck/")])
    client.send(["g"], b"first")
    receive_until(client, b"first")
    with cluster.pause_daemons(0):
        send_ids = [client.send(["g"], b"resent 1")]
        client.run_command("leave", group="left")
        send_ids += [client.send(["left"], b"after the leave"), client.send(["g"], b"resent 2", service="safe")]
        cluster.kill_daemon(0)
    missed = [(["g"], b"missed"), (["left"], b"before the leave"), (["truck/1"], b"truck")]
    send_messages(cluster.socket_paths[1], missed)
    cluster.restart_daemon(0)
    send_ids.append(client.send(["g"], b"last"))
    events = receive_until(client, b"last")
    assert send_ids == [1, 2, 3, 4]
    assert list_messages(events) == [
        *((payload, True) for _, payload in missed),
        *((payload, False) for payload in (b"resent 1", b"resent 2", b"last")),
    ]
    assert [event["unknown_sends"] for event in events if event["type"] == "connection_lost"] == [[]]


def test_last_cursor_excludes_the_events_that_a_send_has_read(start_cluster, connect_client):
    cluster = start_cluster(3)
    client = open_resuming_client(connect_client, cluster.socket_paths[0], ["g"])
    cursor = client.receive_type("view")["cursor"]
    cursors = send_messages(cluster.socket_paths[0], [(["g"], b"1"), (["g"], b"2")])
    cluster.restart_daemon(0)
    client.send(["other"], b"")
    assert client.run_command("get_last_cursor") == cursor
    assert client.receive_type("message")["cursor"] == cursors[0]
    assert client.run_command("get_last_cursor") == cursors[0]


def test_program_that_only_sends_delivers_each_message_once(start_cluster, connect_client):
    """The daemon crashes while messages are at every stage: unread, unordered, and ordered but not confirmed."""
    cluster = start_cluster(3)
    client = open_resuming_client(connect_client, cluster.socket_paths[0])
    with ordercast.connect(cluster.socket_paths[1]) as observer:
        observer.join("g")
        observer.receive(TIMEOUT)
        for first_index in (0, 300):
            restart = threading.Thread(target=cluster.restart_daemon, args=[0])
            for index in range(first_index, first_index + 300):
                if index == first_index + 200:
                    restart.start()
                assert client.send(["g"], str(index).encode()) == index
            restart.join()
        client.close()
        observer.send("g", b"600")
        messages = (event for event in iter(lambda: observer.receive(TIMEOUT), None) if hasattr(event, "payload"))
        assert [int(next(messages).payload) for _ in range(601)] == list(range(601))


@pytest.mark.parametrize("command", ["flush", "close"])
def test_flush_and_close_resend_by_themselves(start_cluster, connect_client, command):
    cluster = start_cluster(3)
    observer = connect_client(cluster.socket_paths[1])
    observer.join_group("g")
    client = open_resuming_client(connect_client, cluster.socket_paths[0])
    client.send(["g"], b"ordered")
    assert observer.receive_payload() == b"ordered"
    with cluster.pause_daemons(0):
        client.send(["g"], b"resent")
        cluster.kill_daemon(0)
    with pytest.raises(ClientError, match="timeout"):
        client.flush(timeout=0.05)
    cluster.restart_daemon(0)
    client.run_command(command, timeout=TIMEOUT)
    observer.send(["g"], b"end")
    assert [observer.receive_payload() for _ in range(2)] == [b"resent", b"end"]


def test_subscription_and_resent_messages_can_exceed_the_socket_buffer(start_cluster, connect_client):
    cluster = start_cluster(3)
    groups = [f"{index:0255}" for index in range(4000)]
    client = open_resuming_client(connect_client, cluster.socket_paths[0], groups)
    client.send(groups[-1:], b"first")
    receive_until(client, b"first")
    payloads = [bytes([index]) * 900_000 for index in range(2)]
    with cluster.pause_daemons(1, 2):
        for payload in payloads:
            client.send(groups[:1], payload)
        cluster.kill_daemon(0)
    cluster.restart_daemon(0)
    client.send(groups[-1:], b"last")
    assert [payload for payload, _ in list_messages(receive_until(client, b"last"))] == [*payloads, b"last"]


def test_send_after_the_first_join_is_received_although_that_join_had_no_answer(start_cluster, connect_client):
    """Bug 2401: the send was ordered, and the next connection had no cursor to continue from."""
    cluster = start_cluster(settings="removal_timeout_ms = 2000")
    client = open_resuming_client(connect_client, cluster.socket_paths[0])
    client.receive_type("connected")

    def send_and_await_loss():
        client.send(["g"], b"first")
        return client.receive_type("connection_lost")

    with ThreadPoolExecutor() as pool, cluster.pause_daemons(0):
        client.run_command("join", group="g")
        loss = pool.submit(send_and_await_loss)
        time.sleep(4)
    assert loss.result()["cause"]["error"] == "daemon_silent"
    client.send(["g"], b"last")
    assert [payload for payload, _ in list_messages(receive_until(client, b"last"))] == [b"first", b"last"]


def test_own_messages_stay_ignored_in_a_replay(start_cluster, connect_client):
    cluster = start_cluster(3)
    client = open_resuming_client(connect_client, cluster.socket_paths[0], ["g"], receive_own_messages=False)
    client.receive_type("view")
    client.send(["g"], b"own")
    client.flush()
    cluster.kill_daemon(0)
    send_messages(cluster.socket_paths[1], [(["g"], b"other")])
    cluster.restart_daemon(0)
    assert list_messages(receive_until(client, b"other")) == [(b"other", True)]


def test_slow_reader_continues_after_its_notice(start_cluster, connect_client):
    (socket_path,) = start_cluster().socket_paths
    client = open_resuming_client(connect_client, socket_path, ["g"], receive_limit_bytes=64 << 10)
    client.receive_type("view")
    payloads = [bytes([index]) * 20_000 for index in range(200)]
    with ordercast.connect(socket_path, receive_own_messages=False) as sender:
        sender.join("g")
        for payload in payloads:
            sender.send("g", payload, timeout=TIMEOUT)
        wait_until(lambda: sender.receive(TIMEOUT).cause is ordercast.ViewCause.SLOW_READER)
    assert [payload for payload, _ in list_messages(receive_until(client, payloads[-1]))] == payloads


@pytest.mark.parametrize("command", ["receive", "send", "flush", "close"])
def test_new_generation_is_reported_once_and_nothing_is_resent(start_cluster, connect_client, command):
    cluster = start_cluster()
    client = open_resuming_client(connect_client, cluster.socket_paths[0], ["g"])
    client.send(["g"], b"ordered")
    client.flush()
    receive_until(client, b"ordered")
    with cluster.pause_daemons(0):
        send_ids = [client.send(["g"], b"unknown") for _ in range(2)]
        cluster.kill_daemon(0)
    cluster.restart_daemon(0)
    events = []
    if command == "receive":
        while not events or events[-1]["type"] != "outcome_unknown":
            events.append(client.receive())
        assert events[-1]["unknown_sends"] == send_ids
    else:
        with pytest.raises(ClientError) as error:
            client.send(["g"], b"not sent") if command == "send" else client.run_command(command, timeout=TIMEOUT)
        assert (error.value.name, error.value.reason) == ("outcome_unknown", send_ids)
    if command != "close":
        client.send(["g"], b"last")
        while not list_messages(events):
            events.append(client.receive())
        assert list_messages(events) == [(b"last", False)]
        assert [event["reason"] for event in events if event["type"] == "history_unavailable"] == ["other_generation"]
        assert sum(event["type"] == "outcome_unknown" for event in events) == (command == "receive")


def test_candidate_resumes_its_groups_before_it_is_elected_again(start_cluster, connect_client):
    cluster = start_cluster(3)
    client = open_resuming_client(connect_client, cluster.socket_paths[0], ["g"])
    client.run_command("join_election", name="dispatch", lease=0.5)
    token = client.receive_type("elected")["token"]
    cluster.kill_daemon(0)
    send_messages(cluster.socket_paths[1], [(["g"], b"missed")])
    cluster.restart_daemon(0)
    assert receive_until(client, b"missed")[-1]["is_replayed"]
    assert client.receive_type("elected")["token"] > token


def test_sender_that_never_receives_accumulates_no_events(start_cluster, connect_client):
    cluster = start_cluster(3)
    client = open_resuming_client(connect_client, cluster.socket_paths[0])
    for _ in range(3):
        client.send(["g"], b"")
        cluster.restart_daemon(0)
        cluster.wait_until_formed()
    client.send(["g"], b"")
    types = []
    with pytest.raises(ClientError, match="timeout"):
        types.extend(iter(lambda: client.receive(timeout=0)["type"], None))
    assert [name for name in types if name != "connect_failed"] == ["connected"]


def test_denied_send_is_reported_once_across_a_crash(start_cluster, connect_client):
    cluster = start_cluster(3, '[[access]]\njoin = [""]\nsend = ["open/"]')
    client = open_resuming_client(connect_client, cluster.socket_paths[0])
    client.send(["secret"], b"")
    cluster.restart_daemon(0)
    client.send(["open/1"], b"")
    with pytest.raises(ClientError, match="send_denied"):
        client.flush()
    client.flush()


def test_denial_that_a_flush_has_reported_fails_no_flush_after_a_crash(start_cluster, connect_client):
    cluster = start_cluster(3, '[[access]]\njoin = [""]\nsend = ["open/"]')
    client = open_resuming_client(connect_client, cluster.socket_paths[0])
    client.send(["secret"], b"")
    with pytest.raises(ClientError, match="send_denied"):
        client.flush()
    cluster.restart_daemon(0)
    client.send(["open/1"], b"")
    client.flush()


def test_denial_is_reported_only_once_no_crash_can_repeat_the_send(start_cluster, connect_client):
    """Bug 2366: a send was reported as denied, and then resent to a daemon whose rules could allow it."""
    cluster = start_cluster(3, '[[access]]\njoin = [""]\nsend = ["open/"]')
    client = open_resuming_client(connect_client, cluster.socket_paths[0], ["open/1"])
    client.send(["open/1"], b"first")
    assert client.receive_payload() == b"first"
    with cluster.pause_daemons(1, 2):
        client.send(["secret"], b"")
        with pytest.raises(ClientError, match="timeout"):
            list(iter(lambda: client.receive(timeout=0.3), None))
    with pytest.raises(ClientError, match="send_denied"):
        client.flush()
    client.flush()


@pytest.mark.requires("socket")
def test_connection_without_a_generation_is_a_failed_attempt(connect_client):
    """Bug 2362: no successor could learn the outcome of a send between this WELCOME and the notice `no_quorum`."""
    with (
        tempfile.TemporaryDirectory() as directory,
        socket.create_server(f"{directory}/d.sock", family=socket.AF_UNIX) as listener,
        ThreadPoolExecutor() as pool,
    ):
        client = open_resuming_client(connect_client, listener.getsockname(), ["g"])
        event = pool.submit(client.receive)
        listener.settimeout(TIMEOUT)
        with listener.accept()[0] as stream, stream.makefile("rb") as reader:
            stream.settimeout(TIMEOUT)
            hello = reader.read(int.from_bytes(reader.read(4), "little"))
            welcome = struct.pack("<BQIII4p4sQ", 0x20, 1, 1 << 20, 1 << 20, 60_000, b"c@d", hello[-4:], 0)
            stream.sendall(struct.pack("<I", len(welcome)) + welcome)
            assert (event.result()["type"], event.result()["cause"]["reason"]) == ("connect_failed", "no_quorum")
            assert reader.read() == b""


def test_request_waits_for_the_first_connection(start_cluster, connect_client):
    cluster = start_cluster()
    cluster.kill_daemon(0)
    client = open_resuming_client(connect_client, cluster.socket_paths[0], ["g"])
    with pytest.raises(ClientError, match="timeout"):
        client.flush(timeout=0.3)
    cluster.restart_daemon(0)
    client.send(["g"], b"first")
    assert client.receive_payload() == b"first"
