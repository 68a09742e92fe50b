"""Leases that a candidate cannot use."""

import time

import ordercast
import pytest

from support import TIMEOUT, Candidate, ClientError, wait_until

pytestmark = pytest.mark.requires("elections")


def test_second_join_with_another_lease_fails(start_cluster, connect_client):
    """Bug 4721."""
    client = connect_client(start_cluster().socket_paths[0], command="open")
    for _ in range(2):
        client.run_command("join_election", name="dispatch", lease=0.5)
    with pytest.raises(ClientError, match="invalid_argument"):
        client.run_command("join_election", name="dispatch", lease=0.4)
    client.receive_type("elected")
    client.run_command("leave_election", name="dispatch")
    client.run_command("join_election", name="dispatch", lease=0.4)
    client.receive_type("elected")


def test_candidate_with_a_lease_below_the_latency_backs_off(start_cluster, connect_client):
    """Bug 4700: its agreed claims were so frequent that one overtook each safe claim of the other candidates."""
    cluster = start_cluster(3, "[shaper]\none_way_delay_us = 30000", max_lease=2)
    with ordercast.connect(cluster.socket_paths[1]) as observer:
        observer.join("dispatch#election")
        observer.receive(TIMEOUT)
        slow_candidate = Candidate(connect_client(cluster.socket_paths[0], command="open"), 0.05)
        claim_times = []
        while len(claim_times) < 2 or claim_times[-1] - claim_times[-2] < 1.5:
            assert len(claim_times) < 10, f"the intervals between the claims do not grow: {claim_times}"
            # After the founding, the daemons first contest each safe claim, whose release has only zero bytes.
            event = observer.receive(TIMEOUT)
            if type(event) is ordercast.Message and event.service is ordercast.Service.AGREED and any(event.payload):
                claim_times.append(time.monotonic())
    wait_until(Candidate(connect_client(cluster.socket_paths[2], command="open"), 2).get_token)
    assert slow_candidate.transitions == []
