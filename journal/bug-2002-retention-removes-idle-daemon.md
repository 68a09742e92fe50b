# 2002: the retention limit removed a daemon that had missed 100 bytes

**Symptom.** One daemon paused, and a second crashed 0.5 s later. The second missed 280 MiB, and both were removed. Six daemons that paused together and missed 47 MiB each lost one of them.

**Causes.**

- The limit removed daemons in the order of their acknowledged positions, until the excess was freed. The oldest backlog went first, however small. An origin's limit chose the recipient of its oldest copy likewise.
- Only the leader enforced the limit, so it counted every payload as its own. With followers it stores almost none.

## Options

| Option | Verdict |
| --- | --- |
| `retention_bytes` for each daemon | Unbounded: a zone of 133 daemons could take 33 GiB of a replica without followers |
| The leader computes each holder's bytes from the descriptors | It cannot see pushes, fetches or another replica's limit |
| Each replica counts what it stores, and requests removals itself | Chosen |
| Bytes by the set of daemons that need them, for an exact choice | The sets can be as many as the items, and the choice would stall the token |
| Remove by descending own need, until the freed items cover the excess | Chosen. A compaction credits each item to the last of its daemons in the order of the previous count, so one pass suffices |

Counting alone would have moved the problem: a daemon's upstream is pushed everything that it needs, and a rack's leaves often share one upstream. So a replica above its limit first discards those copies, if all holders still have their role. The catch-up then fetches them.

An origin learns the largest backlog of each page of its release pass, and reports the largest sum.

**Mistakes.** The decision first used the size at the next timer tick. The fetches of a catch-up had raised that again, so the daemon was removed 30 ms after its return. It now uses what the compaction has kept.
The interval between compactions was chosen at the start of the previous one. After discarded copies it was the long one, and `retention_overshoot` reached 46 MiB under a limit of 32. It now follows the present size, and three runs reached 26 to 37 MiB.

**Limit.** Daemons whose backlogs are on the same replica still share its limit, as all do without followers. A removed daemon then needs at least as much of it as any that stays. `tests/open_bugs/bug_2002_backlogs_share_retention_bytes.py` is the expected failure.

**Cost.** One lookup in the payload table for each archived item, and again in each compaction. The normal path archives nothing. A payload that is fetched counts at once, as an estimate that the next compaction corrects.

## Safe messages

The first fix missed them. A safe payload went to every daemon, the suspended ones too, so 280 MiB of safe messages to other groups removed a daemon that had missed 100 bytes.
That took over 26 MB/s of them within `removal_timeout`.

| Option | Verdict |
| --- | --- |
| Drop the payload from the archive | Breaks the checksum that a daemon verifies at its resumption |
| Send a suspended recipient the payload just before the release | Wrong after a lost ring: the [tail](bug-109-survivors-differ.md) would lack a message for a client that had joined meanwhile |
| Skip every suspended daemon without a member | A leaf whose link is too slow for the safe traffic would be on time while suspended, be resumed, and delay safe messages again |
| Skip those that are not suspended for lateness, and send what was skipped before a join or a resumption | Chosen. Only unreleased payloads are sent then |

A daemon can now get payloads out of order. Its vote on the tail also takes its state from the last membership change, and not from the earlier event: between the two, a resumed daemon would have
counted as active with the last payload that it had been sent, and could have lowered the cut below a release.

**Limit.** A leaf that is suspended for lateness still needs every safe payload.

**Tests.** `replicas::retention` in the simulator, and `archive_usage::tests`. The tail's model has a counterexample for each of the two rules that send skipped payloads.

## No complete fix

Let n daemons be suspended, and let each miss other messages of just under `retention_bytes`. To keep all of them, the running daemons must store n times that, and nothing is on a disk.
Each has a fixed limit, so for some n the cluster must exceed it, refuse the other clients' sends, or remove a daemon. The guarantees exclude the first two, and allow the third with a notice.

That bounds the sum of the replicas' limits, and not one limit. The expected failure has 48 MB of backlog and three members with 32 MiB each, so two copies of each message would just fit.
Without followers, every member stores every message instead. Dividing an archive among the members would need the holders' handover and repair for it. That was not built.
