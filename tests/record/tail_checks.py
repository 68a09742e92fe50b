"""The checks of the end of a generation: tails, survivors and `stop --cluster`."""

# Checker.check calls its lambda at once, so a loop variable in it has the present value.
# ruff: noqa: B023

import math
import re
from collections import Counter, defaultdict
from functools import partial

from rules import REMOVAL_TIMEOUT_US, SECOND, is_addressed, is_safe


class TailChecks:
    def check_tails(self):
        self.tail_requests, positions_by_request, requests_by_position = {}, {}, {}
        for connection in self.connections:
            if not connection.tail_marker_count:
                continue
            self.statistics["tails"] += 1
            self.statistics["messages/tail"] += len(connection.tail)
            time_text, generation = self.format_time(connection.ended_us), self.generations.get(connection)
            is_ended = connection.end_reason in ("no_quorum", "closed")
            self.check(
                "tail_format",
                connection.tail_marker_count == 1
                and is_ended
                and (connection.tail or connection.end_reason == "closed"),
                lambda: (
                    f"{connection} has {connection.tail_marker_count} markers, {len(connection.tail)} messages, "
                    f"{time_text}"
                ),
            )
            received_events, targets = set(connection.events[-20_000:]), self.get_last_targets(connection)
            last_position, last_real_position, last_sequences = self.get_progress(connection), 0, {}
            requests = self.tail_requests[connection] = set()
            for event in connection.tail:
                sender, request = (None, None) if event.is_view else self.find_send(event)
                is_valid = request and request.content == event.content and request.result == "ok" and is_safe(event)
                is_valid = is_valid and "denied" not in event.groups and is_addressed(targets, event.groups)
                is_valid = is_valid and (connection.receives_own_messages or event.sender_name != connection.name)
                self.check("tail_format", is_valid, lambda: f"{connection} has {event} in its tail, {time_text}")
                if not request:
                    continue
                original = self.messages.get(request)
                is_ordered = event.position > last_position and last_sequences.get(sender, -1) < event.sequence
                is_ordered &= request not in requests and original not in received_events
                is_ordered &= positions_by_request.setdefault(request, event.position) == event.position
                is_ordered &= requests_by_position.setdefault((generation, event.position), request) is request
                if original:
                    is_ordered &= self.generations[original] == generation
                    is_ordered &= original.position > max(last_real_position, self.get_progress(connection))
                    last_real_position = original.position
                self.check(
                    "tail_order", is_ordered, lambda: f"{connection} has {event} ({original}) out of order, {time_text}"
                )
                last_position, last_sequences[sender] = event.position, event.sequence
                requests.add(request)

    def describe_daemon_state(self, generation, daemon, position):
        positions = [key for key in self.daemon_states[generation] if key <= position]
        return (
            "unobserved"
            if not positions
            else "active"
            if daemon in self.daemon_states[generation][max(positions)]
            else "suspended"
        )

    def list_received_requests(self, connections):
        requests = set()
        for connection in connections:
            requests.update(map(self.requests.get, connection.events), self.tail_requests.get(connection, ()))
        return requests

    def check_survivors(self):
        """After crashes have ended a generation, each surviving member has each safe message that any client has."""
        for index, scenario in enumerate(self.run["scenarios"]):
            faults = [fault for fault in self.run["faults"] if fault["scenario"] == index]
            crashed_daemons = {name for fault in faults if fault["kind"] == "kill" for name in fault["daemons"]}
            generation = scenario["generation"]
            if not crashed_daemons or scenario.get("final_generation", generation) == generation:
                continue
            connections = [item for item in self.connections if self.generations.get(item) == generation]
            safe_positions = {request: math.inf for item in connections for request in self.tail_requests.get(item, ())}
            for event in self.orders.get(generation, {}).values():
                if (
                    is_safe(event)
                    and event in self.requests
                    and self.first_delivery_us[event] > scenario["start_us"] - 10 * SECOND
                ):
                    safe_positions[self.requests[event]] = event.position
            senders = connections + [session for session in self.history.sessions if session.is_resuming]
            crash_us = min(fault["applied_us"] for fault in faults if fault["kind"] == "kill")
            # A resuming session's later flushes can be in the next generation.
            later_connections = (item for item in self.connections if item.generation == scenario["final_generation"])
            end_us = min((item.opened_us for item in later_connections), default=math.inf)
            flushed_sends = [
                request
                for sender in senders
                for request in sender.requests
                if request.result == "ok" and is_safe(request) and "denied" not in request.groups
                if scenario["start_us"] <= (request.flushed_us or 0) <= end_us
                if self.generations.get(self.messages.get(request), self.find_generation(None, request.start_us))
                == generation
            ]
            restarts = [
                fault for fault in faults if fault["kind"] == "kill" and fault["end_us"] < crash_us + REMOVAL_TIMEOUT_US
            ]
            survivors = set(self.run["daemons"]) - crashed_daemons | {
                name for fault in restarts for name in fault["daemons"]
            }
            has_majority = 2 * len(survivors.intersection(self.voters)) > len(self.voters)
            due_sends = list(safe_positions)
            if not has_majority:
                # guarantees.md: a minority owes only the messages that a client of its own has received.
                received_requests = self.list_received_requests(
                    item for item in connections if item.daemon not in crashed_daemons
                )
                due_sends = [request for request in safe_positions if request in received_requests]
            due_sends_by_promise = {"safe_all_or_none": due_sends, "flushed_safe": flushed_sends}
            counts = defaultdict(Counter)
            for connection in connections:
                is_survivor = connection.end_reason in ("no_quorum", "daemon_removed")
                if is_survivor and connection.opened_us < crash_us < connection.ended_us:
                    for promise, requests in due_sends_by_promise.items():
                        for request in self.list_missing_sends(connection, promise, requests, safe_positions):
                            state = self.describe_daemon_state(
                                generation, connection.daemon, safe_positions.get(request, math.inf)
                            )
                            is_replaying = self.last_phases.get(connection, "live") != "live"
                            counts[promise, connection.daemon, state, is_replaying][connection] += 1
            for (promise, daemon, state, is_replaying), missing_counts in sorted(counts.items()):
                connection = next(iter(missing_counts))
                other_faults = sorted({fault["kind"] for fault in faults if daemon in fault["daemons"]})
                report = self.report
                if (state == "suspended" and other_faults) or survivors == {daemon}:
                    report = partial(self.report_known_bug, 2902)
                elif (
                    promise == "safe_all_or_none" and not has_majority and all(item.session for item in missing_counts)
                ):
                    report = partial(self.report_known_bug, 4340)
                report(
                    promise,
                    f"{len(missing_counts)} connections of {daemon} lack {missing_counts.total()} safe messages after "
                    f"the crash of {len(crashed_daemons)} daemons, with {state=} {is_replaying=} {other_faults=}; "
                    f"{connection} has a tail of {len(connection.tail)}, {self.format_time(connection.ended_us)}",
                )

    def list_missing_sends(self, connection, promise, requests, safe_positions):
        generation, progress = self.generations[connection], self.get_progress(connection)
        targets, owner = self.get_last_targets(connection), connection.session or connection
        own_requests = set(connection.requests + (connection.session.requests if connection.session else []))
        # A leave without a view can be ordered before the message.
        calls = [
            (item.groups[0], item.kind == "join")
            for item in connection.requests
            if item.kind != "send" and item.result == "ok"
        ]
        calls = (
            [value for kind, time_us, value in owner.items if kind == "call" and time_us <= connection.ended_us]
            if connection.session
            else calls
        )
        for target, is_join in dict(calls).items():
            if not is_join:
                targets.pop(target, None)
        if connection.session and not connection.progress_position:
            progress = max(progress, *targets.values(), 0)
        for request in requests:
            if not is_addressed(targets, request.groups) or (
                request in own_requests and not connection.receives_own_messages
            ):
                continue
            self.checked_counts[promise] += 1
            position = self.messages[request].position if request in self.messages else math.inf
            is_received = request in self.messages or request in safe_positions
            if not is_received:
                # Its position has only bounds, which must be after the join and beyond the connection's progress.
                lower_position = self.get_last_position_before(generation, request.start_us)
                earlier_targets = [target for target, after in targets.items() if after <= lower_position]
                upper_position = self.get_first_position_after(generation, request.flushed_us)
                if upper_position <= progress or not is_addressed(earlier_targets, request.groups):
                    continue
            if position > progress and request not in self.tail_requests.get(connection, ()):
                yield request

    # stop --cluster

    def check_stop_commands(self):
        for scenario in self.run["scenarios"]:
            if stop := scenario.get("stop"):
                self.check_stop_command(scenario, stop)

    def check_stop_command(self, scenario, stop):
        """No fault of these scenarios removes a daemon, so the command succeeds and every client has every message."""
        time_text, generation = self.format_time(stop["start_us"]), scenario["generation"]
        processes = [record for record in self.run["processes"] if record["terminated_us"] == stop["start_us"]]
        exit_codes = {record["daemon"]: record.get("exit_code") for record in processes if record.get("exit_code") != 0}
        evicted_connections = [
            connection
            for connection in self.connections
            if connection.end_reason == "slow_reader" and connection.ended_us >= stop["start_us"]
            if self.find_process(connection) in processes
            if connection.profile == "slow" or connection.generation != generation
        ]
        # operations.md: the command fails if a client gets slow_reader, and names the daemons.
        named_daemons = set(re.findall(r"\bd\d\d\b", stop["output"].partition("got slow_reader")[2]))
        is_eviction = stop["exit_code"] == 1 and set() < named_daemons <= {item.daemon for item in evicted_connections}
        # check_exit_status verifies the status 1 of a daemon that still had clients of an earlier generation.
        for connection in evicted_connections:
            if connection.generation != generation and exit_codes.get(connection.daemon) == 1:
                del exit_codes[connection.daemon]
        is_complete = stop["exit_code"] == 0 or is_eviction
        is_successful = is_complete and not exit_codes and not stop["running_daemons"]
        self.check("stop_command", is_successful, lambda: f"{stop} with {exit_codes=}, {time_text}")
        self.measurements["stop_command_duration"].append(stop["end_us"] - stop["start_us"])
        members = []
        for connection in self.connections if is_complete else ():
            if self.generations.get(connection) != generation or self.find_process(connection) not in processes:
                continue
            if connection.ended_us < stop["start_us"] or connection.end_reason == "closed":
                continue
            if connection.end_reason != "daemon_stopped":
                is_slow_reader = (connection.profile, connection.end_reason) == ("slow", "slow_reader")
                self.check("stop_command", is_slow_reader, lambda: f"{connection} has no daemon_stopped, {time_text}")
                continue
            targets, progress = self.get_last_targets(connection), self.get_progress(connection)
            positions = set()
            for target, after in targets.items():
                positions.update(self.list_message_positions(generation, target, max(after, progress), math.inf))
            events = [self.orders[generation][position] for position in sorted(positions)]
            events = [
                event for event in events if connection.receives_own_messages or event.sender_name != connection.name
            ]
            phase = self.last_phases.get(connection, "live")
            self.check(
                "stop_command",
                not events,
                lambda: (
                    f"{connection} lacks {len(events)} messages in the phase {phase}, from {events[0]}, {time_text}"
                ),
            )
            members += [(connection, targets)] * (phase == "live")
        for sender, request in self.sends.values() if members else ():
            # A resuming send that returns after the stop has waited for the next generation.
            is_candidate = stop["start_us"] - SECOND <= request.start_us and request.end_us <= stop["end_us"]
            if not is_candidate or request.result != "ok" or request in self.messages or "denied" in request.groups:
                continue
            if sender not in self.states and (
                sender.generation != generation or self.find_process(sender) not in processes
            ):
                continue
            lower_position = self.get_last_position_before(generation, request.start_us)
            for connection, targets in members:
                targets = [target for target, after in targets.items() if after <= lower_position]
                if is_addressed(targets, request.groups) and (
                    connection.receives_own_messages or connection.name != sender.name
                ):
                    self.report(
                        "stop_command", f"{sender}: the accepted {request} did not reach {connection}, {time_text}"
                    )
                    break
