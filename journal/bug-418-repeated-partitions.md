# 418: repeated partitions stall the majority

**Open.** No fix was tried after 1f108d6.

**Found by** the simulator test of 120 partitions of random minorities of 16 daemons, 1.2 per second.

**Symptom.** A message between connected daemons waits up to 4.4 s, against a limit of 1 s. Nothing is lost, and no client is disconnected.

**Cause.** While the quorum depends on resumed daemons, the ring waits one lease for each, because another generation may still count them.

**Earlier attempt.** e3e1ed3 counted a resumed daemon at once. Two generations then ordered at the same time after the restore of a snapshot, so da58f89 restored the wait.

**Test.** `failover::waits_through_120_partitions_are_under_1_s` was ignored, and now runs as an expected failure.
