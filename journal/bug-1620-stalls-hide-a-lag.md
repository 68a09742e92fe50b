# 1620: recurring stalls of the ring hid a lag or a missing payload

**Found by** an independent test of the fix of [1501](bug-1501-stalls-hide-a-crash.md) (a model), with the script `throttled_member_hides_late_leaf`. eb12b56 has it too.

**Symptom.** Beside a ring member that was throttled for 70 ms of each 100 ms, a leaf that answered was never suspended. One that lost its full datagrams stopped all safe messages, and a slow one delayed them by up to 15 s.
In the simulator, one that lacked a payload stopped them too.

**Cause.** Each stall also restarted the lag, the late period and the wait for a payload. The fix of 1501 covers only a daemon that does not answer.

**Fix.** Those timers have their own start. They omit a stall instead of restarting while the oldest unacknowledged item precedes that start.
For a suspended daemon, only an item that was sent counts. The lag of a follower's feed has the same rule, and no test.

**Failed attempt.** With a restart for every suspended daemon, the leaf that lost its full datagrams resumed after 0.2 s, again and again. That has no test in the repository.

**Rejected.** With one start for both, a lagging daemon's silence would include a stall in which its upstream was cut off.

**Limit.** The timers still restart once they have caught up with a constant lag. A lag below the late period of 0.6 s thus never completes that period, and keeps delaying safe messages.
The [detector clock](detector-clock.md) has since replaced this fix, and removed that limit.

**Cost.** The time in which the ring works counts, so beside that member a detection takes over three times as long.

**Tests.** `replicas::payload_loss::recipient_without_its_payload_is_suspended_although_a_throttled_member_keeps_stalling_the_ring` and `late_leaves::leaf_with_a_long_lag_is_suspended_although_a_throttled_member_keeps_stalling_the_ring` fail without the fix.
`late_leaves::leaf_with_a_short_lag_is_suspended_although_a_throttled_member_keeps_stalling_the_ring` fails without that clock. All three now run 7 seeds.

**Script runs.** With a slow downlink it held in 2 of 2, with a longest wait of 1.5 s. With lost full datagrams it was still broken in 2 of 2: the leaf was suspended once, but after 2.1 s, and the script allows 2 s.
