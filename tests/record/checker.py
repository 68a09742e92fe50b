"""The promises of docs/guarantees.md and docs/internals/failure-handling.md, as checks over a recorded history.

Positions are not trusted. The `one_order` check verifies that they define one linear order that every connection's
stream follows, and the other checks then use them as indexes into that order.
"""

from bisect import bisect_right
from collections import Counter, defaultdict

import election_checks
from fault_checks import FaultChecks
from limit_checks import LimitChecks
from order_checks import OrderChecks
from process_checks import ProcessChecks
from request_checks import RequestChecks
from resend_checks import ResendChecks
from rules import MAX_COMMIT_COPIES, SECOND
from session_checks import SessionChecks
from tail_checks import TailChecks
from time_checks import TimeChecks

PROMISES = [
    "one_order",
    "integrity",
    "at_most_once",
    "refused_not_delivered",
    "sender_order",
    "reconnect_order",
    "causality",
    "no_gaps",
    "all_or_none",
    "accepted_delivered",
    "flushed_delivered",
    "graceful_stop",
    "cluster_stop",
    "safe_delivery",
    "view_agreement",
    "view_removal",
    "one_component",
    "notices",
    "no_disconnect_under_timeout",
    "slow_reader",
    "eviction_cause",
    "backpressure",
    "refusal_cause",
    "fault_views",
    "pause_containment",
    "notice_time",
    "fault_wait",
    "recovery_time",
    "delivery_time",
    "payload_loss",
    "denials",
    "divergence",
    "host_list_reload",
    "daemon_exit",
    "recording",
    "subscription_integrity",  # a subscriber gets only the messages of its groups and shards
    "subscription_no_gaps",  # it gets every one from its cursor, unless history_unavailable precedes
    "replay_no_overlap",  # no message at or before the cursor
    "replay_sequence",
    "cursor",  # get_last_cursor, and Progress never decreases
    "progress_time",
    "history_gap_reason",  # other_generation and future_position
    "history_retention",  # expired, and the start of a replay from the oldest position
    "history_loss",  # lost
    "replay_time",
    "session_targets",  # each join and leave of a session takes effect
    "resend_order",
    "resend_delivered",
    "resend_outcome",
    "resend_denials",
    "tail_format",
    "tail_order",
    "safe_all_or_none",
    "flushed_safe",
    "stop_command",
    *election_checks.PROMISES,
]


class Checker(
    SessionChecks,
    ResendChecks,
    TailChecks,
    OrderChecks,
    RequestChecks,
    FaultChecks,
    LimitChecks,
    TimeChecks,
    ProcessChecks,
):
    """SessionChecks extends two methods of RequestChecks, so it must precede that."""

    def __init__(self, history):
        self.history, self.run, self.connections = history, history.run, history.connections
        self.checked_counts, self.statistics = Counter(), Counter()
        self.violations, self.measurements = defaultdict(list), defaultdict(list)
        self.known_reports = defaultdict(list)
        """For each number in KNOWN-ISSUES.md, the reports that match its trigger and its effect."""
        self.voters = self.run["voters"]
        ring_size = len(self.run["daemons"]) if self.run["ring_size"] == "all" else int(self.run["ring_size"])
        # A message has as many copies as the ring has members, if those are fewer.
        self.commit_copies = min(MAX_COMMIT_COPIES, ring_size // 2 + 1, len(self.voters))
        self.connections_by_id = {connection.connection_id: connection for connection in self.connections}
        self.connections_by_daemon = defaultdict(list)
        for connection in self.connections:
            self.connections_by_daemon[connection.daemon].append(connection)
        self.generations = {}
        """The generation of each connection and of each event."""
        self.first_delivery_us = {}
        self.orders = defaultdict(dict)
        """For each generation, the event at each position."""
        self.group_positions = defaultdict(list)
        self.memberships = defaultdict(list)
        """For each (generation, group): (join position, last position that the member has passed, connection)."""
        self.effects = defaultdict(list)
        """For each connection: its messages, and the views that add or remove it."""
        self.messages = {}
        """The delivered event of each send."""
        self.requests = {}
        self.daemon_states = defaultdict(dict)
        self.removal_positions = {}
        self.last_targets = {}
        self.subscriptions, self.subscriptions_by_group = defaultdict(list), {}
        """For each (generation, target): (after, through, session)."""
        self.target_positions, self.generation_groups = {}, defaultdict(list)
        self.last_phases = {}
        self.sorted_requests = []
        self.unreceived_sends = None

    def check(self, promise, is_satisfied, describe_violation, count=1):
        self.checked_counts[promise] += count
        if not is_satisfied:
            self.violations[promise].append(describe_violation())

    def report(self, promise, description):
        self.violations[promise].append(description)

    def report_known_bug(self, bug_number, promise, description):
        self.known_reports[bug_number].append(f"{promise}: {description}")

    def format_time(self, time_us):
        scenarios = self.run["scenarios"]
        index = bisect_right([scenario["start_us"] for scenario in scenarios], time_us) - 1
        if index < 0:
            return f"time_us={time_us} (before the first scenario)"
        offset_s = (time_us - scenarios[index]["start_us"]) / SECOND
        return f"{offset_s:.3f} s into scenario {index} ({scenarios[index]['name']})"

    def run_checks(self):
        self.assign_generations()
        self.replaced_notices = {item: self.find_replaced_notice(item) for item in self.connections}
        self.check_order()
        self.check_messages()
        self.check_streams()
        self.check_gaps()
        self.check_removals()
        self.index_real_time()
        self.check_requests()
        self.check_cluster_stops()
        self.check_reconnects()
        self.check_safe_delivery()
        self.check_components()
        self.check_notices()
        self.check_slow_readers()
        self.check_backpressure()
        self.check_refusals()
        self.check_fault_reactions()
        self.check_probe_latency()
        self.check_delivery_times()
        self.check_denials()
        self.check_log_events()
        self.check_reloads()
        self.check_processes()
        self.check_tails()
        self.check_survivors()
        self.check_stop_commands()
        election_checks.check_elections(self)
        return self
