# 1430: a brief pause of a retiring host ends a deferred adoption (open)

**Found by** an independent test of 10e3af8 (a model), with the script `pause_ends_deferral`. It is a regression of that commit, and a case of 1322.

**Symptom.** One of three hosts was being replaced, and paused for 0.6 s after the reloads. Another crashed before the new host had started, and the remaining client got `no_quorum`.

**Cause.** During the suspension, the old list tolerates no more failures than the new one, and `poll_end` then ends the deferral permanently.

**Why it stays.** No fix was tried. Undoing 10e3af8 would bring back 1412, which has the same effect, and 1413.

**Test.** None yet.
