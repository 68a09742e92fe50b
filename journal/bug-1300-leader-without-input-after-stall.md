# 1300: after a stall, a leader that received nothing stopped the ordering for 2.6 s

**Found by** the record check with seed 99217. An independent test of the core (a model) traced it, with the script `deaf_leader_after_stall`. 1f108d6 has the first two causes.

**Symptom.** The leader paused for 112 ms, which raised the members' silence limit to 0.33 s. It lost all inbound datagrams 1.6 s later. Agreed messages waited 2.4 to 2.7 s.

| Cause | Fix |
| --- | --- |
| The leader took its lost pings for another member's loss. A planned reformation has no pre-vote, so its ballot preempted that of the healthy members, which then backed off | The leader plans nothing once the token is overdue by the usual timeout |
| The next coordinator waited the raised limit again, because the leader's heartbeats showed that it was not silent | A member that has sent heartbeats without a gap for one usual silence limit is not stalled, so the raised limit does not apply |
| The sum exceeded 1.075 s, after which the daemons outside the ring wait for one lease | None. The sum is now below that |

**Result.** With a stall of 98 ms and 25 seeds of the simulator, the longest wait was 0.59 to 1.05 s, and is now 0.40 to 0.41 s.

**Cost.** None found.

**Test.** `member_blame::leader_that_receives_nothing_after_a_stall_costs_only_one_raised_silence_limit`. Its schedule exceeds its limit without the fix.

**Script runs.** It held in one run of five trials, with waits of 0.43 to 0.45 s.
