"""The checks of the receive limit and the send buffer."""

# Checker.check calls its lambda at once, so a loop variable in it has the present value.
# ruff: noqa: B023

import itertools
import math
from bisect import bisect_left, bisect_right

from rules import (
    MAX_PAYLOAD_BYTES,
    REMOVAL_TIMEOUT_US,
    SECOND,
    SEND_BUFFER_BYTES,
    estimate_frame_bytes,
    get_direct_address,
)

MIN_REPORTED_DELAY_US = SECOND // 2
# The daemon excuses the unread events of this time before a delay, whose report can follow its first events.
BURST_WINDOW_US = 1_250_000
EXTRA_LAG_US = 5 * SECOND


class LimitChecks:
    def check_slow_readers(self):
        for connection in self.connections:
            if connection.profile != "slow" or connection.session:
                continue
            limit_bytes, times = connection.receive_limit_bytes, connection.receive_times
            generation = self.generations.get(connection)
            for start_us, end_us in connection.read_pauses:
                self.check_unread_bytes(connection, start_us, end_us)
            if connection.end_reason == "slow_reader" and connection in self.removal_positions and connection.events:
                send_times = [self.requests[event].start_us for event in connection.events if event in self.requests]
                unread_events = set(connection.events[max(0, bisect_left(times, max(send_times, default=0)) - 1) :])
                bounds = (connection.events[-1].position, self.removal_positions[connection])
                groups = {
                    group for request in connection.requests if request.kind == "join" for group in request.groups
                }
                for group in [*groups, get_direct_address(connection)]:
                    unread_events.update(
                        map(self.orders[generation].get, self.list_positions(generation, group, *bounds))
                    )
                unread_bytes = sum(map(estimate_frame_bytes, unread_events))
                # The message that exceeded the limit is in no history if this connection was its only recipient.
                removal_us = self.first_delivery_us[self.orders[generation][bounds[1]]]
                unread_bytes += sum(
                    request.payload_bytes
                    for request in self.list_unreceived_sends()
                    if connection.opened_us - 2 * REMOVAL_TIMEOUT_US <= request.start_us <= removal_us
                    and not {*groups, get_direct_address(connection)}.isdisjoint(request.groups)
                )
                self.check(
                    "eviction_cause",
                    unread_bytes >= limit_bytes,
                    lambda: (
                        f"{connection} had at most {unread_bytes=} of {limit_bytes=}, {self.format_time(times[-1])}"
                    ),
                )

    def list_unreceived_sends(self):
        if self.unreceived_sends is None:
            requests = itertools.chain.from_iterable(map(self.list_effective_requests, self.connections))
            requests = itertools.chain(requests, *(session.list_accepted_sends() for session in self.history.sessions))
            self.unreceived_sends = [item for item in requests if item.kind == "send" and item not in self.messages]
        return self.unreceived_sends

    def find_probe(self, connection, time_us):
        """Returns the agreed probe that was open on the connection's daemon, whose stream shows that one's progress."""
        for other in self.connections_by_daemon[connection.daemon]:
            is_open = other.profile == "agreed_probe" and other.opened_us <= time_us <= other.ended_us
            if is_open and self.generations.get(other) == self.generations.get(connection):
                return other
        return None

    def check_unread_bytes(self, connection, start_us, time_us):
        """At the end of a pause of its reads, a connection that continues has at most its receive limit unread."""
        probe, limit_bytes = self.find_probe(connection, time_us), connection.receive_limit_bytes
        count = bisect_left(probe.receive_times, time_us) if probe else 0
        position = probe.events[count - 1].position if count else 0
        events = connection.events[bisect_left(connection.receive_times, time_us) :]
        events = [event for event in events if event.position <= position]
        unread_bytes = sum(event.payload_bytes for event in events)
        # A socket adds the kernel's 512 KiB, and the library's buffer of up to one more limit.
        socket_bytes = 0 if connection.library == "rust_shared_memory" else (512 << 10) + limit_bytes
        excess_bytes = unread_bytes - (limit_bytes + MAX_PAYLOAD_BYTES + socket_bytes)
        self.checked_counts["slow_reader"] += 1
        if excess_bytes > 0:
            description = f"{connection}: {unread_bytes=} {limit_bytes=}, {self.format_time(time_us)}"
            if bug_number := self.find_bug_of_excess(probe, events, excess_bytes, start_us, time_us):
                self.report_known_bug(bug_number, "slow_reader", description)
            else:
                self.report("slow_reader", description)

    def find_bug_of_excess(self, probe, events, excess_bytes, start_us, end_us):
        """Returns the open bug that explains `excess_bytes` of the unread `events` of a pause, or None."""
        views = [item for item in zip(probe.events, probe.receive_times, strict=True) if item[1] <= end_us]
        removal_times = [time_us for view, time_us in views if view.cause in ("daemon_stopped", "daemon_failed")]
        change_times = [time_us for view, time_us in views if view.cause in ("suspended", "resumed")] + removal_times
        delayed_bytes = removal_bytes = 0
        for event in filter(self.requests.__contains__, events):
            time_us = probe.receive_times[bisect_left(probe.events, event.position, key=lambda item: item.position)]
            is_late = time_us - self.requests[event].start_us >= MIN_REPORTED_DELAY_US
            if is_late or any(-BURST_WINDOW_US <= time_us - change_us <= SECOND for change_us in change_times):
                delayed_bytes += event.payload_bytes
            elif any(0 <= time_us - removal_us <= EXTRA_LAG_US for removal_us in removal_times):
                removal_bytes += event.payload_bytes
        if excess_bytes <= delayed_bytes:
            return 2151
        if excess_bytes <= delayed_bytes + removal_bytes:
            return 4890
        # The reader has stalled after a read that followed a daemon's change of state.
        return 2903 if any(0 <= start_us - change_us <= EXTRA_LAG_US for change_us in change_times) else None

    def check_backpressure(self):
        """Requests that a paused or isolated daemon accepts stay unordered, so their cost is a lower bound."""
        for fault in self.run["faults"]:
            is_isolation = fault["kind"] == "partition" and fault["direction"] != "inbound"
            if len(fault["daemons"]) != 1 or not (is_isolation or fault["kind"] == "pause"):
                continue
            sends, time_text = [], self.format_time(fault["applied_us"])
            for connection in self.connections_by_daemon[fault["daemons"][0]]:
                requests = [
                    request
                    for request in connection.requests
                    if fault["applied_us"] < request.start_us and request.end_us < fault["reverting_us"]
                    if request.result == "ok" and request.kind == "send" and "denied" not in request.groups
                ]
                cost_bytes = sum(128 + request.payload_bytes for request in requests[:-1])
                is_bounded = cost_bytes < SEND_BUFFER_BYTES // 2
                self.check("backpressure", is_bounded, lambda: f"{connection}: {cost_bytes=} from {time_text}", 0)
                self.checked_counts["backpressure"] += len(requests)
                sends += [(request.start_us, 128 + request.payload_bytes, connection) for request in requests]
            if not is_isolation or fault["reverting_us"] - fault["start_us"] >= REMOVAL_TIMEOUT_US:
                continue
            if self.run["scenarios"][fault["scenario"]]["name"] == "terminate_during_fault":
                continue
            total_bytes, first_excess_us = 0, {}
            for start_us, cost_bytes, connection in sorted(sends, key=lambda send: send[0]):
                # A socket client learns of the full buffer from the answer to its next request.
                is_excess = total_bytes > SEND_BUFFER_BYTES and connection.profile != "slow"
                if is_excess and start_us > first_excess_us.setdefault(connection, start_us) + SECOND:
                    self.report("backpressure", f"{connection} is not refused at {total_bytes=}, from {time_text}")
                total_bytes += cost_bytes

    def check_refusals(self):
        """A refusal needs at least a 32nd of the send buffer in requests that were possibly unordered at that time."""
        for daemon, connections in self.connections_by_daemon.items():
            sessions = [session for session in self.history.sessions if session.name.endswith(f"@{daemon}")]
            connections, changes = connections + sessions, []
            for connection in connections:
                ordered_us = connection.ended_us + 2 * REMOVAL_TIMEOUT_US
                for request in reversed(connection.requests):
                    if event := self.messages.get(request):
                        ordered_us = min(ordered_us, self.first_delivery_us[event])
                    if request.result == "ok":
                        # The daemon learns of a position only after it has caught up.
                        confirmed_us = min(request.flushed_us or math.inf, ordered_us + 2 * REMOVAL_TIMEOUT_US)
                        cost_bytes = 128 + request.payload_bytes + sum(map(len, request.groups))
                        changes += [(request.start_us, cost_bytes), (confirmed_us + SECOND, -cost_bytes)]
            changes.sort()
            totals = [0, *itertools.accumulate(cost_bytes for _, cost_bytes in changes)]
            for connection in connections:
                for request in connection.requests:
                    is_socket_full = connection.library != "rust_shared_memory" and "indow" in request.result.lower()
                    is_reconnecting = request.result.lower() == "refused:reconnecting"
                    if request.result.startswith("refused") and not is_socket_full and not is_reconnecting:
                        unordered_bytes = totals[bisect_right(changes, (request.end_us, math.inf))]
                        self.check(
                            "refusal_cause",
                            unordered_bytes >= SEND_BUFFER_BYTES // 32,
                            lambda: (
                                f"{connection}: {request} with {unordered_bytes=}, {self.format_time(request.start_us)}"
                            ),
                        )
