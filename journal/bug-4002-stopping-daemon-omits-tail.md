# 4002: a stopping daemon omitted the tail

**Found by** an independent test of the core (a model), with the script `4002_stopping_daemon_omits_tail`.

**Symptom.** An active survivor got SIGTERM 3 s after the loss of the ring. Its client got only `no_quorum`, while a client of another daemon got a safe message behind the marker.

**Cause.** A stop ended its clients at `removal_timeout` without a vote, and ended a pending tail at once.

**Fix.** If a client can have a tail, the stopping daemon leaves the generation as a running one does. Its stop continues after the notices.

**Cost.** Such a stop takes about 1.5 s longer, and at most 6 s. The daemon is briefly a member of the next generation.

**Test.** `tails::stopping_daemon_delivers_its_tail_before_it_exits`.
