# 1205: a pause at a majority's departure loses the ring (open)

**Found by** an independent test of the fix of [1035](bug-1035-cut-off-daemon-in-cluster-stop.md) (a model), with the script `pause_during_departure_loses_ring`. 1d8108a has it too.

**Symptom.** 11 of 12 hosts restarted gracefully, and the remaining leaf paused for 2 s, from within about 0.1 s of their departure. The members exited without a successor, and its client got `no_quorum`.

**Cause.** The stage `Departing` ignores a suspension, and a member then waits only 2 s for a transfer that does not advance.
Since the fix of 1201, the suspension also restarts the 2.2 s for further signals, so the pause must last for over 4 s.

**Possible fix,** not attempted: a member waits for `removal_timeout` while an eligible daemon that was admitted before the stop is suspended.

**Test.** `graceful_stop::majority_hands_the_ring_to_a_daemon_that_pauses_after_the_first_removal` is an expected failure.
