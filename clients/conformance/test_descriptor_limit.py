"""Clients whose process cannot open a descriptor."""

import resource

import pytest

from support import TIMEOUT


@pytest.mark.parametrize("implementation", ["rust-socket"])
@pytest.mark.parametrize(("descriptor_limit", "expected"), [(3, (True, "daemon_stopped")), (0, (False, "slow_reader"))])
def test_notice_states_whether_the_backlog_has_arrived_without_the_spare_descriptor(
    start_cluster, connect_client, descriptor_limit, expected
):
    """Closing the spare descriptor frees none below the limit, as if another thread had taken it at once.

    With a limit of 0, a private descriptor table cannot take the file either.
    """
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
    for reader in readers.values():
        resource.prlimit(reader.process.pid, resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    results = {variant: reader.receive_until_error() for variant, reader in readers.items()}
    outcomes = {variant: (received == payloads, error.reason) for variant, (received, error) in results.items()}
    assert outcomes == dict.fromkeys(variants, expected)
