# 5006, 5007: another holder's eviction expired a valid cursor (5006 is open)

**Found by** an independent test of the fixes (a model), with real daemons. They are the effect of [4900](bug-4900-one-eviction-hides-a-paused-holder.md) on a cursor.

**Symptom.** One holder had evicted a message, and its partner paused for 5 s. A cursor before that message got `expired`.

**Fix of 5007.** From protocol version 9, only an expiry by age ends the wait for a silent daemon. A cursor that is too old for full stores therefore gets its `expired` only after that daemon's return or removal.

**Open.** At version 8, an inventory does not state why it has discarded a message (5006).

**Test.** The tester's script failed in 5 of 5 runs, and holds in 2 of 2. The project has no test of either.
