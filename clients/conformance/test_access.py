"""Access rules, through every implementation and the command line."""

import os
import subprocess
import time

import ordercast
import pytest

from support import TIMEOUT, ClientError, wait_until

RULES = f'[[access]]\nuids = [{os.geteuid()}]\njoin = ["open/"]\nsend = ["open/"]'


def test_denial_is_an_error_that_leaves_the_connection_and_other_sends_intact(start_cluster, connect_client):
    client = connect_client(start_cluster(settings=RULES).socket_paths[0])
    assert client.join_group("secret") == {"type": "join_refused", "group": "secret", "reason": "access_denied"}
    client.join_group("open/1")
    client.send(["open/1"], b"first")
    client.send(["open/1", "secret"], b"denied")
    client.send(["open/1"], b"last")
    with pytest.raises(ClientError, match="access rules") as flush_error:
        client.flush()
    assert flush_error.value.name == "send_denied"
    client.flush()

    payloads, errors = [], []
    for _ in range(3):
        try:
            payloads.append(client.receive_payload())
        except ClientError as error:
            errors.append((error.name, "secret" in error.message))
    assert (payloads, errors) == ([b"first", b"last"], [("send_denied", True)])


def test_denial_that_was_received_does_not_fail_a_flush(start_cluster, connect_client):
    client = connect_client(start_cluster(settings=RULES).socket_paths[0])
    client.send(["secret"], b"")
    with pytest.raises(ClientError, match="secret"):
        client.receive()
    client.flush()


@pytest.mark.parametrize("command", ["connect", "open"])
def test_denial_behind_the_backlog_of_a_slow_reader_is_reported(start_cluster, connect_client, features, command):
    cluster = start_cluster(settings=RULES)
    (socket_path,) = cluster.socket_paths
    client = connect_client(socket_path, command=command, receive_limit_bytes=2 << 20)
    client.run_command("join", group="open/1")
    client.receive_type("view")
    with ordercast.connect(socket_path, receive_own_messages=False) as sender:
        sender.join("open/1")
        for index in range(200):
            if index == 50:
                sender.flush(TIMEOUT)
                # A send reads ahead, and could take the whole backlog from a running daemon.
                with cluster.pause_daemons(0):
                    client.send(["secret"], b"denied")
                    client.send(["open/1"], b"last")
                while type(sender.receive(TIMEOUT)) is not ordercast.Message:
                    pass
            sender.send("open/1", bytes(30_000), timeout=TIMEOUT)
        while sender.receive(TIMEOUT).cause is not ordercast.ViewCause.SLOW_READER:
            pass
    if command == "open":
        with pytest.raises(ClientError, match="access rules"):
            client.receive_type("connection_lost")
        assert client.receive_type("connection_lost")["cause"]["reason"] == "slow_reader"
        return
    # A queue in shared memory keeps the denial, whereas the eviction discards a socket's backlog.
    # A library that reads in the background can have taken the denial before that.
    _, error = client.receive_until_error()
    is_denial_kept = error.name == "send_denied"
    assert is_denial_kept == ("shared_memory" in features) or "read_ahead" in features
    if is_denial_kept:
        assert "secret" in error.message
        _, error = client.receive_until_error()
    assert error.reason == "slow_reader"
    if not is_denial_kept:
        with pytest.raises(ClientError, match="access rules"):
            client.flush()
    client.flush()


def receive_after_denials(client):
    """Returns the next event. Every error before it must be a denial of the election's group."""
    deadline = time.monotonic() + TIMEOUT
    while time.monotonic() < deadline:
        try:
            return client.receive()
        except ClientError as error:
            if error.name != "send_denied" or "open/e#election" not in error.message:
                raise
    raise AssertionError(f"only denials arrived for {TIMEOUT} s")


@pytest.mark.requires("elections")
def test_election_reports_denials_and_continues_after_a_reload(start_cluster, connect_client):
    allowing_rule, denying_rule = 'send = ["open/"]', 'send = ["other/"]'
    cluster = start_cluster(settings=RULES.replace(allowing_rule, denying_rule))
    client = connect_client(cluster.socket_paths[0], command="open")
    client.run_command("join_election", name="open/e", lease=0.5)
    client.receive_type("connected")
    for _ in range(2):
        with pytest.raises(ClientError, match=r"access rules.*open/e#election"):
            client.receive()

    cluster.replace_settings(0, denying_rule, allowing_rule)
    first_term = receive_after_denials(client)
    assert first_term["type"] == "elected"
    cluster.replace_settings(0, allowing_rule, denying_rule)
    with pytest.raises(ClientError, match=r"access rules.*open/e#election"):
        client.receive_type("connection_lost")
    while client.run_command("get_fencing_token", name="open/e") is not None:
        assert receive_after_denials(client)["type"] == "deposed"

    cluster.replace_settings(0, denying_rule, allowing_rule)
    while (event := receive_after_denials(client))["type"] == "deposed":
        pass
    assert event["type"] == "elected"
    assert event["token"] > first_term["token"]


@pytest.mark.requires("elections")
def test_join_without_an_answer_does_not_prevent_a_candidacy(start_cluster, connect_client):
    allowing_rule, denying_rule = 'join = ["open/"]', 'join = ["other/"]'
    cluster = start_cluster(settings=RULES.replace(allowing_rule, denying_rule))
    client = connect_client(cluster.socket_paths[0], command="open")
    client.receive_type("connected")
    client.run_command("join_election", name="open/e", lease=0.5)
    client.run_command("leave_election", name="open/e")
    client.flush()
    cluster.replace_settings(0, denying_rule, allowing_rule)
    observer = connect_client(cluster.socket_paths[0])
    wait_until(lambda: observer.join_group("open/1")["type"] == "view")
    client.run_command("join_election", name="open/e", lease=0.5)
    client.receive_type("join_refused")
    for _ in range(2):
        # The first of these joins repeats an accepted one.
        client.run_command("join_election", name="open/e", lease=0.5)
        client.receive_type("elected")
        client.run_command("leave_election", name="open/e")


def test_reconnecting_client_cannot_send_to_an_election_group(start_cluster, connect_client):
    client = connect_client(start_cluster().socket_paths[0], command="open")
    client.receive_type("connected")
    with pytest.raises(ClientError, match="reserved"):
        client.send(["g", "e#election"], b"")


@pytest.mark.parametrize(("subcommand", "expected_text"), [("send", "access rules"), ("listen", "access_denied")])
def test_command_names_the_denied_group(start_cluster, subcommand, expected_text):
    cluster = start_cluster(settings=RULES)
    command = [cluster.executable, subcommand, "--socket", cluster.socket_paths[0], "secret"]
    result = subprocess.run(command, input="text\n", capture_output=True, text=True, timeout=TIMEOUT, check=False)
    assert result.returncode == 1
    assert '"secret"' in result.stderr
    assert expected_text in result.stderr
