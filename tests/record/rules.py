"""The documented limits and the rules of addressing, which several checks use."""

import zlib

SECOND = 1_000_000
REMOVAL_TIMEOUT_US = 10 * SECOND
# guarantees.md: 10 x suspicion_timeout on slow hosts, 130 ms to reform, 100 ms for queueing, 150 ms for a new upstream.
MAX_FAULT_WAIT_US = 1_380_000
# "Agreed ones do not wait" is checked as less than suspicion_timeout, and "about X" as at most 2 X, both as medians.
MAX_MEDIAN_WAIT_US = {"leaf/agreed": 100_000, "leaf/safe": 200_000, "member/agreed": 260_000, "member/safe": 260_000}
MAX_MEDIAN_WAIT_US.update({"follower/agreed": 260_000, "follower/safe": 400_000})
# The bound on a delivery between two healthy daemons while the cluster tolerates the faults.
MAX_HEALTHY_DELIVERY_US = 3 * SECOND
# failure-handling.md: the library reports a lasting pause within 13 s, and a tail delays a notice by at most 6 s.
MAX_NOTICE_DELAY_US = 13 * SECOND
MAX_TAIL_DELAY_US = 6 * SECOND
MAX_COMMIT_COPIES = 5
SEND_BUFFER_BYTES = 4 << 20
MAX_PAYLOAD_BYTES = 1 << 20
REMOVAL_CAUSES = {"leave", "disconnect", "slow_reader", "daemon_stopped", "daemon_failed"}
DEGRADATION_SCENARIO_NAMES = {"packet_loss", "rate_limit", "broken_link", "repeated_pause", "partial_partition"}
TIMEOUT_END_REASONS = {"no_quorum", "daemon_removed", "daemon_silent"}


def get_direct_address(connection):
    return f"@{connection.connection_id:016x}@{connection.daemon}"


def is_match(target, group):
    if isinstance(target, str):
        return target == group
    text, shard_index, shard_count = target
    is_reserved = group == "$daemons" or group[0] == "@"
    return not is_reserved and group.startswith(text) and zlib.crc32(group.encode()) % shard_count == shard_index


def is_addressed(targets, groups):
    if any(group in targets for group in groups):
        return True
    return any(is_match(target, group) for target in targets if not isinstance(target, str) for group in groups)


def estimate_frame_bytes(event):
    return event.payload_bytes + 64 + sum(len(group) + 1 for group in event.groups) + 32 * len(event.changed)


def is_safe(event):
    return event.content.startswith("safe")
