# The live events behind a replay

## Problem

A replay runs at its reader's pace, and the live events wait behind it. They counted as unread, so the daemon [joined late](replay-and-join.md) to keep them few, and the connection's requests waited with the join.
That trade had no good setting. A request waited for up to a minute (2470, 2483), and the waiting subscriptions filled the send buffer (3009). A request that forced the join after 1 s got a fast reader disconnected (4481, 4260), as did many replays at once (3001) or many join views (2709).

## Invariants

- No request waits for a replay.
- An event that the client cannot read yet is not unread.
- No event or PROGRESS passes an undelivered position.

## Mechanism

A SUBSCRIBE of only groups is ordered at once. The events behind the replay are held in a pool of a quarter of the receive budget. While that is full, a replay above its share keeps only the position of a message, in one or two bytes, and later *refills* it from the history.
The live delivery has already selected each position. A refill therefore needs only a filter that is wide enough, and no rule for own messages, leaves or shards.
Pages and held frames merge into an output queue, which the reader's pace empties. A replay ends only when both queues are empty. Otherwise it stays in the table, also after an error, until its client is disconnected.

A kept position leaves its queue in one statement, together with its message. A page that passes one, or a verdict of the history, gives `slow_reader`. The client resumes at its cursor, and then learns the reason.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| What bounds the held events? | Positions and refills | References to shared frames: they help only readers of the same group, and the simulator would not run them. A late join: see above |
| Positions before the join, with over 1,024 targets | They stay frames, for the short time between two records | Keeping them: each page would have to delete the positions that it covers, and a replay from the oldest position can start after one |
| A replay's share of a full pool | (2 × pool − used) / replays | pool / replays: earlier replays keep their frames, so n replays that start in turn take about ln n pools. That exceeds the budget from about 30 |
| PROGRESS after the join | Held like any event, so its order needs no rule | Inserting it ahead of the held events: it needs a position below all of them, which the client's last message already states |
| A refusal by the sequencer | Held at its position | Delivered at once, as before: with an early join it precedes the SUBSCRIPTION and the replayed messages of its own target |
| The filter of a refill | Every target whose addition was held, until its removal is in the output queue | A pass for each change of the targets: a client that joins for each request would get one message for each round trip |
| Do small pages apply while the pool is full? | No | Yes, as the pool is a quarter of the budget: 64 KiB for each 2 ms is about 32 MB/s, so the pool of a faster group would stay full |
| The targets' memory | An estimate counts in the receive budget | Freeing the history's copies during a pause: a paused replay would lose its part of the present round |
| A stalled reader with a deferred join | It is joined by its next request or flush, or disconnected after `history_ms` | The two timeouts of 1 s and 10 s, which are deleted |

A frame that exceeds the rest of the reader's limit waits until nothing is unread. Otherwise the PROGRESS beside it would make two events, and only one may exceed the limit.
One poll releases to no further replay after 512 KiB, because a pool of small frames would otherwise stall the daemon for longer than `suspicion_timeout`.

## Sends after an overload

A prefix can select more than its host receives. The evicted worker resumes, and its first send would order the SUBSCRIBE and repeat the overload. So for `history_ms` after such an eviction, sends pass a SUBSCRIBE of only prefixes.
A `Refusal` record completes that request first, because confirmations and outcomes count a prefix of the requests. Its later records are all marked as not the last, so they count as none, and the daemon counts them to find the join.
A new record for this would need protocol version 9. These two exist in version 8.

## Costs

- A client is a member from the start of its replay. Others can see it in a view long before it reads their messages.
- PROGRESS without `is_replaying` means current as of the join. A stop treats the connection as replaying until both queues are empty.
- Views stay frames, and each replay has its own copy. Many replays in groups whose members all join at once can therefore still reach the receive budget.
- A stalled replay can hold the whole pool for `history_ms`. A reader that is slower than its groups is disconnected only when a kept position expires.
- A refill needs a complete span of the history, so a lost message of another group can disconnect a reader that is above its share.

## What the tests have found

- With 400 real readers, the first version still lost 180: see [3001](bug-3001-replays-evict-fast-readers.md).
- The history seed 5102 showed `OmittedHistory`. A daemon's replays from the oldest position share one search, whose result lay after a loss and beyond the join of one of them. That replay then had no message, although its own span ended before the loss. It now gets its own search. The scripted test then showed the converse: that search's result gave the other replay `lost`. So a replay that has failed takes no result of a search with an earlier end.
- The simulator's clients counted as flushing at all times, so no SUBSCRIBE was ever deferred. They now do not flush after that request.
