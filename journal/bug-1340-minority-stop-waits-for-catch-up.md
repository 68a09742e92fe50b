# 1340: a minority's stop waited for a whole catch-up

**Found by** a run of the script `crash_during_catch_up_ends_generation` with SIGTERM, after the fix of [1102](bug-1102-crash-during-catch-up.md).

**Symptom.** One of three hosts was catching up for minutes. A second was still on the ring 32 s after its SIGTERM, and accepted no send meanwhile.

**Cause.** A suspended daemon that advances counted for quorum only after a loss of the quorum, which the stopping daemon prevented.
The stop thus counted as one that ends the quorum, and [waited for every daemon's last message](bug-1035-cut-off-daemon-in-cluster-stop.md).

**Fix.** The time in which the quorum depends on a stopping minority counts like time without a quorum. After a quarter of `removal_timeout` the suspended daemon counts, and the stop continues as in a rolling restart.

**Rejected.** An exit without that wait would interrupt the quorum for 2.5 s.

**Cost.** The ring can order nothing for up to one lease, while the suspended daemon [waits for other leases](bug-1150-waiting-daemon-skips-voter-wait.md).

**Test.** `graceful_stop::stop_of_a_minority_does_not_wait_for_a_long_catch_up` fails without the fix.
Its first version allowed that pause only 1 s after the exit, which is below one lease, and had passed by the timing of the exit.

**Script runs.** In one run, the daemon left the ring about 3 s after its signal.
