"""Clients whose process cannot open a descriptor."""

import resource

import pytest

from support import TIMEOUT


@pytest.mark.parametrize("implementation", ["rust-socket"])
def test_backlog_outlasts_a_stopped_daemon_if_the_spare_descriptor_is_unusable(start_cluster, connect_client):
    """Closing the spare descriptor frees none below the limit, as if another thread had taken it at once."""
    cluster = start_cluster()
    variants = ["rust-socket", "rust-tokio-socket", "python-blocking", "python-asyncio"]
    readers = {variant: connect_client(cluster.socket_paths[0], variant) for variant in variants}
    for reader in readers.values():
        reader.join_group("g")
        resource.prlimit(reader.process.pid, resource.RLIMIT_NOFILE, (3, 3))
    sender, payloads = connect_client(cluster.socket_paths[0]), [bytes([index]) * 10_000 for index in range(100)]
    for payload in payloads:
        sender.send(["g"], payload)
    sender.flush()
    cluster.processes[0].terminate()
    assert cluster.processes[0].wait(TIMEOUT) == 0
    results = {variant: reader.receive_until_error() for variant, reader in readers.items()}
    outcomes = {variant: (received == payloads, error.reason) for variant, (received, error) in results.items()}
    assert outcomes == dict.fromkeys(variants, (True, "daemon_stopped"))


@pytest.mark.parametrize("implementation", ["rust-socket"])
def test_client_that_loses_its_backlog_file_is_told_of_the_discard(start_cluster, connect_client):
    """With a limit of 0, not even a private descriptor table can take the file."""
    cluster = start_cluster()
    variants = ["rust-socket", "rust-tokio-socket", "python-blocking", "python-asyncio"]
    readers = {variant: connect_client(cluster.socket_paths[0], variant) for variant in variants}
    for reader in readers.values():
        reader.join_group("g")
    sender, payloads = connect_client(cluster.socket_paths[0]), [bytes([index]) * 30_000 for index in range(100)]
    for payload in payloads:
        sender.send(["g"], payload)
    sender.flush()
    cluster.processes[0].terminate()
    assert cluster.processes[0].wait(TIMEOUT) == 0
    for variant, reader in readers.items():
        resource.prlimit(reader.process.pid, resource.RLIMIT_NOFILE, (0, 0))
        received, error = reader.receive_until_error()
        assert received == payloads[: len(received)], variant
        assert (len(received) < len(payloads), error.reason) == (True, "slow_reader"), variant
