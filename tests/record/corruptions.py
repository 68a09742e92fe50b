"""Corruptions of a recorded history. Each must add a violation of its promise, which proves that the check can fail.

A corruption can return a text that the violation must contain. A report of a known bug is no detection.
"""

import dataclasses
import itertools
import math
import multiprocessing
import os
from bisect import bisect_left

from checker import Checker
from history import LOG_EVENT_PATTERN, Event
from rules import SECOND

CORRUPTIONS = {}
original_checker = None


def register_corruption(promise):
    def register_function(function):
        CORRUPTIONS[function.__name__] = (promise, function)
        return function

    return register_function


def find_connection(checker, profile="persistent", end_reason=None):
    connections = [item for item in checker.connections if item.profile == profile and not item.session]
    connections = [item for item in connections if end_reason in (None, item.end_reason)]
    return max(connections, key=lambda connection: len(connection.events))


def list_shared_indexes(checker, connection):
    """Returns the indexes of the events that another connection has too."""
    other_events = {event for other in checker.connections if other is not connection for event in other.events}
    return [index for index, event in enumerate(connection.events) if event in other_events]


def find_event_index(checker, connection, is_view=False):
    """Returns the last index of a shared event that has the given type and is followed by a shared message."""
    events, pairs = connection.events, itertools.pairwise(list_shared_indexes(checker, connection))
    indexes = (first for first, second in pairs if second == first + 1 and not events[second].is_view)
    return max(index for index in indexes if events[index].is_view == is_view)


def find_delivered_request(checker, is_flushed):
    requests = [item for item in find_connection(checker, "agreed_probe", "open").requests if item in checker.messages]
    request = requests[len(requests) // 2]
    request.flushed_us = request.flushed_us if is_flushed else None
    return request


def delete_event(connection, index):
    del connection.events[index], connection.receive_times[index]
    for request in connection.requests:
        request.received_count -= request.received_count > index


def delete_event_everywhere(checker, event):
    for connection in checker.connections:
        if event in connection.events:
            delete_event(connection, connection.events.index(event))


def add_fault(checker, **fields):
    """Adds a fault record for an interval in which the cluster was healthy."""
    end_us = checker.run["scenarios"][0]["start_us"]
    times = {"start_us": end_us - SECOND, "applied_us": end_us - SECOND, "reverting_us": end_us, "end_us": end_us}
    checker.run["faults"].append({"scenario": 0, "daemons": checker.run["daemons"][:3], **times, **fields})


def truncate_events(connection, event_count):
    while len(connection.events) > event_count:
        delete_event(connection, len(connection.events) - 1)


def find_largest_snapshot(checker):
    snapshots = ((item, position) for item in checker.connections if not item.session for position in item.snapshots)
    return max(snapshots, key=lambda snapshot: len(snapshot[0].snapshots[snapshot[1]]))


def swap_events(connection, index):
    connection.events[index : index + 2] = reversed(connection.events[index : index + 2])


@register_corruption("one_order")
def swap_two_messages(checker):
    connection = find_connection(checker)
    swap_events(connection, find_event_index(checker, connection))


@register_corruption("one_order")
def swap_view_and_message(checker):
    connection = find_connection(checker)
    swap_events(connection, find_event_index(checker, connection, is_view=True))


@register_corruption("one_order")
def swap_messages_with_increasing_positions(checker):
    connection = find_connection(checker)
    index = find_event_index(checker, connection)
    first, second = connection.events[index : index + 2]
    connection.events[index] = dataclasses.replace(second, position=first.position)
    connection.events[index + 1] = dataclasses.replace(first, position=second.position)


@register_corruption("no_gaps")
def delete_one_delivery(checker):
    connection = find_connection(checker)
    delete_event(connection, find_event_index(checker, connection))


@register_corruption("no_gaps")
def delete_one_view(checker):
    connection = find_connection(checker)
    delete_event(connection, find_event_index(checker, connection, is_view=True))


@register_corruption("all_or_none")
def delete_last_delivery_of_open_connection(checker):
    connection = find_connection(checker, end_reason="open")
    truncate_events(connection, list_shared_indexes(checker, connection)[-1])


@register_corruption("at_most_once")
def duplicate_delivery(checker):
    connection = find_connection(checker)
    index = find_event_index(checker, connection)
    connection.events.insert(index, connection.events[index])
    connection.receive_times.insert(index, connection.receive_times[index])


@register_corruption("integrity")
def change_checksum(checker):
    checker.messages[find_delivered_request(checker, True)].content += "0"


@register_corruption("integrity")
def deliver_to_non_member(checker):
    connection = find_connection(checker, "safe_probe")
    member = find_connection(checker)
    connection.events.append(member.events[find_event_index(checker, member)])
    connection.receive_times.append(connection.receive_times[-1])


@register_corruption("refused_not_delivered")
def mark_delivered_send_as_refused(checker):
    find_delivered_request(checker, True).result = "refused:SendWindowFull"


@register_corruption("sender_order")
def swap_two_sends(checker):
    requests = find_connection(checker, "agreed_probe").requests
    requests[10], requests[11] = requests[11], requests[10]


@register_corruption("sender_order")
def swap_join_and_send(checker):
    requests = find_connection(checker, "safe_probe").requests
    requests[0], requests[1] = requests[1], requests[0]


@register_corruption("reconnect_order")
def reverse_reconnects(checker):
    name = next(connection.name for connection in checker.connections if connection.profile == "transient")
    first, second = [item for item in checker.connections if item.name == name and checker.effects.get(item)][:2]
    first.opened_us, second.opened_us = second.opened_us, first.opened_us


@register_corruption("causality")
def move_send_after_later_delivery(checker):
    find_connection(checker, "agreed_probe").requests[10].received_count += 50


@register_corruption("accepted_delivered")
def delete_accepted_message_everywhere(checker):
    delete_event_everywhere(checker, checker.messages[find_delivered_request(checker, False)])


@register_corruption("accepted_delivered")
def delete_last_message_of_closed_sender(checker):
    for connection in checker.connections:
        if connection.profile == "transient" and checker.find_ordering_proof(connection):
            for request in connection.requests[-1:]:
                if request in checker.messages:
                    delete_event_everywhere(checker, checker.messages[request])


@register_corruption("flushed_delivered")
def delete_flushed_message_everywhere(checker):
    delete_event_everywhere(checker, checker.messages[find_delivered_request(checker, True)])


@register_corruption("graceful_stop")
def delete_last_message_before_sigterm(checker):
    request = [
        item for item in find_connection(checker, "safe_probe", "daemon_stopped").requests if item.result == "ok"
    ][-1]
    request.flushed_us = None
    delete_event_everywhere(checker, checker.messages[request])


@register_corruption("safe_delivery")
def add_pause_without_suspension(checker):
    add_fault(checker, kind="pause")


@register_corruption("safe_delivery")
def delete_suspensions_of_daemons(checker):
    for event in checker.first_delivery_us:
        if event.cause == "suspended" and event.groups == ("$daemons",):
            event.changed = tuple(member for member in event.changed if member[2][0] != "@")


@register_corruption("view_agreement")
def delete_member_from_snapshot(checker):
    connection, position = find_largest_snapshot(checker)
    members = connection.snapshots[position]
    other = next(member for member in members if member[0] != connection.connection_id)
    connection.snapshots[position] = tuple(member for member in members if member != other)


@register_corruption("view_removal")
def delete_last_removal_view_everywhere(checker):
    events = find_connection(checker, "agreed_probe", "open").events
    causes = ("daemon_stopped", "daemon_failed")
    views = [event for event in events if event.cause in causes and any(item[2][0] != "@" for item in event.changed)]
    delete_event_everywhere(checker, views[-1])


@register_corruption("view_removal")
def change_removal_cause(checker):
    next(event for event in checker.first_delivery_us if event.cause == "disconnect").cause = "slow_reader"


@register_corruption("one_component")
def add_partition_with_ordering_on_both_sides(checker):
    add_fault(checker, kind="partition", direction="both", directions=[])


@register_corruption("notices")
def replace_end_with_daemon_lost(checker):
    find_connection(checker, end_reason="open").end_reason = "daemon_lost"


@register_corruption("no_disconnect_under_timeout")
def replace_end_with_no_quorum(checker):
    find_connection(checker, end_reason="open").end_reason = "no_quorum"


@register_corruption("no_disconnect_under_timeout")
def delay_notice_of_lost_generation(checker):
    connection, crash = find_survivor(checker, "agreed_probe"), find_scenario(checker, "ring_crash")
    for scenario in checker.run["scenarios"]:
        scenario["may_disconnect"] = scenario["may_disconnect"] if scenario is crash else []
    connection.ended_us = crash["recovered_us"] + 7 * SECOND
    return str(connection)


@register_corruption("eviction_cause")
def evict_reader_below_limit(checker):
    connection = next(item for item in checker.removal_positions if item.profile == "agreed_probe" and item.events)
    connection.profile, connection.end_reason = "slow", "slow_reader"
    return str(connection)


def stall_reader(checker, has_suspension):
    """A reader stalls for 2 s before the first fault, and about 10 MiB arrive without a delay in the last 0.5 s."""
    end_us = checker.run["scenarios"][0]["start_us"]
    connection = min(
        (item for item in checker.connections if item.profile == "safe_probe"), key=lambda item: item.opened_us
    )
    probe = checker.find_probe(connection, end_us)
    for event in [item for item in probe.events if item.cause in ("suspended", "resumed")]:
        delete_event(probe, probe.events.index(event))
    if has_suspension:
        index = bisect_left(probe.receive_times, end_us - 2 * SECOND + 1)
        probe.events[index] = Event(
            probe.events[index].position, ("$daemons",), True, generation=probe.generation, cause="suspended"
        )
    for index in range(*(bisect_left(connection.receive_times, value) for value in (end_us - SECOND // 2, end_us))):
        connection.events[index].payload_bytes, connection.receive_times[index] = 1 << 20, end_us
        checker.requests[connection.events[index]].start_us = end_us
    connection.profile, connection.receive_limit_bytes = "slow", 1 << 17
    connection.read_pauses.append((end_us - 2 * SECOND, end_us))
    return str(connection)


@register_corruption("slow_reader")
def keep_stalled_reader_above_limit(checker):
    return stall_reader(checker, False)


@register_corruption("slow_reader")
def keep_stalled_reader_above_limit_after_suspension(checker):
    return stall_reader(checker, True)


@register_corruption("backpressure")
def enlarge_sends_during_faults(checker):
    for connection in checker.connections:
        for request in connection.requests:
            request.payload_bytes += 1 << 20


@register_corruption("fault_views")
def change_target_of_faults(checker):
    for scenario in checker.run["scenarios"]:
        if scenario.get("is_tolerated"):
            scenario["targets"] = [next(name for name in checker.run["daemons"] if name not in scenario["targets"])]


@register_corruption("notice_time")
def extend_faults_without_notice(checker):
    for fault in checker.run["faults"]:
        fault["reverting_us"] += 15 * SECOND


def delay_probe_deliveries(checker, delay_us):
    for connection in checker.connections:
        if connection.profile == "safe_probe":
            for index in range(len(connection.receive_times)):
                connection.receive_times[index] += delay_us


@register_corruption("fault_wait")
def delay_probes_by_2_seconds(checker):
    delay_probe_deliveries(checker, 2 * SECOND)


@register_corruption("recovery_time")
def delay_probes_by_21_seconds(checker):
    delay_probe_deliveries(checker, 21 * SECOND)


@register_corruption("host_list_reload")
def add_refused_reload(checker):
    checker.run["scenarios"][0]["reload_errors"] = ["d01 is active: refused"]


@register_corruption("daemon_exit")
def add_abort_of_daemon(checker):
    checker.run["processes"][0].update(exit_code=-6, exited_us=0)


@register_corruption("daemon_exit")
def replace_exit_status_with_1(checker):
    [record for record in checker.run["processes"] if record.get("exit_code") == 0][-1]["exit_code"] = 1


@register_corruption("daemon_exit")
def add_unordered_send_with_exit_status_0(checker):
    connection = find_connection(checker, "safe_probe", "daemon_stopped")
    delete_last_message_before_sigterm(checker)
    connection.end_reason = "no_quorum"


@register_corruption("flushed_delivered")
def delete_flushed_single_recipient_message(checker):
    connection = find_connection(checker, "inbox", "open")
    requests = [item for item in connection.requests if item in checker.messages and item.flushed_us]
    requests = [item for item in requests if item.groups[0].startswith("inbox/")]
    delete_event_everywhere(checker, checker.messages[requests[-1]])


@register_corruption("delivery_time")
def delay_probes_by_40_seconds(checker):
    delay_probe_deliveries(checker, 40 * SECOND)


def add_removal_to_log(checker, reason):
    """Copies a real log line of a removal, which has the daemon's spelling of reasons."""
    line = next(
        line
        for line in (checker.history.directory / "d01.log").read_text().splitlines()
        if line.endswith(("reason=restart", "reason=graceful_stop"))
    )
    line = line.rpartition("=")[0] + f"={reason}"
    checker.run["log_events"] += [("d01", line)] if LOG_EVENT_PATTERN.search(line) else []


@register_corruption("payload_loss")
def add_payload_lost_removal(checker):
    add_removal_to_log(checker, "payload_lost")


@register_corruption("divergence")
def add_diverged_removal(checker):
    add_removal_to_log(checker, "diverged")


@register_corruption("denials")
def mark_delivered_send_as_denied(checker):
    find_delivered_request(checker, True).groups += ("denied",)


@register_corruption("denials")
def delete_denial(checker):
    next(item for item in checker.connections if item.denials and item.end_reason == "open").denials.pop()


@register_corruption("denials")
def hide_denial_from_flush(checker):
    connection = next(item for item in checker.connections if item.denials and item.flushes)
    connection.flushes.append((len(connection.requests), 0, "ok"))
    del connection.flushes[:-1]


@register_corruption("refusal_cause")
def refuse_first_send(checker):
    connections = [item for item in checker.connections if item.library == "rust_shared_memory" and item.requests]
    min(connections, key=lambda connection: connection.opened_us).requests[0].result = "refused:DaemonBufferFull"


@register_corruption("pause_containment")
def add_reformations_to_pause(checker):
    find_scenario(checker, "single_long_pause")["reformation_count"] = 3


@register_corruption("view_agreement")
def reverse_snapshot(checker):
    connection, position = find_largest_snapshot(checker)
    connection.snapshots[position] = connection.snapshots[position][::-1]


@register_corruption("cluster_stop")
def delete_last_deliveries_before_cluster_stop(checker):
    scenario = find_scenario(checker, "terminate_all")
    for record in checker.run["processes"]:
        if scenario["start_us"] <= (record["terminated_us"] or 0) <= scenario["end_us"]:
            record["terminated_us"] = scenario["start_us"]
    for connection in checker.connections:
        if connection.profile == "persistent" and scenario["start_us"] < connection.ended_us < scenario["end_us"]:
            truncate_events(connection, len(connection.events) * 3 // 4)


# Sessions, tails and stop --cluster


def list_items(checker, kind, condition=lambda session, index: True):
    """Returns the session and the index of each session's first item of `kind` that satisfies `condition`.

    A corruption changes all of them, because one change can be valid, as for a message that has no other recipient.
    """
    items = []
    for session in checker.history.sessions:
        indexes = (index for index, item in enumerate(session.items) if item[0] == kind and condition(session, index))
        items += [(session, index) for index in itertools.islice(indexes, 1)]
    return items


def delete_item(session, index):
    _, _, event = session.items.pop(index)
    for connection in session.connections:
        if event in connection.events:
            delete_event(connection, connection.events.index(event))


def replace_item(session, index, **fields):
    session.items[index] = tuple(
        {**dict(zip(("kind", "time_us", "value"), session.items[index], strict=True)), **fields}.values()
    )


def is_resumed_replay(session, index):
    """Whether the item follows a reconnection, and the session has had a live message before."""
    if (
        session.profile != "resuming"
        or len(session.connections) < 2
        or session.items[index][1] < session.connections[1].opened_us
    ):
        return False
    return any(kind == "event" and not value.is_view for kind, _, value in session.items[:index])


def is_other_generation(session, index):
    return session.items[index][2] == "other_generation"


def find_resuming_send(checker):
    """Returns an open session and two successive sends. The first is flushed, and a lasting member has received it."""
    for session in checker.history.sessions:
        sends = [request for request in session.list_accepted_sends() if request in checker.messages]
        for first, second in itertools.pairwise(sends if session.end_reason == "open" else ()):
            generation = checker.generations[checker.messages[first]]
            lower_position = checker.get_last_position_before(generation, first.start_us)
            member = checker.find_member(session, first, generation, lower_position, math.inf)
            is_plain_member = member in checker.generations and not member.session
            if first.flushed_us and is_plain_member and checker.generations[checker.messages[second]] == generation:
                return session, first, second
    raise LookupError("no open session has a flushed message to a lasting member")


def find_scenario(checker, name):
    return next(scenario for scenario in checker.run["scenarios"] if scenario["name"] == name)


def find_survivor(checker, profile):
    """Returns a connection that has the notice of the ring's crash."""
    scenario = find_scenario(checker, "ring_crash")
    connections = (item for item in checker.connections if (item.profile, item.end_reason) == (profile, "no_quorum"))
    return next(item for item in connections if item.opened_us < scenario["start_us"] < item.ended_us)


def create_tail(checker):
    """Returns a survivor with a valid tail, which is its last event if the crash has left it none."""
    connection = find_survivor(checker, "safe_probe")
    if not connection.tail:
        connection.tail_marker_count, connection.tail = (
            1,
            [dataclasses.replace(connection.events[-1], position=1 << 52)],
        )
        delete_event(connection, len(connection.events) - 1)
    return connection


@register_corruption("subscription_no_gaps")
def delete_replayed_messages_after_reconnection(checker):
    for session, index in list_items(checker, "replayed", is_resumed_replay):
        while session.items[index][0] == "replayed":
            delete_item(session, index)


@register_corruption("subscription_no_gaps")
def delete_live_message_of_prefix(checker):
    inbox_events = {event for item in checker.connections if item.profile == "inbox" for event in item.events}

    def is_prefix_message(session, index):
        event = session.items[index][2]
        return event in inbox_events and len(event.groups) == 1 and event.groups[0].startswith("inbox/")

    for item in list_items(checker, "event", is_prefix_message):
        delete_item(*item)


@register_corruption("subscription_no_gaps")
def delete_report_of_other_generation(checker):
    for session, index in list_items(checker, "gap", lambda *item: is_other_generation(*item) and item[0].is_resuming):
        del session.items[index]


@register_corruption("subscription_integrity")
def change_shard_of_prefix(checker):
    for session in checker.history.sessions:
        for index, (kind, _, value) in enumerate(session.items):
            if kind == "subscription" and value[2][2] > 1:
                text, shard_index, shard_count = value[2]
                replace_item(session, index, value=(*value[:2], (text, (shard_index + 1) % shard_count, shard_count)))


@register_corruption("replay_no_overlap")
def repeat_last_message_in_replay(checker):
    for session, index in list_items(checker, "replayed", is_resumed_replay):
        events = (value for kind, _, value in reversed(session.items[:index]) if kind == "event" and not value.is_view)
        session.items.insert(index, ("replayed", session.items[index][1], next(events)))


@register_corruption("replay_sequence")
def mark_replayed_message_as_live(checker):
    for item in list_items(checker, "replayed", is_resumed_replay):
        replace_item(*item, kind="event")


@register_corruption("cursor")
def decrease_progress(checker):
    for item in list_items(checker, "progress", lambda session, index: session.items[index - 1][0] == "event"):
        replace_item(*item, value=(1, False))


@register_corruption("cursor")
def advance_last_cursor(checker):
    for session, index in list_items(
        checker, "cursor", lambda session, index: isinstance(session.items[index][2], tuple)
    ):
        replace_item(session, index, value=(session.items[index][2][0], session.items[index][2][1] + 1))


@register_corruption("cursor")
def keep_cursor_of_gap_after_progress(checker):
    for session, index in list_items(checker, "gap", is_other_generation):
        cursors = [value for kind, _, value in session.items[:index] if kind == "cursor"]
        indexes = (later for later in range(index, len(session.items)) if session.items[later][0] == "progress")
        for later in itertools.islice(indexes, 1 if cursors else 0):
            session.items.insert(later + 1, ("cursor", session.items[later][1], cursors[-1]))


@register_corruption("progress_time")
def delete_progress_before_stop(checker):
    for session in checker.history.sessions:
        indexes = [index for index, item in enumerate(session.items) if item[0] == "progress"]
        session.items = [item for index, item in enumerate(session.items) if index not in set(indexes[4:])]


@register_corruption("history_gap_reason")
def replace_gap_reason(checker):
    for item in list_items(checker, "gap", is_other_generation):
        replace_item(*item, value="future_position")


def add_gap_to_replay(checker, reason):
    for session, index in list_items(checker, "replayed", is_resumed_replay):
        session.items.insert(index, ("gap", session.items[index][1], reason))


@register_corruption("history_retention")
def add_early_expiry(checker):
    add_gap_to_replay(checker, "expired")


@register_corruption("history_retention")
def mark_replay_of_recent_cursor_as_oldest(checker):
    def is_recent(session, index):
        is_first = all(item[0] != "gap" for item in session.items[:index]) and isinstance(session.start, tuple)
        return is_first and session.items[index][2] == (session.start[1], True) and session.start[1] > 0

    for session, _ in list_items(checker, "progress", is_recent):
        session.start = "oldest"
    for record in checker.run["processes"]:
        record["killed_us"] = None


@register_corruption("history_loss")
def add_loss_without_crashes(checker):
    add_gap_to_replay(checker, "lost")


@register_corruption("replay_time")
def delay_end_of_replay(checker):
    for session, index in list_items(checker, "replayed"):
        for later_index in range(index, len(session.items)):
            replace_item(session, later_index, time_us=session.items[later_index][1] + 3600 * SECOND)


@register_corruption("session_targets")
def add_join_without_view(checker):
    session = next(item for item in checker.history.sessions if item.end_reason == "open" and item.is_resuming)
    session.items.append(("call", session.ended_us, ("unanswered", True)))


@register_corruption("session_targets")
def add_join_view_without_call(checker):
    for session, index in list_items(checker, "event", is_resumed_replay):
        _, time_us, event = session.items[index]
        members = tuple((connection.connection_id, False, session.name) for connection in session.connections)
        view = Event(event.position - 1, ("unrequested",), True, cause="join", changed=members)
        session.items.insert(index, ("event", time_us, view))
    return "unrequested"


@register_corruption("resend_order")
def swap_two_resuming_sends(checker):
    session, first, second = find_resuming_send(checker)
    first_index, second_index = session.requests.index(first), session.requests.index(second)
    session.requests[first_index], session.requests[second_index] = second, first


@register_corruption("at_most_once")
def deliver_resent_message_twice(checker):
    event = checker.messages[find_resuming_send(checker)[1]]
    connection = next(item for item in checker.connections if event in item.events and not item.session)
    connection.events.append(dataclasses.replace(event, position=1 << 39, sender_id=1))
    connection.receive_times.append(connection.receive_times[-1])


@register_corruption("resend_delivered")
def delete_resuming_send_everywhere(checker):
    event = checker.messages[find_resuming_send(checker)[1]]
    delete_event_everywhere(checker, event)
    for session in checker.history.sessions:
        session.items = [item for item in session.items if item[2] is not event]


@register_corruption("resend_outcome")
def add_unknown_outcome_within_generation(checker):
    session, first, _ = find_resuming_send(checker)
    send_id, first.flushed_us = session.list_accepted_sends().index(first), None
    session.items.append(("unknown", first.end_us, (send_id, send_id + 1)))


@register_corruption("resend_denials")
def delete_denials_of_sessions(checker):
    for session in checker.history.sessions:
        session.items = [
            ("flush", item[1], "ok") if item[0] == "flush" else item for item in session.items if item[0] != "denial"
        ]


@register_corruption("tail_format")
def delete_messages_of_tail(checker):
    create_tail(checker).tail.clear()
    return "0 messages"


@register_corruption("tail_format")
def add_agreed_message_to_tail(checker):
    connection = create_tail(checker)
    event = next(event for event in checker.requests if event.content.startswith("agreed"))
    connection.tail.append(dataclasses.replace(event, position=1 << 53))
    return str(connection.tail[-1])


@register_corruption("tail_order")
def repeat_message_in_tail(checker):
    tail = create_tail(checker).tail
    tail.append(dataclasses.replace(tail[-1], position=tail[-1].position + 1))
    return str(tail[-1])


def delete_last_safe_message_of_survivor(checker):
    """Truncates the stream of a survivor of a ring's crash before a safe message that others have, and returns that."""
    scenario = find_scenario(checker, "ring_crash")
    for connection in checker.connections:
        is_survivor = connection.end_reason == "no_quorum" and connection.generation == scenario["generation"]
        if is_survivor and connection.profile == "inbox" and connection.opened_us < scenario["start_us"] - 2 * SECOND:
            events = [
                event for event in connection.events[-50:] if event.content.startswith("safe") and len(event.groups) > 1
            ]
            for event in reversed(events):
                others = (
                    item for item in checker.connections if item.end_reason == "no_quorum" and item is not connection
                )
                if any(event in other.events[-500:] for other in others):
                    while event in connection.events[-50:]:
                        delete_event(connection, len(connection.events) - 1)
                    return scenario, event
    raise LookupError("no inbox client has survived a ring's crash in the traffic mode safe")


@register_corruption("safe_all_or_none")
def delete_safe_message_of_one_survivor(checker):
    delete_last_safe_message_of_survivor(checker)


@register_corruption("safe_all_or_none")
def delete_safe_message_of_one_survivor_in_minority(checker):
    checker.run["voters"] = checker.run["voters"] + [f"absent{index}" for index in range(100)]
    delete_last_safe_message_of_survivor(checker)


@register_corruption("flushed_safe")
def delete_flushed_safe_message_of_survivor(checker):
    scenario, event = delete_last_safe_message_of_survivor(checker)
    checker.requests[event].flushed_us = max(scenario["start_us"], checker.first_delivery_us[event])


@register_corruption("stop_command")
def delete_last_deliveries_before_stop_command(checker):
    stop = next(item["stop"] for item in checker.run["scenarios"] if "stop" in item)
    for connection in checker.connections:
        if connection.profile == "persistent" and stop["start_us"] < connection.ended_us < stop["end_us"] + SECOND:
            truncate_events(connection, len(connection.events) * 3 // 4)


@register_corruption("stop_command")
def delete_last_send_before_stop_command(checker):
    stop = find_scenario(checker, "stop_cluster")["stop"]
    requests = (request for item in checker.connections if item.profile == "safe_probe" for request in item.requests)
    requests = [request for request in requests if request in checker.messages and request.end_us < stop["start_us"]]
    request = max(requests, key=lambda item: item.start_us)
    delete_event_everywhere(checker, checker.messages[request])
    return str(request)


@register_corruption("stop_command")
def fail_stop_command(checker):
    next(item["stop"] for item in checker.run["scenarios"] if "stop" in item)["exit_code"] = 1


@register_corruption("stop_command")
def report_eviction_on_daemon_without_slow_reader(checker):
    daemons = set(checker.run["daemons"]) - {
        item.daemon for item in checker.connections if item.end_reason == "slow_reader"
    }
    output = f"clients of these daemons got slow_reader before their last events: {min(daemons, default='d99')}"
    find_scenario(checker, "stop_cluster")["stop"].update(exit_code=1, output=output)


@register_corruption("stop_command")
def delete_last_deliveries_beside_eviction(checker):
    stop = find_scenario(checker, "stop_cluster")["stop"]
    readers = (item for item in checker.connections if item.profile == "slow" and item.opened_us < stop["start_us"])
    reader = max(readers, key=lambda connection: connection.opened_us)
    reader.end_reason, reader.ended_us = "slow_reader", max(reader.ended_us, stop["end_us"])
    stop.update(exit_code=1, output=f"clients of these daemons got slow_reader: {reader.daemon}")
    delete_last_deliveries_before_stop_command(checker)
    return " lacks "


def abandon_replay(connection):
    connection.end_reason, connection.live_us = "slow_reader", 1 << 62
    connection.session.start = connection.session.start or "oldest"
    return str(connection)


@register_corruption("notices")
def evict_live_subscriber_at_ring_loss(checker):
    connections = (
        item for item in checker.connections if item.profile == "resuming" and item.end_reason == "no_quorum"
    )
    connection = next(item for item in connections if item.live_us < item.ended_us)
    connection.end_reason = "slow_reader"
    return str(connection)


@register_corruption("notices")
def abandon_replay_without_fault(checker):
    return abandon_replay(
        next(item for item in checker.connections if (item.profile, item.end_reason) == ("resuming", "open"))
    )


@register_corruption("notices")
def abandon_ordered_replay_with_surviving_history(checker):
    scenario = find_scenario(checker, "ring_crash")
    for fault in checker.run["faults"]:
        fault["daemons"] = (
            fault["daemons"][:1] if checker.find_scenario(fault["start_us"]) is scenario else fault["daemons"]
        )
    connections = (
        item for item in checker.connections if item.profile == "resuming" and item.end_reason == "no_quorum"
    )
    return abandon_replay(next(item for item in connections if item.joined_groups))


def delay_notice(checker, profile, delay_us):
    """Makes the ring's crash a lasting loss of the majority, with one survivor's notice after `delay_us`."""
    scenario, connection = find_scenario(checker, "ring_crash"), find_survivor(checker, profile)
    fault = next(fault for fault in checker.run["faults"] if checker.find_scenario(fault["start_us"]) is scenario)
    scenario["targets"] = [name for name in checker.run["daemons"] if name != connection.daemon]
    fault["reverting_us"], connection.ended_us = fault["applied_us"] + 30 * SECOND, fault["applied_us"] + delay_us
    return str(connection)


@register_corruption("notice_time")
def delay_notice_without_safe_message(checker):
    return delay_notice(checker, "agreed_probe", 14 * SECOND)


@register_corruption("notice_time")
def delay_notice_beyond_tail(checker):
    return delay_notice(checker, "safe_probe", 18 * SECOND)


@register_corruption("fault_wait")
def suspend_for_payload_beside_one_absent_holder(checker):
    time_us = find_scenario(checker, "single_long_pause")["end_us"]
    checker.run["payload_suspensions"] += [(time_us, name) for name in checker.run["daemons"]]
    delay_probe_deliveries(checker, 2 * SECOND)
    return "with pause on"


@register_corruption("fault_wait")
def delay_probes_beside_absent_holders_without_suspension(checker):
    scenario = find_scenario(checker, "single_long_pause")
    scenario["targets"] += [name for name in checker.run["daemons"] if name not in scenario["targets"]][
        : checker.commit_copies
    ]
    delay_probe_deliveries(checker, 2 * SECOND)
    return "with pause on"


@register_corruption("delivery_time")
def delay_message_behind_stalled_replay(checker):
    scenario = find_scenario(checker, "single_long_pause")
    for connection in (item for item in checker.connections if item.profile == "persistent"):
        for index, event in enumerate(connection.events):
            sender = checker.connections_by_id.get(event.sender_id)
            if sender and sender.session and connection.receive_times[index] > scenario["start_us"]:
                sender.session.start, sender.live_us, sender.ended_us = "oldest", 1 << 62, 1 << 62
                connection.receive_times[index] += 3600 * SECOND
                return str(event)
    raise LookupError("no persistent connection has a message of a session")


def add_replayed_leave(checker, has_call, kind):
    """Inserts the leave of a target before an event of `kind` that follows a reconnection."""
    for session, index in list_items(checker, kind, is_resumed_replay):
        _, time_us, event = session.items[index]
        member = (session.connections[0].connection_id, False, session.name)
        view = Event(event.position - 1, ("left",), True, cause="leave", changed=(member,))
        calls = [("call", time_us, ("left", True)), ("call", time_us, ("left", False))] * has_call
        session.items[index:index] = [*calls, ("replayed_leave", time_us, view)]
    return "leave of left"


@register_corruption("session_targets")
def add_replayed_leave_without_call(checker):
    return add_replayed_leave(checker, False, "replayed")


@register_corruption("replay_sequence")
def add_replayed_leave_after_replay(checker):
    return add_replayed_leave(checker, True, "event")


def find_successive_terms(checker):
    terms = sorted(checker.history.terms, key=lambda term: term.election)
    pairs = itertools.pairwise(terms)
    return next(pair for pair in pairs if len({(term.election, term.generation) for term in pair}) == 1)


@register_corruption("one_leader")
def extend_term_into_next(checker):
    first, second = find_successive_terms(checker)
    first.last_us = second.first_us + 1


@register_corruption("token_order")
def repeat_token(checker):
    first, second = find_successive_terms(checker)
    second.token = first.token


@register_corruption("leader_state")
def add_message_that_successor_lacks(checker):
    first, second = find_successive_terms(checker)
    first.end_position = second.start_position + 1


@register_corruption("election_time")
def delete_last_terms(checker):
    end_us = checker.run["scenarios"][-1]["recovered_us"]
    checker.history.terms = [term for term in checker.history.terms if term.last_us < end_us]


@register_corruption("election_time")
def delete_all_terms(checker):
    checker.history.terms = []


def evaluate_corruption(name):
    """Runs in a forked process, so the corruption changes only that process's copy of the history."""
    promise, corrupt_history = CORRUPTIONS[name]
    try:
        expected_text = corrupt_history(original_checker) or ""
    except (LookupError, StopIteration, ValueError) as error:
        return name, promise, False, f"the history has no suitable record: {error!r}"
    violations = Checker(original_checker.history).run_checks().violations
    added = sorted(set(violations.get(promise, ())) - set(original_checker.violations.get(promise, ())))
    added = [description for description in added if expected_text in description]
    return name, promise, bool(added), added[0] if added else "no new violation"


def evaluate_corruptions(checker):
    global original_checker
    original_checker = checker
    process_count = min(16, len(os.sched_getaffinity(0)))
    with multiprocessing.get_context("fork").Pool(process_count, maxtasksperchild=1) as pool:
        outcomes = pool.map(evaluate_corruption, CORRUPTIONS, chunksize=1)
        # Otherwise the idle workers get SIGTERM, whose inherited handler prints a traceback.
        pool.close()
        pool.join()
    return outcomes
