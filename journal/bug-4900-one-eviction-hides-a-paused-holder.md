# 4900: one eviction hides the messages of a paused holder

**Found by** an independent test of the replays (a model), with real daemons. [The expiry rule](history-expiry.md) brought it back, and 0.3.0 has it too.

**Symptom.** All hosts had equal limits. A replica in two holder groups evicted, and its partner, which had every message, paused for 2 s. A replay from the oldest position had 704 of 1,240 messages, and no notice.

**Cause.** The rule took an eviction as proof for all daemons with the same `history_bytes`. Their reach depends on their traffic.

**Fix.** Only age proves an expiry, or an eviction that [every other holder shares](history-expiry.md). At protocol version 8 an inventory does not state the reason for a discard, so only those with over a quarter of the limit free count.

**Cost.** While memory limits the history and any daemon is silent, unless the evictions are shared, a replay from the oldest position waits for that daemon or its removal. Under traffic it then ends with `expired`. A cursor that is too old gets its `expired` that late.

**Test.** `random_limits` now also draws overlapping holder groups and uneven traffic, and silences the only owner of a message. Without the fix, 2 of its first 12 seeds omit messages. `replays_of_full_stores_end_after_the_removal_of_a_crashed_daemon` bounds the wait.
Its requirement that one silent daemon causes no wait now applies only to stores with space.
