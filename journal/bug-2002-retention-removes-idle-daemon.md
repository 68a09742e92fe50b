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

**Limit.** Daemons whose backlogs are on the same replica still share its limit, as all do without followers. A removed daemon then needs at least as much of it as any that stays.

**Cost.** One lookup in the payload table for each archived item, and again in each compaction. The normal path archives nothing. A payload that is fetched counts at once, as an estimate that the next compaction corrects.

**Open: safe messages.** A safe payload goes to every daemon, the suspended ones too, and stays in the archive for them. So 280 MiB of safe messages to other groups remove a daemon that has missed 100 bytes, in 2 of 2 runs with 3 hosts.
The same bytes as agreed messages do not. The limit is reached within `removal_timeout` above 26 MB/s of safe messages, and `torvane.toml` has about 2 MB/s. `safe_messages_of_other_groups_remove_no_daemon` is the expected failure.

No fix has been built. Dropping the payload from the archive would break the checksum that a daemon verifies at its resumption. The sequencer could instead send it only to the active daemons, to a suspended recipient
before its release, and to a resumed daemon as to an admitted one. That leaves gaps in a suspended daemon's payloads, which the [tail](bug-109-survivors-differ.md) does not expect, so the tail's model must cover it first.

**Tests.** `replicas::retention` in the simulator, and `archive_usage::tests`.
