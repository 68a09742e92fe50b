"""One candidate's state in a leader election. It does no I/O and reads no clock.

A candidate sends lease messages to the election's group, one at a time. A claim succeeds if no other sender's lease
message arrives from one lease before its send until its own delivery, apart from failed claims that are released by
then. A renewal extends the term if it arrives before the expiry. docs/internals/elections.md has the rules, which the
Rust library shares.
"""

import math
import struct
from collections.abc import Callable
from typing import Final

from ._events import Deposed, Elected, Message, Service, View, ViewCause

GROUP_SUFFIX: Final = "#election"
MIN_LEASE: Final = 0.05
MAX_LEASE: Final = 3600
_MESSAGE_FIELDS: Final = struct.Struct("<QI")
# States that the sender's claim has failed, so that nobody waits for it.
_RELEASE_MESSAGE: Final = _MESSAGE_FIELDS.pack(0, 0)
_MAX_TOKEN: Final = (1 << 63) - 1
# A safe claim reserves this many tokens, starting with its own, for claims that are sent as agreed.
_RESERVED_TOKEN_COUNT: Final = 64
# The sender of the lease message with which the daemons delay a claim.
_REMOVED_CANDIDATE_ID: Final = 0
_RENEWALS_PER_LEASE: Final = 6
# The limit of the backoff after consecutive expired claims, unless the lease is longer.
_MAX_CLAIM_BACKOFF: Final = 2
# The last tenth allows for clock drift, and lets the application stop before a successor starts.
_TERM_FRACTION: Final = 0.9


class Election:
    """Times are in seconds. `report_event` receives the start and the end of each term."""

    def __init__(self, name: str, lease: float, report_event: Callable[[Elected | Deposed], None]) -> None:
        self._name, self._lease, self._report_event = name, lease, report_event
        self._highest_token = 0
        # The daemons give every later safe claim at least this token.
        self._reserved_end_token = 0
        # Whether the connection's last uncontested claim arrived less than one renewal interval before its expiry.
        self._has_late_claim = False
        # The wait after the next expired claim, if it exceeds the lease.
        self._claim_backoff = 0.0
        self._member_ids: set[int] = set()
        # Infinite outside the candidate's own join and leave views.
        self._next_send_time = math.inf
        # By connection id, the time until which another candidate may be the leader.
        self._rival_expiry_times: dict[int, float] = {}
        # By connection id, the token of each rival's last message during this candidate's term.
        self._rival_tokens: dict[int, int] = {}
        self._deferral_time = -math.inf
        # The send time of the lease message that has not yet arrived. Minus infinity once it can no longer succeed.
        self._pending_send_time: float | None = None
        # By connection id, how many messages each rival has sent since the pending claim, unless it has released its
        # only one.
        self._contest_counts: dict[int, int] = {}
        # Whether a rival's message has invalidated the last claim, which then needs a release.
        self._is_claim_contested = False
        self._token: int | None = None
        self._expiry_time = math.inf

    def get_lease(self) -> float:
        return self._lease

    def get_token(self, now: float) -> int | None:
        return self._token if now < self._expiry_time else None

    def get_deadline(self) -> float:
        """Returns when `handle_time` next has work."""
        return min(self._get_send_time(), self._expiry_time)

    def withdraw_candidacy(self, now: float) -> None:
        """Ends the candidacy on the current connection."""
        self._end_term(now)
        self._next_send_time, self._pending_send_time, self._is_claim_contested = math.inf, None, False
        self._has_late_claim, self._claim_backoff = False, 0.0

    def get_service(self, now: float) -> Service:
        """Returns the service of the next lease message. A claim is safe, so that the daemons remember its token."""
        is_claim = self.get_token(now) is None and not self._is_claim_contested
        return Service.SAFE if is_claim and not self._can_claim_as_agreed() else Service.AGREED

    def defer_claim(self, now: float) -> bool:
        """Returns whether a claim is due, but must wait for the unread events, which can invalidate it.

        A candidate that always has unread events claims once it has received for a sixth of a lease.
        """
        if self._token is not None or now < self._get_send_time():
            return False
        if now > self._deferral_time + self._lease * 2 / 3:
            self._deferral_time = now
        return now < self._deferral_time + self._lease / _RENEWALS_PER_LEASE

    def handle_time(self, now: float, send_message: Callable[[bytes], bool]) -> None:
        """Ends an expired term, and sends a message that is due. `send_message` returns whether it was accepted."""
        if now >= self._expiry_time:
            self._end_term(now)
        if now >= self._get_send_time():
            # The daemon replaces the token of a safe claim.
            token = self._token or self._highest_token + 1
            self._contest_counts.clear()
            if self._is_claim_contested:
                if send_message(_RELEASE_MESSAGE):
                    self._pending_send_time, self._is_claim_contested = -math.inf, False
            elif send_message(_MESSAGE_FIELDS.pack(token, round(self._lease * 1000))):
                self._pending_send_time = now
            self._next_send_time = now + self._lease / _RENEWALS_PER_LEASE

    def handle_view(self, view: View, own_id: int, now: float) -> None:
        changed_ids = {member.connection_id for member in view.changed}
        if view.cause.is_removal:
            self._member_ids -= changed_ids
            for connection_id in changed_ids:
                self._rival_tokens.pop(connection_id, None)
        if view.snapshot:
            self._member_ids = {member.connection_id for member in view.snapshot}
            # A term that was renewed before the join, even in another generation, ends within one lease.
            self._next_send_time = now + self._lease
        elif view.cause is ViewCause.JOIN:
            self._member_ids |= changed_ids
            if self._token is not None:
                # A candidate with a shorter lease would claim before the next regular renewal.
                self._next_send_time = now
        elif view.cause in (ViewCause.LEAVE, ViewCause.DISCONNECT):
            # These members have ended their terms themselves. After any other removal, they may not know of it yet.
            for member in view.changed:
                self._rival_expiry_times.pop(member.connection_id, None)
                if member.connection_id == own_id:
                    self._next_send_time = math.inf
                    self._invalidate_pending()

    def handle_message(self, message: Message, own_id: int, now: float) -> None:
        """`now` must have been read after the message was received."""
        sender_id = message.sender.connection_id
        is_candidate = sender_id in self._member_ids or sender_id == _REMOVED_CANDIDATE_ID
        if len(message.payload) != _MESSAGE_FIELDS.size or not is_candidate:
            return
        if message.payload == _RELEASE_MESSAGE:
            self._rival_expiry_times.pop(sender_id, None)
            # Otherwise two candidates could invalidate each other's claims in turn. The first of several messages can
            # have started a term, whose token the pending claim need not exceed.
            if self._contest_counts.get(sender_id) == 1:
                del self._contest_counts[sender_id]
            if sender_id == own_id:
                self._end_pending(now)
            return
        token, sender_lease_ms = _MESSAGE_FIELDS.unpack_from(message.payload)
        if token >= _MAX_TOKEN or not MIN_LEASE <= sender_lease_ms / 1000 <= MAX_LEASE:
            return
        self._highest_token = max(self._highest_token, token)
        if message.service is Service.SAFE:
            self._reserved_end_token = max(self._reserved_end_token, token + _RESERVED_TOKEN_COUNT)
        if now >= self._expiry_time:
            self._end_term(now)
        if sender_id != own_id:
            self._rival_expiry_times = {key: time for key, time in self._rival_expiry_times.items() if time > now}
            self._rival_expiry_times[sender_id] = now + sender_lease_ms / 1000
            if self._token is None:
                if self._pending_send_time not in (None, -math.inf):
                    self._contest_counts[sender_id] = self._contest_counts.get(sender_id, 0) + 1
            elif self._rival_tokens.get(sender_id) == token:
                # Each claim has a new token, and an expired term has at most one message left. So the rival leads too.
                self._end_term(now)
            else:
                self._rival_tokens[sender_id] = token
        elif self._pending_send_time is not None and self._contest_counts:
            self._is_claim_contested = True
            self._end_pending(now)
        elif self._pending_send_time is not None:
            expiry_time, self._pending_send_time = self._pending_send_time + self._lease * _TERM_FRACTION, None
            if expiry_time > -math.inf and self._token is None:
                self._has_late_claim = now + self._lease / _RENEWALS_PER_LEASE >= expiry_time
            if expiry_time == -math.inf:
                self._delay_claim(now)
                return
            if now >= expiry_time:
                # With a lease below the latency, this candidate's agreed claims would overtake every safe claim.
                delay = max(self._claim_backoff, self._lease)
                self._next_send_time, self._claim_backoff = now + delay, min(2 * delay, _MAX_CLAIM_BACKOFF)
                return
            self._claim_backoff = 0.0
            event = Elected(self._name, token) if self._token is None else None
            self._token, self._expiry_time = token, expiry_time
            if event is not None:
                self._report_event(event)

    def handle_denial(self, now: float) -> None:
        """The daemon has denied the pending lease message, so it never arrives. A term lasts until its expiry."""
        if self._pending_send_time is not None and self._token is None:
            self._delay_claim(now)
        self._pending_send_time = None

    def _can_claim_as_agreed(self) -> bool:
        """While one active daemon is slow, every safe claim would be late. An agreed one needs a reserved token."""
        return self._has_late_claim and self._highest_token + 1 < self._reserved_end_token

    def _get_send_time(self) -> float:
        if self._pending_send_time is not None:
            return math.inf
        if self._token is not None or self._is_claim_contested:
            return self._next_send_time
        return max([self._next_send_time, *self._rival_expiry_times.values()])

    def _end_term(self, now: float) -> None:
        if self._token is not None:
            event = Deposed(self._name, self._token)
            # No signal handler can run between these two statements.
            self._token, self._expiry_time = None, math.inf
            self._report_event(event)
            self._rival_tokens.clear()
            self._invalidate_pending()
            self._delay_claim(now)

    def _delay_claim(self, now: float) -> None:
        """Each lease message delays the rivals by one lease, so a slow candidate must not retry at once."""
        self._next_send_time = max(self._next_send_time, now + self._lease)

    def _end_pending(self, now: float) -> None:
        """Makes the next message due, unless the candidate has left."""
        self._pending_send_time = None
        if self._next_send_time != math.inf:
            self._next_send_time = now

    def _invalidate_pending(self) -> None:
        if self._pending_send_time is not None:
            self._pending_send_time = -math.inf
