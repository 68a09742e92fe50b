"""The default socket path of a reconnecting connection."""

import select
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

from support import TIMEOUT

# The driver gets its own empty /run.
MOUNT_SCRIPT = 'mount --types tmpfs tmpfs /run && exec "$@"'
UNSHARE_COMMAND = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c", MOUNT_SCRIPT, "sh"]


def create_command_prefix(home_directory):
    if subprocess.run([*UNSHARE_COMMAND, "true"], check=False).returncode != 0:
        pytest.skip("it needs a mount namespace")
    return [*UNSHARE_COMMAND, "env", "--unset=ORDERCAST_SOCKET", "--unset=XDG_RUNTIME_DIR", f"HOME={home_directory}"]


def link_service_socket(process, socket_path):
    directory = Path(f"/proc/{process.pid}/root/run/ordercast")
    directory.mkdir()
    (directory / "ordercast.sock").symlink_to(socket_path)


def test_client_finds_the_socket_directory_that_a_later_daemon_creates(start_cluster, connect_client, tmp_path):
    """Bug 2714: it kept the path in the home directory, which it had selected at its creation."""
    (socket_path,) = start_cluster().socket_paths
    client = connect_client(None, command="open", command_prefix=create_command_prefix(tmp_path))
    assert f"{tmp_path}/.ordercast.sock" in client.receive_type("connect_failed")["cause"]["message"]
    link_service_socket(client.process, socket_path)
    assert client.receive_type("connected")["member"]["name"].endswith("@d0")


@pytest.mark.requires("mutable_environment")
@pytest.mark.parametrize("variable", ["ORDERCAST_SOCKET", "HOME"])
def test_changed_variable_does_not_redirect_an_existing_connection(start_cluster, connect_client, variable):
    """Bug 4280: each attempt read `ORDERCAST_SOCKET` again."""
    cluster = start_cluster(3)
    directory = Path(cluster.socket_paths[0]).parent
    (directory / ".ordercast.sock").symlink_to(cluster.socket_paths[0])
    assignments = [f"{variable}={cluster.socket_paths[0]}"] if variable == "ORDERCAST_SOCKET" else []
    client = connect_client(None, command="open", command_prefix=[*create_command_prefix(directory), *assignments])
    client.run_command("set_socket_variable", socket_path=cluster.socket_paths[1])
    assert client.receive_type("connected")["member"]["name"].endswith("@d0")
    cluster.restart_daemon(0)
    assert client.receive_type("connected")["member"]["name"].endswith("@d0")


@pytest.mark.parametrize(
    "command",
    ["ordercast listen --reconnect g", "ordercast send --reconnect g -m 0", "ordercast wait", "dispatch_table 1"],
)
def test_program_finds_the_socket_directory_that_a_later_daemon_creates(executables, command):
    """Bug 4304."""
    program, *arguments = command.split()
    with (
        tempfile.TemporaryDirectory() as directory,
        socket.create_server(f"{directory}/.ordercast.sock", family=socket.AF_UNIX) as home_listener,
        socket.create_server(f"{directory}/service.sock", family=socket.AF_UNIX) as service_listener,
        subprocess.Popen([*create_command_prefix(directory), executables[program], *arguments]) as process,
    ):
        try:
            home_listener.settimeout(TIMEOUT)
            with home_listener.accept()[0]:
                link_service_socket(process, service_listener.getsockname())
            home_listener.close()
            service_listener.settimeout(TIMEOUT)
            service_listener.accept()[0].close()
        finally:
            process.kill()


@pytest.mark.parametrize(
    "is_directory_early",
    [True, pytest.param(False, marks=pytest.mark.xfail(raises=AssertionError, strict=True, reason="bug 2714"))],
)
def test_rust_program_that_passes_the_default_path_finds_the_socket_directory(executables, is_directory_early):
    """The example `reconnect` passes `get_default_socket_path()`, and exits after 2.5 s of failed attempts."""
    with (
        tempfile.TemporaryDirectory() as directory,
        socket.create_server(f"{directory}/.ordercast.sock", family=socket.AF_UNIX) as home_listener,
        socket.create_server(f"{directory}/service.sock", family=socket.AF_UNIX) as service_listener,
        subprocess.Popen(
            [*create_command_prefix(directory), "sh", "-c", 'echo && read -r _ && exec "$0"', executables["reconnect"]],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        ) as process,
    ):
        try:
            process.stdout.readline()
            if is_directory_early:
                link_service_socket(process, service_listener.getsockname())
            process.stdin.write(b"\n")
            process.stdin.close()
            if not is_directory_early:
                home_listener.settimeout(TIMEOUT)
                with home_listener.accept()[0]:
                    link_service_socket(process, service_listener.getsockname())
                home_listener.close()
            readable, _, _ = select.select([service_listener, process.stdout], [], [], TIMEOUT)
            assert service_listener in readable, "the program has never tried the service's socket"
        finally:
            process.kill()
