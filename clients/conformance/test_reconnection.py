"""The reconnecting connection of each client."""

from contextlib import ExitStack, suppress

import ordercast
import pytest

from support import TIMEOUT, ClientError, wait_until


def open_member(connect_client, socket_path, groups, **options):
    client = connect_client(socket_path, command="open", **options)
    for group in groups:
        client.run_command("join", group=group)
    client.member = client.receive_type("connected")["member"]
    return client


def test_each_connection_joins_the_groups_in_call_order(start_cluster, connect_client):
    cluster = start_cluster()
    client = connect_client(cluster.socket_paths[0], command="open")
    for command, group in [("join", "b"), ("join", "d"), ("join", "a"), ("leave", "b"), ("join", "b"), ("join", "d")]:
        client.run_command(command, group=group)
    for _ in range(2):
        client.receive_type("connected")
        assert [client.receive_event()["group"] for _ in range(3)] == ["d", "a", "b"]
        cluster.restart_daemon(0)


def test_crash_reports_gap_and_unknown_sends_then_rejoins(start_cluster, connect_client):
    cluster = start_cluster(3)
    observer = connect_client(cluster.socket_paths[1])
    observer.join_group("g")
    client = open_member(connect_client, cluster.socket_paths[0], ["g", "left"], name="c")
    client.run_command("leave", group="left")
    ordered_id = client.send(["g"], b"ordered")
    client.flush()
    assert client.receive_payload() == b"ordered"
    with cluster.pause_daemons(0):
        unknown_ids = [client.send(["g"], b"lost") for _ in range(3)]
        cluster.kill_daemon(0)
    loss = client.receive_type("connection_lost")
    assert (loss["cause"]["error"], loss["unknown_sends"]) == ("daemon_lost", unknown_ids)
    assert [ordered_id, *unknown_ids] == [0, 1, 2, 3]
    for request in (lambda: client.send(["g"], b"rejected"), client.flush):
        with pytest.raises(ClientError, match="not_connected"):
            request()
    assert client.receive()["type"] == "connect_failed"

    client.run_command("join", group="added")
    cluster.restart_daemon(0)
    member = client.receive_type("connected")["member"]
    assert member["name"] == "c@d0"
    assert member["connection_id"] != client.member["connection_id"]
    assert client.send(["g", "left"], b"resumed") == 4
    *views, message = (client.receive_event() for _ in range(3))
    assert sorted(view["group"] for view in views if member in view["snapshot"]) == ["added", "g"]
    assert message["payload"] == b"resumed"
    assert [observer.receive_payload() for _ in range(2)] == [b"ordered", b"resumed"]


def test_slow_reader_gets_prefix_then_gap_event(start_cluster, connect_client):
    (socket_path,) = start_cluster().socket_paths
    client = open_member(connect_client, socket_path, ["g"], name="c", receive_limit_bytes=64 << 10)
    client.receive_type("view")
    sender = connect_client(socket_path)
    sender.join_group("g")
    for index in range(200):
        sender.send(["g"], bytes([index]) * 20_000)
    while sender.receive().get("cause") != "slow_reader":
        pass
    indices = []
    while (event := client.receive())["type"] != "connection_lost":
        indices += event.get("payload", b"")[:1]
    assert indices == list(range(len(indices)))
    assert (event["cause"]["reason"], event["unknown_sends"]) == ("slow_reader", [])
    with pytest.raises(ClientError, match="not_connected"):
        client.send(["g"], b"")
    assert [client.receive()["type"] for _ in range(2)] == ["connected", "view"]


def test_send_follows_more_rejoins_than_the_window_holds(start_cluster, connect_client):
    cluster = start_cluster(settings="[limits]\nsend_buffer_bytes = 16384")
    groups = [f"g{index:03}" for index in range(500)]
    client = open_member(connect_client, cluster.socket_paths[0], groups)
    assert sorted(client.receive()["group"] for _ in groups) == groups
    cluster.restart_daemon(0)
    client.receive_type("connected")
    client.send([groups[-1]], b"last")
    client.flush()
    assert sorted(client.receive()["group"] for _ in groups) == groups
    assert client.receive()["payload"] == b"last"


def test_leave_during_a_rejoin_is_not_followed_by_the_pending_join(start_cluster, connect_client):
    (socket_path,) = start_cluster(settings="[limits]\nsend_buffer_bytes = 16384").socket_paths
    groups = [f"g{index:03}" for index in range(500)]
    client = open_member(connect_client, socket_path, groups)

    def try_leave():
        # In Rust, a `leave` does not wait for the send window.
        with suppress(ClientError):
            return client.run_command("leave", group=groups[-1]) is None

    wait_until(try_leave)
    for group in (groups[-1], groups[-2]):
        client.send([group], group.encode())
    assert client.receive_payload() == groups[-2].encode()


def test_refused_join_is_reported_once(start_cluster, connect_client):
    cluster = start_cluster(settings="[limits]\nmax_membership_count = 1")
    client = open_member(connect_client, cluster.socket_paths[0], ["a", "b"])
    assert client.receive_type("join_refused")["group"] == "b"
    cluster.restart_daemon(0)
    client.receive_type("connected")
    client.send(["a"], b"last")
    assert [client.receive()["type"] for _ in range(2)] == ["view", "message"]


def test_handshake_with_paused_daemon_outlasts_receive_timeouts(start_cluster, connect_client):
    cluster = start_cluster()
    with cluster.pause_daemons(0):
        client = connect_client(cluster.socket_paths[0], command="open")
        for _ in range(3):
            with pytest.raises(ClientError, match="timeout"):
                client.receive(0.01)
    assert client.receive(TIMEOUT)["type"] == "connected"


def test_repeated_failure_is_one_event(tmp_path, connect_client):
    client = connect_client(str(tmp_path / "s"), command="open")
    assert client.receive()["cause"]["error"] == "connect"
    with pytest.raises(ClientError, match="timeout"):
        client.receive(0.2)


def test_invalid_arguments_are_errors_without_a_connection(tmp_path, connect_client):
    client = connect_client(str(tmp_path / "s"), command="open", receive_own_messages=False)
    for group in ("", "@1@d0", "x" * 256, "g#election"):
        with pytest.raises(ClientError, match="invalid_argument"):
            client.run_command("join", group=group)
    with pytest.raises(ClientError, match="invalid_argument"):
        connect_client(str(tmp_path / "s"), command="open", name="a@b").receive()


@pytest.mark.requires("elections")
def test_invalid_candidacy_is_an_error_without_a_connection(tmp_path, connect_client):
    client = connect_client(str(tmp_path / "s"), command="open", receive_own_messages=False)
    for lease, parameter in ((0.001, "lease"), (1, "(?i)own_?messages")):
        with pytest.raises(ClientError, match=parameter):
            client.run_command("join_election", name="e", lease=lease)


def test_generated_name_outlasts_a_reconnection(start_cluster, connect_client):
    """Only under the same name does the daemon order the sends of a connection after those of its predecessor."""
    cluster = start_cluster()
    clients = [open_member(connect_client, cluster.socket_paths[0], []) for _ in range(2)]
    cluster.restart_daemon(0)
    for client in reversed(clients):
        assert client.receive_type("connected")["member"]["name"] == client.member["name"]


def test_repeated_join_at_the_membership_limit_keeps_the_group(start_cluster, connect_client):
    cluster = start_cluster(settings="[limits]\nmax_membership_count = 1")
    client = open_member(connect_client, cluster.socket_paths[0], ["g"])
    client.receive_type("view")
    client.run_command("join", group="g")
    client.send(["g"], b"")
    assert client.receive()["type"] == "message"
    cluster.restart_daemon(0)
    client.receive_type("connected")
    assert client.receive()["group"] == "g"


def test_refusal_of_an_earlier_join_keeps_the_group(start_cluster, connect_client):
    cluster = start_cluster(settings="[limits]\nmax_membership_count = 1")
    client = open_member(connect_client, cluster.socket_paths[0], ["a"])
    for command, group in [("join", "b"), ("leave", "b"), ("leave", "a"), ("join", "b")]:
        client.run_command(command, group=group)
        client.flush()
    assert client.receive_type("join_refused")["group"] == "b"
    cluster.restart_daemon(0)
    client.receive_type("connected")
    client.send([client.receive(10)["group"]], b"")
    assert client.receive()["groups"] == ["b"]


def test_rejoin_completes_although_its_views_exceed_the_receive_limit(start_cluster, connect_client):
    (socket_path,) = start_cluster().socket_paths
    groups = [f"g{index:03}" for index in range(400)]
    with ExitStack() as stack:
        # The 400 views have 1.7 MB, which also exceeds the kernel's buffer of the socket.
        for index in range(55):
            member = stack.enter_context(ordercast.connect(socket_path, name=f"{index:064}"))
            for group in groups:
                member.join(group)
            member.flush(TIMEOUT)
        client = open_member(connect_client, socket_path, groups, receive_limit_bytes=128 << 10)
        for _ in range(5):
            # This request would make the library submit every join at once.
            try:
                client.flush()
            except ClientError as error:
                if error.name not in ("not_connected", "other"):
                    raise
            joined_groups = []
            while joined_groups != groups and (event := client.receive())["type"] != "connection_lost":
                joined_groups += [event["group"]] if event["snapshot"] else []
            if joined_groups == groups:
                return
            client.receive_type("connected")
    pytest.fail("five connections did not complete the rejoin")


@pytest.mark.parametrize("group", ["left", "refused"])
def test_join_on_an_ended_connection_outlasts_its_remaining_events(start_cluster, connect_client, group):
    cluster = start_cluster(settings="[limits]\nmax_membership_count = 1")
    client = open_member(connect_client, cluster.socket_paths[0], ["left"])
    for command, changed_group in [("join", "refused"), ("leave", "refused"), ("leave", "left")]:
        client.run_command(command, group=changed_group)
        client.flush()
    cluster.restart_daemon(0)
    client.run_command("join", group=group)
    client.receive_type("connected")
    assert client.receive(10)["group"] == group


def test_request_succeeds_after_messages_have_ended_a_rejoin(start_cluster, connect_client):
    (socket_path,) = start_cluster().socket_paths
    groups = [f"g{index:03}" for index in range(300)]
    with ordercast.connect(socket_path, receive_own_messages=False) as sender:
        sender.join(groups[0])
        sender.receive(TIMEOUT)
        client = open_member(connect_client, socket_path, groups, receive_limit_bytes=128 << 10)
        assert sender.receive(TIMEOUT).cause is ordercast.ViewCause.JOIN
        for _ in range(100):
            sender.send(groups[0], bytes(30_000), timeout=TIMEOUT)
        assert sender.receive(TIMEOUT).cause is ordercast.ViewCause.SLOW_READER
    client.receive_type("connected")
    client.send(groups[-1:], b"ready")
    assert client.receive_payload() == b"ready"


@pytest.mark.parametrize("command", ["join", "leave"])
def test_flush_fails_after_a_change_that_the_ending_connection_has_not_accepted(start_cluster, connect_client, command):
    cluster = start_cluster()
    client = open_member(connect_client, cluster.socket_paths[0], ["old"])
    client.flush()
    cluster.processes[0].terminate()
    cluster.processes[0].wait()
    client.flush()
    client.run_command(command, group="new" if command == "join" else "old")
    with pytest.raises(ClientError, match="not_connected"):
        client.flush()
    cluster.restart_daemon(0)
    client.receive_type("connected")
    client.flush()
