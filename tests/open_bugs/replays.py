"""Reads the history of a cluster with followers."""

import ordercast
from cluster import connect_library, read_metrics

FOLLOWER_SETTINGS = "ring_size = 3\nreplica_count = 9\nlimits.history_ms = 600_000"


def list_holders(cluster):
    """Returns the two followers with the largest histories."""
    followers = cluster.wait_for_role("replica")
    return sorted(followers, key=lambda index: read_metrics(index)["protocol"]["history_bytes"])[-2:]


def start_replay(index, group):
    reader = connect_library(index)
    reader.subscribe(group, after=ordercast.OLDEST)
    return reader


def finish_replay(reader):
    """Returns the number of messages before the join view, and whether a gap was reported."""
    events = []
    while not isinstance(event := reader.receive(60), ordercast.View):
        events.append(type(event))
    return events.count(ordercast.Message), ordercast.HistoryUnavailable in events
