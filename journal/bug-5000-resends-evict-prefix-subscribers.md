# 5000: resends after a restart got dense subscribers evicted

**Found by** an independent test of the fixes (a model), with real daemons. The fix of [3006](bug-3006-flood-to-prefix-subscribers.md) had caused it.

**Symptom.** The senders' daemon crashed and restarted. Their resends got all 500 fast subscribers of a prefix `slow_reader`.

**Cause.** Only a reported delay extended the limit of the backlog, and a resend has none.

**Fix.** Each admission counts like a delay of half of `removal_timeout`.

**Cost.** A flood just after an admission can stall its subscribers' host for that much longer, as in 0.3.0.

**Test.** The tester's script failed in 3 of 3 runs, and holds in 2 of 2. The project has no test of it.
