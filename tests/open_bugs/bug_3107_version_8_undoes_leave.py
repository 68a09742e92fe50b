"""A resuming client must get no message of a group from after its ordered leave.

At protocol version 8, its daemon crashes while the leave's view is behind a backlog. The control runs version 9.
"""

import ordercast
from cluster import Cluster, connect_library, get_socket_path
from harness import run_script


def receive_payloads(connection, last_payload):
    payloads = []
    while last_payload not in payloads[-1:]:
        if isinstance(event := connection.receive(60), ordercast.Message):
            payloads.append(event.payload)
    return payloads


def check_promise(executable, is_control):
    cluster = Cluster(executable, 3, f"protocol_version = {9 if is_control else 8}\nlimits.history_ms = 600_000")
    cluster.start_cluster()
    member, sender = ordercast.ReconnectingConnection(get_socket_path(0), resume=True), connect_library(1)
    sender.join("left")
    sender.flush(60)
    member.join("kept")
    member.join("left")
    member.send("kept", b"first", timeout=60)
    receive_payloads(member, b"first")
    # The backlog exceeds the socket's buffer, and is below the receive limit.
    for _ in range(65):
        sender.send("kept", bytes(100_000), timeout=60)
    sender.flush(60)
    member.leave("left")
    while sender.receive(60).cause is not ordercast.ViewCause.LEAVE:
        pass
    cluster.end_daemons([0])
    sender.send("left", b"after the leave", timeout=60)
    sender.send("kept", b"last", timeout=60)
    sender.flush(60)
    cluster.start_daemons([0])
    late_count = receive_payloads(member, b"last").count(b"after the leave")
    return late_count == 0, f"the client got {late_count} messages of the group from after its leave"


run_script(check_promise)
