# 4522: a member of many groups kept its daemon's window of joins at the minimum (partly fixed)

**Found by** an independent test of the core (a model), with real daemons. The window of joins for [bug 3302](bug-3302-restart-of-many-clients.md) had caused it.

**Symptom.** On 80 daemons with 3,000 changes/s, one client was in all 2,000 small groups. Another client of its daemon needed 11 s for 10,000 joins, instead of 0.3 s.

**Cause.** A daemon estimates the cluster's changes from its own views, as if they were a random sample. That daemon saw every change, and so overestimated them by up to the number of daemons.

**Fix.** The views of one connection count for at most an eighth of the cluster's limit in a round trip. The joins then took 0.3 to 0.4 s in three runs.

| Rejected | Problem |
| --- | --- |
| Bound the estimate by the advance of the position | Messages advance it too: by 4,500 in one round trip at the full load |
| The upstream states the exact count | It is the complete fix, but needs a new item, and would not work at protocol version 8 |

**Open rest,** by calculation. Eight such members on one daemon, with different groups, still keep the window from growing. A SUBSCRIBE is hardly affected, because each of its records has 1,024 groups.

**Cost.** With fewer than eight clients on each daemon, the window no longer limits a restart of all of them.

**Test.** `views_of_a_few_members_of_many_groups_do_not_keep_the_window_small` fails without the limit.

**Expected failure.** `views_of_eight_members_of_many_groups_do_not_keep_the_window_small` shows the open rest in the window alone.
