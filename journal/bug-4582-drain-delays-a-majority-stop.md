# 4582: a drain delays the stop of a majority beyond `removal_timeout`

**Found by** the simulator's campaign of operations, in seed 4046308104. At f3dab886, which has no [drain](replay-drain.md), that seed takes another course and passes.

**Symptom.** 17 of 23 daemons stop, with gaps of up to 2 s and 3% packet loss. The last exits 6.5 s after the last signal, and `removal_timeout` is 5.8 s. No message is lost.

**Cause.** Three waits add up. The barrier normally follows the last signal by 2.2 s, and here by 4.2 s: a stopping daemon's replay repeats its reads from two holders that have exited, until 2.8 s after that signal.
The handover of the history begins only at the barrier, and takes 2.3 s. That the replay holds the barrier is inferred from the datagrams, and was not traced in the daemon.

A later trace of the rounds showed why. After a read had timed out, the replay kept its survey, however old, so that the failed source would not return. Each other exited source then cost its own timeouts, of 3.3 s in that run.

**Fix.** After a timeout, the remaining sources must answer the survey again, and the failed ones are not asked.

**Cost.** One more request to each source, and up to 150 ms, for each such timeout.

**Tests.** `impaired_sources::sources_that_fall_silent_together_cost_one_timeout`, and the seed in `late_exits`. That seed is weak evidence, because a longer inventory alone changes its course.
