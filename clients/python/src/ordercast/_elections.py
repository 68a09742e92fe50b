"""The elections of one connection: their groups and clocks."""

import math
import time
from collections.abc import Callable
from functools import partial
from typing import Final

from ._election import GROUP_SUFFIX, Election
from ._events import Deposed, Elected, Event, Message, Service, View

# A scan visits every election, so deadlines that are this close share one.
_MIN_SCAN_INTERVAL: Final = 0.002


def _read_clock() -> float:
    """Reads a monotonic clock that includes the time of a system suspension, during which a lease also expires."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Elections:
    def __init__(self, report_event: Callable[[Elected | Deposed], None]) -> None:
        self._report_event = report_event
        self._by_group: dict[str, Election] = {}
        # No election's deadline is earlier.
        self._deadline = math.inf
        self._scan_time = 0.0
        self.has_deferred_claim = False
        """Whether a claim waits for the end of the queued events."""

    def add_election(self, name: str, lease: float) -> float:
        """Returns the lease of the candidacy, which an earlier call can have set."""
        return self._by_group.setdefault(name + GROUP_SUFFIX, Election(name, lease, self._report_event)).get_lease()

    def remove_election(self, group: str) -> None:
        if election := self._by_group.get(group):
            election.withdraw_candidacy(_read_clock())
            del self._by_group[group]

    def withdraw_candidacies(self) -> None:
        for election in self._by_group.values():
            election.withdraw_candidacy(_read_clock())
        self._deadline = math.inf

    def end_terms(self) -> None:
        """For a connection that can renew no lease. `Deposed` then precedes its remaining events."""
        if self._deadline != math.inf:
            self.withdraw_candidacies()

    def get_token(self, name: str) -> int | None:
        election = self._by_group.get(name + GROUP_SUFFIX)
        return None if election is None else election.get_token(_read_clock())

    def get_scan_delay(self) -> float:
        if self._deadline == math.inf:
            return math.inf
        return max(self._deadline, self._scan_time + _MIN_SCAN_INTERVAL) - _read_clock()

    def scan_elections(self, send_message: Callable[[str, Service, bytes], bool], is_drained: bool) -> None:
        """Ends the expired terms, and sends the claims and renewals that are due.

        `is_drained` means that the connection has just had no event.
        """
        now = _read_clock()
        self.has_deferred_claim = False
        for group, election in self._by_group.items():
            if not is_drained and election.defer_claim(now):
                self.has_deferred_claim = True
            else:
                election.handle_time(now, partial(send_message, group, election.get_service(now)))
        self._deadline = min(map(Election.get_deadline, self._by_group.values()), default=math.inf)
        self._scan_time = _read_clock()

    def handle_denial(self, group: str) -> None:
        """Handles a denied send to `group`, which need not be an election's group."""
        if election := self._by_group.get(group):
            election.handle_denial(_read_clock())
            self._deadline = min(self._deadline, election.get_deadline())

    def handle_event(self, event: Event, own_id: int, is_superseded_view: bool) -> bool:
        """Returns whether `event` belongs to an election, and so not to the application.

        A candidacy does not start at a superseded join view. Its claim would be ordered in a later membership, whose
        candidacy could take that message for its own claim.
        """
        if type(event) is Message and len(event.groups) == 1:
            group = event.groups[0]
        elif type(event) is View:
            group = event.group
        else:
            return False
        if not group.endswith(GROUP_SUFFIX):
            return False
        if not is_superseded_view and (election := self._by_group.get(group)):
            if isinstance(event, View):
                election.handle_view(event, own_id, _read_clock())
            elif not event.is_replayed:
                election.handle_message(event, own_id, _read_clock())
            self._deadline = min(self._deadline, election.get_deadline())
        return True
