# 1205: a pause at a majority's departure lost the ring

**Found by** an independent test of the fix of [1035](bug-1035-cut-off-daemon-in-cluster-stop.md) (a model), with the script `pause_during_departure_loses_ring`. 1d8108a has it too.

**Symptom.** 11 of 12 hosts restarted gracefully, and the remaining leaf paused for 2 s, from within about 0.1 s of their departure. The members exited without a successor, and its client got `no_quorum`.

**Cause.** The stage `Departing` ignored a suspension, and a member then waited only 2 s for a transfer that did not advance.

**Fix.** In that stage, the stop state says whether an eligible daemon that was admitted before the stop is suspended.

- A member then waits until `removal_timeout` after its request, and its 2 s count from that daemon's return.
- A restarted daemon [waits for that host](bug-935-pause-during-majority-restart.md) before it founds a generation.
- A former member repeats the decision for `removal_timeout` instead of 2 s, if a running daemon can keep the ring.

**Cost.** If that daemon has crashed instead, the last members exit after up to `removal_timeout`. The stop item of protocol version 7 has one more byte.

**Test.** `graceful_stop::majority_hands_the_ring_to_a_daemon_that_pauses_after_the_first_removal` was an expected failure.
A sweep that was not kept had 132 schedules: 3, 5 and 12 hosts, and a pause or a partition of 6 s from 22 times around the departure. 10 failed without the fix, and none with it.

**Script runs.** With a pause of 6 s, it held in 3 of 3. Only one of those runs hit the window.
