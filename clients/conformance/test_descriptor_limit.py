"""Clients whose process cannot open a descriptor."""

import os
import resource

import pytest

from support import TIMEOUT

pytestmark = pytest.mark.requires("socket", "backlog_file")

PAYLOADS = [bytes([index]) * 10_000 for index in range(100)]


def set_descriptor_limit(client, descriptor_limit):
    resource.prlimit(client.process.pid, resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))


def stop_daemon_with_backlog(cluster, sender):
    for payload in PAYLOADS:
        sender.send(["g"], payload)
    sender.flush()
    cluster.processes[0].terminate()
    assert cluster.processes[0].wait(TIMEOUT) == 0


@pytest.mark.requires("spare_descriptor")
def test_backlog_outlasts_a_stopped_daemon_if_the_client_has_no_free_descriptor(start_cluster, connect_client):
    cluster = start_cluster()
    reader = connect_client(cluster.socket_paths[0])
    reader.join_group("g")
    descriptors = set(map(int, os.listdir(f"/proc/{reader.process.pid}/fd")))
    set_descriptor_limit(reader, min(set(range(len(descriptors) + 1)) - descriptors))
    stop_daemon_with_backlog(cluster, connect_client(cluster.socket_paths[0]))
    received, error = reader.receive_until_error()
    assert (len(received), error.reason) == (len(PAYLOADS), "daemon_stopped")
    assert received == PAYLOADS


@pytest.mark.parametrize(
    ("descriptor_limit", "expected"),
    [
        pytest.param(3, (True, "daemon_stopped"), marks=pytest.mark.requires("private_descriptor_table")),
        (0, (False, "slow_reader")),
    ],
)
def test_notice_states_whether_the_backlog_has_arrived_without_the_spare_descriptor(
    start_cluster, connect_client, descriptor_limit, expected
):
    """Closing the spare descriptor frees none below the limit, as if another thread had taken it at once.

    With a limit of 0, a private descriptor table cannot take the file either.
    """
    cluster = start_cluster()
    reader = connect_client(cluster.socket_paths[0])
    reader.join_group("g")
    set_descriptor_limit(reader, 3)
    stop_daemon_with_backlog(cluster, connect_client(cluster.socket_paths[0]))
    set_descriptor_limit(reader, descriptor_limit)
    received, error = reader.receive_until_error()
    assert (received == PAYLOADS, error.reason) == expected
