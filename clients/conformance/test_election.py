"""Leader election in each client. The rival uses the other language, so that the two implementations must agree."""

import struct
import time

import pytest

from support import Candidate, ClientError, wait_until

LEASE = 0.5


@pytest.fixture
def open_rival(connect_client, implementation):
    rival_implementation = "python-blocking" if implementation.startswith("rust") else "rust-shared-memory"
    return lambda socket_path: connect_client(socket_path, rival_implementation, command="open")


def open_leader(connect_client, socket_path, lease=LEASE):
    """Returns a client that renews its lease only while the test receives from it, and its token."""
    client = connect_client(socket_path, command="open")
    client.run_command("join_election", name="dispatch", lease=lease)
    return client, client.receive_type("elected")["token"]


def test_leader_is_deposed_and_replaced_while_its_daemon_is_paused_or_dead(start_cluster, connect_client, open_rival):
    # No removal happens during the test.
    cluster = start_cluster(3, "removal_timeout_ms = 600000")
    candidates = [Candidate(connect_client(cluster.socket_paths[0], command="open"), LEASE)]
    wait_until(candidates[0].get_token)
    candidates.append(Candidate(open_rival(cluster.socket_paths[1]), LEASE))

    def wait_for_leader(index):
        token = wait_until(lambda: not candidates[1 - index].get_token() and candidates[index].get_token())
        assert all(token > old_token for _, old_token, _ in candidates[1 - index].transitions)

    with cluster.pause_daemons(0):
        wait_for_leader(1)
    cluster.wait_until_formed()
    with cluster.pause_daemons(1):
        wait_for_leader(0)
    cluster.wait_until_formed()
    cluster.kill_daemon(0)
    wait_for_leader(1)


def test_leader_that_stops_receiving_has_no_token_when_successor_starts(start_cluster, connect_client, open_rival):
    (socket_path,) = start_cluster().socket_paths
    leader, token = open_leader(connect_client, socket_path)
    assert wait_until(Candidate(open_rival(socket_path), LEASE).get_token) > token
    assert leader.run_command("get_fencing_token", name="dispatch") is None
    assert leader.receive() == {"type": "deposed", "election": "dispatch", "token": token}


def test_renewals_extend_the_term_and_are_no_events(start_cluster, connect_client):
    (socket_path,) = start_cluster().socket_paths
    # The leader does not renew while the test starts a process, which can take longer than the lease.
    sender = connect_client(socket_path)
    leader, token = open_leader(connect_client, socket_path, lease=2)
    sender.send(["dispatch#election"], b"malformed")
    with pytest.raises(ClientError, match="timeout"):
        leader.receive(2.5)
    assert leader.run_command("get_fencing_token", name="dispatch") == token


def test_token_increases_across_generations_without_a_surviving_candidate(start_cluster, connect_client, open_rival):
    cluster = start_cluster()
    leader, token = open_leader(connect_client, cluster.socket_paths[0])
    cluster.restart_daemon(0)
    assert [leader.receive()["type"] for _ in range(2)] == ["deposed", "connection_lost"]
    rival = Candidate(open_rival(cluster.socket_paths[0]), LEASE)
    rival_token = wait_until(rival.get_token)
    rival.client.process.kill()
    assert leader.receive_type("elected")["token"] > rival_token > token


def test_successor_waits_for_foreign_lease_until_its_holder_leaves(start_cluster, connect_client):
    (socket_path,) = start_cluster().socket_paths
    holder = connect_client(socket_path)
    holder.join_group("dispatch#election")
    client = connect_client(socket_path, command="open")
    client.run_command("join_election", name="dispatch", lease=LEASE)
    client.receive_type("connected")
    client.flush()
    # The holder's clock is far ahead, and its lease lasts an hour.
    holder.send(["dispatch#election"], struct.pack("<QI", 1 << 62, 3_600_000))
    holder.flush()
    with pytest.raises(ClientError, match="timeout"):
        client.receive(3 * LEASE)
    holder.run_command("leave", group="dispatch#election")
    token = client.receive()["token"]
    assert token == (1 << 62) + 1

    client.run_command("leave_election", name="dispatch")
    assert client.run_command("get_fencing_token", name="dispatch") is None
    assert client.receive() == {"type": "deposed", "election": "dispatch", "token": token}


def test_new_candidate_waits_one_lease(start_cluster, connect_client):
    (socket_path,) = start_cluster().socket_paths
    start_time = time.monotonic()
    open_leader(connect_client, socket_path)
    assert time.monotonic() - start_time >= LEASE
