# The cost of a descriptor

## Problem

Every replica receives and applies every descriptor, so more hosts do not divide that work. At 150,000 sends/s on separate hosts, the sequencer took a third of a follower's time, and descriptors were 33 of the log's 54 bytes per send.
A profile showed no hot loop, only cache misses: the group's bucket, the origin's entry in the daemon table, the payload's entry, and the write of the item.

## Changes

| Change | Before | After |
| --- | --- | --- |
| A descriptor omits its origin, number and previous checksum if it continues the previous one, and the prefix that its first name shares | About 30 bytes | 13 or 22 bytes |
| A set of up to 11 daemons is an inline list, and a larger one is a shared bitmap | A group took 104 bytes, on 2 or 3 cache lines | One cache line |
| An item has that set, and its frame's head is built only when it is written | 160 bytes | 104 bytes |
| Origins and payload entries are loaded for a whole log entry at once | One miss after another | The misses overlap |
