"""Bug 3106: the group of an election is no group of the application, so no prefix matches it."""

import subprocess

import pytest

from test_resumption import build_prefix, list_messages, receive_until, send_messages


@pytest.mark.requires("resumption")
@pytest.mark.parametrize("command", ["connect", "open"])
def test_prefix_gets_no_live_or_replayed_message_of_an_election(start_cluster, connect_client, command):
    (socket_path,) = start_cluster().socket_paths
    send_messages(socket_path, [(["depot/7#election"], b"old lease"), (["depot/7"], b"old")])
    client = connect_client(socket_path, command=command, **({"resume": True} if command == "open" else {}))
    client.run_command("subscribe", start="oldest", targets=[build_prefix("depot/")])
    assert list_messages(receive_until(client, b"old")) == [(b"old", True)]
    client.flush()
    send_messages(socket_path, [(["depot/7#election"], b"lease"), (["depot/7#election", "depot/7"], b"live")])
    assert list_messages(receive_until(client, b"live")) == [(b"live", False)]


@pytest.mark.parametrize("options", [[], ["--reconnect"]])
def test_send_command_refuses_the_group_of_an_election(start_cluster, executables, options):
    (socket_path,) = start_cluster().socket_paths
    command = [executables["ordercast"], "send", "--socket", socket_path, *options, "depot/7#election", "-m", "text"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode != 0
    assert '"depot/7#election" ends with "#election", which is reserved' in result.stderr
