# 3300, 2605, 3004: a crash discarded the history that its clients needed

**Found by** the run of a zone's outage on 400 hosts (3300), and the independent tests of resumption (2605) and of overload (3004), which were models.

**Symptom.** After 134 daemons had been down for 8 s, all 20,100 of their clients got `expired` for a cursor of 12 s. On five hosts, one crash of a reader of 25 MB/s emptied every replica's history.

**Cause.** The history borrowed its memory from `retention_bytes` and `receive_budget_bytes`, and shrank to zero when either was three quarters full. The replicas retain the items of a crashed daemon until its removal, so the one fault that needs the history also discarded it, on all replicas at once.

**Fix.** Only `history_ms` and `history_bytes` limit the store.

| Alternative | Why not |
| --- | --- |
| Limit it to the unused sum of both budgets | Slow readers and a crash together still empty it, and a replay's own held events shorten what it reads |
| Share the bodies with the archive | The two have different units and lifetimes, and a follower's shard has other messages than its archive |

**Cost.** The bound of a replica's three budgets rises from 768 to 1,280 MiB. The sizing page and the chart's request for a non-voter now say 1.5 GiB instead of 1 GiB. A host with a hard limit below that needs a lower `history_bytes`.

**Test.** `retention_for_a_crashed_daemon_discards_no_history`. The second case of `history_stays_within_its_limit` required that a low `retention_bytes` shrinks the history. It now requires the opposite.
