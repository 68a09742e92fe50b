# 3009: slow replays fill their daemon's send buffer

**Found by** an independent test at the system's limits (a model), with real daemons.

**Symptom.** 150 clients with 2,400 groups each replayed at 300 kB/s. Another client's message of 50 kB was not ordered in the 30 s of the run, although the cluster was idle. Messages of 200 bytes passed.

**Cause.** The SUBSCRIBE of a replay is ordered only near the replay's end, but occupies the send buffer from its start. Its groups count toward `max_membership_count` for as long.

**Fix.** A SUBSCRIBE of groups is [ordered at once](replay-handover.md), and one with a prefix when the send buffer is nearly full.
That alone left a wait of 5 s on a loaded machine. The connections' records take turns, and each request's whole cost was freed with its last record, so two thirds of the 360,000 joins had to be ordered first. Each record now frees its own part.

**Tests.** `refills::deferred_subscriptions_leave_the_send_buffer_when_it_is_nearly_full` and `refills::each_record_of_a_subscription_frees_its_part_of_the_send_buffer`.
