"""A cluster without `protocol_version` must keep its version through a restart.

Four of five hosts crash and restart beside a refused fifth, which runs the release 0.3.0 from the environment variable
ORDERCAST_OLD_EXECUTABLE. In the control, the fifth does not run.
"""

import os

from cluster import Cluster, read_status
from harness import run_script, wait_until

NEW_INDEXES = range(4)


def wait_for_version():
    wait_until("four active daemons", lambda: all(read_status(index).get("state") == "active" for index in NEW_INDEXES))
    return wait_until("a status", lambda: read_status(0))["settings"]["protocol_version"]


def check_promise(executable, is_control):
    cluster = Cluster(executable, 5)
    cluster.start_daemons(NEW_INDEXES)
    first_version = wait_for_version()
    if not is_control:
        cluster.executable = os.environ["ORDERCAST_OLD_EXECUTABLE"]
        cluster.start_daemons([4])
        cluster.executable = executable
        wait_until("the refusal of d004", lambda: "unsupported_version" in str(read_status(4)))
    cluster.end_daemons(NEW_INDEXES)
    cluster.start_daemons(NEW_INDEXES)
    last_version = wait_for_version()
    return last_version == first_version, f"the version was {first_version} before the restart, and is {last_version}"


run_script(check_promise)
