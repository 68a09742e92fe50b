# 2602, 2805: concurrent stops put every copy of the history on one daemon

**Found by** the independent tests of resumption and of the operator's tools (models).

**Symptom.** Five holders restarted together after a canary. The canary then stored all five shards, and its crash alone lost the history.

**Cause.** Each sender avoided a target with a related shard, but judged by a survey from before the other senders' copies. All preferred the daemon that had started last.

**Fix.** A sender repeats that test with the inventory that confirms its copy. [The handover](history-handover.md) has the argument and the cost.

**Test.** `concurrent_stops_leave_commit_copies_on_distinct_daemons` runs at versions 8 and 9, and fails without the fix.

**Open.** The choice of a target ignores failure domains. `tests/open_bugs/bug_2602_stop_copies_history_into_one_domain.py` is the expected failure.
