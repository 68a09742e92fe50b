"""`stop --cluster` must fail if a client of another daemon loses its backlog.

The cluster runs protocol version 8, and in the control version 9. An earlier SIGTERM shortens that daemon's wait for
its stalled subscriber from 60 s to a quarter of `history_ms`.
"""

import signal
import subprocess

from cluster import Cluster, connect_client, get_socket_path, read_status
from harness import SetupError, run_script, wait_until
from socket_client import NOTICE, NOTICE_NAMES, encode_subscribe


def check_promise(executable, is_control):
    cluster = Cluster(executable, 3, f"protocol_version = {9 if is_control else 8}").start_cluster()
    reader = connect_client(2)
    reader.confirm_requests(encode_subscribe(["jobs"]))
    connect_client(1).send_backlog("jobs", 6)
    cluster.signal_daemons([2], signal.SIGTERM)
    wait_until("the stop of d002", lambda: read_status(2).get("state") == "stopping")
    command = [executable, "stop", "--cluster", "--socket", get_socket_path(0)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    cluster.processes[2].wait(90)
    notices = [NOTICE_NAMES[body[0]] for kind, body in iter(lambda: reader.read_frame(30), None) if kind == NOTICE]
    if notices != ["slow_reader"]:
        raise SetupError(f"the stalled client got the notices {notices}")
    return result.returncode != 0, f"the client got slow_reader, and the command exited with {result.returncode}"


run_script(check_promise)
