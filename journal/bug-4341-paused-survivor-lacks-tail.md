# 4341, 4342: a survivor that had paused did not fetch the tail

**Found by** an independent test of the fixes of the tail (a model). The [survivors' exchange](tail-exchange.md) was incomplete.

**Symptom.** After a loss of the ring, the client of an active daemon that had paused got only `no_quorum`. The other survivors had delivered a safe message, still kept it, and were reachable.

| Case | Cause | Fix |
| --- | --- | --- |
| 4341: the daemon lacks the payload, and resumes after the generation's replacement | It left the generation after 0.2 s, but the exchange began after 1 s. A client waits only if the log has a message for it | The exchange begins with the proof of the replacement. The daemon leaves once its log has the cut, or has stopped growing |
| 4341: the first page has only a released message | A log of released messages ended the wait | The fix of [4340](bug-4340-replay-repeats-tail.md) removed that rule |
| 4342: the pause begins while the clients wait for the cut | The timeouts count real time, so they expired in the first poll | After a pause of 1 s or more, none expires for 1 s |
| 4342: the next generation has admitted the daemon before that pause, and removes it | The daemon's next vote ended the waiting clients. The new test found this | They continue to wait, unless that generation is lost too |

| Rejected | Problem |
| --- | --- |
| Every client waits for the cut after a replacement | Its notice would take 3 to 6 s if no other survivor exists |
| Timeouts that omit all pauses | They would have no bound on a throttled daemon, which also delays its stop |

**Cost.** At protocol version 9, a daemon leaves a replaced generation up to 0.4 s later if no other survivor knows a cut, and otherwise after the transfer.

**Limit.** The daemon asks two rounds of 16 peers and their referrals. If none of those has the log, or the replies take over 0.4 s, its clients get only the notice.

**Tests.** `tails::pauses` has one for each case. Each case fails without its fix. `paused_survivor_delivers_the_same_tail` is the original script, with real daemons.
