"""Parser of the recorders' logs. Times are CLOCK_MONOTONIC microseconds.

C start end connection_id name profile library receives_own_messages receive_limit_bytes    A connection opened
X start end error                                           A connect failed
S start end result sequence content                         send; content is service|groups|size|crc32
J start end result group                                    join
L start end result group                                    leave
F start end result                                          flush
M time position sender_id sequence sender_name content      A message was received
V time position generation cause group changed snapshot     A view was received; a member is id:is_suspended:name
R time group reason                                         A join was refused
D time send_index group                                     A send was denied
P start end                                                 The client did not read
E time reason                                               The connection ended, or is "open" at the end of the run
G time generation                                           The generation of the connection
T time -                                                    The tail marker was received

A session is one plain connection that subscribes, or one ReconnectingConnection with `resume` and all its connections.
A prefix is text*shard_index*shard_count. A cursor is generation-position, in decimal, or "now" if there is none.

N time name is_resuming start target_count profile library receives_own_messages receive_limit_bytes    A session began
U start end result prefix is_subscribe                      subscribe or unsubscribe
Y time position sender_id sequence sender_name content      A replayed message was received
B time position is_subscribed prefix                        Subscribed or Unsubscribed was received
O time position is_replaying                                Progress was received
H time reason                                               HistoryUnavailable was received
K time cursor                                               The result of get_last_cursor
Q time first_id end_id                                      These sends have an unknown outcome
W time count                                                Sends were denied
Z time reason                                               The session is "closed", "ended", or "open" at the end
"""

import json
import re
from array import array
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

from election_checks import load_terms

LOG_EVENT_PATTERN = re.compile(r"payload_lost|payload_unavailable|diverged|restored from|request_count")


@dataclass(slots=True, eq=False)
class Event:
    """A message or a view. Receivers that logged identical fields share one instance."""

    position: int
    groups: tuple
    is_view: bool
    sender_id: int = 0
    sequence: int = 0
    sender_name: str = ""
    content: str = ""
    payload_bytes: int = 0
    generation: int = 0
    cause: str = ""
    changed: tuple = ()

    def __str__(self):
        if self.is_view:
            return f"view(position={self.position} {self.cause} {self.groups[0]} {[m[2] for m in self.changed][:4]})"
        return f"message(position={self.position} from {self.sender_name} #{self.sequence} {self.content[:70]})"


@dataclass(slots=True, eq=False)
class Request:
    kind: str
    start_us: int
    end_us: int
    result: str
    received_count: int
    """The number of events that the connection had received before the call."""
    groups: tuple
    sequence: int = 0
    content: str = ""
    payload_bytes: int = 0
    flushed_us: int | None = None
    unknown_range: tuple | None = None
    """The ids of the OutcomeUnknown that lists this send."""

    def __str__(self):
        detail = f"#{self.sequence} {self.content[:70]}" if self.kind == "send" else self.groups[0]
        return f"{self.kind}({detail}, start_us={self.start_us}, {self.result})"


@dataclass(slots=True, eq=False)
class Connection:
    connection_id: int
    name: str
    daemon: str
    profile: str
    library: str
    receives_own_messages: bool
    receive_limit_bytes: int
    connect_start_us: int
    opened_us: int
    ended_us: int = 1 << 62
    end_reason: str = "missing"
    requests: list = field(default_factory=list)
    events: list = field(default_factory=list)
    receive_times: array = field(default_factory=lambda: array("q"))
    snapshots: dict = field(default_factory=dict)
    read_pauses: list = field(default_factory=list)
    denials: list = field(default_factory=list)
    """(time, send_index) of each reported denial."""
    flushes: list = field(default_factory=list)
    """(number of earlier requests, number of earlier denials, result) of each completed flush."""
    generation: int | None = None
    session: "Session | None" = None
    progress_position: int = 0
    """The position of the last Progress."""
    live_us: int = 0
    """The time at which its replay ended."""
    joined_groups: set = field(default_factory=set)
    tail_marker_count: int = 0
    tail: list = field(default_factory=list)
    """The events after the tail marker. They are not in `events`."""

    def is_replaying_at(self, time_us):
        """Returns whether the connection has subscribed from a cursor or the oldest position, and is not live yet."""
        if not self.session or self.live_us <= time_us:
            return False
        has_start = self.session.start or self is not self.session.connections[0]
        return bool(has_start) and any(kind == "call" for kind, _, _ in self.session.items)

    def __str__(self):
        return f"{self.name}[{self.connection_id} {self.profile} {self.library} end={self.end_reason}]"


@dataclass(slots=True, eq=False)
class Session:
    name: str
    is_resuming: bool
    start: tuple | str | None
    """A cursor, "oldest" or None."""
    target_count: int
    """The number of groups and prefixes in the first subscribe. They are the first items of the kind "call"."""
    profile: str
    library: str
    receives_own_messages: bool
    started_us: int
    ended_us: int = 1 << 62
    end_reason: str = "missing"
    connections: list = field(default_factory=list)
    requests: list = field(default_factory=list)
    """The requests of a resuming session. Those of a plain one are in its connection."""
    items: list = field(default_factory=list)
    """(kind, time, value) of each call and event, in program order."""

    def __str__(self):
        return f"{self.name}[{self.profile} {self.library} start={self.start} end={self.end_reason}]"

    def list_accepted_sends(self):
        return [request for request in self.requests if request.kind == "send" and request.result == "ok"]


@dataclass
class History:
    directory: Path
    run: dict
    connections: list
    unexpected_records: list
    sessions: list = field(default_factory=list)
    terms: list = field(default_factory=list)


def parse_cursor(text):
    return {"now": None, "oldest": "oldest"}[text] if "-" not in text else tuple(map(int, text.split("-")))


def parse_prefix(text):
    prefix, shard_index, shard_count = text.split("*")
    return prefix, int(shard_index), int(shard_count)


def parse_session_record(session, connection, record_type, time_us, fields):
    """Appends the record to `session.items`, unless it is a message, a view or a request."""
    if record_type == "U" and fields[1] == "ok":
        session.items.append(("call", time_us, (parse_prefix(fields[2]), fields[3] == "1")))
    elif record_type == "B":
        session.items.append(("subscription", time_us, (int(fields[0]), fields[1] == "1", parse_prefix(fields[2]))))
    elif record_type == "O":
        session.items.append(("progress", time_us, (int(fields[0]), fields[1] == "1")))
        if not connection.tail_marker_count:
            connection.progress_position = max(connection.progress_position, int(fields[0]))
        if fields[1] == "0" and connection.live_us > time_us:
            connection.live_us = time_us
    elif record_type == "H":
        session.items.append(("gap", time_us, fields[0]))
    elif record_type == "K":
        session.items.append(("cursor", time_us, parse_cursor(fields[0])))
    elif record_type == "Q":
        send_ids = (int(fields[0]), int(fields[1]))
        session.items.append(("unknown", time_us, send_ids))
        for request in session.list_accepted_sends()[send_ids[0] : send_ids[1]]:
            request.unknown_range = send_ids
    elif record_type in "DW":
        session.items.append(("denial", time_us, int(fields[0]) if record_type == "W" else 1))
    elif record_type == "F":
        session.items.append(("flush", int(fields[0]), fields[1]))
    elif record_type == "C":
        connection.session, connection.live_us = session, 1 << 62
        session.connections.append(connection)
        session.items.append(("connected", connection.opened_us, connection))
    elif record_type == "E":
        session.items.append(("disconnected", time_us, connection))
    elif record_type == "Z":
        session.ended_us, session.end_reason = time_us, fields[0]


def parse_members(text):
    members = (member.split(":", 2) for member in text.split(",")) if text != "-" else ()
    return tuple((int(identifier), flag == "1", name) for identifier, flag, name in members)


def parse_message(text):
    position, sender_id, sequence, sender_name, content = text.split()
    _, groups, size, _ = content.split("|")
    groups = tuple(groups.split(","))
    return Event(int(position), groups, False, int(sender_id), int(sequence), sender_name, content, int(size))


def parse_view(text):
    position, generation, cause, group, changed = text.split()
    return Event(int(position), (group,), True, generation=int(generation), cause=cause, changed=parse_members(changed))


def parse_log(path, history, events_by_text):
    connection, session, flushed_count = None, None, 0
    with open(path) as log:
        for line in log:
            if not line.endswith("\n"):
                break
            record_type, time_text, text = line.split(" ", 2)
            if record_type in "MVY":
                if record_type == "V":
                    text, _, snapshot = text.rpartition(" ")
                    if snapshot != "-\n":
                        connection.snapshots[int(text.partition(" ")[0])] = parse_members(snapshot.rstrip())
                event = events_by_text.get(text)
                if event is None:
                    event = events_by_text[text] = parse_view(text) if record_type == "V" else parse_message(text)
                if connection.tail_marker_count:
                    connection.tail.append(event)
                    if session:
                        session.items.append(("tail", int(time_text), event))
                    continue
                if event.is_view and session and session.is_resuming and event.cause in ("join", "leave"):
                    own_ids = [member[0] for member in event.changed if member[0] == connection.connection_id]
                    if own_ids and event.cause == "join":
                        connection.joined_groups.add(event.groups[0])
                    elif own_ids and event.groups[0] not in connection.joined_groups:
                        # client-protocol.md, "Leaves": only this connection gets that view.
                        session.items.append(("replayed_leave", int(time_text), event))
                        continue
                connection.events.append(event)
                connection.receive_times.append(int(time_text))
                if session:
                    session.items.append(("replayed" if record_type == "Y" else "event", int(time_text), event))
                continue
            time_us, fields = int(time_text), text.split()
            is_resuming = session is not None and session.is_resuming
            requests = session.requests if is_resuming else connection and connection.requests
            is_unexpected = record_type in "YBOH" and (not session or connection.tail_marker_count)
            if record_type == "R" or "unexpected:" in text or "rejected:name_in_use" in text or is_unexpected:
                history.unexpected_records.append(f"{path.name}: {line.strip()}")
            if record_type in "SJL":
                kind = {"S": "send", "J": "join", "L": "leave"}[record_type]
                received_count = 0 if is_resuming else len(connection.events)
                request = Request(kind, time_us, int(fields[0]), fields[1], received_count, (fields[2],))
                if record_type == "S":
                    _, groups, size, _ = fields[3].split("|")
                    request.groups, request.payload_bytes = tuple(groups.split(",")), int(size)
                    request.sequence, request.content = int(fields[2]), fields[3]
                requests.append(request)
                if session and request.result == "ok":
                    item = (
                        ("send", time_us, request) if kind == "send" else ("call", time_us, (fields[2], kind == "join"))
                    )
                    session.items.append(item)
            elif record_type == "D" and not is_resuming:
                connection.denials.append((time_us, int(fields[0])))
            elif record_type == "F" and (fields[1] == "ok" or fields[1].startswith("sends_denied")):
                if not is_resuming:
                    connection.flushes.append((len(requests), len(connection.denials), fields[1]))
                for request in requests[flushed_count:]:
                    request.flushed_us = None if request.unknown_range else int(fields[0])
                flushed_count = len(requests)
            elif record_type == "N":
                name, is_resuming_text, start, target_count, profile, library, receives_own, _ = fields
                settings = (parse_cursor(start), int(target_count), profile, library, receives_own == "1", time_us)
                session, flushed_count = Session(name, is_resuming_text == "1", *settings), 0
                history.sessions.append(session)
            elif record_type == "C":
                opened_us, identifier, name, profile, library, receives_own, limit_bytes = fields
                settings = (profile, library, receives_own == "1", int(limit_bytes), time_us, int(opened_us))
                connection = Connection(int(identifier), name, name.partition("@")[2], *settings)
                flushed_count = flushed_count if is_resuming else 0
                history.connections.append(connection)
            elif record_type == "G":
                connection.generation = int(fields[0]) or None
            elif record_type == "T":
                connection.tail_marker_count += 1
            elif record_type == "P" and not is_resuming:
                connection.read_pauses.append((time_us, int(fields[0])))
            elif record_type == "E":
                connection.ended_us, connection.end_reason = time_us, fields[0]
            if session:
                parse_session_record(session, connection, record_type, time_us, fields)


def list_log_events(directory):
    """Returns the daemons' log lines that report a missing payload, a divergence, a restore or a failed stop."""
    lines = ((path.stem, line) for path in sorted(directory.glob("d*.log")) for line in path.read_text().splitlines())
    return [(daemon, line) for daemon, line in lines if LOG_EVENT_PATTERN.search(line)]


def list_payload_suspensions(run):
    """Returns the time and the daemon of each suspension with the reason `payload_unavailable`."""
    pattern = re.compile(r"time=(\S+) .* daemon=(\w+) reason=payload_unavailable")
    matches = filter(None, (pattern.match(line) for _, line in run["log_events"]))
    return [
        (datetime.fromisoformat(match[1]).timestamp() * 1e6 - run["wall_clock_offset_us"], match[2])
        for match in matches
    ]


def load_history(directory):
    history, events_by_text = History(directory, json.loads((directory / "run.json").read_text()), [], []), {}
    history.run["log_events"], history.terms = list_log_events(directory), load_terms(directory)
    history.run["payload_suspensions"] = list_payload_suspensions(history.run)
    for path in sorted((directory / "history").glob("*.log")):
        parse_log(path, history, events_by_text)
    return history
