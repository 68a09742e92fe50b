"""Encodes requests and decodes events, as docs/internals/client-protocol.md specifies."""

import re
import struct
from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import Final

from ._events import (
    OLDEST,
    Cursor,
    HistoryGap,
    HistoryUnavailable,
    JoinRefusal,
    JoinRefused,
    Member,
    Message,
    Prefix,
    Progress,
    Service,
    Start,
    Subscribed,
    SubscriptionEvent,
    SubscriptionRefused,
    Target,
    Unsubscribed,
    View,
    ViewCause,
)

MAX_PAYLOAD_BYTES: Final = 1 << 20
MAX_GROUPS_PER_SEND: Final = 64
MAX_GROUP_NAME_BYTES: Final = 255
MAX_CLIENT_NAME_BYTES: Final = 64
MAX_TARGET_BYTES: Final = MAX_PAYLOAD_BYTES
DAEMON_GROUP: Final = "$daemons"

PROTOCOL_VERSION: Final = 1
HELLO, SEND, JOIN, LEAVE, FLUSH = 0x01, 0x03, 0x04, 0x05, 0x06
MESSAGE, VIEW, JOIN_REFUSED, NOTICE, SEND_DENIED, TAIL_MARKER = 0x10, 0x11, 0x12, 0x13, 0x14, 0x15
SUBSCRIBE, UNSUBSCRIBE, PREDECESSOR, WINDOW = 0x07, 0x08, 0x09, 0x0A
TRACKED_LEAVE, RESUBSCRIBE = 0x0B, 0x0C
SUBSCRIPTION, SUBSCRIPTION_REFUSED, REPLAYED, PROGRESS, HISTORY_UNAVAILABLE = 0x16, 0x17, 0x18, 0x19, 0x1A
OUTCOME, LEASE_DENIED = 0x1B, 0x1C
REQUEST_TYPES: Final = frozenset((SEND, JOIN, LEAVE, SUBSCRIBE, UNSUBSCRIBE, TRACKED_LEAVE, RESUBSCRIBE))
WELCOME, REJECT, CREDIT, FRAGMENT, BACKLOG = 0x20, 0x21, 0x23, 0x24, 0x25

HEADER: Final = struct.Struct("<IB")
LENGTH_BYTES: Final = 4
_HELLO_FIELDS: Final = struct.Struct("<IB?IB")
_DENIALS_CAPABILITY, _CLAIMS_CAPABILITY, _SINGLE_PROCESS_CAPABILITY, _BACKLOG_CAPABILITY = 1, 2, 4, 8
_BACKLOG_FILE_CAPABILITY: Final = 16
_TAIL_CAPABILITY: Final = 32
_GRANT_CAPABILITY, SUBSCRIPTIONS_CAPABILITY, RESENDING_CAPABILITY = 64, 128, 256
_LEASE_DENIALS_CAPABILITY: Final = 512
RECEIVE_WINDOW_CAPABILITY: Final = 1024
LEFT_TARGETS_CAPABILITY: Final = 2048
LEAVE_ID_BYTES: Final = 8
ID_PAIR: Final = struct.Struct("<QQ")
_SHARD_FIELDS: Final = struct.Struct("<II")
_POSITION_FIELDS: Final = struct.Struct("<Q?")
_COUNT_FRAME: Final = struct.Struct("<IBQ")
_VIEW_FIELDS: Final = struct.Struct("<QQB")
_MEMBER_FIELDS: Final = struct.Struct("<Q?")
# The length, the type, the position, and the length of the sender's name.
_MESSAGE_PREFIX: Final = struct.Struct("<IBQ9xB")
_SENDER_OFFSET: Final = 13
_MAX_CACHE_ENTRY_COUNT: Final = 4096
# The daemon delivers to no other spelling of a connection id.
_DIRECT_ADDRESS_PREFIX: Final = re.compile(r"@[0-9a-f]{16}@")


def _encode_name(name: str, parameter: str, max_bytes: int) -> bytes:
    if not isinstance(name, str):
        raise TypeError(f"{parameter} must be str, not {type(name).__name__}")
    encoded = name.encode()
    if not 1 <= len(encoded) <= max_bytes:
        raise ValueError(f"{parameter} has {len(encoded)} bytes in UTF-8, expected 1 to {max_bytes}")
    return encoded


def _encode_frame(frame_type: int, body: bytes) -> bytes:
    return HEADER.pack(len(body) + 1, frame_type) + body


def encode_hello(
    name: str | None,
    receive_own_messages: bool,
    receive_limit_bytes: int | None,
    sends_claims: bool = False,
    resends: bool = False,
) -> bytes:
    encoded_name = b"" if name is None else _encode_name(name, "name", MAX_CLIENT_NAME_BYTES)
    if b"@" in encoded_name:
        raise ValueError(f"name {name!r} contains '@'")
    if receive_limit_bytes is not None and not 1 <= receive_limit_bytes < 1 << 32:
        raise ValueError(f"receive_limit_bytes is {receive_limit_bytes}, expected 1 to {(1 << 32) - 1}")
    fields = _HELLO_FIELDS.pack(PROTOCOL_VERSION, 0, receive_own_messages, receive_limit_bytes or 0, len(encoded_name))
    capabilities = _DENIALS_CAPABILITY | _SINGLE_PROCESS_CAPABILITY | _BACKLOG_CAPABILITY | _BACKLOG_FILE_CAPABILITY
    capabilities |= _TAIL_CAPABILITY | _GRANT_CAPABILITY | SUBSCRIPTIONS_CAPABILITY | RESENDING_CAPABILITY * resends
    capabilities |= RECEIVE_WINDOW_CAPABILITY | LEFT_TARGETS_CAPABILITY * resends
    capabilities |= (_CLAIMS_CAPABILITY | _LEASE_DENIALS_CAPABILITY) * sends_claims
    return _encode_frame(HELLO, fields + encoded_name + struct.pack("<I", capabilities))


@lru_cache(maxsize=_MAX_CACHE_ENTRY_COUNT)
def _encode_groups(groups: str | tuple[str, ...]) -> bytes:
    groups = (groups,) if isinstance(groups, str) else groups
    if not 1 <= len(groups) <= MAX_GROUPS_PER_SEND:
        raise ValueError(f"groups has {len(groups)} names, expected 1 to {MAX_GROUPS_PER_SEND}")
    names = [_encode_name(group, "group", MAX_GROUP_NAME_BYTES) for group in groups]
    for group in groups:
        if group.startswith("@") and not _DIRECT_ADDRESS_PREFIX.match(group):
            raise ValueError(f"group {group!r} is not a direct address, expected @16_LOWER_CASE_HEX_DIGITS@DAEMON_NAME")
    return bytes([len(groups)]) + b"".join(bytes([len(name)]) + name for name in names)


def encode_send(service: Service, groups: str | tuple[str, ...], payload: bytes | bytearray | memoryview) -> bytes:
    payload_bytes = len(payload) if type(payload) is bytes else memoryview(payload).nbytes
    if payload_bytes > MAX_PAYLOAD_BYTES:
        raise ValueError(f"payload has {payload_bytes} bytes, expected at most {MAX_PAYLOAD_BYTES}")
    if type(service) is not Service:
        raise TypeError(f"service must be Service, not {type(service).__name__}")
    encoded_groups = _encode_groups(groups)
    header = HEADER.pack(2 + len(encoded_groups) + payload_bytes, SEND)
    return b"".join((header, b"\1" if service is Service.SAFE else b"\0", encoded_groups, payload))


def _encode_joinable_group(group: str) -> bytes:
    encoded = _encode_name(group, "group", MAX_GROUP_NAME_BYTES)
    if group.startswith("@"):
        raise ValueError(f"group {group!r} starts with '@', so it is a direct address")
    return encoded


def encode_group_request(frame_type: int, group: str) -> bytes:
    return _encode_frame(frame_type, _encode_joinable_group(group))


def _encode_prefix(prefix: Prefix) -> bytes:
    encoded = b"" if prefix.prefix == "" else _encode_name(prefix.prefix, "prefix", MAX_GROUP_NAME_BYTES)
    if encoded.startswith(b"@"):
        raise ValueError(f"prefix {prefix.prefix!r} matches no group, because '@' starts a direct address")
    if not 0 <= prefix.shard_index < prefix.shard_count < 1 << 32:
        raise ValueError(f"{prefix} is invalid, expected 0 <= shard_index < shard_count < {1 << 32}")
    return bytes([len(encoded)]) + encoded + _SHARD_FIELDS.pack(prefix.shard_index, prefix.shard_count)


def _encode_target(target: Target) -> bytes:
    if isinstance(target, Prefix):
        return b"\1" + _encode_prefix(target)
    encoded = _encode_joinable_group(target)
    return bytes([0, len(encoded)]) + encoded


def encode_targets(targets: Iterable[Target]) -> bytes:
    encoded = b"".join(map(_encode_target, targets))
    if len(encoded) > MAX_TARGET_BYTES:
        raise ValueError(f"the groups and prefixes take {len(encoded)} bytes, expected at most {MAX_TARGET_BYTES}")
    return encoded


def list_targets(targets: Target | Iterable[Target]) -> list[Target]:
    return [targets] if isinstance(targets, str | Prefix) else list(targets)


def parse_start(after: Cursor | str | None) -> Start:
    if after is None:
        return None
    if not isinstance(after, Cursor | str):
        raise TypeError(f"after must be Cursor or str, not {type(after).__name__}")
    return OLDEST if after == OLDEST else Cursor.parse(str(after))


def encode_subscribe(start: Start, targets: Iterable[Target], leave_ids: Sequence[bytes] = ()) -> bytes:
    """The last of `targets` have the unanswered leaves `leave_ids`. It omits the ids that do not fit."""
    encoded_start = b"\1" + ID_PAIR.pack(*start) if isinstance(start, Cursor) else b"\0" if start is None else b"\2"
    encoded_targets = encode_targets(targets)
    leave_count = min(len(leave_ids), (MAX_TARGET_BYTES - len(encoded_targets)) // LEAVE_ID_BYTES)
    if leave_count == 0:
        return _encode_frame(SUBSCRIBE, encoded_start + encoded_targets)
    encoded_ids = struct.pack("<I", leave_count) + b"".join(leave_ids[-leave_count:])
    return _encode_frame(RESUBSCRIBE, encoded_ids + encoded_start + encoded_targets)


def encode_tracked_leave(target: Target, leave_id: bytes) -> bytes:
    return _encode_frame(TRACKED_LEAVE, leave_id + _encode_target(target))


def encode_change(target: Target, is_join: bool) -> bytes:
    if not isinstance(target, Prefix):
        return encode_group_request(JOIN if is_join else LEAVE, target)
    return encode_subscribe(None, [target]) if is_join else _encode_frame(UNSUBSCRIBE, _encode_prefix(target))


def encode_predecessor(generation: int, connection_id: int) -> bytes:
    return _encode_frame(PREDECESSOR, ID_PAIR.pack(generation, connection_id))


def encode_flush(refused_count: int) -> bytes:
    return _COUNT_FRAME.pack(_COUNT_FRAME.size - LENGTH_BYTES, FLUSH, refused_count)


def encode_window(consumed_bytes: int) -> bytes:
    return _COUNT_FRAME.pack(_COUNT_FRAME.size - LENGTH_BYTES, WINDOW, consumed_bytes)


# The decoders raise one of these for a malformed frame.
DECODE_ERRORS: Final = (IndexError, ValueError, struct.error)


def decode_name(body: bytes, offset: int) -> tuple[str, int]:
    """Returns the name at `offset` and the offset after it."""
    end = offset + 1 + body[offset]
    if end > len(body):
        raise ValueError(f"the name at offset {offset} exceeds its field")
    return body[offset + 1 : end].decode(), end


def _decode_members(body: bytes) -> tuple[Member, ...]:
    members = []
    offset = 0
    while offset < len(body):
        connection_id, is_suspended = _MEMBER_FIELDS.unpack_from(body, offset)
        name, offset = decode_name(body, offset + _MEMBER_FIELDS.size)
        members.append(Member(connection_id, name, is_suspended))
    return tuple(members)


def decode_view(body: bytes) -> View:
    position, generation, cause = _VIEW_FIELDS.unpack_from(body)
    group, offset = decode_name(body, _VIEW_FIELDS.size)
    (changed_bytes,) = struct.unpack_from("<I", body, offset)
    changed_end = offset + 4 + changed_bytes
    if changed_end > len(body):
        raise ValueError(f"changed_bytes {changed_bytes} exceeds the frame")
    changed, snapshot = _decode_members(body[offset + 4 : changed_end]), _decode_members(body[changed_end:])
    return View(position, generation, ViewCause(cause), group, changed, snapshot)


def decode_join_refused(body: bytes) -> JoinRefused:
    return JoinRefused(body[1:].decode(), JoinRefusal(body[0]))


def _decode_prefix(body: bytes, offset: int) -> Prefix:
    prefix, offset = decode_name(body, offset)
    return Prefix(prefix, *_SHARD_FIELDS.unpack_from(body, offset))


def decode_subscription_event(frame_type: int, body: bytes, generation: int) -> SubscriptionEvent:
    if frame_type == SUBSCRIPTION_REFUSED:
        return SubscriptionRefused(_decode_prefix(body, 1), JoinRefusal(body[0]))
    if frame_type == HISTORY_UNAVAILABLE:
        return HistoryUnavailable(HistoryGap(body[0]))
    position, flag = _POSITION_FIELDS.unpack_from(body)
    if frame_type == PROGRESS:
        return Progress(Cursor(generation, position), flag)
    return (Subscribed if flag else Unsubscribed)(position, _decode_prefix(body, _POSITION_FIELDS.size))


@lru_cache(maxsize=_MAX_CACHE_ENTRY_COUNT)
def _decode_sender(encoded: bytes) -> Member:
    return _decode_members(encoded)[0]


@lru_cache(maxsize=_MAX_CACHE_ENTRY_COUNT)
def _decode_destination(encoded: bytes) -> tuple[Service, tuple[str, ...]]:
    groups = []
    offset = 2
    for _ in range(encoded[1]):
        group, offset = decode_name(encoded, offset)
        groups.append(group)
    return Service(encoded[0]), tuple(groups)


def decode_messages(data: bytes, offset: int, generation: int, messages: list[Message]) -> int:
    """Appends the consecutive complete MESSAGE or REPLAYED frames at `offset`, and returns the offset after them.

    This is the hot loop, so senders and destinations come from caches, and `Message.__new__` is bypassed.
    """
    size, prefix_bytes, unpack_prefix = len(data), _MESSAGE_PREFIX.size, _MESSAGE_PREFIX.unpack_from
    append, create = messages.append, tuple.__new__
    expected_type = data[offset + LENGTH_BYTES]
    # The messages share one dictionary, because one for each adds a quarter to the time.
    attributes = {"generation": generation, "is_replayed": expected_type == REPLAYED}
    set_attributes = vars(Message)["__dict__"].__set__
    while offset + prefix_bytes <= size:
        length, frame_type, position, name_bytes = unpack_prefix(data, offset)
        end = offset + LENGTH_BYTES + length
        if frame_type != expected_type or end > size:
            break
        content_start = offset + prefix_bytes + name_bytes
        payload_start = content_start + 3 + data[content_start + 2]
        group_count = data[content_start + 1]
        if group_count > 1:
            for _ in range(group_count - 1):
                payload_start += 1 + data[payload_start]
        if payload_start > end or not group_count:
            raise ValueError(f"the message at position {position} has invalid destinations")
        service, groups = _decode_destination(data[content_start:payload_start])
        sender = _decode_sender(data[offset + _SENDER_OFFSET : content_start])
        message = create(Message, (position, sender, service, groups, data[payload_start:end]))
        set_attributes(message, attributes)
        append(message)
        offset = end
    return offset
