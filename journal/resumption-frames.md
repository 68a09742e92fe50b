# The client frames of resumption, resending and prefixes

## Problem

Every restart of a client or its daemon loses the updates in between, and sending again after a crash repeats some. The remedy is a
history in the replicas' memory. Four more libraries are to be written before that history exists, so the frames are fixed first, and
they must leave the logic to the daemon and the implementation free. Nothing here is measured: the choices follow from the cases below.

`crates/wire` has the codecs, and its `tests/resumption.rs` pins the bytes. The daemon implements only `grant`. It grants neither other
capability, and ends a connection that sends their frames with `protocol_violation`. Once it does, this specification moves to
`docs/client-protocol.md`, whose notation it uses.

## Frames

`prefix` is `text: name` (0 to 255 bytes), `shard_index: u32`, `shard_count: u32`. It matches the groups that start with the text and whose
name's CRC-32, modulo `shard_count`, is `shard_index`. It never matches `$daemons` or a direct address.

| Capability | Type | Frame | Body |
| --- | --- | --- | --- |
| 7 `subscriptions` | 0x07 | SUBSCRIBE | `start: u8` (0 now, 1 after `generation: u64`, `position: u64`, 2 oldest), then targets up to the end: 0 and a group `name`, or 1 and a `prefix` |
| | 0x08 | UNSUBSCRIBE | `prefix` |
| | 0x16 | SUBSCRIPTION | `position: u64`, `is_subscribed: bool`, `prefix` |
| | 0x17 | SUBSCRIPTION_REFUSED | `reason: u8` as in JOIN_REFUSED, `prefix` |
| | 0x18 | REPLAYED | As MESSAGE |
| | 0x19 | PROGRESS | `position: u64`, `is_replaying: bool` |
| | 0x1a | HISTORY_UNAVAILABLE | `reason: u8` (0 `expired`, 1 `lost`, 2 `other_generation`, 3 `future_position`) |
| 8 `resending` | 0x09 | PREDECESSOR | `generation: u64`, `connection_id: u64` |
| | 0x1b | OUTCOME | Empty if unknown. Otherwise `request_count: u64`, `denied_send_count: u64` |

SUBSCRIBE and UNSUBSCRIBE are requests: they have a cost, an order among the sends, and the size limit of a SEND. Each target is refused by
itself, as a join is. A start other than 0 is valid only before any other JOIN or SUBSCRIBE, because a replay would follow later events.

The stream after a SUBSCRIBE with such a start is:

1. A SUBSCRIPTION for each prefix, and a PROGRESS with `is_replaying`. Their position is the cursor's, or the start of the history.
2. The REPLAYED messages, in order, with PROGRESS frames between them.
3. If the replay cannot be completed, HISTORY_UNAVAILABLE. It replaces 1 and 2 if that is known at once, except for the SUBSCRIPTION frames, which then have the live position.
4. A PROGRESS without `is_replaying`, the join views, and the live events.

After any SUBSCRIBE, even one without targets, the daemon sends a PROGRESS at once, and then whenever the stream has been idle for a few
seconds. No event after bug 109's marker is a valid cursor, and none is needed, because that generation has ended.

The cluster remembers the ended connections that were granted `resending` for as long as its history. PREDECESSOR is free, like FLUSH, and
its OUTCOME follows once the end of that connection is ordered. If the connection is still open, the query ends it.

## What a library does

- It keeps each request until a CREDIT confirms it, and the position of the last event or PROGRESS that the application has taken.
- After a disconnect it subscribes after that cursor to the groups of its views and of its unanswered joins, and to its prefixes.
- It sends PREDECESSOR for the last connection that has taken a request, waits for OUTCOME, and sends the requests after `request_count` again. It also repeats
  each earlier leave whose view it has not seen. With an unknown outcome it reports the unconfirmed sends, and repeats none.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where does a message get its generation? | Once, in WELCOME | In each MESSAGE: 8 bytes on 1.5 million deliveries/s, and a second encoding of a frame that all local recipients share. From the views: a prefix subscriber has none |
| How does a library know that the daemon has a feature? | WELCOME lists the granted bits | Trying it ends the connection with `protocol_violation`, which names no cause |
| One request for all groups, or a cursor on each JOIN? | One | Replays of several joins must be merged into one order, and the daemon cannot know that the last join has arrived |
| How is a replayed message marked? | By its type | A start and an end frame alone need state in each library. The replay builds its frames for one connection anyway |
| How does a quiet reader's cursor advance? | PROGRESS | The first draft had only the events' cursors. A truck's group that is quiet for a minute would then always get `expired`, although it has missed nothing |
| What follows a failed replay? | The live stream, after an explicit event | A notice needs a new reason, and leaves the resent requests in doubt again. Undoing the joins races with the client's later JOIN and LEAVE |
| Where is the predecessor named? | In its own frame | In HELLO, the handshake would wait up to `removal_timeout` for a crashed daemon's removal, beyond the libraries' timeout, and the replay with it |
| What does OUTCOME count? | Requests | `confirmed_bytes` ties the sequencer to the cost formula. Ordered sends alone would repeat a message after a denial that the crash has hidden |
