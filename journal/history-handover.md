# The handover of the history at a stop

**Problem.** Graceful stops lost history in three ways: the time ran out on redundant copies ([2601](bug-2601-rolling-restart-loses-history.md)), concurrent stops gathered all copies on one daemon ([2602](bug-2602-concurrent-stops-merge-copies.md)), and no daemon accepted a copy ([2804](bug-2804-restart-beside-leaf-only-hosts.md)).

## Order and duration

The queue is sorted by the number of running daemons that have a segment, and a segment returns to it after each copy. So every segment has one copy before any gets a second.
Only last copies extend the handover beyond `removal_timeout`, and only to twice that: the stopping daemon's own clients cannot reconnect meanwhile, and their cursors last 60 s.

## Who prevents two shards of one message on one daemon

| Option | Result |
| --- | --- |
| The offer lists the holders, and the target declines a related shard unless it is the last target (on paper) | It needs protocol version 9, so it would not protect the rolling restart of the upgrade, or any cluster that stays at version 8 |
| Select targets at random (on paper) | Five senders and 15 targets still collide in half of the stops, and a rolling restart copies each segment more often |
| **Chosen:** the sender checks the inventory that confirms its copy | No message changes, and a target of an earlier build works too |

A target inserts copies one at a time, and each inventory lists all that it has. Of several senders with related shards, at most the first therefore sees its copy alone there. Each other one makes a further copy, as long as some daemon has fewer related shards.
If two shards both counted as alone on one daemon, the later check would have seen both. So the shards end on distinct daemons if enough exist.
The rank counts related shards instead of testing for one, which also spreads them when every target has some.

**Cost.** A collision wastes the copies that were in flight, at most 12 segments or 3 MiB for each sender and target. After that, the rank avoids a target that has any shard of another holder. With a history of only 1.4 MB, 12 concurrent stops copied 6.0 MB instead of 2.9 MB.

**Not solved.** At protocol version 8, the rank ignores [failure domains](bug-2602-concurrent-stops-merge-copies.md). The daemon that stops runs the handover, so each stop of an earlier build still has that build's order and limits.
