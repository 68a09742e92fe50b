# 212: a flood to several medium groups delayed the whole cluster

**Found by** an independent test of the limits (a model), on 1f108d6.

**Symptom.** One client sent to 15 groups of 31 members on one daemon. An unrelated client's round trip rose from 3 ms to 1.8 s.

**Cause.** Only a group with 32 members on one daemon was dense, so nothing paced these messages until the recipients' daemon lagged and the ring stopped admitting.

**Fix.** The upstream adds up the members that a message's groups have on each daemon, and paces it if one has 32. The origin does not know these sizes, so a connection's messages to three or more groups share a window in which each group counts as 16 members. The origin's other clients pass the rest.

| Option | Result |
| --- | --- |
| Count each unknown group as 31 members | Rejected on paper. Every message to two groups would be paced |
| Announce groups from 8 members on a daemon | Rejected on paper. 64 groups of 7 would still be missed |

**Cost.** The upstream looks up the groups of each message that has several. A connection has at most 1,366 unordered small messages to three groups, and 64 to 64 groups.

**Left open.** A flood of safe 1 MiB messages still raises the others' p99 about tenfold, so `safe_flood_of_1_mib_messages_at_most_doubles_the_p99` is expected to fail. See [floods](floods.md).
In that test, 3 messages in one second raise the p99 from 9.4 to 42 ms, so slower pacing is no fix. Each occupies every stream as one item, and a fix must split that item.

**Failed attempt.** A prototype sent the message only to its recipients, and the sequencer sent every daemon as many bytes in placeholder parts of 16 KiB, at most one after each control record. Releases waited for the last part.
Each row is one run of that test, whose p99 is 9.5 and 17.4 ms without the flood:

| Parts | p99 with 5 and 16 replicas, ms | Flood messages in 1 s, of the required 5 |
| --- | --- | --- |
| None, as a lower bound | 14.4 and 27.8 | 3 and 6 |
| After every control record | 15.4 and 33.1 | 3 and 6 |
| At least 8 positions apart | 283 and 353 | 3 and 4 |
| At least 32 positions apart | The requests were never all ordered | |

So parts can meet the goal for the p99, but only within a narrow range of rates. The likely cause of the third row is that other safe messages, and their senders' later requests, wait for the release.
The prototype was not kept, since it does not give every daemon the payload. A fix also needs a clock for the parts in an idle cluster, releases out of order, and partial payloads in snapshots, admissions and item recovery.

**Test.** `flood_to_groups_that_are_dense_only_together_is_paced_and_holds_back_only_its_sender`.

**Runs.** On cd8798c, the reproducer held in 3 of 3 runs. The test fails with the fix disabled.
