"""A resuming client must get its own message or `HistoryUnavailable`, if its connection ends before any cursor.

It subscribes from the oldest message, and reconnects after `history_ms`. A proxy discards the events of its first
connection, which stands for a replay without a page. In the control, the client subscribes from now.
"""

import socket
import threading
import time

import ordercast
from cluster import Cluster, connect_library, get_socket_path
from harness import run_script

PROXY_PATH, HISTORY_S, FIRST_CONNECTION_S = "proxy.sock", 1, 1


def forward_bytes(source, destination, accepts_data):
    while data := source.recv(1 << 16):
        if accepts_data(data):
            destination.sendall(data)


def accept_connection(listener, accepts_request, accepts_event):
    client, daemon = listener.accept()[0], socket.socket(socket.AF_UNIX)
    daemon.connect(get_socket_path(0))
    threading.Thread(target=forward_bytes, args=(client, daemon, accepts_request)).start()
    threading.Thread(target=forward_bytes, args=(daemon, client, accepts_event)).start()
    return client, daemon


def run_proxy(listener):
    subscription_event = threading.Event()

    def record_request(data):
        if b"group" in data:
            subscription_event.set()
        return True

    sockets = accept_connection(listener, record_request, lambda _: not subscription_event.is_set())
    subscription_event.wait()
    time.sleep(FIRST_CONNECTION_S)
    for each in sockets:
        each.shutdown(socket.SHUT_RDWR)
    time.sleep(4 * HISTORY_S)
    accept_connection(listener, bool, bool)


def check_promise(executable, is_control):
    Cluster(executable, 1, f"limits.history_ms = {HISTORY_S * 1000}").start_cluster()
    listener = socket.create_server(PROXY_PATH, family=socket.AF_UNIX)
    threading.Thread(target=run_proxy, args=(listener,)).start()
    client = ordercast.ReconnectingConnection(PROXY_PATH, resume=True)
    client.subscribe(["group"], **({} if is_control else {"after": ordercast.OLDEST}))
    client.send("group", b"own", timeout=60)
    client.flush(60)
    connect_library(0).send("group", b"last", timeout=60)
    while True:
        match client.receive(60):
            case ordercast.HistoryUnavailable() | ordercast.Message(payload=b"own"):
                return True, "the client got its message or HistoryUnavailable"
            case ordercast.Message(payload=b"last"):
                return False, "the client got neither its flushed message nor HistoryUnavailable"


run_script(check_promise)
