"""The checks of elections. Each line of a file history/*.terms is one term:

election client token first_us last_us generation join_position start_position end_position

The client had the token from first_us to last_us. The positions are in the election's state group: of the client's own
join, of its last event at the start of the term, and of the last message that it received during the term.
"""

# Checker.check calls its lambda at once, so a loop variable in it has the present value.
# ruff: noqa: B023

import itertools
from collections import defaultdict
from dataclasses import dataclass

from rules import REMOVAL_TIMEOUT_US

ELECTION_COUNT = 3
PROMISES = [
    "one_leader",
    "token_order",
    "leader_state",
    "election_time",
]


@dataclass(slots=True)
class Term:
    election: str
    client: str
    token: int
    first_us: int
    last_us: int
    generation: int
    join_position: int
    start_position: int
    end_position: int


def load_terms(directory):
    lines = (line.split() for path in (directory / "history").glob("*.terms") for line in path.read_text().splitlines())
    return sorted((Term(*fields[:2], *map(int, fields[2:])) for fields in lines), key=lambda term: term.first_us)


def check_elections(checker):
    terms_by_election = defaultdict(list)
    for term in checker.history.terms:
        terms_by_election[term.election].append(term)
    if any((checker.history.directory / "history").glob("*.terms")):
        is_complete = len(terms_by_election) == ELECTION_COUNT
        checker.check("election_time", is_complete, lambda: f"only {sorted(terms_by_election)} have had a leader")
    for terms in terms_by_election.values():
        latest_term, end_positions = terms[0], defaultdict(int)
        for previous, term in itertools.pairwise(terms):
            description = f"{term} follows {previous}, {checker.format_time(term.first_us)}"
            latest_term = max(latest_term, previous, key=lambda item: item.last_us)
            checker.check(
                "one_leader", latest_term.last_us < term.first_us, lambda: f"{description}, during {latest_term}"
            )
            checker.check("token_order", previous.token < term.token < 1 << 63, lambda: description)
            end_positions[previous.generation] = max(end_positions[previous.generation], previous.end_position)
            # A message that precedes the own join is part of a gap.
            is_current = (
                end_positions[term.generation] <= term.start_position and term.join_position <= term.start_position
            )
            checker.check(
                "leader_state", is_current, lambda: f"{description}, without {end_positions[term.generation]}"
            )
            faults = [fault for fault in checker.run["faults"] if fault["start_us"] <= term.first_us]
            wait_us = term.first_us - max([latest_term.last_us, *(fault["end_us"] for fault in faults)])
            checker.check(
                "election_time", wait_us <= 2 * REMOVAL_TIMEOUT_US, lambda: f"{description}, after {wait_us} us"
            )
        end_us = checker.run["scenarios"][-1]["recovered_us"]
        has_leader = max(term.last_us for term in terms) > end_us
        checker.check("election_time", has_leader, lambda: f"{terms[0].election} has no leader at the end of the run")
