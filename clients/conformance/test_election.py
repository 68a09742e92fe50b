"""Leader election in each client. The rival uses the other language, so that the two implementations must agree."""

import socket
import struct
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import ordercast
import pytest
from ordercast import _codec

from support import TIMEOUT, Candidate, ClientError, wait_until

pytestmark = pytest.mark.requires("elections")

LEASE = 0.5
# A tmpfs, and a directory that is on a disk because it must outlast a reboot.
SOCKET_PARENTS = ["/dev/shm", "/var/tmp"]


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
    (socket_path,) = start_cluster(max_lease=2).socket_paths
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
    cluster.kill_daemon(0)
    cluster.delete_token_file(0)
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
    # The holder's token does not come from a daemon, and its lease lasts an hour.
    holder.send(["dispatch#election"], struct.pack("<QI", 1 << 62, 3_600_000))
    holder.flush()
    with pytest.raises(ClientError, match="timeout"):
        client.receive(3 * LEASE)
    holder.run_command("leave", group="dispatch#election")
    token = client.receive()["token"]
    assert token < FUTURE_TOKEN

    client.run_command("leave_election", name="dispatch")
    assert client.run_command("get_fencing_token", name="dispatch") is None
    assert client.receive() == {"type": "deposed", "election": "dispatch", "token": token}


def test_new_candidate_waits_one_lease(start_cluster, connect_client):
    (socket_path,) = start_cluster().socket_paths
    start_time = time.monotonic()
    open_leader(connect_client, socket_path)
    assert time.monotonic() - start_time >= LEASE


GROUP = "dispatch#election"
# About 30 years ahead of every clock.
FUTURE_TOKEN = time.time_ns() // 1000 + 10**15


def open_standby(connect_client, socket_path, holder, lease=LEASE):
    """Returns a candidate that has read its own join view, and no later event."""
    client = connect_client(socket_path, command="open")
    holder.join(GROUP)
    holder.flush(TIMEOUT)
    client.run_command("join_election", name="dispatch", lease=lease)
    client.receive_type("connected")
    client.run_command("join", group="other")
    client.receive_type("view")
    return client


def test_candidate_does_not_claim_after_the_view_of_an_earlier_join(start_cluster, connect_client):
    """The candidacy of a third join could take such a claim for its own, and lead beside a rival."""
    (socket_path,) = start_cluster().socket_paths
    client, backlog_count = connect_client(socket_path, command="open"), 20
    client.receive_type("connected")
    client.join_group("other")
    client.run_command("join_election", name="dispatch", lease=LEASE)
    for _ in range(backlog_count):
        client.send(["other"], b"")
    client.run_command("leave_election", name="dispatch")
    client.run_command("join_election", name="dispatch", lease=LEASE)
    client.flush()
    with ordercast.connect(socket_path) as observer:
        observer.join(GROUP)
        observer.receive(TIMEOUT)
        for _ in range(backlog_count):
            client.receive_type("message")
            time.sleep(LEASE / 10)
        client.send([observer.member.direct_address], b"end", service="safe")
        assert observer.receive(TIMEOUT).payload == b"end"
    client.receive_type("elected")


def test_stray_messages_do_not_delay_a_claim(start_cluster, connect_client):
    (socket_path,) = start_cluster().socket_paths
    with ordercast.connect(socket_path) as member, ordercast.connect(socket_path) as stranger:
        client = open_standby(connect_client, socket_path, member)
        for payload in (b"connectivity", struct.pack("<QI", 1, 3_600_000) + b"!"):
            member.send(GROUP, payload)
        stranger.send(GROUP, struct.pack("<QI", 1, 3_600_000))
        assert client.receive()["type"] == "elected"


def test_standby_reads_its_events_before_it_claims(start_cluster, connect_client):
    (socket_path,) = start_cluster(max_lease=3).socket_paths
    with ordercast.connect(socket_path, receive_own_messages=False) as holder:
        # The two receives below must be less than a sixth of it apart.
        lease = 3
        client = open_standby(connect_client, socket_path, holder, lease)
        holder.send("other", b"")
        holder.send([GROUP], struct.pack("<QI", 1, 3_600_000))
        holder.send("other", b"")
        holder.flush(TIMEOUT)
        # A slow machine can have made a claim due earlier.
        client.send([holder.member.direct_address], b"start")
        time.sleep(lease)
        for _ in range(2):
            client.receive_type("message")
        client.send([holder.member.direct_address], b"end")
        payloads = (getattr(event, "payload", None) for event in holder)
        assert b"start" in payloads
        assert next(filter(None, payloads)) == b"end"


def test_leader_renews_at_once_for_a_new_candidate_and_yields_to_another_leader(start_cluster, connect_client):
    lease = 1.8
    (socket_path,) = start_cluster(max_lease=lease).socket_paths
    with ordercast.connect(socket_path, receive_own_messages=False) as rival:
        leader, token = open_leader(connect_client, socket_path, lease)
        rival.join(GROUP)
        rival.flush(TIMEOUT)
        with suppress(ClientError):
            leader.receive(lease / 12)
        assert any(type(event) is ordercast.Message for event in iter(lambda: rival.receive(10), None))
        for _ in range(2):
            rival.send(GROUP, struct.pack("<QI", token + 1, 300))
        assert leader.receive(10) == {"type": "deposed", "election": "dispatch", "token": token}


def test_shorter_lease_waits_for_a_leader_that_does_not_receive(start_cluster, connect_client, open_rival):
    paths = start_cluster(3, max_lease=3).socket_paths
    rival = open_rival(paths[1])
    leader, token = open_leader(connect_client, paths[0], lease=3)
    rival.run_command("join_election", name="dispatch", lease=0.3)
    assert rival.receive_type("elected")["token"] > token
    assert leader.run_command("get_fencing_token", name="dispatch") is None


def test_shorter_lease_waits_for_a_leader_that_has_left_the_views_without_knowing_it(start_cluster, connect_client):
    cluster = start_cluster(3, max_lease=5)
    rival = connect_client(cluster.socket_paths[1], command="open")
    with ordercast.connect(cluster.socket_paths[2]) as observer:
        observer.join(GROUP)
        observer.flush(TIMEOUT)
        leader, token = open_leader(connect_client, cluster.socket_paths[0], lease=5)
        cluster.restart_daemon(0)
        while getattr(observer.receive(TIMEOUT), "cause", None) is not ordercast.ViewCause.DAEMON_FAILED:
            pass
    rival.run_command("join_election", name="dispatch", lease=0.3)
    assert rival.receive_type("elected")["token"] > token
    assert leader.run_command("get_fencing_token", name="dispatch") is None


def test_shorter_lease_waits_for_the_lease_of_an_evicted_member(start_cluster, connect_client):
    (socket_path,) = start_cluster(max_lease=2).socket_paths
    # The wait after the founding ends first.
    open_leader(connect_client, socket_path)[0].close()
    with socket.socket(socket.AF_UNIX) as member:
        member.settimeout(TIMEOUT)
        member.connect(socket_path)
        member.sendall(_codec.encode_hello(None, True, None, sends_claims=True))
        member.recv(1)
        claim_frame = _codec.encode_send(ordercast.Service.SAFE, GROUP, struct.pack("<QI", 1, 2000))
        start_time = time.monotonic()
        # The invalid frame causes the eviction.
        member.sendall(_codec.encode_group_request(_codec.JOIN, GROUP) + claim_frame + struct.pack("<IB", 1, 0x7F))
        while member.recv(4096):
            pass
    open_leader(connect_client, socket_path, lease=0.3)
    assert time.monotonic() - start_time > 2


@pytest.mark.parametrize("is_reboot", [False, True])
def test_shorter_lease_waits_for_a_leader_of_an_earlier_generation(start_cluster, connect_client, is_reboot):
    cluster = start_cluster(max_lease=3)
    rival = connect_client(cluster.socket_paths[0], command="open")
    leader, token = open_leader(connect_client, cluster.socket_paths[0], lease=3)
    cluster.kill_daemon(0)
    if is_reboot:
        cluster.delete_token_file(0)
    cluster.restart_daemon(0)
    rival.run_command("join_election", name="dispatch", lease=0.3)
    assert rival.receive_type("elected")["token"] > token
    assert leader.run_command("get_fencing_token", name="dispatch") is None


def test_no_term_starts_for_max_lease_after_a_founding(start_cluster, connect_client):
    start_time = time.monotonic()
    (socket_path,) = start_cluster(max_lease=2).socket_paths
    open_leader(connect_client, socket_path, lease=0.3)
    assert time.monotonic() - start_time > 2


def test_wait_after_a_founding_starts_once_no_earlier_generation_can_renew_a_term(start_cluster, connect_client):
    """Without the third host, that is one quorum lease of 13 times `suspicion_timeout` after the admissions."""
    cluster = start_cluster(3, "suspicion_timeout_ms = 300", max_lease=3)
    cluster.kill_daemon(2)
    start_time = time.monotonic()
    cluster.reboot_daemons(0, 1)
    open_leader(connect_client, cluster.socket_paths[0])
    assert time.monotonic() - start_time > 13 * 0.3 + 3


def expect_lease_denial(client, max_lease_ms):
    with pytest.raises(ClientError, match=f"dispatch#election.*max_lease_ms = {max_lease_ms}") as caught:
        client.receive_type("elected")
    assert caught.value.name == "invalid_argument"


def test_default_limit_is_5_s(start_cluster):
    (socket_path,) = start_cluster(max_lease=None).socket_paths
    with ordercast.ReconnectingConnection(socket_path) as candidate:
        candidate.join_election("other", lease=5.001)
        with pytest.raises(ValueError, match="max_lease_ms = 5000"):
            next(event for event in candidate if type(event) is ordercast.Elected)


def test_longer_lease_is_denied_until_a_reload_allows_it(start_cluster, connect_client):
    cluster = start_cluster()
    client = connect_client(cluster.socket_paths[0], command="open")
    client.run_command("join_election", name="dispatch", lease=0.6)
    for _ in range(2):
        expect_lease_denial(client, 500)
    cluster.replace_settings(0, "max_lease_ms = 500", "max_lease_ms = 600")
    wait_until(lambda: is_elected(client))
    cluster.replace_settings(0, "max_lease_ms = 600", "max_lease_ms = 400")
    expect_lease_denial(client, 400)
    wait_until(lambda: client.run_command("get_fencing_token", name="dispatch") is None)


def is_elected(client):
    with suppress(ClientError):
        return client.receive()["type"] == "elected"


def test_client_without_the_capability_lease_denials_gets_send_denied(start_cluster):
    (socket_path,) = start_cluster().socket_paths
    with socket.socket(socket.AF_UNIX) as member, member.makefile("rb") as frames:
        member.settimeout(TIMEOUT)
        member.connect(socket_path)
        # The capabilities are `denials` and `claims`.
        member.sendall(_codec.encode_hello(None, True, None)[:-4] + struct.pack("<I", 3))
        frames.read(int.from_bytes(frames.read(4), "little"))
        member.sendall(_codec.encode_send(ordercast.Service.SAFE, GROUP, struct.pack("<QI", 1, 501)))
        while (frame := frames.read(int.from_bytes(frames.read(4), "little")))[0] == _codec.CREDIT:
            pass
    assert frame == bytes([_codec.SEND_DENIED]) + bytes(8) + GROUP.encode()


def test_limit_is_that_of_a_majority_and_every_founding_covers_it(start_cluster, connect_client, open_rival):
    cluster = start_cluster(3)
    cluster.replace_settings(0, "max_lease_ms = 500", "max_lease_ms = 3000")
    leader, rival = connect_client(cluster.socket_paths[0], command="open"), open_rival(cluster.socket_paths[2])
    leader.run_command("join_election", name="dispatch", lease=3)
    expect_lease_denial(leader, 500)
    cluster.replace_settings(1, "max_lease_ms = 500", "max_lease_ms = 3000")
    wait_until(lambda: is_elected(leader))
    token = leader.run_command("get_fencing_token", name="dispatch")
    # Only one of the two founders states the longer limit, and the rival's daemon does not.
    with cluster.pause_daemons(0):
        cluster.reboot_daemons(1, 2)
        rival.run_command("join_election", name="dispatch", lease=0.3)
        assert rival.receive_type("elected")["token"] > token
        assert leader.run_command("get_fencing_token", name="dispatch") is None


def test_elections_of_an_earlier_generation_delay_no_claim_beyond_max_lease(start_cluster, connect_client):
    cluster = start_cluster()
    with ordercast.connect(cluster.socket_paths[0]) as holder:
        for index in range(200):
            holder.join(f"{index}#election")
            holder.send(f"{index}#election", struct.pack("<QI", 1, 3_600_000), service=ordercast.Service.SAFE)
        holder.flush(TIMEOUT)
        cluster.restart_daemon(0)
    open_leader(connect_client, cluster.socket_paths[0])


def test_longer_lease_of_an_earlier_claim_ends_with_its_membership(start_cluster, connect_client):
    cluster = start_cluster()
    (socket_path,) = cluster.socket_paths
    # A higher limit at the founding would delay every claim.
    cluster.replace_settings(0, "max_lease_ms = 500", "max_lease_ms = 3600000")
    open_leader(connect_client, socket_path)[0].close()
    join_frame, leave_frame = (_codec.encode_group_request(kind, GROUP) for kind in (_codec.JOIN, _codec.LEAVE))
    claim = struct.pack("<QI", FUTURE_TOKEN, 3_600_000)
    with ordercast.connect(socket_path) as observer, socket.socket(socket.AF_UNIX) as holder:
        observer.join(GROUP)
        observer.flush(TIMEOUT)
        events = iter(lambda: observer.receive(TIMEOUT), None)
        messages = (event for event in events if type(event) is ordercast.Message)
        holder.connect(str(socket_path))
        holder.sendall(_codec.encode_hello(None, True, None, sends_claims=True))
        holder.recv(1)
        holder.sendall(join_frame + _codec.encode_send(ordercast.Service.SAFE, GROUP, claim))
        holder_member = next(messages).sender
        client = connect_client(socket_path, command="open")
        client.run_command("join_election", name="dispatch", lease=LEASE)
        client.receive_type("connected")
        with pytest.raises(ClientError, match="timeout"):
            client.receive(4 * LEASE)
        holder.sendall(leave_frame + join_frame)
        client.receive_type("elected")
        assert next(messages).sender != holder_member, "only the candidate gets the repeated lease"
        client.kill_process()
        open_leader(connect_client, socket_path)


def restart_with_token(cluster, index, token):
    cluster.kill_daemon(index)
    Path(f"{cluster.socket_paths[index]}.tokens").write_text(f"{token}\n")
    cluster.restart_daemon(index)
    cluster.wait_until_formed()


def elect_candidate(socket_path):
    """Returns the token of a new candidate's term."""
    with ordercast.ReconnectingConnection(socket_path) as candidate:
        candidate.join_election("dispatch", lease=LEASE)
        events = iter(lambda: candidate.receive(TIMEOUT), None)
        return next(event.token for event in events if type(event) is ordercast.Elected)


def test_token_of_a_claim_does_not_depend_on_the_candidate(start_cluster):
    (socket_path,) = start_cluster().socket_paths
    token = elect_candidate(socket_path)
    with ordercast.connect(socket_path) as observer, socket.socket(socket.AF_UNIX) as candidate:
        observer.join(GROUP)
        observer.receive(TIMEOUT)
        candidate.connect(socket_path)
        candidate.sendall(_codec.encode_hello(None, True, None, sends_claims=True))
        candidate.recv(1)
        candidate.sendall(_codec.encode_group_request(_codec.JOIN, GROUP))
        candidate.sendall(_codec.encode_send(ordercast.Service.SAFE, GROUP, struct.pack("<QI", FUTURE_TOKEN, 500)))
        payload = next(event.payload for event in observer if type(event) is ordercast.Message)
    assert payload == struct.pack("<QI", token + 64, 500)


def build_clock_environment(directory, clock_offset_s):
    """Returns the environment of a daemon whose wall clock is wrong by `clock_offset_s`."""
    library, offset_path = directory / "clock_offset.so", directory / "offsets"
    source_path = Path(__file__).parents[2] / "crates/cli/tests/process/clock_offset.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source_path], check=True)
    offset_path.write_bytes(struct.pack("qq", clock_offset_s, 0))
    return {"LD_PRELOAD": library, "CLOCK_OFFSET_FILE": offset_path}


@pytest.mark.parametrize("clock_offset_s", [10**8, -(10**8)])
@pytest.mark.parametrize("daemon_index", [0, 1])
def test_one_wrong_clock_changes_no_token(start_cluster, tmp_path, daemon_index, clock_offset_s):
    """That daemon is the founder and the candidate's, or neither. Then all hosts reboot with correct clocks."""
    cluster = start_cluster(3)
    tokens = [elect_candidate(cluster.socket_paths[0])]
    for environment in (build_clock_environment(tmp_path, clock_offset_s), None):
        cluster.environments[daemon_index] = environment
        cluster.reboot_daemons(0, 1, 2)
        cluster.wait_until_formed()
        tokens.append(elect_candidate(cluster.socket_paths[0]))
    assert tokens[0] < tokens[1] < tokens[2] < time.time_ns() // 1000 + 10_000


@pytest.mark.parametrize(("clock_offset_s", "behind", "ahead"), [(3600, "d0", "d1"), (-3600, "d1", "d0")])
def test_bare_majority_with_a_wrong_clock_reports_it_and_waits(start_cluster, tmp_path, clock_offset_s, behind, ahead):
    cluster = start_cluster(3)
    socket_path = cluster.socket_paths[0]
    first_token = elect_candidate(socket_path)
    cluster.environments[1] = build_clock_environment(tmp_path, clock_offset_s)
    cluster.kill_daemon(2)
    cluster.reboot_daemons(0, 1)
    with ordercast.ReconnectingConnection(socket_path) as candidate:
        candidate.join_election("dispatch", lease=LEASE)

        def has_report():
            with suppress(TimeoutError):
                assert type(candidate.receive(0.1)) is not ordercast.Elected
            command = [cluster.executable, "status", "--socket", socket_path]
            status = subprocess.run(command, capture_output=True, text=True, check=False).stdout
            return f"the wall clock of {behind} is behind that of {ahead}" in status

        wait_until(has_report)
        cluster.reboot_daemons(2)
        events = iter(lambda: candidate.receive(TIMEOUT), None)
        token = next(event.token for event in events if type(event) is ordercast.Elected)
    assert first_token < token < time.time_ns() // 1000 + 10_000


def test_daemons_remember_a_token_that_is_ahead_of_their_clocks(start_cluster, connect_client):
    cluster = start_cluster(3, "removal_timeout_ms = 2500")
    paths, tokens = cluster.socket_paths, [FUTURE_TOKEN]

    def run_candidate():
        client, token = open_leader(connect_client, paths[0])
        client.kill_process()
        assert tokens[-1] < token < FUTURE_TOKEN + 10_000
        tokens.append(token)

    restart_with_token(cluster, 1, FUTURE_TOKEN)
    with ordercast.connect(paths[1]) as holder:
        holder.join(GROUP)
        # The daemon changes no message of a plain connection, and takes no token from it.
        claims = [struct.pack("<QI", token, 50) for token in (2 * FUTURE_TOKEN, 1, (1 << 63) - 2)]
        for claim in claims:
            holder.send(GROUP, claim, service=ordercast.Service.SAFE, timeout=TIMEOUT)
            assert next(event.payload for event in holder if type(event) is ordercast.Message) == claim
    run_candidate()
    cluster.reboot_daemons(0)
    cluster.wait_until_formed()
    run_candidate()

    # The founder of the next generation has restarted, and only one other daemon takes part.
    with ordercast.connect(paths[1]) as observer, cluster.pause_daemons(2):
        cluster.kill_daemon(0)
        with pytest.raises(ordercast.DisconnectedError, match="NO_QUORUM"):
            observer.receive(TIMEOUT)
        cluster.restart_daemon(0)
        run_candidate()


@pytest.mark.parametrize(
    ("request_names", "expected_names"),
    [
        (["claim", "agreed"], ["agreed", "claim"]),
        (["claim", "leave_other", "agreed"], ["agreed", "claim"]),
        (["claim", "leave", "join"], []),
        (["safe", "claim", "agreed"], ["safe", "claim", "agreed"]),
    ],
)
def test_claim_delays_no_later_request_and_ends_with_the_membership(start_cluster, request_names, expected_names):
    (socket_path,) = start_cluster().socket_paths
    claim = struct.pack("<QI", FUTURE_TOKEN, 300)
    frames = {
        "join": _codec.encode_group_request(_codec.JOIN, GROUP),
        "leave": _codec.encode_group_request(_codec.LEAVE, GROUP),
        "leave_other": _codec.encode_group_request(_codec.LEAVE, "other#election"),
        "claim": _codec.encode_send(ordercast.Service.SAFE, GROUP, claim),
        "agreed": _codec.encode_send(ordercast.Service.AGREED, GROUP, b"agreed"),
        "safe": _codec.encode_send(ordercast.Service.SAFE, GROUP, b"safe"),
        "end": _codec.encode_send(ordercast.Service.SAFE, GROUP, b"end"),
    }
    with ordercast.connect(socket_path) as observer, socket.socket(socket.AF_UNIX) as candidate:
        observer.join(GROUP)
        observer.flush(TIMEOUT)
        candidate.connect(str(socket_path))
        candidate.sendall(_codec.encode_hello(None, True, None, sends_claims=True))
        candidate.recv(1)
        # After one write, the requests are ordered before any acknowledgement of the claim.
        candidate.sendall(b"".join(frames[name] for name in ["join", *request_names, "end"]))
        events = iter(lambda: observer.receive(TIMEOUT), None)
        payloads = (event.payload for event in events if type(event) is ordercast.Message)
        names = [
            "claim" if payload[8:] == claim[8:] else payload.decode() for payload in iter(payloads.__next__, b"end")
        ]
    assert names == expected_names


@pytest.mark.parametrize("socket_parent", SOCKET_PARENTS)
@pytest.mark.parametrize("daemon_count", [1, 3])
@pytest.mark.parametrize("is_reboot", [False, True])
def test_token_rises_although_every_founder_has_restarted(start_cluster, daemon_count, is_reboot):
    cluster = start_cluster(daemon_count)
    if not is_reboot:
        # No clock may hide the loss of a file.
        restart_with_token(cluster, 0, FUTURE_TOKEN)
    # A busy machine can suspend any other daemon, and a claim would then not wait for it.
    token = elect_candidate(cluster.socket_paths[-1])
    for index in range(daemon_count):
        cluster.kill_daemon(index)
        # Of three daemons, only the last keeps its file.
        if is_reboot or index < daemon_count - 1:
            cluster.delete_token_file(index)
    for index in {0, daemon_count - 1}:
        cluster.restart_daemon(index)
    assert elect_candidate(cluster.socket_paths[0]) > token > (0 if is_reboot else FUTURE_TOKEN)


@pytest.mark.parametrize("socket_parent", SOCKET_PARENTS)
def test_token_file_is_written_again_after_a_failure_or_a_deletion(start_cluster):
    cluster = start_cluster()
    (socket_path,) = cluster.socket_paths
    path = Path(f"{socket_path}.tokens")

    def has_token():
        with suppress(FileNotFoundError):
            return str(token) in path.read_text()

    path.unlink(missing_ok=True)
    path.mkdir()
    token = elect_candidate(socket_path)
    path.rmdir()
    path.touch()
    wait_until(has_token)
    assert subprocess.check_output(["stat", "--file-system", "--format=%T", path]) == b"tmpfs\n"
    cluster.delete_token_file(0)
    wait_until(has_token)
    cluster.delete_token_file(0)
    cluster.processes[0].terminate()
    wait_until(has_token)
