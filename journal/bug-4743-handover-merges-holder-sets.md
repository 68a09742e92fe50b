# 4743: a scale-down left messages on too few daemons

**Found by** an independent test of the operator's tools (a model), with real daemons.

**Symptom.** 15 of 20 daemons stopped in turn under a light load. One crash then lost a part of the history, although each message should have two copies.

**Cause.** Each stop changes the holders, so one segment had messages with several sets of them. Every remaining daemon had some related shard, and the handover made one copy at the daemon with the fewest. That daemon could already be the only other owner of some message.

**Fix.** If no owner of the segment is free of related shards, the sender checks each message. While one has more shards than owners, it makes a further copy at a daemon without that message. A shard that no daemon lists does not count, because daemons that stop together cannot always see each other, and would each make `commit_copies` copies.

**Cost.** A stop in a small cluster can copy a segment several times, within the same time limit.

**Test.** `scale_down_keeps_each_message_on_distinct_daemons` runs at versions 8 and 9, and fails without the fix.
