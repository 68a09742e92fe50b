"""A client that calls `exec` must leave its groups.

It has a child from `_Fork`, which runs no `pthread_atfork` handler. In the control, the child is from `os.fork`.
"""

import subprocess
import sys
from pathlib import Path

import ordercast
from cluster import Cluster, connect_library, get_socket_path
from harness import run_script, wait_until

CLIENT_PROGRAM = """
import ctypes, os, sys, time, ordercast
connection = ordercast.connect(sys.argv[1])
connection.join("workers")
connection.flush(60)
if (os.fork if sys.argv[2] == "fork" else ctypes.PyDLL(None)._Fork)() == 0:
    time.sleep(600)
os.execvp("sh", ["sh", "-c", "touch executed; sleep 600"])
"""
DISCONNECT_TIMEOUT_S = 5


def check_promise(executable, is_control):
    Cluster(executable, 3).start_cluster()
    observer = connect_library(1)
    observer.join("workers")
    observer.receive(60)
    subprocess.Popen(
        [sys.executable, "-B", "-c", CLIENT_PROGRAM, get_socket_path(0), "fork" if is_control else "_Fork"]
    )
    wait_until("the client's exec", Path("executed").exists)
    try:
        while observer.receive(DISCONNECT_TIMEOUT_S).cause is not ordercast.ViewCause.DISCONNECT:
            pass
    except TimeoutError:
        return False, f"the client is still a member {DISCONNECT_TIMEOUT_S} s after its exec"
    return True, "the exec has disconnected the client"


run_script(check_promise)
