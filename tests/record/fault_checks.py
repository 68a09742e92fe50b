"""The checks of safe delivery, components, views and notices during faults."""

# Checker.check calls its lambda at once, so a loop variable in it has the present value.
# ruff: noqa: B023

import itertools
import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict

from rules import (
    MAX_FAULT_WAIT_US,
    MAX_HEALTHY_DELIVERY_US,
    MAX_NOTICE_DELAY_US,
    MAX_TAIL_DELAY_US,
    REMOVAL_TIMEOUT_US,
    SECOND,
    TIMEOUT_END_REASONS,
    is_addressed,
)


class FaultChecks:
    def list_messages_within(self, fault):
        """Returns (request, event, time) for messages that were sent, and delivered or flushed, under the fault."""
        if not self.sorted_requests:
            self.sorted_requests = sorted(self.messages, key=lambda request: request.start_us)
        first, last = (
            bisect_left(self.sorted_requests, fault[key], key=lambda request: request.start_us)
            for key in ("applied_us", "reverting_us")
        )
        messages = []
        for request in self.sorted_requests[first:last]:
            event = self.messages[request]
            time_us = min(self.first_delivery_us[event], request.flushed_us or math.inf)
            if time_us < fault["reverting_us"]:
                messages.append((request, event, time_us))
        return messages

    def list_unreachable_daemons(self, fault, origin):
        if fault["kind"] in ("pause", "kill", "terminate"):
            return fault["daemons"]
        if fault["kind"] == "partition":
            return [name for sources, targets in fault["directions"] if origin in sources for name in targets]
        return []

    def check_safe_delivery(self):
        """A daemon that cannot have received the payload must be suspended or absent at the message's position."""
        state_positions = {generation: sorted(states) for generation, states in self.daemon_states.items()}
        covered_ranges = defaultdict(list)
        for generation in self.orders:
            for first, last, _ in sorted(self.memberships.get((generation, "$daemons"), ()), key=lambda item: item[0]):
                ranges = covered_ranges[generation]
                if ranges and first <= ranges[-1][1]:
                    ranges[-1][1] = max(ranges[-1][1], last)
                else:
                    ranges.append([first, last])
        for fault in self.run["faults"]:
            for request, event, time_us in self.list_messages_within(fault):
                generation = self.generations[event]
                unreachable_daemons = self.list_unreachable_daemons(fault, event.sender_name.partition("@")[2])
                if not request.content.startswith("safe") or not unreachable_daemons:
                    continue
                if not any(first <= event.position <= last for first, last in covered_ranges[generation]):
                    self.statistics["safe/membership_unobserved"] += 1
                    continue
                positions = state_positions[generation]
                active_daemons = self.daemon_states[generation][positions[bisect_right(positions, event.position) - 1]]
                lacking_daemons = active_daemons.intersection(unreachable_daemons)
                self.check(
                    "safe_delivery",
                    not lacking_daemons,
                    lambda: (
                        f"{event} was delivered {self.format_time(time_us)}, while {sorted(lacking_daemons)} "
                        f"were active and under the fault {fault['kind']} since before its send"
                    ),
                )

    def check_components(self):
        for fault in self.run["faults"]:
            if fault["kind"] != "partition" or fault["direction"] != "both":
                continue
            sides = defaultdict(list)
            for request, event, time_us in self.list_messages_within(fault):
                sides[event.sender_name.partition("@")[2] in fault["daemons"]].append((request.start_us, time_us))
            time_text = self.format_time(fault["applied_us"])
            is_concurrent = len(sides) == 2 and all(
                max(start_us for start_us, _ in sides[side]) > min(time_us for _, time_us in sides[not side])
                for side in (False, True)
            )
            count = sum(map(len, sides.values()))
            self.check("one_component", not is_concurrent, lambda: f"both sides order from {time_text}", count)
            scenario = self.run["scenarios"][fault["scenario"]]
            lease_us = (12 + math.ceil(len(scenario["ring"]) / 8)) * 100_000
            for side, messages in sides.items():
                side_count = sum((name in fault["daemons"]) == side for name in self.voters)
                if 2 * side_count <= len(self.voters) and "hosts" not in scenario:
                    duration_us = max(start_us for start_us, _ in messages) - fault["applied_us"]
                    self.measurements["minority_ordering_duration"].append(duration_us)
                    if duration_us > lease_us:
                        self.report("one_component", f"a minority orders for {duration_us} us from {time_text}")
        generations = sorted(self.orders, key=lambda generation: self.delivery_index[generation][0][0])
        for old, new in itertools.combinations(generations, 2):
            start_us, send_times = self.delivery_index[new][0][0], self.send_index[old][0]
            self.check(
                "one_component",
                not send_times or send_times[-1] < start_us,
                lambda: f"generation {old} orders sends after {new} has begun, {self.format_time(start_us)}",
            )

    def find_disconnect_scenario(self, connection):
        """Returns the last scenario whose faults allow the connection's notice, or None."""
        # A slow reader can take long to reach its notice.
        earliest_us = connection.opened_us if connection.profile == "slow" else connection.ended_us
        for scenario in reversed(self.run["scenarios"]):
            # The next generation does not wait for the tails and the replays of a lost one.
            is_lost = connection.generation == scenario["generation"] != scenario["final_generation"]
            end_us = min(
                scenario["recovered_us"] + MAX_TAIL_DELAY_US * is_lost, scenario["end_us"] + 2 * REMOVAL_TIMEOUT_US
            )
            is_concurrent = scenario["start_us"] <= connection.ended_us and earliest_us <= end_us
            if is_concurrent and connection.daemon in scenario["may_disconnect"]:
                return scenario
        return None

    def find_replaced_notice(self, connection):
        """If `slow_reader` has ended a replay, returns a connection with the notice that its daemon gave the others."""
        if connection.end_reason != "slow_reader" or not connection.is_replaying_at(connection.ended_us):
            return None
        process = self.find_process(connection)
        is_stopping = (process["terminated_us"] or math.inf) <= connection.ended_us
        candidates = [
            other
            for other in self.connections_by_daemon[connection.daemon]
            if other.end_reason in TIMEOUT_END_REASONS or (other.end_reason == "daemon_stopped" and is_stopping)
            if other.profile != "slow"
            and other.generation == connection.generation
            and self.find_process(other) is process
            if other.opened_us <= connection.ended_us
            if connection.opened_us - SECOND <= other.ended_us <= connection.ended_us + MAX_TAIL_DELAY_US
        ]
        return min(candidates, key=lambda other: abs(other.ended_us - connection.ended_us), default=None)

    def find_scenario(self, time_us):
        scenarios = self.run["scenarios"]
        return scenarios[max(0, bisect_right(scenarios, time_us, key=lambda scenario: scenario["start_us"]) - 1)]

    def check_abandoned_replay(self, connection, witness):
        """guarantees.md: a replay precedes the notice, which is `slow_reader` only if the replay cannot complete."""
        scenarios = [item for item in self.run["scenarios"] if item["start_us"] <= witness.ended_us]
        is_lost = [connection.generation == item["generation"] != item["final_generation"] for item in scenarios]
        scenario = scenarios[is_lost.index(True)] if any(is_lost) else self.find_scenario(witness.ended_us)
        description = f"{connection} replaces {witness.end_reason}, {self.format_time(connection.ended_us)}"
        self.statistics[f"abandoned_replays/{witness.end_reason}"] += 1
        if witness.end_reason == "daemon_stopped":
            # One daemon's stop does not wait for a replay. check_stop_command verifies `stop --cluster`.
            if scenario["name"] == "terminate_all":
                self.report_known_bug(2801, "notices", description)
            return
        has_position = any(event.cause == "join" for event in self.effects.get(connection, ()))
        has_prefix = any(kind == "call" and isinstance(value[0], tuple) for kind, _, value in connection.session.items)
        if any(is_lost) and not has_position and (has_prefix or connection.opened_us >= scenario["start_us"] - SECOND):
            self.report_known_bug(2906, "notices", description)
            return
        faults = [fault for fault in self.run["faults"] if self.run["scenarios"][fault["scenario"]] is scenario]
        absent_daemons = {name for fault in faults if fault["kind"] != "reload" for name in fault["daemons"]}
        is_cut_off = any(
            connection.daemon in side for fault in faults for pair in fault.get("directions", ()) for side in pair
        )
        is_unreadable = is_cut_off or connection.daemon in absent_daemons or len(absent_daemons) >= self.commit_copies
        self.check("notices", is_unreadable, lambda: f"{description}, although its history has survived")

    def check_notices(self):
        for connection in self.connections:
            reason, process = connection.end_reason, self.find_process(connection)
            self.statistics[f"ends/{reason}"] += 1
            witness = self.replaced_notices[connection]
            if witness and connection.profile != "slow":
                self.check_abandoned_replay(connection, witness)
                continue
            is_valid = {
                "open": "exit_code" not in process,
                "closed": True,
                "daemon_lost": (process["killed_us"] or math.inf) <= connection.ended_us,
                "daemon_stopped": (process["terminated_us"] or math.inf) <= connection.ended_us,
                "slow_reader": connection.profile in ("slow", "overload"),
            }.get(reason, reason in TIMEOUT_END_REASONS)
            time_text = self.format_time(connection.ended_us)
            self.check("notices", is_valid, lambda: f"{connection} ended without that cause, {time_text}")
            if reason in TIMEOUT_END_REASONS and not self.find_disconnect_scenario(connection):
                self.report("no_disconnect_under_timeout", f"{connection} ended {time_text}")
        for scenario in self.run["scenarios"]:
            self.checked_counts["no_disconnect_under_timeout"] += sum(
                connection.opened_us < scenario["start_us"] < connection.ended_us
                and connection.daemon not in scenario["may_disconnect"]
                for connection in self.connections
            )

    def list_daemon_views(self, name, scenario):
        """Returns (first delivery time, cause) of the scenario's `$daemons` views that change the daemon."""
        generation = scenario["generation"]
        views = map(self.orders[generation].get, self.group_positions.get((generation, "$daemons"), ()))
        views = [view for view in views if any(member[2] == f"@{name}" for member in view.changed)]
        views = [(self.first_delivery_us[view], view.cause) for view in views]
        return [view for view in views if scenario["start_us"] <= view[0] <= scenario["recovered_us"]]

    def check_fault_reactions(self):
        """Checks the rows of the table "Failures" for faults that the cluster tolerates."""
        voters = set(self.voters)
        for index, scenario in enumerate(self.run["scenarios"]):
            if "is_tolerated" not in scenario:
                continue
            fault = next(fault for fault in self.run["faults"] if fault["scenario"] == index)
            duration_us = fault["reverting_us"] - fault["applied_us"]
            for name in scenario["targets"] if scenario["is_tolerated"] else ():
                self.check_fault_views(name, scenario, fault, duration_us)
            if scenario["name"].startswith("single_") and fault["kind"] == "pause":
                self.check_pause_containment(scenario)
            if scenario["is_tolerated"] and duration_us > 13.5 * SECOND and fault["kind"] in ("pause", "partition"):
                self.check_notice_times(scenario["targets"], fault)
            elif 2 * len(set(scenario["targets"]) & voters) > len(voters) and duration_us > 13.5 * SECOND:
                others = [name for name in self.run["daemons"] if name not in scenario["targets"]]
                self.check_notice_times(others, {**fault, "kind": "majority_loss"})

    def check_pause_containment(self, scenario):
        """One pause suspends only its daemon, at most once, and causes at most two reformations."""
        suspension_counts = Counter(
            name
            for name in self.run["daemons"]
            for _, cause in self.list_daemon_views(name, scenario)
            if cause == "suspended"
        )
        reformation_count = scenario.get("reformation_count", math.inf)
        self.check(
            "pause_containment",
            suspension_counts <= Counter(scenario["targets"]) and reformation_count <= 2,
            lambda: (
                f"the pause of {scenario['targets']} causes {suspension_counts=} and {reformation_count=}, "
                f"{self.format_time(scenario['start_us'])}"
            ),
        )

    def check_fault_views(self, name, scenario, fault, duration_us):
        views = self.list_daemon_views(name, scenario)
        first_times_us = {cause: time_us - fault["applied_us"] for time_us, cause in reversed(views)}
        deadlines_us = {}
        if fault["kind"] == "terminate":
            deadlines_us["daemon_stopped"] = math.inf
        elif duration_us > MAX_FAULT_WAIT_US:
            deadlines_us["suspended"] = MAX_FAULT_WAIT_US
            if fault["kind"] != "kill" and fault["end_us"] - fault["start_us"] < REMOVAL_TIMEOUT_US:
                deadlines_us["resumed"] = math.inf
        is_removed = fault["kind"] != "terminate" and duration_us > REMOVAL_TIMEOUT_US + MAX_FAULT_WAIT_US
        if fault["kind"] == "kill" or is_removed:
            deadlines_us["daemon_failed"] = REMOVAL_TIMEOUT_US + MAX_FAULT_WAIT_US
        if {*scenario["targets"], *self.list_blocked_daemons(scenario)} >= set(self.run["daemons"]):
            # No client can receive a view during the fault.
            deadlines_us = {
                cause: max(deadline_us, duration_us + MAX_FAULT_WAIT_US) for cause, deadline_us in deadlines_us.items()
            }
        for cause, deadline_us in deadlines_us.items():
            if cause in first_times_us and (cause == "suspended" or duration_us > REMOVAL_TIMEOUT_US):
                self.measurements[f"view_delay/{cause}"].append(first_times_us[cause])
            self.check(
                "fault_views",
                cause in first_times_us and first_times_us[cause] <= deadline_us,
                lambda: (
                    f"{name} has views {first_times_us} us after {scenario['kind']}, expected {cause} within "
                    f"{deadline_us} us of {self.format_time(fault['applied_us'])}"
                ),
            )

    def can_have_tail(self, connection, fault):
        """Returns whether the connection lacks a safe message to its targets that was in flight at the fault."""
        received_requests = {self.requests.get(event) for event in connection.events}
        return any(
            request.result == "ok"
            and request.content.startswith("safe")
            and abs(request.start_us - fault["applied_us"]) <= MAX_HEALTHY_DELIVERY_US
            and request not in received_requests
            and is_addressed(self.get_last_targets(connection), request.groups)
            for _, request in self.sends.values()
        )

    def check_notice_times(self, daemons, fault):
        for connection in itertools.chain.from_iterable(self.connections_by_daemon[name] for name in daemons):
            is_open = connection.opened_us < fault["start_us"] and connection.ended_us > fault["applied_us"]
            if not is_open or connection.profile == "slow" or connection.end_reason == "closed":
                continue
            delay_us = connection.ended_us - fault["applied_us"]
            self.measurements[f"notice_delay/{fault['kind']}/{connection.end_reason}"].append(delay_us)
            reason, bound_us = (self.replaced_notices[connection] or connection).end_reason, MAX_NOTICE_DELAY_US
            is_draining = connection.is_replaying_at(fault["applied_us"] + REMOVAL_TIMEOUT_US)
            if delay_us > bound_us and reason == "no_quorum" and (is_draining or self.can_have_tail(connection, fault)):
                bound_us = REMOVAL_TIMEOUT_US + MAX_FAULT_WAIT_US + MAX_TAIL_DELAY_US
            self.check(
                "notice_time",
                reason in TIMEOUT_END_REASONS and delay_us <= bound_us,
                lambda: f"{connection} ended {delay_us} us after {self.format_time(fault['applied_us'])}",
            )
