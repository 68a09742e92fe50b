# 4956: two leaders beside founders of 0.3.0

**Found by** an independent test of the fixes of foundings and state files (a model), with real daemons. The fix of [317](bug-317-lost-terms-and-raw-fork.md) had caused it.

**Symptom.** With `max_lease_ms = 200` and `suspicion_timeout_ms = 20`, a restarted majority of 0.3.0 elected a second leader while the first had its token.

**Cause.** A new daemon allowed the default lease of 900 ms with any limit, but a founder of 0.3.0 waits only for `max_lease_ms`.

**Fix.** That exception needs protocol version 9.

**Rejected.** The exception whenever the wait for the quorum lease covers the difference: a cut-off ring can renew a term during that wait.

**Cost.** At version 8, a cluster with `max_lease_ms` below 900 denies the new default.

**Test.** `test_default_lease_above_the_limit_is_denied_at_version_8` fails without the fix.
