# The client frames of resumption, resending and prefixes

## Problem

Every restart of a client or its daemon loses the updates in between, and sending again after a crash repeats some. The remedy is a
history in the replicas' memory. Four more libraries are to be written before that history exists, so the frames are fixed first, and
they must leave the logic to the daemon and the implementation free. Nothing here is measured: the choices follow from the cases below.

`crates/wire` has the codecs, its `tests/resumption.rs` pins the bytes, and the [protocol page](../docs/internals/client-protocol.md#subscriptions) has the specification.
The daemon's implementation needed no change of a frame. It changed these rules of the first draft:

- A query ends an open predecessor only on the same daemon, and the cluster remembers a number of connections instead of a duration. See [request-outcomes.md](request-outcomes.md).
- PROGRESS is periodic on a busy stream too. Detecting an idle one would add a store to every delivery, to save 14 bytes in 3 s.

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
