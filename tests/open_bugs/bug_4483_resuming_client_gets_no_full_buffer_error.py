"""A client that receives after each ReceiveBufferFullError must keep its connection.

It resumes, gets 40 MB from another client, and flushes a send after each message. In the control, it does not resume.
"""

from contextlib import suppress

import ordercast
from cluster import Cluster, connect_library, get_socket_path
from harness import run_script

MESSAGE_COUNT = 400


def receive_disconnections(client):
    events = []
    with suppress(TimeoutError):
        while True:
            events.append(client.receive(timeout=0.5))
    return [event.cause for event in events if isinstance(event, ordercast.ConnectionLost)]


def check_promise(executable, is_control):
    Cluster(executable, 3).start_cluster()
    client, sender = ordercast.ReconnectingConnection(get_socket_path(0), resume=not is_control), connect_library(1)
    client.join("jobs")
    while not isinstance(client.receive(60), ordercast.View):
        pass
    for index in range(MESSAGE_COUNT):
        sender.send("jobs", bytes(100_000), timeout=60)
        sender.flush(60)
        try:
            client.send("results", b"done", timeout=60)
            client.flush(60)
        except ordercast.ReceiveBufferFullError:
            if causes := receive_disconnections(client):
                return False, f"{causes[0]!r} before message {index} of {MESSAGE_COUNT}"
    causes = receive_disconnections(client)
    return not causes, f"the disconnections during {MESSAGE_COUNT} messages: {causes}"


run_script(check_promise)
