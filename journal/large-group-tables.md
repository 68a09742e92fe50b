# A client in a million groups

## Problem

Every sequencer emitted the views of a disconnect, a suspension, a resumption or a removal in one step, at about 3 µs per group. With 990,000 groups
the token stopped for seconds, healthy members were excluded, and each of those suspensions could repeat the stall. Three more steps grew with the table:
the rehash during the joins, the copy of all names at the start of a listing or an export, and the reallocation of a `groups` reply.

## Suspension and resumption

No message may be ordered between a suspension and its views. Otherwise a client of two groups could get a safe message in one before it learns, in the other, that a member lacks it.

| Option | Result |
| --- | --- |
| Emit the views in paced steps, and a group's view before its next event | Rejected on paper. It weakens that promise, and a daemon that flaps needs a queue of incomplete changes |
| Split the step over several polls, without applying other records | Rejected on paper. The token survives, but every client still waits 3 s |
| Reserve positions only for groups whose members are all on the suspended daemon | Rejected on paper. A logger that shares each group with a client elsewhere stalls the ring as before |
| Number the groups by a counter, and reserve one position per number | Rejected on paper. With 30,000 new groups per second, positions would overflow within years |
| Give each group a reusable index, and reserve one position per index. One item names the members, and each daemon derives its own views | Chosen. The sequencer touches no group |

- The item names members by ranges of connection ids, which a process counts up. A daemon's name would be ambiguous while groups still list the clients of its previous incarnation.
- Each daemon has an index from connection ids to groups. Without it, a daemon with a million groups would scan them all at every suspension in the cluster.
- A resumed daemon is active while it delivers its million views, so safe messages would wait for it, and its lag would suspend it again. It therefore acknowledges up to 64 MiB of later items, and handles them afterwards.

## Disconnect and removal

These views need not be adjacent, and the table entries have to be freed anyway. The record takes a first step, and the leader writes one record for each further step.

| Option | Result |
| --- | --- |
| Derive these views at the daemons too, and free the table in the background | Rejected on paper. The client's own daemon would stop for a second, and the reuse of indexes and slots would still need ordered steps |
| The origin submits the steps | Rejected on paper. A removed daemon cannot |
| Steps of 1,024 groups every 10 ms, with 256 equal shards | **Wrong guess:** 1.5 µs per group. It is 2.7 µs, mostly cache misses. All shards also shrank within the same 0.3 s, and other clients waited 250 to 400 ms near the end |
| Steps of 512 every 8 ms, and shards whose sizes span a factor of 3 | Chosen. Longest wait 65 ms. The two changes were measured only together |

A join or a safe message first removes the ended connections from its own groups. The joiner can have the name of one, and a safe message does not wait for a removed daemon.

## Promotion

The snapshot was taken first, so the members kept the log throughout the copy of the groups. With 990,000 groups at a saturating load, every transfer passed the limit of 160 MiB, and a crashed member was not replaced in 13 s.

| Option | Result |
| --- | --- |
| Raise the limit in proportion to the table | Rejected on paper. Every member would hold up to 600 MB more, and the learner would then have seconds of log to apply |
| Slow the ring during a transfer | Rejected on paper. All clients would wait for a background task |
| Copy the groups first, then again those that changed, and take the snapshot when none is left | Chosen. The log is kept only for the last 1 MiB. It replaces the encoding of each group before its first change |

## Listing

The reply was one vector. Its growth, the insertion of the header and its release each touched 90 MB, at up to 1.3 ms per MiB of new pages, and the daemon was suspended as silent.
The suspension then caused the stall above. The reply now stays in its chunks until the socket takes them.

## Results

30 daemons, one run each. "Before" had 10,000 sends/s on a busy machine, and "after" had 40,000 on 32 cores without other work. The waits are the longest of clients on other daemons.

| A client in 990,000 groups | Before | After | After, with 18 replicas |
| --- | --- | --- | --- |
| Joins | 4 to 8 false suspensions | None | None |
| Exits | 5,131 ms, and 3 false reformations | 32 ms | 30 ms |
| Its daemon pauses for 0.3 s | 2,937 ms, and a false reformation | 105 ms, the time to suspend any leaf | 110 ms |
| Its daemon crashes and restarts | Not measured | 105 ms, likewise | |
| `ordercast groups` lists them | 232 ms in a run without a suspension of that daemon | 22 ms | |
| A ring member crashes at 150,000 sends/s, time until its role is refilled | Over 9 s, with only the snapshot unchanged | 2.7 s | 2.6 s |

The other clients of the paused daemon wait 1.4 s for its 2 million views. Deferring the views per client would remove that, and is not built.
