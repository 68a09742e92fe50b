"""Fencing tokens must rise through a reboot of all hosts, also if their wall clocks were 1 h ahead before it.

The control restarts the daemons with their state files.
"""

import ordercast
from cluster import Cluster, delete_state_files, get_socket_path
from harness import run_command, run_script


def run_candidate():
    with ordercast.ReconnectingConnection(get_socket_path(0)) as connection:
        connection.join_election("dispatch")
        return next(event.token for event in connection if isinstance(event, ordercast.Elected))


def check_promise(executable, is_control):
    cluster = Cluster(executable, 3)
    library_path = run_command("faketime", "-m", "now", "printenv", "LD_PRELOAD").strip()
    cluster.environment = {"LD_PRELOAD": library_path, "FAKETIME": "+1h", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    cluster.start_cluster()
    first_token = run_candidate()
    cluster.end_daemons(cluster.indexes)
    if not is_control:
        delete_state_files(cluster.indexes)
    cluster.environment = None
    cluster.start_cluster()
    second_token = run_candidate()
    return second_token > first_token, f"the token {first_token} was followed by {second_token}"


run_script(check_promise)
