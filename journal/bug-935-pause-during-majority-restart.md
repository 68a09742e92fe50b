# 935: a pause during a graceful restart of the other hosts disconnects the paused daemon's clients

**Open.** No fix was tried.

**Found by** an independent test of the operating procedures (a model), with real processes on 246f59e.

**Symptom.** Two of three hosts stop gracefully, and hand the ring over to the third. That one pauses for 0.7 or 2 s while they start again.
They found a new generation after 0.4 s, although their generation files name the running one. The third host's clients wait 10 s, and get `no_quorum`. Nothing is lost silently.

**Cause.** `survey_hosts` in `discovery.rs` gives a silent host 8 rounds, whatever `previous_presence` is.

**Possible fix.** A longer wait would delay every cold start beside a dead host, unless the stop recorded that `running_count` was above 0.

**Test.** `generation_continuity::daemon_that_pauses_while_a_majority_restarts_keeps_its_clients` is an expected failure. It passes without the pause.
