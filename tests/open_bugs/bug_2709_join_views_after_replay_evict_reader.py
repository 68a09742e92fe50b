"""A reader that subscribes to many idle groups after a cursor must get all of their join views.

It takes 0.5 ms for each event, and each of its 20,000 groups has 25 other members. The control has no cursor.
"""

import time

import ordercast
from cluster import Cluster, connect_client, connect_library
from harness import run_script
from socket_client import discard_input_in_thread, encode_subscribe

GROUPS, MEMBER_COUNT, EVENT_DURATION_S = [f"truck/{index}" for index in range(20_000)], 25, 0.0005


def count_join_views(is_control):
    """Returns the number of join views that precede the last one or `slow_reader`."""
    with connect_library(0) as predecessor:
        predecessor.join("status")
        cursor = predecessor.receive(30).cursor
    reader, view_count = connect_library(0), 0
    reader.subscribe(GROUPS, after=None if is_control else cursor)
    try:
        while view_count < len(GROUPS):
            event = reader.receive(30)
            view_count += isinstance(event, ordercast.View) and bool(event.snapshot)
            time.sleep(EVENT_DURATION_S)
        reader.close()
    except ordercast.DisconnectedError as error:
        if error.reason.name != "SLOW_READER":
            raise
    return view_count


def check_promise(executable, is_control):
    Cluster(executable, 3).start_cluster()
    for number in range(MEMBER_COUNT):
        member = connect_client(1, name=f"dispatch-worker-{number}", receive_limit_bytes=64 << 20)
        member.confirm_requests(encode_subscribe(GROUPS))
        discard_input_in_thread([member.stream])
    # The longer allowed lag after the daemons' start must have ended.
    time.sleep(6)
    # About three of four subscriptions fail.
    for _ in range(4):
        if (view_count := count_join_views(is_control)) < len(GROUPS):
            return False, f"the reader got slow_reader after {view_count} of {len(GROUPS)} join views"
    return True, "each subscription got all of its join views"


run_script(check_promise)
