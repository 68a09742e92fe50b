# 1062: a host that was paused during a decrease and a key rotation refused the current files

**Found by** an independent test of the fix of [1023](bug-1023-missed-decrease-refuses-file.md) (a model), with the script `paused_host_refuses_file`.

**Symptom.** It stayed `searching`, and its error asked for `previous_suspicion_timeout_ms`.

**Cause.** That fix exempted only a process that had never seen a quorum.

**Fix.** The exemption now depends on the reload instead: it must change the keys or the hosts' names. The daemon must still have searched for its longest lease.

**Cost.** None.

**Test.** `reloads::searching_daemon_accepts_a_lower_timeout_only_with_a_change_that_its_admission_needs`, whose second reload fails without the fix.
