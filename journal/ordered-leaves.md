# Leaves that outlast a connection

**Problem.** A resuming client owes its application the messages of a group up to its leave, and none after it. If the connection ends with unread events, the library does not know the leave's position, or whether it has one. It subscribed to the group again and repeated the leave, which was [bug 3107](bug-3107-flushed-leave-is-undone.md).

**Decision.** The library gives each leave a random id of 64 bits. The sequencer keeps the first position of the last 131,072 ids. The next connection names its unanswered ids in its subscription, and the sequencer joins only the targets whose id it lacks. For the others, the daemon ends the replay's messages at that position, and inserts the leave's event there. [The protocol page](../docs/internals/client-protocol.md#leaves) has the rules.

## Options

They were compared on paper.

| Option | Why not |
| --- | --- |
| Omit the group once the leave is confirmed | It passes the bug's script, but loses the group's unread messages from before the leave |
| Tell the library the position in a frame that passes the events, like CREDIT | It needs no state in the sequencer. But a crash discards that frame too, unless the program was in a `flush` |
| Key the table by member name and target, and delete the entry at a join. That was the first design | After leave, join, send and leave, of which a crash leaves only the first ordered, the entry would stand for the second leave. The resent message would then not reach its own sender. It also fails if the daemon's name changes. An id needs no hash, and no work at a join |
| End a pass of the replay at each leave | 10,000 leaves would take 10,000 rounds of reads. A filter on the replay's frames takes none, and does not depend on how passes work |
| A query for the positions, before a deferred subscription | The table could forget an id between the query and the join. One record decides both |

Without a replay in the same generation, no message from before the leave is due. The target then ends at once, whether or not its leave was ordered, so a restarted cluster sees no join of it.

## Costs and limits

- It needs protocol version 9 and the capability `left_targets`. Without either, and for an id that the table has forgotten, the group is joined and left again as before.
- A full table takes about 6 MiB in each replica, and under 2 MiB of a snapshot. A leave's record is 8 bytes longer.
- The history still reads a left target up to the join, and the daemon discards those messages.
- Such a subscription is ordered before its replay, even if it has a prefix.
- The ids share the 1 MiB of a subscription's targets. A library omits those that do not fit.
- A leave that a later join of the same group follows is not tracked. That join gets the replay, like any unanswered one.
