"""The replicated dispatch table example in each language."""

import json
import signal
import threading
import time
from contextlib import contextmanager, suppress

import ordercast
import pytest

from support import TIMEOUT, wait_until

GROUP = "dispatch/table"


def send_commands(socket_path, commands):
    with ordercast.connect(socket_path, receive_limit_bytes=64 << 20) as connection:
        for command in commands:
            connection.send(GROUP, command.encode(), timeout=TIMEOUT)
        connection.flush(TIMEOUT)


def add_rows(socket_path, indices):
    send_commands(socket_path, (f"set load-{index} 1 truck-{index}" for index in indices))
    return {f"load-{index} 1 truck-{index}" for index in indices}


def read_rows(socket_path, replica):
    wait_until(replica.is_synchronized)
    table_count = len(replica.list_values("table"))
    send_commands(socket_path, ["print"])
    return set(json.loads(wait_until(lambda: replica.list_values("table")[table_count:])[0]).split(","))


@contextmanager
def update_continuously(socket_path, expected_rows):
    """Raises one row's version, so that a replica that misses one update rejects all later ones."""
    is_stopped = threading.Event()

    def send_updates():
        version = 0
        while not is_stopped.wait(0.002) or not version:
            version += 1
            send_commands(socket_path, [f"set counter {version} truck"])
        expected_rows.add(f"counter {version} truck")

    thread = threading.Thread(target=send_updates)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def test_leader_replies_and_resent_command_has_no_effect(start_cluster, start_replica):
    (socket_path,) = start_cluster().socket_paths
    replica = start_replica(socket_path, 1)

    def request_reply(command):
        while True:
            connection.send(GROUP, command, timeout=TIMEOUT)
            connection.send(GROUP, b"set \xff 1 x", timeout=TIMEOUT)
            try:
                return connection.receive(1).payload.decode().rsplit(" ", 1)
            except TimeoutError:
                wait_until(replica.is_leader)

    wait_until(replica.is_leader)
    with ordercast.connect(socket_path) as connection:
        replies = [request_reply(command) for command in (b"set a 1 t1", b"set a 1 t2", b"set a 2 t3", b"set a 1 t1")]
    assert [row for row, _ in replies] == ["a 1 t1", "a 1 t1", "a 2 t3", "a 2 t3"]
    wait_until(lambda: replies[-1][1] in replica.list_values("elected"))


def test_joiner_gets_every_update_when_donor_is_killed(start_cluster, start_replica):
    paths = start_cluster(3, "[limits]\nsend_buffer_bytes = 65536").socket_paths
    replicas = [start_replica(paths[0], 2), start_replica(paths[1], 2, "rust")]
    wait_until(lambda: all(replica.is_synchronized() for replica in replicas))
    expected_rows = add_rows(paths[2], range(50_000))
    donation_counts = {replica: len(replica.list_values("donating")) for replica in replicas}
    with update_continuously(paths[2], expected_rows):
        joiner = start_replica(paths[2], 2)
        donor, *_ = wait_until(
            lambda: [replica for replica in replicas if len(replica.list_values("donating")) > donation_counts[replica]]
        )
        donor.kill_process()
        wait_until(joiner.is_synchronized)
    assert read_rows(paths[2], joiner) == expected_rows


def test_joiner_discards_rows_of_donor_that_crashes_midway(start_cluster, start_replica):
    (socket_path,) = start_cluster().socket_paths
    replica = start_replica(socket_path, 1)
    wait_until(replica.is_synchronized)
    expected_rows = add_rows(socket_path, range(2500))
    replica.process.send_signal(signal.SIGSTOP)
    with update_continuously(socket_path, expected_rows):
        with ordercast.ReconnectingConnection(socket_path) as donor:
            donor.join(GROUP)
            donor.join_election(GROUP)
            next(event for event in donor if isinstance(event, ordercast.Elected))
            joiner = start_replica(socket_path, 1)
            request = next(event for event in donor if getattr(event, "payload", b"").startswith(b"request"))
            donor.send(request.sender.direct_address, b"rows %d\nincomplete 1 truck" % request.position, timeout=None)
            donor.flush(TIMEOUT)
        replica.process.send_signal(signal.SIGCONT)
        wait_until(joiner.is_synchronized)
    assert read_rows(socket_path, joiner) == expected_rows


def test_most_recent_table_survives_restart_of_every_daemon(start_cluster, start_replica):
    cluster = start_cluster(3)
    paths = cluster.socket_paths
    languages = [{}, {}, {"language": "python"}]
    replicas = [start_replica(path, 3, **language) for path, language in zip(paths, languages, strict=True)]
    wait_until(lambda: all(replica.is_synchronized() for replica in replicas))
    expected_rows = add_rows(paths[1], range(10))
    # After the restart, the first replica has an old table and the third an empty one.
    cluster.kill_daemon(0)
    expected_rows |= add_rows(paths[1], range(10, 20))
    assert read_rows(paths[1], replicas[1]) == expected_rows
    replicas[2].kill_process()
    cluster.kill_daemons()
    wait_until(lambda: not any(replica.is_synchronized() for replica in replicas[:2]))
    replicas[2] = start_replica(paths[2], 3, "python")
    for index in range(3):
        cluster.restart_daemon(index)
    wait_until(lambda: all(replica.is_synchronized() for replica in replicas))
    assert [read_rows(paths[0], replica) for replica in replicas] == [expected_rows] * 3


def request_row(connection, command, timeout=TIMEOUT):
    """Resends `command` until the leader replies, and returns the reply's row."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        connection.send(GROUP, command, timeout=TIMEOUT)
        with suppress(TimeoutError):
            return connection.receive(0.5).payload.decode().rpartition(" ")[0]
    raise TimeoutError(f"{command} got no reply within {timeout} s")


def test_listener_does_not_count_as_a_replica(start_cluster, start_replica):
    (socket_path,) = start_cluster().socket_paths
    with ordercast.connect(socket_path) as listener:
        listener.join(GROUP)
        listener.flush(TIMEOUT)
        wait_until(start_replica(socket_path, 1).is_synchronized)


def test_restarted_replica_does_not_count_twice(start_cluster, start_replica):
    cluster = start_cluster(3, "removal_timeout_ms = 600000")
    # Of equal tables, that of the highest connection id continues. It must not be the crashed replica's.
    with ordercast.connect(cluster.socket_paths[0]) as first, ordercast.connect(cluster.socket_paths[1]) as second:
        crashed_index = int(second.member.connection_id < first.member.connection_id)
    paths = [cluster.socket_paths[index] for index in (1 - crashed_index, crashed_index, 2)]
    with ordercast.connect(paths[0]) as client:
        replicas = [start_replica(path, 3) for path in paths]
        wait_until(lambda: all(replica.is_synchronized() for replica in replicas))
        assert request_row(client, b"set a 1 t1") == "a 1 t1"
        # The survivor has the only copy, and is not connected. The others wait for it.
        assert read_rows(paths[0], replicas[2]) == {"a 1 t1"}
        replicas[2].process.send_signal(signal.SIGSTOP)
        cluster.restart_daemon(2)
        cluster.wait_until_formed()
        for replica in replicas[:2]:
            replica.kill_process()
        replicas[:2] = [start_replica(path, 3) for path in paths[:2]]
        wait_until(lambda: len(list_member_names(paths[0])) == 3)
        time.sleep(1)
        cluster.kill_daemon(crashed_index)
        replicas[1].kill_process()
        replicas[1] = start_replica(paths[0], 3)
        wait_until(lambda: len(list_member_names(paths[0])) == 4)
        time.sleep(1.5)
        assert not any(replica.is_synchronized() for replica in replicas[:2])
        cluster.restart_daemon(crashed_index)
        replicas[2].process.send_signal(signal.SIGCONT)
        assert request_row(client, b"set a 0 -") == "a 1 t1"


def list_member_names(socket_path):
    """Includes the connection that asks."""
    with ordercast.connect(socket_path) as connection:
        connection.join(GROUP)
        return [member.name for member in connection.receive(TIMEOUT).snapshot]


def test_denied_rows_neither_end_the_donor_nor_give_an_empty_table(start_cluster, start_replica):
    allowing_rule, denying_rule = 'send = ["dispatch/", "@"]', 'send = ["dispatch/"]'
    cluster = start_cluster(settings=f'[[access]]\njoin = ["dispatch/"]\n{denying_rule}')
    (socket_path,) = cluster.socket_paths
    donor = start_replica(socket_path, 1)
    wait_until(donor.is_leader)
    expected_rows = add_rows(socket_path, range(3))
    joiner = start_replica(socket_path, 1)
    wait_until(lambda: len(donor.list_values("donating")) > 1 or donor.process.poll() is not None)
    assert (donor.process.poll(), joiner.is_synchronized()) == (None, False)
    cluster.replace_settings(0, denying_rule, allowing_rule)
    assert read_rows(socket_path, joiner) == expected_rows


def start_replicas(start_replica, socket_paths):
    """Returns synchronized replicas. The first is in the language under test and leads, and the others are paused."""
    languages = [{}, *({"language": ("rust", "python")[index % 2]} for index in range(len(socket_paths) - 1))]
    count = len(socket_paths)
    replicas = [start_replica(path, count, **language) for path, language in zip(socket_paths, languages, strict=True)]
    wait_until(lambda: all(replica.is_synchronized() for replica in replicas))
    for replica in replicas[1:]:
        replica.process.send_signal(signal.SIGSTOP)
    # A paused replica cannot print the end of its term.
    time.sleep(2 * ordercast.DEFAULT_LEASE)
    wait_until(replicas[0].is_leader)
    return replicas


def expect_no_reply(client, command):
    with pytest.raises(TimeoutError):
        request_row(client, command, timeout=3)


@pytest.mark.parametrize("replica_count", [2, 3, 5])
def test_reply_waits_until_a_majority_has_the_update(start_cluster, start_replica, replica_count):
    (socket_path,) = start_cluster().socket_paths
    replicas = start_replicas(start_replica, [socket_path] * replica_count)
    for replica in replicas[1 : replica_count // 2]:
        replica.process.send_signal(signal.SIGCONT)
    with ordercast.connect(socket_path) as client:
        expect_no_reply(client, b"set a 1 t1")
        replicas[-1].process.send_signal(signal.SIGCONT)
        assert request_row(client, b"set a 1 t1") == "a 1 t1"


@pytest.mark.parametrize("fault", ["suspension", "exit"])
def test_leader_does_not_reply_alone(start_cluster, start_replica, fault):
    cluster = start_cluster(3, "removal_timeout_ms = 600000")
    paths = cluster.socket_paths
    replicas = start_replicas(start_replica, paths[:2])
    replicas[1].process.send_signal(signal.SIGCONT if fault == "suspension" else signal.SIGKILL)
    with cluster.pause_daemons(1), ordercast.connect(paths[2]) as client:
        expect_no_reply(client, b"set a 1 t1")


def test_replica_and_its_restart_are_one_copy_of_an_update(start_cluster, start_replica):
    (socket_path,) = start_cluster().socket_paths
    replicas = start_replicas(start_replica, [socket_path] * 5)
    replicas[1].process.send_signal(signal.SIGCONT)
    with ordercast.connect(socket_path) as client:
        client.send(GROUP, b"set a 1 t1")
        client.flush(TIMEOUT)
        assert read_rows(socket_path, replicas[1]) == {"a 1 t1"}
        replicas[1].kill_process()
        wait_until(start_replica(socket_path, 5).is_synchronized)
        with pytest.raises(TimeoutError):
            client.receive(0.5)
        expect_no_reply(client, b"set a 1 t1")


def test_recovery_waits_for_the_majority_that_has_a_confirmed_update(start_cluster, start_replica):
    """Three of five replicas have the update. During the recovery, another restarts while its daemon is suspended."""
    cluster = start_cluster(3, "removal_timeout_ms = 600000")
    paths = cluster.socket_paths
    replicas = start_replicas(start_replica, [paths[0]] * 3 + [paths[1], paths[2]])
    for replica in replicas[1:3]:
        replica.process.send_signal(signal.SIGCONT)
    for replica in replicas[3:]:
        replica.kill_process()
    with ordercast.connect(paths[2]) as client:
        assert request_row(client, b"set a 1 t1") == "a 1 t1"
        # Two of the three copies are lost, and the last is not connected.
        replicas[0].process.send_signal(signal.SIGSTOP)
        for replica in replicas[1:3]:
            replica.kill_process()
        cluster.restart_daemon(0)
        cluster.wait_until_formed()
        replicas[1:] = [start_replica(path, 5) for path in (paths[1], paths[2], paths[2], paths[2])]
        wait_until(lambda: len(list_member_names(paths[2])) == 5)
        cluster.kill_daemon(1)
        replicas[1].kill_process()
        replicas[1] = start_replica(paths[2], 5)
        wait_until(lambda: len(list_member_names(paths[2])) == 6)
        time.sleep(1.5)
        assert not any(replica.is_synchronized() for replica in replicas[1:])
        cluster.restart_daemon(1)
        replicas[0].process.send_signal(signal.SIGCONT)
        assert request_row(client, b"set a 0 -") == "a 1 t1"
