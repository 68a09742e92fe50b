# 1051: a send that was denied after an eviction counted as ordered

**Found by** a search for other causes of [1050](bug-1050-flush-hides-discarded-denial.md) (a model). It was shown in a unit test, not with separate processes.

**Symptom.** On shared memory, the send was outside `unknown_sends`, and no error reported it.

**Cause.** The daemon still submits an evicted client's accepted requests, but its closed queue gets no new count of denials. If the daemon lost its quorum before the last of them, that second notice confirmed the denied ones.

**Fix.** Only the first notice confirms requests. It has no cost.

**Test.** `send_that_is_denied_after_an_eviction_stays_unknown` fails without the fix.
