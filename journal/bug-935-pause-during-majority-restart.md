# 935: a pause during a graceful restart of the other hosts disconnected the paused daemon's clients

**Found by** an independent test of the operating procedures (a model), with real processes on 246f59e.

**Symptom.** Two of three hosts stop gracefully, and hand the ring over to the third. That one pauses for 0.7 or 2 s while they start again.
They found a new generation after 0.4 s, although their generation files name the running one. The third host's clients wait 10 s, and get `no_quorum`. Nothing is lost silently.

**Cause.** `survey_hosts` in `discovery.rs` gave a silent host 8 rounds, whatever `previous_presence` was.

**Fix.** The stop state says whether the running daemons are no quorum, but include an active one that can keep the ring. A daemon that exits in that state stores in its generation file how long they still wait: at most `removal_timeout`.
Until then, the next process founds nothing while a host is silent, and its vote does not count as surveyed. This only delays a founding, so safety does not depend on the file's age or on the wall clock that measures it.

A wait for every daemon with a generation file was rejected, because it would delay each start beside a dead host.

**Cost.** If the remaining daemons die or lose their ring, and any host stays silent, the restarted majority forms up to `removal_timeout` after its stop instead of at once. Clients that wait 9 s for that get `no_quorum`. A stop item has one more byte.

**Limit.** A majority that crashes or reboots stores nothing, and still replaces the generation of a paused daemon.

**Tests,** in `generation_continuity.rs`. `daemon_that_pauses_while_a_majority_restarts_keeps_its_clients` was an expected failure.
`founding_waits_for_a_silent_host_only_while_that_can_keep_the_previous_generation` bounds the cost.

The script held in 3 of 3 runs.

**Open.** A majority's crash still disconnects the paused daemon's clients. `tests/open_bugs/bug_935_majority_crash_during_pause.py` is the expected failure.
