# 1634: an addition is deferred for 10 s although many hosts are spare (open)

**Found by** the record check on 35ec6d1 (seed 99457, 22 daemons, 15 minutes), in both runs of its scenario `host_replacement_during_partition`.

**Symptom.** A list of 21 hosts gained one that was not running, and was adopted after 10.2 s. The scenario keeps one daemon cut off until the adoption, so that daemon exceeded `removal_timeout`. Its clients got a notice, which the check reported for 16 connections in total.
One of the two runs was traced. The check found no loss or wrong order in 5.6 million events.

**Cause.** The fix of bug 1322 defers any list under which the quorum tolerates fewer failures, here 8 instead of 9.

**Why it stays.** No fix was tried. The deferral could be limited to a quorum that tolerates few failures.

**Expected failure.** `large_cluster_adopts_a_list_with_an_absent_host_at_once`.

The same run had one slow reader with 5.2 MB of unread events at its daemon's stop, and a limit of 2 MB. That resembles bug 1160, and was not traced.
