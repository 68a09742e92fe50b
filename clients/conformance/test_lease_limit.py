"""Leases above the present `max_lease_ms`: the default one, and those from before a decrease. See bug 317."""

from pathlib import Path

import ordercast
import pytest

from support import Candidate, wait_until

LONG_LEASE, SHORT_LEASE = 6, 0.2
# A stall of the machine can outlast the term, so the test may pass.
BUG_317 = pytest.mark.xfail(raises=AssertionError, reason="bug 317: no state file has the earlier limit")


def elect_candidate(connection, lease):
    connection.join_election("dispatch", lease=lease)
    while type(connection.receive(60)) is not ordercast.Elected:
        pass


@pytest.mark.requires("elections")
def test_default_lease_is_allowed_above_the_limit(start_cluster, connect_client):
    (socket_path,) = start_cluster(max_lease=0.3).socket_paths
    assert wait_until(Candidate(connect_client(socket_path, command="open"), ordercast.DEFAULT_LEASE).get_token)


def test_default_lease_above_the_limit_is_denied_at_version_8(start_cluster):
    """Bug 4956. A founder of 0.3.0 would not wait for it."""
    (socket_path,) = start_cluster(settings="protocol_version = 8", max_lease=0.3).socket_paths
    with ordercast.ReconnectingConnection(socket_path) as candidate, pytest.raises(ValueError, match="max_lease_ms"):
        elect_candidate(candidate, ordercast.DEFAULT_LEASE)


def check_successor_waits(cluster, lease, restart_majority):
    """The leader's daemon is paused, so only its lease ends the term."""
    with ordercast.ReconnectingConnection(cluster.socket_paths[0]) as leader:
        elect_candidate(leader, lease)
        with cluster.pause_daemons(0):
            restart_majority()
            with ordercast.ReconnectingConnection(cluster.socket_paths[1]) as successor:
                elect_candidate(successor, SHORT_LEASE)
                assert leader.get_fencing_token("dispatch") is None


@pytest.mark.parametrize("restart_kind", ["restart", "reboot", pytest.param("new_machine", marks=BUG_317)])
def test_founding_with_a_lower_limit_waits_for_the_earlier_one(start_cluster, restart_kind, monkeypatch, tmp_path):
    cluster = start_cluster(3, max_lease=LONG_LEASE)

    def restart_majority():
        for index in (1, 2):
            cluster.replace_settings(index, f"max_lease_ms = {1000 * LONG_LEASE}", "max_lease_ms = 200")
            cluster.kill_daemon(index)
            if restart_kind != "restart":
                socket_path = Path(cluster.socket_paths[index])
                for path in socket_path.parent.glob(f"{socket_path.name}.*"):
                    path.unlink()
        if restart_kind == "new_machine":
            monkeypatch.setenv("ORDERCAST_STATE_DIRECTORY", str(tmp_path))
        for index in (1, 2):
            cluster.restart_daemon(index)

    check_successor_waits(cluster, LONG_LEASE, restart_majority)
