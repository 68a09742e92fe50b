"""What every client library must do. Each test runs once for each implementation, against real daemons."""

import itertools
import os
import random
import resource
import socket
import subprocess
import time
from contextlib import ExitStack, contextmanager

import ordercast
import pytest

from support import TIMEOUT, ClientError

MAX_PAYLOAD_BYTES = 1 << 20
SHORT_REMOVAL_TIMEOUT = "removal_timeout_ms = 2000"


@contextmanager
def expect_error(name, reason=None):
    with pytest.raises(ClientError) as caught:
        yield
    assert (caught.value.name, caught.value.reason) == (name, reason)


def create_payload(index, byte_count):
    return index.to_bytes(4, "little").ljust(byte_count, b".")


def send_until_refused(client, byte_count, timeout=0):
    """Returns the accepted payloads and the refusal."""
    payloads = []
    for index in itertools.count():
        try:
            client.send(["g"], create_payload(index, byte_count), timeout=timeout)
        except ClientError as error:
            return payloads, error
        payloads.append(create_payload(index, byte_count))


def test_message_has_sender_service_groups_and_payload(start_cluster, connect_client):
    cluster = start_cluster(3)
    sender, receiver = connect_client(cluster.socket_paths[0], name="zoë"), connect_client(cluster.socket_paths[2])
    assert sender.member["name"] == "zoë@d0"
    group = "é" * 127 + "\n"
    position = receiver.join_group(group)["position"]
    for service, groups, payload in [("agreed", [group], b""), ("safe", ["other", group], bytes(range(256)))]:
        sender.send(groups, payload, service)
        message = receiver.receive_event()
        assert message["position"] > position
        position = message.pop("position")
        message.pop("cursor", None)
        assert not message.pop("is_replayed", False)
        assert message == {
            "type": "message",
            "sender": sender.member,
            "service": service,
            "groups": groups,
            "payload": payload,
        }


@pytest.mark.requires("cursors")
@pytest.mark.parametrize("command", ["connect", "open"])
def test_cursor_has_the_generation_and_the_position(start_cluster, connect_client, command):
    client = connect_client(start_cluster().socket_paths[0], command=command)
    client.run_command("join", group="g")
    view = client.receive_type("view")
    client.send(["g"], b"")
    for event in (view, client.receive_type("message")):
        assert event["cursor"] == f"{view['generation']:016x}-{event['position']}"


def test_all_implementations_see_one_order(start_cluster, connect_client, implementation):
    cluster = start_cluster(3)
    implementations = [implementation, "rust-shared-memory", "python-blocking"]
    clients = [connect_client(*arguments) for arguments in zip(cluster.socket_paths, implementations, strict=True)]
    for client in clients:
        client.join_group("a")
        client.join_group("b")
    for index, (sender, client) in itertools.product(range(50), enumerate(clients)):
        client.send([["a"], ["b"], ["a", "b"]][index % 3], bytes([sender, index]), ["agreed", "safe"][index % 2])
    orders = [[client.receive_payload() for _ in range(150)] for client in clients]
    assert orders[0] == orders[1] == orders[2]
    for sender in range(3):
        assert [payload[1] for payload in orders[0] if payload[0] == sender] == list(range(50))


def test_payloads_of_every_size_class_arrive_intact(start_cluster, connect_client):
    client = connect_client(start_cluster().socket_paths[0], name="c")
    client.join_group("g")
    # With these names, a payload of 32,737 bytes makes the largest frame that is not fragmented.
    sizes = [1, *range(32_730, 32_745), 65_536, MAX_PAYLOAD_BYTES, 0, MAX_PAYLOAD_BYTES]
    payloads = [random.Random(size).randbytes(size) for size in sizes]
    for payload in payloads:
        client.send(["g"], payload)
    assert [client.receive_payload() for _ in payloads] == payloads


def test_views_and_current_members(start_cluster, connect_client):
    socket_path = start_cluster().socket_paths[0]
    first, second = connect_client(socket_path, name="first"), connect_client(socket_path, name="second")
    assert first.get_member_names("g") is None
    view = first.join_group("g")
    assert (view["cause"], view["group"], view["changed"], view["snapshot"]) == (
        "join",
        "g",
        [first.member],
        [first.member],
    )

    own_view = second.join_group("g")
    assert sorted(own_view["snapshot"], key=lambda member: member["name"]) == [first.member, second.member]
    assert first.get_member_names("g") == ["first@d0"], "members change only when the view is received"
    assert first.receive_event() == {**own_view, "snapshot": []}
    assert first.get_member_names("g") == second.get_member_names("g") == ["first@d0", "second@d0"]

    second.run_command("leave", group="g")
    view = second.receive_event()
    assert (view["cause"], view["changed"]) == ("leave", [second.member])
    assert first.receive_event() == view
    assert (first.get_member_names("g"), second.get_member_names("g")) == (["first@d0"], None)

    second.join_group("g")
    second.close()
    assert [first.receive_event()["cause"] for _ in range(2)] == ["join", "disconnect"]
    assert first.get_member_names("g") == ["first@d0"]


def test_view_that_needs_fragments_has_every_member(start_cluster, connect_client):
    (socket_path,) = start_cluster().socket_paths
    names = [f"{index:064}" for index in range(450)]
    with ExitStack() as stack:
        for name in names:
            member = stack.enter_context(ordercast.connect(socket_path, name=name))
            member.join("g")
            member.flush(TIMEOUT)
        client = connect_client(socket_path, name="last")
        expected_names = [f"{name}@d0" for name in [*names, "last"]]
        assert [member["name"] for member in client.join_group("g")["snapshot"]] == expected_names
        assert client.get_member_names("g") == expected_names


def test_repeated_join_and_leave_have_no_effect(start_cluster, connect_client):
    client = connect_client(start_cluster().socket_paths[0])
    client.join_group("g")
    client.run_command("join", group="g")
    client.run_command("leave", group="other")
    client.send(["g"], b"marker")
    client.flush()
    assert client.receive_event()["payload"] == b"marker"


def test_direct_message_reaches_only_its_recipient(start_cluster, connect_client):
    cluster = start_cluster(3)
    sender, recipient, other = (connect_client(cluster.socket_paths[index]) for index in (0, 1, 1))
    recipient.join_group("g")
    other.join_group("g")
    sender.send([recipient.member["direct_address"]], b"direct")
    sender.send(["g"], b"marker")
    assert [recipient.receive_payload(), other.receive_payload()] == [b"direct", b"marker"]


def test_own_messages_can_be_declined(start_cluster, connect_client):
    socket_path = start_cluster().socket_paths[0]
    client, other = connect_client(socket_path, receive_own_messages=False), connect_client(socket_path)
    client.join_group("g")
    client.send(["g"], b"own")
    client.flush()
    other.send(["g"], b"other")
    assert client.receive_payload() == b"other"


def test_daemon_group_shows_suspension(start_cluster, connect_client):
    cluster = start_cluster(3)
    client = connect_client(cluster.socket_paths[0])
    client.join_group("$daemons")
    assert client.get_member_names("$daemons") == sorted(["@d0", "@d1", "@d2", client.member["name"]])

    def wait_until_suspension_is(expected):
        while True:
            members = client.run_command("get_members", group="$daemons")
            if next(member for member in members if member["name"] == "@d2")["is_suspended"] == expected:
                return
            client.receive()

    with cluster.pause_daemons(2):
        wait_until_suspension_is(True)
    wait_until_suspension_is(False)


def test_invalid_arguments_leave_connection_usable(start_cluster, connect_client):
    socket_path = start_cluster().socket_paths[0]
    client = connect_client(socket_path)
    for groups, payload in [
        ([], b""),
        ([""], b""),
        (["é" * 128], b""),
        (["g"] * 65, b""),
        (["g", "@typo"], b""),
        (["@xyz@d0"], b""),
        (["@4d2@d0"], b""),
        (["@00000000000004D2@d0"], b""),
        (["@000000000000004d2@d0"], b""),
        (["g"], bytes(MAX_PAYLOAD_BYTES + 1)),
    ]:
        with expect_error("invalid_argument"):
            client.send(groups, payload)
    for group in ["", "g" * 256, client.member["direct_address"]]:
        with expect_error("invalid_argument"):
            client.run_command("join", group=group)
    for name in ["a@b", "n" * 65]:
        with expect_error("invalid_argument"):
            connect_client(socket_path, name=name)
    client.join_group("g")
    client.send([f"group-{index}" for index in range(63)] + ["g"], b"valid")
    assert client.receive_payload() == b"valid"


def test_missing_daemon_is_named(connect_client, tmp_path):
    with pytest.raises(ClientError) as caught:
        connect_client(str(tmp_path / "missing.sock"))
    assert caught.value.name == "connect"
    assert "missing.sock" in caught.value.message


def test_name_is_exclusive_until_closed(start_cluster, connect_client):
    socket_path = start_cluster().socket_paths[0]
    first = connect_client(socket_path, name="c")
    first.join_group("g")
    with expect_error("rejected", "name_in_use"):
        connect_client(socket_path, name="c")
    first.close()
    second = connect_client(socket_path, name="c")
    assert second.member["connection_id"] != first.member["connection_id"]
    assert second.join_group("g")["snapshot"] == [second.member]


def test_daemon_limits_are_reported(start_cluster, connect_client):
    socket_path = start_cluster(settings="[limits]\nmax_client_count = 1\nmax_membership_count = 1").socket_paths[0]
    client = connect_client(socket_path)
    with expect_error("rejected", "client_limit"):
        connect_client(socket_path)
    client.join_group("a")
    assert client.join_group("b") == {"type": "join_refused", "group": "b", "reason": "membership_limit"}
    client.flush()
    assert client.get_member_names("b") is None


def test_timeouts_leave_connection_usable(start_cluster, connect_client):
    cluster = start_cluster()
    client = connect_client(cluster.socket_paths[0])
    client.join_group("g")
    for timeout in (0, 0.05):
        with expect_error("timeout"):
            client.receive(timeout)
    with cluster.pause_daemons(0):
        client.send(["g"], b"delayed")
        with expect_error("timeout"):
            client.flush(0.05)
    client.flush()
    assert client.receive_payload() == b"delayed"


@pytest.mark.parametrize("payload_bytes", [4, 4000])
def test_refused_send_is_never_delivered(start_cluster, connect_client, payload_bytes):
    cluster = start_cluster(settings="[limits]\nsend_buffer_bytes = 131072")
    client = connect_client(cluster.socket_paths[0])
    client.join_group("g")
    with cluster.pause_daemons(0):
        payloads, error = send_until_refused(client, payload_bytes)
    assert (error.name, error.reason) == ("refused", "send_window_full")
    assert 0 < len(payloads) <= 65_536 // (128 + payload_bytes) + 1
    client.send(["g"], b"marker")
    assert list(iter(client.receive_payload, b"marker")) == payloads


@pytest.mark.parametrize("command", ["connect", "open"])
def test_sender_obtains_credit_behind_its_unreceived_events(start_cluster, connect_client, command):
    (socket_path,) = start_cluster(settings="[limits]\nsend_buffer_bytes = 131072").socket_paths
    client = connect_client(socket_path, command=command)
    client.run_command("join", group="g")
    client.receive_type("view")
    # They fill the send window 30 times, and exceed the socket's buffer.
    payloads = [create_payload(index, 20_000) for index in range(100)]
    for payload in payloads:
        client.send(["g"], payload)
    client.flush()
    assert [client.receive_payload() for _ in payloads] == payloads


def test_full_daemon_refuses_other_senders(start_cluster, connect_client):
    cluster = start_cluster(3, "[limits]\nsend_buffer_bytes = 131072")
    receiver, *senders = (connect_client(cluster.socket_paths[0]) for _ in range(5))
    receiver.join_group("g")
    with cluster.pause_daemons(1, 2):
        payloads = [payload for sender in senders[:3] for payload in send_until_refused(sender, 4000)[0]]
        while True:
            accepted, error = send_until_refused(senders[3], 4000)
            payloads += accepted
            if error.reason != "send_window_full":
                break
        assert (error.name, error.reason) == ("refused", "daemon_buffer_full")
    for sender in senders:
        sender.flush()
    senders[3].send(["g"], b"marker")
    assert sorted(iter(receiver.receive_payload, b"marker")) == sorted(payloads)


def test_accepted_sends_survive_client_crash(start_cluster, connect_client):
    cluster = start_cluster()
    sender, receiver = connect_client(cluster.socket_paths[0]), connect_client(cluster.socket_paths[0])
    sender.join_group("g")
    receiver.join_group("g")
    payloads = [create_payload(index, 100) for index in range(50)]
    with cluster.pause_daemons(0):
        for payload in payloads:
            sender.send(["g"], payload)
        sender.kill_process()
    assert [receiver.receive_event()["payload"] for _ in payloads] == payloads
    assert receiver.receive_event()["cause"] == "disconnect"


def test_slow_reader_gets_prefix_then_notice(start_cluster, connect_client):
    socket_path = start_cluster().socket_paths[0]
    reader, sender = (
        connect_client(socket_path, receive_limit_bytes=65_536),
        connect_client(socket_path, receive_own_messages=False),
    )
    reader.join_group("g")
    sender.join_group("g")
    payloads = [create_payload(index, 50_000) for index in range(60)]
    for payload in payloads:
        sender.send(["g"], payload)
        sender.flush()
    view = sender.receive_event()
    assert (view["cause"], view["changed"]) == ("slow_reader", [reader.member])
    received, error = reader.receive_until_error()
    assert (error.name, error.reason) == ("disconnected", "slow_reader")
    assert 0 < len(received) < len(payloads)
    assert received == payloads[: len(received)]


def test_graceful_stop_delivers_accepted_sends_then_notice(start_cluster, connect_client):
    cluster = start_cluster(3)
    client, observer = connect_client(cluster.socket_paths[0]), connect_client(cluster.socket_paths[1])
    client.join_group("g")
    observer.join_group("g")
    client.send(["g"], b"last", "safe")
    cluster.processes[0].terminate()
    assert observer.receive_event()["payload"] == b"last"
    assert observer.receive_event()["cause"] == "daemon_stopped"
    cluster.processes[0].wait()
    with expect_error("closing"):
        client.send(["g"], b"late")
    received, error = client.receive_until_error()
    assert (received, error.name, error.reason) == ([b"last"], "disconnected", "daemon_stopped")
    with expect_error("disconnected", "daemon_stopped"):
        client.receive()


def stop_daemon_after_read_ahead(cluster, connect_client):
    """Returns a plain and a reconnecting reader, and their unreceived payloads, of which a flush has read some."""
    sender, *readers = (
        connect_client(cluster.socket_paths[0], command=name) for name in ("connect", "connect", "open")
    )
    for reader in readers:
        reader.run_command("join", group="g")
        reader.receive_type("view")
    payloads = [bytes([index]) * 10_000 for index in range(250)]
    for index, payload in enumerate(payloads):
        sender.send(["g"], payload)
        if index == 100:
            for client in [sender, *readers]:
                client.send(["other"], b"")
                client.flush()
    sender.flush()
    cluster.processes[0].terminate()
    return readers, payloads


@pytest.mark.requires_any("backlog_file", "read_ahead")
def test_backlog_outlasts_a_stopped_daemon(start_cluster, connect_client):
    cluster = start_cluster()
    readers, payloads = stop_daemon_after_read_ahead(cluster, connect_client)
    assert cluster.processes[0].wait(TIMEOUT) == 0
    for reader, expected_name in zip(readers, ("closing", "not_connected"), strict=True):
        with expect_error(expected_name):
            reader.send(["other"], b"")
        assert [reader.receive_payload() for _ in payloads] == payloads
    assert readers[0].receive_until_error()[1].reason == "daemon_stopped"
    assert readers[1].receive_type("connection_lost")["cause"]["reason"] == "daemon_stopped"


@pytest.mark.requires_any("backlog_file", "read_ahead")
def test_message_whose_fragments_span_the_stop_arrives_intact(start_cluster, connect_client):
    cluster = start_cluster()
    sender, reader = connect_client(cluster.socket_paths[0]), connect_client(cluster.socket_paths[0])
    reader.join_group("g")
    payloads = [random.Random(seed).randbytes(MAX_PAYLOAD_BYTES) for seed in range(2)]
    for payload in payloads:
        sender.send(["g"], payload)
    sender.close()
    cluster.processes[0].terminate()
    assert cluster.processes[0].wait(TIMEOUT) == 0
    received, error = reader.receive_until_error()
    assert (received == payloads, error.reason) == (True, "daemon_stopped")


@pytest.mark.parametrize("implementation", ["rust-socket"])
@pytest.mark.parametrize("passed_count", [65, 62], ids=["above-limit", "reserve-for-next-process"])
def test_stop_waits_for_a_client_to_which_the_daemon_cannot_pass_a_descriptor(
    start_cluster, connect_client, passed_count
):
    cluster, descriptor_limit = start_cluster(), 64
    if os.geteuid() == 0:
        # These capabilities exempt a process from ETOOMANYREFS.
        prefix = ["setpriv", "--bounding-set=-sys_admin,-sys_resource", "--inh-caps=-all"]
        cluster.kill_daemon(0)
        cluster.processes[0] = subprocess.Popen([*prefix, *cluster.processes[0].args])
        cluster.wait_until_formed()
    resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    sender, receiver = socket.socketpair()
    with sender, receiver, open(os.devnull) as file:
        socket.send_fds(sender, [b"."], [file.fileno()] * passed_count)
        readers, payloads = stop_daemon_after_read_ahead(cluster, connect_client)
        with pytest.raises(subprocess.TimeoutExpired):
            cluster.processes[0].wait(15)
    assert cluster.processes[0].wait(TIMEOUT) == 0
    received, error = readers[0].receive_until_error()
    assert (len(received), error.reason) == (len(payloads), "daemon_stopped")


def test_client_that_receives_during_a_stop_gets_its_backlog(start_cluster, connect_client):
    cluster = start_cluster()
    readers, payloads = stop_daemon_after_read_ahead(cluster, connect_client)
    for index, payload in enumerate(payloads):
        assert [reader.receive_payload() for reader in readers] == [payload] * 2
        # 25 KB/s for 13 s, all from what the flush has read, so the daemon sees no progress.
        time.sleep(0.4 if index < 33 else 0)
    assert readers[0].receive_until_error()[1].reason == "daemon_stopped"
    assert cluster.processes[0].wait(TIMEOUT) == 0


def test_crash_differs_from_notice_and_loses_no_delivered_event(start_cluster, connect_client):
    cluster = start_cluster()
    client, observer = connect_client(cluster.socket_paths[0]), connect_client(cluster.socket_paths[0])
    client.join_group("g")
    observer.join_group("g")
    for payload in (b"first", b"second"):
        observer.send(["g"], payload)
        assert observer.receive_payload() == payload
    cluster.kill_daemons()
    received, error = client.receive_until_error()
    assert (received[0], error.name) == (b"first", "daemon_lost")
    with expect_error("daemon_lost"):
        client.receive()


@pytest.mark.parametrize("call", ["receive", "flush"])
def test_silent_daemon_is_reported(start_cluster, connect_client, call):
    cluster = start_cluster(settings=SHORT_REMOVAL_TIMEOUT)
    client = connect_client(cluster.socket_paths[0])
    with cluster.pause_daemons(0):
        client.send(["g"], b"unconfirmed")
        with expect_error("daemon_silent"):
            getattr(client, call)()


@pytest.mark.parametrize(
    ("command", "expected_names"), [("connect", {"daemon_lost", "closing"}), ("open", {"not_connected"})]
)
def test_first_send_after_a_crash_fails(start_cluster, connect_client, command, expected_names):
    cluster = start_cluster()
    client = connect_client(cluster.socket_paths[0], command=command)
    client.run_command("join", group="g")
    client.receive_type("view")
    cluster.kill_daemons()
    payloads, error = send_until_refused(client, 4)
    assert (payloads, error.name in expected_names) == ([], True)


def test_sends_to_a_silent_daemon_fail_and_only_the_accepted_ones_precede_the_reconnection(
    start_cluster, connect_client
):
    cluster = start_cluster(settings=SHORT_REMOVAL_TIMEOUT)
    observer, client = (connect_client(cluster.socket_paths[0], command=name) for name in ("connect", "open"))
    observer.join_group("g")
    observer.send([client.receive_type("connected")["member"]["direct_address"]], b"unreceived")
    observer.flush()
    # Heartbeats follow the unreceived message.
    time.sleep(0.5)
    with cluster.pause_daemons(0):
        payloads, error = send_until_refused(client, 100_000, timeout=TIMEOUT)
    assert error.name == "not_connected"
    assert client.receive_type("connection_lost")["cause"]["error"] == "daemon_silent"
    client.receive_type("connected")
    client.send(["g"], b"marker")
    assert list(iter(observer.receive_payload, b"marker")) == payloads


def test_received_event_does_not_count_as_unread(start_cluster, connect_client):
    (socket_path,) = start_cluster().socket_paths
    clients = [connect_client(socket_path), connect_client(socket_path, receive_limit_bytes=4096)]
    for payload in (create_payload(index, 8000) for index in range(3)):
        clients[0].send([client.member["direct_address"] for client in clients], payload)
        # The second client makes no call until the daemon has delivered the message.
        assert [client.receive_payload() for client in clients] == [payload] * 2


def test_idle_daemon_is_not_silent(start_cluster, connect_client):
    socket_path = start_cluster(settings=SHORT_REMOVAL_TIMEOUT).socket_paths[0]
    waiting, idle = connect_client(socket_path), connect_client(socket_path)
    with expect_error("timeout"):
        waiting.receive(4)
    assert idle.join_group("g")["cause"] == "join"


def test_lost_quorum_is_reported(start_cluster, connect_client):
    cluster = start_cluster(3, SHORT_REMOVAL_TIMEOUT)
    client = connect_client(cluster.socket_paths[0])
    client.join_group("g")
    with cluster.pause_daemons(1, 2):
        _, error = client.receive_until_error()
    assert (error.name, error.reason) == ("disconnected", "no_quorum")
