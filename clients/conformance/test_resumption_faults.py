"""A resuming client whose daemon fails repeatedly, also during its recovery."""

import random
import socket
import struct
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import count

import ordercast
import pytest

from support import TIMEOUT, ClientError

pytestmark = pytest.mark.requires("resumption")

SEND, FLUSH, PREDECESSOR, OUTCOME, WELCOME, CREDIT = 0x03, 0x06, 0x09, 0x1B, 0x20, 0x23
GENERATION = 7
RESTART_COUNT = 8
PREFIX = {"prefix": "truck/", "shard_index": 0, "shard_count": 1}


def restart_repeatedly(cluster, generator):
    """A short interval ends a connection during its replay, or before its predecessor's outcome."""
    for _ in range(RESTART_COUNT):
        time.sleep(generator.choice([0.02, 0.1, 0.3]))
        if (fault := generator.choice(["crash", "pause", "stop"])) == "pause":
            with cluster.pause_daemons(0):
                time.sleep(0.05)
                cluster.kill_daemon(0)
        elif fault == "stop":
            cluster.processes[0].terminate()
            cluster.processes[0].wait(TIMEOUT)
        cluster.restart_daemon(0)
        cluster.wait_until_formed()


def exchange_messages(observer, is_done):
    """Sends to each group, and returns the group and the label of every message before `end`."""
    messages = []
    for index in count():
        if not is_done.is_set():
            observer.send(["g", "truck/1", "toggled"][index % 3], b"other-%d" % index, timeout=TIMEOUT)
        with suppress(TimeoutError):
            for event in iter(lambda: observer.receive(0.002), None):
                if type(event) is ordercast.Message:
                    messages.append((event.groups[0], event.payload.rstrip()))
                    if event.payload == b"end":
                        return messages


class RandomClient:
    def __init__(self, client, generator):
        self.client, self.generator = client, generator
        self.accepted_labels, self.messages, self.is_joined = [], [], False
        self.label_indices = count()

    def receive_event(self, timeout):
        event = self.client.receive(timeout)
        assert event["type"] not in ("history_unavailable", "outcome_unknown"), event
        if event["type"] == "message":
            self.messages.append((event["groups"][0], event["payload"].rstrip()))

    def send_message(self, group, kind, size, timeout):
        label = b"%s-%d" % (kind, next(self.label_indices))
        assert self.client.send([group], label.ljust(size), timeout=timeout) == len(self.accepted_labels)
        self.accepted_labels.append(label)

    def toggle_membership(self):
        """The client is a member at least from each `first` message to the next `last` one."""
        if self.is_joined:
            self.send_message("toggled", b"last", 0, TIMEOUT)
            self.client.run_command("leave", group="toggled")
        else:
            self.client.run_command("join", group="toggled")
            self.send_message("toggled", b"first", 0, TIMEOUT)
        self.is_joined = not self.is_joined

    def make_call(self):
        choice, timeout = self.generator.random(), self.generator.choice([0, 0.01, 0.2])
        if choice < 0.03:
            self.toggle_membership()
            return
        try:
            if choice < 0.06:
                self.client.flush(timeout)
            elif choice < 0.2:
                for _ in range(50):
                    self.receive_event(0)
            else:
                self.send_message("g", b"own", 300_000 if choice > 0.99 else 0, timeout)
        except ClientError as error:
            if error.name not in ("timeout", "refused"):
                raise


def list_due_messages(messages):
    due_messages, is_member = [], False
    for group, label in messages:
        is_member |= label.startswith(b"first")
        if is_member or group != "toggled":
            due_messages.append((group, label))
        is_member &= not label.startswith(b"last")
    return due_messages


def test_random_calls_through_restarts_lose_and_repeat_nothing(start_cluster, connect_client):
    cluster, limit = start_cluster(3), {"receive_limit_bytes": 64 << 20}
    client = connect_client(cluster.socket_paths[0], command="open", resume=True, **limit)
    client.run_command("subscribe", start="now", targets=["g", PREFIX])
    client.receive_type("view")
    caller, is_done = RandomClient(client, random.Random(1)), threading.Event()
    with ThreadPoolExecutor() as pool, ordercast.connect(cluster.socket_paths[1], **limit) as observer:
        observer.subscribe(["g", "truck/1", "toggled"])
        observer.flush(TIMEOUT)
        exchange = pool.submit(exchange_messages, observer, is_done)
        restarts = pool.submit(restart_repeatedly, cluster, random.Random(2))
        while not restarts.done():
            caller.make_call()
        restarts.result()
        is_done.set()
        client.send(["g"], b"end")
        while caller.messages[-1:] != [("g", b"end")]:
            caller.receive_event(TIMEOUT)
        ordered_messages = exchange.result(TIMEOUT)
    assert [label for _, label in ordered_messages[:-1] if not label.startswith(b"other")] == caller.accepted_labels
    expected_messages = {*list_due_messages(ordered_messages), *caller.messages}
    assert caller.messages == [message for message in ordered_messages if message in expected_messages]


class MockConnection:
    """The daemon's side of one connection."""

    def __init__(self, stream, reader):
        self.stream, self.reader = stream, reader

    def read_frame(self):
        """Returns the type and the body of the next frame that is not a FLUSH."""
        while (frame := self.reader.read(int.from_bytes(self.reader.read(4), "little")))[0] == FLUSH:
            pass
        return frame

    def write_frame(self, layout, *fields):
        self.stream.sendall(struct.pack(f"<I{layout}", struct.calcsize(f"<{layout}"), *fields))

    def expect_sends(self, payloads):
        assert [self.read_frame() for _ in payloads] == [bytes([SEND, 0, 1, 1]) + b"g" + each for each in payloads]

    def expect_predecessor(self, connection_id):
        assert self.read_frame() == struct.pack("<BQQ", PREDECESSOR, GENERATION, connection_id)


@contextmanager
def accept_connection(listener, connection_id, send_window_bytes=1 << 20):
    with listener.accept()[0] as stream, stream.makefile("rb") as reader:
        stream.settimeout(TIMEOUT)
        connection = MockConnection(stream, reader)
        fields = (connection_id, send_window_bytes, 1 << 20, 60_000, b"c@d", connection.read_frame()[-4:], GENERATION)
        connection.write_frame("BQIII4p4sQ", WELCOME, *fields)
        yield connection


@pytest.mark.requires("socket")
def test_crashes_before_the_outcome_and_between_resends_keep_the_unordered_sends(connect_client):
    with (
        tempfile.TemporaryDirectory() as directory,
        socket.create_server(f"{directory}/d.sock", family=socket.AF_UNIX) as listener,
        ThreadPoolExecutor() as pool,
    ):
        listener.settimeout(TIMEOUT)
        client = connect_client(listener.getsockname(), command="open", resume=True)
        payloads = [b"0", b"1", b"2", b"3"]
        calls = pool.submit(lambda: ([client.send(["g"], payload) for payload in payloads], client.flush()))
        with accept_connection(listener, 1) as connection:
            connection.expect_sends(payloads)
        with accept_connection(listener, 2) as connection:
            connection.expect_predecessor(1)
        with accept_connection(listener, 3, send_window_bytes=1) as connection:
            connection.expect_predecessor(1)
            connection.write_frame("BQQ", OUTCOME, 1, 0)
            connection.expect_sends([b"1"])
        with accept_connection(listener, 4) as connection:
            connection.expect_predecessor(3)
            connection.write_frame("BQQ", OUTCOME, 0, 0)
            connection.expect_sends(payloads[1:])
            connection.write_frame("BQ?", CREDIT, 3 * (128 + 5), False)
            assert calls.result() == ([0, 1, 2, 3], None)
