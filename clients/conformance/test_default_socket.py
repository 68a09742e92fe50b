"""The default socket path of a reconnecting connection."""

import subprocess
from pathlib import Path

import pytest

# The driver gets its own empty /run.
MOUNT_SCRIPT = 'mount --types tmpfs tmpfs /run && exec "$@"'
UNSHARE_COMMAND = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c", MOUNT_SCRIPT, "sh"]


def test_client_finds_the_socket_directory_that_a_later_daemon_creates(start_cluster, connect_client, tmp_path):
    """Bug 2714: it kept the path in the home directory, which it had selected at its creation."""
    if subprocess.run([*UNSHARE_COMMAND, "true"], check=False).returncode != 0:
        pytest.skip("it needs a mount namespace")
    (socket_path,) = start_cluster().socket_paths
    environment = ["env", "--unset=ORDERCAST_SOCKET", "--unset=XDG_RUNTIME_DIR", f"HOME={tmp_path}"]
    client = connect_client(None, command="open", command_prefix=[*UNSHARE_COMMAND, *environment])
    assert f"{tmp_path}/.ordercast.sock" in client.receive_type("connect_failed")["cause"]["message"]
    directory = Path(f"/proc/{client.process.pid}/root/run/ordercast")
    directory.mkdir()
    (directory / "ordercast.sock").symlink_to(socket_path)
    assert client.receive_type("connected")["member"]["name"].endswith("@d0")
