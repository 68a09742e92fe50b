"""The checks that accepted requests take effect in order, and that denied ones do not."""

# Checker.check calls its lambda at once, so a loop variable in it has the present value.
# ruff: noqa: B023

import itertools
import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict

from rules import REMOVAL_CAUSES, SECOND


class RequestChecks:
    def index_real_time(self):
        """Indexes the bounds that real time puts on positions, and checks them for the delivered messages."""
        self.delivery_index, self.send_index = {}, {}
        for generation, order in self.orders.items():
            deliveries = sorted((self.first_delivery_us[event], position) for position, event in order.items())
            maxima = list(itertools.accumulate((position for _, position in deliveries), max))
            self.delivery_index[generation] = ([time_us for time_us, _ in deliveries], maxima)
            sends = [(self.requests[e].start_us, position) for position, e in order.items() if e in self.requests]
            sends.sort()
            minima = list(itertools.accumulate((position for _, position in reversed(sends)), min))[::-1]
            self.send_index[generation] = ([time_us for time_us, _ in sends], minima)
        for request, event in self.messages.items():
            generation = self.generations[event]
            if self.get_last_position_before(generation, request.start_us) >= event.position:
                self.report("causality", f"{event} precedes an event that was delivered before its send")
            if request.flushed_us and self.get_first_position_after(generation, request.flushed_us) < event.position:
                time_text = self.format_time(request.flushed_us)
                self.report("flushed_delivered", f"{event} follows a message sent after its flush, {time_text}")

    def get_last_position_before(self, generation, time_us):
        times, maxima = self.delivery_index.get(generation, ([], []))
        index = bisect_left(times, time_us)
        return maxima[index - 1] if index else 0

    def get_first_position_after(self, generation, time_us):
        times, minima = self.send_index.get(generation, ([], []))
        index = bisect_right(times, time_us)
        return minima[index] if index < len(times) else math.inf

    def list_effective_requests(self, connection):
        joined_groups, requests = set(), []
        for request in connection.requests:
            if request.result != "ok":
                continue
            if request.kind == "send":
                requests += [request] * ("denied" not in request.groups)
            elif (request.groups[0] in joined_groups) == (request.kind == "leave"):
                joined_groups ^= {request.groups[0]}
                requests.append(request)
        return requests

    def match_effects(self, connection, requests):
        """Matches the observed effects, in position order, to a subsequence of the requests."""
        positions, index = {}, 0
        for event in self.effects.get(connection, ()):
            if event.is_view and event.cause not in ("join", "leave"):
                continue
            expected = self.requests.get(event)
            for next_index in range(index, len(requests)):
                request = requests[next_index]
                if request is expected or (request.kind == event.cause and request.groups == event.groups):
                    positions[request], index = event.position, next_index + 1
                    break
            else:
                time_text = self.format_time(self.first_delivery_us[event])
                self.report("sender_order", f"{connection}: {event} is out of the order of the calls, {time_text}")
            self.checked_counts["sender_order"] += 1
        return positions

    def find_ordering_proof(self, connection):
        """Returns a time by which all accepted requests must be ordered, or None if the daemon may have failed.

        After a close, the proof is that another connection, which was open at the close, had a request ordered that it
        made 3 s later. The daemon then has not crashed, lost its quorum for good or been removed.
        """
        if connection.end_reason not in ("closed", "slow_reader") or self.replaced_notices[connection]:
            return None
        # A connection that waits for its tail outlasts its daemon's removal, and can overlap the next incarnation.
        for other in self.connections_by_daemon[connection.daemon]:
            is_removed = other.end_reason in ("no_quorum", "daemon_removed") and other.profile != "slow"
            if is_removed and connection.opened_us <= other.ended_us <= connection.ended_us:
                return None
        for other in self.connections_by_daemon[connection.daemon]:
            if other.profile == "safe_probe" and other.opened_us <= connection.ended_us <= other.ended_us:
                index = bisect_left(other.requests, connection.ended_us + 3 * SECOND, key=lambda item: item.start_us)
                if event := next((self.messages[key] for key in other.requests[index:] if key in self.messages), None):
                    return self.first_delivery_us[event]
        return None

    def find_generation(self, connection, time_us):
        if connection in self.generations:
            return self.generations[connection]
        starts = [(times[0], key) for key, (times, _) in self.delivery_index.items() if times[0] <= time_us]
        return max(starts)[1] if starts else None

    def find_member(self, connection, request, generation, lower_position, upper_position):
        """Returns a connection that was due the request's event at every position within the bounds."""
        if request.kind != "send" and self.get_progress(connection) >= upper_position:
            return connection
        for group in request.groups:
            for first_position, last_position, member in self.memberships.get((generation, group), ()):
                is_covering = first_position <= lower_position and last_position >= upper_position
                if is_covering and (member is not connection or connection.receives_own_messages):
                    return member
        return None

    def check_requests(self):
        """A request that nobody received is lost if it had to be ordered within bounds that some member covers."""
        for connection in self.connections:
            if connection.session and connection.session.is_resuming:
                continue
            requests = self.list_effective_requests(connection)
            positions, proof_us = self.match_effects(connection, requests), self.find_ordering_proof(connection)
            generation = self.find_generation(connection, proof_us or connection.ended_us)
            if connection.end_reason == "daemon_stopped":
                self.check_graceful_stop(connection, requests, positions)
            removal_causes = {event.cause for event in self.effects.get(connection, ())} - {"", "join", "leave"}
            is_required = connection.end_reason == "open" or proof_us is not None
            upper_position = self.get_first_position_after(generation, proof_us) if proof_us else math.inf
            if removal_causes & {"disconnect", "slow_reader", "daemon_stopped"}:
                is_required = True
            upper_position = min(upper_position, self.removal_positions.get(connection, math.inf))
            for request in reversed(requests):
                promise = "flushed_delivered" if request.flushed_us else "accepted_delivered"
                if request in positions:
                    # The delivered requests of a connection form a prefix, so all earlier ones are required.
                    self.checked_counts[promise] += 1
                    is_required, upper_position = True, positions[request]
                    continue
                if request.flushed_us:
                    flush_position = self.get_first_position_after(generation, request.flushed_us)
                    is_required, upper_position = True, min(upper_position, flush_position)
                if not is_required:
                    self.statistics["undelivered/outcome_unknown"] += 1
                    continue
                lower_position = self.get_last_position_before(generation, request.start_us)
                member = self.find_member(connection, request, generation, lower_position, upper_position)
                self.statistics["undelivered/no_covering_member"] += member is None
                if member:
                    bounds = f"between positions {lower_position} and {upper_position}"
                    description = f"{connection}: {request}, {self.format_time(request.start_us)}, reached nobody"
                    self.report(promise, f"{description}; {member} was a member {bounds}")

    def check_graceful_stop(self, connection, requests, positions):
        """On SIGTERM, accepted sends are ordered before the notice. A flush after the notice verifies that."""
        sends = [request for request in requests if request.kind == "send"]
        lost_sends = [request for request in sends if not request.flushed_us and request not in positions]
        self.check(
            "graceful_stop",
            not lost_sends,
            lambda: (
                f"{connection}: {len(lost_sends)} accepted sends are unconfirmed and reached nobody; the first is "
                f"{lost_sends[0]}, {self.format_time(lost_sends[0].start_us)}"
            ),
        )
        self.statistics["graceful_stop/lost_sends"] += len(lost_sends)

    def check_cluster_stops(self):
        """If the signals of a cluster stop are under 100 ms apart, every client receives every message."""
        for scenario in self.run["scenarios"]:
            if scenario["name"] != "terminate_all":
                continue
            signal_times = sorted(
                record["terminated_us"]
                for record in self.run["processes"]
                if scenario["start_us"] <= (record["terminated_us"] or 0) <= scenario["end_us"]
            )
            max_gap_us = max(second - first for first, second in itertools.pairwise(signal_times))
            generation, missing_counts = scenario["generation"], Counter()
            for (key, group), memberships in self.memberships.items() if max_gap_us < 100_000 else ():
                for _, last_position, member in memberships if key == generation else ():
                    if member.end_reason != "daemon_stopped" or member.ended_us < signal_times[0]:
                        continue
                    own_leave = self.orders[generation].get(last_position)
                    has_left = own_leave and own_leave.cause == "leave" and own_leave.groups == (group,)
                    if member.profile == "slow" or (has_left and own_leave.changed[0][0] == member.connection_id):
                        continue
                    self.checked_counts["cluster_stop"] += 1
                    missing_counts[member] += sum(
                        not self.orders[generation][position].is_view
                        and (
                            member.receives_own_messages
                            or self.orders[generation][position].sender_id != member.connection_id
                        )
                        for position in self.list_positions(generation, group, last_position + 1, math.inf)
                    )
            for member, missing_count in (+missing_counts).items():
                time_text = self.format_time(member.ended_us)
                self.report("cluster_stop", f"{member} has {missing_count=} with {max_gap_us=}, {time_text}")

    def check_reconnects(self):
        connections_by_name = defaultdict(list)
        for connection in sorted(self.connections, key=lambda connection: connection.opened_us):
            if self.effects.get(connection):
                connections_by_name[connection.name, self.generations[connection]].append(connection)
        for connections in connections_by_name.values():
            for old, new in itertools.pairwise(connections):
                # Only the removals from groups beyond the first 2,048 may follow, and each before a join of its group.
                removals = [event for event in self.effects[old] if event.cause in REMOVAL_CAUSES - {"leave"}]
                neighbors = (
                    self.connections_by_daemon[old.daemon] if removals and removals[0].cause[:6] == "daemon" else [old]
                )
                is_stepwise = removals and any(neighbor.profile.endswith("many_groups") for neighbor in neighbors)
                last, first = removals[0] if is_stepwise else self.effects[old][-1], self.effects[new][0]
                removal_positions = {view.groups: view.position for view in removals}
                for view in self.effects[new] if is_stepwise else ():
                    is_ordered = view.cause != "join" or removal_positions.get(view.groups, 0) < view.position
                    self.check("reconnect_order", is_ordered, lambda: f"{view} precedes the removal of {old}")
                is_ordered = last.position < first.position
                self.check("reconnect_order", is_ordered, lambda: f"{first} of {new} precedes {last} of {old}")
        is_unique = len(self.connections_by_id) == len(self.connections)
        self.check("reconnect_order", is_unique, lambda: "two connections have the same connection_id", 0)

    def check_denials(self):
        """The access rules deny exactly the sends that name the group "denied", and report each before a flush."""
        for connection in self.connections:
            sends = [request for request in connection.requests if request.kind == "send" and request.result == "ok"]
            denied_indexes = [index for index, request in enumerate(sends) if "denied" in request.groups]
            for index in denied_indexes:
                is_absent = sends[index] not in self.messages
                self.check("denials", is_absent, lambda: f"{connection}: the denied {sends[index]} was delivered")
            reported_indexes = [send_index for _, send_index in connection.denials]
            is_complete = connection.end_reason != "open" or len(reported_indexes) == len(denied_indexes)
            self.check(
                "denials",
                is_complete and reported_indexes == denied_indexes[: len(reported_indexes)],
                lambda: f"{connection} has {reported_indexes[-3:]=}, expected {denied_indexes[-3:]=}",
            )
            is_denied = (item.result == "ok" and "denied" in item.groups for item in connection.requests)
            denied_counts, flush_reported_count = [0, *itertools.accumulate(is_denied)], 0
            for request_count, received_count, result in connection.flushes:
                expected_count = denied_counts[request_count] - max(received_count, flush_reported_count)
                expected_result = f"sends_denied:{expected_count}" if expected_count else "ok"
                self.check(
                    "denials",
                    result == expected_result,
                    lambda: f"{connection}: the flush after {request_count=} has {result=}, {expected_result=}",
                )
                flush_reported_count = denied_counts[request_count]
