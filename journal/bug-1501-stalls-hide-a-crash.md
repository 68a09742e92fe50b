# 1501: recurring stalls of the ring hid a crashed leaf

**Found by** an independent test of the core (a model), on eb12b56, with the script `throttled_member_hides_crash`.

**Symptom.** A ring member was throttled for 70 ms of each 100 ms, and no daemon could replace it. A leaf that crashed stayed active for over 40 s, so no safe message was delivered.
A healthy daemon's stop then discarded its accepted sends.

**Cause.** Each stall of the ring restarted an upstream's timers for all its leaves, and a feeder's for its followers. The silence thus never exceeded the 30 ms between two stalls.

**Fix.** A stall restarts the timers of a daemon that has answered since their last restart. For any other, they omit the stall and continue. The first stall after an answer has the same effect as before.

**Cost.** The detection counts only the time in which the ring works, so it takes about 0.4 s with that member.

**Test.** `late_leaves::failed_daemon_is_suspended_although_a_throttled_member_keeps_stalling_the_ring` fails without the fix. It has a leaf and a follower, which crash or receive nothing.

**Script runs.** It held in 3 of 3, with a longest wait of 0.41 s. It also held once each with a stop, with 5 hosts, with 12 hosts that all pause, and with 16 throttled hosts of 24.
