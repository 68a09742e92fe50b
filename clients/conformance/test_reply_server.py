"""The server of the recipe "A request with a reply" in a crash of all daemons."""

import json
import os
import signal

import ordercast

from support import TIMEOUT, wait_until
from test_python_resumption import receive_payload
from test_recipes import SERVER, replace_code


def test_server_replies_after_a_send_with_an_unknown_outcome(start_cluster, start_sample):
    """Bug 4303: its next send raised `OutcomeUnknownError`."""
    cluster, statement = start_cluster(), "request = json.loads(payload)"
    sample = replace_code(SERVER, statement, f"{statement}; import signal; signal.raise_signal(signal.SIGSTOP)")
    server = start_sample(sample, cluster=cluster)
    wait_until(server.output.read_text)
    with ordercast.connect(cluster.socket_paths[0]) as requester:
        for kilometers in (1, 21):
            requester.send("prices", json.dumps({"reply_to": "replies", "kilometers": kilometers}).encode())
        requester.flush(TIMEOUT)
        # The daemon has written both requests to the server before it confirms a later request.
        requester.send("other", b"")
    os.waitid(os.P_PID, server.pid, os.WSTOPPED)
    with cluster.pause_daemons(0):
        server.send_signal(signal.SIGCONT)
        os.waitid(os.P_PID, server.pid, os.WSTOPPED)
        cluster.kill_daemon(0)
    cluster.restart_daemon(0)
    cluster.wait_until_formed()
    with ordercast.connect(cluster.socket_paths[0]) as requester:
        requester.join("replies")
        requester.flush(TIMEOUT)
        server.send_signal(signal.SIGCONT)
        wait_until(lambda: "can be missing" in server.output.read_text() or server.poll() is not None)
        assert server.poll() is None
        assert receive_payload(requester) == b"42"
