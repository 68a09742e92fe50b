# 2203: a full link dropped the reports of its own lateness

**Found by** `replica_with_a_full_link_loses_its_role`, whose limit of 1 s some changes of the timing exceeded.

**Cause.** A replica sent each report right behind three pings of a full datagram. A nearly full transmit queue is fullest just then, so it dropped most reports.
The leader then acted only after six missing ones, and an early report that had passed restarted that count.

**Fix.** The report precedes the pings.

| Time until the replacement | Before | After |
| --- | --- | --- |
| A relay, 16 seeds | 0.49 to 0.97 s, median 0.81 | 0.41 to 0.81 s, median 0.57 |
| A ring member, 8 seeds | 0.59 to 1.0 s, median 0.76 | 0.59 to 0.81 s, median 0.63 |

**Rejected on paper.** More reports from a late replica would advance the leader's count, by which it finds the missing reports of the others.

**Test.** That test's limit is unchanged. Without the fix it fails only at some commits, such as b6e31d40.
