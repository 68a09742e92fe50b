# 1061: `wait` omitted the lease of an added host that started after the adoption

**Found by** an independent test of the fix of [1020](bug-1020-wait-precedes-added-voters.md) (a model), with the script `wait_precedes_host_started_later`.

**Symptom.** With one host down and `suspicion_timeout_ms = 1000`, `wait` succeeded on an old host, a leaf stopped, and the cluster ordered nothing for 9 s.

**Cause.** That fix counted only hosts that were admitted at the adoption. A later admission was known only to `wait` on that host.

**Fix.** Every daemon starts the estimate at any admission.

**Cost.** `wait` takes up to one lease after any daemon's start, a non-voter's too.

**Test.** `host_changes::voter_wait_covers_an_added_host_that_starts_after_the_adoption` in the simulator, which fails without the fix.
