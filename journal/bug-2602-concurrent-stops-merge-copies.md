# 2602, 2805: concurrent stops put every copy of the history on one daemon

**Found by** the independent tests of resumption and of the operator's tools (models).

**Symptom.** Five holders restarted together after a canary. The canary then stored all five shards, and its crash alone lost the history.

**Cause.** Each sender avoided a target with a related shard, but judged by a survey from before the other senders' copies. All preferred the daemon that had started last.

**Fix.** A sender repeats that test with the inventory that confirms its copy. [The handover](history-handover.md) has the argument and the cost.

**Test.** `concurrent_stops_leave_commit_copies_on_distinct_daemons` runs at versions 8 and 9, and fails without the fix.

**Second fix.** The choice of a target ignored failure domains, so a few restarts could gather every copy in one. From protocol version 9, an inventory has a digest of its daemon's label.
The rank prefers the domain with the fewest daemons that have the same messages. That alone would send concurrent senders into the same empty domain, because each has only a survey from before the others' copies. So a tie goes to the sender's own domain, which keeps the spread that the holders had.

**Cost.** With labels, the domain outranks the preference for a leaf that has restarted recently, so a rolling restart can copy a segment more often.

**Limit.** An inventory of version 8 has no label, and hosts without labels are not spread by their addresses.

**Test.** `stops_keep_the_copies_in_distinct_failure_domains` fails without the second fix.

**Expected failure.** `history_survives_the_crash_of_a_failure_domain_after_restarts_at_version_8`. The same test passes at version 9.
