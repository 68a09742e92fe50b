"""A replaced generation must confirm no message, also if a daemon has moved to another machine and back.

Five ring members of 11 hosts are cut off. The other six restart and form a new generation, one of them on another
machine. That one then returns to the five, with the state files of its first machine. In the control, it does not move.
"""

from contextlib import suppress
from pathlib import Path

import ordercast
from cluster import Cluster, connect_library, list_ring_members, read_status
from harness import run_script, wait_until


def take_generation_files(index):
    """Deletes the daemon's generation file and its copy, and returns their contents by path."""
    copy_path = Path(f"d{index:03}.sock.generation")
    text = copy_path.read_text()
    paths = [path for path in Path("/dev/shm").glob("ordercast-generation-*") if path.read_text() == text]
    for path in [copy_path, *paths]:
        path.unlink()
    return dict.fromkeys([copy_path, *paths], text)


def flush_message(connection, timeout_s):
    connection.send("load/41", b"assign", service=ordercast.Service.SAFE)
    connection.flush(timeout_s)


def check_promise(executable, is_control):
    cluster = Cluster(executable, 11, "removal_timeout_ms = 30000").start_cluster()
    minority, leaf_index = list_ring_members(0)[:5], cluster.wait_for_role("leaf")[0]
    majority = [index for index in cluster.indexes if index not in minority]
    old_generation, old_client = read_status(leaf_index)["generation"], connect_library(minority[0])
    cluster.set_partition(minority)
    cluster.end_daemons(majority)
    old_files = {} if is_control else take_generation_files(leaf_index)
    cluster.start_daemons(majority)
    wait_until("a new generation", lambda: read_status(leaf_index).get("generation") not in (None, old_generation))
    flush_message(connect_library(leaf_index), 30)
    cluster.end_daemons([leaf_index])
    for path, text in old_files.items():
        path.write_text(text)
    cluster.set_partition([*minority, leaf_index])
    cluster.start_daemons([leaf_index])
    with suppress(ordercast.OrdercastError, TimeoutError):
        flush_message(old_client, 14)
        return False, "the replaced generation has confirmed a safe message"
    return True, "the replaced generation has confirmed no message"


run_script(check_promise)
