# 5006, 5007: another holder's eviction expired a valid cursor (open)

**Found by** an independent test of the fixes (a model), with real daemons. They are the effect of [4900](bug-4900-one-eviction-hides-a-paused-holder.md) on a cursor.

**Symptom.** One holder had evicted a message, and its partner paused for 5 s. A cursor before that message got `expired`.

**A fix that was undone** (fe63f686). From protocol version 9, only an expiry by age ended the wait for a silent daemon. That closed 5007, but caused [5040](bug-5040-evicted-cursor-waits-for-removal.md), which needs only a crash of any daemon.

**Not tried.** Keep that wait, but accept an eviction as proof once the replay exceeds its share of the pool, or its daemon stops.

At version 8, an inventory does not state why it has discarded a message (5006).

**Test.** The tester's script failed in 5 of 5 runs, and held in 2 of 2 with the undone fix. The project has no test of either, apart from the expected failure of 4900, which has the same cause.
