"""A client process that records every call, result and event of the Python library in the format of history.py."""

import contextlib
import os
import random
import sys
import time
import zlib
from pathlib import Path

import ordercast

MAX_PAYLOAD_BYTES = 1 << 20
ERROR_NAMES = {
    TimeoutError: "timeout",
    ordercast.ReceiveBufferFullError: "receive_buffer_full",
    ordercast.ClosingError: "closing",
    ordercast.DaemonLostError: "daemon_lost",
    ordercast.DaemonSilentError: "daemon_silent",
    ordercast.ConnectError: "connect_error",
    ordercast.OutcomeUnknownError: "outcome_unknown",
    ordercast.SendDeniedError: "sends_denied:1",
}
LIBRARY_ERRORS = (ordercast.OrdercastError, TimeoutError)


def get_time_us():
    return time.monotonic_ns() // 1000


def format_error(error):
    if isinstance(error, ordercast.RefusedError):
        return f"refused:{error.reason.name}"
    if isinstance(error, ordercast.DisconnectedError):
        return error.reason.name.lower()
    if isinstance(error, ordercast.RejectedError):
        return f"rejected:{error.reason.name.lower()}"
    return ERROR_NAMES.get(type(error), f"unexpected:{error!r}".replace(" ", "_"))


def format_members(members):
    return ",".join(f"{member.connection_id}:{member.is_suspended:d}:{member.name}" for member in members) or "-"


def format_content(service, groups, payload):
    return f"{service.name.lower()}|{','.join(groups)}|{len(payload)}|{zlib.crc32(payload)}"


def format_prefix(prefix):
    return f"{prefix.prefix}*{prefix.shard_index}*{prefix.shard_count}"


def format_cursor(cursor):
    return f"{cursor.generation}-{cursor.position}" if isinstance(cursor, ordercast.Cursor) else cursor or "now"


def extract_sequence(message):
    if len(message.payload) >= 4:
        return int.from_bytes(message.payload[:4], "little")
    return next((group[9:] for group in message.groups if group.startswith("sequence/")), -1)


class Recorder:
    def __init__(self, arguments):
        self.socket_path, self.client_name, self.log_path, self.control_directory, self.profile = arguments[:5]
        self.random = random.Random(int(arguments[6]))
        self.send_rate, self.group_count = float(arguments[7]), int(arguments[8])
        self.exit_deadline = time.monotonic() + float(arguments[9])
        self.log = open(self.log_path, "a", buffering=1 << 18)  # noqa: SIM115
        self.connection = None
        self.sequence = 0
        self.joined_groups = set()
        self.generation = None

    def pause_reads(self):
        """Returns the time of the next pause."""
        start_us = get_time_us()
        time.sleep(self.random.uniform(0.1, 6))
        self.log.write(f"P {start_us} {get_time_us()}\n")
        return time.monotonic() + self.random.expovariate(1 / 3)

    def read_phase(self):
        for phase in ("finished", "draining"):
            if os.path.exists(os.path.join(self.control_directory, phase)):
                return phase
        return "running"

    def record_call(self, record_type, suffix, function, *arguments, **options):
        start_us, result = get_time_us(), "ok"
        try:
            function(*arguments, **options)
        except LIBRARY_ERRORS as error:
            result = format_error(error)
            if isinstance(error, ordercast.OutcomeUnknownError):
                self.log.write(f"Q {get_time_us()} {error.unknown_sends.start} {error.unknown_sends.stop}\n")
        self.log.write(f"{record_type} {start_us} {get_time_us()} {result}{suffix}\n")
        return result == "ok"

    def draw_group(self):
        return f"g{int((self.group_count + 1) ** self.random.random()) - 1}"

    def send_random_message(self):
        self.sequence += 1
        sizes = [MAX_PAYLOAD_BYTES, self.random.randrange(2000, 200_000), 1, self.random.randrange(2000)]
        size = self.random.choices(sizes, [4, 30, 300, 9666])[0]
        groups = sorted({self.draw_group() for _ in range(self.random.choice([1, 1, 1, 3]))})
        if size < 4:
            payload = self.random.randbytes(size)
            groups.append(f"sequence/{self.sequence}")
        else:
            payload = self.sequence.to_bytes(4, "little") + self.random.randbytes(size - 4)
        if self.profile.startswith("resuming") and self.random.random() < 0.01:
            groups.append("denied")
        service = ordercast.Service.SAFE if self.random.random() < 0.25 else ordercast.Service.AGREED
        suffix = f" {self.sequence} {format_content(service, groups, payload)}"
        self.record_call("S", suffix, self.connection.send, groups, payload, service=service)

    def join_group(self, group):
        if self.record_call("J", f" {group}", self.connection.join, group, timeout=0):
            self.joined_groups.add(group)

    def perform_random_action(self):
        draw = self.random.random()
        if draw < 0.04 and len(self.joined_groups) > self.random.randrange(2, 6):
            group = self.random.choice(sorted(self.joined_groups))
            if self.record_call("L", f" {group}", self.connection.leave, group, timeout=0):
                self.joined_groups.remove(group)
        elif draw < 0.04:
            self.join_group(self.draw_group())
        elif draw < 0.06:
            self.record_call("F", "", self.connection.flush, self.random.uniform(0.001, 0.4))
        else:
            self.send_random_message()

    def record_event(self, event):
        time_us = get_time_us()
        if self.generation is None and hasattr(event, "cursor"):
            self.generation = event.cursor.generation
            self.log.write(f"G {time_us} {self.generation}\n")
        prefix = f"{time_us} {getattr(event, 'position', '-')}"
        if isinstance(event, ordercast.Message):
            content = format_content(event.service, event.groups, event.payload)
            sender, prefix = event.sender, f"{'Y' if event.is_replayed else 'M'} {prefix}"
            self.log.write(f"{prefix} {sender.connection_id} {extract_sequence(event)} {sender.name} {content}\n")
        elif isinstance(event, ordercast.View):
            members = f"{format_members(event.changed)} {format_members(event.snapshot)}"
            self.log.write(f"V {prefix} {event.generation} {event.cause.name.lower()} {event.group} {members}\n")
        elif isinstance(event, ordercast.TailMarker):
            self.log.write(f"T {prefix}\n")
        elif isinstance(event, ordercast.Subscribed | ordercast.Unsubscribed):
            self.log.write(f"B {prefix} {isinstance(event, ordercast.Subscribed):d} {format_prefix(event.prefix)}\n")
        elif isinstance(event, ordercast.Progress):
            self.log.write(f"O {time_us} {event.cursor.position} {event.is_replaying:d}\n")
        elif isinstance(event, ordercast.HistoryUnavailable):
            self.log.write(f"H {time_us} {event.reason.name.lower()}\n")
        else:
            self.log.write(f"R {prefix} {event!r}\n")

    def run_connection(self):
        """Returns the reason for which the connection ended, or "open" at the end of the run."""
        close_time = self.exit_deadline
        if self.profile == "reconnecting":
            close_time = time.monotonic() + self.random.expovariate(1 / 10)
        next_read_pause_time = time.monotonic() + self.random.expovariate(1 / 3)
        phase, next_poll_time, next_action_time, is_flushed = "running", 0, 0, False
        while True:
            now = time.monotonic()
            if now >= next_poll_time:
                phase, next_poll_time = self.read_phase(), now + 0.05
                self.log.flush()
                traffic_mode = Path(self.control_directory, "traffic").read_text()
            if phase == "running" and now >= close_time and traffic_mode != "idle":
                return "closed"
            if phase == "running" and now >= next_action_time:
                if traffic_mode not in ("idle", "single_recipient"):
                    self.perform_random_action()
                next_action_time = now + self.random.expovariate(self.send_rate)
            if phase == "running" and self.profile == "slow" and now >= next_read_pause_time:
                next_read_pause_time = self.pause_reads()
            if phase == "draining" and not is_flushed:
                is_flushed = self.record_call("F", "", self.connection.flush, 0.2)
            wake_time = min(next_action_time, next_poll_time) if phase == "running" else next_poll_time
            try:
                for event in self.connection.receive_batch(max(0, wake_time - time.monotonic())):
                    self.record_event(event)
            except TimeoutError:
                if phase == "finished":
                    return "open"
            except ordercast.OrdercastError as error:
                return format_error(error)

    def run_connections(self):
        """Returns whether a connection is open at the end of the run."""
        while self.read_phase() == "running" and time.monotonic() < self.exit_deadline:
            limit_bytes = 1 << self.random.randrange(17, 23) if self.profile == "slow" else 64 << 20
            start_us = get_time_us()
            try:
                self.connection = ordercast.connect(
                    self.socket_path, name=self.client_name, receive_limit_bytes=limit_bytes, timeout=6
                )
            except LIBRARY_ERRORS as error:
                self.log.write(f"X {start_us} {get_time_us()} {format_error(error)}\n")
                time.sleep(self.random.uniform(0.01, 0.1))
                continue
            identity = f"{self.connection.member.connection_id} {self.connection.member.name}"
            self.log.write(f"C {start_us} {get_time_us()} {identity} {self.profile} python 1 {limit_bytes}\n")
            self.sequence, self.joined_groups, self.generation = 0, set(), None
            for group in ["g0"] * (self.profile == "slow") + [self.draw_group(), self.draw_group()]:
                self.join_group(group)
            end_reason = self.run_connection()
            self.log.write(f"E {get_time_us()} {end_reason}\n")
            if end_reason == "open":
                return True
            if end_reason != "closed":
                # The daemon confirms before its notice, so this tells whether all requests were ordered.
                self.record_call("F", "", self.connection.flush, 0)
            # A failed close only reports unconfirmed sends, which the record shows too.
            with contextlib.suppress(*LIBRARY_ERRORS):
                self.connection.close(0)
        return False


class ResumingRecorder(Recorder):
    """The profiles "resuming" and "resuming_slow", as in sessions.rs."""

    def draw_prefix(self):
        text, shard_count = self.random.choice([("g", 16), ("g1", 2), ("inbox/", 12), ("gq", 1)])
        return ordercast.Prefix(text, self.random.randrange(shard_count), shard_count)

    def perform_random_action(self):
        if self.random.random() >= 0.02:
            return super().perform_random_action()
        is_join = len(self.prefixes) < self.random.randint(1, 2)
        prefix = self.draw_prefix() if is_join else self.prefixes[0]
        function = self.connection.subscribe if is_join else self.connection.unsubscribe
        if self.record_call("U", f" {format_prefix(prefix)} {is_join:d}", function, prefix, timeout=0):
            self.prefixes = [other for other in self.prefixes if other != prefix] + [prefix] * is_join

    def record_cursor(self):
        self.log.write(f"K {get_time_us()} {format_cursor(self.connection.get_last_cursor())}\n")

    def record_disconnection(self, reason):
        self.disconnected_us = get_time_us()
        if self.is_connected:
            self.log.write(f"E {self.disconnected_us} {reason}\n")
        self.is_connected = False
        self.record_cursor()

    def record_event(self, event):
        time_us = get_time_us()
        if isinstance(event, ordercast.Connected):
            identity = f"{event.member.connection_id} {event.member.name}"
            self.log.write(f"C {self.disconnected_us} {time_us} {identity} {self.settings}\n")
            self.is_connected, self.generation = True, None
        elif isinstance(event, ordercast.ConnectionLost):
            self.record_disconnection(format_error(event.cause))
        elif isinstance(event, ordercast.OutcomeUnknown):
            self.log.write(f"Q {time_us} {event.unknown_sends.start} {event.unknown_sends.stop}\n")
        elif isinstance(event, ordercast.ConnectFailed):
            self.log.write(f"X {time_us} {time_us} {format_error(event.cause)}\n")
        else:
            super().record_event(event)

    def run_connection(self):
        """Returns "open" at the end of the run, or "closed" at the end of the session's lifetime."""
        close_time = time.monotonic() + self.random.expovariate(1 / 50)
        next_read_pause_time = time.monotonic() + self.random.expovariate(1 / 3)
        phase, next_poll_time, next_action_time, is_flushed = "running", 0, 0, False
        while True:
            now = time.monotonic()
            if now >= next_poll_time:
                phase, next_poll_time = self.read_phase(), now + 0.05
                self.record_cursor()
                self.log.flush()
                traffic_mode = Path(self.control_directory, "traffic").read_text()
            if phase == "running" and now >= close_time:
                return "closed"
            if phase == "running" and now >= next_action_time:
                if traffic_mode not in ("idle", "single_recipient"):
                    self.perform_random_action()
                next_action_time = time.monotonic() + self.random.expovariate(max(8, self.send_rate))
            if phase == "running" and self.profile == "resuming_slow" and now >= next_read_pause_time:
                next_read_pause_time = self.pause_reads()
            if phase == "draining" and not is_flushed:
                is_flushed = self.record_call("F", "", self.connection.flush, 0.2)
            wake_time = min(next_action_time, next_poll_time) if phase == "running" else next_poll_time
            for index in range(500):
                try:
                    self.record_event(self.connection.receive(0 if index else max(0, wake_time - time.monotonic())))
                except TimeoutError:
                    if phase == "finished":
                        return "open"
                    break
                except ordercast.SendDeniedError:
                    self.log.write(f"W {get_time_us()} 1\n")
                except ordercast.OrdercastError as error:
                    self.log.write(f"X {get_time_us()} {get_time_us()} unexpected:{error!r}\n")
                    break

    def run_connections(self):
        start, is_slow = None, self.profile == "resuming_slow"
        for session_index in range(100_000):
            if self.read_phase() != "running":
                return False
            limit_bytes = 1 << (self.random.randrange(17, 23) if is_slow else 23)
            name, receives_own_messages = f"{self.client_name}s{session_index}", self.random.random() < 0.75
            self.settings = f"{'slow' if is_slow else 'resuming'} python {receives_own_messages:d} {limit_bytes}"
            self.sequence, self.is_connected, self.disconnected_us = 0, False, get_time_us()
            self.joined_groups = {"g0" if is_slow else self.draw_group(), self.draw_group()}
            self.prefixes = [self.draw_prefix()] * self.random.randint(0, 1)
            options = {"receive_limit_bytes": limit_bytes, "receive_own_messages": receives_own_messages}
            self.connection = ordercast.ReconnectingConnection(
                self.socket_path, name=name, timeout=1, resume=True, **options
            )
            targets, time_us = [*sorted(self.joined_groups), *self.prefixes], get_time_us()
            header = f"{name}@{Path(self.socket_path).stem} 1 {format_cursor(start)} {len(targets)} {self.settings}"
            self.log.write(f"N {time_us} {header}\n")
            self.connection.subscribe(targets, after=start)
            self.log.writelines(f"J {time_us} {time_us} ok {group}\n" for group in sorted(self.joined_groups))
            self.log.writelines(f"U {time_us} {time_us} ok {format_prefix(prefix)} 1\n" for prefix in self.prefixes)
            end_reason = self.run_connection()
            start = self.connection.get_last_cursor() if self.random.random() < 0.9 else ordercast.OLDEST
            self.record_disconnection(end_reason)
            self.log.write(f"Z {get_time_us()} {end_reason}\n")
            if end_reason == "open":
                return True
            self.record_call("F", "", self.connection.close, 5)
        return False


def run_recorder():
    recorder = (ResumingRecorder if sys.argv[5].startswith("resuming") else Recorder)(sys.argv[1:])
    is_open = recorder.run_connections()
    recorder.log.close()
    open(f"{recorder.log_path}.done", "w").close()
    if is_open:
        # The connection stays open until every log is complete, so that its disconnect view is due to no recorder.
        time.sleep(60)


if __name__ == "__main__":
    run_recorder()
