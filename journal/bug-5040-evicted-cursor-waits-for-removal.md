# 5040: an evicted cursor waited for the removal of any silent daemon

**Found by** an independent test of the last fixes (a model), with real daemons. The fix of [5007](bug-5007-eviction-expires-a-valid-cursor.md) had caused it.

**Symptom.** The stores were full, and a leaf without history crashed. 20 fast readers with an evicted cursor got `expired` after 10 s instead of 2, and then `slow_reader`. With one broken link between leaves, `expired` took 61 s.

**Cause.** An eviction no longer ended the wait, but the readers had already joined. Their live events exceeded the pool, and the history evicted them before the refill.

**Fix.** The fix of 5007 was undone. Both bugs report their loss, and this one has the more common trigger.

**Test.** `tests/open_bugs/fixed_5040_*.py` fails with that fix.
