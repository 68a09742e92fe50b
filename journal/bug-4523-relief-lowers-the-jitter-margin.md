# 4523: the move of a paused follower's daemons shortened its silence limit

**Found by** `short_pause_of_a_follower_suspends_nobody_if_all_hosts_have_jitter`, once the [early moves](early-moves.md) were merged with the other changes.

**Symptom.** With 12 ms of jitter, a follower that paused for 170 ms was suspended.

**Cause.** Its jitter margin is 12 times a part of the daemons' mean peak delay. The moved daemons counted for both upstreams, and had no delays at the new one. The margin fell from 80 to 59 ms within that silence.

**Fix.** The margin does not fall once a silence exceeds the 60 ms after which the daemons move. The test is unchanged.

**Not changed.** The mean omits the delays of the daemons behind the feed, but not their count, so it is a few percent too low. The test passes by about 10 ms.
