"""The checks of cursors, replays and prefixes."""

# Checker.check calls its lambda at once, so a loop variable in it has the present value.
# ruff: noqa: B023

import itertools
import math
from bisect import bisect_left, bisect_right
from collections import Counter

from rules import REMOVAL_TIMEOUT_US, SECOND, get_direct_address, is_addressed, is_match

HISTORY_US = 60 * SECOND
# history.md: a replay from the oldest position omits what expires within 2 s. 1 s more covers the time of its search.
OLDEST_MARGIN_US = 3 * SECOND
# Half of history_bytes. Below that, no replica's memory limit explains an expiry.
HISTORY_BYTES = 256 << 20
# client-protocol.md: with more targets, a view or a live message can precede the end of the replay.
MAX_ATOMIC_TARGET_COUNT = 1024
# "About every 3 s" is checked as at most 6 s.
MAX_PROGRESS_INTERVAL_US = 6 * SECOND


class SessionState:
    """What one session is due, according to its calls and to the events that it has received."""

    def __init__(self, session):
        self.cursor = session.start if isinstance(session.start, tuple) else None
        self.connection, self.generation = None, self.cursor and self.cursor[0]
        self.due_targets = {}
        """For each target, the position after which its messages are due. They outlast a connection."""
        self.live_targets = set()
        """The targets of the present connection's views and Subscribed events."""
        self.joined_targets = set()
        """The targets whose last call is a join."""
        self.requested_targets = set()
        """Those, and the ones whose last leave has no view yet."""
        self.unanswered_joins = Counter()
        self.intervals = []
        """(generation, target, after, through) of the targets that have ended."""
        self.gaps = []
        """(generation, after, through) of each reported gap."""
        self.last_positions = {}
        self.phase, self.has_reported_gap = "new", False
        self.progress_us, self.last_kind, self.tail_cursor = None, None, None
        self.unanswered_leaves = Counter()
        self.gap_cursor = None
        self.rejoining_targets = set()
        """The targets of earlier connections, whose next join answers no call."""

    def is_live_event_allowed(self):
        return self.phase == "live" or (self.phase != "new" and len(self.requested_targets) > MAX_ATOMIC_TARGET_COUNT)

    def answer_join(self, target):
        if target in self.rejoining_targets:
            self.rejoining_targets.remove(target)
        else:
            self.unanswered_joins[target] = max(0, self.unanswered_joins[target] - 1)

    def end_targets(self, targets, position):
        for target in list(targets):
            if target in self.due_targets:
                self.intervals.append((self.generation, target, self.due_targets.pop(target), position))


class SessionChecks:
    def check_requests(self):
        for generation, group in self.group_positions:
            self.generation_groups[generation].append(group)
        self.index_sent_bytes()
        self.states = {session: self.check_session(session) for session in self.history.sessions}
        super().check_requests()
        for session in self.history.sessions:
            if session.is_resuming:
                self.check_resends(session)
                self.check_unknown_outcomes(session)
                self.check_session_denials(session)

    def index_sent_bytes(self):
        sends = sorted(
            (item.start_us, item.payload_bytes + 128) for _, item in self.sends.values() if item.result == "ok"
        )
        self.send_times = [time_us for time_us, _ in sends]
        self.sent_bytes = [0, *itertools.accumulate(size for _, size in sends)]
        self.message_positions = {
            generation: sorted(position for position, event in order.items() if event in self.requests)
            for generation, order in self.orders.items()
        }

    def list_message_positions(self, generation, target, after, through):
        if (generation, target) not in self.target_positions:
            groups = [target] if isinstance(target, str) else self.generation_groups[generation]
            lists = [self.group_positions.get((generation, group), ()) for group in groups if is_match(target, group)]
            order = self.orders.get(generation, {})
            positions = {position for position in itertools.chain(*lists) if not order[position].is_view}
            self.target_positions[generation, target] = sorted(positions)
        positions = self.target_positions[generation, target]
        return positions[bisect_right(positions, after) : bisect_right(positions, through)]

    def find_member(self, connection, request, generation, lower_position, upper_position):
        """A subscription covers positions as a membership does, also in a replay."""
        if connection in self.states:
            members = itertools.chain(*(self.memberships.get((generation, group), ()) for group in request.groups))
            members = (member for first, last, member in members if first <= lower_position and last >= upper_position)
            member = next(
                (item for item in members if item.session is not connection or item.receives_own_messages), None
            )
        else:
            member = super().find_member(connection, request, generation, lower_position, upper_position)
        for group in request.groups if not member and request.kind == "send" else ():
            if (generation, group) not in self.subscriptions_by_group:
                keys = [key for key in self.subscriptions if key[0] == generation and is_match(key[1], group)]
                self.subscriptions_by_group[generation, group] = [
                    item for key in keys for item in self.subscriptions[key]
                ]
            for after, through, session in self.subscriptions_by_group[generation, group]:
                is_excluded = session.name == connection.name and not session.receives_own_messages
                if after <= lower_position and through >= upper_position and not is_excluded:
                    return session
        return member

    def check_session(self, session):
        state, received_events, own_sends = SessionState(session), set(), []
        initial_targets = [value[0] for kind, _, value in session.items if kind == "call"][: session.target_count]
        if state.cursor:
            state.due_targets = dict.fromkeys(initial_targets, state.cursor[1])
        for kind, time_us, value in session.items:
            if kind in ("event", "replayed"):
                self.advance_cursor(session, state, time_us, value.position, value)
                if value.is_view:
                    self.apply_own_view(session, state, time_us, value)
                else:
                    self.check_session_message(session, state, time_us, value, kind == "replayed")
                    received_events.add(value)
            elif kind == "tail":
                state.tail_cursor = (state.generation, value.position)
            elif kind == "replayed_leave":
                self.check("replay_sequence", len(value.changed) == 1, lambda: f"{session}: {value} has other members")
                self.apply_replayed_leave(session, state, time_us, value.groups[0], value.position)
            elif kind == "progress":
                self.apply_progress(session, state, time_us, *value, initial_targets)
            elif kind == "subscription":
                self.apply_subscription(session, state, time_us, *value)
            elif kind == "gap":
                self.check_gap_reason(session, state, time_us, value)
                self.check(
                    "replay_sequence",
                    state.phase in ("new", "replaying"),
                    lambda: f"{session}: {value} in {state.phase}",
                )
                state.phase, state.has_reported_gap = "failed", True
                state.gap_cursor = state.tail_cursor or state.cursor
            elif kind == "call":
                target, is_join = value
                state.unanswered_joins[target] += is_join and target not in state.joined_targets
                state.unanswered_leaves[target] += not is_join and target in state.joined_targets
                (state.joined_targets.add if is_join else state.joined_targets.discard)(target)
                state.requested_targets.update([target] * is_join)
            elif kind == "send" and session.is_resuming and is_addressed(state.joined_targets, value.groups):
                own_sends.append(value)
            elif kind == "cursor" and (state.due_targets or value):
                self.check_last_cursor(session, state, time_us, value)
            elif kind == "connected":
                state.rejoining_targets |= state.live_targets
                state.connection, state.phase, state.live_targets, state.progress_us = value, "new", set(), None
            elif kind == "disconnected":
                self.check_connection_end(session, state, time_us, value)
            state.last_kind = kind if kind in ("event", "replayed", "progress") else state.last_kind
        last_position = math.inf if session.end_reason == "open" else state.cursor[1] if state.cursor else 0
        state.last_positions[state.generation] = last_position
        state.end_targets(state.due_targets, last_position)
        self.check_subscription_gaps(session, state, received_events, own_sends)
        if session.end_reason in ("open", "missing"):
            is_connected = session.connections and session.connections[-1].end_reason == "open"
            self.check(
                "session_targets",
                is_connected and state.live_targets == state.joined_targets,
                lambda: (
                    f"{session} ends with other targets: {state.live_targets ^ state.joined_targets}, {is_connected=}"
                ),
            )
        return state

    def check_last_cursor(self, session, state, time_us, cursor):
        expected_cursor = state.tail_cursor or state.cursor
        self.checked_counts["cursor"] += 1
        if cursor == expected_cursor:
            return
        description = f"{session}: get_last_cursor is {cursor}, expected {expected_cursor}, {self.format_time(time_us)}"
        if state.phase == "failed" and cursor == state.gap_cursor and session.library != "python":
            self.report_known_bug(4891, "cursor", description)
        else:
            self.report("cursor", description)

    def enter_generation(self, session, state, time_us):
        generation = self.generations.get(state.connection)
        if generation != state.generation:
            self.check(
                "subscription_no_gaps",
                state.has_reported_gap or not state.due_targets,
                lambda: f"{session} changes its generation without history_unavailable, {self.format_time(time_us)}",
            )
            state.last_positions[state.generation] = state.cursor[1] if state.cursor else 0
            state.end_targets(state.due_targets, state.last_positions[state.generation])
            state.generation = generation

    def get_cursor_position(self, state):
        is_valid = state.cursor and state.cursor[0] == state.generation and state.cursor[1] < 1 << 40
        return state.cursor[1] if is_valid else -1

    def advance_cursor(self, session, state, time_us, position, event=None):
        self.enter_generation(session, state, time_us)
        previous_position = self.get_cursor_position(state)
        self.check(
            "replay_no_overlap" if event else "cursor",
            position > previous_position if event else position >= previous_position,
            lambda: (
                f"{session}: {event or 'Progress'} at {position} follows {state.cursor}, {self.format_time(time_us)}"
            ),
        )
        if state.phase == "failed":
            state.gaps.append((state.generation, previous_position, position))
            state.end_targets(state.due_targets, previous_position)
        state.cursor, state.tail_cursor = (state.generation, position), None

    def check_session_message(self, session, state, time_us, event, is_replayed):
        is_direct = get_direct_address(state.connection) in event.groups
        targets = state.requested_targets if is_replayed else state.live_targets
        is_due = is_direct or is_addressed(targets, event.groups)
        is_due &= session.receives_own_messages or event.sender_name != session.name
        self.check(
            "subscription_integrity",
            is_due,
            lambda: f"{session} with {list(targets)[:8]} received {event}, {is_replayed=}, {self.format_time(time_us)}",
        )
        self.check(
            "replay_sequence",
            state.phase == "replaying" if is_replayed else is_direct or state.is_live_event_allowed(),
            lambda: (
                f"{session} received {event}, {is_replayed=}, in the phase {state.phase}, {self.format_time(time_us)}"
            ),
        )
        self.statistics["messages/replayed"] += is_replayed
        if is_replayed and not is_addressed(state.due_targets, event.groups):
            # The replay includes a join that was unanswered at the reconnection, so its later messages are due.
            targets = [target for target in targets if any(is_match(target, group) for group in event.groups)]
            state.due_targets.update(dict.fromkeys(targets if len(targets) == 1 else (), event.position))

    def apply_change(self, state, target, position, is_join):
        if is_join:
            state.live_targets.add(target)
            state.due_targets.setdefault(target, position)
            state.answer_join(target)
        else:
            state.live_targets.discard(target)
            state.rejoining_targets.discard(target)
            state.unanswered_leaves[target] = max(0, state.unanswered_leaves[target] - 1)
            state.end_targets([target], position)
            if target not in state.joined_targets and not state.unanswered_joins[target]:
                state.requested_targets.discard(target)

    def apply_replayed_leave(self, session, state, time_us, target, position):
        self.statistics[f"replayed_leaves/{state.phase}"] += 1
        description = f"{session}: leave of {target} at {position} in {state.phase}, {self.format_time(time_us)}"
        self.check("session_targets", state.unanswered_leaves[target], lambda: f"{description}, without a call")
        self.check("replay_sequence", state.phase != "live", lambda: description)
        if state.phase == "replaying":
            self.advance_cursor(session, state, time_us, position)
        else:
            # After a gap, no message is due beyond the cursor.
            position = state.cursor[1] if state.cursor else 0
        self.apply_change(state, target, position, False)

    def apply_own_view(self, session, state, time_us, view):
        self.check(
            "replay_sequence",
            state.is_live_event_allowed(),
            lambda: f"{session} received {view} in the phase {state.phase}, {self.format_time(time_us)}",
        )
        if view.cause in ("join", "leave") and any(item[0] == state.connection.connection_id for item in view.changed):
            is_requested = view.groups[0] in state.requested_targets
            self.check("session_targets", is_requested, lambda: f"{session} has {view} without a call")
            self.apply_change(state, view.groups[0], view.position, view.cause == "join")

    def apply_subscription(self, session, state, time_us, position, is_subscribed, prefix):
        self.statistics["subscription_events"] += 1
        is_requested = prefix in state.requested_targets
        self.check("session_targets", is_requested, lambda: f"{session} has {prefix} without a call")
        if not is_subscribed and state.phase != "live":
            self.apply_replayed_leave(session, state, time_us, prefix, position)
        elif state.phase == "failed" or state.phase == "new":
            # The Progress that follows has the same position.
            state.live_targets.add(prefix)
            state.answer_join(prefix)
        else:
            self.apply_change(state, prefix, position, is_subscribed)

    def apply_progress(self, session, state, time_us, position, is_replaying, initial_targets):
        previous_cursor, previous_phase = state.cursor, state.phase
        if is_replaying and previous_phase == "new":
            # The gap of an earlier connection, which has ended before its join, is replayed or reported again.
            state.has_reported_gap = False
        self.advance_cursor(session, state, time_us, position)
        if is_replaying and previous_phase == "new":
            self.statistics["replays"] += 1
            if previous_cursor is None and session.start == "oldest":
                self.check_oldest_position(session, state, time_us, position)
                state.due_targets.update(dict.fromkeys(initial_targets, position))
            elif state.due_targets:
                is_equal = previous_cursor == state.cursor
                self.check(
                    "replay_sequence", is_equal, lambda: f"{session} replays from {position}, not {previous_cursor}"
                )
        elif previous_phase == "new":
            self.check(
                "replay_sequence",
                not state.due_targets and not (previous_cursor is None and session.start == "oldest"),
                lambda: f"{session} has no replay after {previous_cursor} and no gap, {self.format_time(time_us)}",
            )
        is_valid = not is_replaying or previous_phase in ("new", "replaying")
        self.check("replay_sequence", is_valid, lambda: f"{session}: Progress with is_replaying in {previous_phase}")
        for target in state.live_targets:
            state.due_targets.setdefault(target, position)
        state.phase = "replaying" if is_replaying else "live"
        if not is_replaying:
            if previous_phase in ("replaying", "failed"):
                self.check_replay_time(session, state.connection, time_us)
            self.check_progress_interval(session, state, time_us)
            state.has_reported_gap, state.progress_us = False, time_us

    def check_connection_end(self, session, state, time_us, connection):
        # After history_unavailable, nothing is due until the join.
        is_due = self.generations.get(connection) == state.generation and state.phase != "failed"
        self.last_targets[connection] = dict(state.due_targets) if is_due else {}
        self.last_phases[connection] = "live" if state.phase == "new" and not state.due_targets else state.phase
        if state.phase in ("replaying", "failed") or (state.phase == "new" and state.due_targets):
            self.statistics[f"interrupted_replays/{connection.end_reason}"] += 1
            self.check_replay_time(session, connection, time_us)
        elif state.phase == "live":
            self.check_progress_interval(session, state, time_us)
            if connection.end_reason == "daemon_stopped":
                self.check(
                    "progress_time",
                    state.last_kind == "progress",
                    lambda: f"{session} has no Progress before daemon_stopped, {self.format_time(time_us)}",
                )

    def check_subscription_gaps(self, session, state, received_events, own_sends):
        missing_events = {}
        for generation, target, after, through in state.intervals:
            self.subscriptions[generation, target].append((after, through, session))
            positions = self.list_message_positions(generation, target, after, through)
            self.checked_counts["subscription_no_gaps"] += len(positions)
            events = (self.orders[generation][position] for position in positions)
            missing_events.update(
                {event: f"{target} after {after}" for event in events if event not in received_events}
            )
        for request in own_sends:
            # After join(g); send(m to g), the sender delivers m.
            event = self.messages.get(request)
            generation = self.generations.get(event)
            if not event or event in received_events or event.position > state.last_positions.get(generation, 0):
                continue
            if not any(key == generation and after < event.position <= through for key, after, through in state.gaps):
                missing_events.setdefault(event, "a join before the send")
        events = [
            event for event in missing_events if session.receives_own_messages or event.sender_name != session.name
        ]
        if events:
            event = min(events, key=self.first_delivery_us.get)
            description = (
                f"{session} lacks {len(events)} messages; the first is {event}, due by {missing_events[event]}"
            )
            self.report("subscription_no_gaps", f"{description}, {self.format_time(self.first_delivery_us[event])}")

    def list_fault_ends(self, start_us, end_us):
        scenarios = self.run["scenarios"]
        return [item["end_us"] for item in scenarios if item["start_us"] <= end_us and item["recovered_us"] >= start_us]

    def check_replay_time(self, session, connection, time_us):
        if session.profile == "slow":
            return
        self.measurements["replay_duration"].append(time_us - connection.opened_us)
        faults = [item for item in self.run["faults"] if item["start_us"] <= time_us and item["kind"] != "reload"]
        origin_us = max([connection.opened_us, *(fault["end_us"] for fault in faults)])
        self.check(
            "replay_time",
            time_us - origin_us <= 2 * REMOVAL_TIMEOUT_US,
            lambda: f"{connection} replays for {time_us - origin_us} us without a fault, {self.format_time(time_us)}",
        )

    def check_progress_interval(self, session, state, time_us):
        if state.progress_us is None or session.profile == "slow":
            return
        is_disturbed = False
        if time_us - state.progress_us > MAX_PROGRESS_INTERVAL_US:
            for index, scenario in enumerate(self.run["scenarios"]):
                if scenario["start_us"] <= time_us and scenario["recovered_us"] >= state.progress_us:
                    daemons = [
                        name for fault in self.run["faults"] if fault["scenario"] == index for name in fault["daemons"]
                    ]
                    is_disturbed |= state.connection.daemon in daemons + scenario["may_disconnect"]
                    is_disturbed |= state.connection.daemon in self.list_blocked_daemons(scenario)
                    is_disturbed |= not scenario.get("is_tolerated", len(set(daemons)) < self.commit_copies)
        self.check(
            "progress_time",
            time_us - state.progress_us <= MAX_PROGRESS_INTERVAL_US or is_disturbed,
            lambda: f"{session} has no Progress for {time_us - state.progress_us} us until {self.format_time(time_us)}",
        )

    def describe_history(self, event, time_us):
        """Returns the age of a message, the bytes sent since, and the numbers of daemons killed and stopped since."""
        sent_us = self.requests[event].start_us
        byte_count = (
            self.sent_bytes[bisect_right(self.send_times, time_us)]
            - self.sent_bytes[bisect_left(self.send_times, sent_us)]
        )
        killed_count, stopped_count = (
            len({record["daemon"] for record in self.run["processes"] if sent_us <= (record[key] or 0) <= time_us})
            for key in ("killed_us", "terminated_us")
        )
        return time_us - sent_us, byte_count, killed_count, stopped_count

    def count_failed_daemons(self, generation, start_us, end_us):
        """Returns the number of daemons that were removed as failed, which discards their history as a crash does."""
        views = map(self.orders[generation].get, self.group_positions.get((generation, "$daemons"), ()))
        views = (
            view
            for view in views
            if view.cause == "daemon_failed" and start_us <= self.first_delivery_us[view] <= end_us
        )
        return len({member[2] for view in views for member in view.changed if member[2][0] == "@"})

    def check_gap_reason(self, session, state, time_us, reason):
        self.statistics[f"history_unavailable/{reason}"] += 1
        generation, cursor = self.generations.get(state.connection), state.cursor
        expected_reasons = ["expired", "lost"] if cursor or session.start == "oldest" else []
        if cursor and cursor[0] != generation:
            expected_reasons = ["other_generation"]
        elif cursor and cursor[1] >= 1 << 40:
            expected_reasons = ["future_position"]
        description = f"{session} got {reason} after {cursor} in {generation}, {self.format_time(time_us)}"
        self.check("history_gap_reason", reason in expected_reasons or generation is None, lambda: description)
        if reason not in ("expired", "lost") or reason not in expected_reasons:
            return
        positions = self.message_positions.get(generation, [])
        if cursor:
            positions = positions[bisect_right(positions, cursor[1]) :][:200]
        else:
            order = self.orders[generation]
            positions = [key for key in positions if self.requests[order[key]].start_us > time_us - HISTORY_US]
        # The oldest of the next messages bounds the age of the missing part.
        events = [self.orders[generation][position] for position in positions[:200]]
        event = min(events, key=lambda event: self.requests[event].start_us, default=None)
        age_us, byte_count, killed_count, stopped_count = (
            self.describe_history(event, time_us) if event else (0, 0, 0, 0)
        )
        description += f", with {age_us=} {byte_count=} {killed_count=} {stopped_count=}"
        if reason == "expired":
            self.check("history_retention", age_us >= HISTORY_US or byte_count >= HISTORY_BYTES, lambda: description)
        elif killed_count < self.commit_copies <= self.count_failed_daemons(generation, time_us - age_us, time_us):
            self.report_known_bug(4040, "history_loss", description)
        else:
            self.check("history_loss", killed_count >= self.commit_copies, lambda: description)

    def check_oldest_position(self, session, state, time_us, position):
        """The last message that a replay from the oldest position omits must be about to expire, or can be lost."""
        positions = self.message_positions.get(state.generation, [])
        if index := bisect_right(positions, position):
            event = self.orders[state.generation][positions[index - 1]]
            age_us, byte_count, _, stopped_count = self.describe_history(event, time_us)
            # The replay starts after the last lost message of the history, which can be older than this one.
            kill_times = {(record["daemon"], record["killed_us"] or 0) for record in self.run["processes"]}
            killed_count = len({name for name, killed_us in kill_times if time_us - HISTORY_US <= killed_us <= time_us})
            failed_count = self.count_failed_daemons(state.generation, time_us - HISTORY_US, time_us)
            if age_us < HISTORY_US - OLDEST_MARGIN_US and killed_count < self.commit_copies <= failed_count:
                self.report_known_bug(
                    4040, "history_retention", f"{session} omits {event}, {self.format_time(time_us)}"
                )
                return
            self.check(
                "history_retention",
                age_us >= HISTORY_US - OLDEST_MARGIN_US
                or byte_count >= HISTORY_BYTES
                or killed_count >= self.commit_copies,
                lambda: (
                    f"{session} starts at {position}, and omits {event} without a report, {self.format_time(time_us)}, "
                    f"with {age_us=} {byte_count=} {killed_count=} {stopped_count=}"
                ),
            )
