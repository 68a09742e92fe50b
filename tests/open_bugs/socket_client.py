"""A client of the socket transport, for the scripts that control each read or need thousands of connections."""

import json
import select
import socket
import struct
import time

from harness import SetupError

NOTICE_NAMES = ["slow_reader", "protocol_violation", "daemon_stopped", "daemon_removed", "no_quorum"]
GAP_NAMES = ["expired", "lost", "other_generation", "future_position"]
HELLO, QUERY, SEND, LEAVE, FLUSH, SUBSCRIBE = 0x01, 0x02, 0x03, 0x05, 0x06, 0x07
MESSAGE, NOTICE, REPLAYED, PROGRESS, HISTORY_UNAVAILABLE = 0x10, 0x13, 0x18, 0x19, 0x1A
WELCOME, QUERY_REPLY, CREDIT = 0x20, 0x22, 0x23
BACKLOG_FILE_CAPABILITY = 1 << 4
# `denials`, `grant` and `subscriptions`.
DEFAULT_CAPABILITIES = 1 | 1 << 6 | 1 << 7


def encode_frame(frame_type, body):
    return struct.pack("<IB", len(body) + 1, frame_type) + body


def encode_name(name):
    return bytes([len(name.encode())]) + name.encode()


def encode_send(group, payload):
    return encode_frame(SEND, b"\0\1" + encode_name(group) + payload)


def encode_subscribe(groups=(), prefixes=(), cursor=None):
    parts = [b"\0" if cursor is None else struct.pack("<BQQ", 1, *cursor)]
    parts += [b"\0" + encode_name(group) for group in groups]
    parts += [b"\1" + encode_name(prefix) + struct.pack("<II", 0, 1) for prefix in prefixes]
    return encode_frame(SUBSCRIBE, b"".join(parts))


def query_daemon(socket_path, query):
    with socket.socket(socket.AF_UNIX) as stream:
        stream.settimeout(20)
        stream.connect(socket_path)
        stream.sendall(encode_frame(QUERY, struct.pack("<I", 1) + json.dumps(query).encode()))
        reply = b"".join(iter(lambda: stream.recv(1 << 20), b""))
    if reply[4:5] != bytes([QUERY_REPLY]):
        raise ConnectionError(f"the query {query!r} got {reply[:200]!r}")
    return json.loads(reply[5:])[query]


def take_frame(buffer):
    """Removes the first frame of `buffer`, and returns its type and body. Returns None if it is incomplete."""
    if len(buffer) < 5 or len(buffer) < (end := 4 + struct.unpack_from("<I", buffer)[0]):
        return None
    frame = buffer[4], bytes(buffer[5:end])
    del buffer[:end]
    return frame


def discard_input(streams):
    """Reads each of `streams` until its end."""
    poller, streams_by_descriptor = select.poll(), {stream.fileno(): stream for stream in streams}
    buffer = bytearray(1 << 20)
    for descriptor in streams_by_descriptor:
        poller.register(descriptor, select.POLLIN)
    while streams_by_descriptor:
        for descriptor, _ in poller.poll():
            if not streams_by_descriptor[descriptor].recv_into(buffer):
                poller.unregister(streams_by_descriptor.pop(descriptor))


class Client:
    def __init__(self, socket_path, name="", receive_limit_bytes=0, capabilities=DEFAULT_CAPABILITIES):
        self.stream = socket.socket(socket.AF_UNIX)
        self.stream.connect(socket_path)
        fields = struct.pack("<IBBI", 1, 0, 1, receive_limit_bytes)
        self.stream.sendall(encode_frame(HELLO, fields + encode_name(name) + struct.pack("<I", capabilities)))
        self.buffer, self.sent_bytes, self.confirmed_bytes, self.is_daemon_full = bytearray(), 0, 0, False
        frame = self.read_frame(30)
        if frame is None or frame[0] != WELCOME:
            raise SetupError(f"the handshake got {frame!r}")
        self.welcome_body = frame[1]

    def read_frame(self, timeout_s):
        """Returns the next frame's type and body, or None after `timeout_s` or at the end of the connection."""
        deadline, poller = time.monotonic() + timeout_s, select.poll()
        poller.register(self.stream, select.POLLIN)
        while not (frame := take_frame(self.buffer)):
            if not poller.poll(max(0, deadline - time.monotonic()) * 1000) or not (chunk := self.stream.recv(1 << 18)):
                return None
            self.buffer += chunk
        if frame[0] == CREDIT:
            self.confirmed_bytes, self.is_daemon_full = struct.unpack_from("<Q?", frame[1])
        return frame

    def write_requests(self, *frames):
        self.stream.sendall(b"".join(frames))
        self.sent_bytes += sum(128 + len(frame) - 5 for frame in frames)

    def request_flush(self):
        self.stream.sendall(encode_frame(FLUSH, bytes(8)))

    def try_flush(self, timeout_s=60):
        """Returns whether every request is confirmed within `timeout_s`. It discards the events that precede that."""
        self.request_flush()
        deadline = time.monotonic() + timeout_s
        while self.confirmed_bytes < self.sent_bytes:
            if not self.read_frame(deadline - time.monotonic()):
                return False
        return True

    def confirm_requests(self, *frames):
        self.write_requests(*frames)
        if not self.try_flush():
            raise SetupError(f"{len(frames)} requests were not confirmed")

    def fetch_cursor(self):
        """Returns the generation and the present position. It must be the connection's first subscription."""
        self.write_requests(encode_subscribe())
        while frame := self.read_frame(30):
            if frame[0] == PROGRESS:
                generation = struct.unpack_from("<Q", self.welcome_body, 25 + self.welcome_body[20])[0]
                return generation, struct.unpack_from("<Q", frame[1])[0]
        raise SetupError("the SUBSCRIBE got no PROGRESS")

    def send_backlog(self, group, megabyte_count):
        for _ in range(megabyte_count):
            self.confirm_requests(*[encode_send(group, bytes(10_000))] * 100)

    def replay_group(self, group, cursor):
        """Returns the number of replayed messages after `cursor`, and the reason of a HISTORY_UNAVAILABLE or None."""
        self.write_requests(encode_subscribe([group], cursor=cursor))
        replayed_count, gap = 0, None
        while frame := self.read_frame(60):
            if frame[0] == PROGRESS and not frame[1][8]:
                return replayed_count, gap
            replayed_count += frame[0] == REPLAYED
            gap = GAP_NAMES[frame[1][0]] if frame[0] == HISTORY_UNAVAILABLE else gap
        raise SetupError(f"the replay of {group} did not end")
