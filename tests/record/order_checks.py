"""The checks of the order, the views and the gaps."""

# Checker.check calls its lambda at once, so a loop variable in it has the present value.
# ruff: noqa: B023

import itertools
import math
from bisect import bisect_left, bisect_right
from collections import defaultdict

from rules import MAX_PAYLOAD_BYTES, REMOVAL_CAUSES, get_direct_address


class OrderChecks:
    def assign_generations(self):
        generations, first_delivery_us = self.generations, self.first_delivery_us
        for connection in self.connections:
            own_generations = {event.generation for event in connection.events if event.is_view}
            own_generations.update([connection.generation] if connection.generation else ())
            self.check("one_order", len(own_generations) <= 1, lambda: f"{connection} has {own_generations=}", 0)
            if own_generations:
                generations[connection] = min(own_generations)
        for connection in sorted(self.connections, key=lambda connection: connection not in generations):
            if connection not in generations and connection.events:
                # Only direct messages reach a connection without a view, and their senders have a generation.
                senders = [self.connections_by_id.get(event.sender_id) for event in connection.events]
                generations[connection] = next((generations[key] for key in senders if key in generations), -1)
            generation = generations.get(connection)
            for event, time_us in zip(connection.events, connection.receive_times, strict=True):
                if event not in first_delivery_us:
                    first_delivery_us[event], generations[event] = time_us, generation
                    self.index_effect(event, generation)
                elif generations[event] != generation:
                    self.report("one_order", f"{event} is delivered in two generations, one at {connection}")
                elif time_us < first_delivery_us[event]:
                    first_delivery_us[event] = time_us

    def index_effect(self, event, generation):
        if event.is_view and event.cause in ("suspended", "resumed"):
            return
        for identifier in [member[0] for member in event.changed] if event.is_view else [event.sender_id]:
            if connection := self.connections_by_id.get(identifier):
                self.effects[connection].append(event)
                if self.generations.setdefault(connection, generation) != generation:
                    self.report("one_order", f"{connection} has effects in two generations: {event}")

    def check_order(self):
        for event in self.first_delivery_us:
            other = self.orders[self.generations[event]].setdefault(event.position, event)
            if other is not event:
                time_text = self.format_time(self.first_delivery_us[event])
                self.report("one_order", f"one position has two events, {time_text}: {event} and {other}")
        for generation, order in self.orders.items():
            for position in sorted(order):
                for group in order[position].groups:
                    self.group_positions[generation, group].append(position)
        for connection in self.connections:
            self.checked_counts["one_order"] += len(connection.events)
            self.statistics[f"events/{connection.library}"] += len(connection.events)
            for first, second in itertools.pairwise(connection.events):
                if first.position >= second.position:
                    self.report("one_order", f"{connection} received {first} before {second}")
            is_unique = len(set(connection.events)) == len(connection.events)
            self.check("at_most_once", is_unique, lambda: f"{connection} has a duplicate", len(connection.events))
        for effects in self.effects.values():
            effects.sort(key=lambda event: event.position)
        self.statistics["generations"] = len(self.orders)

    def check_messages(self):
        sends = {
            (connection.connection_id, request.sequence): (connection, request)
            for connection in self.connections
            for request in connection.requests
            if request.kind == "send"
        }
        # Any connection of a resuming session can be the sender, including one that the application has not seen.
        for session in self.history.sessions:
            sends.update(
                {(session.name, item.sequence): (session, item) for item in session.requests if item.kind == "send"}
            )
        self.sends = sends
        for event, time_us in self.first_delivery_us.items():
            if event.is_view:
                self.statistics[f"views/{event.cause}"] += 1
                continue
            sender, request = self.find_send(event)
            if not request or (request.content, sender.name) != (event.content, event.sender_name):
                self.report("integrity", f"{event} differs from the request {request}, {self.format_time(time_us)}")
                continue
            if self.messages.setdefault(request, event) is not event:
                self.report("at_most_once", f"{request} is delivered as {event} and {self.messages[request]}")
            self.requests[event] = request
            self.statistics["messages/1_mib"] += event.payload_bytes == MAX_PAYLOAD_BYTES
            self.statistics["messages/multi_group"] += event.payload_bytes >= 4 and len(event.groups) > 1
            self.statistics[f"messages/{event.content.partition('|')[0]}"] += 1
            self.statistics["messages/single_recipient"] += sender.profile == "inbox"
            self.statistics["messages/direct"] += any(group[0] == "@" for group in event.groups)
            if request.received_count:
                cause = sender.events[min(request.received_count, len(sender.events)) - 1]
                is_ordered = cause.position < event.position
                self.check("causality", is_ordered, lambda: f"{sender} sent {event} after it received {cause}")
        for sender, request in sends.values():
            if request.result != "ok":
                is_absent = request not in self.messages
                self.check("refused_not_delivered", is_absent, lambda: f"{sender}: {request} was delivered")

    def find_send(self, event):
        """Returns the connection or resuming session that has sent the message, and its request."""
        send = self.sends.get((event.sender_id, event.sequence))
        return send or self.sends.get((event.sender_name, event.sequence), (None, None))

    def check_streams(self):
        """Replays each connection's views, and compares the resulting member sets between connections."""
        member_sets, self.final_members, self.last_join_positions = {}, {}, {}
        for connection in self.connections:
            generation, own_id = self.generations.get(connection), connection.connection_id
            members, join_positions = {}, {get_direct_address(connection): 0}
            addresses = join_positions.keys()
            for event in connection.events:
                if not event.is_view:
                    is_excluded = event.sender_id == own_id and not connection.receives_own_messages
                    # check_session verifies what is due to a subscriber.
                    if is_excluded or (addresses.isdisjoint(event.groups) and not connection.session):
                        self.report("integrity", f"{connection} received {event}, which is not due to it")
                    continue
                group = event.groups[0]
                if not self.apply_view(connection, event, members):
                    continue
                join_positions.setdefault(group, event.position)
                # A snapshot lists the members in join order, so the order must be equal too.
                member_set = tuple(members[group].values())
                expected_hash, other = member_sets.setdefault(event, (hash(member_set), connection))
                is_equal = expected_hash == hash(member_set)
                self.check("view_agreement", is_equal, lambda: f"{connection} and {other} differ after {event}")
                if group == "$daemons" and event.position not in self.daemon_states[generation]:
                    names = {name[1:] for _, is_suspended, name in member_set if name[0] == "@" and not is_suspended}
                    self.daemon_states[generation][event.position] = names
                if own_id not in members[group]:
                    self.memberships[generation, group].append((join_positions.pop(group), event.position, connection))
                    del members[group]
            self.checked_counts["integrity"] += len(connection.events)
            self.last_join_positions[connection] = join_positions
            for group, join_position in join_positions.items():
                self.memberships[generation, group].append((join_position, self.get_progress(connection), connection))
            if connection.end_reason == "open":
                self.final_members[connection] = members

    def get_last_targets(self, connection):
        """Returns, for each group, prefix and address of an ended connection, the position from which it is due."""
        return {**self.last_join_positions[connection], **self.last_targets.get(connection, {})}

    def get_progress(self, connection):
        """Returns the position up to which the connection must have every event that it is due."""
        if connection.end_reason == "open":
            return math.inf
        return max(connection.events[-1].position if connection.events else 0, connection.progress_position)

    def apply_view(self, connection, view, members_by_group):
        group, snapshot = view.groups[0], connection.snapshots.get(view.position)
        if group not in members_by_group:
            own_id, snapshot = connection.connection_id, snapshot or ()
            is_own_join = view.cause == "join" and any(member[0] == own_id for member in view.changed)
            members = {member[0]: member for member in snapshot}
            if not is_own_join or own_id not in members or len(members) != len(snapshot):
                self.report("view_agreement", f"{connection}: the first event of the group is {view}, not its own join")
                return False
            members_by_group[group] = members
            return True
        members = members_by_group[group]
        if snapshot or not view.changed:
            self.report("view_agreement", f"{connection}: {view} has a snapshot or no changed member")
        for member in view.changed:
            previous = members.get(member[0])
            is_valid = (previous is None) == (view.cause == "join")
            if is_valid and view.cause in ("suspended", "resumed"):
                is_valid = member[1] == (view.cause == "suspended") and previous[1] != member[1]
            if not is_valid:
                time_text = self.format_time(self.first_delivery_us[view])
                self.report("view_agreement", f"{connection}: {view} applies {member} to {previous}, {time_text}")
            if view.cause in REMOVAL_CAUSES:
                members.pop(member[0], None)
            else:
                members[member[0]] = member
        return True

    def list_positions(self, generation, group, first_position, last_position):
        positions = self.group_positions.get((generation, group), [])
        return positions[bisect_left(positions, first_position) : bisect_right(positions, last_position)]

    def check_gaps(self):
        intervals = defaultdict(list)
        for (_, group), memberships in self.memberships.items():
            for first_position, last_position, connection in memberships:
                intervals[connection].append((group, first_position, last_position))
        for connection, connection_intervals in intervals.items():
            generation, due_positions = self.generations.get(connection), set()
            for interval in connection_intervals:
                due_positions.update(self.list_positions(generation, *interval))
            self.checked_counts["no_gaps"] += len(due_positions)
            self.checked_counts["all_or_none"] += len(due_positions) * (connection.end_reason == "open")
            last_position = max(
                connection.events[-1].position if connection.events else 0, connection.progress_position
            )
            for position in sorted(due_positions.difference([event.position for event in connection.events])):
                event = self.orders[generation][position]
                if event.sender_id != connection.connection_id or connection.receives_own_messages:
                    promise = "no_gaps" if position < last_position else "all_or_none"
                    time_text = self.format_time(self.first_delivery_us[event])
                    self.report(promise, f"{connection} lacks {event}, which was first delivered {time_text}")

    def find_process(self, connection):
        records = [record for record in self.run["processes"] if record["daemon"] == connection.daemon]
        records = [record for record in records if record["started_us"] <= connection.opened_us]
        if connection.session and connection.session.is_resuming and connection.profile == "slow":
            # A stalled application receives Connected late, possibly after the next process has started.
            key = {"daemon_lost": "killed_us", "daemon_stopped": "terminated_us"}.get(connection.end_reason)
            times = [connection.session.started_us, *(other.opened_us for other in connection.session.connections)]
            earliest_us = times[connection.session.connections.index(connection)]
            candidates = [item for item in records if key and earliest_us <= (item[key] or 0) <= connection.ended_us]
            records = candidates or records
        return records[-1]

    def is_removal_cause_valid(self, connection, view):
        process, time_us = self.find_process(connection), self.first_delivery_us[view]
        if view.cause == "disconnect":
            # The library closes a silent connection before the recorder can log that.
            is_closed = connection.end_reason == "closed" and connection.ended_us <= time_us
            return is_closed or connection.end_reason == "daemon_silent"
        if view.cause == "slow_reader":
            return connection.end_reason == "slow_reader" or (connection.profile, connection.end_reason) in [
                ("slow", "closed"),
                ("overload", "closed"),
            ]
        if view.cause == "daemon_stopped":
            return (process["terminated_us"] or math.inf) <= time_us and connection.end_reason != "open"
        return connection.end_reason != "open"

    def check_removals(self):
        for connection, effects in self.effects.items():
            removals = [event for event in effects if event.cause in REMOVAL_CAUSES and event.cause != "leave"]
            if not removals:
                continue
            first = removals[0]
            self.removal_positions[connection] = first.position
            time_text = self.format_time(self.first_delivery_us[first])
            removal_set = set(removals)
            later_effects = [event for event in effects if event.position > first.position and event not in removal_set]
            self.check("view_removal", not later_effects, lambda: f"{connection}: {later_effects[0]} follows {first}")
            is_once = len({event.groups for event in removals}) == len(removals)
            self.check("view_removal", is_once, lambda: f"{connection} is removed twice from one group, {time_text}")
            for view in removals:
                is_valid = self.is_removal_cause_valid(connection, view) and view.cause == first.cause
                self.check("view_removal", is_valid, lambda: f"{connection} has the wrong cause: {view}, {time_text}")
                later_events = [event for event in connection.events[-50:] if event.position > view.position]
                later_events = [event for event in later_events if event.groups == view.groups]
                self.check("view_removal", not later_events, lambda: f"{connection} got {later_events[0]} after {view}")
        for connection, members_by_group in self.final_members.items():
            for group, members in members_by_group.items():
                actual = {member for member in members.values() if member[2][0] != "@"}
                expected = {
                    (other.connection_id, False, other.name)
                    for other, other_groups in self.final_members.items()
                    if group in other_groups
                }
                if group == "$daemons":
                    actual.update(member[1:] for member in members.values() if member[2][0] == "@")
                    expected.update((False, f"@{name}") for name in self.run["daemons"])
                difference = actual ^ expected
                self.check("view_removal", not difference, lambda: f"{connection} ends {group} with {difference=}")
