# 4900: one eviction hides the messages of a paused holder (open)

**Found by** an independent test of the replays (a model), with real daemons. [The expiry rule](history-expiry.md) brought it back, and 0.3.0 has it too.

**Symptom.** All hosts had equal limits. A replica in two holder groups evicted, and its partner, which had every message, paused for 2 s. A replay from the oldest position had 704 of 1,240 messages, and no notice.

**Cause.** The rule took an eviction as proof for all daemons with the same `history_bytes`. Their reach depends on their traffic.

**A fix that was undone** (48ca5aa5). Only age proved an expiry, or an eviction that every other holder shares, which a cluster with followers never has. With full stores, any silent daemon then made every replay from the oldest position wait for its removal, and end with `expired` and no message: [5005](bug-5005-crashed-leaf-fails-oldest-replays.md).
That needs only one crashed leaf, and this bug needs uneven holders, an eviction and a silent holder. Here the omitted messages are all older than an evicted one, and the reader gets a suffix without a gap.

**Untried.** Wait only for a silent daemon that is or recently was a replica, or the target of a copy. The reader's daemon does not know the targets.

**Test.** `silent_daemons_do_not_change_the_result_under_uneven_traffic` is the expected failure.
