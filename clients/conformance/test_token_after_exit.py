"""The fencing token of a leader that does not receive."""

import signal

import ordercast
import pytest

from support import TIMEOUT

LEASE = 3
RECEIVE_LIMIT_BYTES = 1 << 20


@pytest.mark.requires("elections")
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=["crash", "stop"])
def test_leader_has_no_token_after_the_exit_of_its_daemon(start_cluster, connect_client, signal_number):
    """Bug 4022: only a receive or the end of the lease took the token away."""
    cluster = start_cluster(max_lease=LEASE)
    leader = connect_client(cluster.socket_paths[0], command="open", receive_limit_bytes=RECEIVE_LIMIT_BYTES)
    leader.run_command("join", group="g")
    leader.run_command("join_election", name="dispatch", lease=LEASE)
    leader.receive_type("elected")
    with ordercast.connect(cluster.socket_paths[0]) as sender:
        # A library that reads in the background stops at half of the limit, so unread events precede the hang-up.
        for _ in range(64):
            sender.send("g", bytes(RECEIVE_LIMIT_BYTES // 100), timeout=TIMEOUT)
    cluster.processes[0].send_signal(signal_number)
    cluster.processes[0].wait(TIMEOUT)
    assert leader.run_command("get_fencing_token", name="dispatch") is None
