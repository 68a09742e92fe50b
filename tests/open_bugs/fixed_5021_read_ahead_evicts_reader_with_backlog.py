"""A replay must disconnect no reader that is faster than its group.

A resuming reader takes 10 messages per second, and its group has 8 of 100 KB. It has a backlog of 400 small messages
when its daemon crashes. In the control, the backlog is sent after the crash.
"""

import threading
import time

import ordercast
from cluster import Cluster, connect_client, get_socket_path
from harness import SetupError, run_script, sleep_until
from socket_client import encode_send

BACKLOG_COUNT, MISSED_COUNT, LIVE_COUNT, SEND_INTERVAL_S, JOB_S = 400, 40, 380, 0.125, 0.1
SMALL_REQUEST, LARGE_REQUEST = encode_send("jobs", bytes(200)), encode_send("jobs", bytes(100_000))


def receive_events(reader, losses, stop_event):
    deadline = time.monotonic()
    while not stop_event.is_set():
        try:
            event = reader.receive(0.2)
        except TimeoutError:
            continue
        if isinstance(event, ordercast.Message):
            deadline = max(deadline + JOB_S, time.monotonic() - 0.5)
            sleep_until(deadline)
        elif isinstance(event, ordercast.ConnectionLost):
            losses.append(event)


def check_promise(executable, is_control):
    cluster = Cluster(executable, 3, "suspicion_timeout_ms = 400").start_cluster()
    sender, reader = connect_client(0), ordercast.ReconnectingConnection(get_socket_path(1), resume=True)
    reader.join("jobs")
    while not isinstance(reader.receive(30), ordercast.View):
        pass
    if not is_control:
        sender.confirm_requests(*[SMALL_REQUEST] * BACKLOG_COUNT)
    time.sleep(0.1)
    losses, stop_event = [], threading.Event()
    thread = threading.Thread(target=receive_events, args=(reader, losses, stop_event))
    thread.start()
    cluster.end_daemons([1])
    for request in [SMALL_REQUEST] * BACKLOG_COUNT * is_control + [LARGE_REQUEST] * MISSED_COUNT:
        sender.confirm_requests(request)
    cluster.start_daemons([1])
    cluster.wait_until_complete()
    start_time = time.monotonic()
    for index in range(LIVE_COUNT):
        sleep_until(start_time + index * SEND_INTERVAL_S)
        sender.confirm_requests(LARGE_REQUEST)
    if not thread.is_alive():
        raise SetupError("the reader's thread has failed")
    stop_event.set()
    thread.join()
    # The losses follow the queued messages.
    while True:
        try:
            event = reader.receive(2)
        except TimeoutError:
            break
        if isinstance(event, ordercast.ConnectionLost):
            losses.append(event)
    if not losses:
        raise SetupError("the crash caused no ConnectionLost")
    return len(losses) == 1, f"the losses after that of the crash are {losses[1:]}"


run_script(check_promise)
