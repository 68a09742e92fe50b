# 626: a leaf that restarted during a stop of all hosts joined the ending generation

**Found by** an independent test of the operator's procedures (a model).

**Symptom.** Its new clients got `no_quorum` after `removal_timeout`.

**Cause.** Leaves exit before the ring members, which still admitted daemons.

**Fix** (8d91490). A replica answers no probe or join once every responsive host is stopping and has drained its requests.

**An abandoned attempt.** The same rule for a stop of most hosts was written and dropped. By reading, it would also refuse a returning host whose admission saves the generation. A leaf that restarts during such a stop can thus still join, and its new clients then get `no_quorum`.

**Test.** `generation_continuity::daemons_that_restart_during_a_stop_of_all_hosts_join_only_the_next_generation`.
