"""The schedules of an election that real daemons rarely produce, in virtual time."""

import struct

import pytest

from ordercast import Deposed, Elected, Member, Message, Service, View, ViewCause
from ordercast._election import Election
from ordercast._reconnector import DEFAULT_LEASE

OWN, RIVAL = Member(1, "own@d0"), Member(2, "rival@d1")


class Candidate:
    """Has a lease of 1 s, joins at time 0, and sends its claim with the token 100 at time 1."""

    def __init__(self):
        self.events, self.payloads = [], []
        self.election = Election("e", 1, self.events.append)
        self.election._highest_token = 99
        self.election.handle_view(View(0, 0, ViewCause.JOIN, "", (OWN,), (OWN, RIVAL)), OWN.connection_id, 0)
        assert not self.try_send(0.99)
        assert self.try_send(1)

    def try_send(self, now):
        payload_count = len(self.payloads)
        self.election.handle_time(now, lambda payload: self.payloads.append(payload) is None)
        return len(self.payloads) > payload_count

    def deliver_message(self, sender, now):
        self.election.handle_message(Message(0, sender, Service.AGREED, (), self.payloads[-1]), OWN.connection_id, now)


def test_claim_after_message_of_rival_fails():
    candidate = Candidate()
    candidate.deliver_message(RIVAL, 1.1)
    candidate.deliver_message(OWN, 1.1)
    assert candidate.try_send(1.1)
    assert candidate.payloads[-1] == bytes(12)
    candidate.deliver_message(OWN, 1.2)
    assert not candidate.try_send(2.05)
    assert candidate.try_send(2.15)
    candidate.deliver_message(OWN, 2.2)
    assert candidate.events == [Elected("e", 101)]


def test_failed_claims_delay_nobody_after_their_release():
    candidate = Candidate()
    candidate.deliver_message(RIVAL, 1.1)
    candidate.deliver_message(OWN, 1.1)
    assert candidate.try_send(1.1)
    candidate.deliver_message(OWN, 1.2)
    candidate.deliver_message(RIVAL, 1.2)
    assert candidate.try_send(1.2)
    candidate.deliver_message(OWN, 1.3)
    assert candidate.events == [Elected("e", 101)]


def test_denied_claim_is_repeated_after_one_lease():
    candidate = Candidate()
    candidate.election.handle_denial(1.1)
    assert not candidate.try_send(2.05)
    assert candidate.try_send(2.15)
    candidate.deliver_message(OWN, 2.2)
    assert candidate.events == [Elected("e", 100)]


def test_denied_renewal_is_repeated_and_does_not_extend_the_term():
    candidate = Candidate()
    candidate.deliver_message(OWN, 1.1)
    assert candidate.try_send(1.2)
    candidate.election.handle_denial(1.25)
    assert candidate.try_send(1.4)
    assert (candidate.election.get_token(1.85), candidate.election.get_token(1.95)) == (100, None)


def test_late_claim_fails():
    candidate = Candidate()
    candidate.deliver_message(OWN, 1.95)
    assert (candidate.events, candidate.try_send(2.9)) == ([], False)


@pytest.mark.parametrize(("delivery_time", "expected_token"), [(1.85, 100), (1.95, None)])
def test_renewal_counts_only_before_the_expiry(delivery_time, expected_token):
    candidate = Candidate()
    candidate.deliver_message(OWN, 1.1)
    assert candidate.try_send(1.5)
    candidate.deliver_message(RIVAL, 1.6)
    candidate.deliver_message(OWN, delivery_time)
    assert (candidate.election.get_token(2.35), candidate.election.get_token(2.45)) == (expected_token, None)
    assert candidate.events == [Elected("e", 100)] + [Deposed("e", 100)] * (expected_token is None)


@pytest.mark.parametrize("cause", [cause for cause in ViewCause if cause is not ViewCause.JOIN])
def test_only_leave_and_disconnect_end_the_lease_of_a_rival(cause):
    candidate = Candidate()
    candidate.deliver_message(OWN, 2)
    candidate.deliver_message(RIVAL, 3)
    candidate.election.handle_view(View(0, 0, cause, "", (RIVAL,), ()), OWN.connection_id, 3.1)
    assert candidate.try_send(3.1) == (cause in (ViewCause.LEAVE, ViewCause.DISCONNECT))


def deliver_payload(candidate, sender, payload, now):
    candidate.election.handle_message(Message(0, sender, Service.AGREED, (), payload), OWN.connection_id, now)


@pytest.mark.parametrize("rival_token", [1, 1000])
def test_repeated_token_of_a_rival_ends_the_term(rival_token):
    candidate = Candidate()
    candidate.deliver_message(OWN, 1.1)
    for token in (500, rival_token):
        deliver_payload(candidate, RIVAL, struct.pack("<QI", token, 1000), 1.2)
    assert candidate.election.get_token(1.2) == 100
    deliver_payload(candidate, RIVAL, struct.pack("<QI", rival_token, 1000), 1.3)
    assert candidate.events == [Elected("e", 100), Deposed("e", 100)]


@pytest.mark.parametrize(("rival_tokens", "expected_events"), [([500], [Elected("e", 100)]), ([500, 501], [])])
def test_release_validates_a_claim_only_if_the_rival_has_sent_one_message(rival_tokens, expected_events):
    candidate = Candidate()
    for payload in [*(struct.pack("<QI", token, 1000) for token in rival_tokens), bytes(12)]:
        deliver_payload(candidate, RIVAL, payload, 1.1)
    candidate.deliver_message(OWN, 1.1)
    assert candidate.events == expected_events


def test_candidate_with_unread_events_claims_only_while_it_keeps_receiving():
    candidate = Candidate()
    candidate.deliver_message(OWN, 2)
    deferrals = [candidate.election.defer_claim(now) for now in (2.9, 3, 4.3, 5.6, 5.7, 5.8)]
    assert deferrals == [False, True, True, True, True, False]


@pytest.mark.parametrize(
    ("rival_token", "expected_service", "expected_token"), [(562, Service.AGREED, 563), (563, Service.SAFE, 564)]
)
def test_late_safe_claim_is_repeated_as_agreed_with_a_reserved_token(rival_token, expected_service, expected_token):
    candidate = Candidate()
    election = candidate.election
    election.handle_message(Message(0, OWN, Service.SAFE, (), struct.pack("<QI", 500, 1000)), OWN.connection_id, 2)
    deliver_payload(candidate, RIVAL, struct.pack("<QI", rival_token, 1000), 2)
    assert election.get_service(3) is expected_service
    election.handle_time(3, lambda payload: candidate.payloads.append(payload) is None)
    candidate.deliver_message(OWN, 3.1)
    assert candidate.events == [Elected("e", expected_token)]
    assert election.get_service(5) is Service.SAFE


def start_term(lease, join_time):
    """Returns an election that receives no message of the rival, and so leads from one `lease` after `join_time`."""
    election = Election("e", lease, lambda event: None)
    election.handle_view(View(0, 0, ViewCause.JOIN, "", (OWN,), (OWN, RIVAL)), OWN.connection_id, join_time)
    exchange_message(election, join_time + lease, delay=0)
    return election


def exchange_message(election, send_time, delay):
    payloads = []
    election.handle_time(send_time, lambda payload: payloads.append(payload) is None)
    election.handle_message(Message(0, OWN, Service.AGREED, (), payloads[0]), OWN.connection_id, send_time + delay)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 308: only the leader's clock ends its term")
def test_leader_has_no_token_after_a_pause_that_its_clock_omits():
    leader, successor = start_term(lease=1, join_time=0), start_term(lease=1, join_time=1.1)
    now, omitted_time = 2.2, 1.1
    assert None in [leader.get_token(now - omitted_time), successor.get_token(now)]


@pytest.mark.parametrize("stall_duration", [0.26, 0.631])
def test_default_lease_outlasts_a_member_failure_under_load(stall_duration):
    """The longer stall is that of a ring member's crash on 400 hosts."""
    election = start_term(DEFAULT_LEASE, join_time=0)
    renewal_time = election.get_deadline()
    exchange_message(election, renewal_time, stall_duration)
    assert election.get_token(renewal_time + stall_duration) is not None


def test_safe_claim_that_leaves_no_time_for_a_renewal_is_repeated_as_agreed():
    candidate = Candidate()
    election = candidate.election
    claim = Message(0, OWN, Service.SAFE, (), struct.pack("<QI", 500, 1000))
    election.handle_message(claim, OWN.connection_id, 1.89)
    assert (election.get_token(1.89), election.get_token(1.9)) == (500, None)
    assert election.get_service(3) is Service.AGREED
