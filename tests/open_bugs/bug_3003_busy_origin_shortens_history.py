"""With `history_bytes` above the documented formula, a cursor within `history_ms` must miss no message.

11 followers carry 6 MB/s, for which the formula needs 66 MB. All sends come from one daemon, and a client of a quiet
group resumes after 25 s. In the control, the same sends come from all followers.
"""

import time

from cluster import Cluster, connect_client
from harness import SetupError, run_script, sleep_until
from socket_client import encode_send

BATCH, BATCH_COUNT, GAP_S = [encode_send("other", bytes(10_000))] * 50, 300, 25


def check_promise(executable, is_control):
    settings = "ring_size = 3\nreplica_count = 14\nlimits.history_bytes = 100_000_000"
    followers = Cluster(executable, 14, settings).start_cluster().wait_for_role("replica")
    senders = [connect_client(index) for index in (followers if is_control else followers[:1])]
    cursor, started_at = connect_client(followers[-1]).fetch_cursor(), time.monotonic()
    for number in range(BATCH_COUNT):
        sleep_until(started_at + number * GAP_S / BATCH_COUNT)
        senders[number % len(senders)].confirm_requests(*BATCH, encode_send("truck/1", b"update"))
    if (gap_s := time.monotonic() - started_at) > 55:
        raise SetupError(f"the sends took {gap_s:.0f} s, which is too close to history_ms")
    replayed_count, gap = connect_client(followers[-1]).replay_group("truck/1", cursor)
    return replayed_count == BATCH_COUNT and not gap, (
        f"after {gap_s:.0f} s, {replayed_count} of {BATCH_COUNT} messages were replayed; history_unavailable = {gap}"
    )


run_script(check_promise)
