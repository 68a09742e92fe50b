# 3010: no limit counts the memory of a stalled replay's targets

**Found by** an independent test at the system's limits (a model), with real daemons.

**Symptom.** 1,500 connections each began a replay with 4,000 prefixes, and read nothing. Their daemon had 1,788 MiB, against documented bounds of 830 MiB.

**Cause.** A replay has three copies of its groups and prefixes, also of refused ones: in the subscriber, the history's filter and its matcher. The send buffer counts the request only until it is ordered.

**Fix.** An estimate of all copies counts against `receive_budget_bytes`, like the [queues of the replay](replay-handover.md). In the same run the daemon has 472 MiB, and disconnects about 1,200 of the stalled readers. The others end after `history_ms`.

**Test.** `refills::targets_of_a_stalled_replay_count_against_the_budget`.
