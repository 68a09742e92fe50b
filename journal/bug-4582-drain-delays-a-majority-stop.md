# 4582: a drain delays the stop of a majority beyond `removal_timeout` (open)

**Found by** the simulator's campaign of operations, in seed 4046308104. At f3dab886, which has no [drain](replay-drain.md), that seed takes another course and passes.

**Symptom.** 17 of 23 daemons stop, with gaps of up to 2 s and 3% packet loss. The last exits 6.5 s after the last signal, and `removal_timeout` is 5.8 s. No message is lost.

**Cause.** Three waits add up. The barrier normally follows the last signal by 2.2 s, and here by 4.2 s: a stopping daemon's replay repeats its reads from two holders that have exited, until 2.8 s after that signal.
The handover of the history begins only at the barrier, and takes 2.3 s. That the replay holds the barrier is inferred from the datagrams, and was not traced in the daemon.

**Test.** The expected failure `late_exits::stop_with_a_drain_and_packet_loss_ends_within_removal_timeout`.
