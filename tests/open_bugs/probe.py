"""A client that measures the latency of its own messages."""

import struct
import threading
import time
from contextlib import suppress

import ordercast
from cluster import connect_library


class Probe:
    """Sends a message to `group` every `interval_s`, and records its events on a thread until `end_error` is set."""

    def __init__(self, index, group, interval_s=0.02, service=ordercast.Service.SAFE):
        self.connection, self.group, self.interval_s, self.service = connect_library(index), group, interval_s, service
        self.connection.join(group)
        self.connection.receive(30)
        self.latencies_s, self.last_view_cause, self.end_error = [], None, None
        self.last_delivery_at = time.monotonic()
        threading.Thread(target=self.exchange_messages, daemon=True).start()

    def exchange_messages(self):
        try:
            while True:
                sent_at = time.monotonic()
                with suppress(ordercast.RefusedError):
                    self.connection.send(self.group, struct.pack("d", sent_at), service=self.service)
                with suppress(TimeoutError):
                    while (timeout_s := sent_at + self.interval_s - time.monotonic()) > 0:
                        self.record_event(self.connection.receive(timeout_s))
        except ordercast.OrdercastError as error:
            self.end_error = error

    def record_event(self, event):
        if isinstance(event, ordercast.Message):
            self.last_delivery_at = time.monotonic()
            self.latencies_s.append(self.last_delivery_at - struct.unpack("d", event.payload)[0])
        elif isinstance(event, ordercast.View):
            self.last_view_cause = event.cause.name

    def get_max_wait_s(self):
        return max([*self.latencies_s, time.monotonic() - self.last_delivery_at])
