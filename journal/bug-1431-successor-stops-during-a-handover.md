# 1431: a successor's stop during the handover delays the other exits (open)

**Found by** an independent test of the fixes of stops (a model), with the script `late_signal_delays_stop`. 5809159 does not have it.

**Symptom.** Four of five hosts got SIGTERM, and the fifth 2.2 s later. The four exited after 12.3 s instead of at most 4.3 s. Nothing was lost.

**Cause,** by reading. Since 053a3cb, a member waits `removal_timeout` for a silent successor, which here has exited.

**Why it stays.** No fix was tried. Without that wait, 1205 disconnects the clients of a running daemon.

**Test.** None yet.
