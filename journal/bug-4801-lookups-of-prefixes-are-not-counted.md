# 4801: the lookups of prefixes were not counted for live messages

**Found by** the [benchmark of the limits](limits-benchmark.md).

**Symptom.** With 65,536 nested prefixes and shards, one client's messages to 64 groups of 255 bytes made iterations of 490 ms.

**Cause.** Such a message takes 524,000 lookups on every replica, and on the subscribers' daemon. The budgets of an iteration and of a token visit counted only its bytes. That daemon also listed a prefix's subscribers once for each matching group.

**Fix.** A prefix table counts its lookups and updates, and both budgets of an iteration include those. An upstream treats a message with 512 or more lookups like one to a dense group, at 16 lookups for each delivery, so other origins' records pass it. A daemon takes each prefix's subscribers once for a message. The table of texts is now the sharded one of the groups, so its growth rehashes at most 28,672 of them. All of this works at protocol version 8.

**Failed attempt.** The first estimate read the names of a large message from its first fragment, which has only the sender. The test found that.

**What remains, by reading.** One record still routes all safe messages that it releases, and a run of up to 48 descriptors. The origin's other clients wait behind the paced messages of a window.

**Tests.** `messages_with_many_lookups_are_paced_and_others_pass_them` covers the pacing, and the benchmark's case `nested` the iterations.
